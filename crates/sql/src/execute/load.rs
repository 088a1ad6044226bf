//! COPY FROM, once its rows have been decoded.

use txn::{Change, Transaction};
use value::{SqlError, Value};

use super::write::Batch;
use crate::{CommandTag, Failure, ResultColumn, Settings};
use bind::Load;

/// Inserts the rows of one COPY FROM.
pub struct Loader {
    load: Load,
    settings: Settings,
    batch: Batch,
    count: u64,
}

impl Loader {
    pub(crate) fn new(load: Load, settings: Settings) -> Self {
        Self {
            load,
            settings,
            batch: Batch::default(),
            count: 0,
        }
    }

    pub fn table_name(&self) -> &str {
        &self.load.table.name
    }

    /// The columns that each row must have.
    pub fn columns(&self) -> &[ResultColumn] {
        &self.load.sent
    }

    /// Fills in the row's defaults, checks its constraints, and holds it for [`Loader::flush`].
    pub fn push(&mut self, sent: Vec<Value>) -> Result<(), SqlError> {
        let values = self
            .load
            .stored
            .iter()
            .map(|value| value.evaluate(&sent[..], &[]));
        let values = values.collect::<Result<Vec<_>, _>>()?;
        let (key, row) = self.load.table.admit(&values)?;
        let bytes = row.len();
        self.batch.push(key, Change::Insert(row), bytes);
        self.count += 1;
        Ok(())
    }

    /// Whether to flush before pushing more.
    pub fn is_full(&self) -> bool {
        self.batch.is_full(&self.settings)
    }

    /// Takes the rows pushed so far, and writes them. More may be pushed meanwhile.
    pub fn flush<'a>(
        &mut self,
        txn: &'a mut Transaction,
    ) -> impl Future<Output = Result<(), Failure>> + use<'a> {
        let (batch, table) = (std::mem::take(&mut self.batch), self.load.table.clone());
        async move { batch.send(&table, txn).await.map(drop) }
    }

    /// Flushes what is left.
    pub async fn finish(mut self, txn: &mut Transaction) -> Result<CommandTag, Failure> {
        self.flush(txn).await?;
        Ok(CommandTag::Copy(self.count))
    }
}

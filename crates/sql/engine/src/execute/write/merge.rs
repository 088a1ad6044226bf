//! MERGE.
//!
//! A row of the table is locked only once something is to be done to it.

use binder::{Deed, Merging};
use coordinator::{Aim, Change, Mode};
use planner::{Batch, Node};
use types::{SqlError, SqlState, Value};

use super::Writer;
use crate::execute::{Row, Stream};
use crate::{Failure, RowSink};

/// Joined rows, each with the place of its deed.
type Chosen = Vec<(usize, Row)>;

impl<S: RowSink> Writer<'_, '_, S> {
    pub(super) async fn merge(&mut self, rows: &Node, merging: &Merging) -> Result<(), Failure> {
        let mut found = Stream::open(rows, self.parameters);
        while let Some(rows) = self.next_to_lock(&mut found).await? {
            let chosen = self.choose(merging, rows).await?;
            self.lock_matched(merging, &chosen).await?;
            self.carry_out(merging, chosen).await?;
        }
        Ok(())
    }

    async fn choose(&self, merging: &Merging, rows: Vec<Row>) -> Result<Chosen, Failure> {
        let choice = std::slice::from_ref(&merging.choice);
        let places = self.cx.evaluate(choice, &rows, self.parameters).await?;
        let chosen = |(place, row): (Row, Row)| Some((place[0].as_integer()? as usize, row));
        Ok(places.into_iter().zip(rows).filter_map(chosen).collect())
    }

    /// One that has changed since the snapshot is a conflict, so the choices stand.
    async fn lock_matched(&self, merging: &Merging, chosen: &Chosen) -> Result<(), Failure> {
        let (table, mut batch) = (self.table(), Batch::default());
        let is_matched = |deed: usize| !matches!(merging.deeds[deed], Deed::Insert(_));
        for (_, row) in chosen.iter().filter(|(deed, _)| is_matched(*deed)) {
            self.refuse_if_touched(row)?;
            batch.add(
                0,
                table.key_of(row),
                Change::lock(Mode::NoKeyUpdate, Aim::Row),
            );
        }
        self.cx.send(table, batch).await.map(drop)
    }

    /// In the order of the rows, though the values of each deed are worked out together.
    async fn carry_out(&mut self, merging: &Merging, chosen: Chosen) -> Result<(), Failure> {
        let mut values = Vec::new();
        for (place, deed) in merging.deeds.iter().enumerate() {
            let exprs = match deed {
                Deed::Insert(exprs) | Deed::Update(_, exprs) => &exprs[..],
                Deed::Delete => &[],
            };
            let own = chosen.iter().filter(|(deed, _)| *deed == place);
            let rows: Vec<_> = own.map(|(_, row)| row.clone()).collect();
            values.push((self.cx.evaluate(exprs, &rows, self.parameters).await?).into_iter());
        }
        for (deed, row) in chosen {
            let values = values[deed].next().expect("each row has its values");
            let is_done = self.merge_row(&merging.deeds[deed], &row, values).await?;
            self.count += u64::from(is_done);
            if self.is_full() {
                self.flush().await?;
            }
        }
        Ok(())
    }

    /// Returns whether the deed was done, which a trigger may prevent.
    async fn merge_row(
        &mut self,
        deed: &Deed,
        row: &[Value],
        values: Row,
    ) -> Result<bool, Failure> {
        let old = &row[..self.table().columns.len()];
        if let Deed::Insert(_) = deed {
            return Ok(self.insert_row(values).await?.is_some());
        }
        self.refuse_if_touched(old)?;
        self.cx.touch(&self.table().key_of(old))?;
        match deed {
            Deed::Update(columns, _) => Ok(self.update(old, columns, values).await?.is_some()),
            _ => self.delete(old).await,
        }
    }

    fn refuse_if_touched(&self, row: &[Value]) -> Result<(), SqlError> {
        if !self.cx.has_touched(&self.table().key_of(row)) {
            return Ok(());
        }
        let message = "MERGE command cannot affect row a second time";
        Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message)
            .with_hint("Ensure that not more than one source row matches any one target row."))
    }
}

//! Adds records to a transaction's [change log](crate::change_log), and writes that out as it grows.

use bytes::Bytes;

use crate::change_log::piece_bytes;
use crate::{Coordinator, Transaction, TxnError};

impl Transaction {
    /// Adds a record to its change log.
    pub async fn log_change(&mut self, record: &[u8]) -> Result<(), TxnError> {
        self.log.append(record);
        if self.log.unwritten.len() >= piece_bytes(&self.shared.host) {
            Box::pin(self.write_change_log()).await?;
        }
        Ok(())
    }

    pub fn has_logged_changes(&self) -> bool {
        self.log.records > 0
    }

    pub(crate) async fn write_change_log(&mut self) -> Result<(), TxnError> {
        if self.log.number.is_none() {
            self.log.number = Some(Coordinator(self.shared.clone()).next_log_numbers(1).await);
        }
        let (unwritten, mut longest) = (&self.log.unwritten, None);
        let recent = self.savepoints.log_positions().rev();
        for position in recent.take_while(|it| it.written_since.is_none()) {
            let copy = || Bytes::copy_from_slice(&unwritten[..position.unwritten_bytes]);
            position.written_since = Some(longest.get_or_insert_with(copy).clone());
        }
        let pieces = self.log.take_pieces(&self.shared.host);
        self.write(pieces).await.map(drop)
    }
}

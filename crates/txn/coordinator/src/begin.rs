//! Starts a transaction, with a snapshot from the oracle.

use base::Generation;
use oracle::Stamp;
use protocol::WriteBasis;

use crate::{Coordinator, Transaction, TxnError};

impl Coordinator {
    /// Starts a transaction that sees all that was acknowledged before this call.
    pub async fn begin(&self) -> Result<Transaction, TxnError> {
        let start = self.0.oracle.now().await?;
        Ok(self.begin_at(start))
    }

    /// The same, for one that rests on what was read or committed in `generation`. It fails if a
    /// recovery may have discarded that.
    pub async fn begin_within(&self, generation: Generation) -> Result<Transaction, TxnError> {
        let txn = self.begin().await?;
        self.0.check_generation(generation)?;
        Ok(txn)
    }

    /// Like [`begin`](Self::begin), for a caller that holds locks in another transaction, and so must not wait long.
    pub async fn begin_beside_locks(&self) -> Result<Transaction, TxnError> {
        let start = self.0.while_holding_locks(self.0.oracle.now()).await?;
        Ok(self.begin_at(start))
    }

    /// Starts a transaction at a snapshot that the oracle has just issued for another purpose.
    pub fn begin_at(&self, start: Stamp) -> Transaction {
        Transaction::new(&self.0, start, WriteBasis::Snapshot)
    }
}

//! What a session says of how long its write set may take to commit, and what it is told.

use std::sync::Arc;
use std::time::Duration;

use base::Timestamp;
use bytes::Bytes;

use super::NEEDS_SNAPSHOT;
use crate::{CancelFlag, TxnError};

/// How long a blind transaction may wait to prepare. Nothing interrupts its decision.
pub struct Timeouts {
    pub at_most: Option<Duration>,
    /// Whether its session has time for further tries, if this one times out.
    pub may_try_again: bool,
    pub cancel: Arc<CancelFlag>,
}

pub struct WriteSetCommit {
    pub timestamp: Timestamp,
    /// The rows that were sent back, in the order of their changes.
    pub echoes: Vec<Bytes>,
}

/// After each of these but [`WriteSetError::OutcomeUnknown`], the transaction has left no trace.
#[derive(Debug)]
pub enum WriteSetError {
    /// The rounds before this one succeed, and it fails.
    Round(usize, TxnError),
    /// A change did not find what was expected, so it must be run as an ordinary transaction.
    Mispredicted,
    /// Another had one of its rows after it drew. It may be tried again, with new numbers.
    Overtaken,
    /// The catalog has left the epoch that it was planned for. It may be planned and tried again.
    OtherEpoch,
    /// It must be run as an ordinary transaction for some other reason.
    NeedsSnapshot,
    /// It waited too long, for a lock or for the oracle, or was cancelled. It can be run again either way.
    TimedOut,
    /// With the [echoes](WriteSetCommit::echoes) that hold if it has committed.
    OutcomeUnknown(Vec<Bytes>),
}

/// A blind transaction was planned on a guess at the schema, which only its commit checks.
pub(crate) fn refuse_new_schema() -> Result<(), TxnError> {
    if base::planted!("trust-a-guessed-schema") {
        return Ok(());
    }
    base::rare!("txn: the schema changed under a blind transaction");
    Err(NEEDS_SNAPSHOT)
}

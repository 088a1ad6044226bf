//! A transaction's way through two-phase commit at one shard.
//!
//! ```text
//! Writing --> Preparing --> Prepared --> Finishing --> Gone
//!  |  |           |                         ^           ^
//!  |  |           +-------------------------+           |
//!  |  +--> Failed --------------------------------------+
//!  +----------------------------------------------------+
//! ```

use oracle::Ticket;
use protocol::Refusal;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Stage {
    /// Its writes are only in memory. It has no commit timestamp yet, so readers ignore them.
    Writing,
    /// It will never prepare, and keeps its locks only for its retry. Its requests get this refusal.
    Failed(Refusal),
    /// From here on only the oracle can say how it ends. Its writes are being logged.
    Preparing { ticket: Ticket },
    /// Its writes are all in the log.
    Prepared { ticket: Ticket },
    /// Its outcome is being applied.
    Finishing { ticket: Ticket },
    /// It holds nothing any more. Requests that were waiting get this refusal.
    Gone(Refusal),
}

impl Stage {
    /// Whether it has yet to begin to commit.
    pub fn is_running(&self) -> bool {
        matches!(self, Self::Writing | Self::Failed(_))
    }

    /// The ticket under which it has begun to commit, if it has.
    pub fn ticket(&self) -> Option<Ticket> {
        match self {
            Self::Preparing { ticket } | Self::Prepared { ticket } | Self::Finishing { ticket } => {
                Some(*ticket)
            }
            Self::Writing | Self::Failed(_) | Self::Gone(_) => None,
        }
    }

    /// One that has begun to prepare never writes again, and lets go of nothing without an outcome.
    pub fn may_become(&self, next: &Self) -> bool {
        use Stage::{Failed, Finishing, Gone, Prepared, Preparing, Writing};
        match self {
            Writing => matches!(next, Failed(_) | Preparing { .. } | Gone(_)),
            Failed(_) => matches!(next, Failed(_) | Gone(_)),
            Preparing { .. } => matches!(next, Prepared { .. } | Finishing { .. }),
            Prepared { .. } => matches!(next, Finishing { .. }),
            Finishing { .. } => matches!(next, Gone(_)),
            Gone(_) => false,
        }
    }
}

//! A transaction's way through two-phase commit at one shard.
//!
//! ```text
//! Writing --> Preparing --> Prepared --> Finishing --> Gone
//!  |  |           |                         ^           ^
//!  |  |           +-------------------------+           |
//!  |  +--> Failed --------------------------------------+
//!  +----------------------------------------------------+
//! ```
//!
//! A carried commit has a *mark* in place of the prepare. It goes on to `Preparing` only if it must
//! be logged after all.
//!
//! ```text
//! Writing <--> Marked  ---> Finishing        a statement at a time
//! Writing ---> Carried ---> Finishing        sent whole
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
    /// It is between two requests, and may commit with no further word to this shard. So its writes count
    /// as prepared, though they are only in memory. It may also go on writing.
    Marked { ticket: Ticket },
    /// The same for one that has made all of its writes, and is committing.
    Carried { ticket: Ticket },
}

impl Stage {
    /// Whether it has yet to begin to commit, as far as this shard has been told.
    pub fn is_running(&self) -> bool {
        matches!(self, Self::Writing | Self::Failed(_) | Self::Marked { .. })
    }

    /// The ticket under which it may have committed, if there is one.
    pub fn ticket(&self) -> Option<Ticket> {
        match self {
            Self::Preparing { ticket }
            | Self::Prepared { ticket }
            | Self::Finishing { ticket }
            | Self::Marked { ticket }
            | Self::Carried { ticket } => Some(*ticket),
            Self::Writing | Self::Failed(_) | Self::Gone(_) => None,
        }
    }

    /// Its ticket, if its rows are in doubt and no log has them.
    pub fn mark(&self) -> Option<Ticket> {
        match self {
            Self::Marked { ticket } | Self::Carried { ticket } => Some(*ticket),
            _ => None,
        }
    }

    /// One that has begun to prepare never writes again. Neither that nor a marked one is dismissed.
    pub fn may_become(&self, next: &Self) -> bool {
        use Stage::{Carried, Failed, Finishing, Gone, Marked, Prepared, Preparing, Writing};
        match self {
            Writing => !matches!(next, Writing | Prepared { .. } | Finishing { .. }),
            Marked { .. } => matches!(next, Writing | Preparing { .. } | Finishing { .. }),
            Carried { .. } => matches!(next, Preparing { .. } | Finishing { .. }),
            Failed(_) => matches!(next, Failed(_) | Gone(_)),
            Preparing { .. } => matches!(next, Prepared { .. } | Finishing { .. }),
            Prepared { .. } => matches!(next, Finishing { .. }),
            Finishing { .. } => matches!(next, Gone(_)),
            Gone(_) => false,
        }
    }
}

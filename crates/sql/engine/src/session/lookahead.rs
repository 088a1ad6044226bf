//! Tells whether a transaction may have arrived whole, which it must have to be run blind.

use super::{Block, Session};

/// What the client has sent behind the running statement, in the same batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookahead {
    /// Further statements, which may include a COMMIT.
    Statements,
    /// The end of the batch, where an implicit block commits.
    Sync,
    /// The client waits for the answer, and leaves any block open.
    Flush,
}

impl Session {
    /// Whether the transaction may end before its client must be answered.
    pub(super) fn may_arrive_whole(&self, lookahead: Lookahead) -> bool {
        match lookahead {
            Lookahead::Statements => true,
            Lookahead::Sync => self.state.block == Block::Implicit,
            Lookahead::Flush => false,
        }
    }
}

//! The savepoints that a client has set, each with the session as it then was.

use std::rc::Rc;

use types::{SqlError, SqlState};

use super::saved::Saved;
use crate::execute::SavepointNumber;

/// The savepoints in force, outermost first. A checkpoint shares them, so setting one must not copy the rest.
#[derive(Clone, Default)]
pub struct Savepoints {
    pub stack: Rc<imbl::Vector<Savepoint>>,
    last_set: SavepointNumber,
    /// Kept until the failed block ends, or goes back to a savepoint.
    pub shortage: Option<Rc<Shortage>>,
}

/// A lack of room that has failed the block. It can strike even SAVEPOINT and RELEASE, which drivers
/// send of their own accord and do not expect to fail. So it is told again to one that carries on.
pub struct Shortage {
    pub error: SqlError,
    /// The savepoint that it refused. An older one of that name is not the one that the client means.
    pub refused: Option<Rc<str>>,
}

#[derive(Clone)]
pub struct Savepoint {
    pub name: Rc<str>,
    pub saved: Saved,
    /// About how much memory it takes, with all those before it.
    pub total_bytes: usize,
}

impl Savepoints {
    pub fn len(&self) -> usize {
        self.stack.len()
    }

    pub fn held_bytes(&self) -> usize {
        self.stack.last().map_or(0, |last| last.total_bytes)
    }

    pub fn clear(&mut self) {
        if self.len() > 0 {
            self.stack = Rc::default();
        }
    }

    pub fn truncate(&mut self, count: usize) {
        Rc::make_mut(&mut self.stack).truncate(count);
    }

    pub fn last_set(&self) -> SavepointNumber {
        self.last_set
    }

    pub fn note_set(&mut self, number: SavepointNumber) {
        self.last_set = number;
    }

    pub fn take_shortage(&mut self) -> Option<SqlError> {
        self.shortage.take().map(|it| it.error.clone())
    }

    pub fn refuse(&mut self, name: &str, error: SqlError) -> SqlError {
        self.shortage = Some(Rc::new(Shortage {
            error: error.clone(),
            refused: Some(name.into()),
        }));
        error
    }

    pub fn depth_of(&self, name: &str) -> Result<usize, SqlError> {
        let depth = self.stack.iter().rposition(|it| *it.name == *name);
        depth.ok_or_else(|| {
            let message = format!("savepoint \"{name}\" does not exist");
            SqlError::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, message)
        })
    }
}

//! The ways in which serving a message can go wrong.

use std::io;

use engine::Failure;
use types::{SqlError, SqlState};

#[derive(Debug)]
pub enum Error {
    /// The statement fails, and its transaction with it. The connection goes on.
    Statement(Failure),
    /// The client is told why, and the connection ends.
    Fatal(SqlError),
    /// The client is warned why, and the connection ends with no word on what it has asked for.
    Severed(SqlError),
    /// The client has gone.
    Closed,
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        Self::Statement(failure)
    }
}

impl From<SqlError> for Error {
    fn from(error: SqlError) -> Self {
        match error.state {
            SqlState::ADMIN_SHUTDOWN => Self::Fatal(error),
            _ => Self::Statement(error.into()),
        }
    }
}

impl From<io::Error> for Error {
    fn from(_: io::Error) -> Self {
        Self::Closed
    }
}

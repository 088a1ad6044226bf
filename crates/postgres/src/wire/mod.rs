//! Messages as bytes. Nothing here waits, or remembers anything of a session.

mod frame;
mod reply;
mod request;

use value::{SqlError, SqlState};

pub use frame::{Batch, Frame, Framer};
pub use reply::{Bare, Direction, Replies, put_fields, split_messages};
pub use request::{Bind, Fields, Formats, Parse, Request, Target};

/// The error for a client that breaks the protocol.
pub fn violation(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, message)
}

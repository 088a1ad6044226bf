//! Messages as bytes. Nothing here waits, or remembers anything of a session.

mod frame;
mod reply;
mod request;

use types::{SqlError, SqlState};

pub use frame::{Batch, Frame, Framer, MAX_SMALL_FRAME_BYTES, NextAction};
pub use reply::{Bare, Direction, Replies, put_fields, split_messages};
pub use request::{Bind, Fields, Formats, Parse, Request, Target};

/// The codes that stand in place of a version in an opening packet.
pub const CANCEL_REQUEST: i32 = 1234 << 16 | 5678;
pub const SSL_REQUEST: i32 = 1234 << 16 | 5679;
pub const GSS_REQUEST: i32 = 1234 << 16 | 5680;

/// The error for a client that breaks the protocol.
pub fn violation(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, message)
}

//! JSON. A `json` is text that has been checked; a [`Jsonb`] is a tree.
//!
//! One scanner reads both. It is our own because PostgreSQL needs more than a JSON library gives:
//! exact numbers, the original text of each part, and its own verdicts on escapes.

mod build;
mod document;
mod edit;
mod jsonb;
mod path;
mod scan;
mod transport;

pub(crate) use self::build::{Punctuation, Writer};
pub(crate) use self::document::Document;
pub(crate) use self::edit::Edit;
pub use self::jsonb::Jsonb;
pub(crate) use self::path::{Path, Query};
pub(crate) use self::scan::check;
use crate::{SqlError, SqlState};

/// How deeply arrays and objects may nest. Everything here recurses on the tree.
const MAX_DEPTH: usize = 200;
/// The most memory that one value may take, so that a short query cannot exhaust a node.
const MAX_BYTES: usize = 64 << 20;

fn too_deep() -> SqlError {
    let message = format!("JSON is nested more than {MAX_DEPTH} levels deep");
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message)
}

fn too_large() -> SqlError {
    let message = format!("a JSON value takes more than {MAX_BYTES} bytes");
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
}

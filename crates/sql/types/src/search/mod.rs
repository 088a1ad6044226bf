//! Full text search. A `tsvector` and a `tsquery` are each held as their canonical text.
//!
//! [`words`] divides a document as PostgreSQL's default parser does, and a [`Configuration`] turns
//! the words into lexemes. A [`Query`] is matched with a [`Vector`] in [`matching`], and scored in [`rank`].
//!
//! Indexes hold what is computed here, so no configuration may ever change what it makes of a text.

mod configuration;
mod matching;
mod query;
mod rank;
mod syntax;
mod vector;
mod words;

pub(crate) use self::configuration::Configuration;
pub(crate) use self::query::{Operator, Query};
pub(crate) use self::rank::DEFAULT_WEIGHTS;
pub(crate) use self::vector::{Vector, weight_of};
use crate::{SqlError, SqlState};

/// PostgreSQL's limits. A later position counts as the last.
const MAX_LEXEME_BYTES: usize = 2046;
const MAX_BYTES_OF_LEXEMES: usize = (1 << 20) - 1;
const LAST_POSITION: u16 = 16383;
const MAX_POSITIONS: usize = 256;

const EFFORT_FOR_A_BYTE: usize = 64;

fn too_long(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
}

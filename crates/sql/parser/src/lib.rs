//! From a statement's text to its tree: [`parse`] makes an [`ast`].
//!
//! Invariants:
//! - No clause is ever ignored. It is carried into the tree, or refused by name with 0A000.
//! - The tree's depth is bounded, so that later stages may recurse.
//!
//! This crate knows nothing of which tables, types or functions exist.

pub mod ast;
mod lexer;
mod parse;
mod print;
mod tokens;
mod wording;
mod words;

pub use lexer::{TokenKind, first_token};
pub use parse::spelling::{
    Mention, Source, Spelling, quoted_literals, spelling, spelling_of_body, stars_after,
    with_outputs_named,
};
pub use parse::{
    MAX_NESTING, as_it_was_meant, copied_bytes, is_inflated, may_name_its_database, parse,
    parse_expression, parse_plpgsql, parse_standard_body, parse_stored, parse_type_name,
    parse_with_wordings, without_database,
};
pub use print::{Printer, Reviser};
pub use tokens::Census;
pub use wording::Wording;
pub use words::{Word, words};

//! Bounds the one place where the grammar's tree can be far larger than its text.
//!
//! For `SET (a, b, c) = source`, the grammar hands over one whole copy of `source` for each column.
//! A source may hold another such assignment, so a kilobyte of text could ask for all memory. That
//! happens in C, where nothing can stop it, so the copies are counted beforehand from the tokens.

use pg_query::protobuf::Token;
use types::{SqlError, SqlState};

use super::Parsed;

/// Enough for 300 columns that are given 300 values.
const MAX_COPIED_BYTES: usize = 256 << 20;
/// About how much memory a token takes in the tree, besides some copies of its text.
const TOKEN_BYTES: usize = 1400;
const COPIES_OF_TEXT: usize = 6;

/// The inside of one pair of brackets, or of none.
#[derive(Clone, Copy)]
struct Level {
    /// How many copies there are of all of it,
    copies: usize,
    /// and of the item of its list that is being read.
    item_copies: usize,
    items: usize,
    is_among_assignments: bool,
    /// Whether it opens an assignment, and so is a list of columns.
    names_columns: bool,
}

impl Level {
    fn new(copies: usize, names_columns: bool) -> Self {
        Self {
            copies,
            item_copies: copies,
            items: 1,
            is_among_assignments: false,
            names_columns,
        }
    }
}

/// Returns the memory that the copies will take.
pub fn check(text: &str) -> Parsed<usize> {
    let is_set = |word: &[u8]| word.eq_ignore_ascii_case(b"set");
    if !(text.contains('(') && text.as_bytes().windows(3).any(is_set)) {
        return Ok(0);
    }
    let bytes = copied_bytes(text);
    if bytes <= MAX_COPIED_BYTES {
        return Ok(bytes);
    }
    let message = "multiple-column assignment is too large";
    Err(SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message)
        .with_hint("Assign the columns one by one, or in several lists."))
}

/// The memory of all copies but the first.
fn copied_bytes(text: &str) -> usize {
    let (mut level, mut outer_levels) = (Level::new(1, false), Vec::new());
    let (mut previous, mut total) = (Token::Nul, 0_usize);
    // If the lexer fails, so will the grammar, before it copies anything.
    for token in pg_query::scan_tokens(text).unwrap_or_default() {
        let bytes = TOKEN_BYTES + COPIES_OF_TEXT * (token.end - token.start) as usize;
        total = total.saturating_add(bytes.saturating_mul(level.item_copies - 1));
        match token.token() {
            Token::SqlComment | Token::CComment => continue,
            Token::Ascii40 | Token::Ascii91 => {
                let opens_item = matches!(previous, Token::Set | Token::Ascii44);
                outer_levels.push(level);
                level = Level::new(level.item_copies, opens_item && level.is_among_assignments);
            }
            Token::Ascii41 | Token::Ascii93 => {
                let inner = level;
                level = outer_levels.pop().unwrap_or(level);
                if inner.names_columns {
                    level.item_copies = level.item_copies.saturating_mul(inner.items);
                }
            }
            Token::Ascii44 => (level.items, level.item_copies) = (level.items + 1, level.copies),
            Token::Set => level.is_among_assignments = true,
            // After a dot any keyword is a name, and `IS DISTINCT FROM` is an operator.
            Token::From | Token::Where | Token::Returning | Token::Ascii59
                if !matches!(previous, Token::Ascii46 | Token::Distinct) =>
            {
                (level.is_among_assignments, level.item_copies) = (false, level.copies);
            }
            _ => {}
        }
        previous = token.token();
    }
    total
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parse;

    fn is_refused(text: &str) -> bool {
        parse(text).is_err_and(|error| error.state == SqlState::STATEMENT_TOO_COMPLEX)
    }

    #[test]
    fn a_wide_assignment_is_refused_before_its_source_is_copied() {
        let (columns, values) = (", a".repeat(5000), ", 1".repeat(5000));
        for before in ["", "t.where + ", "1 IS DISTINCT FROM ", "ARRAY[1, 2] || "] {
            let text = format!("UPDATE t SET b = 1, (a{columns}) /**/ = {before}(1{values})");
            assert!(is_refused(&text));
        }
    }

    #[test]
    fn assignments_inside_one_another_cannot_double_without_end() {
        let wrap = |inner, _| format!("UPDATE t SET (a, b) = (WITH w AS ({inner}) TABLE w)");
        assert!(is_refused(&(0..40).fold("TABLE t".to_owned(), wrap)));
    }

    #[test]
    fn only_the_source_counts() {
        let short = copied_bytes("UPDATE t SET (a, b) = (1, 2)");
        let long = "UPDATE t SET c = (1, 2), (a, b) = (1, 2) WHERE (a, b) IN ((1, 2), (3, 4))";
        assert!(copied_bytes(long) < short + 2 * TOKEN_BYTES);
    }
}

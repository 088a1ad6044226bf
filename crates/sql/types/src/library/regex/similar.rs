//! The patterns of `SIMILAR TO`, rewritten as regular expressions.

use crate::library::{Answer, like};
use crate::{SqlError, SqlState};

/// What two escaped double quotes enclose becomes the only group that captures.
pub(super) fn to_regex(pattern: &str, escape: &str) -> Answer<String> {
    let escape = like::escape_character(escape)?;
    let (mut regex, mut characters) = ("^(?:".to_owned(), pattern.chars());
    let mut quotes = [r"){1,1}?(", r"){1,1}(?:"].into_iter();
    // How many brackets are open, as two are in `[[:digit:]]`, and where the outermost opened.
    let (mut brackets, mut opened_at) = (0_usize, 0);
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => match characters.next() {
                Some('"') if brackets == 0 => regex += quotes.next().ok_or_else(too_many_quotes)?,
                Some(escaped) => regex.extend(['\\', escaped]),
                None => {}
            },
            '\\' => regex += r"\\",
            '[' => {
                if brackets == 0 {
                    opened_at = regex.len();
                }
                brackets += 1;
                regex.push(character);
            }
            _ if brackets > 0 => {
                // A bracket that would close an empty list is a member of it.
                let is_empty = matches!(&regex[opened_at..], "[" | "[^");
                brackets -= usize::from(character == ']' && !is_empty);
                regex.push(character);
            }
            '%' => regex += ".*",
            '_' => regex += ".",
            '(' => regex += "(?:",
            '.' | '^' | '$' => regex.extend(['\\', character]),
            _ => regex.push(character),
        }
    }
    Ok(regex + ")$")
}

fn too_many_quotes() -> SqlError {
    let message =
        "SQL regular expression may not contain more than two escape-double-quote separators";
    SqlError::new(SqlState::INVALID_USE_OF_ESCAPE_CHARACTER, message)
}

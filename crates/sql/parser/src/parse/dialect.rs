//! Where the grammar, which is that of a later PostgreSQL, would read a text otherwise than 15 does.
//!
//! It reserves the word `system_user`, and takes `E'\v'` for a vertical tab. A text that has either
//! is spelled anew, so that both read it alike. Whatever is kept of the text is kept in that spelling.

use std::borrow::Cow;

use pg_query::protobuf::Token;

use super::spelling;

const SYSTEM_USER: &str = "system_user";

pub fn respelled(text: &str) -> Cow<'_, str> {
    respelled_with(text, "v")
}

/// A stored text has `E'\v'` only if an earlier release wrote it, to which that was a vertical tab.
/// This is the text in a spelling that keeps its meaning, here and in a dump.
pub fn as_it_was_meant(stored: &str) -> Cow<'_, str> {
    respelled_with(stored, "\\013")
}

fn respelled_with<'t>(text: &'t str, for_escape: &str) -> Cow<'t, str> {
    let is_word = |word: &[u8]| word.eq_ignore_ascii_case(SYSTEM_USER.as_bytes());
    let may_have_escape = text.contains("\\v") && (text.contains("e'") || text.contains("E'"));
    if !may_have_escape && !text.as_bytes().windows(SYSTEM_USER.len()).any(is_word) {
        return text.into();
    }
    let (mut respelled, mut copied) = (String::with_capacity(text.len()), 0);
    // If the lexer fails, so will the grammar, which says why.
    for token in spelling::tokens(text).unwrap_or_default() {
        let (start, end) = (token.start as usize, token.end as usize);
        let new = match (token.token(), text.get(start..end)) {
            (Token::SystemUser, _) => format!("\"{SYSTEM_USER}\""),
            (Token::Sconst, Some(literal)) if literal.starts_with(['e', 'E']) => {
                let parts = literal.split("\\\\");
                Vec::from_iter(parts.map(|part| part.replace("\\v", for_escape))).join("\\\\")
            }
            _ => continue,
        };
        respelled += &text[copied..start];
        // A blank keeps the quotes from joining those of a name beside them, or a `u&` before them.
        let gap = |other| {
            if matches!(other, Some('"' | '&')) {
                " "
            } else {
                ""
            }
        };
        respelled += gap(respelled.chars().next_back());
        respelled += &new;
        respelled += gap(text[end..].chars().next());
        copied = end;
    }
    (respelled + &text[copied..]).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vertical_tab_that_an_earlier_release_stored_stays_one() {
        let written = r"SELECT btrim(name, E' \v1\\v'), '\v'";
        let kept = as_it_was_meant(written);
        assert_eq!(kept, r"SELECT btrim(name, E' \0131\\v'), '\v'");
        assert_eq!(respelled(&kept), kept);
        let new = respelled(written);
        assert_eq!(as_it_was_meant(&new), new);
    }
}

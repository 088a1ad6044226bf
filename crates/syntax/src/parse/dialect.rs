//! Where the grammar, which is that of a later PostgreSQL, would read a text otherwise than 15 does.
//!
//! It reserves the word `system_user`, and takes `E'\v'` for a vertical tab. A text that has either
//! is spelled anew, so that both read it alike. Whatever is kept of the text is kept in that spelling.

use std::borrow::Cow;

use pg_query::protobuf::Token;

use super::spelling;

const SYSTEM_USER: &str = "system_user";

pub fn respelled(text: &str) -> Cow<'_, str> {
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
                without_vertical_tabs(literal)
            }
            _ => continue,
        };
        respelled += &text[copied..start];
        // A blank keeps the quotes from joining those of a name beside them.
        let gap = |other: Option<char>| if other == Some('"') { " " } else { "" };
        respelled += gap(respelled.chars().next_back());
        respelled += &new;
        respelled += gap(text[end..].chars().next());
        copied = end;
    }
    (respelled + &text[copied..]).into()
}

fn without_vertical_tabs(literal: &str) -> String {
    let parts = literal.split("\\\\").map(|part| part.replace("\\v", "v"));
    Vec::from_iter(parts).join("\\\\")
}

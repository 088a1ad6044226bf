//! Lists the words of a routine's quoted body, any of which may be looked up as a name when it runs.

use types::identifier::MAX_NAME_BYTES;

use crate::lexer::token_length;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Word {
    /// The word before it, if a dot joins the two.
    pub qualifier: Option<String>,
    /// As the catalog would spell it.
    pub name: String,
}

/// The names and the keywords of `text`. `None` if it takes more than this lexer to tell them.
pub fn words(text: &str) -> Option<Vec<Word>> {
    let (mut rest, mut words) = (text, Vec::new());
    let (mut last, mut qualifier) = (None, None);
    while !rest.is_empty() {
        let token;
        (token, rest) = rest.split_at_checked(token_length(rest.as_bytes())?)?;
        match token.as_bytes() {
            [b'-', b'-', ..] | [b'/', b'*', ..] | [..=b' '] => {}
            [b'u' | b'U'] if rest.starts_with("&\"") => return None,
            [b'.'] => qualifier = last.take(),
            [b'"' | b'_' | b'a'..=b'z' | b'A'..=b'Z' | 0x80.., ..] if !token.ends_with('\'') => {
                let name = types::identifier::split(token, '.')?.pop()?;
                let name = name[..name.floor_char_boundary(MAX_NAME_BYTES)].to_owned();
                last = Some(name.clone());
                let qualifier = qualifier.take();
                words.push(Word { qualifier, name });
            }
            _ => (last, qualifier) = (None, None),
        }
    }
    Some(words)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_not_a_string_or_a_comment_is_a_word() {
        let found = words(r#"A /* b */ . "C""d" (E'e', 'f', $$g$$, 1..h, i..j) -- k"#).unwrap();
        let spelled = |it: &Word| format!("{}:{}", it.qualifier.as_deref().unwrap_or(""), it.name);
        let found = Vec::from_iter(found.iter().map(spelled));
        assert_eq!(found, [":a", "a:C\"d", ":h", ":i", ":j"]);
        assert_eq!(words(r#"U&"\0061"()"#), None);
    }
}

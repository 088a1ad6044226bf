//! Counts a text's tokens without keeping them, to know beforehand what parsing it will cost.
//!
//! The count may be too high, but must not be too low. So where the lexer cannot tell, every byte of the
//! rest counts as a token.

use crate::lexer::token_length;

/// The grammar's tree gives each name and each operator a list of its own, with room for four nodes.
const NAME_BYTES: usize = 3400;
const LITERAL_BYTES: usize = 1200;
const BRACKET_BYTES: usize = 1700;
const MARK_BYTES: usize = 150;
/// How many copies of a long literal exist at once.
const COPIES_OF_TEXT: usize = 6;

/// How much work and memory a text is. `journal/size-limits.md` has the measurements.
#[derive(Clone, Copy, Default)]
pub struct Census {
    /// At least as many as PostgreSQL's grammar would be given.
    pub tokens: usize,
    /// About how much memory is in use at the height of parsing.
    pub parsing_bytes: usize,
    /// At most how many bytes the lexer reads again. For each operator that it takes from an
    /// unbroken run, such as `++++`, it reads to the end of that run.
    pub reread_bytes: usize,
}

impl Census {
    pub fn of(text: &str) -> Self {
        let (mut rest, mut census) = (text.as_bytes(), Self::default());
        census.parsing_bytes = COPIES_OF_TEXT * text.len();
        let mut run_bytes = 0;
        while let Some(first) = rest.first() {
            let Some(length) = token_length(rest) else {
                census.tokens += rest.len();
                census.parsing_bytes += NAME_BYTES * rest.len();
                census.reread_bytes += reread_bytes(rest, &mut run_bytes);
                break;
            };
            let token;
            (token, rest) = rest.split_at(length);
            // Unless it is a comment, a token that holds an operator after its first byte is quoted.
            let unquoted = if is_operator(*first) {
                token
            } else {
                &token[..1]
            };
            census.reread_bytes += reread_bytes(unquoted, &mut run_bytes);
            if !first.is_ascii_whitespace() {
                census.tokens += 1;
                census.parsing_bytes += parsing_bytes(token);
            }
        }
        census
    }
}

/// What `text` adds to [`Census::reread_bytes`], after a run of operators that is `run_bytes` long.
fn reread_bytes(text: &[u8], run_bytes: &mut usize) -> usize {
    let extend_run = |byte: &u8| {
        *run_bytes = if is_operator(*byte) {
            *run_bytes + 1
        } else {
            0
        };
        *run_bytes
    };
    text.iter().map(extend_run).sum()
}

fn is_operator(byte: u8) -> bool {
    b"+-*/<>=~!@#%^&|`?".contains(&byte)
}

fn parsing_bytes(token: &[u8]) -> usize {
    let is_word = |word: &[u8]| token.eq_ignore_ascii_case(word);
    match token {
        [b'-', b'-', ..] | [b'/', b'*', ..] => 0,
        [b',' | b')' | b']' | b':' | b'.' | b';'] => MARK_BYTES,
        [b'(' | b'['] => BRACKET_BYTES,
        [b'0'..=b'9' | b'\'' | b'$', ..] | [b'e' | b'E', b'\'', ..] => LITERAL_BYTES,
        _ if [&b"null"[..], b"true", b"false", b"default"]
            .into_iter()
            .any(is_word) =>
        {
            LITERAL_BYTES
        }
        _ => NAME_BYTES,
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn what_is_quoted_is_one_token() {
        let quoted = r#"'a, b' "c, d" E'e\', f' $g$ h, $$ i $g$ /* j, /* k */ l */ -- m, n"#;
        assert_eq!(Census::of(quoted).tokens, 6);
        assert_eq!(Census::of("'a''b''''' x'1''2'").tokens, 3);
        assert_eq!(Census::of("SELECT a$b, 12 FROM t").tokens, 6);
    }

    const PIECES: [&str; 22] = [
        "'",
        "\"",
        "\\",
        "e",
        "E'",
        "$",
        "$$",
        "$a$",
        "a",
        "1",
        "--",
        "/*",
        "*/",
        "\n",
        " ",
        ",",
        ",,,,,,,,,,,,",
        ".",
        "+",
        "x'",
        "u&",
        "\r",
    ];

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn no_quoting_hides_a_token(pieces in prop::collection::vec(prop::sample::select(&PIECES[..]), 0..12)) {
            let text = pieces.concat();
            if let Ok(scanned) = pg_query::scan(&text) {
                prop_assert!(Census::of(&text).tokens >= scanned.tokens.len(), "{text}");
            }
        }
    }
}

//! Counts a text's tokens without keeping them, to know beforehand what parsing it will cost.
//!
//! The count may be too high, but must not be too low. So it follows PostgreSQL's lexer exactly in
//! where quotes and comments end, and otherwise takes each mark of punctuation for a token.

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
            (token, rest) = rest.split_at(length.min(rest.len()));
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

/// `None` if it takes more than this lexer to tell, and so the rest could be all tokens.
pub(crate) fn token_length(text: &[u8]) -> Option<usize> {
    Some(match text {
        [b'-', b'-', ..] => run(text, |byte| !matches!(byte, b'\n' | b'\r')),
        [b'/', b'*', ..] => comment_length(text),
        [b'e' | b'E', b'\'', ..] => escape_string_length(text)?,
        // A string of bits has no doubled quotes.
        [b'b' | b'B' | b'x' | b'X', b'\'', rest @ ..] => 3 + run(rest, |byte| byte != b'\''),
        [quote @ (b'\'' | b'"'), ..] => quoted_length(text, *quote),
        [b'$', rest @ ..] if rest.first().is_some_and(u8::is_ascii_digit) => {
            1 + run(rest, |byte| byte.is_ascii_digit())
        }
        [b'$', rest @ ..] => dollar_string_length(text, rest).unwrap_or(1),
        [b'0'..=b'9', ..] => number_length(text)?,
        [first, ..] if is_letter(*first) => run(text, |byte| is_in_word(byte) || byte == b'$'),
        _ => 1,
    })
}

fn run(text: &[u8], is_within: impl Fn(u8) -> bool) -> usize {
    text.iter().take_while(|byte| is_within(**byte)).count()
}

/// A quote that is doubled ends nothing.
fn quoted_length(text: &[u8], quote: u8) -> usize {
    let mut length = 0;
    while text.get(length) == Some(&quote) {
        length += 2 + run(&text[length + 1..], |byte| byte != quote);
    }
    length
}

fn is_letter(byte: u8) -> bool {
    byte.is_ascii_alphabetic() || byte == b'_' || !byte.is_ascii()
}

fn is_in_word(byte: u8) -> bool {
    is_letter(byte) || byte.is_ascii_digit()
}

/// Where letters run on from digits into a quote, the number's form decides what kind of quote it is.
fn number_length(text: &[u8]) -> Option<usize> {
    let digits_at = |start: usize| start + run(&text[start..], |byte| byte.is_ascii_digit());
    let digits = match text[digits_at(0)..] {
        [b'.', b'0'..=b'9', ..] => digits_at(digits_at(0) + 1),
        _ => digits_at(0),
    };
    let word = digits + run(&text[digits..], is_in_word);
    (word == digits || !matches!(text.get(word), Some(b'\'' | b'$'))).then_some(digits)
}

/// Comments nest.
fn comment_length(text: &[u8]) -> usize {
    let (mut length, mut depth) = (2, 1);
    while depth > 0 && length < text.len() {
        match text[length..] {
            [b'/', b'*', ..] => (length, depth) = (length + 2, depth + 1),
            [b'*', b'/', ..] => (length, depth) = (length + 2, depth - 1),
            _ => length += 1,
        }
    }
    length
}

/// A string on a later line may continue this one, escapes and all, which is not followed here.
fn escape_string_length(text: &[u8]) -> Option<usize> {
    let mut length = 2;
    loop {
        match text.get(length..).unwrap_or_default() {
            [b'\\', ..] | [b'\'', b'\'', ..] => length += 2,
            [b'\'', rest @ ..] => {
                let next = &rest[run(rest, |byte| byte <= b' ')..];
                return (!matches!(next, [b'\'', ..] | [b'-', b'-', ..])).then_some(length + 1);
            }
            [] => return Some(length),
            _ => length += 1,
        }
    }
}

/// `None` if the dollar sign before `rest` opens no string.
fn dollar_string_length(text: &[u8], rest: &[u8]) -> Option<usize> {
    let tag_length = run(rest, is_in_word);
    if rest.get(tag_length) != Some(&b'$') {
        return None;
    }
    let (tag, body) = text.split_at(tag_length + 2);
    let end = body
        .windows(tag.len())
        .position(|it| it[0] == b'$' && it == tag);
    Some(end.map_or(text.len(), |end| end + 2 * tag.len()))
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

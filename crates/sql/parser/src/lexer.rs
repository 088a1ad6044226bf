//! Finds where the tokens of SQL text end, without keeping or decoding them.
//!
//! PostgreSQL's own grammar does the real parsing. This lexer serves whatever must look at a text more
//! cheaply: to weigh it, or to lift out its literals. It follows PostgreSQL's exactly
//! in where quotes and comments end, and takes each mark of punctuation for a token by itself.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenKind {
    /// One byte of white space.
    Space,
    Comment,
    /// A keyword, or a name without quotes.
    Word,
    QuotedName,
    /// Digits, perhaps with a point between them. An exponent is a token of its own.
    Number,
    /// `'text'`.
    String,
    /// `E'text'`, `B'01'` or `X'ff'`.
    PrefixedString,
    /// A parameter such as `$1`, a dollar-quoted string, or a lone dollar sign.
    Dollar,
    /// Any other byte.
    Symbol,
    /// A comment, a name or a plain string that the text ends in the middle of.
    Unterminated,
}

/// For each byte, whether it can be part of a word after its first. Most of a text's bytes are in words.
static CONTINUES_A_WORD: [bool; 256] = {
    let (mut table, mut byte) = ([false; 256], 0);
    while byte < table.len() {
        table[byte] = is_in_word(byte as u8) || byte as u8 == b'$';
        byte += 1;
    }
    table
};

/// The kind and the length of the token that `text` starts with. `None` if the text is empty, or if it
/// takes more than this lexer to tell.
#[inline]
pub fn first_token(text: &[u8]) -> Option<(TokenKind, usize)> {
    use TokenKind::*;
    let (kind, length) = match text {
        [] => return None,
        [b' ' | b'\t' | b'\n' | b'\x0c' | b'\r', ..] => return Some((Space, 1)),
        [b'-', b'-', ..] => (Comment, run(text, |byte| !matches!(byte, b'\n' | b'\r'))),
        [b'/', b'*', ..] => (Comment, comment_length(text)),
        [b'e' | b'E', b'\'', ..] => (PrefixedString, escape_string_length(text)?),
        // A string of bits has no doubled quotes.
        [b'b' | b'B' | b'x' | b'X', b'\'', rest @ ..] => {
            (PrefixedString, 3 + run(rest, |byte| byte != b'\''))
        }
        [b'\'', ..] => (String, quoted_length(text, b'\'')),
        [b'"', ..] => (QuotedName, quoted_length(text, b'"')),
        [b'$', rest @ ..] if rest.first().is_some_and(u8::is_ascii_digit) => {
            (Dollar, 1 + run(rest, |byte| byte.is_ascii_digit()))
        }
        [b'$', rest @ ..] => (Dollar, dollar_string_length(text, rest).unwrap_or(1)),
        [b'0'..=b'9', ..] => (Number, number_length(text)?),
        [first, ..] if is_letter(*first) => {
            (Word, run(text, |byte| CONTINUES_A_WORD[usize::from(byte)]))
        }
        _ => return Some((Symbol, 1)),
    };
    Some(match length <= text.len() {
        true => (kind, length),
        false => (Unterminated, text.len()),
    })
}

pub(crate) fn token_length(text: &[u8]) -> Option<usize> {
    first_token(text).map(|(_, length)| length)
}

fn run(text: &[u8], is_within: impl Fn(u8) -> bool) -> usize {
    text.iter().take_while(|byte| is_within(**byte)).count()
}

/// A quote that is doubled ends nothing. A token with no closing quote is longer than `text`.
fn quoted_length(text: &[u8], quote: u8) -> usize {
    let mut length = 0;
    while text.get(length) == Some(&quote) {
        length += 2 + run(&text[length + 1..], |byte| byte != quote);
    }
    length
}

const fn is_letter(byte: u8) -> bool {
    byte.is_ascii_alphabetic() || byte == b'_' || !byte.is_ascii()
}

const fn is_in_word(byte: u8) -> bool {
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

/// Comments nest. One that never ends is longer than `text`.
fn comment_length(text: &[u8]) -> usize {
    let (mut length, mut depth) = (2, 1);
    while depth > 0 && length < text.len() {
        match text[length..] {
            [b'/', b'*', ..] => (length, depth) = (length + 2, depth + 1),
            [b'*', b'/', ..] => (length, depth) = (length + 2, depth - 1),
            _ => length += 1,
        }
    }
    length + depth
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

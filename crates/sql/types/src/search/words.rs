//! Divides a text into words, numbers, addresses and paths, and passes over markup.
//!
//! A compound gives its whole and then its parts: `re-issue` gives three words, and so does
//! `bank.example/pay`. Each function here gives the length of its kind of token, if `text` starts with one.

use crate::Locale;

pub(super) fn words(mut text: &str) -> Vec<&str> {
    base::effort::spend(super::EFFORT_FOR_A_BYTE * text.len());
    let (mut words, mut is_in_script) = (Vec::new(), false);
    while let Some(first) = text.chars().next() {
        let length = if let Some(length) = tag(text) {
            let name = text[1..]
                .split(|it: char| it == '>' || it.is_whitespace())
                .next();
            match name.map(str::to_ascii_lowercase).as_deref() {
                Some("script" | "style") => is_in_script = true,
                Some("/script" | "/style") => is_in_script = false,
                _ => {}
            }
            length
        } else if !is_in_script && let Some(length) = token(text, &mut words) {
            length
        } else {
            let is_blank = |it| !is_alphanumeric(it) && !"<-+&/".contains(it);
            past(text, first.len_utf8(), is_blank)
        };
        text = &text[length..];
    }
    words
}

pub(super) fn is_letter(character: char) -> bool {
    Locale::Utf8.is_alphanumeric(character) && !character.is_ascii_digit()
}

fn is_alphanumeric(character: char) -> bool {
    Locale::Utf8.is_alphanumeric(character)
}

/// A combining mark continues a word, but starts none.
pub(super) fn is_mark(character: char) -> bool {
    unicode_normalization::char::is_combining_mark(character)
}

/// The end of the run of such characters that starts at `from`.
fn past(text: &str, from: usize, belongs: impl Fn(char) -> bool) -> usize {
    let end = text.len() - text[from..].trim_start_matches(belongs).len();
    base::effort::spend(crate::effort::BYTE * (1 + end - from));
    end
}

/// The end of `prefix` and the digits after it, if those are at `from`.
fn past_digits(text: &str, from: usize, prefix: &str) -> Option<usize> {
    let start = text[from..]
        .starts_with(prefix)
        .then_some(from + prefix.len())?;
    Some(past(text, start, |it| it.is_ascii_digit())).filter(|end| *end > start)
}

fn past_word(text: &str, from: usize) -> usize {
    past(text, from, |it| is_alphanumeric(it) || is_mark(it))
}

fn token<'a>(text: &'a str, words: &mut Vec<&'a str>) -> Option<usize> {
    let first = text.chars().next()?;
    let length = match first {
        '&' => return entity(text),
        '+' | '-' => number(text)?,
        '/' | '~' | '.' => path(text, 0)?,
        _ if !is_alphanumeric(first) => return None,
        _ if let Some(length) = past_digits(text, 0, "").and_then(|it| exponent(text, it)) => {
            length
        }
        _ if let Some(length) = email(text, MAX_AT_SIGNS) => length,
        _ if let Some(length) = host(text) => return Some(address(text, length, words)),
        _ => return Some(word(text, words)),
    };
    words.push(&text[..length]);
    Some(length)
}

/// A host of this length, and any path after it.
fn address<'a>(text: &'a str, host: usize, words: &mut Vec<&'a str>) -> usize {
    let end = past(text, host, |it| {
        it.is_ascii_graphic() && !"\"<>\\^`{|}".contains(it)
    });
    if !text[host..].starts_with('/') || end == host + 1 {
        words.push(&text[..host]);
        return host;
    }
    words.extend([&text[..end], &text[..host], &text[host..end]]);
    end
}

fn word<'a>(text: &'a str, words: &mut Vec<&'a str>) -> usize {
    let first = &text[..past_word(text, 0)];
    let digits = first.matches(|it: char| it.is_ascii_digit()).count();
    let after = &text[first.len()..];
    if first.is_ascii() && digits == 0 && after.starts_with("://") {
        return first.len() + "://".len();
    }
    let is_number = digits == first.len();
    let starts_path = (first.is_ascii() || digits > 0)
        && (after.starts_with('/') || (after.starts_with('.') && !is_number));
    let path = starts_path.then(|| path(text, first.len())).flatten();
    if let Some(length) = path.or_else(|| number(text).filter(|_| is_number)) {
        words.push(&text[..length]);
        return length;
    }
    let mut end = first.len();
    while let Some(part) = text[end..].strip_prefix('-')
        && part
            .trim_start_matches(|it: char| it.is_ascii_digit())
            .starts_with(is_letter)
    {
        end = past_word(text, end + 1);
    }
    words.push(&text[..end]);
    if end == first.len() {
        return end;
    }
    words.extend(text[..end].split('-'));
    // A hyphen after a compound is no minus sign.
    end + usize::from(past_digits(text, end, "-").is_some())
}

/// Or a version, such as `1.2.3`, which has no sign.
fn number(text: &str) -> Option<usize> {
    let sign = usize::from(text.starts_with(['+', '-']));
    let (mut end, mut points) = (past_digits(text, sign, "")?, 0);
    while let Some(further) = past_digits(text, end, ".") {
        (end, points) = (further, points + 1);
    }
    match points {
        0 | 1 => exponent(text, end).or(Some(end)),
        _ => (sign == 0).then_some(end),
    }
}

fn exponent(text: &str, from: usize) -> Option<usize> {
    let mut prefixes = ["e", "E", "e+", "E+", "e-", "E-"].into_iter();
    prefixes.find_map(|it| past_digits(text, from, it))
}

/// The end of the labels at the start of `text`, and that of the last one that could end a host's name.
fn labels(text: &str) -> (usize, Option<usize>) {
    let is_in_label = |it: char| it.is_ascii_alphanumeric();
    let (mut end, mut domain) = (past(text, 0, is_in_label), None);
    while end > 0
        && let Some(label) = text[end..].strip_prefix(['.', '-', '_'])
        && label.starts_with(is_in_label)
    {
        let label = &label[..past(label, 0, is_in_label)];
        let is_domain = text[end..].starts_with('.')
            && label.len() > 1
            && label.bytes().all(|it| it.is_ascii_alphabetic());
        end += 1 + label.len();
        domain = is_domain.then_some(end).or(domain);
    }
    (end, domain)
}

fn host(text: &str) -> Option<usize> {
    let end = labels(text).1?;
    past_digits(text, end, ":").or(Some(end))
}

/// How far to look along `a@b@c`. What follows the `@` must be a host, and not an address itself.
const MAX_AT_SIGNS: u32 = 4;

fn email(text: &str, at_signs: u32) -> Option<usize> {
    let word = &text[..past_word(text, 0)];
    let numbered = word
        .contains(|it: char| it.is_ascii_digit())
        .then_some(word.len());
    let mailbox = labels(text).0.max(numbered.unwrap_or(0));
    let rest = text[mailbox..]
        .strip_prefix('@')
        .filter(|_| mailbox > 0 && at_signs > 0)?;
    let is_number = past_digits(rest, 0, "")
        .and_then(|it| exponent(rest, it))
        .is_some();
    let length = host(rest).filter(|_| !is_number && email(rest, at_signs - 1).is_none())?;
    Some(mailbox + 1 + length)
}

/// A file's path, of which a first name has been read up to `from`.
fn path(text: &str, from: usize) -> Option<usize> {
    #[derive(Clone, Copy, PartialEq)]
    enum After {
        Nothing,
        FirstDot,
        Slash,
        Tilde,
        Dot,
        Dots,
        Name,
        DotInName,
    }
    use After::*;
    let (mut after, mut end) = (if from > 0 { Name } else { Nothing }, None);
    for (place, byte) in text.bytes().enumerate().skip(from) {
        base::effort::spend(crate::effort::BYTE);
        let is_in_name = byte.is_ascii_alphanumeric() || byte == b'_';
        after = match (after, byte) {
            (Slash | Tilde | Dot | Name | DotInName, _) if is_in_name => Name,
            (Name, b'-') => Name,
            (Nothing | FirstDot | Tilde | Dot | Dots | Name, b'/') => Slash,
            (Nothing | Slash, b'~') => Tilde,
            (Nothing, b'.') => FirstDot,
            (Slash, b'.') => Dot,
            (FirstDot | Dot, b'.') => Dots,
            (Name, b'.') => DotInName,
            _ => break,
        };
        let next = text[place + 1..].chars().next();
        if after == Name || (after == Dots && next.is_none_or(|it| it == '/' || it.is_whitespace()))
        {
            end = Some(place + 1);
        }
    }
    end
}

/// The end of an XML name at `from`.
fn past_name(text: &str, from: usize) -> Option<usize> {
    let starts = text[from..].starts_with(|it: char| it.is_ascii_alphabetic() || ":_".contains(it));
    starts.then(|| past(text, from, |it| is_alphanumeric(it) || ":_.-".contains(it)))
}

fn entity(text: &str) -> Option<usize> {
    let end = match text.get(..3) {
        Some("&#x" | "&#X") => {
            Some(past(text, 3, |it| it.is_ascii_hexdigit())).filter(|it| *it > 3)
        }
        _ => past_digits(text, 0, "&#").or_else(|| past_name(text, 1)),
    }?;
    text[end..].starts_with(';').then_some(end + 1)
}

fn tag(text: &str) -> Option<usize> {
    let mut end = match text.as_bytes() {
        [b'<', b'!', b'-', b'-', ..] => {
            let length = text[4..].find("-->");
            base::effort::spend(length.unwrap_or(text.len()));
            return Some(length? + "<!---->".len());
        }
        [b'<', b'!', b'd' | b'D', ..] | [b'<', b'?', b'x', ..] => 3,
        [b'<', b'/', b':' | b'_', ..] => return None,
        [b'<', second, ..] => {
            let end = past_name(text, 1 + usize::from(*second == b'/'))?;
            let rest = &text[end..];
            let is_whole = rest.starts_with("/>")
                || rest.starts_with(|it: char| it == '>' || it.is_whitespace());
            is_whole.then_some(end)?
        }
        _ => return None,
    };
    loop {
        end = past(text, end, |it| {
            it.is_ascii_alphanumeric() || it.is_whitespace() || "=-_#/:.&?%~".contains(it)
        });
        match text[end..].chars().next()? {
            '>' => return Some(end + 1),
            quote @ ('"' | '\'') => end = past_quoted(text, end + 1, quote)?,
            _ => return None,
        }
    }
}

fn past_quoted(text: &str, mut end: usize, quote: char) -> Option<usize> {
    loop {
        end = past(text, end, |it| it != quote && it != '\\');
        let mut rest = text[end..].chars();
        if rest.next()? == quote {
            return Some(end + 1);
        }
        end += 1 + rest.next()?.len_utf8();
    }
}

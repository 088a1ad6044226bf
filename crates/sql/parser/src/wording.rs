//! A statement's text as the statistics show it, and the fingerprint by which they group it.

use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::lexer::token_length;

/// As PostgreSQL's `track_activity_query_size` is by default.
const MAX_WRITTEN_BYTES: usize = 1024;
const MAX_GENERAL_BYTES: usize = 4096;

#[derive(Clone)]
pub struct Wording {
    /// As it was sent, unless it may set a password.
    pub written: String,
    /// All that was sent, with any other statements.
    pub whole: Arc<str>,
    /// Where the statement lies in `whole`, if `general` may be only its beginning.
    pub overlong: Option<Range<usize>>,
    /// With a parameter in place of each constant.
    pub general: String,
    /// The same for all texts that differ only in constants, spacing, comments and the case of words.
    pub fingerprint: u64,
    /// Whether no constant may be shown of any statement of this shape.
    pub is_secret: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Blank,
    Constant,
    Parameter,
    Other,
}

/// How far a statement has been read, for finding a value that is written as a name: `SET app.password = sesame`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    Start,
    /// In a `CREATE` or an `ALTER`, which may have a `SET` clause.
    Definition,
    /// After `SET`, in the name of a variable.
    Variable,
    /// After the `=` or the `TO` that follows that name, up to the end of the statement.
    Value,
    /// In a statement that sets no variable.
    Elsewhere,
}

impl Place {
    fn after(self, token: &str) -> Self {
        let is = |word: &str| token.eq_ignore_ascii_case(word);
        match self {
            _ if is(";") => Self::Start,
            Self::Start | Self::Definition if is("set") => Self::Variable,
            Self::Start if is("create") || is("alter") => Self::Definition,
            Self::Start => Self::Elsewhere,
            Self::Variable if token.starts_with('=') || is("to") => Self::Value,
            _ => self,
        }
    }
}

impl Wording {
    /// One for each of the `count` statements that `text` was found to hold.
    pub fn of_each(text: &str, count: usize) -> Vec<Self> {
        let (mut pieces, mut start, mut end, mut is_empty) = (Vec::new(), 0, 0, true);
        for (token, kind) in tokens(text) {
            end += token.len();
            is_empty &= kind == Kind::Blank || token == ";";
            if token == ";" || end == text.len() {
                pieces.extend((!is_empty).then_some(start..end));
                (start, is_empty) = (end, true);
            }
        }
        let whole = Arc::<str>::from(text);
        let of = |piece: Range<usize>| {
            let wording = Self::of(&text[piece.clone()]);
            let is_clipped = wording.general.len() + size_of::<char>() > MAX_GENERAL_BYTES;
            Self {
                whole: whole.clone(),
                overlong: is_clipped.then_some(piece),
                ..wording
            }
        };
        match pieces.len() == count {
            true => pieces.into_iter().map(of).collect(),
            // Some statement has semicolons of its own.
            false => vec![of(0..text.len()); count],
        }
    }

    /// Whether no view or log may show the constants of `text`. The word that forbids that counts
    /// wherever it is: in a longer name, a quoted one, a string, the body of a block or a comment.
    pub fn is_secret(text: &str) -> bool {
        const WORD: &[u8] = b"password";
        let is_word = |it: &[u8]| it[0] | 0x20 == WORD[0] && it.eq_ignore_ascii_case(WORD);
        text.as_bytes().windows(WORD.len()).any(is_word)
    }

    /// All of a statement, however long, without its constants and its comments.
    pub fn for_audit(text: &str) -> String {
        let mut bare = String::new();
        for (token, kind) in tokens(&Self::within(text, usize::MAX).general) {
            match kind {
                Kind::Blank if bare.is_empty() || bare.ends_with(' ') => {}
                Kind::Blank => bare.push(' '),
                _ => bare.push_str(token),
            }
        }
        bare.trim_end().to_owned()
    }

    fn of(text: &str) -> Self {
        Self::within(text, MAX_GENERAL_BYTES)
    }

    fn within(text: &str, max_general_bytes: usize) -> Self {
        let text = text.trim_ascii();
        let numbers = tokens(text).filter(|it| it.1 == Kind::Parameter);
        let numbers = numbers.filter_map(|(token, _)| token[1..].parse::<u32>().ok());
        let mut last_number = u64::from(numbers.max().unwrap_or(0));
        let (mut general, mut folded, mut fingerprint) = (String::new(), String::new(), 0);
        let is_secret = Self::is_secret(text);
        let mut place = Place::Start;
        for (token, mut kind) in tokens(text.strip_suffix(';').unwrap_or(text)) {
            if is_secret && kind == Kind::Other {
                if place == Place::Value && ![";", ","].contains(&token) {
                    kind = Kind::Constant;
                }
                place = place.after(token);
            }
            if general.len() < max_general_bytes && kind == Kind::Constant {
                last_number += 1;
                write!(general, "${last_number}").expect("a string has room");
            } else if general.len() < max_general_bytes {
                // A comment may hold an earlier form of the statement.
                let is_hidden = is_secret && kind == Kind::Blank && token.len() > 1;
                general.push_str(if is_hidden {
                    " "
                } else {
                    clipped(token, max_general_bytes)
                });
            }
            match kind {
                Kind::Blank => continue,
                Kind::Constant | Kind::Parameter => "$".clone_into(&mut folded),
                Kind::Other => token.clone_into(&mut folded),
            }
            if !token.starts_with('"') {
                folded.make_ascii_lowercase();
            }

            fingerprint = xxh3_64_with_seed(folded.as_bytes(), fingerprint);
        }
        Self {
            written: clipped(if is_secret { &general } else { text }, MAX_WRITTEN_BYTES).to_owned(),
            whole: Arc::default(),
            overlong: None,
            general: clipped(&general, max_general_bytes).to_owned(),
            fingerprint,
            is_secret,
        }
    }
}

fn clipped(text: &str, most_bytes: usize) -> &str {
    &text[..text.floor_char_boundary(most_bytes)]
}

/// What this lexer cannot follow counts as one constant, and so is never shown as if it held none.
fn tokens(mut rest: &str) -> impl Iterator<Item = (&str, Kind)> {
    std::iter::from_fn(move || {
        let length = (!rest.is_empty()).then(|| token_length(rest.as_bytes()))?;
        let token;
        (token, rest) = rest.split_at(rest.ceil_char_boundary(length.unwrap_or(usize::MAX)));
        let kind = match token.as_bytes() {
            _ if length.is_none() => Kind::Constant,
            [b'-', b'-', ..] | [b'/', b'*', ..] | [..=b' '] => Kind::Blank,
            [b'$', b'0'..=b'9', ..] => Kind::Parameter,
            [b'"', ..] => Kind::Other,
            [b'0'..=b'9' | b'\'', ..] | [_, b'\'', ..] | [b'$', _, ..] => Kind::Constant,
            _ => Kind::Other,
        };
        Some((token, kind))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statements_that_differ_only_in_constants_and_layout_share_a_fingerprint() {
        let text = "UPDATE t SET n = 1.5 WHERE a = 'x;' AND b = $1;; update t /* ; */ set n=$$y$$ where A=E'\\'' and b=7; UPDATE \"T\" SET n = 1 WHERE a = 2 AND b = 3";
        let [first, second, third] = &Wording::of_each(text, 3)[..] else {
            panic!("there are three");
        };
        assert_eq!(
            first.written,
            "UPDATE t SET n = 1.5 WHERE a = 'x;' AND b = $1;"
        );
        assert_eq!(first.general, "UPDATE t SET n = $2 WHERE a = $3 AND b = $1");
        assert_eq!(first.fingerprint, second.fingerprint);
        assert_ne!(first.fingerprint, third.fingerprint);
    }

    #[test]
    fn only_the_value_of_a_secret_variable_is_taken_for_a_constant() {
        let shown = |text| Wording::of(text).written;
        assert_eq!(shown("SET app.password TO a"), "SET app.password TO $1");
        for text in ["SET search_path = a", "UPDATE t SET password = other"] {
            assert_eq!(shown(text), text);
        }
    }

    #[test]
    fn a_password_is_never_shown() {
        assert_eq!(
            Wording::of("ALTER ROLE r Password 'sesame'").written,
            "ALTER ROLE r Password $1"
        );
        for text in [
            "DO $$ BEGIN CREATE USER r PASSWORD 'sesame'; END $$",
            "DO E'BEGIN CREATE USER r\\nPASSWORD ''sesame''; END'",
            "UPDATE t SET \"password\" = 'sesame'",
            "UPDATE t SET new_password = 'sesame'",
            "SELECT format('ALTER ROLE r PASSWORD %L', 'sesame')",
            "ALTER ROLE r /* PASSWORD 'sesame' */ NOLOGIN",
            "SET app.password = sesame",
            "set local app.password to open, \"sesame\"",
            "SET app.password=U&\"sesame\"",
            "ALTER ROLE r IN DATABASE d SET app.password TO sesame",
            "CREATE FUNCTION f() RETURNS int SET app.password = sesame BEGIN ATOMIC SELECT 1; END",
        ] {
            let Wording {
                written, general, ..
            } = Wording::of(text);
            assert!(!(written + &general).contains("sesame"), "{text}");
        }
    }
}

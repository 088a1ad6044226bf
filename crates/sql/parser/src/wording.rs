//! A statement's text as the statistics and the audit log show it, and the fingerprint by which they group it.
//!
//! Its tokens come from the scanner that the grammar reads, and its bounds from the grammar itself. So no
//! text can be shown as one statement and run as another.

use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use pg_query::protobuf::{ScanToken, Token};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// As PostgreSQL's `track_activity_query_size` is by default.
const MAX_WRITTEN_BYTES: usize = 1024;
const MAX_GENERAL_BYTES: usize = 4096;

#[derive(Clone)]
pub struct Wording {
    /// As it was sent, unless it may set a password.
    pub written: String,
    /// All that was sent, with any other statements.
    pub whole: Arc<str>,
    /// With a parameter in place of each constant, or the beginning of that.
    pub general: String,
    /// All of it, however long, without its constants and its comments. The audit log shows this.
    pub bare: String,
    /// The same for all texts that differ only in constants, spacing, comments and the case of words.
    pub fingerprint: u64,
    /// Whether no constant may be shown of any statement of this shape.
    pub is_secret: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Comment,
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
    /// One for each statement of `text`. The grammar has found those at `places`, and the scanner has found `tokens`.
    /// `whole` is what the client sent, of which `text` may be another spelling.
    pub(crate) fn of_each(
        whole: &str,
        text: &str,
        tokens: &[ScanToken],
        places: &[Range<usize>],
    ) -> Vec<Self> {
        let whole = Arc::<str>::from(whole);
        let is_semicolon = |token: &ScanToken| token.token() == Token::Ascii59;
        let first_from = |offset| tokens.partition_point(|token| span(token).start < offset);
        let wording = |(number, place): (usize, &Range<usize>)| {
            // The comments before a statement belong to it, and so does the semicolon after it.
            let earlier = &tokens[..first_from(place.start)];
            let first = earlier
                .iter()
                .rposition(is_semicolon)
                .map_or(0, |at| at + 1);
            let end = first_from(place.end);
            let has_semicolon = tokens.get(end).is_some_and(is_semicolon);
            let own = &tokens[first..end + usize::from(has_semicolon)];
            // A tracer may put its comment after the last semicolon.
            let is_last = number + 1 == places.len();
            let sent = span(&own[0]).start..if is_last { text.len() } else { place.end };
            Self::of(text, own, Self::is_secret(&text[sent]), whole.clone())
        };
        places.iter().enumerate().map(wording).collect()
    }

    /// Whether no view or log may show the constants of `text`. The word that forbids that counts
    /// wherever it is: in a longer name, a quoted one, a string, the body of a block or a comment.
    pub fn is_secret(text: &str) -> bool {
        const WORD: &[u8] = b"password";
        let is_word = |it: &[u8]| it[0] | 0x20 == WORD[0] && it.eq_ignore_ascii_case(WORD);
        text.as_bytes().windows(WORD.len()).any(is_word)
    }

    /// The statement that consists of `tokens`, which are some of those of `text`.
    /// Sees to it that `text` [is secret](Self::is_secret), for a statement that was cut from a text which was.
    pub fn make_secret(text: &mut String) {
        if !Self::is_secret(text) {
            text.push_str("\n/* password */");
        }
    }

    fn of(text: &str, tokens: &[ScanToken], is_secret: bool, whole: Arc<str>) -> Self {
        let (first, last) = (&tokens[0], &tokens[tokens.len() - 1]);
        let sent = &text[span(first).start..span(last).end];
        let tokens = &tokens[..tokens.len() - usize::from(last.token() == Token::Ascii59)];
        let parameters = tokens.iter().filter(|it| it.token() == Token::Param);
        let numbers = parameters.filter_map(|it| text[span(it)][1..].parse::<u32>().ok());
        let mut last_number = u64::from(numbers.max().unwrap_or(0));
        let (mut general, mut bare, mut parameter) = (String::new(), String::new(), String::new());
        let (mut fingerprint, mut place, mut end) = (0, Place::Start, span(first).start);
        let mut follows_comment = false;
        for token in tokens {
            let (mut kind, mut shown) = (Kind::of(token), &text[span(token)]);
            let gap = &text[end..span(token).start];
            end = span(token).end;
            if is_secret && kind == Kind::Other {
                if place == Place::Value && ![";", ","].contains(&shown) {
                    kind = Kind::Constant;
                }
                place = place.after(shown);
            }
            if kind == Kind::Constant {
                last_number += 1;
                parameter.clear();
                write!(parameter, "${last_number}").expect("a string has room");
                shown = &parameter;
            }
            if general.len() < MAX_GENERAL_BYTES {
                // A comment may hold an earlier form of the statement.
                let is_hidden = is_secret && kind == Kind::Comment;
                general.push_str(clipped(gap, MAX_GENERAL_BYTES));
                general.push_str(clipped(
                    if is_hidden { " " } else { shown },
                    MAX_GENERAL_BYTES,
                ));
            }
            if kind != Kind::Comment {
                let would_join = bare.ends_with(is_in_word) && shown.starts_with(is_in_word);
                if !bare.is_empty() && (follows_comment || would_join || !gap.is_empty()) {
                    bare.push(' ');
                }
                bare.push_str(shown);
                fingerprint =
                    fingerprinted(if kind == Kind::Other { shown } else { "$" }, fingerprint);
            }
            follows_comment = kind == Kind::Comment;
        }
        Self {
            written: clipped(if is_secret { &general } else { sent }, MAX_WRITTEN_BYTES).to_owned(),
            whole,
            general: clipped(&general, MAX_GENERAL_BYTES).to_owned(),
            bare,
            fingerprint,
            is_secret,
        }
    }
}

impl Kind {
    fn of(token: &ScanToken) -> Self {
        use Token::{Bconst, Fconst, Iconst, Sconst, Usconst, Xconst};
        match token.token() {
            Token::SqlComment | Token::CComment => Self::Comment,
            Iconst | Fconst | Sconst | Usconst | Bconst | Xconst => Self::Constant,
            Token::Param => Self::Parameter,
            _ => Self::Other,
        }
    }
}

fn span(token: &ScanToken) -> Range<usize> {
    token.start as usize..token.end as usize
}

fn clipped(text: &str, most_bytes: usize) -> &str {
    &text[..text.floor_char_boundary(most_bytes)]
}

fn is_in_word(character: char) -> bool {
    character.is_ascii_alphanumeric() || "_$".contains(character) || !character.is_ascii()
}

/// Adds `token` to a fingerprint. An operator is added mark by mark, so that `queryid` is the same in every release.
fn fingerprinted(token: &str, fingerprint: u64) -> u64 {
    if token.ends_with('"') {
        xxh3_64_with_seed(token.as_bytes(), fingerprint)
    } else if token.starts_with(is_in_word) {
        xxh3_64_with_seed(token.to_ascii_lowercase().as_bytes(), fingerprint)
    } else {
        (token.bytes()).fold(fingerprint, |seed, mark| xxh3_64_with_seed(&[mark], seed))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wordings(text: &str) -> Vec<Wording> {
        crate::parse_with_wordings(text).unwrap().1
    }

    fn bare(text: &str) -> Vec<String> {
        wordings(text).into_iter().map(|it| it.bare).collect()
    }

    #[test]
    fn no_form_of_constant_hides_what_follows_it_or_shows_a_part_of_itself() {
        for constant in [
            "E'7' -- 7\n",
            "E'7'\n'\\'7' -- 7\n '7'",
            "'7' -- ;\n '7'",
            "U&'7'",
            "x'7'\n'7'",
            "$a$7$$;$a$",
            "7_777",
            "0x7_7",
            "7.7e+7",
            ".7",
            "7.",
        ] {
            let text = format!("SELECT {constant}; /* 7 */ DELETE FROM t WHERE a<>{constant}");
            assert_eq!(
                bare(&text),
                ["SELECT $1", "DELETE FROM t WHERE a<>$1"],
                "{text}"
            );
        }
    }

    #[test]
    fn a_statement_with_semicolons_of_its_own_is_told_from_its_neighbours() {
        let routine = "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT a; SELECT b; END";
        assert_eq!(
            bare(&format!(";TABLE t;;{routine};TABLE u;")),
            ["TABLE t", routine, "TABLE u"]
        );
    }

    #[test]
    fn statements_that_differ_only_in_constants_and_layout_share_a_fingerprint() {
        let text = "UPDATE t SET n = 1.5 WHERE a = 'x;' AND b = $1;; update t /* ; */ set n=$$y$$ where A=E'\\'' and b=7; UPDATE \"T\" SET n = 1 WHERE a = 2 AND b = 3";
        let [first, second, third] = &wordings(text)[..] else {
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
        let shown = |text| wordings(text).remove(0).written;
        assert_eq!(shown("SET app.password TO a"), "SET app.password TO $1");
        for text in ["SET search_path = a", "UPDATE t SET password = other"] {
            assert_eq!(shown(text), text);
        }
    }

    #[test]
    fn a_password_is_never_shown() {
        assert_eq!(
            wordings("ALTER ROLE r Password 'sesame'")[0].written,
            "ALTER ROLE r Password $1"
        );
        for text in [
            "DO $$ BEGIN CREATE USER r PASSWORD 'sesame'; END $$",
            "DO E'BEGIN CREATE USER r\\nPASSWORD ''sesame''; END'",
            "UPDATE t SET \"password\" = 'sesame'",
            "UPDATE t SET new_password = 'sesame'",
            "SELECT format('ALTER ROLE r PASSWORD %L', 'sesame')",
            "ALTER ROLE r /* PASSWORD 'sesame' */ NOLOGIN",
            "UPDATE t SET secret = 'sesame'; /* reset_password */",
            "SET app.password = sesame",
            "set local app.password to open, \"sesame\"",
            "SET app.password=U&\"sesame\"",
            "ALTER ROLE r IN DATABASE d SET app.password TO sesame",
            "CREATE FUNCTION f() RETURNS int SET app.password = sesame BEGIN ATOMIC SELECT 1; END",
        ] {
            let Wording {
                written, general, ..
            } = wordings(text).remove(0);
            assert!(!(written + &general).contains("sesame"), "{text}");
        }
    }
}

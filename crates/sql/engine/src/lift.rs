//! Lifts the literals out of a simple query, so that statements of one *shape* share a plan.
//!
//! `UPDATE t SET n = n - 5 WHERE id = 'a'` becomes `UPDATE t SET n = n - $1 WHERE id = $2`. A number
//! is declared to be of the type that its literal would have. A string is left to be inferred, as
//! its literal's type would be. A sign stays in the shape.
//!
//! Nothing here reports an error. It takes only the plainest tokens, and gives up at any
//! other. If a shape does not parse or bind, or a string does not suit its place, the engine goes
//! back to the original text.

use std::fmt::Write;

use parser::{TokenKind, Wording};
use smallvec::SmallVec;
use types::{Type, Value};

/// The rest of a statement's literals stay in its shape. Parameters travel with every key.
const MAX_LITERALS: usize = 128;

const VERBS: [&str; 5] = ["select", "insert", "update", "delete", "with"];
/// Lifting starts here, so that a select list still matches its GROUP BY or ORDER BY.
const OPENERS: [&str; 3] = ["where", "set", "values"];
/// It ends here, where a number may be the position of a column.
const CLOSERS: [&str; 2] = ["group", "order"];
/// With these, an output whose literal was lifted could be taken for a function of another key.
const SPOILERS: [&str; 3] = ["cube", "rollup", "sets"];
/// Only what follows one of these is lifted, which leaves out the likes of `E'a'` and `U&'a'`.
const LEADING_SYMBOLS: &[u8] = b"(,=<>+-*/%|";
const LEADING_WORDS: [&str; 9] = [
    "select", "and", "between", "like", "when", "then", "else", "limit", "offset",
];

/// One statement of a query.
#[derive(Debug, Default)]
pub struct Lifted<'a> {
    pub original: &'a str,
    pub shape: String,
    /// One for each of `literals`.
    pub declared: Vec<Option<Type>>,
    pub literals: Vec<Value>,
}

/// The statements of `text`, or `None` if it has nothing that can safely be lifted.
pub fn lift(mut text: &str) -> Option<Vec<Lifted<'_>>> {
    let mut statements = Vec::new();
    while !text.is_empty() {
        text = text.trim_ascii_start();
        let statement = first_statement(text)?;
        text = text.get(statement.original.len() + 1..).unwrap_or("");
        // A shape is shown by its own words, so it must not lose the one that hides its constants.
        if Wording::is_secret(statement.original) && !Wording::is_secret(&statement.shape) {
            return None;
        }
        if !statement.shape.trim_ascii().is_empty() {
            statements.push(statement);
        }
    }
    let has_literals = statements.iter().any(|it| !it.literals.is_empty());
    has_literals.then_some(statements)
}

/// How far a statement has been read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Start,
    Head,
    Lifting,
    Tail,
}

impl Stage {
    fn after(self, word: &str) -> Self {
        match self {
            Self::Start if is_among(word, &VERBS) => Self::Head,
            Self::Start => Self::Tail,
            _ if is_among(word, &CLOSERS) => Self::Tail,
            // DISTINCT ON may give positions too, in a subquery.
            Self::Lifting if word.eq_ignore_ascii_case("distinct") => Self::Tail,
            Self::Head if is_among(word, &OPENERS) => Self::Lifting,
            stage => stage,
        }
    }
}

fn first_statement(text: &str) -> Option<Lifted<'_>> {
    let mut lifted = Lifted::default();
    lifted.shape.reserve(text.len().min(256));
    let (mut stage, mut expects_value, mut rest) = (Stage::Start, false, text);
    let (mut tail_has_call, mut tail_repeats_literal) = (false, false);
    while !rest.is_empty() && !rest.starts_with(';') {
        let (kind, length) = plain_token(rest.as_bytes())?;
        let token;
        (token, rest) = rest.split_at(length);
        if stage == Stage::Tail && !lifted.literals.is_empty() {
            // Lifting may have begun in a subquery, and so have reached a select list. An output
            // that is volatile or a set would then pass for another than the key that repeats it.
            tail_has_call |= token == "(";
            tail_repeats_literal |=
                literal(kind, token).is_some_and(|(value, _)| lifted.literals.contains(&value));
            if tail_has_call && tail_repeats_literal {
                return None;
            }
        }
        let may_lift =
            stage == Stage::Lifting && expects_value && lifted.literals.len() < MAX_LITERALS;
        match may_lift.then(|| literal(kind, token)).flatten() {
            Some((value, ty)) => {
                lifted.literals.push(value);
                lifted.declared.push(ty);
                write!(lifted.shape, " ${} ", lifted.literals.len()).ok()?;
            }
            // A tracer's comment is different each time.
            None if matches!(kind, TokenKind::Comment) => lifted.shape.push(' '),
            None => lifted.shape.push_str(token),
        }
        expects_value = match kind {
            TokenKind::Space | TokenKind::Comment => expects_value,
            // The key in `facts ->> 'ref'` stays, so that an index on that expression is recognised.
            TokenKind::Symbol
                if ["->", "->>", "#>", "#>>"]
                    .iter()
                    .any(|it| lifted.shape.ends_with(it)) =>
            {
                false
            }
            TokenKind::Symbol if opens_nextval(&lifted.shape) => false,
            TokenKind::Symbol => LEADING_SYMBOLS.contains(&token.as_bytes()[0]),
            TokenKind::Word if stage == Stage::Tail && is_among(token, &SPOILERS) => return None,
            TokenKind::Word => {
                stage = match stage {
                    Stage::Start if is_among(token, &["select"]) && is_lone_call(rest) => {
                        Stage::Lifting
                    }
                    _ => stage.after(token),
                };
                is_among(token, &LEADING_WORDS)
            }
            _ => false,
        };
    }
    lifted.original = &text[..text.len() - rest.len()];
    Some(lifted)
}

/// Whether `shape` ends in `nextval(`. The sequence's name stays, since a template must know it.
fn opens_nextval(shape: &str) -> bool {
    const NAME: &[u8] = b"nextval";
    let before = shape.strip_suffix('(').unwrap_or("").trim_ascii_end();
    let word = before.as_bytes().last_chunk::<{ NAME.len() }>();
    word.is_some_and(|it| it.eq_ignore_ascii_case(NAME))
}

/// Whether the rest of a SELECT is one call of a user's function, and perhaps its alias.
fn is_lone_call(mut rest: &str) -> bool {
    let is_users = |name: &str| {
        types::Function::named(name).is_empty() && types::identifier::quote(name) == name
    };
    // What stands outside its parentheses, with a `w` for each word.
    let (mut outline, mut depth, mut name) = (SmallVec::<[u8; 8]>::new(), 0, "");
    while let Some((kind, length)) = plain_token(rest.as_bytes())
        && !rest.starts_with(';')
        && outline.len() < 8
    {
        let token;
        (token, rest) = rest.split_at(length);
        depth -= i32::from(token == ")");
        match kind {
            TokenKind::Space | TokenKind::Comment => {}
            _ if depth != 0 => {}
            TokenKind::Word | TokenKind::QuotedName => {
                name = if outline.contains(&b'(') { name } else { token };
                outline.push(b'w');
            }
            _ => outline.push(token.as_bytes()[0]),
        }
        depth += i32::from(token == "(");
    }
    let outline = outline.strip_prefix(b"w.").unwrap_or(&outline);
    matches!(outline, b"w()" | b"w()w" | b"w()ww")
        && is_users(&name.trim_matches('"').to_ascii_lowercase())
}

fn literal(kind: TokenKind, token: &str) -> Option<(Value, Option<Type>)> {
    match kind {
        TokenKind::String => Some((token[1..token.len() - 1].replace("''", "'").into(), None)),
        TokenKind::Number => {
            // With a minus sign, each of these would be of a narrower type than it is without.
            let is_extreme = |number: u64| number == 1 << 31 || number == 1 << 63;
            if token.parse().is_ok_and(is_extreme) {
                return None;
            }
            let (value, ty) = binder::number(token).ok()?;
            Some((value, Some(ty)))
        }
        _ => None,
    }
}

fn is_among(word: &str, keywords: &[&str]) -> bool {
    keywords.iter().any(|it| it.eq_ignore_ascii_case(word))
}

/// The kind and the length of the token that `text` starts with, if it is a plain one.
fn plain_token(text: &[u8]) -> Option<(TokenKind, usize)> {
    let (kind, length) = parser::first_token(text)?;
    let is_plain = match kind {
        TokenKind::Space | TokenKind::Comment | TokenKind::Word => true,
        // A backslash might escape a quote.
        TokenKind::QuotedName | TokenKind::String | TokenKind::PrefixedString => {
            !text[..length].contains(&b'\\')
        }
        TokenKind::Symbol => text[0] != b'\\',
        // The number might go on, as `1e5`, `0x1` and `1.` do.
        TokenKind::Number => text.get(length).is_none_or(|next| {
            next.is_ascii() && !next.is_ascii_alphanumeric() && !b"_.".contains(next)
        }),
        TokenKind::Dollar | TokenKind::Unterminated => false,
    };
    is_plain.then_some((kind, length))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each statement's shape, with its spaces tidied, and then its literals.
    fn shapes(text: &str) -> Vec<String> {
        let show = |lifted: &Lifted<'_>| {
            let words = lifted.shape.split_whitespace().map(str::to_owned);
            let literals = lifted.literals.iter().map(|value| format!("[{value}]"));
            words.chain(literals).collect::<Vec<_>>().join(" ")
        };
        lift(text).iter().flatten().map(show).collect()
    }

    #[test]
    fn each_statement_of_a_script_has_parameters_of_its_own() {
        let script = "BEGIN; UPDATE t1 SET n=n+-1.50 WHERE \"a;'\" = 'it''s; ok';; \
                      SET statement_timeout = 5; INSERT INTO t VALUES (7, '');";
        let expected = [
            "BEGIN",
            "UPDATE t1 SET n=n+- $1 WHERE \"a;'\" = $2 [1.50] [it's; ok]",
            "SET statement_timeout = 5",
            "INSERT INTO t VALUES ( $1 , $2 ) [7] []",
        ];
        assert_eq!(shapes(script), expected);
    }

    #[test]
    fn a_select_list_is_lifted_only_if_it_is_one_call_of_a_users_function() {
        assert_eq!(
            shapes("SELECT s.pay(1, f('a')) AS n"),
            ["SELECT s.pay( $1 , f( $2 )) AS n [1] [a]"]
        );
        for list in [
            "pay(1), 2",
            "pay(a + 1) FROM t GROUP BY a + 1",
            "abs(1)",
            "coalesce(1)",
        ] {
            assert!(lift(&format!("SELECT {list}")).is_none(), "{list}");
        }
    }

    #[test]
    fn a_comment_is_a_space() {
        let text = "/* a;' */DELETE/**/FROM t WHERE a = -- 2;\n 1; -- b";
        assert_eq!(shapes(text), ["DELETE FROM t WHERE a = $1 [1]"]);
        let nested = "DELETE FROM t WHERE a = /* /* 2 */ 3 */ 1";
        assert_eq!(shapes(nested), ["DELETE FROM t WHERE a = $1 [1]"]);
    }

    #[test]
    fn nothing_is_lifted_if_the_shape_would_lose_the_word_that_makes_it_secret() {
        for ending in ["AND b = 'password'", "/* password */", "; -- password"] {
            assert!(lift(&format!("DELETE FROM t WHERE a = 1 {ending}")).is_none());
        }
        assert!(lift("UPDATE t SET password = 'a'").is_some());
    }

    #[test]
    fn a_number_is_declared_by_its_size() {
        let text = "INSERT INTO t VALUES (2147483647, 2147483649, 9223372036854775809, 1.0, '1')";
        let numbers = [Type::Integer, Type::BigInt, Type::Numeric, Type::Numeric].map(Some);
        assert_eq!(
            lift(text).unwrap()[0].declared,
            [&numbers[..], &[None]].concat()
        );
    }

    #[test]
    fn what_is_more_than_a_value_stays_in_the_shape() {
        assert_eq!(
            shapes("SELECT a + 1, 2 FROM t WHERE b > 3 GROUP BY a + 1, 2 ORDER BY 1, 2"),
            ["SELECT a + 1, 2 FROM t WHERE b > $1 GROUP BY a + 1, 2 ORDER BY 1, 2 [3]"]
        );
        assert!(lift("SELECT a FROM t WHERE a IN (SELECT DISTINCT ON (1) b FROM u)").is_none());
        for value in ["-2147483648", "E'a'", "U&'a'", "bigint '1'", ".5"] {
            assert!(lift(&format!("DELETE FROM t WHERE a = {value}")).is_none());
        }
        assert!(lift("CREATE TABLE t (a int CHECK (a > 0), \"where\" int)").is_none());
    }

    #[test]
    fn anything_out_of_the_ordinary_is_left_to_the_parser() {
        for oddity in [
            "/* a",
            "/* /* a */",
            "$1",
            "$$a$$",
            "'\\'",
            "'a",
            "1e5",
            "0x1",
            "1.",
            "1.2.3",
        ] {
            assert!(lift(&format!("DELETE FROM t WHERE a = 1 OR b = {oddity}")).is_none());
        }
    }
}

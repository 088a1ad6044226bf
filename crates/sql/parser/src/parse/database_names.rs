//! Names with their database in front, such as `shop.public.orders`.
//!
//! A syntax tree is shared by the sessions of every database, so it has no place for such a name. When the
//! parser refuses one, the session has its own database's name taken out of the text, and parses that.
//! So no view or body keeps the name either, and a dump loads into a database of any name.

use std::collections::BTreeSet;
use std::ops::Range;

use pg_query::protobuf::{ScanToken, Token};
use serde_json::Value as Json;
use types::SqlError;

use super::spelling::{tokens, tree_of};
use super::{Parsed, parse};

/// A text is parsed several times over to find such names.
const MAX_BYTES: usize = 256 << 10;

pub(super) fn refusal() -> SqlError {
    SqlError::unsupported("a name qualified by its database")
        .with_hint("It may be the session's own database, except in the quoted body of a routine.")
}

/// Gives back `text`, which a statement keeps to be parsed later by `read`, unless that would refuse a name in it
/// for its database. Only the statement as a whole is given to [`without_database`].
pub(super) fn check_kept<T>(text: String, read: fn(&str) -> Parsed<T>) -> Parsed<String> {
    let is_dot = |token: &ScanToken| token.token() == Token::Ascii46;
    let has_long_name = tokens(&text)?
        .windows(3)
        .any(|it| is_dot(&it[0]) && is_dot(&it[2]));
    match has_long_name.then(|| read(&text)) {
        Some(Err(error)) if error.message == refusal().message => Err(refusal()),
        _ => Ok(text),
    }
}

/// Whether `text`, for which the parser gave `error`, is worth giving to [`without_database`].
pub fn may_name_its_database(text: &str, error: &SqlError) -> bool {
    text.len() <= MAX_BYTES && error.message == refusal().message
}

/// `text`, with spaces in place of `database` wherever that is the database of a name. Fails if any name
/// has another.
pub fn without_database(text: &str, database: &str) -> Parsed<String> {
    let mut prefixes = prefixes(text, database)?;
    let blanked = blank(text, &prefixes);
    // This also bounds the depth of the tree.
    parse(&blanked)?;
    let mut columns = BTreeSet::new();
    note_columns(&tree_of(&blanked)?, &mut columns);
    // In `shop.orders.id`, the first word is a schema's name.
    prefixes.retain(|it| it.parts > 3 || !columns.contains(&it.span.end));
    Ok(blank(text, &prefixes))
}

/// The first word of a dotted name, up to the start of the second.
struct Prefix {
    span: Range<usize>,
    /// How many words the whole name has.
    parts: usize,
}

/// Those that spell `database`, in names of three words or more.
fn prefixes(text: &str, database: &str) -> Parsed<Vec<Prefix>> {
    let tokens = tokens(text)?;
    let kind = |at: usize| tokens.get(at).map(ScanToken::token);
    let mut found = Vec::new();
    for (at, token) in tokens.iter().enumerate() {
        let before = at.checked_sub(1).and_then(kind);
        if before == Some(Token::Ascii46) || kind(at + 1) != Some(Token::Ascii46) {
            continue;
        }
        let dots = (at + 1..).step_by(2);
        let parts = 1 + dots
            .take_while(|it| kind(*it) == Some(Token::Ascii46))
            .count();
        // The tree does not say where these columns stand: COMMENT ON COLUMN, OWNED BY and %TYPE.
        let is_column = matches!(before, Some(Token::Column | Token::By))
            || kind(at + 2 * parts - 1) == Some(Token::Ascii37);
        let word = &text[token.start as usize..token.end as usize];
        if parts >= 3 + usize::from(is_column) && spells(word, database) {
            let span = token.start as usize..tokens[at + 2].start as usize;
            found.push(Prefix { span, parts });
        }
    }
    Ok(found)
}

fn spells(word: &str, name: &str) -> bool {
    match word.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        Some(quoted) => quoted.replace("\"\"", "\"") == name,
        None => word.to_ascii_lowercase() == name,
    }
}

/// Every byte keeps its place.
fn blank(text: &str, prefixes: &[Prefix]) -> String {
    let mut bytes = text.as_bytes().to_vec();
    (prefixes.iter()).for_each(|it| bytes[it.span.clone()].fill(b' '));
    String::from_utf8(bytes).expect("only whole tokens are blanked")
}

fn note_columns(node: &Json, starts: &mut BTreeSet<usize>) {
    starts.extend(node["ColumnRef"]["location"].as_u64().map(|it| it as usize));
    let fields = node.as_object().into_iter().flat_map(|it| it.values());
    for part in fields.chain(node.as_array().into_iter().flatten()) {
        note_columns(part, starts);
    }
}

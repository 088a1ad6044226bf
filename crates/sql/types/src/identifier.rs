//! Identifiers as they are written inside texts: quoting them, and reading them back.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::LazyLock;

/// The keywords that cannot name anything unless they are quoted. PostgreSQL reserves `system_user`
/// only from 16 on, but the texts that Ledgerline writes are read by a later grammar than that.
pub const RESERVED: &str = "
    all analyse analyze and any array as asc asymmetric both case cast check collate column
    constraint create current_catalog current_date current_role current_time current_timestamp
    current_user default deferrable desc distinct do else end except false fetch for foreign from
    grant group having in initially intersect into lateral leading limit localtime localtimestamp
    not null offset on only or order placing primary references returning select session_user
    some symmetric system_user table then to trailing true union unique user using variadic when
    where window with";

/// The keywords that can name only a function or a type.
pub const FOR_FUNCTIONS: &str = "
    authorization binary collation concurrently cross current_schema freeze full ilike inner is
    isnull join left like natural notnull outer overlaps right similar tablesample verbose";

/// The keywords that can name anything but a function or a type.
pub const FOR_COLUMNS: &str = "
    between bigint bit boolean char character coalesce dec decimal exists extract float greatest
    grouping inout int integer interval least national nchar none normalize nullif numeric out
    overlay position precision real row setof smallint substring time timestamp treat trim values
    varchar xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi
    xmlroot xmlserialize xmltable";

/// `name` as SQL would read it back: in double quotes, if it needs them.
pub fn quote(name: &str) -> Cow<'_, str> {
    static KEYWORDS: LazyLock<BTreeSet<&str>> = LazyLock::new(|| {
        let lists = [RESERVED, FOR_FUNCTIONS, FOR_COLUMNS].into_iter();
        lists.flat_map(str::split_whitespace).collect()
    });
    let is_letter = |c: char| c.is_ascii_lowercase() || c == '_';
    let is_plain =
        name.starts_with(is_letter) && name.chars().all(|c| is_letter(c) || c.is_ascii_digit());
    if is_plain && !KEYWORDS.contains(name) {
        return name.into();
    }
    format!("\"{}\"", name.replace('"', "\"\"")).into()
}

/// A longer name is cut short.
pub const MAX_NAME_BYTES: usize = 63;

/// The names in a list such as `public."Accounts"`. Those without quotes are put in lower case.
/// A list that is malformed, or absurdly long, gives `None`.
pub fn split(list: &str, separator: char) -> Option<Vec<String>> {
    const MAX_NAMES: usize = 10_000;
    let mut names = Vec::new();
    let mut rest = list.trim();
    while !rest.is_empty() {
        if names.len() == MAX_NAMES {
            return None;
        } else if !names.is_empty() {
            rest = rest.strip_prefix(separator)?.trim_start();
        }
        let (name, after) = match rest.strip_prefix('"') {
            Some(quoted) => unquote(quoted)?,
            None => {
                let end = rest.find(|c: char| c == separator || c.is_whitespace());
                let (name, after) = rest.split_at(end.unwrap_or(rest.len()));
                (!name.is_empty()).then(|| (name.to_ascii_lowercase(), after))?
            }
        };
        names.push(name);
        rest = after.trim_start();
    }
    Some(names)
}

/// Reads up to a closing quote, and returns what follows it too.
fn unquote(mut rest: &str) -> Option<(String, &str)> {
    let mut name = String::new();
    loop {
        let (part, after) = rest.split_once('"')?;
        name.push_str(part);
        match after.strip_prefix('"') {
            Some(more) => rest = more,
            None => return Some((name, after)),
        }
        name.push('"');
    }
}

//! The notation in which the library says what a function takes and gives.
//!
//! | written | means |
//! |---|---|
//! | `ceil ceiling(numeric) -> numeric` | two names; types are spelled as in the catalog |
//! | `+(T, T) -> T for int2 int4` | an operator, with an overload for each of those types |
//! | `round(numeric, int4?) -> numeric` | with and without the last argument |
//! | `concat(printed...) -> text` | one or more of the last argument |
//! | `f(days int4 = 0) -> text[]` | an argument that has a name and a default |
//! | `each(json) -> (key text, value json)` | the columns of a set |
//! | `age(timestamptz) -> interval with zone` | is also given the session's time zone |
//! | `current_date() -> date with now, zone` | and the start of the transaction |
//! | `to_json(any) -> json with types` | is also given the types of its arguments |
//! | `lower(text) -> text with locale` | has a twin for C.UTF-8, and is told which of the two it is |
//! | `mode(anyelement) -> anyelement within group` | the last argument is in `WITHIN GROUP` |

use xxhash_rust::xxh3::xxh3_64;

use crate::{Locale, Type};

/// Which types an argument or a result may have. All but the first three tie it to the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pattern {
    Exactly(Type),
    Any,
    /// Anything, to be shown as text. What the session would show its own way arrives as text.
    Printed,
    AnyElement,
    AnyNonArray,
    AnyEnum,
    AnyArray,
    AnyCompatible,
    AnyCompatibleArray,
}

const PSEUDO_TYPES: [(&str, u32, Pattern); 8] = [
    ("any", 2276, Pattern::Any),
    ("printed", 2276, Pattern::Printed),
    ("anyelement", 2283, Pattern::AnyElement),
    ("anynonarray", 2776, Pattern::AnyNonArray),
    ("anyenum", 3500, Pattern::AnyEnum),
    ("anyarray", 2277, Pattern::AnyArray),
    ("anycompatible", 5077, Pattern::AnyCompatible),
    ("anycompatiblearray", 5078, Pattern::AnyCompatibleArray),
];

#[derive(Clone, Debug)]
pub struct Parameter {
    pub name: Option<String>,
    pub pattern: Pattern,
    /// As a quoted literal would give it.
    pub default: Option<String>,
}

/// One overload.
#[derive(Clone, Debug)]
pub struct Declaration {
    pub name: String,
    pub parameters: Vec<Parameter>,
    pub is_variadic: bool,
    pub returns: Pattern,
    /// If the result's columns have names.
    pub columns: Vec<Parameter>,
    pub with_types: bool,
    pub with_now: bool,
    pub with_zone: bool,
    pub within_group: bool,
    /// The extension that it belongs to, if any.
    pub extension: Option<&'static str>,
    /// The cluster version that it needs, unless every node has it.
    pub since: Option<base::ClusterVersion>,
    /// What it always gives below cluster version 8, where it is no service yet, and in an expression
    /// that was stored then.
    pub former_answer: Option<crate::Value>,
    /// Operands that follow those that are written.
    pub implied: Vec<crate::Expr>,
    /// Whose rules it follows, if it depends on a locale. See [`super::Function::in_locale`].
    pub locale: Option<Locale>,
    /// Names it in messages and stored expressions, whatever else the library gains.
    pub fingerprint: u32,
}

impl Declaration {
    /// Whether the library of this cluster version has it.
    pub fn is_in(&self, version: base::ClusterVersion) -> bool {
        self.since.is_none_or(|since| since <= version)
    }

    /// Its twin for C.UTF-8, if it is the one for C.
    pub(super) fn twin(&self) -> Option<Self> {
        (self.locale == Some(Locale::C)).then(|| Self {
            locale: Some(Locale::Utf8),
            fingerprint: xxh3_64(format!("{} in C.UTF-8", self.fingerprint).as_bytes()) as u32,
            ..self.clone()
        })
    }
}

impl Pattern {
    /// Its row in `pg_type`.
    pub fn oid(self) -> u32 {
        let pseudo = PSEUDO_TYPES.iter().find(|(_, _, it)| *it == self);
        match self {
            Self::Exactly(ty) => ty.oid(),
            _ => pseudo.map_or(0, |(_, oid, _)| *oid),
        }
    }

    /// The name of the pseudo-type with this OID.
    pub fn pseudo_type_name(oid: u32) -> Option<&'static str> {
        let found = PSEUDO_TYPES.iter().find(|(_, it, _)| *it == oid);
        found.map(|(name, ..)| *name)
    }

    /// The polymorphic type of this name, such as `anyelement`.
    pub fn polymorphic(name: &str) -> Option<Self> {
        let (.., pattern) = PSEUDO_TYPES.iter().find(|it| it.0 == name)?;
        Some(*pattern).filter(|it| !matches!(it, Self::Any | Self::Printed))
    }

    fn parse(word: &str) -> Self {
        if let Some((_, _, pattern)) = PSEUDO_TYPES.iter().find(|(name, ..)| *name == word) {
            return *pattern;
        }
        let ty = match word.strip_suffix("[]") {
            Some(element) => Type::from_catalog_name(element).and_then(Type::array),
            None => Type::from_catalog_name(word),
        };
        Self::Exactly(ty.unwrap_or_else(|| panic!("the library names no type {word}")))
    }
}

impl Parameter {
    fn parse(text: &str) -> Self {
        let (text, default) = text
            .split_once(" = ")
            .map_or((text, None), |(l, r)| (l, Some(r)));
        let (name, ty) = text
            .split_once(' ')
            .map_or((None, text), |(l, r)| (Some(l), r));
        Self {
            name: name.map(str::to_owned),
            pattern: Pattern::parse(ty.trim_end_matches(['?', '.'])),
            default: default.map(str::to_owned),
        }
    }
}

/// Every overload that `text` stands for. It is our own text, so a slip in it is a panic.
pub(super) fn parse(text: &str) -> Vec<Declaration> {
    if let Some((generic, types)) = text.split_once(" for ") {
        let types = types.split_whitespace();
        return types
            .flat_map(|ty| parse(&generic.replace('T', ty)))
            .collect();
    }
    let parts = text.split_once(") -> ");
    let parts = parts.and_then(|(call, result)| Some((call.split_once('(')?, result)));
    let ((names, list), result) = parts.unwrap_or_else(|| panic!("{text} is no declaration"));
    let written: Vec<_> = list.split(", ").filter(|it| !it.is_empty()).collect();
    let required = written.iter().filter(|it| !it.ends_with('?')).count();
    let (returns, columns, notes) = parse_result(result);
    let overload = |name: &str, written: &[&str]| {
        let parameters: Vec<_> = written.iter().map(|it| Parameter::parse(it)).collect();
        let oids: Vec<_> = parameters.iter().map(|it| it.pattern.oid()).collect();
        Declaration {
            name: name.to_owned(),
            parameters,
            is_variadic: written.last().is_some_and(|it| it.contains("...")),
            returns,
            columns: columns.clone(),
            extension: None,
            since: None,
            former_answer: None,
            implied: Vec::new(),
            with_types: notes.contains("types"),
            with_now: notes.contains("now"),
            with_zone: notes.contains("zone"),
            within_group: notes.contains("within group"),
            locale: notes.contains("locale").then_some(Locale::C),
            fingerprint: xxh3_64(format!("{name}{oids:?}").as_bytes()) as u32,
        }
    };
    let mut overloads = Vec::new();
    for name in names.split(' ') {
        overloads.extend((required..=written.len()).map(|count| overload(name, &written[..count])));
    }
    overloads
}

fn parse_result(result: &str) -> (Pattern, Vec<Parameter>, &str) {
    let Some((list, notes)) = result.strip_prefix('(').and_then(|it| it.split_once(')')) else {
        let (returns, notes) = result.split_once(' ').unwrap_or((result, ""));
        return (Pattern::parse(returns), Vec::new(), notes);
    };
    let columns: Vec<_> = list.split(", ").map(Parameter::parse).collect();
    let returns = match &columns[..] {
        [only] => only.pattern,
        _ => Pattern::Exactly(Type::Record),
    };
    (returns, columns, notes)
}

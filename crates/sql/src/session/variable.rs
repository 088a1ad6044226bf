//! The table of variables that SET and SHOW know, and the values that each can honour.
//!
//! A value that Ledgerline would not honour is refused, never ignored.

use std::time::Duration;

use value::{SqlError, SqlState, Type, Value, wire};

use syntax::ast::Access;

pub struct Variable {
    pub name: &'static str,
    pub default: &'static str,
    rule: Rule,
}

/// What a variable may be set to.
enum Rule {
    /// Nothing: it states a fact.
    Fact,
    /// Only the value that it has.
    Default,
    /// Any short text.
    Text,
    Boolean,
    OneOf(&'static [&'static str]),
    Isolation,
    Encoding,
    SearchPath,
    DateStyle,
    Span,
}

/// A longer value is refused.
const MAX_VALUE_BYTES: usize = 256;
const REPEATABLE_READ: &str = "repeatable read";

pub const SERVER_VERSION: Variable = Variable::new("server_version", "", Rule::Fact);
pub const USER: Variable = Variable::new("session_authorization", "", Rule::Fact);
pub const STATEMENT_TIMEOUT: Variable = Variable::new("statement_timeout", "0", Rule::Span);
/// Belongs to the transaction block, so the session keeps it apart from the others.
pub const READ_ONLY: Variable = Variable::new("transaction_read_only", "off", Rule::Boolean);
pub const DEFAULT_READ_ONLY: Variable =
    Variable::new("default_transaction_read_only", "off", Rule::Boolean);
pub const LEAST_SEVERITY: Variable = Variable::new(
    "client_min_messages",
    "notice",
    Rule::OneOf(&["debug2", "debug1", "log", "notice", "warning", "error"]),
);

/// Those that a client is told of when it connects, and whenever they change.
pub static REPORTED: [Variable; 13] = [
    Variable::new("application_name", "", Rule::Text),
    Variable::new("client_encoding", "UTF8", Rule::Encoding),
    Variable::new("DateStyle", "ISO, MDY", Rule::DateStyle),
    DEFAULT_READ_ONLY,
    Variable::new("in_hot_standby", "off", Rule::Fact),
    Variable::new("integer_datetimes", "on", Rule::Fact),
    // No type prints an interval or a time, so any style and any zone are honoured.
    Variable::new(
        "IntervalStyle",
        "postgres",
        Rule::OneOf(&["postgres", "postgres_verbose", "sql_standard", "iso_8601"]),
    ),
    Variable::new("TimeZone", "UTC", Rule::Text),
    Variable::new("is_superuser", "on", Rule::Fact),
    Variable::new("server_encoding", "UTF8", Rule::Fact),
    SERVER_VERSION,
    USER,
    Variable::new("standard_conforming_strings", "on", Rule::Default),
];

static UNREPORTED: [Variable; 12] = [
    LEAST_SEVERITY,
    Variable::new(
        "default_transaction_isolation",
        REPEATABLE_READ,
        Rule::Isolation,
    ),
    Variable::new(
        "extra_float_digits",
        "1",
        Rule::OneOf(&["0", "1", "2", "3"]),
    ),
    Variable::new("idle_in_transaction_session_timeout", "0", Rule::Default),
    Variable::new("lock_timeout", "0", Rule::Default),
    Variable::new("max_identifier_length", "63", Rule::Fact),
    Variable::new("search_path", "\"$user\", public", Rule::SearchPath),
    Variable::new("server_version_num", "150000", Rule::Fact),
    STATEMENT_TIMEOUT,
    Variable::new("synchronous_commit", "on", Rule::Default),
    Variable::new("transaction_isolation", REPEATABLE_READ, Rule::Isolation),
    READ_ONLY,
];

pub fn all() -> impl Iterator<Item = &'static Variable> {
    REPORTED.iter().chain(&UNREPORTED)
}

pub fn find(name: &str) -> Result<&'static Variable, SqlError> {
    let found = all().find(|variable| variable.name.eq_ignore_ascii_case(name));
    found.ok_or_else(|| {
        let message = format!("unrecognized configuration parameter \"{name}\"");
        SqlError::new(SqlState::UNDEFINED_OBJECT, message).with_hint("SHOW ALL lists them.")
    })
}

impl Variable {
    const fn new(name: &'static str, default: &'static str, rule: Rule) -> Self {
        Self {
            name,
            default,
            rule,
        }
    }

    /// `text` as SHOW is to print it, if it can be honoured.
    pub fn accept(&self, text: &str) -> Result<String, SqlError> {
        let name = self.name;
        let invalid = || {
            let message = format!("invalid value for parameter \"{name}\": \"{text}\"");
            SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
        };
        let unsupported = || {
            SqlError::unsupported(format_args!("setting \"{name}\" to \"{text}\""))
                .with_hint(format!("Use {}.", self.default))
        };
        if text.len() > MAX_VALUE_BYTES {
            return Err(invalid());
        }
        let lower = text.to_ascii_lowercase();
        match self.rule {
            Rule::Fact => Err(SqlError::new(
                SqlState::CANT_CHANGE_RUNTIME_PARAM,
                format!("parameter \"{name}\" cannot be changed"),
            )),
            Rule::Default => (lower == self.default)
                .then_some(lower)
                .ok_or_else(unsupported),
            Rule::Text => Ok(text.to_owned()),
            Rule::Boolean => match wire::parse(Type::Boolean, text) {
                Ok(Value::Boolean(true)) => Ok("on".to_owned()),
                Ok(_) => Ok("off".to_owned()),
                Err(_) => Err(invalid()),
            },
            Rule::OneOf(words) => words
                .contains(&&*lower)
                .then_some(lower)
                .ok_or_else(invalid),
            Rule::Isolation => check_isolation(&lower).map(|()| lower),
            Rule::Encoding => encoding(&lower).map(str::to_owned).ok_or_else(unsupported),
            Rule::SearchPath => finds_only_public(&lower)
                .then_some(lower)
                .ok_or_else(unsupported),
            Rule::DateStyle => date_style(&lower)
                .map(str::to_owned)
                .ok_or_else(unsupported),
            Rule::Span => span(&lower).map(span_text).ok_or_else(invalid),
        }
    }
}

pub fn check_isolation(level: &str) -> Result<(), SqlError> {
    if level == REPEATABLE_READ {
        return Ok(());
    }
    let feature = format!("isolation level {}", level.to_ascii_uppercase());
    Err(SqlError::unsupported(feature)
        .with_hint("Use REPEATABLE READ, the default, which is snapshot isolation."))
}

/// The meaning of an accepted value of [`READ_ONLY`] or [`DEFAULT_READ_ONLY`].
pub fn access(read_only: &str) -> Access {
    match read_only {
        "on" => Access::ReadOnly,
        _ => Access::ReadWrite,
    }
}

fn encoding(name: &str) -> Option<&'static str> {
    match &*name.replace(|c: char| !c.is_ascii_alphanumeric(), "") {
        "utf8" | "unicode" => Some("UTF8"),
        // This asks for no conversion, and is what psql sends under the C locale.
        "sqlascii" => Some("SQL_ASCII"),
        _ => None,
    }
}

fn finds_only_public(path: &str) -> bool {
    let mut schemas = path
        .split(',')
        .map(|schema| schema.trim().trim_matches('"'));
    schemas.clone().any(|schema| schema == "public")
        && schemas.all(|schema| matches!(schema, "public" | "$user" | "pg_catalog"))
}

fn date_style(style: &str) -> Option<&'static str> {
    match &*style.replace(' ', "") {
        "iso" | "iso,mdy" => Some("ISO, MDY"),
        "iso,dmy" => Some("ISO, DMY"),
        "iso,ymd" => Some("ISO, YMD"),
        _ => None,
    }
}

const MILLISECONDS_IN: [(&str, u32); 5] = [
    ("d", 86_400_000),
    ("h", 3_600_000),
    ("min", 60_000),
    ("s", 1_000),
    ("ms", 1),
];

/// Reads a whole number of some unit of time, which is milliseconds if none is given.
pub fn span(text: &str) -> Option<Duration> {
    let number = text.trim_end_matches(|c: char| !c.is_ascii_digit());
    let scale = match text[number.len()..].trim() {
        "" => 1,
        unit => MILLISECONDS_IN.iter().find(|(name, _)| *name == unit)?.1,
    };
    let milliseconds = number.trim().parse::<u32>().ok()?.checked_mul(scale)?;
    Some(Duration::from_millis(milliseconds.into()))
}

/// Prints a span in the largest unit that divides it.
fn span_text(span: Duration) -> String {
    let milliseconds = span.as_millis() as u32;
    let fits = |scale: u32| milliseconds >= scale && milliseconds.is_multiple_of(scale);
    match MILLISECONDS_IN.iter().find(|(_, scale)| fits(*scale)) {
        Some((unit, scale)) => format!("{}{unit}", milliseconds / scale),
        None => "0".to_owned(),
    }
}

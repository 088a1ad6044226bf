//! COPY's options, checked and given their defaults.

use engine::ResultColumn;
use engine::ast::{CopyOption, CopyOptionValue};
use types::wire::{self, Encoding, Format};
use types::{SqlError, SqlState, Type, Value};

use crate::wire::Direction;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Layout {
    Text,
    Csv,
    Binary,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Header {
    Absent,
    Present,
    /// Present, and must name the columns.
    Matching,
}

pub struct Dialect {
    pub layout: Layout,
    pub header: Header,
    pub delimiter: u8,
    pub null: String,
    pub quote: u8,
    pub escape: u8,
    /// Columns that are always written in quotes.
    pub force_quote: ColumnSet,
    /// Columns in which the null marker is plain text.
    pub force_not_null: ColumnSet,
    /// Columns in which the null marker means null even in quotes.
    pub force_null: ColumnSet,
    encoding: Option<Encoding>,
}

pub enum ColumnSet {
    Named(Vec<String>),
    All,
}

impl ColumnSet {
    /// Whether each of `columns` is in the set.
    pub fn resolve(&self, columns: &[ResultColumn]) -> Result<Vec<bool>, SqlError> {
        let Self::Named(names) = self else {
            return Ok(vec![true; columns.len()]);
        };
        let is_unknown = |name: &&String| columns.iter().all(|column| column.name != **name);
        if let Some(name) = names.iter().find(is_unknown) {
            let message = format!("column \"{name}\" not referenced by COPY");
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        Ok(columns
            .iter()
            .map(|column| names.contains(&column.name))
            .collect())
    }
}

impl Dialect {
    pub fn new(options: &[CopyOption], direction: Direction) -> Result<Self, SqlError> {
        let given = |name| options.iter().find(|option| option.name == name);
        let layout = given("format").map_or(Ok(Layout::Text), layout)?;
        for (index, option) in options.iter().enumerate() {
            check_applies(&option.name, layout, direction)?;
            if options[..index]
                .iter()
                .any(|earlier| earlier.name == option.name)
            {
                let message = "conflicting or redundant options";
                return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
            }
        }
        let (delimiter, null) = match layout {
            Layout::Csv => (b',', ""),
            Layout::Text | Layout::Binary => (b'\t', "\\N"),
        };
        let quote = given("quote").map_or(Ok(b'"'), byte)?;
        let dialect = Self {
            layout,
            header: given("header").map_or(Ok(Header::Absent), header)?,
            delimiter: given("delimiter").map_or(Ok(delimiter), byte)?,
            null: given("null").map_or(Ok(null), text)?.to_owned(),
            quote,
            escape: given("escape").map_or(Ok(quote), byte)?,
            force_quote: column_set(given("force_quote"))?,
            force_not_null: column_set(given("force_not_null"))?,
            force_null: column_set(given("force_null"))?,
            encoding: given("encoding").map(encoding).transpose()?,
        };
        if dialect.header == Header::Matching && direction == Direction::Out {
            return Err(SqlError::unsupported("HEADER MATCH in COPY TO"));
        }
        dialect.check_unambiguous()?;
        Ok(dialect)
    }

    /// As in PostgreSQL, the binary format is always in the client's encoding.
    pub fn for_client(self, client: Encoding) -> Self {
        let named = self.encoding.filter(|_| self.layout != Layout::Binary);
        Self {
            encoding: named.or(Some(client)),
            ..self
        }
    }

    pub fn encoding(&self) -> Encoding {
        self.encoding.unwrap_or_default()
    }

    pub fn format(&self) -> Format {
        match self.layout {
            Layout::Text | Layout::Csv => Format::Text,
            Layout::Binary => Format::Binary,
        }
    }

    fn check_unambiguous(&self) -> Result<(), SqlError> {
        let null = self.null.as_bytes();
        let is_csv = self.layout == Layout::Csv;
        let could_be_escape = matches!(self.delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9');
        let mut marks = null
            .iter()
            .chain([&self.delimiter, &self.quote, &self.escape]);
        let fault = if marks.any(|mark| b"\r\n".contains(mark)) {
            "COPY options cannot use newline or carriage return"
        } else if !is_csv && could_be_escape {
            "COPY delimiter cannot be a backslash, a period, a lower-case letter or a digit"
        } else if is_csv && self.delimiter == self.quote {
            "COPY delimiter and quote must be different"
        } else if null.contains(&self.delimiter) || (is_csv && null.contains(&self.quote)) {
            "COPY delimiter and quote must not appear in the NULL specification"
        } else {
            return Ok(());
        };
        Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, fault))
    }
}

fn check_applies(name: &str, layout: Layout, direction: Direction) -> Result<(), SqlError> {
    let is_csv = layout == Layout::Csv;
    let applies = match name {
        "format" | "encoding" => true,
        "delimiter" | "null" | "header" => layout != Layout::Binary,
        "quote" | "escape" => is_csv,
        "force_quote" => is_csv && direction == Direction::Out,
        "force_not_null" | "force_null" => is_csv && direction == Direction::In,
        // It spares PostgreSQL a later vacuum, and no row here ever needs one.
        "freeze" => direction == Direction::In,
        _ => {
            let message = format!("option \"{name}\" not recognized");
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
    };
    let feature = || format!("option \"{name}\" in this kind of COPY");
    applies
        .then_some(())
        .ok_or_else(|| SqlError::unsupported(feature()))
}

fn encoding(option: &CopyOption) -> Result<Encoding, SqlError> {
    let name = text(option)?;
    Encoding::named(name).ok_or_else(|| SqlError::unsupported(format_args!("encoding \"{name}\"")))
}

fn layout(option: &CopyOption) -> Result<Layout, SqlError> {
    match text(option)? {
        "text" => Ok(Layout::Text),
        "csv" => Ok(Layout::Csv),
        "binary" => Ok(Layout::Binary),
        other => Err(SqlError::new(
            SqlState::INVALID_PARAMETER_VALUE,
            format!("COPY format \"{other}\" not recognized"),
        )),
    }
}

fn header(option: &CopyOption) -> Result<Header, SqlError> {
    if option.value == CopyOptionValue::Absent {
        return Ok(Header::Present);
    }
    let text = text(option)?;
    match wire::parse(Type::Boolean, text) {
        Ok(Value::Boolean(true)) => Ok(Header::Present),
        Ok(_) => Ok(Header::Absent),
        Err(_) if text.eq_ignore_ascii_case("match") => Ok(Header::Matching),
        Err(_) => Err(requires(option, "a Boolean value or \"match\"")),
    }
}

fn column_set(option: Option<&CopyOption>) -> Result<ColumnSet, SqlError> {
    let Some(option) = option else {
        return Ok(ColumnSet::Named(Vec::new()));
    };
    match &option.value {
        CopyOptionValue::Columns(names) => Ok(ColumnSet::Named(names.clone())),
        CopyOptionValue::AllColumns => Ok(ColumnSet::All),
        _ => Err(requires(option, "a list of column names")),
    }
}

fn byte(option: &CopyOption) -> Result<u8, SqlError> {
    match text(option)?.as_bytes() {
        &[byte] => Ok(byte),
        _ => Err(SqlError::new(
            SqlState::FEATURE_NOT_SUPPORTED,
            format!("COPY {} must be a single one-byte character", option.name),
        )),
    }
}

fn text(option: &CopyOption) -> Result<&str, SqlError> {
    match &option.value {
        CopyOptionValue::Text(text) => Ok(text),
        _ => Err(requires(option, "a parameter")),
    }
}

fn requires(option: &CopyOption, what: &str) -> SqlError {
    SqlError::new(
        SqlState::SYNTAX_ERROR,
        format!("{} requires {what}", option.name),
    )
}

//! The output plugins, and what a consumer may ask of each.

use serde::{Deserialize, Serialize};
use types::wire::{self, Format};
use types::{SqlError, SqlState, Type, Value, identifier};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Plugin {
    PgOutput,
    TestDecoding,
}

/// An option's name, and its value if it has one.
pub type Given = (String, Option<String>);

pub struct Options {
    pub plugin: Plugin,
    /// `None` stands for every table.
    pub publications: Option<Vec<String>>,
    pub format: Format,
    pub shows_xids: bool,
    pub shows_times: bool,
}

impl Plugin {
    pub fn named(name: &str) -> Result<Self, SqlError> {
        let mut all = [Self::PgOutput, Self::TestDecoding].into_iter();
        all.find(|it| it.name() == name).ok_or_else(|| {
            SqlError::unsupported(format!("the output plugin \"{name}\""))
                .with_hint("The plugins are pgoutput and test_decoding.")
        })
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::PgOutput => "pgoutput",
            Self::TestDecoding => "test_decoding",
        }
    }
}

impl Options {
    pub fn new(plugin: Plugin, given: &[Given]) -> Result<Self, SqlError> {
        let mut options = Self {
            plugin,
            publications: None,
            format: Format::Text,
            shows_xids: true,
            shows_times: false,
        };
        check_distinct(given)?;
        given.iter().try_for_each(|it| options.set(it))?;
        for needed in ["proto_version", "publication_names"] {
            if plugin == Plugin::PgOutput && given.iter().all(|it| it.0 != needed) {
                return Err(SqlError::invalid_parameter(format!(
                    "{needed} parameter missing"
                )));
            }
        }
        Ok(options)
    }

    fn set(&mut self, option @ (name, value): &Given) -> Result<(), SqlError> {
        use Plugin::{PgOutput, TestDecoding};
        let text = value.as_deref().unwrap_or_default();
        match (self.plugin, name.as_str()) {
            (PgOutput, "proto_version") if matches!(text, "1" | "2" | "3") => {}
            (PgOutput, "proto_version") => {
                return Err(SqlError::unsupported(format!("proto_version \"{text}\"")));
            }
            (PgOutput, "publication_names") => {
                let names = identifier::split(text, ',').filter(|it| !it.is_empty());
                let invalid =
                    || SqlError::new(SqlState::INVALID_NAME, "invalid publication_names syntax");
                self.publications = Some(names.ok_or_else(invalid)?);
            }
            (PgOutput, "binary") if is_on(option)? => self.format = Format::Binary,
            (TestDecoding, "include-xids") => self.shows_xids = is_on(option)?,
            (TestDecoding, "include-timestamp") => self.shows_times = is_on(option)?,
            // Nothing is sent before its commit, there are no logical messages or prepared
            // transactions, and an empty transaction is always skipped.
            (PgOutput, "binary" | "streaming" | "messages" | "two_phase")
            | (TestDecoding, "skip-empty-xacts" | "only-local" | "stream-changes") => {
                is_on(option)?;
            }
            _ => {
                let message = format!("option \"{name}\" = \"{text}\" is unknown");
                return Err(SqlError::invalid_parameter(message));
            }
        }
        Ok(())
    }
}

pub fn is_on((name, value): &Given) -> Result<bool, SqlError> {
    let text = value.as_deref().unwrap_or("on");
    let invalid = |_| {
        SqlError::invalid_parameter(format!(
            "could not parse value \"{text}\" for parameter \"{name}\""
        ))
    };
    Ok(wire::parse(Type::Boolean, text).map_err(invalid)? == Value::Boolean(true))
}

pub fn check_distinct(given: &[Given]) -> Result<(), SqlError> {
    let names = base::HashSet::from_iter(given.iter().map(|it| &it.0));
    match names.len() == given.len() {
        true => Ok(()),
        false => Err(SqlError::new(
            SqlState::SYNTAX_ERROR,
            "conflicting or redundant options",
        )),
    }
}

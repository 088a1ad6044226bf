//! The commands that only a replication connection takes. They have a small grammar of their own.

use types::{Lsn, SqlError, SqlState};

use crate::options::{Given, Plugin, check_distinct, is_on};

const MAX_OPTIONS: usize = 64;

#[derive(Debug, PartialEq, Eq)]
pub enum Command {
    IdentifySystem,
    CreateSlot {
        name: String,
        plugin: Plugin,
        is_temporary: bool,
        snapshot: SnapshotAction,
    },
    DropSlot {
        name: String,
        waits: bool,
    },
    Start {
        name: String,
        from: Lsn,
        options: Vec<Given>,
    },
}

/// What to do with the snapshot from which a new slot's changes go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotAction {
    Export,
    Use,
    Nothing,
}

impl Command {
    /// `None` if the text is to be taken for SQL.
    pub fn parse(text: &str) -> Result<Option<Self>, SqlError> {
        let mut words = Words(text);
        let command = match &*words.word().to_ascii_uppercase() {
            "IDENTIFY_SYSTEM" => Self::IdentifySystem,
            "CREATE_REPLICATION_SLOT" => words.create_slot()?,
            "DROP_REPLICATION_SLOT" => Self::DropSlot {
                name: words.name()?,
                waits: words.skip_word("WAIT"),
            },
            "START_REPLICATION" => words.start()?,
            "BASE_BACKUP" | "TIMELINE_HISTORY" | "READ_REPLICATION_SLOT" => return Err(physical()),
            _ => return Ok(None),
        };
        words.skip(';');
        match words.0.trim().is_empty() {
            true => Ok(Some(command)),
            false => Err(syntax_error()),
        }
    }

    pub fn tag(&self) -> &'static str {
        match self {
            Self::IdentifySystem => "IDENTIFY_SYSTEM",
            Self::CreateSlot { .. } => "CREATE_REPLICATION_SLOT",
            Self::DropSlot { .. } => "DROP_REPLICATION_SLOT",
            Self::Start { .. } => "START_REPLICATION",
        }
    }
}

/// What is left of a command.
#[derive(Clone, Copy)]
struct Words<'a>(&'a str);

impl<'a> Words<'a> {
    fn create_slot(&mut self) -> Result<Command, SqlError> {
        let (name, is_temporary) = (self.name()?, self.skip_word("TEMPORARY"));
        self.logical()?;
        let (plugin, mut options) = (Plugin::named(&self.name()?)?, self.options()?);
        while let word = self.word()
            && !word.is_empty()
            && options.len() < MAX_OPTIONS
        {
            options.push((word.to_ascii_lowercase(), None));
        }
        check_distinct(&options)?;
        let mut snapshot = SnapshotAction::Export;
        for option in &options {
            snapshot = match (&*option.0, option.1.as_deref()) {
                ("export_snapshot", None) | ("snapshot", Some("export")) => SnapshotAction::Export,
                ("use_snapshot", None) | ("snapshot", Some("use")) => SnapshotAction::Use,
                ("noexport_snapshot", None) | ("snapshot", Some("nothing")) => {
                    SnapshotAction::Nothing
                }
                ("two_phase", _) if is_on(option)? => {
                    return Err(SqlError::unsupported("TWO_PHASE"));
                }
                ("two_phase", _) => snapshot,
                _ => return Err(syntax_error()),
            };
        }
        Ok(Command::CreateSlot {
            name,
            plugin,
            is_temporary,
            snapshot,
        })
    }

    fn start(&mut self) -> Result<Command, SqlError> {
        self.skip_word("SLOT").then_some(()).ok_or_else(physical)?;
        let name = self.name()?;
        self.logical()?;
        let from = self.word().parse().or(Err(syntax_error()))?;
        let options = self.options()?;
        Ok(Command::Start {
            name,
            from,
            options,
        })
    }

    fn logical(&mut self) -> Result<(), SqlError> {
        self.skip_word("LOGICAL").then_some(()).ok_or_else(physical)
    }

    /// Those in parentheses, if there are any.
    fn options(&mut self) -> Result<Vec<Given>, SqlError> {
        let mut options = Vec::new();
        if !self.skip('(') {
            return Ok(options);
        }
        while options.len() < MAX_OPTIONS && (options.is_empty() || self.skip(',')) {
            let (name, quoted) = (self.name()?, self.quoted('\'')?);
            let bare = || Some(self.word().to_ascii_lowercase()).filter(|it| !it.is_empty());
            options.push((name, quoted.or_else(bare)));
        }
        self.skip(')').then_some(options).ok_or_else(syntax_error)
    }

    fn name(&mut self) -> Result<String, SqlError> {
        let name = self
            .quoted('"')?
            .unwrap_or_else(|| self.word().to_ascii_lowercase());
        Some(name)
            .filter(|it| !it.is_empty())
            .ok_or_else(syntax_error)
    }

    fn quoted(&mut self, quote: char) -> Result<Option<String>, SqlError> {
        if !self.skip(quote) {
            return Ok(None);
        }
        let mut text = String::new();
        loop {
            let (part, rest) = self.0.split_once(quote).ok_or_else(syntax_error)?;
            text.push_str(part);
            self.0 = rest.strip_prefix(quote).unwrap_or(rest);
            if !rest.starts_with(quote) {
                return Ok(Some(text));
            }
            text.push(quote);
        }
    }

    /// A keyword, a name, a number or an LSN. It is empty if none comes next.
    fn word(&mut self) -> &'a str {
        let text = self.0.trim_start();
        let end = text.find(|it: char| !it.is_alphanumeric() && !"_$/".contains(it));
        let word;
        (word, self.0) = text.split_at(end.unwrap_or(text.len()));
        word
    }

    fn skip_word(&mut self, keyword: &str) -> bool {
        let mut rest = *self;
        let is_there = rest.word().eq_ignore_ascii_case(keyword);
        if is_there {
            *self = rest;
        }
        is_there
    }

    fn skip(&mut self, mark: char) -> bool {
        let rest = self.0.trim_start().strip_prefix(mark);
        rest.map(|it| self.0 = it).is_some()
    }
}

fn syntax_error() -> SqlError {
    SqlError::new(SqlState::SYNTAX_ERROR, "syntax error")
}

fn physical() -> SqlError {
    SqlError::unsupported("physical replication")
}

/// The fuzzer's way in: takes any bytes as a command, and its options as each plugin's.
pub fn fuzz(input: &[u8]) {
    if let Ok(Some(Command::Start { options, .. })) =
        Command::parse(&String::from_utf8_lossy(input))
    {
        for plugin in [Plugin::PgOutput, Plugin::TestDecoding] {
            drop(crate::Options::new(plugin, &options));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_options_are_read_as_postgresql_reads_them() {
        let text = r#"START_REPLICATION SLOT Mine LOGICAL 1/A ("a""b" 'it''s', c, d 2);"#;
        let options = [("a\"b", Some("it's")), ("c", None), ("d", Some("2"))];
        let start = Command::Start {
            name: "mine".into(),
            from: Lsn(1 << 32 | 10),
            options: options
                .map(|it| (it.0.into(), it.1.map(String::from)))
                .into(),
        };
        assert_eq!(Command::parse(text).unwrap(), Some(start));
        assert_eq!(Command::parse("START TRANSACTION").unwrap(), None);
    }

    #[test]
    fn both_spellings_of_a_snapshots_fate_are_taken() {
        for ending in ["USE_SNAPSHOT", "(SNAPSHOT 'use', TWO_PHASE false)"] {
            let text = format!("CREATE_REPLICATION_SLOT s TEMPORARY LOGICAL \"pgoutput\" {ending}");
            let create = Command::CreateSlot {
                name: "s".into(),
                plugin: Plugin::PgOutput,
                is_temporary: true,
                snapshot: SnapshotAction::Use,
            };
            assert_eq!(Command::parse(&text).unwrap(), Some(create));
        }
    }

    #[test]
    fn what_is_malformed_or_physical_is_refused() {
        for (text, state) in [
            ("IDENTIFY_SYSTEM now", "42601"),
            ("DROP_REPLICATION_SLOT \"open", "42601"),
            ("START_REPLICATION SLOT s LOGICAL 0/0 (a,)", "42601"),
            ("START_REPLICATION 0/0", "0A000"),
            ("CREATE_REPLICATION_SLOT s PHYSICAL", "0A000"),
            ("CREATE_REPLICATION_SLOT s LOGICAL wal2json", "0A000"),
        ] {
            assert_eq!(
                Command::parse(text).unwrap_err().state.code(),
                state,
                "{text}"
            );
        }
    }
}

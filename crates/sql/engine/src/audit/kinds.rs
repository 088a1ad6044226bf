//! The classes of statement that can be audited. They are pgaudit's.

use parser::ast::Statement;
use parser::ast::definition::{Command, Definition, Kind};

bitflags::bitflags! {
    #[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
    pub struct Kinds: u8 {
        const READ = 1;
        const WRITE = 1 << 1;
        const FUNCTION = 1 << 2;
        const ROLE = 1 << 3;
        const DDL = 1 << 4;
        const MISC = 1 << 5;
        const MISC_SET = 1 << 6;
    }
}

impl Kinds {
    /// The meaning of an accepted value of `log_statement`.
    pub fn of_level(level: &str) -> Self {
        match level {
            "ddl" => Self::DDL | Self::ROLE,
            "mod" => Self::DDL | Self::ROLE | Self::WRITE,
            "all" => Self::all(),
            _ => Self::empty(),
        }
    }

    /// Reads a value of `pgaudit.log`, such as `write, ddl` or `all, -misc`.
    pub fn of_list(list: &str) -> Option<Self> {
        let items = list.split(',').map(str::trim).filter(|it| !it.is_empty());
        items
            .map(str::to_ascii_uppercase)
            .try_fold(Self::empty(), |chosen, item| {
                let name = item.strip_prefix('-').unwrap_or(&item);
                let named = match name {
                    "NONE" => Self::empty(),
                    "ALL" => Self::all(),
                    "MISC" => Self::MISC | Self::MISC_SET,
                    _ => Self::from_name(name)?,
                };
                Some(if name == item {
                    chosen | named
                } else {
                    chosen - named
                })
            })
    }

    pub fn of(statement: &Statement) -> Self {
        let writes = if statement.writes().is_some() {
            Self::WRITE
        } else {
            Self::empty()
        };
        match statement {
            Statement::Definition(definition) => Self::of_definition(definition),
            Statement::Explain(explain) if explain.analyze => Self::of(&explain.subject),
            Statement::Select(_) | Statement::CopyOut(_) | Statement::Declare(_) => {
                Self::READ | writes
            }
            Statement::Insert(_)
            | Statement::Update(_)
            | Statement::Delete(_)
            | Statement::Merge(_)
            | Statement::CopyIn(_) => Self::WRITE,
            Statement::Call(_) | Statement::Do(_) => Self::FUNCTION,
            Statement::Session(parser::ast::SessionStatement::Set { .. }) => Self::MISC_SET,
            Statement::Session(_)
            | Statement::Cursor(_)
            | Statement::Prepare(_)
            | Statement::Execute(_)
            | Statement::Explain(_)
            | Statement::SetConstraints(_)
            | Statement::Notify { .. }
            | Statement::Vacuum(_)
            | Statement::Analyze(_) => Self::MISC,
        }
    }

    pub fn of_definition(definition: &Definition) -> Self {
        match &definition.command {
            Command::Truncate(_) => Self::WRITE,
            Command::Lock(_) | Command::DiscardTemporary => Self::MISC,
            Command::CreateTable(it) if it.source.is_some() => Self::DDL | Self::READ | Self::WRITE,
            Command::CreateMaterializedView(_) | Command::Refresh(_) => Self::DDL | Self::READ,
            Command::CreateRole(_)
            | Command::AlterRole(..)
            | Command::GrantRole(_)
            | Command::Grant(_) => Self::ROLE,
            Command::Configure(it) if it.role.is_some() => Self::ROLE,
            Command::Alter(it) if it.kind == Kind::Role => Self::ROLE,
            Command::Drop(it) if it.kind == Kind::Role => Self::ROLE,
            _ => Self::DDL,
        }
    }

    /// As the log shows them, such as `read,write`.
    pub fn names(self) -> String {
        Vec::from_iter(self.iter_names().map(|(name, _)| name.to_ascii_lowercase())).join(",")
    }
}

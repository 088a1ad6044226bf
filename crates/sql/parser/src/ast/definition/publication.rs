//! `CREATE PUBLICATION`, and the forms of `ALTER PUBLICATION` that are its own.

use super::StorageOption;
use crate::ast::{Expression, QualifiedName};

#[derive(Clone, Debug, PartialEq)]
pub struct Publish {
    pub name: String,
    pub verb: PublishVerb,
    pub tables: Vec<TableToPublish>,
    /// `None` stands for the current schema.
    pub schemas: Vec<Option<String>>,
    pub options: Vec<StorageOption>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PublishVerb {
    Create {
        has_all_tables: bool,
    },
    Add,
    Drop,
    Set,
    /// Changes only options.
    Configure,
}

#[derive(Clone, Debug, PartialEq)]
pub struct TableToPublish {
    pub name: QualifiedName,
    pub columns: Vec<String>,
    pub filter: Option<Expression>,
}

impl Publish {
    pub fn tag(&self) -> &'static str {
        match self.verb {
            PublishVerb::Create { .. } => "CREATE PUBLICATION",
            _ => "ALTER PUBLICATION",
        }
    }
}

//! Rules, all of which `DO INSTEAD NOTHING`.

use catalog::TriggerEvent;

use crate::ast::{Expression, QualifiedName};

#[derive(Clone, Debug, PartialEq)]
pub struct RuleCommand {
    pub table: QualifiedName,
    pub name: String,
    pub action: RuleAction,
}

#[derive(Clone, Debug, PartialEq)]
pub enum RuleAction {
    Create {
        event: TriggerEvent,
        condition: Option<Box<Expression>>,
        or_replace: bool,
    },
    Rename(String),
    Comment(Option<String>),
    Drop {
        if_exists: bool,
    },
}

impl RuleCommand {
    pub fn tag(&self) -> &'static str {
        match self.action {
            RuleAction::Create { .. } => "CREATE RULE",
            RuleAction::Rename(_) => "ALTER RULE",
            RuleAction::Comment(_) => "COMMENT",
            RuleAction::Drop { .. } => "DROP RULE",
        }
    }
}

//! Rules.

use catalog::{Firing, TriggerEvent};
use pg_query::{NodeEnum, protobuf as pg};
use types::SqlError;

use super::{relation, words};
use crate::ast::QualifiedName;
use crate::ast::definition::{Action, Command, RuleAction, RuleCommand};
use crate::parse::expression::expression;
use crate::parse::{Parsed, node};

/// Any statement about one.
pub fn command(statement: NodeEnum) -> Parsed<Command> {
    let ((table, name), action) = match statement {
        NodeEnum::RuleStmt(it) => create(*it)?,
        NodeEnum::RenameStmt(it) => (
            (relation(it.relation)?, it.subname),
            RuleAction::Rename(it.newname),
        ),
        NodeEnum::CommentStmt(it) => (
            path(node::required(it.object)?)?,
            RuleAction::Comment(node::non_empty(it.comment)),
        ),
        NodeEnum::DropStmt(mut it) => (
            path(node::open(node::present(it.objects.pop())?)?)?,
            RuleAction::Drop {
                if_exists: it.missing_ok,
            },
        ),
        other => return Err(node::unsupported(&other)),
    };
    Ok(Command::Rule(RuleCommand {
        table,
        name,
        action,
    }))
}

/// The table's name, and then the rule's.
type Path = (QualifiedName, String);

fn path(written: NodeEnum) -> Parsed<Path> {
    let mut words = words(written)?;
    let name = node::present(words.pop())?;
    Ok((node::qualified_name(words)?, name))
}

fn create(statement: pg::RuleStmt) -> Parsed<(Path, RuleAction)> {
    let event = match statement.event() {
        pg::CmdType::CmdInsert => Some(TriggerEvent::Insert),
        pg::CmdType::CmdUpdate => Some(TriggerEvent::Update),
        pg::CmdType::CmdDelete => Some(TriggerEvent::Delete),
        _ => None,
    };
    let pg::RuleStmt {
        relation: table,
        rulename,
        where_clause,
        event: _,
        instead,
        actions,
        replace: or_replace,
    } = statement;
    let Some(event) = event.filter(|_| instead && actions.is_empty()) else {
        return Err(
            SqlError::unsupported("a rule other than DO INSTEAD NOTHING")
                .with_hint("Use a trigger."),
        );
    };
    let condition = where_clause
        .map(|it| expression(node::open(*it)?))
        .transpose()?
        .map(Box::new);
    Ok((
        (relation(table)?, rulename),
        RuleAction::Create {
            event,
            condition,
            or_replace,
        },
    ))
}

/// The action of `ALTER TABLE`, if it enables or disables a rule.
pub fn set_firing(subtype: pg::AlterTableType, name: &str) -> Option<Action> {
    let firing = match subtype {
        pg::AlterTableType::AtEnableRule => Firing::Origin,
        pg::AlterTableType::AtEnableAlwaysRule => Firing::Always,
        pg::AlterTableType::AtEnableReplicaRule => Firing::Replica,
        pg::AlterTableType::AtDisableRule => Firing::Disabled,
        _ => return None,
    };
    Some(Action::SetRuleFiring(name.to_owned(), firing))
}

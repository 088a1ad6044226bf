//! Triggers.

use catalog::{Firing, TriggerEvent, TriggerLevel, TriggerTiming};
use pg_query::{NodeEnum, protobuf as pg};
use types::{SqlError, SqlState};

use super::{constraint, relation, words};
use crate::ast::definition::{
    Action, Command, CreateTrigger, TriggerAction, TriggerCommand, Triggers,
};
use crate::parse::expression::expression;
use crate::parse::{Parsed, node, refuse};

/// The grammar's numbers for a trigger's timing.
const BEFORE: i32 = 2;
const INSTEAD_OF: i32 = 64;

pub fn create(statement: pg::CreateTrigStmt) -> Parsed<Command> {
    let pg::CreateTrigStmt {
        replace,
        isconstraint,
        trigname,
        relation: table,
        funcname,
        args,
        row,
        timing,
        events,
        columns,
        when_clause,
        transition_rels,
        deferrable,
        initdeferred,
        constrrel,
    } = statement;
    refuse([
        (constrrel.is_some(), "FROM in a constraint trigger"),
        (
            replace && isconstraint,
            "CREATE OR REPLACE CONSTRAINT TRIGGER",
        ),
    ])?;
    let is_named = |it: &TriggerEvent| events & i32::from(it.bit()) != 0;
    let create = CreateTrigger {
        or_replace: replace,
        function: node::qualified_name(node::each(funcname, node::word)?)?,
        arguments: node::each(args, node::constant_text)?,
        timing: match timing {
            BEFORE => TriggerTiming::Before,
            INSTEAD_OF => TriggerTiming::InsteadOf,
            _ => TriggerTiming::After,
        },
        level: if row {
            TriggerLevel::Row
        } else {
            TriggerLevel::Statement
        },
        events: TriggerEvent::ALL.into_iter().filter(is_named).collect(),
        columns: node::each(columns, node::word)?,
        condition: when_clause
            .map(|it| expression(node::open(*it)?))
            .transpose()?,
        transition_tables: transition_tables(transition_rels)?,
        deferral: isconstraint.then(|| constraint::deferral((deferrable, initdeferred))),
    };
    Ok(Command::Trigger(TriggerCommand {
        table: relation(table)?,
        name: trigname,
        action: TriggerAction::Create(create.into()),
    }))
}

fn transition_tables(clauses: Vec<pg::Node>) -> Parsed<[Option<String>; 2]> {
    let mut names = [None, None];
    for clause in clauses {
        let NodeEnum::TriggerTransition(pg::TriggerTransition {
            name,
            is_new,
            is_table,
        }) = node::open(clause)?
        else {
            return node::present(None);
        };
        refuse([(!is_table, "ROW variable naming in the REFERENCING clause")])?;
        if names[usize::from(is_new)].replace(name).is_some() {
            let message = "a transition table cannot be specified multiple times";
            return Err(SqlError::new(SqlState::INVALID_OBJECT_DEFINITION, message));
        }
    }
    Ok(names)
}

/// `path` has the table's name, and then the trigger's.
fn command(path: NodeEnum, action: TriggerAction) -> Parsed<Command> {
    let mut words = words(path)?;
    let name = node::present(words.pop())?;
    Ok(Command::Trigger(TriggerCommand {
        table: node::qualified_name(words)?,
        name,
        action,
    }))
}

pub fn drop(statement: pg::DropStmt) -> Parsed<Command> {
    // Nothing can depend on a trigger.
    let pg::DropStmt {
        mut objects,
        remove_type: _,
        behavior: _,
        missing_ok: if_exists,
        concurrent: _,
    } = statement;
    command(
        node::open(node::present(objects.pop())?)?,
        TriggerAction::Drop { if_exists },
    )
}

pub fn comment(statement: pg::CommentStmt) -> Parsed<Command> {
    let pg::CommentStmt {
        objtype: _,
        object,
        comment,
    } = statement;
    command(
        node::required(object)?,
        TriggerAction::Comment(node::non_empty(comment)),
    )
}

pub fn rename(statement: pg::RenameStmt) -> Parsed<Command> {
    Ok(Command::Trigger(TriggerCommand {
        table: relation(statement.relation)?,
        name: statement.subname,
        action: TriggerAction::Rename(statement.newname),
    }))
}

/// The action of `ALTER TABLE`, if it enables or disables triggers.
pub fn set_firing(subtype: pg::AlterTableType, name: &str) -> Option<Action> {
    use pg::AlterTableType::*;
    let named = Triggers::Named(name.to_owned());
    let (triggers, firing) = match subtype {
        AtEnableTrig => (named, Firing::Origin),
        AtEnableAlwaysTrig => (named, Firing::Always),
        AtEnableReplicaTrig => (named, Firing::Replica),
        AtDisableTrig => (named, Firing::Disabled),
        AtEnableTrigAll => (Triggers::All, Firing::Origin),
        AtEnableTrigUser => (Triggers::User, Firing::Origin),
        AtDisableTrigAll => (Triggers::All, Firing::Disabled),
        AtDisableTrigUser => (Triggers::User, Firing::Disabled),
        _ => return None,
    };
    Some(Action::SetFiring(triggers, firing))
}

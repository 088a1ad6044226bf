//! CREATE SEQUENCE, ALTER SEQUENCE, and their options, which identity columns share.

use std::mem::discriminant;

use catalog::Persistence;
use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::{SqlError, SqlState};

use super::{name, new_relation, redundant_options, relation, words};
use crate::ast::definition::{Action, Alter, Command, CreateSequence, Kind, SequenceOption};
use crate::parse::expression::type_name;
use crate::parse::{Parsed, node, syntax_error};

pub fn create(statement: pg::CreateSeqStmt) -> Parsed<Command> {
    let pg::CreateSeqStmt {
        sequence,
        options: given,
        owner_id: _,
        for_identity: _,
        if_not_exists,
    } = statement;
    let (name, persistence) = new_relation(sequence)?;
    Ok(Command::CreateSequence(CreateSequence {
        name,
        persistence,
        if_not_exists,
        options: options(given)?,
    }))
}

pub fn alter(statement: pg::AlterSeqStmt) -> Parsed<Command> {
    let pg::AlterSeqStmt {
        sequence,
        options: given,
        for_identity: _,
        missing_ok,
    } = statement;
    Ok(Command::Alter(Alter {
        kind: Kind::Sequence,
        name: relation(sequence)?,
        is_only: false,
        if_exists: missing_ok,
        actions: vec![Action::Sequence(options(given)?)],
    }))
}

pub fn options(nodes: Vec<pg::Node>) -> Parsed<Vec<SequenceOption>> {
    let mut options: Vec<SequenceOption> = Vec::new();
    for (name, value) in node::each(nodes, node::option)? {
        let option = option(&name, value)?;
        if (options.iter()).any(|it| discriminant(it) == discriminant(&option)) {
            return Err(redundant_options());
        }
        options.push(option);
    }
    Ok(options)
}

fn option(option: &str, value: Option<NodeEnum>) -> Parsed<SequenceOption> {
    Ok(match (option, value) {
        ("as", Some(NodeEnum::TypeName(name))) => SequenceOption::As(type_name(Some(name))?),
        ("increment", Some(value)) => SequenceOption::Increment(bigint(value)?),
        ("minvalue", value) => SequenceOption::Min(value.map(bigint).transpose()?),
        ("maxvalue", value) => SequenceOption::Max(value.map(bigint).transpose()?),
        ("start", Some(value)) => SequenceOption::Start(bigint(value)?),
        ("restart", value) => SequenceOption::Restart(value.map(bigint).transpose()?),
        ("cache", Some(value)) => SequenceOption::Cache(bigint(value)?),
        ("cycle", Some(value)) => SequenceOption::Cycle(node::constant_text(value)? == "true"),
        ("sequence_name", Some(value)) => SequenceOption::Name(name(value)?),
        ("logged", _) => SequenceOption::Persistence(Persistence::Permanent),
        ("unlogged", _) => SequenceOption::Persistence(Persistence::Unlogged),
        ("owned_by", Some(value)) => {
            let mut words = words(value)?;
            let column = node::present(words.pop())?;
            SequenceOption::OwnedBy(match (words.is_empty(), &*column) {
                (true, "none") => None,
                (true, _) => return Err(syntax_error("invalid OWNED BY option")),
                (false, _) => Some((node::qualified_name(words)?, column)),
            })
        }
        _ => return Err(syntax_error(format!("invalid sequence option {option}"))),
    })
}

fn bigint(node: NodeEnum) -> Parsed<i64> {
    let text = node::constant_text(node)?;
    text.parse().map_err(|_| {
        let state = match text.contains(['.', 'e', 'E']) {
            true => SqlState::INVALID_TEXT_REPRESENTATION,
            false => SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
        };
        SqlError::new(state, format!("\"{text}\" is not a value of type bigint"))
    })
}

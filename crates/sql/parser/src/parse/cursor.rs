//! DECLARE, FETCH, MOVE and CLOSE.

use std::num::NonZeroU64;

use pg_query::NodeEnum;
use pg_query::protobuf as pg;
use types::SqlError;

use super::{Parsed, node, select};
use crate::ast::{CursorStatement, Declare, Motion};

/// The grammar's bits for the options that we lack, and what to do instead. Every cursor is
/// insensitive and does not scroll, so the other options ask for nothing.
const MISSING_OPTIONS: [(i32, &str, &str); 2] = [
    (
        0x01,
        "a BINARY cursor",
        "Ask for binary results when binding the FETCH.",
    ),
    (
        0x02,
        "a SCROLL cursor",
        "Cursors move only forward. Leave out SCROLL.",
    ),
];
const HOLD: i32 = 0x20;

pub fn declare(statement: pg::DeclareCursorStmt) -> Parsed<Declare> {
    let pg::DeclareCursorStmt {
        portalname,
        options,
        query,
    } = statement;
    if let Some((_, feature, hint)) = MISSING_OPTIONS.iter().find(|(bit, ..)| options & bit != 0) {
        return Err(SqlError::unsupported(feature).with_hint(*hint));
    }
    match node::required(query)? {
        NodeEnum::SelectStmt(select) => Ok(Declare {
            name: portalname,
            query: Box::new(select::query(*select)?),
            is_held: options & HOLD != 0,
        }),
        other => Err(node::unsupported(&other)),
    }
}

pub fn fetch(statement: pg::FetchStmt) -> Parsed<CursorStatement> {
    use pg::FetchDirection as Direction;
    let direction = statement.direction();
    let pg::FetchStmt {
        direction: _,
        how_many,
        portalname,
        ismove,
    } = statement;
    let motion = match (direction, u64::try_from(how_many)) {
        (Direction::FetchForward, Ok(count)) => Motion::Forward(count),
        (Direction::FetchRelative, Ok(distance)) => {
            NonZeroU64::new(distance).map_or(Motion::Forward(0), Motion::Relative)
        }
        (Direction::FetchAbsolute, Ok(row)) => Motion::Absolute(row),
        _ => return Err(Motion::refusal()),
    };
    Ok(match ismove {
        true => CursorStatement::Move(portalname, motion),
        false => CursorStatement::Fetch(portalname, motion),
    })
}

pub fn close(pg::ClosePortalStmt { portalname }: pg::ClosePortalStmt) -> CursorStatement {
    node::non_empty(portalname).map_or(CursorStatement::CloseAll, CursorStatement::Close)
}

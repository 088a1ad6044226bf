//! OVER and WINDOW.

use pg_query::NodeEnum;
use pg_query::protobuf as pg;

use super::expression::{expression, optional};
use super::select::order_by;
use super::{Parsed, node};
use crate::ast::{Frame, FrameEdge, FrameExclusion, FrameUnit, Over, Window};

// The grammar gives a frame as bits. Each bit for the end is one above that for the start.
const WRITTEN: i32 = 0x1;
const ROWS: i32 = 0x4;
const GROUPS: i32 = 0x8;
const START_CURRENT_ROW: i32 = 0x200;
const START_PRECEDING: i32 = 0x800;
const START_FOLLOWING: i32 = 0x2000;
const EXCLUDE_CURRENT_ROW: i32 = 0x8000;
const EXCLUDE_GROUP: i32 = 0x1_0000;
const EXCLUDE_TIES: i32 = 0x2_0000;

pub fn over(definition: pg::WindowDef) -> Parsed<Box<Over>> {
    let (name, window) = window(definition)?;
    Ok(Box::new(match node::non_empty(name) {
        Some(name) => Over::Named(name),
        None => Over::Window(Box::new(window)),
    }))
}

pub fn named(node: NodeEnum) -> Parsed<(String, Window)> {
    match node {
        NodeEnum::WindowDef(definition) => window(*definition),
        other => Err(node::unsupported(&other)),
    }
}

fn window(definition: pg::WindowDef) -> Parsed<(String, Window)> {
    let pg::WindowDef {
        name,
        refname,
        partition_clause,
        order_clause,
        frame_options: bits,
        start_offset,
        end_offset,
        location: _,
    } = definition;
    let frame = Frame {
        unit: match bits & (ROWS | GROUPS) {
            ROWS => FrameUnit::Rows,
            GROUPS => FrameUnit::Groups,
            _ => FrameUnit::Range,
        },
        start: edge(bits, start_offset)?,
        end: edge(bits >> 1, end_offset)?,
        exclusion: match bits & (EXCLUDE_CURRENT_ROW | EXCLUDE_GROUP | EXCLUDE_TIES) {
            EXCLUDE_CURRENT_ROW => FrameExclusion::CurrentRow,
            EXCLUDE_GROUP => FrameExclusion::Group,
            EXCLUDE_TIES => FrameExclusion::Ties,
            _ => FrameExclusion::NoOthers,
        },
    };
    let window = Window {
        base: node::non_empty(refname),
        partition_by: node::each(partition_clause, expression)?,
        order_by: node::each(order_clause, order_by)?,
        frame: (bits & WRITTEN != 0).then_some(frame),
    };
    Ok((name, window))
}

fn edge(bits: i32, offset: Option<Box<pg::Node>>) -> Parsed<FrameEdge> {
    let kind = bits & (START_CURRENT_ROW | START_PRECEDING | START_FOLLOWING);
    Ok(match kind {
        START_CURRENT_ROW => FrameEdge::CurrentRow,
        START_PRECEDING => FrameEdge::Preceding(node::present(optional(offset)?)?),
        START_FOLLOWING => FrameEdge::Following(node::present(optional(offset)?)?),
        _ => FrameEdge::Unbounded,
    })
}

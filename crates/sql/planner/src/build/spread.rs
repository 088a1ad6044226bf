//! Work on many rows, done side by side: at the shards, or on the coordinator's other threads.
//!
//! A [`Read`] and a [`Shuffle`] each run a selection, which is *open* until it groups or limits its rows. Filters,
//! projections, joins and partial groups are added to an open one, so that only their result comes to the
//! statement's own thread. A join goes in one of two ways:
//!
//! - *Broadcast.* One side is small. All of it goes to wherever the other's rows are.
//! - *Shuffle.* Both are packed into parts by the hash of their keys, and each pair of parts is joined by itself.

use std::sync::Arc;

use types::packed::Packing;
use types::{Expr, Join, Output, Selection};

use super::{Built, Estimate};
use crate::expr::{Id, Ids, all_of, columns_of, place, substitute};
use crate::{Binding, JoinKind, Node, Operator, Packed, Planner, Read, Shuffle, Side};

/// Of bringing a row to the statement's thread.
pub const DELIVERY_COST: f64 = 0.5;
/// Of one step for one row, where many threads share the rows.
pub const SPREAD_ROW_COST: f64 = 0.04;
/// Of packing a row, passing it through the coordinator and reading it again.
const SHUFFLE_ROW_COST: f64 = 0.1;
const SHUFFLE_COST: f64 = 800.0;
/// Of packing a row on the statement's thread.
const PACK_COST: f64 = 0.2;
/// Of putting a row in a table for broadcast, and of sending it with one request.
const BROADCAST_ROW_COST: f64 = 0.1;
const RESEND_ROW_COST: f64 = 0.03;
const MAX_BROADCAST_BYTES: f64 = (4 << 20) as f64;
/// A page ends when it has given about this many rows.
const PAGE_ROWS: f64 = 16_000.0;
const ROWS_IN_A_PART: f64 = 16_000.0;
/// More than any row has.
const JOINED_COLUMNS_APART: usize = 1 << 24;
const MIN_PARTS: f64 = 16.0;
const MAX_PARTS: f64 = 256.0;

/// Where rows are made, and so where more could be done with them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    /// On the statement's own thread.
    Here,
    Shards,
    Threads,
}

#[derive(Clone, Copy)]
pub(super) enum Route {
    Broadcast,
    Shuffle,
}

/// A copy of an open selection, being added to.
pub(super) struct Open {
    input: Built,
    pub selection: Selection,
    /// What it gives for each of its input's columns.
    pub columns: Vec<Expr>,
    hoisted: Vec<Binding>,
    sides: Vec<Side>,
}

impl Estimate {
    /// For a reader that takes the rows where they are.
    pub(super) fn in_place(self) -> Self {
        match self.place {
            Place::Here => self,
            Place::Shards | Place::Threads => Self {
                cost: self.costing(-DELIVERY_COST).cost.max(self.startup),
                ..self
            },
        }
    }

    fn cost_packed(self) -> f64 {
        match self.place {
            Place::Here => self.costing(PACK_COST).cost,
            Place::Shards | Place::Threads => self.in_place().cost,
        }
    }

    /// Of so many rows that are made by shuffling these `inputs`.
    pub(super) fn shuffled(inputs: &[Self], rows: f64) -> Self {
        let cost: f64 = inputs
            .iter()
            .map(|it| it.cost_packed() + it.rows * SHUFFLE_ROW_COST)
            .sum();
        let (waits, place) = (inputs.iter().map(|it| it.waits).sum(), Place::Threads);
        Self {
            rows,
            waits,
            place,
            ..Self::of(0.0)
        }
        .delayed(SHUFFLE_COST + cost)
        .costing(SPREAD_ROW_COST + DELIVERY_COST)
    }
}

impl Planner {
    pub(super) fn place_of(&self, node: &Node) -> Place {
        let is_open = |it: &Selection| {
            it.packing.is_none() && matches!(it.output, Output::Rows { limit: None, .. })
        };
        let is_one_span = |read: &Read| match &read.access.ways[..] {
            [way] => !read.access.is_whole(way) && way.fixed.iter().all(|it| it.count() == Some(1)),
            _ => false,
        };
        match &node.operator {
            _ if !self.may_spread || node.has_effects => Place::Here,
            Operator::Read(it)
                if is_open(&it.selection) && it.direction.is_none() && is_one_span(it) =>
            {
                Place::Shards
            }
            Operator::Shuffle(it) if is_open(&it.selection) => Place::Threads,
            _ => Place::Here,
        }
    }

    pub(super) fn open(&self, input: &Built) -> Option<Open> {
        let (selection, hoisted, sides) = match &input.node.operator {
            _ if self.place_of(&input.node) == Place::Here => return None,
            Operator::Read(it) => (&it.selection, &it.hoisted, &it.sides),
            Operator::Shuffle(it) => (&it.selection, &it.hoisted, &it.sides),
            _ => return None,
        };
        let Output::Rows { columns, .. } = &selection.output else {
            return None;
        };
        Some(Open {
            input: input.clone(),
            selection: Selection::clone(selection),
            columns: columns.clone(),
            hoisted: hoisted.clone(),
            sides: sides.clone(),
        })
    }

    /// Says an expression in the terms of an open selection, if that could evaluate it.
    pub(super) fn within(&mut self, open: &mut Open, expr: &Expr) -> Option<Expr> {
        let mut expr = expr.clone();
        self.hoist_safely(&mut expr, &mut open.hoisted);
        substitute(&place(&expr, &open.input.layout), |at| open.columns.get(at))
            .filter(Expr::is_pure)
    }

    /// The node that runs what has been added, and gives this output.
    pub(super) fn close(
        &self,
        open: Open,
        output: Output,
        layout: Vec<Id>,
        estimate: Estimate,
    ) -> Built {
        let Open {
            input,
            selection,
            hoisted,
            sides,
            ..
        } = open;
        let width = selection
            .packing
            .as_ref()
            .map_or(layout.len(), |_| usize::MAX);
        let selection = Arc::new(Selection {
            output,
            ..selection
        });
        let operator = match &input.node.operator {
            Operator::Read(it) => Operator::from(Read {
                hoisted,
                selection,
                sides,
                width,
                ..Read::clone(it)
            }),
            Operator::Shuffle(it) => Operator::from(Shuffle {
                hoisted,
                selection,
                sides,
                width,
                ..Shuffle::clone(it)
            }),
            _ => unreachable!("no other is open"),
        };
        self.built(operator, layout, estimate)
    }

    /// The cheapest way to join two sides away from the statement's thread. Each has its bytes for a row.
    pub(super) fn route(
        &self,
        [left, right]: [(Estimate, f64); 2],
        has_key: bool,
        [pairs, rows]: [f64; 2],
    ) -> Option<(Route, Estimate)> {
        let bytes = |(it, each): (Estimate, f64)| it.rows * each;
        let room = self.facts.circumstances()?.memory_bytes as f64 / 16.0;
        let may_broadcast =
            left.0.place != Place::Here && bytes(right) <= MAX_BROADCAST_BYTES.min(room);
        let may_shuffle = has_key && self.may_shuffle(bytes(left) + bytes(right));
        let (left, right) = (left.0, right.0);
        let requests = match left.place {
            Place::Shards => self.shards() + rows / PAGE_ROWS,
            Place::Here | Place::Threads => 0.0,
        };
        let sending =
            right.cost_packed() + right.rows * (BROADCAST_ROW_COST + requests * RESEND_ROW_COST);
        let probed = left.in_place().costing(SPREAD_ROW_COST).delayed(sending);
        let broadcast = Estimate {
            rows,
            waits: left.waits + right.waits,
            ..probed
        }
        .costing(SPREAD_ROW_COST + DELIVERY_COST);
        let routes = [
            may_broadcast.then_some((Route::Broadcast, broadcast)),
            may_shuffle.then(|| (Route::Shuffle, Estimate::shuffled(&[left, right], rows))),
        ];
        let (route, estimate) = routes
            .into_iter()
            .flatten()
            .min_by(|a, b| a.1.cost.total_cmp(&b.1.cost))?;
        Some((
            route,
            Estimate {
                cost: estimate.cost + SPREAD_ROW_COST * (pairs - rows).max(0.0),
                ..estimate
            },
        ))
    }

    /// A shuffle holds all of its input, so there must be room for the estimate to be wrong.
    pub(super) fn may_shuffle(&self, bytes: f64) -> bool {
        self.may_spread
            && self
                .facts
                .circumstances()
                .is_some_and(|it| bytes <= it.memory_bytes as f64 / 2.0)
    }

    /// About how much a row with these columns takes when it is packed.
    pub(super) fn packed_bytes(&self, columns: impl IntoIterator<Item = Id>) -> f64 {
        5.0 + columns
            .into_iter()
            .map(|it| self.facts.bytes_of(it))
            .sum::<f64>()
    }

    /// `keys` pairs what must be equal on the left and on the right. `None` if only the statement's thread can do it.
    pub(super) fn join_by(
        &mut self,
        (route, kind): (Route, JoinKind),
        [left, right]: &[Built; 2],
        (keys, rest): (&[[Expr; 2]], &[Expr]),
        kept: &Ids,
    ) -> Option<Built> {
        (!left.node.has_effects
            && !right.node.has_effects
            && keys.iter().flatten().all(Expr::is_pure))
        .then_some(())?;
        let wanted = kept | &columns_of(rest);
        let parts = match route {
            Route::Broadcast => 1,
            Route::Shuffle => parts_for(left.estimate.rows + right.estimate.rows),
        };
        let right = self.keyed(right, keys.iter().map(|it| &it[1]), &wanted);
        let (mut open, key) = self.left_side(route, left, keys, &wanted, parts)?;
        let first_column =
            open.selection.joins.last().map_or(0, |it| it.first_column) + JOINED_COLUMNS_APART;
        open.input.layout.extend(&right.layout);
        open.columns
            .extend((first_column..).map(Expr::Column).take(right.layout.len()));
        let condition = all_of(
            rest.iter()
                .map(|it| self.within(&mut open, it))
                .collect::<Option<_>>()?,
        );
        let side = Side {
            rows: self.packed(&right, keys.len(), parts),
            join: open.selection.joins.len(),
        };
        open.selection.joins.push(Join {
            kind,
            slot: self.new_slot(None),
            key,
            first_column,
            condition,
            after: None,
        });
        match (route, &mut open.input.node.operator) {
            (Route::Shuffle, Operator::Shuffle(it)) => {
                std::rc::Rc::make_mut(it).partner = Some(side)
            }
            _ => open.sides.push(side),
        }
        let passed = open
            .input
            .layout
            .iter()
            .copied()
            .zip(open.columns.clone())
            .filter(|it| kept.contains(&it.0));
        let (layout, columns) = passed.unzip();
        Some(self.close(open, all_rows(columns), layout, left.estimate))
    }

    /// The selection to which a join is added, and its key in that one's terms.
    fn left_side(
        &mut self,
        route: Route,
        left: &Built,
        keys: &[[Expr; 2]],
        wanted: &Ids,
        parts: u16,
    ) -> Option<(Open, Vec<Expr>)> {
        let (open, key) = match route {
            Route::Broadcast => {
                let mut open = self.open(left)?;
                let key = keys
                    .iter()
                    .map(|it| self.within(&mut open, &it[0]))
                    .collect::<Option<_>>()?;
                (open, key)
            }
            Route::Shuffle => {
                let left = self.keyed(left, keys.iter().map(|it| &it[0]), wanted);
                let shuffled = self.shuffle(&left, (keys.len(), parts), None, left.layout.clone());
                (
                    self.open(&shuffled)?,
                    (0..keys.len()).map(Expr::Column).collect(),
                )
            }
        };
        Some((open, key))
    }

    /// Its rows start with the `keys`, and have those of its columns that are `wanted`.
    pub(super) fn keyed<'e>(
        &mut self,
        input: &Built,
        keys: impl Iterator<Item = &'e Expr>,
        wanted: &Ids,
    ) -> Built {
        let mut outputs = Vec::<(Id, Expr)>::new();
        for key in keys {
            let id = match key {
                Expr::Column(id) if outputs.iter().all(|it| it.0 != *id) => *id,
                _ => self.new_column(),
            };
            outputs.push((id, key.clone()));
        }
        for &id in input.layout.iter().filter(|id| wanted.contains(id)) {
            if outputs.iter().all(|it| it.0 != id) {
                outputs.push((id, Expr::Column(id)));
            }
        }
        self.project(input.clone(), outputs)
    }

    /// Deals rows by their first `keys` columns. It gives them as they are, or else their groups.
    pub(super) fn shuffle(
        &mut self,
        input: &Built,
        (keys, parts): (usize, u16),
        grouping: Option<Output>,
        layout: Vec<Id>,
    ) -> Built {
        let shuffle = Shuffle {
            input: self.packed(input, keys, parts),
            partner: None,
            window: None,
            keys,
            grouping: grouping.map(|it| Selection::of(it).into()),
            hoisted: Vec::new(),
            selection: Selection::of(all_rows((0..layout.len()).map(Expr::Column).collect()))
                .into(),
            sides: Vec::new(),
            width: layout.len(),
        };
        self.built(shuffle, layout, input.estimate)
    }

    fn packed(&self, input: &Built, keys: usize, parts: u16) -> Packed {
        let packing = Some(Packing {
            key: (0..keys).collect(),
            parts,
        });
        let (node, packer) = match self.open(input) {
            Some(mut open) => {
                open.selection.packing = packing;
                let output = all_rows(open.columns.clone());
                (
                    self.close(
                        open,
                        output,
                        input.layout.clone(),
                        input.estimate.in_place(),
                    )
                    .node,
                    None,
                )
            }
            None => {
                let whole = Selection::of(all_rows(
                    (0..input.layout.len()).map(Expr::Column).collect(),
                ));
                (
                    input.node.clone(),
                    Some(Selection { packing, ..whole }.into()),
                )
            }
        };
        Packed {
            node,
            parts: parts.into(),
            packer,
        }
    }
}

pub(super) fn parts_for(rows: f64) -> u16 {
    (rows / ROWS_IN_A_PART).clamp(MIN_PARTS, MAX_PARTS) as u16
}

pub(super) fn all_rows(columns: Vec<Expr>) -> Output {
    Output::Rows {
        columns,
        order: Vec::new(),
        limit: None,
    }
}

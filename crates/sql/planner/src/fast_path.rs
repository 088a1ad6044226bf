//! Says what a statement costs a transaction that is sent whole, and why if it keeps that from being blind.

use types::{Echo, Expr, Operation, Service};

use crate::blind::{is_blind, is_blind_statement};
use crate::{CommonBody, Given, Keys, Method, PlanContext, Root, Write};

/// One to prepare at the shards, and one to decide at the oracle.
const COMMIT_ROUND_TRIPS: usize = 2;

pub struct FastPath {
    /// Why the statement cannot take it, in words that follow "because".
    pub obstacle: Option<&'static str>,
    draws: bool,
}

impl FastPath {
    /// `None` unless the statement itself writes.
    pub fn of(root: &Root, plan_context: &PlanContext) -> Option<Self> {
        let common = plan_context.common_tables.iter().map(|table| &table.body);
        let mut writes = Vec::from_iter(common.filter_map(|body| match body {
            CommonBody::Write(write) => Some(&**write),
            CommonBody::Query(_) => None,
        }));
        if let Root::Write(write) = root {
            writes.push(write);
        }
        writes.first()?;
        let calls = |service| {
            let is_call = |it| it == Operation::Service(service);
            (writes.iter().flat_map(|it| exprs_of(it))).any(|it| it.contains(&is_call))
        };
        let obstacle = if is_blind_statement(root, plan_context) {
            (calls(Service::ClockTime) || calls(Service::StatementTime))
                .then_some("it reads the clock")
        } else if plan_context.reentry.happens {
            Some("it calls a function or fires a trigger")
        } else {
            let culprit = writes.iter().find(|it| !is_blind(it, writes.len()));
            Some(culprit.map_or("it reads a table", |it| obstacle_in(it)))
        };
        let draws = calls(Service::NextValue);
        Some(Self { obstacle, draws })
    }

    /// The least that a transaction with this statement takes between its coordinator and other nodes.
    /// `own` are those of the statement's reads and writes, if it is run in the ordinary way.
    pub fn round_trips(&self, own: usize) -> usize {
        let draws = usize::from(self.draws);
        match self.obstacle {
            None => draws + COMMIT_ROUND_TRIPS,
            // It takes a snapshot, and after a draw it checks the sequence's definition.
            Some(_) => 1 + own + 2 * draws + COMMIT_ROUND_TRIPS,
        }
    }
}

fn obstacle_in(write: &Write) -> &'static str {
    match &write.method {
        Method::Insert(_) if write.target.looks_up_parents() => {
            "it has a foreign key to something other than a primary key"
        }
        Method::Insert(_) => "it inserts the rows of a query",
        Method::Mutate(it) if matches!(it.keys, Keys::Found(_)) => {
            "it does not name its rows by primary key"
        }
        Method::Mutate(it) if it.mutation.echo == Echo::Before => {
            "it changes what an index or a foreign key depends on"
        }
        Method::Mutate(_) => "it returns an expression that may fail",
        Method::Rewrite(_) | Method::Merge(..) => "it must read its rows before it can change them",
    }
}

/// Those that the coordinator evaluates for it, apart from any query's.
fn exprs_of(write: &Write) -> Vec<&Expr> {
    let mut exprs = Vec::from_iter(write.returning.iter().flat_map(|it| &**it));
    match &write.method {
        Method::Insert(insert) => {
            if let Given::Listed(rows) = &insert.given {
                exprs.extend(rows.iter().flatten());
            }
            exprs.extend(insert.completion.iter().flatten());
            let resolutions = insert.upsert.iter().flat_map(|it| &it.resolution);
            exprs.extend(resolutions.flat_map(|it| &it.values));
        }
        Method::Mutate(mutate) => exprs.extend(mutate.hoisted.iter().map(|it| &it.1)),
        Method::Rewrite(_) | Method::Merge(..) => {}
    }
    exprs
}

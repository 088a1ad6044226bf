//! Says which of a transaction's routes a statement is fit for, as far as its plan shows, and why not.
//!
//! The engine's `route` makes the choice, from this and from how the statement arrives.

use types::{Echo, Expr, Operation, Service};

use crate::blind::is_blind;
use crate::{CommonBody, Early, Given, Keys, Method, Plan, Root, Write};

/// One to prepare at the shards, and one to decide at the oracle.
const COMMIT_ROUND_TRIPS: usize = 2;
const CALLS_A_ROUTINE: Obstacle = "it calls a function or fires a trigger";
/// That time may be meant to follow a lock, and a write set takes none until its commit.
pub const READS_THE_CLOCK: Obstacle = "it reads the clock";

/// What keeps a statement off a route, in words that follow "because".
pub type Obstacle = &'static str;

/// The second obstacle matters only if the first is absent.
#[derive(Clone, Copy, Default)]
pub struct Fitness {
    /// Why its changes cannot be gathered in a write set, and sent with the commit.
    pub against_write_set: Option<Obstacle>,
    /// Why it takes the executor to gather them.
    pub against_template: Option<Obstacle>,
    /// Whether its plan is [`Early::Reads`].
    pub reads_one_row: bool,
    /// Whether its plan is [`Early::Locks`].
    pub only_locks_named_rows: bool,
    pub calls_routines: bool,
    /// Whether it writes by itself, and not only through its routines.
    pub writes: bool,
    /// Whether those writes take numbers from a sequence.
    draws: bool,
}

impl Fitness {
    pub(crate) fn of(plan: &Plan) -> Self {
        let common = plan
            .plan_context
            .common_tables
            .iter()
            .map(|table| &table.body);
        let mut writes = Vec::from_iter(common.filter_map(|body| match body {
            CommonBody::Write(write) => Some(&**write),
            CommonBody::Query(_) => None,
        }));
        if let Root::Write(write) = &plan.root {
            writes.push(write);
        }
        let exprs = Vec::from_iter(writes.iter().flat_map(|it| exprs_of(it)));
        let calls = |service| {
            let is_call = |it| it == Operation::Service(service);
            exprs.iter().any(|it| it.contains(&is_call))
        };
        let calls_routines = plan.plan_context.reentry.happens;
        let against_write_set = match plan.root {
            _ if plan.is_blind => (calls(Service::ClockTime) || calls(Service::StatementTime))
                .then_some(READS_THE_CLOCK),
            Root::Query(_) if writes.is_empty() => {
                Some("it is a query, whose rows need a snapshot")
            }
            Root::Query(_) | Root::Write(_) if calls_routines => Some(CALLS_A_ROUTINE),
            Root::Query(_) | Root::Write(_) => {
                let culprit = writes.iter().find(|it| !is_blind(it, writes.len()));
                Some(culprit.map_or("it reads a table", |it| obstacle_in(it)))
            }
            _ => Some("it is not an INSERT, an UPDATE or a DELETE"),
        };
        let against_template = match plan.template {
            Some(_) => None,
            None if plan.templated_call().is_some() => None,
            None if calls_routines || plan.written.iter().any(|it| it.computes_by_routines()) => {
                Some(CALLS_A_ROUTINE)
            }
            None => Some("it has many rows, or values that its parameters do not give"),
        };
        Self {
            against_write_set,
            against_template,
            reads_one_row: matches!(plan.early, Early::Reads(_)),
            only_locks_named_rows: matches!(plan.early, Early::Locks),
            calls_routines,
            writes: !writes.is_empty(),
            draws: calls(Service::NextValue),
        }
    }

    /// The least that a transaction with this statement takes between its coordinator and other nodes.
    /// `own` are those of the statement's reads and writes, if it is run in the ordinary way.
    pub fn round_trips(&self, is_on_fast_path: bool, own: usize) -> usize {
        let draws = usize::from(self.draws);
        match is_on_fast_path {
            true => draws + COMMIT_ROUND_TRIPS,
            // It takes a snapshot, and after a draw it checks the sequence's definition.
            false => 1 + own + 2 * draws + COMMIT_ROUND_TRIPS,
        }
    }
}

fn obstacle_in(write: &Write) -> Obstacle {
    match &write.method {
        _ if write.target.table.is_facade() => "its view has a trigger or a rule",
        _ if write.target.table.schema.is_temporary() => "its table is temporary",
        Method::Insert(_) if write.looks_up_parents() => {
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
pub(crate) fn exprs_of(write: &Write) -> Vec<&Expr> {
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
        Method::Mutate(_) | Method::Rewrite(_) | Method::Merge(..) => {}
    }
    let hoisted = write
        .blind_mutation()
        .into_iter()
        .flat_map(|it| &it.hoisted);
    exprs.extend(hoisted.map(|(_, expr)| expr));
    exprs
}

//! Tells which writes can be run for many sets of parameters at once, sharing their round trips.
//!
//! The engine's `execute::batch` does that. It sees every key that such a statement touches, since the
//! statement reads no row but by changing or locking it.

use types::{Echo, Expr, Operation, Service};

use crate::fitness::exprs_of;
use crate::{Given, Insert, Keys, Method, Plan, Root, Write};

/// A write that may be run in a batch.
#[derive(Clone, Copy)]
pub struct Batchable {
    /// True if each run is one change to each of its rows, which depends on nothing but that row. A
    /// shard makes those in order, so two runs may then name the same row.
    pub may_share_rows: bool,
    pub draws_numbers: bool,
}

impl Batchable {
    pub(crate) fn of(plan: &Plan) -> Option<Self> {
        let (Root::Write(write), context) = (&plan.root, &plan.plan_context) else {
            return None;
        };
        let may_share_rows = match &write.method {
            Method::Insert(Insert {
                given: Given::Listed(_),
                ..
            }) => false,
            Method::Mutate(mutate) if matches!(mutate.keys, Keys::Named(_)) => {
                let has_sequel = mutate.mutation.echo == Echo::Before;
                // The children of a row are seen to only when its statement ends.
                if has_sequel
                    && mutate.mutation.action == types::Action::Delete
                    && write.target.is_referenced()
                {
                    return None;
                }
                !has_sequel && mutate.mutation.filter.is_none()
            }
            _ => return None,
        };
        let suits = context.subqueries.is_empty()
            && context.common_tables.is_empty()
            && !context.reentry.happens
            && !context.goes_row_by_row
            && !plan.written.iter().any(|it| it.computes_by_routines())
            && !write.looks_up_parents()
            // A change feed shows rows in the order of their statements.
            && !write.stores().any(|it| it.is_logged)
            && !write.target.table.is_facade()
            && evaluated_by(write).all(is_timeless);
        let draws = |it: &Expr| it.contains(&|it| it == Operation::Service(Service::NextValue));
        suits.then(|| Self {
            may_share_rows,
            draws_numbers: evaluated_by(write).any(draws),
        })
    }
}

fn evaluated_by(write: &Write) -> impl Iterator<Item = &Expr> {
    let upsert = match &write.method {
        Method::Insert(insert) => insert.upsert.as_deref(),
        _ => None,
    };
    let resolution = upsert.and_then(|it| it.resolution.as_ref());
    let filters = resolution
        .into_iter()
        .flat_map(|it| it.filter.iter().chain(it.view.iter().map(|it| &it.1)));
    exprs_of(write).into_iter().chain(filters)
}

/// Whether it makes no difference to `expr` if it is evaluated a little before or after its turn.
/// The batch itself keeps the numbers of a sequence in order.
fn is_timeless(expr: &Expr) -> bool {
    use Service::{
        Database, NextValue, Now, Random, RandomUuid, RowKey, SessionUser, TimeZone, TransactionId,
        User, Variable,
    };
    !expr.contains(&|operation| match operation {
        Operation::Service(
            Database | NextValue | Now | Random | RandomUuid | RowKey | SessionUser | TimeZone
            | TransactionId | User | Variable,
        ) => false,
        Operation::Service(_) => true,
        _ => false,
    })
}

//! The order of the actions of foreign keys, and which of them run as one statement.
//!
//! PostgreSQL runs one statement for each parent. That shows only in the triggers of a table which a
//! cascade comes to at more than one level, so only then is its order followed.

use std::collections::VecDeque;

use base::{HashMap, HashSet};
use catalog::{Oid, ReferentialAction, Table, TriggerLevel, TriggerTiming};
use planner::Departure;

use crate::execute::Context;
use crate::execute::trigger::TriggerQueue;

#[derive(Clone, Copy)]
pub(super) enum ActionOrder {
    ByForeignKey,
    /// By [their places](TriggerQueue) among the statement's triggers.
    ByPlace,
}

impl Context<'_> {
    /// For all that follows from the departures which the statement has left.
    pub(super) fn action_order(&self) -> ActionOrder {
        let acts = |it| {
            !matches!(
                it,
                ReferentialAction::NoAction | ReferentialAction::Restrict
            )
        };
        let (queue, triggers) = (
            self.run.after_statement.borrow(),
            self.run.triggers.borrow(),
        );
        let acting = queue.departures.iter().filter(|it| acts(it.action()));
        let mut ahead = VecDeque::from_iter(acting.map(|it| (&it.link.reference.child, 1)));
        let mut levels = HashMap::<Oid, Vec<usize>>::default();
        while let Some((table, level)) = ahead.pop_front() {
            let seen = levels.entry(table.oid).or_default();
            if seen.contains(&level) || seen.len() == 2 {
                continue;
            }
            seen.push(level);
            if (seen.len() == 2 || triggers.has_begun(table.oid)) && sees_statements(table) {
                return ActionOrder::ByPlace;
            }
            let catalog = &self.run.catalog;
            let children = (catalog.with_descendants(table))
                .flat_map(|it| catalog.referrers_of_rows(it))
                .filter(|(child, constraint, _)| !child.inherits(constraint.oid))
                .filter(|(_, _, key)| acts(key.on_delete) || acts(key.on_update));
            ahead.extend(children.map(|(child, ..)| (child, level + 1)));
        }
        ActionOrder::ByForeignKey
    }
}

impl ActionOrder {
    /// Each batch is of one foreign key and one kind of change. Those that only restrict come first.
    pub(super) fn batches<'d>(
        self,
        departures: &'d mut [Departure],
        triggers: &TriggerQueue,
    ) -> Vec<&'d [Departure]> {
        departures.sort_by_key(kind);
        if let Self::ByForeignKey = self {
            return departures.chunk_by(|a, b| kind(a) == kind(b)).collect();
        }
        for alike in departures.chunk_by_mut(|a, b| kind(a) == kind(b)) {
            if alike[0].action() == ReferentialAction::Restrict || is_chain(alike) {
                let first = alike[0].place;
                alike
                    .iter_mut()
                    .for_each(|it| it.place = first.filter(|_| kind(it).0));
            }
        }
        departures.sort_by_key(|it| it.place);
        let are_apart = |a: &Departure, b: &Departure| {
            (a.place.zip(b.place)).is_some_and(|(a, b)| triggers.has_boundary_in(a..b))
        };
        (departures.chunk_by(|a, b| kind(a) == kind(b) && !are_apart(a, b))).collect()
    }
}

fn kind(departure: &Departure) -> (bool, Oid, bool) {
    let acts = departure.action() != ReferentialAction::Restrict;
    (
        acts,
        departure.link.reference.oid,
        departure.successor.is_some(),
    )
}

/// Whether one parent has taken the key that another has left, so that their children must move at once.
pub(super) fn is_chain(alike: &[Departure]) -> bool {
    let taken = HashSet::from_iter(alike.iter().flat_map(|it| &it.successor));
    alike.iter().any(|it| taken.contains(&it.link.values))
}

/// Whether its triggers can tell how its rows are divided among statements.
fn sees_statements(table: &Table) -> bool {
    table.triggers.iter().any(|it| {
        it.timing == TriggerTiming::After
            && (it.level == TriggerLevel::Statement || it.transition_tables != [None, None])
    })
}

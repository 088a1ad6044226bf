//! Row locks. A lock brings back its row, so below it only the row's key need be read.

use std::sync::Arc;

use binder::algebra::{self, LockStrength, LockWait};
use protocol::{Aim, IfHeld, Mode, RowFilter};
use types::{Expr, Output};

use super::estimate::KEY_COST;
use super::{Built, Demand, Need};
use crate::expr::{Id, Ids, all_of, place, place_of, reads_only};
use crate::tree;
use crate::{Lock, LockTarget, Operator, Planner, Read};

/// A table to lock, with the ids of its columns.
type Target = (algebra::LockTarget, Vec<Id>);

impl Planner {
    /// The conditions of a demand sink below the lock, so that no row is locked only to be dropped.
    pub(super) fn lock(&mut self, lock: &tree::Lock, mut demand: Demand) -> Built {
        for (target, columns) in &lock.targets {
            self.locked_scans.insert(columns[0]);
            self.plan_context.waits_for_rows |= target.wait != LockWait::SkipLocked;
            if self
                .plan_context
                .locked
                .iter()
                .all(|it| it.id != target.table.id)
            {
                self.plan_context.locked.push(target.table.clone());
                let partitions = Vec::from_iter(
                    self.catalog()
                        .descendants(target.table.oid)
                        .into_iter()
                        .cloned(),
                );
                self.plan_context.locked.extend(partitions);
            }
        }
        self.plan_context.takes_rows = true;
        let conditions = std::mem::take(&mut demand.conditions);
        let all_conditions = [&lock.conditions[..], &conditions].concat();
        let mut below = Demand {
            conditions,
            ..Demand::of_columns(demand.columns_read())
        };
        if demand.order.is_empty() {
            below.need = demand.need.loosened();
        }
        let built = match self.lock_by_key(lock, below.clone()) {
            Some(built) => built,
            None => self.lock_found(lock, &all_conditions, below),
        };
        self.meet(built, demand)
    }

    /// If the statement names the keys and reads nothing else, to lock is to read.
    fn lock_by_key(&mut self, lock: &tree::Lock, below: Demand) -> Option<Built> {
        let [(locked, _)] = &lock.targets[..] else {
            return None;
        };
        let input = self.build(&lock.input, below);
        let Operator::Read(read) = &input.node.operator else {
            return None;
        };
        let is_by_key = read.access.storage == locked.table.id
            && read.access.names_whole_keys()
            && matches!(read.selection.output, Output::Rows { limit: None, .. })
            && brings_row(locked);
        let read = is_by_key.then(|| Read {
            lock: Some(request(locked)),
            locks_for_write: locked.is_for_write,
            ..Read::clone(read)
        })?;
        Some(self.built(read, input.layout, input.estimate))
    }

    fn lock_found(&mut self, lock: &tree::Lock, conditions: &[Expr], mut below: Demand) -> Built {
        let catalog = self.catalog().clone();
        let key_of = |it: &Target| key_of(it, &catalog);
        let keys: Ids = lock.targets.iter().flat_map(key_of).collect();
        let bringing = lock.targets.iter().filter(|(target, _)| brings_row(target));
        let brought: Ids = bringing.flat_map(|(_, columns)| columns.clone()).collect();
        let (wanted, wants_all) = (below.columns.clone(), below.need == Need::All);
        below.columns = &(&wanted - &brought) | &keys;
        let input = self.build(&lock.input, below);
        let mut layout = input.layout.clone();
        layout.extend(wanted.iter().filter(|id| !input.layout.contains(id)));
        let placed = |target @ (locked, columns): &Target| {
            let (filter, is_whole) = row_filter(target, conditions);
            LockTarget {
                table: locked.table.clone(),
                router: catalog.router(&locked.table),
                lock: request(locked),
                is_for_write: locked.is_for_write,
                key: (key_of(target).iter().map(|&id| place_of(id, &layout))).collect(),
                fills: (layout.iter().enumerate())
                    .filter_map(|(at, id)| Some((at, columns.iter().position(|it| it == id)?)))
                    .collect(),
                filter,
                is_exhaustive: is_whole && wants_all && locked.wait != LockWait::SkipLocked,
            }
        };
        let operator = Lock {
            input: input.node,
            targets: lock.targets.iter().map(placed).collect(),
            width: layout.len(),
            is_ordered: lock.is_ordered,
            passed_over: 0.into(),
        };
        self.built(operator, layout, input.estimate.costing(KEY_COST))
    }
}

/// Those of `conditions` that a shard can judge by the target's row, and whether no others choose rows.
fn row_filter((target, columns): &Target, conditions: &[Expr]) -> (Option<Arc<RowFilter>>, bool) {
    let is_own = |it: &&Expr| it.is_pure() && reads_only(it, &|id| columns.contains(&id));
    let choosing = conditions.iter().filter(|it| it.reads_columns());
    let (own, others): (Vec<_>, Vec<_>) = choosing.partition(is_own);
    let filter = |condition| RowFilter {
        padding: target.table.padding.clone(),
        condition,
    };
    let own = all_of(own.into_iter().map(|it| place(it, columns)).collect());
    (own.map(|it| filter(it).into()), others.is_empty())
}

fn key_of((target, columns): &Target, catalog: &catalog::Catalog) -> Vec<Id> {
    if let Some(router) = catalog.router(&target.table) {
        return router
            .locating
            .iter()
            .map(|&position| columns[position])
            .collect();
    }
    Vec::from_iter(target.table.key.iter().map(|&position| columns[position]))
}

/// The weakest lock lets its row go on changing, and so brings none.
fn brings_row(target: &algebra::LockTarget) -> bool {
    target.strength != LockStrength::KeyShare
}

fn request(target: &algebra::LockTarget) -> protocol::Lock {
    protocol::Lock {
        mode: match target.strength {
            LockStrength::KeyShare => Mode::KeyShare,
            LockStrength::Share => Mode::Share,
            LockStrength::NoKeyUpdate => Mode::NoKeyUpdate,
            LockStrength::Update => Mode::Update,
        },
        aim: Aim::Row,
        if_held: match target.wait {
            LockWait::Wait => IfHeld::Wait,
            LockWait::SkipLocked => IfHeld::Skip,
            LockWait::NoWait => IfHeld::Fail,
        },
    }
}

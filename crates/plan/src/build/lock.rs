//! Row locks. A lock brings back its row, so below it only the row's key need be read.

use bind::algebra::{self, LockStrength, LockWait};
use txn::{Aim, IfHeld, Mode};
use value::{Expr, Output};

use super::estimate::KEY_COST;
use super::{Built, Demand};
use crate::expr::{Id, Ids, all_of, columns_of, place, place_of};
use crate::tree;
use crate::{Lock, LockTarget, Operator, Planner, Read};

impl Planner {
    pub(super) fn lock(&mut self, lock: &tree::Lock, demand: Demand) -> Built {
        for (target, _) in &lock.targets {
            if self.annex.locked.iter().all(|it| it.id != target.table.id) {
                self.annex.locked.push(target.table.clone());
            }
        }
        let mut below = Demand::of_columns(demand.columns_read());
        if demand.order.is_empty() {
            below.need = demand.need.loosened();
        }
        let built = match self.lock_by_key(lock, below.clone()) {
            Some(built) => built,
            None => self.lock_found(lock, below),
        };
        self.meet(built, demand)
    }

    /// If the statement names the keys and asks nothing more of their rows, to lock is to read.
    fn lock_by_key(&mut self, lock: &tree::Lock, below: Demand) -> Option<Built> {
        let [(target, _)] = &lock.targets[..] else {
            return None;
        };
        let input = self.build(&lock.input, below);
        let Operator::Read(read) = &input.node.operator else {
            return None;
        };
        let is_by_key = read.access.storage == target.table.id
            && read.access.names_whole_keys()
            && read.selection.filter.is_none()
            && matches!(read.selection.output, Output::Rows { limit: None, .. })
            && brings_row(target);
        let read = is_by_key.then(|| Read {
            lock: Some(row_lock(target)),
            ..Read::clone(read)
        })?;
        Some(self.built(read, input.layout, input.estimate))
    }

    fn lock_found(&mut self, lock: &tree::Lock, mut below: Demand) -> Built {
        let key_of = |(target, columns): &(algebra::LockTarget, Vec<Id>)| {
            Vec::from_iter(target.table.key.iter().map(|&position| columns[position]))
        };
        let keys: Ids = lock.targets.iter().flat_map(key_of).collect();
        let bringing = lock.targets.iter().filter(|(target, _)| brings_row(target));
        let brought: Ids = bringing.flat_map(|(_, columns)| columns.clone()).collect();
        let may_change = &brought - &keys;
        let is_at_risk = |it: &&Expr| !columns_of([*it]).is_disjoint(&may_change);
        let recheck: Vec<_> = lock.recheck.iter().filter(is_at_risk).collect();
        let wanted = &below.columns | &columns_of(recheck.iter().copied());
        below.columns = &(&wanted - &may_change) | &keys;
        let input = self.build(&lock.input, below);
        let mut layout = input.layout.clone();
        layout.extend(wanted.iter().filter(|id| !input.layout.contains(id)));
        let placed = |entry @ (target, columns): &(algebra::LockTarget, Vec<Id>)| LockTarget {
            table: target.table.clone(),
            lock: row_lock(target),
            key: (key_of(entry).iter().map(|&id| place_of(id, &layout))).collect(),
            fills: (layout.iter().enumerate())
                .filter_map(|(place, id)| Some((place, columns.iter().position(|it| it == id)?)))
                .collect(),
        };
        let operator = Lock {
            input: input.node,
            targets: lock.targets.iter().map(placed).collect(),
            width: layout.len(),
            recheck: all_of(recheck.iter().map(|it| place(it, &layout)).collect()),
            is_ordered: lock.is_ordered,
        };
        self.built(operator, layout, input.estimate.costing(KEY_COST))
    }
}

/// The weakest lock lets its row go on changing, and so has no one version to bring.
fn brings_row(target: &algebra::LockTarget) -> bool {
    target.strength != LockStrength::KeyShare
}

fn row_lock(target: &algebra::LockTarget) -> txn::Lock {
    txn::Lock {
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

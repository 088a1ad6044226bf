//! Row locks. A lock brings back its row, so below it only the row's key need be read.

use binder::algebra::{self, LockStrength, LockWait};
use coordinator::{Aim, IfHeld, Mode};
use types::{Expr, Output};

use super::estimate::KEY_COST;
use super::{Built, Demand, Need};
use crate::expr::{Id, Ids, all_of, columns_of, fixes_columns, place, place_of};
use crate::tree;
use crate::{IfMoved, Lock, LockTarget, Operator, OuterJoin, Planner, Purpose, Read, RowLock};

/// A table to lock, with the ids of its columns.
type Target = (algebra::LockTarget, Vec<Id>);

impl Planner {
    /// The conditions of a demand sink below the lock, so that no row is locked only to be dropped.
    pub(super) fn lock(&mut self, lock: &tree::Lock, mut demand: Demand) -> Built {
        for (target, columns) in &lock.targets {
            let purpose = match (target.wait, &demand.need) {
                (LockWait::SkipLocked, _) => Purpose::Judge,
                (_, Need::All) => Purpose::LockAll,
                _ => Purpose::LockSome,
            };
            self.purposes.entry(columns[0]).or_insert(purpose);
            if self.annex.locked.iter().all(|it| it.id != target.table.id) {
                self.annex.locked.push(target.table.clone());
            }
            self.annex.keeps_old_rows |= !brings_row(target);
        }
        self.annex.follows_rows = true;
        let conditions = std::mem::take(&mut demand.conditions);
        let recheck = [&lock.recheck[..], &conditions].concat();
        let mut below = Demand {
            conditions,
            ..Demand::of_columns(demand.columns_read())
        };
        if demand.order.is_empty() {
            below.need = demand.need.loosened();
        }
        let built = match self.lock_by_key(lock, &recheck, below.clone()) {
            Some(built) => built,
            None => self.lock_found(lock, &recheck, below),
        };
        self.meet(built, demand)
    }

    /// If the statement names the keys and asks nothing more of their rows, to lock is to read.
    fn lock_by_key(&mut self, lock: &tree::Lock, recheck: &[Expr], below: Demand) -> Option<Built> {
        let [target @ (locked, _)] = &lock.targets[..] else {
            return None;
        };
        let input = self.build(&lock.input, below);
        let Operator::Read(read) = &input.node.operator else {
            return None;
        };
        let is_by_key = read.access.storage == locked.table.id
            && read.access.names_whole_keys()
            && read.selection.filter.is_none()
            && matches!(read.selection.output, Output::Rows { limit: None, .. })
            && brings_row(locked);
        let read = is_by_key.then(|| Read {
            lock: Some(row_lock(target, lock, recheck)),
            ..Read::clone(read)
        })?;
        Some(self.built(read, input.layout, input.estimate))
    }

    fn lock_found(&mut self, lock: &tree::Lock, recheck: &[Expr], mut below: Demand) -> Built {
        let keys: Ids = lock.targets.iter().flat_map(key_of).collect();
        let bringing = lock.targets.iter().filter(|(target, _)| brings_row(target));
        let brought: Ids = bringing.flat_map(|(_, columns)| columns.clone()).collect();
        let mut may_change = &locked_columns(lock) - &keys;
        let lateral = &columns_of(&lock.lateral) & &may_change;
        let joined_by = &self.joined_by(lock) & &may_change;
        let mut outer_joins = Vec::new();
        for (conditions, nullable) in &lock.outer_joins {
            if let Some(condition) = self.at_risk(conditions, &may_change) {
                outer_joins.push((condition, nullable));
                may_change.extend(nullable);
            }
        }
        let rechecked = self.at_risk(recheck, &may_change);
        let rekeyed = self.conditions_on_keys(lock, recheck, &may_change);
        let judged = columns_of(outer_joins.iter().map(|(it, _)| it).chain(&rechecked));
        let used = &below.columns | &judged;
        let wanted = &used | &columns_of(&rekeyed);
        below.columns = &(&wanted - &brought) | &(&(&keys | &lateral) | &joined_by);
        let input = self.build(&lock.input, below);
        let mut layout = input.layout.clone();
        layout.extend(wanted.iter().filter(|id| !input.layout.contains(id)));
        let place_in_row = |id: &Id| layout.iter().position(|it| it == id);
        let placed = |target @ (locked, columns): &Target| LockTarget {
            table: locked.table.clone(),
            lock: row_lock(target, lock, recheck),
            key: (key_of(target).iter().map(|&id| place_of(id, &layout))).collect(),
            fills: (layout.iter().enumerate())
                .filter_map(|(place, id)| Some((place, columns.iter().position(|it| it == id)?)))
                .collect(),
            lateral: lateral.iter().filter_map(place_in_row).collect(),
            joined_by: joined_by.iter().filter_map(place_in_row).collect(),
        };
        let outer_join = |(condition, nullable): &(Expr, &Vec<Id>)| OuterJoin {
            condition: place(condition, &layout),
            nullable: nullable.iter().filter_map(place_in_row).collect(),
        };
        let operator = Lock {
            input: input.node,
            targets: lock.targets.iter().map(placed).collect(),
            width: layout.len(),
            outer_joins: outer_joins.iter().map(outer_join).collect(),
            recheck: rechecked.map(|it| place(&it, &layout)),
            recheck_keys: rekeyed.map(|it| place(&it, &layout)),
            uses_only_its_targets: used.is_subset(&locked_columns(lock)),
            is_ordered: lock.is_ordered,
            may_stop_early: (lock.targets.iter())
                .any(|(_, columns)| self.purposes[&columns[0]] == Purpose::LockSome),
        };
        self.built(operator, layout, input.estimate.costing(KEY_COST))
    }

    /// The columns of the conditions that join a table to another, if gaps among its rows are minded.
    fn joined_by(&self, lock: &tree::Lock) -> Ids {
        let outer_joins = lock.outer_joins.iter().flat_map(|(it, _)| it);
        let joins_a_target = |read: &Ids| {
            (lock.targets.iter()).any(|(_, columns)| {
                let own = read.iter().filter(|id| columns.contains(id)).count();
                self.purposes[&columns[0]] != Purpose::Judge && 0 < own && own < read.len()
            })
        };
        let read = (lock.recheck.iter().chain(outer_joins)).map(|it| columns_of([it]));
        read.filter(joins_a_target).flatten().collect()
    }

    /// Those of `conditions` that must be judged again, as one.
    fn at_risk(&self, conditions: &[Expr], may_change: &Ids) -> Option<Expr> {
        let at_risk = conditions
            .iter()
            .filter(|it| self.is_at_risk(it, may_change));
        all_of(at_risk.cloned().collect())
    }

    fn is_at_risk(&self, condition: &Expr, may_change: &Ids) -> bool {
        self.is_volatile(condition) || !columns_of([condition]).is_disjoint(may_change)
    }

    /// The further conditions that must be judged again for a row that is followed to another key.
    fn conditions_on_keys(
        &self,
        lock: &tree::Lock,
        recheck: &[Expr],
        may_change: &Ids,
    ) -> Option<Expr> {
        let is_followed = |it: &&Target| row_lock(it, lock, recheck).if_moved == IfMoved::Follow;
        let keys = (lock.targets.iter().filter(is_followed)).flat_map(key_of);
        let others = recheck.iter().filter(|it| !self.is_at_risk(it, may_change));
        self.at_risk(&Vec::from_iter(others.cloned()), &keys.collect())
    }
}

fn key_of((target, columns): &Target) -> Vec<Id> {
    Vec::from_iter(target.table.key.iter().map(|&position| columns[position]))
}

fn locked_columns(lock: &tree::Lock) -> Ids {
    let targets = lock.targets.iter();
    targets.flat_map(|(_, columns)| columns.clone()).collect()
}

/// The weakest lock lets its row go on changing, and so brings only a version that is newer than
/// the one that was read.
fn brings_row(target: &algebra::LockTarget) -> bool {
    target.strength != LockStrength::KeyShare
}

fn row_lock(target: &Target, lock: &tree::Lock, recheck: &[Expr]) -> RowLock {
    // A row that has just moved was locked a moment ago, so SKIP LOCKED may skip it.
    let is_unwanted = target.0.wait == LockWait::SkipLocked
        || fixes_columns(recheck, &key_of(target), &locked_columns(lock));
    let outer_joins = lock.outer_joins.iter().flat_map(|(it, _)| it);
    let built_on = columns_of(outer_joins.chain(&lock.lateral));
    RowLock {
        request: request(&target.0),
        if_moved: match is_unwanted {
            true => IfMoved::PassOver,
            false if key_of(target).iter().any(|id| built_on.contains(id)) => IfMoved::Fail,
            false => IfMoved::Follow,
        },
    }
}

fn request(target: &algebra::LockTarget) -> coordinator::Lock {
    coordinator::Lock {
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

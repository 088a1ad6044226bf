//! Chooses how a write is carried out.

use std::sync::Arc;

use base::HashMap;
use binder::algebra::{Lock, LockStrength, LockTarget, LockWait, Relation};
use binder::{Choice, Deed, Insertion, WriteKind};
use catalog::Table;
use types::{
    Action, Assignment, Direction, Echo, Expr, Mutation, Nulls, Operation, SortKey, Value,
};

use super::target::reads;
use super::{Given, Insert, Keys, Method, Mutate, Overlap, Rewrite, Target, Upsert, Write};
use crate::expr::{all_of, conjuncts, rewrite};
use crate::{Access, CommandTag, Planned, Planner};

/// A mutation travels with every key. One that is larger than this is applied at the coordinator instead.
const MAX_REPEATED_NODES: usize = 512;

/// When an UPDATE or a DELETE must bring its rows to the coordinator.
#[derive(Clone, Copy, PartialEq)]
enum Rewriting {
    IfShardsCannot,
    OfSeveralRows,
    Always,
}

impl Planner {
    pub(crate) fn write(&mut self, write: binder::Write, should_step: bool) -> Planned<Write> {
        let catalog = self.catalog().clone();
        let events = crate::Firings::of(&write, self.replication_role);
        (self.plan_context.reentry).add_write(&write, &events, &catalog);
        let firings = events.clone().on(&write.table);
        let binder::Write {
            table,
            kind,
            returning,
        } = write;
        self.plan_context.takes_rows |=
            !matches!(&kind, WriteKind::Insert(it) if it.on_conflict.is_none());
        self.plan_context.targets.push(table.id);
        (self.plan_context.targets).extend(catalog.descendants(table.oid).iter().map(|it| it.id));
        let draws_keys = matches!(&kind, WriteKind::Insert(it) if it.draws_keys);
        let target = Target::new(&table, self.catalog(), draws_keys, events.role);
        let overlap = self.uses.overlap(table.root());
        self.plan_context.goes_row_by_row |=
            self.locks_between_changes(&kind, returning.as_deref(), overlap);
        // Shards change a whole batch before its indexes follow, and no routine may see that.
        let must_see_rows = overlap.is_read
            || self.plan_context.reentry.is_between_rows && returning.is_some()
            || firings.is_some()
            || table.partitioning.is_some()
            || table.is_facade();
        // Another write to its table would meet the rows that it has yet to reach, which are others in PostgreSQL.
        let is_stepped = should_step
            && returning.is_some()
            && !overlap.is_written
            && !matches!(kind, WriteKind::Merge(..));
        let rewriting = match (must_see_rows, is_stepped) {
            (true, _) => Rewriting::Always,
            (false, true) => Rewriting::OfSeveralRows,
            (false, false) => Rewriting::IfShardsCannot,
        };
        let tag: fn(_) -> _ = match kind {
            WriteKind::Insert(_) => CommandTag::Insert,
            WriteKind::Update(..) => CommandTag::Update,
            WriteKind::Merge(..) => CommandTag::Merge,
            WriteKind::Delete(_) => CommandTag::Delete,
        };
        let (method, blind_method) =
            self.methods(kind, (&target, returning.as_deref()), overlap, rewriting)?;
        let mut write = Write {
            is_stepped: is_stepped && !matches!(method, Method::Mutate(_)),
            routing: None,
            assigned: events.assigned.clone(),
            target,
            method,
            blind_method: None,
            returning: returning.map(Into::into),
            tag,
            overlap,
            firings,
        };
        write.route(&events, &mut self.plan_context.reentry, &catalog);
        let blind_method = blind_method.filter(|it| write.may_mutate_blind(&it.mutate));
        write.blind_method = blind_method.and_then(|mut each| {
            each.mutate.in_partitions = write.in_each_partition(each.mutate.sent())?;
            Some(Box::new(each))
        });
        Ok(write)
    }

    /// How the rows are written, and what a blind transaction may try instead.
    fn methods(
        &mut self,
        kind: WriteKind,
        (target, returning): (&Target, Option<&[Expr]>),
        overlap: Overlap,
        rewriting: Rewriting,
    ) -> Planned<(Method, Option<super::MutateEach>)> {
        let (choice, assignments) = match kind {
            WriteKind::Insert(insertion) => {
                let insert = self.insert(*insertion, &target.table)?;
                self.plan_context.upserts |= insert.upsert.is_some();
                let mut blind_method = None;
                if let Some(upsert) = &insert.upsert
                    && let ([None], Some(resolution)) = (&upsert.arbiters[..], &upsert.resolution)
                    && resolution.view.is_none()
                {
                    blind_method =
                        self.mutate_each_proposed(target, resolution, returning, overlap)?;
                }
                return Ok((Method::Insert(insert), blind_method));
            }
            WriteKind::Merge(rows, merging) => {
                return Ok((Method::Merge(self.rows_to_change(&rows)?, merging), None));
            }
            WriteKind::Update(choice, assignments) => (choice, Some(assignments)),
            WriteKind::Delete(choice) => (choice, None),
        };
        let changing = Changing {
            target,
            choice,
            assignments,
            returning,
        };
        let blind_method = match changing.choice.rows {
            Relation::Scan(_) if target.table.partitioning.is_some() => {
                self.mutate_each(&changing, overlap)?
            }
            _ => self.mutate_each_joined(&changing, overlap)?,
        };
        Ok((self.change(changing, overlap, rewriting)?, blind_method))
    }

    /// Whether a locking clause may run on a write's table between two of the rows that it changes.
    /// It passes over those that have been changed by then, so batches would show.
    fn locks_between_changes(
        &self,
        kind: &WriteKind,
        returning: Option<&[Expr]>,
        overlap: Overlap,
    ) -> bool {
        let may_lock = |it: &Expr| has_subquery(it) && self.must_run(it);
        let is_in_step = overlap.is_locked_in_step || returning.into_iter().flatten().any(may_lock);
        let deed_may_lock = |deed: &Deed| match deed {
            Deed::Insert(values) | Deed::Update(_, values) => values.iter().any(may_lock),
            Deed::Delete => false,
        };
        overlap.is_locked
            && match kind {
                WriteKind::Insert(it) => it.on_conflict.iter().any(|it| it.resolution.is_some()),
                WriteKind::Update(_, all) => is_in_step || all.iter().any(|it| may_lock(&it.value)),
                WriteKind::Delete(_) => is_in_step,
                WriteKind::Merge(_, it) => {
                    is_in_step || may_lock(&it.choice) || it.deeds.iter().any(deed_may_lock)
                }
            }
    }

    fn insert(&mut self, insertion: Insertion, table: &Table) -> Planned<Insert> {
        let given_columns = (0..insertion.given.width()).map(Expr::Column);
        let is_whole = insertion.completion.iter().cloned().eq(given_columns);
        Ok(Insert {
            given: match insertion.given {
                Relation::Values(rows) => Given::Listed(rows),
                query => Given::Found(self.query(&query)?),
            },
            completion: (!is_whole).then_some(insertion.completion),
            upsert: (insertion.on_conflict).map(|clause| Upsert::new(clause, table).into()),
        })
    }

    fn change(
        &mut self,
        changing: Changing<'_>,
        overlap: Overlap,
        rewriting: Rewriting,
    ) -> Planned<Method> {
        let mut shifts_at_once = false;
        if rewriting != Rewriting::Always
            && let Some(mutate) = self.mutate(&changing, overlap)?
        {
            let has_one_key = matches!(&mutate.keys, Keys::Named(it) if it.names_one_key());
            // Additions must not come to wait for each other.
            if rewriting == Rewriting::IfShardsCannot
                || has_one_key
                || mutate.mutation.may_be_reserved()
            {
                return Ok(Method::Mutate(mutate));
            }
            shifts_at_once = true;
        }
        self.rewrite(changing, shifts_at_once).map(Method::Rewrite)
    }

    /// `None` if it takes more than a shard can do.
    pub(super) fn mutate(
        &mut self,
        changing: &Changing<'_>,
        overlap: Overlap,
    ) -> Planned<Option<Mutate>> {
        let (target, table) = (changing.target, &changing.target.table);
        let conditions = changing.choice.filter.iter().flat_map(conjuncts).cloned();
        let is_guard = |it: &Expr| has_subquery(it) && !it.reads_columns() && !self.is_volatile(it);
        let (guards, conditions): (Vec<_>, Vec<_>) = conditions.partition(is_guard);
        let is_joined = !matches!(changing.choice.rows, Relation::Scan(_))
            || conditions.iter().any(has_subquery);
        let (guard, mut filter) = (all_of(guards), all_of(conditions));
        let mut assignments = changing.assignments.clone();
        // A subquery with effects must not run unless there is a row to change.
        let stays_here =
            |it: &Assignment| target.is_structural(it.column) || self.must_run(&it.value);
        let needs_session = assignments.is_some() && !table.row_rules.are_pure();
        if is_joined || needs_session || assignments.iter().flatten().any(stays_here) {
            return Ok(None);
        }
        let mut hoisted = Vec::new();
        let values = assignments.iter_mut().flatten().map(|it| &mut it.value);
        for expr in values.chain(&mut filter) {
            self.hoist(expr, &mut hoisted);
            if !expr.is_pure() {
                return Ok(None);
            }
        }
        let (keys, filter) = match Access::naming_whole_keys(table, filter.as_ref()) {
            Some((access, rest)) => (Keys::Named(access), rest),
            None if guard.is_some() || overlap.is_written || filter.iter().any(has_list) => {
                return Ok(None);
            }
            None => (Keys::Found(self.rows_to_change(&changing.keys())?), filter),
        };
        let mutation = Mutation {
            reservable: target.reservable_columns(),
            filter,
            echo: changing.echo(),
            action: assignments.map_or(Action::Delete, |assignments| Action::Update {
                assignments,
                constraints: table.row_rules.clone(),
            }),
            padding: table.padding.clone(),
        };
        mutation.exprs().try_for_each(Expr::check_depth)?;
        let has_one_key = matches!(&keys, Keys::Named(it) if it.names_one_key());
        let values = changing.assignments.iter().flatten().map(|it| &it.value);
        let repeated = values.chain(&mutation.filter).map(Expr::node_count);
        if !has_one_key && repeated.sum::<usize>() > MAX_REPEATED_NODES {
            return Ok(None);
        }
        Ok(Some(Mutate {
            trimmed: (!has_one_key).then(|| trimmed(mutation.clone()).into()),
            keys,
            guard,
            hoisted,
            mutation_bytes: mutation.size_bytes(),
            mutation: mutation.into(),
            in_partitions: Vec::new(),
        }))
    }

    fn rewrite(&mut self, changing: Changing<'_>, shifts_at_once: bool) -> Planned<Rewrite> {
        let (table, may_repeat) = (&changing.target.table, changing.is_joined());
        let rows = changing.chosen();
        let is_wanted = |column: usize| {
            let mut returning = changing.returning.into_iter().flatten();
            column < table.columns.len() || returning.any(|it| reads(it, column))
        };
        let passed = (0..rows.width()).map(|column| match is_wanted(column) {
            true => Expr::Column(column),
            false => Expr::Constant(Value::Null),
        });
        let assignments = changing.assignments.iter().flatten();
        let outputs = passed.chain(assignments.map(|it| it.value.clone()));
        let lock = Lock {
            input: rows,
            targets: vec![LockTarget {
                table: table.clone(),
                first_column: 0,
                // A row that moves is locked outright when it is deleted from its old key.
                strength: match changing.assignments {
                    Some(_) => LockStrength::NoKeyUpdate,
                    None => LockStrength::Update,
                },
                wait: LockWait::Wait,
                is_for_write: true,
            }],
            conditions: Vec::from_iter(changing.choice.filter),
            is_ordered: false,
            is_inherited: false,
        };
        let columns = |all: &Vec<Assignment>| all.iter().map(|it| it.column).collect();
        // A view's rows are only handed to its triggers, each as often as it comes.
        let (rows, may_repeat) = match table.is_facade() {
            true => (lock.input, false),
            false => (Relation::Lock(lock.into()), may_repeat),
        };
        Ok(Rewrite {
            rows: self.rows_to_change(&rows.project(outputs.collect()))?,
            assigned: changing.assignments.as_ref().map(columns),
            may_repeat,
            shifts_at_once,
        })
    }
}

/// Renumbers its parameters from 0, and lists their old numbers.
fn trimmed(mut mutation: Mutation) -> (Arc<Mutation>, Vec<usize>) {
    let (mut read, mut numbers) = (Vec::new(), HashMap::default());
    let mut renumber = |expr: &Expr| {
        let Expr::Parameter(old) = *expr else {
            return None;
        };
        Some(Expr::Parameter(*numbers.entry(old).or_insert_with(|| {
            read.push(old);
            read.len() - 1
        })))
    };
    let assignments = match &mut mutation.action {
        Action::Update { assignments, .. } => &mut assignments[..],
        Action::Delete => &mut [],
    };
    let values = assignments.iter_mut().map(|it| &mut it.value);
    for expr in values.chain(&mut mutation.filter) {
        *expr = rewrite(expr, &mut renumber);
    }
    (mutation.into(), read)
}

/// Whether it searches an array that may be of any length.
fn has_list(expr: &Expr) -> bool {
    let is_long = |it: &Expr| {
        !it.reads_columns()
            && !matches!(it, Expr::Constant(it) if it.size_bytes() < MAX_REPEATED_NODES * size_of::<Value>())
    };
    matches!(expr, Expr::Apply(Operation::Any(_) | Operation::All(_), both) if both.last().is_some_and(is_long))
        || expr.operands().iter().any(has_list)
}

fn has_subquery(expr: &Expr) -> bool {
    expr.contains(&|it| matches!(it, Operation::Subquery(_)))
}

/// An UPDATE, or with no assignments a DELETE.
pub(super) struct Changing<'a> {
    pub target: &'a Target,
    pub choice: Choice,
    pub assignments: Option<Vec<Assignment>>,
    pub returning: Option<&'a [Expr]>,
}

impl Changing<'_> {
    /// Whether other rows than its own have a say in which are chosen.
    fn is_joined(&self) -> bool {
        !matches!(self.choice.rows, Relation::Scan(_))
            || self.choice.filter.iter().any(has_subquery)
    }

    /// Those of one table come in order, so that two statements lock a shard's rows in the same one.
    fn chosen(&self) -> Relation {
        let Choice { rows, filter } = &self.choice;
        let ascending = |&column| SortKey {
            column,
            direction: Direction::Ascending,
            nulls: Nulls::Last,
        };
        let key = self.target.table.key.iter().filter(|_| !self.is_joined());
        (rows.clone().filter(filter.clone())).sort(key.map(ascending).collect())
    }

    fn keys(&self) -> Relation {
        let key = self.target.table.key.iter().copied().map(Expr::Column);
        self.chosen().project(key.collect())
    }

    fn echo(&self) -> Echo {
        let has_effects = match &self.assignments {
            Some(assignments) => assignments.iter().any(|it| self.target.minds(it.column)),
            None => self.target.minds_deletion(),
        };
        let mut returning = self.returning.into_iter().flatten();
        match (has_effects, returning.any(Expr::reads_columns)) {
            (true, _) => Echo::Before,
            (false, true) => Echo::Row,
            (false, false) => Echo::Nothing,
        }
    }
}

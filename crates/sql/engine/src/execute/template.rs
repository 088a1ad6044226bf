//! Follows a statement's [`Template`]: gathers its changes for a blind transaction, and never waits.
//!
//! It builds the same changes as the executor does, by the same [`ChangeBuilder`], with no streams, futures or
//! context around that. It reports no error. Whatever is [`Unexpected`] is left to the executor.

use std::mem;

use base::Key;
use coordinator::{Change, TxnError, Upserts, WriteSet};
use planner::{
    Batch, Given, Home, Insert, Keys, Method, Mutate, MutateEach, Node, Operator, Target, Upsert,
    Write, WritePlace,
};
use smallvec::SmallVec;
use types::{Echo, Expr, SqlError, Value};

use super::evaluate::with_slots;
use super::write::{Admitted, ChangeBuilder, Field, LateRows, parameters_for};
use super::{Parameters, Row, Services};
use crate::CommandTag;

/// The statement must be run in the plain way.
pub struct Unexpected;

impl From<SqlError> for Unexpected {
    fn from(_: SqlError) -> Self {
        Self
    }
}

impl From<TxnError> for Unexpected {
    fn from(_: TxnError) -> Self {
        Self
    }
}

impl Unexpected {
    pub fn unless(is_expected: bool) -> Result<(), Self> {
        is_expected.then_some(()).ok_or(Self)
    }
}

/// One statement that is following its template.
pub struct Follower<'a> {
    pub services: Services<'a>,
    pub parameters: &'a Parameters,
    pub write_set: &'a mut WriteSet,
    /// How many rows the commit will bring back for earlier transactions.
    pub earlier_echoes: usize,
}

/// What one write has come to.
struct Outcome {
    count: u64,
    /// `None` if nothing shows them.
    rows: Option<SmallVec<[Vec<Field>; 1]>>,
}

impl Follower<'_> {
    pub fn follow(mut self, plan: &super::Permitted) -> Result<(CommandTag, LateRows), Unexpected> {
        let template = plan.template.as_ref().ok_or(Unexpected)?;
        Unexpected::unless(self.services.executor.placement.room() < placement::Room::Full)?;
        let (mut answer, mut picked) = (None, Vec::new());
        for &place in &template.writes {
            let write = place.write_in(plan).ok_or(Unexpected)?;
            let is_shown = match place {
                WritePlace::CommonTable(index) => template.read.contains(&index),
                WritePlace::Root => true,
            };
            let source = write.blind_source().map(|it| self.rows_of(it, &picked));
            let Outcome { count, rows } = self.write(write, source.transpose()?, is_shown)?;
            match (place, rows) {
                (_, None) => {}
                (WritePlace::Root, Some(rows)) => {
                    answer = Some(((write.tag)(count), LateRows(rows)));
                }
                (WritePlace::CommonTable(index), Some(mut rows)) => {
                    Unexpected::unless(rows.len() == 1)?;
                    picked.resize(picked.len().max(index + 1), Vec::new());
                    picked[index] = rows.remove(0);
                }
            }
        }
        let Some(picks) = &plan.picks else {
            return answer.ok_or(Unexpected);
        };
        let row = (picks.outputs.iter()).map(|&(index, column)| picked[index][column].clone());
        Ok((CommandTag::Select(1), LateRows([row.collect()].into())))
    }

    /// `returned` has the one row of each common table that is read.
    fn rows_of(&self, node: &Node, returned: &[Vec<Field>]) -> Result<Rows, Unexpected> {
        Ok(match &node.operator {
            Operator::Values(it) => self.evaluate_each(&it.rows)?,
            Operator::CommonRows(it) => {
                let known = |&column: &usize| returned[it.index][column].known().cloned();
                let row: Option<Row> = it.columns.iter().map(known).collect();
                [row.ok_or(Unexpected)?].into()
            }
            Operator::Project(it) => (self.rows_of(&it.input, returned)?.iter())
                .map(|row| self.evaluate(&it.outputs, row))
                .collect::<Result<_, _>>()?,
            // It only asks whether earlier writes had rows.
            Operator::Filter(it) => self.rows_of(&it.input, returned)?,
            _ => return Err(Unexpected),
        })
    }

    fn write(
        &mut self,
        write: &Write,
        source: Option<Rows>,
        is_shown: bool,
    ) -> Result<Outcome, Unexpected> {
        let (count, rows) = (0, is_shown.then(SmallVec::new));
        let mut outcome = Outcome { count, rows };
        match (&write.method, &write.blind_method, source) {
            (Method::Insert(insert), _, source) => {
                self.insert(write, insert, source, &mut outcome)?
            }
            _ if let Some(mutate) = write.blind_mutation() => {
                self.mutate(write, mutate, self.parameters, &mut outcome)?
            }
            (_, Some(each), Some(rows)) if !rows.is_empty() => {
                (rows.iter()).try_for_each(|it| self.mutate_for(write, each, it, &mut outcome))?
            }
            _ => return Err(Unexpected),
        }
        Ok(outcome)
    }

    fn mutate(
        &mut self,
        write: &Write,
        mutate: &Mutate,
        parameters: &Parameters,
        outcome: &mut Outcome,
    ) -> Result<(), Unexpected> {
        let Keys::Named(access) = &mutate.keys else {
            return Err(Unexpected);
        };
        let hoisted = self.hoist(mutate, parameters)?;
        let parameters = hoisted.as_ref().unwrap_or(parameters);
        let change = mutate.change(parameters)?;
        let keys = access.few_keys(parameters)?;
        // A later write may depend on there being a row.
        Unexpected::unless(!keys.is_empty())?;
        if write.routing.is_none() {
            return self.mutate_in(write.named_home(), (write, mutate), keys, change, outcome);
        }
        for key in keys {
            let located = write.in_partition(mutate, (&key, &change));
            let (home, key, change) = located.ok_or(Unexpected)?;
            self.mutate_in(
                home,
                (write, mutate),
                [key].into(),
                Change::clone(&change),
                outcome,
            )?;
        }
        Ok(())
    }

    /// Makes `change` to the rows that `home` stores at these keys.
    fn mutate_in(
        &mut self,
        home: Home<'_>,
        (write, mutate): (&Write, &Mutate),
        keys: SmallVec<[Key; 1]>,
        change: Change,
        outcome: &mut Outcome,
    ) -> Result<(), Unexpected> {
        let (builder, mut batch) = (ChangeBuilder { write }, Batch::default());
        let echoes = self.earlier_echoes + self.write_set.echoes()..;
        let changes = std::iter::repeat_n(change, keys.len());
        for ((key, change), echo) in keys.into_iter().zip(changes).zip(echoes) {
            match (mutate.mutation.echo, &mut outcome.rows) {
                (Echo::Row, Some(rows)) => rows.push(builder.late_row(home, &key, echo)?),
                (Echo::Row, None) => {}
                _ => self.give(write, &[], outcome)?,
            }
            outcome.count += 1;
            mutate.add(key, change, &mut batch);
        }
        self.gather(home.target, batch)
    }

    /// Changes the one row that `given` names.
    fn mutate_for(
        &mut self,
        write: &Write,
        each: &MutateEach,
        given: &[Value],
        outcome: &mut Outcome,
    ) -> Result<(), Unexpected> {
        let parameters = parameters_for(each, given, self.parameters);
        let expected = outcome.count + 1;
        self.mutate(write, &each.mutate, &parameters, outcome)?;
        Unexpected::unless(outcome.count == expected)
    }

    /// The parameters with what the shards cannot work out, if there is any such thing.
    fn hoist(&self, mutate: &Mutate, given: &Parameters) -> Result<Option<Parameters>, SqlError> {
        if mutate.hoisted.is_empty() {
            return Ok(None);
        }
        let (slots, exprs) = (mutate.hoisted.iter(), mutate.hoisted.iter());
        let values = exprs.map(|(_, expr)| self.services.evaluate_at_once(expr, &[], given));
        let values = values.collect::<Result<_, _>>()?;
        Ok(Some(with_slots(given, slots.map(|it| it.0), values)))
    }

    fn insert(
        &mut self,
        write: &Write,
        insert: &Insert,
        source: Option<Rows>,
        outcome: &mut Outcome,
    ) -> Result<(), Unexpected> {
        let given = match (&insert.given, source) {
            (Given::Listed(listed), _) => self.evaluate_each(listed)?,
            (Given::Found(_), source) => source.filter(|it| it.len() == 1).ok_or(Unexpected)?,
        };
        let mut rows = SmallVec::<[Proposal<'_>; 2]>::new();
        for mut values in given {
            if let Some(completion) = &insert.completion {
                values = self.evaluate(completion, &values)?;
            }
            let admitted = ChangeBuilder { write }.admit(self.services, values)?;
            rows.push((admitted, SmallVec::new()));
        }
        if let Some(since) = self.services.take_date_of_draws() {
            self.write_set.backdate(since);
        }
        if let (Some(each), Upserts::Update) = (&write.blind_method, self.write_set.upserts()) {
            return rows.into_iter().try_for_each(|(new, _)| {
                self.mutate_for(write, each, &new.home.named(new.row.values), outcome)
            });
        }
        if let Some(upsert) = &insert.upsert {
            self.claim(write, upsert, &mut rows)?;
        }
        let mut batch = Batch::default();
        for (new, claimed) in rows {
            let values = new.home.named(new.insert(&claimed, &mut batch)?);
            self.give(write, &values, outcome)?;
            outcome.count += 1;
        }
        self.gather(&write.target, batch)
    }

    /// Has each row claim its key in each arbiter, on the bet that it wins.
    fn claim<'w>(
        &mut self,
        write: &'w Write,
        upsert: &Upsert,
        rows: &mut [Proposal<'w>],
    ) -> Result<(), Unexpected> {
        let mut batch = Batch::default();
        let idle = upsert.idle_arbiters(self.parameters)?;
        let turns = rows.iter().map(|(new, _)| new.home.arbiters.len()).max();
        for turn in 0..turns.unwrap_or(0) {
            for (new, claimed) in rows.iter_mut() {
                if let Some(claim) = (ChangeBuilder { write }).claim(upsert, &idle, turn, new)? {
                    claimed.push(claim.key.clone());
                    batch.add(0, claim.key, claim.change);
                }
            }
            self.gather(&write.target, mem::take(&mut batch))?;
        }
        Ok(())
    }

    /// Works out what RETURNING makes of a row. That may fail, even if nothing shows it.
    fn give(&self, write: &Write, row: &[Value], outcome: &mut Outcome) -> Result<(), SqlError> {
        let may_fail = |it: &Expr| matches!(it, Expr::Apply(..));
        match (&write.returning, &mut outcome.rows) {
            (Some(outputs), Some(rows)) => {
                let values = self.evaluate(outputs, row)?;
                rows.push(values.into_iter().map(Field::Known).collect());
            }
            (Some(outputs), None) if outputs.iter().any(may_fail) => {
                self.evaluate(outputs, row)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn evaluate(&self, exprs: &[Expr], row: &[Value]) -> Result<Row, SqlError> {
        self.services.row_at_once(exprs, row, self.parameters)
    }

    fn evaluate_each(&self, rows: &[Vec<Expr>]) -> Result<Rows, SqlError> {
        rows.iter().map(|it| self.evaluate(it, &[])).collect()
    }

    /// `target` stores the rows of any mutations in `batch`.
    fn gather(&mut self, target: &Target, mut batch: Batch) -> Result<(), Unexpected> {
        if batch.is_empty() {
            return Ok(());
        }
        change_log::log_blind(target, &mut batch, self.write_set)?;
        let (mut rounds, _parents_are_locked) = batch.into_rounds();
        Ok(rounds.try_for_each(|round| self.write_set.add_round(round))?)
    }
}

type Rows = SmallVec<[Row; 1]>;
/// A new row, and the keys that it has claimed.
type Proposal<'a> = (Admitted<'a>, SmallVec<[Key; 1]>);

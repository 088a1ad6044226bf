//! Follows a statement's [`Template`]: gathers its changes for a blind transaction, and never waits.
//!
//! It takes the same steps as `write` does in a speculative transaction, with no streams, futures or
//! context around them. It reports no error. Whatever is [`Unexpected`] is left to the executor.

use std::mem;

use base::Key;
use coordinator::{Blind, Change, Mode, TxnError, Upserts};
use planner::{
    Batch, Given, Insert, Keys, Method, Mutate, NewRow, Plan, Template, Upsert, Write, WritePlace,
};
use smallvec::SmallVec;
use types::{Echo, Expr, SqlError, Value};

use super::evaluate::with_slots;
use super::write::{Field, LateRows};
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
    pub blind: &'a mut Blind,
    /// How many rows the commit will bring back for earlier transactions.
    pub earlier_echoes: usize,
}

/// What one write has come to.
struct Outcome {
    count: u64,
    /// `None` if nothing shows them.
    rows: Option<Vec<Vec<Field>>>,
}

impl Follower<'_> {
    pub fn follow(
        mut self,
        plan: &Plan,
        template: &Template,
    ) -> Result<(CommandTag, LateRows), Unexpected> {
        let (mut answer, mut picked) = (None, Vec::new());
        for &place in &template.writes {
            let write = place.write_in(plan).ok_or(Unexpected)?;
            let is_shown = match (place, &plan.picks) {
                (WritePlace::CommonTable(index), Some(picks)) => picks.tables.contains(&index),
                _ => place == WritePlace::Root,
            };
            let Outcome { count, rows } = self.write(write, is_shown)?;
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
        Ok((CommandTag::Select(1), LateRows(vec![row.collect()])))
    }

    fn write(&mut self, write: &Write, is_shown: bool) -> Result<Outcome, Unexpected> {
        let (count, rows) = (0, is_shown.then(Vec::new));
        let mut outcome = Outcome { count, rows };
        match &write.method {
            Method::Insert(insert) => self.insert(write, insert, &mut outcome)?,
            Method::Mutate(mutate) => self.mutate(write, mutate, self.parameters, &mut outcome)?,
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
        let keys = access.keys(parameters)?;
        // A later write may depend on there being a row.
        Unexpected::unless(!keys.is_empty())?;
        let (table, mut batch) = (&write.target.table, Batch::default());
        let echoes = self.earlier_echoes + self.blind.echoes()..;
        for (key, echo) in keys.into_iter().zip(echoes) {
            match (mutate.mutation.echo, &mut outcome.rows) {
                (Echo::Row, Some(rows)) => {
                    let outputs = write.returning.iter().flat_map(|it| &**it);
                    let fields = outputs.map(|it| Field::new(table, &key, echo, it));
                    rows.push(fields.collect::<Result<_, _>>()?);
                }
                (Echo::Row, None) => {}
                _ => self.give(write, &[], outcome)?,
            }
            outcome.count += 1;
            mutate.add(key, &change, &mut batch);
        }
        self.gather(batch)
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
        outcome: &mut Outcome,
    ) -> Result<(), Unexpected> {
        let Given::Listed(listed) = &insert.given else {
            return Err(Unexpected);
        };
        let mut rows = SmallVec::<[Proposal; 2]>::new();
        for exprs in listed {
            let mut values = self.evaluate(exprs, &[])?;
            if let Some(completion) = &insert.completion {
                values = self.evaluate(completion, &values)?;
            }
            rows.push((self.services.admit(&write.target, values)?, SmallVec::new()));
        }
        if let (Some(each), Upserts::Update) = (&write.blind_method, self.blind.upserts()) {
            return rows.iter().try_for_each(|(row, _)| {
                let slots = each.slots.iter().map(|it| it.0);
                let values = each.slots.iter().map(|it| row.values[it.1].clone());
                let parameters = with_slots(self.parameters, slots, values.collect());
                self.mutate(write, &each.mutate, &parameters, outcome)
            });
        }
        if let Some(upsert) = &insert.upsert {
            self.claim(write, upsert, &mut rows)?;
        }
        let mut batch = Batch::default();
        for (row, claimed) in rows {
            let values = write.target.insert(row, &claimed, &mut batch)?;
            self.give(write, &values, outcome)?;
            outcome.count += 1;
        }
        self.gather(batch)
    }

    /// Has each row claim its key in each arbiter, on the bet that it wins.
    fn claim(
        &mut self,
        write: &Write,
        upsert: &Upsert,
        rows: &mut [Proposal],
    ) -> Result<(), Unexpected> {
        let mut batch = Batch::default();
        for arbiter in upsert.arbiters.iter().map(Option::as_ref) {
            let is_to_lock = arbiter.is_none() && upsert.resolution.is_some();
            let mode = is_to_lock.then_some(Mode::NoKeyUpdate);
            for (row, claimed) in rows.iter_mut() {
                if let Some((key, entry)) = Upsert::claim(&write.target.table, arbiter, row)? {
                    claimed.push(key.clone());
                    batch.add(0, key, Change::InsertOrFind(entry, mode));
                }
            }
            self.gather(mem::take(&mut batch))?;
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

    fn gather(&mut self, batch: Batch) -> Result<(), Unexpected> {
        let (mut rounds, _parents_are_locked) = batch.into_rounds();
        Ok(rounds.try_for_each(|round| self.blind.add_round(round))?)
    }
}

/// A new row, and the keys that it has claimed.
type Proposal = (NewRow, SmallVec<[Key; 1]>);

//! DISTINCT, UNION, INTERSECT and EXCEPT. In all of them, nulls are equal.

use std::rc::Rc;

use async_trait::async_trait;
use base::{HashMap, HashSet};
use binder::algebra::SetOperator;
use planner::{Append, Distinct, Tally};
use types::Duplicates;

use super::{Pulled, Source, Stream, pick};
use crate::Failure;
use crate::execute::memory::MemoryReservation;
use crate::execute::{Context, Parameters, Row};

/// The rows that have been met so far.
#[derive(Default)]
pub struct Seen {
    rows: HashSet<Row>,
    reservation: MemoryReservation,
}

impl Seen {
    /// Keeps the rows whose keys have not been met before.
    pub fn keep_new(
        &mut self,
        cx: &Context<'_>,
        rows: &mut Vec<Row>,
        key: impl Fn(&Row) -> Row,
    ) -> Result<(), Failure> {
        rows.retain(|row| {
            let key = key(row);
            let is_new = !self.rows.contains(&key);
            if is_new {
                self.reservation.add_key(&key);
                self.rows.insert(key);
            }
            is_new
        });
        Ok(self.reservation.check(cx)?)
    }
}

pub struct Deduplicating {
    distinct: Rc<Distinct>,
    input: Stream,
    seen: Seen,
}

impl Deduplicating {
    pub fn new(distinct: &Rc<Distinct>, parameters: &Parameters) -> Self {
        Self {
            distinct: distinct.clone(),
            input: Stream::open(&distinct.input, parameters),
            seen: Seen::default(),
        }
    }
}

#[async_trait(?Send)]
impl Source for Deduplicating {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let Some(mut rows) = self.input.take(cx, wanted).await? else {
            return Ok(None);
        };
        (self.seen).keep_new(cx, &mut rows, |row| pick(row, &self.distinct.on))?;
        Ok(Some(rows))
    }
}

pub struct Appending {
    /// The next to be read is the last.
    inputs: Vec<Stream>,
}

impl Appending {
    pub fn new(append: &Append, parameters: &Parameters) -> Self {
        let inputs = append.inputs.iter().rev();
        Self {
            inputs: inputs.map(|node| Stream::open(node, parameters)).collect(),
        }
    }
}

#[async_trait(?Send)]
impl Source for Appending {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        while let Some(input) = self.inputs.last_mut() {
            match input.take(cx, wanted).await? {
                Some(rows) => return Ok(Some(rows)),
                None => self.inputs.pop(),
            };
        }
        Ok(None)
    }
}

pub struct Tallying {
    tally: Rc<Tally>,
    left: Stream,
    right: Stream,
    /// How many of each row the right side has that no left row has been held against.
    counts: HashMap<Row, u64>,
    reservation: MemoryReservation,
    given: Seen,
}

impl Tallying {
    pub fn new(tally: &Rc<Tally>, parameters: &Parameters) -> Self {
        Self {
            tally: tally.clone(),
            left: Stream::open(&tally.left, parameters),
            right: Stream::open(&tally.right, parameters),
            counts: HashMap::default(),
            reservation: MemoryReservation::default(),
            given: Seen::default(),
        }
    }
}

#[async_trait(?Send)]
impl Source for Tallying {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        while let Some(rows) = self.right.next(cx).await? {
            for row in rows {
                if !self.counts.contains_key(&row) {
                    self.reservation.add_key(&row);
                }
                *self.counts.entry(row).or_default() += 1;
            }
            self.reservation.check(cx)?;
        }
        let Some(mut rows) = self.left.take(cx, wanted).await? else {
            return Ok(None);
        };
        if self.tally.duplicates == Duplicates::Drop {
            self.given.keep_new(cx, &mut rows, Row::clone)?;
        }
        rows.retain(|row| {
            let count = self.counts.get_mut(row).filter(|count| **count > 0);
            let is_matched = count.map(|count| *count -= 1).is_some();
            is_matched == (self.tally.operator == SetOperator::Intersect)
        });
        Ok(Some(rows))
    }
}

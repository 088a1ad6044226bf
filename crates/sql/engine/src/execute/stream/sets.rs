//! DISTINCT, UNION, INTERSECT and EXCEPT. In all of them, nulls are equal.

use std::rc::Rc;

use async_trait::async_trait;
use base::{HashMap, HashSet};
use binder::algebra::SetOperator;
use planner::{Append, Distinct, Tally};
use resources::spill::{Reordered, Reordering, Sorted, Sorter, by_columns};
use types::{Duplicates, Value};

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
    /// Keeps the rows that have not been met before.
    pub fn keep_new(&mut self, cx: &Context<'_>, rows: &mut Vec<Row>) -> Result<(), Failure> {
        rows.retain(|row| {
            let is_new = !self.rows.contains(row);
            if is_new {
                self.reservation.add_key(row);
                self.rows.insert(row.clone());
            }
            is_new
        });
        Ok(self.reservation.check(cx)?)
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

/// Holds each left row against a count of the right rows like it. DISTINCT is an EXCEPT of nothing.
pub struct Tallying {
    rule: Rule,
    /// Without it, a row is its own key.
    distinct: Option<Rc<Distinct>>,
    left: Stream,
    right: Option<Stream>,
    counts: HashMap<Row, i64>,
    reservation: MemoryReservation,
    /// All the rest of its rows, once the counts have outgrown memory.
    spilled: Option<Box<Reordered>>,
}

#[derive(Clone, Copy)]
struct Rule(SetOperator, Duplicates);

impl Rule {
    /// Whether a left row goes out. `count` is left as the next one like it must find it.
    fn admits(self, count: &mut i64) -> bool {
        let (is_matched, wants_matches) = (*count > 0, self.0 == SetOperator::Intersect);
        *count = match self.1 {
            Duplicates::Keep => *count - i64::from(is_matched),
            Duplicates::Drop => i64::from(!wants_matches),
        };
        is_matched == wants_matches
    }
}

impl Tallying {
    pub fn new(tally: &Tally, parameters: &Parameters) -> Self {
        let rule = Rule(tally.operator, tally.duplicates);
        Self {
            right: Some(Stream::open(&tally.right, parameters)),
            ..Self::alone(rule, Stream::open(&tally.left, parameters))
        }
    }

    pub fn distinct(distinct: &Rc<Distinct>, parameters: &Parameters) -> Self {
        let rule = Rule(SetOperator::Except, Duplicates::Drop);
        Self {
            distinct: Some(distinct.clone()),
            ..Self::alone(rule, Stream::open(&distinct.input, parameters))
        }
    }

    fn alone(rule: Rule, left: Stream) -> Self {
        Self {
            rule,
            distinct: None,
            left,
            right: None,
            counts: HashMap::default(),
            reservation: MemoryReservation::default(),
            spilled: None,
        }
    }

    fn key_of(&self, row: &Row) -> Row {
        (self.distinct.as_ref()).map_or_else(|| row.clone(), |it| pick(row, &it.on))
    }

    /// Lets `change` at the count of `key`. One of zero is not kept.
    fn with_count<T>(&mut self, key: Row, change: impl FnOnce(&mut i64) -> T) -> T {
        if let Some(count) = self.counts.get_mut(&key) {
            return change(count);
        }
        let mut count = 0;
        let outcome = change(&mut count);
        if count > 0 {
            self.reservation.add_key(&key);
            self.counts.insert(key, count);
        }
        outcome
    }

    async fn spill(&mut self, cx: &Context<'_>) -> Result<Reordered, Failure> {
        base::rare!("sql: a set of rows spills");
        let width = self.counts.keys().next().map_or(0, Row::len);
        let mut sorted = self.sort_the_rest(cx, width).await?;
        let mut output = Reordering::new(&cx.executor.spill);
        let (mut key, mut count) = (Row::new(), 0);
        while let Some(rows) = sorted.take(cx.batch_rows()).await? {
            cx.breathe(rows.len());
            for mut values in rows {
                let row = values.split_off(width + 1);
                let Some(Value::Integer(mark)) = values.pop() else {
                    unreachable!("a number follows each key")
                };
                if values != key {
                    (key, count) = (values, 0);
                }
                if mark <= 0 {
                    count -= mark;
                } else if self.rule.admits(&mut count) {
                    output.add(mark.into(), row).await?;
                }
            }
        }
        drop(sorted);
        Ok(output.finish().await?)
    }

    /// After each key comes minus a count, or else a left row's number, from 1, and the row.
    async fn sort_the_rest(&mut self, cx: &Context<'_>, width: usize) -> Result<Sorted, Failure> {
        let mut sorter = Sorter::of_rows(&cx.executor.spill, by_columns(0..width));
        let marked = |key: Row, mark: i64, row: Row| -> Row {
            key.into_iter().chain([mark.into()]).chain(row).collect()
        };
        self.reservation = MemoryReservation::default();
        for (key, count) in std::mem::take(&mut self.counts) {
            sorter.add_rows([marked(key, -count, Row::new())]).await?;
            cx.breathe(1);
        }
        while let Some(rows) = self.next_right(cx).await? {
            let rows = rows.into_iter().map(|key| marked(key, -1, Row::new()));
            sorter.add_rows(rows).await?;
        }
        let mut numbers = 1..;
        while let Some(rows) = self.left.next(cx).await? {
            let rows = rows.into_iter().zip(&mut numbers);
            let rows = rows.map(|(row, number)| marked(self.key_of(&row), number, row));
            sorter.add_rows(rows).await?;
        }
        Ok(sorter.finish().await?)
    }

    async fn next_right(&mut self, cx: &Context<'_>) -> Pulled {
        match &mut self.right {
            Some(right) => right.next(cx).await,
            None => Ok(None),
        }
    }
}

#[async_trait(?Send)]
impl Source for Tallying {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        if (self.reservation).must_spill(cx, !self.left.node.has_effects)? {
            self.spilled = Some(Box::pin(self.spill(cx)).await?.into());
        }
        if let Some(spilled) = &mut self.spilled {
            return Ok(spilled.take(wanted).await?);
        }
        if let Some(rows) = self.next_right(cx).await? {
            for row in rows {
                self.with_count(row, |count| *count += 1);
            }
            return Ok(Some(Vec::new()));
        }
        let (mut rows, rule) = (self.left.take(cx, wanted).await?, self.rule);
        if let Some(rows) = &mut rows {
            rows.retain(|row| self.with_count(self.key_of(row), |count| rule.admits(count)));
        }
        Ok(rows)
    }
}

//! Hash joins, and what all joins share. Each gives its rows in the order of the left side.

use std::collections::VecDeque;
use std::rc::Rc;

use async_trait::async_trait;
use base::HashMap;
use planner::{HashJoin, JoinKind, Pairing};
use types::{Columns, Expr, SqlError, Value};

use super::{Pulled, Source, Stream};
use crate::Failure;
use crate::execute::memory::MemoryReservation;
use crate::execute::{Context, Parameters, Row};

/// The most that is hashed only to save time.
const MAX_OPTIONAL_BYTES: usize = 64 << 20;

/// One row followed by another.
pub struct Pair<'a>(pub &'a [Value], pub &'a [Value]);

impl Columns for Pair<'_> {
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        match index.checked_sub(self.0.len()) {
            None => self.0.column(index),
            Some(index) => self.1.column(index),
        }
    }
}

/// The row that a join gives for these two. A side that is empty is all nulls.
pub fn joined(pairing: &Pairing, left: &[Value], right: &[Value]) -> Row {
    let value = |&column: &usize| match column.checked_sub(pairing.left_width) {
        None => left.get(column),
        Some(column) => right.get(column),
    };
    let values = pairing.columns.iter().map(value);
    values
        .map(|it| it.cloned().unwrap_or(Value::Null))
        .collect()
}

/// Whether a left row goes out by itself, once all its partners are known.
pub fn goes_alone(kind: JoinKind, has_partner: bool) -> bool {
    match kind {
        JoinKind::Inner | JoinKind::Right => false,
        JoinKind::Left | JoinKind::Full | JoinKind::Anti => !has_partner,
        JoinKind::Semi => has_partner,
    }
}

pub struct Hashing {
    join: Rc<HashJoin>,
    parameters: Parameters,
    left: Stream,
    right: Option<Hashed>,
    /// Left rows, each with its bucket if it has one.
    waiting: VecDeque<(Row, Option<usize>)>,
    /// How much of its bucket the first of those has been tried with, and whether any matched.
    tried: usize,
    has_partner: bool,
    /// How many right rows have been looked at since the left side ended.
    swept: usize,
}

#[derive(Default)]
pub struct Hashed {
    rows: Vec<Row>,
    is_matched: Vec<bool>,
    buckets: Vec<Vec<usize>>,
    bucket_of: HashMap<Row, usize>,
    reservation: MemoryReservation,
}

impl Hashed {
    async fn of(
        cx: &Context<'_>,
        join: &HashJoin,
        parameters: &Parameters,
    ) -> Result<Self, Failure> {
        let (mut hashed, mut input) = (Self::default(), Stream::open(&join.right, parameters));
        while let Some(rows) = input.next(cx).await? {
            hashed.extend(cx, &join.right_key, rows, parameters).await?;
            hashed.reservation.check(cx)?;
        }
        Ok(hashed)
    }

    pub async fn extend(
        &mut self,
        cx: &Context<'_>,
        key: &[Expr],
        rows: Vec<Row>,
        parameters: &Parameters,
    ) -> Result<(), Failure> {
        let keys = cx.evaluate(key, &rows, parameters).await?;
        (rows.into_iter().zip(keys)).for_each(|(row, key)| self.add(row, key));
        Ok(())
    }

    /// Whether it is worth holding, by one who has another way.
    pub fn is_affordable(&mut self, cx: &Context<'_>) -> bool {
        self.reservation.bytes() <= MAX_OPTIONAL_BYTES && self.reservation.check(cx).is_ok()
    }

    pub fn having(&self, key: &[Value]) -> impl Iterator<Item = &Row> {
        let places = self.bucket_of.get(key).map(|&bucket| &self.buckets[bucket]);
        places.into_iter().flatten().map(|&place| &self.rows[place])
    }

    fn add(&mut self, row: Row, key: Row) {
        if !key.iter().any(Value::is_null) {
            let bucket = self.bucket_of.entry(key).or_insert_with_key(|key| {
                self.reservation.add_key(key);
                self.buckets.push(Vec::with_capacity(1));
                self.buckets.len() - 1
            });
            self.buckets[*bucket].push(self.rows.len());
        }
        self.reservation.add(&row);
        self.rows.push(row);
        self.is_matched.push(false);
    }
}

impl Hashing {
    pub fn new(join: &Rc<HashJoin>, parameters: &Parameters) -> Self {
        Self {
            join: join.clone(),
            parameters: parameters.clone(),
            left: Stream::open(&join.left, parameters),
            right: None,
            waiting: VecDeque::new(),
            tried: 0,
            has_partner: false,
            swept: 0,
        }
    }

    /// One that takes over the rest of the left rows from another join.
    pub fn taking_over(
        join: &Rc<HashJoin>,
        parameters: &Parameters,
        left: Stream,
        right: Hashed,
    ) -> Self {
        Self {
            left,
            right: Some(right),
            ..Self::new(join, parameters)
        }
    }

    /// False if no more left rows can make a difference.
    async fn read_left(&mut self, cx: &Context<'_>, wanted: usize) -> Result<bool, Failure> {
        let (join, parameters) = (&self.join, &self.parameters);
        let rows = self.left.take(cx, wanted).await?;
        let keeps_right = matches!(join.pairing.kind, JoinKind::Right | JoinKind::Full);
        if self.right.is_none() && (rows.is_some() || keeps_right) {
            self.right = Some(Hashed::of(cx, join, parameters).await?);
        }
        let (Some(rows), Some(right)) = (rows, &self.right) else {
            return Ok(false);
        };
        if right.buckets.is_empty() && !goes_alone(join.pairing.kind, false) {
            return Ok(false);
        }
        let keys = cx.evaluate(&join.left_key, &rows, parameters).await?;
        let buckets = keys.iter().map(|key| right.bucket_of.get(key).copied());
        self.waiting.extend(rows.into_iter().zip(buckets));
        Ok(true)
    }

    /// The next pairs to try, by their places. `None` on the right ends a left row's.
    fn candidates(&mut self, most: usize) -> Vec<(usize, Option<usize>)> {
        let right = self
            .right
            .as_ref()
            .expect("it is read before any row waits");
        let one_will_do = !self.join.pairing.kind.gives_pairs();
        let mut candidates = Vec::new();
        for (place, (_, bucket)) in self.waiting.iter().enumerate() {
            let mut rest = bucket.map_or(&[][..], |bucket| &right.buckets[bucket][self.tried..]);
            if one_will_do && place == 0 && self.has_partner {
                rest = &[];
            } else if one_will_do && self.join.condition.is_none() {
                rest = &rest[..rest.len().min(1)];
            }
            let room = most.saturating_sub(candidates.len());
            candidates.extend(rest.iter().take(room).map(|&row| (place, Some(row))));
            if rest.len() > room {
                self.tried += room;
                break;
            }
            candidates.push((place, None));
            self.tried = 0;
        }
        candidates
    }

    /// The next right rows that found no partner, if they are wanted.
    fn sweep(&mut self, most: usize) -> Option<Vec<Row>> {
        let (right, pairing) = (self.right.as_ref()?, &self.join.pairing);
        let places = self.swept..right.rows.len().min(self.swept + most);
        if places.is_empty() || !matches!(pairing.kind, JoinKind::Right | JoinKind::Full) {
            return None;
        }
        self.swept = places.end;
        let lone = places.filter(|&place| !right.is_matched[place]);
        Some(
            lone.map(|it| joined(pairing, &[], &right.rows[it]))
                .collect(),
        )
    }
}

#[async_trait(?Send)]
impl Source for Hashing {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        if self.waiting.is_empty() && (self.swept > 0 || !self.read_left(cx, wanted).await?) {
            return Ok(self.sweep(cx.batch_rows()));
        }
        let candidates = self.candidates(cx.batch_rows());
        cx.breathe(candidates.len());
        let right = self
            .right
            .as_mut()
            .expect("it is read before any row waits");
        let (pairing, waiting) = (&self.join.pairing, &self.waiting);
        let mut truths = Vec::new().into_iter();
        if let Some(condition) = &self.join.condition {
            let pair = |&(left, row): &(usize, Option<usize>)| {
                Some(Pair(&waiting[left].0, &right.rows[row?]))
            };
            let pairs: Vec<_> = candidates.iter().filter_map(pair).collect();
            truths = (cx.test(condition, &pairs, &self.parameters).await?).into_iter();
        }
        let (mut rows, mut ended) = (Vec::new(), 0);
        for (left, partner) in candidates {
            let left = &waiting[left].0;
            match partner {
                Some(_) if truths.next() == Some(false) => {}
                Some(partner) => {
                    self.has_partner = true;
                    right.is_matched[partner] = true;
                    if pairing.kind.gives_pairs() {
                        rows.push(joined(pairing, left, &right.rows[partner]));
                    }
                }
                None => {
                    ended += 1;
                    if goes_alone(pairing.kind, std::mem::take(&mut self.has_partner)) {
                        rows.push(joined(pairing, left, &[]));
                    }
                }
            }
        }
        self.waiting.drain(..ended);
        Ok(Some(rows))
    }
}

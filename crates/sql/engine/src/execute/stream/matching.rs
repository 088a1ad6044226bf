//! What every kind of join shares: a hash table of right rows, and the pairing of left rows with those.

use std::collections::VecDeque;
use std::ops::Range;

use base::HashMap;
use planner::{HashJoin, JoinKind, Pairing};
use types::{Columns, Expr, SqlError, Value};

use super::band::BandIndex;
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

#[derive(Default)]
pub struct Hashed {
    pub rows: Vec<Row>,
    is_matched: Vec<bool>,
    pub buckets: Vec<Vec<usize>>,
    bucket_of: HashMap<Row, usize>,
    pub reservation: MemoryReservation,
}

impl Hashed {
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

    pub fn add(&mut self, row: Row, key: Row) {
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

/// Pairs left rows with hashed right ones.
pub struct Matching {
    pub right: Hashed,
    /// Present if the buckets have been sorted for the join's band.
    pub band: Option<BandIndex>,
    waiting: VecDeque<Waiting>,
    /// How much of its bucket the first of those has been tried with, and whether any matched.
    tried: usize,
    has_partner: bool,
    /// How many right rows have been looked at since the left side ended.
    swept: usize,
}

struct Waiting {
    row: Row,
    /// Its bucket, and the places in that of the rows that it is to be tried with.
    bucket: Option<(usize, Range<usize>)>,
    /// Follows each row that comes of it.
    tag: Option<Value>,
}

impl Matching {
    pub fn new(right: Hashed) -> Self {
        Self {
            right,
            band: None,
            waiting: VecDeque::new(),
            tried: 0,
            has_partner: false,
            swept: 0,
        }
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn add(&mut self, row: Row, key: &[Value], tag: Option<Value>) {
        self.add_within(row, key, None, tag);
    }

    /// The same for a row whose start and end in the join's band may be known.
    pub fn add_within(&mut self, row: Row, key: &[Value], span: Option<Row>, tag: Option<Value>) {
        let bucket = self
            .right
            .bucket_of
            .get(key)
            .map(|&bucket| match (&self.band, span) {
                (Some(band), Some(span)) => (bucket, band.within(bucket, &span)),
                _ => (bucket, 0..self.right.buckets[bucket].len()),
            });
        self.waiting.push_back(Waiting { row, bucket, tag });
    }

    /// The next pairs to try, by their places. `None` on the right ends a left row's.
    fn candidates(&mut self, join: &HashJoin, most: usize) -> Vec<(usize, Option<usize>)> {
        let right = &self.right;
        let one_will_do = !join.pairing.kind.gives_pairs();
        let mut candidates = Vec::new();
        for (place, Waiting { bucket, .. }) in self.waiting.iter().enumerate() {
            let mut rest = bucket.as_ref().map_or(&[][..], |(bucket, places)| {
                &right.buckets[*bucket][places.start + self.tried..places.end]
            });
            if one_will_do && place == 0 && self.has_partner {
                rest = &[];
            } else if one_will_do && join.condition.is_none() {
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

    /// Tries one batch of pairs.
    pub async fn step(
        &mut self,
        cx: &Context<'_>,
        join: &HashJoin,
        parameters: &Parameters,
    ) -> Result<Vec<Row>, Failure> {
        let candidates = self.candidates(join, cx.batch_rows());
        cx.breathe(candidates.len());
        let (pairing, waiting, right) = (&join.pairing, &self.waiting, &mut self.right);
        let mut truths = Vec::new().into_iter();
        if let Some(condition) = &join.condition {
            let pair = |&(left, row): &(usize, Option<usize>)| {
                Some(Pair(&waiting[left].row, &right.rows[row?]))
            };
            let pairs: Vec<_> = candidates.iter().filter_map(pair).collect();
            truths = (cx.test(condition, &pairs, parameters).await?).into_iter();
        }
        let (mut rows, mut ended) = (Vec::new(), 0);
        for (left, partner) in candidates {
            let mut give = |partner: &[Value]| {
                let mut row = joined(pairing, &waiting[left].row, partner);
                row.extend(waiting[left].tag.clone());
                rows.push(row);
            };
            match partner {
                Some(_) if truths.next() == Some(false) => {}
                Some(partner) => {
                    self.has_partner = true;
                    right.is_matched[partner] = true;
                    if pairing.kind.gives_pairs() {
                        give(&right.rows[partner]);
                    }
                }
                None => {
                    ended += 1;
                    if goes_alone(pairing.kind, std::mem::take(&mut self.has_partner)) {
                        give(&[]);
                    }
                }
            }
        }
        self.waiting.drain(..ended);
        Ok(rows)
    }

    /// The next right rows that found no partner, if they are wanted.
    pub fn sweep(&mut self, pairing: &Pairing, most: usize) -> Option<Vec<Row>> {
        let right = &self.right;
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

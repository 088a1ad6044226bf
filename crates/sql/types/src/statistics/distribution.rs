//! The values of one column or expression in a sample, sorted. Their runs are its common values, and
//! their ranks its histogram.

use std::ops::Bound;

use super::sample::STAND_IN;
use crate::{Type, Value};

/// A value that the sample has less often than this may be as rare as any.
const MIN_COMMON: usize = 4;
/// As many as PostgreSQL shows of common values, and of a histogram's buckets.
const SHOWN: usize = 100;

pub struct Distribution {
    /// None is null.
    values: Vec<Value>,
    /// With the nulls.
    sampled: f64,
    /// In the whole table, without null.
    pub distinct: f64,
    /// The share of the rows that has any one value that is not common.
    rare_share: f64,
    pub(super) size_bytes: usize,
}

impl Distribution {
    /// `counted` is how many distinct values all the `rows` have, if that is known.
    pub(super) fn new(mut values: Vec<Value>, rows: f64, counted: Option<f64>) -> Self {
        let sampled = (values.len() as f64).max(0.5);
        values.retain(|it| !it.is_null());
        values.sort_unstable();
        let runs = Vec::from_iter(values.chunk_by(|a, b| a == b).map(<[_]>::len));
        let (present, seen) = (values.len() as f64, runs.len() as f64);
        let lone = runs.iter().filter(|it| **it == 1).count() as f64;
        // Haas and Stokes' estimator, which is PostgreSQL's too.
        let guessed = present * seen
            / (present - lone + lone * sampled / rows.max(sampled)).max(f64::EPSILON);
        let distinct = counted
            .filter(|it| lone > 0.0 || *it > 1.1 * seen)
            .unwrap_or(guessed)
            .max(seen);
        let common = runs.iter().filter(|it| **it >= MIN_COMMON);
        let (common_rows, commons) = (common.clone().sum::<usize>() as f64, common.count() as f64);
        let rare_rows = (present - common_rows).max(0.5) / (distinct - commons).max(1.0);
        Self {
            size_bytes: values.iter().map(Value::size_bytes).sum(),
            values,
            sampled,
            distinct,
            rare_share: rare_rows.min(MIN_COMMON as f64) / sampled,
        }
    }

    /// Whether no row was sampled.
    pub fn is_empty(&self) -> bool {
        self.sampled < 1.0
    }

    /// The share of the rows that have this value, which may be null.
    pub fn share_of(&self, value: &Value) -> f64 {
        if value.is_null() {
            return 1.0 - self.values.len() as f64 / self.sampled;
        }
        match self.values.partition_point(|it| it <= value)
            - self.values.partition_point(|it| it < value)
        {
            ..MIN_COMMON => self.rare_share,
            count => count as f64 / self.sampled,
        }
    }

    pub fn share_between(&self, lower: Bound<&Value>, upper: Bound<&Value>) -> f64 {
        let below = match lower {
            Bound::Included(value) => self.rank(value, false),
            Bound::Excluded(value) => self.rank(value, true),
            Bound::Unbounded => 0.0,
        };
        let through = match upper {
            Bound::Included(value) => self.rank(value, true),
            Bound::Excluded(value) => self.rank(value, false),
            Bound::Unbounded => self.values.len() as f64,
        };
        // A range that lies beyond the sample may hold all the rows that have come since.
        let is_outside = through == 0.0 || below == self.values.len() as f64;
        ((through - below) / self.sampled).max(if is_outside {
            0.5 / self.sampled
        } else {
            self.rare_share
        })
    }

    /// How many of the values come before this one. Between two numbers or times it is a fraction.
    fn rank(&self, value: &Value, with_equals: bool) -> f64 {
        let before = self
            .values
            .partition_point(|it| it < value || with_equals && it == value);
        let part = || {
            let [low, high] = [
                self.values.get(before.checked_sub(1)?)?,
                self.values.get(before)?,
            ]
            .map(magnitude);
            Some((magnitude(value)? - low?) / (high? - low?)).filter(|it| it.is_finite())
        };
        before as f64 + part().map_or(0.0, |it| it - 0.5)
    }

    /// What `pg_stats` shows of a column of type `ty`: its commonest values with their shares, and the
    /// bounds that divide the others evenly.
    pub fn summary(&self, ty: Type) -> (Vec<(&Value, f64)>, Vec<&Value>) {
        let is_real = |run: &&[Value]| ty == Type::Boolean || run[0] != STAND_IN;
        let mut runs = Vec::from_iter(self.values.chunk_by(|a, b| a == b).filter(is_real));
        runs.sort_by_key(|it| std::cmp::Reverse(it.len()));
        let least = match runs.len() <= SHOWN {
            true => 2,
            false => MIN_COMMON.max(2 * self.values.len() / runs.len()),
        };
        let (common, others) =
            runs.split_at(runs.partition_point(|it| it.len() >= least).min(SHOWN));
        let mut rest = Vec::from_iter(others.iter().copied().flatten());
        rest.sort();
        let buckets = others.len().saturating_sub(1).min(SHOWN);
        let bounds = (0..=buckets)
            .filter_map(|it| Some(rest[(it * rest.len().saturating_sub(1)).checked_div(buckets)?]));
        let shares = common
            .iter()
            .map(|run| (&run[0], run.len() as f64 / self.sampled));
        (shares.collect(), bounds.collect())
    }
}

fn magnitude(value: &Value) -> Option<f64> {
    match value {
        Value::Integer(number) => Some(*number as f64),
        Value::Timestamp(moment) | Value::TimestampTz(moment) => Some(moment.0 as f64),
        _ => None,
    }
}

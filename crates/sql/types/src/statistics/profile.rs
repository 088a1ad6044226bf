//! The statistics of a whole table, from the samples of some of its shards.

use std::collections::VecDeque;
use std::rc::Rc;

use base::SharedCell;
use base::effort::{self, SLICE};
use bytes::Bytes;

use super::sketch::Sketch;
use super::{Distribution, Sample};
use crate::{Expr, Padding, Value};

const MAX_ROWS: usize = 6000;
const MAX_ROW_BYTES: usize = 1 << 20;
/// For the distributions that it keeps, together.
const MAX_DISTRIBUTION_BYTES: usize = 4 << 20;
/// An expression that costs more than this for a row is not tried on the rest.
const EFFORT_FOR_A_ROW: u64 = SLICE / 128;

/// What is known of a table's rows, from a sample of its shards.
pub struct TableStatistics {
    pub profile: Profile,
    /// Differs if anything else here does.
    pub version: u64,
    /// Whether an ANALYZE has asked for them.
    pub is_analyzed: bool,
}

pub struct Profile {
    pub rows: f64,
    sample: Vec<Bytes>,
    /// For each of the first columns, its number of distinct values and their bytes in an average row.
    columns: Vec<(f64, f64)>,
    distributions: SharedCell<VecDeque<(Expr, Rc<Distribution>)>>,
}

impl Profile {
    /// `share` is that of the table which the sampled shards hold.
    pub fn new(samples: Vec<Sample>, share: f64) -> Self {
        let count: f64 = samples.iter().map(|it| it.count as f64).sum();
        let width = samples.iter().map(|it| it.columns.len()).max().unwrap_or(0);
        let column = |place: usize| {
            let each = Vec::from_iter(samples.iter().filter_map(|it| it.columns.get(place)));
            effort::progress(4096 * each.len());
            let bytes: f64 = each.iter().map(|it| it.1 as f64).sum();
            (distinct(&each, share), bytes / count.max(1.0))
        };
        let columns = (0..width).map(column).collect();
        let cutoff = samples.iter().map(|it| it.cutoff).min().unwrap_or(0);
        let mut rows = Vec::from_iter(
            samples
                .into_iter()
                .flat_map(|it| it.rows)
                .filter(|it| it.0 < cutoff),
        );
        rows.sort_unstable();
        let mut bytes = 0;
        let has_room = |row: &Bytes| {
            bytes += row.len();
            bytes <= MAX_ROW_BYTES
        };
        Self {
            rows: (count / share).round(),
            sample: rows
                .into_iter()
                .map(|it| it.1)
                .take(MAX_ROWS)
                .take_while(has_room)
                .collect(),
            columns,
            distributions: SharedCell::default(),
        }
    }

    /// As if the table had so many times its rows. A column that has few values gains none.
    pub fn scaled(&self, times: f64) -> Self {
        let column = |&(distinct, bytes): &(f64, f64)| match distinct > 0.1 * self.rows {
            true => (distinct * times, bytes),
            false => (distinct, bytes),
        };
        Self {
            rows: self.rows * times,
            sample: self.sample.clone(),
            columns: self.columns.iter().map(column).collect(),
            distributions: SharedCell::default(),
        }
    }

    /// The most memory that it comes to take.
    pub fn size_bytes(&self) -> usize {
        self.sample_bytes() + self.room_for_distributions()
    }

    fn sample_bytes(&self) -> usize {
        self.sample
            .iter()
            .map(|it| size_of::<Bytes>() + it.len())
            .sum()
    }

    fn room_for_distributions(&self) -> usize {
        MAX_DISTRIBUTION_BYTES.min(8 * self.sample_bytes())
    }

    pub fn average_bytes(&self, column: usize) -> Option<f64> {
        Some(self.columns.get(column)?.1)
    }

    /// How many values other than null a pure expression has. `padding` is the table's.
    pub fn distinct(&self, expr: &Expr, padding: &Padding) -> f64 {
        (self.counted(expr)).unwrap_or_else(|| self.distribution(expr, padding).distinct)
    }

    /// A count that is within its error of the number of rows is taken to be that.
    fn counted(&self, expr: &Expr) -> Option<f64> {
        let Expr::Column(column) = expr else {
            return None;
        };
        let (distinct, _) = self
            .columns
            .get(*column)
            .filter(|_| (self.sample.len() as f64) < self.rows)?;
        Some(if *distinct > 0.9 * self.rows {
            self.rows
        } else {
            distinct.round().max(1.0)
        })
    }

    pub fn distribution(&self, expr: &Expr, padding: &Padding) -> Rc<Distribution> {
        if let Some((_, known)) = self.distributions.borrow().iter().find(|it| it.0 == *expr) {
            return known.clone();
        }
        let made = Rc::new(Distribution::new(
            self.values(expr, padding).collect(),
            self.rows,
            self.counted(expr),
        ));
        let (mut kept, mut room) = (
            self.distributions.borrow_mut(),
            Some(self.room_for_distributions()),
        );
        kept.push_front((expr.clone(), made.clone()));
        kept.retain(|(expr, it)| {
            room = room.and_then(|room| room.checked_sub(expr.size_bytes() + it.size_bytes));
            room.is_some()
        });
        made
    }

    /// What a pure expression gives for each sampled row on which it does not fail, in no order.
    pub fn values(&self, expr: &Expr, padding: &Padding) -> impl Iterator<Item = Value> {
        let value = |row: &Bytes| {
            effort::progress(size_of::<Value>());
            effort::within(EFFORT_FOR_A_ROW, || {
                expr.evaluate(&*padding.fill(row)?, &[])
            })
            .ok()
        };
        self.sample.iter().map_while(value).flatten()
    }
}

/// Each doubling of the shards is taken to multiply the count as the last one did.
fn distinct(shards: &[&(Sketch, u64)], share: f64) -> f64 {
    let count = |shards: &[&(Sketch, u64)]| {
        let mut all = Sketch::default();
        shards.iter().for_each(|it| all.merge(&it.0));
        all.count().max(1.0)
    };
    let (of_all, of_half) = (count(shards), count(&shards[..shards.len().div_ceil(2)]));
    of_all * (of_all / of_half).clamp(1.0, 2.0).powf(-share.log2())
}

#[cfg(test)]
mod tests {
    use std::ops::Bound::{Excluded, Included};

    use super::*;
    use crate::row;
    use crate::statistics::Sampler;

    /// Of the first `sampled` of 16 shards. A row has its number, one of 500 values, and a skewed one.
    fn profile(sampled: i64) -> Profile {
        let sample = |shard: i64| {
            let mut sampler = Sampler::new(1000);
            for number in (0..160_000_i64).filter(|it| it / 500 % 16 == shard) {
                let skewed = Value::from((number % 10 > 0).then_some(number * (number % 2)));
                sampler.feed(
                    &number.to_be_bytes(),
                    &row::encode(&[number.into(), (number % 500).into(), skewed]),
                );
            }
            sampler.finish()
        };
        Profile::new((0..sampled).map(sample).collect(), sampled as f64 / 16.0)
    }

    #[track_caller]
    fn assert_near(estimate: f64, truth: f64) {
        assert!(
            (estimate / truth - 1.0).abs() < 0.2,
            "{estimate} for {truth}"
        );
    }

    #[test]
    fn a_quarter_of_the_shards_tell_as_much_as_all() {
        for profile in [profile(16), profile(4)] {
            let of = |column| profile.distribution(&Expr::Column(column), &Padding::default());
            assert_eq!(profile.rows, 160_000.0);
            assert_near(of(0).distinct, 160_000.0);
            assert_near(of(1).distinct, 500.0);
            assert_near(
                of(1).share_between(Included(&100.into()), Excluded(&200.into())),
                0.2,
            );
            assert_near(of(2).share_of(&Value::Null), 0.1);
            assert_near(of(2).share_of(&0.into()), 0.4);
            assert!(of(2).share_of(&77.into()) * profile.rows < 2.0);
        }
    }
}

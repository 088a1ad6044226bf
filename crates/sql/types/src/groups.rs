//! The groups of `GROUP BY`, each with its partial aggregates.

use base::effort;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

use crate::{Accumulator, Aggregate, Columns, Held, SqlError, Value, packed, row};

const EFFORT_FOR_A_COMPARISON: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Groups {
    /// As they were opened.
    partials: Vec<(Vec<Value>, Vec<Accumulator>)>,
    /// The hash of each key, and its place. Groups that have been decoded have none: they are only merged into others.
    #[serde(skip)]
    places: HashTable<(u32, u32)>,
    #[serde(skip)]
    size_bytes: usize,
}

impl Groups {
    /// The one group of an aggregation that has no keys.
    pub(crate) fn only(partials: Vec<Accumulator>) -> Self {
        let mut groups = Self::default();
        let place = groups.open(&[], &[]);
        groups.size_bytes += size_bytes(&partials);
        groups.partials[place].1 = partials;
        groups
    }

    /// The place of a group, which starts empty if it is new.
    #[inline]
    pub(crate) fn open(&mut self, key: &[Value], aggregates: &[Aggregate]) -> usize {
        if key.is_empty() && !self.partials.is_empty() {
            return 0;
        }
        // Rows that are in one part have the same high bits.
        let (hash, spread) = (packed::hash(key), |it: u32| {
            u64::from(it) << 40 | u64::from(it)
        });
        let is_it = |it: &(u32, u32)| it.0 == hash && self.partials[it.1 as usize].0 == key;
        if let Some((_, place)) = self.places.find(spread(hash), is_it) {
            return *place as usize;
        }
        let (place, partials) = (
            self.partials.len(),
            Vec::from_iter(aggregates.iter().map(Accumulator::new)),
        );
        self.size_bytes += size_of::<(Vec<Value>, Vec<Accumulator>)>()
            + key.iter().map(Value::size_bytes).sum::<usize>()
            + size_bytes(&partials);
        self.partials.push((key.to_vec(), partials));
        self.places
            .insert_unique(spread(hash), (hash, place as u32), |it| spread(it.0));
        place
    }

    /// Counts a row into the group `key`.
    pub(crate) fn add<R: Columns + ?Sized>(
        &mut self,
        key: &[Value],
        aggregates: &[Aggregate],
        row: &R,
        parameters: &[Value],
    ) -> Result<(), SqlError> {
        self.update(key, aggregates, |partials| {
            let mut held = Held::default();
            for (partial, aggregate) in partials.iter_mut().zip(aggregates) {
                partial.feed(aggregate, row, parameters)?;
                held.add(partial.size_bytes())?;
            }
            Ok(held.bytes())
        })
    }

    pub(crate) fn merge(&mut self, other: Self, aggregates: &[Aggregate]) -> Result<(), SqlError> {
        for (key, more) in other.partials {
            if more.len() != aggregates.len() {
                return Err(SqlError::ill_typed());
            }
            self.update(&key, aggregates, |partials| {
                let mut pairs = partials.iter_mut().zip(more);
                pairs.try_for_each(|(partial, more)| partial.merge(more))?;
                Ok(size_bytes(partials))
            })?;
        }
        Ok(())
    }

    /// `change` gives the size of the partials as it leaves them.
    fn update(
        &mut self,
        key: &[Value],
        aggregates: &[Aggregate],
        change: impl FnOnce(&mut [Accumulator]) -> Result<usize, SqlError>,
    ) -> Result<(), SqlError> {
        effort::progress(row::held_bytes(key) + size_of::<Accumulator>() * aggregates.len());
        let place = self.open(key, aggregates);
        let (_, partials) = &mut self.partials[place];
        self.size_bytes -= size_bytes(partials);
        self.size_bytes += change(partials)?;
        Ok(())
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Each group's key and partial aggregates, in the order of the keys. So an answer does not depend on which shard replied first.
    pub fn into_partials(mut self) -> impl Iterator<Item = (Vec<Value>, Vec<Accumulator>)> {
        self.partials.sort_unstable_by(|left, right| {
            effort::progress(EFFORT_FOR_A_COMPARISON);
            left.0.cmp(&right.0)
        });
        self.partials.into_iter()
    }

    pub(crate) fn finish(self, aggregates: &[Aggregate]) -> Result<Vec<Vec<Value>>, SqlError> {
        let finish = |group| Self::finish_one(group, aggregates);
        self.into_partials().map(finish).collect()
    }

    pub(crate) fn finish_unsorted(
        self,
        aggregates: &[Aggregate],
    ) -> Result<Vec<Vec<Value>>, SqlError> {
        let finish = |group| Self::finish_one(group, aggregates);
        self.partials.into_iter().map(finish).collect()
    }

    /// A group's row: its key, then its aggregates.
    pub fn finish_one(
        (mut row, partials): (Vec<Value>, Vec<Accumulator>),
        aggregates: &[Aggregate],
    ) -> Result<Vec<Value>, SqlError> {
        row.reserve_exact(partials.len());
        for (partial, aggregate) in partials.iter().zip(aggregates) {
            base::effort::progress(partial.size_bytes());
            row.push(partial.finish(aggregate)?);
        }
        Ok(row)
    }
}

fn size_bytes(partials: &[Accumulator]) -> usize {
    partials.iter().map(Accumulator::size_bytes).sum()
}

//! The groups of `GROUP BY`, each with its partial aggregates.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Accumulator, Aggregate, Columns, Held, SqlError, Value, row};

/// Ordered by key, so that an answer does not depend on which shard replied first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Groups {
    partials: BTreeMap<Vec<Value>, Vec<Accumulator>>,
    #[serde(skip)]
    size_bytes: usize,
}

impl Groups {
    /// Starts an empty group.
    pub(crate) fn open(&mut self, key: &[Value], aggregates: &[Aggregate]) {
        let partials: Vec<_> = aggregates.iter().map(Accumulator::new).collect();
        self.size_bytes += size_of::<(Vec<Value>, Vec<Accumulator>)>()
            + key.iter().map(Value::size_bytes).sum::<usize>()
            + size_bytes(&partials);
        self.partials.insert(key.to_vec(), partials);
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
        base::effort::progress(row::held_bytes(key) + size_of::<Accumulator>() * aggregates.len());
        loop {
            if let Some(partials) = self.partials.get_mut(key) {
                self.size_bytes -= size_bytes(partials);
                self.size_bytes += change(partials)?;
                return Ok(());
            }
            self.open(key, aggregates);
        }
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Each group's key and partial aggregates, in the order of the keys.
    pub fn into_partials(self) -> impl Iterator<Item = (Vec<Value>, Vec<Accumulator>)> {
        self.partials.into_iter()
    }

    pub(crate) fn finish(self, aggregates: &[Aggregate]) -> Result<Vec<Vec<Value>>, SqlError> {
        let finish = |group| Self::finish_one(group, aggregates);
        self.into_partials().map(finish).collect()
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

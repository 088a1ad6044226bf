//! Notes where sequences stand. They have no history, so each is asked *after* the commits that are backed up:
//! its position is then past every number that those have used.
//!
//! That fails if a `setval` has taken it back meanwhile. So the oracle's clock is noted too, after the
//! sequences and as if it were one. A restore [heeds](past_rows) a step back only from that time on.

use std::collections::BTreeMap;

use base::{Key, Slot, TableId, Timestamp};
use coordinator::Counter;
use engine::Image;
use futures_util::{StreamExt, TryStreamExt, stream};
use types::sequence::{Position, Progression};

use crate::{Error, Job};

const QUESTIONS_AT_ONCE: usize = 256;

pub fn clock_key() -> Key {
    Key::new(TableId::RESTORE, b"clock", Slot(0))
}

/// Where a sequence must start, given its last position that was seen before some moment and those that were
/// seen just after it.
pub fn past_rows(progression: Progression, seen: &[Position]) -> Option<Position> {
    let further = |one, other| progression.further(one, other);
    if progression.cycles || seen.is_sorted_by(|one, next| further(*one, *next) == *next) {
        return seen.last().copied();
    }
    // Nobody saw how far it had got when it was taken back.
    Some(progression.leap(seen.iter().copied().reduce(further)?))
}

pub struct Sequences {
    /// By the keys of their definitions.
    defined: BTreeMap<Key, Counter>,
    /// Each with when it was dropped or restarted. A restore may stop just before that.
    retired: Vec<(Timestamp, Counter)>,
    /// By their counters' keys.
    noted: BTreeMap<Key, Position>,
}

impl Sequences {
    pub fn of(image: &Image) -> Result<Self, Error> {
        let oids = Image::oid_counter();
        let mut sequences = Self {
            defined: [(oids.key.clone(), oids)].into(),
            retired: Vec::new(),
            noted: BTreeMap::new(),
        };
        image
            .rows()
            .try_for_each(|(key, row)| sequences.follow(Timestamp::ZERO, key, Some(row)))?;
        Ok(sequences)
    }

    /// Takes in a change to one of the catalog's rows.
    pub fn follow(
        &mut self,
        commit: Timestamp,
        key: &Key,
        row: Option<&[u8]>,
    ) -> Result<(), Error> {
        self.retired
            .extend(self.defined.remove(key).map(|it| (commit, it)));
        if let Some(counter) = row.map_or(Ok(None), |row| Image::counter_in(key, row))? {
            self.defined.insert(key.clone(), counter);
        }
        Ok(())
    }

    /// The positions that have not been noted before, now that every commit up to `through` has been followed.
    pub async fn look(
        &mut self,
        job: &Job<'_>,
        through: Timestamp,
    ) -> Result<Vec<(Key, Position)>, Error> {
        let ask = async |counter: Counter| {
            let ask = async || Ok(job.cluster.coordinator.position_of(counter.clone()).await?);
            Ok::<_, Error>((counter.key.clone(), job.insist(ask).await?))
        };
        let counters = (self.retired.iter().map(|it| &it.1))
            .chain(self.defined.values())
            .cloned();
        let answers = stream::iter(counters).map(ask).buffered(QUESTIONS_AT_ONCE);
        let earlier = std::mem::replace(&mut self.noted, answers.try_collect().await?);
        self.retired.retain(|(at, _)| *at > through);
        let moved = self
            .noted
            .iter()
            .filter(|(key, it)| earlier.get(*key) != Some(it));
        let mut moved = Vec::from_iter(moved.map(|(key, it)| (key.clone(), *it)));
        if !moved.is_empty() {
            let now = job.begin().await?.snapshot();
            moved.push((clock_key(), Position::After(now.0.cast_signed())));
        }
        Ok(moved)
    }
}

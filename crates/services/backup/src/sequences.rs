//! Notes where sequences stand. They have no history, so each is asked *after* the commits that are backed up:
//! its position is then past every number that those have used.

use std::collections::BTreeMap;

use base::{Key, Timestamp};
use coordinator::Counter;
use engine::Image;
use futures_util::{StreamExt, TryStreamExt, stream};
use types::sequence::Position;

use crate::{Error, Job};

const QUESTIONS_AT_ONCE: usize = 256;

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
        Ok(moved.map(|(key, it)| (key.clone(), *it)).collect())
    }
}

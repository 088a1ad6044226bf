//! Notes where sequences stand. Their draws have no history, so each is asked *after* the commits that are backed up:
//! its position is then past every number that those have used.
//!
//! A `setval` may have taken it back meanwhile. So the position of any moment is the one that the next jump
//! left, and a round notes its jumps too, each under a key of its own.

use std::collections::BTreeMap;

use base::{Key, Slot, TableId, Timestamp};
use coordinator::{Counter, Jump};
use engine::Image;
use futures_util::{StreamExt, TryStreamExt, stream};
use types::sequence::Position;

use crate::{Error, Job};

const QUESTIONS_AT_ONCE: usize = 256;
/// Beyond this many of a counter's jumps in one round, neighbours are noted as one.
const MAX_JUMPS: usize = 4096;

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

    /// The positions that have not been noted before, now that every commit of a round has been followed.
    pub async fn look(
        &mut self,
        job: &Job<'_>,
        [after, through]: [Timestamp; 2],
    ) -> Result<Vec<(Key, Position)>, Error> {
        let ask = async |counter: Counter| {
            let ask = async || {
                let (coordinator, mut jumps) = (&job.cluster.coordinator, Vec::new());
                let note = |jump| note_jump(&counter, &mut jumps, jump);
                let position = coordinator
                    .retrace(&counter, [after, through], note)
                    .await?;
                Ok((position, jumps))
            };
            Ok::<_, Error>((counter.key.clone(), job.insist(ask).await?))
        };
        let counters = (self.retired.iter().map(|it| &it.1))
            .chain(self.defined.values())
            .cloned();
        let answers = stream::iter(counters).map(ask).buffered(QUESTIONS_AT_ONCE);
        let answers: BTreeMap<_, _> = answers.try_collect().await?;
        let (earlier, mut news) = (std::mem::take(&mut self.noted), Vec::new());
        self.retired.retain(|(at, _)| *at > through);
        for (key, (position, jumps)) in answers {
            if earlier.get(&key) != Some(&position) || !jumps.is_empty() {
                news.push((key.clone(), position));
            }
            news.extend(jumps.iter().map(|it| (jump_key(&key, it.at), it.from)));
            self.noted.insert(key, position);
        }
        Ok(news)
    }
}

fn note_jump(counter: &Counter, jumps: &mut Vec<Jump>, jump: Jump) {
    if jumps.len() == MAX_JUMPS {
        let as_one = |pair: &[Jump]| Jump {
            at: pair[1].at,
            from: counter.progression.further(pair[0].from, pair[1].from),
        };
        *jumps = jumps.chunks_exact(2).map(as_one).collect();
    }
    jumps.push(jump);
}

/// It is no counter's key, so a release that knows no jumps passes over it.
fn jump_key(counter: &Key, at: Timestamp) -> Key {
    let name = [counter.as_bytes(), &at.0.to_be_bytes()].concat();
    Key::new(TableId(0), &name, Slot(0))
}

/// A position past all that `counter` had given by `moment`, if it moved in the `round` which that lies
/// within. It stood at `earlier` before the round.
pub fn position_within(
    round: &BTreeMap<Key, Position>,
    counter: &Counter,
    earlier: Option<Position>,
    moment: Timestamp,
) -> Option<Position> {
    let first_jump_after = |time: Timestamp| {
        let [start, end] =
            [time.0.saturating_add(1), u64::MAX].map(|it| jump_key(&counter.key, Timestamp(it)));
        round.range(start..end).next().map(|(_, from)| *from)
    };
    let later = *round.get(&counter.key)?;
    if first_jump_after(Timestamp::ZERO).is_some() || counter.progression.cycles {
        return first_jump_after(moment).or(Some(later));
    }
    // Before cluster version 7 no jump is noted, and one that took it back may have come after the moment.
    Some(counter.progression.further(earlier.unwrap_or(later), later))
}

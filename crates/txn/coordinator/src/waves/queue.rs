//! Who waits for a [wave](super), and which rows its proxy is to lock. This sends nothing.
//!
//! A proxy is no session's, and its rows are those of many transactions. If it waited for one while it held
//! another, it could cause a deadlock that their clients could not have had. So there are two ways to begin:
//!
//! - Usually it holds nothing, and waits for the *anchor*, which is the busiest row.
//! - An *escort* waits for the rows of one transaction, in the order of its statements, as that itself would.
//!
//! Either then takes those of all other waiters' rows that no running transaction holds. A waiter that lacks a row
//! is *passed over*, and keeps its place. After a few times it is owed an escort, which no later
//! arrival can overtake, since each row's queue is fair. `testing/model/src/wave/turns.rs` is the model.

use std::time::Duration;

use base::{HashMap, HashSet, Instant, Key};

use super::crowds::SharedCrowds;
use crate::draws::Job;

const MAX_MEMBERS: usize = 1024;
/// A wave of no more than this is not slow for its size.
const MIN_MEMBERS: usize = 16;
/// A wave takes no further member once theirs have added to so many rows, counting each time.
const MAX_ADDITIONS: usize = 4096;
/// About how many waves a row's heat lasts.
const HEAT_WAVES: u32 = 16;
/// How often one is passed over before it is owed an escort. An escort holds rows while it waits, and so has others
/// passed over. With fewer than this, each escort would bring about the next.
const MAX_MISSES: u8 = 4;
/// For the same reason only so many escorts are under way at a time, apart from those that have [stalled](WaveQueue::note_stalled).
const MAX_ESCORTS: usize = 2;

#[derive(Default)]
pub struct WaveQueue {
    pub crowds: SharedCrowds,
    /// Oldest first.
    waiting: Vec<Waiter>,
    arrivals: u64,
    /// The anchors that proxies are waiting for.
    anchors: HashSet<Key>,
    /// The rows at which the transactions that now have escorts were stuck. Each row has one escort at a time.
    escorted: HashSet<Key>,
    /// Those of them whose escorts count towards [`MAX_ESCORTS`].
    counted: HashSet<Key>,
    /// How often each row has been shared in waves, with the later ones counting for more.
    heat: HashMap<Key, u32>,
    /// Present while waves must be smaller than [`MAX_MEMBERS`] to finish their steps in time.
    reduced_size: Option<usize>,
}

pub struct Waiter {
    pub job: Job,
    arrival: u64,
    misses: u8,
    /// If it is owed an escort, the row that it then lacked.
    stuck_at: Option<Key>,
}

impl Waiter {
    pub fn rows(&self) -> &[Key] {
        &self.job.additions.rows
    }
}

/// How many of `waiters` want each row.
fn demand<'a>(waiters: impl Iterator<Item = &'a Waiter>) -> HashMap<&'a Key, u32> {
    let mut counts = HashMap::<_, u32>::default();
    (waiters.flat_map(Waiter::rows)).for_each(|row| *counts.entry(row).or_default() += 1);
    counts
}

/// The first in order of the rows that are about as busy as any. Other coordinators will mostly have found the
/// same one, and so their waves take whole turns. If not, they would split the rows, and pass over many.
fn busiest<'a>(rows: impl Iterator<Item = (&'a Key, u32)> + Clone) -> Option<&'a Key> {
    let most = rows.clone().map(|it| it.1).max()?;
    rows.filter(|it| it.1 >= most - most / 4)
        .map(|it| it.0)
        .min()
}

impl WaveQueue {
    pub fn push(&mut self, job: Job) {
        self.arrivals += 1;
        self.waiting.push(Waiter {
            job,
            arrival: self.arrivals,
            misses: 0,
            stuck_at: None,
        });
    }

    /// The row that the next proxy is to wait for, unless each waiter is provided for. It must be [released](Self::release_anchor).
    pub fn choose_anchor(&mut self, now: Instant) -> Option<Key> {
        self.waiting.retain(|it| !it.job.is_abandoned());
        let is_unprovided = |it: &&Waiter| {
            it.stuck_at.is_none() && !it.rows().iter().any(|row| self.anchors.contains(row))
        };
        let demand = demand(self.waiting.iter().filter(is_unprovided));
        let most_wanted = busiest(demand.iter().map(|(row, count)| (*row, *count)))?;
        let is_good =
            |it: &&Key| self.crowds.lock().contains(it, now) && !self.anchors.contains(*it);
        let hottest = busiest(self.heat.iter().map(|(row, heat)| (row, *heat)));
        let anchor = hottest.filter(is_good).unwrap_or(most_wanted).clone();
        self.anchors.insert(anchor.clone());
        Some(anchor)
    }

    pub fn release_anchor(&mut self, anchor: &Key) {
        self.anchors.remove(anchor);
    }

    pub fn is_wanted(&self, row: &Key) -> bool {
        (self.waiting.iter()).any(|it| it.rows().contains(row) && !it.job.is_abandoned())
    }

    /// For an anchor that could not be had. Returns those who wanted it.
    pub fn give_up(&mut self, anchor: &Key) -> Vec<Job> {
        self.crowds.lock().forget(anchor);
        self.heat.remove(anchor);
        let wanting = self.waiting.extract_if(.., |it| it.rows().contains(anchor));
        wanting.map(|it| it.job).collect()
    }

    /// Takes out those whose escorts can begin now, each with the row that must then be [released](Self::release_escort).
    pub fn take_escorted(&mut self) -> Vec<(Waiter, Key)> {
        let may_begin = |it: &mut Waiter| {
            (it.stuck_at.as_ref()).is_some_and(|row| {
                self.counted.len() < MAX_ESCORTS
                    && self.escorted.insert(row.clone())
                    && self.counted.insert(row.clone())
            })
        };
        let taken = self.waiting.extract_if(.., may_begin);
        taken
            .filter_map(|mut it| it.stuck_at.take().map(|row| (it, row)))
            .collect()
    }

    pub fn release_escort(&mut self, row: &Key) {
        self.escorted.remove(row);
        self.counted.remove(row);
    }

    /// For an escort that is waiting for some long transaction, and so must not keep others from theirs.
    pub fn note_stalled(&mut self, row: &Key) {
        self.counted.remove(row);
    }

    /// Takes out the oldest waiters, for a proxy that has the rows `held`. It leaves those for whom another proxy is queueing.
    pub fn take_candidates(&mut self, held: &[Key]) -> Vec<Waiter> {
        self.waiting.retain(|it| !it.job.is_abandoned());
        let (mut members, mut stuck, mut additions) = (0, 0, 0);
        let size = self.reduced_size.unwrap_or(MAX_MEMBERS);
        let is_anothers = |row: &Key| self.anchors.contains(row) && !held.contains(row);
        let is_taken = |it: &mut Waiter| {
            let has_room = members < size && additions < MAX_ADDITIONS;
            // Those who await escorts are the oldest, and behind one long transaction they could fill every wave.
            let has_room = has_room && (it.stuck_at.is_none() || stuck < size / 4);
            let is_taken = has_room && !it.rows().iter().any(is_anothers);
            if is_taken {
                stuck += usize::from(it.stuck_at.is_some());
                (members, additions) = (members + 1, additions + it.rows().len());
            }
            is_taken
        };
        self.waiting.extract_if(.., is_taken).collect()
    }

    /// The rows that a proxy must lock for `candidates`, in order. They can backdate their own locks on the rest.
    pub fn rows_to_lock(&self, candidates: &[Waiter], now: Instant) -> Vec<Key> {
        let (demand, mut rows) = (demand(candidates.iter()), Vec::new());
        let crowds = self.crowds.lock();
        for candidate in candidates {
            let has_failed = candidate.job.additions.refusals > 0 || candidate.misses > 0;
            let is_needed = |row: &&Key| has_failed || demand[row] > 1 || crowds.contains(row, now);
            rows.extend(candidate.rows().iter().filter(is_needed).cloned());
        }
        drop(crowds);
        rows.sort_unstable();
        rows.dedup();
        rows
    }

    /// Puts back those of `candidates` who want a row that the proxy has `missed`.
    pub fn pass_over(&mut self, candidates: &mut Vec<Waiter>, missed: &HashSet<Key>) {
        let lack = |it: &Waiter| it.rows().iter().find(|row| missed.contains(*row)).cloned();
        for mut waiter in candidates.extract_if(.., |it| lack(it).is_some()) {
            base::rare!("txn: a wave passes over a transaction that lacks a row");
            waiter.misses = waiter.misses.saturating_add(1);
            if waiter.misses >= MAX_MISSES && !base::planted!("pass-over-for-ever") {
                waiter.stuck_at = waiter.stuck_at.take().or_else(|| lack(&waiter));
            }
            self.waiting.push(waiter);
        }
        self.waiting.sort_by_key(|it| it.arrival);
    }

    /// For a wave of `members` that has run out of time. Each of them has wasted its work, and would again in
    /// one as large. Returns whether the next will be smaller.
    pub fn shrink(&mut self, members: usize) -> bool {
        let may_shrink = members > MIN_MEMBERS && !base::planted!("keep-waves-large");
        if may_shrink {
            base::rare!("txn: waves become smaller");
            self.reduced_size = Some(MIN_MEMBERS.max(members / 2));
        }
        may_shrink
    }

    /// For a wave that has had time to spare.
    pub fn grow(&mut self) {
        let grown = self.reduced_size.map(|it| it + it / 8);
        self.reduced_size = grown.filter(|it| *it < MAX_MEMBERS);
    }

    /// For `candidates` whose proxy has given up. They keep their places.
    pub fn put_back(&mut self, candidates: Vec<Waiter>) {
        self.waiting.extend(candidates);
        self.waiting.sort_by_key(|it| it.arrival);
    }

    /// Has the rows that `candidates` share count as crowded for `life`.
    pub fn note_wave(&mut self, candidates: &[Waiter], now: Instant, life: Duration) {
        let mut demand = demand(candidates.iter());
        demand.retain(|_, count| *count > 1);
        (self.crowds.lock()).note_shared(demand.keys().copied().cloned(), now, life);
        self.heat.retain(|_, heat| {
            *heat -= heat.div_ceil(HEAT_WAVES);
            *heat > 0
        });
        for (row, count) in demand {
            *self.heat.entry(row.clone()).or_default() += count;
        }
    }
}

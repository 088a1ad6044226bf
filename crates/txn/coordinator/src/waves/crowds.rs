//! Tells which rows are *crowded*: so busy that a lock on them can seldom be backdated.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use base::{HashMap, Instant, Key};

use crate::draws::Additions;

/// A row is crowded once so many backdated additions that might be its own have been refused lately.
const CROWD: u32 = 4;
const MAX_COUNTED: usize = 1024;
/// One that has been refused so often waits for a wave, whether or not its rows are crowded.
pub const MAX_REFUSALS_OUTSIDE_WAVES: u32 = 2;

/// All of a coordinator's commit queues have the same.
#[derive(Clone, Default)]
pub struct SharedCrowds(Arc<Mutex<Crowds>>);

impl SharedCrowds {
    pub fn lock(&self) -> MutexGuard<'_, Crowds> {
        self.0.lock().expect("a panic ends the process")
    }
}

#[derive(Default)]
pub struct Crowds {
    refusals: HashMap<Key, u32>,
    /// When the counts start again, and the rows that are no longer crowded are forgotten.
    counted_until: Instant,
    /// Until when each row counts as crowded.
    crowded: HashMap<Key, Instant>,
}

impl Crowds {
    pub fn contains(&self, row: &Key, now: Instant) -> bool {
        self.crowded.get(row).is_some_and(|until| *until > now)
    }

    /// Whether a transaction with these would most likely be refused outside a wave.
    pub fn bar(&self, additions: &Additions, now: Instant) -> bool {
        let is_hopeless = additions.refusals >= MAX_REFUSALS_OUTSIDE_WAVES;
        (additions.rows.iter()).any(|row| is_hopeless || self.contains(row, now))
    }

    /// Notes that one of `rows` could not be backdated. A refusal counts, and a crowd lasts, for `life`.
    pub fn note_refusal(&mut self, rows: impl Iterator<Item = Key>, now: Instant, life: Duration) {
        self.tidy(now, life);
        for row in rows {
            let count = self.refusals.entry(row.clone()).or_default();
            *count += 1;
            if *count >= CROWD {
                self.crowded.insert(row, now + life);
            }
        }
    }

    /// Notes rows that several members of one wave have added to, or that a proxy has long been waiting for.
    pub fn note_shared(&mut self, rows: impl Iterator<Item = Key>, now: Instant, life: Duration) {
        self.tidy(now, life);
        self.crowded.extend(rows.map(|row| (row, now + life)));
    }

    pub fn forget(&mut self, row: &Key) {
        self.crowded.remove(row);
    }

    fn tidy(&mut self, now: Instant, life: Duration) {
        if now >= self.counted_until || self.refusals.len() >= MAX_COUNTED {
            self.refusals.clear();
            self.crowded.retain(|_, until| *until > now);
            self.counted_until = now + life;
        }
    }
}

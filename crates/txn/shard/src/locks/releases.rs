//! The locks that have lately been given up without leaving a version, and about when.
//!
//! A [backdated](protocol::Backdated) lock must not overlap one that a client knew it held. A commit
//! of the row shows in its version. This covers the rest: `FOR UPDATE`, rollbacks and savepoints.
//!
//! A leader has no timestamp of the present. So releases gather in a *generation*, which is closed
//! and then dated by a timestamp that is asked for afterwards.

use std::collections::VecDeque;
use std::rc::Rc;

use base::{HashMap, HashSet, Key, Signal, TableId, Timestamp};
use protocol::Mode;

/// Beyond this much of keys, a generation remembers only their tables.
const MAX_KEY_BYTES: usize = 128 << 10;
/// At 20 ms each, these must cover a lock that is backdated by a ticket's age and its life. Otherwise the
/// releases of those that are refused keep all later ones refused too.
const MAX_GENERATIONS: usize = 24;
const UNDATED: Timestamp = Timestamp(u64::MAX);

/// It notes nothing until it is [started](Self::start).
#[derive(Default)]
pub struct Releases {
    /// Oldest first. Nothing is known of the time before the first, and the last is open.
    generations: VecDeque<Generation>,
    /// Is told when the open generation stops being empty.
    pub noted: Rc<Signal>,
}

struct Generation {
    /// Was issued after all of its releases.
    date: Timestamp,
    /// The strongest mode that was given up at each.
    keys: HashMap<Key, Mode>,
    key_bytes: usize,
    tables: HashSet<TableId>,
    covers_all: bool,
}

impl Generation {
    fn new() -> Self {
        Self {
            date: UNDATED,
            keys: HashMap::default(),
            key_bytes: 0,
            tables: HashSet::default(),
            covers_all: false,
        }
    }

    fn is_empty(&self) -> bool {
        self.keys.is_empty() && !self.covers_all
    }

    fn bars(&self, key: &Key, mode: Mode) -> bool {
        self.covers_all
            || self.keys.get(key).is_some_and(|it| it.conflicts_with(mode))
            || self.tables.contains(&key.table())
    }
}

impl Releases {
    /// Returns false if it had started already.
    pub fn start(&mut self) -> bool {
        let is_first = self.generations.is_empty();
        if is_first {
            self.generations.push_back(Generation::new());
            self.note_all();
        }
        is_first
    }

    pub(super) fn note(&mut self, key: &Key, mode: Mode) {
        let Some(open) = self.open() else {
            return;
        };
        if let Some(known) = open.keys.get_mut(key) {
            *known = mode.max(*known);
        } else if open.key_bytes < MAX_KEY_BYTES {
            open.key_bytes += size_of::<Key>() + key.heap_bytes();
            open.keys.insert(key.clone(), mode);
        } else {
            open.tables.insert(key.table());
        }
    }

    /// For locks that are not in memory: a spill's, or a range's.
    pub fn note_all(&mut self) {
        if let Some(open) = self.open() {
            open.covers_all = true;
        }
    }

    fn open(&mut self) -> Option<&mut Generation> {
        let open = self.generations.back_mut()?;
        if open.is_empty() {
            self.noted.notify();
        }
        Some(open)
    }

    /// Whether a lock that conflicts with `mode` may have been given up after `since` was issued.
    pub fn bars(&self, key: &Key, mode: Mode, since: Timestamp) -> bool {
        let newest_first = self.generations.iter().rev();
        (newest_first.take_while(|it| it.date > since)).any(|it| it.bars(key, mode))
    }

    /// Closes the open generation, unless it is empty. It is to be [dated](Self::date) before the next is.
    pub fn close(&mut self) -> bool {
        let has_any = self.generations.back().is_some_and(|it| !it.is_empty());
        if has_any {
            self.generations.push_back(Generation::new());
        }
        has_any
    }

    pub fn date(&mut self, now: Timestamp) {
        let closed = self.generations.len() - 2;
        let earlier = std::mem::replace(&mut self.generations[closed].date, now);
        assert_eq!(earlier, UNDATED, "a generation is dated once");
        if self.generations.len() > MAX_GENERATIONS {
            self.generations.pop_front();
            self.generations[0].covers_all = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use types::Value;

    use super::*;

    fn key(table: u32, number: i64) -> Key {
        types::key::encode(TableId(table as _), [&Value::Integer(number)])
    }

    fn date(releases: &mut Releases, now: u64) {
        assert!(releases.close());
        releases.date(Timestamp(now));
    }

    fn started_at(now: u64) -> Releases {
        let mut releases = Releases::default();
        assert!(releases.start());
        date(&mut releases, now);
        releases
    }

    #[test]
    fn a_release_bars_conflicting_locks_from_before_its_date() {
        let mut releases = started_at(10);
        let bars = |it: &Releases, row, mode, since| it.bars(&key(9, row), mode, Timestamp(since));
        assert!(bars(&releases, 2, Mode::KeyShare, 9));
        releases.note(&key(9, 1), Mode::Share);
        assert!(bars(&releases, 1, Mode::NoKeyUpdate, 99));
        assert!(!bars(&releases, 1, Mode::KeyShare, 10));
        assert!(!bars(&releases, 2, Mode::Update, 10));
        date(&mut releases, 20);
        assert!(bars(&releases, 1, Mode::NoKeyUpdate, 19));
        assert!(!bars(&releases, 1, Mode::NoKeyUpdate, 20));
    }

    #[test]
    fn steady_releases_of_other_rows_bar_no_lock_that_a_spare_ticket_backdates() {
        let mut releases = started_at(10);
        for now_ms in (20..=1000).step_by(20) {
            releases.note(&key(7, 0), Mode::Update);
            date(&mut releases, now_ms);
        }
        let since_ms = 1000 - 2 * oracle::SPARE_LIFE.as_millis() as u64;
        assert!(!releases.bars(&key(7, 1), Mode::KeyShare, Timestamp(since_ms)));
    }

    #[test]
    fn what_it_has_no_room_for_still_bars() {
        let mut releases = started_at(10);
        (0..100_000).for_each(|row| releases.note(&key(9, row), Mode::Update));
        assert!(releases.bars(&key(9, 99_999), Mode::KeyShare, Timestamp(10)));
        assert!(!releases.bars(&key(8, 0), Mode::Update, Timestamp(10)));
        for now in 20..60 {
            date(&mut releases, now);
            releases.note(&key(7, 0), Mode::Update);
        }
        assert_eq!(releases.generations.len(), MAX_GENERATIONS);
        assert!(releases.bars(&key(9, 0), Mode::KeyShare, Timestamp(10)));
    }
}

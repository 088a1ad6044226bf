//! The sealed runs that RocksDB does not have yet, and when to merge them, flush them, or wait.
//!
//! The node's thread adds runs, one thread merges the newest so that reads look in only a few, and
//! another flushes them all. A run leaves only once RocksDB shows all of it.

use std::ops::Range;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, Weak};

use storage::DiskError;

use super::merge;
use super::run::Run;

/// A run is merged with the newer ones once they are this many times its size.
const MERGE_RATIO: usize = 3;
/// A run is left alone once this many like it would be due a flush.
const LARGE_RUNS: usize = 8;
/// Flushes come sooner when frozen views hold old runs, but at most this many times sooner.
const MAX_HASTE: usize = 8;
/// With this many runs a flush is due, however small they are.
const MAX_RUNS: usize = 128;
/// With this many flushes' worth gathered, writers are asked to pause.
const FLUSHES_TO_PAUSE: usize = 2;
/// With this many, one that has not paused is blocked.
const FLUSHES_TO_BLOCK: usize = 3;
/// This many flushes' worth of wide values count towards neither. Several leaders may each have let
/// one in at the same moment, when there was room to spare.
const WIDE_FLUSHES: usize = 2;

pub struct Backlog {
    /// A flush is due at this size, at the latest.
    flush_bytes: usize,
    state: Mutex<State>,
    merge_due: Condvar,
    flush_ended: Condvar,
}

#[derive(Default)]
struct State {
    /// Oldest first.
    runs: Vec<Arc<Run>>,
    /// How many of the oldest are being flushed.
    flushing: usize,
    is_flush_asked: bool,
    /// How much sooner the next flush is due. Nodes fill at one rate, and all those on a machine
    /// would otherwise flush together.
    early_bytes: usize,
    /// Runs that have left, which frozen views may still hold, and their sizes.
    retired: Vec<(Weak<Run>, usize)>,
    failure: Option<DiskError>,
    is_closed: bool,
}

fn size_bytes(runs: &[Arc<Run>]) -> usize {
    runs.iter().map(|run| run.size_bytes()).sum()
}

fn draw_early_bytes(flush_bytes: usize) -> usize {
    fastrand::usize(..=flush_bytes / 5 * 2)
}

impl State {
    fn is_flushing(&self) -> bool {
        self.failure.is_none() && (self.is_flush_asked || self.flushing > 0)
    }

    fn replace(&mut self, places: Range<usize>, merged: Option<Run>) {
        let old = self.runs.splice(places, merged.map(Arc::new));
        let retired = old.map(|run| (Arc::downgrade(&run), run.size_bytes()));
        self.retired.extend(retired);
    }

    fn retired_bytes(&mut self) -> usize {
        self.retired.retain(|(run, _)| run.strong_count() > 0);
        self.retired.iter().map(|(_, bytes)| bytes).sum()
    }
}

impl Backlog {
    pub fn new(flush_bytes: usize) -> Self {
        let state = State {
            early_bytes: draw_early_bytes(flush_bytes),
            ..State::default()
        };
        Self {
            flush_bytes,
            state: state.into(),
            merge_due: Condvar::new(),
            flush_ended: Condvar::new(),
        }
    }

    /// Returns whether the caller must now ask for a flush.
    #[must_use]
    pub fn push(&self, run: Run) -> bool {
        let mut state = self.state();
        state.runs.push(run.into());
        if self.due_merge(&state).is_some() {
            self.merge_due.notify_one();
        }
        let room = (self.flush_bytes - state.early_bytes).saturating_sub(state.retired_bytes() / 2);
        let room = room.max(self.flush_bytes / MAX_HASTE);
        let recent = &state.runs[state.flushing..];
        let is_due = size_bytes(recent) >= room || recent.len() >= MAX_RUNS;
        is_due && !std::mem::replace(&mut state.is_flush_asked, true)
    }

    pub fn has_room(&self) -> bool {
        !self.is_behind(&self.state(), FLUSHES_TO_PAUSE)
    }

    /// Whether it is less than halfway from one flush's worth to a pause.
    pub fn has_room_to_spare(&self) -> bool {
        let state = self.state();
        let is_near = size_bytes(&state.runs) > (1 + FLUSHES_TO_PAUSE) * self.flush_bytes / 2;
        !(is_near && state.is_flushing() || self.is_behind(&state, FLUSHES_TO_PAUSE))
    }

    /// Blocks while the flushes are too far behind. Fails if one ever has.
    pub fn wait_for_room(&self) -> Result<(), DiskError> {
        let must_wait = |it: &mut State| self.is_behind(it, FLUSHES_TO_BLOCK);
        let state = self.flush_ended.wait_while(self.state(), must_wait);
        let state = state.unwrap_or_else(PoisonError::into_inner);
        state.failure.clone().map_or(Ok(()), Err)
    }

    /// Whether more than `flushes` would take has gathered, and waiting will change that.
    fn is_behind(&self, state: &State, flushes: usize) -> bool {
        let runs = &state.runs;
        let bytes = || {
            let wide_bytes: usize = runs.iter().map(|run| run.wide_bytes()).sum();
            size_bytes(runs) - wide_bytes.min(WIDE_FLUSHES * self.flush_bytes)
        };
        state.is_flushing()
            && (bytes() > flushes * self.flush_bytes || runs.len() > flushes * MAX_RUNS)
    }

    /// Runs `read` on the runs, oldest first. RocksDB has all that came before them.
    pub fn read<T>(&self, read: impl FnOnce(&[Arc<Run>]) -> T) -> T {
        read(&self.state().runs)
    }

    /// Gives every run so far to `file`, and then forgets them. Only one thread calls this.
    pub fn flush(
        &self,
        file: impl FnOnce(&[Arc<Run>]) -> Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let mut state = self.state();
        (state.flushing, state.is_flush_asked) = (state.runs.len(), false);
        state.early_bytes = draw_early_bytes(self.flush_bytes);
        let runs = state.runs.clone();
        drop(state);
        let outcome = file(&runs);
        let mut state = self.state();
        match &outcome {
            Ok(()) => {
                state.replace(0..runs.len(), None);
                state.flushing = 0;
            }
            Err(failure) => state.failure = Some(failure.clone()),
        }
        drop(state);
        self.flush_ended.notify_all();
        outcome
    }

    /// The merging thread's work, until the backlog is closed.
    pub fn keep_merging(&self) {
        loop {
            let is_idle = |it: &mut State| !it.is_closed && self.due_merge(it).is_none();
            let state = self.merge_due.wait_while(self.state(), is_idle);
            let state = state.unwrap_or_else(PoisonError::into_inner);
            let Some(first) = self.due_merge(&state).filter(|_| !state.is_closed) else {
                return;
            };
            let runs = state.runs[first..].to_vec();
            drop(state);
            let merged = merge::into_one(&runs);
            // A flush that began meanwhile has taken them all, and one that ended has moved them.
            let mut state = self.state();
            let is_first = |place: &usize| Arc::ptr_eq(&state.runs[*place], &runs[0]);
            if let Some(first) = (state.flushing..state.runs.len()).find(is_first) {
                state.replace(first..first + runs.len(), Some(merged));
            }
        }
    }

    /// The place of the oldest run that is due to be merged with all the newer ones.
    fn due_merge(&self, state: &State) -> Option<usize> {
        let (mut newer_bytes, mut due) = (0, None);
        for place in (state.flushing..state.runs.len()).rev() {
            let bytes = state.runs[place].size_bytes().max(1);
            if bytes >= self.flush_bytes / LARGE_RUNS {
                break;
            }
            if newer_bytes >= MERGE_RATIO * bytes {
                due = Some(place);
            }
            newer_bytes += bytes;
        }
        due
    }

    pub fn close(&self) {
        self.state().is_closed = true;
        self.merge_due.notify_one();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use base::GroupId;
    use storage::Space;

    use super::super::key::Prefix;
    use super::super::run::Update;
    use super::*;

    fn run() -> Run {
        let key = &Prefix::new(GroupId(16), Space::Latest).join(b"key");
        let (mut run, value) = (Run::default(), Some(&[0; 1000][..]));
        run.set(Update { key, value });
        run
    }

    #[test]
    fn large_writers_wait_for_a_flush_before_their_rows_can_make_all_pause() {
        let backlog = Backlog::new(3 << 20);
        let push_wide = || {
            let key = &Prefix::new(GroupId(16), Space::Latest).join(b"key");
            let (mut run, row) = (Run::default(), vec![0; 2 << 20]);
            let value = Some(&row[..]);
            run.set(Update { key, value });
            let _is_flush_due = backlog.push(run);
        };
        while backlog.has_room_to_spare() {
            push_wide();
        }
        // Two other leaders had each let a row in too.
        (0..2).for_each(|_| push_wide());
        assert!(backlog.has_room());
        backlog.flush(|_| Ok(())).unwrap();
        assert!(backlog.has_room_to_spare());
    }

    #[test]
    fn a_writer_is_asked_to_pause_before_it_is_blocked_and_until_a_flush_ends() {
        let backlog = Backlog::new(10 * run().size_bytes());
        while backlog.has_room() {
            let _is_flush_due = backlog.push(run());
            backlog.wait_for_room().unwrap();
        }
        assert_eq!(backlog.read(<[_]>::len), 10 * FLUSHES_TO_PAUSE + 1);
        let file = |_: &[Arc<Run>]| {
            assert!(!backlog.has_room());
            Ok(())
        };
        backlog.flush(file).unwrap();
        assert!(backlog.has_room());
    }
}

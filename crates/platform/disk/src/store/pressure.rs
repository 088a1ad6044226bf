//! How much the runs of all groups take, and so when to flush, to ask writers to pause, or to block them.

use std::mem;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use storage::DiskError;

use super::run::{Run, Size};

/// Flushes come sooner when frozen views hold old runs, but at most this many times sooner.
const MAX_HASTE: usize = 8;
/// With this many flushes' worth gathered, writers are asked to pause.
const FLUSHES_TO_PAUSE: usize = 2;
/// With this many, one that has not paused is blocked.
const FLUSHES_TO_BLOCK: usize = 3;
/// This many flushes' worth of wide values count towards neither. Several leaders may each have let
/// one in at the same moment, when there was room to spare.
const WIDE_FLUSHES: usize = 2;

pub struct Pressure {
    /// A flush is due at this size at the latest, but for any [loan](Self::set_loan).
    flush_bytes: usize,
    state: Mutex<State>,
    flush_ended: Condvar,
}

#[derive(Default)]
struct State {
    /// Of the runs that no flush has taken.
    recent: Size,
    flushing: Option<Size>,
    is_flush_asked: bool,
    /// How much larger than usual a flush may be.
    loan_bytes: usize,
    /// How much sooner the next flush is due. Nodes fill at one rate, and all those on a machine
    /// would otherwise flush together.
    early_bytes: usize,
    /// Runs that have left, which frozen views held when the last did, with their sizes and the sum.
    retired: Vec<(Weak<Run>, usize)>,
    retired_bytes: usize,
    failure: Option<DiskError>,
    /// Since when writers have been asked to pause, and for how long they were before that.
    stalled_since: Option<Instant>,
    stalled: Duration,
}

fn draw_early_bytes(flush_bytes: usize) -> usize {
    fastrand::usize(..=flush_bytes / 5 * 2)
}

impl State {
    /// What has gathered, or nothing unless waiting will change that.
    fn awaited(&self) -> Size {
        match self.failure.is_none() && (self.is_flush_asked || self.flushing.is_some()) {
            true => self.recent.plus(self.flushing.unwrap_or_default()),
            false => Size::default(),
        }
    }
}

impl Pressure {
    pub fn new(flush_bytes: usize) -> Self {
        let state = State {
            early_bytes: draw_early_bytes(flush_bytes),
            ..State::default()
        };
        Self {
            flush_bytes,
            state: state.into(),
            flush_ended: Condvar::new(),
        }
    }

    /// Lets each flush take this much more than usual.
    pub fn set_loan(&self, bytes: usize) {
        self.state.lock().loan_bytes = bytes;
    }

    fn flush_bytes(&self, state: &State) -> usize {
        self.flush_bytes + state.loan_bytes
    }

    /// Says whether the caller must now ask for a flush.
    #[must_use]
    pub fn note_write(&self, added: Size) -> bool {
        let mut state = self.state.lock();
        state.recent = state.recent.plus(added);
        self.time_stall(&mut state);
        let room =
            (self.flush_bytes(&state) - state.early_bytes).saturating_sub(state.retired_bytes / 2);
        let is_due = state.recent.bytes >= room.max(self.flush_bytes / MAX_HASTE);
        is_due && !mem::replace(&mut state.is_flush_asked, true)
    }

    /// Likewise, when a flush is due for another reason.
    #[must_use]
    pub fn want_flush(&self) -> bool {
        !mem::replace(&mut self.state.lock().is_flush_asked, true)
    }

    pub fn note_merge(&self, old: Size, new: Size) {
        let mut state = self.state.lock();
        state.recent = state.recent.plus(new).minus(old);
        self.time_stall(&mut state);
    }

    pub fn retire(&self, runs: impl IntoIterator<Item = Arc<Run>>) {
        let retired = Vec::from_iter(
            runs.into_iter()
                .map(|it| (Arc::downgrade(&it), it.size_bytes())),
        );
        let mut state = self.state.lock();
        state.retired.extend(retired);
        state.retired.retain(|(run, _)| run.strong_count() > 0);
        state.retired_bytes = state.retired.iter().map(|(_, bytes)| bytes).sum();
    }

    pub fn begin_flush(&self) {
        let mut state = self.state.lock();
        (state.flushing, state.is_flush_asked) = (Some(mem::take(&mut state.recent)), false);
        state.early_bytes = draw_early_bytes(self.flush_bytes);
    }

    pub fn end_flush(&self, outcome: Result<(), DiskError>) {
        let mut state = self.state.lock();
        (state.flushing, state.failure) = (None, outcome.err());
        self.time_stall(&mut state);
        self.flush_ended.notify_all();
    }

    fn time_stall(&self, state: &mut State) {
        if self.is_behind(state, FLUSHES_TO_PAUSE) {
            state.stalled_since.get_or_insert_with(Instant::now);
        } else if let Some(since) = state.stalled_since.take() {
            state.stalled += since.elapsed();
        }
    }

    /// For how long, in all, writers have been asked to pause.
    pub fn stalled(&self) -> Duration {
        let state = self.state.lock();
        state.stalled
            + state
                .stalled_since
                .map_or(Duration::ZERO, |it| it.elapsed())
    }

    /// What has gathered, and all of any flush that is under way.
    pub fn unflushed_bytes(&self) -> usize {
        let state = self.state.lock();
        state.recent.plus(state.flushing.unwrap_or_default()).bytes
    }

    pub fn has_room(&self) -> bool {
        !self.is_behind(&self.state.lock(), FLUSHES_TO_PAUSE)
    }

    /// Whether it is less than halfway from one flush's worth to a pause.
    pub fn has_room_to_spare(&self) -> bool {
        let state = self.state.lock();
        state.awaited().bytes <= (1 + FLUSHES_TO_PAUSE) * self.flush_bytes(&state) / 2
    }

    /// Blocks while the flushes are too far behind. Fails if one ever has.
    pub fn wait_for_room(&self) -> Result<(), DiskError> {
        let mut state = self.state.lock();
        (self.flush_ended).wait_while(&mut state, |it| self.is_behind(it, FLUSHES_TO_BLOCK));
        state.failure.clone().map_or(Ok(()), Err)
    }

    /// Whether more than `flushes` would take is awaited.
    fn is_behind(&self, state: &State, flushes: usize) -> bool {
        let Size { bytes, wide_bytes } = state.awaited();
        bytes - wide_bytes.min(WIDE_FLUSHES * self.flush_bytes) > flushes * self.flush_bytes(state)
    }
}

#[cfg(test)]
mod tests {
    use super::super::run::Update;
    use super::*;

    fn size_of_row(bytes: usize) -> Size {
        let (key, row) = (b"key", vec![0; bytes]);
        let value = Some(&row[..]);
        Update { key, value }.size()
    }

    #[test]
    fn a_write_counts_against_the_disk_until_its_flush_has_ended() {
        let (pressure, row) = (Pressure::new(3 << 20), size_of_row(1000));
        assert!(!pressure.note_write(row));
        assert_eq!(pressure.unflushed_bytes(), row.bytes);
        pressure.begin_flush();
        assert!(!pressure.note_write(row));
        assert_eq!(pressure.unflushed_bytes(), 2 * row.bytes);
        pressure.end_flush(Ok(()));
        assert_eq!(pressure.unflushed_bytes(), row.bytes);
    }

    #[test]
    fn large_writers_wait_for_a_flush_before_their_rows_can_make_all_pause() {
        let pressure = Pressure::new(3 << 20);
        let write_wide = || _ = pressure.note_write(size_of_row(2 << 20));
        while pressure.has_room_to_spare() {
            write_wide();
        }
        // Two other leaders had each let a row in too.
        (0..2).for_each(|_| write_wide());
        assert!(pressure.has_room());
        pressure.begin_flush();
        pressure.end_flush(Ok(()));
        assert!(pressure.has_room_to_spare());
    }

    #[test]
    fn a_writer_is_asked_to_pause_before_it_is_blocked_and_until_a_flush_ends() {
        let (row, mut rows) = (size_of_row(1000), 0);
        let pressure = Pressure::new(10 * row.bytes);
        while pressure.has_room() {
            let _is_flush_due = pressure.note_write(row);
            pressure.wait_for_room().unwrap();
            rows += 1;
        }
        assert_eq!(rows, 10 * FLUSHES_TO_PAUSE + 1);
        pressure.begin_flush();
        assert!(!pressure.has_room());
        pressure.end_flush(Ok(()));
        assert!(pressure.has_room());
        let stalled = pressure.stalled();
        assert!(stalled > Duration::ZERO && pressure.stalled() == stalled);
    }
}

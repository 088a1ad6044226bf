//! Decides where the movable loops of one parent run, by the time that they take together.

use std::ops::Range;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_millis(50);
/// The loops leave their parent's thread once they take this much of it. Its links need the rest.
const LEAVE_PERCENT: u32 = 70;
/// They return when they take less than this of one thread. The same work takes about twice as long on
/// their own threads, whose caches are cold and whose batches are small.
const RETURN_PERCENT: u32 = 110;
/// How many windows in a row must be that quiet. It doubles whenever a return proves a mistake.
const QUIET_WINDOWS: Range<u32> = 2..64;
/// A return was a mistake if it lasted fewer windows than this.
const MIN_STAY_WINDOWS: u32 = 4;

/// Whose thread a loop runs on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Parent,
    Own,
}

pub struct Load(Mutex<State>);

struct State {
    place: Place,
    window_start: Instant,
    busy: Duration,
    /// How many windows in a row have been quiet enough for the parent's thread, in the present place.
    quiet_windows: u32,
    windows_to_return: u32,
}

impl Load {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(State {
            place: Place::Own,
            window_start: now,
            busy: Duration::ZERO,
            quiet_windows: 0,
            windows_to_return: QUIET_WINDOWS.start,
        }))
    }

    /// Returns where the loops should now be.
    pub(super) fn note_turn(&self, turn: Range<Instant>) -> Place {
        let mut state = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        state.busy += turn.end - turn.start;
        let window = turn.end - state.window_start;
        if window >= WINDOW {
            state.end_window(window);
            (state.window_start, state.busy) = (turn.end, Duration::ZERO);
        }
        match crate::x::knob('M') { 1 => Place::Parent, 2 => Place::Own, _ => state.place }
    }
}

impl State {
    fn end_window(&mut self, window: Duration) {
        let most_percent = match self.place {
            Place::Parent => LEAVE_PERCENT,
            Place::Own => RETURN_PERCENT,
        };
        let quiet_before = std::mem::take(&mut self.quiet_windows);
        match (self.place, self.busy * 100 < window * most_percent) {
            (Place::Own, true) if quiet_before + 1 >= self.windows_to_return => {
                self.place = Place::Parent
            }
            (_, true) => self.quiet_windows = quiet_before.saturating_add(1),
            (Place::Own, false) => {}
            (Place::Parent, false) => {
                self.place = Place::Own;
                self.windows_to_return = match quiet_before {
                    ..MIN_STAY_WINDOWS => QUIET_WINDOWS.end.min(2 * self.windows_to_return),
                    _ => QUIET_WINDOWS.start,
                };
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,000 windows are spent on the parent's thread, given the load in each place.
    fn windows_at_parent(parent_percent: u32, own_percent: u32) -> usize {
        let mut now = Instant::now() + 10 * WINDOW;
        let (load, mut place) = (Load::new(now), Place::Own);
        let is_at_parent = |_: &u32| {
            let percent = match place {
                Place::Parent => parent_percent,
                Place::Own => own_percent,
            };
            now += WINDOW;
            place = load.note_turn(now - WINDOW * percent / 100..now);
            place == Place::Parent
        };
        (0..1000).filter(is_at_parent).count()
    }

    #[test]
    fn a_light_load_stays_with_the_parent_and_a_heavy_one_never_goes_there() {
        assert_eq!(windows_at_parent(40, 90), 999);
        assert_eq!(windows_at_parent(95, 250), 0);
    }

    #[test]
    fn a_load_that_only_looks_light_is_seldom_tried_on_the_parent() {
        assert!(windows_at_parent(90, 90) <= 20);
    }
}

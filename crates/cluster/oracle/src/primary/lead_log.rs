//! Decides when the primary logs how far its timestamps are ahead of its wall clock, for the [calendar](crate::calendar).

use std::time::Duration;

use base::Timestamp;

use crate::calendar::Lead;

/// Between leaps, a lead is logged only if the last one has come to be wrong by this much,
const TOLERANCE: Duration = Duration::from_millis(10);
/// and at most this often.
const CORRECT_EVERY: Duration = Duration::from_secs(10);
/// A lead that is longer by this much than the leaps explain is put down to a wall clock that is wrong.
/// It is well above the leap of a forced recovery.
const MAX_UNEXPLAINED: Duration = Duration::from_secs(3 * 60);

pub struct LeadLog {
    last: Lead,
    /// The most that timestamps have leapt since `last`, if they may have.
    unlogged_leap: Option<Duration>,
}

impl LeadLog {
    /// For a new primary, which has skipped at most a `window` to reach `ceiling`. A new cluster has no ceiling.
    pub fn after(last: Lead, ceiling: Timestamp, window: Duration) -> Self {
        let has_leapt = ceiling > Timestamp::ZERO && !base::planted!("log-no-lead-at-a-succession");
        Self {
            last,
            unlogged_leap: has_leapt.then_some(window),
        }
    }

    pub fn note_leap(&mut self, length: Duration) {
        if !length.is_zero() {
            *self.unlogged_leap.get_or_insert_default() += length;
        }
    }

    /// What must be logged before timestamps are issued from `time`, if anything.
    pub fn due(&self, time: Timestamp, wall_clock: Duration) -> Option<Lead> {
        let has_leapt = self.unlogged_leap.is_some();
        if !has_leapt && time < self.last.from + CORRECT_EVERY {
            return None;
        }
        let expected = self.last.left_at(time) + self.unlogged_leap.unwrap_or_default();
        let observed = Duration::from_nanos(time.0).saturating_sub(wall_clock);
        let ahead = match observed <= expected + MAX_UNEXPLAINED {
            true => observed,
            false => expected,
        };
        (has_leapt || ahead.abs_diff(expected) > TOLERANCE).then_some(Lead { from: time, ahead })
    }

    pub fn note_logged(&mut self, lead: Lead) {
        (self.last, self.unlogged_leap) = (lead, None);
    }
}

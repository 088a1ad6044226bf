//! How much simulated time a process's work takes.

use std::time::Duration;

use crate::Random;

/// By default, work takes no time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Computing {
    /// The most that one poll of a task takes, whatever it does.
    pub longest_poll: Duration,
    /// What each unit of [`base::effort`] adds, in a task or in an offloaded job.
    pub unit_of_effort: Duration,
}

impl Computing {
    pub(crate) fn of_effort(self, units: u64) -> Duration {
        Duration::from_nanos(units.saturating_mul(self.unit_of_effort.as_nanos() as u64))
    }

    pub(crate) fn of_poll(self, units: u64, random: &Random) -> Duration {
        match self.longest_poll.is_zero() {
            true => self.of_effort(units),
            false => self.of_effort(units) + random.span(Duration::ZERO..=self.longest_poll),
        }
    }
}

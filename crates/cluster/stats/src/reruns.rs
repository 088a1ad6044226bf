//! Keeps the audit log from repeating the statements of a transaction that is run again unseen.
//!
//! A line is left out only if an identical one was written for a run that has been taken back. In any
//! doubt the line is written, since a repeat does less harm than a gap.

use std::collections::VecDeque;

/// A longer run's further lines are written again.
const MAX_REMEMBERED: usize = 4096;

/// Each line is known by a digest.
#[derive(Default)]
pub struct Reruns {
    /// The lines of the present run, which could yet be taken back.
    logged: Vec<u64>,
    /// Those of runs that were taken back, in the order in which they should come again.
    expected: VecDeque<u64>,
}

impl Reruns {
    pub fn is_first_run(&mut self, line: u64) -> bool {
        if self.logged.len() < MAX_REMEMBERED {
            self.logged.push(line);
        }
        let place = self.expected.iter().position(|it| *it == line);
        self.expected
            .drain(..place.map_or(self.expected.len(), |it| it + 1));
        place.is_none()
    }

    pub fn take_back(&mut self) {
        while let Some(line) = self.logged.pop() {
            self.expected.push_front(line);
        }
        self.expected.truncate(MAX_REMEMBERED);
    }

    /// The present run stands. Transactions that were taken back with it are still to come.
    pub fn confirm(&mut self) {
        self.logged.clear();
    }

    /// After an error, the statements that were taken back may be skipped.
    pub fn forget(&mut self) {
        *self = Self::default();
    }
}

//! Lets applicants in at a rate that the leader's network can bear.
//!
//! Each is sent the whole map. A thousand at once would be sent more than could arrive before they
//! gave up, and would ask again, for ever. In a small cluster nobody waits.

use std::cell::Cell;
use std::time::Duration;

use base::Instant;

use crate::messages::JOIN_TIMEOUT;

/// How long one admission takes up, for each node in the map: about 20 MB of maps a second.
const TURN_PER_NODE: Duration = Duration::from_micros(5);
/// An applicant whose turn is further off is told to come back.
const MAX_WAIT: Duration = JOIN_TIMEOUT.checked_div(2).unwrap();

#[derive(Default)]
pub(super) struct Door {
    free_at: Cell<Instant>,
}

impl Door {
    /// When an applicant may enter a cluster of this many `nodes`, unless too many are waiting.
    pub fn take_turn(&self, now: Instant, nodes: usize) -> Option<Instant> {
        let turn = self.free_at.get().max(now);
        (turn - now <= MAX_WAIT).then(|| {
            self.free_at.set(turn + TURN_PER_NODE * nodes as u32);
            turn
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_a_crowd_some_are_given_turns_and_the_rest_can_come_back() {
        let (door, now) = (Door::default(), Instant::default());
        let turns = (0..1000).filter_map(|_| door.take_turn(now, 1000));
        assert_eq!(turns.count(), 201);
        let later = now + JOIN_TIMEOUT;
        assert_eq!(door.take_turn(later, 1000), Some(later));
    }
}

//! Giving a leader up before the election timeout, on evidence that it is gone.
//!
//! - **It has crashed** if its machine refuses a connection. No load causes that, so a follower acts at once.
//! - **It is frozen or cut off** if it has been silent for half a second, and its node answers no probe
//!   either. A busy core does not look like that, since another thread answers probes. A starved machine
//!   does. So this rule is used only while nothing else has been late.
//! - **It has had all its time** after the least election timeout. Nobody then waits for the turn of its rank.
//!
//! Each follower judges alone, and one that still trusts the leader ignores candidates. So a wrong
//! verdict causes an election only if a majority shares it.

use std::cell::Cell;
use std::time::Duration;

use base::{Instant, Term};
use raft::{INVALID_ID, StateRole};
use rpc::Link;

use super::Group;
use super::election::ELECTION_TICKS;
use crate::context::TICK;

/// A leader that has been silent for this long has missed a heartbeat, and is probed.
const PROBE_TICKS: usize = 3;
const FROZEN_TICKS: usize = 5;
/// For this long after a stall that came to nothing, silence is no evidence.
const WARINESS: Duration = Duration::from_secs(10);

/// Whether a thread has lately seen a stall, its own or a leader's.
#[derive(Default)]
pub struct Stalls {
    last_tick: Cell<Option<Instant>>,
    last_stall: Cell<Option<Instant>>,
}

impl Stalls {
    pub fn tick(&self, now: Instant) {
        if (self.last_tick.replace(Some(now))).is_some_and(|last| now - last > 2 * TICK) {
            self.last_stall.set(Some(now));
        }
    }

    fn is_calm(&self, now: Instant) -> bool {
        self.last_stall.get().is_none_or(|it| now - it > WARINESS)
    }
}

/// The term whose leader has been probed, and not heard from since.
#[derive(Default)]
pub struct Suspicion(Option<Term>);

impl Group {
    /// Some connection of this thread has broken, or could not be made.
    pub fn check_leaders_link(&mut self) {
        match self.leaders_link() {
            Some(link) if link.is_refused() => {
                base::rare!("replica: a leader's connection was refused");
                self.give_up_leader();
                self.context.agenda.add(self.id);
            }
            Some(link) if link.is_down() => link.probe(),
            _ => {}
        }
    }

    pub(super) fn tick_suspicion(&mut self) {
        let Some(link) = self.leaders_link() else {
            // A follower has stopped naming its leader by now.
            if self.raft.election_elapsed == ELECTION_TICKS
                && self.suspicion.0 == Some(self.term())
                && !self.is_term_vacant()
                && self.raft.state == StateRole::Follower
                && !base::planted!("stand-in-turn-after-a-stall")
            {
                self.give_up_leader();
            }
            return;
        };
        let (stalls, host) = (&self.context.stalls, &self.context.host);
        match self.raft.election_elapsed {
            ..PROBE_TICKS => {
                let was_only_late = self.suspicion.0.take() == Some(self.term());
                if was_only_late && !base::planted!("forget-a-false-alarm") {
                    stalls.last_stall.set(Some(host.now()));
                }
            }
            PROBE_TICKS => {
                link.probe();
                self.suspicion.0 = Some(self.term());
            }
            FROZEN_TICKS.. if link.is_unanswered() && stalls.is_calm(host.now()) => {
                base::rare!("replica: a leader answered no probe");
                self.give_up_leader();
            }
            _ => {}
        }
    }

    fn leaders_link(&self) -> Option<&Link> {
        Some(&self.peers.get(&self.leader()?)?.link)
    }

    fn give_up_leader(&mut self) {
        self.raft.leader_id = INVALID_ID;
        self.hurry();
        self.stand_early();
    }
}

//! Giving the lead back to the preferred member.
//!
//! The leader waits until that member has been fit for a while and is keeping up. Then it logs
//! nothing more, lets what it has logged commit, and asks the member to stand. So only proposals
//! made in those last moments fail. A leader with no usable store does the same for any member.

use super::Group;
use crate::message::{Condition, Message};

/// How long a member must have been fit before it is given the lead.
const STEADY_TICKS: u32 = 30;
/// How long proposals may be held up before the leader gives up and carries on.
const HANDOVER_TICKS: u32 = 5;

#[derive(Default)]
pub struct Handover {
    /// A follower that has this much is no more than a tick behind.
    last_index_at_tick: u64,
    attempt: Option<Attempt>,
}

struct Attempt {
    successor: usize,
    ticks: u32,
    is_offered: bool,
}

impl Handover {
    pub fn is_under_way(&self) -> bool {
        self.attempt.is_some()
    }
}

impl Group {
    pub(super) fn tick_handover(&mut self) {
        let successor = self.find_successor();
        let Some(office) = &mut self.office else {
            return;
        };
        for follower in &mut office.followers {
            let is_fit = follower.is_prompt() && follower.condition == Some(Condition::Fit);
            let longer = follower.steady_ticks.saturating_add(1);
            follower.steady_ticks = if is_fit { longer } else { 0 };
        }
        let handover = &mut office.handover;
        handover.last_index_at_tick = self.raft.raft_log.last_index();
        match &mut handover.attempt {
            None => {
                handover.attempt = successor.map(|successor| Attempt {
                    successor,
                    ticks: 0,
                    is_offered: false,
                });
            }
            Some(attempt) if attempt.ticks < HANDOVER_TICKS => {
                attempt.ticks += 1;
                attempt.is_offered = false;
            }
            Some(attempt) => {
                tracing::info!(group = %self.id, "gave up handing over the lead");
                office.followers[attempt.successor].steady_ticks = 0;
                handover.attempt = None;
            }
        }
    }

    /// Asks the successor to stand, once a tick, as soon as it has the whole log.
    pub(super) fn offer_handover(&mut self) {
        let Some(office) = &mut self.office else {
            return;
        };
        let Some(attempt) = &mut office.handover.attempt else {
            return;
        };
        let successor = attempt.successor;
        let progress = self.raft.prs().get(self.peers[successor].node.0.into());
        let has_whole_log = progress.is_some_and(|p| p.matched == self.raft.raft_log.last_index());
        if has_whole_log && office.proposals.is_empty() && !attempt.is_offered {
            base::rare!("replica: a leader handed over");
            attempt.is_offered = true;
            self.tell(successor, self.term(), Message::TakeOver);
        }
    }

    fn find_successor(&self) -> Option<usize> {
        let office = self.office.as_ref()?;
        if office.followers.iter().any(|f| f.shipment.is_some()) {
            return None;
        }
        let mut eligible = match self.contents.applied() {
            None => 0..self.peers.len(),
            Some(_) if self.rank > 0 => 0..1,
            Some(_) => return None,
        };
        eligible.find(|&peer| {
            office.followers[peer].steady_ticks >= STEADY_TICKS
                && self.progress(peer).matched >= office.handover.last_index_at_tick
        })
    }
}

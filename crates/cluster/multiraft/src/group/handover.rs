//! Giving up the lead on purpose: to the preferred member or a preferred region, or because this node is stopping, is
//! sick, or is being removed from the group.
//!
//! The leader waits until a successor has been fit for a while and is keeping up. Then its state
//! machine makes its last proposals, and its leadership ends. Once all that was proposed has
//! committed, the successor is asked to stand. If that comes to nothing, the leader stands again
//! itself, unless it is sick. Either way service resumes in a new term, so there is only one way to take it up.

use base::NodeId;
use raft::{INVALID_ID, StateRole};

use super::Group;
use super::leader_state::Follower;
use crate::Member;
use crate::message::{Condition, Message};

/// How long a member must have been fit before it is given the lead.
const STEADY_TICKS: u32 = 30;
/// A node that is stopping or sick, or holds up a swap of voters, cannot wait as long as that.
const HURRIED_TICKS: u32 = 2;
/// Across regions a swap waits this long, so that its handover does not prolong the outage that an election has just ended.
const SETTLED_TICKS: u32 = 10;
/// How long a handover may go without committing anything before the leader gives it up.
const HANDOVER_TICKS: u32 = 5;

#[derive(Default)]
pub struct Handover {
    /// A follower that has this much is no more than a tick behind.
    last_index_at_tick: u64,
    attempt: Option<Attempt>,
}

struct Attempt {
    /// `None` once it has restarted.
    successor: Option<NodeId>,
    committed: u64,
    /// Ticks since `committed` rose.
    ticks: u32,
    is_offered: bool,
}

impl Handover {
    pub fn is_under_way(&self) -> bool {
        self.attempt.is_some()
    }

    /// A successor that has restarted may have forgotten the last proposals, which a state machine
    /// need not save. So it is not asked to stand, and the attempt comes to nothing.
    pub fn forget(&mut self, peer: NodeId) {
        if let Some(attempt) = &mut self.attempt {
            attempt.successor.take_if(|it| *it == peer);
        }
    }
}

impl Group {
    pub(super) fn tick_handover(&mut self) {
        let successor = self.find_successor();
        let Some(leader_state) = &mut self.leader_state else {
            return;
        };
        for follower in leader_state.followers.values_mut() {
            let is_able = matches!(follower.condition, Some(Condition::Fit | Condition::Sick));
            let longer = follower.steady_ticks.saturating_add(1);
            follower.steady_ticks = if is_able && follower.is_prompt() {
                longer
            } else {
                0
            };
        }
        let (handover, committed) = (&mut leader_state.handover, self.raft.raft_log.committed);
        handover.last_index_at_tick = self.raft.raft_log.last_index();
        match (&mut handover.attempt, successor) {
            (None, None) => {}
            (None, Some(successor)) => self.begin_handover(successor),
            (Some(attempt), _) if attempt.committed < committed => {
                (attempt.committed, attempt.ticks) = (committed, 0);
            }
            (Some(attempt), _) if attempt.ticks < HANDOVER_TICKS => {
                attempt.ticks += 1;
                attempt.is_offered = false;
            }
            (Some(_), _) => self.abandon_handover(),
        }
    }

    /// Asks the successor to stand, once a tick, as soon as it has the whole log.
    pub(super) fn offer_handover(&mut self) {
        let Some(leader_state) = &mut self.leader_state else {
            return;
        };
        let Some(attempt) = &mut leader_state.handover.attempt else {
            return;
        };
        let Some(successor) = attempt.successor else {
            return;
        };
        let progress = self.raft.prs().get(successor.0.into());
        let has_whole_log = progress.is_some_and(|p| p.matched == self.raft.raft_log.last_index());
        let is_all_applied =
            leader_state.proposals.is_empty() && !leader_state.leadership.has_drafts();
        if has_whole_log && is_all_applied && !attempt.is_offered {
            base::rare!("replica: a leader handed over");
            attempt.is_offered = true;
            self.tell(successor, self.term(), Message::TakeOver);
        }
    }

    /// Begins a handover now, if one is due, rather than at the next tick.
    pub fn hasten_handover(&mut self) {
        if let Some(successor) = self.find_successor().filter(|_| !self.is_changing_hands()) {
            self.begin_handover(successor);
        }
    }

    /// Whether this replica leads, and another might yet take over.
    pub fn could_hand_over(&self) -> bool {
        let is_staying =
            |it: &Follower| !it.is_silent() && it.condition != Some(Condition::Leaving);
        (self.leader_state.as_ref())
            .is_some_and(|leader_state| leader_state.followers.values().any(is_staying))
    }

    /// Whether this replica is giving up the lead or taking it, and so will soon know who serves.
    pub fn is_changing_hands(&self) -> bool {
        match &self.leader_state {
            Some(leader_state) => !leader_state.is_serving || leader_state.handover.is_under_way(),
            None => self.raft.state == StateRole::Candidate,
        }
    }

    /// The other member that leads in this term, or else that this replica has just voted for.
    pub fn likely_leader(&self) -> Option<Member> {
        let is_electing = self.raft.election_elapsed < HANDOVER_TICKS as usize;
        let chosen = is_electing.then_some(NodeId(self.raft.vote as u32));
        let node = self.leader().or(chosen)?;
        let address = self.peers.get(&node)?.address.clone();
        Some(Member { node, address })
    }

    fn begin_handover(&mut self, successor: NodeId) {
        let leader_state = self
            .leader_state
            .as_mut()
            .expect("only a leader has a successor");
        leader_state.handover.attempt = Some(Attempt {
            successor: Some(successor),
            committed: self.raft.raft_log.committed,
            ticks: 0,
            is_offered: false,
        });
        if leader_state.is_serving {
            self.machine.log_handover_state();
        }
        leader_state.leadership.seal();
    }

    fn abandon_handover(&mut self) {
        base::rare!("replica: a leader gave up handing over");
        tracing::info!(group = %self.id, of = self.id.name(), "gave up handing over the lead");
        let is_sick = self.context.commons.is_sick();
        if is_sick {
            // Its own slowness is the likely cause, so the others had better hold an election.
            self.tell_voters(&Message::Resigned);
        }
        self.raft.become_follower(self.raft.term, INVALID_ID);
        self.follow_raft();
        if !is_sick {
            self.take_over(self.term());
        }
    }

    fn find_successor(&self) -> Option<NodeId> {
        let leader_state = self.leader_state.as_ref()?;
        if !self.machine.is_ready_to_hand_over() {
            return None;
        }
        let is_ready = |peer, steady_ticks| {
            leader_state.followers[&peer].steady_ticks >= steady_ticks
                && self.progress(peer).matched >= leader_state.handover.last_index_at_tick
        };
        let is_well = |peer| leader_state.followers[&peer].condition == Some(Condition::Fit);
        let outgoing = (self.configuration.joint_swap()).and_then(|swap| swap.outgoing);
        let voters = self.other_voters().into_iter();
        let mut staying = voters.filter(|&node| Some(node) != outgoing);
        let must_go = self.context.is_leaving.get() || outgoing == Some(self.context.node);
        if leader_state.is_serving && must_go {
            let ticks = match self.context.links.is_stretched() && !self.context.is_leaving.get() {
                true => SETTLED_TICKS,
                false => HURRIED_TICKS,
            };
            // A preferred member that is about to be ready is worth a tick: it saves a second handover.
            let first = staying.clone().next();
            let is_nearly_ready =
                |peer| (1..ticks).contains(&leader_state.followers[&peer].steady_ticks);
            if outgoing.is_some() && first.is_some_and(is_nearly_ready) {
                return None;
            }
            let ready = staying.filter(|&peer| is_ready(peer, ticks));
            return ready.min_by_key(|&peer| !is_well(peer));
        }
        if leader_state.is_serving && self.context.commons.is_sick() {
            // Seen from a slow leader, every follower is more than a tick behind.
            let is_abreast = |peer| self.progress(peer).matched >= self.raft.raft_log.committed;
            let is_steady = |peer| leader_state.followers[&peer].steady_ticks >= HURRIED_TICKS;
            return staying.find(|&peer| is_well(peer) && is_steady(peer) && is_abreast(peer));
        }
        if leader_state
            .followers
            .values()
            .any(|f| f.shipment.as_ref().is_some_and(|it| it.is_moving()))
        {
            return None;
        }
        let preferred = self.configuration.goal.members.first()?.node;
        let is_better_placed = |peer| {
            let site = |node| self.context.commons.site(node);
            self.configuration
                .prefers_region_of(peer, self.context.node, site)
                && !base::planted!("hand-over-only-to-the-first")
        };
        let is_eligible = |peer| match self.contents.applied() {
            None => true,
            Some(_) => {
                leader_state.is_serving
                    && is_well(peer)
                    && (peer == preferred || is_better_placed(peer))
            }
        };
        staying.find(|&peer| is_eligible(peer) && is_ready(peer, STEADY_TICKS))
    }
}

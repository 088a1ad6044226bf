//! What a replica keeps only while it leads: its followers, and the proposals in its log.

use std::collections::{BTreeMap, VecDeque};

use base::{Host, Instant, NodeId, Term};
use raft::{INVALID_ID, Progress, StateRole, eraftpb};
use rpc::crossing;

use super::catch_up::{CatchUpQueue, Chase};
use super::confirm::Rounds;
use super::election::Ambition;
use super::handover::Handover;
use super::ship::Shipment;
use super::{Group, MAX_APPENDS_IN_FLIGHT, raft_id};
use crate::leadership::Outcome;
use crate::log::ENTRY_OVERHEAD_BYTES;
use crate::message::{Condition, Message, Position};
use crate::{Deposed, Leadership};

/// A follower that has said nothing for this long no longer counts towards a majority.
const SILENT_TICKS: u32 = 9;
/// How many entries may be on their way at once, unless they are full.
const MAX_ENTRIES_IN_FLIGHT: usize = 4;
/// A group with this much on its way is busy, and sends no smaller entry until that is applied.
const BUSY_BYTES: usize = 8 << 10;

pub struct LeaderState {
    pub leadership: Leadership,
    /// Whether the state machine has been given the leadership.
    pub is_serving: bool,
    /// Every other member of the latest configuration.
    pub followers: BTreeMap<NodeId, Follower>,
    /// Proposals that are in the log and not yet applied, by index.
    pub proposals: VecDeque<(u64, Outcome)>,
    pub rounds: Rounds,
    pub handover: Handover,
    /// Present if a follower was in another region at the last tick.
    pace: Option<Pace>,
}

/// Spaces out the entries of a group whose every commit [crosses](crossing) between regions.
#[derive(Default)]
struct Pace {
    /// From when the next entry need not wait for earlier ones.
    next_entry_at: Instant,
    /// The latest time for which the group has asked to be given a turn.
    alarm: Instant,
}

/// What the leader knows of one boot of a follower, beyond `raft`'s progress.
#[derive(Default)]
pub struct Follower {
    pub silent_ticks: u32,
    /// For how long it has been able to lead, in its present condition, without a break.
    pub steady_ticks: u32,
    pub condition: Option<Condition>,
    pub confirmed_round: u64,
    pub shipment: Option<Shipment>,
    /// More log than usual to keep for it, while it makes up the time that a snapshot took.
    pub grace_bytes: usize,
    pub catch_up_queue: CatchUpQueue,
    pub chase: Chase,
}

impl LeaderState {
    /// Whether the next entry waits for earlier ones, and gathers commands meanwhile. Each entry
    /// costs four packets and three syncs, whatever it holds. So a busy group saves by waiting,
    /// while a quiet one would only add a round to its proposals' latency. But where packets are dear,
    /// they slow every round by more than that.
    fn is_gathering(&self, unapplied_bytes: usize, are_packets_dear: bool, host: &Host) -> bool {
        let is_due = |pace: &Pace| host.now() >= pace.next_entry_at;
        let can_grow = !self.leadership.has_full_draft() && !self.handover.is_under_way();
        let most_in_flight = match unapplied_bytes {
            _ if self.pace.as_ref().is_some_and(is_due) => crossing::MAX_IN_FLIGHT,
            _ if are_packets_dear => 1,
            ..BUSY_BYTES => MAX_ENTRIES_IN_FLIGHT,
            _ if self.leadership.next_draft_bytes() >= BUSY_BYTES => MAX_ENTRIES_IN_FLIGHT,
            _ => 1,
        };
        self.proposals.len() >= most_in_flight && can_grow
    }
}

impl Follower {
    pub fn hear(&mut self, message: &Message) {
        self.silent_ticks = 0;
        match *message {
            Message::Alive(condition) if self.condition != Some(condition) => {
                (self.condition, self.steady_ticks) = (Some(condition), 0);
            }
            Message::Confirmed { round } => self.confirmed_round = self.confirmed_round.max(round),
            _ => {}
        }
    }

    /// The log has grown. One that takes no entries now must not save up for a burst.
    fn note_growth(&mut self, bytes: usize) {
        if self.is_prompt() && self.shipment.is_none() {
            self.catch_up_queue.allow(bytes);
        }
    }

    /// What it saved up while it waited for its turn is void.
    pub fn begin_shipment(&mut self, shipment: Shipment) {
        (self.shipment, self.catch_up_queue) = (Some(shipment), CatchUpQueue::default());
    }

    pub fn is_silent(&self) -> bool {
        self.silent_ticks >= SILENT_TICKS
    }

    /// Whether it answered one of the last two heartbeats.
    pub fn is_prompt(&self) -> bool {
        self.condition.is_some() && self.silent_ticks <= 2
    }
}

impl Group {
    pub(super) fn match_leader_state_to_role(&mut self) {
        let leads = self.raft.state == StateRole::Leader;
        if leads && self.leader_state.is_none() {
            self.ambition = Ambition::default();
            // `raft` has just appended this term's first entry.
            let log = &self.raft.raft_log;
            let previous = log.term(log.last_index() - 1).map_or(Term(0), Term);
            self.leader_state = Some(LeaderState {
                leadership: Leadership::new(&self.context, self.id, self.term(), previous),
                is_serving: false,
                followers: BTreeMap::new(),
                proposals: VecDeque::new(),
                rounds: Rounds::default(),
                handover: Handover::default(),
                pace: None,
            });
            self.match_followers_to_members();
            if self.configuration.number == 0 {
                self.log_next_configuration();
            } else {
                // The restart rule relies on no command coming before this.
                self.log_reinstatement();
            }
        } else if let Some(leader_state) = self.leader_state.take_if(|_| !leads) {
            let term = leader_state.leadership.term();
            tracing::info!(group = %self.id, of = self.id.name(), %term, "no longer leads");
            let proposals = leader_state
                .proposals
                .into_iter()
                .map(|(_, outcome)| outcome);
            for outcome in proposals.chain(leader_state.rounds.into_outcomes()) {
                outcome.settle(Err(Deposed));
            }
            leader_state.leadership.end();
            if leader_state.is_serving {
                self.machine.follow();
            }
        }
    }

    /// Sends heartbeats, or resigns if this leader can commit nothing. Saying so spares followers
    /// that can still hear it from waiting out their own timeouts after its.
    pub(super) fn tick_leader_state(&mut self) {
        let Some(leader_state) = &mut self.leader_state else {
            return;
        };
        for (&node, follower) in &mut leader_state.followers {
            follower.silent_ticks = follower.silent_ticks.saturating_add(1);
            let matched = self
                .raft
                .prs()
                .get(raft_id(node))
                .map_or(0, |it| it.matched);
            follower
                .chase
                .tick(matched, self.raft.raft_log.last_index());
            // It may have restarted with no idea who we are, and so cannot void our ticket.
            if let Some(peer) = self.peers.get_mut(&node).filter(|_| follower.is_silent()) {
                peer.raise_question(&self.context.host);
                if self.configuration.is_voter(node) {
                    peer.seek_detour(&self.context);
                }
            }
        }
        let is_distant = |node: &NodeId| self.context.commons.is_distant(*node);
        let is_stretched = leader_state.followers.keys().any(is_distant);
        leader_state.pace = is_stretched.then(|| leader_state.pace.take().unwrap_or_default());
        let is_heard = |node| {
            !leader_state
                .followers
                .get(&node)
                .is_some_and(Follower::is_silent)
        };
        if self.configuration.is_quorum(is_heard) && !self.is_disk_stuck() {
            self.raft.ping();
        } else {
            base::rare!("replica: a leader resigned");
            self.tell_voters(&Message::Resigned);
            self.raft.become_follower(self.raft.term, INVALID_ID);
        }
        self.follow_raft();
    }

    pub(super) fn has_proposals_to_log(&self) -> bool {
        let has_drafts = |leader_state: &LeaderState| leader_state.leadership.has_due_drafts();
        self.leader_state.as_ref().is_some_and(has_drafts) && self.room_for_proposals() > 0
    }

    pub(super) fn log_proposals(&mut self) {
        let mut room = self.room_for_proposals();
        while room > 0
            && let Some(leader_state) = &mut self.leader_state
            && let Some(draft) = leader_state.leadership.take_draft()
        {
            let bytes = draft.commands.len() + ENTRY_OVERHEAD_BYTES;
            room = room.saturating_sub(bytes);
            (leader_state.followers.values_mut()).for_each(|it| it.note_growth(bytes));
            let entry = eraftpb::Entry {
                data: draft.commands.into(),
                ..Default::default()
            };
            let is_logged = self.raft.append_entry(&mut [entry]);
            assert!(is_logged, "`raft` is given no bound of its own");
            let index = self.raft.raft_log.last_index();
            (draft.outcome).set_position(Position::new(self.raft.term, index));
            leader_state.proposals.push_back((index, draft.outcome));
            if let Some(pace) = &mut leader_state.pace {
                let spacing = crossing::spacing(leader_state.proposals.len());
                let round = self.context.links.round().unwrap_or_default();
                pace.next_entry_at = self.context.host.now() + spacing.max(round);
            }
            self.raft.bcast_append();
            self.follow_raft();
        }
        self.set_alarm_for_next_entry();
    }

    /// Gives the group a turn when the commands that it is gathering are due, since no reply may come for long.
    fn set_alarm_for_next_entry(&mut self) {
        if let Some(leader_state) = &mut self.leader_state
            && let Some(pace) = &mut leader_state.pace
            && leader_state.leadership.has_due_drafts()
            && pace.alarm < pace.next_entry_at
        {
            pace.alarm = pace.next_entry_at;
            let (host, agenda, id) = (&self.context.host, self.context.agenda.clone(), self.id);
            let alarm = host.sleep_until(pace.alarm);
            host.spawn(async move {
                alarm.await;
                agenda.add(id);
            });
        }
    }

    /// Tells proposers, and a new leader's state machine, what is now in the store.
    pub(super) fn report_applied(&mut self) {
        let (Some(leader_state), Some(applied)) = (&mut self.leader_state, self.contents.applied())
        else {
            return;
        };
        leader_state.leadership.set_applied(applied);
        let is_applied = |(index, _): &mut (u64, Outcome)| *index <= applied.index;
        while let Some((_, outcome)) = leader_state.proposals.pop_front_if(is_applied) {
            outcome.settle(Ok(()));
        }
        // A new group's first leader logs its members before it serves.
        let has_applied_own_entry = applied.term == leader_state.leadership.term()
            && self.raft.store().configuration_at(applied.index).number > 0;
        if !leader_state.is_serving
            && (has_applied_own_entry || base::planted!("serve-once-elected"))
        {
            tracing::info!(group = %self.id, of = self.id.name(), term = self.raft.term, "leads");
            leader_state.is_serving = true;
            self.machine.lead(leader_state.leadership.clone());
        }
    }

    /// Forgets all that a follower has said. Otherwise the leader could commit an entry that the
    /// follower no longer has, or tell it to commit one that is not the leader's.
    pub(super) fn forget_follower(&mut self, peer: NodeId) {
        if let Some(leader_state) = &mut self.leader_state
            && let Some(follower) = leader_state.followers.get_mut(&peer)
        {
            *follower = Follower {
                silent_ticks: follower.silent_ticks,
                shipment: follower.shipment.take(),
                ..Follower::default()
            };
            leader_state.handover.forget(peer);
            let next = self.raft.raft_log.last_index() + 1;
            *self.progress_mut(peer) = Progress::new(next, MAX_APPENDS_IN_FLIGHT);
        }
    }

    /// `raft` 0.7 lets a late rejection send a probe back past what is known to match.
    pub(super) fn clamp_progress(&mut self, peer: NodeId) {
        if let Some(progress) = self.raft.mut_prs().get_mut(raft_id(peer)) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
    }

    pub(super) fn progress(&self, peer: NodeId) -> &Progress {
        let progress = self.raft.prs().get(raft_id(peer));
        progress.expect("`raft` tracks every member")
    }

    pub(super) fn progress_mut(&mut self, peer: NodeId) -> &mut Progress {
        let progress = self.raft.mut_prs().get_mut(raft_id(peer));
        progress.expect("`raft` tracks every member")
    }

    fn room_for_proposals(&self) -> usize {
        let (Some(leader_state), Some(applied)) = (&self.leader_state, self.contents.applied())
        else {
            return 0;
        };
        let unapplied = self.log().bytes_after(applied.index);
        let are_packets_dear = self.context.links.round().is_some();
        if leader_state.is_gathering(unapplied, are_packets_dear, &self.context.host) {
            return 0;
        }
        (self.context.settings.max_unapplied_bytes).saturating_sub(unapplied)
    }
}

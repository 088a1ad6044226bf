//! The border between our messages and `raft`'s.
//!
//! `raft` panics on input that no sound peer sends, so such input is dropped here. On the way out,
//! a message that promises something about the disk waits for the sync, and all others leave at
//! once: a leader's appends travel while its own disk works, and a slow disk delays no heartbeat.

use std::mem;

use base::{NodeId, Term};
use raft::eraftpb::{self, MessageType};
use raft::{CAMPAIGN_TRANSFER, StateRole};

use super::members::ABSTAINER;
use super::{Group, raft_id};
use crate::configuration::Configuration;
use crate::log;
use crate::message::{Ballot, Body, Condition, Envelope, MAX_COUNT, Message, Position};

/// A replica that is behind by no more than this needs no allowance to catch up.
const SMALL_BACKLOG_BYTES: usize = 256 << 10;

impl Group {
    pub(super) fn take_message(&mut self, peer: NodeId, term: Term, message: Message) {
        if !(1..MAX_COUNT).contains(&term.0) || !self.is_acceptable(term, &message) {
            return;
        }
        if let Some(leader_state) = &mut self.leader_state
            && leader_state.leadership.term() == term
            && let Some(follower) = leader_state.followers.get_mut(&peer)
        {
            follower.hear(&message);
        }
        match message {
            Message::Confirm { round } => return self.answer_confirmation(peer, term, round),
            Message::Confirmed { .. } => return self.settle_confirmations(),
            Message::TakeOver if self.context.is_leaving.get() => return,
            Message::TakeOver => return self.take_over(term),
            Message::Canvass(Ballot::PreVote, last) if self.outbid(peer, term, last) => return,
            Message::Vote {
                ballot: Ballot::PreVote,
                granted: true,
            } => self.count_pre_vote(peer, term),
            Message::Resigned => return self.take_resignation(term),
            Message::Heartbeat { held_by_all, .. } => self.retention.held_by_all = held_by_all,
            _ => {}
        }
        let mut message = to_raft(message);
        (message.from, message.to, message.term) = (raft_id(peer), self.raft.id, term.0);
        self.raft.step(message).expect("only proposals can fail");
        self.clamp_progress(peer);
        self.follow_raft();
        self.take_entries_from_raft();
    }

    /// Acts on whatever `raft` has just decided. This follows every call into it, so that each
    /// message shows the ticket of the boot that it was meant for.
    pub(super) fn follow_raft(&mut self) {
        self.match_leader_state_to_role();
        let mut outgoing = mem::take(&mut self.raft.msgs);
        for message in outgoing.drain(..).filter(|it| it.to != ABSTAINER) {
            let peer = NodeId(message.to as u32);
            let term = Term(message.term);
            let message = self.translate(&message);
            if let Message::Vote { granted: true, .. } = message {
                self.defer_to(peer);
            }
            self.tell(peer, term, message);
        }
        self.raft.msgs = outgoing;
    }

    /// Loses the message if the peer has given us no ticket.
    pub(super) fn tell(&mut self, peer: NodeId, term: Term, message: Message) {
        let Some(ticket) = self.peers.get(&peer).and_then(|peer| peer.held) else {
            return;
        };
        let is_promise = match message {
            Message::Appended { .. } => !base::planted!("acknowledge-before-fsync"),
            Message::Canvass(ballot, _) | Message::Vote { ballot, .. } => ballot != Ballot::PreVote,
            _ => false,
        };
        let is_learner = self.leader_state.is_some() && !self.configuration.is_voter(peer);
        let is_copying = (self.leader_state.as_ref()).is_some_and(|it| it.leadership.is_copying());
        match &message {
            Message::Append { after, entries, .. } if self.is_throttled(peer) => {
                let (after, bytes) = (after.index, entries.iter().map(log::size).sum());
                let body = match is_learner {
                    true => Body::CatchUpAppend(ticket, term, message),
                    false => Body::Ticketed(ticket, term, message),
                };
                self.send_append(peer, after, bytes, body);
            }
            Message::Heartbeat { .. } if is_learner => {
                self.send(peer, Body::CatchUpAppend(ticket, term, message));
            }
            Message::Append { .. } if is_copying => {
                let link = self.context.links.bulk_to(&self.peers[&peer].address);
                link.direct()
                    .send(&self.envelope(Body::Ticketed(ticket, term, message)));
            }
            _ if is_promise => self.send_after_sync(peer, Body::Ticketed(ticket, term, message)),
            _ => self.send(peer, Body::Ticketed(ticket, term, message)),
        }
    }

    pub(super) fn tell_voters(&mut self, message: &Message) {
        let configuration = self.configuration.clone();
        let members = configuration.members().map(|member| member.node);
        for voter in members.filter(|&node| configuration.is_voter(node)) {
            self.tell(voter, self.term(), message.clone());
        }
    }

    pub(super) fn send(&self, peer: NodeId, body: Body) {
        if let Some(peer) = self.peers.get(&peer) {
            peer.link.send(&self.envelope(body));
        }
    }

    pub(super) fn envelope(&self, body: Body) -> Envelope {
        let (group, from) = (self.id, self.context.node);
        Envelope { group, from, body }
    }

    fn is_acceptable(&self, term: Term, message: &Message) -> bool {
        let log = &self.raft.raft_log;
        match message {
            Message::Append {
                after,
                entries,
                commit,
            } => {
                is_sequence(*after, entries, term)
                    && entries.iter().all(is_sound)
                    && self.has_room_for_entries()
                    && self.has_disk_for(entries, *commit)
            }
            Message::Appended { index } => *index <= log.last_index(),
            Message::Rejected { index, hint } => hint.index.max(*index) <= log.last_index(),
            Message::Heartbeat { commit, .. } => *commit <= log.last_index(),
            Message::Canvass(_, last) => self.recovery.may_vote_for(*last),
            // A real vote answers a request that left after the log was synced.
            Message::Vote { .. } if self.raft.state == StateRole::Candidate => {
                log.persisted == log.last_index()
            }
            _ => true,
        }
    }

    /// A leader refuses new writes once most disks are full, but nothing bounds what has committed already.
    fn has_disk_for(&self, entries: &[storage::Entry], commit: u64) -> bool {
        let commons = &self.context.commons;
        let committed = entries.iter().take_while(|it| it.index <= commit);
        let backlog_bytes: usize = committed.map(log::size).sum();
        let keeps_up = backlog_bytes <= SMALL_BACKLOG_BYTES
            && entries.last().is_none_or(|it| it.index >= commit)
            || base::planted!("catch-up-until-the-disk-is-full");
        !commons.is_out_of_room() && (keeps_up || commons.may_catch_up_by(backlog_bytes as u64))
    }

    /// A replica with no usable store acknowledges nothing. So the other follower has every
    /// committed entry, and never needs to give up its own store meanwhile.
    fn has_room_for_entries(&self) -> bool {
        let Some(applied) = self.contents.applied() else {
            return false;
        };
        let (log, marks) = (self.log(), &self.raft.raft_log);
        let unsynced = log.bytes_after(marks.persisted);
        // A leader lets one entry cross its own bound, so the last is not held against it here.
        let before_last = marks.committed.saturating_sub(1).max(applied.index);
        let unapplied = log.bytes_after(applied.index) - log.bytes_after(before_last);
        unsynced.max(unapplied) <= self.context.settings.max_unapplied_bytes
    }

    fn condition(&self) -> Condition {
        if self.contents.applied().is_none() {
            Condition::NeedsSnapshot
        } else if self.context.is_leaving.get() {
            Condition::Leaving
        } else if !self.recovery.is_over() || !self.pace.is_keeping_up {
            Condition::Behind
        } else if self.context.commons.is_sick() || self.is_beside_a_refill() {
            Condition::Sick
        } else {
            Condition::Fit
        }
    }

    fn translate(&self, message: &eraftpb::Message) -> Message {
        let (index, commit) = (message.index, message.commit);
        let position = Position::new(message.log_term, index);
        let vote = |ballot| Message::Vote {
            ballot,
            granted: !message.reject,
        };
        match message.msg_type {
            MessageType::MsgAppend => Message::Append {
                after: position,
                entries: message.entries.iter().map(log::from_raft).collect(),
                commit,
            },
            MessageType::MsgAppendResponse if message.reject => Message::Rejected {
                index,
                hint: Position::new(message.log_term, message.reject_hint),
            },
            MessageType::MsgAppendResponse => Message::Appended { index },
            MessageType::MsgHeartbeat => Message::Heartbeat {
                commit,
                held_by_all: self.held_by_all(),
            },
            MessageType::MsgHeartbeatResponse => Message::Alive(self.condition()),
            MessageType::MsgRequestPreVote => Message::Canvass(Ballot::PreVote, position),
            MessageType::MsgRequestVote if message.context == CAMPAIGN_TRANSFER => {
                Message::Canvass(Ballot::Handover, position)
            }
            MessageType::MsgRequestVote => Message::Canvass(Ballot::Election, position),
            MessageType::MsgRequestPreVoteResponse => vote(Ballot::PreVote),
            MessageType::MsgRequestVoteResponse => vote(Ballot::Election),
            other => unreachable!("`raft` is never given cause to send {other:?}"),
        }
    }
}

/// Whether a leader of `term` could have these entries after `after`.
fn is_sequence(after: Position, entries: &[storage::Entry], term: Term) -> bool {
    let is_position = after.index < MAX_COUNT && (after.index == 0) == (after.term == Term(0));
    let last = || {
        entries.iter().try_fold(after, |before, entry| {
            let follows = entry.index == before.index + 1 && entry.term >= before.term.max(Term(1));
            follows.then_some(Position::new(entry.term.0, entry.index))
        })
    };
    is_position && last().is_some_and(|last| last.term <= term)
}

fn is_sound(entry: &storage::Entry) -> bool {
    !Configuration::is_in(&entry.data) || Configuration::from_entry(&entry.data).is_some()
}

fn to_raft(message: Message) -> eraftpb::Message {
    let mut out = eraftpb::Message::default();
    out.msg_type = match message {
        Message::Append {
            after,
            entries,
            commit,
        } => {
            (out.log_term, out.index, out.commit) = (after.term.0, after.index, commit);
            out.entries = entries.into_iter().map(log::to_raft).collect();
            MessageType::MsgAppend
        }
        Message::Appended { index } => {
            out.index = index;
            MessageType::MsgAppendResponse
        }
        Message::Rejected { index, hint } => {
            (out.reject, out.index) = (true, index);
            (out.log_term, out.reject_hint) = (hint.term.0, hint.index);
            MessageType::MsgAppendResponse
        }
        Message::Heartbeat { commit, .. } => {
            out.commit = commit;
            MessageType::MsgHeartbeat
        }
        Message::Alive(_) => MessageType::MsgHeartbeatResponse,
        Message::Canvass(ballot, last) => {
            (out.log_term, out.index) = (last.term.0, last.index);
            if ballot == Ballot::Handover {
                out.context = CAMPAIGN_TRANSFER.into();
            }
            canvass_type(ballot)
        }
        Message::Vote { ballot, granted } => {
            out.reject = !granted;
            raft::vote_resp_msg_type(canvass_type(ballot))
        }
        Message::Confirm { .. }
        | Message::Confirmed { .. }
        | Message::TakeOver
        | Message::Resigned => unreachable!("these are handled without `raft`"),
    };
    out
}

fn canvass_type(ballot: Ballot) -> MessageType {
    match ballot {
        Ballot::PreVote => MessageType::MsgRequestPreVote,
        Ballot::Election | Ballot::Handover => MessageType::MsgRequestVote,
    }
}

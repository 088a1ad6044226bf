//! Keeping `raft`, the peers and the followers in step with the log's latest [`Configuration`],
//! and, on a leader, logging the next.

use std::collections::BTreeSet;
use std::rc::Rc;

use base::NodeId;
use raft::eraftpb::ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
use raft::eraftpb::{self, ConfChangeSingle};
use raft::{Changer, ProgressTracker};

use super::reinstate::Reinstatement;
use super::{Group, MAX_APPENDS_IN_FLIGHT, raft_id};
use crate::configuration::{Configuration, Health};
use crate::context::TICK;
use crate::message::Condition;
use crate::peer::Peer;
use crate::{Member, ReplicaSet};

/// A peer that is no member is forgotten once it has said nothing for this long.
const STRANGER_TICKS: u32 = 50;
/// With this many peers, a replica ignores further strangers.
const MAX_PEERS: usize = 64;
/// `raft` knows only majorities. This voter, which is no node, makes three voters need all three.
pub(super) const ABSTAINER: u64 = 1 << u32::BITS;

impl Group {
    pub fn aim(&mut self, replica_set: ReplicaSet) {
        if replica_set.version > self.aim.version {
            assert!(Configuration::stand_in(&replica_set).is_sound());
            (replica_set.members.iter()).for_each(|member| self.add_peer(member));
            self.aim = replica_set;
        }
    }

    /// Whether a leader may have been counting on this replica under a replica set after `version`.
    pub fn has_logged_replica_set_after(&self, version: u64) -> bool {
        self.configuration.number > 0 && self.configuration.goal.version > version
    }

    pub(super) fn is_voter(&self) -> bool {
        self.configuration.is_voter(self.context.node)
    }

    /// The latest configuration that this replica knows to be committed.
    pub(super) fn committed_configuration(&self) -> &Configuration {
        self.log().configuration_at(self.raft.raft_log.committed)
    }

    /// Whether this replica, as their leader, knows every voter and demoted member to have synced `index`.
    pub fn is_on_every_copy(&self, index: u64) -> bool {
        let mut copies = (self.configuration.voters.iter()).chain(self.configuration.demoted());
        self.leader_state.is_some() && copies.all(|it| self.progress(it.node).matched >= index)
    }

    /// Whether this replica leads as many voters as are wanted, and all have synced `index`.
    pub fn is_at_full_strength(&self, index: u64) -> bool {
        let wanted = self.configuration.goal.members.len().max(3);
        self.configuration.voters.len() >= wanted && self.is_on_every_copy(index)
    }

    /// The members that have no vote, from the announcement of a demotion until a promotion is committed.
    pub(super) fn demoted(&self) -> Vec<NodeId> {
        let (latest, committed) = (&self.configuration, self.committed_configuration());
        let demotion = latest.swap.filter(|(swap, _)| swap.incoming.is_none());
        let members = committed.demoted().chain(latest.demoted());
        let mut nodes = Vec::from_iter(members.map(|it| it.node));
        nodes.extend(demotion.and_then(|(swap, _)| swap.outgoing));
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }

    /// The other voters, best leader first.
    pub(super) fn other_voters(&self) -> Vec<NodeId> {
        let members = self.configuration.members().map(|member| member.node);
        let others = members.filter(|&node| node != self.context.node);
        let mut voters: Vec<_> = others
            .filter(|&it| self.configuration.is_voter(it))
            .collect();
        voters.sort_by_key(|&node| self.configuration.rank(node));
        voters
    }

    /// This node as others reach it, if anything that it knows names it.
    pub(super) fn own_member(&self) -> Option<&Member> {
        let mut known = self.configuration.members().chain(&self.aim.members);
        known.find(|member| member.node == self.context.node)
    }

    pub(super) fn add_peer(&mut self, member: &Member) {
        if member.node != self.context.node {
            let peer = self.peers.entry(member.node);
            peer.or_insert_with(|| Peer::new(&self.context, member));
        }
    }

    /// Whoever asks is answered: it may be of a configuration that this replica has yet to hear of.
    pub(super) fn add_stranger(&mut self, stranger: &Member) {
        if stranger.node.0 > 0 && self.peers.len() < MAX_PEERS {
            self.add_peer(stranger);
        }
    }

    pub(super) fn tick_members(&mut self) {
        let (configuration, needs_reports) = (&self.configuration, !self.recovery.is_over());
        self.peers.retain(|&node, peer| {
            peer.tick(&self.context, configuration.is_voter(node));
            needs_reports || peer.quiet_ticks < STRANGER_TICKS || configuration.has_member(node)
        });
        self.advance_configuration();
    }

    pub(super) fn advance_configuration(&mut self) {
        let Some(leader_state) = &self.leader_state else {
            return;
        };
        let is_settled = leader_state.is_serving
            && self.raft.commit_to_current_term()
            && *self.committed_configuration() == *self.configuration;
        if is_settled && !leader_state.handover.is_under_way() {
            self.log_next_configuration();
        }
    }

    pub(super) fn log_next_configuration(&mut self) {
        let (leader, health) = (self.context.node, |node| self.health(node));
        if let Some(next) = self.configuration.next(&self.aim, leader, health) {
            self.log_configuration(&next);
        }
    }

    pub(super) fn log_configuration(&mut self, next: &Configuration) {
        tracing::debug!(group = %self.id, ?next, "logging a configuration");
        let entry = eraftpb::Entry {
            data: next.to_entry().into(),
            ..Default::default()
        };
        let is_logged = self.raft.append_entry(&mut [entry]);
        assert!(is_logged, "`raft` is given no bound of its own");
        self.take_entries_from_raft();
        self.raft.bcast_append();
        self.follow_raft();
    }

    /// Follows every change to the log.
    pub(super) fn follow_configuration(&mut self) {
        if !Rc::ptr_eq(&self.configuration, self.log().configuration()) {
            self.configuration = self.log().configuration().clone();
            self.adopt_configuration();
        }
    }

    pub(super) fn adopt_configuration(&mut self) {
        let configuration = self.configuration.clone();
        (configuration.members()).for_each(|member| self.add_peer(member));
        self.reinstatement = Reinstatement::None;
        self.count_votes_of(&configuration);
        self.match_followers_to_members();
    }

    pub(super) fn count_votes_of(&mut self, configuration: &Configuration) {
        let mut tracker = track(configuration, self.raft.raft_log.last_index().max(1));
        for (&id, progress) in tracker.iter_mut() {
            if let Some(known) = self.raft.prs().get(id) {
                *progress = known.clone();
            }
        }
        *self.raft.mut_prs() = tracker;
    }

    pub(super) fn match_followers_to_members(&mut self) {
        let Some(leader_state) = &mut self.leader_state else {
            return;
        };
        let (configuration, followers) = (&self.configuration, &mut leader_state.followers);
        followers.retain(|&node, _| configuration.has_member(node));
        for member in configuration.members() {
            if member.node != self.context.node {
                followers.entry(member.node).or_default();
            }
        }
    }

    fn health(&self, node: NodeId) -> Health {
        let site = self.context.commons.site(node);
        let Some(follower) = (self.leader_state.as_ref()).and_then(|it| it.followers.get(&node))
        else {
            let is_leader = node == self.context.node;
            return Health {
                has_copy: is_leader,
                is_prompt: is_leader,
                can_vote: is_leader,
                is_behind: is_leader && !self.has_synced_configuration(node),
                is_absent: false,
                site,
            };
        };
        let takes_entries = follower.is_prompt()
            && follower.shipment.is_none()
            && follower.condition != Some(Condition::NeedsSnapshot);
        // A voter that is still asking is silent, but a learner is not.
        let is_voter = self.configuration.is_voter(node);
        let takes_part = is_voter || follower.condition == Some(Condition::Fit);
        let peer = &self.peers[&node];
        let silent_ticks = match base::planted!("time-a-silence-by-each-leader") {
            true => follower.silent_ticks,
            false => follower.silent_ticks.max(peer.absent_ticks()),
        };
        let quiet_ticks = silent_ticks.min(peer.quiet_ticks);
        Health {
            has_copy: takes_entries && follower.chase.is_keeping_up()
                || base::planted!("swap-for-a-learner-with-no-copy"),
            is_prompt: follower.is_prompt(),
            can_vote: takes_entries && takes_part,
            is_behind: is_voter && !self.has_synced_configuration(node),
            is_absent: TICK * quiet_ticks >= self.context.settings.demote_after
                && !peer.is_reached_by_others(&self.context)
                && !base::planted!("never-demote"),
            site,
        }
    }

    /// A voter whose disk has hung still answers heartbeats, but syncs no announcement of a swap.
    /// Those who committed that have all synced it, however slow they are.
    fn has_synced_configuration(&self, voter: NodeId) -> bool {
        let synced = self.log().configuration_at(self.progress(voter).matched);
        synced.number == self.configuration.number
    }
}

/// `configuration` as `raft` has it, with nothing known of any member.
fn track(configuration: &Configuration, next_index: u64) -> ProgressTracker {
    let change = |change_type, node_id| ConfChangeSingle {
        change_type,
        node_id,
        ..Default::default()
    };
    let ids = |voters: Vec<&Member>| {
        let is_short = configuration.quorum(voters.len()) > voters.len() / 2 + 1;
        let ids = voters.iter().map(|it| raft_id(it.node));
        BTreeSet::from_iter(ids.chain(is_short.then_some(ABSTAINER)))
    };
    let old = ids(configuration.voters.iter().collect());
    let voters = old.iter().map(|&id| change(AddNode, id));
    let learners =
        (configuration.learners.iter()).map(|it| change(AddLearnerNode, raft_id(it.node)));

    let mut tracker = ProgressTracker::new(MAX_APPENDS_IN_FLIGHT);
    for addition in voters.chain(learners) {
        let changed = Changer::new(&tracker).simple(&[addition]);
        let (members, changes) = changed.expect("a configuration is sound");
        tracker.apply_conf(members, changes, next_index);
    }
    if let Some(swap) = configuration.joint_swap() {
        let new = ids(configuration.voters_after(swap).collect());
        let incoming = new.difference(&old).map(|&id| change(AddNode, id));
        let outgoing = old.difference(&new).map(|&id| change(RemoveNode, id));
        let swap = Vec::from_iter(incoming.chain(outgoing));
        let changed = Changer::new(&tracker).enter_joint(false, &swap);
        let (members, changes) = changed.expect("a configuration is sound");
        tracker.apply_conf(members, changes, next_index);
    }
    tracker
}

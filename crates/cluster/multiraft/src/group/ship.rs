//! Sending a snapshot to a follower that the log cannot help.
//!
//! A [courier](crate::courier) streams a frozen view of the store, so memory is bounded whatever the
//! group's size. The entries after the snapshot are kept meanwhile.
//!
//! The view is frozen straight after a save. At any other time the store has the rows of later
//! commands than its saved state, and the copy would make no sense without the entries in between.
//! That is so after a restart too, until the entries that the store shows have been applied again.

use base::NodeId;

use super::{Group, raft_id};
use crate::courier::{Delivery, End};
use crate::message::{Condition, Label, Nonce, Position};
use crate::permits::Permit;

/// A snapshot on its way. Once begun, it outlasts its follower's silence or restart. Dropping this stops it.
pub struct Shipment {
    pub position: Position,
    delivery: Delivery,
    /// Others may have it while the follower is silent.
    permit: Option<Permit>,
}

impl Shipment {
    pub fn is_moving(&self) -> bool {
        self.permit.is_some()
    }
}

impl Group {
    pub(super) fn close_shipments(&mut self) {
        for peer in self.followers() {
            self.close_shipment(peer);
        }
    }

    /// The store must have been given a save, and nothing since.
    pub fn open_shipments(&mut self) {
        if self.contents.saved() != self.contents.applied() {
            return;
        }
        for peer in self.followers() {
            self.open_shipment(peer);
        }
    }

    /// It cannot wait for later commands, since they may need that follower to commit.
    pub(super) fn is_snapshot_awaited(&self) -> bool {
        let mut followers = self.followers().into_iter();
        followers.any(|peer| self.awaits_snapshot(peer))
            && !base::planted!("ship-nothing-among-pieces")
    }

    fn awaits_snapshot(&self, peer: NodeId) -> bool {
        let follower = self
            .leader_state
            .as_ref()
            .and_then(|it| it.followers.get(&peer));
        follower.is_some_and(|it| {
            let needs_cut_entries = self.progress(peer).next_idx <= self.log().base().index;
            let is_needed = needs_cut_entries || it.condition == Some(Condition::NeedsSnapshot);
            is_needed && it.is_prompt() && it.shipment.is_none()
        })
    }

    fn followers(&self) -> Vec<NodeId> {
        let followers = self
            .leader_state
            .iter()
            .flat_map(|leader_state| leader_state.followers.keys());
        followers.copied().collect()
    }

    fn open_shipment(&mut self, peer: NodeId) {
        if !self.awaits_snapshot(peer) {
            return;
        }
        let log_base = self.log().base();
        let (Some(leader_state), Some(position), Some(ticket)) = (
            &mut self.leader_state,
            (self.contents.saved()).filter(|it| it.index >= self.shown_at_start),
            self.peers[&peer].held,
        ) else {
            return;
        };
        let Some(permit) = self.context.commons.sending.try_take(peer) else {
            return;
        };
        let label = Label {
            group: self.id,
            from: self.context.node,
            nonce: match base::planted!("join-two-shipments") {
                true => Nonce(0),
                false => Nonce(self.context.host.random()),
            },
            ticket,
            term: leader_state.leadership.term(),
            position,
            log_base,
        };
        let link = self.context.links.bulk_to(&self.peers[&peer].address);
        let configuration = self.raft.store().configuration_at(position.index).clone();
        let follower = leader_state.followers.get_mut(&peer);
        follower
            .expect("it is a follower")
            .begin_shipment(Shipment {
                position,
                delivery: Delivery::start(
                    &self.context,
                    (peer, link.direct()),
                    label,
                    configuration,
                ),
                permit: Some(permit),
            });
    }

    fn close_shipment(&mut self, peer: NodeId) {
        let lag_bytes = self.log().bytes_after(self.progress(peer).matched);
        // A learner is throttled, so it may yet fall back after it has once come near.
        let has_caught_up =
            lag_bytes <= self.context.settings.log_tail_bytes && self.configuration.is_voter(peer);
        let Some(leader_state) = &mut self.leader_state else {
            return;
        };
        let follower = leader_state
            .followers
            .get_mut(&peer)
            .expect("it is a follower");
        let is_silent = follower.is_silent();
        if is_silent || has_caught_up {
            follower.grace_bytes = 0;
        }
        let ticket = self.peers[&peer].held.filter(|_| follower.is_prompt());
        let Some(shipment) = &mut follower.shipment else {
            return;
        };
        if let Some(ticket) = ticket {
            shipment.delivery.show(ticket);
            (shipment.permit).get_or_insert_with(|| self.context.commons.sending.take_again(peer));
        } else if is_silent {
            shipment.permit = None;
        }
        // A disk that is short of room cuts even the entries that would follow the snapshot.
        let is_outrun = shipment.position.index < self.raft.store().base().index;
        let in_vain =
            (is_outrun || is_silent && !shipment.delivery.has_begun()).then_some(End::Failed);
        let (position, Some(end)) = (shipment.position, shipment.delivery.end().or(in_vain)) else {
            return;
        };
        follower.shipment = None;
        match end {
            End::Delivered => {}
            End::TooOld(committed) => {
                // With no store the follower acknowledges nothing, so this leader may have no other way to learn.
                (self.raft.raft_log).maybe_commit(committed.index, committed.term.0);
                return;
            }
            End::Declined => return,
            End::Failed => {
                base::rare!("replica: a snapshot was given up");
                return;
            }
        }
        follower.condition = Some(Condition::Behind);
        follower.grace_bytes = 2 * self.raft.store().bytes_after(position.index);
        let progress = self.progress_mut(peer);
        progress.become_probe();
        progress.next_idx = progress.next_idx.max(position.index + 1);
        self.raft.send_append(raft_id(peer));
        self.follow_raft();
    }
}

//! Sending a snapshot to a follower that the log cannot help.
//!
//! A task streams a frozen view of the store, reading one chunk while the last is on its way, so
//! memory is bounded whatever the group's size. The entries after the snapshot are kept meanwhile.
//!
//! The view is frozen straight after a save. At any other time the store has the rows of later
//! commands than its saved state, and the copy would make no sense without the entries in between.
//! That is so after a restart too, until the entries that the store shows have been applied again.

use std::cell::Cell;
use std::ops::ControlFlow;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use base::{GroupId, NodeId, codec};
use bytes::Bytes;
use rpc::Link;
use storage::{DiskError, Space, View};

use super::{Group, raft_id};
use crate::configuration::Configuration;
use crate::context::{Context, TICK};
use crate::message::{Chunk, Condition, Digest, Label, Nonce, Position, Receipt, push_bytes};

/// How often one chunk is sent, a tick apart, before the whole snapshot is given up.
const MAX_ATTEMPTS: u32 = 600;
/// How long to wait for a receipt. It grows with each call that fails, to suit a slow link.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);

/// A snapshot on its way. Dropping this stops it.
pub struct Shipment {
    pub position: Position,
    end: Rc<Cell<Option<End>>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Delivered,
    /// See [`Receipt::TooOld`].
    TooOld(Position),
    Failed,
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
        let follower = leader_state
            .followers
            .get_mut(&peer)
            .expect("it is a follower");
        let to = &self.peers[&peer];
        tracing::info!(group = %self.id, to = %peer, position.index, "sending a snapshot");
        let end = Rc::default();
        let nonce = match base::planted!("join-two-shipments") {
            true => Nonce(0),
            false => Nonce(self.context.host.random()),
        };
        let courier = Courier {
            context: self.context.clone(),
            link: self.context.links.bulk_to(&to.address).direct(),
            view: self.context.disk.store.freeze().into(),
            label: Label {
                group: self.id,
                from: self.context.node,
                nonce,
                ticket,
                term: leader_state.leadership.term(),
                position,
                log_base,
            },
            configuration: self.raft.store().configuration_at(position.index).clone(),
            end: Rc::downgrade(&end),
        };
        follower.shipment = Some(Shipment { position, end });
        self.context.host.spawn(courier.run());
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
        let is_over = |shipment: &mut Shipment| is_silent || shipment.end.get().is_some();
        let Some(Shipment { position, end }) = follower.shipment.take_if(is_over) else {
            return;
        };
        if let Some(End::TooOld(committed)) = end.get() {
            // With no store the follower acknowledges nothing, so this leader may have no other way to learn.
            (self.raft.raft_log).maybe_commit(committed.index, committed.term.0);
        }
        if end.get() != Some(End::Delivered) {
            base::rare!("replica: a snapshot was given up");
            return;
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

struct Courier {
    context: Rc<Context>,
    link: Link,
    view: Arc<dyn View + Send + Sync>,
    label: Label,
    configuration: Rc<Configuration>,
    end: Weak<Cell<Option<End>>>,
}

/// Where the next chunk begins: a place in [`Space::REPLICATED`], and a key.
type Cursor = (usize, Vec<u8>);

/// What one chunk takes from the store.
struct Page {
    records: Bytes,
    digest: Digest,
    /// Where the next begins, unless this is the last.
    rest: Option<Cursor>,
}

impl Courier {
    async fn run(self) {
        let outcome = self.ship().await;
        if let Some(end) = self.end.upgrade() {
            end.set(Some(outcome));
        }
    }

    async fn ship(&self) -> End {
        let mut reading = Some(self.read(Cursor::default(), Digest::default()));
        let mut sequence = 0;
        while let Some(page) = reading {
            let page = self.context.host.or_halt(page.await);
            reading = page.rest.map(|cursor| self.read(cursor, page.digest));
            let chunk = Chunk {
                label: self.label,
                sequence,
                configuration: self.configuration.clone(),
                records: page.records,
                digest: page.digest,
                is_last: reading.is_none(),
            };
            if let ControlFlow::Break(end) = self.deliver(&chunk).await {
                return end;
            }
            sequence += 1;
        }
        End::Failed
    }

    async fn deliver(&self, chunk: &Chunk) -> ControlFlow<End> {
        self.context.throttle(chunk.records.len()).await;
        let mut timeout = RECEIPT_TIMEOUT;
        for _ in (0..MAX_ATTEMPTS).take_while(|_| self.end.strong_count() > 0) {
            match self.link.call(chunk, timeout).await {
                Ok(Receipt::SendNext) => return ControlFlow::Continue(()),
                Ok(Receipt::Done) => return ControlFlow::Break(End::Delivered),
                Ok(Receipt::TooOld(base)) => return ControlFlow::Break(End::TooOld(base)),
                Ok(Receipt::Refused) => break,
                Ok(Receipt::AskAgain) => {}
                Err(_) => timeout += RECEIPT_TIMEOUT,
            }
            self.context.host.sleep(TICK).await;
        }
        ControlFlow::Break(End::Failed)
    }

    fn read(
        &self,
        from: Cursor,
        before: Digest,
    ) -> impl Future<Output = Result<Page, DiskError>> + use<> {
        let (view, group) = (self.view.clone(), self.label.group);
        let max_bytes = self.context.settings.snapshot_chunk_bytes;
        let job = move || read_page(&*view, group, from, before, max_bytes);
        self.context.host.offload(job)
    }
}

fn read_page(
    view: &dyn View,
    group: GroupId,
    from: Cursor,
    before: Digest,
    max_bytes: usize,
) -> Result<Page, DiskError> {
    let (first_space, mut start) = from;
    let (mut records, mut count, mut rest) = (Vec::new(), 0, None);
    for (place, space) in Space::REPLICATED.into_iter().enumerate().skip(first_space) {
        view.scan(group, space, &start, None, &mut |key, value| {
            if !records.is_empty() && records.len() + key.len() + value.len() > max_bytes {
                rest = Some((place, key.to_vec()));
                return ControlFlow::Break(());
            }
            codec::encode_into(&space, &mut records);
            push_bytes(&mut records, key);
            push_bytes(&mut records, value);
            count += 1;
            ControlFlow::Continue(())
        })?;
        if rest.is_some() {
            break;
        }
        start.clear();
    }
    Ok(Page {
        digest: before.then(count, &records),
        records: records.into(),
        rest,
    })
}

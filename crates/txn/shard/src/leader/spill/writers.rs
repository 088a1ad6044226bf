//! The leader spills a writer's rows, and tells other writers whose they are.

use std::cell::RefCell;
use std::rc::Rc;

use base::{HashSet, Key, TxnId, codec};
use protocol::{Mode, Refusal, Room, WriteBasis};

use crate::disk_room::IfFull;
use crate::leader::Leader;
use crate::locks::footprint::{SMALL_BYTES, TINY_BYTES, row_locks_cost};
use crate::locks::participant::Participant;
use crate::machine::Command;
use crate::mvcc::versions::{RowWrite, Version};

/// The transactions for which the leader is at work on the log.
#[derive(Default)]
pub struct UnderWay {
    pub(super) spilling: RefCell<HashSet<TxnId>>,
    pub(super) loads: super::load::Loads,
    pub(super) undoing: RefCell<HashSet<TxnId>>,
}

impl Leader {
    /// Whether `txn` has uncommitted rows in the store, or on their way there.
    pub fn has_spilled(&self, txn: TxnId) -> bool {
        self.is_spilling(txn) || self.spills.borrow().is_open(txn)
    }

    pub(super) fn is_spilling(&self, txn: TxnId) -> bool {
        self.under_way.spilling.borrow().contains(&txn)
    }

    /// Sees to it that the participant keeps within its bounds, after each change.
    pub async fn make_room(
        self: &Rc<Self>,
        participant: &Rc<Participant>,
        write_basis: WriteBasis,
        if_full: IfFull,
    ) -> Result<(), Refusal> {
        let (footprint, limit_bytes) = (&participant.footprint, self.node.settings.spill_bytes);
        match write_basis {
            // It has no hold on history, which a spill needs.
            WriteBasis::Blind if footprint.is_too_large(&self.node.footprint, limit_bytes) => {
                footprint.is_small().then_some(()).ok_or(Refusal::Busy)
            }
            WriteBasis::Blind | WriteBasis::Standing => Ok(()),
            WriteBasis::Snapshot | WriteBasis::Peek | WriteBasis::Newest => {
                footprint.check_room(&self.node.footprint)?;
                self.bound_row_locks(participant, if_full)?;
                self.spill_undo_records(participant, SMALL_BYTES, if_full)
                    .await?;
                if self.must_spill_fingerprints(participant) {
                    Box::pin(self.spill_fingerprints(participant, if_full)).await?;
                }
                self.spill_if_large(participant).await
            }
        }
    }

    /// Whether the participant is one of so many small ones that a handover could not log them all.
    pub fn must_leave_little(&self, participant: &Participant, write_basis: WriteBasis) -> bool {
        self.node.footprint.small_bytes() > self.node.settings.max_unspilled_bytes
            && !matches!(write_basis, WriteBasis::Blind | WriteBasis::Standing)
            && (participant.footprint.bytes()).max(participant.undo_bytes()) > TINY_BYTES
            && !base::planted!("spill-nothing-small")
    }

    /// Is called as a request ends, and not after each change, so that it costs few rounds of the log.
    pub async fn leave_little(
        self: &Rc<Self>,
        participant: &Rc<Participant>,
        if_full: IfFull,
    ) -> Result<(), Refusal> {
        self.spill_undo_records(participant, TINY_BYTES, if_full)
            .await?;
        match participant.footprint.bytes() > TINY_BYTES {
            true => Box::pin(self.spill_in_turn(participant)).await,
            false => Ok(()),
        }
    }

    /// Returns what its row locks take.
    pub fn count_notes(&self, participant: &Participant) -> usize {
        let (row_locked, footprint) = (
            participant.holdings.row_locked(),
            &participant.notes_footprint,
        );
        let row_lock_bytes = row_locks_cost(row_locked.keys().len(), row_locked.key_bytes());
        footprint.clear();
        footprint.grow(
            &self.node.footprint,
            row_lock_bytes + participant.undo_bytes(),
        );
        row_lock_bytes
    }

    /// Escalates its row locks to range locks, if they take too much. Their fingerprints will need room.
    pub fn bound_row_locks(
        &self,
        participant: &Rc<Participant>,
        if_full: IfFull,
    ) -> Result<(), Refusal> {
        let (row_lock_bytes, settings) = (self.count_notes(participant), &self.node.settings);
        let is_crowded = || self.node.footprint.locked_bytes() > settings.max_locked_bytes;
        if row_lock_bytes >= settings.max_note_bytes || row_lock_bytes > SMALL_BYTES && is_crowded()
        {
            self.node.check_disks(if_full)?;
            self.locks.borrow_mut().escalate_row_locks(participant);
            self.count_notes(participant);
            self.count_fingerprints(participant);
        }
        Ok(())
    }

    pub async fn spill_if_large(
        self: &Rc<Self>,
        participant: &Rc<Participant>,
    ) -> Result<(), Refusal> {
        match self.must_spill(participant) {
            true => Box::pin(self.spill_in_turn(participant)).await,
            false => Ok(()),
        }
    }

    /// One lot gathers while the last is on its way, and no more, so a writer goes no faster than
    /// the log.
    async fn spill_in_turn(self: &Rc<Self>, participant: &Rc<Participant>) -> Result<(), Refusal> {
        if participant.holdings.keys().is_empty() {
            // A rewind has taken its rows back, and a spill of none could not be undone.
            participant.footprint.clear();
            return Ok(());
        }
        self.await_spill(participant).await?;
        let room = self.enter_lane(participant.footprint.bytes()).await;
        participant.check_writing()?;
        if self.goes_in_pieces(&room, participant.footprint.bytes()) {
            return Box::pin(self.spill_in_pieces(participant, room)).await;
        }
        // Once it is open it holds the compaction filter back, but not before.
        self.check_horizon(participant.txn.start())?;
        self.spill(participant, Some(room));
        Ok(())
    }

    pub(super) async fn enter_lane(&self, bytes: usize) -> Room {
        let node = &self.node;
        node.bulk_lane.enter_for(&*node.store, bytes).await
    }

    /// Its rows stay as they are meanwhile, unless a later request overtakes this one.
    async fn spill_in_pieces(
        self: &Rc<Self>,
        participant: &Rc<Participant>,
        room: Room,
    ) -> Result<(), Refusal> {
        let (txn, request) = (participant.txn, participant.writes());
        let rows: Vec<_> = {
            let (locks, keys) = (self.locks.borrow(), participant.holdings.keys());
            let rows = locks.writes::<Vec<_>>(txn, &keys).into_iter();
            rows.map(|(key, it)| (key.clone(), it.clone())).collect()
        };
        let encode = move || codec::encode(&(Command::Spill(txn), rows));
        let command = self.node.host.offload(encode).await;
        let remainder = self.send_ahead(command, &room).await?;
        participant.check_writing()?;
        if participant.writes() != request {
            return Err(Refusal::NotLeader(None));
        }
        self.check_horizon(txn.start())?;
        participant.footprint.clear();
        let keys = participant.holdings.take_keys();
        self.send_to_store(participant, remainder.into_command(), keys, Some(room));
        Ok(())
    }

    pub fn must_spill(&self, participant: &Participant) -> bool {
        let (node, footprint) = (&self.node, &participant.footprint);
        let is_crowded = node.footprint.unspilled_bytes() > node.settings.max_unspilled_bytes;
        footprint.is_too_large(&node.footprint, node.settings.spill_bytes)
            || (is_crowded && !footprint.is_small())
    }

    /// Waits for the row to reach the store, if `writer` is spilling it.
    pub async fn come_back_to(&self, writer: &Participant, key: &Key) -> Result<(), Refusal> {
        if self.is_spilling(writer.txn) && self.locks.borrow().write(writer.txn, key).is_some() {
            base::rare!("shard: a transaction comes back to a row that it is spilling");
            self.await_spill(writer).await?;
        }
        Ok(())
    }

    pub async fn await_spill(&self, participant: &Participant) -> Result<(), Refusal> {
        let has_landed = || (!self.is_spilling(participant.txn)).then_some(());
        participant.while_writing(has_landed).await
    }

    /// Logs all of the participant's rows. They stay locked until the store has them, even if it
    /// is dismissed meanwhile. The few that are left when it prepares need no `room`.
    pub fn spill(self: &Rc<Self>, participant: &Rc<Participant>, room: Option<Room>) {
        let (txn, keys) = (participant.txn, participant.holdings.take_keys());
        let mut command = codec::encode(&Command::Spill(txn));
        command.reserve(participant.footprint.bytes());
        participant.footprint.clear();
        codec::encode_into(
            &self.locks.borrow().writes::<Vec<_>>(txn, &keys),
            &mut command,
        );
        self.send_to_store(participant, command, keys, room);
    }

    /// Logs a change to the participant's spilled rows, and releases `keys` once the store has it.
    pub(super) fn send_to_store(
        self: &Rc<Self>,
        participant: &Rc<Participant>,
        command: Vec<u8>,
        keys: Vec<Key>,
        room: Option<Room>,
    ) {
        let txn = participant.txn;
        let logged = self.leadership.propose(command);
        self.under_way.spilling.borrow_mut().insert(txn);
        let (leader, participant) = (self.clone(), participant.clone());
        self.spawn(async move {
            if logged.await.is_ok() {
                (leader.locks.borrow_mut()).release_spilled(&participant, keys);
                leader.under_way.spilling.borrow_mut().remove(&txn);
                participant.changed.notify();
            }
            drop(room);
        });
    }

    /// The transaction, other than `writer`, that has spilled this row or is loading it, and so holds it.
    pub fn spiller(&self, key: &Key, writer: TxnId) -> Option<TxnId> {
        (self.spiller_in_store(key, writer)).or_else(|| self.under_way.loads.holder(key, writer))
    }

    fn spiller_in_store(&self, key: &Key, writer: TxnId) -> Option<TxnId> {
        let spills = self.spills.borrow();
        let mut others = spills.open().filter(|txn| *txn != writer);
        if !others.any(|txn| spills.may_have(txn, key))
            || base::planted!("write-over-a-spilled-row")
        {
            return None;
        }
        let stamp = TxnId(self.latest(key)?.committed);
        (stamp != writer && spills.is_open(stamp)).then_some(stamp)
    }

    /// The other transactions that hold the row against `mode`, without a lock in memory.
    pub fn keepers(&self, asker: &Participant, key: &Key, mode: Mode) -> Vec<TxnId> {
        let spiller = self.spiller(key, asker.txn);
        let spiller = spiller.filter(|it| mode > Mode::KeyShare || self.has_spilled_key(*it, key));
        let range_lock_holders = self
            .locks
            .borrow()
            .range_lock_holders(asker, key, mode, self);
        spiller.into_iter().chain(range_lock_holders).collect()
    }

    /// The row's newest version, if `txn` has spilled it and not committed.
    pub fn spilled_by(&self, txn: TxnId, key: &Key) -> Option<Version> {
        let is_open = self.spills.borrow().is_open(txn);
        let latest = is_open.then(|| self.latest(key))??;
        (latest.committed == txn.start()).then_some(latest)
    }

    /// A row's newest version that has committed, given its newest of all.
    pub fn beneath_spill(&self, key: &Key, latest: Version) -> Option<Version> {
        if !self.spills.borrow().is_open(TxnId(latest.committed)) {
            return Some(latest);
        }
        let replaced = self
            .versions()
            .replaced_at(key.as_bytes(), latest.committed);
        self.node.host.or_halt(replaced)
    }

    /// Whether the row that `spiller` has spilled comes or goes, rather than only changing.
    fn has_spilled_key(&self, spiller: TxnId, key: &Key) -> bool {
        let replaces = self.versions().replaced_at(key.as_bytes(), spiller.start());
        let write = RowWrite {
            row: self.latest(key).and_then(|latest| latest.row),
            replaces: self.node.host.or_halt(replaces),
        };
        write.mode() == Mode::Update
    }
}

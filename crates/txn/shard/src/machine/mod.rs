//! What a shard's replicas agree on, and the log commands that change it.
//!
//! [`Replicated`] applies each [`Command`] without reading the store, and so does the same at every
//! replica. Whatever a command carries is defined here or below.
//!
//! It builds on `mvcc` and `locks`. It must not know the leader, the replica or the data node.

pub mod arrivals;
pub mod carried;
pub mod decisions;
pub mod handover_state;
pub mod holding;
pub mod parcel;
mod retained_rows;
pub mod rollback;
pub mod sizes;
mod spilled_keys;
mod split_state;
pub mod tail;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::rc::Rc;

use base::codec::{self, Malformed};
use base::{GroupId, HashMap, Key, ShardId, TableId, Term, Timestamp, TxnId};
use oracle::{Position, PrimaryId, Ticket};
use protocol::Outcome;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use storage::{Batch, DiskError, Space, View};
use types::Increment;

use self::carried::CarriedCommits;
use self::decisions::{home_of, store_decision};
use self::handover_state::{HandoverState, RetiredTerms};
use self::holding::{Holding, Step};
pub use self::retained_rows::{RetainedRows, item_kept_for};
use self::rollback::Rollback;
pub use self::split_state::SplitState;
use self::tail::Tail;
use crate::locks::{Lot, RowLocks, own_history, undo_log};
use crate::mvcc::bounds::Bounds;
use crate::mvcc::jumps::CounterMove;
use crate::mvcc::part::{Fold, PartId};
use crate::mvcc::prefixes::{
    BOUNDS, CARRIED, FORCED_RECOVERIES, HOLDING, LAST_COMMIT, LEASE, MET, MET_EARLIER,
    ORACLE_POSITION, PART, PIECE, PURGE, RESOLVED, RETAINED_ROWS, SUCCESSIONS, TICKET_CUTOFF,
};
use crate::mvcc::spills::{Spills, Undo};
use crate::mvcc::versions::RowWrite;

#[derive(Serialize, Deserialize)]
pub enum Command {
    /// The leader may serve snapshots up to this timestamp.
    Lease(Timestamp),
    /// Followed by the [`Part`], which replicas keep as it came until it is finished.
    Prepare(PartId),
    /// A home's decision. It is found only in the logs of earlier formats.
    Decide(TxnId, Outcome),
    Finish(PartId, Outcome),
    /// Followed by the [`Fold`].
    Fold,
    /// A sequence's new position or a table tombstone's deletion, and the timestamp that it bears.
    Overwrite(Box<(Key, RowWrite, Timestamp)>),
    Advance(Bounds),
    /// A dropped table no longer counts towards the shard's size.
    Bury(TableId),
    /// A table was dropped by this time, and its versions up to then are garbage.
    Purge(TableId, Timestamp),
    /// Followed by the rows.
    Spill(TxnId),
    Undo(Undo),
    Split(Step),
    /// A piece of a handover state of format 2 or 3, which is not taken up. It holds only what had yet
    /// to be logged, of transactions whose coordinators were stopped for the upgrade.
    HandoverState {
        offset: usize,
    },
    /// The last command of a term whose leader hands over. It lowers the lease to `served`.
    Retire {
        term: Term,
        served: Timestamp,
        handover_state_bytes: usize,
    },
    /// The shard goes on from its last copy.
    ForcedRecovery,
    /// Followed by the [`Lot`].
    Fingerprints,
    /// Followed by the next bytes of a very wide command.
    Piece,
    /// Applies the command that the pieces make up.
    JoinPieces {
        bytes: usize,
    },
    ForgetPieces,
    /// Followed by the undo records of the [`undo_log::Lot`] that has this name.
    Notes(TxnId, u64),
    /// Followed by the bytes of a [`HandoverState`] that start at this offset.
    HandOver {
        offset: usize,
    },
    /// Followed by [entries](own_history::Entries) of the transaction's history.
    OwnVersions(TxnId),
    /// No ticket below this may prepare here.
    CutOffTickets(Timestamp),
    /// The commands that follow may rest on the oracle's log as far as this.
    Heard(Position),
    /// Every commit up to this timestamp is earlier in the log.
    Resolve(Timestamp),
    RollBack(Rollback),
    /// The leader's changes are being read, so its followers should keep tails too.
    KeepTail,
    Met(Box<Met>),
    /// Takes the place of `Overwrite` for a sequence, from cluster version 7.
    MoveCounter(Box<CounterMove>),
    /// Followed by the oracles' successions, as the primary that is about to be met has them. From cluster version 8.
    Successions,
    /// Whether leaders may mark rows from here on. From cluster version 8.
    MayCarry(bool),
    /// The log now has all of the carried commit with this timestamp. It is followed by the commit's writes,
    /// which become versions at once. Its additions are earlier in the log, as parts that are not finished
    /// yet, and so are its writes if it has prepared after all. From cluster version 8.
    Carried(Timestamp),
}

/// A primary oracle whose log had every decision on which the shard had acted.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Met {
    pub primary: PrimaryId,
    /// That in which it led the oracles.
    pub term: Term,
    /// The last earlier one on whose decisions the shard had acted.
    pub earlier: Option<PrimaryId>,
    /// The last few that it met before, with their terms, newest first. They show where two histories part.
    pub predecessors: [Option<(PrimaryId, Term)>; 7],
}

impl Met {
    /// As many as the oracles' log names.
    const TERMS_STORED: u64 = 1024;

    /// Keeps its line for longer than a `Met` can. Each primary takes the place of one from long before.
    fn store_line(self, group: GroupId, batch: &mut Batch) {
        for met in self.line() {
            let place = codec::encode(&(met.1.0 % Self::TERMS_STORED));
            batch.put(
                group,
                Space::State,
                &[&[MET_EARLIER], &place],
                &[&codec::encode(&met)],
            );
        }
    }

    /// This primary and its predecessors, newest first.
    pub fn line(self) -> impl Iterator<Item = (PrimaryId, Term)> {
        std::iter::once((self.primary, self.term)).chain(self.predecessors.into_iter().flatten())
    }

    /// The primary that the oracles must not lose, given the shard's position. One that has only
    /// given snapshots may be lost with no harm.
    pub fn relied_on(self, position: Option<Position>) -> Option<PrimaryId> {
        match position?.term == self.term {
            true => Some(self.primary),
            false => self.earlier,
        }
    }
}

/// Some of a transaction's prepared changes, which are finished together.
#[derive(Serialize, Deserialize)]
pub struct Part<Write = (Key, RowWrite)> {
    /// Comes first, so that it can be read alone.
    pub ticket: Ticket,
    pub changes: Changes<Write>,
    /// These go with its writes, even if there are none.
    pub row_locks: Option<Box<RowLocks>>,
}

#[derive(Serialize, Deserialize)]
pub enum Changes<Write> {
    /// All of its writes at this shard.
    Writes(Vec<Write>),
    /// All of its writes at this shard, which are in the store already.
    Spilled,
    Addition(Key, Increment),
}

/// The part of a shard's replicated state that is kept in memory, and saved only now and then.
/// Most parts are finished before that, and so cost the store nothing.
pub struct Replicated {
    group: GroupId,
    pub holding: Holding,
    pub lease: Timestamp,
    /// The latest that it has finished.
    pub last_commit: Timestamp,
    /// See [`crate::resolved`].
    pub resolved: Timestamp,
    /// `None` until one of its leaders has been asked to mark rows.
    pub carried: Option<CarriedCommits>,
    pub bounds: Bounds,
    /// No ticket below this may prepare here.
    pub ticket_cutoff: Timestamp,
    /// How far the oracle's log must reach, to hold every decision on which this shard has acted.
    pub oracle_position: Option<Position>,
    /// Says which history that position belongs to.
    pub met: Option<Met>,
    /// The transactions that may have prepared before it met that primary. It is never saved.
    pub straddling: BTreeSet<TxnId>,
    /// Whether it has that meeting only from its parent, and so not as a command. It is never saved.
    pub has_inherited_meeting: bool,
    /// How often its slots have gone on from a last copy, in which a sequence may have gone back.
    pub forced_recoveries: u32,
    /// The dropped tables of which this replica may still store rows. Each replica removes its own.
    pub purging: BTreeMap<TableId, Timestamp>,
    /// The last key that this replica has deleted of a table that it has yet to finish purging.
    /// Starting over in each round would step over all of those deletions again.
    pub last_purged: Option<(TableId, Vec<u8>)>,
    /// Whether more has become garbage since the store was last given a compaction filter.
    pub is_compaction_filter_stale: bool,
    /// Whether anything may have been left to reclaim since the node last looked.
    pub has_changed: bool,
    retained_rows: BTreeMap<ShardId, RetainedRows>,
    parts: HashMap<PartId, KeptPart>,
    /// Parts that are finished, and that the store still has.
    stale: Vec<PartId>,
    /// The latest handover state, and the term that it ended once it is whole. It is never saved: without
    /// it transactions lose their locks, and no more.
    handover_state: (Vec<u8>, Option<Term>),
    pub retired: RetiredTerms,
    /// What has come of a very wide command. Saves are put off while there is any.
    pieces: Vec<Vec<u8>>,
    /// How many pieces the store has.
    saved_pieces: u32,
    /// The leader reads this too.
    pub spills: Rc<RefCell<Spills>>,
    /// This replica's own, while anyone reads its changes. It is never saved.
    pub tail: Option<Tail>,
    /// Whether [`Command::KeepTail`] has come since the node last looked.
    pub is_tail_wanted: bool,
}

type LoggedWrite<'a> = (Key, RowWrite<&'a [u8]>);
/// A part of one small row needs no allocation.
type PartBytes = SmallVec<[u8; 96]>;

type Records<Id> = Vec<(Result<Id, Malformed>, PartBytes)>;

struct KeptPart {
    bytes: PartBytes,
    is_saved: bool,
}

/// Why a committed command cannot be applied. The node halts.
#[derive(Debug, thiserror::Error)]
pub enum Misfit {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error(
        "this replica of group {0} has a history that its leader's log does not continue: it is told \
         to finish a transaction that it does not hold. That happens after `ledgerline vouch` for a \
         disk that was old, or the loss of two disks\n\
         hint: this node's folder may hold commits that the others have lost, so keep a copy; then \
         start the node on an empty folder, and it refills from its peers"
    )]
    Diverged(GroupId),
}

impl Replicated {
    pub fn new(group: GroupId) -> Self {
        Self {
            group,
            holding: Holding::default(),
            lease: Timestamp::ZERO,
            last_commit: Timestamp::ZERO,
            resolved: Timestamp::ZERO,
            carried: None,
            bounds: Bounds::default(),
            ticket_cutoff: Timestamp::ZERO,
            oracle_position: None,
            met: None,
            has_inherited_meeting: false,
            straddling: BTreeSet::new(),
            forced_recoveries: 0,
            purging: BTreeMap::new(),
            last_purged: None,
            is_compaction_filter_stale: false,
            has_changed: true,
            retained_rows: BTreeMap::new(),
            parts: HashMap::default(),
            stale: Vec::new(),
            handover_state: Default::default(),
            retired: RetiredTerms::default(),
            pieces: Vec::new(),
            saved_pieces: 0,
            spills: Rc::default(),
            tail: None,
            is_tail_wanted: false,
        }
    }

    pub fn load(&mut self, store: &dyn View) -> Result<(), DiskError> {
        *self = Self::new(self.group);
        if let Some(lease) = store.get(self.group, Space::State, &[LEASE])? {
            self.lease = codec::decode(&lease)?;
        }
        if let Some(at) = store.get(self.group, Space::State, &[LAST_COMMIT])? {
            self.last_commit = codec::decode(&at)?;
        }
        if let Some(resolved) = store.get(self.group, Space::State, &[RESOLVED])? {
            self.resolved = codec::decode(&resolved)?;
        }
        if let Some(carried) = store.get(self.group, Space::State, &[CARRIED])? {
            self.carried = Some(codec::decode(&carried)?);
        }
        if let Some(holding) = store.get(self.group, Space::State, &[HOLDING])? {
            self.holding = codec::decode(&holding)?;
        }
        if let Some(bounds) = store.get(self.group, Space::State, &[BOUNDS])? {
            self.bounds = codec::decode(&bounds)?;
        }
        if let Some(cutoff) = store.get(self.group, Space::State, &[TICKET_CUTOFF])? {
            self.ticket_cutoff = codec::decode(&cutoff)?;
        }
        if let Some(position) = store.get(self.group, Space::State, &[ORACLE_POSITION])? {
            self.oracle_position = codec::decode(&position)?;
        }
        if let Some(forced_recoveries) =
            store.get(self.group, Space::State, &[FORCED_RECOVERIES])?
        {
            self.forced_recoveries = codec::decode(&forced_recoveries)?;
        }
        self.spills.replace(Spills::load(store, self.group)?);
        self.spills.borrow_mut().forget(self.bounds.horizon);
        for (id, bytes) in self.records(store, PART)? {
            let is_saved = true;
            self.parts.insert(id?, KeptPart { bytes, is_saved });
        }
        if let Some(met) = store.get(self.group, Space::State, &[MET])? {
            self.meet(codec::decode(&met)?);
        }
        for (table, dropped_by) in self.records(store, PURGE)? {
            self.purging.insert(table?, codec::decode(&dropped_by)?);
        }
        for (child, retained_rows) in self.records(store, RETAINED_ROWS)? {
            self.retained_rows
                .insert(child?, codec::decode(&retained_rows)?);
        }
        for (_, piece) in self.records::<[u8; 4]>(store, PIECE)? {
            self.pieces.push(piece.into_vec());
            self.saved_pieces += 1;
        }
        Ok(())
    }

    /// The records of `Space::State` whose keys begin with `kind`, each under the rest of its key.
    fn records<Id: DeserializeOwned>(
        &self,
        store: &dyn View,
        kind: u8,
    ) -> Result<Records<Id>, DiskError> {
        let mut records = Vec::new();
        let mut collect = |key: &[u8], value: &[u8]| {
            records.push((codec::decode(&key[1..]), PartBytes::from_slice(value)));
            ControlFlow::Continue(())
        };
        store.scan(
            self.group,
            Space::State,
            &[kind],
            Some(&[kind + 1]),
            &mut collect,
        )?;
        Ok(records)
    }

    pub fn save(&mut self, batch: &mut Batch) {
        let (group, lease) = (self.group, codec::encode(&self.lease));
        batch.put(group, Space::State, &[&[LEASE]], &[&lease]);
        let last_commit = codec::encode(&self.last_commit);
        batch.put(group, Space::State, &[&[LAST_COMMIT]], &[&last_commit]);
        let resolved = codec::encode(&self.resolved);
        batch.put(group, Space::State, &[&[RESOLVED]], &[&resolved]);
        if let Some(carried) = self.carried.as_ref().map(codec::encode) {
            batch.put(group, Space::State, &[&[CARRIED]], &[&carried]);
        }
        let holding = codec::encode(&self.holding);
        batch.put(group, Space::State, &[&[HOLDING]], &[&holding]);
        let bounds = codec::encode(&self.bounds);
        batch.put(group, Space::State, &[&[BOUNDS]], &[&bounds]);
        let cutoff = codec::encode(&self.ticket_cutoff);
        batch.put(group, Space::State, &[&[TICKET_CUTOFF]], &[&cutoff]);
        let position = codec::encode(&self.oracle_position);
        batch.put(group, Space::State, &[&[ORACLE_POSITION]], &[&position]);
        if self.met.is_some() {
            batch.put(group, Space::State, &[&[MET]], &[&codec::encode(&self.met)]);
            // A meeting shows that the cluster's version is 7 or later.
            self.spills.borrow().save_undo_bytes(group, batch);
        }
        if self.forced_recoveries > 0 {
            let forced_recoveries = codec::encode(&self.forced_recoveries);
            batch.put(
                group,
                Space::State,
                &[&[FORCED_RECOVERIES]],
                &[&forced_recoveries],
            );
        }
        for id in self.stale.drain(..) {
            batch.delete(group, Space::State, &[&[PART], &codec::encode(&id)]);
        }
        for (id, part) in self.parts.iter_mut().filter(|(_, part)| !part.is_saved) {
            let id = codec::encode(id);
            batch.put(group, Space::State, &[&[PART], &id], &[&part.bytes]);
            part.is_saved = true;
        }
        self.save_pieces(batch);
    }

    fn save_pieces(&mut self, batch: &mut Batch) {
        for number in 0..std::mem::take(&mut self.saved_pieces) {
            batch.delete(self.group, Space::State, &[&[PIECE], &number.to_be_bytes()]);
        }
        for piece in (self.pieces.iter()).filter(|_| !base::planted!("save-among-pieces")) {
            let number = self.saved_pieces.to_be_bytes();
            batch.put(self.group, Space::State, &[&[PIECE], &number], &[piece]);
            self.saved_pieces += 1;
        }
    }

    pub fn apply(&mut self, mut command: &[u8], batch: &mut Batch) -> Result<(), Misfit> {
        let group = self.group;
        let head = codec::take(&mut command)?;
        self.take_note_of(&head);
        match head {
            Command::Lease(until) => self.extend_lease(until),
            Command::HandoverState { .. } => self.handover_state = Default::default(),
            Command::HandOver { offset } => self.add_to_handover_state(offset, command),
            Command::Retire {
                term,
                served,
                handover_state_bytes,
            } => {
                self.lease = served;
                self.retired.note(term);
                // A replica that started in the middle of a handover state has only its end.
                self.handover_state.1 =
                    (self.handover_state.0.len() == handover_state_bytes).then_some(term);
            }
            Command::Piece => self.pieces.push(command.to_vec()),
            Command::JoinPieces { bytes } => self.join_pieces(bytes, batch)?,
            Command::ForgetPieces => self.pieces = Vec::new(),
            Command::ForcedRecovery if base::planted!("recover-without-counting") => {}
            Command::ForcedRecovery => {
                self.forced_recoveries += 1;
                (self.carried.iter_mut()).for_each(|it| it.is_last_copy = true);
            }
            Command::Advance(to) => self.advance(to),
            Command::Bury(table) => self.holding.sizes.forget(table),
            Command::Purge(table, dropped_by) => self.begin_purge(table, dropped_by, batch),
            Command::Prepare(id) => self.keep_part(id, command),
            Command::Decide(txn, outcome) => store_decision(group, txn, outcome, batch),
            Command::CutOffTickets(below) => self.ticket_cutoff = self.ticket_cutoff.max(below),
            Command::Heard(at) => self.oracle_position = self.oracle_position.max(Some(at)),
            Command::Met(met) => {
                met.store_line(group, batch);
                self.meet(Some(*met));
            }
            Command::Successions => batch.put(group, Space::State, &[&[SUCCESSIONS]], &[command]),
            Command::Finish(id, outcome) => {
                let part = self.take_part(id)?;
                if let Outcome::Committed(at) = outcome {
                    self.commit_part(id.txn, codec::decode(&part)?, at, batch);
                }
            }
            Command::Fold => self.fold(&codec::decode(command)?, batch)?,
            Command::Overwrite(overwrite) => self.overwrite(*overwrite, batch),
            Command::MoveCounter(it) => self.move_counter(&it, batch),
            Command::Spill(txn) => self.spill(txn, &codec::decode::<Vec<_>>(command)?, batch),
            Command::Fingerprints => codec::decode::<Lot>(command)?.apply(group, batch),
            Command::Notes(txn, name) => self.store_undo_records(txn, name, command, batch),
            Command::OwnVersions(txn) => own_history::store(group, txn, command, batch)?,
            Command::Undo(undo) => self.undo(undo, batch),
            Command::KeepTail => self.is_tail_wanted = true,
            Command::Resolve(through) => self.resolve(through),
            Command::MayCarry(may) => self.carried.get_or_insert_default().may_carry = may,
            Command::Carried(at) => self.commit_carried(at, command, batch)?,
            Command::RollBack(step) => self.roll_back(group, step, batch),
            Command::Split(step) => self.apply_step(step, batch)?,
        }
        Ok(())
    }

    fn extend_lease(&mut self, until: Timestamp) {
        self.lease = self.lease.max(until);
        // Someone is serving, so this is only in the way.
        if !base::planted!("restore-an-old-handover-state") {
            self.handover_state = Default::default();
        }
    }

    fn meet(&mut self, met: Option<Met>) {
        (self.met, self.has_inherited_meeting) = (met, false);
        self.straddling = self.parts.keys().map(|id| id.txn).collect();
    }

    fn resolve(&mut self, through: Timestamp) {
        self.resolved = self.resolved.max(through);
        if let Some(carried) = &mut self.carried {
            carried.logged.retain(|at| *at > through);
            carried.is_last_copy = false;
        }
        if let Some(tail) = &mut self.tail {
            tail.seal(self.resolved);
        }
    }

    fn add_to_handover_state(&mut self, offset: usize, bytes: &[u8]) {
        if offset == 0 {
            self.handover_state = Default::default();
        }
        self.handover_state.0.extend_from_slice(bytes);
    }

    fn join_pieces(&mut self, bytes: usize, batch: &mut Batch) -> Result<(), Misfit> {
        let whole = Some(std::mem::take(&mut self.pieces).concat()).filter(|it| it.len() == bytes);
        self.apply(&whole.ok_or(Misfit::Diverged(self.group))?, batch)
    }

    pub fn may_carry(&self) -> bool {
        self.carried.as_ref().is_some_and(|it| it.may_carry)
    }

    pub fn has_pieces(&self) -> bool {
        !self.pieces.is_empty()
    }

    fn take_note_of(&mut self, command: &Command) {
        self.has_changed |= !matches!(
            command,
            Command::Advance(_)
                | Command::CutOffTickets(_)
                | Command::Heard(_)
                | Command::Met(_)
                | Command::Resolve(_)
                | Command::KeepTail
                | Command::MayCarry(_)
        );
        if let Command::Decide(_, outcome) | Command::Finish(_, outcome) = command
            && let Outcome::Committed(at) = outcome
        {
            self.last_commit = self.last_commit.max(*at);
        }
    }

    fn commit(&mut self, key: &Key, write: &RowWrite<&[u8]>, at: Timestamp, batch: &mut Batch) {
        if let Some(tail) = &mut self.tail {
            tail.record(at, key, write);
        }
        self.store(key, write, at, batch);
    }

    fn store(&mut self, key: &Key, write: &RowWrite<&[u8]>, at: Timestamp, batch: &mut Batch) {
        self.last_commit = self.last_commit.max(at);
        (self.holding.sizes).grow(key.table(), write.growth_bytes(key));
        write.commit(self.group, key, at, batch);
    }

    fn overwrite(&mut self, (key, write, at): (Key, RowWrite, Timestamp), batch: &mut Batch) {
        (self.holding.sizes).grow(key.table(), write.growth_bytes(&key));
        write.commit(self.group, &key, at, batch);
        if write.row.is_some() {
            rollback::spare(self.group, &key, at, batch);
        }
    }

    fn move_counter(&mut self, it: &CounterMove, batch: &mut Batch) {
        (self.holding.sizes).grow(it.key.table(), it.write.growth_bytes(&it.key));
        it.store(self.group, batch);
    }

    fn fold(&mut self, fold: &Fold<&[u8]>, batch: &mut Batch) -> Result<(), Misfit> {
        self.take_part(fold.part)?;
        self.commit(&fold.key, &fold.write, fold.at, batch);
        Ok(())
    }

    fn spill(&mut self, txn: TxnId, rows: &[LoggedWrite], batch: &mut Batch) {
        if let Some(tail) = &mut self.tail {
            let is_first = !self.spills.borrow().is_open(txn);
            tail.record_spilled_keys(txn, is_first, rows.iter().map(|(key, _)| key));
        }
        for (key, write) in rows {
            self.store(key, write, txn.start(), batch);
            let old = write.replaces.as_ref();
            // A row that is spilled again is still put back only once.
            if old.is_none_or(|it| it.committed != txn.start()) {
                let old_bytes = old.and_then(|it| it.row).map_or(0, <[u8]>::len);
                self.spills.borrow_mut().owe(txn, key, old_bytes);
            }
        }
        let keys = rows.iter().map(|(key, _)| key);
        self.spills.borrow_mut().cover(self.group, txn, keys, batch);
    }

    fn store_undo_records(&mut self, txn: TxnId, name: u64, lot: &[u8], batch: &mut Batch) {
        let key = undo_log::lot_key(txn, name);
        batch.put(self.group, Space::State, &[&key], &[lot]);
        let mut spills = self.spills.borrow_mut();
        // Rows that have never left memory are put back there. A lot of an earlier format may not decode,
        // but then no rewind can read it either.
        if spills.is_open(txn)
            && let Ok(lot) = codec::decode::<undo_log::StoredLot>(lot)
        {
            if lot.is_first() {
                spills.forgive_rewinds(txn);
            }
            spills.owe_a_rewind(txn, lot.rewritten());
        }
    }

    fn undo(&mut self, undo: Undo, batch: &mut Batch) {
        for row in &undo.rows {
            self.holding.sizes.grow(row.key.table(), row.growth_bytes);
        }
        if let Some(tail) = self.tail.as_mut().filter(|_| undo.rest.is_empty()) {
            tail.forget_spill(undo.txn);
        }
        self.spills.borrow_mut().undo(self.group, undo, batch);
    }

    fn commit_carried(
        &mut self,
        at: Timestamp,
        mut writes: &[u8],
        batch: &mut Batch,
    ) -> Result<(), Malformed> {
        self.carried.get_or_insert_default().logged.push(at);
        let count: usize = codec::take(&mut writes)?;
        for _ in 0..count {
            let (key, write): LoggedWrite = codec::take(&mut writes)?;
            self.commit(&key, &write, at, batch);
        }
        Ok(())
    }

    fn commit_part(
        &mut self,
        txn: TxnId,
        part: Part<LoggedWrite>,
        at: Timestamp,
        batch: &mut Batch,
    ) {
        match part.changes {
            Changes::Writes(writes) => {
                for (key, write) in writes {
                    self.commit(&key, &write, at, batch);
                }
            }
            Changes::Spilled => {
                let mut spills = self.spills.borrow_mut();
                if let Some(tail) = &mut self.tail {
                    tail.record_spill(txn, at, spills.spans_of(txn));
                }
                spills.commit(self.group, txn, at, batch);
            }
            Changes::Addition(..) => {}
        }
    }

    /// What the leader of `term` left, if it handed over.
    pub fn handover_state_of(&self, term: Term) -> Result<Option<HandoverState>, Malformed> {
        let (bytes, retired) = &self.handover_state;
        let is_due =
            retired.is_some_and(|it| it == term || base::planted!("restore-an-old-handover-state"));
        is_due.then(|| codec::decode(bytes)).transpose()
    }

    fn advance(&mut self, to: Bounds) {
        self.bounds = self.bounds.raised_to(to);
        self.spills.borrow_mut().forget(self.bounds.horizon);
        self.is_compaction_filter_stale = true;
    }

    /// The horizon, or the start of a spill that some snapshot may not show, if that is earlier.
    pub fn row_horizon(&self) -> Timestamp {
        self.spills.borrow().hold_back(self.bounds.horizon)
    }

    fn begin_purge(&mut self, table: TableId, dropped_by: Timestamp, batch: &mut Batch) {
        let (id, time) = (codec::encode(&table), codec::encode(&dropped_by));
        batch.put(self.group, Space::State, &[&[PURGE], &id], &[&time]);
        self.purging.insert(table, dropped_by);
        self.last_purged.take_if(|(of, _)| *of == table);
        self.is_compaction_filter_stale = true;
    }

    /// This replica's store has none of the table's rows, once `batch` is written.
    pub fn end_purge(&mut self, table: TableId, batch: &mut Batch) {
        batch.delete(
            self.group,
            Space::State,
            &[&[PURGE], &codec::encode(&table)],
        );
        self.purging.remove(&table);
    }

    fn keep_part(&mut self, id: PartId, bytes: &[u8]) {
        let (bytes, is_saved) = (PartBytes::from_slice(bytes), false);
        self.parts.insert(id, KeptPart { bytes, is_saved });
    }

    fn take_part(&mut self, id: PartId) -> Result<PartBytes, Misfit> {
        let part = self.parts.remove(&id).ok_or(Misfit::Diverged(self.group))?;
        if part.is_saved {
            self.stale.push(id);
        }
        Ok(part.bytes)
    }

    pub fn oldest_prepared(&self) -> Option<TxnId> {
        self.parts.keys().map(|id| id.txn).min()
    }

    /// The tickets of the prepared parts. One that cannot be read halts the next leader.
    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        (self.parts.values()).filter_map(|part| codec::take(&mut &part.bytes[..]).ok())
    }

    /// Of the prepared parts whose decisions are the oracle's.
    pub fn oldest_ticket(&self) -> Option<Ticket> {
        self.tickets().filter(|it| home_of(*it).is_none()).min()
    }

    /// The parts that are prepared and not finished, each transaction's in order.
    pub fn parts(&self) -> impl Iterator<Item = Result<(PartId, Part), Malformed>> {
        let parts: BTreeMap<_, _> = self.parts.iter().collect();
        let parts = parts.into_iter();
        parts.map(|(id, part)| Ok((*id, codec::decode(&part.bytes)?)))
    }
}

pub fn is_purge_marker(key: &[u8]) -> bool {
    key.first() == Some(&PURGE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handover_of_an_earlier_format_leaves_the_lease_and_the_prepared_parts() {
        let (txn, number, term) = (TxnId(Timestamp(7)), 0, Term(3));
        let (served, handover_state) = (Timestamp(9), [0xff; 40]);
        let handover_state_bytes = handover_state.len();
        let log = [
            codec::encode(&Command::Prepare(PartId { txn, number })),
            codec::encode(&(Command::HandoverState { offset: 0 }, &handover_state[1..])),
            codec::encode(&Command::Retire {
                term,
                served,
                handover_state_bytes,
            }),
        ];
        let mut state = Replicated::new(GroupId(16));
        for command in log {
            state.apply(&command, &mut Batch::default()).unwrap();
        }
        assert!(state.handover_state_of(term).unwrap().is_none());
        assert_eq!((state.lease, state.parts.len()), (served, 1));
    }

    #[test]
    fn finishing_a_part_that_was_never_prepared_blames_the_history_and_not_the_code() {
        let (txn, number) = (TxnId(Timestamp(7)), 0);
        let finish = codec::encode(&Command::Finish(PartId { txn, number }, Outcome::Aborted));
        let applied = Replicated::new(GroupId(16)).apply(&finish, &mut Batch::default());
        assert!(
            applied
                .unwrap_err()
                .to_string()
                .contains("ledgerline vouch")
        );
    }
}

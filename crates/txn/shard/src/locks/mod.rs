//! A leader's row locks, with the uncommitted change that each one guards.
//!
//! Readers take no locks, and heed only changes. A [`Lock`] says who holds a row, and waiters take
//! turns in its [`Queue`]. Nobody who could be served is ever left waiting: whatever frees anything
//! goes through [`Locks::amend`].
//!
//! Each holder is a [`Participant`], which also keeps its undo log and its rows' earlier versions.
//!
//! It builds on `mvcc`. It must not know the log's commands, the leader or the data node.

mod deferrals;
mod escrow;
mod fingerprints;
pub mod footprint;
mod handed;
mod holdings;
mod lock;
mod open;
pub mod own_history;
pub mod participant;
mod queue;
mod releases;
mod row_locks;
mod shared;
mod table;
pub mod undo_log;
mod unstored;
mod waiting;

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::rc::{Rc, Weak};

use base::{HashMap, Key, KeySpan, Signal, Timestamp, TxnId};
use protocol::{LockIncarnation, Mode, Refusal};

pub use self::deferrals::Deferrals;
pub use self::escrow::{Adder, Escrow, Place};
pub use self::fingerprints::{Fingerprints, Lot, Shelf, Shelves, fingerprint_of};
pub use self::handed::HandedLocks;
pub use self::holdings::{Addition, Holdings, Keys};
use self::lock::Hold;
pub use self::lock::{Held, Lock, Want};
use self::participant::{Participant, Stage};
use self::queue::Vigil;
pub use self::queue::{DEFERRING_SWEEPS, Queue, Temper};
use self::releases::Releases;
use self::row_locks::RangeLock;
pub use self::row_locks::{RowLockKeys, RowLocks};
pub use self::shared::Adding;
use self::table::Table;
pub use self::waiting::Waiting;
use crate::mvcc::versions::{RowWrite, Version};

/// A waiter names no more of those that it waits for. The others are named as these end.
pub const MAX_BLOCKERS: usize = 256;

/// Is told of each key at which a lock is released, since its row may then have changed.
pub trait ReleaseWatcher {
    fn note_release(&self, key: &Key);

    /// Rows in `span` have been written with no locks at all.
    fn note_load(&self, span: &base::KeySpan);
}

#[derive(Default)]
pub struct Locks {
    rows: Table,
    range_locks: Vec<(TxnId, RangeLock)>,
    pub fingerprints: HashMap<TxnId, Fingerprints>,
    participants: HashMap<TxnId, Rc<Participant>>,
    /// Those who wait behind each keeper.
    followers: RefCell<HashMap<TxnId, Vec<Rc<Participant>>>>,
    last_lock_incarnation: LockIncarnation,
    /// How many additions each committed transaction has that are not yet in the store.
    folding: HashMap<TxnId, usize>,
    /// Escrows that may have something to fold.
    ripe: VecDeque<Key>,
    pub ripened: Rc<Signal>,
    /// Escrows in which a committed addition has been found waiting for an undecided one.
    held_up: BTreeSet<Key>,
    /// No addition that is still undecided here commits at or below this.
    settled_through: Timestamp,
    watches: Vec<Weak<dyn ReleaseWatcher>>,
    pub releases: Releases,
}

impl Locks {
    /// Numbers its participants' stays from a random start.
    pub fn new(random: u64) -> Self {
        Self {
            rows: Table::new(random),
            last_lock_incarnation: LockIncarnation(random),
            ..Self::default()
        }
    }

    pub fn participant(&self, txn: TxnId) -> Option<&Rc<Participant>> {
        self.participants.get(&txn)
    }

    pub fn participants(&self) -> impl Iterator<Item = &Rc<Participant>> {
        self.participants.values()
    }

    pub fn enlist(&mut self, txn: TxnId) -> Rc<Participant> {
        if !base::planted!("reuse-a-stay") {
            self.last_lock_incarnation.0 = self.last_lock_incarnation.0.wrapping_add(1);
        }
        let participant = self.participants.entry(txn);
        let new = || Participant::new(txn, self.last_lock_incarnation).into();
        participant.or_insert_with(new).clone()
    }

    pub fn get(&self, key: &Key) -> Option<&Lock> {
        self.rows.get(key)
    }

    pub fn prefetch(&self, key: &Key) {
        self.rows.prefetch(key);
    }

    /// The locks in a span that is not empty.
    pub fn within(&self, span: &KeySpan) -> impl DoubleEndedIterator<Item = (&Key, &Lock)> {
        self.rows.within(span)
    }

    pub fn held(&self, txn: TxnId, key: &Key) -> Held {
        let lock = self.rows.get(key);
        lock.map_or_else(Held::default, |lock| lock.holders.held_by(txn))
    }

    /// Whether anyone is changing the row in memory, or about to.
    pub fn has_writer(&self, key: &Key) -> bool {
        (self.rows.get(key)).is_some_and(|lock| !matches!(lock.holders.hold, Hold::Free))
    }

    /// The holders of the row who keep `asker` from `mode`.
    pub fn blockers(&self, asker: &Participant, key: &Key, mode: Mode) -> Vec<Rc<Participant>> {
        let lock = self.rows.get(key).into_iter();
        let blockers = lock.flat_map(|lock| lock.holders.blockers(asker, mode));
        blockers.take(MAX_BLOCKERS).cloned().collect()
    }

    /// Every holder of the row who keeps `asker` from `mode`, however many there are.
    pub fn blocker_ids(
        &self,
        asker: &Participant,
        key: &Key,
        mode: Mode,
    ) -> impl Iterator<Item = TxnId> {
        let lock = self.rows.get(key).into_iter();
        lock.flat_map(move |lock| lock.holders.blockers(asker, mode).map(|it| it.txn))
    }

    /// Whom `waiter` is waiting for.
    pub fn awaited_by(&self, waiter: &Participant) -> Vec<TxnId> {
        if let Some((key, mode)) = &*waiter.waiting.awaited.borrow() {
            let blockers = self.blockers(waiter, key, *mode);
            return blockers.iter().map(|holder| holder.txn).collect();
        }
        Vec::from_iter(waiter.waiting.behind().map(|(txn, ..)| txn))
    }

    /// Serves `waiter` before those that it has deferred to.
    pub fn let_ahead(&mut self, waiter: &Participant) {
        let awaited = waiter.waiting.awaited();
        if let Some((key, _)) = awaited {
            self.amend(key, |lock| lock.queue.let_ahead(waiter));
        }
    }

    /// Whether `asker` could have the row in `mode` only by going ahead of a waiter.
    pub fn would_overtake(&self, asker: &Participant, key: &Key, mode: Mode) -> bool {
        self.rows
            .get(key)
            .is_some_and(|Lock { holders, queue, .. }| {
                queue.bars(mode) && holders.admit(asker, mode) && !holders.include(asker)
            })
    }

    /// What `txn` has made of the row, if that is in memory.
    pub fn write(&self, txn: TxnId, key: &Key) -> Option<&RowWrite> {
        match &self.rows.get(key)?.holders.hold {
            Hold::Exclusive(holder, _, write) if holder.txn == txn => write.as_ref(),
            _ => None,
        }
    }

    pub fn writes<'a, List>(&'a self, txn: TxnId, keys: &'a [Key]) -> List
    where
        List: FromIterator<(&'a Key, &'a RowWrite)>,
    {
        let write = |key| self.write(txn, key).expect("a writer has a write");
        keys.iter().map(|key| (key, write(key))).collect()
    }

    /// Says what the row's writer has made of it.
    ///
    /// A spill and a prepared part keep only the write. A row that takes a deleted one's place looks
    /// like an update there, so its writer also gets a row lock, which keeps the stronger mode.
    pub fn set_write(&mut self, key: &Key, write: RowWrite) {
        let holders = &mut self.lock(key).holders;
        let Hold::Exclusive(writer, mode, slot) = &mut holders.hold else {
            unreachable!("a write has a writer");
        };
        let is_own_deletion = |it: &Version| it.committed == writer.txn.start() && it.row.is_none();
        let would_lose_mode = *mode > write.mode()
            || slot.is_none()
                && write.row.is_some()
                && write.replaces.as_ref().is_some_and(is_own_deletion);
        *mode = write.mode().max(*mode);
        *slot = Some(write);
        if would_lose_mode && !base::planted!("let-a-write-lose-its-mode") {
            let (writer, want) = (writer.clone(), Want::RowLock(*mode));
            holders.grant(key, &writer, want);
        }
    }

    /// Gives `asker` what it wants, if that needs no waiting. Returns what it had before.
    pub fn try_take(
        &mut self,
        asker: &Rc<Participant>,
        key: &Key,
        want: Want,
        temper: Temper,
    ) -> Option<Held> {
        let Lock { holders, queue, .. } = self.rows.get_or_insert(key);
        let must_defer = || queue.bars(want.mode()) && temper.defers(asker, holders);
        if !holders.admit(asker, want.mode()) || must_defer() {
            return None;
        }
        queue.rouse();
        Some(holders.grant(key, asker, want))
    }

    /// Gives `participant` what it is known to be entitled to.
    pub fn seize(&mut self, participant: &Rc<Participant>, key: &Key, want: Want) {
        let lock = self.rows.get_or_insert(key);
        lock.holders.grant(key, participant, want);
    }

    /// Takes the row from a transaction that has failed before it prepared, and gives its retry what
    /// it wants, ahead of the queue. If that queued afresh it could fail the same way for ever.
    /// So it could if others got in while it had a weaker lock, and so it inherits the strongest.
    pub fn take_over(
        &mut self,
        key: &Key,
        earlier: &Rc<Participant>,
        (retry, want): (&Rc<Participant>, Want),
    ) -> Option<Held> {
        base::rare!("shard: a retry takes over a lock");
        earlier.unmark();
        earlier.enter(Stage::Failed(Refusal::LocksLost));
        if earlier.holdings.adds_to(key) {
            self.keep_additions(earlier, key, 0);
            return self.try_take(retry, key, want, Temper::Patient);
        }
        self.amend(key.clone(), |Lock { holders, .. }| {
            let Held { row_lock, write } = holders.held_by(earlier.txn);
            holders.lower(earlier, Held::default());
            let is_inherited = |mode: &Mode| *mode > want.mode() && holders.admit(retry, *mode);
            if let Some(mode) = row_lock.max(write).filter(is_inherited) {
                holders.grant(key, retry, Want::RowLock(mode));
            }
            (holders.admit(retry, want.mode())).then(|| holders.grant(key, retry, want))
        })
    }

    /// Queues for a row that others hold. `waiter.awaited` is cleared when its turn comes.
    pub fn queue(&mut self, waiter: &Rc<Participant>, key: &Key, want: Want, temper: Temper) {
        let Lock { holders, queue, .. } = self.lock(key);
        queue.join(waiter, (want, temper), holders);
        waiter
            .waiting
            .awaited
            .replace(Some((key.clone(), want.mode())));
        if waiter.waiting.sweeps() >= DEFERRING_SWEEPS {
            self.reconsider(key.clone());
        }
    }

    /// Says which keeper `waiter` waits behind, if any, and for what.
    pub fn set_behind(&self, waiter: &Rc<Participant>, behind: Option<(TxnId, Key, Mode)>) {
        let keeper = behind.as_ref().map(|(keeper, ..)| *keeper);
        let former = waiter.waiting.replace_behind(behind);
        if former == keeper {
            return;
        }
        let mut followers = self.followers.borrow_mut();
        if let Some(former) = former {
            let list = followers
                .get_mut(&former)
                .expect("a keeper's followers are listed");
            let place = list.iter().position(|it| Rc::ptr_eq(it, waiter));
            list.swap_remove(place.expect("a follower is listed"));
            if list.is_empty() {
                followers.remove(&former);
            }
        }
        if let Some(keeper) = keeper {
            followers.entry(keeper).or_default().push(waiter.clone());
        }
    }

    /// Ends whatever wait `waiter` is in.
    pub fn withdraw(&mut self, waiter: &Rc<Participant>) {
        self.set_behind(waiter, None);
        if let Some((key, _)) = waiter.waiting.awaited.take() {
            self.amend(key, |lock| lock.queue.leave(waiter));
        }
    }

    /// Fails the request that `waiter` is waiting in.
    pub fn turn_away(&mut self, waiter: &Rc<Participant>, why: Refusal) {
        waiter.waiting.turned_away.set(Some(why.into()));
        waiter.changed.notify();
        self.withdraw(waiter);
    }

    /// Serves those who have deferred to other waiters for long enough.
    pub fn reconsider(&mut self, key: Key) {
        self.amend(key, |_| ());
    }

    /// Leaves `participant` with no more of the row than `most`.
    pub fn lower(&mut self, participant: &Rc<Participant>, key: &Key, most: Held) {
        if matches!(participant.stage(), Stage::Gone(_)) {
            // Whatever is held in its name is another lock incarnation's.
            return;
        }
        let held = self.held(participant.txn, key);
        // What is given back was most likely taken last.
        let place = |keys: &[Key]| keys.iter().rposition(|it| it == key).expect("it is listed");
        if held.write.is_some() && most.write.is_none() {
            let mut keys = participant.holdings.keys.borrow_mut();
            let place = place(&keys);
            keys.remove(place);
        }
        if held.row_lock.is_some() && most.row_lock.is_none() {
            let mut row_locked = participant.holdings.row_locked.borrow_mut();
            let place = place(row_locked.keys());
            row_locked.remove(place);
        }
        if held.row_lock > most.row_lock || held.write > most.write {
            self.amend(key.clone(), |lock| lock.holders.lower(participant, most));
        }
    }

    /// Ends its being the writer of rows that have been taken from its list.
    fn release_writes(&mut self, writer: &Rc<Participant>, keys: impl Iterator<Item = Key>) {
        let (row_lock, write) = (Some(Mode::Update), None);
        for key in keys {
            self.amend(key, |lock| {
                lock.holders.lower(writer, Held { row_lock, write })
            });
        }
    }

    /// Gives back the rows that a change had claimed and not written, when it failed or was cut short.
    pub fn release_unwritten(&mut self, writer: &Rc<Participant>) {
        let keys = writer.holdings.keys.take().into_iter();
        let (written, unwritten): (Vec<_>, _) =
            keys.partition(|key| self.write(writer.txn, key).is_some());
        writer.holdings.keys.replace(written.into());
        self.release_writes(writer, unwritten.into_iter());
    }

    /// Releases all that a participant holds in memory.
    pub fn release_all(&mut self, participant: &Rc<Participant>) {
        self.withdraw(participant);
        self.release_writes(participant, participant.holdings.keys.take().into_iter());
        self.release_row_locks(participant);
        self.lift_range_locks(participant.txn);
        for addition in participant.holdings.additions.take() {
            assert!(addition.part.is_none());
            self.cancel(addition);
        }
    }

    /// Forgets a participant that has nothing in the log and no mark, and releases all that it holds.
    pub fn dismiss(&mut self, participant: &Rc<Participant>, why: Refusal) {
        if matches!(participant.stage(), Stage::Gone(_)) {
            return;
        }
        assert!(participant.part().is_none());
        self.release_all(participant);
        self.participants.remove(&participant.txn);
        participant.enter(Stage::Gone(why));
    }

    /// Lets those who wait for rows that `keeper` has spilled or range-locked look at them again. They
    /// have no queue, so the longest waiting must look first, or a retry could starve them.
    pub fn wake_behind(&self, keeper: TxnId) {
        let followers = self.followers.borrow();
        let mut waiters = Vec::from_iter(followers.get(&keeper).into_iter().flatten());
        waiters.sort_by_key(|it| (Reverse(it.waiting.sweeps()), it.state().seniority, it.txn));
        waiters.iter().for_each(|waiter| waiter.changed.notify());
    }

    /// Tells `watch` of every lock that is released, for as long as it lives.
    pub fn watch(&mut self, watch: Rc<dyn ReleaseWatcher>) {
        self.watches.retain(|watch| watch.strong_count() > 0);
        self.watches.push(Rc::downgrade(&watch));
    }

    pub fn note_load(&self, span: &base::KeySpan) {
        let watches = self.watches.iter().filter_map(|it| it.upgrade());
        watches.for_each(|it| it.note_load(span));
    }

    /// Changes a lock, and then serves whoever can be served.
    fn amend<T>(&mut self, key: Key, change: impl FnOnce(&mut Lock) -> T) -> T {
        let tell = |watch: Rc<dyn ReleaseWatcher>| watch.note_release(&key);
        (self.watches).retain(|watch| watch.upgrade().map(tell).is_some());
        let Some(lock) = self.rows.get_mut(&key) else {
            // A retry has taken the row over, and finished with it.
            return change(&mut Lock::default());
        };
        let outcome = change(lock);
        if let Some(mode) = lock.holders.released.take() {
            self.releases.note(&key, mode);
        }
        if lock.queue.len() > 0 {
            lock.serve(&key);
        }
        if lock.is_unused() {
            self.rows.remove(&key);
        }
        outcome
    }

    fn lock(&mut self, key: &Key) -> &mut Lock {
        self.rows.get_mut(key).expect("the row is locked")
    }
}

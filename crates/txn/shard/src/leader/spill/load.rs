//! A bulk [`Load`]: sorted rows become a spill, without passing through the lock table.
//!
//! In one instant the leader takes hold of all the keys, notes which are locked, and freezes the store.
//! Another thread picks the rows whose keys are untouched, and makes the command. Writers wait for
//! the keys until the store has the rows, whose stamps hold them from then on.

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;

use base::codec::{self, Raw};
use base::host::Pool;
use base::{GroupId, Key, KeySpan, SlotRange, TxnId};
use bytes::Bytes;
use protocol::{Load, PackedRow, Refusal, packed_rows};
use storage::{DiskError, Space, View};
use types::SqlError;

use crate::disk_room::IfFull;
use crate::leader::Leader;
use crate::locks::participant::Participant;
use crate::machine::Command;
use crate::mvcc::versions::{self, RowWrite};

/// A pass over the store gives way to lookups once it has met this many rows for each that is loaded.
const MAX_ROWS_FOR_EACH: usize = 8;

pub async fn load(leader: Rc<Leader>, request: Load) -> Result<Vec<u32>, Refusal> {
    let (
        Load {
            caller,
            since,
            rows,
        },
        host,
    ) = (request, &leader.node.host);
    let progress = caller.progress.ok_or(Refusal::LocksLost)?;
    let participant = leader.resume(caller.txn, progress)?;
    leader.node.check_disks(IfFull::Refuse)?;
    let lot = host.offload(|| Lot::parse(rows)).await;
    let lot = Arc::new(lot.ok_or_else(|| SqlError::internal("a load is malformed"))?);
    let room = leader.enter_lane(lot.rows.len()).await;
    let is_idle = || !leader.is_spilling(caller.txn) && !leader.under_way.loads.has(&participant);
    participant
        .while_writing(|| is_idle().then_some(()))
        .await?;

    let capture = Capture::of(&leader, caller.txn, &lot);
    let _hold = Hold::take(&leader, &participant, &lot);
    let oldest_spiller = capture.spillers.first().copied();
    let sorted_out = host.compute_in(Pool::Moderate, u64::MAX, move || capture.sort_out());
    let (command, left) = host.or_halt(sorted_out.await.map_err(SqlError::from)?);

    participant.check_writing()?;
    // The compaction filter has gone on meanwhile, in the frozen view too.
    leader.check_horizon(since.min(caller.txn.start()))?;
    if oldest_spiller.is_some_and(|txn| leader.may_have_sifted(txn)) {
        return Err(Refusal::AskAgain);
    }
    // A late copy must not write behind a later request. A mark promises only rows that are in memory, until a write ends it.
    if participant.writes() != progress.writes || participant.stage().mark().is_some() {
        return Ok(lot.within(leader.slots).map(|it| it.0).collect());
    }
    if let Some(command) = command {
        leader.send_to_store(&participant, command, Vec::new(), Some(room));
        // Even if the transaction is dismissed meanwhile.
        (participant.changed)
            .wait_until(|| !leader.is_spilling(caller.txn))
            .await;
        leader.locks.borrow().note_load(&lot.span);
    }
    Ok(left)
}

/// At least one row. They are of one table, and in order.
struct Lot {
    rows: Bytes,
    starts: Vec<u32>,
    span: KeySpan,
}

impl Lot {
    fn parse(rows: Bytes) -> Option<Self> {
        let first = Key::from_bytes(packed_rows(&rows).next()?.key)?;
        let (mut starts, mut end, mut last) = (Vec::new(), 0, first.clone());
        for row in packed_rows(&rows) {
            last = Key::from_bytes(row.key).filter(|it| *it >= last)?;
            starts.push(end as u32);
            end += row.whole.len();
        }
        let span = KeySpan {
            start: first.as_bytes().to_vec(),
            end: [last.as_bytes(), &[0]].concat(),
        };
        (end == rows.len() && first.table() == last.table()).then_some(Self { rows, starts, span })
    }

    fn has(&self, key: &[u8]) -> bool {
        let key_at = |start: &u32| Some(packed_rows(&self.rows[*start as usize..]).next()?.key);
        self.span.contains(key) && self.starts.binary_search_by_key(&Some(key), key_at).is_ok()
    }

    /// Each with its place.
    fn within(&self, slots: SlotRange) -> impl Iterator<Item = (u32, PackedRow<'_>)> {
        let all = (0..).zip(packed_rows(&self.rows));
        all.filter(move |(_, it)| Key::slot_in(it.key).is_some_and(|slot| slots.contains(slot)))
    }
}

/// The lots whose rows are not yet in the store.
#[derive(Default)]
pub(super) struct Loads(RefCell<Vec<(Rc<Participant>, Arc<Lot>)>>);

impl Loads {
    pub(super) fn holder(&self, key: &Key, asker: TxnId) -> Option<TxnId> {
        let all = self.0.borrow();
        let (loader, _) =
            (all.iter()).find(|(it, lot)| it.txn != asker && lot.has(key.as_bytes()))?;
        base::rare!("shard: a writer wants a key that is being loaded");
        (!base::planted!("load-without-holding-the-keys")).then_some(loader.txn)
    }

    fn has(&self, loader: &Rc<Participant>) -> bool {
        self.0.borrow().iter().any(|it| Rc::ptr_eq(&it.0, loader))
    }
}

/// Keeps others from a lot's keys until it is dropped.
struct Hold<'a>(&'a Leader, &'a Rc<Participant>);

impl<'a> Hold<'a> {
    fn take(leader: &'a Leader, loader: &'a Rc<Participant>, lot: &Arc<Lot>) -> Self {
        let loads = &leader.under_way.loads;
        assert!(!loads.has(loader), "a transaction loads one lot at a time");
        loads.0.borrow_mut().push((loader.clone(), lot.clone()));
        Self(leader, loader)
    }
}

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        let Self(leader, loader) = self;
        (leader.under_way.loads.0.borrow_mut()).retain(|it| !Rc::ptr_eq(&it.0, loader));
        leader.locks.borrow().wake_behind(loader.txn);
        loader.changed.notify();
    }
}

/// All that may have touched a lot's keys, as of one instant.
struct Capture {
    txn: TxnId,
    lot: Arc<Lot>,
    store: Box<dyn View + Send + Sync>,
    group: GroupId,
    slots: SlotRange,
    /// In order.
    locked: Vec<Key>,
    is_range_locked: bool,
    other_lots: Vec<Arc<Lot>>,
    /// The others whose spills are open, oldest first.
    spillers: Vec<TxnId>,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Written,
    AlreadyThere,
    Left,
}

impl Capture {
    fn of(leader: &Leader, txn: TxnId, lot: &Arc<Lot>) -> Self {
        let (locks, loads) = (leader.locks.borrow(), leader.under_way.loads.0.borrow());
        let overlaps = |span: &KeySpan| !span.meet(&lot.span).is_empty();
        Self {
            txn,
            lot: lot.clone(),
            store: leader.node.store.freeze(leader.group()),
            group: leader.group(),
            slots: leader.slots,
            locked: locks.within(&lot.span).map(|it| it.0.clone()).collect(),
            is_range_locked: (locks.participants())
                .any(|it| locks.range_locked_by(it.txn).any(overlaps)),
            other_lots: (loads.iter().filter(|it| overlaps(&it.1.span)))
                .map(|it| it.1.clone())
                .collect(),
            spillers: leader
                .spills
                .borrow()
                .open()
                .filter(|it| *it != txn)
                .collect(),
        }
    }

    /// The command that spills the rows which may be written, if there are any; and the places of those left.
    fn sort_out(self) -> Result<(Option<Vec<u8>>, Vec<u32>), DiskError> {
        let (places, rows): (Vec<_>, Vec<_>) = self.lot.within(self.slots).unzip();
        let (mut writes, mut left, mut last) = (Vec::with_capacity(rows.len()), Vec::new(), None);
        for ((place, it), fate) in places
            .into_iter()
            .zip(&rows)
            .zip(self.fates_in_store(&rows)?)
        {
            if last.replace(it.key) == Some(it.key) || fate == Fate::Left || self.is_locked(it.key)
            {
                left.push(place);
            } else if fate == Fate::Written {
                let (row, replaces) = (Some(Raw(it.row)), None);
                writes.push((Raw(it.key), RowWrite { row, replaces }));
            }
        }
        let command =
            (!writes.is_empty()).then(|| codec::encode(&(Command::Spill(self.txn), writes)));
        Ok((command, left))
    }

    fn is_locked(&self, key: &[u8]) -> bool {
        let is_locked = self.is_range_locked
            || self
                .locked
                .binary_search_by_key(&key, Key::as_bytes)
                .is_ok()
            || self.other_lots.iter().any(|it| it.has(key));
        is_locked && !base::planted!("load-at-a-locked-key")
    }

    fn fates_in_store(&self, rows: &[PackedRow<'_>]) -> Result<Vec<Fate>, DiskError> {
        let (mut fates, mut met, most) = (
            Vec::with_capacity(rows.len()),
            0,
            MAX_ROWS_FOR_EACH * rows.len(),
        );
        let mut visit = |key: &[u8], stored: &[u8]| {
            while let Some(it) = rows.get(fates.len()).filter(|it| it.key <= key) {
                fates.push(self.fate(it.row, (it.key == key).then_some(stored)));
            }
            met += 1;
            match met > most {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        };
        let KeySpan { start, end } = &self.lot.span;
        (self.store).scan(self.group, Space::Latest, start, Some(end), &mut visit)?;
        for it in &rows[fates.len()..] {
            let look_up = || self.store.get(self.group, Space::Latest, it.key);
            let stored = (met > most).then(look_up).transpose()?.flatten();
            fates.push(self.fate(it.row, stored.as_deref()));
        }
        Ok(fates)
    }

    fn fate(&self, row: &[u8], stored: Option<&[u8]>) -> Fate {
        match stored.map(versions::split) {
            None => Fate::Written,
            Some(Ok((stamp, _))) if self.spillers.contains(&TxnId(stamp)) => Fate::Left,
            Some(Ok((_, None))) if base::planted!("load-over-a-tombstone") => Fate::Written,
            Some(Ok((_, Some(there)))) if there == row => Fate::AlreadyThere,
            Some(_) => Fate::Left,
        }
    }
}

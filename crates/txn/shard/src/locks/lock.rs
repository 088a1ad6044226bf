//! Who holds one row, and whom that keeps out.
//!
//! A row has at most one writer, or else an [`Escrow`]. Beside either it may have *row locks*, which
//! guard no change, as `SELECT FOR UPDATE`, foreign keys and advisory locks take. A writer and an
//! escrow count as a [`Mode`] too, so one table of conflicts serves for all three.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;

use base::{Key, TxnId};
use protocol::{Caller, Effect, Mode};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::participant::Participant;
use super::{Escrow, Queue};
use crate::mvcc::uncommitted::Uncommitted;
use crate::mvcc::versions::{RowWrite, Version};

#[derive(Default)]
pub struct Lock {
    pub(super) holders: Holders,
    pub queue: Queue,
    /// Oldest first.
    pub(super) unstored: SmallVec<[Version; 1]>,
}

#[derive(Default)]
pub(super) struct Holders {
    pub hold: Hold,
    /// Strongest first, so that those which conflict with any one mode come before all others.
    row_locks: BTreeMap<(Reverse<Mode>, TxnId), Rc<Participant>>,
    /// The strongest lock that has just been given up, but for a blind write that came to nothing.
    pub released: Option<Mode>,
}

#[derive(Default)]
pub(super) enum Hold {
    #[default]
    Free,
    /// The write is `None` until the holder has looked at the row.
    Exclusive(Rc<Participant>, Mode, Option<RowWrite>),
    Shared(Box<Escrow>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Want {
    RowLock(Mode),
    Write(Mode),
    /// To join the row's escrow, or else to be its writer, and so be able to open one.
    Add,
}

/// What one transaction has of a row.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    pub row_lock: Option<Mode>,
    pub write: Option<Mode>,
}

impl Want {
    pub fn mode(self) -> Mode {
        match self {
            Self::RowLock(mode) | Self::Write(mode) => mode,
            Self::Add => Mode::NoKeyUpdate,
        }
    }
}

impl Lock {
    /// Whoever is writing the row, unless it is in an escrow.
    pub fn sole_writer(&self) -> Option<&Rc<Participant>> {
        match &self.holders.hold {
            Hold::Exclusive(writer, ..) => Some(writer),
            Hold::Free | Hold::Shared(_) => None,
        }
    }

    /// Whether it is an escrow, which only the log can empty.
    pub fn is_escrow(&self) -> bool {
        self.shared().is_some()
    }

    pub fn as_seen_by(&self, reader: Caller) -> Option<Uncommitted> {
        let Caller { txn, snapshot, .. } = reader;
        let (committed, prepared) = match &self.holders.hold {
            Hold::Exclusive(holder, _, Some(write)) if holder.txn != txn => {
                let edit = holder.edit_for(snapshot, || Effect::Replace(write.row.clone()));
                (Vec::new(), Vec::from_iter(edit))
            }
            Hold::Exclusive(_, _, Some(write)) if reader.progress.is_some() => {
                let unstored = self.unstored_by(snapshot);
                return Some(Uncommitted::Own(write.row.clone(), unstored));
            }
            Hold::Free | Hold::Exclusive(..) => Default::default(),
            Hold::Shared(escrow) => (escrow.certain_for(reader), escrow.in_doubt_for(reader)),
        };
        let unstored = self.unstored_by(snapshot);
        let is_plain = unstored.is_none() && committed.is_empty() && prepared.is_empty();
        (!is_plain).then_some(Uncommitted::Others {
            unstored,
            committed,
            prepared,
        })
    }

    /// Gives every waiter whose turn it is what it wants.
    pub(super) fn serve(&mut self, key: &Key) {
        while let Some((next, want)) = self.queue.next(&self.holders) {
            self.holders.grant(key, &next, want);
            next.waiting.awaited.take();
            next.changed.notify();
        }
        if self.shared().is_some() {
            // One of its adders may be waiting for a row lock to go.
            self.queue.nudge();
        }
    }

    pub(super) fn is_unused(&self) -> bool {
        self.holders.are_none() && self.queue.len() == 0 && self.unstored.is_empty()
    }
}

impl Holders {
    fn are_none(&self) -> bool {
        matches!(self.hold, Hold::Free) && self.row_locks.is_empty()
    }

    pub fn held_by(&self, txn: TxnId) -> Held {
        let has = |mode: &Mode| self.row_locks.contains_key(&(Reverse(*mode), txn));
        let write = match &self.hold {
            Hold::Exclusive(holder, mode, _) if holder.txn == txn => Some(*mode),
            _ => None,
        };
        let row_lock = match self.row_locks.is_empty() {
            true => None,
            false => Mode::ALL.into_iter().find(has),
        };
        Held { row_lock, write }
    }

    /// Whether `asker` or its session holds any of the row.
    pub fn include(&self, asker: &Participant) -> bool {
        let companions = asker.companions();
        let mut own = companions.iter().flat_map(|it| &**it).chain([&asker.txn]);
        own.any(|txn| self.held_by(*txn) != Held::default())
    }

    /// Whether every holder counts against `asker`, and will for as long as it waits.
    pub fn is_stranger(&self, asker: &Participant) -> bool {
        asker.companions().is_none_or(|it| it.is_empty())
            && asker.holdings.additions().is_empty()
            && (!self.include(asker) || base::planted!("take-an-upgrader-for-a-stranger"))
    }

    /// Whether no [stranger](Self::is_stranger) is [admitted](Self::admit) in `mode`.
    pub fn bar_strangers(&self, mode: Mode) -> bool {
        let is_written = match &self.hold {
            Hold::Free => false,
            Hold::Exclusive(_, held, _) => held.conflicts_with(mode),
            Hold::Shared(_) => mode > Mode::KeyShare,
        };
        let strongest = self.row_locks.keys().next();
        is_written
            || strongest.is_some_and(|(Reverse(held), _)| held.conflicts_with(mode))
                && !base::planted!("ignore-row-locks")
    }

    /// One whose row lock keeps additions out, unless they are its companions'.
    pub fn barring_additions(&self) -> Option<TxnId> {
        let (Reverse(strongest), holder) = *self.row_locks.keys().next()?;
        (strongest > Mode::KeyShare).then_some(holder)
    }

    pub fn admit(&self, asker: &Participant, mode: Mode) -> bool {
        if self.are_none() {
            return true;
        }
        // An escrow that is only waiting to be stored has nobody to blame.
        let is_in_escrow = matches!(self.hold, Hold::Shared(_)) && mode > Mode::KeyShare;
        !is_in_escrow && self.blockers(asker, mode).next().is_none()
    }

    /// Those who keep `asker` from `mode`.
    pub fn blockers(
        &self,
        asker: &Participant,
        mode: Mode,
    ) -> impl Iterator<Item = &Rc<Participant>> {
        let (writer, escrow) = match &self.hold {
            Hold::Free => (None, None),
            Hold::Exclusive(holder, held, _) => (held.conflicts_with(mode).then_some(holder), None),
            Hold::Shared(escrow) => (None, (mode > Mode::KeyShare).then_some(&**escrow)),
        };
        let writers = (writer.into_iter()).chain(escrow.into_iter().flat_map(Escrow::holders));
        let row_locks = self.row_locks.iter();
        let row_locks =
            row_locks.take_while(move |((Reverse(held), _), _)| held.conflicts_with(mode));
        let row_locks = row_locks.filter(|_| !base::planted!("ignore-row-locks"));
        let rivals = row_locks.map(|(_, holder)| holder);
        let rivals = rivals.filter(|holder| !asker.is_companion(holder.txn));
        writers
            .chain(rivals)
            .filter(|holder| holder.txn != asker.txn)
    }

    /// Adds to what `participant` has, which is returned. Nobody else may be the row's writer.
    pub fn grant(&mut self, key: &Key, participant: &Rc<Participant>, want: Want) -> Held {
        let before = self.held_by(participant.txn);
        if want.mode() == Mode::Update {
            participant.note_owned(key.table());
        }
        match (want, &mut self.hold) {
            (Want::RowLock(mode), _) => {
                if before.row_lock.is_none() {
                    participant
                        .holdings
                        .row_locked
                        .borrow_mut()
                        .push(key.clone());
                }
                self.change_row_lock(
                    participant,
                    before.row_lock,
                    before.row_lock.max(Some(mode)),
                );
            }
            (_, Hold::Exclusive(_, mode, _)) if before.write.is_some() => {
                *mode = want.mode().max(*mode);
            }
            (_, Hold::Free) => {
                participant.holdings.keys.borrow_mut().push(key.clone());
                self.hold = Hold::Exclusive(participant.clone(), want.mode(), None);
            }
            _ => unreachable!("one writer to a row"),
        }
        before
    }

    /// Leaves `participant` with no more than `most`. Its lists are the caller's business.
    pub fn lower(&mut self, participant: &Rc<Participant>, most: Held) {
        let held = self.held_by(participant.txn);
        let row_lock = held.row_lock.filter(|_| held.row_lock > most.row_lock);
        let write =
            (held.write).filter(|_| held.write > most.write && participant.is_interactive());
        self.released = self.released.max(row_lock).max(write);
        self.change_row_lock(participant, held.row_lock, held.row_lock.min(most.row_lock));
        match (&mut self.hold, held.write.min(most.write)) {
            _ if held.write.is_none() => {}
            (Hold::Exclusive(_, mode, _), Some(lower)) => *mode = lower,
            (hold, _) => *hold = Hold::Free,
        }
    }

    fn change_row_lock(
        &mut self,
        participant: &Rc<Participant>,
        from: Option<Mode>,
        to: Option<Mode>,
    ) {
        let place = |mode| (Reverse(mode), participant.txn);
        if let Some(mode) = from {
            self.row_locks.remove(&place(mode));
        }
        if let Some(mode) = to {
            self.row_locks.insert(place(mode), participant.clone());
        }
    }
}

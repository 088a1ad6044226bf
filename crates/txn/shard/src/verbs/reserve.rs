//! Additions by transactions whose clients are still at work, and what they do to the row next.
//!
//! Such an addition is an *open* reservation in the row's escrow, until its transaction prepares. It
//! goes beside any others, which is escrow (O'Neil, 1986). Only one to reservable columns may: any
//! other could be meant as a lock, so it is an ordinary write and holds its row until its outcome.
//!
//! A transaction that wants any more of the row waits until the escrow holds only its own additions,
//! and those then become an ordinary write.

use base::Key;
use protocol::{Change, OnConflict, Refusal, WriteBasis, Written};
use types::Echo;

use super::claim::Claim;
use super::write::{IfLocked, Writer};
use crate::locks::footprint::row_cost;
use crate::locks::{Adder, Adding, Escrow};
use crate::mvcc::versions::RowWrite;

/// A transaction's further additions at one shard lock their rows, and so can be spilled.
const MAX_OPEN_ADDITIONS: usize = 64;

impl Writer<'_> {
    /// How `change` would join an escrow, if it could.
    pub(super) fn adding<'a>(&self, change: &'a Change) -> Option<Adding<'a>> {
        let Change::Mutate(mutation, parameters) = change else {
            return None;
        };
        let is_reservable = mutation.is_reservable() || base::planted!("reserve-any-column");
        let adder = match self.write_basis {
            // Its numbers will show its place among the row's writers.
            WriteBasis::Blind
                if self.is_backdating()
                    && !is_reservable
                    && !base::planted!("share-a-backdated-lock") =>
            {
                return None;
            }
            // It may add to the row again. Its prepare, which follows at once, makes one of them all.
            WriteBasis::Blind if self.is_batch => Adder::Beside,
            WriteBasis::Blind => Adder::Committing,
            WriteBasis::Newest | WriteBasis::Snapshot if is_reservable => Adder::Beside,
            WriteBasis::Newest | WriteBasis::Snapshot | WriteBasis::Peek | WriteBasis::Standing => {
                return None;
            }
        };
        let is_possible = mutation.echo == Echo::Nothing
            && mutation.is_additive()
            && Escrow::has_room_for_padding_of(mutation)
            && (self.write_basis == WriteBasis::Blind || self.may_reserve_more());
        is_possible.then_some(Adding {
            mutation,
            parameters,
            adder,
        })
    }

    /// A retry that has lost a race must keep its rows to itself, or it could lose for ever.
    fn may_reserve_more(&self) -> bool {
        let is_retry = self.predecessor.is_some() && self.write_basis == WriteBasis::Snapshot;
        !(is_retry && self.if_locked != IfLocked::Wait(OnConflict::Fail))
            && self.participant.holdings.additions().len() < MAX_OPEN_ADDITIONS
            && !self.leader.has_spilled(self.participant.txn)
    }

    /// Makes a change to a row to which the transaction has open additions.
    pub(super) async fn change_added_row(
        &self,
        key: &Key,
        change: Change,
    ) -> Result<Written, Refusal> {
        if self.add_again(key, &change) {
            base::rare!("shard: a transaction adds to a row twice");
            return Ok(Written::Mutated);
        }
        if self.if_locked == IfLocked::Refuse {
            return Err(Refusal::Busy);
        }
        let (participant, locks) = (self.participant, &self.leader.locks);
        let before = locks.borrow().held(participant.txn, key);
        let want = self.want(&change);
        let is_alone = || {
            locks
                .borrow()
                .has_escrow_alone(participant, key, want.mode())
        };
        if !is_alone() {
            base::rare!("shard: an adder waits to have its row to itself");
            let waiting = async {
                // It is no part of the crowd, which is waiting for it.
                if !base::planted!("turn-an-adder-out-of-its-row") {
                    participant.waiting.ignore_crowds();
                }
                let temper = self.temper(&change);
                (locks.borrow_mut()).queue_first(participant, key, want, temper);
                participant.changed.wait_until(is_alone).await;
                locks.borrow_mut().withdraw(participant);
                Ok(Claim::Granted(before))
            };
            if let Claim::Settled(written) = self.endure(key, &change, before, waiting).await? {
                return Ok(written);
            }
        }
        if let Some(written) = self.foregone(key, &change).await? {
            return Ok(written);
        }
        self.take_added_row(key)?;
        Box::pin(self.change(key, change, || None)).await
    }

    fn add_again(&self, key: &Key, change: &Change) -> bool {
        let max_bytes = self.leader.node.settings.max_escrow_bytes;
        let adding = self.adding(change).filter(|it| it.adder == Adder::Beside);
        let adding = adding.filter(|it| self.fits_snapshot(key, *it));
        let mut locks = self.leader.locks.borrow_mut();
        adding.is_some_and(|adding| locks.add_again(self.participant, key, adding, max_bytes))
    }

    /// Turns its additions, which are all that the escrow holds, into a write.
    fn take_added_row(&self, key: &Key) -> Result<(), Refusal> {
        let (leader, participant) = (self.leader, self.participant);
        // The row is gone only if its table has been dropped.
        let latest = leader.latest(key).ok_or(Refusal::LocksLost)?;
        if self.is_unseen(&latest) && !base::planted!("overwrite-what-was-added-unseen") {
            // If it can move its snapshot and try again, the row must not change meanwhile.
            leader.locks.borrow_mut().close_escrow(key);
            return Err(Refusal::Conflict(key.clone()));
        }
        let mut row = latest.row.clone().ok_or(Refusal::LocksLost)?;
        self.note_version(&latest);
        let mut locks = leader.locks.borrow_mut();
        for addition in (participant.holdings.additions().iter()).filter(|it| it.key == *key) {
            row = locks.increment(addition).add_to(&row)?;
        }
        let write = RowWrite {
            row: Some(row),
            replaces: Some(latest),
        };
        (participant.footprint).grow(&leader.node.footprint, row_cost(key, &write));
        locks.unshare(participant, key, write);
        Ok(())
    }
}

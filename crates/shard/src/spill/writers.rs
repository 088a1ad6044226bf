//! The leader spills a writer's rows, and makes other writers wait for them.
//!
//! A spilled row has no lock of its own. So the first other writer to come takes one, waits with it,
//! and the rest queue behind as usual. Only the spiller goes ahead of them all.

use std::cell::RefCell;
use std::rc::Rc;

use base::{HashSet, Key, TxnId, codec};

use crate::leader::Leader;
use crate::machine::Command;
use crate::participant::Participant;
use crate::protocol::{Footing, Refusal};

/// The transactions for which the leader is at work on the log.
#[derive(Default)]
pub struct UnderWay {
    pub(super) spilling: RefCell<HashSet<TxnId>>,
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

    /// Spills the participant's rows if they take too much. One lot gathers while the last is on
    /// its way, and no more, so a writer goes no faster than the log.
    pub async fn make_room(
        self: &Rc<Self>,
        participant: &Rc<Participant>,
        footing: Footing,
    ) -> Result<(), Refusal> {
        if !participant.footprint.is_too_large(&self.node) {
            return Ok(());
        }
        match footing {
            // The versions that it replaces may be newer than its start, which is thus no stamp.
            Footing::Blind if participant.footprint.is_small() => {}
            Footing::Blind => return Err(Refusal::Busy),
            Footing::Snapshot | Footing::Newest => {
                self.await_spill(participant).await?;
                // Once it is open it holds the sieve back, but not before.
                self.check_horizon(participant.txn.start())?;
                self.spill(participant);
            }
        }
        Ok(())
    }

    /// Sees to it that `writer` can lock the row at once, if it has spilled it.
    pub async fn come_back_to(&self, writer: &Rc<Participant>, key: &Key) -> Result<(), Refusal> {
        let holder = || self.locks.borrow().holder(key);
        if !self.has_spilled(writer.txn) || holder().is_none() {
            return Ok(());
        }
        if holder() == Some(writer.txn) && self.is_spilling(writer.txn) {
            base::rare!("shard: a transaction comes back to a row that it is spilling");
            self.await_spill(writer).await?;
        }
        if holder().is_some_and(|holder| holder != writer.txn)
            && self.stamp(key) == Some(writer.txn)
        {
            base::rare!("shard: a spiller goes ahead of those who wait for its row");
            self.locks.borrow_mut().cut_in(writer, key);
        }
        Ok(())
    }

    async fn await_spill(&self, participant: &Participant) -> Result<(), Refusal> {
        let has_landed = || (!self.is_spilling(participant.txn)).then_some(());
        participant.while_writing(has_landed).await
    }

    /// Logs all of the participant's rows. They stay locked until the store has them, even if it
    /// is dismissed meanwhile.
    pub fn spill(self: &Rc<Self>, participant: &Rc<Participant>) {
        let (txn, keys) = (participant.txn, participant.keys.take());
        participant.footprint.clear();
        let mut command = codec::encode(&Command::Spill(txn));
        codec::encode_into(&self.locks.borrow().writes(&keys), &mut command);
        let logged = self.leadership.propose(command);
        self.under_way.spilling.borrow_mut().insert(txn);
        let (leader, participant) = (self.clone(), participant.clone());
        self.spawn(async move {
            if logged.await.is_ok() {
                leader.locks.borrow_mut().release(keys);
                leader.under_way.spilling.borrow_mut().remove(&txn);
                participant.changed.notify();
            }
        });
    }

    /// The transaction, other than `writer`, that has spilled this row and so still holds it.
    pub fn spiller(&self, key: &Key, writer: TxnId) -> Option<TxnId> {
        let spills = self.spills.borrow();
        let mut others = spills.open.iter().filter(|(txn, _)| **txn != writer);
        if !others.any(|(_, spans)| spans.iter().any(|span| span.contains(key.as_bytes())))
            || base::planted!("write-over-a-spilled-row")
        {
            return None;
        }
        (self.stamp(key)).filter(|txn| *txn != writer && spills.is_open(*txn))
    }

    /// Whose start the row's newest version bears, if it is a spilled one.
    fn stamp(&self, key: &Key) -> Option<TxnId> {
        let latest = self.node.host.or_halt(self.versions().latest(key))?;
        Some(TxnId(latest.committed))
    }

    /// Waits, with the row's lock or first in its queue, until its spiller has committed it or it
    /// is undone.
    pub async fn outwait_spiller(&self, writer: &Participant, key: &Key) -> Result<(), Refusal> {
        base::rare!("shard: a writer waits for a spilled row");
        writer.waiting_sweeps.set(0);
        let is_free = || {
            writer.behind.set(self.spiller(key, writer.txn));
            (writer.behind.get().is_none() && writer.awaited.borrow().is_none()).then_some(())
        };
        writer.while_writing(is_free).await
    }

    /// Lets those who wait for `spiller`'s rows look at them again.
    pub fn wake_behind(&self, spiller: TxnId) {
        for participant in self.locks.borrow().participants() {
            if participant.behind.get() == Some(spiller) {
                participant.changed.notify();
            }
        }
    }
}

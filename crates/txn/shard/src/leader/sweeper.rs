//! A leader's rounds: it clears up after silent coordinators, thins crowds, and reports waits
//! that last.
//!
//! Silence is counted in sweeps that this node has run, so its own pauses blame nobody. Being wrong
//! about a coordinator costs it a transaction, never a promise.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use base::TxnId;
use protocol::Refusal;
use types::{SqlError, SqlState};

use super::Leader;
use crate::locks::DEFERRING_SWEEPS;
use crate::locks::participant::{Participant, Stage};

pub const SWEEP_EVERY: Duration = Duration::from_millis(50);
/// A transaction of which nothing is heard for this long is abandoned.
const ABANDONED_SWEEPS: u32 = 24;
/// A mark is lifted after this long. Its coordinator gave up the ticket well before.
const MARK_SWEEPS: u32 = 50;
/// A blind transaction has at least this long to reach all of its shards.
const GENERATION_SWEEPS: u64 = 30;

impl Leader {
    pub async fn sweep(self: Rc<Self>) {
        self.migrate().await;
        for sweep in 1u64.. {
            if sweep % GENERATION_SWEEPS == 0 {
                self.arrivals.borrow_mut().age();
                self.refusals.expire(self.node.host.now());
            }
            let participants: Vec<_> = self.locks.borrow().participants().cloned().collect();
            self.note_waiting(&participants);
            for participant in &participants {
                self.check_on(participant);
                self.thin_crowd(participant);
                self.evict_blockers(participant);
            }
            self.report_lasting_waits();
            self.hot_keys.sample(&participants);
            drop(participants);
            self.undo_orphans();
            let abandoned = self.watches.borrow_mut().sweep(ABANDONED_SWEEPS);
            if !abandoned.is_empty() {
                self.spawn(self.clone().expire_watches(abandoned));
            }
            self.node.host.sleep(SWEEP_EVERY).await;
        }
    }

    fn check_on(self: &Rc<Self>, participant: &Rc<Participant>) {
        if let (Stage::Writing, Err(too_old)) =
            (participant.stage(), self.check_cutoff(participant.txn))
            && !participant.state().is_standing
        {
            return self.locks.borrow_mut().dismiss(participant, too_old);
        }
        if let Stage::Marked { ticket } = participant.stage()
            && participant.count_marked_sweep().is_multiple_of(MARK_SWEEPS)
        {
            self.spawn(self.clone().lift_mark(participant.clone(), ticket));
        }
        let is_hasty = base::planted!("abandon-a-slow-client");
        if !participant.is_silent_beyond(if is_hasty { 2 } else { ABANDONED_SWEEPS }) {
            return;
        }
        if base::planted!("sweep-a-mark-without-the-oracle") {
            participant.unmark();
        }
        match participant.stage() {
            Stage::Writing | Stage::Failed(_) => {
                base::rare!("shard: an abandoned transaction loses its locks");
                let mut locks = self.locks.borrow_mut();
                locks.dismiss(participant, Refusal::LocksLost);
            }
            Stage::Preparing { ticket }
            | Stage::Prepared { ticket }
            | Stage::Marked { ticket }
            | Stage::Carried { ticket } => {
                self.spawn(self.clone().settle_abandoned(participant.txn, ticket));
            }
            Stage::Finishing { .. } | Stage::Gone(_) => {}
        }
    }

    /// A silent coordinator's request may still be on its way, so its watch must last to its deadline.
    async fn expire_watches(self: Rc<Self>, abandoned: Vec<TxnId>) {
        if let Ok(now) = self.node.oracle.now().await {
            let mut watches = self.watches.borrow_mut();
            (abandoned.into_iter()).for_each(|txn| watches.expire(txn, now.timestamp));
        }
    }

    /// To reconsider a row is to walk its queue, so that is done once however many have just come.
    fn note_waiting(&self, participants: &[Rc<Participant>]) {
        participants.iter().for_each(|it| it.waiting.count_sweep());
        let have_deferred =
            (participants.iter()).filter(|it| it.waiting.sweeps() == DEFERRING_SWEEPS);
        for key in BTreeSet::from_iter(have_deferred.filter_map(|it| Some(it.waiting.awaited()?.0)))
        {
            self.locks.borrow_mut().reconsider(key);
        }
    }

    /// Each eviction hands the row to the next in its queue, who is evicted in turn. A holder that is
    /// committing is left to finish.
    pub fn evict_blockers(self: &Rc<Self>, waiter: &Participant) {
        let waited = || SWEEP_EVERY * waiter.waiting.sweeps();
        if waiter.waiting.evicts_after().is_none_or(|it| waited() < it)
            || base::planted!("let-a-holder-put-off-a-revocation")
        {
            return;
        }
        let mut asked = Vec::new();
        let next = |asked: &[TxnId]| {
            let locks = self.locks.borrow();
            let holders = locks.awaited_by(waiter).into_iter();
            let mut holders = holders.filter_map(|txn| locks.participant(txn));
            (holders.find(|it| waiter.may_evict(it) && !asked.contains(&it.txn))).cloned()
        };
        while let Some(holder) = next(&asked) {
            base::rare!("shard: a holder is evicted");
            if !self.evict(&holder) {
                asked.push(holder.txn);
            }
        }
    }

    /// Time spent behind one holder hardly counts, so a long transaction fails none of its waiters.
    fn thin_crowd(&self, participant: &Rc<Participant>) {
        let mut locks = self.locks.borrow_mut();
        let awaited = participant.waiting.awaited();
        let Some(queue) = awaited.and_then(|(key, _)| Some(&locks.get(&key)?.queue)) else {
            return;
        };
        let (passed, settings) = (SWEEP_EVERY * queue.watch(participant), &self.node.settings);
        if participant.waiting.minds_crowds()
            && queue.len() > settings.max_crowd
            && passed >= settings.crowd_timeout
        {
            base::rare!("shard: a waiter in a crowd is refused");
            let message = "more transactions want this row than can be served";
            let error = SqlError::new(SqlState::INSUFFICIENT_RESOURCES, message)
                .with_hint("Nothing was committed. Try again later.");
            locks.turn_away(participant, error.into());
        }
    }
}

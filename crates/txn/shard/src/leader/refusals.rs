//! Remembers why a request was refused, for a copy of it that comes again.
//!
//! A refusal dismisses its transaction, and so leaves no participant to answer a copy. But callers
//! repeat requests with nothing amiss: when a wait is long, or when another shard has split. The
//! copy fails either way, and this only has it fail for the true reason.

use std::cell::RefCell;
use std::time::Duration;

use base::{HashMap, Instant, TxnId};
use protocol::{Caller, Progress, Refusal};

/// How long one is kept if its transaction is never heard to end. A caller asks again sooner.
const LIFE: Duration = Duration::from_secs(5);

/// Each with the progress that its request would have made, and its time.
#[derive(Default)]
pub struct Refusals(RefCell<HashMap<TxnId, (Progress, Refusal, Instant)>>);

impl Refusals {
    /// A first request needs no note, since its copy starts afresh.
    pub fn note(&self, caller: Caller, request: Progress, why: &Refusal, now: Instant) {
        if caller.progress.is_some() && !base::planted!("forget-why-a-request-was-refused") {
            (self.0.borrow_mut()).insert(caller.txn, (request, why.clone(), now));
        }
    }

    /// But that copy cannot start while what the first had spilled is being undone.
    pub fn note_after_a_spill(&self, txn: TxnId, request: Progress, why: &Refusal, now: Instant) {
        if !base::planted!("forget-why-a-request-was-refused") {
            (self.0.borrow_mut()).insert(txn, (request, why.clone(), now));
        }
    }

    /// Why the request was refused that comes `step` numbers after the caller's progress, if it was.
    pub fn recall(&self, caller: Caller, step: u32) -> Option<Refusal> {
        let (refusals, before) = (self.0.borrow(), caller.progress);
        let (request, why, _) = refusals.get(&caller.txn)?;
        (before.is_none_or(|it| request.lock_incarnation == it.lock_incarnation)
            && request.writes == before.map_or(0, |it| it.writes).saturating_add(step))
        .then(|| why.clone())
    }

    pub fn forget(&self, txn: TxnId) {
        self.0.borrow_mut().remove(&txn);
    }

    pub fn expire(&self, now: Instant) {
        self.0.borrow_mut().retain(|_, (.., at)| now - *at < LIFE);
    }
}

#[cfg(test)]
mod tests {
    use base::Timestamp;
    use protocol::LockIncarnation;

    use super::*;

    #[test]
    fn a_first_request_is_remembered_only_if_it_had_spilled() {
        let (refusals, snapshot, now) = (Refusals::default(), Timestamp(1), Instant::default());
        let caller = Caller {
            txn: TxnId(snapshot),
            snapshot,
            progress: None,
        };
        let first = Progress {
            lock_incarnation: LockIncarnation(1),
            writes: 1,
        };
        refusals.note(caller, first, &Refusal::Busy, now);
        assert!(refusals.recall(caller, 1).is_none());
        refusals.note_after_a_spill(caller.txn, first, &Refusal::Busy, now);
        assert!(matches!(refusals.recall(caller, 1), Some(Refusal::Busy)));
    }
}

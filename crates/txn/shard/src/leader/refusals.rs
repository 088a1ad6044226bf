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

    /// Why the request was refused that comes `step` numbers after the caller's progress, if it was.
    pub fn recall(&self, caller: Caller, step: u32) -> Option<Refusal> {
        let (refusals, before) = (self.0.borrow(), caller.progress?);
        let (request, why, _) = refusals.get(&caller.txn)?;
        (request.lock_incarnation == before.lock_incarnation
            && request.writes == before.writes.saturating_add(step))
        .then(|| why.clone())
    }

    pub fn forget(&self, txn: TxnId) {
        self.0.borrow_mut().remove(&txn);
    }

    pub fn expire(&self, now: Instant) {
        self.0.borrow_mut().retain(|_, (.., at)| now - *at < LIFE);
    }
}

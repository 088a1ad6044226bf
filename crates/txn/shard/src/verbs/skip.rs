//! Which rows SKIP LOCKED passes over.
//!
//! Rivals that take the first free rows of a queue leave a long run of held ones at its head. To try
//! them a batch at a time would take a round trip for each batch, and a worker that fell behind would
//! never catch up. So it may ask about many at once, without locking any.

use std::rc::Rc;

use base::{Key, Timestamp};
use protocol::{Availability, Mode, Refusal, Search, TestLocks};

use crate::leader::Leader;
use crate::leader::precedence::passes;
use crate::locks::participant::Participant;
use crate::mvcc::versions::{RowWrite, Version};

pub async fn test_locks(
    leader: Rc<Leader>,
    request: TestLocks,
) -> Result<Vec<Availability>, Refusal> {
    let (caller, mode, search) = (request.caller, request.mode, request.search.as_ref());
    let wanted = request.keys.iter().map(|key| (key, mode));
    leader.settle_holders(caller.txn, wanted).await?;
    let asker = Participant::onlooker(caller.txn, request.seniority);
    let mut answers = Vec::with_capacity(request.keys.len());
    for key in &request.keys {
        let minds_versions = search.is_some() && mode > Mode::KeyShare;
        answers.push(if leader.is_held_against(&asker, key, mode, search) {
            Availability::Held
        } else if minds_versions && leader.has_changed_since(key, caller.snapshot) {
            Availability::Stale
        } else {
            Availability::Free
        });
        if base::effort::is_slice_spent() {
            leader.node.host.give_way().await;
        }
    }
    Ok(answers)
}

impl Leader {
    /// Whether a lock that does not wait must go without the row.
    ///
    /// A holder that is committing is mostly waited for, since its client may have been told that it
    /// has ended. But if it takes the row out of the `search` that found it, that search's snapshot
    /// came before its commit. An earlier run of the asker is no rival: it is about to end.
    pub(super) fn is_held_against(
        &self,
        asker: &Participant,
        key: &Key,
        mode: Mode,
        search: Option<&Search>,
    ) -> bool {
        let locks = self.locks.borrow();
        let keeper = self.keepers(asker, key, mode).first().copied();
        let keeper = keeper.and_then(|txn| locks.participant(txn));
        let takes_it_out = |search: &Search, write: &RowWrite| {
            (write.row.as_ref()).is_none_or(|row| passes(search, row) == Some(false))
        };
        let is_rival = |holder: &Rc<Participant>| match holder.is_running() {
            true => !holder.is_earlier_run_of(asker),
            false => (search.zip(locks.write(holder.txn, key)))
                .is_some_and(|(search, write)| takes_it_out(search, write)),
        };
        (locks.blockers(asker, key, mode).iter().chain(keeper)).any(is_rival)
    }

    fn has_changed_since(&self, key: &Key, snapshot: Timestamp) -> bool {
        let latest = self.latest(key);
        base::effort::spend(
            latest
                .as_ref()
                .map_or(0, |it| it.row.as_ref().map_or(0, |row| row.len())),
        );
        latest.is_some_and(|it| self.is_later(&it, snapshot))
    }

    /// Whether a transaction committed `version` after `snapshot`.
    pub fn is_later(&self, version: &Version, snapshot: Timestamp) -> bool {
        let spills = self.spills.borrow();
        !spills.is_open(base::TxnId(version.committed))
            && spills.commit_of(version.committed) > snapshot
    }
}

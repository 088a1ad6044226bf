//! Checks that rows which a serializable transaction has read are the same at its commit timestamp.
//!
//! This is a read at that timestamp. So a writer that has yet to prepare will commit above it, and
//! one that has prepared is met here. No home is asked about that one: it counts as a change.

use std::ops::ControlFlow::{Break, Continue};
use std::rc::Rc;

use base::{Direction, Key, KeySpan, SlotRange, Timestamp};
use storage::{DiskError, Space, View};

use crate::leader::Leader;
use crate::locks::Lock;
use crate::protocol::{Caller, Refusal, Rows, Verify};
use crate::spill::Sight;
use crate::uncommitted::Uncommitted;
use crate::versions;

pub async fn verify(leader: Rc<Leader>, request: Verify) -> Result<Option<Vec<u8>>, Refusal> {
    let Verify {
        txn,
        snapshot,
        commit,
        rows,
    } = request;
    let at = |snapshot| Caller {
        txn,
        snapshot,
        progress: None,
    };
    leader.admit(at(commit)).await?;
    let judge = Judge {
        reader: at(commit),
        snapshot,
        sight: leader.sight(at(snapshot)),
    };
    let rest = match rows {
        Rows::Keys(keys) => judge.keys(&leader, keys).map(|()| None),
        Rows::Span(slots, span) => judge.page(&leader, slots, span).await,
    };
    // Below the horizon, a deletion may have left no trace.
    leader.check_horizon(snapshot)?;
    rest
}

struct Judge {
    /// At the commit timestamp.
    reader: Caller,
    snapshot: Timestamp,
    sight: Sight,
}

enum Finding {
    Unchanged,
    UnchangedBefore(Vec<u8>),
    Changed(Key),
}

impl Judge {
    fn keys(&self, leader: &Leader, keys: Vec<Key>) -> Result<(), Refusal> {
        let locks = leader.locks.borrow();
        let has_changed = |key: &Key| {
            let latest = leader.node.host.or_halt(leader.versions().latest(key));
            latest.is_some_and(|latest| self.is_new(latest.committed))
                || locks.get(key).is_some_and(|lock| self.is_changing(lock))
        };
        let changed = keys.into_iter().find(has_changed);
        changed.map_or(Ok(()), |key| Err(Refusal::Conflict(key)))
    }

    async fn page(
        self,
        leader: &Leader,
        slots: SlotRange,
        mut span: KeySpan,
    ) -> Result<Option<Vec<u8>>, Refusal> {
        if span.is_empty() {
            return Ok(None);
        }
        let cut = self.pass_locks(leader, slots, &span)?;
        if let Some(cut) = &cut {
            (span, _) = span.cut_before(cut, Direction::Ascending);
        }
        let (frozen, group) = (leader.node.store.freeze(), leader.group());
        let (held, most) = (leader.slots, leader.node.settings.page_rows.max(1));
        let oldest_spiller = leader.spills.borrow().open().next();
        let walk = move || {
            let is_read = |key: &[u8]| {
                Key::slot_in(key).is_some_and(|it| held.contains(it) && slots.contains(it))
            };
            self.pass_versions((&*frozen, group), &span, most, is_read)
        };
        let finding = leader.node.host.offload(walk).await;
        if oldest_spiller.is_some_and(|txn| leader.may_have_sifted(txn)) {
            return Err(Refusal::AskAgain);
        }
        match leader.node.host.or_halt(finding) {
            Finding::Unchanged => Ok(cut),
            Finding::UnchangedBefore(key) => Ok(Some(key)),
            Finding::Changed(key) => Err(Refusal::Conflict(key)),
        }
    }

    /// Returns where the page must end, if there are many locks.
    fn pass_locks(
        &self,
        leader: &Leader,
        slots: SlotRange,
        span: &KeySpan,
    ) -> Result<Option<Vec<u8>>, Refusal> {
        let locks = leader.locks.borrow();
        let mut within = locks.within(span);
        let mut passed = within.by_ref().take(leader.node.settings.page_locks);
        match passed.find(|(key, lock)| slots.contains(key.slot()) && self.is_changing(lock)) {
            Some((key, _)) => Err(Refusal::Conflict(key.clone())),
            None => Ok(within.next().map(|(key, _)| key.as_bytes().to_vec())),
        }
    }

    fn pass_versions(
        &self,
        (store, group): (&dyn View, base::GroupId),
        span: &KeySpan,
        mut most: usize,
        is_read: impl Fn(&[u8]) -> bool,
    ) -> Result<Finding, DiskError> {
        let mut finding = Ok(Finding::Unchanged);
        store.scan(
            group,
            Space::Latest,
            &span.start,
            Some(&span.end),
            &mut |key, stored| {
                finding = match versions::split(stored) {
                    Ok(_) if most == 0 => Ok(Finding::UnchangedBefore(key.to_vec())),
                    Ok((stamp, _)) if self.is_new(stamp) && is_read(key) => {
                        versions::key(key).map(Finding::Changed)
                    }
                    Ok(_) => {
                        most -= 1;
                        return Continue(());
                    }
                    Err(error) => Err(error),
                };
                Break(())
            },
        )?;
        finding
    }

    /// Another's open spill counts too, since it may hide a version that is new.
    fn is_new(&self, stamp: Timestamp) -> bool {
        !self.sight.shows(stamp) && stamp != self.reader.txn.start()
    }

    fn is_changing(&self, lock: &Lock) -> bool {
        let Some(Uncommitted::Others {
            committed,
            prepared,
        }) = lock.as_seen_by(self.reader)
        else {
            return false;
        };
        committed.iter().any(|(at, _)| *at > self.snapshot)
            || !prepared.is_empty() && !base::planted!("verify-past-a-prepared-row")
    }
}

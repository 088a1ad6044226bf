//! Lists a leader's locks and waits, for `pg_locks` and its kin.

use std::collections::BTreeSet;

use base::{Key, KeySpan, TableId};
use protocol::Mode;
use stats::locks::{Held, Holding, Wait, Wanted};

use super::Leader;
use super::sweeper::SWEEP_EVERY;
use crate::locks::participant::Participant;
use crate::locks::{Deferrals, MAX_BLOCKERS};

/// The most waits, and the most locks, that one shard lists.
const MAX_LISTED: usize = 20_000;

impl Leader {
    pub fn list_waits(&self) -> Vec<Wait> {
        let (locks, mut deferrals) = (self.locks.borrow(), Deferrals::default());
        let waits = locks.participants().filter_map(|waiter| {
            let (key, mode) = waiter.waiting.wanted()?;
            let mut blockers =
                BTreeSet::from_iter(self.holders_against(waiter, waiter, MAX_BLOCKERS));
            blockers.extend(deferrals.of(&locks, waiter));
            blockers.extend(waiter.waiting.behind().map(|(keeper, ..)| keeper));
            Some(Wait {
                waiters: [&[waiter.txn], &*waiter.companions().unwrap_or_default()].concat(),
                blockers: blockers.into_iter().collect(),
                lock: Some(Wanted {
                    shard: self.shard,
                    key,
                    is_shared: mode <= Mode::Share,
                    waited: SWEEP_EVERY * waiter.waiting.sweeps(),
                }),
            })
        });
        waits.take(MAX_LISTED).collect()
    }

    pub fn list_locks(&self) -> Vec<Held> {
        let locks = self.locks.borrow();
        let held = locks.participants().flat_map(|participant| {
            let holder = participant.txn;
            (self.holdings_of(participant).into_iter()).map(move |what| Held { holder, what })
        });
        held.take(MAX_LISTED).collect()
    }

    fn holdings_of(&self, participant: &Participant) -> BTreeSet<Holding> {
        let (locks, txn, holdings) = (self.locks.borrow(), participant.txn, &participant.holdings);
        let of_key = |key: &Key, of_rows: fn(TableId) -> Holding| match key.table() {
            TableId::ADVISORY_LOCKS | TableId::DEFINITIONS => {
                let held = locks.held(txn, key);
                let is_shared = held.row_lock.max(held.write) <= Some(Mode::Share);
                Holding::Key {
                    key: key.clone(),
                    is_shared,
                }
            }
            table => of_rows(table),
        };
        let table_of =
            |span: &KeySpan| Some(TableId(u64::from_be_bytes(*span.start.first_chunk()?)));
        let mut all = BTreeSet::new();
        all.extend(holdings.keys().iter().map(|it| of_key(it, Holding::Writes)));
        all.extend(
            holdings
                .additions()
                .iter()
                .map(|it| Holding::Writes(it.key.table())),
        );
        all.extend(
            holdings
                .row_locked()
                .keys()
                .iter()
                .map(|it| of_key(it, Holding::RowLocks)),
        );
        all.extend(
            locks
                .range_locked_by(txn)
                .filter_map(table_of)
                .map(Holding::RowLocks),
        );
        all.extend(
            self.spills
                .borrow()
                .spans_of(txn)
                .iter()
                .filter_map(table_of)
                .map(Holding::Writes),
        );
        all
    }
}

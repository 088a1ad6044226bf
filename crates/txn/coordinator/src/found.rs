//! Locks and changes the rows that a statement has found or named.

use std::time::Duration;

use base::{Instant, Key};
use futures_util::future::try_join_all;
use protocol::{
    Allot, Availability, Change, IfHeld, Mode, Search, TestLocks, ToShard, WriteBasis, Written,
};
use types::{Value, key};
use xxhash_rust::xxh3::xxh3_64;

use crate::scatter::{across_splits, in_order, scatter};
use crate::statement::Asked;
use crate::transaction::parts::Terms;
use crate::{Isolation, Reader, Transaction, TxnError};

/// A search can do without an allotment, so a shard that is away is not waited for.
const ALLOT_TIMEOUT: Duration = Duration::from_millis(100);

/// How a statement came by the rows of some changes.
#[derive(Clone, Copy)]
pub struct Found<'a> {
    /// A cursor at READ COMMITTED keeps an older snapshot than its transaction has by now.
    pub by: &'a Reader,
    /// At READ COMMITTED: [`WriteBasis::Snapshot`] if a stale row is a conflict, or else
    /// [`WriteBasis::Newest`].
    pub write_basis: WriteBasis,
    pub search: Option<&'a Search>,
}

impl Transaction {
    /// Makes the changes at all their shards at once.
    pub async fn write_found(
        &mut self,
        found: Found<'_>,
        changes: Vec<(Key, Change)>,
    ) -> Result<Vec<Written>, TxnError> {
        let (written, stale) = self
            .write_past_stale(found, Terms::default(), changes)
            .await?;
        stale.map_or(Ok(written), |key| Err(TxnError::Conflict(key)))
    }

    /// Also returns the key of a stale row, unless that was to be skipped if it was held.
    pub(crate) async fn write_past_stale(
        &mut self,
        found: Found<'_>,
        terms: Terms,
        changes: Vec<(Key, Change)>,
    ) -> Result<(Vec<Written>, Option<Key>), TxnError> {
        if self.isolation != Isolation::ReadCommitted {
            let written = self.write_as_of(found.by.snapshot(), terms, changes);
            return Ok((written.await?, None));
        }
        let minds_stale_rows = found.write_basis == WriteBasis::Snapshot;
        let terms = Terms {
            minds_stale_rows,
            search: (found.search.filter(|_| minds_stale_rows)).map(|it| it.clone().into()),
            ..terms
        };
        let unskippable = |(key, change): &(Key, Change)| {
            let skips = matches!(change, Change::Lock(it) if it.if_held == IfHeld::Skip);
            (!skips).then(|| key.clone())
        };
        let keys = Vec::from_iter(changes.iter().filter(|_| minds_stale_rows).map(unskippable));
        let mut written = self
            .write_as_of(found.by.snapshot(), terms, changes)
            .await?;
        let mut stale = None;
        for (key, answer) in keys.into_iter().zip(&mut written) {
            if matches!(answer, Written::Outdated | Written::Departed) {
                *answer = Written::Skipped;
                stale = stale.or(key);
            }
        }
        Ok((written, stale))
    }

    /// What its statement, if it has one, must remember of `changes`.
    pub(crate) fn asked(&self, changes: &[(Key, Change)]) -> Vec<Option<Asked>> {
        match self.statement.strong_count() {
            0 => Vec::new(),
            _ => changes.iter().map(Asked::of).collect(),
        }
    }

    /// The places of `count` of some `free` rows of one table, such that all others before them have
    /// been allotted to rivals since `began`. `None` if there are too few, or it cannot be told.
    pub async fn allot(&self, free: &[Key], count: usize, began: Instant) -> Option<Vec<usize>> {
        let (shared, table) = (&self.shared, free.first()?.table());
        let began = self.statement().map_or(began, |it| it.run_began());
        let request = Allot {
            txn: self.id,
            rows: free.iter().map(|key| xxh3_64(key.as_bytes())).collect(),
            count,
            running_for: shared.host.now() - began,
        };
        let slot = key::encode(table, &[Value::Integer(table.0 as i64)]).slot();
        let reader = self.reader();
        let _trip = reader.meter.leave_for([shared.router.route(slot).shard]);
        let answer = shared
            .host
            .timeout(ALLOT_TIMEOUT, shared.router.call_at(slot, request));
        answer.await.ok()?.ok()?
    }

    /// Says which of `keys` a lock in `mode` would skip just now. It locks none.
    pub fn test_locks(
        &self,
        found: Found<'_>,
        mode: Mode,
        keys: Vec<Key>,
    ) -> impl Future<Output = Result<Vec<Availability>, TxnError>> + use<> {
        let minds_stale_rows =
            self.isolation == Isolation::ReadCommitted && found.write_basis == WriteBasis::Snapshot;
        let search = found.search.filter(|_| minds_stale_rows).cloned();
        let (reader, seniority) = (found.by.clone(), self.seniority);
        async move {
            let router = &reader.shared.router;
            let tested = across_splits(async || {
                let (shares, order) = scatter(router, keys.clone(), Key::slot);
                let _trip = reader
                    .meter
                    .leave_for(shares.iter().map(|(route, _)| route.shard));
                let tests = shares.into_iter().map(|(route, keys)| {
                    let verb = TestLocks {
                        caller: reader.caller(route.slots, crate::OwnWrites::Ignored),
                        seniority,
                        mode,
                        search: search.clone(),
                        keys,
                    };
                    async move { router.call(&ToShard { route, verb }).await }
                });
                Ok(in_order(try_join_all(tests).await?, &order))
            });
            Ok(tested.await?)
        }
    }
}

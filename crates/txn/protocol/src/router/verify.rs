//! Has all of a transaction's reads checked, each where its rows are.

use std::collections::BTreeMap;

use base::{Key, KeySpan, SlotRange, Timestamp, TxnId};
use futures_util::future::try_join_all;

use super::Router;
use crate::{Reads, Refusal, Route, Rows, ToShard, Verify};

/// The most keys in one request, so that a leader is not held up by it.
const MAX_KEYS: usize = 256;

impl Router {
    /// Fails with a conflict unless `reads` would give the same at `commit`.
    pub async fn verify(
        &self,
        txn: TxnId,
        reads: &Reads,
        commit: Timestamp,
    ) -> Result<(), Refusal> {
        let snapshot = reads.snapshot;
        loop {
            let checks = self.share(reads).map(|(route, rows)| {
                let verb = Verify {
                    txn,
                    snapshot,
                    commit,
                    rows,
                    columns: reads.columns,
                };
                self.verify_pages(ToShard { route, verb })
            });
            match try_join_all(checks).await {
                Err(Refusal::SplitOff(_)) => {}
                verdict => return verdict.map(drop),
            }
        }
    }

    /// Divides `reads` into requests, by the routes that are known now.
    pub fn share(&self, reads: &Reads) -> impl Iterator<Item = (Route, Rows)> {
        (self.share_keys(&reads.keys)).chain(self.share_spans(&reads.spans))
    }

    fn share_keys(&self, keys: &[Key]) -> impl Iterator<Item = (Route, Rows)> {
        let mut by_shard = BTreeMap::new();
        for key in keys {
            let route = self.route(key.slot());
            let (_, share) = by_shard.entry(route.shard).or_insert((route, Vec::new()));
            share.push(key.clone());
        }
        by_shard.into_values().flat_map(|(route, keys)| {
            Vec::from_iter(
                keys.chunks(MAX_KEYS)
                    .map(|keys| (route, Rows::Keys(keys.to_vec()))),
            )
        })
    }

    fn share_spans(&self, spans: &[(SlotRange, KeySpan)]) -> impl Iterator<Item = (Route, Rows)> {
        spans.iter().flat_map(|(slots, span)| {
            self.routes(*slots)
                .map(|route| (route, Rows::Span(*slots, span.clone())))
        })
    }

    async fn verify_pages(&self, mut request: ToShard<Verify>) -> Result<(), Refusal> {
        while let Some(rest) = self.call(&request).await?
            && let Rows::Span(_, span) = &mut request.verb.rows
        {
            span.start = rest;
        }
        Ok(())
    }
}

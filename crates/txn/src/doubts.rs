//! Settles prepared rows by asking their writers' arbiters, many writers to a message.

use std::collections::{BTreeMap, BTreeSet};

use base::{HashSet, Timestamp, TxnId};
use bytes::Bytes;
use futures_util::future::{try_join, try_join_all};
use shard::protocol::{Arbiter, Ask, Doubt};
use shard::{Router, question_witnesses};

use crate::TxnError;

/// Which writers one snapshot sees. The rest it never will.
pub struct Verdicts {
    visible: HashSet<TxnId>,
}

impl Verdicts {
    pub async fn ask(
        router: &Router,
        snapshot: Timestamp,
        doubts: impl Iterator<Item = &Doubt>,
    ) -> Result<Self, TxnError> {
        let (mut by_home, mut dated) = (BTreeMap::<_, BTreeSet<_>>::new(), Vec::new());
        for edit in doubts.flat_map(|doubt| &doubt.edits) {
            match &edit.arbiter {
                Arbiter::Home(home) => {
                    let home = router.shard_for(*home);
                    by_home.entry(home).or_default().insert(edit.writer);
                }
                Arbiter::Witnesses(keys) => dated.push((edit.writer, keys)),
            }
        }
        let questions = by_home.iter().map(|(home, writers)| {
            let writers = writers.iter().copied().collect();
            router.call(*home, Ask { snapshot, writers })
        });
        let witnesses = (dated.iter()).flat_map(|(txn, keys)| keys.iter().map(|key| (*txn, key)));
        let (answers, denied) = try_join(
            try_join_all(questions),
            question_witnesses(router, witnesses),
        )
        .await?;
        let verdicts = by_home
            .values()
            .flatten()
            .zip(answers.into_iter().flatten());
        let visible = verdicts.filter_map(|(writer, is_visible)| is_visible.then_some(*writer));
        // A shard shows a reader only those dated writers that are below its snapshot.
        let agreed = (dated.iter().map(|(txn, _)| *txn)).filter(|txn| !denied.contains(txn));
        Ok(Self {
            visible: visible.chain(agreed).collect(),
        })
    }

    pub fn settle(&self, doubt: Doubt) -> Result<Option<Bytes>, TxnError> {
        Ok(doubt.settle(|writer| self.visible.contains(&writer))?)
    }
}

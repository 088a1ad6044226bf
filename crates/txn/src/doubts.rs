//! Settles prepared rows by asking their writers' homes, many writers to a message.

use std::collections::{BTreeMap, BTreeSet};

use base::{HashSet, Timestamp, TxnId};
use bytes::Bytes;
use futures_util::future::try_join_all;
use shard::Router;
use shard::protocol::{Ask, Doubt};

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
        let mut by_home = BTreeMap::<_, BTreeSet<_>>::new();
        for edit in doubts.flat_map(|doubt| &doubt.edits) {
            let home = router.shard_for(edit.home);
            by_home.entry(home).or_default().insert(edit.writer);
        }
        let questions = by_home.iter().map(|(home, writers)| {
            let writers = writers.iter().copied().collect();
            router.call(*home, Ask { snapshot, writers })
        });
        let answers = try_join_all(questions).await?.into_iter().flatten();
        let verdicts = by_home.values().flatten().zip(answers);
        let visible = verdicts.filter_map(|(writer, is_visible)| is_visible.then_some(*writer));
        Ok(Self {
            visible: visible.collect(),
        })
    }

    pub fn settle(&self, doubt: Doubt) -> Result<Option<Bytes>, TxnError> {
        Ok(doubt.settle(|writer| self.visible.contains(&writer))?)
    }
}

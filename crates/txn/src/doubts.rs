//! Settles prepared rows by asking their writers' homes, many writers to a message.

use std::collections::BTreeMap;

use base::{HashSet, Slot, Timestamp, TxnId};
use bytes::Bytes;
use futures_util::future::try_join_all;
use shard::Router;
use shard::protocol::{Ask, Doubt, Refusal, ToShard};

use crate::deal::{across_splits, deal, in_order};
use crate::{Interruption, TxnError};

/// Only a deposed leader shows the same forgotten writer twice.
const MAX_REREADS: usize = 3;

/// Repeats a read if a home has forgotten a writer that it met. That says nothing of how the writer
/// ended, only that its rows have been finished since.
pub async fn rereading<T, Read>(read: impl Fn() -> Read) -> Result<T, TxnError>
where
    Read: Future<Output = Result<T, TxnError>>,
{
    let mut rereads = 0;
    loop {
        match read().await {
            Err(TxnError::Interrupted(Interruption::Forgotten)) if rereads < MAX_REREADS => {
                rereads += 1;
            }
            outcome => return outcome,
        }
    }
}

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
        let edits = doubts.flat_map(|doubt| &doubt.edits);
        let writers: BTreeMap<_, _> = edits.map(|edit| (edit.writer, edit.home)).collect();
        Ok(across_splits(|| Self::ask_homes(router, snapshot, &writers)).await?)
    }

    async fn ask_homes(
        router: &Router,
        snapshot: Timestamp,
        writers: &BTreeMap<TxnId, Slot>,
    ) -> Result<Self, Refusal> {
        let (shares, order) = deal(router, writers.keys().copied(), |writer| writers[writer]);
        let questions = shares.into_iter().map(|(route, writers)| async move {
            let verb = Ask { snapshot, writers };
            router.call(&ToShard { route, verb }).await
        });
        let answers = in_order(try_join_all(questions).await?, &order);
        let verdicts = writers.keys().zip(answers);
        let visible = verdicts.filter_map(|(writer, is_visible)| is_visible.then_some(*writer));
        Ok(Self {
            visible: visible.collect(),
        })
    }

    pub fn settle(&self, doubt: Doubt) -> Result<Option<Bytes>, TxnError> {
        Ok(doubt.settle(|writer| self.visible.contains(&writer))?)
    }
}

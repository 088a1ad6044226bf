//! Settles prepared rows by asking their writers' homes, many writers to a message.

use std::collections::BTreeMap;

use base::{HashMap, Slot, Timestamp, TxnId};
use bytes::Bytes;
use futures_util::future::try_join_all;
use protocol::Router;
use protocol::{Ask, Doubt, Refusal, ToShard};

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

/// Whether one snapshot sees each of some writers. A home's answer holds for that snapshot for ever.
#[derive(Default)]
pub struct Verdicts {
    is_visible: HashMap<TxnId, bool>,
}

impl Verdicts {
    /// The verdicts on just the writers of `doubts`. Homes are asked for those not among these.
    pub async fn on(
        &self,
        doubts: impl Iterator<Item = &Doubt>,
        router: &Router,
        snapshot: Timestamp,
    ) -> Result<Self, TxnError> {
        let (mut is_visible, mut unknown) = (HashMap::default(), BTreeMap::new());
        for edit in doubts.flat_map(|doubt| &doubt.edits) {
            if let Some(verdict) = self.is_visible.get(&edit.writer) {
                is_visible.insert(edit.writer, *verdict);
            } else {
                unknown.insert(edit.writer, edit.home);
            }
        }
        let answers = across_splits(|| ask_homes(router, snapshot, &unknown)).await?;
        is_visible.extend(unknown.into_keys().zip(answers));
        Ok(Self { is_visible })
    }

    pub fn settle(&self, doubt: Doubt) -> Result<Option<Bytes>, TxnError> {
        Ok(doubt.settle(|writer| self.is_visible[&writer])?)
    }
}

async fn ask_homes(
    router: &Router,
    snapshot: Timestamp,
    writers: &BTreeMap<TxnId, Slot>,
) -> Result<Vec<bool>, Refusal> {
    let (shares, order) = deal(router, writers.keys().copied(), |writer| writers[writer]);
    let questions = shares.into_iter().map(|(route, writers)| async move {
        let verb = Ask { snapshot, writers };
        router.call(&ToShard { route, verb }).await
    });
    Ok(in_order(try_join_all(questions).await?, &order))
}

//! Finds out how dated transactions end, by questioning their shards, many questions to a message.

use std::collections::{BTreeMap, BTreeSet};

use base::{HashSet, Key, TxnId};
use futures_util::future::try_join_all;

use crate::Router;
use crate::protocol::{Question, Refusal};

/// The transactions that some witness denies, and that are therefore aborted.
pub async fn question_witnesses(
    router: &Router,
    witnesses: impl Iterator<Item = (TxnId, &Key)>,
) -> Result<HashSet<TxnId>, Refusal> {
    let mut by_shard = BTreeMap::<_, BTreeSet<_>>::new();
    for (txn, key) in witnesses {
        let shard = router.shard_for(key.slot());
        by_shard.entry(shard).or_default().insert((txn, key));
    }
    let questions = by_shard.iter().map(|(shard, writers)| {
        let writers = writers
            .iter()
            .map(|(txn, key)| (*txn, (*key).clone()))
            .collect();
        router.call(*shard, Question { writers })
    });
    let answers = try_join_all(questions).await?.into_iter().flatten();
    let answers = by_shard.values().flatten().zip(answers);
    let denied = answers.filter_map(|((txn, _), was_prepared)| (!was_prepared).then_some(*txn));
    Ok(denied.collect())
}

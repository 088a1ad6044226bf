//! Scatters a statement's items to the shards that hold them, and gathers what comes back.
//!
//! A shard may turn out to have split. Every request can be repeated, so the remedy is always the
//! same: scatter again, by the routes that the refusal has taught, and ask everyone again.

use std::collections::BTreeMap;

use base::{Slot, SlotRange};
use futures_util::future::try_join_all;
use protocol::Router;
use protocol::{Refusal, Route, ToShard, Verb};

/// A share for each route, and which share each item went to.
pub fn scatter<T>(
    router: &Router,
    items: impl IntoIterator<Item = T>,
    slot: impl Fn(&T) -> Slot,
) -> (Vec<(Route, Vec<T>)>, Vec<usize>) {
    let (mut shares, mut places) = (Vec::new(), BTreeMap::new());
    let order = items.into_iter().map(|item| {
        let route = router.route(slot(&item));
        let place = *places.entry(route.shard).or_insert_with(|| {
            shares.push((route, Vec::new()));
            shares.len() - 1
        });
        shares[place].1.push(item);
        place
    });
    let order = order.collect();
    (shares, order)
}

/// Undoes [`scatter`], for the shares or for the shards' answers to them.
pub fn in_order<T>(shares: impl IntoIterator<Item = Vec<T>>, order: &[usize]) -> Vec<T> {
    let mut shares: Vec<_> = shares.into_iter().map(Vec::into_iter).collect();
    let next = |share: &usize| shares[*share].next().expect("a shard answers every item");
    order.iter().map(next).collect()
}

/// Runs `attempt` again for as long as it finds that a shard has split.
pub async fn across_splits<T, Attempt>(mut attempt: impl FnMut() -> Attempt) -> Result<T, Refusal>
where
    Attempt: Future<Output = Result<T, Refusal>>,
{
    loop {
        match attempt().await {
            Err(Refusal::SplitOff(_)) => {
                base::rare!("txn: requests are dealt again after a split");
            }
            outcome => return outcome,
        }
    }
}

/// Puts the same request to every shard that holds any of `slots`. Each answer comes with those of
/// `slots` that its shard holds. It may hold more, since a forced recovery can undo a split.
pub async fn tell_all<V: Verb + Clone>(
    router: &Router,
    slots: SlotRange,
    verb: V,
) -> Result<Vec<(SlotRange, V::Answer)>, Refusal> {
    let tell = |route: Route| {
        let verb = verb.clone();
        let held = SlotRange {
            first: route.slots.first.max(slots.first),
            last: route.slots.last.min(slots.last),
        };
        async move { Ok((held, router.call(&ToShard { route, verb }).await?)) }
    };
    let route = router.route(slots.first);
    if slots.last <= route.slots.last {
        match tell(route).await {
            Err(Refusal::SplitOff(_)) => {}
            answer => return answer.map(|answer| vec![answer]),
        }
    }
    // Boxed, since only a split leads here.
    Box::pin(across_splits(|| {
        try_join_all(router.routes(slots).map(tell))
    }))
    .await
}

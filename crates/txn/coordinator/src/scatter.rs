//! Scatters a statement's items to the shards that hold them, and gathers what comes back.
//!
//! A shard may turn out to have split. Every request can be repeated, so the remedy is always the
//! same: scatter again, by the routes that the refusal has taught, and ask everyone again.

use std::collections::BTreeMap;

use base::{Slot, SlotRange};
use futures_util::future::try_join_all;
use protocol::{Refusal, Route, Router, ToShard, Verb};
use smallvec::SmallVec;

/// One for each shard that a request goes to. Most go to one, and then this allocates nothing.
pub type Shares<T> = SmallVec<[T; 1]>;

/// Which share each item went to. It is empty if all went to the same.
pub struct Order(Vec<usize>);

/// A share for each route, and how to undo that.
pub fn scatter<T>(
    router: &Router,
    items: Vec<T>,
    slot: impl Fn(&T) -> Slot,
) -> (Shares<(Route, Vec<T>)>, Order) {
    if let Some(route) = items.first().map(|it| router.route(slot(it)))
        && items.iter().all(|it| route.slots.contains(slot(it)))
    {
        return (Shares::from_buf([(route, items)]), Order(Vec::new()));
    }
    let (mut shares, mut places) = (Shares::new(), BTreeMap::new());
    let order = items.into_iter().map(|item| {
        let route = router.route(slot(&item));
        let place = *places.entry(route.shard).or_insert_with(|| {
            shares.push((route, Vec::new()));
            shares.len() - 1
        });
        shares[place].1.push(item);
        place
    });
    let order = Order(order.collect());
    (shares, order)
}

/// Undoes [`scatter`], for the shares or for the shards' answers to them.
pub fn in_order<T>(shares: impl IntoIterator<Item = Vec<T>>, Order(order): &Order) -> Vec<T> {
    let mut shares = shares.into_iter();
    if order.is_empty() {
        return shares.next().unwrap_or_default();
    }
    let mut shares: Vec<_> = shares.map(Vec::into_iter).collect();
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

/// How many items of these sizes go in one request: up to the first that fills it.
pub(crate) fn piece_length(sizes: impl Iterator<Item = usize>, piece_bytes: usize) -> usize {
    let (mut length, mut bytes) = (0, 0);
    for size in sizes {
        if bytes >= piece_bytes {
            base::rare!("txn: a request is cut into pieces");
            break;
        }
        (length, bytes) = (length + 1, bytes + size);
    }
    length
}

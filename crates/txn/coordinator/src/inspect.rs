//! Asks every shard about its locks or its sizes, for the statistics.

use std::collections::BTreeMap;
use std::time::Duration;

use base::SlotRange;
use futures_util::future::join_all;
use protocol::deadlock::ListWaits;
use protocol::{Route, ToShard};
use stats::locks::{Inspect, Inspection, Wait};

use crate::Coordinator;

/// A shard that takes longer is left out, and named. Whoever asks may be looking into its outage.
const TIMEOUT: Duration = Duration::from_secs(2);
const DETECTOR_TIMEOUT: Duration = Duration::from_millis(300);

impl Coordinator {
    pub async fn inspect(&self, question: Inspect) -> Inspection {
        let mut all = self.inspect_some(question, usize::MAX).await;
        if matches!(question, Inspect::Waits | Inspect::Locks) {
            all.waits.extend(self.waits_at_coordinators().await);
        }
        all
    }

    /// Asks no more than `most` shards, evenly spread.
    pub async fn inspect_some(&self, verb: Inspect, most: usize) -> Inspection {
        let (host, router) = (&self.0.host, &self.0.router);
        let ask = async |route: Route| match host
            .timeout(TIMEOUT, router.call(&ToShard { route, verb }))
            .await
        {
            Ok(Ok(found)) => found,
            _ => Inspection {
                silent: vec![route.shard],
                ..Inspection::default()
            },
        };
        let routes = Vec::from_iter(router.routes(SlotRange::ALL));
        let chosen = routes.iter().copied().step_by(routes.len().div_ceil(most));
        let mut all = Inspection::default();
        for found in join_all(chosen.map(ask)).await {
            all.add(found);
        }
        all
    }

    async fn waits_at_coordinators(&self) -> impl Iterator<Item = Wait> {
        let calls =
            (self.0.oracle.links().into_iter()).map(|it| it.call(&ListWaits, DETECTOR_TIMEOUT));
        let waits = join_all(calls).await.into_iter().flatten().flatten();
        let by_waiter = BTreeMap::from_iter(waits.map(|it| (it.waiter, it)));
        by_waiter.into_values().map(|it| Wait {
            waiters: [&[it.waiter], &*it.companions].concat(),
            blockers: it.holders,
            lock: None,
        })
    }
}

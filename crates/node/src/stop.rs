//! Stopping a node so that nobody notices. None of it is needed for safety: a node may also be
//! killed at any time.

use std::time::Duration;

use base::{Host, Timestamp};
use futures_util::future::join_all;
use multiraft::Replicas;
use pgwire::Service;
use placement::{ClusterMap, ShardInfo};
use rpc::Links;
use shard::AskToResolve;
use tokio::sync::oneshot;

use crate::cores::Cores;

/// How long a node looks for others to take over what it leads.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long it then stays to say where the lead has gone. In that time it hears from every
/// coordinator that has locks there.
const FORWARDING: Duration = protocol::KEEP_ALIVE_EVERY.saturating_mul(2);
/// How long a coordinator lets open transactions run on.
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long it gives clients, and shards, to be told the last news.
const LAST_WORDS: Duration = Duration::from_millis(100);

/// How long a node waits for an oracle to say the time. They may all have stopped before it.
const TIMESTAMP_TIMEOUT: Duration = Duration::from_secs(2);
const RESOLVED_POLL: Duration = Duration::from_millis(100);

/// Waits until the shards that `count` have resolved every commit so far. If their folders are ever put back
/// beside newer oracles, `recover` keeps only what is resolved. That takes an oracle and a majority of the
/// shard, so whichever of those stops first must see to it.
pub(crate) async fn resolve_last_commits(
    (host, links): (&Host, &Links),
    map: &ClusterMap,
    counts: impl Fn(&ShardInfo) -> bool,
) {
    if base::planted!("stop-with-commits-unresolved") {
        return;
    }
    let oracle = oracle::Client::new(host, links, map.oracles());
    let resolving = async {
        if let Ok(Ok(now)) = host.timeout(TIMESTAMP_TIMEOUT, oracle.now()).await {
            let shards = map.shards().iter().filter(|it| counts(it));
            join_all(shards.map(|it| resolve((host, links), map, it, now.timestamp))).await;
        }
    };
    let _either_way = host.timeout(HANDOVER_TIMEOUT, resolving).await;
}

/// Gives up if the shard has no majority.
async fn resolve(
    (host, links): (&Host, &Links),
    map: &ClusterMap,
    shard: &ShardInfo,
    through: Timestamp,
) {
    let request = AskToResolve {
        shard: shard.id,
        through,
    };
    let ask = |node| {
        links
            .to(&map.node(node).address)
            .call(&request, HANDOVER_TIMEOUT)
    };
    loop {
        let replies = Vec::from_iter(
            join_all(shard.holders().map(ask))
                .await
                .into_iter()
                .flatten(),
        );
        if replies.contains(&true) || replies.len() <= shard.replicas.len() / 2 {
            return;
        }
        host.sleep(RESOLVED_POLL).await;
    }
}

pub async fn hand_over(host: &Host, replicas: &Replicas) {
    let leaving = async {
        replicas.leave().await;
        host.sleep(FORWARDING).await;
        // It may have won an election that was under way.
        replicas.leave().await;
    };
    if host.timeout(HANDOVER_TIMEOUT, leaving).await.is_err() {
        tracing::warn!("stopping while it leads, since no other replica was fit to take over");
    }
}

pub(crate) async fn hand_over_all(cores: &Cores) {
    let each = cores.ask_all(|core| {
        let (host, replicas) = (core.host.clone(), core.replicas.clone());
        let (done, is_done) = oneshot::channel::<()>();
        core.host.spawn(async move {
            hand_over(&host, &replicas).await;
            drop(done);
        });
        is_done
    });
    join_all(each.await).await;
}

pub async fn dismiss_clients(host: &Host, service: &Service) {
    if host
        .timeout(TRANSACTION_TIMEOUT, service.drain())
        .await
        .is_err()
    {
        tracing::warn!("stopping with transactions still open");
        service.close();
    }
    host.sleep(LAST_WORDS).await;
}

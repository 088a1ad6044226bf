//! Stopping a node so that nobody notices. None of it is needed for safety: a node may also be
//! killed at any time.

use std::time::Duration;

use base::Host;
use futures_util::future::join_all;
use multiraft::Replicas;
use pgwire::Service;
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

//! Answers a data node's [inquiry](multiraft::Inquiry), when two replicas of one of its shards have restarted.
//!
//! They may have lost a prepare whose coordinator has yet to ask for a decision. The oracle has no record of
//! that, so the shard would go on without it, and the commit would then be torn. Its ticket is older than
//! this node's start. So the oracle is told to commit no more such tickets, and its record is read again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use base::Host;
use multiraft::Commons;
use oracle::{Recorded, Ticket};
use placement::Reporter;

use crate::positions::is_oracle_given_up;

const TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(crate) async fn answer_inquiry(
    host: Host,
    oracle: oracle::Client,
    reporter: Reporter,
    commons: Arc<Commons>,
) {
    let now = async || {
        Some(Ticket(
            host.timeout(TIMEOUT, oracle.now())
                .await
                .ok()?
                .ok()?
                .timestamp,
        ))
    };
    // Any later ticket would be as safe, but would abort transactions that have lost nothing.
    let started = now().await;
    let void = async || -> Option<Recorded> {
        let below = match started {
            Some(started) => started,
            None => now().await?,
        };
        (host
            .timeout(TIMEOUT, oracle.void_tickets(below))
            .await
            .ok()?)
        .ok()
    };
    commons.inquiry().opened().await;
    // The recovery of a lost oracle needs the shards first, and no transaction outlives it.
    while !is_oracle_given_up(&reporter) && !base::planted!("start-without-the-oracles-record") {
        if let Some(recorded) = void().await {
            return commons.inquiry().answer(recorded.shards);
        }
        host.sleep(RETRY_PAUSE).await;
    }
    commons.inquiry().answer(BTreeMap::new());
}

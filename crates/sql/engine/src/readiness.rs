//! Whether this coordinator could let a client in, and commit its transactions.

use std::time::Duration;

use futures_lite::future::zip;
use stats::locks::Inspect;

use crate::Engine;

/// Longer than a failover takes, so that a load balancer drops no coordinator over one.
const TIMEOUT: Duration = Duration::from_secs(2);
const MAX_SHARDS_ASKED: usize = 32;

impl Engine {
    /// A shard that is down is down for every coordinator. If that made them all unready, a load
    /// balancer would turn the loss of some rows into the loss of all. So half of the shards will do.
    pub async fn readiness(&self) -> Result<(), &'static str> {
        let (host, coordinator) = (self.host(), self.coordinator());
        if !matches!(host.timeout(TIMEOUT, coordinator.now()).await, Ok(Ok(_))) {
            return Err("the oracle gives it no timestamps");
        }
        let roles = host.timeout(TIMEOUT, self.executor().catalogs.for_login());
        let (shards, roles) = zip(
            coordinator.inspect_some(Inspect::Nothing, MAX_SHARDS_ASKED),
            roles,
        )
        .await;
        match roles {
            _ if shards.silent.len() > shards.answered.len() => Err("most shards do not answer it"),
            Ok(Ok(_)) => Ok(()),
            _ => Err("it cannot read the roles, and so can let nobody in"),
        }
    }
}

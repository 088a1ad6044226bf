//! Finalizes a rolling upgrade: marks every folder, and then has the map's leader raise the cluster version.

use std::time::Duration;

use base::ClusterVersion;
use futures_util::future::join_all;
use placement::messages::{MarkFormat, Upgrade};
use placement::{Role, Unavailable};

use super::Admin;

/// Marking a folder takes several syncs, on a disk that may be busy.
const MARK_TIMEOUT: Duration = Duration::from_secs(10);
const LEADER_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ATTEMPTS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finalized {
    Raised(ClusterVersion),
    /// No node supports a later version than this.
    Already(ClusterVersion),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpgradeError {
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    #[error("the cluster is not founded yet\nhint: run `ledgerline init`")]
    NotFounded,
    #[error("the cluster map has no leader\nhint: `ledgerline status` says what it waits for")]
    NoLeader,
    #[error(
        "the upgrade to cluster version {0} waits for {1}\n\
         hint: start each with the new release, or remove it with `ledgerline node remove`"
    )]
    Laggards(ClusterVersion, String),
    #[error(
        "some node failed while cluster version {0} was being finalized, and there may be no way back\n\
         hint: bring every node up with the new release, and run this again"
    )]
    Interrupted(ClusterVersion),
}

impl Admin {
    /// Changes nothing unless every node is up and supports the next version. It may be interrupted, and run again.
    pub async fn finalize(&self) -> Result<Finalized, UpgradeError> {
        let survey = self.survey_after_any_failover().await?;
        if !survey.is_conclusive() {
            return Err(UpgradeError::NoLeader);
        }
        let status = survey.status();
        let present = status
            .cluster_version
            .filter(|_| status.established)
            .ok_or(UpgradeError::NotFounded)?;
        let Some(next) = status.offered_version() else {
            return Ok(Finalized::Already(present));
        };
        if let Some(laggards) = status.laggards(next) {
            return Err(UpgradeError::Laggards(next, laggards));
        }
        let addresses = |role| {
            status
                .admitted()
                .filter(move |it| it.role == role)
                .map(|it| it.address.clone())
        };
        let oracles = Vec::from_iter(addresses(Role::Oracle));
        for _ in 0..MAX_ATTEMPTS {
            let keepers = addresses(Role::Oracle).chain(addresses(Role::Data));
            join_all(keepers.map(|it| self.links.to(&it).call(&MarkFormat(next), MARK_TIMEOUT)))
                .await;
            if self
                .ask_leader(&oracles, &Upgrade(next), LEADER_TIMEOUT)
                .await
                >= Some(next)
            {
                return Ok(Finalized::Raised(next));
            }
        }
        Err(UpgradeError::Interrupted(next))
    }
}

//! What an operator can ask of a cluster, from a process that is no part of it.

mod drain;
mod init;
mod objection;
mod spare;
mod split;

use std::time::Duration;

use base::{Address, Host, Instant};
use placement::messages::{AskReport, PATIENCE, Vouch};
use placement::{ClusterStatus, Report, Survey, Unavailable};
use rpc::Links;

pub use self::drain::{Drain, Progress};
pub use self::init::{InitError, InitOptions};
pub use self::objection::{Objection, Spread};
pub use self::spare::SpareError;
pub use self::split::{SplitError, SplitOrder};

/// How many times longer than a step took a command rests, before it asks the oracles again.
const REST_PER_STEP: u32 = 4;
const MAX_REST: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Admin {
    host: Host,
    links: Links,
    seeds: Vec<Address>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VouchError {
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    #[error("the cluster has no node named {0}")]
    NoSuchNode(String),
    #[error("{0} does not answer")]
    Unreachable(String),
    #[error("{0} has yet to start: {1}")]
    NotStarted(String, String),
    #[error("{0} has restarted meanwhile; check its disk again before you vouch for it")]
    Restarted(String),
    #[error("no replica on {0} is waiting to be shown that its disk is not old")]
    NotWaiting(String),
    #[error("cannot vouch for {0}: {1}")]
    Unfit(String, replica::VouchError),
}

impl Admin {
    /// Reaches the cluster through whichever of `oracles` answers. One is enough.
    pub fn new(host: &Host, oracles: &[Address]) -> Self {
        Self {
            host: host.clone(),
            links: Links::new(host),
            seeds: oracles.to_vec(),
        }
    }

    /// Works with no leader of the map, and before `init`.
    pub async fn status(&self) -> Result<ClusterStatus, Unavailable> {
        Ok(self.survey().await?.status())
    }

    /// What the node at `address` says of itself right now, if it answers.
    pub async fn report(&self, address: &Address) -> Option<Report> {
        self.links.to(address).call(&AskReport, PATIENCE).await.ok()
    }

    /// Gives the operator's word that the disk of the node `name` is not an old copy, and returns
    /// how many of its replicas that frees. The word holds only until the node restarts.
    ///
    /// If it is false, acknowledged transactions may be lost.
    pub async fn vouch(&self, name: &str) -> Result<usize, VouchError> {
        let nodes = self.status().await?.nodes;
        let node = nodes.iter().find(|node| node.name == name);
        let node = node.ok_or_else(|| VouchError::NoSuchNode(name.into()))?;

        let link = self.links.to(&node.address);
        let unreachable = || VouchError::Unreachable(name.into());
        let report = self.report(&node.address).await;
        let report = report.filter(|report| report.profile.name == name);
        let report = report.ok_or_else(unreachable)?;
        if let Some(reason) = report.starting {
            return Err(VouchError::NotStarted(name.into(), reason));
        }
        let reply = link.call(&Vouch { boot: report.boot }, PATIENCE).await;
        let outcomes = reply.map_err(|_| unreachable())?;
        let outcomes = outcomes.ok_or_else(|| VouchError::Restarted(name.into()))?;
        let freed = outcomes.iter().filter(|it| it.is_ok()).count();
        match outcomes.first() {
            None => Err(VouchError::NotWaiting(name.into())),
            Some(&Err(why)) if freed == 0 => Err(VouchError::Unfit(name.into(), why)),
            Some(_) => Ok(freed),
        }
    }

    /// Pauses after a step that `began`. A large cluster is slow to survey, and is asked less often.
    async fn rest(&self, began: Instant, least: Duration) {
        let rest = (self.host.now() - began) * REST_PER_STEP;
        self.host.sleep(rest.clamp(least, MAX_REST)).await;
    }

    async fn survey(&self) -> Result<Survey, Unavailable> {
        Survey::take(&self.links, &self.seeds).await
    }
}

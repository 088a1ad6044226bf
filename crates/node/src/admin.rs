//! What an operator can ask of a cluster, from a process that is no part of it.

mod access;
mod drain;
mod init;
mod objection;
mod recover;
mod regions;
mod spare;
mod split;
mod upgrade;
mod vouch;

use std::time::Duration;

use base::{Address, Host, Instant};
use futures_util::stream::{FuturesUnordered, StreamExt};
use placement::messages::{AskReport, Setback, TIMEOUT};
use placement::{ClusterStatus, Report, Survey, Unavailable};
use rpc::{CallError, Links, Request};

pub use self::access::{Access, AccessError};
pub use self::drain::{Drain, Progress};
pub use self::init::{InitError, InitOptions};
pub use self::objection::{Objection, Spread};
pub use self::recover::{Archive, LastCopy, Later, Loss, RecoverError, RecoveryPlan};
pub use self::regions::{RegionsError, check_names as check_region_names};
pub use self::spare::SpareError;
pub use self::split::{SplitError, SplitOrder};
pub use self::upgrade::{Finalized, UpgradeError};
pub use self::vouch::VouchError;

/// How many times longer than a step took a command rests, before it asks the oracles again.
const REST_PER_STEP: u32 = 4;
const MAX_REST: Duration = Duration::from_secs(1);
/// The pause before the oracles are asked again which of them leads.
const LEADER_PAUSE: Duration = Duration::from_millis(100);
/// How long the map or a shard may be without a leader: time enough for a failover.
const LEADER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Admin {
    host: Host,
    links: Links,
    seeds: Vec<Address>,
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

    /// The same, with the same connections, but it also tries these `oracles`.
    pub fn knowing(&self, oracles: Vec<Address>) -> Self {
        let mut seeds = [self.seeds.clone(), oracles].concat();
        seeds.sort();
        seeds.dedup();
        Self {
            seeds,
            ..self.clone()
        }
    }

    /// Waits until one of the oracles has let this process in, or none is going to, and says which.
    /// The port of one that is flooded takes longer over that than any request waits.
    pub async fn await_turn(&self) -> bool {
        let turn = async |oracle| self.links.to(oracle).await_turn(&self.host).await;
        let turns = FuturesUnordered::from_iter(self.seeds.iter().map(turn));
        turns.any(async |turn| turn.is_ok()).await
    }

    /// Works with no leader of the map, and before `init`.
    pub async fn status(&self) -> Result<ClusterStatus, Unavailable> {
        Ok(self.survey().await?.status())
    }

    /// What the node at `address` says of itself right now, if it answers.
    pub async fn report(&self, address: &Address) -> Option<Report> {
        self.links.to(address).call(&AskReport, TIMEOUT).await.ok()
    }

    /// Puts `order` to each of `oracles` until the map's leader answers, for at least `timeout`.
    /// It goes on for longer while one is silent, which may be the leader behind a flood.
    async fn ask_leader<T, R: Request<Reply = Result<T, Setback>>>(
        &self,
        oracles: &[Address],
        order: &R,
        timeout: Duration,
    ) -> Option<T> {
        let mut deadline = self.host.now() + timeout;
        let longest = self.host.now() + rpc::MAX_QUEUEING;
        loop {
            for oracle in oracles {
                match self.links.to(oracle).call(order, TIMEOUT).await {
                    Ok(Ok(answer)) => return Some(answer),
                    Err(CallError::Silent) => deadline = deadline.max(longest),
                    _ => {}
                }
            }
            if self.host.now() >= deadline {
                return None;
            }
            self.host.sleep(LEADER_PAUSE).await;
        }
    }

    /// Pauses after a step that `began`. A large cluster is slow to survey, and is asked less often.
    async fn rest(&self, began: Instant, least: Duration) {
        let rest = (self.host.now() - began) * REST_PER_STEP;
        self.host.sleep(rest.clamp(least, MAX_REST)).await;
    }

    /// Waits a while for a survey that [is conclusive](Survey::is_conclusive).
    async fn survey_after_any_failover(&self) -> Result<Survey, Unavailable> {
        let deadline = self.host.now() + LEADER_TIMEOUT;
        loop {
            let (began, survey) = (self.host.now(), self.survey().await?);
            if survey.is_conclusive() || self.host.now() >= deadline {
                return Ok(survey);
            }
            self.rest(began, LEADER_PAUSE).await;
        }
    }

    async fn survey(&self) -> Result<Survey, Unavailable> {
        Survey::take(&self.links, &self.seeds).await
    }
}

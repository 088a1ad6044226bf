//! Founds a cluster. Each step asks for something that may be done already, so a second `init`,
//! later or at the same moment, only helps the first along.

use std::collections::BTreeSet;
use std::iter::once;
use std::time::Duration;

use base::{Address, Instant};
use placement::messages::{LayOut, Setback, TIMEOUT};
use placement::{
    ClusterStatus, MAX_COPIES, MAX_SHARDS, NodeState, REPLICAS, Role, Survey, Unavailable,
};

use super::regions::{check_layout, check_names};
use super::{Admin, RegionsError};
use crate::bootstrap_record::Obstacle;
use crate::founding::{self, AskStance, Found};

/// The least pause before a step is tried again.
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub struct InitOptions {
    /// How many data nodes to wait for. By default, those that are already asking to join.
    pub data_nodes: Option<usize>,
    /// By default, one for each data node.
    pub shards: Option<usize>,
    /// How many replicas each shard has, for the life of the cluster.
    pub copies: usize,
    /// How long to wait in all.
    pub timeout: Duration,
}

impl Default for InitOptions {
    fn default() -> Self {
        Self {
            data_nodes: None,
            shards: None,
            copies: REPLICAS,
            timeout: Duration::from_secs(60),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InitError {
    #[error("a cluster needs at least {0} data nodes, one for each replica of a shard")]
    TooFewDataNodes(usize),
    #[error("a shard has {REPLICAS} or {MAX_COPIES} copies")]
    BadCopyCount,
    #[error("another init has already laid the cluster out, with {0} copies of each shard")]
    CopiedOtherwise(usize),
    #[error("a cluster has between 1 and {MAX_SHARDS} shards")]
    BadShardCount,
    #[error("the cluster is already founded, and nothing was changed")]
    AlreadyFounded,
    #[error("another init has already laid the cluster out, in {0} shards")]
    LaidOutOtherwise(usize),
    #[error(transparent)]
    Regions(#[from] RegionsError),
    #[error("gave up waiting: {0}; it is safe to run init again")]
    GaveUp(String),
}

/// Why a step did not succeed.
enum Hitch {
    NotYet(String),
    Fatal(InitError),
}

impl Hitch {
    fn not_yet(reason: impl ToString) -> Self {
        Self::NotYet(reason.to_string())
    }
}

impl From<Unavailable> for Hitch {
    fn from(unavailable: Unavailable) -> Self {
        Self::not_yet(unavailable)
    }
}

impl Admin {
    /// Founds the cluster, and returns once every Raft group has a leader.
    pub async fn init(&self, options: InitOptions) -> Result<ClusterStatus, InitError> {
        self.init_in(&[], options).await
    }

    /// The same, for a cluster that is stretched over `regions`, if there are any. It returns once the
    /// leaders are in the first.
    pub async fn init_in(
        &self,
        regions: &[String],
        options: InitOptions,
    ) -> Result<ClusterStatus, InitError> {
        check_names(regions)?;
        let InitOptions { shards, copies, .. } = options;
        if ![REPLICAS, MAX_COPIES].contains(&copies) {
            return Err(InitError::BadCopyCount);
        }
        let at_least = options.data_nodes.unwrap_or(copies);
        if at_least < copies {
            return Err(InitError::TooFewDataNodes(copies));
        }
        if shards.is_some_and(|shards| !(1..=MAX_SHARDS).contains(&shards)) {
            return Err(InitError::BadShardCount);
        }
        let deadline = self.host.now() + options.timeout;
        let (oracles, present) = self
            .persist(deadline, || self.muster(at_least, regions, copies))
            .await?;
        let data_nodes = options.data_nodes.unwrap_or(present);
        let request = LayOut {
            data_nodes,
            shards,
            copies,
        };
        let laid_out = self
            .persist(deadline, || self.found(&oracles, &request))
            .await?;
        if shards.is_some_and(|shards| shards != laid_out) {
            return Err(InitError::LaidOutOtherwise(laid_out));
        }
        let status = self.persist(deadline, || self.check_serving()).await?;
        match status.shards.iter().map(|it| it.group.replicas.len()).min() {
            // Any other count is that of a shard whose replicas are being moved.
            Some(found @ (REPLICAS | MAX_COPIES)) if found != copies => {
                Err(InitError::CopiedOtherwise(found))
            }
            _ if regions.is_empty() => Ok(status),
            _ => {
                self.prefer_regions(regions).await?;
                Ok(self
                    .await_leaders_in_region(regions, options.timeout)
                    .await?)
            }
        }
    }

    /// Checks that there is a cluster to found, changing nothing. Returns its oracles, and how
    /// many data nodes are asking to join.
    async fn muster(
        &self,
        at_least: usize,
        regions: &[String],
        copies: usize,
    ) -> Result<(Vec<Address>, usize), Hitch> {
        let survey = self.survey().await?;
        let stances = founding::ask(&self.links, survey.oracles.iter(), AskStance::ToKnow).await;
        let stances = stances.unwrap_or_default();
        let mut bootstrap_records = stances.iter().flat_map(|stance| &stance.bootstrap_record);
        let map = survey.map.as_ref();
        if bootstrap_records.any(|it| it.established) || survey.established {
            return Err(Hitch::Fatal(InitError::AlreadyFounded));
        }
        let is_silent = |oracle: &&Address| stances.iter().all(|it| it.profile.address != **oracle);
        if let Some(silent) = survey.oracles.iter().find(is_silent) {
            return Err(Hitch::not_yet(Obstacle::Silent(silent.clone())));
        }
        let present = count_data_nodes(&survey);
        if present < at_least && map.is_none_or(|map| map.shards().is_empty()) {
            let reason = format!("{present} of {at_least} data nodes are asking to join");
            return Err(Hitch::NotYet(reason));
        }
        if !regions.is_empty() {
            let oracles = stances.iter().map(|it| &it.profile);
            let data = survey.reports.keys().filter(|it| it.role == Role::Data);
            let nodes = Vec::from_iter(oracles.chain(data).cloned());
            check_layout(regions, &nodes, copies).map_err(|error| match error {
                RegionsError::TooFewDataNodes { .. } => Hitch::not_yet(error),
                error => Hitch::Fatal(error.into()),
            })?;
        }
        Ok((survey.oracles, present))
    }

    /// Has the bootstrap record written and the shards laid out, and returns their number.
    async fn found(&self, oracles: &[Address], request: &LayOut) -> Result<usize, Hitch> {
        self.links.to(&oracles[0]).send(&Found);
        for oracle in oracles {
            match self.links.to(oracle).call(request, TIMEOUT).await {
                Ok(Ok(shards)) => return Ok(shards),
                Ok(Err(setback @ Setback::TooFewDataNodes(_))) => {
                    return Err(Hitch::not_yet(setback));
                }
                _ => {}
            }
        }
        let ClusterStatus { nodes, map, .. } = self.status().await?;
        let mut oracles = nodes.into_iter().filter(|node| node.role == Role::Oracle);
        let reason = oracles.find_map(|it| Some(format!("{}: {}", it.name, it.waiting?)));
        let reason = reason.or(map.waiting);
        Err(Hitch::not_yet(
            reason
                .as_deref()
                .unwrap_or("the cluster map's leader does not answer"),
        ))
    }

    async fn check_serving(&self) -> Result<ClusterStatus, Hitch> {
        let status = self.status().await?;
        let shards = status.shards.iter().map(|shard| &shard.group);
        let mut groups = once(&status.map).chain(once(&status.oracle)).chain(shards);
        if let Some(reason) = groups.find_map(|group| group.waiting.as_ref()) {
            return Err(Hitch::not_yet(reason));
        }
        // Until each replica has heard from its peers, its group could not bear to lose one. And
        // whoever runs `init` expects to connect to a coordinator next.
        let mut members = status.nodes.iter().filter(|node| node.id.is_some());
        if !status.established || members.any(|node| node.state == NodeState::Waiting) {
            return Err(Hitch::not_yet("the nodes are starting"));
        }
        Ok(status)
    }

    /// Tries `step` until it succeeds, fails for good, or runs out of time.
    async fn persist<T, Step: Future<Output = Result<T, Hitch>>>(
        &self,
        deadline: Instant,
        step: impl Fn() -> Step,
    ) -> Result<T, InitError> {
        loop {
            let began = self.host.now();
            match step().await {
                Ok(done) => return Ok(done),
                Err(Hitch::Fatal(error)) => return Err(error),
                Err(Hitch::NotYet(reason)) if self.host.now() >= deadline => {
                    return Err(InitError::GaveUp(reason));
                }
                Err(Hitch::NotYet(_)) => self.rest(began, PAUSE).await,
            }
        }
    }
}

fn count_data_nodes(survey: &Survey) -> usize {
    let nodes = survey.reports.keys().filter(|node| node.role == Role::Data);
    let names: BTreeSet<_> = nodes.map(|node| &node.name).collect();
    names.len()
}

//! Lets an operator's command read and write rows itself, as a coordinator does.

use std::rc::Rc;

use base::{Generation, Host, KeySpan, Slot, TableId, Timestamp};
use coordinator::Coordinator;
use futures_util::future::join_all;
use placement::messages::{AskIncarnation, TIMEOUT};
use placement::{ClusterMap, Incarnation, Room, Survey, Unavailable};
use protocol::{Export, Router, ToShard};
use rpc::{CallError, Links};

use super::Admin;
use crate::oracle_membership::oracle_client;

#[derive(Clone)]
pub struct Access {
    pub host: Host,
    pub coordinator: Coordinator,
    /// About how much one copy of the rows took, when the cluster was reached.
    pub size_bytes: u64,
    placement: placement::Client,
    links: Links,
}

#[derive(Debug, thiserror::Error)]
pub enum AccessError {
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    #[error("the cluster is not founded yet\nhint: run `ledgerline init`")]
    NotFounded,
    #[error("the cluster map has no leader\nhint: `ledgerline status` says what it waits for")]
    NoLeader,
    #[error("only an operator's credentials allow this")]
    Forbidden,
}

impl Access {
    pub fn map(&self) -> Rc<ClusterMap> {
        self.placement.map()
    }

    /// How near the cluster's disks are to full. A command sends no heartbeats, whose answers would say.
    pub async fn room(&self) -> Result<Room, Unavailable> {
        let survey = Survey::take(&self.links, &self.map().oracles()).await?;
        Ok(survey.status().room)
    }

    /// The present names of labels and relations, and of those that only the `discarded` rows of the catalog define.
    /// `None` if the catalog cannot be read just now.
    pub async fn names(&self, discarded: &[(base::Key, bytes::Bytes)]) -> Option<engine::Names> {
        let txn = self.coordinator.begin().await.ok()?;
        engine::Names::read(&txn.reader(), discarded).await.ok()
    }

    /// What forced recoveries have decided, up to that of `generation` at least.
    pub async fn incarnation_since(
        &self,
        generation: Generation,
    ) -> Result<Incarnation, Unavailable> {
        let oracles = self.map().oracles();
        let ask = |it| self.links.to(it).call(&AskIncarnation, TIMEOUT);
        let mut answers = join_all(oracles.iter().map(ask))
            .await
            .into_iter()
            .flatten()
            .flatten();
        answers
            .find(|it| it.generation >= generation)
            .ok_or(Unavailable)
    }
}

impl Admin {
    /// What it starts runs for as long as the host does.
    pub async fn access(&self) -> Result<Access, AccessError> {
        let (survey, host) = (self.survey().await?, self.host.clone());
        let map = survey.map.clone().filter(|it| it.is_established());
        if map.is_none() && !survey.is_conclusive() {
            return Err(AccessError::NoLeader);
        }
        let links = Links::new(&host);
        let (placement, refreshing) =
            placement::Client::observe(&host, &links, map.ok_or(AccessError::NotFounded)?);
        let router = Router::new(&host, &links, placement.clone());
        check_credentials(&links, &router, &placement.map()).await?;
        host.spawn(refreshing);
        let oracle = oracle_client(&host, &links, &placement);
        Ok(Access {
            coordinator: Coordinator::new(&host, oracle, router),
            size_bytes: survey.status().shards.iter().map(|it| it.bytes).sum(),
            host,
            placement,
            links,
        })
    }
}

/// A router would take a refusal for an outage, and go on trying.
async fn check_credentials(
    links: &Links,
    router: &Router,
    map: &ClusterMap,
) -> Result<(), AccessError> {
    let (snapshot, span) = (Timestamp::ZERO, KeySpan::table(TableId(0)));
    let (route, verb) = (router.route(Slot(0)), Export { snapshot, span });
    let (request, nodes) = (
        ToShard { route, verb },
        [map.oracles(), map.witnesses()].concat(),
    );
    let answers = join_all(nodes.iter().map(|it| links.to(it).call(&request, TIMEOUT))).await;
    match answers
        .iter()
        .any(|it| matches!(it, Err(CallError::Forbidden)))
    {
        true => Err(AccessError::Forbidden),
        false => Ok(()),
    }
}

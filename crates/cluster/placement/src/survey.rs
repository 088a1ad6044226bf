//! Gathers what can be known about a cluster, with or without a leader of the map.
//!
//! Every oracle is asked. The leader, if there is one, passes on the heartbeats it has heard, and
//! any node that is still unaccounted for is asked directly. With no leader, the oracles that are left may
//! have missed versions of the map, so the other nodes' copies count too.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;

use base::{Address, GroupId};
use futures_util::future::join_all;
use rpc::{Links, Request};

use crate::messages::{AskMap, AskReport, AskView, Setback, TIMEOUT};
use crate::{ClusterMap, NodeInfo, Profile, Report, Role};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("no oracle answers; check that one is running, and its address")]
pub struct Unavailable;

pub struct Survey {
    pub oracles: Vec<Address>,
    /// The newest version to be found, with the latest oracle membership.
    pub map: Option<Rc<ClusterMap>>,
    pub established: bool,
    /// What each node that could be heard says, whether or not it has been admitted.
    pub reports: BTreeMap<Profile, Report>,
}

impl Survey {
    /// Surveys the cluster of the oracles at `seeds`. Any one of them is enough.
    pub async fn take(links: &Links, seeds: &[Address]) -> Result<Self, Unavailable> {
        let mut survey = Self::take_knowing(links, seeds, None).await?;
        while let Some(later) = survey.fetch_later_map(links).await {
            survey = Self::take_knowing(links, seeds, Some(later)).await?;
        }
        Ok(survey)
    }

    async fn take_knowing(
        links: &Links,
        seeds: &[Address],
        known: Option<Rc<ClusterMap>>,
    ) -> Result<Self, Unavailable> {
        let mut views = ask_each(links, seeds.iter(), &AskView).await;
        let mut others: Vec<_> = views.iter().flat_map(|it| it.oracles.clone()).collect();
        others.extend(known.iter().flat_map(|map| map.oracles()));
        others.retain(|oracle| !seeds.contains(oracle));
        others.sort();
        others.dedup();
        views.extend(ask_each(links, others.iter(), &AskView).await);

        let maps = views.iter().filter_map(|view| view.map.clone());
        let map = newest(maps.chain(known).collect());
        let named = views.first().ok_or(Unavailable)?.oracles.clone();
        let oracles = map.as_ref().map_or(named, |map| map.oracles());
        let established = views.iter().any(|view| view.established);
        let mut heard: Vec<_> = views.into_iter().flat_map(|view| view.reports).collect();
        heard.sort_by_key(|(age, _)| Reverse(*age));
        let reports = BTreeMap::new();
        let mut survey = Self {
            oracles,
            map,
            established,
            reports,
        };
        survey.note(heard.into_iter().map(|(_, report)| report));

        let nodes = survey.map.iter().flat_map(|map| map.members());
        let was_asked = |address| seeds.contains(address) || others.contains(address);
        let silent = nodes.filter(|it| !was_asked(&it.address) && survey.of(it).is_none());
        let answers = ask_each(links, silent.map(|node| &node.address), &AskReport).await;
        survey.note(answers);
        Ok(survey)
    }

    /// The running node with the newest copy of the map, if that is newer than this survey's.
    pub fn best_informed(&self) -> Option<&Report> {
        let map = self.map.as_ref()?;
        let ours = self
            .reports
            .values()
            .filter(|it| it.cluster == Some(map.cluster()));
        let best = ours.max_by_key(|it| it.map_version);
        best.filter(|it| it.map_version > map.version())
    }

    /// Whether what this survey does not show can be taken not to exist. Until the map has a leader, an
    /// oracle that has restarted shows it as it was last flushed, or at first shows none.
    pub fn is_conclusive(&self) -> bool {
        let not_founded = Some(Setback::NotFounded.to_string());
        self.is_map_led()
            || self.map.is_none()
                && self
                    .reports
                    .values()
                    .any(|it| it.profile.role == Role::Oracle && it.starting == not_founded)
    }

    fn is_map_led(&self) -> bool {
        let mut replicas = self
            .reports
            .values()
            .filter_map(|it| it.replica(GroupId::MAP));
        replicas.any(|it| it.role == multiraft::Role::Leader)
    }

    async fn fetch_later_map(&self, links: &Links) -> Option<Rc<ClusterMap>> {
        let holder = self.best_informed().filter(|_| !self.is_map_led())?;
        let (map, link) = (self.map.as_ref()?, links.to(&holder.profile.address));
        let above = map.version();
        let later = link.call(&AskMap { above }, TIMEOUT).await.ok()?;
        later.filter(|it| it.cluster() == map.cluster())
    }

    pub fn of(&self, node: &NodeInfo) -> Option<&Report> {
        self.reports.get(&node.profile())
    }

    /// A later report replaces an earlier one.
    fn note(&mut self, reports: impl IntoIterator<Item = Report>) {
        for report in reports {
            self.reports.insert(report.profile.clone(), report);
        }
    }
}

fn newest(maps: Vec<Rc<ClusterMap>>) -> Option<Rc<ClusterMap>> {
    let mut newest = maps.iter().max_by_key(|map| map.version())?.clone();
    for map in maps {
        if map.cluster() == newest.cluster()
            && map.oracle_membership_version() > newest.oracle_membership_version()
        {
            Rc::make_mut(&mut newest).adopt_oracle_membership(&map.oracle_membership());
        }
    }
    Some(newest)
}

/// Asks all at once, and returns the answers of those that gave one.
pub(crate) async fn ask_each<R: Request>(
    links: &Links,
    nodes: impl Iterator<Item = &Address>,
    request: &R,
) -> Vec<R::Reply> {
    let calls = nodes.map(|node| links.to(node).call(request, TIMEOUT));
    join_all(calls).await.into_iter().flatten().collect()
}

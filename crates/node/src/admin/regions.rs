//! Orders a cluster's regions, adds one, and gives one up.
//!
//! An operator only changes the list in the map. The balancer and the Raft groups do the rest, so a command
//! may be interrupted at any point, and run again.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use base::ClusterVersion;
use placement::messages::SetRegions;
use placement::{
    ClusterMap, ClusterStatus, MIN_REGIONS, Profile, RegionStatus, Regions, Role, Standing, Survey,
    Unavailable,
};

use super::{Admin, LEADER_TIMEOUT, Objection};

const PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RegionsError {
    #[error(transparent)]
    Objection(#[from] Objection),
    #[error("regions need cluster version 8\nhint: run `ledgerline upgrade finalize`")]
    NotFinalized,
    #[error(
        "{0:?} cannot name a region, or is named twice\nhint: a region is what precedes the slash in --zone REGION/ZONE"
    )]
    BadName(String),
    #[error(
        "a cluster needs at least {MIN_REGIONS} regions to survive the loss of one\nhint: name them all, in order"
    )]
    TooFew,
    #[error(
        "{0} is in none of these regions\nhint: each oracle and data node must be started with --zone REGION/ZONE"
    )]
    Outside(String),
    #[error("region {0} has two of the three oracles\nhint: each must be in a region of its own")]
    CrowdedOracles(String),
    #[error(
        "the data nodes cannot hold a shard's {copies} copies with at most {most} in one region"
    )]
    TooFewDataNodes { copies: usize, most: usize },
    #[error(
        "the cluster has no region named {0}\nhint: `ledgerline status` lists them, and `ledgerline regions add` adds one"
    )]
    NoSuchRegion(String),
    #[error(
        "the cluster has no regions yet\nhint: name them all, in order, with `ledgerline regions prefer`"
    )]
    NotStretched,
    #[error("{0} is the cluster's last region")]
    LastRegion(String),
    #[error("the regions were changed meanwhile, and are now {}\nhint: try again", .0.join(", "))]
    Overtaken(Vec<String>),
    #[error(
        "the order is recorded, but some leaders have yet to move\n\
         hint: they go on moving by themselves. `ledgerline status` says what they wait for"
    )]
    StillMoving,
}

impl From<Unavailable> for RegionsError {
    fn from(error: Unavailable) -> Self {
        Objection::from(error).into()
    }
}

impl Admin {
    /// Puts the regions `first` before the others, and returns them all. A cluster that has none yet must be
    /// given them all.
    pub async fn prefer_regions(&self, first: &[String]) -> Result<Vec<String>, RegionsError> {
        check_names(first)?;
        let (survey, map) = self.map_with_regions().await?;
        let listed = map.regions().names();
        if listed.is_empty() {
            // A spare oracle counts for nothing until it is seated.
            let oracles = map.oracle_membership();
            let data = map
                .nodes_of(Role::Data)
                .filter(|it| it.standing != Standing::Evicted);
            let seated = oracles
                .holders()
                .filter(|it| it.standing == Standing::Active);
            let nodes = Vec::from_iter(data.chain(seated).map(|it| it.profile()));
            check_layout(first, &nodes, map.copies())?;
        } else if let Some(unknown) = first.iter().find(|it| !listed.contains(it)) {
            return Err(RegionsError::NoSuchRegion(unknown.clone()));
        }
        let rest = listed.iter().filter(|it| !first.contains(it));
        self.list_regions(&survey, listed, first.iter().chain(rest).cloned().collect())
            .await
    }

    /// Lists a new region last, so that its nodes may join. One that was given up comes back so too.
    pub async fn add_region(&self, name: &str) -> Result<Vec<String>, RegionsError> {
        check_names(&[name.to_owned()])?;
        let (survey, map) = self.map_with_regions().await?;
        let mut regions = map.regions().names().to_vec();
        if regions.is_empty() {
            return Err(RegionsError::NotStretched);
        } else if !regions.iter().any(|it| it == name) {
            regions.push(name.to_owned());
        }
        self.list_regions(&survey, map.regions().names(), regions)
            .await
    }

    /// Lets the other regions rebuild the replicas of this one, and waits no longer for its data nodes that are down.
    pub async fn give_up_region(&self, name: &str) -> Result<Vec<String>, RegionsError> {
        let (survey, map) = self.map_with_regions().await?;
        let listed = map.regions().names();
        let inside = || map.members().filter(|it| it.region() == Some(name));
        let others = Vec::from_iter(listed.iter().filter(|it| *it != name).cloned());
        if listed.is_empty() {
            return Err(RegionsError::NotStretched);
        } else if others.len() == listed.len() && inside().next().is_none() {
            return Err(RegionsError::NoSuchRegion(name.to_owned()));
        } else if others.is_empty() {
            return Err(RegionsError::LastRegion(name.to_owned()));
        }
        let others = self.list_regions(&survey, listed, others).await?;
        for node in inside().filter(|it| it.role == Role::Data) {
            if node.standing == Standing::Active && survey.of(node).is_none() {
                self.stand(&survey, node, Standing::Lost).await?;
            }
        }
        Ok(others)
    }

    /// Waits until the primary oracle and every shard's leader are in the first of `regions` that is up.
    pub async fn await_leaders_in_region(
        &self,
        regions: &[String],
        timeout: Duration,
    ) -> Result<ClusterStatus, RegionsError> {
        let deadline = self.host.now() + timeout;
        loop {
            let (began, status) = (self.host.now(), self.status().await?);
            let first = status.regions.iter().find(|it| it.nodes_up > 0);
            // The oracle that answered may have yet to apply the change.
            let is_current = status.regions.iter().map(|it| &it.name).eq(regions);
            if is_current && first.is_some_and(|it| leads_all_that_it_holds(it, &status)) {
                return Ok(status);
            } else if began >= deadline {
                return Err(RegionsError::StillMoving);
            }
            self.rest(began, PAUSE).await;
        }
    }

    async fn map_with_regions(&self) -> Result<(Survey, Rc<ClusterMap>), RegionsError> {
        let survey = self.survey_after_any_failover().await?;
        let map =
            (survey.map.clone().filter(|_| survey.established)).ok_or(Objection::NotFounded)?;
        if !survey.is_conclusive() {
            return Err(Objection::NoLeader.into());
        } else if map.cluster_version() < ClusterVersion::V8 {
            return Err(RegionsError::NotFinalized);
        }
        Ok((survey, map))
    }

    async fn list_regions(
        &self,
        survey: &Survey,
        from: &[String],
        to: Vec<String>,
    ) -> Result<Vec<String>, RegionsError> {
        let request = SetRegions {
            from: from.to_vec(),
            to,
        };
        let answer = self.ask_leader(&survey.oracles, &request, LEADER_TIMEOUT);
        match answer.await.ok_or(Objection::NoLeader)? {
            listed if listed == request.to => Ok(listed),
            listed => Err(RegionsError::Overtaken(listed)),
        }
    }
}

fn leads_all_that_it_holds(region: &RegionStatus, status: &ClusterStatus) -> bool {
    let inside = status
        .nodes
        .iter()
        .filter(|it| it.region() == Some(&region.name));
    let inside = BTreeSet::from_iter(inside.map(|it| &it.name));
    let shards = status.shards.iter().map(|it| &it.group);
    shards.chain([&status.oracle]).all(|group| {
        let is_held = group.replicas.iter().any(|it| inside.contains(it));
        group
            .leader
            .as_ref()
            .is_some_and(|it| inside.contains(it) || !is_held)
    })
}

/// Checks that each of `names` could name a region, and that none is repeated.
pub fn check_names(names: &[String]) -> Result<(), RegionsError> {
    let mut seen = BTreeSet::new();
    let is_bad = |name: &&String| {
        name.is_empty()
            || name.trim() != *name
            || name.contains('/')
            || !seen.insert(name.to_string())
    };
    (names.iter().find(is_bad)).map_or(Ok(()), |it| Err(RegionsError::BadName(it.clone())))
}

/// Checks that these oracles and data nodes could survive the loss of any one of the regions `names`.
pub(super) fn check_layout(
    names: &[String],
    nodes: &[Profile],
    copies: usize,
) -> Result<(), RegionsError> {
    let regions = Regions::new(names);
    let regions_of = |role| {
        nodes
            .iter()
            .filter(move |it| it.role == role)
            .map(Profile::region)
    };
    if names.len() < MIN_REGIONS {
        return Err(RegionsError::TooFew);
    } else if let Some(node) = nodes
        .iter()
        .find(|it| it.role != Role::Coordinator && !regions.admit(it.region()))
    {
        return Err(RegionsError::Outside(node.name.clone()));
    }
    let mut seen = BTreeSet::new();
    if let Some(region) = regions_of(Role::Oracle)
        .flatten()
        .find(|it| !seen.insert(*it))
    {
        return Err(RegionsError::CrowdedOracles(region.to_owned()));
    }
    let most = regions.most_in_one(copies);
    match regions.have_room(copies, regions_of(Role::Data)) {
        true => Ok(()),
        false => Err(RegionsError::TooFewDataNodes { copies, most }),
    }
}

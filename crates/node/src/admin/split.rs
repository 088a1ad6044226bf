//! Splits a shard on an operator's word: ahead of a large load, say, or around a busy row.

use std::time::Duration;

use base::{NodeId, ShardId, Slot, SlotRange};
use placement::messages::Divide;
use placement::{ClusterMap, Role, Room, ShardInfo, Standing, Survey, Unavailable};

use super::Admin;

const PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub struct SplitOrder {
    pub shard: ShardId,
    /// The first slot that it gives up. By default, it gives up half.
    pub at: Option<Slot>,
    /// The nodes that take those slots, their leader first. By default, the shard's own.
    pub onto: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SplitError {
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    #[error("the cluster has no shard {0}\nhint: `ledgerline status --all` lists them")]
    NoSuchShard(ShardId),
    #[error("shard {} holds slots {} to {}, and must keep some and give up some", .0, .1.first.0, .1.last.0)]
    NothingToPart(ShardId, SlotRange),
    #[error("the cluster has no active data node named {0}\nhint: see `ledgerline node list`")]
    NoSuchNode(String),
    #[error(
        "the cluster map would not split shard {0}\n\
         hint: it must not be splitting already, and its child needs a different active node for each copy"
    )]
    Refused(ShardId),
    #[error(
        "{0} has no room on its disk for the rows that the split would copy\n\
         hint: make room, or name nodes that have some with --onto"
    )]
    NoRoom(String),
    #[error(
        "region {0} would hold a majority of the new shard\nhint: name nodes of other regions with --onto"
    )]
    CrowdedRegion(String),
    #[error("the cluster map has no leader\nhint: `ledgerline status` says what it waits for")]
    NoLeader,
    #[error(
        "no shard can split while most nodes of shard {0} are away\n\
         hint: `ledgerline status` says what it waits for"
    )]
    ShardAway(ShardId),
    #[error("the split was called off, since a node that it needed is lost or draining")]
    CalledOff,
}

impl Admin {
    /// Begins a split, and returns the child.
    pub async fn split(&self, order: &SplitOrder) -> Result<ShardId, SplitError> {
        let survey = self.survey_after_any_failover().await?;
        if !survey.is_conclusive() {
            return Err(SplitError::NoLeader);
        }
        let map = (survey.map.as_ref()).ok_or(SplitError::NoSuchShard(order.shard))?;
        let request = resolve(order, map)?;
        let nodes = Vec::from_iter(request.replicas.iter().map(|it| map.node(*it)));
        if let Some(region) = map.regions().crowded_by(&nodes) {
            return Err(SplitError::CrowdedRegion(region.to_owned()));
        }
        check_room(&request, map, &survey)?;
        check_none_is_away(map, &survey)?;
        let answer = self.ask_leader(&survey.oracles, &request, Duration::ZERO);
        let child = answer.await.ok_or(SplitError::NoLeader)?;
        child.ok_or(SplitError::Refused(order.shard))
    }

    /// Waits, for as long as it takes, until `child` holds its slots.
    pub async fn await_child(&self, child: ShardId) -> Result<(), SplitError> {
        loop {
            let began = self.host.now();
            match self.survey().await.ok().and_then(|survey| survey.map) {
                Some(map) if map.shard(child).is_some() => return Ok(()),
                Some(map) if map.has_abandoned(child) => return Err(SplitError::CalledOff),
                _ => self.rest(began, PAUSE).await,
            }
        }
    }
}

fn resolve(order: &SplitOrder, map: &ClusterMap) -> Result<Divide, SplitError> {
    let parent = order.shard;
    let shard = map.shard(parent).ok_or(SplitError::NoSuchShard(parent))?;
    let SlotRange { first, last } = shard.slots;
    let middle = Slot(first.0.midpoint(last.0).saturating_add(1));
    let at = order.at.unwrap_or(middle);
    if at <= first || at > last {
        return Err(SplitError::NothingToPart(parent, shard.slots));
    }
    let find = |name: &String| {
        let mut nodes = map.nodes_of(Role::Data);
        let node = nodes.find(|it| it.name == *name && it.standing == Standing::Active);
        node.map(|it| it.id)
            .ok_or_else(|| SplitError::NoSuchNode(name.clone()))
    };
    Ok(Divide {
        parent,
        slots: SlotRange { first: at, last },
        replicas: match order.onto.is_empty() {
            true => shard.replicas.clone(),
            false => order.onto.iter().map(find).collect::<Result<_, _>>()?,
        },
    })
}

/// If the oracles have gone on from old disks, a shard that is away may have a child with the next id.
/// Two groups with one id could never both be served again. The balancer, too, waits for every shard.
fn check_none_is_away(map: &ClusterMap, survey: &Survey) -> Result<(), SplitError> {
    let has_started = |id: &NodeId| {
        survey
            .of(map.node(*id))
            .is_some_and(|it| it.starting.is_none())
    };
    let is_away = |shard: &&ShardInfo| {
        2 * shard.holders().filter(has_started).count() <= shard.holders().count()
            && !survey.reports.values().any(|it| it.serves(shard.id))
            && !base::planted!("split-while-a-shard-is-away")
    };
    let away = map.shards().iter().find(is_away);
    away.map_or(Ok(()), |it| Err(SplitError::ShardAway(it.id)))
}

/// A child's rows are written anew. They must fit above each node's reserve, with those of the splits
/// that are under way.
fn check_room(request: &Divide, map: &ClusterMap, survey: &Survey) -> Result<(), SplitError> {
    let width = |slots: SlotRange| f64::from(slots.last.0 - slots.first.0) + 1.0;
    let shards = survey.status().shards;
    let share_bytes = |parent, slots| {
        let parent = shards.iter().find(|it| it.id == parent);
        parent.map_or(0, |it| {
            (it.bytes as f64 * width(slots) / width(it.slots)) as u64
        })
    };
    for node in request.replicas.iter().map(|&it| map.node(it)) {
        let arriving = (map.splits().iter()).filter(|it| it.child.replicas.contains(&node.id));
        let arriving_bytes: u64 = arriving
            .map(|it| share_bytes(it.parent, it.child.slots))
            .sum();
        let bytes = arriving_bytes + share_bytes(request.parent, request.slots);
        let headroom = survey.of(node).and_then(|it| it.headroom());
        if headroom.is_some_and(|it| it.after(bytes).room() >= Room::Full) {
            return Err(SplitError::NoRoom(node.name.clone()));
        }
    }
    Ok(())
}

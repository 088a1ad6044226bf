//! What is checked before a node is drained or removed, and how a refusal is put.
//!
//! These checks spare an operator a drain that could never end. Safety does not rest on them: the
//! map itself keeps a data node active for each copy, and removes none that holds anything.

use std::collections::BTreeSet;

use base::{Address, ShardId};
use placement::{ClusterMap, NodeInfo, REPLICAS, Role, Standing, Survey, Unavailable};

/// What to do if a node's leaving would put a shard's copies closer together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spread {
    Keep,
    Forgo,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    #[error("the cluster is not founded yet\nhint: run `ledgerline init`")]
    NotFounded,
    #[error("the cluster map has no leader\nhint: `ledgerline status` says what it waits for")]
    NoLeader,
    #[error("the cluster has no node named {0}\nhint: `ledgerline node list` shows them all")]
    NoSuchNode(String),
    #[error(
        "{0} is an oracle, which is not drained but replaced\n\
         hint: start another, then: ledgerline node remove {0}"
    )]
    Oracle(String),
    #[error(
        "a cluster needs {REPLICAS} oracles, and no spare is running to replace {name}\n\
         hint: start one first: ledgerline start --role oracle --join {join}"
    )]
    NoSpareOracle { name: String, join: Address },
    #[error(
        "the spare oracle {down} is next in line to replace {name}, and is down\n\
         hint: bring it back, or first: ledgerline node remove {down}"
    )]
    SpareDown { name: String, down: String },
    #[error("oracles are replaced one at a time, and another is being replaced")]
    OneOracleAtATime,
    #[error(
        "{name} cannot be replaced while the oracle {down} is down, and still has its vote\n\
         hint: bring back {down}, replace it first, or wait until `ledgerline status` says that it has no vote"
    )]
    OracleDown { name: String, down: String },
    #[error(
        "the replacement of {leaving} cannot end while the oracle {down} is down\n\
         hint: bring back {down}, or else: ledgerline node undrain {leaving}, and then: ledgerline node remove {down}"
    )]
    Stalled { leaving: String, down: String },
    #[error(
        "the oracle {0} was given the seat, and is down\n\
         hint: bring it back, or start another spare and then: ledgerline node remove {0}"
    )]
    NewcomerDown(String),
    #[error(
        "{0} is a coordinator, which holds nothing to drain\n\
         hint: send its clients elsewhere, then: ledgerline node remove {0}"
    )]
    Coordinator(String),
    #[error(
        "{name} is the last coordinator running, and clients need one\n\
         hint: add another first: ledgerline start --role coordinator --join {join}"
    )]
    LastCoordinator { name: String, join: Address },
    #[error(
        "removing {name} would leave {left} data nodes, and each shard needs {copies}\n\
         hint: add a node first: ledgerline start --role data --join {join}"
    )]
    TooFew {
        name: String,
        copies: usize,
        left: usize,
        join: Address,
    },
    #[error(
        "only {running} other data nodes are running, and the shards of {name} need {copies}\n\
         hint: bring back {down}, or add a node: ledgerline start --role data --join {join}"
    )]
    TooFewRunning {
        name: String,
        copies: usize,
        running: usize,
        down: String,
        join: Address,
    },
    #[error(
        "without {name}, a shard's {copies} copies would have to share {left} {place}, \
         and could fail together\n\
         hint: first start a node in its place, or accept that with --force"
    )]
    Crowded {
        name: String,
        copies: usize,
        left: usize,
        place: &'static str,
    },
    #[error(
        "without {name}, one region would hold a majority of some shards\n\
         hint: first start a data node in region {region}, or give that up: ledgerline regions give-up {region}"
    )]
    NeededByRegion { name: String, region: String },
    #[error(
        "the spare oracle {spare} is next in line to replace {name}, and would give its region a majority\n\
         hint: start a spare in region {region}, or give that up: ledgerline regions give-up {region}"
    )]
    SpareElsewhere {
        name: String,
        spare: String,
        region: String,
    },
    #[error("shard {shard} cannot leave {name} while it has no leader\nhint: {why}")]
    Leaderless {
        name: String,
        shard: ShardId,
        why: String,
    },
    #[error(
        "{0} keeps a copy of shard {1} from before that moved, and no other node serves it\n\
         hint: `ledgerline status` says what the shard waits for"
    )]
    OldCopy(String, ShardId),
    #[error(
        "{0} is evicted, and is removed as soon as another node has taken its place\n\
         hint: start one, under a new name and address"
    )]
    Evicted(String),
    #[error("{0} is not being drained")]
    NotDraining(String),
    #[error(
        "the drain of {0} was called off, by an operator or because a node that it needed is lost\n\
         hint: see `ledgerline node list`, and run this again"
    )]
    CalledOff(String),
    #[error("the cluster changed meanwhile, and {0} was left as it is\nhint: try again")]
    Overtaken(String),
}

/// Checks that `node` keeps no old copy that may be a shard's last. A removed node cannot offer it.
pub(super) fn check_old_copies(
    survey: &Survey,
    map: &ClusterMap,
    node: &NodeInfo,
) -> Result<(), Objection> {
    let is_kept = |id: &ShardId| survey.of(node).is_some_and(|it| it.keeps_old_copy(*id));
    let is_served = |id| survey.reports.values().any(|it| it.serves(id));
    let mut kept = map.shards().iter().map(|it| it.id).filter(is_kept);
    match kept.find(|id| !is_served(*id)) {
        Some(shard) => Err(Objection::OldCopy(node.name.clone(), shard)),
        None => Ok(()),
    }
}

/// Checks that the data node `node` can be emptied, and that the cluster can do without it.
pub(super) fn check_drain(
    survey: &Survey,
    map: &ClusterMap,
    node: &NodeInfo,
    spread: Spread,
) -> Result<(), Objection> {
    let (name, join) = (node.name.clone(), survey.oracles[0].clone());
    let others = map.nodes_of(Role::Data).filter(|it| it.id != node.id);
    let others: Vec<_> = others
        .filter(|it| it.standing == Standing::Active)
        .collect();
    let copies = map.copies();
    if others.len() < copies {
        let left = others.len();
        return Err(Objection::TooFew {
            name,
            copies,
            left,
            join,
        });
    }
    let (running, down): (Vec<&NodeInfo>, Vec<_>) =
        others.iter().partition(|it| survey.of(it).is_some());
    if running.len() < copies {
        let (running, down) = (running.len(), down[0].name.clone());
        return Err(Objection::TooFewRunning {
            name,
            copies,
            running,
            down,
            join,
        });
    }
    if !map
        .regions()
        .have_room(copies, others.iter().map(|it| it.region()))
    {
        let region = node.region().unwrap_or_default().to_owned();
        return Err(Objection::NeededByRegion { name, region });
    }
    for shard in survey.status().shards {
        if let Some(why) = shard.group.waiting
            && shard.group.replicas.contains(&name)
        {
            let shard = shard.id;
            return Err(Objection::Leaderless { name, shard, why });
        }
    }
    match spread {
        Spread::Keep => {
            check_spread(node, &others, copies).and(check_spread(node, &running, copies))
        }
        Spread::Forgo => Ok(()),
    }
}

fn check_spread(node: &NodeInfo, others: &[&NodeInfo], copies: usize) -> Result<(), Objection> {
    let check = |[one, many]: [&'static str; 2], place_of: fn(&NodeInfo) -> Option<&str>| {
        let places: BTreeSet<_> = others.iter().map(|other| place_of(other)).collect();
        if !placement::crowds_by_leaving(node, others, copies, place_of) {
            return Ok(());
        }
        let (name, left) = (node.name.clone(), places.len());
        let place = if left == 1 { one } else { many };
        Err(Objection::Crowded {
            name,
            copies,
            left,
            place,
        })
    };
    check(["region", "regions"], NodeInfo::region)?;
    check(["machine", "machines"], |node| Some(node.machine()))?;
    check(["zone", "zones"], |node| node.zone.as_deref())
}

/// Checks that a spare can take the seat of the oracle `node`.
pub(super) fn check_replacement(
    survey: &Survey,
    map: &ClusterMap,
    node: &NodeInfo,
) -> Result<(), Objection> {
    let (name, oracle_membership) = (node.name.clone(), map.oracle_membership());
    let mut others = oracle_membership.holders().filter(|it| it.id != node.id);
    check_not_stalled(survey, map)?;
    if !oracle_membership.may_unseat(node.id) {
        check_newcomer(survey, map)?;
        return Err(Objection::OneOracleAtATime);
    }
    if oracle_membership.spares().all(|it| survey.of(it).is_none()) {
        let join = others
            .find(|it| survey.of(it).is_some())
            .unwrap_or(node)
            .address
            .clone();
        return Err(Objection::NoSpareOracle { name, join });
    }
    if let Some(down) = oracle_membership
        .spare()
        .filter(|it| survey.of(it).is_none())
    {
        let down = down.name.clone();
        return Err(Objection::SpareDown { name, down });
    }
    if let Some(spare) = oracle_membership
        .spare()
        .filter(|it| !map.may_seat(it, node.id))
    {
        let (spare, region) = (
            spare.name.clone(),
            node.region().unwrap_or_default().to_owned(),
        );
        return Err(Objection::SpareElsewhere {
            name,
            spare,
            region,
        });
    }
    // A dead newcomer has no vote that the next would wait for, so it holds up no other's replacement.
    let is_newcomer = |node: &NodeInfo| oracle_membership.newcomers().any(|it| it == node);
    // Nor has one that is demoted.
    let status = survey.status();
    let is_demoted = |node: &NodeInfo| {
        [&status.oracle, &status.map]
            .iter()
            .all(|it| it.demoted.contains(&node.name))
    };
    let mut others = others.filter(|it| !is_newcomer(it) && !is_demoted(it));
    match others.find(|it| it.standing == Standing::Active && survey.of(it).is_none()) {
        Some(down) => {
            let down = down.name.clone();
            Err(Objection::OracleDown { name, down })
        }
        None => Ok(()),
    }
}

/// A newcomer votes only once every voter has answered it. So with one of those down, no replacement
/// of another can end, and that voter must be replaced first.
fn check_not_stalled(survey: &Survey, map: &ClusterMap) -> Result<(), Objection> {
    let oracle_membership = map.oracle_membership();
    let is_stalling = |it: &&NodeInfo| {
        it.standing == Standing::Active
            && survey.of(it).is_none()
            && oracle_membership.newcomers().all(|new| new != *it)
    };
    let is_leaving = |it: &&NodeInfo| it.standing == Standing::Draining && survey.of(it).is_some();
    match (
        oracle_membership.holders().find(is_leaving),
        oracle_membership.holders().find(is_stalling),
    ) {
        (Some(leaving), Some(down)) if !base::planted!("name-no-way-out-of-a-replacement") => {
            let (leaving, down) = (leaving.name.clone(), down.name.clone());
            Err(Objection::Stalled { leaving, down })
        }
        _ => Ok(()),
    }
}

/// Checks that every oracle that is taking a seat still runs.
pub(super) fn check_newcomer(survey: &Survey, map: &ClusterMap) -> Result<(), Objection> {
    let oracle_membership = map.oracle_membership();
    let down = oracle_membership
        .newcomers()
        .find(|it| survey.of(it).is_none());
    down.map_or(Ok(()), |it| Err(Objection::NewcomerDown(it.name.clone())))
}

/// Checks that clients can do without the coordinator `node`.
pub(super) fn check_dismissal(
    survey: &Survey,
    map: &ClusterMap,
    node: &NodeInfo,
) -> Result<(), Objection> {
    let running = map
        .nodes_of(Role::Coordinator)
        .filter(|it| survey.of(it).is_some());
    if running.map(|it| it.id).eq([node.id]) {
        let (name, join) = (node.name.clone(), survey.oracles[0].clone());
        return Err(Objection::LastCoordinator { name, join });
    }
    Ok(())
}

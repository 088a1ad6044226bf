//! Sums a status up: the verdict, and a sentence for each thing that is amiss or under way.

use std::fmt;

use serde::Serialize;

use crate::{ClusterStatus, GroupStatus, NodeState, NodeStatus, Role, Room, Standing};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    Founding,
    /// The oracle or some shard does not serve.
    Unavailable,
    Degraded,
    Healthy,
}

impl Health {
    pub fn is_available(self) -> bool {
        matches!(self, Self::Degraded | Self::Healthy)
    }
}

impl fmt::Display for Health {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Founding => "being founded",
            Self::Unavailable => "unavailable",
            Self::Degraded => "serving, with less to spare",
            Self::Healthy => "healthy",
        })
    }
}

impl ClusterStatus {
    pub fn health(&self) -> Health {
        if !self.established {
            Health::Founding
        } else if self.oracle.leader.is_none() || self.shards.iter().any(|it| !it.group.serves()) {
            Health::Unavailable
        } else if self
            .nodes
            .iter()
            .any(|it| !it.is_well() && !it.is_emptied())
            || self.nodes.iter().any(|it| self.awaits_promotion(it))
            || self.depends_on_a_region()
        {
            Health::Degraded
        } else {
            Health::Healthy
        }
    }

    fn awaits_promotion(&self, node: &NodeStatus) -> bool {
        let mut groups = (self.shards.iter().map(|it| &it.group)).chain([&self.oracle, &self.map]);
        node.state == NodeState::Up && groups.any(|it| it.demoted.contains(&node.name))
    }

    /// One list for each kind, so that a long one can be cut short without hiding the others.
    pub fn remarks(&self) -> [Vec<String>; 5] {
        let waits =
            |name: &str, why: &Option<String>| Some(format!("{name} waits: {}", why.as_ref()?));
        let shards = self
            .shards
            .iter()
            .map(|it| (format!("shard {}", it.id), &it.group));
        let groups = [
            ("oracle".to_owned(), &self.oracle),
            ("map".to_owned(), &self.map),
        ]
        .into_iter()
        .chain(shards);
        let changes = self.shards.iter().flat_map(|shard| {
            let changes = shard.moving.iter().chain(&shard.splitting);
            changes.map(|change| format!("shard {} is {change}", shard.id))
        });
        let nodes = || self.nodes.iter();
        let demoted = (nodes().filter(|it| self.awaits_promotion(it)))
            .map(|it| format!("{} has no vote yet", it.name));
        [
            (refusal(self.room).into_iter())
                .chain(self.remarks_on_regions())
                .chain(nodes().flat_map(NodeStatus::troubles))
                .chain(demoted)
                .collect(),
            nodes()
                .filter_map(|it| waits(&it.name, &it.waiting))
                .collect(),
            groups
                .filter_map(|(name, it)| waits(&name, &it.waiting))
                .collect(),
            nodes().filter_map(departure).collect(),
            self.remark_on_upgrade()
                .into_iter()
                .chain(changes)
                .collect(),
        ]
    }
}

impl GroupStatus {
    /// A child that has lost its rows has a leader, and serves nothing.
    pub fn serves(&self) -> bool {
        self.leader.is_some() && self.waiting.is_none()
    }
}

impl NodeStatus {
    pub fn is_well(&self) -> bool {
        self.state == NodeState::Up
            && self.sick.is_none()
            && self.cannot_reach.is_empty()
            && self.warnings.iter().all(|it| !it.is_urgent)
    }

    /// Whether the cluster has finished doing without this node.
    /// Only shards' replicas are counted, and an oracle that holds nothing is removed at once.
    pub fn is_emptied(&self) -> bool {
        self.standing != Standing::Active && self.role == Role::Data && self.replicas == 0
    }

    /// What is wrong with it, though it is running.
    pub fn troubles(&self) -> Vec<String> {
        let peers = self.cannot_reach.join(", ");
        let cut = (!peers.is_empty())
            .then(|| format!("cannot reach {peers}; check the network between them"));
        let warnings = self.warnings.iter().map(|it| &it.text);
        (warnings.chain(&self.sick).chain(&cut))
            .map(|it| format!("{} {it}", self.name))
            .collect()
    }
}

fn refusal(room: Room) -> Option<String> {
    let (what, advice) = match room {
        Room::Ample | Room::Tight => return None,
        Room::Full => ("add or change", "delete rows, drop tables"),
        Room::Exhausted => ("add, change or delete", "drop tables"),
    };
    Some(format!(
        "the cluster has too little room to {what} rows; {advice} or add data nodes"
    ))
}

fn departure(node: &NodeStatus) -> Option<String> {
    let (name, plural) = (&node.name, if node.replicas == 1 { "" } else { "s" });
    let left = format!("{} replica{plural}", node.replicas);
    let next = format!("to be rid of it, run `ledgerline node remove {name}`");
    Some(match (node.standing, node.is_emptied()) {
        (Standing::Active | Standing::Removed, _) => return None,
        _ if node.role == Role::Oracle => format!(
            "{name} is being replaced; `ledgerline node remove {name}` says what it waits for"
        ),
        (Standing::Evicted, _) => format!(
            "{name} is evicted, and what it held has too few copies until another {} node takes its \
             place; start one, under a new name and address",
            node.role
        ),
        (Standing::Draining, false) => format!("{name} is being drained, with {left} to go"),
        (Standing::Draining, true) => format!("{name} is drained; {next}"),
        (Standing::Lost, false) => {
            format!("{name} is given up for lost, with {left} still to make again elsewhere")
        }
        (Standing::Lost, true) => {
            format!("{name} is lost, and all that it held has been made again; {next}")
        }
    })
}

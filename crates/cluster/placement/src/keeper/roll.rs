//! The nodes that a keeper has lately heard from, and how far their shards have got. The node saves the latter.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{GroupId, Instant, NodeId, ShardId, Term};
use multiraft::{Replicas, Role};

use super::Keeper;
use crate::admission::MAX_NODES;
use crate::client::HEARTBEAT;
use crate::messages::{AskReport, AskView, Commits, PATIENCE};
use crate::survey::ask_each;
use crate::{ClusterMap, MAX_SHARDS, Profile, Report};

/// Each node's part of the pause between heartbeats, so that a keeper hears at most 500 a second.
const SPACING_PER_NODE: Duration = Duration::from_millis(2);

/// Room for every shard, and for heirs that were abandoned.
const MAX_MARKS: usize = 4 * MAX_SHARDS;

/// Far more heartbeats than a leader sends between being deposed and finding out.
const MAX_DENIALS: u32 = 60;

/// The latest entry that each shard's leaders have been heard to have applied.
#[derive(Default)]
pub(super) struct Progress(BTreeMap<ShardId, Mark>);

struct Mark {
    entry: (Term, u64),
    /// How many reports in a row have named an earlier entry.
    denials: u32,
}

impl Mark {
    /// A shard whose disks were all put back from copies goes on without the entry. To remember that
    /// one for ever would make its sound copies look old.
    fn note(&mut self, entry: (Term, u64)) {
        let is_gone = self.denials >= MAX_DENIALS && !base::planted!("remember-an-undone-commit");
        match entry >= self.entry || is_gone {
            true => *self = Self { entry, denials: 0 },
            false => self.denials += 1,
        }
    }
}

impl Progress {
    pub fn recall(&mut self, saved: Commits) {
        for (shard, entry) in saved {
            self.0.entry(shard).or_insert(Mark { entry, denials: 0 });
        }
    }

    pub fn worth_saving(&self, map: &ClusterMap) -> Commits {
        let marks = self.0.iter().filter(|(id, _)| !map.has_abandoned(**id));
        marks.map(|(id, mark)| (*id, mark.entry)).collect()
    }

    pub fn note(&mut self, report: &Report) {
        // Only a leader that serves is sure to have applied an entry of the term that it names.
        for replica in report.replicas.iter().filter(|it| it.role == Role::Leader) {
            if let Some(shard) = replica.group.shard()
                && (self.0.len() < MAX_MARKS || self.0.contains_key(&shard))
            {
                let entry = (replica.term, replica.applied);
                let first = Mark { entry, denials: 0 };
                self.0.entry(shard).or_insert(first).note(entry);
            }
        }
    }

    /// That of the shards which `node` holds.
    pub fn at(&self, node: NodeId, map: &ClusterMap) -> Commits {
        let held = map.groups().filter(|it| it.is_held_by(node));
        (held.filter_map(|it| Some((it.id, self.0.get(&it.id)?.entry)))).collect()
    }
}

impl Keeper {
    /// Takes in what an earlier boot knew, before any node is heard.
    pub fn recall_progress(&self, saved: Commits) {
        self.0.progress.borrow_mut().recall(saved);
    }

    /// Waits for a round of heartbeats, and says how far the shards are then known to have got. A keeper
    /// that does not lead is sent none, so it asks the leader what that has heard.
    pub async fn next_progress(&self, replicas: &Replicas) -> Option<Commits> {
        let (state, map) = (&self.0, self.0.map().ok()?);
        let period = SPACING_PER_NODE * map.members().count() as u32;
        state.host.sleep(period.max(HEARTBEAT)).await;
        if state.leader().is_err() && !base::planted!("note-commits-only-as-leader") {
            let reports = self.fetch_reports(replicas, &map).await;
            for report in (reports.iter()).filter(|it| it.cluster == Some(map.cluster())) {
                state.progress.borrow_mut().note(report);
            }
        }
        Some(state.progress.borrow().worth_saving(&map))
    }

    /// What the map's leader has heard. If that is out of reach, the data nodes are asked themselves.
    async fn fetch_reports(&self, replicas: &Replicas, map: &ClusterMap) -> Vec<Report> {
        let links = &self.0.links;
        if let Some(leader) = (replicas.leader(GroupId::MAP)).and_then(|id| map.find_node(id))
            && let Ok(view) = links.to(&leader.address).call(&AskView, PATIENCE).await
        {
            return view.reports.into_iter().map(|(_, it)| it).collect();
        }
        if base::planted!("note-commits-only-through-the-leader") {
            return Vec::new();
        }
        let nodes = map.members().filter(|it| it.role == crate::Role::Data);
        ask_each(links, nodes.map(|it| &it.address), &AskReport).await
    }
}

#[derive(Default)]
pub(super) struct Roll(BTreeMap<Profile, (Instant, Report)>);

impl Roll {
    /// The least pause that a node must make between its messages to this keeper.
    pub fn spacing(&self) -> Duration {
        SPACING_PER_NODE * self.0.len() as u32
    }

    /// How often each node is heard from.
    pub fn period(&self) -> Duration {
        self.spacing().max(HEARTBEAT)
    }

    /// How long a report stands for its node. After that, whoever wants to know asks the node.
    fn lifetime(&self) -> Duration {
        self.period() * 2
    }

    pub fn note(&mut self, report: Report, now: Instant) {
        if self.0.len() >= MAX_NODES {
            let lifetime = self.lifetime();
            self.0.retain(|_, (heard, _)| now - *heard < lifetime);
        }
        if self.0.len() < MAX_NODES {
            self.0.insert(report.profile.clone(), (now, report));
        }
    }

    /// The reports that still stand, each with its age.
    pub fn fresh(&self, now: Instant) -> impl Iterator<Item = (Duration, &Report)> {
        let (aged, lifetime) = (self.0.values(), self.lifetime());
        let aged = aged.map(move |(heard, report)| (now - *heard, report));
        aged.filter(move |(age, _)| *age < lifetime)
    }
}

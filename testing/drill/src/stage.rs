//! A local cluster, and the faults done to it.
//!
//! One fault is over before the next begins: every node has caught up, and every shard is still
//! and commits. That keeps the faults within the promises, and makes each recovery measurable by itself.

mod backup;
mod changes;
mod cluster;
mod errand;
mod folders;
mod grey;
mod harms;
mod losses;
mod schedule;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use placement::{ClusterStatus, GroupStatus, NodeState, Role, ShardStatus, Standing};

pub use self::backup::Backup;
pub use self::cluster::{Cluster, Shape};
pub use self::schedule::Schedule;
use crate::check::BASELINE;
use crate::record::{Fault, Harm, Victim};
use crate::recorder::Recording;
use crate::stop::Stop;

/// Calm before and after each fault, so that no recovery is blamed on the next.
const REST: Duration = Duration::from_secs(1);
const POLL_PAUSE: Duration = Duration::from_millis(100);
/// For anything that must happen sooner or later, on however slow a machine.
const TIMEOUT: Duration = Duration::from_secs(120);
/// A lead goes to its group's preferred member once that has kept up for 3 s, and so within this time.
const HANDOVER_DELAY: Duration = Duration::from_secs(5);
/// A node that has been slow again and again stays on probation for over ten minutes.
const LONGEST_PROBATION: Duration = Duration::from_secs(900);

pub struct Stage<'a> {
    pub cluster: &'a Cluster,
    pub recording: &'a mut Recording,
    pub stop: &'a Stop,
    pub random: fastrand::Rng,
    /// How long each harm lasts.
    pub hold: Duration,
}

impl Stage<'_> {
    /// Causes one fault and sees the cluster over it. If it does not get over it, the fault says so.
    pub fn perform(&mut self, harm: Harm, victim: Victim) -> anyhow::Result<Fault> {
        self.stop.sleep(REST)?;
        if harm.is_grey() {
            self.await_health()?;
            self.stop.sleep(BASELINE + REST)?;
        }
        if harm == Harm::Overload {
            // Its target is no election at all, so none that was ordered earlier may be still to come.
            self.await_steady_leads()?;
        }
        if victim == Victim::Region {
            self.await_status(leaders_abroad)?;
        }
        let before = self.settle()?;
        let nodes = match (harm, victim) {
            (Harm::Restart, Victim::All) => holders(&before),
            _ => self.choose(victim, &before)?,
        };
        let is_spanned = harm.is_planned() && victim != Victim::Coordinator;
        let spanning = is_spanned
            .then(|| self.recording.begin_spanning())
            .transpose()?;
        let began = self.recording.clock().now();
        let mut fault = Fault::new(harm, victim, began.until(began));
        fault.nodes = nodes;
        let harmed = self.harm(&mut fault, &before);
        fault.ended = self.recording.clock().now();
        if !harm.is_grey() {
            fault.coordinators = self.cluster.sql_addresses(&fault.nodes);
        }
        let harmed = harmed.and_then(|()| match harm.is_grey() {
            true => self.await_health(),
            false => Ok(()),
        });
        let settled = harmed.and_then(|()| self.settle()).and_then(|after| {
            spanning.map_or(Ok(()), |it| self.recording.end_spanning(it))?;
            Ok(after)
        });
        match settled {
            Ok(after) => {
                self.stop.sleep(REST)?;
                fault.settled = Some(self.recording.clock().now());
                fault.elections = Some(elections(&before, &after));
            }
            Err(error) if self.stop.is_asked() => return Err(error),
            Err(error) => fault.failure = Some(format!("{error:#}")),
        }
        Ok(fault)
    }

    fn choose(&mut self, victim: Victim, status: &ClusterStatus) -> anyhow::Result<Vec<String>> {
        let data = (status.nodes.iter())
            .filter(|it| it.role == Role::Data && it.standing == Standing::Active);
        let relay = data.min_by_key(|it| (&it.zone, it.id)).map(|it| &it.name);
        let nodes = status.nodes.iter().filter(|node| match victim {
            Victim::Relay => Some(&node.name) == relay,
            Victim::Coordinator => node.role == Role::Coordinator,
            Victim::Data => node.leaders > 0,
            Victim::Primary => node.primary,
            Victim::Standby => node.role == Role::Oracle && !node.primary,
            Victim::Region => node.region() == status.regions.first().map(|it| &*it.name),
            Victim::All => true,
        });
        let names: Vec<_> = nodes.map(|node| node.name.clone()).collect();
        match victim {
            Victim::Region | Victim::All => Ok(names),
            _ => Ok(vec![
                self.random.choice(names).context("there is no such node")?,
            ]),
        }
    }

    /// Waits until every node has caught up and every shard commits.
    fn settle(&mut self) -> anyhow::Result<ClusterStatus> {
        self.await_status(trouble)?;
        self.await_commits()?;
        self.await_status(trouble)
    }

    fn await_steady_leads(&mut self) -> anyhow::Result<()> {
        let (mut known, mut since) = (Vec::new(), Instant::now());
        self.poll(|stage| {
            let status = stage.cluster.status().map_err(|it| it.to_string())?;
            let terms = Vec::from_iter(groups(&status).map(|group| group.term));
            if terms != known {
                (known, since) = (terms, Instant::now());
            }
            let is_steady = since.elapsed() >= HANDOVER_DELAY;
            is_steady.then_some(()).ok_or("leads keep moving".into())
        })
    }

    fn await_health(&mut self) -> anyhow::Result<()> {
        self.poll_for(LONGEST_PROBATION, |stage| {
            let status = stage.cluster.status().map_err(|it| it.to_string())?;
            sickness(&status).map_or(Ok(()), Err)
        })
    }

    fn await_commits(&mut self) -> anyhow::Result<()> {
        let before = self.recording.commits();
        self.poll(|stage| {
            let now = stage.recording.commits();
            // Each of a shard's two witnesses may have had a commit under way already.
            let idle = now
                .iter()
                .zip(&before)
                .position(|(now, before)| *now <= before + 2);
            idle.map_or(Ok(()), |shard| {
                Err(format!("shard {shard} commits nothing"))
            })
        })
    }

    /// Waits for a status against which there is no `complaint`.
    fn await_status(
        &mut self,
        complaint: impl Fn(&ClusterStatus) -> Option<String>,
    ) -> anyhow::Result<ClusterStatus> {
        self.poll(|stage| {
            let status = stage.cluster.status().map_err(|it| it.to_string())?;
            complaint(&status).map_or(Ok(status), Err)
        })
    }

    fn poll<T>(&mut self, look: impl FnMut(&mut Self) -> Result<T, String>) -> anyhow::Result<T> {
        self.poll_for(TIMEOUT, look)
    }

    /// Gives up at once if a node that should be running has stopped.
    fn poll_for<T>(
        &mut self,
        timeout: Duration,
        mut look: impl FnMut(&mut Self) -> Result<T, String>,
    ) -> anyhow::Result<T> {
        let began = Instant::now();
        loop {
            self.cluster.expect_running()?;
            match look(self) {
                Ok(found) => return Ok(found),
                Err(why) if began.elapsed() > timeout => bail!("after {timeout:?}, {why}"),
                Err(_) => self.stop.sleep(POLL_PAUSE)?,
            }
        }
    }
}

/// The oracles and the data nodes.
fn holders(status: &ClusterStatus) -> Vec<String> {
    let holders = status
        .nodes
        .iter()
        .filter(|it| it.role != Role::Coordinator);
    holders.map(|node| node.name.clone()).collect()
}

fn is_changing(shard: &ShardStatus) -> bool {
    shard.moving.is_some() || shard.splitting.is_some()
}

fn groups(status: &ClusterStatus) -> impl Iterator<Item = &GroupStatus> {
    let shards = status.shards.iter().map(|shard| &shard.group);
    shards.chain([&status.oracle, &status.map])
}

/// How far the terms rose, in those groups that the map has neither made nor moved meanwhile.
/// A group whose lead has gone where the map newly wants it is excused the one election.
fn elections(before: &ClusterStatus, after: &ClusterStatus) -> u64 {
    let shards = before.shards.iter().filter_map(|old| {
        let new = after.shards.iter().find(|it| it.id == old.id)?;
        Some((&old.group, &new.group))
    });
    let pairs = shards.chain([(&before.oracle, &after.oracle), (&before.map, &after.map)]);
    pairs
        .filter_map(|(old, new)| unplanned_elections(old, new))
        .sum()
}

fn unplanned_elections(old: &GroupStatus, new: &GroupStatus) -> Option<u64> {
    let is_unmoved = BTreeSet::from_iter(&old.replicas) == BTreeSet::from_iter(&new.replicas);
    let preferred = new.replicas.first();
    let was_handed_over = preferred != old.replicas.first()
        && preferred != old.leader.as_ref()
        && preferred == new.leader.as_ref();
    let rise = new.term?.0.saturating_sub(old.term?.0);
    is_unmoved.then(|| rise.saturating_sub(was_handed_over.into()))
}

/// Complains until the preferred region leads everything, and could be lost.
fn leaders_abroad(status: &ClusterStatus) -> Option<String> {
    let first = status.regions.first()?;
    let leads_all = first.primary && first.leaders == status.shards.len();
    (!leads_all || !first.can_be_lost)
        .then(|| format!("region {} does not lead, or could not be lost", first.name))
}

fn sickness(status: &ClusterStatus) -> Option<String> {
    let mut nodes = status.nodes.iter();
    nodes.find_map(|node| Some(format!("{} {}", node.name, node.sick.as_ref()?)))
}

fn trouble(status: &ClusterStatus) -> Option<String> {
    let unwell = status.nodes.iter().find(|it| it.state != NodeState::Up);
    let unwell = unwell.map(|node| match &node.waiting {
        Some(why) => format!("{} {why}", node.name),
        None => format!("{} is {}", node.name, node.state),
    });
    let changing = status.shards.iter().find(|shard| is_changing(shard));
    let changing = changing.map(|shard| format!("shard {} is moving or splitting", shard.id));
    let waiting = groups(status).find_map(|group| group.waiting.clone());
    unwell.or(waiting).or(changing)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn group(replicas: &str, leader: char, term: u64) -> GroupStatus {
        GroupStatus {
            replicas: replicas.chars().map(String::from).collect(),
            leader: Some(leader.into()),
            term: Some(base::Term(term)),
            waiting: None,
            demoted: Vec::new(),
        }
    }

    #[test]
    fn a_new_order_excuses_only_the_election_that_it_asks_for() {
        let since = |new| unplanned_elections(&group("abc", 'a', 1), &new);
        assert_eq!(since(group("bac", 'b', 2)), Some(0));
        assert_eq!(since(group("bac", 'b', 3)), Some(1));
        assert_eq!(since(group("bac", 'c', 2)), Some(1));
        assert_eq!(since(group("acb", 'a', 2)), Some(1));
        assert_eq!(since(group("abd", 'a', 2)), None);
    }
}

//! Grey failures: every node stays up, but a link is cut or a machine is slow.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use local::relay::{Cut, Direction};
use placement::{ClusterStatus, NodeStatus, Role};

use super::{POLL_PAUSE, Stage, elections};
use crate::record::{Fault, Reaction, Victim};

/// What a slow network adds to all that its node sends.
const DELAY: Duration = Duration::from_millis(150);
/// A starved node is frozen for the first of these and runs for the second, by turns.
const STARVATION: [Duration; 2] = [Duration::from_millis(90), Duration::from_millis(10)];
/// Long enough to see the cluster react, and then that it stays as it is.
const LEAST_HOLD: Duration = Duration::from_secs(10);

impl Stage<'_> {
    /// Cuts the victim from a peer that needs it: one way, the other way, or both.
    pub(super) fn cut_link(&mut self, fault: &mut Fault, status: &ClusterStatus) -> Result<()> {
        let victim = fault.nodes[0].clone();
        let shares_a_shard = |node: &NodeStatus| {
            let mut groups = status.shards.iter().map(|shard| &shard.group);
            groups.any(|it| it.leader.as_ref() == Some(&victim) && it.replicas.contains(&node.name))
        };
        let peers = status.nodes.iter().filter(|node| match fault.victim {
            Victim::Coordinator => node.leaders > 0,
            Victim::Data | Victim::Relay => node.name != victim && shares_a_shard(node),
            Victim::Primary => node.role == Role::Coordinator,
            Victim::Standby | Victim::Region | Victim::All => node.primary,
        });
        let peers: Vec<_> = peers.map(|node| node.name.clone()).collect();
        let peer = self.random.choice(peers).context("it has no such peer")?;
        let (direction, words) = [
            (Direction::Both, format!("between {victim} and {peer}")),
            (Direction::Outgoing, format!("from {victim} to {peer}")),
            (Direction::Incoming, format!("from {peer} to {victim}")),
        ][self.random.usize(..3)]
        .clone();
        fault.remark = Some(format!("nothing passed {words}"));
        self.cut_from(fault, vec![peer], direction)
    }

    pub(super) fn cut_oracles(&mut self, fault: &mut Fault, status: &ClusterStatus) -> Result<()> {
        self.cut_from(fault, status.oracle.replicas.clone(), Direction::Both)
    }

    pub(super) fn slow_down(&mut self, fault: &mut Fault) -> Result<()> {
        self.cluster.network().cut(Cut {
            delay: Some(DELAY),
            ..Cut::around(&fault.nodes, Direction::Outgoing)
        });
        fault.reaction = Some(self.watch_reaction(&fault.nodes[0], &[])?);
        self.cluster.network().heal();
        Ok(())
    }

    pub(super) fn starve(&mut self, fault: &mut Fault) -> Result<()> {
        let (cluster, victim) = (self.cluster, &fault.nodes[0]);
        let (watching, has_ended) = std::sync::mpsc::channel::<()>();
        let reaction = std::thread::scope(|scope| {
            let starving = scope.spawn(move || {
                let [frozen, running] = STARVATION;
                loop {
                    cluster.freeze(victim)?;
                    std::thread::sleep(frozen);
                    cluster.thaw(victim)?;
                    if has_ended.recv_timeout(running).is_ok() {
                        return anyhow::Ok(());
                    }
                }
            });
            let reaction = self.watch_reaction(victim, &[]);
            let _failed_already = watching.send(());
            starving.join().expect("it does not panic").and(reaction)
        });
        fault.reaction = Some(reaction?);
        Ok(())
    }

    fn cut_from(&mut self, fault: &mut Fault, peers: Vec<String>, way: Direction) -> Result<()> {
        self.cluster.network().cut(Cut {
            only_from: Some(peers.clone()),
            ..Cut::around(&fault.nodes, way)
        });
        fault.reaction = Some(self.watch_reaction(&fault.nodes[0], &peers)?);
        self.cluster.network().heal();
        Ok(())
    }

    /// Lets the harm last, and notes what the status shows. It should name the victim's link to each
    /// of `peers`, or if there are none, call the victim sick.
    fn watch_reaction(&self, victim: &str, peers: &[String]) -> Result<Reaction> {
        let (began, mut reaction) = (Instant::now(), Reaction::default());
        let mut once_leads_left = None;
        while began.elapsed() < self.hold.max(LEAST_HOLD) {
            self.stop.sleep(POLL_PAUSE)?;
            let status = self.cluster.status()?;
            reaction.is_named |= names_fault(&status, victim, peers);
            match &once_leads_left {
                Some(earlier) => reaction.later_elections = elections(earlier, &status),
                None if is_led_by_others(&status, victim) => {
                    reaction.leads_left = Some(self.recording.clock().now());
                    once_leads_left = Some(status);
                }
                None => {}
            }
        }
        Ok(reaction)
    }
}

fn is_led_by_others(status: &ClusterStatus, victim: &str) -> bool {
    super::groups(status).all(|group| group.leader.as_ref().is_some_and(|it| it != victim))
}

fn names_fault(status: &ClusterStatus, victim: &str, peers: &[String]) -> bool {
    let node = |name: &str| status.nodes.iter().find(|it| it.name == name);
    let misses = |from: &str, to: &str| {
        node(from).is_some_and(|it| it.cannot_reach.iter().any(|peer| peer == to))
    };
    match peers {
        [] => node(victim).is_some_and(|it| it.sick.is_some()),
        _ => (peers.iter()).all(|peer| misses(victim, peer) || misses(peer, victim)),
    }
}

//! How each harm is done, and undone.

use anyhow::Result;
use base::ShardId;
use local::relay::{Cut, Direction};
use placement::{ClusterStatus, GroupStatus};

use super::{Stage, folders, trouble};
use crate::record::{Fault, Harm, Standoff, Victim};
use crate::recorder::SURGE_CLIENTS;

impl Stage<'_> {
    pub(super) fn harm(&mut self, fault: &mut Fault, status: &ClusterStatus) -> Result<()> {
        let node = &fault.nodes[0].clone();
        match fault.harm {
            Harm::Kill => self.kill(&fault.nodes),
            Harm::Freeze => self.freeze(&fault.nodes),
            Harm::Cut => self.cut(&fault.nodes, Direction::Both),
            Harm::Mute => self.cut(&fault.nodes, Direction::Outgoing),
            Harm::Deafen => self.cut(&fault.nodes, Direction::Incoming),
            Harm::Split => {
                fault
                    .nodes
                    .extend(self.choose(Victim::Coordinator, status)?);
                self.cut(&fault.nodes, Direction::Both)
            }
            Harm::CutLink => self.cut_link(fault, status),
            Harm::CutOracles => self.cut_oracles(fault, status),
            Harm::Slow => self.slow_down(fault),
            Harm::Starve => self.starve(fault),
            Harm::Wipe => self.wipe(node),
            Harm::Rollback => self.roll_back(node),
            Harm::Standoff => self.stand_off(fault, status),
            Harm::FlipLog => self.flip(fault, &folders::TO_LOG),
            Harm::FlipStore => self.flip(fault, &folders::TO_STORE),
            Harm::Fill => self.fill(node),
            Harm::Overload => self.overload(fault),
            Harm::Restart => self.restart(fault),
            Harm::Grow => self.grow(fault),
            Harm::Drain => self.drain(node),
            Harm::Lose => self.lose(fault),
            Harm::Replace => self.replace_oracle(node),
            Harm::KillSplitting => self.kill_splitting(fault, status),
            Harm::KillMoving => self.kill_moving(fault),
            Harm::Zone => self.lose_zone(fault, status),
            Harm::Blackout => self.black_out(fault, status),
            Harm::LastCopy => self.leave_one_copy(fault, status),
            Harm::Clock => unreachable!("no schedule names it"),
        }
    }

    pub(super) fn kill(&mut self, nodes: &[String]) -> Result<()> {
        self.cluster.kill(nodes)?;
        self.stop.sleep(self.hold)?;
        nodes.iter().try_for_each(|node| self.cluster.launch(node))
    }

    fn lose_zone(&mut self, fault: &mut Fault, status: &ClusterStatus) -> Result<()> {
        let zone = [
            self.choose(Victim::Primary, status)?,
            self.choose(Victim::Data, status)?,
        ]
        .concat();
        zone.iter()
            .try_for_each(|node| self.cluster.set_aside(node))?;
        let status = self.await_status(|status| {
            let has_a_vote = |node: &&String| {
                super::groups(status)
                    .any(|it| it.replicas.contains(node) && !it.demoted.contains(node))
            };
            (zone.iter().find(has_a_vote)).map(|node| format!("{node} is not demoted"))
        })?;
        self.stop.sleep(self.hold)?;
        for victim in [Victim::Data, Victim::Primary] {
            let restarted = self.choose(victim, &status)?;
            self.kill(&restarted)?;
            self.await_commits()?;
        }
        fault.remark = Some(format!("it served again without {}", zone.join(" and ")));
        zone.iter()
            .try_for_each(|node| self.cluster.bring_back(node))
    }

    fn freeze(&mut self, nodes: &[String]) -> Result<()> {
        nodes.iter().try_for_each(|it| self.cluster.freeze(it))?;
        self.stop.sleep(self.hold)?;
        nodes.iter().try_for_each(|it| self.cluster.thaw(it))
    }

    fn cut(&mut self, nodes: &[String], direction: Direction) -> Result<()> {
        self.cluster.network().cut(Cut::around(nodes, direction));
        self.stop.sleep(self.hold)?;
        self.cluster.network().heal();
        Ok(())
    }

    fn wipe(&mut self, node: &str) -> Result<()> {
        self.cluster.kill(&[node])?;
        folders::empty(&self.cluster.folder(node)?)?;
        self.cluster.launch(node)?;
        self.stop.sleep(self.hold)
    }

    /// The node comes back at once, while the others may still believe in its last life.
    fn roll_back(&mut self, node: &str) -> Result<()> {
        self.copy_disk(node)?;
        self.stop.sleep(self.hold)?;
        self.settle()?;
        self.cluster.kill(&[node])?;
        self.start_on_old_disk(node)?;
        self.stop.sleep(self.hold)
    }

    /// Of a group's three members, one lags while the other two take writes. Then one of those two
    /// forgets them, and the other is cut off. The two that can talk are a majority that has never
    /// heard of the writes.
    fn stand_off(&mut self, fault: &mut Fault, status: &ClusterStatus) -> Result<()> {
        let leader = fault.nodes.first();
        let mut shards = status.shards.iter();
        let shard = shards
            .find(|it| it.group.leader.as_ref() == leader)
            .map(|it| it.id);
        fault.nodes = group(status, shard).replicas.clone();
        self.random.shuffle(&mut fault.nodes);
        let [holder, forgetter, laggard] = &fault.nodes[..] else {
            anyhow::bail!("a group has three members, not {:?}", fault.nodes);
        };
        let apart = |node: &str| Cut::around(&[node.into()], Direction::Both);

        self.copy_disk(forgetter)?;
        self.settle()?;
        self.cluster.network().cut(apart(laggard));
        self.stop.sleep(self.hold)?;
        self.await_commits()?;
        self.cluster.kill(&[forgetter])?;
        self.cluster.network().cut(apart(holder));
        let began = self.recording.clock().now();
        self.start_on_old_disk(forgetter)?;
        self.stop.sleep(self.hold)?;

        let why = |status: &ClusterStatus| group(status, shard).waiting.clone();
        let status = self.await_status(|status| {
            let is_explained = why(status).is_some_and(|why| why.contains("not old"));
            (!is_explained).then(|| format!("the status says {:?}", group(status, shard)))
        });
        fault.standoff = Some(Standoff {
            span: self.recording.clock().since(began),
            shard: shard.map(|shard| shard.0),
            holder: holder.clone(),
            explanation: status.as_ref().ok().and_then(why),
        });
        self.cluster.network().heal();
        Ok(())
    }

    /// The node may stop, or repair itself. Either way its folder is then emptied, as an operator
    /// would: damage that it has yet to read would otherwise be a second fault later.
    fn flip(&mut self, fault: &mut Fault, damage: &folders::Damage) -> Result<()> {
        let node = &fault.nodes[0];
        self.cluster.kill(&[node])?;
        let folder = self.cluster.folder(node)?;
        let file = folders::flip_bits(&folder, damage, &mut self.random)?;
        self.cluster.launch(node)?;
        // Long enough for it to lead its shards again, and to be audited.
        self.stop.sleep(self.hold * 2)?;
        let served = self
            .await_status(trouble)
            .and_then(|_| self.await_commits());
        let outcome = match self.cluster.last_words(node) {
            Some(words) => format!("it stopped, saying: {words}"),
            None => served.map(|()| "it caught up and served".into())?,
        };
        let file = file.file_name().unwrap_or_default().display();
        fault.remark = Some(format!("with {file} damaged, {outcome}"));
        self.wipe(node)
    }

    fn fill(&mut self, node: &str) -> Result<()> {
        self.cluster.fill_disk(node)?;
        self.stop.sleep(self.hold)?;
        let has_halted = self.cluster.last_words(node).is_some();
        anyhow::ensure!(has_halted, "{node} runs on, though it can write nothing");
        self.cluster.launch(node)
    }

    fn overload(&mut self, fault: &mut Fault) -> Result<()> {
        fault.nodes.clear();
        let report = self.recording.surge(|| self.stop.sleep(self.hold * 2))?;
        let (rate, latency) = (report.commits_per_second, report.latency);
        fault.remark = Some(format!(
            "{SURGE_CLIENTS} more clients got {rate:.0} commits/s: {latency}"
        ));
        Ok(())
    }

    /// A frozen node's folder is as a crash would leave it.
    fn copy_disk(&mut self, node: &str) -> Result<()> {
        self.cluster.freeze(node)?;
        let folder = self.cluster.folder(node)?;
        folders::copy(&folder, &folder.with_extension("old"))?;
        self.cluster.thaw(node)
    }

    fn start_on_old_disk(&mut self, node: &str) -> Result<()> {
        let folder = self.cluster.folder(node)?;
        folders::put_back(&folder.with_extension("old"), &folder)?;
        self.cluster.launch(node)
    }
}

/// The group of `shard`, or else the oracle's.
fn group(status: &ClusterStatus, shard: Option<ShardId>) -> &GroupStatus {
    let shard = status.shards.iter().find(|it| Some(it.id) == shard);
    shard.map_or(&status.oracle, |shard| &shard.group)
}

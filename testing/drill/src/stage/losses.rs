//! Losses that the cluster cannot get over by itself, and the one command that `status` gives for each.

use anyhow::{Context, Result, ensure};
use placement::{ClusterStatus, NodeState, Role, Standing};

use super::{Stage, groups, holders};
use crate::record::{Fault, Victim};

impl Stage<'_> {
    /// Every node dies at once, and one oracle and one data node never come back.
    pub(super) fn black_out(&mut self, fault: &mut Fault, status: &ClusterStatus) -> Result<()> {
        let oracle = self.choose(Victim::Primary, status)?.remove(0);
        let data = self.choose(Victim::Data, status)?.remove(0);
        self.cluster.kill(&fault.nodes)?;
        self.cluster.set_aside(&oracle)?;
        self.cluster.set_aside(&data)?;
        self.stop.sleep(self.hold)?;
        for node in fault
            .nodes
            .iter()
            .filter(|it| ![&oracle, &data].contains(it))
        {
            self.cluster.launch(node)?;
        }
        let mut returning = holders(status);
        returning.retain(|it| ![&oracle, &data].contains(&it));
        // The word is given only for the nodes that run by then, and one may be slow to start.
        self.await_status(|status| {
            let running = status.nodes.iter().filter(|it| it.state != NodeState::Down);
            let running = Vec::from_iter(running.map(|it| &it.name));
            let late = returning.iter().find(|it| !running.contains(it));
            late.map(|node| format!("{node} is not back"))
        })?;
        self.follow_advice("vouch --all", "")?;
        self.await_commits()?;
        fault.remark = Some(format!("one command went on without {oracle} and {data}"));
        self.add_spare_oracle()?;
        self.remove(&oracle)?;
        self.add_data_node()?;
        self.remove(&data)
    }

    /// Two members of a group die for good. The group commits in between, so the third member has
    /// all that was acknowledged, and every promise must hold.
    pub(super) fn leave_one_copy(
        &mut self,
        fault: &mut Fault,
        status: &ClusterStatus,
    ) -> Result<()> {
        let leads = |it: &&placement::GroupStatus| it.leader.as_ref() == fault.nodes.first();
        let group = groups(status)
            .find(leads)
            .context("the node leads nothing")?;
        fault.nodes = group.replicas.clone();
        self.random.shuffle(&mut fault.nodes);
        fault.nodes.truncate(2);
        self.cluster.set_aside(&fault.nodes[0])?;
        self.await_commits()?;
        self.cluster.set_aside(&fault.nodes[1])?;
        self.stop.sleep(self.hold)?;
        self.follow_advice("recover", " --yes")?;
        self.await_commits()?;
        for node in &fault.nodes {
            self.expect_refusal(node)?;
        }
        let role = match fault.victim {
            Victim::Data => Role::Data,
            _ => Role::Oracle,
        };
        for _ in &fault.nodes {
            self.cluster.add(role)?;
        }
        self.await_status(|status| {
            let evicted = status
                .nodes
                .iter()
                .find(|it| it.standing == Standing::Evicted);
            evicted.map(|node| format!("nobody has taken the place of {}", node.name))
        })?;
        (fault.nodes.iter()).try_for_each(|node| self.cluster.bury(node))?;
        fault.remark =
            Some("one command went on from the last copy, and the lost were refused".into());
        Ok(())
    }

    /// Runs `ledgerline COMMAND` once the status names it.
    fn follow_advice(&mut self, command: &str, options: &str) -> Result<()> {
        let quoted = format!("`ledgerline {command}`");
        self.await_status(|status| {
            let mut reasons = groups(status).flat_map(|group| &group.waiting);
            let is_named = reasons.any(|why| why.contains(&quoted));
            (!is_named).then(|| format!("the status does not name {quoted}"))
        })?;
        self.operate(&format!("{command}{options}"))
    }

    fn expect_refusal(&mut self, node: &str) -> Result<()> {
        self.cluster.launch(node)?;
        let words = self.poll(|stage| {
            let words = stage.cluster.last_words(node);
            words.ok_or_else(|| format!("{node} was evicted, and runs again"))
        })?;
        ensure!(
            words.contains("given up"),
            "{node} stopped, saying: {words}"
        );
        Ok(())
    }
}

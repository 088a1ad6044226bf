//! Keeps every quorum in two regions while a group's members change.
//!
//! A goal gives no region a majority of the group's *seats*, which are its voters and its demoted members.
//! These rules keep that true of each configuration on the way from one goal to the next. The demoted count,
//! since each regains its vote as soon as it answers. Among nodes of one region, or of none, the rules allow
//! every step.

use base::NodeId;

use super::{Configuration, Health, Site, names};

impl Configuration {
    /// Whether `incoming` may become a voter, in the place of `outgoing` or else of the last of the demoted.
    pub(super) fn keeps_regions_apart(
        &self,
        incoming: NodeId,
        outgoing: Option<NodeId>,
        health: impl Fn(NodeId) -> Health,
    ) -> bool {
        let site = health(incoming).site;
        let is_in_region = |node: NodeId| health(node).site.shares_a_region_with(site);
        let displaced = match outgoing {
            None if self.is_demoted(incoming) => Some(incoming),
            None => self.demoted().last().map(|it| it.node),
            voter => voter,
        };
        let seats = self.voters.iter().chain(self.demoted());
        let seated = seats.filter(|it| is_in_region(it.node)).count();
        let wanted = self
            .goal
            .members
            .iter()
            .filter(|it| is_in_region(it.node))
            .count();
        displaced.is_some_and(is_in_region)
            || seated < wanted.max(self.goal.members.len() / 2)
            || base::planted!("swap-across-regions")
    }

    /// A demoted member that is no longer wanted, and whose seat a newcomer of its region is waiting for.
    ///
    /// A newcomer always takes the seat of the last of the demoted, so this one must first be put last. That
    /// is a step by itself, with no swap before or after it, and so it changes no quorum.
    pub(super) fn demoted_in_the_way(&self, health: impl Fn(NodeId) -> Health) -> Option<NodeId> {
        let newcomers = self
            .learners
            .iter()
            .skip(self.vacancies())
            .map(|it| it.node);
        let mut waiting = newcomers
            .filter(|&it| health(it).has_copy && !self.keeps_regions_apart(it, None, &health));
        let unwanted = || {
            self.demoted()
                .filter(|it| !names(&self.goal.members, it.node))
        };
        waiting.find_map(|newcomer| {
            let site = health(newcomer).site;
            unwanted()
                .map(|it| it.node)
                .find(|&it| health(it).site.shares_a_region_with(site))
        })
    }

    /// Whether the goal prefers the region of `node` to that of `other`, for its leader.
    pub fn prefers_region_of(
        &self,
        node: NodeId,
        other: NodeId,
        site: impl Fn(NodeId) -> Site,
    ) -> bool {
        let rank = |of: NodeId| {
            let mut members = self.goal.members.iter();
            (members.position(|it| site(it.node).shares_a_region_with(site(of))))
                .unwrap_or(usize::MAX)
        };
        rank(node) < rank(other)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use fastrand::Rng;

    use super::*;
    use crate::{Member, ReplicaSet};

    const REGIONS: u32 = 3;
    const NODES: u32 = 12;

    fn region(node: NodeId) -> u32 {
        node.0 % REGIONS
    }

    /// A replica set that gives no region a majority, and mostly keeps the members of `earlier`.
    fn draw_goal(random: &mut Rng, copies: usize, earlier: Option<&ReplicaSet>) -> ReplicaSet {
        let kept = earlier.iter().flat_map(|it| &it.members).map(|it| it.node);
        let mut candidates = Vec::from_iter(kept.filter(|_| random.u32(..3) > 0));
        let mut others = Vec::from_iter((1..=NODES).map(NodeId));
        random.shuffle(&mut others);
        candidates.extend(others);
        let mut members = Vec::<Member>::new();
        for node in candidates {
            let beside = members
                .iter()
                .filter(|it| region(it.node) == region(node))
                .count();
            if members.len() < copies && beside < copies / 2 && !names(&members, node) {
                let address = "somewhere:1".into();
                members.push(Member { node, address });
            }
        }
        let version = earlier.map_or(0, |it| it.version + 1);
        ReplicaSet { version, members }
    }

    /// The next configuration under any leader that would log one, while the nodes `down` are silent.
    fn step(
        from: &Configuration,
        aim: &ReplicaSet,
        down: &BTreeSet<NodeId>,
    ) -> Option<Configuration> {
        let health = |node: NodeId| {
            let (is_up, zone) = (!down.contains(&node), (node.0 % (2 * REGIONS)).to_string());
            Health {
                has_copy: is_up,
                is_prompt: is_up,
                can_vote: is_up,
                is_behind: false,
                is_absent: !is_up,
                site: Site::new(&node.to_string(), Some(&zone))
                    .in_region(Some(&region(node).to_string())),
            }
        };
        let mut leaders = from.voters.iter().filter(|it| !down.contains(&it.node));
        let has_quorum = from.is_quorum(|it| !down.contains(&it));
        leaders
            .find_map(|it| from.next(aim, it.node, health))
            .filter(|_| has_quorum)
    }

    /// Changes the goal, and silences nodes, at random. Returns a configuration in which one region is a quorum.
    fn find_quorum_in_one_region(seed: u64) -> Option<Configuration> {
        let random = &mut Rng::with_seed(seed);
        let copies = [3, 5][seed as usize % 2];
        let mut aim = draw_goal(random, copies, None);
        let (mut latest, mut down) = (Configuration::stand_in(&aim), BTreeSet::new());
        for round in 0..400 {
            match random.u32(..12) {
                _ if round >= 300 => down.clear(),
                0 => aim = draw_goal(random, copies, Some(&aim)),
                1 => drop(down.insert(NodeId(random.u32(1..=NODES)))),
                2 => down.retain(|_| random.u32(..3) > 0),
                _ => {}
            }
            latest = step(&latest, &aim, &down).unwrap_or(latest);
            let is_unsafe = |it: &Configuration| {
                (0..REGIONS).any(|one| it.is_quorum(|node| region(node) == one))
            };
            if is_unsafe(&latest) || latest.reinstated().as_ref().is_some_and(is_unsafe) {
                return Some(latest);
            }
        }
        assert_eq!(
            latest.reached, aim.version,
            "seed {seed} is stuck at {latest:?}"
        );
        None
    }

    #[test]
    fn every_quorum_spans_two_regions_whatever_moves_and_demotions_overlap() {
        assert_eq!((0..2000).find_map(find_quorum_in_one_region), None);
        base::probe::plant(Some("swap-across-regions"));
        let found = (0..2000).find_map(find_quorum_in_one_region);
        base::probe::plant(None);
        assert!(
            found.is_some(),
            "the search cannot tell that the rule is missing"
        );
    }

    /// Nodes 3 and 2 are demoted, in that order. Node 9 is to replace node 3, and node 2's region stays down.
    #[test]
    fn a_dead_member_is_replaced_within_its_region_while_another_region_is_down() {
        let replica_set = |version, nodes: [u32; 5]| {
            let member = |node| Member {
                node: NodeId(node),
                address: "somewhere:1".into(),
            };
            ReplicaSet {
                version,
                members: nodes.map(member).into(),
            }
        };
        let (first, second) = (
            replica_set(0, [3, 6, 1, 4, 2]),
            replica_set(1, [9, 6, 1, 4, 2]),
        );
        let mut latest = Configuration::stand_in(&first);
        for (aim, down) in [(&first, &[3][..]), (&first, &[3, 2]), (&second, &[3, 2])] {
            let down = down.iter().copied().map(NodeId).collect();
            while let Some(next) = step(&latest, aim, &down) {
                latest = next;
            }
        }
        assert!(
            latest.is_voter(NodeId(9)) && latest.is_demoted(NodeId(2)),
            "{latest:?}"
        );
        assert!(!latest.has_member(NodeId(3)));
    }
}

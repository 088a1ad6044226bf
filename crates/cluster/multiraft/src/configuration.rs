//! Who a group's members are at one point of its log, and the next step towards its goal.
//!
//! A configuration is a log entry, and holds as soon as it is in the log. A leader logs one only
//! when the last is committed. Voters change one swap at a time, and each swap takes these steps:
//!
//! 1. the newcomer is a *learner*, which is sent the data and counts for nothing;
//! 2. the swap is *announced*, so that the newcomer is named in a committed entry before it can
//!    stand, and a replica that has forgotten voting for it still hears of it;
//! 3. the swap is *joint*: everything needs a majority of the old voters and one of the new;
//! 4. the new voters are alone, and the one that left is `former`;
//! 5. it is dropped. Any log with this entry proves that the last one was committed.
//!
//! A voter that stays silent is *demoted* to a learner by the same steps, so that a replica which restarts
//! need not wait for its answer. It is promoted as soon as it answers. Demotion never makes a quorum
//! smaller: a group of three keeps two voters and needs both, and one of five keeps three and needs all.
//! So a majority of the voters and the demoted together always holds a voter that has every commit.
//! Meanwhile another voter may be swapped, and the demoted keep their places.

mod regions;

use base::{NodeId, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::message::MAX_COUNT;
use crate::{Member, ReplicaSet};

/// Begins an entry that holds a configuration. As the length of a command, it would be absurd.
const TAG: [u8; 5] = [0xff, 0xff, 0xff, 0xff, 0x0f];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// How many have been logged, with this one. Number 0 stands in until the first is.
    pub number: u64,
    pub goal: ReplicaSet,
    /// The version of the latest replica set that the group has wholly reached.
    pub reached: u64,
    pub voters: Vec<Member>,
    pub learners: Vec<Member>,
    pub swap: Option<(Swap, Stage)>,
    /// Those who could stand or vote under the last configuration, and cannot under this one.
    former: Vec<Member>,
}

/// A learner that becomes a voter, or a voter that leaves, or both at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Swap {
    pub incoming: Option<NodeId>,
    pub outgoing: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    Announced,
    Joint,
}

/// Hashes of the names of the machine, the zone and the region with which a node may fail.
#[derive(Clone, Copy, Default)]
pub struct Site {
    machine: u64,
    /// That of its machine, if it has no zone.
    zone: u64,
    /// Nodes that name no region all have the same.
    region: u64,
}

impl Site {
    pub fn new(machine: &str, zone: Option<&str>) -> Self {
        let [machine, zone] = [machine, zone.unwrap_or(machine)].map(|it| xxh3_64(it.as_bytes()));
        Self {
            machine,
            zone,
            region: 0,
        }
    }

    pub fn in_region(self, region: Option<&str>) -> Self {
        let region = region.map_or(0, |it| xxh3_64(it.as_bytes()));
        Self { region, ..self }
    }

    pub(crate) fn shares_a_region_with(self, other: Self) -> bool {
        self.region == other.region
    }
}

/// What the leader makes of a member.
#[derive(Clone, Copy)]
pub struct Health {
    /// It holds the data, and keeps up with the log.
    pub has_copy: bool,
    /// It has answered lately, however little it holds.
    pub is_prompt: bool,
    /// As a voter, it would help to commit.
    pub can_vote: bool,
    /// It is a voter that has yet to sync the latest configuration, since its disk is slow or has hung.
    pub is_behind: bool,
    /// It has said nothing for long enough to be demoted, and no other node reaches it either.
    pub is_absent: bool,
    pub site: Site,
}

impl Health {
    fn is_proven(self) -> bool {
        self.can_vote && !self.is_behind
    }
}

impl Configuration {
    pub fn stand_in(replica_set: &ReplicaSet) -> Self {
        Self {
            number: 0,
            goal: replica_set.clone(),
            reached: replica_set.version,
            voters: replica_set.members.clone(),
            learners: Vec::new(),
            swap: None,
            former: Vec::new(),
        }
    }

    /// This configuration with `survivor` as its only member. The goal's others will join it as learners.
    pub fn with_only(&self, survivor: Member, reached: u64) -> Self {
        Self {
            number: self.number,
            reached: self.reached.max(reached),
            voters: vec![survivor],
            ..Self::stand_in(&self.goal)
        }
    }

    pub fn is_in(entry: &[u8]) -> bool {
        entry.starts_with(&TAG)
    }

    /// Returns nothing if the entry holds commands, or is malformed.
    pub fn from_entry(entry: &[u8]) -> Option<Self> {
        let configuration = codec::decode(entry.strip_prefix(&TAG)?).ok();
        configuration.filter(Self::is_sound)
    }

    pub fn to_entry(&self) -> Vec<u8> {
        let mut entry = TAG.to_vec();
        codec::encode_into(self, &mut entry);
        entry
    }

    /// Whether a sound leader could have made this. `raft` would panic on any other.
    pub fn is_sound(&self) -> bool {
        let is_swap_sound = self.swap.is_none_or(|(swap, _)| {
            swap.incoming.is_none_or(|node| names(&self.learners, node))
                && swap.outgoing.is_none_or(|node| names(&self.voters, node))
                && self.voters_after(swap).next().is_some()
        });
        self.number < MAX_COUNT
            && !self.voters.is_empty()
            && are_distinct(self.members())
            && are_distinct(self.goal.members.iter())
            && is_swap_sound
    }

    /// Those that a leader sends its log to.
    pub fn members(&self) -> impl Iterator<Item = &Member> + Clone {
        self.voters.iter().chain(&self.learners)
    }

    pub fn has_member(&self, node: NodeId) -> bool {
        self.members().any(|member| member.node == node)
    }

    pub fn joint_swap(&self) -> Option<Swap> {
        let (swap, stage) = self.swap?;
        (stage == Stage::Joint).then_some(swap)
    }

    pub fn is_voter(&self, node: NodeId) -> bool {
        names(&self.voters, node)
            || self
                .joint_swap()
                .is_some_and(|it| it.incoming == Some(node))
    }

    /// Whether the members of which `agrees` is true could commit an entry.
    pub fn is_quorum(&self, agrees: impl Fn(NodeId) -> bool) -> bool {
        let is_new_quorum = |swap| self.is_quorum_of(self.voters_after(swap), &agrees);
        self.is_quorum_of(self.voters.iter(), &agrees)
            && self.joint_swap().is_none_or(is_new_quorum)
    }

    /// How many of so many `voters` must agree.
    pub fn quorum(&self, voters: usize) -> usize {
        match base::planted!("shrink-the-quorum-by-demoting") {
            true => voters / 2 + 1,
            false => (voters / 2 + 1).max(self.fewest_voters().min(voters)),
        }
    }

    /// The learners that are to fill the places of voters which the goal wants and the group lacks.
    pub fn demoted(&self) -> impl Iterator<Item = &Member> + Clone {
        self.learners.iter().take(self.vacancies())
    }

    pub fn is_demoted(&self, node: NodeId) -> bool {
        self.demoted().any(|it| it.node == node)
    }

    /// The demoted, if they need no copy to become voters, because the quorum would not grow.
    pub fn promotable(&self) -> impl Iterator<Item = NodeId> {
        let demoted = self.demoted().map(|it| it.node);
        demoted.filter(|_| {
            self.voters.len() >= self.fewest_voters() && !base::planted!("promote-once-caught-up")
        })
    }

    /// This configuration with the demoted as voters, if each of its quorums meets each of this one's.
    ///
    /// A newcomer that is being promoted takes the place of the last of the demoted, and another log may
    /// show that as done. So its promotion becomes a swap of those two, at the same stage. Its swap for a
    /// voter stays as it is.
    pub fn reinstated(&self) -> Option<Self> {
        let voters = Vec::from_iter(self.voters.iter().chain(self.demoted()).cloned());
        let is_demoting = self.joint_swap().is_some_and(|it| it.incoming.is_none());
        let newcomer = self
            .swap
            .filter(|(swap, _)| swap.incoming.is_some_and(|it| !names(&voters, it)));
        let is_sound = (self.voters.len() < voters.len() || is_demoting)
            && self.voters.len() >= self.fewest_voters()
            && voters.len() <= self.goal.members.len()
            && (newcomer.is_some()
                || self
                    .swap
                    .is_none_or(|(it, _)| it.incoming.and(it.outgoing).is_none()));
        let outgoing = newcomer
            .and_then(|(it, _)| it.outgoing)
            .or(voters.last().map(|it| it.node));
        is_sound.then(|| Self {
            learners: self.learners[voters.len() - self.voters.len()..].to_vec(),
            voters,
            swap: newcomer
                .filter(|_| !base::planted!("reinstate-past-a-newcomer"))
                .map(|(swap, stage)| (Swap { outgoing, ..swap }, stage)),
            ..self.clone()
        })
    }

    /// The sets of voters of which an election needs a majority.
    pub fn electorates(&self) -> Vec<Vec<NodeId>> {
        let old = self.voters.iter().map(|it| it.node).collect();
        let new = |swap| self.voters_after(swap).map(|it| it.node).collect();
        [old]
            .into_iter()
            .chain(self.joint_swap().map(new))
            .collect()
    }

    /// Those who may vote under this configuration, under the next, or under any rival for its
    /// place in the log. A restarted replica must hear from them all.
    pub fn witnesses(&self) -> impl Iterator<Item = &Member> {
        self.electors().chain(&self.former)
    }

    /// Whether this, as the latest in the log of `voter`, shows that nothing counts on `node`.
    pub fn excuses(&self, node: NodeId, voter: NodeId) -> bool {
        (self.goal.members.len(), self.voters.len()) == (3, 2)
            && names(&self.voters, voter)
            && self.is_demoted(node)
            && self.joint_swap().is_none()
    }

    /// How many voters are preferred to `node` as leader. All are, if it has no vote.
    pub fn rank(&self, node: NodeId) -> usize {
        let preference = |node| {
            let place = self.goal.members.iter().position(|it| it.node == node);
            (place.unwrap_or(usize::MAX), node)
        };
        let voters = self.members().filter(|it| self.is_voter(it.node));
        voters
            .filter(|it| preference(it.node) < preference(node) || !self.is_voter(node))
            .count()
    }

    /// What `leader` logs once this configuration is committed, if anything.
    pub fn next(
        &self,
        aim: &ReplicaSet,
        leader: NodeId,
        health: impl Fn(NodeId) -> Health,
    ) -> Option<Self> {
        let mut next = self.clone();
        if self.number > 0 {
            if aim.version > self.goal.version {
                next.goal = aim.clone();
            }
            next.advance(leader, health)?;
            let has_left = |it: &&Member| !next.electors().any(|elector| elector == *it);
            // A demoted member that is replaced may have been reinstated in a rival log, and stood.
            let replaced = self
                .demoted()
                .filter(|it| self.reinstated().is_some() && !next.is_demoted(it.node));
            next.former = self
                .electors()
                .chain(replaced)
                .filter(has_left)
                .cloned()
                .collect();
            if next.is_at_goal() {
                next.reached = next.goal.version;
            }
        }
        (self.number == 0 || next != *self).then(|| Self {
            number: self.number + 1,
            ..next
        })
    }

    /// Returns nothing if the next step is for another leader to take.
    fn advance(&mut self, leader: NodeId, health: impl Fn(NodeId) -> Health) -> Option<()> {
        let (mut demoted, voters) = (Vec::from_iter(self.demoted().cloned()), self.voters.clone());
        if self.swap.is_none() && self.choose_swap(leader, &health).is_none() {
            let in_the_way = self.demoted_in_the_way(&health);
            demoted.sort_by_key(|it| Some(it.node) == in_the_way);
        }
        self.swap = match self.swap {
            Some((swap, Stage::Joint)) if swap.outgoing == Some(leader) => return None,
            Some((swap, Stage::Joint)) => {
                self.voters = self.voters_after(swap).cloned().collect();
                None
            }
            Some((announced, Stage::Announced)) => {
                // A slow disk is waited for. To withdraw the swap would only give it more to sync.
                let is_proven = |node| health(node).is_proven();
                let stage = match self.is_quorum_of(self.voters_after(announced), is_proven) {
                    true => Stage::Joint,
                    false => Stage::Announced,
                };
                (self.choose_swap(leader, health) == Some(announced)).then_some((announced, stage))
            }
            None if base::planted!("swap-voters-unannounced") => {
                (self.choose_swap(leader, health)).map(|swap| (swap, Stage::Joint))
            }
            None => (self.choose_swap(leader, health)).map(|swap| (swap, Stage::Announced)),
        };
        // One that is demoted may return before its replacement has a copy, so it stays though unwanted.
        let earlier = (demoted.iter().chain(&voters)).filter(|it| !names(&self.voters, it.node));
        self.learners = earlier.take(self.vacancies()).cloned().collect();
        for member in &self.goal.members {
            if !self.has_member(member.node) {
                self.learners.push(member.clone());
            }
        }
        Some(())
    }

    fn choose_swap(&self, leader: NodeId, health: impl Fn(NodeId) -> Health) -> Option<Swap> {
        let can_commit =
            |swap: &Swap| self.is_quorum_of(self.voters_after(*swap), |node| health(node).can_vote);
        let step = self.step_to_goal(leader, &health).filter(can_commit);
        step.or_else(|| self.demotion(&health).filter(can_commit))
    }

    /// A voter leaves only for a learner that has a copy, unless no more are wanted. The first to
    /// go is one that is of no help, and the last is the leader. But a machine or a zone that has all the
    /// voters that the goal gives it takes a newcomer only in exchange for one of its own. So does a region, which
    /// is a [firm rule](regions).
    ///
    /// A vacancy is filled first, unless it is kept for a demoted member that is wanted and still away.
    fn step_to_goal(&self, leader: NodeId, health: impl Fn(NodeId) -> Health) -> Option<Swap> {
        let wanted = self.goal.members.iter().map(|member| member.node);
        let missing = wanted.filter(|&node| !names(&self.voters, node));
        let is_ready = |&node: &NodeId| names(&self.learners, node) && health(node).has_copy;
        let is_full = |node, part: fn(Site) -> u64| {
            let shares = |it: &&Member| part(health(it.node).site) == part(health(node).site);
            self.voters.iter().filter(shares).count()
                >= self.goal.members.iter().filter(shares).count()
        };
        let is_kept = |it: &NodeId| {
            names(&self.goal.members, *it)
                && !health(*it).is_prompt
                && !base::planted!("await-the-demoted")
        };
        if self.vacancies() > self.promotable().filter(is_kept).count() {
            let missing = missing.filter(|&node| {
                !is_full(node, |it| it.zone) && self.keeps_regions_apart(node, None, &health)
            });
            let mut candidates = missing.chain(self.demoted().map(|it| it.node));
            let returned = || self.promotable().find(|&it| health(it).is_prompt);
            let (incoming, outgoing) = (Some(candidates.find(is_ready).or_else(returned)?), None);
            return Some(Swap { incoming, outgoing });
        }
        let mut missing = missing.filter(|it| !self.is_demoted(*it)).peekable();
        let incoming = match missing.peek() {
            Some(_) => Some(missing.find(is_ready)?),
            None => None,
        };
        let voters = self.voters.iter().map(|member| member.node);
        let unwanted = voters.filter(|&node| !names(&self.goal.members, node));
        let crowds = |outgoing, part: fn(Site) -> u64| {
            incoming.is_some_and(|it| {
                is_full(it, part) && part(health(it).site) != part(health(outgoing).site)
            })
        };
        let outgoing = unwanted.min_by_key(|&node| {
            let crowding = (
                incoming.is_some_and(|it| !self.keeps_regions_apart(it, Some(node), &health)),
                crowds(node, |it| it.machine),
                crowds(node, |it| it.zone),
            );
            (crowding, health(node).is_proven(), node == leader)
        });
        incoming.or(outgoing).map(|_| Swap { incoming, outgoing })
    }

    fn demotion(&self, health: impl Fn(NodeId) -> Health) -> Option<Swap> {
        let absent = self.voters.iter().find(|it| health(it.node).is_absent)?;
        let (incoming, outgoing) = (None, Some(absent.node));
        (self.voters.len() > self.fewest_voters()).then_some(Swap { incoming, outgoing })
    }

    fn fewest_voters(&self) -> usize {
        (self.goal.members.len() / 2 + 1).max(2)
    }

    fn vacancies(&self) -> usize {
        self.goal.members.len().saturating_sub(self.voters.len())
    }

    fn is_quorum_of<'a>(
        &self,
        voters: impl Iterator<Item = &'a Member> + Clone,
        agrees: impl Fn(NodeId) -> bool,
    ) -> bool {
        voters.clone().filter(|it| agrees(it.node)).count() >= self.quorum(voters.count())
    }

    /// A member that is demoted holds that up no more than a silent voter does.
    fn is_at_goal(&self) -> bool {
        let is_wanted = |member: &Member| names(&self.goal.members, member.node);
        let has_enough = self.learners.is_empty() || self.voters.len() >= self.fewest_voters();
        has_enough && self.members().all(is_wanted) && self.former.is_empty()
    }

    /// Those who may vote under this configuration or the next.
    fn electors(&self) -> impl Iterator<Item = &Member> {
        let incoming = self.swap.and_then(|(swap, _)| swap.incoming);
        let learners = self.learners.iter();
        (self.voters.iter()).chain(learners.filter(move |it| Some(it.node) == incoming))
    }

    pub fn voters_after(&self, swap: Swap) -> impl Iterator<Item = &Member> + Clone {
        let (voters, learners) = (self.voters.iter(), self.learners.iter());
        let staying = voters.filter(move |it| Some(it.node) != swap.outgoing);
        staying.chain(learners.filter(move |it| Some(it.node) == swap.incoming))
    }
}

fn names(members: &[Member], node: NodeId) -> bool {
    members.iter().any(|member| member.node == node)
}

/// `raft` takes node 0 for none.
fn are_distinct<'a>(members: impl Iterator<Item = &'a Member> + Clone) -> bool {
    let is_unique = |node| members.clone().filter(|it| it.node == node).count() == 1;
    (members.clone()).all(|it| it.node.0 > 0 && is_unique(it.node))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn replica_set(nodes: &[u32]) -> ReplicaSet {
        let members = nodes.iter().map(|&node| Member {
            node: NodeId(node),
            address: "somewhere:1".into(),
        });
        let (version, members) = (0, members.collect());
        ReplicaSet { version, members }
    }

    fn is_accepted(number: u64, goal: &[u32]) -> bool {
        let configuration = Configuration {
            number,
            goal: replica_set(goal),
            ..Configuration::stand_in(&replica_set(&[1, 2, 3]))
        };
        Configuration::from_entry(&configuration.to_entry()).is_some()
    }

    #[test]
    fn an_announced_swap_waits_for_a_voter_that_it_needs_and_is_not_withdrawn() {
        let aim = ReplicaSet {
            version: 1,
            ..replica_set(&[1, 2, 4])
        };
        // The newcomer is too sick to be counted on.
        let next = |from: &Configuration, is_behind: bool| {
            from.next(&aim, NodeId(1), |node| Health {
                has_copy: true,
                is_prompt: true,
                can_vote: node != NodeId(4),
                is_behind: is_behind && node == NodeId(2),
                is_absent: false,
                site: Site::default(),
            })
        };
        let mut latest = Configuration::stand_in(&replica_set(&[1, 2, 3]));
        while latest.swap.is_none() {
            latest = next(&latest, false).unwrap();
        }
        assert!(next(&latest, true).is_none());
        assert!(matches!(
            next(&latest, false).unwrap().swap,
            Some((_, Stage::Joint))
        ));
    }

    #[test]
    fn no_step_of_a_move_gives_a_zone_two_voters_of_three() {
        let aim = ReplicaSet {
            version: 1,
            ..replica_set(&[1, 5, 6])
        };
        for (slow, absent) in [(5, 0), (6, 0), (5, 2), (6, 3), (0, 2)] {
            let health = |NodeId(node)| Health {
                has_copy: node != slow && node != absent,
                is_prompt: node != absent,
                can_vote: node != absent,
                is_behind: false,
                is_absent: node == absent,
                site: Site::new(&node.to_string(), Some(&(node % 3).to_string())),
            };
            let mut latest = Configuration::stand_in(&replica_set(&[1, 2, 3]));
            for aim in [&replica_set(&[1, 2, 3]), &aim] {
                while let Some(next) = latest.next(aim, NodeId(1), health) {
                    let zones = std::collections::BTreeSet::from_iter(
                        next.voters.iter().map(|it| it.node.0 % 3),
                    );
                    assert_eq!(zones.len(), next.voters.len(), "{next:?}");
                    latest = next;
                }
            }
            assert_eq!(latest.reached == 1, slow == 0);
        }
    }

    #[test]
    fn a_configuration_that_could_have_no_sound_successor_is_refused() {
        assert!(is_accepted(1, &[1, 2, 4]));
        assert!(!is_accepted(1, &[1, 4, 4]));
        assert!(!is_accepted(1, &[1, 2, 0]));
        assert!(!is_accepted(u64::MAX, &[1, 2, 4]));
    }
}

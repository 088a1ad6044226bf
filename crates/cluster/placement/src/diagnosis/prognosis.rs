//! Whether a group can have a leader again if the nodes that are down never come back.

use base::{GroupId, NodeId, Term};
use multiraft::{Remnant, ReplicaStatus, Role, Wait};

use crate::{ClusterMap, NodeInfo, Report, Stage, Survey};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Prognosis {
    Led,
    /// A member has yet to start, or has only just lost its leader.
    Unclear,
    /// A majority of whole logs is left, and a whole copy. Those that have restarted may need vouching for.
    Viable,
    /// No majority is left, and this node has the best copy. Or it leads a child that has lost its rows.
    LastCopy(NodeId),
    /// No running node has a whole copy.
    NoCopy,
}

/// One Raft group, as a survey found it.
pub struct Finding<'a> {
    pub group: GroupId,
    pub prognosis: Prognosis,
    /// The members that are down or out of reach, and any oracle that has started on an empty folder
    /// and not learnt its cluster. That one waits for two others, and so may wait for ever.
    pub down: Vec<&'a NodeInfo>,
    /// The members that wait to be shown that their disks are not old, and can be vouched for.
    pub doubted: Vec<&'a NodeInfo>,
    /// A demoted member that alone can be elected, since the voters are behind it, and that cannot register.
    pub unregistered: Option<&'a NodeInfo>,
    /// Whether the copies that are left are known to lack commits.
    pub misses_commits: bool,
    /// The highest that any member reports.
    pub term: Term,
}

impl Survey {
    /// The map's group, the oracle's, and then those of the shards and children. A child that is being
    /// founded holds nothing, and nobody waits for it.
    pub fn findings<'a>(&self, map: &'a ClusterMap) -> Vec<Finding<'a>> {
        let oracle_membership = map.oracle_membership();
        let oracles = || {
            oracle_membership
                .holders()
                .map(|it| map.node(it.id))
                .collect()
        };
        let own = [GroupId::MAP, GroupId::ORACLE].map(|group| (group, oracles()));
        let children = map.splits().iter().filter(|it| {
            it.stage != Stage::Founding || base::planted!("await-a-child-that-is-being-founded")
        });
        let shards = map
            .shards()
            .iter()
            .chain(children.map(|it| &it.child))
            .map(|shard| {
                let holders = shard.holders().map(|id| map.node(id));
                (shard.id.into(), holders.collect())
            });
        let groups = own.into_iter().chain(shards);
        (groups.map(|(group, members)| self.finding(map, group, members))).collect()
    }

    /// Whether `group` is a child whose parent could send it its rows again. A parent's copy that has yet
    /// to be read counts, unless it can vote, most of its own group is up, and no member of the child is
    /// `down`: a leader will soon say.
    fn has_rows_for(&self, map: &ClusterMap, group: GroupId, down: &[&NodeInfo]) -> bool {
        let Some(child) = group.shard().and_then(|id| map.group_of(id)) else {
            return false;
        };
        // Until its split ends, the map lists a child's slots as its parent's.
        let listed = map.shard_for(child.slots.first).id;
        let is_ancestor =
            |id| id != child.id && id == listed || map.descendants_of(id).any(|it| it.id == listed);
        let lacks_majority = |id| {
            let holders = || map.group_of(id).into_iter().flat_map(|it| it.holders());
            let up = holders().filter(|it| self.of(map.node(*it)).is_some());
            2 * up.count() <= holders().count()
        };
        self.reports.values().any(|report| {
            report.shards.iter().any(|it| {
                let unread = report.unread_copy(it.shard);
                let counts = unread.is_some_and(|copy| {
                    !copy.can_vote || !down.is_empty() || lacks_majority(it.shard)
                });
                it.has_rows_for(child) || counts && is_ancestor(it.shard)
            })
        })
    }

    fn finding<'a>(
        &self,
        map: &ClusterMap,
        group: GroupId,
        members: Vec<&'a NodeInfo>,
    ) -> Finding<'a> {
        let is_blank =
            |it: &Report| self.established && group.shard().is_none() && it.cluster.is_none();
        let is_up = |node: &&NodeInfo| self.of(node).is_some_and(|it| !is_blank(it));
        let (up, down): (Vec<_>, Vec<_>) = members.into_iter().partition(is_up);
        let replica = |node: &&'a NodeInfo| Some((*node, self.of(node)?.replica(group)?));
        let replicas: Vec<_> = up.iter().filter_map(replica).collect();
        let term = replicas.iter().map(|(_, it)| it.term).max();
        let leads = |it: &ReplicaStatus| it.role == Role::Leader && Some(it.term) == term;
        let leader = replicas.iter().find(|(_, it)| leads(it)).map(|it| it.0);
        let is_stranded = |it: &&NodeInfo| self.of(it).is_some_and(|it| it.awaits_an_order(group));
        if let (Some(leader), Some(term)) = (leader.filter(is_stranded), term) {
            // It has a majority, so no member need be given up.
            return Finding {
                group,
                prognosis: Prognosis::LastCopy(leader.id),
                down: Vec::new(),
                doubted: Vec::new(),
                unregistered: None,
                misses_commits: false,
                term,
            };
        }
        // A spare oracle may hear of its seat only from the map's next leader, and has no copy till then.
        let is_unseated = |it: &Report| group.shard().is_none() && it.starting.is_none();
        let is_opening = |it: &Report| it.replica(group).is_none() && !is_unseated(it);
        let is_any_opening = up.iter().filter_map(|it| self.of(it)).any(is_opening);
        let has_lost_commits = replicas.iter().any(|(_, it)| may_lack_commits(group, it));
        let statuses = Vec::from_iter(replicas.iter().map(|(_, it)| *it));
        let shard = group.shard().and_then(|id| map.group_of(id));
        let has_rows = statuses.iter().any(|it| it.remnant.is_some());
        let needs_an_order = shard.is_some_and(|it| it.has_outrun_its_disks(&statuses))
            && (has_rows || self.has_rows_for(map, group, &down));
        let prognosis = if leader.is_some() {
            Prognosis::Led
        } else if is_any_opening || replicas.iter().any(|(_, it)| it.leader.is_some()) {
            Prognosis::Unclear
        } else if down.is_empty() && !has_lost_commits && !needs_an_order {
            // With every member's answer, the restart rule finds the best copy by itself.
            Prognosis::Viable
        } else {
            // A child that is sent its rows again needs nothing of its own to go on from.
            let empty = replicas.iter().find(|(_, it)| !it.established);
            match (weigh(&replicas), empty) {
                (Prognosis::NoCopy, Some((node, _))) if self.has_rows_for(map, group, &down) => {
                    Prognosis::LastCopy(node.id)
                }
                (prognosis, _) => prognosis,
            }
        };
        let unregistered = unregistered(&replicas).filter(|_| down.is_empty());
        let lacks_a_member = |node: &NodeInfo, it: &ReplicaStatus| {
            // A voter that was wiped is up, and may be of no help.
            !down.is_empty()
                || has_lost_commits && matches!(it.waiting, Some(Wait::Voters(_)))
                || unregistered.is_some_and(|it| it.id == node.id)
        };
        Finding {
            group,
            prognosis,
            doubted: doubted(&replicas, lacks_a_member),
            unregistered,
            down,
            misses_commits: replicas.iter().any(|(_, it)| it.misses_commits),
            term: term.unwrap_or(Term(0)),
        }
    }
}

/// An empty replica of a shard has no witness while the oracle is lost, and may have had commits.
/// Nor has an empty oracle enough of them, while another is empty and a data node is down.
fn may_lack_commits(group: GroupId, replica: &ReplicaStatus) -> bool {
    match replica.waiting {
        Some(Wait::Witness) => group.shard().is_some() || replica.synced == 0,
        _ => replica.waiting == Some(Wait::CommitsLost),
    }
}

/// See [`Finding::doubted`].
fn doubted<'a>(
    replicas: &[(&'a NodeInfo, &ReplicaStatus)],
    lacks_a_member: impl Fn(&NodeInfo, &ReplicaStatus) -> bool,
) -> Vec<&'a NodeInfo> {
    let doubted = replicas.iter().filter(|(node, it)| {
        it.is_doubted() && it.can_vote && it.leader.is_none() && lacks_a_member(node, it)
    });
    doubted.map(|(node, _)| *node).collect()
}

/// See [`Finding::unregistered`]. Of several, it is the one with the best log.
fn unregistered<'a>(replicas: &[(&'a NodeInfo, &ReplicaStatus)]) -> Option<&'a NodeInfo> {
    let is_behind = |it: &ReplicaStatus| it.waiting == Some(Wait::CatchingUp);
    let (node, best) = (replicas.iter()).max_by_key(|(_, it)| Some(it.remnant.as_ref()?.last))?;
    let hears_every_voter = best.waiting == Some(Wait::Voters(Vec::new()));
    (hears_every_voter && replicas.iter().any(|(_, it)| is_behind(it))).then_some(*node)
}

fn weigh(replicas: &[(&NodeInfo, &ReplicaStatus)]) -> Prognosis {
    let remnants: Vec<(NodeId, &Remnant)> = (replicas.iter())
        .filter_map(|(node, replica)| Some((node.id, replica.remnant.as_ref()?)))
        .collect();
    let Some(&(survivor, best)) = remnants.iter().max_by_key(|(_, it)| it.last) else {
        return Prognosis::NoCopy;
    };
    let can_vote =
        |voter: &&NodeId| (replicas.iter()).any(|(node, it)| node.id == **voter && it.can_vote);
    let has_majority = |voters: &Vec<_>| 2 * voters.iter().filter(can_vote).count() > voters.len();
    match best.electorates.iter().all(has_majority) {
        true => Prognosis::Viable,
        false => Prognosis::LastCopy(survivor),
    }
}

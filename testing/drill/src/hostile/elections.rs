//! Tells the handovers that the cluster map has ordered from all other elections.
//!
//! The attack is load, for which the balancer splits shards and hands their leads around, any number
//! of times. So each group is looked at throughout, and each order excuses one term.

use std::collections::BTreeMap;

use placement::GroupStatus;

/// What has been seen of each Raft group, by its name.
#[derive(Default)]
pub struct Elections(BTreeMap<String, Group>);

struct Group {
    term: u64,
    preferred: String,
    /// The nodes that the map has told to take the lead, and that have not been seen to.
    ordered: Vec<String>,
    unplanned: u64,
}

impl Elections {
    /// Takes in one look at the cluster. A group with no leader is judged once it has one.
    pub fn note(&mut self, groups: &BTreeMap<String, GroupStatus>) {
        for (name, status) in groups {
            let (Some(leader), Some(term), Some(preferred)) =
                (&status.leader, status.term, status.replicas.first())
            else {
                continue;
            };
            let group = self.0.entry(name.clone()).or_insert_with(|| Group {
                term: term.0,
                preferred: leader.clone(),
                ordered: Vec::new(),
                unplanned: 0,
            });
            group.note(term.0, leader, preferred);
        }
    }

    /// What went wrong, given the last look.
    pub fn breaches(mut self, last: &BTreeMap<String, GroupStatus>) -> Vec<String> {
        self.note(last);
        for (name, group) in &mut self.0 {
            // No handover is still under way, so a term that awaited its order's leader is unplanned.
            let term = last.get(name).and_then(|it| it.term).map_or(0, |it| it.0);
            group.unplanned += term.saturating_sub(group.term);
        }
        let is_led = |name: &&String| {
            last.get(*name)
                .is_some_and(|it| it.leader.is_some() && it.term.is_some())
        };
        let unseen = last.keys().filter(|name| !self.0.contains_key(*name));
        let unled = self.0.keys().chain(unseen).filter(|name| !is_led(name));
        let elected = self.0.iter().filter(|(_, group)| group.unplanned > 0);
        (elected.map(|(name, group)| format!("{} unplanned terms in {name}", group.unplanned)))
            .chain(unled.map(|name| format!("{name} has no leader")))
            .collect()
    }
}

impl Group {
    fn note(&mut self, term: u64, leader: &str, preferred: &str) {
        if preferred != self.preferred {
            preferred.clone_into(&mut self.preferred);
            self.ordered.push(preferred.to_owned());
        }
        // The term is the highest that any replica reports, so it can rise before the leader changes.
        let rise = term.saturating_sub(self.term);
        let obeyed = self.ordered.iter().rposition(|it| it == leader);
        if obeyed.is_none() && rise <= self.ordered.len() as u64 {
            return;
        }
        let excused = obeyed.map_or(0, |place| self.ordered.drain(..=place).count());
        self.unplanned += rise.saturating_sub(excused as u64);
        self.term += rise;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each look is a term, the leader or "", and the preferred leader.
    fn breaches(looks: &[(u64, &str, &str)]) -> Vec<String> {
        let (mut elections, mut groups) = (Elections::default(), BTreeMap::new());
        for &(term, leader, preferred) in looks {
            let status = GroupStatus {
                demoted: Vec::new(),
                replicas: vec![preferred.to_owned()],
                leader: (!leader.is_empty()).then(|| leader.to_owned()),
                term: Some(base::Term(term)),
                waiting: None,
            };
            groups.insert("shard 1".to_owned(), status);
            elections.note(&groups);
        }
        elections.breaches(&groups)
    }

    #[test]
    fn each_order_excuses_one_term() {
        let there = [(1, "a", "a"), (1, "a", "b"), (2, "a", "b"), (2, "b", "b")];
        assert!(breaches(&[&there[..], &[(3, "a", "a")]].concat()).is_empty());
        assert_eq!(breaches(&[&there[..], &[(3, "b", "b")]].concat()).len(), 1);
        assert_eq!(breaches(&[(1, "a", "a"), (3, "b", "b")]).len(), 1);
    }

    #[test]
    fn an_order_does_not_excuse_the_election_of_another_node() {
        assert_eq!(breaches(&[(1, "a", "a"), (2, "c", "b")]).len(), 1);
    }

    #[test]
    fn a_group_that_ends_without_a_leader_is_a_breach() {
        assert_eq!(breaches(&[(1, "a", "a"), (1, "", "a")]).len(), 1);
        assert_eq!(breaches(&[(1, "", "a")]).len(), 1);
    }
}

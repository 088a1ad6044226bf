//! Looks into the members' stores, behind their backs.

use std::ops::ControlFlow;

use base::{GroupId, Key};
use shard::inspect;
use storage::{Space, View};

use super::{Cluster, Member};

const READABLE: &str = "an inspected store can be read";

impl Cluster {
    /// Says why not, unless every replica has caught up, each group's replicas hold the very same
    /// bytes, and no row is left prepared.
    pub fn check_settled(&self) -> Result<(), String> {
        if let Some(member) = self.members().find(|member| !member.has_caught_up()) {
            return Err(format!("{} has not caught up", member.name()));
        }
        for group in self.groups() {
            let holders = self.holders(group);
            let stores: Vec<_> = holders.iter().map(|it| it.drive().inspect()).collect();
            let applied = |member: &Member| member.replica(group).map(|it| it.applied);
            if holders.iter().any(|it| applied(it) != applied(&holders[0])) {
                return Err(format!("a replica of group {group} lags"));
            }
            if group.shard().is_some() && inspect::has_prepared(&*stores[0], group).expect(READABLE)
            {
                return Err(format!("group {group} still has prepared rows"));
            }
            let first = contents(&*stores[0], group);
            if stores[1..].iter().any(|it| contents(&**it, group) != first) {
                return Err(format!("the replicas of group {group} differ"));
            }
        }
        Ok(())
    }

    /// Every committed version of every row, according to one replica of each shard.
    pub fn versions(&self) -> Vec<(Key, shard::Version)> {
        let of_shard = |group| {
            let store = &*self.holders(group)[0].drive().inspect();
            inspect::versions(store, group).expect(READABLE)
        };
        let groups = self.shards.iter().map(|shard| shard.id.into());
        groups.flat_map(of_shard).collect()
    }
}

fn contents(store: &dyn View, group: GroupId) -> Vec<(Space, Vec<u8>, Vec<u8>)> {
    let mut contents = Vec::new();
    for space in Space::REPLICATED {
        let mut collect = |key: &[u8], value: &[u8]| {
            contents.push((space, key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        };
        let scanned = store.scan(group, space, &[], None, &mut collect);
        scanned.expect(READABLE);
    }
    contents
}

//! Who may join, and as whom.
//!
//! A node is known by its name and address, so one that has lost its disk gets its old id back.
//! Only a coordinator, which holds nothing, can lose its name or address to a newcomer.

use base::{Address, ClusterId, ClusterVersion, NodeId, ShardId, VersionRange};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, NodeInfo, Profile, Role, Standing};

/// The most nodes that a map lists, or that a map replica keeps track of.
pub(crate) const MAX_NODES: usize = 4096;

/// What a node's disk says about where it belongs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub cluster: ClusterId,
    pub node: NodeId,
}

/// Why a node may not join. Asking again will not help.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error(
        "this folder belongs to cluster {folder}, but the oracles keep cluster {oracles}; \
         check --dir and --join"
    )]
    OtherCluster {
        folder: ClusterId,
        oracles: ClusterId,
    },
    #[error(
        "the name {name} belongs to the {role} node at {address}; check --name and --advertise"
    )]
    NameTaken {
        name: String,
        role: Role,
        address: Address,
    },
    #[error("the address {address} belongs to the {role} node {name}; check --advertise")]
    AddressTaken {
        name: String,
        role: Role,
        address: Address,
    },
    #[error(
        "this node joined {}, and cannot change zone\n\
         hint: start it as before, or remove it and have it join again on an empty folder",
        .0.as_ref().map_or("with no --zone".into(), |zone| format!("with --zone {zone}"))
    )]
    OtherZone(Option<String>),
    #[error(
        "the cluster has no record of this node\n\
         hint: keep the folder, which may have commits that `ledgerline recover` went on without, \
         and start it as a data node on an empty one"
    )]
    Unknown,
    #[error(
        "this node has been removed from the cluster\n\
         hint: to have it join as a new node, start it on an empty folder, with a join token and \
         without its old certificates"
    )]
    Removed,
    #[error(
        "the cluster has been upgraded to version {cluster}, and this node supports only {node}\n\
         hint: run the release that the other nodes run"
    )]
    Version {
        cluster: ClusterVersion,
        node: VersionRange,
    },
    #[error("the cluster already has {MAX_NODES} nodes")]
    Full,
    #[error(
        "this node was given up as lost by `ledgerline recover`, and the cluster went on without \
         what its folder holds\n\
         hint: keep the folder, which may have commits that were lost. To use this machine again, \
         start a node on an empty folder, under a new name and address"
    )]
    Evicted,
    #[error(
        "this node was given a copy of shard {0} by a version of the cluster map that has been lost\n\
         hint: keep the folder, which may have commits that the cluster went on without, and start \
         the node on an empty one"
    )]
    AheadOfTheMap(ShardId),
    #[error(
        "this node must name one of the cluster's regions, which are {}\n\
         hint: start it with --zone REGION/ZONE. For a new region, first run `ledgerline regions add NAME`",
        .0.join(", ")
    )]
    UnlistedRegion(Vec<String>),
}

impl Refusal {
    /// Why `node` may take no further part, if that is so.
    pub(crate) fn of(node: &NodeInfo) -> Option<Self> {
        match node.standing {
            Standing::Removed => Some(Self::Removed),
            Standing::Evicted => Some(Self::Evicted),
            Standing::Active | Standing::Draining | Standing::Lost => None,
        }
    }

    /// Refuses `applicant` something that is `owner`'s.
    pub(crate) fn taken(applicant: &Profile, owner: Profile) -> Self {
        let (name, role, address) = (owner.name, owner.role, owner.address);
        if address == applicant.address {
            Self::AddressTaken {
                name,
                role,
                address,
            }
        } else {
            Self::NameTaken {
                name,
                role,
                address,
            }
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Known(NodeId),
    /// It may join in place of these coordinators, if they have stopped.
    New {
        displaced: Vec<NodeInfo>,
    },
}

impl ClusterMap {
    /// Checks that `applicant` is one of this map's nodes, and returns its id.
    pub fn recognise(&self, applicant: &Profile) -> Result<NodeId, Refusal> {
        match self.judge(applicant, None)? {
            Verdict::Known(id) => Ok(id),
            Verdict::New { .. } => Err(Refusal::Unknown),
        }
    }

    pub(crate) fn judge(
        &self,
        applicant: &Profile,
        membership: Option<Membership>,
    ) -> Result<Verdict, Refusal> {
        if let Some(membership) = membership
            && membership.cluster != self.cluster()
        {
            return Err(Refusal::OtherCluster {
                folder: membership.cluster,
                oracles: self.cluster(),
            });
        }
        if let Some(refusal) = membership.and_then(|it| Refusal::of(self.find_node(it.node)?)) {
            return Err(refusal);
        }
        let rivals = self.members();
        let rivals =
            rivals.filter(|node| node.name == applicant.name || node.address == applicant.address);
        let mut displaced = Vec::new();
        for rival in rivals {
            if rival.profile() == *applicant {
                return match membership {
                    Some(membership) if membership.node != rival.id => Err(Refusal::Unknown),
                    _ => Refusal::of(rival).map_or(Ok(Verdict::Known(rival.id)), Err),
                };
            }
            if rival.role != Role::Coordinator {
                let is_itself = (&rival.name, &rival.address, rival.role)
                    == (&applicant.name, &applicant.address, applicant.role);
                if is_itself {
                    return Err(Refusal::OtherZone(rival.zone.clone()));
                }
                return Err(Refusal::taken(applicant, rival.profile()));
            }
            displaced.push(rival.clone());
        }
        if membership.is_some() || applicant.role == Role::Oracle && !self.is_established() {
            return Err(Refusal::Unknown);
        }
        // A misspelt region would count as one of its own, and hide that another has a majority.
        if applicant.role != Role::Coordinator && !self.regions().admit(applicant.region()) {
            return Err(Refusal::UnlistedRegion(self.regions().names().to_vec()));
        }
        if self.members().count() - displaced.len() >= MAX_NODES {
            return Err(Refusal::Full);
        }
        Ok(Verdict::New { displaced })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::map::Change;

    fn node(name: &str, role: Role, address: &str) -> Profile {
        Profile {
            name: name.into(),
            role,
            address: address.into(),
            sql_address: None,
            zone: None,
        }
    }

    fn map_of(nodes: &[&Profile]) -> ClusterMap {
        let mut map = ClusterMap::founded(ClusterId(7), &[node("o", Role::Oracle, "o:1")]);
        for &node in nodes {
            map.apply(Change::Admit(node.clone()));
        }
        map
    }

    #[test]
    fn a_node_admitted_twice_keeps_its_first_id() {
        let data = node("d", Role::Data, "d:1");
        let map = map_of(&[&data, &data]);
        assert_eq!((map.recognise(&data), map.version()), (Ok(NodeId(2)), 1));
    }

    #[test]
    fn of_two_data_nodes_racing_for_a_name_the_first_keeps_it() {
        let (first, second) = (node("d", Role::Data, "a:1"), node("d", Role::Data, "b:1"));
        let map = map_of(&[&first, &second]);
        assert_eq!(map.recognise(&first), Ok(NodeId(2)));
        assert!(matches!(
            map.recognise(&second),
            Err(Refusal::NameTaken { .. })
        ));
    }

    #[test]
    fn a_coordinator_that_moves_leaves_one_entry_with_a_new_id() {
        let before = node("c", Role::Coordinator, "a:1");
        let after = node("c", Role::Coordinator, "b:1");
        let map = map_of(&[&before, &after]);
        assert_eq!(
            (map.recognise(&after), map.nodes().len()),
            (Ok(NodeId(3)), 2)
        );
    }

    #[test]
    fn a_disk_that_the_map_has_no_record_of_is_refused() {
        let membership = Membership {
            cluster: ClusterId(7),
            node: NodeId(2),
        };
        let verdict = map_of(&[]).judge(&node("d", Role::Data, "d:1"), Some(membership));
        assert_eq!(verdict, Err(Refusal::Unknown));
    }
}

//! What the map says of one node.

use std::fmt;

use base::{Address, KeyId, NodeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Oracle,
    Data,
    Coordinator,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Oracle => "oracle",
            Self::Data => "data",
            Self::Coordinator => "coordinator",
        })
    }
}

/// How a node introduces itself.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Profile {
    pub name: String,
    pub role: Role,
    /// Where other nodes reach it.
    pub address: Address,
    /// Where clients reach it, if it is a coordinator.
    pub sql_address: Option<Address>,
    /// Nodes of one zone may fail together. So may those of one region, if it is written `REGION/ZONE`.
    pub zone: Option<String>,
}

/// The region in a zone's name: what precedes its first slash, if it has one.
pub fn region_of(zone: Option<&str>) -> Option<&str> {
    Some(zone?.split_once('/')?.0)
}

impl Profile {
    pub fn region(&self) -> Option<&str> {
        region_of(self.zone.as_deref())
    }
}

/// What the cluster means to do with a node. Whether it is running is another matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Standing {
    /// It takes its share.
    Active,
    /// An operator wants it emptied.
    Draining,
    /// It was silent for so long that its replicas are replaced. It is active again once heard.
    Lost,
    /// Gone for good. Its id is never used again, but its name and address may be.
    Removed,
    /// An operator gave it up, and its groups went on from their last copies. It may never come
    /// back, and is removed once other nodes have taken its places.
    Evicted,
}

impl fmt::Display for Standing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Active => "active",
            Self::Draining => "draining",
            Self::Lost => "lost",
            Self::Removed => "removed",
            Self::Evicted => "evicted",
        })
    }
}

/// A [`Profile`] that has been admitted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub name: String,
    pub role: Role,
    pub address: Address,
    pub sql_address: Option<Address>,
    pub zone: Option<String>,
    pub standing: Standing,
    /// The key with which it last joined.
    pub key: Option<KeyId>,
}

impl NodeInfo {
    pub(crate) fn new(id: NodeId, profile: Profile) -> Self {
        Self {
            id,
            name: profile.name,
            role: profile.role,
            address: profile.address,
            sql_address: profile.sql_address,
            zone: profile.zone,
            standing: Standing::Active,
            key: None,
        }
    }

    pub fn profile(&self) -> Profile {
        Profile {
            name: self.name.clone(),
            role: self.role,
            address: self.address.clone(),
            sql_address: self.sql_address.clone(),
            zone: self.zone.clone(),
        }
    }

    pub fn region(&self) -> Option<&str> {
        region_of(self.zone.as_deref())
    }

    /// The host in its address. Several nodes often share one.
    pub fn machine(&self) -> &str {
        let address = self.address.as_str();
        address.rsplit_once(':').map_or(address, |(host, _)| host)
    }
}

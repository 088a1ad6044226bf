//! What a node is told when it starts, and why it may refuse to.

use std::io;
use std::num::NonZeroU8;

use base::Address;
use placement::{Profile, REPLICAS, Refusal, Role};
use storage::DiskError;

const MAX_NAME_BYTES: usize = 255;

#[derive(Clone, Debug)]
pub struct Config {
    pub role: Role,
    /// Unique in the cluster. With its address, this is how a node is known if it loses its disk.
    pub name: String,
    pub listen: Address,
    /// Where other nodes reach this one.
    pub advertise: Address,
    /// For an oracle of a new cluster, all three, itself included. Otherwise, one or more oracles.
    pub join: Vec<Address>,
    /// Where clients reach a coordinator. It is only shown: the caller accepts the connections.
    pub sql_address: Option<Address>,
    /// Copies of a shard are kept in different zones, when that can be done.
    pub zone: Option<String>,
    pub settings: Settings,
}

/// The settings of every part. The defaults are production's, on a small machine.
#[derive(Clone, Debug)]
pub struct Settings {
    /// How many threads a data node has for its shards, or a coordinator for its clients.
    pub threads: NonZeroU8,
    /// With more data nodes than this, a coordinator reaches them through relays.
    pub direct_peers: usize,
    /// While this many of a coordinator's threads are calling the oracle, they share a [`oracle::Gateway`].
    /// Four clients lose up to a tenth by it, and sixteen gain a fifth: see journal/oracle-gateway.md.
    pub gateway_crowd: usize,
    /// What a coordinator's scans share for the pages that they have asked for.
    pub scan_pages_bytes: usize,
    pub replica: multiraft::Settings,
    pub oracle: oracle::Settings,
    pub placement: placement::Settings,
    pub rows: rowcache::Settings,
    pub shard: shard::Settings,
    pub history: shard::gc::Settings,
    pub sql: engine::Settings,
    pub postgres: pgwire::Settings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            threads: NonZeroU8::MIN,
            direct_peers: 128,
            gateway_crowd: 5,
            scan_pages_bytes: coordinator::PageMemory::USUAL_BYTES,
            replica: Default::default(),
            oracle: Default::default(),
            placement: Default::default(),
            shard: Default::default(),
            rows: Default::default(),
            history: Default::default(),
            sql: Default::default(),
            postgres: Default::default(),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("a node's name must be 1 to {MAX_NAME_BYTES} bytes long, with no control characters")]
    BadName,
    #[error("--join must name at least one oracle")]
    NoOracle,
    #[error(
        "an oracle's --join must name all three oracles, among them its own address {0}, \
         or else an oracle of a running cluster"
    )]
    NotThreeOracles(Address),
    #[error("the cluster's oracles are {0}; an oracle's --join must name exactly those")]
    OtherOracles(String),
    #[error("a node of the role {0} needs a folder; give it --dir")]
    NoDisk(Role),
    #[error("cannot listen on {address}: {error}")]
    Listen { address: Address, error: io::Error },
    #[error("this folder belongs to the {role} node {name}; check --dir, --role and --name")]
    OtherNode { role: Role, name: String },
    #[error("this folder is in format {0}, which this version of Ledgerline cannot read")]
    OtherFormat(u32),
    #[error(
        "the `store` in this folder is another node's, or another cluster's\n\
         hint: put this node's own back; or, if the other nodes are healthy, start it on an empty \
         folder, and it refills from its peers"
    )]
    OtherStore,
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    Disk(#[from] DiskError),
}

impl Config {
    /// Refuses a configuration that could never work, before anything is opened.
    pub fn check(&self) -> Result<(), StartError> {
        if !(1..=MAX_NAME_BYTES).contains(&self.name.len()) || self.name.contains(char::is_control)
        {
            return Err(StartError::BadName);
        }
        let oracles = self.oracles();
        let is_one_of_too_few = oracles.len() < REPLICAS && oracles.contains(&self.advertise);
        if self.role == Role::Oracle && is_one_of_too_few {
            return Err(StartError::NotThreeOracles(self.advertise.clone()));
        }
        if oracles.is_empty() {
            return Err(StartError::NoOracle);
        }
        Ok(())
    }

    /// In the same order on every node, however each was told them.
    pub(crate) fn oracles(&self) -> Vec<Address> {
        let mut oracles = self.join.clone();
        oracles.sort();
        oracles.dedup();
        oracles
    }

    pub(crate) fn profile(&self) -> Profile {
        let is_coordinator = self.role == Role::Coordinator;
        Profile {
            name: self.name.clone(),
            role: self.role,
            address: self.advertise.clone(),
            sql_address: self.sql_address.clone().filter(|_| is_coordinator),
            zone: self.zone.clone(),
        }
    }
}

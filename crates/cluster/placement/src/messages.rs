//! What nodes and operators ask of the map's replicas and of each other. All are safe to repeat.

use std::rc::Rc;
use std::time::Duration;

use base::{
    Address, BootId, ClusterVersion, Generation, GroupId, NodeId, ShardId, SlotRange, Timestamp,
};
use multiraft::{ForcedRecovery, VouchError};
use rpc::{Message, Method, Request};
use serde::{Deserialize, Serialize};

use crate::edition::Update;
use crate::{ClusterMap, Incarnation, Membership, OracleCommits, Refusal, Report, Standing};

/// How long a caller waits for an answer. Short, so that one lost heartbeat is soon made good.
pub const TIMEOUT: Duration = Duration::from_millis(600);
/// Before it answers a [`Join`], the leader makes calls of its own.
pub(crate) const JOIN_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks the map's leader for a place in the cluster.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Join {
    pub report: Report,
    pub membership: Option<Membership>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct JoinReply {
    /// All the oracles, since the node may have been told of only one.
    pub oracles: Vec<Address>,
    /// The least pause before the node asks again, which grows with the cluster.
    pub spacing: Duration,
    pub outcome: Result<(NodeId, Rc<ClusterMap>), Setback>,
}

/// Why a map replica did not do as it was asked.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Setback {
    #[error("the cluster is not founded yet; run `ledgerline init`")]
    NotFounded,
    #[error("the cluster map has no leader")]
    NotLeader,
    #[error("the oracles cannot reach this node at {0}; check --advertise")]
    Unreachable(Address),
    #[error("the oracles are admitting other nodes first")]
    Crowded,
    #[error("only {0} data nodes have joined")]
    TooFewDataNodes(usize),
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl From<multiraft::Deposed> for Setback {
    fn from(_: multiraft::Deposed) -> Self {
        Self::NotLeader
    }
}

/// Tells the map's leader how a node is.
#[derive(Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub node: NodeId,
    pub report: Report,
    /// Of the node's copy of the map.
    pub version: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HeartbeatReply {
    pub update: Option<Update>,
    pub commits: OracleCommits,
    /// The map replica's own. One that was given up, and still runs, stays behind.
    pub generation: Generation,
    /// The latest that it has heard of from any shard.
    pub last_commit: Timestamp,
    /// The cluster's, unless this map replica has yet to hear from all.
    pub room: Option<crate::Room>,
    /// Whether its map has the sender, under that id.
    pub is_listed: bool,
    /// The least pause before the next heartbeat, which grows with the cluster.
    pub spacing: Duration,
}

/// Tells a node of changes to the map. The reply is the version that it then holds.
#[derive(Serialize, Deserialize)]
pub(crate) struct News {
    pub update: Update,
}

/// Asks the map's leader to place the shards, unless that is done. The reply is their number.
#[derive(Serialize, Deserialize)]
pub struct LayOut {
    /// How many data nodes must be up.
    pub data_nodes: usize,
    pub shards: Option<usize>,
    pub copies: usize,
}

/// Asks the map's leader to change a node's standing, if that is still `from`. The reply is its
/// standing afterwards, which is not `to` if the map would not have it.
#[derive(Serialize, Deserialize)]
pub struct Stand {
    pub node: NodeId,
    pub from: Standing,
    pub to: Standing,
}

/// Asks the map's leader to have `parent` hand its upper `slots` to a new shard on `replicas`. The
/// reply names that shard, unless the map would not have it.
#[derive(Serialize, Deserialize)]
pub struct Divide {
    pub parent: ShardId,
    pub slots: SlotRange,
    pub replicas: Vec<NodeId>,
}

/// Has a node mark its folder as one that may hold what this version introduces, so that no release
/// without that version opens it again. The reply says whether it has.
#[derive(Serialize, Deserialize)]
pub struct MarkFormat(pub ClusterVersion);

/// Asks the map's leader to raise the cluster version. The reply is the version afterwards.
#[derive(Serialize, Deserialize)]
pub struct Upgrade(pub ClusterVersion);

/// Asks the map's leader to list the regions as `to`, if they are still listed as `from`. The reply is the
/// list afterwards.
#[derive(Serialize, Deserialize)]
pub struct SetRegions {
    pub from: Vec<String>,
    pub to: Vec<String>,
}

/// Asks any node how it is.
#[derive(Serialize, Deserialize)]
pub struct AskReport;

/// Asks any oracle what it knows, whether or not it leads.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskView;

#[derive(Serialize, Deserialize)]
pub(crate) struct View {
    pub oracles: Vec<Address>,
    /// What its replica has applied, but with the latest oracle membership that it knows.
    pub map: Option<Rc<ClusterMap>>,
    /// An oracle may know this before its replica of the map has caught up.
    pub established: bool,
    /// The oracle's own report and those it has lately heard, each with its age.
    pub reports: Vec<(Duration, Report)>,
}

/// Gives an operator's word that a node's disk is not an old copy.
///
/// It names a boot, so a late or repeated message cannot vouch for a disk put in afterwards. The
/// reply is `None` from any other boot, and otherwise has an outcome for each waiting replica.
#[derive(Serialize, Deserialize)]
pub struct Vouch {
    pub boot: BootId,
}

/// Has one boot of a node go on from its copy of `group` alone. The reply says whether it will.
#[derive(Serialize, Deserialize)]
pub struct Recover {
    pub boot: BootId,
    pub group: GroupId,
    pub order: ForcedRecovery,
}

/// Asks a data node or coordinator for its copy of the map, if its version is above this. A data node
/// that has yet to start gives the one that it has saved.
#[derive(Serialize, Deserialize)]
pub struct AskMap {
    pub above: u64,
}

/// Asks an oracle or a data node for the incarnation that it has saved, if any.
#[derive(Serialize, Deserialize)]
pub struct AskIncarnation;

/// Has an oracle or a data node enter an incarnation. The reply says that it has saved this or a later one.
#[derive(Serialize, Deserialize)]
pub struct Reincarnate(pub Incarnation);

macro_rules! request {
    ($name:ident, $method:ident, $reply:ty) => {
        impl Message for $name {
            const METHOD: Method = Method::$method;
        }

        impl Request for $name {
            type Reply = $reply;
        }
    };
}

request!(Join, Join, JoinReply);
request!(Heartbeat, Heartbeat, Result<HeartbeatReply, Setback>);
request!(News, MapNews, u64);
request!(LayOut, LayOut, Result<usize, Setback>);
request!(Stand, Stand, Result<Standing, Setback>);
request!(Divide, Divide, Result<Option<ShardId>, Setback>);
request!(MarkFormat, MarkFormat, bool);
request!(Upgrade, Upgrade, Result<ClusterVersion, Setback>);
request!(SetRegions, SetRegions, Result<Vec<String>, Setback>);
request!(AskReport, Report, Report);
request!(AskView, View, View);
request!(Vouch, Vouch, Option<Vec<Result<(), VouchError>>>);
request!(Recover, Recover, bool);
request!(AskMap, Map, Option<Rc<ClusterMap>>);
request!(AskIncarnation, Incarnation, Option<Incarnation>);
request!(Reincarnate, Reincarnate, bool);

//! The tag of every message in the system. Tags are positions, so new ones go at the end.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Method {
    // Asked by nodes and operators that may not know the cluster yet.
    Charter,
    Found,
    LayOut,
    Join,
    Report,
    View,
    Vouch,
    Stand,
    Divide,

    // Between the replicas of a group.
    Raft,
    Snapshot,

    // To the oracle nodes.
    Timestamps,
    ChangeCatalog,
    Heartbeat,
    Waits,
    Hold,
    Reckon,

    // From the map's leader.
    MapNews,

    // To the leader of a shard.
    Read,
    Scan,
    Recall,
    Write,
    Rewind,
    Attest,
    Prepare,
    Watch,
    Finish,
    KeepAlive,
    Fused,
    Verify,
    Parcel,
    Inherit,
    Advance,
    Holders,

    // Answered by every node's server itself.
    Relay,
    Probe,

    // Between nodes that share a group.
    Pulse,

    // From an operator, once a group has lost its majority.
    Recover,
    Map,

    // To the oracle nodes.
    UnconfirmedTimestamps,
    Second,

    // From an operator to the primary oracle.
    LeapCatalog,

    // From a shard to its heir.
    Muster,

    // To the directory of local locks on each oracle node.
    LockInquiry,
    Attend,

    // Between oracles.
    WallClock,

    // To the leader of a shard.
    Precede,
    TestLocks,
    Allot,
    RenewWatch,

    // To the oracle nodes.
    LogDecisions,
    AskDecisions,
    SummarizeDecisions,
    AwaitReceipt,

    // What a forced recovery has decided: asked by nodes, and told by an operator.
    Incarnation,
    Reincarnate,

    // From an operator to the leader of a shard.
    Discards,

    // To the oracle nodes.
    LatestDraw,
}

impl Method {
    /// Whether this is an operator's order, which a node's own certificate does not allow.
    pub fn is_administrative(self) -> bool {
        matches!(
            self,
            Self::Found
                | Self::LayOut
                | Self::Vouch
                | Self::Stand
                | Self::Divide
                | Self::Recover
                | Self::LeapCatalog
                | Self::Reincarnate
                | Self::Discards
        )
    }

    /// A node is known by the key with which it joins, so it must not borrow a relay's. Nor may it
    /// hide a join in a parcel for a second relay.
    pub fn may_be_relayed(self) -> bool {
        !matches!(self, Self::Join | Self::Relay)
    }

    /// Whether this may pass between a node of a cluster and a process that has no cluster.
    pub fn admits_strangers(self) -> bool {
        matches!(
            self,
            Self::Charter
                | Self::Found
                | Self::LayOut
                | Self::Join
                | Self::Report
                | Self::View
                | Self::Vouch
                | Self::Stand
                | Self::Divide
                | Self::Recover
                | Self::LeapCatalog
                | Self::Map
                | Self::Incarnation
                | Self::Reincarnate
        )
    }

    /// Whether this may pass between generations, as all must by which a node catches up.
    pub fn spans_generations(self) -> bool {
        self.admits_strangers() || matches!(self, Self::Heartbeat | Self::MapNews | Self::Probe)
    }
}

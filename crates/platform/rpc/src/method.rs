//! The tag of every message in the system. A number is never changed, or given to another message.

use serde_repr::{Deserialize_repr, Serialize_repr};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize_repr, Deserialize_repr)]
#[repr(u8)]
pub enum Method {
    // Asked by nodes and operators that may not know the cluster yet.
    BootstrapRecord = 0,
    Found = 1,
    LayOut = 2,
    Join = 3,
    Report = 4,
    View = 5,
    Vouch = 6,
    Stand = 7,
    Divide = 8,
    SetRegions = 200,

    // Between the replicas of a group.
    Raft = 9,
    Snapshot = 10,

    // To the oracle nodes.
    Timestamps = 11,
    ChangeCatalog = 12,
    Heartbeat = 13,
    WaitsV8 = 14,
    Waits = 194,
    Hold = 15,
    GetSafePoint = 16,

    // From the map's leader.
    MapNews = 17,

    // To the leader of a shard.
    Read = 18,
    Scan = 19,
    Recall = 20,
    Write = 21,
    Rewind = 22,
    Attest = 23,
    Prepare = 24,
    Watch = 25,
    FinishV7 = 26,
    KeepAlive = 27,
    Fused = 28,
    Verify = 29,
    Parcel = 30,
    Inherit = 31,
    Advance = 32,
    Holders = 33,
    OpenWriters = 223,

    // Answered by every node's server itself.
    Relay = 34,
    Probe = 35,

    // Between nodes that share a group.
    Pulse = 36,

    // Between oracles and data nodes.
    Reinstatements = 90,

    // From an operator, once a group has lost its majority.
    Recover = 37,
    Map = 38,

    // To the oracle nodes.
    UnconfirmedTimestamps = 39,
    Second = 40,

    // From an operator to the primary oracle.
    LeapCatalog = 41,
    Overtake = 222,

    // From a shard to its child.
    Muster = 42,

    // To the directory of local locks on each oracle node.
    LockInquiry = 43,
    Attend = 44,

    // For the statistics: to a coordinator, to the leader of a shard, and to a deadlock detector.
    Statistics = 65,
    Inspect = 66,
    ListWaits = 67,
    Traffic = 170,
    OpenDraws = 224,

    // Between oracles.
    WallClock = 45,
    IsDiskFilling = 213,
    ForwardedJoin = 183,

    // To the leader of a shard.
    Precede = 46,
    TestLocks = 47,
    Allot = 48,
    RenewWatch = 49,
    ReadChanges = 70,
    Survey = 85,
    ReadNewest = 100,
    ScanNewest = 101,
    Load = 142,
    Meet = 148,
    Retrace = 149,
    AskToResolve = 161,
    Finish = 126,
    MarkedWrite = 127,
    MarkedFused = 128,

    // To the oracle nodes.
    LogDecisions = 50,
    AskDecisions = 51,
    SummarizeDecisions = 52,
    AwaitReceipt = 53,
    LogSpacedDecisions = 71,
    LogCarriedDecisions = 113,
    ReadCarried = 114,
    VoidTickets = 247,
    LeapPast = 117,
    Calendar = 221,

    // What a forced recovery has decided: asked by nodes, and told by an operator.
    Incarnation = 54,
    AskFork = 150,
    Reincarnate = 55,

    // From an operator to the leader of a shard.
    Discards = 56,
    Export = 78,

    // From an operator to a data node.
    SetAside = 156,
    SetAsideDiscards = 157,
    SetAsideListed = 158,
    Detain = 231,
    Release = 232,
    Histories = 239,

    // From an operator who finalizes an upgrade: to each node with a disk, and then to the map's leader.
    MarkFormat = 79,
    Upgrade = 80,

    // To the oracle nodes.
    LatestDraw = 57,
    DrawsOfSequence = 160,
}

/// Whom a message is for. Unless that is the node, its body begins with the shard's or the group's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Addressee {
    Node,
    Shard,
    Group,
}

impl Method {
    pub fn addressee(self) -> Addressee {
        match self {
            Self::Raft | Self::Snapshot => Addressee::Group,
            Self::Read
            | Self::Scan
            | Self::Export
            | Self::Load
            | Self::Recall
            | Self::Write
            | Self::Rewind
            | Self::Attest
            | Self::Prepare
            | Self::Watch
            | Self::Finish
            | Self::FinishV7
            | Self::KeepAlive
            | Self::Fused
            | Self::MarkedWrite
            | Self::MarkedFused
            | Self::Verify
            | Self::Parcel
            | Self::Inherit
            | Self::Advance
            | Self::Holders
            | Self::OpenWriters
            | Self::Muster
            | Self::Meet
            | Self::Retrace
            | Self::AskToResolve
            | Self::Precede
            | Self::TestLocks
            | Self::Allot
            | Self::RenewWatch
            | Self::ReadChanges
            | Self::Inspect
            | Self::Survey
            | Self::ReadNewest
            | Self::ScanNewest
            | Self::Discards => Addressee::Shard,
            _ => Addressee::Node,
        }
    }

    /// The method for a trace or a test to go by, to which a request is the same with rows or without.
    pub fn plain(self) -> Self {
        match self {
            Self::LogCarriedDecisions => Self::LogDecisions,
            Self::MarkedWrite => Self::Write,
            Self::MarkedFused => Self::Fused,
            other => other,
        }
    }

    /// Whether this is an operator's order, which a node's own certificate does not allow.
    pub fn is_administrative(self) -> bool {
        matches!(
            self,
            Self::Found
                | Self::Export
                | Self::MarkFormat
                | Self::Upgrade
                | Self::LayOut
                | Self::Vouch
                | Self::Stand
                | Self::Divide
                | Self::SetRegions
                | Self::Recover
                | Self::LeapCatalog
                | Self::Overtake
                | Self::Reincarnate
                | Self::Discards
                | Self::SetAside
                | Self::SetAsideDiscards
                | Self::SetAsideListed
                | Self::Detain
                | Self::Release
                | Self::Histories
        )
    }

    /// A node is known by the key with which it joins, so it must not borrow a relay's. Nor may it
    /// hide a join in a parcel for a second relay.
    pub fn may_be_relayed(self) -> bool {
        !matches!(self, Self::Join | Self::ForwardedJoin | Self::Relay)
    }

    /// Whether ordinary transactions send this, so that it takes a link's usual relay.
    pub fn is_frequent(self) -> bool {
        matches!(
            self,
            Self::Fused
                | Self::MarkedWrite
                | Self::MarkedFused
                | Self::Finish
                | Self::FinishV7
                | Self::Advance
                | Self::Read
                | Self::ReadNewest
                | Self::Write
                | Self::Prepare
                | Self::LogDecisions
                | Self::LogSpacedDecisions
                | Self::LogCarriedDecisions
                | Self::AwaitReceipt
                | Self::UnconfirmedTimestamps
                | Self::Second
        )
    }

    /// Whether this may pass between a node of a cluster and a process that has no cluster.
    pub fn admits_strangers(self) -> bool {
        matches!(
            self,
            Self::BootstrapRecord
                | Self::MarkFormat
                | Self::Upgrade
                | Self::Found
                | Self::LayOut
                | Self::Join
                | Self::Report
                | Self::View
                | Self::Vouch
                | Self::Stand
                | Self::Divide
                | Self::SetRegions
                | Self::Recover
                | Self::LeapCatalog
                | Self::Map
                | Self::Incarnation
                | Self::Reinstatements
                | Self::Reincarnate
        )
    }

    /// Whether this may pass between generations, as all must by which a node catches up.
    pub fn spans_generations(self) -> bool {
        self.admits_strangers() || matches!(self, Self::Heartbeat | Self::MapNews | Self::Probe)
    }
}

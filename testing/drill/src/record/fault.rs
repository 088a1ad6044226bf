//! What was done to the cluster, and when.

use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::{Moment, Span};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub harm: Harm,
    pub victim: Victim,
    pub began: Moment,
    /// When the harm was undone.
    pub ended: Moment,
    /// When every node had caught up again.
    #[serde(default)]
    pub settled: Option<Moment>,
    #[serde(default)]
    pub nodes: Vec<String>,
    /// The SQL addresses of the coordinators among them.
    #[serde(default)]
    pub coordinators: Vec<String>,
    /// How far the terms rose, of all groups that stayed where they were.
    #[serde(default)]
    pub elections: Option<u64>,
    #[serde(default)]
    pub standoff: Option<Standoff>,
    #[serde(default)]
    pub reaction: Option<Reaction>,
    /// What came of it, in words.
    #[serde(default)]
    pub remark: Option<String>,
    /// Why the cluster did not get over it.
    #[serde(default)]
    pub failure: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Harm {
    Kill,
    Freeze,
    /// Nothing passes between the victim and the other nodes. Its clients still reach it.
    Cut,
    /// It hears the others, but they do not hear it.
    Mute,
    /// They hear it, but it does not hear them.
    Deafen,
    /// It is cut off together with a coordinator, so that there are clients on both sides.
    Split,
    /// Only its link to one other node is cut, one way or both.
    CutLink,
    /// It reaches all but the oracles.
    CutOracles,
    /// All that it sends arrives late.
    Slow,
    /// It is given a tenth of its time on the processor.
    Starve,
    Wipe,
    /// An old copy of its disk is put back.
    Rollback,
    /// The same, while the only other holder of the latest writes is cut off.
    Standoff,
    FlipLog,
    FlipStore,
    /// Its disk takes no more writes, until it has been given room and started again.
    Fill,
    /// Its clock is stepped. Only a fault from elsewhere does this.
    #[value(skip)]
    Clock,
    /// No fault, but far more clients than it can serve.
    Overload,
    /// It is stopped gently and started again. For all, the data nodes and oracles are, in turn.
    Restart,
    /// A data node joins.
    Grow,
    /// It is emptied, and removed.
    Drain,
    /// It dies for good, and the cluster is left to replace it.
    Lose,
    /// A new oracle takes its place.
    Replace,
    /// A shard that it leads is split, and one of that shard's replicas is killed meanwhile.
    KillSplitting,
    /// It is drained, and a replica of a shard that is moving is killed meanwhile.
    KillMoving,
    /// An oracle and a data node stay down while another of each restarts, and no operator helps.
    Zone,
    /// Every node dies at once, and an oracle and a data node never come back.
    Blackout,
    /// Two members of a group that it leads die for good, and an operator recovers the third.
    LastCopy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Victim {
    Coordinator,
    Data,
    /// The oracle that issues timestamps.
    Primary,
    /// Another oracle.
    Standby,
    /// A data node through which coordinators reach the others.
    Relay,
    /// Every node of the preferred region.
    Region,
    All,
}

/// A time in which one group could not know its latest writes, and so had to wait.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Standoff {
    pub span: Span,
    /// Absent if the group was the oracle.
    pub shard: Option<u32>,
    /// The node that was cut off.
    pub holder: String,
    /// Why `ledgerline status` said that the group waited.
    pub explanation: Option<String>,
}

/// What `ledgerline status` showed while a grey failure lasted.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reaction {
    /// Whether it named the links that were cut, or else called the victim sick.
    pub is_named: bool,
    /// When every group first had some other leader than the victim.
    pub leads_left: Option<Moment>,
    /// How far the terms rose after that.
    pub later_elections: u64,
}

impl Fault {
    pub fn new(harm: Harm, victim: Victim, span: Span) -> Self {
        Self {
            harm,
            victim,
            began: span.began,
            ended: span.ended,
            settled: None,
            nodes: Vec::new(),
            coordinators: Vec::new(),
            elections: None,
            standoff: None,
            reaction: None,
            remark: None,
            failure: None,
        }
    }

    /// From the harm until the cluster was over it.
    pub fn span(&self) -> Span {
        self.began.until(self.settled.unwrap_or(self.ended))
    }
}

impl Harm {
    pub fn is_partition(self) -> bool {
        use Harm::{Cut, Deafen, Mute, Split, Standoff};
        matches!(self, Cut | Mute | Deafen | Split | Standoff) || self.is_partial_partition()
    }

    pub fn is_partial_partition(self) -> bool {
        matches!(self, Harm::CutLink | Harm::CutOracles)
    }

    pub fn is_slowness(self) -> bool {
        matches!(self, Harm::Slow | Harm::Starve)
    }

    /// Whether every node stays up and within reach of some other, so that all should go on serving.
    pub fn is_grey(self) -> bool {
        self.is_partial_partition() || self.is_slowness()
    }

    /// Whether it is an operator's doing, which should fail no transaction.
    pub fn is_planned(self) -> bool {
        use Harm::{Drain, Grow, Replace, Restart};
        matches!(self, Restart | Grow | Drain | Replace)
    }

    pub fn is_kill(self) -> bool {
        use Harm::{Blackout, Kill, KillMoving, KillSplitting, LastCopy, Lose, Zone};
        matches!(
            self,
            Zone | Blackout | LastCopy | Kill | Lose | KillSplitting | KillMoving
        )
    }

    pub fn is_to_disk(self) -> bool {
        use Harm::{Fill, FlipLog, FlipStore, Rollback, Standoff, Wipe};
        matches!(
            self,
            Wipe | Rollback | Standoff | FlipLog | FlipStore | Fill
        )
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let victim = match self.victim {
            Victim::Coordinator => "a coordinator",
            Victim::Data => "a data node",
            Victim::Primary => "the primary",
            Victim::Relay => "a relay",
            Victim::Region => "the preferred region",
            Victim::Standby => "a standby",
            Victim::All => "everything",
        };
        f.pad(&match self.harm {
            Harm::Kill => format!("kill {victim}"),
            Harm::Freeze => format!("freeze {victim}"),
            Harm::Cut => format!("cut off {victim}"),
            Harm::Mute => format!("mute {victim}"),
            Harm::Deafen => format!("deafen {victim}"),
            Harm::Split => format!("split off {victim}"),
            Harm::CutLink => format!("cut a link of {victim}"),
            Harm::CutOracles => format!("cut {victim} from the oracles"),
            Harm::Slow => format!("slow {victim}'s network"),
            Harm::Starve => format!("starve {victim}"),
            Harm::Wipe => format!("wipe {victim}"),
            Harm::Rollback => format!("roll back {victim}"),
            Harm::Standoff => format!("standoff on {victim}"),
            Harm::FlipLog => format!("damage {victim}'s log"),
            Harm::FlipStore => format!("damage {victim}'s store"),
            Harm::Fill => format!("fill {victim}'s disk"),
            Harm::Clock => format!("step the clock of {victim}"),
            Harm::Overload => "overload".into(),
            Harm::Restart if self.victim == Victim::All => "rolling restart".into(),
            Harm::Restart => format!("restart {victim}"),
            Harm::Grow => format!("add {victim}"),
            Harm::Drain => format!("drain {victim}"),
            Harm::Lose => format!("lose {victim} for good"),
            Harm::Replace => format!("replace {victim}"),
            Harm::KillSplitting => format!("kill {victim} in a split"),
            Harm::Zone => "restarts with a zone down".into(),
            Harm::Blackout => "power cut, less one machine".into(),
            Harm::LastCopy => format!("last copy of {victim}"),
            Harm::KillMoving => format!("kill {victim} in a move"),
        })
    }
}

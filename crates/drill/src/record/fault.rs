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
    /// How far the terms of all groups rose.
    #[serde(default)]
    pub elections: Option<u64>,
    #[serde(default)]
    pub standoff: Option<Standoff>,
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
    Wipe,
    /// An old copy of its disk is put back.
    Rollback,
    /// The same, while the only other holder of the latest writes is cut off.
    Standoff,
    FlipLog,
    FlipStore,
    /// Its clock is stepped. Only a fault from elsewhere does this.
    #[value(skip)]
    Clock,
    /// No fault, but far more clients than it can serve.
    Overload,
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
        matches!(self, Cut | Mute | Deafen | Split | Standoff)
    }

    pub fn is_to_disk(self) -> bool {
        use Harm::{FlipLog, FlipStore, Rollback, Standoff, Wipe};
        matches!(self, Wipe | Rollback | Standoff | FlipLog | FlipStore)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let victim = match self.victim {
            Victim::Coordinator => "a coordinator",
            Victim::Data => "a data node",
            Victim::Primary => "the primary",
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
            Harm::Wipe => format!("wipe {victim}"),
            Harm::Rollback => format!("roll back {victim}"),
            Harm::Standoff => format!("standoff on {victim}"),
            Harm::FlipLog => format!("damage {victim}'s log"),
            Harm::FlipStore => format!("damage {victim}'s store"),
            Harm::Clock => format!("step the clock of {victim}"),
            Harm::Overload => "overload".into(),
        })
    }
}

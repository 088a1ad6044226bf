//! What a replica says about itself, for programs and in plain words.

use std::fmt;
use std::time::Duration;

use base::{GroupId, NodeId, Term};
use serde::{Deserialize, Serialize};

use crate::Remnant;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub group: GroupId,
    pub role: Role,
    /// Rises with each election, and at no other time.
    pub term: Term,
    pub leader: Option<NodeId>,
    pub applied: u64,
    /// The last entry that its own disk has synced. It may have applied later ones.
    pub synced: u64,
    /// This replica knows that the group has committed an entry.
    pub established: bool,
    /// The version of the latest replica set that this replica knows the group to have wholly reached.
    pub replica_set: u64,
    /// Neither the other members nor an operator have shown that its disk is not old.
    pub is_unproven: bool,
    /// It can help to elect a leader, at least once it is vouched for.
    pub can_vote: bool,
    /// It has restarted, and knows of commits that neither it nor any voter that answers has.
    pub misses_commits: bool,
    /// The members that have lost their votes by staying silent, or have yet to make up the number.
    pub demoted: Vec<NodeId>,
    /// Present if it has a whole copy and knows no leader.
    pub remnant: Option<Remnant>,
    /// Why the replica does not yet play its full part.
    pub waiting: Option<Wait>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Elected, and serving.
    Leader,
    /// Standing for election, or elected and not yet serving.
    Candidate,
    Follower,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    /// It has restarted, and these members have yet to say how far the log had got.
    Answers(Vec<NodeId>),
    /// Its log is behind one that another member reported, or its leader has yet to promote it.
    CatchingUp,
    /// Its store is of no use until the leader has sent a whole copy.
    Snapshot,
    /// Every replica is empty, though the group once held data.
    DataLost,
    /// All have answered, and none has all the entries that were committed.
    CommitsLost,
    /// It has restarted, and nobody outside its group has yet said how far the log had got.
    Witness,
    /// A member is demoted, so no leader can be elected without these silent voters.
    Voters(Vec<NodeId>),
}

/// Why a node leads only those groups that no other member can.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sickness {
    /// It has no direct link to any oracle.
    CutOff,
    /// Its delays, and what the two usually come to at its neighbours.
    Slow(Delays, Duration),
    /// It was slow, and has yet to be quick for long enough.
    Recovering,
    Damaged,
}

/// How long a node waits for its network and its disk. A slow processor lengthens both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delays {
    /// To the neighbour that answers soonest.
    pub round_trip: Duration,
    pub sync: Duration,
}

impl Delays {
    pub fn total(self) -> Duration {
        self.round_trip + self.sync
    }
}

/// Why an operator's word for a disk was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum VouchError {
    #[error("this node holds no replica of that group")]
    NoSuchReplica,
    #[error(
        "the replica started empty, so it cannot be up to date; bring back another member, or see `ledgerline recover`"
    )]
    Empty,
    #[error(
        "the replica holds only part of its data; bring back another member, or see `ledgerline recover`"
    )]
    Incomplete,
    #[error(
        "the replica's log ends before a commit that the oracles know of, or before its disk was last wiped or damaged, or its group last changed members, and no voter that answers has the rest; bring back another member, or see `ledgerline recover`"
    )]
    Outdated,
}

impl ReplicaStatus {
    /// Whether only the doubt about its disk holds it back: it lacks a member's answer, or else the
    /// log that a member told of, with no leader to send it. That member may be gone for good.
    /// The same word serves a voter that lacks only the vote of a demoted member.
    pub fn is_doubted(&self) -> bool {
        match self.waiting {
            Some(Wait::Voters(_)) => true,
            _ if !self.is_unproven => false,
            Some(Wait::Answers(_)) => true,
            Some(Wait::CatchingUp | Wait::Snapshot) => self.leader.is_none(),
            _ => false,
        }
    }
}

impl fmt::Display for ReplicaStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.waiting, self.role, self.leader) {
            (Some(wait), ..) => return wait.fmt(f),
            (None, Role::Leader, _) => f.write_str("leads")?,
            (None, Role::Candidate, _) => f.write_str("stands for election")?,
            (None, Role::Follower, Some(leader)) => write!(f, "follows node {leader}")?,
            (None, Role::Follower, None) => f.write_str("knows no leader")?,
        }
        write!(f, " in term {}, at entry {}", self.term, self.applied)
    }
}

impl fmt::Display for Sickness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::CutOff => f.write_str("is cut off from the oracles, and so avoids leading"),
            Self::Slow(Delays { round_trip, sync }, usual) => write!(
                f,
                "is slow, and so avoids leading: a round trip takes {} ms and a sync {} ms, \
                 where its neighbours take {} ms for both",
                round_trip.as_millis(),
                sync.as_millis(),
                usual.as_millis(),
            ),
            Self::Damaged => f.write_str("has a damaged store, and so avoids leading"),
            Self::Recovering => f.write_str("was slow, and will lead again if it stays quick"),
        }
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Answers(nodes) => {
                let nodes: Vec<_> = nodes.iter().map(|node| format!("node {node}")).collect();
                let nodes = nodes.join(" and ");
                write!(
                    f,
                    "restarted, and waits for {nodes} to show that its disk is not old"
                )
            }
            Self::Voters(_) => {
                f.write_str("waits for every other voter, since a member is demoted")
            }
            Self::CatchingUp => f.write_str("restarted, and is catching up with the others"),
            Self::Snapshot => f.write_str("waits for a whole copy of the data from the leader"),
            Self::DataLost => {
                f.write_str("waits because every replica is empty, though the group once held data")
            }
            Self::Witness => f.write_str(
                "restarted, and waits to hear from outside its group how far the log had got",
            ),
            Self::CommitsLost => f.write_str("waits because every copy that is left lacks commits"),
        }
    }
}

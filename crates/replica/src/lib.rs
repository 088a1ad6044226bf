//! Many Raft groups on one log, and the rule by which a restarted replica comes back.
#![expect(clippy::todo, unused_variables, reason = "only the interface so far")]

mod spec;
mod status;

use base::{GroupId, NodeId, Term};

pub use spec::{Founding, GroupSpec, Member, StateMachine};
pub use status::{ReplicaStatus, Role, VouchError, Wait};

#[derive(Clone, Debug, Default)]
pub struct Settings {}

/// The leadership ended first. A proposal may or may not commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica no longer leads its group")]
pub struct Deposed;

#[derive(Clone)]
pub struct Leadership {}

impl Leadership {
    pub fn term(&self) -> Term {
        todo!()
    }
    pub fn is_current(&self) -> bool {
        todo!()
    }
    pub fn propose(&self, command: Vec<u8>) -> impl Future<Output = Result<(), Deposed>> + use<> {
        async { todo!() }
    }
    pub fn confirm(&self) -> impl Future<Output = Result<(), Deposed>> + use<> {
        async { todo!() }
    }
    pub fn ended(&self) -> impl Future<Output = ()> + use<> {
        async { todo!() }
    }
}

#[derive(Clone)]
pub struct Replicas {}

impl Replicas {
    pub fn open(&self, spec: GroupSpec, machine: Box<dyn StateMachine>) {
        todo!()
    }
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        todo!()
    }
    pub fn statuses(&self) -> Vec<ReplicaStatus> {
        todo!()
    }
    pub fn vouch(&self, group: GroupId) -> Result<(), VouchError> {
        todo!()
    }
}

//! A node's handle on its replicas.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use base::{BootId, GroupId, Host, NodeId};
use rpc::{Links, Server};
use storage::Disk;

use crate::agenda::Mail;
use crate::context::Context;
use crate::driver::{Driver, Groups};
use crate::group::Group;
use crate::{GroupSpec, ReplicaStatus, Settings, StateMachine, VouchError};

#[derive(Clone)]
pub struct Replicas {
    context: Rc<Context>,
    /// The driver owns the groups, so that a state machine may hold this handle without a cycle.
    groups: Weak<RefCell<Groups>>,
}

impl Replicas {
    /// Starts the task that drives this node's groups. There are none until they are opened.
    pub fn start(
        host: &Host,
        node: NodeId,
        disk: Disk,
        links: &Links,
        server: &Server,
        settings: Settings,
    ) -> Self {
        let context = Rc::new(Context {
            host: host.clone(),
            node,
            boot: BootId(host.random()),
            disk,
            links: links.clone(),
            settings,
            agenda: Rc::default(),
        });
        let agenda = context.agenda.clone();
        server.on_message(move |envelope| agenda.post(Mail::Envelope(envelope)));
        let agenda = context.agenda.clone();
        server.on_request(move |chunk, responder| agenda.post(Mail::Chunk(chunk, responder)));

        let owned = Rc::default();
        let groups = Rc::downgrade(&owned);
        host.spawn(Driver::new(&context).run(owned));
        Self { context, groups }
    }

    /// Starts this node's replica of a group, from whatever the disk holds. Does nothing if the
    /// group is open already.
    pub fn open(&self, spec: GroupSpec, machine: Box<dyn StateMachine>) {
        let context = &self.context;
        context.agenda.add(spec.id);
        self.with_groups(|groups| {
            let open = || context.host.or_halt(Group::open(context, &spec, machine));
            groups.entry(spec.id).or_insert_with(open);
        });
    }

    /// The node that this replica takes to lead `group`. Only a hint.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.with_groups(|groups| groups.get(&group)?.leader())
    }

    /// One for each open group, in order of id.
    pub fn statuses(&self) -> Vec<ReplicaStatus> {
        self.with_groups(|groups| groups.values().map(Group::status).collect())
    }

    /// Takes the operator's word that this disk has forgotten nothing of `group`, so that the
    /// replica goes on without the answers that it waits for. A false word can lose commands.
    pub fn vouch(&self, group: GroupId) -> Result<(), VouchError> {
        let vouched = self.with_groups(|groups| groups.get_mut(&group).map(Group::vouch));
        vouched.unwrap_or(Err(VouchError::NoSuchReplica))?;
        self.context.agenda.add(group);
        Ok(())
    }

    /// A process that is ending has no groups.
    fn with_groups<T: Default>(&self, act: impl FnOnce(&mut Groups) -> T) -> T {
        let groups = self.groups.upgrade();
        groups.map_or_else(T::default, |groups| act(&mut groups.borrow_mut()))
    }
}

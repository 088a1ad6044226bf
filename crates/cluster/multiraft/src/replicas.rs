//! A thread's handle on its replicas.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use base::{GroupId, Host, NodeId, Signal, Term};
use rpc::{Links, Server};
use storage::Disk;

use crate::agenda::Mail;
use crate::commons::{Commons, lock};
use crate::context::Context;
use crate::discard::{erase, groups_on_disk};
use crate::driver::{Driver, Groups, neighbours};
use crate::group::Group;
use crate::message::Chunk;
use crate::{
    ForcedRecovery, GroupSpec, LeadershipClaim, LeadershipConfirmation, Member, ReplicaSet,
    ReplicaStatus, Settings, StateMachine, VouchError,
};

/// How long a request is held while the lead changes hands.
const CHANGE_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Clone)]
pub struct Replicas {
    context: Rc<Context>,
    /// The driver owns the groups, so that a state machine may hold this handle without a cycle.
    groups: Weak<RefCell<Groups>>,
    /// The groups that are being erased, and any wish to open each again afterwards.
    erasing: Rc<RefCell<BTreeMap<GroupId, Option<Reopening>>>>,
}

struct Reopening {
    spec: GroupSpec,
    machine: Box<dyn StateMachine>,
    aim: Option<ReplicaSet>,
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
        let commons = Commons::start(host, links, server, disk.log.clone(), &settings);
        Self::start_among(commons, host, node, disk, links, server, settings)
    }

    /// The same for one of several threads. No group may be given to two of them in one boot.
    pub fn start_among(
        commons: Arc<Commons>,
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
            board: commons.add_board(),
            commons,
            disk,
            links: links.clone(),
            settings,
            agenda: Rc::default(),
            is_leaving: false.into(),
            congested_ticks: None.into(),
            log_room: Default::default(),
            group_count: 0.into(),
            turn_ended: Signal::default(),
            ticks: Default::default(),
            stalls: Default::default(),
        });
        let agenda = context.agenda.clone();
        server.on_message(move |envelope| agenda.post(Mail::Envelope(envelope)));
        let agenda = context.agenda.clone();
        server
            .on_request(move |chunk: Chunk, responder| agenda.post(Mail::Chunk(chunk, responder)));

        let owned = Rc::default();
        let groups = Rc::downgrade(&owned);
        host.spawn(Driver::new(&context).run(owned));
        let erasing = Rc::default();
        let replicas = Self {
            context,
            groups,
            erasing,
        };
        host.spawn(replicas.clone().watch_leaders_links());
        replicas
    }

    async fn watch_leaders_links(self) {
        let check = || {
            self.with_groups(|groups| groups.values_mut().for_each(Group::check_leaders_link));
            false
        };
        self.context
            .links
            .connection_failed()
            .wait_until(check)
            .await;
    }

    /// Starts this node's replica of a group, from whatever the disk holds. Does nothing if the
    /// group is open already. A node that is no member yet waits to be added.
    pub fn open(&self, spec: GroupSpec, machine: Box<dyn StateMachine>) {
        if let Some(wish) = self.erasing.borrow_mut().get_mut(&spec.id) {
            let aim = None;
            wish.get_or_insert(Reopening { spec, machine, aim });
            return;
        }
        let context = &self.context;
        context.agenda.add(spec.id);
        self.with_groups(|groups| {
            let open = || context.host.or_halt(Group::open(context, &spec, machine));
            groups.entry(spec.id).or_insert_with(open);
        });
    }

    /// Tells this replica where its group should be. Whichever replica leads takes the group there,
    /// and then hands the lead to the first member. To call a move off, aim at a later version.
    ///
    /// Every node that a replica set names must keep the group open until a later one is reached.
    pub fn aim(&self, group: GroupId, replica_set: ReplicaSet) {
        if let Some(Some(wish)) = self.erasing.borrow_mut().get_mut(&group) {
            wish.aim = Some(replica_set);
            return;
        }
        self.with_groups(|groups| groups.get_mut(&group).map(|group| group.aim(replica_set)));
    }

    /// Closes this node's replica, if it is open, and frees its log and store. The group must
    /// have reached a replica set later than any up to `version` that names this node, or be unwanted.
    ///
    /// Does nothing if the replica has logged a replica set after `version`, which may have taken it back.
    /// Only an open replica is asked, so for any other the word must be newer than this boot.
    pub fn discard(&self, group: GroupId, version: u64) {
        let is_back = |replica: &Group| replica.has_logged_replica_set_after(version);
        if self.with_groups(|groups| groups.get(&group).is_some_and(is_back))
            && !base::planted!("discard-on-stale-word")
        {
            return;
        }
        if let Some(replica) = self.with_groups(|groups| groups.remove(&group)) {
            replica.close();
            lock(&self.context.board).statuses.remove(&group);
        }
        if self.erasing.borrow_mut().insert(group, None).is_some() {
            return;
        }
        let this = self.clone();
        self.context.host.spawn(async move {
            this.context
                .host
                .or_halt(erase(&this.context.disk, group).await);
            let wish = this.erasing.borrow_mut().remove(&group).flatten();
            if let Some(Reopening { spec, machine, aim }) = wish {
                this.open(spec, machine);
                aim.into_iter()
                    .for_each(|replica_set| this.aim(group, replica_set));
            }
        });
    }

    /// The groups that this node has opened, in this boot or an earlier one, and not discarded.
    pub fn held(&self) -> Vec<GroupId> {
        let erasing = self.erasing.borrow();
        let mut held = self
            .context
            .host
            .or_halt(groups_on_disk(&self.context.disk));
        held.retain(|group| !erasing.contains_key(group));
        held.extend(erasing.values().flatten().map(|wish| wish.spec.id));
        held.sort();
        held.dedup();
        held
    }

    /// Waits for a turn to copy `bytes`, within the rate that all of this node's copies share.
    pub fn throttle(&self, bytes: usize) -> impl Future<Output = ()> + use<> {
        self.context.throttle(bytes)
    }

    /// The node that this replica takes to lead `group`. Only a hint.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.with_groups(|groups| groups.get(&group)?.leader())
    }

    /// The index of the last entry that this replica has applied.
    pub fn applied(&self, group: GroupId) -> Option<u64> {
        self.with_groups(|groups| Some(groups.get(&group)?.status().applied))
    }

    /// The term and index of the last entry that this replica has applied.
    pub fn last_applied(&self, group: GroupId) -> Option<(Term, u64)> {
        self.with_groups(|groups| groups.get(&group)?.last_applied())
    }

    /// Whether this replica leads as many voters as are wanted, and all have synced `index`.
    pub fn is_at_full_strength(&self, group: GroupId, index: u64) -> bool {
        self.with_groups(|groups| {
            (groups.get(&group)).is_some_and(|it| it.is_at_full_strength(index))
        })
    }

    /// Whether this replica, as their leader, knows every voter and demoted member to have synced `index`.
    pub fn is_on_every_copy(&self, group: GroupId, index: u64) -> bool {
        self.with_groups(|groups| (groups.get(&group)).is_some_and(|it| it.is_on_every_copy(index)))
    }

    /// `None` unless this replica takes itself to lead `group`.
    pub fn claim(&self, group: GroupId) -> Option<LeadershipClaim> {
        self.with_groups(|groups| groups.get(&group)?.claim())
    }

    pub fn confirmation(&self, group: GroupId) -> Option<LeadershipConfirmation> {
        self.with_groups(|groups| groups.get(&group)?.confirmation())
    }

    /// Waits, briefly, while this replica is giving up the lead or taking it. Then names the member
    /// that most likely leads, if that is another. Following such hints never leads in a circle,
    /// since each is of a later term than the last.
    pub async fn await_leader(&self, group: GroupId) -> Option<Member> {
        let is_changing =
            |groups: &mut Groups| groups.get(&group).is_some_and(Group::is_changing_hands);
        let settled = (self.context.turn_ended).wait_until(|| !self.with_groups(is_changing));
        let _either_way = self.context.host.timeout(CHANGE_TIMEOUT, settled).await;
        self.with_groups(|groups| groups.get(&group)?.likely_leader())
    }

    /// Hands over each group that this node leads, and from now on takes the lead of none unless no
    /// other member can. Resolves once it leads none that has anyone to take it.
    pub async fn leave(&self) {
        self.context.is_leaving.set(true);
        self.with_groups(|groups| {
            for (&id, group) in groups {
                group.hasten_handover();
                self.context.agenda.add(id);
            }
        });
        let is_done = || !self.with_groups(|groups| groups.values().any(Group::could_hand_over));
        self.context.turn_ended.wait_until(is_done).await;
    }

    pub fn commons(&self) -> &Arc<Commons> {
        &self.context.commons
    }

    /// One for each open group, in order of id.
    pub fn statuses(&self) -> Vec<ReplicaStatus> {
        self.with_groups(|groups| groups.values().map(Group::status).collect())
    }

    /// Takes the operator's word that this disk has forgotten nothing of `group`, so that the
    /// replica goes on without the members that are silent. A false word can lose commands.
    pub fn vouch(&self, group: GroupId) -> Result<(), VouchError> {
        let vouched = self.with_groups(|groups| groups.get_mut(&group).map(Group::vouch));
        vouched.unwrap_or(Err(VouchError::NoSuchReplica))?;
        self.context.agenda.add(group);
        Ok(())
    }

    /// The same for each replica that nothing else holds back.
    pub fn vouch_for_the_doubted(&self) -> Vec<Result<(), VouchError>> {
        let doubted = self
            .statuses()
            .into_iter()
            .filter(ReplicaStatus::is_doubted);
        doubted.map(|replica| self.vouch(replica.group)).collect()
    }

    /// Gives a replica the word that it [awaits](GroupSpec::awaits_word).
    pub fn tell_committed(&self, group: GroupId, entry: Option<(Term, u64)>) {
        self.context.agenda.add(group);
        self.with_groups(|groups| groups.get_mut(&group).map(|it| it.tell_committed(entry)));
    }

    /// The other members of this node's groups, each once.
    pub fn neighbours(&self) -> Vec<Member> {
        self.with_groups(|groups| neighbours(&self.context, groups))
    }

    /// Makes this replica the whole of its group, whose other members must be gone for good. What
    /// only they held is lost. Returns false if it has no whole copy, or follows a leader.
    pub fn forced_recovery(&self, group: GroupId, order: ForcedRecovery) -> bool {
        self.context.agenda.add(group);
        self.with_groups(|groups| {
            groups
                .get_mut(&group)
                .is_some_and(|it| it.forced_recovery(order))
        })
    }

    /// Proposes the commands of `order` to a group that keeps its members. Returns false unless this
    /// replica leads it.
    pub fn log_order(&self, group: GroupId, order: ForcedRecovery) -> bool {
        self.with_groups(|groups| groups.get(&group).is_some_and(|it| it.log_order(order)))
    }

    /// A process that is ending has no groups.
    fn with_groups<T: Default>(&self, act: impl FnOnce(&mut Groups) -> T) -> T {
        let groups = self.groups.upgrade();
        groups.map_or_else(T::default, |groups| act(&mut groups.borrow_mut()))
    }
}

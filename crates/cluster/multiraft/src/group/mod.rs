//! One replica of one group: `raft`'s state machine, and all that surrounds it.
//!
//! `raft` decides what is in the log, what is committed and who wins an election. The rest is
//! here, one concern to a module, each adding its methods to [`Group`].

mod apply;
mod catch_up;
mod confirm;
mod election;
mod exchange;
mod forced_recovery;
mod handover;
mod install;
mod leader_state;
mod members;
mod persist;
mod promote;
mod reinstate;
mod restart;
mod ship;
mod suspicion;
mod truncate;
mod witness;

pub use self::confirm::{LeadershipClaim, LeadershipConfirmation};
use std::collections::BTreeMap;
use std::rc::Rc;

use base::{BootId, GroupId, NodeId, Term};
use raft::{INVALID_ID, Raft, StateRole};
use storage::{Batch, DiskError, LogChange};

pub use self::apply::Mark;
use self::apply::{Contents, Pace};
use self::election::Ambition;
pub use self::forced_recovery::{ForcedRecovery, Remnant, TERMS_LEAPT};
use self::install::Installer;
pub use self::install::clear_contents;
use self::leader_state::LeaderState;
use self::persist::Syncs;
use self::reinstate::Reinstatement;
use self::restart::Recovery;
pub use self::suspicion::Stalls;
use self::suspicion::Suspicion;
pub use self::truncate::MAX_INHERITED_BYTES;
use self::truncate::Retention;
pub use self::witness::Witness;
use crate::configuration::Configuration;
use crate::context::Context;
use crate::discard;
use crate::log::GroupLog;
use crate::message::{Body, Envelope, Message, Position};
use crate::peer::Peer;
use crate::{GroupSpec, Member, ReplicaSet, ReplicaStatus, Role, StateMachine, Wait};

/// How many appends may be on their way to one follower. Later entries wait and share a message.
/// It is also all that a follower that is catching up can put ahead of a heartbeat.
const MAX_APPENDS_IN_FLIGHT: usize = 16;

pub struct Group {
    context: Rc<Context>,
    id: GroupId,
    /// Drawn at each opening: a replica that was discarded has forgotten as much as any.
    boot: BootId,
    /// The latest replica set that this replica has been told of.
    aim: ReplicaSet,
    raft: Raft<GroupLog>,
    machine: Box<dyn StateMachine>,
    /// The latest in the log, which is the one that `raft` goes by but for a reinstatement.
    configuration: Rc<Configuration>,
    reinstatement: Reinstatement,
    /// The other members, and any other replica that this one is talking to.
    peers: BTreeMap<NodeId, Peer>,
    recovery: Recovery,
    contents: Contents,
    installer: Installer,
    /// The store held the writes of entries up to this index when the replica was opened.
    shown_at_start: u64,
    pace: Pace,
    ambition: Ambition,
    suspicion: Suspicion,
    syncs: Syncs,
    retention: Retention,
    /// Present from an order to go on alone until the leap is flushed.
    forced_recovery: Option<ForcedRecovery>,
    /// Present exactly while `raft` leads.
    leader_state: Option<LeaderState>,
}

/// What the groups want of the disk, gathered over a turn.
#[derive(Default)]
pub struct Writes {
    pub log: Vec<(GroupId, LogChange)>,
    pub awaiting_sync: Vec<(GroupId, BootId)>,
    pub store: Batch,
    /// How much log has been applied since the last flush began.
    pub unflushed_bytes: usize,
    /// How much log the groups that were opened since then had applied before their opening. The store
    /// also flushes by itself, so this can be any amount. But only a flush that was asked for lets it be cut.
    pub inherited_bytes: usize,
    pub snapshot_awaits_flush: bool,
}

impl Group {
    pub fn open(
        context: &Rc<Context>,
        spec: &GroupSpec,
        mut machine: Box<dyn StateMachine>,
    ) -> Result<Self, DiskError> {
        discard::register(context, spec.id)?;
        let mut log = GroupLog::recover(context, spec)?;
        let contents = Contents::recover(&*context.disk.store, spec.id, &mut log)?;
        let recovery = Recovery::new(spec, log.last());
        let shown_at_start = apply::shown(&*context.disk.store, spec.id, &log)?;
        let retention = Retention::at_opening(&log, contents);
        let mut raft = new_raft(context, log);
        if let Some(applied) = contents.applied() {
            machine.load(&*context.disk.store)?;
            raft.raft_log.commit_to(applied.index.max(shown_at_start));
            raft.raft_log.applied = applied.index;
        }
        let mut group = Self {
            context: context.clone(),
            id: spec.id,
            boot: BootId(context.host.random()),
            aim: spec.replica_set.clone(),
            configuration: raft.store().configuration().clone(),
            raft,
            machine,
            reinstatement: Reinstatement::None,
            peers: BTreeMap::new(),
            recovery,
            contents,
            installer: Installer::recover(&*context.disk.store, spec.id)?,
            shown_at_start,
            pace: Pace::default(),
            ambition: Ambition::default(),
            suspicion: Suspicion::default(),
            syncs: Syncs::default(),
            retention,
            forced_recovery: None,
            leader_state: None,
        };
        group.adopt_configuration();
        (spec.replica_set.members.iter()).for_each(|member| group.add_peer(member));
        group.begin_recovery();
        Ok(group)
    }

    /// Ends any leadership, so that nothing reads the store again.
    pub fn close(mut self) {
        self.raft.become_follower(self.raft.term, INVALID_ID);
        self.match_leader_state_to_role();
    }

    pub fn receive(&mut self, envelope: Envelope) {
        if self.forced_recovery.is_some() {
            return;
        }
        let peer = envelope.from;
        if let Body::Question(.., Some(address)) = &envelope.body {
            let (node, address) = (peer, address.clone());
            self.add_stranger(&Member { node, address });
        }
        let Some(known) = self.peers.get_mut(&peer) else {
            return;
        };
        known.quiet_ticks = 0;
        if let Body::Ticketed(.., Message::Heartbeat { .. })
        | Body::CatchUpAppend(.., Message::Heartbeat { .. }) = envelope.body
        {
            self.note_heartbeat();
        }
        match envelope.body {
            Body::Question(boot, nonce, _) => self.answer(peer, boot, nonce),
            Body::Answer(answer) => self.take_answer(peer, answer),
            Body::UnsureAnswer(answer) => self.take_unsure_answer(peer, answer),
            Body::Void(ticket) => self.renew_ticket(peer, ticket),
            Body::Ticketed(ticket, term, message) => {
                if self.admits(peer, ticket) && !self.recovery.is_asking() {
                    self.take_message(peer, term, message);
                }
            }
            Body::CatchUpAppend(ticket, term, message) => {
                if self.admits(peer, ticket) {
                    self.take_message(peer, term, message);
                }
            }
        }
    }

    pub fn tick(&mut self) {
        if self.forced_recovery.is_some() {
            return;
        }
        self.tick_recovery();
        self.tick_pace();
        self.tick_syncs();
        self.installer.tick();
        self.log().tick();
        if self.leader_state.is_some() {
            if self.id == GroupId::ORACLE {
                self.context.commons.has_led_oracle.raise();
            }
            self.close_shipments();
            self.tick_handover();
            self.repeat_confirmation();
            self.tick_leader_state();
        } else {
            self.tick_election();
        }
        self.tick_members();
        self.cut_log();
    }

    /// The turn's batch is in the store, so what was applied may now be made known.
    pub fn end_turn(&mut self) {
        self.check_caught_up();
        self.report_applied();
        self.send_what_was_read_back();
        self.offer_handover();
        if self.has_entries_to_apply() || self.has_proposals_to_log() {
            self.context.agenda.add(self.id);
        }
    }

    pub fn leader(&self) -> Option<NodeId> {
        let id = self.raft.leader_id;
        (id != INVALID_ID).then_some(NodeId(id as u32))
    }

    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.configuration.members()
    }

    pub fn last_applied(&self) -> Option<(Term, u64)> {
        self.contents.applied().map(|it| (it.term, it.index))
    }

    pub fn status(&self) -> ReplicaStatus {
        let role = match &self.leader_state {
            Some(leader_state) if leader_state.is_serving => Role::Leader,
            _ if self.raft.state == StateRole::Follower => Role::Follower,
            _ => Role::Candidate,
        };
        let applied = self.contents.applied();
        let committed = self.committed_configuration();
        let lacks_store = applied.is_none().then_some(Wait::Snapshot);
        ReplicaStatus {
            group: self.id,
            role,
            term: self.term(),
            leader: self.leader(),
            applied: applied.map_or(0, |position| position.index),
            synced: self.raft.raft_log.persisted,
            established: committed.number > 0 || applied.is_none(),
            replica_set: committed.reached,
            is_unproven: self.recovery.is_unproven(),
            can_vote: self.doubt_beyond_vouching().is_none(),
            misses_commits: self.lacks_commits_for_now(),
            demoted: self.demoted(),
            remnant: self.remnant(),
            waiting: self
                .wait_for_answers()
                .or(lacks_store)
                .or(self.wait_for_log())
                .or_else(|| self.wait_for_voters()),
        }
    }

    fn term(&self) -> Term {
        Term(self.raft.term)
    }

    /// The log as of the last write. `raft` may hold newer entries until the next.
    fn log(&self) -> &GroupLog {
        self.raft.store()
    }

    fn last_position(&self) -> Position {
        let log = &self.raft.raft_log;
        Position::new(log.last_term(), log.last_index())
    }

    fn peer_mut(&mut self, peer: NodeId) -> &mut Peer {
        self.peers.get_mut(&peer).expect("the peer is known")
    }
}

fn raft_id(node: NodeId) -> u64 {
    node.0.into()
}

/// `raft` is never ticked. Its timers would draw on ambient randomness, and would take too long to
/// depose a leader that can speak but not hear.
fn new_raft(context: &Context, log: GroupLog) -> Raft<GroupLog> {
    let config = raft::Config {
        id: context.node.0.into(),
        election_tick: election::LOYAL_TICKS,
        check_quorum: true,
        pre_vote: true,
        skip_bcast_commit: true,
        max_size_per_msg: context.settings.max_entry_bytes as u64,
        max_inflight_msgs: MAX_APPENDS_IN_FLIGHT,
        ..raft::Config::default()
    };
    let logger = slog::Logger::root(slog::Discard, slog::o!());
    Raft::new(&config, log, &logger).expect("a group's members are valid")
}

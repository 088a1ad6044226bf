//! One node's replica of one shard: its replicated state, and its leader while it has one.
//!
//! Being elected is not quite serving. A child has no [`Leader`] until it inherits, and a parent
//! ends one and starts another, within the same term, as it splits. A leader of a shard that may carry
//! commits is shown to nobody until it has caught up.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use base::{Host, Instant, ShardId, Signal, SlotRange, Timestamp, codec};
use futures_lite::future::or;
use multiraft::{Deposed, Leadership, StateMachine};
use placement::{ShardReport, Timeline};
use storage::{Batch, Claim, DiskError, View};

use crate::changes::Readers;
use crate::disk_room::DiskRoom;
use crate::gc::Garbage;
use crate::leader::Leader;
use crate::leader::catch_up::Logged;
use crate::machine::handover_state::HandoverState;
use crate::machine::holding::Step;
use crate::machine::{Command, Replicated};
use crate::resolved::Spreading;
use crate::shards::DataNode;
use crate::split::Splitter;

/// The longest that a split puts off a handover. A node that is stopping has 5 s for all of its own.
const HANDOVER_DELAY: Duration = Duration::from_secs(2);
/// How often a leader that is catching up looks whether a forced recovery has begun.
const LOOK_FOR_A_FENCE_EVERY: Duration = Duration::from_millis(50);

pub struct Replica {
    pub node: Rc<DataNode>,
    pub shard: ShardId,
    /// What it starts with if its log is empty. A child starts with nothing.
    founding_slots: Option<SlotRange>,
    pub state: RefCell<Replicated>,
    pub readers: Readers,
    leader_term: RefCell<Option<Rc<LeaderTerm>>>,
    leader: RefCell<Option<Rc<Leader>>>,
    /// The leader, in place of the above, while it [catches up](Leader::catch_up).
    catching_up: RefCell<Option<Rc<Leader>>>,
    changed: Signal,
    is_discarded: Cell<bool>,
    /// Its slots need the tombstone of no table that was dropped by this time. That stays true for ever.
    cleared: Cell<Timestamp>,
    /// How often its state has been read from the store: at first, and after each snapshot.
    loads: Cell<u64>,
    /// The room on disk that is kept for undoing its open spills.
    rollback_room: RefCell<Claim>,
}

/// One term in which this replica leads its group.
pub struct LeaderTerm {
    pub leadership: Leadership,
    has_served: Cell<bool>,
    pub splitter: Splitter,
    pub spreading: Spreading,
    /// An index of the log by which this shard held its slots, once its parent has asked.
    inherited_by: Cell<Option<u64>>,
    /// Its parent has told it to serve, and it lacks what it was handed.
    has_lost_rows: Cell<bool>,
    no_handover_until: Cell<Option<Instant>>,
}

impl LeaderTerm {
    pub fn has_served(&self) -> bool {
        self.has_served.get()
    }

    /// An index of the log by which this shard held its slots. The first that `applied` gives is kept.
    pub fn inherited_by(&self, applied: impl FnOnce() -> Option<u64>) -> Option<u64> {
        let inherited_by = self.inherited_by.get().or_else(applied);
        self.inherited_by.set(inherited_by);
        inherited_by
    }

    pub fn set_has_lost_rows(&self, has_lost_rows: bool) {
        self.has_lost_rows.set(has_lost_rows);
    }

    /// Is called while a split has locks on their way, which no leader holds and so could hand over.
    pub fn put_off_handover(&self, host: &Host) {
        (self.no_handover_until).set(Some(host.now() + HANDOVER_DELAY));
    }

    pub fn allow_handover(&self) {
        self.no_handover_until.take();
    }

    /// Proposes `command` now, and resolves once it is applied.
    pub fn log(&self, command: &Command) -> impl Future<Output = Result<(), Deposed>> + use<> {
        assert_ne!(command.room(), DiskRoom::Checked, "it must be spilled");
        self.leadership.propose(codec::encode(command))
    }
}

impl Replica {
    pub fn new(node: &Rc<DataNode>, shard: ShardId, founding_slots: Option<SlotRange>) -> Self {
        Self {
            node: node.clone(),
            shard,
            founding_slots,
            state: Replicated::new(shard.into()).into(),
            readers: Readers::default(),
            leader_term: RefCell::default(),
            leader: RefCell::default(),
            catching_up: RefCell::default(),
            changed: Signal::default(),
            is_discarded: Cell::default(),
            cleared: Cell::default(),
            loads: Cell::default(),
            rollback_room: node.medium.account().open_claim().into(),
        }
    }

    pub fn leader_term(&self) -> Option<Rc<LeaderTerm>> {
        self.leader_term.borrow().clone()
    }

    pub fn leader(&self) -> Option<Rc<Leader>> {
        self.leader.borrow().clone()
    }

    /// The leader, even if it does not serve yet.
    pub fn any_leader(&self) -> Option<Rc<Leader>> {
        self.leader().or_else(|| self.catching_up.borrow().clone())
    }

    pub fn is_discarded(&self) -> bool {
        self.is_discarded.get()
    }

    pub fn cleared(&self) -> Timestamp {
        self.cleared.get()
    }

    pub fn raise_cleared(&self, to: Timestamp) {
        self.cleared.update(|before| before.max(to));
    }

    pub fn loads(&self) -> u64 {
        self.loads.get()
    }

    /// Starts a leader, who takes up `handover_state`. If a recovery has discarded commits, that comes
    /// first.
    pub fn serve(
        self: &Rc<Self>,
        leader_term: &Rc<LeaderTerm>,
        slots: SlotRange,
        handover_state: Option<HandoverState>,
    ) {
        leader_term.has_served.set(true);
        if let Some(gap) = self.gap_ahead() {
            return self.spawn(
                leader_term,
                self.clone().roll_back(leader_term.clone(), slots, gap),
            );
        }
        let leader = Leader::start(self, leader_term.leadership.clone(), slots, handover_state);
        if !leader.carrying.is_behind() || self.node.bulletin.is_fenced() {
            return self.publish(leader);
        }
        let logged = Logged::of(&self.state.borrow());
        self.catching_up.replace(Some(leader.clone()));
        if base::planted!("serve-before-catching-up") {
            self.leader.replace(Some(leader.clone()));
        }
        leader.spawn(self.clone().catch_up(leader.clone(), logged));
    }

    /// A forced recovery needs the leaders before it restores the oracle. It serves no client, and ends
    /// with a restart. So behind its fence a leader stays as it is.
    async fn catch_up(self: Rc<Self>, leader: Rc<Leader>, logged: Logged) {
        let fence = async {
            while !self.node.bulletin.is_fenced() {
                self.node.host.sleep(LOOK_FOR_A_FENCE_EVERY).await;
            }
        };
        or(fence, leader.catch_up(logged)).await;
        self.catching_up.take();
        self.publish(leader);
    }

    fn publish(&self, leader: Rc<Leader>) {
        leader.begin_rounds();
        self.leader.replace(Some(leader));
        self.changed.notify();
    }

    /// Ends the leader, if there is one.
    pub fn pause(&self) {
        for leader in [self.leader.take(), self.catching_up.take()]
            .into_iter()
            .flatten()
        {
            leader.end();
        }
    }

    /// Waits for as long as this replica is elected and does not serve.
    pub async fn await_service(&self) {
        let is_settled = || self.leader.borrow().is_some() || self.leader_term.borrow().is_none();
        self.changed.wait_until(is_settled).await;
    }

    /// Runs `work`, but not one step further once `leader_term` has ended.
    pub async fn within<T>(
        &self,
        leader_term: &Rc<LeaderTerm>,
        work: impl Future<Output = T>,
    ) -> Result<T, Deposed> {
        let has_ended = || {
            self.leader_term()
                .is_none_or(|it| !Rc::ptr_eq(&it, leader_term))
        };
        let ending = async {
            self.changed.wait_until(has_ended).await;
            Err(Deposed)
        };
        or(ending, async { Ok(work.await) }).await
    }

    pub fn spawn(
        self: &Rc<Self>,
        leader_term: &Rc<LeaderTerm>,
        task: impl Future<Output = ()> + 'static,
    ) {
        let (replica, leader_term) = (self.clone(), leader_term.clone());
        self.node.host.spawn(async move {
            let _deposed = replica.within(&leader_term, task).await;
        });
    }

    pub fn call_off(&self, child: ShardId) {
        if let Some(leader_term) = self.leader_term()
            && self.state.borrow().holding.last_child < Some(child)
        {
            drop(leader_term.log(&Command::Split(Step::CallOff(child))));
        }
    }

    pub fn report(&self) -> ShardReport {
        let (state, now) = (self.state.borrow(), self.node.host.now());
        let holding = &state.holding;
        // A recovery judges the oracle by this, and the finish of a mark may wait a while to be logged.
        let leader = self.leader().filter(|_| self.node.bulletin.is_fenced());
        let proposed = leader.and_then(|it| it.proposed_oracle_position());
        ShardReport {
            shard: self.shard,
            slots: holding.slots(),
            last_child: holding.last_child,
            retained_for: state
                .retained_for()
                .map(|it| it.child.route.shard)
                .collect(),
            is_stranded: self.leader_term().is_some_and(|it| it.has_lost_rows.get())
                && holding.slots().is_none()
                && state.forced_recoveries == 0,
            lacks_outcome: self.lacks_outcome(),
            bytes: self.live_bytes(),
            last_used: (state.last_commit.max(state.lease))
                .max(state.bounds.cutoff.max(state.ticket_cutoff))
                .max(state.resolved),
            timeline: Timeline {
                horizon: state.bounds.horizon,
                resolved: state.resolved,
                last_commit: state.last_commit,
            },
            oracle_position: state.oracle_position.max(proposed),
            oldest_ticket: (self.node.bulletin.is_fenced())
                .then(|| self.oldest_ticket_in_doubt())
                .flatten(),
            requests_per_second: self.leader().and_then(|it| it.meter.per_second(now)),
        }
    }

    /// Tells the store what it may drop.
    fn sift(&self) {
        let mut state = self.state.borrow_mut();
        state.is_compaction_filter_stale = false;
        let garbage = Arc::new(Garbage::of(&state));
        self.node.store.sift(self.shard.into(), garbage);
    }

    fn claim_room_for_rollbacks(&self) {
        let bytes = self.state.borrow().spills.borrow().rollback_bytes();
        self.rollback_room.borrow_mut().resize(bytes);
    }

    fn step_down(&self) {
        self.pause();
        self.leader_term.take();
        self.changed.notify();
    }
}

/// The replica, as its Raft group sees it.
pub struct Machine(pub Rc<Replica>);

impl StateMachine for Machine {
    fn load(&mut self, store: &dyn View) -> Result<(), DiskError> {
        self.0.state.borrow_mut().load(store)?;
        self.0.loads.update(|count| count + 1);
        self.0.sift();
        self.0.claim_room_for_rollbacks();
        Ok(())
    }

    fn apply(&mut self, command: &[u8], batch: &mut Batch) {
        let before = batch.len();
        let applied = self.0.state.borrow_mut().apply(command, batch);
        self.0.node.host.or_halt(applied);
        self.0.claim_room_for_rollbacks();
        if let Some(leader_term) = &*self.0.leader_term.borrow() {
            leader_term.splitter.note(batch, before);
        }
    }

    fn note_missed_forced_recoveries(&mut self, count: u64) {
        self.0.state.borrow_mut().forced_recoveries += count as u32;
    }

    fn is_cheap_to_save(&self) -> bool {
        !self.0.state.borrow().has_pieces() || base::planted!("save-among-pieces")
    }

    fn save(&mut self, batch: &mut Batch) {
        self.0.state.borrow_mut().save(batch);
        if self.0.state.borrow().is_compaction_filter_stale {
            self.0.sift();
        }
    }

    fn lead(&mut self, leadership: Leadership) {
        let (replica, state) = (&self.0, self.0.state.borrow());
        let handover_state = state.handover_state_of(leadership.previous_term());
        let leader_term = Rc::new(LeaderTerm {
            leadership,
            has_served: Cell::default(),
            splitter: Splitter::default(),
            spreading: Spreading::default(),
            inherited_by: Cell::default(),
            has_lost_rows: Cell::default(),
            no_handover_until: Cell::default(),
        });
        replica.leader_term.replace(Some(leader_term.clone()));
        if state.has_pieces() && !base::planted!("keep-an-earlier-leaders-pieces") {
            drop(leader_term.log(&Command::ForgetPieces));
        }
        let founding = replica.founding_slots.filter(|_| state.holding.is_empty());
        if let Some(slots) = founding {
            drop(leader_term.log(&Command::Split(Step::Found(slots))));
        }
        if let Some(slots) = state.holding.slots().or(founding) {
            replica.serve(
                &leader_term,
                slots,
                replica.node.host.or_halt(handover_state),
            );
            replica.any_leader().inspect(|it| it.lease.note_election());
        }
        replica.remind_children(&leader_term);
    }

    fn is_ready_to_hand_over(&self) -> bool {
        let until = self
            .0
            .leader_term()
            .and_then(|it| it.no_handover_until.get());
        until.is_none_or(|until| until <= self.0.node.host.now())
    }

    fn log_handover_state(&mut self) {
        if let Some(leader) = self.0.any_leader() {
            leader.log_handover_state();
        }
        self.0.step_down();
    }

    fn follow(&mut self) {
        self.0.step_down();
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.0.is_discarded.set(true);
        self.0.rollback_room.take();
    }
}

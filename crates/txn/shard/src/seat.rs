//! One node's replica of one shard: its replicated state, and its leader while it has one.
//!
//! Being elected is not quite serving. An heir has no [`Leader`] until it inherits, and a source
//! ends one and starts another, within the same term, as it splits.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use base::{Host, Instant, ShardId, Signal, SlotRange, Timestamp, codec};
use futures_lite::future::or;
use multiraft::{Deposed, Leadership, StateMachine};
use placement::{ShardReport, Timeline};
use storage::{Batch, DiskError, View};

use crate::bequest::Bequest;
use crate::history::Leftovers;
use crate::leader::Leader;
use crate::machine::{Command, Replicated};
use crate::resolved::Spreading;
use crate::shards::DataNode;
use crate::split::{Ceding, Step};

/// The longest that a split puts off a handover. A node that is stopping has 5 s for all of its own.
const HANDOVER_DELAY: Duration = Duration::from_secs(2);

pub struct Seat {
    pub node: Rc<DataNode>,
    pub shard: ShardId,
    /// What it starts with if its log is empty. An heir starts with nothing.
    founding_slots: Option<SlotRange>,
    pub state: RefCell<Replicated>,
    tenure: RefCell<Option<Rc<Tenure>>>,
    leader: RefCell<Option<Rc<Leader>>>,
    changed: Signal,
    pub is_discarded: Cell<bool>,
    /// Its slots need the grave of no table that was dropped by this time. That stays true for ever.
    pub cleared: Cell<Timestamp>,
    /// How often its state has been read from the store: at first, and after each snapshot.
    pub loads: Cell<u64>,
}

/// One term in which this replica leads its group.
pub struct Tenure {
    pub leadership: Leadership,
    pub has_served: Cell<bool>,
    pub ceding: Ceding,
    pub spreading: Spreading,
    /// An index of the log by which this shard held its slots, once its source has asked.
    pub inherited_by: Cell<Option<u64>>,
    /// Its source has told it to serve, and it lacks what it was handed.
    pub has_lost_rows: Cell<bool>,
    no_handover_until: Cell<Option<Instant>>,
}

impl Tenure {
    /// Is called while a split has locks on their way, which no leader holds and so could bequeath.
    pub fn put_off_handover(&self, host: &Host) {
        (self.no_handover_until).set(Some(host.now() + HANDOVER_DELAY));
    }

    pub fn allow_handover(&self) {
        self.no_handover_until.take();
    }

    /// Proposes `command` now, and resolves once it is applied.
    pub fn log(&self, command: &Command) -> impl Future<Output = Result<(), Deposed>> + use<> {
        self.leadership.propose(codec::encode(command))
    }
}

impl Seat {
    pub fn new(node: &Rc<DataNode>, shard: ShardId, founding_slots: Option<SlotRange>) -> Self {
        Self {
            node: node.clone(),
            shard,
            founding_slots,
            state: Replicated::new(shard.into()).into(),
            tenure: RefCell::default(),
            leader: RefCell::default(),
            changed: Signal::default(),
            is_discarded: Cell::default(),
            cleared: Cell::default(),
            loads: Cell::default(),
        }
    }

    pub fn tenure(&self) -> Option<Rc<Tenure>> {
        self.tenure.borrow().clone()
    }

    pub fn leader(&self) -> Option<Rc<Leader>> {
        self.leader.borrow().clone()
    }

    /// Starts a leader, who takes up `bequest`. If a recovery has discarded commits, that comes first.
    pub fn serve(self: &Rc<Self>, tenure: &Rc<Tenure>, slots: SlotRange, bequest: Option<Bequest>) {
        tenure.has_served.set(true);
        if let Some(gap) = self.gap_ahead() {
            return self.spawn(tenure, self.clone().roll_back(tenure.clone(), slots, gap));
        }
        let leader = Leader::start(self, tenure.leadership.clone(), slots, bequest);
        self.leader.replace(Some(leader));
        self.changed.notify();
    }

    /// Ends the leader, if there is one.
    pub fn pause(&self) {
        if let Some(leader) = self.leader.take() {
            leader.end();
        }
    }

    /// Waits for as long as this replica is elected and does not serve.
    pub async fn await_service(&self) {
        let is_settled = || self.leader.borrow().is_some() || self.tenure.borrow().is_none();
        self.changed.wait_until(is_settled).await;
    }

    /// Runs `work`, but not one step further once `tenure` has ended.
    pub async fn within<T>(
        &self,
        tenure: &Rc<Tenure>,
        work: impl Future<Output = T>,
    ) -> Result<T, Deposed> {
        let has_ended = || self.tenure().is_none_or(|it| !Rc::ptr_eq(&it, tenure));
        let ending = async {
            self.changed.wait_until(has_ended).await;
            Err(Deposed)
        };
        or(ending, async { Ok(work.await) }).await
    }

    pub fn spawn(self: &Rc<Self>, tenure: &Rc<Tenure>, task: impl Future<Output = ()> + 'static) {
        let (seat, tenure) = (self.clone(), tenure.clone());
        self.node.host.spawn(async move {
            let _deposed = seat.within(&tenure, task).await;
        });
    }

    pub fn call_off(&self, heir: ShardId) {
        if let Some(tenure) = self.tenure()
            && self.state.borrow().holding.last_heir < Some(heir)
        {
            drop(tenure.log(&Command::Split(Step::CallOff(heir))));
        }
    }

    pub fn report(&self) -> ShardReport {
        let (state, now) = (self.state.borrow(), self.node.host.now());
        let holding = &state.holding;
        ShardReport {
            shard: self.shard,
            slots: holding.slots(),
            last_heir: holding.last_heir,
            wards: state.wards().map(|it| it.heir.route.shard).collect(),
            is_stranded: self.tenure().is_some_and(|it| it.has_lost_rows.get())
                && holding.slots().is_none()
                && state.salvages == 0,
            lacks_outcome: self.lacks_outcome(),
            bytes: holding.sizes.total_bytes(),
            last_used: (state.last_commit.max(state.lease))
                .max(state.bounds.cutoff.max(state.ticket_cutoff))
                .max(state.resolved),
            timeline: Timeline {
                horizon: state.bounds.horizon,
                resolved: state.resolved,
                last_commit: state.last_commit,
            },
            oracle_position: state.oracle_position,
            oldest_ticket: (self.node.bulletin.is_fenced())
                .then(|| Some(state.oldest_ticket()?.0))
                .flatten(),
            requests_per_second: self.leader().and_then(|it| it.meter.per_second(now)),
        }
    }

    /// Tells the store what it may drop.
    fn sift(&self) {
        let mut state = self.state.borrow_mut();
        state.is_sieve_stale = false;
        let leftovers = Arc::new(Leftovers::of(&state));
        self.node.store.sift(self.shard.into(), leftovers);
    }

    fn step_down(&self) {
        self.pause();
        self.tenure.take();
        self.changed.notify();
    }
}

/// The seat, as its Raft group sees it.
pub struct Machine(pub Rc<Seat>);

impl StateMachine for Machine {
    fn load(&mut self, store: &dyn View) -> Result<(), DiskError> {
        self.0.state.borrow_mut().load(store)?;
        self.0.loads.update(|count| count + 1);
        self.0.sift();
        Ok(())
    }

    fn apply(&mut self, command: &[u8], batch: &mut Batch) {
        let before = batch.len();
        let applied = self.0.state.borrow_mut().apply(command, batch);
        self.0.node.host.or_halt(applied);
        if let Some(tenure) = &*self.0.tenure.borrow() {
            tenure.ceding.note(batch, before);
        }
    }

    fn note_missed_salvages(&mut self, count: u64) {
        self.0.state.borrow_mut().salvages += count as u32;
    }

    fn is_cheap_to_save(&self) -> bool {
        !self.0.state.borrow().has_pieces() || base::planted!("save-among-pieces")
    }

    fn save(&mut self, batch: &mut Batch) {
        self.0.state.borrow_mut().save(batch);
        if self.0.state.borrow().is_sieve_stale {
            self.0.sift();
        }
    }

    fn lead(&mut self, leadership: Leadership) {
        let (seat, state) = (&self.0, self.0.state.borrow());
        let bequest = state.bequest_of(leadership.previous_term());
        let tenure = Rc::new(Tenure {
            leadership,
            has_served: Cell::default(),
            ceding: Ceding::default(),
            spreading: Spreading::default(),
            inherited_by: Cell::default(),
            has_lost_rows: Cell::default(),
            no_handover_until: Cell::default(),
        });
        seat.tenure.replace(Some(tenure.clone()));
        if state.has_pieces() && !base::planted!("keep-an-earlier-leaders-pieces") {
            drop(tenure.log(&Command::ForgetPieces));
        }
        let founding = seat.founding_slots.filter(|_| state.holding.is_empty());
        if let Some(slots) = founding {
            drop(tenure.log(&Command::Split(Step::Found(slots))));
        }
        if let Some(slots) = state.holding.slots().or(founding) {
            seat.serve(&tenure, slots, seat.node.host.or_halt(bequest));
        }
        seat.remind_heirs(&tenure);
    }

    fn is_ready_to_bequeath(&self) -> bool {
        let until = self.0.tenure().and_then(|it| it.no_handover_until.get());
        until.is_none_or(|until| until <= self.0.node.host.now())
    }

    fn bequeath(&mut self) {
        if let Some(leader) = self.0.leader() {
            leader.bequeath();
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
    }
}

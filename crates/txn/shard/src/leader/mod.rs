//! A shard's leader, until its term ends or it splits. All that it holds and runs ends with it.
//!
//! It holds what no follower has: the lock table, the lease, and the rounds that clear up after
//! coordinators. It changes the replicated state by logging commands.
//!
//! It builds on `mvcc`, `locks` and `machine`. It must not know how requests are dispatched, nor how
//! a split is carried out.

pub mod allotments;
mod bounds;
pub mod catch_up;
pub mod continuity;
mod ended;
mod escrow_applier;
mod fetch;
mod handover;
mod holdups;
mod hot_keys;
mod lease;
mod listing;
mod marks;
mod meter;
pub mod migration;
pub mod owners;
pub mod precedence;
mod preview;
mod refusals;
mod settle;
pub mod spill;
mod sweeper;
mod tenure;
mod visibility;
mod waits;
pub mod watches;

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::Poll;

use base::{GroupId, HashMap, Key, ShardId, SlotRange, Term, Timestamp, TxnId};
use multiraft::{Appended, Deposed, Leadership};
use protocol::{Caller, Child, Progress, Refusal};
use stats::CommittedWriters;
use tokio::sync::Notify;

use self::allotments::Allotments;
use self::continuity::Continuity;
use self::ended::Ended;
use self::lease::Lease;
use self::meter::Meter;
use self::migration::Migration;
use self::owners::Owners;
use self::precedence::Precedences;
use self::refusals::Refusals;
use self::spill::UnderWay;
use self::tenure::Carrying;
use self::watches::Watches;
use crate::disk_room::DiskRoom;
use crate::gc::TicketCutoff;
use crate::locks::participant::{Participant, Stage};
use crate::locks::{Adder, Escrow, Locks, Want};
use crate::machine::arrivals::Arrivals;
use crate::machine::handover_state::{HandoverState, RetiredTerms};
use crate::machine::{Changes, Command, Part};
use crate::mvcc::bounds::Bounds;
use crate::mvcc::part::PartId;
use crate::mvcc::spills::Spills;
use crate::mvcc::versions::{Version, Versions};
use crate::replica::Replica;
use crate::resolved::LostOutcome;
use crate::shards::DataNode;
use crate::verbs::OpenSequence;

pub struct Leader {
    pub node: Rc<DataNode>,
    pub shard: ShardId,
    pub slots: SlotRange,
    pub children: Vec<Child>,
    pub forced_recoveries: u32,
    pub leadership: Leadership,
    pub lease: Lease,
    pub retired: RetiredTerms,
    /// No version of any of its rows is later than this.
    pub last_commit: Cell<Timestamp>,
    /// When the writers that have committed here started.
    pub committed_writers: RefCell<CommittedWriters>,
    /// The entry of the last outcome that it has proposed. The store lacks some commits until that is applied.
    pub last_finish: RefCell<Option<Appended>>,
    pub bounds: Cell<Bounds>,
    pub ticket_cutoff: TicketCutoff,
    continuity: Continuity,
    pub carrying: Carrying,
    pub locks: RefCell<Locks>,
    pub spills: Rc<RefCell<Spills>>,
    pub under_way: UnderWay,
    pub watches: RefCell<Watches>,
    pub migration: Migration,
    pub arrivals: RefCell<Arrivals>,
    pub finished: Ended,
    pub refusals: Refusals,
    pub owners: Owners,
    pub allotments: Allotments,
    pub precedences: Precedences,
    pub sequences: RefCell<HashMap<Key, Rc<OpenSequence>>>,
    pub lost_outcome: LostOutcome,
    pub meter: Meter,
    pub hot_keys: hot_keys::HotKeys,
    has_ended: Cell<bool>,
    /// How many more times it will report its waits in haste.
    alert_looks: Cell<u32>,
    has_reported_waits: Cell<bool>,
    /// The places among the oracles of the deadlock detectors that have yet to answer a report.
    busy_detectors: RefCell<Vec<usize>>,
    ended: Notify,
}

impl Leader {
    /// Takes over from earlier leaders, all of whose commands the replica has applied. It may then have to
    /// [catch up](Self::catch_up), before it [begins its rounds](Self::begin_rounds).
    pub fn start(
        replica: &Replica,
        leadership: Leadership,
        slots: SlotRange,
        handover_state: Option<HandoverState>,
    ) -> Rc<Self> {
        let (node, state) = (&replica.node, replica.state.borrow());
        let leader = Rc::new(Self {
            node: node.clone(),
            shard: replica.shard,
            slots,
            children: state.holding.children.clone(),
            forced_recoveries: state.forced_recoveries,
            leadership,
            lease: Lease::inherit(state.lease),
            retired: state.retired.clone(),
            last_commit: state.last_commit.into(),
            committed_writers: CommittedWriters::unknown_through(state.last_commit).into(),
            last_finish: RefCell::default(),
            bounds: state.bounds.into(),
            ticket_cutoff: TicketCutoff::at(state.ticket_cutoff),
            continuity: Continuity::of(&state),
            carrying: Carrying::of(&state),
            locks: Locks::new(node.host.random()).into(),
            spills: state.spills.clone(),
            under_way: UnderWay::default(),
            watches: RefCell::default(),
            migration: Migration::of(&state),
            arrivals: Arrivals::above(state.lease).into(),
            finished: Ended::default(),
            refusals: Refusals::default(),
            owners: Owners::after(state.last_commit),
            allotments: Allotments::default(),
            precedences: Precedences::default(),
            sequences: RefCell::default(),
            lost_outcome: LostOutcome::default(),
            meter: Meter::starting(node.host.now()),
            hot_keys: hot_keys::HotKeys::default(),
            has_ended: Cell::default(),
            alert_looks: Cell::default(),
            has_reported_waits: Cell::default(),
            busy_detectors: RefCell::default(),
            ended: Notify::new(),
        });
        for part in state.parts() {
            let (id, part) = node.host.or_halt(part);
            leader.inherit(id, part);
        }
        if let Some(handover_state) = handover_state {
            leader.restore(handover_state);
        }
        leader.spawn(leader.clone().watch_inherited_lease());
        leader
    }

    pub fn begin_rounds(self: &Rc<Self>) {
        self.spawn(self.clone().sweep());
        self.spawn(self.clone().fold());
        self.spawn(self.clone().hasten_folds());
    }

    /// Locks the rows of a part that an earlier leader prepared.
    fn inherit(
        &self,
        PartId { txn, number }: PartId,
        Part {
            ticket,
            changes,
            row_locks,
        }: Part,
    ) {
        base::rare!("shard: a new leader inherits prepared rows");
        let mut locks = self.locks.borrow_mut();
        let participant = locks.enlist(txn);
        participant.inherit(Stage::Prepared { ticket });
        if let Some(row_locks) = row_locks {
            locks.inherit_row_locks(&participant, *row_locks);
        }
        match changes {
            Changes::Writes(writes) => {
                participant.note_part(number);
                for (key, write) in writes {
                    locks.seize(&participant, &key, Want::Write(write.mode()));
                    locks.set_write(&key, write);
                }
            }
            Changes::Spilled => {
                base::rare!("shard: a new leader inherits a prepared spill");
                participant.note_part(number);
            }
            Changes::Addition(key, increment) => {
                let open = |key: &Key| self.reopen_escrow(key);
                locks.inherit_addition(&participant, (key, increment, Adder::Committing), open);
                participant.holdings.log_additions(|_| number);
            }
        }
    }

    /// An empty escrow on the newest version of a row, if the row exists.
    pub fn open_escrow(&self, key: &Key) -> Option<Escrow> {
        Escrow::on(self.latest(key)?)
    }

    /// The same for an inherited addition, whose row is gone only if its table has been dropped.
    pub fn reopen_escrow(&self, key: &Key) -> Escrow {
        let escrow = self.latest_stored(key).and_then(Escrow::reopen);
        escrow.unwrap_or_default()
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended.get()
    }

    pub fn end(&self) {
        self.has_ended.set(true);
        self.ended.notify_waiters();
    }

    /// Runs `work`, but not one step further once this leader has ended.
    /// It is pinned by the caller, since a future that is passed by value takes its room twice.
    pub async fn within_term<F: Future>(
        &self,
        mut work: Pin<&mut F>,
    ) -> Result<F::Output, Deposed> {
        if !self.leadership.is_current() {
            return Err(Deposed);
        }
        let mut ended = pin!(self.ended.notified());
        poll_fn(|context| {
            if self.has_ended.get() {
                return Poll::Ready(Err(Deposed));
            }
            match work.as_mut().poll(context) {
                Poll::Pending => ended.as_mut().poll(context).map(|()| Err(Deposed)),
                ready => ready.map(Ok),
            }
        })
        .await
    }

    /// Whether it may begin anything.
    pub fn is_in_term(&self) -> bool {
        !self.has_ended.get() && self.leadership.is_current()
    }

    pub fn spawn(self: &Rc<Self>, task: impl Future<Output = ()> + 'static) {
        let leader = self.clone();
        self.node.host.spawn(async move {
            let _deposed = leader.within_term(pin!(task)).await;
        });
    }

    /// Proposes `command` now, and resolves once it is applied.
    pub fn log(&self, command: &Command) -> impl Future<Output = Result<(), Deposed>> + use<> {
        assert_ne!(command.room(), DiskRoom::Checked, "it must be spilled");
        let entry = self.leadership.submit_value(command);
        async { entry.committed().await.map(drop) }
    }

    pub fn term(&self) -> Term {
        self.leadership.term()
    }

    pub fn group(&self) -> GroupId {
        self.shard.into()
    }

    pub fn versions(&self) -> Versions<'_> {
        Versions {
            store: &*self.node.store,
            group: self.group(),
        }
    }

    /// The newest version of a row, whether or not the store has it yet.
    pub fn latest(&self, key: &Key) -> Option<Version> {
        self.latest_unstored(key)
            .or_else(|| self.latest_stored(key))
    }

    pub fn latest_unstored(&self, key: &Key) -> Option<Version> {
        self.locks.borrow().unstored(key, Timestamp(u64::MAX))
    }

    pub fn latest_stored(&self, key: &Key) -> Option<Version> {
        self.node.host.or_halt(self.versions().latest(key))
    }

    /// The participant that has made all of `progress`, if this leader still has it.
    pub fn resume(&self, txn: TxnId, progress: Progress) -> Result<Rc<Participant>, Refusal> {
        let locks = self.locks.borrow();
        let participant = locks.participant(txn).filter(|participant| {
            progress.lock_incarnation == participant.state().lock_incarnation
                && participant.has_completed(progress.writes)
        });
        let Some(participant) = participant else {
            self.check_cutoff(txn)?;
            base::rare!("shard: a transaction finds its locks lost");
            return Err(Refusal::LocksLost);
        };
        participant.note_heard_from();
        Ok(participant.clone())
    }

    /// Waits until `reader` may be answered from this leader's locks and store.
    pub async fn admit(self: &Rc<Self>, reader: Caller) -> Result<(), Refusal> {
        self.lease_for(reader.snapshot).await;
        self.check_horizon(reader.snapshot)?;
        if let Some(progress) = reader.progress {
            self.resume(reader.txn, progress)?.check_writing()?;
        }
        Ok(())
    }
}

//! The parent's side of a split, for one term of leading.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use base::{Instant, LocalFuture, Signal, SlotRange, codec};
use futures_lite::future::zip;
use futures_util::future::{join_all, try_join_all};
use multiraft::Deposed;
use placement::Room;
use placement::messages::AskReport;
use protocol::Router;
use protocol::{Child, ToShard};
use storage::Batch;

use super::child::Inherit;
use super::stream::{Backlog, Overflowed, Pages};
use crate::machine::Command;
use crate::machine::handover_state::HandoverState;
use crate::machine::holding::{Cut, Step};
use crate::machine::parcel::{Attempt, Parcel, Position};
use crate::replica::{LeaderTerm, Replica};
use crate::shards::DataNode;

/// How long a parent that has stopped serving first waits for its child, before it serves again. Each
/// cut that runs out of time doubles the wait of the next, so that one succeeds over any link.
const FIRST_CUT_TIMEOUT: Duration = Duration::from_millis(300);
/// The pause before a cut, or the news of one, is tried again.
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A copy that has packed nothing for this long is stalled, and holds no writer back.
const STALL: Duration = Duration::from_secs(1);
/// A parent cuts once this many parcels have left a short backlog, though writers refill it each time.
const MAX_CATCH_UPS: u32 = 4;
/// In a full cluster, a parent copies for this long before it asks again what room the child's nodes have.
const ASK_FOR_ROOM_EVERY: Duration = Duration::from_millis(100);

/// A parent does one thing at a time: it copies to a child, or tells one that it has inherited.
#[derive(Default)]
pub struct Splitter {
    is_busy: Cell<bool>,
    attempts: Cell<u32>,
    backlog: RefCell<Option<Backlog>>,
    /// An attempt at this split has overflowed, so writers keep to the pace of the next.
    is_outrun: Cell<bool>,
    /// When the attempt began, or last packed a parcel.
    last_progress: Cell<Instant>,
    shortened: Signal,
}

impl Splitter {
    pub fn is_busy(&self) -> bool {
        self.is_busy.get()
    }

    fn holds_writers(&self) -> bool {
        self.is_outrun.get() && self.backlog.borrow().as_ref().is_some_and(Backlog::is_long)
    }

    fn drop_backlog(&self) {
        self.backlog.take();
        self.shortened.notify();
    }

    /// Notes what a command has added to `batch`, which had `before` changes.
    pub fn note(&self, batch: &Batch, before: usize) {
        if let Some(backlog) = &mut *self.backlog.borrow_mut() {
            for (_, space, change) in batch.changes_after(before) {
                backlog.note(space, change);
            }
        }
    }
}

impl LeaderTerm {
    /// The start of an attempt that is later than any before it.
    pub(super) fn begin_attempt(&self) -> Position {
        self.splitter.attempts.update(|attempts| attempts + 1);
        let (term, number) = (self.leadership.term(), self.splitter.attempts.get());
        Position::start(Attempt { term, number })
    }
}

impl Replica {
    /// Begins an attempt to split off `child`, unless there is no call for one.
    pub fn split_off(self: &Rc<Self>, child: Child) {
        let (Some(leader_term), holding) = (self.leader_term(), &self.state.borrow().holding)
        else {
            return;
        };
        let (Some(held), Some(_)) = (holding.slots(), holding.without(&child)) else {
            return;
        };
        if !leader_term.splitter.is_busy.get() {
            let split_attempt = SplitAttempt::new(self, &leader_term, child);
            self.occupy(&leader_term, async move {
                if split_attempt.run(held).await.is_err() {
                    base::rare!("shard: an attempt to split is dropped");
                }
            });
        }
    }

    /// What a write must wait for, if writes have outrun a split. It ends within [`STALL`].
    pub fn wait_for_split(&self) -> Option<LocalFuture<'static, ()>> {
        let leader_term = self
            .leader_term()
            .filter(|it| it.splitter.holds_writers())?;
        let host = self.node.host.clone();
        let left = STALL.checked_sub(host.now() - leader_term.splitter.last_progress.get())?;
        Some(Box::pin(async move {
            let splitter = &leader_term.splitter;
            let shortened = splitter.shortened.wait_until(|| !splitter.holds_writers());
            let _either_way = host.timeout(left, shortened).await;
        }))
    }

    /// A leader's slots are fixed, so as in a cut it stops, and another serves those that are left.
    pub fn relinquish_as_leader(self: &Rc<Self>, commands: &[Vec<u8>]) -> bool {
        let gives_up_slots = commands.iter().any(|it| match codec::decode(it) {
            Ok(Command::Split(Step::Relinquish(child))) => {
                let mut holding = self.state.borrow().holding.clone();
                holding.relinquish(child).is_some()
            }
            _ => false,
        });
        let (true, Some(leader_term), Some(_)) =
            (gives_up_slots, self.leader_term(), self.leader())
        else {
            return false;
        };
        self.pause();
        // The slots go last, since a recovery takes that to show that the whole order is carried out.
        let propose = |command: &Vec<u8>| leader_term.leadership.propose(command.clone());
        let logged = try_join_all(commands.iter().rev().map(propose));
        let (replica, own) = (self.clone(), leader_term.clone());
        self.spawn(&leader_term, async move {
            if logged.await.is_ok() {
                let kept = replica.state.borrow().holding.slots();
                replica.serve(&own, kept.expect("a parent has slots"), None);
            }
        });
        true
    }

    /// An earlier leader may have split, and died before it could say so.
    pub fn remind_children(self: &Rc<Self>, leader_term: &Rc<LeaderTerm>) {
        if base::planted!("leave-a-child-waiting") {
            return;
        }
        let state = self.state.borrow();
        (state.retained_for())
            .for_each(|retained_rows| self.look_after(leader_term, retained_rows));
        if let Some((child, handed)) = state.holding.newest_child() {
            let (replica, courier) = (self.clone(), self.node.router.for_copying_to(&child));
            self.occupy(leader_term, async move {
                replica.tell_child(&courier, &child, handed, None).await;
            });
        }
    }

    fn occupy(
        self: &Rc<Self>,
        leader_term: &Rc<LeaderTerm>,
        task: impl Future<Output = ()> + 'static,
    ) {
        leader_term.splitter.is_busy.set(true);
        let own = leader_term.clone();
        self.spawn(leader_term, async move {
            task.await;
            own.allow_handover();
            own.splitter.drop_backlog();
            own.splitter.is_busy.set(false);
        });
    }

    /// Returns whether the child holds its slots. If not, it lacks what was `handed`.
    pub(super) async fn tell_child(
        &self,
        courier: &Router,
        &Child { route, .. }: &Child,
        handed: Position,
        handover_state: Option<HandoverState>,
    ) -> bool {
        let verb = Inherit {
            slots: route.slots,
            handed,
            handover_state,
        };
        let news = ToShard { route, verb };
        // A copy of the parent that lacked the split would serve the child's slots too.
        if let Some(leader_term) = self
            .leader_term()
            .filter(|_| !base::planted!("split-off-the-record"))
        {
            let position = leader_term.leadership.applied();
            self.node.report_position(self.shard.into(), position).await;
        }
        loop {
            match courier.call(&news).await {
                Ok(has_inherited) => return has_inherited,
                Err(_) => self.node.host.sleep(RETRY_PAUSE).await,
            }
        }
    }
}

/// One attempt.
struct SplitAttempt {
    replica: Rc<Replica>,
    leader_term: Rc<LeaderTerm>,
    child: Child,
    courier: Router,
    /// How far the child has acknowledged.
    handed: Position,
    /// The parcel on its way. It outlives a cut that times out.
    parcel: Option<ToShard<Parcel>>,
    cut_timeout: Duration,
}

/// The attempt is over, and nothing was split off by this leader's own word.
struct Dropped;

impl From<Deposed> for Dropped {
    fn from(_: Deposed) -> Self {
        Self
    }
}

impl From<Overflowed> for Dropped {
    fn from(_: Overflowed) -> Self {
        Self
    }
}

impl SplitAttempt {
    fn new(replica: &Rc<Replica>, leader_term: &Rc<LeaderTerm>, child: Child) -> Self {
        let backlog = Backlog::new(child.route.slots, &replica.node.settings);
        leader_term.splitter.backlog.replace(Some(backlog));
        leader_term
            .splitter
            .last_progress
            .set(replica.node.host.now());
        Self {
            replica: replica.clone(),
            leader_term: leader_term.clone(),
            courier: replica.node.router.for_copying_to(&child),
            child,
            handed: leader_term.begin_attempt(),
            parcel: None,
            cut_timeout: FIRST_CUT_TIMEOUT,
        }
    }

    async fn run(mut self, held: SlotRange) -> Result<(), Dropped> {
        let pages = self.copy(held).await?;
        let handover_state = loop {
            // So that the cut is left with about one lot, to a child that has just answered.
            self.deliver().await?;
            self.send(Vec::new()).await?;
            self.catch_up().await?;
            if let Some(handover_state) = self.cut(&pages).await? {
                break handover_state;
            }
            base::rare!("shard: a cut is put off");
            self.leader_term.allow_handover();
            self.replica.node.host.sleep(RETRY_PAUSE).await;
        };
        self.leader_term.splitter.is_outrun.set(false);
        self.leader_term.splitter.drop_backlog();
        let (replica, child) = (&self.replica, &self.child);
        (replica.tell_child(&self.courier, child, self.handed, Some(handover_state))).await;
        let state = replica.state.borrow();
        let retained_rows = state
            .retained_for()
            .find(|it| it.child.route == child.route);
        replica.look_after(&self.leader_term, retained_rows.expect("it has just split"));
        Ok(())
    }

    async fn copy(&mut self, held: SlotRange) -> Result<Pages, Dropped> {
        let (replica, child_slots) = (self.replica.clone(), self.child.route.slots);
        let pages = Pages::new(
            replica.shard.into(),
            held,
            child_slots,
            &replica.node.settings,
        );
        let (mut items, mut pages) = read_page(&replica.node, pages).await;
        let mut asked_at = replica.node.host.now();
        while !pages.is_over() {
            if replica.node.host.now() - asked_at >= ASK_FOR_ROOM_EVERY {
                self.await_room().await?;
                asked_at = replica.node.host.now();
            }
            // The parcel is packed before the next page is read, so nothing in it is newer than that.
            self.pack(items)?;
            let sent;
            (sent, (items, pages)) = zip(self.deliver(), read_page(&replica.node, pages)).await;
            sent?;
        }
        self.send(items).await?;
        Ok(pages)
    }

    /// In a full cluster a follower takes whatever is logged, and its leader knows only its own disk.
    /// The cluster's room does not settle it, since a split onto new nodes is a way to make room.
    async fn await_room(&self) -> Result<(), Dropped> {
        let node = &self.replica.node;
        while node.bulletin.cluster_room() >= Room::Full {
            let ask = |address| node.links.to(address).call(&AskReport, RETRY_PAUSE);
            let reports = join_all(self.child.replicas.iter().map(ask)).await;
            if (reports.iter().flatten()).all(|it| it.room() < Room::Exhausted) {
                break;
            }
            node.host.sleep(RETRY_PAUSE).await;
            self.check_wanted()?;
        }
        Ok(())
    }

    fn check_wanted(&self) -> Result<(), Dropped> {
        let rest = self.replica.state.borrow().holding.without(&self.child);
        rest.map(drop).ok_or(Dropped)
    }

    /// Stops serving, hands over the rest, splits, and serves again. Returns the child's share of the
    /// locks, or `None` if nothing was split off this time.
    async fn cut(&mut self, pages: &Pages) -> Result<Option<HandoverState>, Dropped> {
        let replica = self.replica.clone();
        let leader = replica.leader().ok_or(Dropped)?;
        // Unprepared locks go in one message, so the cut is put off while they are too many.
        let frame_bytes = replica.node.host.limits().frame_bytes;
        let handover_state = match leader.handover_state_bytes() {
            bytes if bytes <= frame_bytes => leader.handover_state(),
            _ if base::planted!("split-without-a-large-transaction") => {
                let [_, none] = leader.handover_state().split_at(SlotRange::ALL.last);
                none
            }
            _ => return Ok(None),
        };
        if codec::encode(&handover_state).len() > frame_bytes / 2 {
            return Ok(None);
        }
        self.leader_term.put_off_handover(&replica.node.host);
        let stopped_at = replica.node.host.now();
        leader.give_back_reserves();
        replica.pause();
        // Once this is applied, so is all that the leader proposed.
        self.log(Step::Pause(leader.promised())).await?;
        let (child_slots, state) = (self.child.route.slots, &replica.state);
        let bytes = pages.share_of(state.borrow().holding.sizes.total_bytes());
        let split_state = |backlog: &mut Backlog| {
            (state.borrow()).split_state_for(child_slots, bytes, |item| backlog.push(item))
        };
        replica.node.host.or_halt(self.backlog(split_state));

        let rest = replica
            .node
            .host
            .timeout(self.cut_timeout, self.send_backlog());
        let sent = rest.await;
        if sent.is_err() && !base::planted!("never-wait-longer-for-a-child") {
            self.cut_timeout = self.cut_timeout.saturating_mul(2);
        }
        if let Ok(Ok(())) = sent {
            let (child, handed) = (self.child.clone(), self.handed);
            let cut = Cut {
                child,
                handed,
                bytes,
            };
            self.log(Step::SplitOff(cut)).await?;
        }

        let held = state.borrow().holding.slots().expect("a parent has slots");
        let [kept, given] = handover_state.split_at(held.last);
        replica.serve(&self.leader_term, held, Some(kept));
        let (pause, has_split_off) = (
            replica.node.host.now() - stopped_at,
            !held.contains(child_slots.first),
        );
        let (parent, child) = (replica.shard.0, self.child.route.shard.0);
        tracing::info!(parent, child, has_split_off, ?pause, "paused to split");
        sent.unwrap_or(Ok(()))?;
        Ok(has_split_off.then_some(given))
    }

    /// Sends parcels until one lot is waiting, or the backlog gets no shorter.
    async fn catch_up(&mut self) -> Result<(), Dropped> {
        let mut catch_ups = 0;
        while self.backlog(|backlog| backlog.lots()) > 1 && catch_ups < MAX_CATCH_UPS {
            self.pack(Vec::new())?;
            catch_ups += u32::from(!self.backlog(|backlog| backlog.is_long()));
            self.deliver().await?;
        }
        Ok(())
    }

    async fn send_backlog(&mut self) -> Result<(), Dropped> {
        while self.backlog(|backlog| backlog.lots()) > 0 {
            self.send(Vec::new()).await?;
        }
        Ok(())
    }

    async fn send(&mut self, page: Vec<u8>) -> Result<(), Dropped> {
        self.pack(page)?;
        self.deliver().await
    }

    /// Makes the next parcel, of the `items` of a page and then some of the backlog.
    fn pack(&mut self, mut items: Vec<u8>) -> Result<(), Overflowed> {
        let splitter = &self.leader_term.splitter;
        (self.backlog(|backlog| backlog.pack(&mut items)))
            .inspect_err(|_| splitter.is_outrun.set(true))?;
        splitter.last_progress.set(self.replica.node.host.now());
        splitter.shortened.notify();
        let (route, from, items) = (self.child.route, self.handed, items.into());
        let verb = Parcel { from, items };
        assert!(self.parcel.replace(ToShard { route, verb }).is_none());
        Ok(())
    }

    /// Repeats the parcel on its way, if there is one, for as long as the child is wanted.
    async fn deliver(&mut self) -> Result<(), Dropped> {
        while let Some(parcel) = &self.parcel {
            self.check_wanted()?;
            match self.courier.call(parcel).await {
                Ok(true) => (self.handed, self.parcel) = (self.handed.next(), None),
                Ok(false) => return Err(Dropped),
                Err(_) => self.replica.node.host.sleep(RETRY_PAUSE).await,
            }
        }
        Ok(())
    }

    fn backlog<T>(&self, act: impl FnOnce(&mut Backlog) -> T) -> T {
        let mut backlog = self.leader_term.splitter.backlog.borrow_mut();
        act(backlog.as_mut().expect("an attempt has a backlog"))
    }

    async fn log(&self, step: Step) -> Result<(), Deposed> {
        self.leader_term.log(&Command::Split(step)).await
    }
}

/// Reads the next page off this thread, and waits for the turn to send it.
pub(super) async fn read_page(node: &DataNode, mut pages: Pages) -> (Vec<u8>, Pages) {
    let frozen = node.store.freeze(pages.group);
    let read = node.host.offload(move || (pages.read(&*frozen), pages));
    let (items, pages) = read.await;
    let items = node.host.or_halt(items);
    node.replicas.throttle(items.len()).await;
    (items, pages)
}

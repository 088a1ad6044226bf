//! The source's side of a split, for one term of leading.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use base::{SlotRange, codec};
use futures_lite::future::zip;
use multiraft::Deposed;
use protocol::Router;
use protocol::{Heir, ToShard};
use storage::Batch;

use super::heir::Inherit;
use super::parcel::{Attempt, Parcel, Position};
use super::stream::{Backlog, Overflowed, Pages};
use super::{Cut, Step};
use crate::bequest::Bequest;
use crate::machine::Command;
use crate::seat::{Seat, Tenure};
use crate::shards::DataNode;

/// How long a source that has stopped serving first waits for its heir, before it serves again. Each
/// cut that runs out of time doubles the wait of the next, so that one succeeds over any link.
const FIRST_CUT_PATIENCE: Duration = Duration::from_millis(300);
/// The pause before a cut, or the news of one, is tried again.
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// A source does one thing at a time: it copies to an heir, or tells one that it has inherited.
#[derive(Default)]
pub struct Ceding {
    is_busy: Cell<bool>,
    attempts: Cell<u32>,
    backlog: RefCell<Option<Backlog>>,
}

impl Ceding {
    pub fn is_busy(&self) -> bool {
        self.is_busy.get()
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

impl Tenure {
    /// The start of an attempt that is later than any before it.
    pub(super) fn begin_attempt(&self) -> Position {
        self.ceding.attempts.update(|attempts| attempts + 1);
        let (term, number) = (self.leadership.term(), self.ceding.attempts.get());
        Position::start(Attempt { term, number })
    }
}

impl Seat {
    /// Begins an attempt to cede to `heir`, unless there is no call for one.
    pub fn cede(self: &Rc<Self>, heir: Heir) {
        let (Some(tenure), holding) = (self.tenure(), &self.state.borrow().holding) else {
            return;
        };
        let (Some(held), Some(_)) = (holding.slots(), holding.without(&heir)) else {
            return;
        };
        if !tenure.ceding.is_busy.get() {
            let cession = Cession::new(self, &tenure, heir);
            self.occupy(&tenure, async move {
                if cession.run(held).await.is_err() {
                    base::rare!("shard: an attempt to split is dropped");
                }
            });
        }
    }

    /// An earlier leader may have ceded, and died before it could say so.
    pub fn remind_heirs(self: &Rc<Self>, tenure: &Rc<Tenure>) {
        if base::planted!("leave-an-heir-waiting") {
            return;
        }
        let state = self.state.borrow();
        (state.wards()).for_each(|custody| self.look_after(tenure, custody));
        if let Some((heir, handed)) = state.holding.newest_heir() {
            let (seat, courier) = (self.clone(), self.node.router.for_copying_to(&heir));
            self.occupy(tenure, async move {
                seat.tell_heir(&courier, &heir, handed, None).await;
            });
        }
    }

    fn occupy(self: &Rc<Self>, tenure: &Rc<Tenure>, task: impl Future<Output = ()> + 'static) {
        tenure.ceding.is_busy.set(true);
        let own = tenure.clone();
        self.spawn(tenure, async move {
            task.await;
            own.allow_handover();
            own.ceding.backlog.take();
            own.ceding.is_busy.set(false);
        });
    }

    /// Returns whether the heir holds its slots. If not, it lacks what was `handed`.
    pub(super) async fn tell_heir(
        &self,
        courier: &Router,
        &Heir { route, .. }: &Heir,
        handed: Position,
        bequest: Option<Bequest>,
    ) -> bool {
        let verb = Inherit {
            slots: route.slots,
            handed,
            bequest,
        };
        let news = ToShard { route, verb };
        // A copy of the source that lacked the cession would serve the heir's slots too.
        if let Some(tenure) = self
            .tenure()
            .filter(|_| !base::planted!("split-off-the-record"))
        {
            let position = tenure.leadership.applied();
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
struct Cession {
    seat: Rc<Seat>,
    tenure: Rc<Tenure>,
    heir: Heir,
    courier: Router,
    /// How far the heir has acknowledged.
    handed: Position,
    /// The parcel on its way. It outlives a cut that runs out of patience.
    parcel: Option<ToShard<Parcel>>,
    cut_patience: Duration,
}

/// The attempt is over, and nothing was ceded by this leader's own word.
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

impl Cession {
    fn new(seat: &Rc<Seat>, tenure: &Rc<Tenure>, heir: Heir) -> Self {
        let backlog = Backlog::new(heir.route.slots, &seat.node.settings);
        tenure.ceding.backlog.replace(Some(backlog));
        Self {
            seat: seat.clone(),
            tenure: tenure.clone(),
            courier: seat.node.router.for_copying_to(&heir),
            heir,
            handed: tenure.begin_attempt(),
            parcel: None,
            cut_patience: FIRST_CUT_PATIENCE,
        }
    }

    async fn run(mut self, held: SlotRange) -> Result<(), Dropped> {
        let pages = self.copy(held).await?;
        let bequest = loop {
            // So that the cut is left with about one lot, to an heir that has just answered.
            self.deliver().await?;
            self.send(Vec::new()).await?;
            self.send_backlog(1).await?;
            if let Some(bequest) = self.cut(&pages).await? {
                break bequest;
            }
            base::rare!("shard: a cut is put off");
            self.tenure.allow_handover();
            self.seat.node.host.sleep(RETRY_PAUSE).await;
        };
        self.tenure.ceding.backlog.take();
        let (seat, heir) = (&self.seat, &self.heir);
        (seat.tell_heir(&self.courier, heir, self.handed, Some(bequest))).await;
        let state = seat.state.borrow();
        let custody = state.wards().find(|it| it.heir.route == heir.route);
        seat.look_after(&self.tenure, custody.expect("it has just ceded"));
        Ok(())
    }

    async fn copy(&mut self, held: SlotRange) -> Result<Pages, Dropped> {
        let (seat, ceded) = (self.seat.clone(), self.heir.route.slots);
        let pages = Pages::new(seat.shard.into(), held, ceded, &seat.node.settings);
        let (mut items, mut pages) = read_page(&seat.node, pages).await;
        while !pages.is_over() {
            // The parcel is packed before the next page is read, so nothing in it is newer than that.
            self.pack(items)?;
            let sent;
            (sent, (items, pages)) = zip(self.deliver(), read_page(&seat.node, pages)).await;
            sent?;
        }
        self.send(items).await?;
        Ok(pages)
    }

    /// Stops serving, hands over the rest, cedes, and serves again. Returns the heir's share of the
    /// locks, or `None` if nothing was ceded this time.
    async fn cut(&mut self, pages: &Pages) -> Result<Option<Bequest>, Dropped> {
        let seat = self.seat.clone();
        let leader = seat.leader().ok_or(Dropped)?;
        // Unprepared locks go in one message, so the cut is put off while they are too many.
        let frame_bytes = seat.node.host.limits().frame_bytes;
        let bequest = match leader.bequest_bytes() {
            bytes if bytes <= frame_bytes => leader.bequest(),
            _ if base::planted!("split-without-a-large-transaction") => {
                let [_, none] = leader.bequest().split_at(SlotRange::ALL.last);
                none
            }
            _ => return Ok(None),
        };
        if codec::encode(&bequest).len() > frame_bytes / 2 {
            return Ok(None);
        }
        self.tenure.put_off_handover(&seat.node.host);
        let stopped_at = seat.node.host.now();
        leader.give_back_reserves();
        seat.pause();
        // Once this is applied, so is all that the leader proposed.
        self.log(Step::Pause(leader.promised())).await?;
        let (ceded, state) = (self.heir.route.slots, &seat.state);
        let bytes = pages.share_of(state.borrow().holding.sizes.total_bytes());
        let estate = |backlog: &mut Backlog| {
            (state.borrow()).estate_for(ceded, bytes, |item| backlog.push(item))
        };
        seat.node.host.or_halt(self.backlog(estate));

        let rest = seat
            .node
            .host
            .timeout(self.cut_patience, self.send_backlog(0));
        let sent = rest.await;
        if sent.is_err() && !base::planted!("never-wait-longer-for-an-heir") {
            self.cut_patience = self.cut_patience.saturating_mul(2);
        }
        if let Ok(Ok(())) = sent {
            let (heir, handed) = (self.heir.clone(), self.handed);
            let cut = Cut {
                heir,
                handed,
                bytes,
            };
            self.log(Step::Cede(cut)).await?;
        }

        let held = state.borrow().holding.slots().expect("a source has slots");
        let [kept, given] = bequest.split_at(held.last);
        seat.serve(&self.tenure, held, Some(kept));
        let (pause, has_ceded) = (
            seat.node.host.now() - stopped_at,
            !held.contains(ceded.first),
        );
        let (source, heir) = (seat.shard.0, self.heir.route.shard.0);
        tracing::info!(source, heir, has_ceded, ?pause, "paused to split");
        sent.unwrap_or(Ok(()))?;
        Ok(has_ceded.then_some(given))
    }

    /// Sends parcels until at most `lots` are waiting.
    async fn send_backlog(&mut self, lots: usize) -> Result<(), Dropped> {
        while self.backlog(|backlog| backlog.lots()) > lots {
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
        self.backlog(|backlog| backlog.pack(&mut items))?;
        let (route, from, items) = (self.heir.route, self.handed, items.into());
        let verb = Parcel { from, items };
        assert!(self.parcel.replace(ToShard { route, verb }).is_none());
        Ok(())
    }

    /// Repeats the parcel on its way, if there is one, for as long as the heir is wanted.
    async fn deliver(&mut self) -> Result<(), Dropped> {
        while let Some(parcel) = &self.parcel {
            let is_wanted = self.seat.state.borrow().holding.without(&self.heir);
            is_wanted.ok_or(Dropped)?;
            match self.courier.call(parcel).await {
                Ok(true) => (self.handed, self.parcel) = (self.handed.next(), None),
                Ok(false) => return Err(Dropped),
                Err(_) => self.seat.node.host.sleep(RETRY_PAUSE).await,
            }
        }
        Ok(())
    }

    fn backlog<T>(&self, act: impl FnOnce(&mut Backlog) -> T) -> T {
        let mut backlog = self.tenure.ceding.backlog.borrow_mut();
        act(backlog.as_mut().expect("an attempt has a backlog"))
    }

    async fn log(&self, step: Step) -> Result<(), Deposed> {
        self.tenure.log(&Command::Split(step)).await
    }
}

/// Reads the next page off this thread, and waits for the turn to send it.
pub(super) async fn read_page(node: &DataNode, mut pages: Pages) -> (Vec<u8>, Pages) {
    let frozen = node.store.freeze();
    let read = node.host.offload(move || (pages.read(&*frozen), pages));
    let (items, pages) = read.await;
    let items = node.host.or_halt(items);
    node.replicas.throttle(items.len()).await;
    (items, pages)
}

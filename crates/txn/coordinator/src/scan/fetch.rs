//! Asks shards for pages, and settles the rows in them that are in doubt.
//!
//! Shards keep their rows in one order, so where one splits both halves go on from the same key.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use base::{Host, KeySpan, LocalFuture, SharedCell, Slot, SlotRange, Timestamp, codec};
use futures_lite::future::or;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use protocol::{self, Page, PageEnd, Refusal, ToShard};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use types::{ColumnSet, Selected, SortKey, SqlError, Value, row};

use super::compact::Compacted;
use super::page_memory::Reservation;
use super::sender::Sender;
use super::window::{Place, Shape, Window};
use crate::coordinator::Shared;
use crate::in_doubt::{Verdicts, rereading};
use crate::read_set::ReadSet;
use crate::snapshot::Snapshot;
use crate::snapshot::fenced_read::{FencedRead, Outcome, outcome_of};
use crate::traffic::Meter;
use crate::{Reader, TxnError};

/// Each page of a gradual scan is this many times the one before.
pub const PAGE_GROWTH: usize = 8;
pub const LARGE_PAGE_BYTES: usize = 512 << 10;
/// A page is wide if it ends with a row that takes this much memory.
const WIDE_BYTES: usize = 4 << 20;
/// The most that one scan's wide pages may take while they wait for its reader, unless there is but one.
const MAX_WAITING_BYTES: usize = 128 << 20;

/// Spans that each lie in one slot. They are in order, and apart.
pub type Pieces = Rc<[(Slot, KeySpan)]>;
pub type Request = ToShard<protocol::Scan>;
/// Those of the latest page that had doubts. A large writer's rows fill many pages in a row.
type LatestVerdicts = Rc<SharedCell<Rc<Verdicts>>>;

/// A page that has been fetched, with its lane and its room.
type Arrival = (usize, Fetched, Place);

/// The pages that are wanted or on their way, each under the number of a lane. Dropping this stops them.
pub struct Fetches {
    shared: Rc<Shared>,
    sender: Rc<Sender>,
    snapshot: Snapshot,
    meter: Meter,
    slots: SlotRange,
    /// Present if only these are to be read.
    pub pieces: Option<Pieces>,
    /// Present if the rows will wait for those of other shards, to be put in this order.
    pub merge_order: Option<Rc<[SortKey]>>,
    columns: ColumnSet,
    pending: FuturesUnordered<LocalFuture<'static, Result<Arrival, TxnError>>>,
    /// Those that have no place in the window yet, each with its lane and its number.
    queued: VecDeque<(usize, u64, Request)>,
    window: Rc<Window>,
    /// For the rows that have been taken from here, until the next are.
    in_hand: Reservation,
    /// The key at which each page starts that is pending or queued.
    starts: Rc<SharedCell<BTreeMap<u64, Vec<u8>>>>,
    started: u64,
    last_page_bytes: usize,
    verdicts: LatestVerdicts,
    /// The bytes that wide pages may yet take.
    room: Arc<Semaphore>,
}

pub struct Fetched {
    /// Of the rows that were certain, and then of any that were in doubt.
    pub selected: Vec<Selected>,
    /// What has been taken out of its wide rows, by their places among all of its rows.
    pub compacted: Vec<(usize, Compacted)>,
    pub rest: Option<Request>,
}

impl Fetched {
    fn new(selected: Vec<Selected>, rest: Option<Request>) -> Self {
        Self {
            selected,
            compacted: Vec::new(),
            rest,
        }
    }

    /// What it needs of its scan's room. A wide row ends its page, so only the last is looked at.
    pub fn room_bytes(&self) -> u32 {
        let of_part = |selected: &Selected| match selected {
            Selected::Rows(rows) => size_bytes(&rows[rows.len().saturating_sub(1)..]),
            Selected::Groups(groups) => groups.size_bytes(),
        };
        let compacted = self.compacted.iter().map(|(_, it)| it.size_bytes());
        match self.selected.iter().map(of_part).chain(compacted).sum() {
            ..WIDE_BYTES => 0,
            bytes => bytes.min(MAX_WAITING_BYTES) as u32,
        }
    }

    async fn compact(&mut self, order: &[SortKey], host: &Host) -> Result<(), SqlError> {
        let rows = self.selected.iter_mut().flat_map(|part| match part {
            Selected::Rows(rows) => &mut rows[..],
            Selected::Groups(_) => &mut [],
        });
        for (place, values) in rows.enumerate() {
            if row::held_bytes(values) >= WIDE_BYTES
                && let Some(taken) = Compacted::take_from(values, order, host).await?
            {
                self.compacted.push((place, taken));
            }
        }
        Ok(())
    }
}

impl Fetches {
    pub fn new(
        reader: &Reader,
        sender: Sender,
        slots: SlotRange,
        columns: ColumnSet,
        shape: Shape,
    ) -> Self {
        let account = reader.shared.page_memory.borrow().open_account();
        Self {
            queued: VecDeque::new(),
            in_hand: account.reserve(0),
            window: Window::new(account, shape).into(),
            shared: reader.shared.clone(),
            sender: sender.into(),
            snapshot: reader.snapshot.clone(),
            meter: reader.meter.clone(),
            slots,
            pieces: None,
            merge_order: None,
            columns,
            pending: FuturesUnordered::new(),
            starts: Rc::default(),
            started: 0,
            last_page_bytes: 0,
            verdicts: Rc::default(),
            room: Semaphore::new(MAX_WAITING_BYTES).into(),
        }
    }

    /// The page is asked for by a later [`send_queued`](Self::send_queued).
    pub fn queue(&mut self, lane: usize, request: Request) {
        self.started += 1;
        let start = request.verb.span.start.clone();
        self.starts.borrow_mut().insert(self.started, start);
        self.queued.push_back((lane, self.started, request));
        self.window.note_lanes(self.count());
    }

    /// Asks for as many of the queued pages as there is room for, which is at least one if none is pending.
    pub fn send_queued(&mut self) {
        while let Some((.., request)) = self.queued.front()
            && let Some(place) =
                (self.window).reserve(request.verb.page_bytes, self.pending.is_empty())
        {
            let (lane, number, request) = self.queued.pop_front().expect("one is queued");
            self.send((lane, number), request, place);
        }
    }

    /// In a task of its own, which goes on while the reader is busy or its client is idle.
    fn send(&mut self, (lane, number): (usize, u64), request: Request, mut place: Place) {
        let (mut answer, receiver) = oneshot::channel();
        let (shared, route) = (self.shared.clone(), request.route);
        let (verdicts, snapshot) = (self.verdicts.clone(), self.snapshot.clone());
        let (sender, slots) = (self.sender.clone(), self.within(route.slots));
        let (columns, pieces) = (self.columns, self.pieces.clone());
        let (starts, window) = (self.starts.clone(), self.window.clone());
        let (room, order) = (self.room.clone(), self.merge_order.clone());
        // Boxed, since the task below would hold it twice over, and is copied as it is spawned.
        let fetch = base::boxed(|| async move {
            let read = || {
                let verb = request.verb.clone();
                fetch(
                    shared.clone(),
                    sender.clone(),
                    verdicts.clone(),
                    (snapshot.clone(), slots, columns),
                    pieces.clone(),
                    (ToShard { route, verb }, place.most_bytes),
                )
            };
            let (mut fetched, room) = within_room(room, read).await?;
            if !window.fill(&mut place, &fetched) {
                base::rare!("txn: a page is too large to keep, and is read again later");
                return Ok((Fetched::new(Vec::new(), Some(request)), place, None));
            }
            if let Some(order) = order.filter(|_| room.is_some()) {
                fetched.compact(&order, &shared.host).await?;
            }
            Ok::<_, TxnError>((fetched, place, room))
        });
        let trip = self.meter.leave_for([route.shard]);
        self.shared.host.spawn(async move {
            let dropped = async {
                answer.closed().await;
                None
            };
            if let Some(fetched) = or(dropped, async { Some(fetch.await) }).await {
                drop(trip);
                let _unwanted = answer.send(fetched);
            }
        });
        let fetched = async move {
            let (fetched, place, _room) = receiver.await.expect("a fetch answers")?;
            starts.borrow_mut().remove(&number);
            Ok((lane, fetched, place))
        };
        self.pending.push(Box::pin(fetched));
    }

    pub async fn next(&mut self) -> Result<Option<(usize, Fetched)>, TxnError> {
        if self.window.shape != Shape::Merged {
            self.in_hand.resize(0);
        }
        self.send_queued();
        let next = self.pending.next().await;
        self.snapshot.check_generation(&self.shared)?;
        let next = next.transpose()?.map(|(lane, fetched, place)| {
            self.in_hand = self.window.hand_over(place);
            (lane, fetched)
        });
        if let Some((_, fetched)) = &next
            && let [Selected::Rows(rows), ..] = &fetched.selected[..]
        {
            self.last_page_bytes = rows.len() * size_bytes(&rows[..rows.len().min(1)]);
        }
        Ok(next)
    }

    /// Says how much a merge holds of the pages that it has taken.
    pub fn note_in_hand(&mut self, bytes: usize) {
        self.in_hand.resize(bytes);
    }

    /// How much of one lane's rows a merge has room for.
    pub fn lane_bytes(&self) -> usize {
        self.window.even_bytes()
    }

    pub fn host(&self) -> &Host {
        &self.shared.host
    }

    pub fn least_start(&self) -> Option<Vec<u8>> {
        self.starts.borrow().values().min().cloned()
    }

    pub fn count(&self) -> usize {
        self.pending.len() + self.queued.len()
    }

    pub fn is_idle(&self) -> bool {
        self.count() == 0
    }

    /// Queues the next page of an unsorted scan, all of whose rows come in lane 0.
    pub fn go_on(&mut self, rest: &Request) {
        for request in self.onward(rest) {
            self.queue(0, request);
        }
    }

    pub fn expected_bytes(&self) -> usize {
        let count = self.pending.len();
        (count * self.last_page_bytes).min(count * WIDE_BYTES + MAX_WAITING_BYTES)
    }

    /// A request for each shard that now holds any of the slots that `rest` was for.
    pub fn onward(&self, rest: &Request) -> Vec<Request> {
        let slots = self.within(rest.route.slots);
        let request = |route| {
            let verb = rest.verb.clone();
            ToShard { route, verb }
        };
        self.shared.router.routes(slots).map(request).collect()
    }

    fn within(&self, slots: SlotRange) -> SlotRange {
        SlotRange {
            first: slots.first.max(self.slots.first),
            last: slots.last.min(self.slots.last),
        }
    }
}

/// Whether its reader has yet to show that it wants many rows.
pub fn is_small(request: &Request) -> bool {
    request.verb.page_bytes < LARGE_PAGE_BYTES
}

/// Every shard is asked at once, before anyone knows how wide its page is. So a wide one that finds
/// no room is dropped, and read again when there is some.
async fn within_room<Read: Future<Output = Result<Fetched, TxnError>>>(
    room: Arc<Semaphore>,
    read: impl Fn() -> Read,
) -> Result<(Fetched, Option<OwnedSemaphorePermit>), TxnError> {
    let mut taken = None;
    loop {
        let fetched = rereading(&read).await?;
        let bytes = fetched.room_bytes();
        if bytes == 0 || taken.is_some() {
            return Ok((fetched, taken));
        }
        if let Ok(taken) = room.clone().try_acquire_many_owned(bytes) {
            return Ok((fetched, Some(taken)));
        }
        drop(fetched);
        let waiting = room.clone().acquire_many_owned(bytes);
        taken = Some(waiting.await.expect("the room is never closed"));
    }
}

/// The read of a scan's next page from one shard.
struct PageRead<'a> {
    shared: &'a Shared,
    sender: &'a Sender,
    request: &'a mut Request,
    /// The slots of that shard which the scan wants.
    slots: SlotRange,
    /// Those of the scan's pieces that lie there, if it reads only pieces.
    pieces: Option<Vec<&'a (Slot, KeySpan)>>,
}

/// A page with the timestamp at which it was read. `None` if its shard has split.
type DatedPage = Option<(Page, Timestamp)>;

impl FencedRead<DatedPage> for PageRead<'_> {
    async fn at(&mut self, timestamp: Timestamp) -> Result<DatedPage, TxnError> {
        self.request.verb.caller.snapshot = timestamp;
        match self.sender.call(self.shared, self.request).await {
            Err(Refusal::SplitOff(_)) => Ok(None),
            answer => Ok(Some((answer?, timestamp))),
        }
    }

    async fn newest_at(
        &mut self,
        timestamp: Timestamp,
    ) -> Result<(Outcome<DatedPage>, Option<Timestamp>), TxnError> {
        self.request.verb.caller.snapshot = timestamp;
        match self.sender.call_for_newest(self.shared, self.request).await {
            Ok((page, lease)) => Ok((Ok(Some((page, timestamp))), lease)),
            Err(Refusal::SplitOff(_)) => Ok((Ok(None), None)),
            Err(refusal) => Ok((outcome_of(Err(refusal.into()))?, None)),
        }
    }

    fn note_extent(&self, page: Option<&DatedPage>, read_set: &mut ReadSet) {
        let scan = &self.request.verb;
        let passed = match page.map(|it| it.as_ref().map(|(page, _)| &page.end)) {
            Some(None) => return,
            // An error may tell of any row that the page could have reached.
            None | Some(Some(PageEnd::Finished)) => scan.span.clone(),
            Some(Some(PageEnd::SatisfiedBefore(key) | PageEnd::FullBefore(key))) => {
                scan.span.cut_before(key, scan.direction).0
            }
        };
        match &self.pieces {
            None => read_set.add_span(self.slots, passed),
            Some(pieces) => (pieces.iter())
                .for_each(|(slot, it)| read_set.add_span(SlotRange::only(*slot), it.meet(&passed))),
        }
    }

    fn are_alike(&self, one: &DatedPage, other: &DatedPage) -> bool {
        let (Some((one, _)), Some((other, _))) = (one, other) else {
            return false;
        };
        // A row that is in doubt may count at one of the two timestamps, and not at the other.
        one.in_doubt.is_empty() && codec::encode(one) == codec::encode(other)
    }
}

async fn fetch(
    shared: Rc<Shared>,
    sender: Rc<Sender>,
    latest: LatestVerdicts,
    (snapshot, slots, columns): (Snapshot, SlotRange, ColumnSet),
    pieces: Option<Pieces>,
    (mut request, most_bytes): (Request, usize),
) -> Result<Fetched, TxnError> {
    snapshot.check_readable()?;
    let wanted_bytes = std::mem::replace(&mut request.verb.page_bytes, most_bytes);
    let is_here = |(slot, _): &&(Slot, KeySpan)| slots.contains(*slot);
    let pieces = (pieces.as_deref()).map(|all| Vec::from_iter(all.iter().filter(is_here)));
    request.verb.pieces =
        (pieces.as_ref()).map(|own| own.iter().map(|(_, it)| it.clone()).collect());
    let read = &mut PageRead {
        shared: &shared,
        sender: &sender,
        request: &mut request,
        slots,
        pieces,
    };
    let Some((
        Page {
            selected,
            in_doubt,
            end,
        },
        read_at,
    )) = snapshot.read_fenced(&shared, columns, read).await?
    else {
        base::rare!("txn: a scan goes on in both halves of a shard");
        request.verb.page_bytes = wanted_bytes;
        let (selected, rest) = (Vec::new(), Some(request));
        return Ok(Fetched::new(selected, rest));
    };
    let scan = &request.verb;
    if matches!(selected, Selected::Groups(_)) {
        tracing::debug!(
            shard = request.route.shard.0,
            snapshot = read_at.0,
            in_doubt = in_doubt.len(),
            "a page of an aggregate"
        );
    }
    let mut selected = vec![selected];
    if !in_doubt.is_empty() {
        selected.push(settle(&shared, &sender, &latest, in_doubt, read_at).await?);
    }
    let mut rest = None;
    if let PageEnd::FullBefore(key) = end {
        (_, request.verb.span) = scan.span.cut_before(&key, scan.direction);
        request.verb.page_bytes = wanted_bytes.saturating_mul(PAGE_GROWTH);
        rest = Some(request);
    }
    Ok(Fetched::new(selected, rest))
}

/// What the selection makes of the rows that a shard could not judge.
async fn settle(
    shared: &Shared,
    sender: &Sender,
    latest: &LatestVerdicts,
    in_doubt: Vec<protocol::InDoubtRow>,
    snapshot: Timestamp,
) -> Result<Selected, TxnError> {
    base::rare!("txn: a scan meets prepared rows");
    let known = latest.borrow().clone();
    let verdicts = Rc::new(known.on(in_doubt.iter(), &shared.oracle, snapshot).await?);
    latest.replace(verdicts.clone());
    let mut selector = sender.selector();
    let feeding = async {
        for doubt in in_doubt {
            if let Some(row) = verdicts.settle(doubt)?
                && !selector.is_satisfied()
            {
                selector.feed(&row)?;
            }
        }
        Ok::<_, TxnError>(())
    };
    (shared.host.contain(feeding).await).map_err(SqlError::from)??;
    Ok(selector.finish())
}

pub(crate) fn size_bytes(rows: &[Vec<Value>]) -> usize {
    rows.iter().map(|values| row::held_bytes(values)).sum()
}

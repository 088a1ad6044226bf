//! Runs a selection over one page of a span: off the node's thread, unless the page is short.
//!
//! The store and the locks are captured in one instant. A short page is read in that instant, so the store
//! is frozen only for the others. Rows in doubt go back to the coordinator
//! with both their versions, so a scan is never repeated and never waits for a writer. A page is
//! abandoned when its caller stops waiting for it.

use std::iter::{self, Peekable};
use std::ops::ControlFlow::{self, Break, Continue};
use std::rc::Rc;
use std::slice;
use std::sync::Arc;

use base::effort::{self, BUDGET, Effort, Fault, SLICE};
use base::host::Pool;
use base::{Direction, GroupId, Key, KeySpan, SlotRange, Timestamp, codec};
use bytes::Bytes;
use protocol::{Caller, Found, InDoubtRow, Page, PageEnd, Refusal, Scan, ScanNewest, too_large};
use storage::{DiskError, Space, Store, Stretch, View};
use tokio::sync::Semaphore;
use types::{Output, Selector, SqlError};

use crate::Settings;
use crate::leader::Leader;
use crate::locks::own_history::ReadView;
use crate::mvcc::uncommitted::{NEWEST, Uncommitted};
use crate::mvcc::versions::{self, Versions};
use crate::mvcc::visibility::Visibility;
use crate::shards::DataNode;

/// Finding an earlier version costs as much as passing this many rows, and counts so towards a page.
/// Otherwise a page at an old snapshot could outlast its caller's timeout, every time.
pub(super) const ROWS_IN_A_LOOKUP: usize = 64;

/// A page is short if it passes no more rows than this, gives no more than this, and costs no more than this.
const SHORT_ROWS: usize = 200;
const SHORT_BYTES: usize = 64 << 10;
const SHORT_EFFORT: u64 = SLICE / 32;

/// A page ends after so much effort, so that costly scans take turns.
const PAGE_EFFORT: u64 = 64 * SLICE;
/// A page is read among the brief jobs if it costs no more than this, and this for each row.
const BRIEF_EFFORT: u64 = 4 * SLICE;
const BRIEF_EFFORT_FOR_A_ROW: u64 = 1024;
/// Passing a row of this size is paid for by the byte, whatever is selected of it.
const COSTLY_ROW_BYTES: usize = 64 << 10;
/// A page is wide if it passes a row of this size, or comes to more than that.
const WIDE_BYTES: usize = 2 << 20;
/// Threads read wide pages far faster than the node sends them, so a node has only so many at once,
/// and as many that are costly.
pub const MAX_WIDE_PAGES: usize = 4;
/// Threads may read other pages faster than a core sends them, too. So it has only so many among the brief jobs.
pub const MAX_BRIEF_PAGES: usize = 16;

pub async fn scan(leader: Rc<Leader>, request: Scan) -> Result<Page, Refusal> {
    leader.admit(request.caller).await?;
    Ok(read_page(&leader, request).await?.page)
}

pub async fn scan_newest(
    leader: Rc<Leader>,
    ScanNewest(request): ScanNewest,
) -> Result<(Page, Option<Timestamp>), Refusal> {
    leader.admit(request.caller).await?;
    let (caller, direction, lease) = (request.caller, request.direction, leader.lease.until());
    let snapshot = NEWEST;
    let (locked, _) = uncommitted_rows(&leader, &request, Caller { snapshot, ..caller });
    let first_newer = locked.iter().find(|it| it.1.may_follow(caller.snapshot));
    let walked = read_page(&leader, request).await?;
    let is_passed = |key: &Key| match &walked.page.end {
        PageEnd::Finished => true,
        PageEnd::SatisfiedBefore(end) | PageEnd::FullBefore(end) => {
            direction.orient(key.as_bytes().cmp(end)).is_lt()
        }
    };
    let is_newest = (!walked.has_met_newer || base::planted!("take-an-old-page-for-the-newest"))
        && (!first_newer.is_some_and(|(key, _)| is_passed(key))
            || base::planted!("take-a-page-in-doubt-for-the-newest"));
    Ok((walked.page, is_newest.then_some(lease)))
}

/// For a caller that has just been admitted.
async fn read_page(leader: &Rc<Leader>, mut request: Scan) -> Result<Walked, Refusal> {
    let (uncommitted, cut) = uncommitted_rows(leader, &request, request.caller);
    if let Some(cut) = &cut {
        base::rare!("shard: locks cut a page short");
        (request.span, _) = request.span.cut_before(cut, request.direction);
    }
    let (visibility, mut settings) = (
        leader.visibility(request.caller),
        leader.node.settings.clone(),
    );
    settings.page_bytes = settings.page_bytes.min(request.page_bytes);
    let (snapshot, oldest_spiller) = (visibility.snapshot, leader.spills.borrow().open().next());
    let (txn, view) = (request.caller.txn, leader.read_view(request.caller));
    let has_view = view.is_some();
    let capture = Capture {
        group: leader.group(),
        slots: leader.slots,
        visibility,
        view,
        uncommitted,
        cut,
        request,
        settings,
        max_reply_bytes: 2 * leader.node.host.limits().row_bytes(),
    };
    let node = &leader.node;
    let page = match capture.read_if_short(&*node.store) {
        Some(page) => Ok(page),
        None => {
            let frozen = capture.freeze(&*node.store);
            Box::pin(node.page_turns.take(txn, read_in_turn(node, frozen))).await
        }
    };
    let page = leader.node.host.or_halt(page.map_err(SqlError::from)?);
    // The compaction filter has gone on meanwhile, in the frozen view too.
    leader.check_horizon(snapshot)?;
    if has_view {
        leader.check_cutoff(txn)?;
    }
    if oldest_spiller.is_some_and(|txn| leader.may_have_sifted(txn)) {
        return Err(Refusal::AskAgain);
    }
    Ok(page?)
}

fn stretch(group: GroupId, span: &KeySpan, direction: Direction) -> Stretch<'_> {
    Stretch {
        group,
        space: Space::Latest,
        start: &span.start,
        end: Some(&span.end),
        direction,
    }
}

/// A capture with the store of the same instant, for another thread to read.
struct FrozenCapture {
    capture: Capture,
    store: Box<dyn View + Send + Sync>,
}

impl FrozenCapture {
    fn read(&self, max_bytes: usize) -> Option<Reading> {
        self.capture.read(&*self.store, max_bytes, false)
    }
}

/// All that a page is read from but the store, as of one instant.
struct Capture {
    group: GroupId,
    slots: SlotRange,
    visibility: Visibility,
    view: Option<ReadView>,
    uncommitted: Vec<(Key, Uncommitted)>,
    cut: Option<Vec<u8>>,
    request: Scan,
    settings: Settings,
    max_reply_bytes: usize,
}

struct Walked {
    page: Page,
    /// Whether it has passed a stored version that its snapshot does not show.
    has_met_newer: bool,
}

type Reading = Result<Result<Walked, SqlError>, DiskError>;

/// A page that proves wide is read again once it has a place. Its reply takes long to copy, so that
/// is made in a turn of its own.
async fn read_in_turn(node: &DataNode, capture: Arc<FrozenCapture>) -> Result<Reading, Fault> {
    let host = &node.host;
    if let Some(reading) = read_narrow_page(node, capture.clone()).await? {
        return Ok(reading);
    }
    let read_in = async |places: &Semaphore, pool, budget| {
        let (_place, capture) = (places.acquire().await, capture.clone());
        let read = move || capture.read(usize::MAX).expect("it may be of any width");
        let reading = host.compute_in(pool, budget, read).await?;
        host.give_way().await;
        Ok(reading)
    };
    match Box::pin(read_in(
        &node.wide_pages,
        Pool::Moderate,
        effort::MODERATE_BUDGET,
    ))
    .await
    {
        Err(Fault::TooCostly) => {
            Box::pin(read_in(
                &node.costly_wide_pages,
                Pool::Costly,
                PAGE_EFFORT + BUDGET,
            ))
            .await
        }
        reading => reading,
    }
}

/// A page that proves costly is begun again in another pool, where it delays no audit.
async fn read_narrow_page(
    node: &DataNode,
    capture: Arc<FrozenCapture>,
) -> Result<Option<Reading>, Fault> {
    let (host, read) = (&node.host, move || capture.read(WIDE_BYTES));
    let place = node.brief_pages.acquire().await;
    let reading = (host.compute_in(Pool::Brief, BRIEF_EFFORT, read.clone())).await;
    drop(place);
    match reading {
        Err(Fault::TooCostly) => host.compute(PAGE_EFFORT + BUDGET, read).await,
        reading => reading,
    }
}

impl Capture {
    fn freeze(self, store: &dyn Store) -> Arc<FrozenCapture> {
        let stretch = stretch(self.group, &self.request.span, self.request.direction);
        Arc::new(FrozenCapture {
            store: store.freeze_for(stretch, self.settings.page_rows),
            capture: self,
        })
    }

    /// Handing a page to another thread and back takes longer than reading a few rows that are in memory.
    fn read_if_short(&self, store: &dyn View) -> Option<Reading> {
        let has_few_pieces = self
            .request
            .pieces
            .as_ref()
            .is_none_or(|it| it.len() <= SHORT_ROWS / 4);
        has_few_pieces
            .then(|| effort::within(SHORT_EFFORT, || self.read(store, SHORT_BYTES, true)).ok()?)?
    }

    /// Gives up if a row, or the page, is larger than `max_bytes`, or if it must be short and is not.
    fn read(&self, store: &dyn View, max_bytes: usize, must_be_short: bool) -> Option<Reading> {
        let group = self.group;
        let (selection, parameters) = match self.request.selection.unpack() {
            Ok(unpacked) => unpacked,
            Err(error) => return Some(Ok(Err(error))),
        };
        // An aggregate gives little however much it passes, so its request bounds what it passes.
        let max_passed_bytes = match selection.output {
            Output::Groups { .. } => self.request.page_bytes.min(versions::MAX_PASSED_BYTES),
            Output::Rows { .. } => versions::MAX_PASSED_BYTES,
        };
        let walk = Walk {
            versions: Versions { store, group },
            slots: self.slots,
            direction: self.request.direction,
            visibility: &self.visibility,
            view: self.view.as_ref(),
            uncommitted: self.uncommitted.iter().peekable(),
            selector: Selector::new(&selection, &parameters),
            in_doubt: Vec::new(),
            in_doubt_bytes: 0,
            has_met_newer: false,
            rows: 0,
            passed_bytes: 0,
            max_passed_bytes,
            effort: Effort::from_now(),
            settings: &self.settings,
            max_reply_bytes: self.max_reply_bytes,
            max_bytes,
            must_be_short,
        };
        walk.page(&self.request, self.cut.clone())
    }
}

/// The uncommitted rows of the page that `reader` must heed, and where it must end if there are many locks.
fn uncommitted_rows(
    leader: &Leader,
    scan: &Scan,
    reader: Caller,
) -> (Vec<(Key, Uncommitted)>, Option<Vec<u8>>) {
    if scan.span.is_empty() {
        return (Vec::new(), None);
    }
    let locks = leader.locks.borrow();
    let mut all = locks.within(&scan.span);
    let mut within = iter::from_fn(|| scan.direction.next(&mut all));
    let passed = within.by_ref().take(leader.node.settings.page_locks);
    let is_asked_for = |key: &Key| {
        let Some(pieces) = &scan.pieces else {
            return true;
        };
        let place = pieces.partition_point(|it| &it.end[..] <= key.as_bytes());
        pieces
            .get(place)
            .is_some_and(|it| it.contains(key.as_bytes()))
    };
    let rows = passed
        .filter(|(key, _)| is_asked_for(key))
        .filter_map(|(key, lock)| Some((key.clone(), lock.as_seen_by(reader)?)));
    let rows = rows.collect();
    (rows, within.next().map(|(key, _)| key.as_bytes().to_vec()))
}

/// A merge, in key order, of committed and uncommitted rows.
struct Walk<'a> {
    versions: Versions<'a>,
    slots: SlotRange,
    direction: Direction,
    visibility: &'a Visibility,
    view: Option<&'a ReadView>,
    uncommitted: Peekable<slice::Iter<'a, (Key, Uncommitted)>>,
    selector: Selector<'a>,
    in_doubt: Vec<InDoubtRow>,
    in_doubt_bytes: usize,
    has_met_newer: bool,
    rows: usize,
    /// The size of all the versions that it has read, whatever it has selected of them.
    passed_bytes: usize,
    max_passed_bytes: usize,
    effort: Effort,
    settings: &'a Settings,
    max_reply_bytes: usize,
    max_bytes: usize,
    must_be_short: bool,
}

/// Why a walk ended before its span did.
enum Stop {
    Page(PageEnd),
    TooMuch,
    Sql(SqlError),
    Disk(DiskError),
}

impl Walk<'_> {
    fn page(mut self, scan: &Scan, cut: Option<Vec<u8>>) -> Option<Reading> {
        let end = match self.walk(scan) {
            Ok(()) => cut.map_or(PageEnd::Finished, |key| self.end_before(key)),
            Err(Stop::Page(end)) => end,
            Err(Stop::TooMuch) => return None,
            Err(Stop::Sql(error)) => return Some(Ok(Err(error))),
            Err(Stop::Disk(error)) => return Some(Err(error)),
        };
        let held_bytes = self.selector.size_bytes();
        if held_bytes + self.in_doubt_bytes > self.max_bytes {
            return None;
        }
        // An array or a `jsonb` takes far less room in a reply than in memory.
        let selected = self.selector.finish();
        if held_bytes > self.max_reply_bytes
            && codec::encode_metered(&selected, self.max_reply_bytes).is_none()
        {
            let what = "what is selected from one row";
            return Some(Ok(Err(too_large(what, self.max_reply_bytes))));
        }
        let page = Page {
            selected,
            in_doubt: self.in_doubt,
            end,
        };
        let has_met_newer = self.has_met_newer;
        Some(Ok(Ok(Walked {
            page,
            has_met_newer,
        })))
    }

    fn walk(&mut self, scan: &Scan) -> Result<(), Stop> {
        match &scan.pieces {
            None => self.walk_over(&scan.span)?,
            Some(pieces) => {
                let mut pieces = pieces.iter();
                while let Some(piece) = self.direction.next(&mut pieces) {
                    self.walk_over(&piece.meet(&scan.span))?;
                }
            }
        }
        self.inserted_before(None)
    }

    fn walk_over(&mut self, span: &KeySpan) -> Result<(), Stop> {
        if span.is_empty() {
            return Ok(());
        }
        let Self {
            direction,
            visibility,
            must_be_short,
            ..
        } = *self;
        let Versions { store, group } = self.versions;
        let mut result = Ok(());
        let mut visit = |key: &[u8], stored: &[u8]| -> ControlFlow<()> {
            let Err(stop) = self.committed(key, stored) else {
                return Continue(());
            };
            result = Err(stop);
            Break(())
        };
        let (stretch, are_past) = (stretch(group, span, direction), |stamps| {
            visibility.shows_all(stamps)
        });
        match must_be_short {
            true if store.walk_in_memory(stretch, &are_past, &mut visit) => {}
            true => return Err(Stop::TooMuch),
            false => store
                .walk_present(stretch, &are_past, &mut visit)
                .map_err(Stop::Disk)?,
        }
        result
    }

    #[inline]
    fn committed(&mut self, key: &[u8], stored: &[u8]) -> Result<(), Stop> {
        let direction = self.direction;
        let meets_a_lock = (self.uncommitted.peek()).is_some_and(|(next, _)| {
            direction
                .orient(storage::compare(next.as_bytes(), key))
                .is_le()
        });
        if meets_a_lock {
            self.inserted_before(Some(key))?;
        }
        self.make_room(key)?;
        self.passed_bytes += key.len() + stored.len();
        if stored.len() > self.max_bytes {
            return Err(Stop::TooMuch);
        } else if stored.len() >= COSTLY_ROW_BYTES {
            effort::spend(stored.len());
        }
        // Split-off rows linger until the store's compaction filter comes to them.
        let is_split_off = Key::slot_in(key).is_some_and(|slot| !self.slots.contains(slot));
        if is_split_off && !base::planted!("scan-split-off-rows") {
            return Ok(());
        }
        let (committed, row) = versions::split(stored).map_err(Stop::Disk)?;
        match !meets_a_lock && self.visibility.shows(committed) {
            true => self.feed(row),
            false => self.changed(key, committed, row),
        }
    }

    /// Takes a row whose newest version the snapshot may not show, or which may be locked.
    #[inline(never)]
    fn changed(
        &mut self,
        key: &[u8],
        committed: Timestamp,
        row: Option<&[u8]>,
    ) -> Result<(), Stop> {
        let mut stored = row.map(|row| (committed, row));
        let earlier;
        let mut spilled = None;
        if !self.visibility.shows(committed) {
            self.has_met_newer = true;
            self.count_lookup()?;
            spilled = self.visibility.uncommitted(committed, row);
            let row = self.versions.earlier_row(key, committed, self.visibility);
            earlier = row.map_err(Stop::Disk)?;
            stored = earlier.as_ref().map(|(at, row)| (*at, &row[..]));
            self.passed_bytes += stored.map_or(0, |(_, row)| row.len());
        }
        let locked = self.uncommitted.next_if(|(next, _)| next.as_bytes() == key);
        match locked.map(|(_, row)| row.clone()).or(spilled) {
            Some(uncommitted) => {
                let stored = stored.map(|(at, row)| (at, Bytes::copy_from_slice(row)));
                self.locked(key, uncommitted, stored)
            }
            None => self.feed(stored.map(|(_, row)| row)),
        }
    }

    /// Takes the uncommitted rows before `key`, or all that are left. None has a committed version.
    fn inserted_before(&mut self, key: Option<&[u8]>) -> Result<(), Stop> {
        let direction = self.direction;
        let is_before = |(next, _): &&(Key, _)| {
            key.is_none_or(|key| direction.orient(next.as_bytes().cmp(key)).is_lt())
        };
        while let Some((next, row)) = self.uncommitted.next_if(is_before) {
            self.make_room(next.as_bytes())?;
            self.locked(next.as_bytes(), row.clone(), None)?;
        }
        Ok(())
    }

    /// Counts the row at `key`, unless the page ends before it. A page has at least one row.
    #[inline]
    fn make_room(&mut self, key: &[u8]) -> Result<(), Stop> {
        let is_full = self.rows >= self.settings.page_rows
            || self.passed_bytes >= self.max_passed_bytes
            || self.effort.spent() >= PAGE_EFFORT
            || self.selector.size_bytes() + self.in_doubt_bytes >= self.settings.page_bytes;
        if self.selector.is_satisfied() || is_full && self.rows > 0 {
            return Err(Stop::Page(self.end_before(key.to_vec())));
        }
        self.rows += 1;
        if self.must_be_short && self.rows > SHORT_ROWS {
            return Err(Stop::TooMuch);
        }
        effort::extend_budget(BRIEF_EFFORT_FOR_A_ROW);
        Ok(())
    }

    /// A lookup may wait for the disk, which a short page must not.
    fn count_lookup(&mut self) -> Result<(), Stop> {
        self.rows += ROWS_IN_A_LOOKUP;
        (!self.must_be_short).then_some(()).ok_or(Stop::TooMuch)
    }

    fn end_before(&self, key: Vec<u8>) -> PageEnd {
        match self.selector.is_satisfied() {
            true => PageEnd::SatisfiedBefore(key),
            false => PageEnd::FullBefore(key),
        }
    }

    fn locked(
        &mut self,
        key: &[u8],
        mut uncommitted: Uncommitted,
        stored: Option<(Timestamp, Bytes)>,
    ) -> Result<(), Stop> {
        if let Some(view) = self.view {
            if view.has_spilled() {
                self.count_lookup()?;
            }
            uncommitted = (view.of(self.versions, key, uncommitted)).map_err(Stop::Disk)?;
        }
        match uncommitted.over(stored).map_err(Stop::Sql)? {
            Found::Certain(row) => self.feed(row.as_deref()),
            Found::InDoubt(doubt) => {
                self.in_doubt_bytes += doubt.size_bytes();
                self.in_doubt.push(doubt);
                Ok(())
            }
        }
    }

    #[inline]
    fn feed(&mut self, row: Option<&[u8]>) -> Result<(), Stop> {
        row.map_or(Ok(()), |row| self.selector.feed(row).map_err(Stop::Sql))
    }
}

//! Runs a selection on many shards at once, a page at a time.
//!
//! At most a page or two is read ahead at each shard, and less if [memory](page_memory) is short, so a scan goes no faster than its reader.

mod compact;
mod fetch;
mod page_memory;
mod sender;
mod sorted;
mod stretches;
mod window;

use std::rc::Rc;

use base::{KeySpan, Slot, SlotRange};
use protocol::{self, PackedSelection, Route, ToShard};
use types::{Output, Selected};

use self::fetch::{Fetches, Pieces, Request, is_small};
pub use self::page_memory::PageMemory;
use self::sender::Sender;
use self::sorted::Merge;
use self::stretches::Stretches;
use self::window::Shape;
use crate::scan_terms::{Order, Scan};
use crate::snapshot::read_tracker::ReadUnderWay;
use crate::{Reader, TxnError};

/// What a gradual scan allows for each row of its first page, and for that page at least.
const ROW_BYTES: usize = 256;
const LEAST_PAGE_BYTES: usize = 2048;
const FEW_ROWS: usize = 32;

/// What the selection made of each page. With a limit, the pages hold more than the answer, which
/// the caller cuts.
pub struct Pages {
    fetches: Fetches,
    /// Present if the rows are to be sorted.
    merge: Option<Merge>,
    ready: Vec<Selected>,
    /// What is left at shards whose pages are still small, until more is asked for.
    put_off: Vec<Request>,
    /// Present if several stretches of a shard may be read at once.
    stretches: Option<Stretches>,
    /// Until the last page has been taken.
    under_way: Option<ReadUnderWay>,
}

impl Pages {
    pub(crate) fn new(
        reader: &Reader,
        scan: Scan,
        pieces: Option<Pieces>,
        page_bytes: usize,
    ) -> Self {
        let slots = scan.slot.map_or(SlotRange::ALL, SlotRange::only);
        let shape = match (scan.order, &scan.selection.output) {
            (Order::Sorted, _) => Shape::Merged,
            (_, Output::Rows { .. }) => Shape::Rows,
            (_, Output::Groups { .. }) => Shape::Groups,
        };
        let mut fetches = Fetches::new(
            reader,
            Sender::new(&scan),
            slots,
            scan.selection.columns_read(),
            shape,
        );
        let mut merge = (scan.order == Order::Sorted).then(|| Merge::new(&scan.selection));
        fetches.merge_order = (merge.as_ref().filter(|_| scan.slot.is_none())).map(Merge::order);
        fetches.pieces.clone_from(&pieces);
        let has_any = |route: &Route| {
            pieces
                .as_ref()
                .is_none_or(|all| all.iter().any(|(slot, _)| route.slots.contains(*slot)))
        };
        let shards = reader.shared.router.routes(slots).count();
        let stretches = Stretches::of(&scan, shards).filter(|_| pieces.is_none());
        let page_bytes = (stretches.as_ref()).map_or(page_bytes, |_| stretches::FIRST_PAGE_BYTES);
        for route in reader.shared.router.routes(slots).filter(has_any) {
            let verb = protocol::Scan {
                caller: reader.caller(route.slots, scan.own_writes),
                direction: scan.direction,
                span: scan.span.clone(),
                // These are filled in as it is sent.
                pieces: None,
                selection: PackedSelection::default(),
                page_bytes,
            };
            let lane = merge.as_mut().map_or(0, Merge::add_lane);
            fetches.queue(lane, ToShard { route, verb });
        }
        fetches.send_queued();
        Self {
            fetches,
            merge,
            ready: Vec::new(),
            put_off: Vec::new(),
            stretches,
            under_way: reader.snapshot.begin_read(),
        }
    }

    pub async fn next(&mut self) -> Result<Option<Selected>, TxnError> {
        let page = self.next_page().await?;
        self.fetches.send_queued();
        self.under_way.take_if(|_| page.is_none());
        Ok(page)
    }

    async fn next_page(&mut self) -> Result<Option<Selected>, TxnError> {
        if let Some(merge) = &mut self.merge {
            return Ok(merge.next(&mut self.fetches).await?.map(Selected::Rows));
        }
        while self.ready.is_empty() {
            if self.fetches.is_idle() {
                (self.put_off.drain(..)).for_each(|rest| self.fetches.go_on(&rest));
            }
            let Some((lane, fetched)) = self.fetches.next().await? else {
                break;
            };
            if let (Some(stretches), 1..) = (&mut self.stretches, lane) {
                stretches.note_probe(lane, fetched.rest.as_ref(), &mut self.fetches);
                continue;
            }
            self.ready = fetched.selected;
            match (fetched.rest, &mut self.stretches) {
                (Some(rest), _) if is_small(&rest) => self.put_off.push(rest),
                (Some(rest), Some(stretches)) => stretches.go_on(rest, &mut self.fetches),
                (Some(rest), None) => self.fetches.go_on(&rest),
                (None, _) => {}
            }
        }
        Ok(self.ready.pop())
    }

    /// A key below which an ascending scan has given every row, if it can tell.
    pub fn frontier(&self) -> Option<Vec<u8>> {
        let holds_none = self.merge.is_none() && self.ready.is_empty() && self.put_off.is_empty();
        self.fetches.least_start().filter(|_| holds_none)
    }

    /// How many pages of an unsorted scan are wanted and have not yet been taken.
    pub fn on_their_way(&self) -> usize {
        self.merge.as_ref().map_or(self.fetches.count(), |_| 0)
    }

    /// About how much memory the rows that are read ahead take, or soon will.
    pub fn ahead_bytes(&self) -> usize {
        self.fetches.expected_bytes() + self.merge.as_ref().map_or(0, Merge::size_bytes)
    }
}

impl Reader {
    pub fn scan(&self, scan: Scan) -> Pages {
        Pages::new(self, scan, None, usize::MAX)
    }

    /// Reads only these parts of the scan's span, which are in order and apart, with one request to each shard.
    pub fn scan_pieces(&self, scan: Scan, pieces: Rc<[(Slot, KeySpan)]>) -> Pages {
        Pages::new(self, scan, Some(pieces), usize::MAX)
    }

    /// For a reader that may want only about `rows`. Pages start small and grow, and until they are
    /// large none is read ahead.
    pub fn scan_gradually(&self, scan: Scan, rows: usize) -> Pages {
        // A few rows may all be at one shard, but many are spread evenly.
        let share = (rows / self.shards(scan.slot).len()).max(rows.min(FEW_ROWS));
        Pages::new(self, scan, None, (share * ROW_BYTES).max(LEAST_PAGE_BYTES))
    }
}

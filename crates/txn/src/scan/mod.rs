//! Runs a selection on many shards at once, a page at a time.
//!
//! Only a page or two is read ahead at each shard, so a scan goes no faster than its reader.

mod fetch;
mod sorted;

use std::sync::Arc;

use base::{Direction, KeySpan, Slot, SlotRange};
use shard::protocol::{self, ToShard};
use value::{Selected, Selection, Value, row};

use self::fetch::Fetches;
use self::sorted::Merge;
use crate::{Reader, TxnError};

pub struct Scan {
    pub span: KeySpan,
    /// The slot of every key in the span, if they have but one.
    pub slot: Option<Slot>,
    /// Which way through the span each shard goes.
    pub direction: Direction,
    pub selection: Arc<Selection>,
    pub parameters: Arc<[Value]>,
    pub order: Order,
    pub own_writes: OwnWrites,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    /// As the pages arrive.
    Any,
    /// That of the selection's rows, which must also be the order in which their keys are met.
    Sorted,
}

/// Whether a scan shows what its own transaction has written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OwnWrites {
    /// All so far, and perhaps what it writes while the scan goes on.
    Seen,
    Ignored,
}

/// What the selection made of each page. With a limit, the pages hold more than the answer, which
/// the caller cuts.
pub struct Pages {
    fetches: Fetches,
    /// Present if the rows are to be sorted.
    merge: Option<Merge>,
    ready: Vec<Selected>,
}

impl Pages {
    pub(crate) fn new(reader: &Reader, scan: Scan) -> Self {
        let only = |slot| SlotRange {
            first: slot,
            last: slot,
        };
        let slots = scan.slot.map_or(SlotRange::ALL, only);
        let mut fetches = Fetches::new(reader, slots);
        let mut merge = (scan.order == Order::Sorted).then(|| Merge::new(&scan.selection));
        for route in reader.shared.router.routes(slots) {
            let verb = protocol::Scan {
                caller: reader.caller(route.slots, scan.own_writes),
                direction: scan.direction,
                span: scan.span.clone(),
                selection: scan.selection.clone(),
                parameters: scan.parameters.clone(),
            };
            let lane = merge.as_mut().map_or(0, Merge::add_lane);
            fetches.start(lane, ToShard { route, verb });
        }
        let ready = Vec::new();
        Self {
            fetches,
            merge,
            ready,
        }
    }

    pub async fn next(&mut self) -> Result<Option<Selected>, TxnError> {
        if let Some(merge) = &mut self.merge {
            return Ok(merge.next(&mut self.fetches).await?.map(Selected::Rows));
        }
        while self.ready.is_empty()
            && let Some((lane, fetched)) = self.fetches.next().await?
        {
            self.ready = fetched.selected;
            let onward = fetched.rest.map(|rest| self.fetches.onward(&rest));
            for request in onward.unwrap_or_default() {
                self.fetches.start(lane, request);
            }
        }
        Ok(self.ready.pop())
    }

    /// About how much memory the rows that are read ahead take, or soon will.
    pub fn ahead_bytes(&self) -> usize {
        self.fetches.expected_bytes() + self.merge.as_ref().map_or(0, Merge::size_bytes)
    }
}

fn size_bytes(rows: &[Vec<Value>]) -> usize {
    rows.iter().map(|values| row::held_bytes(values)).sum()
}

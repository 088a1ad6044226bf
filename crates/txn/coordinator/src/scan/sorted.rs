//! Merges the shards' rows into one order, as they come.
//!
//! Each shard gives its rows in order. So once every shard that has more to give has some waiting
//! here, all up to the least of their last ones can go.

use base::effort::memory;
use types::{Output, Selected, Selection, SortKey, SqlError, Value, compare_rows};

use super::fetch::{Fetched, Fetches, PAGE_GROWTH, Request, is_small};
use super::size_bytes;
use crate::TxnError;

type Row = Vec<Value>;

/// A lane reads on until it has this much waiting, so that shards with few matches all keep busy.
const AHEAD_BYTES: usize = 512 << 10;

pub struct Merge {
    order: Vec<SortKey>,
    lanes: Vec<Lane>,
}

/// One shard's rows.
struct Lane {
    waiting: Vec<Row>,
    waiting_bytes: usize,
    rest: Rest,
}

enum Rest {
    OnItsWay,
    NotAskedFor(Request),
    Nothing,
}

impl Merge {
    pub fn new(selection: &Selection) -> Self {
        let order = match &selection.output {
            Output::Rows { order, .. } => order.clone(),
            Output::Groups { .. } => Vec::new(),
        };
        let lanes = Vec::new();
        Self { order, lanes }
    }

    /// The number of a new lane, whose first page is about to be asked for.
    pub fn add_lane(&mut self) -> usize {
        self.lanes.push(Lane {
            waiting: Vec::new(),
            waiting_bytes: 0,
            rest: Rest::OnItsWay,
        });
        self.lanes.len() - 1
    }

    pub fn size_bytes(&self) -> usize {
        self.lanes.iter().map(|lane| lane.waiting_bytes).sum()
    }

    pub async fn next(&mut self, fetches: &mut Fetches) -> Result<Option<Vec<Row>>, TxnError> {
        loop {
            let rows = self.take_least();
            let is_starved = rows.is_empty();
            (0..self.lanes.len()).for_each(|lane| self.read_on(lane, is_starved, fetches));
            if !rows.is_empty() {
                return Ok(Some(rows));
            }
            match fetches.next().await? {
                Some((lane, fetched)) => self.absorb(lane, fetched)?,
                None => return Ok(None),
            }
        }
    }

    fn read_on(&mut self, number: usize, is_starved: bool, fetches: &mut Fetches) {
        let lane = &mut self.lanes[number];
        let (Rest::NotAskedFor(rest), ..AHEAD_BYTES) = (&lane.rest, lane.waiting_bytes) else {
            return;
        };
        let is_running_out = lane.waiting_bytes < rest.verb.page_bytes / PAGE_GROWTH / 2;
        if is_small(rest) && !(is_starved && is_running_out) {
            return;
        }
        let requests = fetches.onward(rest);
        lane.rest = Rest::OnItsWay;
        for (place, request) in requests.into_iter().enumerate() {
            let lane = if place == 0 { number } else { self.add_lane() };
            fetches.start(lane, request);
        }
    }

    fn absorb(&mut self, lane: usize, fetched: Fetched) -> Result<(), SqlError> {
        // A merge needs a row from every shard at once, however wide.
        if let wide_bytes @ 1.. = fetched.room_bytes() {
            memory::afford(self.size_bytes() + wide_bytes as usize)?;
        }
        let (lane, has_in_doubt_rows) = (&mut self.lanes[lane], fetched.selected.len() > 1);
        lane.rest = fetched.rest.map_or(Rest::Nothing, Rest::NotAskedFor);
        for selected in fetched.selected {
            let Selected::Rows(rows) = selected else {
                return Err(SqlError::internal("a shard sent groups in place of rows"));
            };
            lane.waiting_bytes += size_bytes(&rows);
            lane.waiting.extend(rows);
        }
        if has_in_doubt_rows {
            (lane.waiting).sort_by(|left, right| compare_rows(&self.order, left, right));
        }
        Ok(())
    }

    /// The rows that nothing still to come can precede.
    fn take_least(&mut self) -> Vec<Row> {
        let compare = |left: &Row, right: &Row| compare_rows(&self.order, left, right);
        let unfinished = (self.lanes.iter()).filter(|lane| !matches!(lane.rest, Rest::Nothing));
        let Some(lasts) = unfinished
            .map(|it| it.waiting.last())
            .collect::<Option<Vec<_>>>()
        else {
            return Vec::new();
        };
        let bound = (lasts.into_iter()).min_by(|left, right| compare(left, right));
        let bound = bound.cloned();
        let is_within = |row: &Row| bound.as_ref().is_none_or(|it| compare(row, it).is_le());
        let mut rows = Vec::new();
        for lane in &mut self.lanes {
            let count = lane.waiting.partition_point(is_within);
            lane.waiting_bytes -= size_bytes(&lane.waiting[..count]);
            rows.extend(lane.waiting.drain(..count));
        }
        rows.sort_by(compare);
        rows
    }
}

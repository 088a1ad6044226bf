//! Merges the shards' rows into one order, as they come.
//!
//! Each shard gives its rows in order. So once every shard that has more to give has some waiting
//! here, all up to the least of their last ones can go.

use std::collections::VecDeque;
use std::rc::Rc;

use base::Host;
use base::effort::memory;
use types::{Output, Selected, Selection, SortKey, SqlError, Value, compare_rows, row};

use super::compact::Compacted;
use super::fetch::{Fetched, Fetches, PAGE_GROWTH, Request, is_small};
use crate::TxnError;

struct Row {
    values: Vec<Value>,
    /// What must be put back among its values before the reader has them.
    compacted: Option<Box<Compacted>>,
}

fn size_bytes<'a>(rows: impl IntoIterator<Item = &'a Row>) -> usize {
    let apart = |row: &Row| row.compacted.as_ref().map_or(0, |it| it.size_bytes());
    (rows
        .into_iter()
        .map(|it| row::held_bytes(&it.values) + apart(it)))
    .sum()
}

pub struct Merge {
    order: Rc<[SortKey]>,
    lanes: Vec<Lane>,
    /// Rows that have left their lanes, in order. The reader gets one compacted row at a time.
    merged: VecDeque<Row>,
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
            Output::Rows { order, .. } => order[..].into(),
            Output::Groups { .. } => Rc::default(),
        };
        let (lanes, merged) = Default::default();
        Self {
            order,
            lanes,
            merged,
        }
    }

    pub fn order(&self) -> Rc<[SortKey]> {
        self.order.clone()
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
        self.lanes
            .iter()
            .map(|lane| lane.waiting_bytes)
            .sum::<usize>()
            + size_bytes(&self.merged)
    }

    pub async fn next(
        &mut self,
        fetches: &mut Fetches,
    ) -> Result<Option<Vec<Vec<Value>>>, TxnError> {
        while self.merged.is_empty() {
            self.merged = self.take_least().into();
            let is_starved = self.merged.is_empty();
            let ahead_bytes = fetches.lane_bytes();
            for lane in 0..self.lanes.len() {
                // A lane reads on until it has its share waiting, so that shards with few matches all keep busy.
                if self.lanes[lane].waiting_bytes < ahead_bytes {
                    self.read_on(lane, is_starved, fetches);
                }
            }
            if !is_starved {
                break;
            }
            let Some((lane, fetched)) = fetches.next().await? else {
                fetches.note_in_hand(0);
                return Ok(None);
            };
            self.absorb(lane, fetched)?;
            fetches.note_in_hand(self.size_bytes());
        }
        Ok(Some(self.take_merged(fetches.host()).await?))
    }

    /// The first row, and all that follow it up to a compacted one.
    async fn take_merged(&mut self, host: &Host) -> Result<Vec<Vec<Value>>, SqlError> {
        let first = &mut self.merged[0];
        if let Some(compacted) = &first.compacted {
            Box::pin(compacted.put_back(&mut first.values, host)).await?;
            first.compacted = None;
        }
        let whole = self.merged.iter().take_while(|it| it.compacted.is_none());
        let count = whole.count();
        Ok(self.merged.drain(..count).map(|it| it.values).collect())
    }

    fn read_on(&mut self, number: usize, is_starved: bool, fetches: &mut Fetches) {
        let lane = &mut self.lanes[number];
        let Rest::NotAskedFor(rest) = &lane.rest else {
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
            fetches.queue(lane, request);
        }
    }

    fn absorb(&mut self, lane: usize, fetched: Fetched) -> Result<(), SqlError> {
        // A merge needs a row from every shard at once, however wide.
        if let wide_bytes @ 1.. = fetched.room_bytes() {
            memory::afford(self.size_bytes() + wide_bytes as usize)?;
        }
        let (lane, has_in_doubt_rows) = (&mut self.lanes[lane], fetched.selected.len() > 1);
        lane.rest = fetched.rest.map_or(Rest::Nothing, Rest::NotAskedFor);
        let first = lane.waiting.len();
        for selected in fetched.selected {
            let Selected::Rows(rows) = selected else {
                return Err(SqlError::internal("a shard sent groups in place of rows"));
            };
            let whole = |values| Row {
                values,
                compacted: None,
            };
            lane.waiting.extend(rows.into_iter().map(whole));
        }
        for (place, compacted) in fetched.compacted {
            lane.waiting[first + place].compacted = Some(compacted.into());
        }
        lane.waiting_bytes += size_bytes(&lane.waiting[first..]);
        if has_in_doubt_rows {
            (lane.waiting)
                .sort_by(|left, right| compare_rows(&self.order, &left.values, &right.values));
        }
        Ok(())
    }

    /// The rows that nothing still to come can precede.
    fn take_least(&mut self) -> Vec<Row> {
        let compare =
            |left: &Row, right: &Row| compare_rows(&self.order, &left.values, &right.values);
        let unfinished = (self.lanes.iter()).filter(|lane| !matches!(lane.rest, Rest::Nothing));
        let Some(lasts) = unfinished
            .map(|it| it.waiting.last())
            .collect::<Option<Vec<_>>>()
        else {
            return Vec::new();
        };
        let bound = (lasts.into_iter()).min_by(|left, right| compare(left, right));
        let bound = bound.map(|it| Row {
            values: it.values.clone(),
            compacted: None,
        });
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

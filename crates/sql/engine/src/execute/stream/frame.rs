//! Which rows of its partition a window function sees.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use binder::algebra::{Frame, FrameEdge, FrameExclusion, FrameOffset, FrameUnit};
use planner::WindowSpec;
use types::{Direction, SortKey, SqlError, SqlState, Value, compare_rows, row};

use crate::execute::{Parameters, Row};

/// The rows that have come so far, but for the forgotten ones, and which of them are peers.
/// Places and groups count from the partition's start.
pub struct Partition {
    window: Arc<WindowSpec>,
    pub parameters: Parameters,
    rows: VecDeque<Row>,
    held_bytes: usize,
    /// Where each group of peers starts.
    starts: VecDeque<usize>,
    forgotten_rows: usize,
    forgotten_groups: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Start,
    End,
}

impl Partition {
    pub fn new(window: &Arc<WindowSpec>, parameters: &Parameters) -> Self {
        Self {
            window: window.clone(),
            parameters: parameters.clone(),
            rows: VecDeque::new(),
            held_bytes: 0,
            starts: VecDeque::new(),
            forgotten_rows: 0,
            forgotten_groups: 0,
        }
    }

    pub fn clear(&mut self) {
        self.rows.clear();
        self.starts.clear();
        (self.held_bytes, self.forgotten_rows, self.forgotten_groups) = (0, 0, 0);
    }

    pub fn len(&self) -> usize {
        self.forgotten_rows + self.rows.len()
    }

    pub fn row(&self, place: usize) -> &Row {
        &self.rows[place - self.forgotten_rows]
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    pub fn continues_with(&self, row: &Row) -> bool {
        (self.rows.back()).is_none_or(|last| self.window.are_together(last, row))
    }

    pub fn push(&mut self, row: Row) {
        let differs = |last: &Row| compare_rows(&self.window.order, last, &row).is_ne();
        if self.rows.back().is_none_or(differs) {
            self.starts.push_back(self.len());
        }
        self.held_bytes += row::held_bytes(&row);
        self.rows.push_back(row);
    }

    pub fn forget_before(&mut self, place: usize) {
        for row in self.rows.drain(..place.saturating_sub(self.forgotten_rows)) {
            self.held_bytes -= row::held_bytes(&row);
            self.forgotten_rows += 1;
        }
        while self.starts.get(1).is_some_and(|&next| next <= place) {
            self.starts.pop_front();
            self.forgotten_groups += 1;
        }
    }

    /// The number of this row's group of peers, from 0.
    pub fn group(&self, place: usize) -> usize {
        self.forgotten_groups + self.starts.partition_point(|&start| start <= place) - 1
    }

    /// A forgotten group lies before any frame, and one that is yet to come lies after all the rows.
    fn start_of(&self, group: usize) -> usize {
        let kept = group.checked_sub(self.forgotten_groups);
        kept.map_or(0, |it| self.starts.get(it).copied().unwrap_or(self.len()))
    }

    pub fn peers(&self, place: usize) -> Range<usize> {
        let group = self.group(place);
        self.start_of(group)..self.start_of(group + 1)
    }

    /// Moves `edges` on to those of the row at `place`, or as far as the rows have come.
    pub fn advance_edges(
        &self,
        frame: &Frame,
        place: usize,
        edges: &mut Range<usize>,
    ) -> Result<(), SqlError> {
        edges.start = edges.start.max(self.edge(frame, Side::Start, place)?);
        edges.end = (edges.end.max(edges.start)).max(self.edge(frame, Side::End, place)?);
        Ok(())
    }

    /// The frame of the row at `place`, in up to three pieces since some rows may be excluded.
    pub fn frame(
        &self,
        &Range { start, end }: &Range<usize>,
        exclusion: FrameExclusion,
        place: usize,
    ) -> [Range<usize>; 3] {
        let within =
            |range: Range<usize>| range.start.clamp(start, end)..range.end.clamp(start, end);
        let (itself, nothing) = (within(place..place + 1), end..end);
        let (excluded, spared) = match exclusion {
            FrameExclusion::NoOthers => (nothing.clone(), nothing),
            FrameExclusion::CurrentRow => (itself, nothing),
            FrameExclusion::Group => (within(self.peers(place)), nothing),
            FrameExclusion::Ties => (within(self.peers(place)), itself),
        };
        [start..excluded.start, spared, excluded.end..end]
    }

    fn edge(&self, frame: &Frame, side: Side, place: usize) -> Result<usize, SqlError> {
        let (edge, unbounded) = match side {
            Side::Start => (&frame.start, 0),
            Side::End => (&frame.end, self.len()),
        };
        let (offset, sign) = match edge {
            FrameEdge::Unbounded => return Ok(unbounded),
            FrameEdge::CurrentRow => return Ok(self.counted(frame.unit, side, place, 0)),
            FrameEdge::Preceding(offset) => (offset, -1),
            FrameEdge::Following(offset) => (offset, 1),
        };
        let row = self.row(place);
        let amount = amount(offset, frame.unit, side, row, &self.parameters)?;
        Ok(match (&offset.key_at_edge, amount) {
            (None, Value::Integer(count)) => self.counted(frame.unit, side, place, sign * count),
            (None, _) => return Err(SqlError::internal("a frame is counted in whole numbers")),
            (Some(key), _) => match key.evaluate(row, &self.parameters)? {
                Value::Null => self.counted(frame.unit, side, place, 0),
                // An infinite offset has met the opposite infinity. Every number is within that.
                key if is_nan(&key) && !is_nan(&row[self.window.order[0].column]) => {
                    let is_low = (side == Side::Start)
                        == (self.window.order[0].direction == Direction::Ascending);
                    let limit = if is_low {
                        -f64::INFINITY
                    } else {
                        f64::INFINITY
                    };
                    self.measured(side, &limit.into())
                }
                key => self.measured(side, &key),
            },
        })
    }

    /// The edge that lies so many rows, or groups of peers, after the row at `place`.
    fn counted(&self, unit: FrameUnit, side: Side, place: usize, distance: i64) -> usize {
        let distance = distance.saturating_add(i64::from(side == Side::End));
        let moved = |from: usize| from.saturating_add_signed(distance as isize);
        match unit {
            FrameUnit::Rows => moved(place).min(self.len()),
            FrameUnit::Range | FrameUnit::Groups => self.start_of(moved(self.group(place))),
        }
    }

    /// The edge that lies at this value of the one sort key.
    fn measured(&self, side: Side, key: &Value) -> usize {
        let by = self.window.order[0];
        let alone = [SortKey { column: 0, ..by }];
        self.forgotten_rows
            + self.rows.partition_point(|row| {
                match compare_rows(&alone, &row[by.column..], std::slice::from_ref(key)) {
                    Ordering::Less => true,
                    Ordering::Equal => side == Side::End,
                    Ordering::Greater => false,
                }
            })
    }
}

fn is_nan(value: &Value) -> bool {
    matches!(value, Value::Double(float) if float.0.is_nan())
}

fn amount(
    offset: &FrameOffset,
    unit: FrameUnit,
    side: Side,
    row: &Row,
    parameters: &[Value],
) -> Result<Value, SqlError> {
    let amount = offset.amount.evaluate(row, parameters)?;
    let side = match side {
        Side::Start => "starting",
        Side::End => "ending",
    };
    let is_negative = match &amount {
        Value::Null => {
            let message = format!("frame {side} offset must not be null");
            return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
        }
        Value::Integer(integer) => *integer < 0,
        Value::Numeric(numeric) => *numeric < 0.into() || numeric.is_nan(),
        Value::Real(float) | Value::Double(float) => float.0 < 0.0 || float.0.is_nan(),
        Value::Interval(interval) => interval.span() < 0,
        _ => false,
    };
    let message = match unit {
        _ if !is_negative => return Ok(amount),
        FrameUnit::Range => "invalid preceding or following size in window function".to_owned(),
        FrameUnit::Rows | FrameUnit::Groups => format!("frame {side} offset must not be negative"),
    };
    let state = SqlState::INVALID_PRECEDING_OR_FOLLOWING_SIZE;
    Err(SqlError::new(state, message))
}

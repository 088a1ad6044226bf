//! Which rows of its partition a window function sees.

use std::cmp::Ordering;
use std::ops::Range;

use binder::algebra::{Frame, FrameEdge, FrameExclusion, FrameOffset, FrameUnit};
use types::{Direction, SortKey, SqlError, SqlState, Value, compare_rows};

use crate::execute::Row;

/// Rows in order, and which of them are peers.
pub struct Partition<'a> {
    pub rows: &'a [Row],
    pub parameters: &'a [Value],
    order: &'a [SortKey],
    /// Where each group of peers starts, and then where the last one ends.
    starts: Vec<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Start,
    End,
}

impl<'a> Partition<'a> {
    pub fn new(rows: &'a [Row], order: &'a [SortKey], parameters: &'a [Value]) -> Self {
        let is_start = |&place: &usize| {
            place == 0 || compare_rows(order, &rows[place - 1], &rows[place]).is_ne()
        };
        let starts = (0..rows.len()).filter(is_start).chain([rows.len()]);
        Self {
            rows,
            parameters,
            order,
            starts: starts.collect(),
        }
    }

    /// The number of this row's group of peers, from 0.
    pub fn group(&self, place: usize) -> usize {
        self.starts.partition_point(|&start| start <= place) - 1
    }

    pub fn peers(&self, place: usize) -> Range<usize> {
        let group = self.group(place);
        self.starts[group]..self.starts[group + 1]
    }

    /// The frame of the row at `place`, in up to three pieces since some rows may be excluded.
    pub fn frame(&self, frame: &Frame, place: usize) -> Result<[Range<usize>; 3], SqlError> {
        let start = self.edge(frame, Side::Start, place)?;
        let end = self.edge(frame, Side::End, place)?.max(start);
        let within =
            |range: Range<usize>| range.start.clamp(start, end)..range.end.clamp(start, end);
        let (itself, nothing) = (within(place..place + 1), end..end);
        let (excluded, spared) = match frame.exclusion {
            FrameExclusion::NoOthers => (nothing.clone(), nothing),
            FrameExclusion::CurrentRow => (itself, nothing),
            FrameExclusion::Group => (within(self.peers(place)), nothing),
            FrameExclusion::Ties => (within(self.peers(place)), itself),
        };
        Ok([start..excluded.start, spared, excluded.end..end])
    }

    fn edge(&self, frame: &Frame, side: Side, place: usize) -> Result<usize, SqlError> {
        let (edge, unbounded) = match side {
            Side::Start => (&frame.start, 0),
            Side::End => (&frame.end, self.rows.len()),
        };
        let (offset, sign) = match edge {
            FrameEdge::Unbounded => return Ok(unbounded),
            FrameEdge::CurrentRow => return Ok(self.counted(frame.unit, side, place, 0)),
            FrameEdge::Preceding(offset) => (offset, -1),
            FrameEdge::Following(offset) => (offset, 1),
        };
        let row = &self.rows[place];
        let amount = amount(offset, frame.unit, side, row, self.parameters)?;
        Ok(match (&offset.key_at_edge, amount) {
            (None, Value::Integer(count)) => self.counted(frame.unit, side, place, sign * count),
            (None, _) => return Err(SqlError::internal("a frame is counted in whole numbers")),
            (Some(key), _) => match key.evaluate(row, self.parameters)? {
                Value::Null => self.counted(frame.unit, side, place, 0),
                // An infinite offset has met the opposite infinity. Every number is within that.
                key if is_nan(&key) && !is_nan(&row[self.order[0].column]) => {
                    let is_low =
                        (side == Side::Start) == (self.order[0].direction == Direction::Ascending);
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
        let moved = |from: usize, most| from.saturating_add_signed(distance as isize).min(most);
        match unit {
            FrameUnit::Rows => moved(place, self.rows.len()),
            FrameUnit::Range | FrameUnit::Groups => {
                self.starts[moved(self.group(place), self.starts.len() - 1)]
            }
        }
    }

    /// The edge that lies at this value of the one sort key.
    fn measured(&self, side: Side, key: &Value) -> usize {
        let by = self.order[0];
        let alone = [SortKey { column: 0, ..by }];
        self.rows.partition_point(|row| {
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

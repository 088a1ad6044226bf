//! The arithmetic of a sequence: which numbers come next, given where it stands.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{SqlError, Value, row};

/// Far more numbers than the last copy of a shard is likely to have missed.
const MAX_LEAP: u64 = 1 << 24;
/// A leap takes at most one in this many of the numbers that are left, so that it exhausts no sequence.
const LEAP_DIVISOR: u64 = 8;

/// The numbers that a sequence gives, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progression {
    /// Where it stands until it is first used.
    pub origin: Position,
    /// Never zero.
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    /// Whether it starts again from one limit when it has passed the other.
    pub cycles: bool,
}

/// Where a sequence stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Position {
    /// This number comes next.
    Before(i64),
    /// This number has been given.
    After(i64),
}

/// What the one row of a sequence's counter holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CounterRow {
    pub position: Position,
    /// How many leaps the position includes.
    pub leaps: u32,
    /// The lowest and highest number that the counter had given when the row was made. Any that it gave
    /// later lie between those and the position. Rows before cluster version 7 have none.
    pub given: Option<[i64; 2]>,
}

/// Numbers that were drawn together, and have not been used yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    next: i64,
    increment: i64,
    left: u64,
}

impl Progression {
    /// Moves `position` over the next `wanted` numbers, or as many as come before a limit.
    /// `None` if there are none left.
    pub fn draw(&self, position: &mut Position, wanted: u64) -> Option<Run> {
        let (min, max, increment) = (self.min, self.max, self.increment);
        let (start, limit) = if increment > 0 {
            (min, max)
        } else {
            (max, min)
        };
        let steps_from = |number: i64| {
            let distance = i128::from(limit) - i128::from(number);
            distance.checked_div(increment.into()).unwrap_or(0)
        };
        let next = match *position {
            Position::Before(next) => next,
            Position::After(last) if steps_from(last) > 0 => last + increment,
            Position::After(_) if self.cycles => start,
            Position::After(_) => return None,
        };
        let steps = steps_from(next).clamp(0, wanted.saturating_sub(1).into());
        let last = i128::from(next) + steps * i128::from(increment);
        *position = Position::After(last.try_into().ok()?);
        Some(Run {
            next,
            increment,
            left: u64::try_from(steps).ok()? + 1,
        })
    }

    /// The position `wanted` numbers past `position`, or at the limit if that comes first, and how
    /// many numbers lie between. It never cycles.
    pub fn look_ahead(mut self, mut position: Position, wanted: u64) -> (Position, u64) {
        self.cycles = false;
        let run = self.draw(&mut position, wanted);
        (position, run.map_or(0, Run::count_left))
    }

    /// Whichever of two positions is further on.
    pub fn further(self, one: Position, other: Position) -> Position {
        one.further(other, self.increment)
    }

    /// The position from which nothing is given again that another definition had `reached`.
    pub fn catch_up(self, position: Position, reached: Position) -> Position {
        let further = self.further(position, reached);
        let (Position::Before(number) | Position::After(number)) = further;
        if further == position || (self.min..=self.max).contains(&number) {
            return further;
        }
        match further {
            Position::After(_) if !self.cycles => {
                Position::After(number.min(self.max).max(self.min))
            }
            _ => position,
        }
    }

    /// The position from which none of the numbers between the two that were `given` comes again.
    pub fn pass(self, position: Position, given: Option<[i64; 2]>) -> Position {
        let ends = given.into_iter().flatten().map(Position::After);
        ends.fold(position, |position, end| self.catch_up(position, end))
    }

    /// The position past the numbers that may have been given from `position`, unknown to this copy.
    pub fn leap(self, position: Position) -> Position {
        let (_, left) = self.look_ahead(position, MAX_LEAP * LEAP_DIVISOR);
        match left / LEAP_DIVISOR {
            0 => position,
            skipped => self.look_ahead(position, skipped).0,
        }
    }
}

impl Run {
    pub fn count_left(self) -> u64 {
        self.left
    }

    /// Takes out its first `count` numbers, or as many as it has.
    pub fn split_off(&mut self, count: u64) -> Self {
        let first = Self {
            left: count.min(self.left),
            ..*self
        };
        let span = self.increment.wrapping_mul(first.left.cast_signed());
        (self.next, self.left) = (self.next.wrapping_add(span), self.left - first.left);
        first
    }

    /// The one that follows its first `count` numbers, if it has so many.
    pub fn number_after(mut self, count: u64) -> Option<i64> {
        self.split_off(count);
        self.next()
    }

    /// Whether these are the very next numbers after `earlier`.
    pub fn follows(self, earlier: Self) -> bool {
        earlier.end() == Position::After(self.next.wrapping_sub(self.increment))
    }

    /// The lowest and highest of these numbers and those that were `given` before.
    pub fn widen(self, given: Option<[i64; 2]>) -> Option<[i64; 2]> {
        self.end().widen(Position::After(self.next).widen(given))
    }

    /// Where a sequence stands that has just given these numbers, of which there must be some.
    pub fn end(self) -> Position {
        let span = self.increment.wrapping_mul((self.left - 1).cast_signed());
        Position::After(self.next.wrapping_add(span))
    }
}

impl Position {
    /// Whichever is further on, for a sequence with this `increment`.
    #[must_use]
    pub fn further(self, other: Self, increment: i64) -> Self {
        let sign = i128::from(increment.signum());
        std::cmp::max_by_key(self, other, |position| match *position {
            Self::Before(next) => (sign * i128::from(next), false),
            Self::After(last) => (sign * i128::from(last), true),
        })
    }

    /// PostgreSQL's `last_value` and `is_called`.
    pub fn values(self) -> [Value; 2] {
        match self {
            Self::Before(next) => [next.into(), false.into()],
            Self::After(last) => [last.into(), true.into()],
        }
    }

    /// The lowest and highest number of a counter that stands here, and had `given` those before.
    pub fn widen(self, given: Option<[i64; 2]>) -> Option<[i64; 2]> {
        let Self::After(last) = self else {
            return given;
        };
        let [lowest, highest] = given.unwrap_or([last; 2]);
        Some([lowest.min(last), highest.max(last)])
    }
}

impl CounterRow {
    pub fn at(position: Position) -> Self {
        Self {
            position,
            leaps: 0,
            given: None,
        }
    }

    /// The lowest and highest number that its counter may have given, up to its next row.
    pub fn reach(self) -> Option<[i64; 2]> {
        self.position.widen(self.given)
    }

    /// The lowest and highest of the numbers in its reach, and those that were `given`.
    pub fn widen(self, given: Option<[i64; 2]>) -> Option<[i64; 2]> {
        let ends = self.reach().into_iter().flatten().map(Position::After);
        ends.fold(given, |given, end| end.widen(given))
    }

    pub fn encode(self) -> Bytes {
        let leaps = (self.leaps > 0 || self.given.is_some()).then_some(i64::from(self.leaps));
        let numbers = leaps.into_iter().chain(self.given.into_iter().flatten());
        let values = self.position.values().into_iter();
        row::encode(&Vec::from_iter(values.chain(numbers.map(Value::from))))
    }

    pub fn decode(stored: &[u8]) -> Result<Self, SqlError> {
        use Value::{Boolean, Integer};
        let malformed = || SqlError::internal("a sequence's row is malformed");
        let values = row::decode(stored)?;
        let position = match values[..] {
            [Integer(next), Boolean(false), ..] => Position::Before(next),
            [Integer(last), Boolean(true), ..] => Position::After(last),
            _ => return Err(malformed()),
        };
        let (leaps, given) = match values[2..] {
            [] => (0, None),
            [Integer(leaps)] => (leaps, None),
            [Integer(leaps), Integer(lowest), Integer(highest)] => (leaps, Some([lowest, highest])),
            _ => return Err(malformed()),
        };
        Ok(Self {
            position,
            leaps: leaps.try_into().map_err(|_| malformed())?,
            given,
        })
    }
}

impl Iterator for Run {
    type Item = i64;

    fn next(&mut self) -> Option<i64> {
        self.left = self.left.checked_sub(1)?;
        let number = self.next;
        // Only the number after its last can be out of range.
        self.next = number.wrapping_add(self.increment);
        Some(number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draws(progression: Progression, wanted: u64) -> Vec<Vec<i64>> {
        let mut position = progression.origin;
        let runs = std::iter::from_fn(|| progression.draw(&mut position, wanted));
        runs.take(4).map(Iterator::collect).collect()
    }

    const BY_THREES: Progression = Progression {
        origin: Position::Before(2),
        increment: 3,
        min: 0,
        max: 10,
        cycles: false,
    };

    #[test]
    fn a_run_stops_at_the_limit_and_then_there_are_no_more() {
        assert_eq!(draws(BY_THREES, 2), [vec![2, 5], vec![8]]);
    }

    #[test]
    fn a_cycle_starts_again_from_the_other_limit() {
        let down = Progression {
            increment: -3,
            cycles: true,
            ..BY_THREES
        };
        let expected = [vec![2], vec![10, 7, 4], vec![1], vec![10, 7, 4]];
        assert_eq!(draws(down, 3), expected);
    }

    #[test]
    fn a_leap_leaves_most_of_a_short_sequence() {
        let up_to = |max| Progression {
            increment: 1,
            max,
            ..BY_THREES
        };
        let leapt = [5, 8000, i64::MAX].map(|max| up_to(max).leap(Position::After(0)));
        assert_eq!(leapt, [0, 1000, 1 << 24].map(Position::After));
    }

    #[test]
    fn nothing_overflows_at_the_ends_of_a_bigint() {
        let widest = Progression {
            origin: Position::Before(i64::MIN),
            increment: i64::MAX,
            min: i64::MIN,
            max: i64::MAX,
            cycles: false,
        };
        assert_eq!(draws(widest, u64::MAX), [[i64::MIN, -1, i64::MAX - 1]]);
    }
}

//! An aggregate over a frame that moves forward, at a constant cost for each row.
//!
//! The frame is cut in two. For each row of the older part, the aggregate from there to the cut is
//! kept. The newer part has one running aggregate. When the older part is used up, the cut moves to
//! the frame's end. So nothing is ever subtracted, and `min` slides as `sum` does.

use std::ops::Range;

use resources::Share;
use types::{Accumulator, Aggregate, SqlError, Value};

use super::frame::Partition;
use crate::execute::Context;

/// What an aggregate is fed from.
#[derive(Clone, Copy)]
pub struct Input<'a, 'c> {
    pub cx: &'a Context<'c>,
    pub aggregate: &'a Aggregate,
    pub partition: &'a Partition,
}

impl Input<'_, '_> {
    fn feed(self, accumulator: &mut Accumulator, places: Range<usize>) -> Result<(), SqlError> {
        let (partition, mut share) = (self.partition, Share::default());
        for place in places {
            accumulator.feed(self.aggregate, partition.row(place), &partition.parameters)?;
            self.cx.hold(&mut share, accumulator.size_bytes())?;
            self.cx.breathe(1);
        }
        Ok(())
    }
}

/// One call's progress through a partition.
#[derive(Default)]
pub struct Sliding {
    /// One for each piece of a frame that excludes some rows.
    pieces: [Piece; 3],
    last: Option<([Range<usize>; 3], Value)>,
}

impl Sliding {
    pub fn value(
        &mut self,
        input: Input<'_, '_>,
        frame: [Range<usize>; 3],
    ) -> Result<Value, SqlError> {
        if let Some((_, value)) = self.last.as_ref().filter(|it| it.0 == frame) {
            return Ok(value.clone());
        }
        let [first, others @ ..] = &mut self.pieces;
        first.slide(input, frame[0].clone())?;
        let value = if first.older.is_empty() && frame[1..].iter().all(Range::is_empty) {
            first.newer(input).finish(input.aggregate)?
        } else {
            let mut total = Accumulator::new(input.aggregate);
            first.add_to(input, &mut total)?;
            for (piece, places) in others.iter_mut().zip(&frame[1..]) {
                piece.slide(input, places.clone())?;
                piece.add_to(input, &mut total)?;
            }
            total.finish(input.aggregate)?
        };
        self.last = Some((frame, value.clone()));
        Ok(value)
    }
}

#[derive(Default)]
struct Piece {
    over: Range<usize>,
    /// The last is that of the frame's first row.
    older: Vec<Accumulator>,
    newer: Option<Accumulator>,
    share: Share,
}

impl Piece {
    fn newer(&mut self, input: Input<'_, '_>) -> &mut Accumulator {
        (self.newer).get_or_insert_with(|| Accumulator::new(input.aggregate))
    }

    fn slide(&mut self, input: Input<'_, '_>, to: Range<usize>) -> Result<(), SqlError> {
        let cut = self.over.start + self.older.len();
        if (self.over.start..=cut).contains(&to.start) && self.over.end <= to.end {
            self.older.truncate(cut - to.start);
        } else {
            self.cut_at_end(input, to.clone())?;
        }
        let added = self.over.end..to.end;
        self.over = to;
        input.feed(self.newer(input), added)
    }

    /// Floats must be added in their order, so a frame of those is left with no older part.
    fn cut_at_end(&mut self, input: Input<'_, '_>, to: Range<usize>) -> Result<(), SqlError> {
        (self.newer, self.over) = (None, to.clone());
        self.older.clear();
        let mut bytes = 0;
        for place in to.clone().rev() {
            let mut rest = Accumulator::new(input.aggregate);
            input.feed(&mut rest, place..place + 1)?;
            if !rest.merges_exactly() {
                self.older.clear();
                self.over.end = to.start;
                break;
            }
            (self.older.last()).map_or(Ok(()), |later| rest.merge(later.clone()))?;
            bytes += rest.size_bytes();
            input.cx.hold(&mut self.share, bytes)?;
            self.older.push(rest);
        }
        Ok(())
    }

    fn add_to(&self, input: Input<'_, '_>, total: &mut Accumulator) -> Result<(), SqlError> {
        let mut parts = self.older.last().into_iter().chain(&self.newer);
        match self.newer.as_ref().is_none_or(Accumulator::merges_exactly) {
            true => parts.try_for_each(|part| total.merge(part.clone())),
            false => input.feed(total, self.over.clone()),
        }
    }
}

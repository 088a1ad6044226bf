//! An aggregate over a moving frame, whose arguments or filter are volatile.
//!
//! As in PostgreSQL, a frame that only grows evaluates them once for each row that enters it. Any other
//! frame starts again, and evaluates them for all of its rows. A row that is in no frame is never evaluated.

use std::ops::Range;
use std::slice;

use resources::Share;
use types::{Accumulator, Value};

use super::sliding::Input;
use crate::Failure;

/// One call's progress through a partition.
#[derive(Default)]
pub struct Restarting {
    /// The aggregate of the latest frame, and that frame's rows.
    latest: Option<(Accumulator, Range<usize>)>,
    share: Share,
}

impl Restarting {
    /// `excludes` is true if the frame has an `EXCLUDE` clause. Otherwise its first piece is all of it.
    pub async fn value(
        &mut self,
        Input {
            cx,
            aggregate,
            partition,
        }: Input<'_, '_>,
        mut frame: [Range<usize>; 3],
        excludes: bool,
    ) -> Result<Value, Failure> {
        let over = frame[0].clone();
        let mut accumulator = match self.latest.take() {
            Some((accumulator, earlier)) if !excludes && earlier.start == over.start => {
                frame[0].start = earlier.end;
                accumulator
            }
            _ => Accumulator::new(aggregate),
        };
        for place in frame.into_iter().flatten() {
            let (row, parameters) = (slice::from_ref(partition.row(place)), &partition.parameters);
            if let Some(filter) = &aggregate.filter
                && !cx.test(filter, row, parameters).await?[0]
            {
                continue;
            }
            accumulator.add(&cx.evaluate(&aggregate.arguments, row, parameters).await?[0])?;
            cx.hold(&mut self.share, accumulator.size_bytes())?;
        }
        let value = accumulator.finish(aggregate)?;
        self.latest = Some((accumulator, over));
        Ok(value)
    }
}

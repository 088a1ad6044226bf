//! Sorts rows that already have the start of their order, and so holds only those that tie in it.

use std::rc::Rc;

use async_trait::async_trait;
use planner::Sort;
use types::{Output, compare_rows};

use super::{Pulled, Source, Stream};
use crate::execute::memory::MemoryReservation;
use crate::execute::{Context, Parameters, Row};

pub struct Untying {
    sort: Rc<Sort>,
    input: Stream,
    /// The latest rows, with which the next may tie.
    tied: Vec<Row>,
    reservation: MemoryReservation,
}

impl Untying {
    pub fn new(sort: &Rc<Sort>, parameters: &Parameters) -> Self {
        Self {
            sort: sort.clone(),
            input: Stream::open(&sort.input, parameters),
            tied: Vec::new(),
            reservation: MemoryReservation::default(),
        }
    }
}

#[async_trait(?Send)]
impl Source for Untying {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let Output::Rows { order, .. } = &self.sort.selection.output else {
            unreachable!("a sort gives rows");
        };
        let leading = &order[..self.sort.presorted];
        let settled = match self.input.take(cx, wanted + 1).await? {
            None if self.tied.is_empty() => return Ok(None),
            None => self.tied.len(),
            Some(rows) => {
                self.reservation.keep(cx, &rows)?;
                self.tied.extend(rows);
                let last = &self.tied[self.tied.len() - 1];
                self.tied
                    .partition_point(|it| compare_rows(leading, it, last).is_ne())
            }
        };
        let mut rows = Vec::from_iter(self.tied.drain(..settled));
        if settled > 0 {
            self.reservation = MemoryReservation::default();
            self.reservation.keep(cx, &self.tied)?;
        }
        rows.sort_by(|left, right| compare_rows(order, left, right));
        Ok(Some(rows))
    }
}

//! Passes over the rows of a deep `OFFSET` by having the shards count them.
//!
//! The first few rows show how far apart the keys are. That tells where a little less than the offset should
//! end, and the shards count the rows up to there. Each count makes the next guess better. A bad guess
//! costs only time, and the rows that are left are read and dropped.
//!
//! ```text
//! |------------ counted ------------|- counted -|- read -|- the page -|
//! ```

use std::rc::Rc;

use base::KeySpan;
use planner::{Read, Span};
use types::{
    Aggregate, AggregateFunction, Direction, Duplicates, Expr, Limit, Output, Selection, Value,
};

use super::gathered::Gathering;
use super::read::Reading;
use super::{Source, gives_plain_columns};
use crate::Failure;
use crate::execute::{Context, Parameters};

/// Fewer rows than this are read sooner than counted.
const MIN_ROWS: usize = 1024;
const SAMPLE_ROWS: usize = 128;
const MAX_COUNTS: usize = 6;

pub struct Leap<'a> {
    pub read: &'a Read,
    pub parameters: &'a Parameters,
    /// What is left to read.
    pub span: &'a mut Span,
}

impl Leap<'_> {
    /// Whether it may pay to leap over so many of the first rows of `read`.
    pub fn suits(read: &Read, rows: usize) -> bool {
        rows >= 4 * MIN_ROWS
            && read.direction.is_some()
            && read.access.is_one_range()
            && gives_plain_columns(&read.selection)
    }

    /// Takes no more than `rows` from the front of the span, and returns how many.
    pub async fn over(&mut self, cx: &Context<'_>, rows: usize) -> Result<usize, Failure> {
        let Some((mut position, last)) = self.sample(cx).await? else {
            return Ok(0);
        };
        // The latest measure: keys that are `width` apart have `found` rows between them.
        let (mut width, mut found, mut left) = (last - position, SAMPLE_ROWS, rows);
        for _ in 0..MAX_COUNTS {
            if left < MIN_ROWS || self.span.keys.is_empty() {
                break;
            }
            let step = width.saturating_mul((left - left / 32) as i128) / found as i128;
            let guess = position.saturating_add(step);
            let Some(cut) = self.read.access.key_at(guess).filter(|_| step != 0) else {
                break;
            };
            let (mut passed, mut rest) = (self.span.keys.clone(), self.span.keys.clone());
            let cut = cut.max(rest.start.clone()).min(rest.end.clone());
            match self.read.direction {
                Some(Direction::Descending) => (passed.start, rest.end) = (cut.clone(), cut),
                _ => (passed.end, rest.start) = (cut.clone(), cut),
            }
            let count = match self.count(cx, passed, left).await {
                // The filter may have failed for a row that the query would never have reached.
                Err(failure) if failure.is_of_data() => break,
                count => count?,
            };
            (width, found) = (step, count.max(left / 8));
            if count <= left {
                (self.span.keys, position, left) = (rest, guess, left - count);
            } else {
                found += found / 4;
            }
        }
        Ok(rows - left)
    }

    /// The places on a line of the first and the last of a few rows.
    async fn sample(&self, cx: &Context<'_>) -> Result<Option<(i128, i128)>, Failure> {
        let Output::Rows { order, .. } = &self.read.selection.output else {
            return Ok(None);
        };
        let few = Limit::First(Expr::Constant(Value::Integer(SAMPLE_ROWS as i64)));
        let mut read = with_limit(self.read, Some(few));
        read.width = usize::MAX;
        let (mut reading, mut rows) = (self.reading(read, self.span.keys.clone()), Vec::new());
        while rows.len() < SAMPLE_ROWS {
            match reading.pull(cx, SAMPLE_ROWS).await? {
                Some(more) => rows.extend(more),
                None => return Ok(None),
            }
        }
        let place = |row: usize| planner::Access::place_of(&rows[row][order.first()?.column]);
        Ok(place(0).zip(place(SAMPLE_ROWS - 1)))
    }

    /// How many rows `keys` has. It stops counting once they are more than `most`.
    async fn count(&self, cx: &Context<'_>, keys: KeySpan, most: usize) -> Result<usize, Failure> {
        if keys.is_empty() {
            return Ok(0);
        }
        let count = Aggregate {
            function: AggregateFunction::Count,
            arguments: Vec::new(),
            order: Vec::new(),
            duplicates: Duplicates::Keep,
            filter: None,
        };
        let output = Output::Groups {
            keys: Vec::new(),
            aggregates: vec![count],
        };
        let mut read = with_output(self.read, output);
        read.direction = None;
        let (selection, mut total) = (read.selection.clone(), 0);
        let mut reading = self.reading(read, keys);
        while total <= most
            && let Some(page) = reading.page(cx, cx.batch_rows()).await?
        {
            let mut gathering = Gathering::new(&selection, self.parameters);
            gathering.absorb(cx, page).await?;
            let rows = gathering.finish(cx).await?.next(1).await?;
            if let Some(Value::Integer(count)) = rows.iter().flatten().flatten().next() {
                total += usize::try_from(*count).expect("a count is not negative");
            }
        }
        Ok(total)
    }

    fn reading(&self, read: Read, keys: KeySpan) -> Reading {
        let slot = self.span.slot;
        Reading::of_span(&Rc::new(read), self.parameters, Span { keys, slot })
    }
}

pub fn with_limit(read: &Read, wanted: Option<Limit>) -> Read {
    let mut output = read.selection.output.clone();
    if let Output::Rows { limit, .. } = &mut output {
        *limit = wanted;
    }
    with_output(read, output)
}

fn with_output(read: &Read, output: Output) -> Read {
    let selection = Selection {
        output,
        ..(*read.selection).clone()
    };
    Read {
        selection: selection.into(),
        ..read.clone()
    }
}

//! Narrows the right rows that a join tries for each left row to those within its [`Band`].
//!
//! Each bucket is sorted by where its rows start, and each row is given the furthest end of any row so far.
//! Both rise, so two binary searches pass over the rows that start too late and those that end too soon.
//! The join's condition still decides among the rest.

use std::ops::Range;

use planner::Band;
use types::{Expr, Value};

use super::matching::Hashed;
use crate::execute::{Context, Parameters, Row};
use crate::{Cause, Failure};

/// For each bucket, and for each of its rows in order: its start, and the furthest end so far.
pub struct BandIndex(Vec<Vec<[Value; 2]>>);

impl BandIndex {
    /// Sorts the buckets of `right`. `None`, with nothing changed, if some row has no start or end that can be worked out.
    pub async fn of(
        cx: &Context<'_>,
        band: &Band,
        right: &mut Hashed,
        parameters: &Parameters,
    ) -> Result<Option<Self>, Failure> {
        let Some(spans) = spans_of(cx, &band.right, &right.rows, parameters).await? else {
            return Ok(None);
        };
        spans.iter().for_each(|it| right.reservation.add(it));
        right.reservation.check(cx)?;
        let sort = |bucket: &mut Vec<usize>| {
            bucket.retain(|&row| !spans[row].iter().any(Value::is_null));
            bucket.sort_by(|&one, &other| {
                cx.breathe(1);
                spans[one][0].cmp(&spans[other][0])
            });
            let mut furthest = None;
            let bounds = bucket.iter().map(|&row| {
                let end = &spans[row][1];
                let end = *furthest.insert(furthest.map_or(end, |it: &Value| it.max(end)));
                [spans[row][0].clone(), end.clone()]
            });
            bounds.collect()
        };
        Ok(Some(Self(right.buckets.iter_mut().map(sort).collect())))
    }

    /// The places in a bucket of all rows that may overlap a left row's `span`.
    pub fn within(&self, bucket: usize, span: &[Value]) -> Range<usize> {
        if span.iter().any(Value::is_null) {
            return 0..0;
        }
        let bounds = &self.0[bucket];
        let end = bounds.partition_point(|[start, _]| *start <= span[1]);
        bounds[..end].partition_point(|[_, furthest]| *furthest < span[0])..end
    }
}

/// The start and the end of each row. `None` if one fails, since the condition might never have come to that.
pub async fn spans_of(
    cx: &Context<'_>,
    ends: &[Expr; 2],
    rows: &[Row],
    parameters: &Parameters,
) -> Result<Option<Vec<Row>>, Failure> {
    match cx.evaluate(ends, rows, parameters).await {
        Err(failure) if failure.cause == Cause::Refused => Ok(None),
        spans => spans.map(Some),
    }
}

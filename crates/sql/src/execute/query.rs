//! Running a query: streaming its rows where it can, and gathering them where it must.

use std::sync::Arc;
use std::vec;

use base::Key;
use txn::{Pages, Scan, Transaction};
use value::{Expr, Merger, Output, Selected, Selection, Selector, SqlError, SqlState, Value, row};

use super::Executor;
use crate::plan::{Query, Reach, Source};
use crate::{Failure, RowSink};

type Row = Vec<Value>;

/// The rows of a query that is under way. Dropping it stops the reading.
pub struct Cursor<'a> {
    feed: Feed<'a>,
    to_skip: usize,
    wanted: usize,
    width: usize,
}

/// Where the results of a selection come from, a page at a time.
enum Feed<'a> {
    Ready(vec::IntoIter<Selected>),
    Shards {
        txn: &'a Transaction,
        current: Option<Pages>,
        later: vec::IntoIter<Scan>,
    },
}

impl Executor {
    /// Sends the query's rows to `sink`, and counts them.
    pub(super) async fn send(
        &self,
        query: &Query,
        parameters: &Arc<[Value]>,
        txn: &Transaction,
        sink: &mut impl RowSink,
    ) -> Result<u64, Failure> {
        let mut cursor = self.open(query, parameters, txn).await?;
        let mut sent = 0;
        while let Some(rows) = cursor.next().await? {
            sent += rows.len() as u64;
            sink.rows(rows).await?;
        }
        Ok(sent)
    }

    pub(super) async fn open<'a>(
        &self,
        query: &Query,
        parameters: &Arc<[Value]>,
        txn: &'a Transaction,
    ) -> Result<Cursor<'a>, Failure> {
        let negative_offset = SqlState::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE;
        let to_skip = row_count("OFFSET", query.offset.as_ref(), parameters, negative_offset)?;
        let negative_limit = SqlState::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE;
        let wanted = row_count("LIMIT", query.limit.as_ref(), parameters, negative_limit)?;
        let mut feed = Feed::Ready(vec::IntoIter::default());
        if wanted != Some(0) {
            feed = self.feed(query, parameters, txn).await?;
            let streams =
                matches!(&query.selection.output, Output::Rows { order, .. } if order.is_empty());
            if !streams {
                feed = self.merge(feed, &query.selection, parameters).await?;
            }
        }
        Ok(Cursor {
            feed,
            to_skip: to_skip.unwrap_or(0),
            wanted: wanted.unwrap_or(usize::MAX),
            width: query.width,
        })
    }

    async fn feed<'a>(
        &self,
        query: &Query,
        parameters: &Arc<[Value]>,
        txn: &'a Transaction,
    ) -> Result<Feed<'a>, Failure> {
        let mut selector = Selector::new(&query.selection, parameters);
        match &query.source {
            Source::Unit => self.select_from(&[Row::new()], &mut selector)?,
            Source::View(view) => {
                self.select_from(&view.rows(&self.placement.status().await?), &mut selector)?
            }
            Source::Query(input) => {
                let mut input = Box::pin(self.open(input, parameters, txn)).await?;
                while !selector.is_satisfied()
                    && let Some(rows) = input.next().await?
                {
                    self.select_from(&rows, &mut selector)?;
                }
            }
            Source::Table(access) => match access.reach(parameters)? {
                Reach::Keys(keys) => self.select_by_key(&keys, txn, &mut selector).await?,
                Reach::Spans(spans) => {
                    let scans = spans.into_iter().map(|(span, slot)| Scan {
                        span,
                        slot,
                        selection: query.selection.clone(),
                        parameters: parameters.clone(),
                    });
                    let later = Vec::from_iter(scans).into_iter();
                    return Ok(Feed::Shards {
                        txn,
                        current: None,
                        later,
                    });
                }
            },
        }
        Ok(Feed::Ready(vec![selector.finish()].into_iter()))
    }

    fn select_from(&self, rows: &[Row], selector: &mut Selector<'_>) -> Result<(), SqlError> {
        rows.iter()
            .try_for_each(|values| selector.feed(&row::encode(values)))?;
        self.check_memory(selector.size_bytes())
    }

    async fn select_by_key(
        &self,
        keys: &[Key],
        txn: &Transaction,
        selector: &mut Selector<'_>,
    ) -> Result<(), Failure> {
        for keys in keys.chunks(self.settings.max_batch_rows) {
            let rows = txn.get(keys).await?;
            rows.iter()
                .flatten()
                .try_for_each(|row| selector.feed(row))?;
            self.check_memory(selector.size_bytes())?;
        }
        Ok(())
    }

    /// Reads all of a feed, to sort its rows or to combine its groups.
    async fn merge<'a>(
        &self,
        mut feed: Feed<'a>,
        selection: &Selection,
        parameters: &[Value],
    ) -> Result<Feed<'a>, Failure> {
        let mut merger = Merger::new(selection, parameters);
        while let Some(page) = feed.next().await? {
            merger.absorb(page)?;
            self.check_memory(merger.size_bytes())?;
        }
        let mut rows = merger.finish()?.into_iter();
        let mut pages = Vec::new();
        while rows.len() > 0 {
            pages.push(Selected::Rows(
                rows.by_ref().take(self.settings.max_batch_rows).collect(),
            ));
        }
        Ok(Feed::Ready(pages.into_iter()))
    }
}

impl Feed<'_> {
    async fn next(&mut self) -> Result<Option<Selected>, Failure> {
        match self {
            Self::Ready(pages) => Ok(pages.next()),
            Self::Shards {
                txn,
                current,
                later,
            } => loop {
                if let Some(pages) = current
                    && let Some(page) = pages.next().await?
                {
                    return Ok(Some(page));
                }
                let Some(scan) = later.next() else {
                    return Ok(None);
                };
                *current = Some(txn.scan(scan));
            },
        }
    }
}

impl Cursor<'_> {
    /// At least one more row, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Vec<Row>>, Failure> {
        while self.wanted > 0
            && let Some(page) = self.feed.next().await?
        {
            let Selected::Rows(mut rows) = page else {
                return Err(SqlError::internal("a shard sent groups in place of rows").into());
            };
            let skipped = self.to_skip.min(rows.len());
            rows.drain(..skipped);
            self.to_skip -= skipped;
            rows.truncate(self.wanted);
            self.wanted -= rows.len();
            rows.iter_mut().for_each(|row| row.truncate(self.width));
            if !rows.is_empty() {
                return Ok(Some(rows));
            }
        }
        Ok(None)
    }
}

/// The value of LIMIT or OFFSET. A null is as good as no clause.
fn row_count(
    clause: &str,
    count: Option<&Expr>,
    parameters: &[Value],
    if_negative: SqlState,
) -> Result<Option<usize>, SqlError> {
    let Some(Value::Integer(count)) = count
        .map(|count| count.evaluate_alone(parameters))
        .transpose()?
    else {
        return Ok(None);
    };
    let count = usize::try_from(count)
        .map_err(|_| SqlError::new(if_negative, format!("{clause} must not be negative")));
    count.map(Some)
}

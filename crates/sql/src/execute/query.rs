//! Running a query: streaming its rows where it can, and gathering them where it must.

use std::sync::Arc;
use std::vec;

use base::{KeySpan, Slot};
use txn::{Order, OwnWrites, Pages, Scan, Transaction};
use value::{Expr, Merger, Output, Selected, Selection, Selector, SqlError, SqlState, Value, row};

use super::Executor;
use super::memory::Share;
use crate::{Failure, RowSink};
use plan::{Query, Reach, Source};

pub type Row = Vec<Value>;

/// More than this is sorted on another thread, so that other connections are not held up.
const MAX_INLINE_SORT_BYTES: usize = 1 << 20;

/// The rows of a query that is under way. Dropping it stops the reading.
pub struct Stream {
    feed: Feed,
    to_skip: usize,
    wanted: usize,
    width: usize,
}

/// Where the results of a selection come from, a page at a time.
enum Feed {
    Ready {
        pages: vec::IntoIter<Selected>,
        _memory: Share,
    },
    Shards {
        current: Option<Pages>,
        later: vec::IntoIter<Scan>,
        own_writes: OwnWrites,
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
        let mut stream = self.open(query, parameters, txn).await?;
        let mut sent = 0;
        while let Some(rows) = stream.next(txn).await? {
            sent += rows.len() as u64;
            sink.rows(rows).await?;
        }
        Ok(sent)
    }

    pub(super) async fn open(
        &self,
        query: &Query,
        parameters: &Arc<[Value]>,
        txn: &Transaction,
    ) -> Result<Stream, Failure> {
        let negative_offset = SqlState::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE;
        let to_skip = row_count("OFFSET", query.offset.as_ref(), parameters, negative_offset)?;
        let negative_limit = SqlState::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE;
        let wanted = row_count("LIMIT", query.limit.as_ref(), parameters, negative_limit)?;
        let mut feed = Feed::of(Vec::new(), Share::default());
        if wanted != Some(0) {
            feed = self.feed(query, parameters, txn).await?;
            if streaming_order(query).is_none() {
                feed = self.merge(feed, &query.selection, parameters, txn).await?;
            }
        }
        Ok(Stream {
            feed,
            to_skip: to_skip.unwrap_or(0),
            wanted: wanted.unwrap_or(usize::MAX),
            width: query.width,
        })
    }

    async fn feed(
        &self,
        query: &Query,
        parameters: &Arc<[Value]>,
        txn: &Transaction,
    ) -> Result<Feed, Failure> {
        let mut selector = Selector::new(&query.selection, parameters);
        let mut share = Share::default();
        let mut select_from = |rows: &[Row], selector: &mut Selector<'_>| {
            (rows.iter()).try_for_each(|values| selector.feed(&row::encode(values)))?;
            self.hold(&mut share, selector.size_bytes())
        };
        match &query.source {
            Source::Unit => select_from(&[Row::new()], &mut selector)?,
            Source::View(view) => {
                if let system::Source::Cluster(rows) = view.source() {
                    select_from(&rows(&self.placement.status().await?), &mut selector)?;
                }
            }
            Source::Query(input) => {
                let mut input = Box::pin(self.open(input, parameters, txn)).await?;
                while !selector.is_satisfied()
                    && let Some(rows) = input.next(txn).await?
                {
                    select_from(&rows, &mut selector)?;
                }
            }
            Source::Table(access) => match access.reach(parameters)? {
                Reach::Keys(keys) => {
                    for keys in keys.chunks(self.settings.max_batch_rows) {
                        let rows = txn.get(keys).await?;
                        (rows.iter().flatten()).try_for_each(|row| selector.feed(row))?;
                        self.hold(&mut share, selector.size_bytes())?;
                    }
                }
                Reach::Spans(spans) => {
                    let own_writes = txn.own_writes_to(access.table);
                    return Ok(Feed::scanning(spans, query, parameters, own_writes));
                }
            },
        }
        Ok(Feed::of(vec![selector.finish()], share))
    }

    /// Reads all of a feed, to sort its rows or to combine its groups.
    async fn merge(
        &self,
        mut feed: Feed,
        selection: &Arc<Selection>,
        parameters: &Arc<[Value]>,
        txn: &Transaction,
    ) -> Result<Feed, Failure> {
        let (mut merger, mut share) = (Merger::new(selection, parameters), Share::default());
        while let Some(page) = feed.next(txn).await? {
            merger.absorb(page)?;
            self.hold(&mut share, merger.size_bytes())?;
        }
        let page_rows = self.settings.max_batch_rows;
        if merger.size_bytes() <= MAX_INLINE_SORT_BYTES {
            return Ok(Feed::of(pages_of(merger, page_rows)?, share));
        }
        let (all, selection, parameters) =
            (merger.unfinished(), selection.clone(), parameters.clone());
        let pages = self.host.offload(move || {
            let mut merger = Merger::new(&selection, &parameters);
            merger.absorb(all)?;
            pages_of(merger, page_rows)
        });
        Ok(Feed::of(pages.await?, share))
    }
}

fn pages_of(merger: Merger<'_>, page_rows: usize) -> Result<Vec<Selected>, SqlError> {
    let (mut rows, mut pages) = (merger.finish()?.into_iter(), Vec::new());
    while rows.len() > 0 {
        pages.push(Selected::Rows(rows.by_ref().take(page_rows).collect()));
    }
    Ok(pages)
}

impl Feed {
    fn of(pages: Vec<Selected>, memory: Share) -> Self {
        Self::Ready {
            pages: pages.into_iter(),
            _memory: memory,
        }
    }

    fn scanning(
        mut spans: Vec<(KeySpan, Option<Slot>)>,
        query: &Query,
        parameters: &Arc<[Value]>,
        own_writes: OwnWrites,
    ) -> Self {
        spans.sort_by(|(left, _), (right, _)| left.start.cmp(&right.start));
        let scans = spans.into_iter().map(|(span, slot)| Scan {
            span,
            slot,
            direction: value::Direction::Ascending,
            selection: query.selection.clone(),
            parameters: parameters.clone(),
            order: streaming_order(query).unwrap_or(Order::Any),
            own_writes,
        });
        Self::Shards {
            current: None,
            later: Vec::from_iter(scans).into_iter(),
            own_writes,
        }
    }

    async fn next(&mut self, txn: &Transaction) -> Result<Option<Selected>, Failure> {
        match self {
            Self::Ready { pages, .. } => Ok(pages.next()),
            Self::Shards { current, later, .. } => loop {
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

impl Stream {
    /// What the rows that it has yet to read will show of its transaction's writes.
    pub fn own_writes(&self) -> OwnWrites {
        match self.feed {
            Feed::Ready { .. } => OwnWrites::Ignored,
            Feed::Shards { own_writes, .. } => own_writes,
        }
    }

    /// About how much it has read ahead from the shards.
    pub fn ahead_bytes(&self) -> usize {
        match &self.feed {
            Feed::Shards { current, .. } => current.as_ref().map_or(0, Pages::ahead_bytes),
            Feed::Ready { .. } => 0,
        }
    }

    /// At least one more row, or `None` at the end.
    pub async fn next(&mut self, txn: &Transaction) -> Result<Option<Vec<Row>>, Failure> {
        while self.wanted > 0
            && let Some(page) = self.feed.next(txn).await?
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

/// The order in which pages must come for the query's rows to be passed on as they are, if any will do.
fn streaming_order(query: &Query) -> Option<Order> {
    match &query.selection.output {
        Output::Rows { order, .. } if order.is_empty() => Some(Order::Any),
        Output::Rows { .. } => query.arrives_sorted.then_some(Order::Sorted),
        Output::Groups { .. } => None,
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

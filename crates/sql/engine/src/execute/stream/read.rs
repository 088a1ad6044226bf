//! Reads tables and indexes: by key, or by sending a selection to the shards.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::vec;

use async_trait::async_trait;
use base::{Key, KeySpan};
use bytes::Bytes;
use coordinator::{Order, Pages, Scan};
use planner::{Fetch, Operator, Reach, Read, Span};
use types::{Direction, Output, Selected, Selection, Selector, SqlError, Value, key};

use super::gathered::{Finished, Gathering};
use super::leap::{Leap, with_limit};
use super::lock::lock_rows;
use super::parts::Broadcast;
use super::{Pace, Pulled, Source, Stream, gives_plain_columns, rows_of};
use crate::Failure;
use crate::execute::gather::Use;
use crate::execute::{Context, Parameters, Row};

/// How many spans that each lie in one shard are read at once.
const MAX_SPANS_UNDER_WAY: usize = 32;
/// Pages are put together until they take this much.
const MAX_SHORT_BYTES: usize = 256 << 10;
/// For the ends of the spans that go as one scan.
const MAX_PIECES_BYTES: usize = 64 << 10;
/// The shards make a selection's joins unless its tables take more than this,
const MAX_BROADCAST_BYTES: usize = 12 << 20;
/// or one row could become more than this many, all of which would have to fit in its page.
const MAX_ROWS_FOR_ONE: usize = 1024;

pub struct Reading {
    read: Rc<Read>,
    parameters: Parameters,
    feed: Feed,
    pace: Pace,
    joining: Option<Box<Joining>>,
}

/// What a read keeps if its selection has joins.
struct Joining {
    _tables: Broadcast,
    /// What the shards run if the tables have proved too large to send, with its parameters. The joins are then made here.
    plain: Option<(Arc<Selection>, Parameters)>,
}

enum Feed {
    Unopened,
    Keys(vec::IntoIter<Key>),
    Spans {
        under_way: VecDeque<Pages>,
        later: vec::IntoIter<Span>,
    },
    Grouped(Finished),
}

#[async_trait(?Send)]
impl Source for Reading {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        if let Feed::Unopened = self.feed {
            self.feed = self.open(cx).await?;
            if let Output::Groups { .. } = self.read.selection.output {
                self.feed = Feed::Grouped(Box::pin(self.group(cx)).await?);
            }
        }
        if let Feed::Grouped(groups) = &mut self.feed {
            return Box::pin(groups.next(wanted)).await;
        }
        let Some(page) = self.page(cx, wanted).await? else {
            return Ok(None);
        };
        let mut rows = rows_of(page)?;
        // Each batch may cost its reader a round trip. So the shards' pages make one, if they are short.
        let (mut bytes, mut counted) = (0, 0);
        for _ in 0..self.pages_on_their_way() {
            if rows.len() >= wanted {
                break;
            }
            bytes += rows[counted..]
                .iter()
                .map(|it| types::row::held_bytes(it))
                .sum::<usize>();
            counted = rows.len();
            if bytes < MAX_SHORT_BYTES
                && let Some(page) = self.page(cx, wanted).await?
            {
                rows.extend(rows_of(page)?);
            }
        }
        (rows.iter_mut()).for_each(|row| row.truncate(self.read.width));
        Ok(Some(rows))
    }

    async fn skip(&mut self, cx: &Context<'_>, rows: usize) -> Result<usize, Failure> {
        if !Leap::suits(&self.read, rows) {
            return Ok(0);
        }
        self.feed = self.open(cx).await?;
        let Feed::Spans { later, .. } = &mut self.feed else {
            return Ok(0);
        };
        let ([span], read, parameters) = (later.as_mut_slice(), &*self.read, &self.parameters)
        else {
            return Ok(0);
        };
        cx.note_shards(Rc::as_ptr(&self.read).addr(), [span.slot].into_iter());
        let skipped = Leap {
            read,
            parameters,
            span,
        }
        .over(cx, rows)
        .await?;
        if span.keys.is_empty() {
            later.next();
        }
        // Its limit counts the rows that have been skipped, and would have each shard send far too many.
        self.read = with_limit(read, None).into();
        Ok(skipped)
    }

    fn has_ended(&self) -> bool {
        matches!(&self.feed, Feed::Keys(keys) if keys.len() == 0)
    }

    fn ahead_bytes(&self) -> usize {
        match &self.feed {
            Feed::Spans { under_way, .. } => under_way.iter().map(Pages::ahead_bytes).sum(),
            Feed::Unopened | Feed::Keys(_) | Feed::Grouped(_) => 0,
        }
    }
}

impl Reading {
    pub fn new(read: &Rc<Read>, parameters: &Parameters) -> Self {
        Self {
            read: read.clone(),
            parameters: parameters.clone(),
            feed: Feed::Unopened,
            pace: Pace::new(),
            joining: None,
        }
    }

    /// Reads `span` in place of what the access reaches. The hoisted parameters must have been bound.
    pub fn of_span(read: &Rc<Read>, parameters: &Parameters, span: Span) -> Self {
        let (under_way, later) = (VecDeque::new(), vec![span].into_iter());
        Self {
            feed: Feed::Spans { under_way, later },
            ..Self::new(read, parameters)
        }
    }

    /// Works out its keys, and locks the first `wanted` rows at them. It has yet to be pulled, and still gives them all.
    pub async fn lock_ahead(&mut self, cx: &Context<'_>, mut wanted: usize) -> Result<(), Failure> {
        self.feed = self.open(cx).await?;
        let (Feed::Keys(keys), Some(lock)) = (&self.feed, self.read.lock) else {
            return Ok(());
        };
        let mut rest = keys.as_slice();
        while wanted > 0 && !rest.is_empty() {
            let (some, later) = rest.split_at(rest.len().min(self.pace.limit(wanted)));
            let rows = lock_named(cx, &self.read, &self.parameters, some, lock).await?;
            (wanted, rest) = (wanted - rows.iter().flatten().count(), later);
        }
        Ok(())
    }

    fn pages_on_their_way(&self) -> usize {
        match &self.feed {
            Feed::Spans { under_way, .. } => under_way.front().map_or(0, Pages::on_their_way),
            _ => 0,
        }
    }

    async fn open(&mut self, cx: &Context<'_>) -> Result<Feed, Failure> {
        let read = &self.read;
        if let Some(guard) = &read.guard
            && !Box::pin(cx.holds(guard, &self.parameters)).await?
        {
            return Ok(Feed::Keys(vec::IntoIter::default()));
        }
        self.parameters = cx.bind(&read.hoisted, &self.parameters).await?;
        let mut reach = read.access.reach(&self.parameters)?;
        if read.direction == Some(Direction::Descending) {
            reach.reverse();
        }
        if !read.sides.is_empty() {
            let tables = Box::pin(Broadcast::of(
                cx,
                &read.sides,
                &read.selection,
                &mut self.parameters,
            ))
            .await?;
            let most_bytes = MAX_BROADCAST_BYTES.min(cx.executor.host.limits().row_bytes());
            let plain = (tables.bytes > most_bytes || tables.most_for_a_row > MAX_ROWS_FOR_ONE)
                .then(|| {
                    let plain = read.selection.before_joins();
                    let parameters = plain.only_read(&self.parameters);
                    (plain.into(), parameters)
                });
            self.joining = Some(
                Joining {
                    _tables: tables,
                    plain,
                }
                .into(),
            );
        }
        if let Reach::Spans(_) = reach {
            self.parameters = read.selection.only_read(&self.parameters);
        }
        Ok(match reach {
            Reach::Keys(keys) => Feed::Keys(keys.into_iter()),
            Reach::Spans(spans) => Feed::Spans {
                under_way: VecDeque::new(),
                later: spans.into_iter(),
            },
        })
    }

    async fn group(&mut self, cx: &Context<'_>) -> Result<Finished, Failure> {
        let (selection, parameters) = (self.read.selection.clone(), self.parameters.clone());
        let mut gathering = Gathering::new(&selection, &parameters);
        self.gather_into(cx, &mut gathering).await?;
        Ok(gathering.finish(cx).await?)
    }

    /// Gives `gathering` the partial groups of every page.
    pub async fn gather_into(
        &mut self,
        cx: &Context<'_>,
        gathering: &mut Gathering<'_>,
    ) -> Result<(), Failure> {
        if let Feed::Unopened = self.feed {
            self.feed = self.open(cx).await?;
        }
        while let Some(page) = self.page(cx, cx.batch_rows()).await? {
            gathering.absorb(cx, page).await?;
        }
        Ok(())
    }

    pub async fn page(
        &mut self,
        cx: &Context<'_>,
        wanted: usize,
    ) -> Result<Option<Selected>, Failure> {
        let (read, parameters) = (&*self.read, &self.parameters);
        let node = Rc::as_ptr(&self.read).addr();
        let plain = self.joining.as_ref().and_then(|it| it.plain.as_ref());
        let sent = plain.map_or((&read.selection, parameters), |it| (&it.0, &it.1));
        match &mut self.feed {
            Feed::Keys(keys) if keys.len() > 0 => {
                let some = &keys.as_slice()[..keys.len().min(self.pace.limit(wanted))];
                cx.note_shards(node, some.iter().map(|key| Some(key.slot())));
                let rows = match read.lock {
                    None => {
                        cx.get(some, Use::of(read.purpose, &read.selection, &read.table))
                            .await?
                    }
                    Some(lock) => Box::pin(lock_named(cx, read, parameters, some, lock)).await?,
                };
                self.pace.note(rows.len(), stored_bytes(&rows));
                keys.nth(some.len() - 1);
                Ok(Some(select(cx, &read.selection, &rows, parameters).await?))
            }
            Feed::Spans { under_way, later } => loop {
                let has_room = |next: &Span, under_way: usize| match next.slot {
                    Some(_) => under_way < wanted.clamp(2, MAX_SPANS_UNDER_WAY),
                    None => under_way == 0,
                };
                while (later.as_slice().first()).is_some_and(|it| has_room(it, under_way.len())) {
                    let count = spans_together(read, later.as_slice(), wanted);
                    if count > 1 && under_way.len() > 1 {
                        break;
                    }
                    let spans = Vec::from_iter(later.take(count));
                    cx.note_shards(node, spans.iter().map(|it| it.slot));
                    under_way.push_back(scan(cx, read, spans, sent, wanted)?);
                }
                let Some(pages) = under_way.front_mut() else {
                    return Ok(None);
                };
                match pages.next().await? {
                    Some(page) if plain.is_some() => {
                        let selector = Selector::new(&read.selection, parameters);
                        return Ok(Some(cx.select(
                            selector,
                            &rows_of(page)?,
                            Selector::feed_whole,
                        )?));
                    }
                    Some(page) => return Ok(Some(page)),
                    None => under_way.pop_front(),
                };
            },
            Feed::Unopened | Feed::Keys(_) | Feed::Grouped(_) => Ok(None),
        }
    }
}

/// The rows at those of `keys` that could be locked, and that pass the filter in the snapshot.
async fn lock_named(
    cx: &Context<'_>,
    read: &Read,
    parameters: &[Value],
    keys: &[Key],
    lock: coordinator::Lock,
) -> Result<Vec<Option<Bytes>>, Failure> {
    let Selection {
        filter, padding, ..
    } = &*read.selection;
    let Some(filter) = filter else {
        return lock_rows(cx, read, keys, lock).await;
    };
    let mut passing = Vec::new();
    let usage = Use::of(read.purpose, &read.selection, &read.table);
    for (key, row) in keys.iter().zip(cx.get(keys, usage).await?) {
        if let Some(row) = row
            && filter.holds(&*padding.fill(&row)?, parameters)?
        {
            passing.push(key.clone());
        }
    }
    (cx.statement()).inspect(|statement| statement.note_missed(keys.len() - passing.len()));
    let mut rows = lock_rows(cx, read, &passing, lock).await?;
    rows.resize(keys.len(), None);
    Ok(rows)
}

/// How many of the next spans go as one scan, which makes a single request to each of their shards.
fn spans_together(read: &Read, spans: &[Span], wanted: usize) -> usize {
    let mut bytes = 0;
    let may_join = |span: &&Span| {
        bytes += span.keys.start.len() + span.keys.end.len();
        span.slot.is_some() && read.direction.is_none() && bytes <= MAX_PIECES_BYTES
    };
    spans
        .iter()
        .take(wanted)
        .take_while(may_join)
        .count()
        .max(1)
}

fn scan(
    cx: &Context<'_>,
    read: &Read,
    spans: Vec<Span>,
    (selection, parameters): (&Arc<Selection>, &Parameters),
    wanted: usize,
) -> Result<Pages, Failure> {
    let reader = cx.fenced(cx.run.reader()?, read.purpose);
    let scan = Scan {
        span: KeySpan {
            start: spans[0].keys.start.clone(),
            end: spans[spans.len() - 1].keys.end.clone(),
        },
        slot: spans[0].slot.filter(|_| spans.len() == 1),
        selection: selection.clone(),
        parameters: parameters.clone(),
        order: read.direction.map_or(Order::Any, |_| Order::Sorted),
        direction: read.direction.unwrap_or(Direction::Ascending),
        own_writes: reader.own_writes_to(read.access.storage),
    };
    Ok(match read.selection.output {
        _ if spans.len() > 1 => reader.scan_pieces(
            scan,
            spans
                .into_iter()
                .filter_map(|it| Some((it.slot?, it.keys)))
                .collect(),
        ),
        Output::Rows { limit: None, .. } if wanted < cx.batch_rows() => {
            reader.scan_gradually(scan, wanted)
        }
        _ => reader.scan(scan),
    })
}

pub struct Fetching {
    fetch: Rc<Fetch>,
    keys: Stream,
    parameters: Parameters,
    pace: Pace,
    is_bound: bool,
}

impl Fetching {
    pub fn new(fetch: &Rc<Fetch>, parameters: &Parameters) -> Self {
        Self {
            fetch: fetch.clone(),
            keys: Stream::open(&fetch.input, parameters),
            parameters: parameters.clone(),
            pace: Pace::new(),
            is_bound: false,
        }
    }

    /// Fetches the rows of these keys, and not of its input's.
    pub fn of_keys(self, keys: VecDeque<Row>) -> Self {
        Self {
            keys: Stream::of_rows(&self.fetch.input, keys),
            ..self
        }
    }
}

#[async_trait(?Send)]
impl Source for Fetching {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let Some(keys) = self.keys.take(cx, self.pace.limit(wanted)).await? else {
            return Ok(None);
        };
        let fetch = &self.fetch;
        if !std::mem::replace(&mut self.is_bound, true) {
            self.parameters = cx.bind(&fetch.hoisted, &self.parameters).await?;
        }
        let key = |values: &Row| key::encode(fetch.table.id, &values[..fetch.table.key.len()]);
        let keys: Vec<_> = keys.iter().map(key).collect();
        cx.note_shards(
            Rc::as_ptr(fetch).addr(),
            keys.iter().map(|key| Some(key.slot())),
        );
        let rows = cx
            .get(
                &keys,
                Use::of(fetch.purpose, &fetch.selection, &fetch.table),
            )
            .await?;
        self.pace.note(rows.len(), stored_bytes(&rows));
        let selected = select(cx, &fetch.selection, &rows, &self.parameters).await?;
        Ok(Some(rows_of(selected)?))
    }

    /// Each key has its row, so the rows of those that are skipped need not be fetched.
    async fn skip(&mut self, cx: &Context<'_>, rows: usize) -> Result<usize, Failure> {
        let selection = &self.fetch.selection;
        if selection.filter.is_some()
            || !gives_plain_columns(selection)
            || !matches!(&self.fetch.input.operator, Operator::Read(it) if it.index.is_some())
        {
            return Ok(0);
        }
        let mut skipped = self.keys.skip(cx, rows).await?;
        while skipped < rows
            && let Some(keys) = self.keys.take(cx, rows - skipped).await?
        {
            skipped += keys.len();
        }
        Ok(skipped)
    }
}

fn stored_bytes(rows: &[Option<Bytes>]) -> usize {
    rows.iter().flatten().map(Bytes::len).sum()
}

async fn select(
    cx: &Context<'_>,
    selection: &Arc<Selection>,
    rows: &[Option<Bytes>],
    parameters: &[Value],
) -> Result<Selected, SqlError> {
    let selector = Selector::new(selection, parameters);
    cx.select(selector, rows.iter().flatten(), |it, row| it.feed(row))
}

//! A query that is read a few rows at a time, with other statements in between.
//!
//! It must not see what its transaction writes meanwhile. If a table had not been written when it
//! was opened, it simply asks the shards for none of the transaction's writes. Otherwise it keeps a
//! [`ReadView`], for which the shards keep the versions that later writes replace. So no other
//! statement reads its rows or takes its locks, and none that fails can harm it.
//!
//! Nor may it see what others commit meanwhile, which its [`Opening`] sees to.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;

use coordinator::{Awaited, Opening, ReadView, Transaction, Txn, TxnError};
use planner::{Node, Operator, Plan};
use resources::Share;
use resources::spill::Sorter;
use types::{Value, row};

use super::read_committed::{locks_when_opened, may_wait_for_several};
use super::routine::Unstarted;
use super::stream::{Ahead, Finished, Head};
use super::{Context, Executor, Row, Run, Stream};
use crate::authorization::Planned;
use crate::{Audience, Failure, RowSink, SessionState};

/// Each move of the snapshot checks these.
const MAX_AWAITED_KEYS: usize = 64;

pub struct Reading {
    run: Run,
    permit: Rc<catalog::Permit>,
    rows: Rows,
    /// Kept while it has more to read.
    view: Option<ReadView>,
    opening: Option<Rc<Opening>>,
}

struct Rows {
    stream: Stream,
    /// Those that have been read and not yet fetched.
    ahead: VecDeque<Row>,
    ahead_bytes: usize,
    /// What the streams themselves have read ahead.
    streams_bytes: Rc<Cell<usize>>,
    share: Share,
}

/// A place in a [`Reading`], from which its query can be evaluated again.
pub struct Bookmark {
    stream: Stream,
    ahead: Vec<Row>,
    view: Option<ReadView>,
}

/// All the rows of a query, which need no transaction any more.
pub struct Held {
    /// Those that have been given and put back.
    first: VecDeque<Row>,
    rest: Finished,
}

/// The rows that a client's cursor has yet to give.
pub enum Unfetched {
    Streaming(Box<Reading>),
    Held(Held),
    /// Those of a cursor that a routine has opened, which ends with its transaction.
    Lent(Held),
    /// Likewise, once its statement has been run.
    Unstarted(Rc<Unstarted>),
}

impl Unfetched {
    /// Sends `sink` the next `wanted` rows, or as many as there are, and counts them.
    pub async fn fetch(
        &mut self,
        executor: &Executor,
        wanted: u64,
        (session_state, txn): (&SessionState, Option<&mut dyn Txn>),
        sink: &mut impl RowSink,
    ) -> Result<u64, Failure> {
        let txn = || txn.expect("only held rows outlast their transaction");
        match self {
            Self::Held(held) | Self::Lent(held) => held.fetch(wanted, sink).await,
            Self::Streaming(reading) => {
                (executor.fetch(reading, wanted, (session_state, txn()), sink)).await
            }
            Self::Unstarted(statement) => {
                let mut held = (statement.run_for_client(executor, session_state, txn())).await?;
                let count = held.fetch(wanted, sink).await;
                *self = Self::Lent(held);
                count
            }
        }
    }

    pub(super) fn bookmark(&mut self) -> Option<Bookmark> {
        match self {
            Self::Streaming(reading) => reading.bookmark(),
            Self::Held(_) | Self::Lent(_) | Self::Unstarted(_) => None,
        }
    }

    /// Takes back a fetch that began at `bookmark` and gave `rows`.
    pub(super) fn go_back(&mut self, rows: Vec<Row>, bookmark: Option<Bookmark>) {
        match (self, bookmark) {
            (Self::Streaming(reading), Some(bookmark)) => reading.go_back_to(bookmark),
            (Self::Streaming(reading), None) => reading.put_back(rows),
            (Self::Unstarted(_), _) => unreachable!("a fetch has started it"),
            (Self::Held(held) | Self::Lent(held), _) => {
                rows.into_iter()
                    .rev()
                    .for_each(|it| held.first.push_front(it));
            }
        }
    }
}

impl From<Finished> for Held {
    fn from(rest: Finished) -> Self {
        let first = VecDeque::new();
        Self { first, rest }
    }
}

impl Held {
    const BATCH_ROWS: u64 = 4096;

    pub async fn of_spool(spool: Sorter) -> Result<Self, types::SqlError> {
        Ok(Finished::Sorted(spool.finish().await?.into()).into())
    }

    pub(super) fn new(rows: Vec<Row>, share: Share) -> Self {
        Finished::of(rows, share).into()
    }

    /// Sends `sink` the next `wanted` rows, or as many as there are, and counts them.
    pub async fn fetch(&mut self, wanted: u64, sink: &mut impl RowSink) -> Result<u64, Failure> {
        let mut sent = wanted.min(self.first.len() as u64);
        if sent > 0 {
            sink.rows(self.first.drain(..sent as usize).collect())
                .await?;
        }
        while let most @ 1.. = (wanted - sent).min(Self::BATCH_ROWS)
            && let Some(rows) = self.rest.next(most as usize).await?
        {
            sent += rows.len() as u64;
            sink.rows(rows).await?;
        }
        Ok(sent)
    }
}

impl Reading {
    pub fn plan_context(&self) -> &Rc<planner::PlanContext> {
        &self.run.plan_context
    }

    /// Keeps from it all commits after the present. Otherwise its first fetch must follow at once.
    pub async fn date_now(&self) -> Result<(), TxnError> {
        match &self.opening {
            Some(opening) => opening.date_now(self.run.reader()?).await,
            None => Ok(()),
        }
    }

    /// For a first fetch that follows its opening at once. The two then read as one statement does.
    pub(super) fn extend_opening(&self) {
        self.opening.iter().for_each(|it| it.extend());
    }

    /// Allows the next fetch under another role or other `SET` clauses. For a reader that has made all the
    /// earlier fetches itself, and so could have had whatever they have read ahead.
    pub(super) fn allow_any_fetcher(&self) {
        self.run.fetcher.forget();
    }

    /// `None` if the rest of its query has no effects, so that its rows need never be made again.
    pub(super) fn bookmark(&mut self) -> Option<Bookmark> {
        let (stream, plan_context) = (&mut self.rows.stream, &self.run.plan_context);
        // A run keeps the results of subqueries apart from its streams, and a stable routine may call
        // a volatile one. No node need show such effects, and no fork would have them again.
        let hides_effects = plan_context.nests_effects() || plan_context.reentry.lends_snapshot;
        if stream.has_ended() || !(stream.has_effects() || hides_effects) {
            return None;
        }
        let is_shared = hides_effects && !stream.is_unopened();
        Some(Bookmark {
            stream: if is_shared {
                stream.tee()
            } else {
                stream.fork()
            },
            ahead: self.rows.ahead.iter().cloned().collect(),
            view: self.view.clone(),
        })
    }

    pub(super) fn go_back_to(
        &mut self,
        Bookmark {
            stream,
            ahead,
            view,
        }: Bookmark,
    ) {
        if stream.is_unopened() {
            self.run.kept.forget_results();
        }
        (self.rows.stream, self.view) = (stream, view);
        (self.rows.ahead, self.rows.ahead_bytes) = Default::default();
        self.put_back(ahead);
    }

    /// Whether it has had an effect, since this was last asked, that going back would not have again.
    pub(super) fn has_made_a_lasting_read(&self) -> bool {
        self.run.kept.has_lasting_read.take()
    }

    /// Has the next fetch begin with these rows, which it has given before.
    pub(super) fn put_back(&mut self, rows: Vec<Row>) {
        self.rows.ahead_bytes += size_bytes(&rows);
        rows.into_iter()
            .rev()
            .for_each(|it| self.rows.ahead.push_front(it));
    }
}

impl Executor {
    pub async fn start_reading(
        &self,
        (plan, query): (&Plan, &Node),
        new_run: impl Fn(&dyn Txn) -> Run,
        session_state: &SessionState,
        txn: &mut dyn Txn,
    ) -> Result<Reading, Failure> {
        let head = Head {
            locks: locks_when_opened(&plan.plan_context, txn),
            reads: false,
        };
        (self.open((plan, query, head), new_run, session_state, txn)).await
    }

    /// Opens the query of a `FOR` loop, and sends `sink` its first `wanted` rows in the same step, so that
    /// a retry covers both. Sends all the rows if nobody could tell. Returns the rest, unless there is none.
    pub(super) async fn start_loop(
        &self,
        (plan, query, wanted): (&Plan, &Node, usize),
        new_run: impl Fn(&dyn Txn) -> Run,
        (session_state, txn): (&SessionState, &mut dyn Txn),
        sink: &mut impl RowSink,
    ) -> Result<Option<Reading>, Failure> {
        let plan_context = &plan.plan_context;
        // At the default level too, a race for a row can be retried only now.
        // Under a LIMIT the locks are still taken as rows are fetched, as in PostgreSQL.
        let spares_conflicts = may_wait_for_several(plan_context)
            && txn.as_live().is_some_and(Transaction::has_fences)
            && !is_limited(query)
            && !plan_context.calls_volatile(query);
        let head = Head {
            locks: (locks_when_opened(plan_context, txn) || spares_conflicts)
                && !plan_context.timing.defers_errors,
            reads: true,
        };
        let opening = self.open((plan, query, head), new_run, session_state, txn);
        let mut reading = opening.await?;
        let is_whole = (reading.run.kept.ahead())
            .is_some_and(|all| (all.borrow().get(&query.identity())).is_some_and(Ahead::is_whole));
        let wanted = if is_whole { u64::MAX } else { wanted as u64 };
        let sent = (self.give_rows(&mut reading, wanted, (session_state, txn), sink)).await?;
        Ok((sent == wanted).then_some(reading))
    }

    async fn open(
        &self,
        (plan, query, head): (&Plan, &Node, Head),
        new_run: impl Fn(&dyn Txn) -> Run,
        session_state: &SessionState,
        txn: &mut dyn Txn,
    ) -> Result<Reading, Failure> {
        let writes = plan.plan_context.has_writes();
        if head.locks && !writes {
            txn.live()?.statement().inspect(|it| it.keep_to_snapshot());
        }
        let mut run = new_run(txn);
        run.opener = Some(session_state.variables.actor().current);
        if !plan.plan_context.locked.is_empty() {
            let tables = plan.plan_context.locked.iter().map(|it| it.id).collect();
            run.kept.watch = Some(session_state.watches.borrow_mut().start(tables));
        }
        let mut reading = Reading {
            opening: opening_of(query, &mut run),
            view: run.keep_view(txn),
            rows: Rows::new(query, &mut run),
            permit: plan.permit.clone(),
            run,
        };
        if writes {
            self.read_to_end(&mut reading, session_state, txn).await?;
        } else if head.reads || head.locks && !base::planted!("lock-a-cursors-rows-late") {
            let cx = Context::new(self, session_state, &reading.run, txn);
            if let Err(failure) = Box::pin(head.start(&cx, query, &new_run)).await {
                return cx.check_reads_after_locks(Err(failure)).await;
            }
        }
        Ok(reading)
    }

    /// Sends `sink` the next `wanted` rows, or as many as there are, and counts them.
    pub async fn fetch(
        &self,
        reading: &mut Reading,
        wanted: u64,
        (session_state, txn): (&SessionState, &mut dyn Txn),
        sink: &mut impl RowSink,
    ) -> Result<u64, Failure> {
        let permit = &reading.permit;
        reading.run.fetcher.check(&session_state.variables)?;
        txn.set_lock_timeout(session_state.variables.timeouts().lock);
        (session_state.authorize_today(permit, Planned::Earlier, &self.catalogs, txn)).await?;
        session_state.draft.borrow_mut().note_permit(permit);
        (self.give_rows(reading, wanted, (session_state, txn), sink)).await
    }

    /// A [fetch](Self::fetch) that has been authorized.
    async fn give_rows(
        &self,
        Reading {
            run,
            permit: _,
            rows,
            view,
            opening,
        }: &mut Reading,
        wanted: u64,
        (session_state, txn): (&SessionState, &mut dyn Txn),
        sink: &mut impl RowSink,
    ) -> Result<u64, Failure> {
        let cx = Context::new(self, session_state, run, txn);
        if sink.audience() == Audience::ClientOfUtility {
            cx.start_storing();
        }
        let sending = async {
            let mut sent = 0;
            while sent < wanted
                && let Some(taken) = rows.take(&cx, wanted - sent).await?
            {
                sent += taken.len() as u64;
                cx.give(sink, taken).await?;
            }
            view.take_if(|_| sent < wanted);
            Ok(sent)
        };
        let sent = cx.check_reads_after_locks(sending.await).await?;
        if let Some(opening) = opening {
            let plan = &run.plan_context;
            let only_locks = plan.read.is_empty() && !plan.reentry.lends_snapshot;
            let has_read_all = only_locks || rows.stream.has_ended();
            opening.end_fetch(run.reader()?, has_read_all).await?;
        }
        cx.hold(&mut rows.share, rows.ahead_bytes + rows.streams_bytes.get())?;
        run.send_notices(sink);
        cx.give_stored(sink).await?;
        Ok(sent)
    }

    /// Keeps rows in their order, on disk if they are many.
    pub fn spool(&self) -> Sorter {
        Sorter::of_rows(&self.spill, Vec::new())
    }

    pub async fn read_whole(
        &self,
        mut reading: Reading,
        session_state: &SessionState,
        txn: &mut dyn Txn,
    ) -> Result<Held, Failure> {
        let (cx, rows) = (
            Context::new(self, session_state, &reading.run, txn),
            &mut reading.rows,
        );
        let (mut first, mut bytes) = (Vec::new(), 0);
        while bytes <= self.spill.run_bytes
            && cx.hold(&mut rows.share, bytes + rows.ahead_bytes).is_ok()
        {
            let Some(more) = rows.take(&cx, u64::MAX).await? else {
                cx.finish().await?;
                return Ok(Held::new(first, std::mem::take(&mut rows.share)));
            };
            bytes += size_bytes(&more);
            first.extend(more);
        }
        rows.share = Share::default();
        let mut spool = self.spool();
        spool.add_rows(first).await?;
        while let Some(more) = rows.take(&cx, u64::MAX).await? {
            spool.add_rows(more).await?;
        }
        cx.finish().await?;
        Ok(Held::of_spool(spool).await?)
    }

    async fn read_to_end(
        &self,
        Reading {
            run, rows, view, ..
        }: &mut Reading,
        session_state: &SessionState,
        txn: &mut dyn Txn,
    ) -> Result<(), Failure> {
        let cx = Context::new(self, session_state, run, txn);
        while let Some(more) = rows.stream.next(&cx).await? {
            rows.ahead_bytes += size_bytes(&more);
            rows.ahead.extend(more);
            cx.hold(&mut rows.share, rows.ahead_bytes)?;
        }
        view.take();
        cx.finish().await
    }
}

impl Rows {
    fn new(query: &Node, run: &mut Run) -> Self {
        Self {
            stream: Stream::open(query, &run.parameters),
            ahead: VecDeque::new(),
            ahead_bytes: 0,
            streams_bytes: run.kept.ahead_bytes.insert(Rc::default()).clone(),
            share: Share::default(),
        }
    }

    async fn take(&mut self, cx: &Context<'_>, wanted: u64) -> Result<Option<Vec<Row>>, Failure> {
        let wanted = wanted.min(cx.batch_rows() as u64) as usize;
        if self.ahead.is_empty() {
            return self.stream.take(cx, wanted).await;
        }
        let rows: Vec<_> = self.ahead.drain(..wanted.min(self.ahead.len())).collect();
        self.ahead_bytes -= size_bytes(&rows);
        Ok(Some(rows))
    }
}

/// Whether the query as a whole has a `LIMIT`.
fn is_limited(query: &Node) -> bool {
    match &query.operator {
        Operator::Project(project) => is_limited(&project.input),
        Operator::Limit(limit) => limit.count.is_some(),
        _ => false,
    }
}

/// `None` if it needs none.
fn opening_of(query: &Node, run: &mut Run) -> Option<Rc<Opening>> {
    let plan = &run.plan_context;
    // At the default level a queue's worker takes whatever is free, and others are always changing that.
    let is_locked = |table: &_| plan.locked.iter().any(|it| it.id == *table);
    if run.locking.is_some()
        && !plan.locked.is_empty()
        && !plan.waits_for_rows
        && !plan.reentry.lends_snapshot
        && plan.read.iter().all(is_locked)
    {
        return run.reader.as_mut()?.open_cursor(Awaited::FreeRows);
    }
    let awaited = if plan.takes_rows || !plan.locked.is_empty() {
        // An old snapshot would fail its locks.
        Awaited::Nothing
    } else if plan.reentry.lends_snapshot {
        Awaited::Anything
    } else if plan.read.is_empty() {
        return None;
    } else {
        let keys = named_keys(query, &run.parameters).filter(|_| plan.subqueries.is_empty());
        keys.unwrap_or_else(|| Awaited::Tables(plan.read.clone()))
    };
    run.reader.as_mut()?.open_cursor(awaited)
}

/// Those of a query that reads one table, by keys that its parameters give.
fn named_keys(mut query: &Node, parameters: &[Value]) -> Option<Awaited> {
    while let Operator::Project(project) = &query.operator {
        query = &project.input;
    }
    let Operator::Read(read) = &query.operator else {
        return None;
    };
    let is_plain = read.hoisted.is_empty() && read.guard.is_none() && read.sides.is_empty();
    if !is_plain || !read.access.names_whole_keys() {
        return None;
    }
    // An error is for its fetch to raise.
    let keys = read.access.keys(parameters).ok()?;
    (1..=MAX_AWAITED_KEYS)
        .contains(&keys.len())
        .then(|| Awaited::Keys(keys.into(), read.selection.columns_read()))
}

fn size_bytes(rows: &[Row]) -> usize {
    rows.iter().map(|values| row::held_bytes(values)).sum()
}

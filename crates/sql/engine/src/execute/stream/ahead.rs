//! What a cursor reads and locks as it is opened, before any fetch asks for it.
//!
//! Only two things are done early:
//!
//! | what | for | because |
//! |---|---|---|
//! | taking the row locks that may be waited for | any cursor at READ COMMITTED, and a loop with no `LIMIT` at the default level | a lost race can be retried only until the first row has been given |
//! | reading a part of the plan that has no [effects](Node::has_effects) | a loop | nobody can tell, and a snapshot cannot move while a scan is under way |
//!
//! Such a part's rows wait in an [`Ahead`], which takes the place of its operator. A locked row keeps its
//! keys, and is passed over in its turn if the transaction has changed it by then. Every operator above
//! still runs as rows are fetched, so a `LIMIT` goes on for as many rows as were passed over:
//!
//! ```text
//! Project(pay(id)) - Limit 100 - Ahead(100 locked rows) - Lock - Read
//! ```

use std::collections::VecDeque;
use std::rc::Rc;

use async_trait::async_trait;
use base::HashSet;
use coordinator::{Transaction, Txn};
use planner::{CommonBody, CommonTable, Limit, Lock, Node, Operator};
use resources::Share;
use types::row::held_bytes;

use super::lock::keys_of;
use super::passing::Limiting;
use super::read::Reading;
use super::{Pulled, Source, State, Stream};
use crate::Failure;
use crate::execute::{Context, Row, Run};

/// A scan is read ahead until it takes this fraction of what a statement may hold. The rest of it streams.
/// Each loop within another has half as much, so that all of them together leave room for their statement.
const PARTS_OF_MEMORY: usize = 4;

/// So many more rows than a `LIMIT` takes are read ahead, if a condition that waits for the fetch lies between.
const SPARE_ROWS: usize = 4096;

/// How many of a node's rows will be used.
#[derive(Clone, Copy)]
enum Usage {
    All,
    /// A `LIMIT` takes this many and no more, so a scan can be closed after them.
    AtMost(usize),
    /// This many, and then perhaps their ties, or those that another reader of a common table takes.
    AtLeast(usize),
    /// A `LIMIT` takes an unknown number. This many are worth reading, in case the scan ends among them.
    Unknown(usize),
}

impl Usage {
    /// That of the input of `limit`, which has been found to need so many `rows`.
    fn under(limit: &Limit, rows: Option<usize>) -> Self {
        match rows {
            Some(rows) if limit.ties.is_none() => Self::AtMost(rows),
            Some(rows) => Self::AtLeast(rows),
            None => Self::All,
        }
    }

    fn bound(self) -> Option<usize> {
        match self {
            Self::AtMost(rows) | Self::AtLeast(rows) => Some(rows),
            Self::All | Self::Unknown(_) => None,
        }
    }

    fn rows_to_read(self) -> usize {
        match self {
            Self::All => usize::MAX,
            Self::AtMost(rows) | Self::AtLeast(rows) | Self::Unknown(rows) => rows,
        }
    }
}

type Part<'p> = (&'p Node, Usage);

/// What may be done early for one cursor.
#[derive(Clone, Copy)]
pub struct Head {
    /// Whether its row locks are taken.
    pub locks: bool,
    /// Whether the parts of its plan that have no effects are read. No retry may go back into such a cursor.
    pub reads: bool,
}

/// The rows that one node has given early, and then the rest of its stream.
pub struct Ahead {
    rows: VecDeque<Row>,
    /// Present if the node is a locking clause.
    lock: Option<Rc<Lock>>,
    rest: Stream,
    /// Whether a retry may open the node again, and must then be given the same rows.
    may_be_reopened: bool,
    _share: Rc<Share>,
}

impl Ahead {
    fn copy(&mut self) -> Self {
        Self {
            rows: self.rows.clone(),
            lock: self.lock.clone(),
            rest: self.rest.fork(),
            may_be_reopened: self.may_be_reopened,
            _share: self._share.clone(),
        }
    }

    /// Whether it has all the rows of its node, and no later change could make it pass over one.
    pub fn is_whole(&self) -> bool {
        self.rest.has_ended() && !self.rest.has_effects()
    }

    /// What stands in for `node` in `run`, if anything does.
    pub(super) fn source_for(node: &Node, run: &Run) -> Option<Box<dyn Source>> {
        let mut all = run.kept.ahead()?.borrow_mut();
        let ahead = all.get_mut(&node.identity())?;
        Some(Box::new(match ahead.may_be_reopened {
            true => ahead.copy(),
            false => all.remove(&node.identity())?,
        }))
    }
}

#[async_trait(?Send)]
impl Source for Ahead {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        if self.rows.is_empty() {
            return self.rest.take(cx, wanted).await;
        }
        let mut given = Vec::new();
        while given.len() < wanted
            && let Some(row) = self.rows.pop_front()
        {
            if let Some(lock) = &self.lock
                && (keys_of(lock, &row)?.iter()).any(|key| cx.has_changed_since_opening(key))
            {
                continue;
            }
            given.push(row);
        }
        Ok(Some(given))
    }

    fn fork(&mut self) -> Option<Box<dyn Source>> {
        Some(Box::new(self.copy()))
    }
}

impl Head {
    /// Does for `query` what may be done early. `new_run` makes another run of the same statement.
    pub async fn start(
        self,
        cx: &Context<'_>,
        query: &Node,
        new_run: &dyn Fn(&dyn Txn) -> Run,
    ) -> Result<(), Failure> {
        // A loop with a volatile call may be meant to leave a recursion that has no end.
        let plan = &*cx.run.plan_context;
        let streams_recursions = plan.recurses(query) && plan.calls_volatile(query);
        let (mut seen, mut unseen) = (HashSet::default(), vec![(query, Usage::All)]);
        while let Some((node, usage)) = unseen.pop() {
            let is_streamed = streams_recursions && !node.has_effects && plan.recurses(node);
            if !is_streamed && seen.insert(node.identity()) {
                let below = self.visit(cx, (node, usage), new_run).await?;
                unseen.extend(below.into_iter().rev());
            }
        }
        Ok(())
    }

    /// Does what may be done early for `node` itself, and returns the parts that are to be seen to in turn.
    async fn visit<'p>(
        self,
        cx: &'p Context<'_>,
        (node, usage): Part<'p>,
        new_run: &dyn Fn(&dyn Txn) -> Run,
    ) -> Result<Vec<Part<'p>>, Failure> {
        let (plan, bound) = (&*cx.run.plan_context, usage.bound());
        // Each branch of a UNION looks at the session as it starts.
        let starts_late =
            plan.timing.session_may_change && matches!(node.operator, Operator::Append(_));
        if !node.has_effects && !starts_late {
            if self.reads {
                self.read(cx, node, usage).await?;
            }
            return Ok(Vec::new());
        }
        let must_lock = self.locks && plan.locks_rows(node);
        let is_volatile = must_lock && plan.calls_volatile(node);
        let keeps_locked_rows =
            bound.is_some() || is_volatile || self.reads && !plan.timing.session_may_change;
        let locks_in_a_subquery = || {
            (plan.subqueries_in(node.operator.exprs()).iter()).any(|it| plan.locks_rows(&it.node))
        };
        let mut below = Vec::new();
        match &node.operator {
            Operator::Project(it) if !locks_in_a_subquery() => below.push((&it.input, usage)),
            Operator::Limit(it) if it.input.has_effects => {
                let mut limiting = Limiting::new(it, &cx.run.parameters);
                let rows = limiting.rows_needed(cx).await?;
                below.push((&it.input, Usage::under(it, rows)));
                self.keep_started(cx, node, Box::new(limiting));
            }
            Operator::CommonRows(it) if it.arguments.is_empty() => {
                let usage = bound.map_or(usage, Usage::AtLeast);
                below.extend(query_of(&plan.common_tables[it.index]).map(|body| (body, usage)));
            }
            // A second pass might stop at other rows, and would call volatile functions again.
            Operator::Lock(_) if must_lock && keeps_locked_rows => {
                self.read(cx, node, usage).await?
            }
            Operator::Read(it) if is_volatile && it.lock.is_some() => {
                let mut reading = Reading::new(it, &cx.run.parameters);
                reading.lock_ahead(cx, bound.unwrap_or(usize::MAX)).await?;
                self.keep_started(cx, node, Box::new(reading));
            }
            _ => {
                if must_lock && !is_volatile {
                    rehearse(cx, (node, usage), new_run).await?;
                }
                let usage_below = self.usage_of_inputs(cx, (node, usage), is_volatile).await;
                let inputs = inputs_read_once(node, starts_late).into_iter();
                below.extend(inputs.filter_map(|it| Some((it, usage_below?))));
                if is_volatile {
                    let shared = plan.common_tables.iter().filter_map(query_of);
                    below.extend(
                        shared
                            .filter(|it| plan.locks_rows(it))
                            .map(|it| (it, Usage::All)),
                    );
                }
            }
        }
        Ok(below)
    }

    /// `None` if the inputs of `node` are left until it is pulled.
    async fn usage_of_inputs(
        self,
        cx: &Context<'_>,
        (node, usage): Part<'_>,
        is_volatile: bool,
    ) -> Option<Usage> {
        let locks = || cx.run.plan_context.locks_rows(node);
        match usage.bound() {
            _ if is_volatile => Some(Usage::All),
            _ if !self.reads => None,
            None => Some(usage),
            Some(rows @ 1..) if !locks() && has_a_moving_snapshot(cx).await => {
                Some(Usage::Unknown(rows.saturating_add(SPARE_ROWS)))
            }
            Some(_) => None,
        }
    }

    /// Takes as many rows of `node` as will be used, and keeps them for its stream.
    async fn read(self, cx: &Context<'_>, node: &Node, usage: Usage) -> Result<(), Failure> {
        let mut rest = Stream::open(node, &cx.run.parameters);
        let most_bytes = match node.has_effects {
            true => usize::MAX,
            false => (cx.executor.settings.max_held_bytes / PARTS_OF_MEMORY)
                .unbounded_shr(cx.session_state.calls.open_loops() as u32),
        };
        if !matches!(usage, Usage::All) {
            rest.will_stop_early(cx, usage.bound().filter(|_| !node.has_effects));
        }
        let (mut rows, mut bytes, mut share) = (VecDeque::new(), 0, Share::default());
        while bytes < most_bytes
            && let wanted @ 1.. = usage.rows_to_read() - rows.len()
            && let Some(more) = rest.take(cx, wanted).await?
        {
            bytes += more.iter().map(|row| held_bytes(row)).sum::<usize>();
            rows.extend(more);
            cx.hold(&mut share, bytes)?;
        }
        if !node.has_effects && matches!(usage, Usage::AtMost(most) if rows.len() == most) {
            rest.state = State::Ended;
        }
        self.keep(cx, rows, rest, share);
        Ok(())
    }

    /// Keeps an operator that has worked out what it works out just once, and has given no rows.
    fn keep_started(self, cx: &Context<'_>, node: &Node, source: Box<dyn Source>) {
        let rest = Stream {
            state: State::Running(source),
            ..Stream::open(node, &cx.run.parameters)
        };
        self.keep(cx, VecDeque::new(), rest, Share::default());
    }

    fn keep(self, cx: &Context<'_>, rows: VecDeque<Row>, rest: Stream, share: Share) {
        let lock = match &rest.node.operator {
            Operator::Lock(lock) => Some(lock.clone()),
            _ => None,
        };
        let identity = rest.node.identity();
        let ahead = Ahead {
            rows,
            lock,
            rest,
            may_be_reopened: !self.reads,
            _share: share.into(),
        };
        cx.run.kept.keep_ahead(identity, ahead);
    }
}

/// Whether the transaction is at the default level, where a scan that is under way can cause a `40001`.
async fn has_a_moving_snapshot(cx: &Context<'_>) -> bool {
    (cx.txn().await.as_live()).is_some_and(Transaction::has_fences)
}

/// Takes the locks of `node` by reading its rows in a run of its own, and keeps none of the rows.
async fn rehearse(
    cx: &Context<'_>,
    (node, usage): Part<'_>,
    new_run: &dyn Fn(&dyn Txn) -> Run,
) -> Result<(), Failure> {
    let mut txn = cx.txn().await;
    let run = new_run(&**txn);
    let cx = Context::new(cx.executor, cx.session_state, &run, &mut **txn);
    let (mut stream, mut left) = (Stream::open(node, &run.parameters), usage.rows_to_read());
    while left > 0
        && let Some(rows) = stream.take(&cx, left).await?
    {
        left -= rows.len();
    }
    Ok(())
}

/// The query of a common table that runs just once for its statement.
fn query_of(table: &CommonTable) -> Option<&Node> {
    match &table.body {
        CommonBody::Query(query) if table.slots.is_empty() => Some(query),
        _ => None,
    }
}

/// The inputs that `node` opens with its own parameters, and so are the same whenever they are read.
fn inputs_read_once(node: &Node, only_the_first: bool) -> Vec<&Node> {
    match &node.operator {
        Operator::LookupJoin(it) => vec![&it.left],
        Operator::Append(it) if only_the_first => Vec::from_iter(it.inputs.first()),
        Operator::Project(_) | Operator::Filter(_) | Operator::ProjectSet(_) => {
            node.operator.inputs()
        }
        Operator::Window(_) | Operator::Lock(_) | Operator::Append(_) => node.operator.inputs(),
        // These may take in all of an input at once, and then nothing is gained by reading it sooner.
        Operator::Sort(_) | Operator::Aggregate(_) | Operator::Distinct(_) | Operator::Tally(_) => {
            Vec::from_iter(
                node.operator
                    .inputs()
                    .into_iter()
                    .filter(|it| it.has_effects),
            )
        }
        Operator::HashJoin(it) if it.right.has_effects => vec![&it.left, &it.right],
        Operator::HashJoin(it) => vec![&it.left],
        _ => Vec::new(),
    }
}

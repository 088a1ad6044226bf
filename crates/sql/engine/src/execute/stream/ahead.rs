//! What a cursor reads and locks as it is opened, before any fetch asks for it.
//!
//! Only two things are done early:
//!
//! | what | for | because |
//! |---|---|---|
//! | taking the row locks that may be waited for | any cursor at READ COMMITTED, and a loop at the default level | a lost race can be retried only until the first row has been given |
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
use coordinator::Txn;
use planner::{CommonBody, CommonTable, Lock, Node, Operator};
use resources::Share;
use types::row::held_bytes;

use super::lock::keys_of;
use super::passing::Limiting;
use super::read::Reading;
use super::{Pulled, Source, State, Stream};
use crate::Failure;
use crate::execute::{Context, Row, Run};

/// A scan is read ahead until it takes this fraction of what a statement may hold. The rest of it streams.
const PARTS_OF_MEMORY: usize = 4;

/// A node, with the number of its rows that will be used, if a `LIMIT` tells that.
type Part<'p> = (&'p Node, Option<usize>);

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
        let (mut seen, mut unseen) = (HashSet::default(), vec![(query, None)]);
        while let Some((node, bound)) = unseen.pop() {
            if seen.insert(node.identity()) {
                let below = self.visit(cx, (node, bound), new_run).await?;
                unseen.extend(below.into_iter().rev());
            }
        }
        Ok(())
    }

    /// Does what may be done early for `node` itself, and returns the parts that are to be seen to in turn.
    async fn visit<'p>(
        self,
        cx: &'p Context<'_>,
        (node, bound): Part<'p>,
        new_run: &dyn Fn(&dyn Txn) -> Run,
    ) -> Result<Vec<Part<'p>>, Failure> {
        let plan = &*cx.run.plan_context;
        // Each branch of a UNION looks at the session as it starts.
        let starts_late =
            plan.timing.session_may_change && matches!(node.operator, Operator::Append(_));
        if !node.has_effects && !starts_late {
            if self.reads {
                self.read(cx, node, bound).await?;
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
            Operator::Project(it) if !locks_in_a_subquery() => below.push((&it.input, bound)),
            Operator::Limit(it) if it.input.has_effects => {
                let mut limiting = Limiting::new(it, &cx.run.parameters);
                below.push((&it.input, limiting.rows_needed(cx).await?));
                self.keep_started(cx, node, Box::new(limiting));
            }
            Operator::CommonRows(it) if it.arguments.is_empty() => {
                below.extend(query_of(&plan.common_tables[it.index]).map(|body| (body, bound)));
            }
            // A second pass might stop at other rows, and would call volatile functions again.
            Operator::Lock(_) if must_lock && keeps_locked_rows => {
                self.read(cx, node, bound).await?
            }
            Operator::Read(it) if is_volatile && it.lock.is_some() => {
                let mut reading = Reading::new(it, &cx.run.parameters);
                reading.lock_ahead(cx, bound.unwrap_or(usize::MAX)).await?;
                self.keep_started(cx, node, Box::new(reading));
            }
            _ => {
                if must_lock && !is_volatile {
                    rehearse(cx, (node, bound), new_run).await?;
                }
                if is_volatile || self.reads && bound.is_none() {
                    below.extend(
                        inputs_read_once(node, starts_late)
                            .into_iter()
                            .map(|it| (it, None)),
                    );
                }
                if is_volatile {
                    let shared = plan.common_tables.iter().filter_map(query_of);
                    below.extend(shared.filter(|it| plan.locks_rows(it)).map(|it| (it, None)));
                }
            }
        }
        Ok(below)
    }

    /// Takes the first `bound` rows of `node`, or all of them, and keeps them for its stream.
    async fn read(
        self,
        cx: &Context<'_>,
        node: &Node,
        bound: Option<usize>,
    ) -> Result<(), Failure> {
        let mut rest = Stream::open(node, &cx.run.parameters);
        let most_bytes = match node.has_effects {
            true => usize::MAX,
            false => cx.executor.settings.max_held_bytes / PARTS_OF_MEMORY,
        };
        if bound.is_some() {
            rest.will_stop_early(cx, bound.filter(|_| !node.has_effects));
        }
        let (mut rows, mut bytes, mut share) = (VecDeque::new(), 0, Share::default());
        while bytes < most_bytes
            && let wanted @ 1.. = bound.unwrap_or(usize::MAX) - rows.len()
            && let Some(more) = rest.take(cx, wanted).await?
        {
            bytes += more.iter().map(|row| held_bytes(row)).sum::<usize>();
            rows.extend(more);
            cx.hold(&mut share, bytes)?;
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

/// Takes the locks of `node` by reading its rows in a run of its own, and keeps none of the rows.
async fn rehearse(
    cx: &Context<'_>,
    (node, bound): Part<'_>,
    new_run: &dyn Fn(&dyn Txn) -> Run,
) -> Result<(), Failure> {
    let mut txn = cx.txn().await;
    let run = new_run(&**txn);
    let cx = Context::new(cx.executor, cx.session_state, &run, &mut **txn);
    let (mut stream, mut left) = (
        Stream::open(node, &run.parameters),
        bound.unwrap_or(usize::MAX),
    );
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

//! The rows of a `FOR` loop that can tell when they are fetched.
//!
//! Most loops cannot tell when their rows were worked out, so their queries are read whole, in a few round
//! trips. But a volatile call in the query must see what the body has done so far, and must not be made
//! for rows that an `EXIT` leaves behind. Such a query is read as PostgreSQL's `exec_for_query` reads it:
//!
//! | the loop | takes |
//! |---|---|
//! | is over an explicit cursor, or is in a procedure or a `DO` that may commit | one row at a time |
//! | is any other | 10 rows, and then 50 at a time |
//!
//! A query that only locks is still read whole, since it can then be retried. But as in PostgreSQL, each of those
//! fetches passes over the rows that the body has changed by then.
//!
//! A `COMMIT` or a `ROLLBACK` in the body first reads the rest, as it does in PostgreSQL.
//! No retry needs a way back into these rows: only their own loop takes any, and never within a statement of its body.

use std::cell::{Cell, RefCell};
use std::iter::Zip;
use std::rc::{Rc, Weak};
use std::{mem, vec};

use base::Key;
use coordinator::Txn;
use planner::PlanContext;

use super::outcome::Outcome;
use super::rows::IntoRows;
use super::{Nest, Rows};
use crate::Failure;
use crate::execute::Unfetched;
use crate::execute::watch::Watch;

const FIRST_PREFETCH_ROWS: usize = 10;
const LATER_PREFETCH_ROWS: usize = 50;

/// What is left of one loop's query. `None` while it is being read, and once it has ended or failed.
type Rest = RefCell<Option<Unfetched>>;

pub(super) struct LoopRows {
    source: Source,
    /// How many rows its next fetch takes.
    fetch_size: usize,
}

enum Source {
    Query(Rc<Rest>),
    /// Rows that have all been locked, each with its keys, and which of those the body has changed.
    Locked(Zip<IntoRows, vec::IntoIter<Vec<Key>>>, Rc<Watch>),
}

/// A session's running loops.
#[derive(Default)]
pub(super) struct Loops {
    /// Those that are evaluated as they go, the outermost first.
    open: RefCell<Vec<Weak<Rest>>>,
    /// Counts the queries that have been started again because they failed when they were read whole.
    pub restarts: Cell<u64>,
}

impl Loops {
    /// Whether the plan of any query that is still being read passes `test`.
    pub fn any_query(&self, test: impl Fn(&Rc<PlanContext>) -> bool) -> bool {
        self.open().iter().any(|rest| {
            matches!(&*rest.borrow(), Some(Unfetched::Streaming(it)) if test(it.plan_context()))
        })
    }

    fn open(&self) -> Vec<Rc<Rest>> {
        self.open
            .borrow()
            .iter()
            .filter_map(Weak::upgrade)
            .collect()
    }
}

impl Nest<'_> {
    /// Takes over the rows of a query that has just been started, unless its loop can simply go through them.
    /// The first fetch must follow at once.
    pub(super) fn loop_over(&self, outcome: &mut Outcome, prefetches: bool) -> Option<LoopRows> {
        let fetch_size = if prefetches { FIRST_PREFETCH_ROWS } else { 1 };
        let source = if let Some(reading) = outcome.unread.take() {
            reading.extend_opening();
            let rest = Rc::new(RefCell::new(Some(Unfetched::Streaming(reading))));
            let mut open = self.session_state.calls.loops.open.borrow_mut();
            open.retain(|it| it.strong_count() > 0);
            open.push(Rc::downgrade(&rest));
            Source::Query(rest)
        } else {
            let keys = (outcome.rows.locked.take()).filter(|it| it.len() > fetch_size)?;
            let watched = keys[fetch_size..].iter().flatten().cloned().collect();
            let watch = self
                .session_state
                .watches
                .borrow_mut()
                .start_on_rows(watched);
            Source::Locked(
                mem::take(&mut outcome.rows)
                    .into_iter()
                    .zip(keys.into_vec()),
                watch,
            )
        };
        Some(LoopRows { source, fetch_size })
    }

    /// The loop's next rows, or none at its end.
    pub(super) async fn fetch_for_loop(&mut self, rows: &mut LoopRows) -> Result<Rows, Failure> {
        let (wanted, mut sink) = (rows.fetch_size, self.collector());
        if wanted == FIRST_PREFETCH_ROWS {
            rows.fetch_size = LATER_PREFETCH_ROWS;
        }
        match &mut rows.source {
            Source::Query(rest) => {
                if let Some(mut unfetched) = rest.take() {
                    if let Unfetched::Streaming(reading) = &unfetched {
                        reading.allow_any_fetcher();
                    }
                    self.catch_up().await?;
                    let within = (self.session_state, Some(&mut *self.txn as &mut dyn Txn));
                    let fetching = unfetched.fetch(self.executor, wanted as u64, within, &mut sink);
                    if Box::pin(fetching).await? == wanted as u64 {
                        rest.replace(Some(unfetched));
                    }
                }
            }
            Source::Locked(rest, watch) => {
                while sink.rows.as_slice().len() < wanted
                    && let Some((row, keys)) = rest.next()
                {
                    if keys.iter().any(|it| self.postponed.may_change(it)) {
                        self.make_postponed().await?;
                    }
                    if !keys.iter().any(|it| watch.has_seen(it)) {
                        sink.rows.push(row, self.executor, self.session_state)?;
                    }
                }
            }
        }
        Ok(sink.rows)
    }

    /// Reads the rest of each running loop's query, so that the loop can outlast its transaction.
    pub(super) async fn finish_loop_queries(&mut self) -> Result<(), Failure> {
        for rest in self.session_state.calls.loops.open() {
            let held = match rest.take() {
                Some(Unfetched::Streaming(reading)) => {
                    let reading = self
                        .executor
                        .read_whole(*reading, self.session_state, self.txn);
                    Some(Unfetched::Held(Box::pin(reading).await?))
                }
                other => other,
            };
            rest.replace(held);
        }
        Ok(())
    }
}

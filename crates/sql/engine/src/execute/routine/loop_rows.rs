//! The cursor by which a `FOR` loop reads its query.
//!
//! A volatile call in the query must see what the body has done so far, and must not be made for rows that
//! an `EXIT` leaves behind. So every query is fetched as PostgreSQL's `exec_for_query` fetches it:
//!
//! | the loop | takes |
//! |---|---|
//! | is over an explicit cursor, or is in a procedure or a `DO` that may commit | one row at a time |
//! | is any other | 10 rows, and then 50 at a time |
//!
//! The first fetch is part of the statement that opens the cursor. That also [reads ahead](crate::execute::stream::Head)
//! whatever has no effects, and takes the locks that a later fetch could lose a race for.
//!
//! A `COMMIT` or a `ROLLBACK` in the body first reads the rest, as it does in PostgreSQL.
//! No retry needs a way back into these rows: only their own loop takes any, and never within a statement of its body.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use coordinator::Txn;
use planner::PlanContext;

use super::source::Needed;
use super::{Nest, Rows};
use crate::Failure;
use crate::execute::{Reading, Unfetched};

const FIRST_PREFETCH_ROWS: usize = 10;
const LATER_PREFETCH_ROWS: usize = 50;

/// What is left of one loop's query. `None` while it is being read, and once it has ended or failed.
type Rest = RefCell<Option<Unfetched>>;

pub(super) struct LoopRows {
    rest: Rc<Rest>,
    /// How many rows each of its later fetches takes.
    fetch_size: usize,
}

impl Needed {
    /// For the query of a loop, which `prefetches` unless it takes one row at a time.
    pub(super) fn by_loop(prefetches: bool) -> Self {
        Self::FirstFetch(if prefetches { FIRST_PREFETCH_ROWS } else { 1 })
    }
}

/// A session's running loops.
#[derive(Default)]
pub(super) struct Loops {
    /// Those that have more to fetch, the outermost first.
    open: RefCell<Vec<Weak<Rest>>>,
    /// Counts the queries that have been opened again because they failed as they were read ahead.
    pub restarts: Cell<u64>,
}

impl Loops {
    /// Whether the plan of any query that is still being read passes `test`.
    pub fn any_query(&self, test: impl Fn(&Rc<PlanContext>) -> bool) -> bool {
        self.open().iter().any(|rest| {
            matches!(&*rest.borrow(), Some(Unfetched::Streaming(it)) if test(it.plan_context()))
        })
    }

    pub fn open(&self) -> Vec<Rc<Rest>> {
        self.open
            .borrow()
            .iter()
            .filter_map(Weak::upgrade)
            .collect()
    }
}

impl Nest<'_> {
    /// Takes over what the first fetch of a loop has left of its query.
    pub(super) fn loop_over(&self, reading: Box<Reading>, prefetches: bool) -> LoopRows {
        let rest = Rc::new(RefCell::new(Some(Unfetched::Streaming(reading))));
        let mut open = self.session_state.calls.loops.open.borrow_mut();
        open.retain(|it| it.strong_count() > 0);
        open.push(Rc::downgrade(&rest));
        let fetch_size = if prefetches { LATER_PREFETCH_ROWS } else { 1 };
        LoopRows { rest, fetch_size }
    }

    /// The loop's next rows, or none at its end.
    pub(super) async fn fetch_for_loop(&mut self, rows: &LoopRows) -> Result<Rows, Failure> {
        let (wanted, mut sink) = (rows.fetch_size as u64, self.collector());
        if let Some(mut unfetched) = rows.rest.take() {
            if let Unfetched::Streaming(reading) = &unfetched {
                reading.allow_any_fetcher();
            }
            self.txn.live()?;
            self.catch_up().await?;
            let within = (self.session_state, Some(&mut *self.txn as &mut dyn Txn));
            let fetching = unfetched.fetch(self.executor, wanted, within, &mut sink);
            if Box::pin(fetching).await? == wanted {
                rows.rest.replace(Some(unfetched));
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

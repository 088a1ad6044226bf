//! The rows of a `FOR` loop whose query is evaluated as the loop goes.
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
//! A `COMMIT` or a `ROLLBACK` in the body first reads the rest, as it does in PostgreSQL.
//! No retry needs a way back into these rows: only their own loop takes any, and never within a statement of its body.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use planner::PlanContext;

use super::{Nest, Rows};
use crate::Failure;
use crate::execute::{Reading, Unfetched};

const FIRST_PREFETCH_ROWS: u64 = 10;
const LATER_PREFETCH_ROWS: u64 = 50;

/// What is left of one loop's query. `None` while it is being read, and once it has ended or failed.
type Rest = RefCell<Option<Unfetched>>;

pub(super) struct LoopRows {
    rest: Rc<Rest>,
    /// How many rows its next fetch takes.
    fetch_size: u64,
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
    /// For a query that has just been opened. Its first fetch must follow at once.
    pub(super) fn loop_over(&self, reading: Box<Reading>, prefetches: bool) -> LoopRows {
        reading.extend_opening();
        let rest = Rc::new(RefCell::new(Some(Unfetched::Streaming(reading))));
        let mut open = self.session_state.calls.loops.open.borrow_mut();
        open.retain(|it| it.strong_count() > 0);
        open.push(Rc::downgrade(&rest));
        LoopRows {
            rest,
            fetch_size: if prefetches { FIRST_PREFETCH_ROWS } else { 1 },
        }
    }

    /// The loop's next rows, or none at its end.
    pub(super) async fn fetch_for_loop(&mut self, rows: &mut LoopRows) -> Result<Rows, Failure> {
        let Some(mut rest) = rows.rest.take() else {
            return Ok(Rows::default());
        };
        self.catch_up().await?;
        let (within, mut sink) = (self.session_state, self.collector());
        let fetching = rest.fetch(
            self.executor,
            rows.fetch_size,
            (within, Some(&mut *self.txn)),
            &mut sink,
        );
        if Box::pin(fetching).await? == rows.fetch_size {
            rows.rest.replace(Some(rest));
        }
        if rows.fetch_size == FIRST_PREFETCH_ROWS {
            rows.fetch_size = LATER_PREFETCH_ROWS;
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

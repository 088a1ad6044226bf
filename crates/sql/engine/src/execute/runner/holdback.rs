//! Holds back a run's columns and rows from the client, for as long as that run may be undone.
//!
//! Most results are small, and are simply kept until the statement ends. One that outgrows its share of
//! memory has three ways on, of which its plan chooses one ([`IfTooLarge`]):
//!
//! - The rows are **sent**. The statement can then not be retried, so a later conflict is an error.
//! - They are **dropped**, and the run goes on only to take its locks. If it meets no stale row it is
//!   repeated at the same snapshot, and that result streams. A write is undone first.
//! - They are dropped, but **spooled** to disk too, if the run might yet call a volatile function. A run
//!   that has called one is never repeated, so its own rows must then be sent.

use std::mem;
use std::rc::Rc;

use planner::{Basis, Plan, Root};
use resources::spill::Sorter;
use types::time::Style;
use types::{SqlError, SqlState, row};

use crate::effects::Mark;
use crate::execute::{Executor, Held, Row};
use crate::{Audience, Charge, LateRows, ResultColumn, RowSink, SessionState};

/// A result is too large to hold back once its rows take this fraction of the memory for its
/// coordinator's clients, or once that, or the share of it for all held results, has run short.
const RESULTS_IN_MEMORY: usize = 16;

/// The sink that a run writes to. It stands in front of the statement's real one.
pub struct Holdback<'a, K> {
    sink: &'a mut K,
    /// `None` if the statement cannot be retried.
    results: Option<&'a mut Results>,
    executor: &'a Executor,
    session_state: &'a SessionState,
}

/// What has become of the rows of a run that could be retried.
pub(super) enum Results {
    /// No client will see them before the statement ends, so nothing need be held.
    Unseen,
    Held(HeldRows),
    /// They go straight to the client, so the run cannot be taken back.
    Sent,
}

pub(super) struct HeldRows {
    /// Held too, since a second run may have other columns if a definition has changed.
    columns: Option<Vec<ResultColumn>>,
    batches: Vec<Batch>,
    /// How the next batch is to be shown.
    next_style: Option<Rc<Style>>,
    /// The size of `batches`, as charged to the coordinator's memory.
    charge: Charge,
    /// The same size, as charged to the share of that memory for all held results.
    share: Charge,
    max_bytes: usize,
    if_too_large: IfTooLarge,
    /// Whether its rows mean nothing until they are proven, so that none may be sent before the run has ended.
    is_unproven: bool,
    /// Whether the statement names all of its rows by their keys, and so is hardly ever retried.
    names_its_rows: bool,
    /// The session's effects when the run began.
    effects: Mark,
    has_dropped_rows: bool,
    /// Whether dropped rows go to `spool`, since it may turn out that the run cannot be repeated.
    must_spool: bool,
    spool: Option<Box<Spool>>,
}

struct Batch {
    style: Option<Rc<Style>>,
    rows: Vec<Row>,
}

/// Dropped rows, on disk. They have one style, since only a volatile function changes that.
struct Spool {
    style: Option<Rc<Style>>,
    rows: Sorter,
}

/// What to do with a result that is too large to hold back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum IfTooLarge {
    Send,
    /// Drop the rows. The statement only locks, so a second pass needs nothing undone.
    ReadAgain,
    /// Drop the rows, and undo the statement's writes before it is repeated.
    UndoAndRepeat,
}

/// What must be done with the held rows, now that more have come.
enum Overflow {
    Send,
    Drop,
}

impl Results {
    /// Present if some of the run's rows have been dropped.
    pub(super) fn dropped(&self) -> Option<&HeldRows> {
        match self {
            Self::Held(held) if held.has_dropped_rows => Some(held),
            _ => None,
        }
    }
}

impl HeldRows {
    pub(super) fn new(plan: &Plan, executor: &Executor, session_state: &SessionState) -> Self {
        let (plan_context, memory) = (&plan.plan_context, &executor.memory);
        let only_locks = matches!(plan.root, Root::Query(_)) && !plan_context.has_writes();
        Self {
            columns: None,
            batches: Vec::new(),
            next_style: None,
            charge: memory.charge(),
            share: memory.share_for_holdings().charge(),
            max_bytes: memory.limit_bytes() / RESULTS_IN_MEMORY,
            if_too_large: match only_locks {
                _ if plan_context.basis == Basis::OneKey || !plan_context.takes_rows => {
                    IfTooLarge::Send
                }
                true if plan_context.waits_for_rows => IfTooLarge::ReadAgain,
                true => IfTooLarge::Send,
                false => IfTooLarge::UndoAndRepeat,
            },
            is_unproven: false,
            names_its_rows: plan_context.basis != Basis::Snapshot,
            effects: session_state.effects.mark(),
            has_dropped_rows: false,
            must_spool: match &plan.root {
                Root::Query(query) if only_locks => plan_context.calls_volatile(query),
                _ => plan.description.columns.is_some(),
            },
            spool: None,
        }
    }

    /// For an early run, which is run again as an ordinary statement if any of its rows have been dropped.
    pub(super) fn never_to_be_sent_early(mut self) -> Self {
        (self.is_unproven, self.must_spool) = (true, false);
        self
    }

    /// For a run that has no savepoint, and so cannot be repeated.
    pub(super) fn never_to_be_dropped(mut self) -> Self {
        self.if_too_large = IfTooLarge::Send;
        self
    }

    pub(super) fn if_too_large(&self) -> IfTooLarge {
        self.if_too_large
    }

    /// Fails unless the rows that have been dropped can still be sent.
    pub(super) fn check_spooled(&self) -> Result<(), SqlError> {
        if self.must_spool {
            return Ok(());
        }
        let message =
            "the result is too large for a statement that locks rows and cannot be run twice";
        Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            .with_hint("Ask for fewer rows, or call volatile functions in another statement."))
    }

    /// Holds `rows`. Returns `None` if there is room for them.
    fn push(&mut self, rows: Vec<Row>, session_state: &SessionState) -> Option<Overflow> {
        let bytes = self.charge.bytes() + rows.iter().map(|it| row::held_bytes(it)).sum::<usize>();
        let style = self.next_style.take();
        self.batches.push(Batch { style, rows });
        let grow = |charge: &mut Charge| charge.try_set(bytes).is_ok();
        let is_small = bytes <= self.max_bytes;
        if !self.has_dropped_rows && is_small && grow(&mut self.share) && grow(&mut self.charge) {
            return None;
        }
        let may_repeat = session_state.effects.allow_statement_repeat(&self.effects);
        let is_sent = match self.has_dropped_rows {
            _ if self.is_unproven => false,
            true => !may_repeat && self.must_spool,
            // A statement that names a few rows is not run twice for want of room.
            false => {
                self.if_too_large == IfTooLarge::Send
                    || !may_repeat
                    || self.names_its_rows && is_small
            }
        };
        Some(match is_sent {
            true => Overflow::Send,
            false => Overflow::Drop,
        })
    }

    async fn drop_rows(&mut self, executor: &Executor) {
        self.has_dropped_rows = true;
        self.charge.set(0);
        self.share.set(0);
        for Batch { style, rows } in mem::take(&mut self.batches) {
            if !self.must_spool {
                return;
            }
            let spool = self.spool.get_or_insert_with(|| {
                let rows = executor.spool();
                Box::new(Spool { style, rows })
            });
            if spool.rows.add_rows(rows).await.is_err() {
                // There is no room for them, and most likely no need.
                (self.must_spool, self.spool) = (false, None);
            }
        }
    }
}

impl<'a, K: RowSink> Holdback<'a, K> {
    pub(super) fn new(
        sink: &'a mut K,
        results: Option<&'a mut Results>,
        executor: &'a Executor,
        session_state: &'a SessionState,
    ) -> Self {
        Self {
            sink,
            results,
            executor,
            session_state,
        }
    }

    fn held(&mut self) -> Option<&mut HeldRows> {
        match &mut self.results {
            Some(Results::Held(held)) => Some(held),
            _ => None,
        }
    }

    /// Sends all that is held. Any later rows go straight on.
    pub(super) async fn release(&mut self) -> Result<(), SqlError> {
        let Some(results @ Results::Held(_)) = &mut self.results else {
            return Ok(());
        };
        let Results::Held(held) = mem::replace(*results, Results::Sent) else {
            unreachable!("it has just been matched")
        };
        if let Some(columns) = &held.columns {
            self.sink.columns(columns);
        }
        if let Some(spool) = held.spool {
            Box::pin(send_spooled(*spool, self.sink)).await?;
        }
        for Batch { style, rows } in held.batches {
            if let Some(style) = style {
                self.sink.restyle(style);
            }
            self.sink.rows(rows).await?;
        }
        Ok(())
    }

    async fn make_room(&mut self, overflow: Overflow) -> Result<(), SqlError> {
        let executor = self.executor;
        match (overflow, self.held()) {
            (Overflow::Drop, Some(held)) => held.drop_rows(executor).await,
            _ => self.release().await?,
        }
        Ok(())
    }
}

async fn send_spooled(spool: Spool, sink: &mut impl RowSink) -> Result<(), SqlError> {
    spool.style.into_iter().for_each(|it| sink.restyle(it));
    let mut rows = Held::of_spool(spool.rows).await?;
    (rows.fetch(u64::MAX, sink).await).map_err(|it| it.error)?;
    Ok(())
}

impl<K: RowSink> RowSink for Holdback<'_, K> {
    fn columns(&mut self, columns: &[ResultColumn]) {
        match self.held() {
            Some(held) => held.columns = Some(columns.to_vec()),
            None => self.sink.columns(columns),
        }
    }

    async fn rows(&mut self, rows: Vec<Row>) -> Result<(), SqlError> {
        let session_state = self.session_state;
        let Some(held) = self.held() else {
            return self.sink.rows(rows).await;
        };
        match held.push(rows, session_state) {
            None => Ok(()),
            Some(overflow) => Box::pin(self.make_room(overflow)).await,
        }
    }

    fn restyle(&mut self, style: Rc<Style>) {
        match self.held() {
            Some(held) => held.next_style = Some(style),
            None => self.sink.restyle(style),
        }
    }

    fn define_by(&mut self, catalog: &Rc<catalog::Catalog>) {
        self.sink.define_by(catalog);
    }

    fn audience(&self) -> Audience {
        self.sink.audience()
    }

    fn notice(&mut self, message: String) {
        self.sink.notice(message);
    }

    /// Only a speculative run has such rows, and that is never held back here.
    fn rows_later(&mut self, rows: LateRows) -> Result<(), SqlError> {
        self.sink.rows_later(rows)
    }

    fn withhold(&mut self) {
        self.sink.withhold();
    }

    fn warning(&mut self, warning: &SqlError) {
        self.sink.warning(warning);
    }
}

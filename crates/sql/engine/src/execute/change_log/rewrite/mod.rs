//! What a change log says of a transaction's rewrites of a table.
//!
//! PostgreSQL says nothing, so its users run the same statements on a copy, which is then *converted*.
//! Ours may have left out a `USING` or a volatile default, so that theirs is [plain], and nothing tells
//! the two apart. So the rule is that rewrites are logged as *updates that convert a plain copy, and change
//! nothing in a converted one*:
//!
//! ```text
//! plain and new rows --> matching --> updates --> the log
//!                        by their     each unique value is
//!                        identity     freed before it is taken
//! ```
//!
//! Only where there are no such updates are the rows [replaced](replacement).
//!
//! Either copy may have run the whole of the transaction's migration. So after a further rewrite, or a new
//! key or rule, all of them are logged again as one, and feeds give only the last account.

mod early;
mod matching;
mod overlap;
mod plain;
mod replacement;
mod spares;
mod updates;

use std::collections::BTreeSet;
use std::rc::Rc;

use binder::definition::Alteration;
use catalog::{Catalog, Source, Table};
use catalog_store::{Rewrites, Told};
use changefeed::{Audience, Part, Record, Telling};
use coordinator::Transaction;
use planner::PlanContext;
use types::{SqlError, SqlState, Value};

use self::matching::Matching;
use self::plain::Pairs;
pub use self::plain::PlainCopy;
use self::updates::Updates;
use crate::execute::spill::{Sorter, by_columns};
use crate::execute::{Context, Executor, Row, Run};
use crate::{Failure, SessionState, Severity};

struct RewriteLog<'a, 'c> {
    /// Its reader shows the new rows.
    cx: &'a Context<'c>,
    table: &'a Rc<Table>,
    rewrites: &'a Rewrites,
    audience: Audience,
    /// The columns by which old rows are matched with new ones.
    identity: Vec<usize>,
    /// Whether no two rows are alike in those.
    is_keyed: bool,
    /// An earlier key, by which a copy may still find its rows, unless the identity is part of that.
    rival_key: Vec<usize>,
}

/// Why a rewrite's updates have ended early.
enum Setback {
    MustReplace,
    Failed(Failure),
}

impl From<Failure> for Setback {
    fn from(failure: Failure) -> Self {
        Self::Failed(failure)
    }
}

impl Setback {
    /// A table may be larger than its coordinator's temporary files can be.
    fn of_sorter(error: SqlError) -> Self {
        match error.state {
            SqlState::DISK_FULL | SqlState::CONFIGURATION_LIMIT_EXCEEDED => Self::MustReplace,
            _ => Self::Failed(error.into()),
        }
    }

    /// `None` if the rows must be replaced.
    fn unless_replacing<T>(outcome: Result<T, Self>) -> Result<Option<T>, Failure> {
        match outcome {
            Err(Self::Failed(failure)) => Err(failure),
            outcome => Ok(outcome.ok()),
        }
    }
}

impl Executor {
    /// Comes after the alteration's work on rows.
    pub(in crate::execute) async fn log_rewrites(
        &self,
        Alteration {
            catalog, changed, ..
        }: &Alteration,
        committed: &Catalog,
        session_state: &SessionState,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        for table in changed.iter().filter_map(|it| catalog.table(*it)) {
            let rewrites = session_state.draft.borrow().rewrites_of(table.oid).cloned();
            let Some(rewrites) =
                rewrites.filter(|it| !it.suit(table) && it.still_describe(table, catalog))
            else {
                continue;
            };
            let (is_due, index) = (
                rewrites.may_be_retold(table, catalog),
                early::new_index(table, &rewrites),
            );
            if is_due || index.is_some() {
                session_state
                    .draft
                    .borrow_mut()
                    .note_consumers(committed, catalog);
                // This shows the new rows, and adds nothing to the transaction's read set.
                txn.peek().await?;
                let run = Run::for_upkeep(PlanContext::new(catalog), txn);
                txn.end_peek();
                let cx = Context::new(self, session_state, &run, txn);
                if let Some(index) = index {
                    cx.log_early_account(table, &rewrites, index).await?;
                }
                if is_due {
                    cx.log_rewrites(table, rewrites).await?;
                }
            }
        }
        Ok(())
    }
}

impl Context<'_> {
    /// Logs the `rewrites` that have led to `table`, in place of any earlier account of them.
    async fn log_rewrites(&self, table: &Rc<Table>, mut rewrites: Rewrites) -> Result<(), Failure> {
        let log = RewriteLog::new(self, table, &rewrites)?;
        log.tell().await?;
        let distinguishes =
            (log.audience).distinguishes_by(&(&rewrites.changed | &rewrites.unknown));
        rewrites.restates |= rewrites.told.as_ref().is_some_and(|it| it.is_followed);
        rewrites.told = Some(Told {
            table: table.clone(),
            distinguishes,
            is_followed: false,
            indexes: table.all_indexes().map(|it| it.oid).collect(),
        });
        (self.session_state.draft.borrow_mut()).note_rewrites(table.oid, rewrites);
        Ok(())
    }
}

impl<'a, 'c> RewriteLog<'a, 'c> {
    fn new(
        cx: &'a Context<'c>,
        table: &'a Rc<Table>,
        rewrites: &'a Rewrites,
    ) -> Result<Self, SqlError> {
        let (mut key, first) = (key_columns(table), &rewrites.first_key);
        // What suits a copy that has a key also suits one that has dropped it.
        if key.is_empty()
            && rewrites.is_first_key_unique
            && !rewrites.restates
            && first.iter().any(|at| rewrites.changed.contains(at))
            && table.visible_columns().all(|it| it.1.ty.is_ordered())
        {
            key.clone_from(first);
        }
        // With no key a copy finds a row by all of it, and has nulls in the drawn columns.
        let all = table.visible_columns().filter(|(at, column)| {
            !matches!(column.source, Source::Generated(_)) && !rewrites.drawn.contains(at)
        });
        let is_keyed = !key.is_empty();
        let identity = match is_keyed {
            true => key,
            false => all.map(|it| it.0).collect(),
        };
        let is_rival = first.iter().all(|at| table.columns[*at].is_visible())
            && !identity.iter().all(|at| first.contains(at));
        Ok(Self {
            cx,
            table,
            rewrites,
            audience: Audience::of(&cx.run.catalog, table)?,
            identity,
            is_keyed,
            rival_key: if is_rival { first.clone() } else { Vec::new() },
        })
    }

    async fn tell(&self) -> Result<(), Failure> {
        let changed = self.visible(&self.rewrites.changed);
        self.begin().await?;
        if changed.is_empty() && !self.restates() {
            return Ok(());
        }
        let telling = match Setback::unless_replacing(Box::pin(self.convert()).await)? {
            Some(telling) => telling,
            None if changed.is_empty() => return Ok(()),
            None => {
                self.begin().await?;
                Box::pin(self.replace(&changed)).await?
            }
        };
        let drawn = self.visible(&self.rewrites.drawn);
        for name in self.audience.left_out(telling, &changed, &drawn) {
            let (cx, warning) = (self.cx, left_out(self.table, name));
            (cx.executor).tell(Severity::Warning, warning, cx.session_state);
        }
        Ok(())
    }

    /// Has feeds pass over all that was said of these rewrites before.
    async fn begin(&self) -> Result<(), Failure> {
        let header = Record::Rewrites {
            table: self.table.oid,
            series: self.rewrites.series,
            has_new_key: self.rewrites.first_key != key_columns(self.table),
        };
        self.cx.log(&header).await
    }

    async fn convert(&self) -> Result<Telling, Setback> {
        let columns = &self.table.columns;
        let can_be_searched = self.identity.iter().all(|at| columns[*at].ty.is_ordered());
        // A copy that has numbered its rows itself would not find them by our numbers.
        let is_numbered = |at: &usize| self.rewrites.numbered.contains(at);
        if !can_be_searched
            || self.identity.iter().any(is_numbered)
            || (!self.is_keyed && self.has_unique_numbers())
        {
            return Err(Setback::MustReplace);
        }
        let (mut matching, mut updates) = (Matching::new(self), Updates::new(self));
        let mut pairs = self.pairs();
        while let Some(pairs) = pairs.next().await? {
            for (old, new) in pairs {
                let new = if self.is_keyed {
                    new
                } else {
                    self.undrawn(new)
                };
                matching.add(old, new, &mut updates).await?;
            }
        }
        matching.finish(&mut updates).await?;
        let telling = updates.finish().await?;
        if !self.is_keyed && !self.visible(&self.rewrites.drawn).is_empty() {
            self.log_drawn_values().await?;
        }
        Ok(telling)
    }

    /// They come last, so that a copy with no key has them whether or not it ran the `USING`s.
    async fn log_drawn_values(&self) -> Result<(), Failure> {
        let (cx, table, mut pairs) = (self.cx, self.table.oid, self.pairs());
        while let Some(pairs) = pairs.next().await? {
            for (_, new) in pairs {
                let old = self.undrawn(new.clone());
                (cx.log_row(table, Some(&old), Some(&new), Part::Conversion)).await?;
                cx.breathe(1);
            }
        }
        Ok(())
    }

    fn undrawn(&self, mut row: Row) -> Row {
        (self.rewrites.drawn.iter()).for_each(|at| row[*at] = Value::Null);
        row
    }

    /// Whether even the rows that seem unchanged are to be logged.
    fn restates(&self) -> bool {
        let mut unknown = self.visible(&self.rewrites.unknown);
        unknown.retain(|at| !matches!(self.table.columns[*at].source, Source::Generated(_)));
        self.is_keyed
            && (self.rewrites.restates || unknown.iter().any(|at| !self.identity.contains(at)))
    }

    /// Whether a converted copy may have given our unique numbers to other rows.
    fn has_unique_numbers(&self) -> bool {
        let (unique, mut is_found) = (self.table.all_indexes().filter(|it| it.is_unique()), false);
        for expr in unique.flat_map(|it| it.expressions()) {
            expr.each_column(&mut |at| is_found |= self.rewrites.numbered.contains(&at));
        }
        is_found
    }

    fn visible(&self, columns: &BTreeSet<usize>) -> Vec<usize> {
        let is_visible = |at: &usize| self.table.columns[*at].is_visible();
        columns.iter().copied().filter(is_visible).collect()
    }

    fn pairs(&self) -> Pairs<'a> {
        Pairs::of(&self.cx.run.reader, self.table, self.rewrites)
    }

    /// With no `order`, it keeps rows in the order in which they come.
    fn sorter(&self, order: impl IntoIterator<Item = usize>) -> Sorter {
        Sorter::of_rows(&self.cx.executor.spill_resources(), by_columns(order))
    }
}

async fn push(sorter: &mut Sorter, row: Row) -> Result<(), Setback> {
    sorter.add_rows([row]).await.map_err(Setback::of_sorter)
}

/// Those by which a copy with the same definition finds a row. Empty if it has no key.
fn key_columns(table: &Table) -> Vec<usize> {
    (table.finding_index().and_then(|it| it.columns())).unwrap_or_default()
}

fn are_identical(old: &[Value], new: &[Value]) -> bool {
    old.iter().zip(new).all(|(old, new)| old.is_identical(new))
}

fn left_out(table: &Table, publication: &str) -> SqlError {
    let message = format!(
        "publication \"{publication}\" cannot carry the new values of table \"{}\"",
        table.name
    );
    SqlError::new(SqlState::WARNING, message)
        .with_hint("Run the same statement on its copies, as you would for PostgreSQL.")
}

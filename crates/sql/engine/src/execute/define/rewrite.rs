//! Copies a table's rows to new storage, for an `ALTER TABLE` that changes their values or their key.
//!
//! As in PostgreSQL, a change feed sends nothing for that, and each subscriber runs the same statement.
//! That gives it the same values, unless they are drawn from a sequence: two PostgreSQLs number their
//! rows alike, in the order of their heaps, but our rows are in the order of their hashes. Later updates
//! would reach the wrong rows of the subscriber, so a published table refuses such a rewrite.

use std::rc::Rc;

use catalog::{Source, Table};
use catalog_store::TableRows;
use types::{Expr, SqlError, SqlState};

use crate::Failure;
use crate::execute::Context;

impl Context<'_> {
    /// Stores in `to` the `values` of each row of `from`. Returns a warning if subscribers will miss any.
    pub(super) async fn rewrite(
        &self,
        from: &Table,
        mut to: Table,
        values: &[Expr],
    ) -> Result<Option<SqlError>, Failure> {
        // Old rows need not meet a rule that has never been validated.
        let unvalidated = |name: &str| to.constraint_named(name).is_some_and(|it| !it.is_validated);
        let mut rules = to.row_rules.clone();
        rules.checks.retain(|check| !unvalidated(&check.name));
        to.row_rules = rules;
        let (to, catalog, state) = (Rc::new(to), &self.run.catalog, self.session_state);
        if !catalog.logs_changes_to(&to) {
            state.draft.borrow_mut().note_unlogged_rewrite(to.oid);
        }
        let (is_published, sequence_uses) =
            (catalog.is_published(&to), state.sequences.borrow().uses());
        let (mut rows, mut has_rows) = (TableRows::any(self.run.reader()?, from, None), false);
        while let Some(old) = rows.next().await? {
            let new = self.evaluate(values, &old, &[]).await?;
            // Only running the expressions shows what the functions that they call do.
            if is_published && state.sequences.borrow().uses() != sequence_uses {
                return Err(numbering_refused(&to).into());
            }
            has_rows |= !new.is_empty();
            self.store_rows(&to, new).await?;
        }
        let misses_values = is_published && has_rows && changes_sent_values(&to, values);
        Ok(misses_values.then(|| values_not_sent(&to)))
    }
}

/// Whether `values` compute any column that feeds send. They only copy each, if just the key changes.
fn changes_sent_values(table: &Table, values: &[Expr]) -> bool {
    table.visible_columns().any(|(position, column)| {
        !matches!(column.source, Source::Generated(_)) && values[position] != Expr::Column(position)
    })
}

fn numbering_refused(table: &Table) -> SqlError {
    let message = format!(
        "cannot fill a column of published table \"{}\" from a sequence while rewriting it",
        table.name
    );
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message)
        .with_detail("A subscriber that ran the same statement would give its rows other numbers.")
        .with_hint("Add a plain column, on the subscribers first, and fill it with UPDATE.")
}

fn values_not_sent(table: &Table) -> SqlError {
    let message = format!(
        "the rewritten rows of published table \"{}\" are not sent to its subscribers",
        table.name
    );
    SqlError::new(SqlState::WARNING, message).with_hint(
        "Run the same statement on each subscriber. If no key has changed, an UPDATE that sets a column to itself sends the new values.",
    )
}

//! Checks a template against the executor, by running its statement in both ways.

use coordinator::{Speculation, WriteSet};
use types::{SqlError, Value};

use crate::execute::Tally;
use crate::{CommandTag, Engine, Invocation, LateRows, ResultColumn, RowSink};

/// Whether transactions follow their statements' templates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Templates {
    Follow,
    /// The executor also runs each statement, and any difference ends the process. That is off
    /// in a release, since it costs more than templates save (`journal/templates.md`). Tests turn it on.
    Check,
    /// For tests that compare a client's answers with those that it gets otherwise.
    Ignore,
}

/// Begins the message of the panic at a difference.
pub const TEMPLATE_DIFFERS: &str = "a template differs from the executor";

#[derive(Debug, PartialEq)]
struct Summary {
    tag: CommandTag,
    rows: usize,
    changes: Vec<String>,
}

impl Engine {
    /// The statement has given this answer, and has made `after` of its transaction.
    pub(crate) fn check_template(
        &self,
        invocation: Invocation<'_>,
        (tag, rows): (CommandTag, &LateRows),
        (before, after): (&WriteSet, &WriteSet),
        earlier_numbers: &Tally,
    ) {
        let summary = |tag, rows, write_set: &WriteSet| {
            let mut changes = Vec::from_iter(write_set.changes().map(|it| format!("{it:?}")));
            // The executor cuts so many into batches, each with rounds of its own.
            if changes.len() >= self.executor().settings.max_batch_rows {
                changes.sort();
            }
            Summary { tag, rows, changes }
        };
        let execute = || {
            let (mut txn, mut rows) = (Speculation::from(before.clone()), Count(0));
            let (session_state, now) = (invocation.session_state, self.host().now());
            session_state.clearance.borrow_mut().start(now);
            let draft = session_state.draft.borrow().clone();
            let draws = session_state.blind_draws.borrow().clone();
            let sequences = session_state.sequences.borrow().clone();
            earlier_numbers.charge_to(session_state, before.catalog_epoch());
            let tag = base::effort::at_once(self.speculate(invocation, &mut txn, &mut rows));
            session_state.blind_draws.replace(draws);
            session_state.sequences.replace(sequences);
            session_state.draft.replace(draft);
            Some(summary(tag?.ok()?, rows.0, &txn.write_set))
        };
        base::effort::extend_budget(base::effort::BUDGET);
        let (found, expected) = (Some(summary(tag, rows.count(), after)), execute());
        // A statement that calls `random()` differs even from itself.
        assert!(
            found == expected || expected != execute(),
            "{TEMPLATE_DIFFERS}: {found:?}, and not {expected:?}"
        );
    }
}

struct Count(usize);

impl RowSink for Count {
    fn columns(&mut self, _: &[ResultColumn]) {}

    async fn rows(&mut self, rows: Vec<Vec<Value>>) -> Result<(), SqlError> {
        self.0 += rows.len();
        Ok(())
    }

    fn rows_later(&mut self, rows: LateRows) -> Result<(), SqlError> {
        self.0 += rows.count();
        Ok(())
    }

    fn notice(&mut self, _: String) {}
}

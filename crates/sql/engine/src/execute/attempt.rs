//! How a statement's locks and changes reach its transaction, and what one run of it must give back.
//!
//! At READ COMMITTED a run either keeps to its snapshot or works on the newest versions of the rows
//! that it names. [`coordinator::Statement`] has the rule.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use base::Key;
use coordinator::{Footing, Found, Isolation, Mode, Search, Statement, Transaction, TxnError};
use planner::{Annex, Basis, Node, Operator, Plan};

use super::{Context, Executor, Parameters, Run, Stream};
use crate::{Caller, Failure};

/// One run of a statement that may be retried.
#[derive(Default)]
pub struct Attempt {
    /// How often it has taken each lock for its session.
    session_locks: RefCell<BTreeMap<(Key, Mode), usize>>,
    /// Whether it had done what cannot be undone, when it last gave rows.
    is_final: Cell<bool>,
}

impl Attempt {
    pub fn is_final(&self) -> bool {
        self.is_final.get()
    }

    pub async fn release_session_locks(&self, caller: &Caller) -> Result<(), TxnError> {
        for ((key, mode), count) in self.session_locks.take() {
            for _ in 0..count {
                caller.locks.unlock(key.clone(), mode).await?;
            }
        }
        caller.count_locks();
        Ok(())
    }
}

/// Which versions the writes of a run start from, if its transaction is at READ COMMITTED.
pub(super) fn footing_for(annex: &Annex, txn: &Transaction) -> Footing {
    let keeps_to_snapshot =
        annex.basis == Basis::Snapshot || txn.statement().is_some_and(|it| it.keeps_to_snapshot());
    match keeps_to_snapshot && !base::planted!("show-part-of-a-commit") {
        true => Footing::Snapshot,
        false => Footing::Newest,
    }
}

impl Executor {
    /// At READ COMMITTED a cursor cannot be retried once it has given rows, so it locks all of them
    /// as it is opened. None can be stale after that. Returns whether it must be read whole instead.
    pub(super) async fn lock_when_opened(
        &self,
        (plan, mut query): (&Plan, &Node),
        parameters: &Parameters,
        caller: &Caller,
        txn: &mut Transaction,
    ) -> Result<bool, Failure> {
        let annex = &plan.annex;
        let is_exempt = annex.basis == Basis::OneKey || !annex.waits_for_rows;
        if annex.has_writes() || is_exempt || txn.isolation() != Isolation::ReadCommitted {
            return Ok(annex.has_writes());
        }
        txn.statement().inspect(|it| it.keep_to_snapshot());
        // What is computed from the rows is computed once, when they are fetched.
        while let Operator::Project(project) = &query.operator
            && annex
                .subqueries_in(query.operator.exprs())
                .iter()
                .all(|it| !it.node.has_effects)
        {
            query = &project.input;
        }
        // A second pass might stop at other rows, and would call volatile functions again.
        let is_limited = matches!(&query.operator, Operator::Limit(it) if it.count.is_some());
        if is_limited || annex.calls_volatile(query) {
            return Ok(true);
        }
        let run = Run::new(annex, parameters, txn);
        let (cx, mut rows) = (
            Context::new(self, caller, &run, txn),
            Stream::open(query, parameters),
        );
        while !base::planted!("lock-a-cursors-rows-late") && rows.next(&cx).await?.is_some() {}
        Ok(false)
    }
}

impl Context<'_> {
    pub(super) fn found<'f>(&'f self, search: Option<&'f Search>) -> Found<'f> {
        Found {
            by: &self.run.reader,
            footing: self.run.footing,
            search,
        }
    }

    /// Tells whoever holds its rows back, if there can be no second run to give them.
    pub(super) fn note_if_final(&self) {
        if !self.caller.effects.allow_statement_retry() {
            (self.caller.attempt.upgrade()).inspect(|attempt| attempt.is_final.set(true));
        }
    }

    /// For an advisory lock that it has just taken for its session.
    pub(super) fn note_session_lock(&self, key: Key, mode: Mode) {
        if let Some(attempt) = self.caller.attempt.upgrade() {
            let mut counts = attempt.session_locks.borrow_mut();
            *counts.entry((key.clone(), mode)).or_default() += 1;
        }
        (self.statement()).inspect(|statement| statement.note_locked(key, mode));
    }

    /// Present at READ COMMITTED, until a cursor has been opened.
    pub(super) fn statement(&self) -> Option<Rc<Statement>> {
        self.run.statement.upgrade()
    }
}

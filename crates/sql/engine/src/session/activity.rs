//! What a connection tells the statistics about its session. See [`stats::Activity`].

use std::net::SocketAddr;

use parser::ast::{SessionStatement, Statement};
use stats::{Activity, Client, Ending, Outcome, Pid, Signal, State};
use types::{SqlError, Value};

use super::{Block, Session};
use crate::{CommandTag, Origin, Prepared, Reported};

impl Session {
    /// Lists it in `pg_stat_activity`. Its [connection](Self::set_connection) and its
    /// [cancel flag](Self::set_cancel_flag) must have been set.
    pub fn enlist(&self, address: Option<SocketAddr>, signal: impl Fn(Signal) + 'static) {
        let (locks, cancel) = (self.session_state.locks.clone(), self.cancel.clone());
        let transactions = move || {
            let ordinary = locks.transactions();
            ordinary.into_iter().chain(cancel.running()).collect()
        };
        self.session_state.activity.attach(Client {
            pid: Pid(self.session_state.connection_id),
            address,
            signal: Box::new(signal),
            transactions: Box::new(transactions),
        });
    }

    pub fn activity(&self) -> &Activity {
        &self.session_state.activity
    }

    /// Calls `report` for each variable that the client must know, and `reported` does not have.
    pub fn report_variables(&self, reported: &mut Reported, mut report: impl FnMut(&str, &str)) {
        self.session_state.variables.report(reported, |name, text| {
            if name == "application_name" {
                self.activity().name_application(text);
            }
            report(name, text);
        });
    }

    /// An EXECUTE counts as the statement that it names. `is_secret` says whether that EXECUTE's own text
    /// forbids showing its arguments.
    pub fn note_begun(
        &self,
        prepared: &Prepared,
        origin: Origin<'_>,
        parameters: &[Value],
        is_secret: bool,
    ) {
        if matches!(prepared.statement(), Statement::Execute(_)) {
            return;
        }
        let state = &self.session_state;
        if let Some(entry) = state.audit_entry(prepared, origin, parameters) {
            state.audit(&if is_secret {
                entry.without_literals()
            } else {
                entry
            });
        }
        let (scope, slow) = state.variables.scope(state.database_oid);
        let original = match origin {
            Origin::Lifted(text) => text,
            Origin::Nowhere | Origin::Bound(_) => "",
        };
        state.locks.take_round_trips();
        self.activity()
            .begin(&prepared.counted, scope, original, slow);
    }

    pub fn note_ended(&self, prepared: &Prepared, tag: CommandTag) {
        self.activity().end(Outcome {
            rows: tag.rows(),
            round_trips: self.session_state.locks.take_round_trips() as u64,
            is_fast: self.speculation_state.is_provisional(),
        });
        if let Statement::Session(SessionStatement::Commit(_) | SessionStatement::Rollback(_)) =
            prepared.statement()
        {
            self.activity().end_transaction(match tag {
                CommandTag::Plain("ROLLBACK") => Ending::Rollback,
                _ => Ending::Commit,
            });
        }
    }

    /// The client has been told of `error`, and the session has [failed](Self::fail).
    pub fn note_error(&self, error: &SqlError) {
        let is_conflict = error.state == types::SqlState::SERIALIZATION_FAILURE
            && error.message.starts_with("could not serialize access");
        self.activity().fail(error.state.code(), is_conflict);
        if self.block() == Block::Idle {
            self.activity().end_transaction(Ending::Rollback);
        }
    }

    pub fn note_batch_ended(&self) {
        if self.block() == Block::Idle && self.transaction.is_none() {
            self.session_state.clearance.borrow_mut().forget_catalogs();
        }
        // A transaction that was run again keeps its numbers, but its shards know only its later start.
        if self.block() == Block::Idle {
            (self.activity()).close_draws(self.session_state.last_commit.get());
        }
        self.activity().end_batch(match self.block() {
            Block::Idle => State::Idle,
            Block::Implicit => State::Active,
            Block::Explicit => State::InTransaction,
            Block::Failed => State::InFailedTransaction,
        });
    }
}

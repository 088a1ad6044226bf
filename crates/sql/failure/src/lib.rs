//! Why a statement failed, and whether running its transaction again could help.
//!
//! This is the one place where a transaction's errors become SQLSTATEs.

use std::rc::Rc;

use catalog::{Catalog, Index, Object, Table};
use coordinator::{Interruption, TxnError};
use types::{SqlError, SqlState};

#[derive(Debug)]
pub struct Failure {
    pub error: SqlError,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The statement or its data is at fault, and would be again.
    Refused,
    /// Another transaction changed one of its rows first. A retry can start at once.
    Conflict,
    /// A definition has changed its types since it was prepared. A retry must prepare it again.
    Redefined,
    /// It was chosen to break a deadlock. A retry can start at once.
    Deadlock,
    /// Part of the cluster was away. The transaction is certainly aborted, and can be run again.
    Interrupted,
    /// The same, but that part has been away for so long that a retry would only hold its connection.
    Unavailable,
    /// It may have committed, so it must never be run again.
    OutcomeUnknown,
    /// The same, and only its commit would have confirmed its numbers. Its sequences may have been
    /// altered, and may give those to others, so the session must end without showing them.
    NumbersUnconfirmed,
}

impl From<SqlError> for Failure {
    fn from(error: SqlError) -> Self {
        Self {
            error,
            cause: Cause::Refused,
        }
    }
}

impl From<TxnError> for Failure {
    fn from(error: TxnError) -> Self {
        let reason = error.to_string();
        let (cause, error) = match error {
            TxnError::Sql(error) => (Cause::Refused, error),
            TxnError::Duplicate(_) => (
                Cause::Refused,
                SqlError::new(SqlState::UNIQUE_VIOLATION, reason),
            ),
            TxnError::Held(_) | TxnError::LockTimeout(_) => (
                Cause::Refused,
                SqlError::new(SqlState::LOCK_NOT_AVAILABLE, reason),
            ),
            TxnError::SessionLockLost => (
                Cause::Refused,
                SqlError::new(SqlState::CONNECTION_FAILURE, reason)
                    .with_hint("Another session may hold it now. Connect again."),
            ),
            TxnError::TooOld => (
                Cause::Refused,
                SqlError::new(SqlState::SNAPSHOT_TOO_OLD, reason)
                    .with_hint("Nothing was committed. Start again from a newer snapshot."),
            ),
            TxnError::Conflict(_) => (Cause::Conflict, conflict()),
            TxnError::ReadBehindLock(_) => (Cause::Conflict, read_behind_lock()),
            TxnError::ActsOnStaleRead => (Cause::Conflict, stale_read()),
            TxnError::Deadlock if base::planted!("call-a-deadlock-unknown") => {
                return TxnError::OutcomeUnknown.into();
            }
            TxnError::StaleRead(_) | TxnError::Invalidated => {
                let message =
                    "could not serialize access due to read/write dependencies among transactions";
                let error = SqlError::new(SqlState::SERIALIZATION_FAILURE, message);
                (
                    Cause::Conflict,
                    error
                        .with_detail(reason)
                        .with_hint("Run the transaction again."),
                )
            }
            TxnError::Deadlock => (
                Cause::Deadlock,
                SqlError::new(SqlState::DEADLOCK_DETECTED, reason).with_hint(
                    "Run the transaction again. Changing rows in a fixed order avoids deadlocks.",
                ),
            ),
            TxnError::Interrupted(why) => (
                match why {
                    Interruption::NoMajority => Cause::Unavailable,
                    _ => Cause::Interrupted,
                },
                SqlError::new(SqlState::SERIALIZATION_FAILURE, reason)
                    .with_hint("Nothing was committed. Run the transaction again."),
            ),
            TxnError::OutcomeUnknown => (
                Cause::OutcomeUnknown,
                SqlError::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, reason)
                    .with_hint("Check whether it took effect before running it again."),
            ),
        };
        Self { error, cause }
    }
}

impl From<placement::Unavailable> for Failure {
    fn from(error: placement::Unavailable) -> Self {
        Self {
            error: SqlError::new(SqlState::SERIALIZATION_FAILURE, error.to_string()),
            cause: Cause::Interrupted,
        }
    }
}

impl Failure {
    /// A definition has committed between a statement's preparation and its run.
    pub fn overtaken() -> Self {
        let message =
            "could not serialize access due to a concurrent change of the statement's types";
        Self {
            error: SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
                .with_hint("Nothing was committed. Run the transaction again."),
            cause: Cause::Redefined,
        }
    }

    /// The failure of a read or a write of one of `tables` or of their indexes, naming the key at fault.
    pub fn naming_key(catalog: &Rc<Catalog>, tables: &[Rc<Table>], error: TxnError) -> Self {
        let (TxnError::Conflict(key)
        | TxnError::Duplicate(key)
        | TxnError::Held(key)
        | TxnError::StaleRead(key)) = &error
        else {
            return error.into();
        };
        let keeps_it = |index: &&Index| index.id == key.table();
        let holds_it =
            |it: &&Rc<Table>| it.id == key.table() || it.indexes.iter().any(|it| keeps_it(&it));
        let Some(table) = tables.iter().find(holds_it) else {
            return error.into();
        };
        let (name, index) = (&table.name, table.all_indexes().find(keeps_it));
        let shown = index.map(|index| pg_catalog::show_key(catalog, table, index, key));
        let columns = index.and_then(Index::columns);
        match (&error, index.zip(shown)) {
            (
                TxnError::Duplicate(_),
                Some((
                    Index {
                        name: constraint, ..
                    },
                    key,
                )),
            ) => {
                let message =
                    format!("duplicate key value violates unique constraint \"{constraint}\"");
                SqlError::new(SqlState::UNIQUE_VIOLATION, message)
                    .with_detail_from(format!("Key {key} already exists."), table.oid.0, columns)
                    .with_table(name)
                    .with_constraint(constraint)
                    .into()
            }
            (TxnError::Held(_), _) => {
                let message = format!("could not obtain lock on row in relation \"{name}\"");
                SqlError::new(SqlState::LOCK_NOT_AVAILABLE, message).into()
            }
            (_, named) => {
                let what = named.map_or("A row".to_owned(), |(_, key)| format!("Key {key}"));
                let detail =
                    format!("{what} of table \"{name}\" was changed after this transaction began.");
                let error = match error {
                    TxnError::StaleRead(_) => Self::from(error).error,
                    _ => conflict(),
                };
                Self {
                    error: error
                        .with_detail_from(detail, table.oid.0, columns)
                        .with_table(name),
                    cause: Cause::Conflict,
                }
            }
        }
    }

    /// A statement at READ COMMITTED has met rows of two moments, and cannot be retried.
    pub fn mixed_keys() -> Self {
        let detail = "Another transaction changed the rows that this statement names, as it ran.";
        let (error, cause) = (conflict().with_detail(detail), Cause::Conflict);
        Self { error, cause }
    }

    pub fn restarted_sequence(name: &str) -> Self {
        let detail = format!("Sequence \"{name}\" was altered or dropped under this transaction.");
        let (error, cause) = (conflict().with_detail(detail), Cause::Conflict);
        Self { error, cause }
    }

    /// The role that made a transaction's definitions has since lost a right that they may have needed.
    pub fn demoted_author() -> Self {
        let detail = "A role that this transaction relied on has lost a right.";
        let (error, cause) = (conflict().with_detail(detail), Cause::Conflict);
        Self { error, cause }
    }

    /// A statement was run blind, or described on a guess, for want of a snapshot. It must be run again with one.
    pub fn needs_snapshot() -> Self {
        TxnError::Interrupted(Interruption::NeedsSnapshot).into()
    }

    /// Whether it may have come of the values that the statement met. A routine may raise any code,
    /// so only those of connections, transactions, resources, waits and faults are taken not to have.
    /// Nor has a syntax error in the client's own text.
    pub fn is_of_data(&self) -> bool {
        let others = [
            "08", "25", "40", "53", "54", "55P03", "57", "58", "72", "XX",
        ];
        let code = self.error.state.code();
        let is_misspelt =
            self.error.state == SqlState::SYNTAX_ERROR && self.error.context.is_none();
        self.cause == Cause::Refused
            && !is_misspelt
            && !others.iter().any(|it| code.starts_with(it))
    }

    pub fn is_of_an_outage(&self) -> bool {
        matches!(self.cause, Cause::Interrupted | Cause::Unavailable)
            && self.error != Self::needs_snapshot().error
    }

    /// `None` if the table is gone, or which it was is not known.
    pub fn concurrent_definition(table: Option<&Rc<Table>>) -> Self {
        let error = match table.map(|table| &table.name) {
            Some(name) => conflict().with_table(name).with_detail(format!(
                "The definition of table \"{name}\" was changed after this transaction began."
            )),
            None => conflict()
                .with_detail("A table was dropped or changed after this transaction began."),
        };
        let cause = Cause::Conflict;
        Self { error, cause }
    }

    /// The same of an object of any kind.
    pub fn redefined(object: Option<&Object>) -> Self {
        match object {
            Some(object) => Self::redefined_as(object.kind_word(), object.name()),
            None => Self::concurrent_definition(None),
        }
    }

    /// The same, of an object that was of this kind and name.
    pub fn redefined_as(kind: &str, name: &str) -> Self {
        let error = match kind {
            "table" => conflict().with_table(name),
            _ => conflict(),
        };
        let detail = format!(
            "The definition of {kind} \"{name}\" was changed after this transaction began."
        );
        let (error, cause) = (error.with_detail(detail), Cause::Conflict);
        Self { error, cause }
    }

    /// A transaction's change to `table` has copied, or would destroy, rows that its snapshot does not show.
    pub fn unseen_rows(table: Option<&Rc<Table>>) -> Self {
        let name = table.map_or("", |it| &it.name);
        let error = conflict().with_table(name).with_detail(format!(
            "Rows of table \"{name}\" were changed after this transaction began, and before it \
             locked the table."
        ));
        let cause = Cause::Conflict;
        Self { error, cause }
    }

    pub fn newly_published(table: &str) -> Self {
        let error = conflict().with_table(table).with_detail(format!(
            "Table \"{table}\" became part of a change feed, or its publication was altered, after this transaction changed it."
        ));
        let cause = Cause::Conflict;
        Self { error, cause }
    }

    /// The failure of a commit that was only in aid of another transaction, and can be repeated.
    pub fn of_side_effect(error: TxnError) -> Self {
        match error {
            TxnError::OutcomeUnknown => TxnError::Interrupted(Interruption::LocksLost).into(),
            error => error.into(),
        }
    }

    /// A feed's errors are made for a replication connection, and have lost their causes. In a
    /// statement an outage must be known for one, or a routine's handler would swallow it.
    pub fn of_a_feed(failure: impl Into<Self>) -> Self {
        let failure = failure.into();
        match (failure.cause, failure.error.state) {
            (Cause::Refused, SqlState::CANNOT_CONNECT_NOW | SqlState::SERIALIZATION_FAILURE) => {
                Self {
                    error: SqlError::new(SqlState::SERIALIZATION_FAILURE, &failure.error.message),
                    cause: Cause::Interrupted,
                }
            }
            _ => failure,
        }
    }

    /// The failure of a blind commit that went unanswered.
    pub fn of_unknown_blind_commit(has_drawn: bool) -> Self {
        let mut failure = Self::from(TxnError::OutcomeUnknown);
        if has_drawn && !base::planted!("show-unconfirmed-numbers") {
            failure.cause = Cause::NumbersUnconfirmed;
        }
        failure
    }

    pub fn index_under_construction(index: &str) -> Self {
        let detail = format!("Another session is still building index \"{index}\".");
        let (error, cause) = (conflict().with_detail(detail), Cause::Conflict);
        Self { error, cause }
    }

    pub fn unfinished_build(index: &str) -> Self {
        let message =
            format!("part of the cluster is away, and index \"{index}\" is not built yet");
        let error = SqlError::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message)
            .with_hint("The build goes on when it can. Look for pg_index.indisvalid.");
        let cause = Cause::OutcomeUnknown;
        Self { error, cause }
    }
}

/// Makes an error true of a request of which part has committed. It must then neither say that nothing
/// has, nor bear a code on which clients run a request again.
pub fn own_up_to_a_commit(error: &mut SqlError) {
    const RUN_AGAIN: [SqlState; 6] = [
        SqlState::SERIALIZATION_FAILURE,
        SqlState::DEADLOCK_DETECTED,
        SqlState::INSUFFICIENT_RESOURCES,
        SqlState::ADMIN_SHUTDOWN,
        SqlState::CONNECTION_FAILURE,
        SqlState::SNAPSHOT_TOO_OLD,
    ];
    if RUN_AGAIN.contains(&error.state) {
        let (code, why) = (error.state.code(), &error.message);
        error.message = format!("part of the request has committed, and then it met {code}: {why}");
        error.state = SqlState::STATEMENT_COMPLETION_UNKNOWN;
    }
    // The other classes are of SQL and of data, and their hints say nothing of what was committed.
    if ["40", "53", "54", "55", "57", "58", "XX"].contains(&&error.state.code()[..2]) {
        let hint = "What was committed stays. Check how far the request got before you repeat it.";
        error.hint = Some(hint.to_owned());
    }
}

fn read_behind_lock() -> SqlError {
    let detail = "What this statement reads has changed since the transaction's snapshot. That is older than \
                  a lock which it has taken, and what it read earlier keeps it from moving.";
    conflict().with_detail(detail).with_hint(
        "Run the transaction again. Taking locks before reading avoids this. To keep one snapshot \
         whatever is locked, use BEGIN ISOLATION LEVEL REPEATABLE READ.",
    )
}

fn stale_read() -> SqlError {
    let detail = "An earlier read gave data that another transaction had already changed, because this \
                  transaction's snapshot could not move forward. So it may not write or lock anything.";
    conflict()
        .with_detail(detail)
        .with_hint("Run the transaction again.")
}

fn conflict() -> SqlError {
    let message = "could not serialize access due to concurrent update";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint(
        "Run the transaction again. To wait for the other instead, read the row with \
         SELECT ... FOR UPDATE, or use READ COMMITTED.",
    )
}

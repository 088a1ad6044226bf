//! Which snapshot a statement reads: its transaction's, its own at READ COMMITTED, or one imported.
//!
//! `SET TRANSACTION SNAPSHOT` reads as another transaction does, or as of an earlier time.
//! A snapshot is only a timestamp, so its name works on any coordinator, and outlives its exporter.

use base::{Generation, Timestamp};
use catalog_store::Catalogs;
use coordinator::{Arrival, Calendar, Interruption, Isolation, TimeOfDay, Transaction, TxnError};
use jiff::SignedDuration;
use parser::ast::{Access, IsolationLevel};
use types::{SqlError, SqlState};

use super::{Block, Session};
use crate::effects::Effect;
use crate::execute::Snapshot;
use crate::{Cause, Failure, SessionState};

impl Session {
    /// Tells it, before each message, how often its connection has received input by now.
    pub fn note_arrival(&mut self, receipts: u64) {
        self.session_state.arrival = Arrival(receipts);
    }

    /// Adds to a serialization failure at the default level how to have PostgreSQL's default instead.
    pub fn suggest_read_committed(&self, failure: &mut Failure) {
        let (error, session_state) = (&mut failure.error, &self.session_state);
        // A routine's own error is left as it was raised.
        if error.state != SqlState::SERIALIZATION_FAILURE
            || failure.cause == Cause::Refused
            || session_state.variables.named_isolation().is_some()
        {
            return;
        }
        let hint = error.hint.take();
        error.hint = Some(format!(
            "{} If the application expects PostgreSQL's default level, READ COMMITTED, run: \
             ALTER DATABASE {} SET default_transaction_isolation = 'read committed'",
            hint.as_deref().unwrap_or("Run the transaction again."),
            types::identifier::quote(&session_state.database),
        ));
    }

    /// Readies the block's transaction for a statement, and says where that is to get its snapshot. The
    /// transaction begins now, if this is its first.
    pub(super) async fn ready_transaction(&mut self) -> Result<Snapshot, Failure> {
        if self.transaction.is_some() {
            self.describe_statement();
            return Ok(Snapshot::Next);
        }
        (self.session_state.clearance.get_mut()).start(self.engine.host().now());
        let mut transaction = match self.predecessor.take() {
            Some(failed) => Box::pin(self.engine.coordinator().begin_again(failed)).await?,
            None => self.engine.begin().await?,
        };
        if let Some(first_run) = self.first_run.take() {
            transaction.set_first_run(first_run);
        }
        let epoch = self.adopt(transaction).catalog_epoch();
        self.describe_statement();
        self.guess.check(Some(epoch))?;
        Ok(Snapshot::Present)
    }

    /// Readies the transaction and takes the statement's snapshot too, for one that needs that before
    /// it gets to the runner.
    pub(super) async fn take_snapshot(&mut self) -> Result<(), Failure> {
        if self.ready_transaction().await? == Snapshot::Next {
            let transaction = self.transaction.as_mut().expect("it has begun");
            (self.session_state)
                .advance_snapshot(self.engine.executor(), transaction)
                .await?;
        }
        Ok(())
    }

    /// Gives the transaction the session's settings for its next statement.
    pub(super) fn describe_statement(&mut self) {
        self.session_state.is_in_block = self.state.block == Block::Explicit;
        let transaction = self.transaction.as_mut().expect("it has begun");
        let actor = self.session_state.variables.actor();
        transaction.act_for([actor.session.0, actor.current.0]);
    }

    pub(super) fn adopt(&mut self, mut transaction: Transaction) -> &mut Transaction {
        transaction.isolate(self.isolation());
        if self.session_state.variables.named_isolation().is_none() {
            transaction.fence_reads(Some(self.session_state.arrival));
        }
        self.session_state.began_read_only = self.session_state.variables.access()
            == Access::ReadOnly
            && self.state.savepoints.len() == 0;
        transaction.join(&self.session_state.locks);
        (0..self.state.savepoints.len()).for_each(|_| transaction.set_savepoint());
        self.transaction.insert(transaction)
    }

    /// For the end of a CALL or a DO whose block may go on. If that has begun a transaction, the
    /// client's next statements must not inherit a level that was chosen only for the procedure.
    pub(super) async fn take_over_from_procedure(&mut self) -> Result<(), Failure> {
        let SessionState {
            calls,
            variables,
            effects,
            ..
        } = &self.session_state;
        if calls.is_transaction_new() {
            self.transaction = None;
            effects.clear_all_but_commits();
        }
        if calls.is_level_lowered() {
            variables.unname_isolation();
            if let Some(transaction) = &mut self.transaction {
                transaction.raise_to_default_level().await?;
            }
        }
        Ok(())
    }

    /// At READ COMMITTED, lets the next statement see all that has been acknowledged by now.
    pub(super) async fn refresh_snapshot(&mut self) -> Result<(), Failure> {
        match &mut self.transaction {
            Some(transaction) => refresh(transaction).await,
            None => Ok(()),
        }
    }

    pub(super) fn isolation(&self) -> Isolation {
        match self.session_state.variables.isolation() {
            IsolationLevel::ReadUncommitted | IsolationLevel::ReadCommitted => {
                Isolation::ReadCommitted
            }
            IsolationLevel::RepeatableRead => Isolation::RepeatableRead,
            IsolationLevel::Serializable => Isolation::Serializable,
        }
    }

    pub(super) async fn import_snapshot(&mut self, name: &str) -> Result<(), Failure> {
        if self.transaction.is_some() || self.state.savepoints.len() > 0 {
            let message = "SET TRANSACTION SNAPSHOT must be called before any query";
            return Err(SqlError::new(SqlState::ACTIVE_SQL_TRANSACTION, message).into());
        }
        if self.isolation() == Isolation::ReadCommitted {
            let message = "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message).into());
        }
        self.speculation_state.turn_ordinary()?;
        let transaction = self.engine.begin().await?;
        let now = transaction.snapshot();
        let snapshot = match name.parse() {
            Ok(timestamp) => Some(Timestamp(timestamp)),
            Err(_) => {
                let calendar = self.engine.coordinator().calendar(Timestamp::ZERO).await?;
                moment_named(name, now, &calendar)
            }
        };
        let snapshot = snapshot.ok_or_else(|| {
            invalid(name).with_hint(
                "Give what pg_export_snapshot() returned, a time such as \
                 '2031-05-17 09:30:00+00', or one such as '2 minutes ago'.",
            )
        })?;
        if snapshot > now {
            return Err(invalid(name).with_detail("It is in the future.").into());
        }
        self.refuse_if_unproven(snapshot, &transaction).await?;
        self.session_state.clearance.get_mut().expire();
        self.adopt(transaction).import_snapshot(snapshot);
        self.session_state.effects.note(Effect::ImportedSnapshot);
        Ok(())
    }

    /// The shards refuse a moment whose commits a recovery has discarded. But one that could not tell
    /// what it had lost has discarded nothing, and such a moment may not read as it did before.
    async fn refuse_if_unproven(
        &self,
        moment: Timestamp,
        now: &Transaction,
    ) -> Result<(), TxnError> {
        if now.generation() == Generation::default() {
            return Ok(());
        }
        let recovery = (self.engine.coordinator().router()).incarnation(now.generation());
        let recovery = recovery
            .await
            .ok_or(TxnError::Interrupted(Interruption::OracleUnavailable))?;
        match recovery
            .unproven()
            .is_some_and(|span| span.contains(moment))
        {
            true if !base::planted!("read-an-unproven-moment") => Err(TxnError::TooOld),
            _ => Ok(()),
        }
    }
}

async fn refresh(txn: &mut Transaction) -> Result<(), Failure> {
    if txn.isolation() == Isolation::ReadCommitted
        && !base::planted!("keep-the-first-statements-snapshot")
    {
        Box::pin(txn.refresh()).await?;
    }
    Ok(())
}

impl SessionState {
    /// Readies `txn` for a statement that is not its first. At the default level, that keeps the
    /// statement's reads from being older than the locks so far, or than the statement's arrival.
    ///
    /// A read can move the snapshot only within its epoch, since its plan is made by then. So if
    /// definitions have changed, as they do when this very transaction locks a table, it is tried now.
    pub(crate) async fn advance_snapshot(
        &self,
        executor: &crate::execute::Executor,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        txn.check_settled()?;
        refresh(txn).await?;
        // A transaction that can never write cannot act on what it reads.
        let may_write = !self.began_read_only || self.variables.access() != Access::ReadOnly;
        if !txn.begin_statement(may_write.then_some(self.arrival))
            || executor.coordinator.likely_catalog() <= txn.catalog_epoch()
        {
            return Ok(());
        }
        // A cursor could not give its rows from there. A statement that needs the move tries it itself.
        if Box::pin(txn.has_outdated_cursor()).await? {
            return Ok(());
        }
        Box::pin(self.refresh_across_epochs(&executor.catalogs, txn)).await
    }

    /// Moves `txn`'s snapshot to the present, if all that it has read and relied on still holds.
    pub(crate) async fn refresh_across_epochs(
        &self,
        catalogs: &Catalogs,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        (catalogs.refresh_across_epochs(self.database_oid, &self.draft, txn)).await
    }
}

/// The timestamp at a time that is written with its zone, or as a time ago.
fn moment_named(name: &str, now: Timestamp, calendar: &Calendar) -> Option<Timestamp> {
    let nanoseconds = match name.parse::<jiff::Timestamp>() {
        Ok(time) => time.as_nanosecond(),
        Err(_) => {
            i128::from(calendar.time_of(now).0) + name.parse::<SignedDuration>().ok()?.as_nanos()
        }
    };
    Some(calendar.moment_at(TimeOfDay::nearest(nanoseconds)))
}

fn invalid(name: &str) -> SqlError {
    let message = format!("invalid snapshot identifier: \"{name}\"");
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000_000;

    #[test]
    fn a_moment_is_named_by_a_time_with_its_zone_or_a_time_ago() {
        let at = |name| {
            moment_named(name, Timestamp(1000 * SECOND), &Calendar::default()).map(|it| it.0)
        };
        assert_eq!(
            at("1970-01-01 00:01:00.5+00"),
            Some(60 * SECOND + SECOND / 2)
        );
        assert_eq!(at("1970-01-01T02:01:00+02:00"), Some(60 * SECOND));
        assert_eq!(at("2 minutes ago"), Some(880 * SECOND));
        assert_eq!(at("9999-01-01 00:00:00Z"), Some(u64::MAX));
        for name in ["", "1970-01-01 00:01:00", "00000003-0000001B-1", "-5"] {
            assert_eq!(at(name), None, "{name}");
        }
    }
}

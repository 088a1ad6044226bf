//! The commands of a replication connection, but for the sending of changes.

use changefeed::{Feed, Given, Lease, Plugin, Slots, SnapshotAction, lsn};
use coordinator::Isolation;
use types::wire::Encoding;
use types::{Lsn, SqlError, SqlState, Value};

use super::{Block, Session};
use crate::Failure;
use crate::effects::Effect;

/// The one row that a command returns, with each column's name.
pub type NamedRow = Vec<(&'static str, Value)>;

impl Session {
    /// How long the consumer of its change feed may stay silent. `None` for no limit.
    pub fn wal_sender_timeout(&self) -> Option<std::time::Duration> {
        self.session_state.variables.wal_sender_timeout()
    }

    /// Makes it a replication connection, if its role may have one.
    pub async fn allow_replication(&mut self) -> Result<(), SqlError> {
        let state = &mut self.session_state;
        (state.require_replication(self.engine.executor(), state.login.oid, "start walsender"))
            .await?;
        state.replication.takes_commands = true;
        Ok(())
    }

    /// Whether a result that is an array of a domain is described by its own type, as in PostgreSQL.
    /// Debezium's snapshot has null for it otherwise. Other clients are promised the base's array
    /// type, for which their drivers give a list and not a string.
    pub fn names_arrays_of_domains(&self) -> bool {
        (self.session_state.variables.show("application_name"))
            .is_ok_and(|it| it.starts_with("Debezium"))
    }

    pub fn takes_replication_commands(&self) -> bool {
        self.session_state.replication.takes_commands
    }

    /// Fails if its role could no longer log in, or has lost the attribute REPLICATION.
    pub async fn check_may_replicate(&self) -> Result<(), SqlError> {
        let state = &self.session_state;
        (state.require_replication(
            self.engine.executor(),
            state.login.oid,
            "use replication slots",
        ))
        .await
    }

    pub async fn identify_system(&self) -> Result<NamedRow, Failure> {
        self.check_may_replicate().await?;
        let executor = self.engine.executor();
        let (cluster, now) = (
            executor.placement.map().cluster(),
            executor.coordinator.now().await?,
        );
        Ok(vec![
            ("systemid", cluster.to_string().into()),
            ("timeline", 1.into()),
            ("xlogpos", lsn::after(now).to_string().into()),
            ("dbname", self.session_state.database.as_str().into()),
        ])
    }

    pub async fn create_slot(
        &mut self,
        name: &str,
        plugin: Plugin,
        is_temporary: bool,
        snapshot: SnapshotAction,
    ) -> Result<NamedRow, Failure> {
        self.check_block_for(snapshot)?;
        let temporaries = is_temporary.then_some(&self.session_state.replication.temporaries);
        let start = self
            .slots()
            .await?
            .create(name, plugin, temporaries, || {
                self.session_state.shield.raise()
            })
            .await?;
        self.session_state.audit_slot("created", name);
        if snapshot == SnapshotAction::Use {
            self.session_state.effects.note(Effect::Committed);
            self.import_snapshot(&start.to_string()).await?;
        }
        let exported = (snapshot == SnapshotAction::Export).then(|| start.to_string());
        Ok(vec![
            ("slot_name", name.into()),
            ("consistent_point", lsn::after(start).to_string().into()),
            ("snapshot_name", exported.into()),
            ("output_plugin", plugin.name().into()),
        ])
    }

    fn check_block_for(&self, snapshot: SnapshotAction) -> Result<(), SqlError> {
        let is_fresh = self.state.block == Block::Explicit
            && self.isolation() == Isolation::RepeatableRead
            && !self.has_transaction()
            && self.state.savepoints.len() == 0;
        match snapshot {
            SnapshotAction::Export => {
                self.refuse_inside_block("CREATE_REPLICATION_SLOT ... (SNAPSHOT 'export')")
            }
            SnapshotAction::Use if !is_fresh => Err(SqlError::new(
                SqlState::ACTIVE_SQL_TRANSACTION,
                "CREATE_REPLICATION_SLOT ... (SNAPSHOT 'use') must come first in a REPEATABLE READ transaction",
            )),
            SnapshotAction::Use | SnapshotAction::Nothing => Ok(()),
        }
    }

    pub async fn drop_slot(&self, name: &str, waits: bool) -> Result<(), Failure> {
        let own = &self.session_state.replication.temporaries;
        let committing = || self.session_state.shield.raise();
        self.slots()
            .await?
            .drop(name, own, waits, committing)
            .await?;
        self.session_state.audit_slot("dropped", name);
        Ok(())
    }

    pub async fn acquire_slot(&self, name: &str) -> Result<Lease, Failure> {
        let own = &self.session_state.replication.temporaries;
        Ok(self.slots().await?.acquire(name, own).await?)
    }

    pub async fn open_feed<'a>(
        &self,
        lease: &'a Lease,
        from: Lsn,
        options: &[Given],
    ) -> Result<Feed<'a>, Failure> {
        if self.encoding() != Encoding::Utf8 {
            return Err(SqlError::unsupported(
                "replication with a client_encoding other than UTF8",
            )
            .into());
        }
        self.session_state.audit_slot("began to read", lease.name());
        (self
            .session_state
            .open_feed(self.engine.executor(), lease, from, options))
        .await
    }

    async fn slots(&self) -> Result<Slots, SqlError> {
        self.check_may_replicate().await?;
        Ok(self.session_state.slots(self.engine.executor()))
    }
}

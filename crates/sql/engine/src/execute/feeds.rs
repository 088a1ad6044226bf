//! What a change feed needs of the engine, and who may have one.

use std::rc::Rc;

use base::LocalFuture;
use catalog::{Catalog, Oid};
use catalog_store::Catalogs;
use changefeed::{Client, Feed, Given, History, Lease, Options, Slots};
use coordinator::Transaction;
use types::{Lsn, SqlError};

use super::Executor;
use crate::{Failure, SessionState};

struct Database(Catalogs, Oid);

impl History for Database {
    fn catalog<'a>(
        &'a self,
        txn: &'a Transaction,
    ) -> LocalFuture<'a, Result<Rc<Catalog>, SqlError>> {
        Box::pin(async { self.0.committed(self.1, txn).await.map_err(|it| it.error) })
    }
}

impl SessionState {
    pub(crate) fn slots(&self, executor: &Executor) -> Slots {
        let client = Client {
            pid: self.connection_id,
            database: self.database_oid,
            role: self.login.oid,
            application: self.variables.show("application_name").unwrap_or_default(),
        };
        let (host, coordinator) = (executor.host.clone(), executor.coordinator.clone());
        Slots {
            host,
            coordinator,
            databases: Rc::new(executor.catalogs.clone()),
            client,
        }
    }

    /// A slot shows every table of its database, whatever has been granted. So, as in PostgreSQL, any
    /// `deed` with one takes the attribute REPLICATION.
    pub(crate) async fn require_replication(
        &self,
        executor: &Executor,
        role: Oid,
        deed: &str,
    ) -> Result<(), SqlError> {
        let shared = executor.catalogs.for_login().await?;
        catalog::Actor::new(self.login.oid).check_in(self.database_oid, &shared)?;
        match shared.rights(role).has_attribute(|it| it.replicates) {
            true => Ok(()),
            false => Err(catalog::denied(format!(
                "must be superuser or replication role to {deed}"
            ))),
        }
    }

    pub(crate) fn audit_slot(&self, deed: &str, slot: &str) {
        let (user, connection) = (&self.login.name, self.connection_id);
        tracing::info!(target: "audit", ?user, connection, ?slot, "{deed} a replication slot");
    }

    pub(crate) async fn open_feed<'a>(
        &self,
        executor: &Executor,
        lease: &'a Lease,
        from: Lsn,
        options: &[Given],
    ) -> Result<Feed<'a>, Failure> {
        let options = Options::new(lease.plugin(), options)?;
        let history = Rc::new(Database(executor.catalogs.clone(), self.database_oid));
        Ok(Feed::open(lease, from, options, self.variables.style(), history).await?)
    }
}

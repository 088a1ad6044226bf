//! What a change feed needs of the engine, and who may have one.

use std::rc::Rc;

use base::LocalFuture;
use catalog::{Catalog, Oid, Table};
use changefeed::{Client, Feed, Given, History, Lease, Options, RowPages, Slots, Temporaries};
use coordinator::{Reader, Transaction};
use futures_util::stream::try_unfold;
use types::{Lsn, SqlError};

use crate::catalog::{Catalogs, TableRows};
use crate::execute::Executor;
use crate::{Failure, SessionState};

/// No rollback changes any of this.
#[derive(Default)]
pub struct ReplicationState {
    /// Whether the session was opened with `replication=database`.
    pub takes_commands: bool,
    pub temporaries: Temporaries,
}

struct Database(Catalogs, Oid);

impl History for Database {
    fn catalog<'a>(
        &'a self,
        txn: &'a Transaction,
    ) -> LocalFuture<'a, Result<Rc<Catalog>, SqlError>> {
        Box::pin(async { self.0.committed(self.1, txn).await.map_err(|it| it.error) })
    }

    fn rows(&self, reader: &Reader, table: &Table) -> RowPages {
        Box::pin(try_unfold(
            TableRows::any(reader, table, None),
            async |mut rows| {
                let page = rows.next().await.map_err(|it| it.error)?;
                Ok(page.map(|page| (page, rows)))
            },
        ))
    }
}

impl changefeed::Databases for Catalogs {
    fn decode_whole<'a>(
        &'a self,
        database: Oid,
        is_on: bool,
        txn: &'a mut Transaction,
    ) -> LocalFuture<'a, Result<(), SqlError>> {
        let set = async move {
            if self.committed(database, txn).await?.is_decoded_whole != is_on {
                crate::catalog::set_decoded_whole(database, is_on, txn).await?;
            }
            Ok(())
        };
        Box::pin(async { set.await.map_err(|it: Failure| it.error) })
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
        match executor
            .catalogs
            .for_login()
            .await?
            .rights(role)
            .has_attribute(|it| it.replicates)
        {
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

//! What one consumer is given of a database, at any moment of its past.

use std::rc::Rc;

use base::{HashMap, Key, Timestamp};
use bytes::Bytes;
use catalog::{Catalog, Oid, Publication};
use coordinator::{Transaction, TxnError};
use types::{SqlError, SqlState};

use crate::net::Relations;
use crate::relation::Relation;
use crate::source::{RETRY_PAUSE, Source};
use crate::{History, Lease};

/// A slot's database, and what its consumer has asked for.
pub struct Subscription<'a> {
    pub lease: &'a Lease,
    pub history: Rc<dyn History>,
    pub publications: Option<Vec<String>>,
}

/// What is published under one catalog.
pub struct Published {
    pub catalog: Rc<Catalog>,
    publications: Option<Vec<Rc<Publication>>>,
    /// Those that have been asked for so far.
    relations: HashMap<Oid, Option<Rc<Relation>>>,
}

impl Published {
    /// `None` for a table that is not published, or is another database's.
    pub fn relation(&mut self, table: Oid) -> Result<Option<Rc<Relation>>, SqlError> {
        if let Some(known) = self.relations.get(&table) {
            return Ok(known.clone());
        }
        let Some(stored) = self.catalog.table(table) else {
            return Ok(None);
        };
        let relation = Relation::of(&self.catalog, stored, self.publications.as_deref())?;
        Ok(self
            .relations
            .entry(table)
            .or_insert(relation.map(Rc::new))
            .clone())
    }

    pub fn all_relations(&mut self) -> Result<Relations, SqlError> {
        let mut all = Relations::default();
        for table in self.catalog.clone().tables() {
            all.extend(self.relation(table.oid)?.map(|it| (table.id, it)));
        }
        Ok(all)
    }
}

impl Subscription<'_> {
    pub async fn published_at(&self, moment: Timestamp) -> Result<Published, TxnError> {
        self.published_in(self.catalog_at(moment).await?).await
    }

    pub async fn published_in(&self, catalog: Rc<Catalog>) -> Result<Published, TxnError> {
        let publications = self.publications_in(&catalog).await?;
        Ok(Published {
            catalog,
            publications,
            relations: HashMap::default(),
        })
    }

    /// A name that none had then stands for the one that has it today, which may have been renamed
    /// since, or have had nothing to publish yet. If none has it today, that is an error.
    async fn publications_in(
        &self,
        catalog: &Catalog,
    ) -> Result<Option<Vec<Rc<Publication>>>, TxnError> {
        let Some(names) = &self.publications else {
            return Ok(None);
        };
        let mut found = Vec::new();
        for name in names {
            if let Some(publication) = catalog.publication_named(name) {
                found.push(publication.clone());
                continue;
            }
            let today = self.catalog_at(Timestamp(u64::MAX)).await?;
            let Some(bearer) = today.publication_named(name) else {
                let message = format!("publication \"{name}\" does not exist");
                return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message).into());
            };
            found.extend(catalog.publication(bearer.oid).cloned());
        }
        Ok(Some(found))
    }

    async fn catalog_at(&self, moment: Timestamp) -> Result<Rc<Catalog>, TxnError> {
        self.read_at(moment, async |txn| Ok(self.history.catalog(txn).await?))
            .await
    }

    pub async fn row_at(&self, moment: Timestamp, key: &Key) -> Result<Option<Bytes>, TxnError> {
        let rows = self.read_at(moment, async |txn| txn.get(std::slice::from_ref(key)).await);
        Ok(rows.await?.pop().flatten())
    }

    /// Waits for as long as the nodes that it needs are down.
    async fn read_at<T>(
        &self,
        moment: Timestamp,
        read: impl AsyncFn(&Transaction) -> Result<T, TxnError>,
    ) -> Result<T, TxnError> {
        loop {
            let load = async { read(&self.as_of(moment).await?).await };
            match load.await {
                Err(TxnError::Interrupted(_)) => {}
                Err(TxnError::Sql(it)) if it.state == SqlState::SERIALIZATION_FAILURE => {}
                Err(TxnError::Sql(it)) if it.state == SqlState::SNAPSHOT_TOO_OLD => {
                    // The stream can say why.
                    Source::after(self.lease, moment, &[]).fetch().await?;
                    return Err(it.into());
                }
                outcome => return outcome,
            }
            self.lease.slots().host.sleep(RETRY_PAUSE).await;
        }
    }

    /// As of the present, if that is earlier.
    pub async fn as_of(&self, moment: Timestamp) -> Result<Transaction, TxnError> {
        let mut txn = self.lease.slots().coordinator.begin().await?;
        txn.import_snapshot(moment.min(txn.snapshot()));
        Ok(txn)
    }
}

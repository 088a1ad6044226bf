//! What one consumer is given of a database, at any moment of its past.

use std::rc::Rc;

use base::{HashMap, Key, TableId, Timestamp};
use bytes::Bytes;
use catalog::{Catalog, Oid, Publication};
use coordinator::{Transaction, TxnError};
use types::{SqlError, SqlState};

use crate::net::Relations;
use crate::relation::{Relation, unsendable};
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
    absent: Vec<Absent>,
    /// Those that have been asked for so far.
    relations: HashMap<Oid, Option<Rc<Relation>>>,
}

/// A name that the consumer has asked for, and that no publication has in this catalog.
struct Absent {
    name: String,
    /// Whether the publication that has it today is here under another.
    is_renamed: bool,
}

impl Published {
    /// Whether any publication that the consumer has asked for is absent.
    pub fn lacks_any(&self) -> bool {
        !self.absent.is_empty()
    }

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

    /// While a publication is absent, every table, by where its rows are.
    pub fn unserved(&self) -> HashMap<TableId, Oid> {
        let tables = (self.absent.first().into_iter()).flat_map(|_| self.catalog.tables());
        tables.map(|it| (it.id, it.oid)).collect()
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
        let published = self.published_in(self.catalog_at(moment).await?).await?;
        for name in self.publications.iter().flatten() {
            if !published.absent.iter().any(|it| it.name == *name) {
                self.lease.sightings().note(name, moment);
            }
        }
        Ok(published)
    }

    /// A name that none had then stands for the one that has it today, which may have been renamed
    /// since, or not yet have been made. If none has it today, that is an error.
    pub async fn published_in(&self, catalog: Rc<Catalog>) -> Result<Published, TxnError> {
        let (mut found, mut absent) = (Vec::new(), Vec::new());
        for name in self.publications.iter().flatten() {
            if let Some(publication) = catalog.publication_named(name) {
                found.push(publication.clone());
                continue;
            }
            let today = self.catalog_at(Timestamp(u64::MAX)).await?;
            let Some(bearer) = today.publication_named(name) else {
                let message = format!("publication \"{name}\" does not exist");
                return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message).into());
            };
            let renamed = catalog.publication(bearer.oid);
            found.extend(renamed.cloned());
            absent.push(Absent {
                name: name.clone(),
                is_renamed: renamed.is_some(),
            });
        }
        Ok(Published {
            catalog,
            publications: self.publications.as_ref().and(Some(found)),
            absent,
            relations: HashMap::default(),
        })
    }

    /// Ends the feed if `commit` has changed this table while a publication that the consumer relies on was
    /// absent. As in PostgreSQL, it does not matter which tables that had before, or has today.
    pub async fn check_served(
        &self,
        published: &Published,
        table: Oid,
        commit: Timestamp,
        has_definitions: bool,
    ) -> Result<(), TxnError> {
        if !published.lacks_any() {
            return Ok(());
        }
        // The commit may have dropped it or made it. Otherwise it is another database's.
        let mut catalog = published.catalog.clone();
        for moment in [Timestamp(commit.0 - 1), commit] {
            if has_definitions && catalog.table(table).is_none() {
                catalog = Box::pin(self.catalog_at(moment)).await?;
            }
        }
        let Some(table) = catalog.table(table).filter(|it| it.is_publishable()) else {
            return Ok(());
        };
        let may_have_given = |name: &str| {
            (catalog.publication_named(name))
                .is_none_or(|it| catalog.published_as(it, table).is_some())
        };
        let sightings = self.lease.sightings();
        let is_relied_on = |it: &&Absent| {
            sightings.was_found(&it.name, commit)
                || !it.is_renamed && sightings.inherits(&it.name, commit, may_have_given)
        };
        let Some(Absent { name, .. }) = published.absent.iter().find(is_relied_on) else {
            return Ok(());
        };
        let cause = format!("publication \"{name}\" did not exist when they were made");
        Err(unsendable(SqlState::UNDEFINED_OBJECT, &table.name, commit, &cause).into())
    }

    pub async fn catalog_at(&self, moment: Timestamp) -> Result<Rc<Catalog>, TxnError> {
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

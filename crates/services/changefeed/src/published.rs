//! What one consumer is given of a database, at any moment of its past.

use std::rc::Rc;

use base::{HashMap, Key, TableId, Timestamp};
use bytes::Bytes;
use catalog::{Catalog, Oid, Publication, Table};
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
    /// Today's bearers of the names that none has here, unless they are here under others.
    absent: Vec<Rc<Publication>>,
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

    /// The tables that only an absent publication would give, by where their rows are.
    pub fn unserved(&self) -> HashMap<TableId, Oid> {
        let tables = (self.absent.first().into_iter()).flat_map(|_| self.catalog.tables());
        (tables
            .filter(|it| self.wanting(it).next().is_some())
            .map(|it| (it.id, it.oid)))
        .collect()
    }

    /// The absent publications that would give some changes to this table which no other gives.
    fn wanting(&self, table: &Rc<Table>) -> impl Iterator<Item = &Rc<Publication>> {
        self.absent.iter().filter(|absent| {
            let stands_in = |it: &Rc<Publication>| {
                let way = self.catalog.published_as(it, table);
                it.publishes.or(absent.publishes) == it.publishes
                    && way.is_some_and(|it| it.1.is_none_or(|it| it.filter.is_none()))
            };
            self.catalog.published_as(absent, table).is_some()
                && !self.publications.iter().flatten().any(stands_in)
        })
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
            match catalog.publication(bearer.oid) {
                Some(renamed) => found.push(renamed.clone()),
                None => absent.push(bearer.clone()),
            }
        }
        Ok(Published {
            catalog,
            publications: self.publications.as_ref().and(Some(found)),
            absent,
            relations: HashMap::default(),
        })
    }

    /// Ends the feed if `commit` has changed a table while the publication that should give that was absent.
    pub fn check_served(
        &self,
        published: &Published,
        table: Oid,
        commit: Timestamp,
    ) -> Result<(), SqlError> {
        let Some(table) = (published.absent.first()).and_then(|_| published.catalog.table(table))
        else {
            return Ok(());
        };
        let catalog = &published.catalog;
        let may_have_given = |name: &str| {
            (catalog.publication_named(name))
                .is_none_or(|it| catalog.published_as(it, table).is_some())
        };
        let is_relied_on = |it: &&Rc<Publication>| {
            self.lease
                .sightings()
                .is_relied_on(&it.name, commit, may_have_given)
        };
        published
            .wanting(table)
            .find(is_relied_on)
            .map_or(Ok(()), |it| {
                let cause = format!(
                    "publication \"{}\" did not exist when they were made",
                    it.name
                );
                Err(unsendable(
                    SqlState::UNDEFINED_OBJECT,
                    &table.name,
                    commit,
                    &cause,
                ))
            })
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

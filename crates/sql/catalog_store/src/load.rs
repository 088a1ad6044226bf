//! Brings a catalog from one moment to another, reading and parsing only what differs.

use std::borrow::Cow;
use std::rc::Rc;

use base::{Key, TableId};
use catalog::{Catalog, Object, Oid};
use coordinator::Reader;
use failure::Failure;
use futures_util::future::try_join3;
use imbl::OrdMap;
use types::Locale;

use super::news::{Bookmark, News};
use super::stored::{self, CLUSTER, Entry};
use super::weight;

#[derive(Clone)]
pub struct Loaded {
    pub catalog: Rc<Catalog>,
    /// That of the built-in databases, which may have no rows to say so.
    first_locale: Locale,
    /// Of each row that it was made from.
    revisions: OrdMap<Entry, i64>,
    /// In the cluster's [`News`] and in its own.
    bookmarks: [Bookmark; 2],
}

impl Loaded {
    pub fn empty(database: Oid, first_locale: Locale, interpreter: &catalog::Interpreter) -> Self {
        let mut catalog = Catalog::founded(database, first_locale);
        catalog.interpreter = interpreter.clone();
        catalog.speller = binder::explicit;
        catalog.rival_finder = binder::rivals;
        Self {
            catalog: catalog.into(),
            first_locale,
            revisions: OrdMap::new(),
            bookmarks: Default::default(),
        }
    }

    /// The same database's catalog at another moment, earlier or later, and the objects that differ.
    pub async fn move_to(mut self, reader: &Reader) -> Result<(Self, Vec<Oid>), Failure> {
        let database = self.catalog.database();
        let rows = reader.get(&[CLUSTER, database].map(News::key)).await?;
        let (shared, own) = (
            News::decode(CLUSTER, rows[0].as_ref())?,
            News::decode(database, rows[1].as_ref())?,
        );
        let mut changed = match shared
            .since(self.bookmarks[0])
            .zip(own.since(self.bookmarks[1]))
        {
            Some((shared, own)) => shared.chain(own).collect(),
            None => self.compare(reader).await?,
        };
        self.bookmarks = [shared.bookmark(), own.bookmark()];
        changed.sort();
        changed.dedup();
        let keys: Vec<Key> = changed.iter().map(|entry| entry.key()).collect();
        let oids = changed.iter().map(|entry| entry.oid).collect();
        for (entry, row) in changed.into_iter().zip(reader.get(&keys).await?) {
            let catalog = Rc::make_mut(&mut self.catalog);
            match &row {
                Some(row) => self.revisions.insert(entry, stored::revision(row)?),
                None => self.revisions.remove(&entry),
            };
            if entry == Entry::decoded_whole(database) {
                catalog.is_decoded_whole = row.is_some();
                continue;
            } else if entry == Entry::lost_publication(database) {
                catalog.has_lost_publication = row.is_some();
                continue;
            } else if entry.table == TableId::GATES {
                catalog.set_gate(entry.oid, row.map_or(Ok(None), |row| stored::decode(&row))?);
                continue;
            }
            catalog.set_weight(entry.oid, row.as_deref().map_or(0, weight::of_row));
            let built_in = || Ok(Catalog::founded(database, self.first_locale).object(entry.oid));
            match row.map_or_else(built_in, |row| stored::decode(&row))? {
                Some(Object::Table(table)) => catalog.put(
                    Rc::unwrap_or_clone(table)
                        .with_primary_index_mended()
                        .into(),
                ),
                Some(Object::View(mut view)) => {
                    if let Cow::Owned(query) = parser::as_it_was_meant(&view.query) {
                        Rc::make_mut(&mut view).query = query;
                    }
                    catalog.put(Object::View(view));
                }
                Some(object) => catalog.put(object),
                None => catalog.remove(entry.oid),
            }
        }
        Ok((self, oids))
    }

    /// Finds the rows that differ by listing them all.
    async fn compare(&self, reader: &Reader) -> Result<Vec<Entry>, Failure> {
        base::rare!("sql: a catalog is listed whole");
        let database = self.catalog.database();
        let listed = try_join3(
            stored::list(TableId::DEFINITIONS, CLUSTER, reader),
            stored::list(TableId::DEFINITIONS, database, reader),
            stored::list(TableId::GATES, database, reader),
        );
        let now: OrdMap<_, _> = <[_; 3]>::from(listed.await?)
            .into_iter()
            .flatten()
            .collect();
        let differs = |entry: &&Entry| now.get(*entry) != self.revisions.get(*entry);
        Ok(now
            .keys()
            .chain(self.revisions.keys())
            .filter(differs)
            .copied()
            .collect())
    }
}

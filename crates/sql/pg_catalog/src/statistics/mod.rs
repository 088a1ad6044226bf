//! The views that show what the cluster is doing. Each covers every coordinator and every shard.

pub mod activity;
pub mod columns;
pub mod counts;
pub mod locks;
pub mod own;
mod sessions;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use base::{Key, TableId};
use catalog::{Catalog, Extent, Object, Oid, Privileges, Role, Table};
use stats::Findings;
use stats::locks::{Holding, Inspection};

pub use self::sessions::Sessions;
use crate::{Mirror, show_key};

/// What stands for the text of a statement that the role may not see.
const HIDDEN: &str = "<insufficient privilege>";

/// What must be gathered for a view.
#[derive(Clone, Copy)]
pub enum Need {
    Sessions,
    Statements,
    Counts,
    /// The sessions too.
    Locks,
    HotKeys,
    /// The statistics of the tables that the role may read.
    Profiles,
}

/// What was gathered, and who is looking.
pub struct Observed {
    mirror: Rc<Mirror>,
    /// It may be newer than the mirror's, and says what the role may do.
    judge: Rc<Catalog>,
    /// The roles whose sessions and statements it may see, unless it may see all.
    visible_roles: Option<BTreeSet<Oid>>,
    pub sessions: Rc<Sessions>,
    pub findings: Findings,
    pub shards: Inspection,
    columns: Vec<columns::Summary>,
    stores: BTreeMap<TableId, Store>,
    /// The tables that are waited for as a whole, by their own OIDs.
    awaited_tables: BTreeMap<Oid, Store>,
}

/// The table to which some keys belong, and the catalog of its database.
struct Store {
    catalog: Rc<Catalog>,
    table: Rc<Table>,
}

impl Observed {
    pub fn new(mirror: Rc<Mirror>, judge: Rc<Catalog>) -> Self {
        let rights = judge.rights(mirror.namespace.actor.current);
        let sees_all = rights.acts_as(Role::READ_ALL_STATS);
        Self {
            visible_roles: (!sees_all).then(|| rights.inherited().iter().copied().collect()),
            mirror,
            judge,
            sessions: Rc::default(),
            findings: Findings::default(),
            shards: Inspection::default(),
            columns: Vec::new(),
            stores: BTreeMap::new(),
            awaited_tables: BTreeMap::new(),
        }
    }

    /// The users' tables and indexes that the shards have spoken of.
    pub fn stores_mentioned(&self) -> BTreeSet<TableId> {
        let Inspection {
            waits,
            held,
            hot_keys,
            ..
        } = &self.shards;
        let wanted = waits
            .iter()
            .filter_map(|it| Some(it.lock.as_ref()?.key.table()));
        let held = held.iter().map(|it| match &it.what {
            Holding::Writes(store) | Holding::RowLocks(store) => *store,
            Holding::Key { key, .. } => key.table(),
        });
        let all = wanted
            .chain(held)
            .chain(hot_keys.iter().map(|it| it.key.table()));
        all.filter(|it| it.0 >= Oid::FIRST_FREE.0.into()).collect()
    }

    /// Takes out of `unnamed` those that are in `catalog`.
    pub fn name_stores(&mut self, unnamed: &mut BTreeSet<TableId>, catalog: &Rc<Catalog>) {
        if unnamed.is_empty() {
            return;
        }
        for table in catalog.tables() {
            let stores = table.indexes.iter().map(|it| it.id).chain([table.id]);
            for store in stores.filter(|it| unnamed.remove(it)) {
                let (catalog, table) = (catalog.clone(), table.clone());
                self.stores.insert(store, Store { catalog, table });
            }
        }
    }

    fn may_see(&self, role: u32) -> bool {
        (self.visible_roles.as_ref()).is_none_or(|it| it.contains(&Oid(role)))
    }

    fn role_name(&self, role: u32) -> Option<&str> {
        Some(&self.judge.cluster().role(Oid(role))?.name)
    }

    fn database_name(&self, database: u32) -> Option<&str> {
        Some(&self.judge.cluster().database(Oid(database))?.name)
    }

    fn store_of(&self, key: &Key) -> Option<&Store> {
        self.stores.get(&key.table())
    }

    /// A key holds a row's values, so it is shown only to a role that may read its table.
    fn show(&self, key: &Key) -> Option<String> {
        let Store { catalog, table } = self.store_of(key)?;
        let index = table.all_indexes().find(|it| it.id == key.table())?;
        let rights = catalog.rights(self.mirror.namespace.actor.current);
        let has = |privileges, object: Option<Object>| {
            object.is_some_and(|it| rights.has(privileges, &it, Extent::Whole))
        };
        let may_read = has(Privileges::SELECT, Some(Object::Table(table.clone())))
            && has(Privileges::USAGE, catalog.object(table.schema))
            && has(Privileges::CONNECT, catalog.object(catalog.database()));
        may_read.then(|| show_key(catalog, table, index, key))
    }
}

impl Store {
    fn database_name(&self) -> Option<&str> {
        Some(
            &self
                .catalog
                .cluster()
                .database(self.catalog.database())?
                .name,
        )
    }

    fn schema_name(&self) -> Option<&str> {
        Some(&self.catalog.schema(self.table.schema)?.name)
    }
}

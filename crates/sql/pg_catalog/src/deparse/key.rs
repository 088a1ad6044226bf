//! A key, as errors show it.

use std::rc::Rc;

use base::Key;
use catalog::{Catalog, Index, Namespace, SearchPath, Table};
use types::time::Zone;
use types::{Value, key};

use super::{Layout, list};
use crate::Mirror;

/// `(region, lower(name))=(north, ann)`, for a key in one of a table's indexes.
pub fn show_key(catalog: &Rc<Catalog>, table: &Table, index: &Index, key: &Key) -> String {
    let names = Namespace {
        replication_role: catalog::ReplicationRole::Origin,
        cluster_version: base::VersionRange::THIS_BUILD.newest,
        actor: catalog::Actor::default(),
        catalog: catalog.clone(),
        path: SearchPath::default(),
        zone: Zone::UTC,
        dates: Default::default(),
        intervals: Default::default(),

        vintage: types::Vintage::New,
        now: None,
    };
    let mirror = Mirror::new(names);
    let name = |key| mirror.index_key(table, key, Layout::Pretty);
    let values = key::decode(key).unwrap_or_default();
    let values = values.iter().take(index.keys.len());
    let (names, values) = (
        list(index.keys.iter().map(name)),
        list(values.map(Value::to_string)),
    );
    format!("({names})=({values})")
}

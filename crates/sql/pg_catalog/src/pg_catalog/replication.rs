//! Publications, replication slots, and who is reading those.

use std::time::Duration;

use catalog::{Catalog, Oid, Publication, PublishedTable, Table};
use types::{Lsn, Type};

use crate::Row;
use crate::cell::Cell;
use crate::deparse::{Layout, Stored};
use crate::relation::Definition;

pub const PG_PUBLICATION: Oid = Oid(6104);

pub struct SlotRow {
    pub name: String,
    pub plugin: &'static str,
    pub database: (Oid, Option<String>),
    /// If it is temporary, the pid of its session.
    pub keeper: Option<i32>,
    pub confirmed: Lsn,
    pub confirmed_lag: Duration,
    pub is_lost: bool,
    pub reader: Option<SlotReader>,
}

pub struct SlotReader {
    pub pid: i32,
    pub role: (Oid, String),
    pub application: String,
    pub sent: Lsn,
    pub sent_lag: Duration,
    /// Whether the role that asks may see how far it has got.
    pub is_visible: bool,
}

/// A reader that is further behind than this is catching up.
const STREAMING_LAG: Duration = Duration::from_secs(5);

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_publication 6104, Catalog |mirror| for it in mirror.catalog().publications() =>
        oid oid = it.oid,
        pubname name = &it.name,
        pubowner oid = it.owner,
        puballtables bool = it.has_all_tables,
        pubinsert bool = it.publishes.inserts,
        pubupdate bool = it.publishes.updates,
        pubdelete bool = it.publishes.deletes,
        pubtruncate bool = it.publishes.truncates,
        pubviaroot bool = it.is_via_root,
    },
    relation! {
        pg_publication_namespace 6237, Catalog |mirror|
        for (publication, it) in mirror.catalog().publications().flat_map(|it| it.schemas.iter().map(|own| (it.oid, own))) =>
        oid oid = it.oid,
        pnpubid oid = publication,
        pnnspid oid = it.schema,
    },
    relation! {
        pg_publication_rel 6106, Catalog |mirror| for (publication, it) in mirror.catalog().published_tables() =>
        oid oid = it.oid,
        prpubid oid = publication.oid,
        prrelid oid = it.table,
        prqual text = filter(it).map(|it| it.to_string()),
        prattrs int2vector = mirror.catalog().table(it.table).and_then(|table| numbers(table, it)),
    },
    relation! {
        pg_publication_tables 12068, Catalog |mirror|
        for (name, (table, entry)) in mirror.catalog().publications()
            .flat_map(|it| tables(mirror.catalog(), it).map(|table| (&it.name, table))) =>
        pubname name = name,
        schemaname name = mirror.schema_name(table.schema),
        tablename name = &table.name,
        attnames _name = table.visible_columns()
            .filter(|(at, _)| entry.and_then(|it| it.columns.as_ref()).is_none_or(|it| it.contains(at)))
            .map(|(_, it)| &it.name)
            .collect::<Vec<_>>(),
        rowfilter text = entry.and_then(filter).and_then(|it| mirror.stored_expression(&it, Layout::Exact)),
    },
    relation! {
        pg_replication_slots 12261, Slots |slots| for it in slots =>
        slot_name name = &it.name,
        plugin name = it.plugin,
        slot_type text = "logical",
        datoid oid = it.database.0,
        database name = it.database.1.as_ref(),
        temporary bool = it.keeper.is_some(),
        active bool = it.reader.is_some() || it.keeper.is_some(),
        active_pid int4 = it.reader.as_ref().map(|it| it.pid).or(it.keeper),
        xmin int8, catalog_xmin int8,
        restart_lsn pg_lsn = (!it.is_lost).then_some(it.confirmed),
        confirmed_flush_lsn pg_lsn = it.confirmed,
        wal_status text = if it.is_lost { "lost" } else { "reserved" },
        safe_wal_size int8,
        two_phase bool = false,
    },
    relation! {
        pg_stat_replication 12265, Slots |slots|
        for (slot, it) in slots.iter().filter_map(|it| Some((it, it.reader.as_ref()?))) =>
        pid int4 = it.pid,
        usesysid oid = it.role.0,
        usename name = &it.role.1,
        application_name text = &it.application,
        client_addr inet, client_hostname text, client_port int4, backend_start timestamptz,
        backend_xmin int8,
        state text = it.is_visible.then_some(if it.sent_lag > STREAMING_LAG { "catchup" } else { "streaming" }),
        sent_lsn pg_lsn = it.is_visible.then_some(it.sent),
        write_lsn pg_lsn = it.is_visible.then_some(slot.confirmed),
        flush_lsn pg_lsn = it.is_visible.then_some(slot.confirmed),
        replay_lsn pg_lsn = it.is_visible.then_some(slot.confirmed),
        write_lag interval = it.is_visible.then_some(slot.confirmed_lag),
        flush_lag interval = it.is_visible.then_some(slot.confirmed_lag),
        replay_lag interval = it.is_visible.then_some(slot.confirmed_lag),
        sync_priority int4 = it.is_visible.then_some(0),
        sync_state text = it.is_visible.then_some("async"),
        reply_time timestamptz,
    },
];

/// The rows of `pg_get_publication_tables`.
pub fn published_tables(catalog: &Catalog, publication: &Publication) -> Vec<Row> {
    let row = |(table, entry): (&Table, Option<&PublishedTable>)| {
        vec![
            table.oid.value(Type::Oid),
            entry
                .and_then(|it| numbers(table, it))
                .value(Type::Int2Vector),
            entry
                .and_then(filter)
                .map(|it| it.to_string())
                .value(Type::Text),
        ]
    };
    tables(catalog, publication).map(row).collect()
}

/// Those under whose own names it gives changes.
fn tables<'a>(
    catalog: &'a Catalog,
    publication: &'a Publication,
) -> impl Iterator<Item = (&'a Table, Option<&'a PublishedTable>)> {
    catalog.tables().filter_map(|table| {
        let (named, entry) = catalog.published_as(publication, table)?;
        (named.oid == table.oid).then_some((&**table, entry))
    })
}

fn filter(entry: &PublishedTable) -> Option<Stored> {
    entry.filter.as_ref().map(|_| Stored::RowFilter(entry.oid))
}

fn numbers(table: &Table, entry: &PublishedTable) -> Option<Vec<i16>> {
    Some(
        entry
            .columns
            .as_ref()?
            .iter()
            .map(|at| table.columns[*at].number)
            .collect(),
    )
}

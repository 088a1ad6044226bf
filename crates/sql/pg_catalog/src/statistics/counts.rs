//! `pg_stat_database`, and the counts of tables and indexes.

use catalog::{Oid, Table};
use stats::{DatabaseCounts, RelationCounts};

use super::{Need, Observed};
use crate::relation::Definition;

const TABLES: Definition = relation! {
    pg_stat_user_tables 12161, Statistics(Need::Counts) |seen| for (table, it) in seen.mirror.catalog().tables().map(|it| (it, seen.relation(it.oid))) =>
    relid oid = table.oid,
    schemaname name = seen.mirror.schema_name(table.schema),
    relname name = &table.name,
    seq_scan int8 = it.scans,
    seq_tup_read int8,
    idx_scan int8 = seen.index_scans(table),
    idx_tup_fetch int8,
    n_tup_ins int8 = it.inserted,
    n_tup_upd int8 = it.updated,
    n_tup_del int8 = it.deleted,
    n_tup_hot_upd int8,
    // The engine fills this in for a table that has rows, if the statement reads it.
    n_live_tup int8 = 0,
    n_dead_tup int8,
    n_mod_since_analyze int8, n_ins_since_vacuum int8, last_vacuum timestamptz,
    last_autovacuum timestamptz, last_analyze timestamptz, last_autoanalyze timestamptz,
    vacuum_count int8, autovacuum_count int8, analyze_count int8, autoanalyze_count int8,
};

const INDEXES: Definition = relation! {
    pg_stat_user_indexes 12220, Statistics(Need::Counts) |seen| for (table, index) in seen.mirror.indexes() =>
    relid oid = table.oid,
    indexrelid oid = index.oid,
    schemaname name = seen.mirror.schema_name(table.schema),
    relname name = &table.name,
    indexrelname name = &index.name,
    idx_scan int8 = seen.relation(index.oid).scans,
    idx_tup_read int8, idx_tup_fetch int8,
};

/// Tools list tables by this one. There are no blocks to count.
const BLOCKS: Definition = relation! {
    pg_statio_all_tables 12170, Catalog |mirror| for it in mirror.classes().filter(|it| matches!(it.kind(), 'r' | 'm')) =>
    relid oid = it.oid(),
    schemaname name = mirror.schema_name(it.schema()),
    relname name = it.name(),
    heap_blks_read int8, heap_blks_hit int8, idx_blks_read int8, idx_blks_hit int8,
    toast_blks_read int8, toast_blks_hit int8, tidx_blks_read int8, tidx_blks_hit int8,
};

pub const RELATIONS: &[Definition] = &[
    TABLES,
    INDEXES,
    BLOCKS,
    Definition {
        name: "pg_stat_all_tables",
        oid: 12221,
        ..TABLES
    },
    Definition {
        name: "pg_stat_all_indexes",
        oid: 12222,
        ..INDEXES
    },
    relation! {
        pg_statio_user_tables 12223, Catalog |mirror| for it in mirror.catalog().tables() =>
        relid oid = it.oid,
        schemaname name = mirror.schema_name(it.schema),
        relname name = &it.name,
        heap_blks_read int8, heap_blks_hit int8, idx_blks_read int8, idx_blks_hit int8,
        toast_blks_read int8, toast_blks_hit int8, tidx_blks_read int8, tidx_blks_hit int8,
    },
    relation! {
        pg_stat_bgwriter 12263, Catalog |_mirror| for () in [()] =>
        checkpoints_timed int8 = 0, checkpoints_req int8 = 0,
        checkpoint_write_time float8 = 0.0, checkpoint_sync_time float8 = 0.0,
        buffers_checkpoint int8 = 0, buffers_clean int8 = 0, maxwritten_clean int8 = 0,
        buffers_backend int8 = 0, buffers_backend_fsync int8 = 0, buffers_alloc int8 = 0,
        stats_reset timestamptz = types::time::Timestamp(0),
    },
    relation! {
        pg_stat_database 12230, Statistics(Need::Counts) |seen| for (database, (it, rows)) in seen.mirror.catalog().cluster().databases().map(|it| (it, seen.database(it.oid))) =>
        datid oid = database.oid,
        datname name = &database.name,
        numbackends int4 = it.sessions,
        xact_commit int8 = it.commits,
        xact_rollback int8 = it.rollbacks,
        blks_read int8 = 0, blks_hit int8 = 0,
        tup_returned int8 = rows.returned,
        tup_fetched int8 = rows.returned,
        tup_inserted int8 = rows.inserted,
        tup_updated int8 = rows.updated,
        tup_deleted int8 = rows.deleted,
        conflicts int8 = 0, temp_files int8 = 0, temp_bytes int8 = 0,
        deadlocks int8 = it.deadlocks,
        checksum_failures int8, checksum_last_failure timestamptz,
        blk_read_time float8 = 0.0, blk_write_time float8 = 0.0,
        session_time float8,
        active_time float8 = it.active,
        idle_in_transaction_time float8,
        sessions int8 = it.logins,
        sessions_abandoned int8, sessions_fatal int8, sessions_killed int8, stats_reset timestamptz,
    },
];

impl Observed {
    fn relation(&self, oid: Oid) -> RelationCounts {
        let key = (self.mirror.catalog().database().0, oid.0);
        self.findings
            .relations
            .get(&key)
            .copied()
            .unwrap_or_default()
    }

    fn index_scans(&self, table: &Table) -> Option<u64> {
        table
            .all_indexes()
            .map(|it| self.relation(it.oid).scans)
            .reduce(|sum, more| sum + more)
    }

    fn database(&self, Oid(oid): Oid) -> (DatabaseCounts, RelationCounts) {
        let mut rows = RelationCounts::default();
        (self.findings.relations.range((oid, 0)..=(oid, u32::MAX))).for_each(|(_, it)| rows += *it);
        (
            self.findings
                .databases
                .get(&oid)
                .copied()
                .unwrap_or_default(),
            rows,
        )
    }
}

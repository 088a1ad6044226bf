//! The views that PostgreSQL keeps for people, who would rather read names than OIDs.

use types::Label;
use types::sequence::Position;

use super::has_triggers;
use crate::deparse::Layout;
use crate::relation::Definition;

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_tables 12033, Catalog |mirror| for it in mirror.classes().filter(|it| matches!(it.kind(), 'r' | 'p')) =>
        schemaname name = mirror.schema_name(it.schema()),
        tablename name = it.name(),
        tableowner name = mirror.role_name(it.owner()),
        tablespace name,
        hasindexes bool = it.table().is_some_and(|it| it.all_indexes().next().is_some()),
        hasrules bool = it.has_rules(),
        hastriggers bool = has_triggers(mirror, it),
        rowsecurity bool = false,
    },
    relation! {
        pg_views 12028, Catalog |mirror| for it in mirror.classes().filter(|it| it.kind() == 'v') =>
        schemaname name = mirror.schema_name(it.schema()),
        viewname name = it.name(),
        viewowner name = mirror.role_name(it.owner()),
        definition text = mirror.view_definition(it.oid()),
    },
    relation! {
        pg_matviews 12038, Catalog |mirror| for it in mirror.classes().filter(|it| it.kind() == 'm') =>
        schemaname name = mirror.schema_name(it.schema()),
        matviewname name = it.name(),
        matviewowner name = mirror.role_name(it.owner()),
        tablespace name,
        hasindexes bool = it.table().is_some_and(|it| !it.indexes.is_empty()),
        ispopulated bool = it.is_populated(),
        definition text = mirror.view_definition(it.oid()),
    },
    relation! {
        pg_indexes 12043, Catalog |mirror| for (table, index) in mirror.indexes() =>
        schemaname name = mirror.schema_name(table.schema),
        tablename name = &table.name,
        indexname name = &index.name,
        tablespace name,
        indexdef text = mirror.index_definition(table, index, Layout::Exact),
    },
    relation! {
        pg_sequences 12048, Sequences |(mirror, positions)| for it in mirror.catalog().sequences() =>
        schemaname name = mirror.schema_name(it.schema),
        sequencename name = &it.name,
        sequenceowner name = mirror.role_name(it.owner),
        data_type regtype = Label { number: it.ty.oid().into(), name: it.ty.to_string().into() },
        start_value int8 = it.start,
        min_value int8 = it.min,
        max_value int8 = it.max,
        increment_by int8 = it.increment,
        cycle bool = it.cycles,
        cache_size int8 = it.cache,
        last_value int8 = match positions.get(&it.oid) {
            Some(Position::After(last)) => Some(*last),
            _ => None,
        },
    },
];

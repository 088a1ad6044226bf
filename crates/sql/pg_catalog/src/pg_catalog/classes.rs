//! Tables, indexes, views and sequences, with their columns and defaults.

use catalog::Relation::{Index, Sequence, Table};
use catalog::{Column, Identity, Oid, Persistence, Source};
use types::{Expr, Modifier};

use super::{NO_OID, indexes, pg_type};
use crate::Mirror;
use crate::cell::unless_empty;
use crate::class::Class;
use crate::deparse::Stored;
use crate::relation::Definition;

/// Defaults have no OIDs of their own, so each catalog counts them off from here.
const FIRST_DEFAULT_OID: u32 = 2_000_000_000;

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_class 1259, Catalog |mirror| for class in mirror.classes() =>
        oid oid = class.oid(),
        relname name = class.name(),
        relnamespace oid = class.schema(),
        reltype oid = (mirror.catalog().object(class.oid()).and_then(|it| it.own_type()))
            .map_or(NO_OID, |it| mirror.type_oid(it)),
        reloftype oid = NO_OID,
        relowner oid = class.owner(),
        relam oid = match class {
            Class::Made(Index(_, index)) => indexes::method(index.method).0,
            _ if matches!(class.kind(), 'r' | 'm') => indexes::HEAP.0,
            _ => NO_OID,
        },
        relfilenode oid = class.storage().unwrap_or(NO_OID),
        reltablespace oid = NO_OID,
        // Nothing is counted here. The engine fills in `reltuples`, for a statement that reads it.
        relpages int4 = 0,
        reltuples float4 = -1.0,
        relallvisible int4 = 0,
        reltoastrelid oid = NO_OID,
        relhasindex bool = class.table().is_some_and(|it| it.all_indexes().next().is_some()),
        relisshared bool = false,
        relpersistence char = persistence(class),
        relkind char = class.kind(),
        relnatts int2 = class.attributes().len(),
        relchecks int2 = class.table().map_or(0, |table| {
            // A partition's bound is checked too, and has no name.
            table.row_rules.checks.iter().filter(|it| !it.name.is_empty()).count()
        }),
        relhasrules bool = class.has_rules(),
        relhastriggers bool = has_triggers(mirror, class),
        relhassubclass bool = class.is_partitioned(),
        relrowsecurity bool = false,
        relforcerowsecurity bool = false,
        relispopulated bool = class.is_populated(),
        relreplident char = class.table().map_or('n', |it| it.replica_identity.letter()),
        relispartition bool = class.parent().is_some(),
        relrewrite oid = NO_OID,
        relfrozenxid oid = 0,
        relminmxid oid = 0,
        relacl _text = mirror.acl_items(class.acl()),
        reloptions _text = match class {
            Class::Made(Table(table)) => unless_empty(&table.options),
            Class::Made(Index(_, index)) => unless_empty(&index.options),
            _ => None,
        },
        relpartbound text = class.bound(),
    },
    relation! {
        pg_attribute 1249, Catalog |mirror| for it in mirror.classes().flat_map(Class::attributes) =>
        attrelid oid = it.class.oid(),
        attname name = &*it.name,
        atttypid oid = if it.is_dropped() { NO_OID } else { mirror.type_oid((it.ty, it.modifier)) },
        attstattarget int4 = -1,
        attlen int2 = it.ty.size_bytes(),
        attnum int2 = it.number,
        attndims int4 = i32::from(mirror.is_array((it.ty, it.modifier))),
        attcacheoff int4 = -1,
        atttypmod int4 = it.modifier.map_or(-1, Modifier::number),
        attbyval bool = pg_type::is_by_value(it.ty),
        attalign char = pg_type::alignment(it.ty),
        attstorage char = pg_type::storage(it.ty),
        attcompression char = "",
        attnotnull bool = it.is_not_null(),
        atthasdef bool = matches!(it.source(), Source::Default(_) | Source::Generated(_)),
        atthasmissing bool = false,
        attidentity char = match it.source() {
            Source::Identity(Identity::Always, _) => "a",
            Source::Identity(Identity::ByDefault, _) => "d",
            _ => "",
        },
        attgenerated char = if let Source::Generated(_) = it.source() { "s" } else { "" },
        attisdropped bool = it.is_dropped(),
        attislocal bool = it.class.bound().is_none(),
        attinhcount int4 = i32::from(it.class.bound().is_some()),
        attcollation oid = pg_type::collation_named(it.ty, it.collation),
        attacl _text = mirror.acl_items(it.acl()),
        attoptions _text = (it.column.filter(|column| column.is_reservable))
            .map(|_| vec!["reservable=true"]),
        attfdwoptions _text, attmissingval _text,
    },
    relation! {
        pg_attrdef 2604, Catalog |mirror| for default in defaults(mirror) =>
        oid oid = default.oid,
        adrelid oid = default.table.oid,
        adnum int2 = default.column.number,
        adbin text = Stored::Default(default.table.oid, default.column.number).to_string(),
    },
    relation! {
        pg_sequence 2224, Catalog |mirror| for sequence in mirror.catalog().sequences() =>
        seqrelid oid = sequence.oid,
        seqtypid oid = sequence.ty,
        seqstart int8 = sequence.start,
        seqincrement int8 = sequence.increment,
        seqmax int8 = sequence.max,
        seqmin int8 = sequence.min,
        seqcache int8 = sequence.cache,
        seqcycle bool = sequence.cycles,
    },
];

/// The expression of a column's DEFAULT or GENERATED clause.
pub struct ColumnDefault<'a> {
    pub oid: Oid,
    pub table: &'a catalog::Table,
    pub column: &'a Column,
    pub value: &'a Expr,
}

pub fn defaults(mirror: &Mirror) -> impl Iterator<Item = ColumnDefault<'_>> {
    let tables = mirror.catalog().tables();
    let columns = tables.flat_map(|table| table.visible_columns().map(move |(_, it)| (table, it)));
    (columns.zip(FIRST_DEFAULT_OID..)).filter_map(|((table, column), oid)| match &column.source {
        Source::Default(value) | Source::Generated(value) => Some(ColumnDefault {
            oid: Oid(oid),
            table,
            column,
            value,
        }),
        Source::Null | Source::Identity(..) => None,
    })
}

/// PostgreSQL holds a view's query in a rule.
pub fn rule_oid(view: &catalog::View) -> Oid {
    Oid(view.oid.0 + 1)
}

/// PostgreSQL keeps foreign keys by triggers, so tools look for them only where this holds.
pub fn has_triggers(mirror: &Mirror, class: Class<'_>) -> bool {
    (mirror.catalog().table_or_facade(class.oid())).is_some_and(|table| {
        !table.triggers.is_empty()
            || table.foreign_keys().next().is_some()
            || mirror.catalog().referrers_of_rows(table).next().is_some()
    })
}

fn persistence(class: Class<'_>) -> char {
    let persistence = match class {
        Class::Made(Table(table) | Index(table, _)) => table.persistence,
        Class::Made(Sequence(sequence)) => sequence.persistence,
        _ => Persistence::Permanent,
    };
    match persistence {
        _ if class.schema().is_temporary() => 't',
        Persistence::Permanent => 'p',
        Persistence::Unlogged => 'u',
    }
}

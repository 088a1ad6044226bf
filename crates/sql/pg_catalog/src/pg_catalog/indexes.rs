//! Indexes, the ways in which they order values, and constraints.

use catalog::{
    Constraint, Deferral, Index, IndexKey, IndexMethod, IndexState, Match, Oid, ReferentialAction,
    Rule, Table, Uniqueness,
};
use types::{Direction, Nulls, Type};

use super::{FIRST_UNSUNG_OID, NO_OID, pg_type, routines};
use crate::cell::unless_empty;
use crate::deparse::Stored;
use crate::relation::{Definition, PG_CATALOG};

/// The OID and the name of an access method.
type Method = (Oid, &'static str);

pub const HEAP: Method = (Oid(2), "heap");
const BTREE: Method = (Oid(403), "btree");
const HASH: Method = (Oid(405), "hash");
const GIST: Method = (Oid(783), "gist");
const GIN: Method = (Oid(2742), "gin");
const BRIN: Method = (Oid(3580), "brin");

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_index 2610, Catalog |mirror| for (table, index) in mirror.indexes() =>
        indexrelid oid = index.oid,
        indrelid oid = table.oid,
        indnatts int2 = index.keys.len() + index.included.len(),
        indnkeyatts int2 = index.keys.len(),
        indisunique bool = index.is_unique(),
        indnullsnotdistinct bool = index.uniqueness == Uniqueness::NullsNotDistinct,
        indisprimary bool = table.primary_index.as_ref().is_some_and(|it| it.oid == index.oid),
        indisexclusion bool = false,
        indimmediate bool = true,
        indisclustered bool = false,
        indisvalid bool = index.is_complete() && mirror.catalog().covers_partitions(table, index.oid),
        indcheckxmin bool = false,
        indisready bool = index.state >= IndexState::WriteOnly,
        indislive bool = true,
        indisreplident bool = table.replica_identity == catalog::ReplicaIdentity::Index(index.oid),
        indkey int2vector = (index.keys.iter().map(IndexKey::column))
            .chain(index.included.iter().copied().map(Some))
            .map(|column| column.map_or(0, |column| table.columns[column].number))
            .collect::<Vec<_>>(),
        indcollation oidvector = each_key(index, |key| {
            let inherited = key.column().and_then(|it| table.columns[it].collation.as_deref());
            pg_type::collation_named(key.ty, key.collation.as_deref().or(inherited))
        }),
        indclass oidvector = each_key(index, |key| class_of(index, key)),
        indoption int2vector = each_key(index, |key| {
            i16::from(key.direction == Direction::Descending)
                | i16::from(key.nulls == Nulls::First) << 1
        }),
        indexprs text = index.columns().is_none().then(|| Stored::Keys(index.oid).to_string()),
        indpred text = index.predicate.as_ref().map(|_| Stored::Predicate(index.oid).to_string()),
    },
    Definition {
        source: crate::Source::Catalog(|it| {
            CONSTRAINTS.union_of(
                &[CONSTRAINTS, super::user_routines::TRIGGER_CONSTRAINTS],
                it,
            )
        }),
        ..CONSTRAINTS
    },
    relation! {
        pg_am 2601, Catalog |_| for (oid, name) in [HEAP, BTREE, HASH, GIST, GIN, BRIN] =>
        oid oid = oid,
        amname name = name,
        amhandler regproc = routines::none(),
        amtype char = if oid == HEAP.0 { 't' } else { 'i' },
    },
    relation! {
        pg_opclass 2616, Catalog |_| for class in operator_classes() =>
        oid oid = class.oid,
        opcmethod oid = class.method,
        opcname name = &class.name,
        opcnamespace oid = PG_CATALOG,
        opcowner oid = catalog::Role::POSTGRES,
        opcfamily oid = class.oid,
        opcintype oid = class.ty.map_or(NO_OID.0, Type::oid),
        opcdefault bool = !["pattern", "_path", "trgm"].iter().any(|it| class.name.contains(it)),
        opckeytype oid = NO_OID,
    },
    relation! {
        pg_opfamily 2753, Catalog |_| for class in operator_classes() =>
        oid oid = class.oid,
        opfmethod oid = class.method,
        opfname name = &class.name,
        opfnamespace oid = PG_CATALOG,
        opfowner oid = catalog::Role::POSTGRES,
    },
];

const CONSTRAINTS: Definition = relation! {
    pg_constraint 2606, Catalog |mirror| for (table, domain, it) in all_constraints(mirror) =>
    oid oid = it.oid,
    conname name = &it.name,
    connamespace oid = table.map(|it| it.schema).or(domain.map(|it| it.schema)),
    contype char = match it.rule {
        Rule::PrimaryKey(_) => 'p',
        Rule::Unique(_) => 'u',
        Rule::Check(_) => 'c',
        Rule::ForeignKey(_) => 'f',
    },
    condeferrable bool = deferral(it) != Deferral::NotDeferrable,
    condeferred bool = deferral(it) == Deferral::InitiallyDeferred,
    convalidated bool = it.is_validated,
    conrelid oid = table.map_or(NO_OID, |it| it.oid),
    contypid oid = domain.map_or(NO_OID, |it| it.oid),
    conindid oid = it.index().or(it.foreign_key().map(|key| key.parent_index)).unwrap_or(NO_OID),
    conparentid oid = original(table, it).filter(|_| it.condition().is_none()).unwrap_or(NO_OID),
    confrelid oid = it.foreign_key().map_or(NO_OID, |key| key.parent),
    confupdtype char = it.foreign_key().map_or(' ', |key| letter(key.on_update)),
    confdeltype char = it.foreign_key().map_or(' ', |key| letter(key.on_delete)),
    confmatchtype char = it.foreign_key().map_or(' ', |key| match key.matching {
        Match::Simple => 's',
        Match::Full => 'f',
    }),
    conislocal bool = original(table, it).is_none(),
        coninhcount int4 = i32::from(original(table, it).is_some()),
    connoinherit bool = it.is_no_inherit || !matches!(it.rule, Rule::Check(_)),
    conkey _int2 = table.and_then(|table| numbers(table, &constrained_columns(table, it))),
    confkey _int2 = it.foreign_key().and_then(|key| {
        numbers(mirror.catalog().table(key.parent)?, &key.parent_columns)
    }),
    conpfeqop _oid, conppeqop _oid, conffeqop _oid,
    confdelsetcols _int2 = it.foreign_key().and_then(|key| numbers(table?, &key.set_on_delete)),
    conexclop _oid,
    conbin text = matches!(it.rule, Rule::Check(_)).then(|| Stored::Check(it.oid).to_string()),
};

/// Each with its table, or else its domain.
fn all_constraints(
    mirror: &crate::Mirror,
) -> impl Iterator<Item = (Option<&Table>, Option<&catalog::UserType>, &Constraint)> {
    let of_tables = mirror
        .constraints()
        .map(|(table, it)| (Some(table), None, it));
    of_tables.chain(
        mirror
            .domain_constraints()
            .map(|(domain, it)| (None, Some(domain), it)),
    )
}

fn original(table: Option<&Table>, constraint: &Constraint) -> Option<Oid> {
    super::partitions::original_of(table?, constraint.oid)
}

pub fn method(method: IndexMethod) -> Method {
    match method {
        IndexMethod::Btree => BTREE,
        IndexMethod::Hash => HASH,
        IndexMethod::Gist => GIST,
        IndexMethod::Gin => GIN,
        IndexMethod::Brin => BRIN,
    }
}

fn each_key<T>(index: &Index, show: impl Fn(&IndexKey) -> T) -> Vec<T> {
    index.keys.iter().map(show).collect()
}

fn numbers(table: &Table, columns: &[usize]) -> Option<Vec<i16>> {
    unless_empty(columns.iter().map(|&column| table.columns[column].number))
}

/// The positions of the columns of its own table that a constraint reads.
pub fn constrained_columns(table: &Table, constraint: &Constraint) -> Vec<usize> {
    match &constraint.rule {
        Rule::PrimaryKey(index) | Rule::Unique(index) => {
            (table.index(*index).and_then(Index::columns)).unwrap_or_default()
        }
        Rule::Check(condition) => crate::deparse::columns_in(condition),
        Rule::ForeignKey(key) => key.columns.clone(),
    }
}

pub fn deferral(constraint: &Constraint) -> Deferral {
    (constraint.foreign_key()).map_or(Deferral::NotDeferrable, |key| key.deferral)
}

fn letter(action: ReferentialAction) -> char {
    match action {
        ReferentialAction::NoAction => 'a',
        ReferentialAction::Restrict => 'r',
        ReferentialAction::Cascade => 'c',
        ReferentialAction::SetNull => 'n',
        ReferentialAction::SetDefault => 'd',
    }
}

/// A way to order the values of a type, or of a whole kind of types.
struct OperatorClass {
    oid: Oid,
    method: Oid,
    name: String,
    ty: Option<Type>,
}

fn operator_classes() -> &'static [OperatorClass] {
    static CLASSES: std::sync::LazyLock<Vec<OperatorClass>> = std::sync::LazyLock::new(|| {
        let ordered = Type::ALL.into_iter().filter(|ty| ty.is_ordered());
        let plain = ordered.map(|ty| (class_name(ty), Some(ty)));
        let patterns = [Type::Text, Type::Varchar, Type::Bpchar]
            .map(|ty| (format!("{}_pattern_ops", ty.catalog_name()), Some(ty)));
        let generic = ["array_ops", "enum_ops"].map(|name| (name.to_owned(), None));
        let named = plain.chain(patterns).chain(generic);
        let all = named
            .flat_map(|class| [BTREE, HASH, GIN, BRIN].map(|(method, _)| (method, class.clone())));
        let inverted = [
            (GIN, "jsonb_path_ops", Type::Jsonb),
            (GIN, "gin_trgm_ops", Type::Text),
            (GIST, "gist_trgm_ops", Type::Text),
            (GIST, "tsvector_ops", Type::TsVector),
        ];
        let all = all
            .chain(inverted.map(|((method, _), name, ty)| (method, (name.to_owned(), Some(ty)))));
        let class = |((method, (name, ty)), oid)| OperatorClass {
            oid: Oid(oid),
            method,
            name,
            ty,
        };
        all.zip(FIRST_UNSUNG_OID..).map(class).collect()
    });
    &CLASSES
}

/// That of a type's default class.
fn class_name(ty: Type) -> String {
    match ty {
        Type::Array(_) => "array_ops".to_owned(),
        Type::Enum(_) => "enum_ops".to_owned(),
        Type::Composite(_) => "record_ops".to_owned(),
        _ => format!("{}_ops", ty.catalog_name()),
    }
}

fn class_of(index: &Index, key: &IndexKey) -> Oid {
    let name = (key.operator_class.clone()).unwrap_or_else(|| class_name(key.ty));
    let mut classes = operator_classes().iter();
    let found = classes.find(|it| it.method == method(index.method).0 && it.name == name);
    found.map_or(NO_OID, |class| class.oid)
}

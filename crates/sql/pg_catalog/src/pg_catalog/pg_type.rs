//! Types, the casts between them, the labels of enums, and collations.

use catalog::Oid;
use types::signature::{self, Coercion};
use types::{Collation, Type};

use super::{FIRST_UNSUNG_OID, NO_OID, UTF8, routines};
use crate::Mirror;
use crate::class::Class;
use crate::relation::{Definition, PG_CATALOG};
use crate::row_type::RowType;

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_type 1247, Catalog |mirror| for (ty, row) in listed_types(mirror) =>
        oid oid = row.map_or(Oid(ty.oid()), RowType::oid),
        typname name =
            row.map_or_else(|| mirror.catalog_name(ty), |it| mirror.row_type_catalog_name(it)),
        typnamespace oid = row.map_or(mirror.type_schema(ty), |it| it.relation.schema()),
        typowner oid = (row.map(|it| Class::Made(it.relation).owner()))
            .or(mirror.enum_of(ty).map(|it| it.owner))
            .unwrap_or(catalog::Role::POSTGRES),
        typlen int2 = ty.size_bytes(),
        typbyval bool = is_by_value(ty),
        typtype char = match ty {
            Type::Enum(_) => 'e',
            Type::Record if row.is_some() => 'c',
            _ if row.is_some() => 'b',
            _ if matches!(ty.scalar(), Type::Record | Type::Void) => 'p',
            _ => 'b',
        },
        typcategory char = match ty {
            Type::Record if row.is_some() => 'C',
            _ => char::from(ty.category() as u8),
        },
        typispreferred bool = ty.is_preferred(),
        typisdefined bool = true,
        typdelim char = ',',
        typrelid oid = row.filter(|it| !it.is_array).map_or(NO_OID, |it| it.relation.oid()),
        typsubscript regproc = routines::none(),
        typelem oid = ty.element().map_or(0, |it| row.map_or(it.oid(), |row| row.row().oid().0)),
        typarray oid = (ty.array().filter(|array| *array != ty))
            .map_or(0, |it| row.map_or(it.oid(), |row| row.array().oid().0)),
        typinput regproc = routines::format_of(ty, "in"),
        typoutput regproc = routines::format_of(ty, "out"),
        typreceive regproc = routines::format_of(ty, "recv"),
        typsend regproc = routines::format_of(ty, "send"),
        typmodin regproc = routines::none(),
        typmodout regproc = routines::none(),
        typanalyze regproc = routines::none(),
        typalign char = alignment(ty),
        typstorage char = storage(ty),
        typnotnull bool = false,
        typbasetype oid = NO_OID,
        typtypmod int4 = -1,
        typndims int4 = 0,
        typcollation oid = collation_named(ty, None),
        typdefaultbin text, typdefault text,
        typacl _text = mirror.acl_items(mirror.catalog().user_type(Oid(ty.oid())).and_then(|it| it.acl.as_ref())),
    },
    relation! {
        pg_enum 3501, Catalog |mirror| for (ty, (label, place)) in (mirror.catalog().user_types())
            .flat_map(|it| it.labels.iter().zip(1..).map(|label| (it.oid, label))) =>
        oid oid = label.oid,
        enumtypid oid = ty,
        enumsortorder float4 = place as f32,
        enumlabel name = &label.name,
    },
    relation! {
        pg_cast 2605, Catalog |_| for ((from, to, place), oid) in casts().zip(FIRST_UNSUNG_OID..) =>
        oid oid = oid,
        castsource oid = from,
        casttarget oid = to,
        castfunc oid = NO_OID,
        castcontext char = match place {
            Coercion::Implicit => 'i',
            Coercion::Assignment => 'a',
            Coercion::Explicit => 'e',
        },
        castmethod char = 'i',
    },
    relation! {
        pg_collation 3456, Catalog |_| for it in Collation::ALL =>
        oid oid = collation_oid(it),
        collname name = it.name(),
        collnamespace oid = PG_CATALOG,
        collowner oid = catalog::Role::POSTGRES,
        collprovider char = if it == Collation::Default { 'd' } else { 'c' },
        collisdeterministic bool = true,
        collencoding int4 = if matches!(it, Collation::UcsBasic | Collation::Utf8) { UTF8 } else { -1 },
        collcollate text = locale_name(it),
        collctype text = locale_name(it),
        colliculocale text, collversion text,
    },
];

/// A row type comes with the type that it is laid out like.
fn listed_types(mirror: &Mirror) -> impl Iterator<Item = (Type, Option<RowType<'_>>)> {
    let rows = mirror.row_types().map(|it| (it.kindred(), Some(it)));
    mirror.types().map(|ty| (ty, None)).chain(rows)
}

fn casts() -> impl Iterator<Item = (Type, Type, Coercion)> {
    let pairs = Type::ALL
        .into_iter()
        .flat_map(|from| Type::ALL.map(|to| (from, to)));
    let pairs = pairs.filter(|(from, to)| from != to);
    pairs.filter_map(|(from, to)| Some((from, to, signature::coercion(from, to)?)))
}

fn collation_oid(collation: Collation) -> Oid {
    Oid(match collation {
        Collation::Default => 100,
        Collation::C => 950,
        Collation::Posix => 951,
        Collation::UcsBasic => 12340,
        Collation::Utf8 => 12341,
    })
}

fn locale_name(collation: Collation) -> Option<&'static str> {
    match collation {
        Collation::Default => None,
        Collation::UcsBasic => Some("C"),
        other => Some(other.name()),
    }
}

/// The collation that was `declared` for a value of type `ty`, or else the type's own.
pub fn collation_named(ty: Type, declared: Option<&str>) -> Oid {
    Collation::of(ty, declared).map_or(NO_OID, collation_oid)
}

// The rest is how PostgreSQL lays a type out. Tools compare a column's with its type's.

pub fn is_by_value(ty: Type) -> bool {
    (1..=8).contains(&ty.size_bytes())
}

pub fn alignment(ty: Type) -> char {
    match (ty, ty.scalar().size_bytes()) {
        _ if matches!(ty.scalar(), Type::Interval | Type::Record) => 'd',
        (_, 8) => 'd',
        (Type::Array(_), _) | (_, -1 | 4) => 'i',
        (_, 2) => 's',
        _ => 'c',
    }
}

pub fn storage(ty: Type) -> char {
    match (ty, ty.size_bytes()) {
        (Type::Numeric, _) => 'm',
        (Type::Int2Vector | Type::OidVector, _) | (_, 0..) => 'p',
        _ => 'x',
    }
}

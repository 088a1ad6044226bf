//! Types, the casts between them, the labels of enums, and collations.

use catalog::{Column, Oid};
use types::Type;
use types::signature::{self, Coercion};

use super::{FIRST_UNSUNG_OID, NO_OID, UTF8, routines};
use crate::Mirror;
use crate::class::Class;
use crate::relation::{Definition, PG_CATALOG};
use crate::row_type::RowType;

const DEFAULT_COLLATION: Oid = Oid(100);
const C_COLLATION: Oid = Oid(950);
/// All of them compare bytes.
pub const COLLATIONS: [(Oid, &str); 4] = [
    (DEFAULT_COLLATION, "default"),
    (C_COLLATION, "C"),
    (Oid(951), "POSIX"),
    (Oid(12340), "ucs_basic"),
];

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
        typcollation oid = collation(ty, None),
        typdefaultbin text, typdefault text,
        typacl _text = mirror.acl_items(mirror.catalog().enumeration(Oid(ty.oid())).and_then(|it| it.acl.as_ref())),
    },
    relation! {
        pg_enum 3501, Catalog |mirror| for (ty, (label, place)) in (mirror.catalog().enums())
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
        pg_collation 3456, Catalog |_| for (oid, name) in COLLATIONS =>
        oid oid = oid,
        collname name = name,
        collnamespace oid = PG_CATALOG,
        collowner oid = catalog::Role::POSTGRES,
        collprovider char = if oid == DEFAULT_COLLATION { 'd' } else { 'c' },
        collisdeterministic bool = true,
        collencoding int4 = if name == "ucs_basic" { UTF8 } else { -1 },
        collcollate text = (oid != DEFAULT_COLLATION).then_some("C"),
        collctype text = (oid != DEFAULT_COLLATION).then_some("C"),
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

/// That of a value of type `ty`, which may be a column's.
pub fn collation(ty: Type, column: Option<&Column>) -> Oid {
    collation_named(ty, column.and_then(|column| column.collation.as_deref()))
}

/// The collation that was `declared` for a value of type `ty`, or else the type's own.
pub fn collation_named(ty: Type, declared: Option<&str>) -> Oid {
    match COLLATIONS.iter().find(|(_, name)| Some(*name) == declared) {
        Some((oid, _)) => *oid,
        None if ty.scalar() == Type::Name => C_COLLATION,
        None if ty.is_collatable() => DEFAULT_COLLATION,
        None => NO_OID,
    }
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

//! Types, the casts between them, the labels of enums, and collations.

use catalog::Oid;
use types::signature::{self, Coercion};
use types::{Collation, Type};

use super::{FIRST_UNSUNG_OID, NO_OID, UTF8, routines};
use crate::deparse::{Layout, Stored};
use crate::relation::{Definition, PG_CATALOG};
use crate::type_names::array_of;

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_type 1247, Catalog |mirror| for (full @ (ty, _), domain) in mirror.types().map(|it| (it, mirror.as_domain(it))) =>
        oid oid = mirror.type_oid(full),
        typname name = mirror.catalog_name(full),
        typnamespace oid = mirror.type_schema(full),
        typowner oid = mirror.maker_of(full).and_then(|it| it.owner()).unwrap_or(catalog::Role::POSTGRES),
        typlen int2 = ty.size_bytes(),
        typbyval bool = is_by_value(ty),
        typtype char = match ty {
            _ if domain.is_some() => 'd',
            Type::Enum(_) => 'e',
            Type::Composite(_) => 'c',
            _ if matches!(ty.scalar(), Type::Record | Type::Void) => 'p',
            _ => 'b',
        },
        typcategory char = char::from(ty.category() as u8),
        typispreferred bool = ty.is_preferred() && domain.is_none(),
        typisdefined bool = true,
        typdelim char = ',',
        typrelid oid = mirror.maker_of(full).filter(|_| ty.is_row() && domain.is_none()).map_or(NO_OID, |it| it.oid()),
        typsubscript regproc = routines::none(),
        typelem oid = ty.element().filter(|_| domain.is_none()).map_or(NO_OID, |it| mirror.type_oid((it, full.1))),
        typarray oid = array_of(full).map_or(NO_OID, |it| mirror.type_oid(it)),
        typinput regproc = routines::format_of(ty, "in"),
        typoutput regproc = routines::format_of(ty, "out"),
        typreceive regproc = routines::format_of(ty, "recv"),
        typsend regproc = routines::format_of(ty, "send"),
        typmodin regproc = routines::none(),
        typmodout regproc = routines::none(),
        typanalyze regproc = routines::none(),
        typalign char = alignment(ty),
        typstorage char = storage(ty),
        typnotnull bool = domain.is_some_and(|it| it.is_not_null),
        typbasetype oid = domain.map_or(NO_OID, |it| mirror.type_oid((it.ty, it.modifier))),
        typtypmod int4 = domain.and_then(|it| it.modifier).map_or(-1, |it| it.number()),
        typndims int4 = i32::from(domain.is_some() && ty != ty.scalar()),
        typcollation oid = collation_named(ty, None),
        typdefaultbin text = (domain.and_then(|it| it.default.as_ref()))
            .map(|_| Stored::DomainDefault(mirror.type_oid(full)).to_string()),
        typdefault text = mirror.stored_expression(&Stored::DomainDefault(mirror.type_oid(full)), Layout::Exact),
        typacl _text = match mirror.maker_of(full) {
            Some(catalog::Object::UserType(it)) if !mirror.is_array(full) => mirror.acl_items(it.acl.as_ref()),
            _ => None,
        },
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

fn casts() -> impl Iterator<Item = (Type, Type, Coercion)> {
    let pairs = Type::ALL
        .into_iter()
        .flat_map(|from| Type::ALL.map(|to| (from, to)));
    let pairs = pairs.filter(|(from, to)| from != to && ![from, to].contains(&&Type::Citext));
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
        _ if matches!(
            ty.scalar(),
            Type::Interval | Type::Record | Type::Composite(_)
        ) =>
        {
            'd'
        }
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

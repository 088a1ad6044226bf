//! Schemas, tables, views, sequences and columns.

use catalog::{Extent, Identity, Privileges, Securable, Sequence, Source, TriggerEvent};
use types::Type;

use crate::Mirror;
use crate::class::{Attribute, Class};
use crate::deparse::Layout;
use crate::relation::Definition;

/// The most bytes that a character takes, and that PostgreSQL lets a string take.
const CHARACTER_BYTES: usize = 4;
const STRING_BYTES: usize = 1 << 30;

pub const RELATIONS: &[Definition] = &[
    relation! {
        schemata 13382, Catalog |mirror|
        for (_, name, owner) in mirror.schemas().filter(|it| is_schema_shown(mirror, it.0, it.2)) =>
        catalog_name name = mirror.database(),
        schema_name name = name,
        schema_owner name = mirror.role_name(owner),
        default_character_set_catalog name, default_character_set_schema name,
        default_character_set_name name, sql_path varchar,
    },
    relation! {
        tables 13425, Catalog |mirror| for class in tables(mirror) =>
        table_catalog name = mirror.database(),
        table_schema name = mirror.schema_name(class.schema()),
        table_name name = class.name(),
        table_type varchar = match class.kind() {
            _ if class.schema().is_temporary() => "LOCAL TEMPORARY",
            'v' => "VIEW",
            _ => "BASE TABLE",
        },
        self_referencing_column_name name, reference_generation varchar,
        user_defined_type_catalog name, user_defined_type_schema name, user_defined_type_name name,
        is_insertable_into varchar = takes_values(mirror, class),
        is_typed varchar = false,
        commit_action varchar,
    },
    relation! {
        columns 13295, Catalog |mirror|
        for (it, domain) in (tables(mirror).flat_map(Class::attributes))
            .filter(|it| is_column_shown(mirror, it))
            .map(|it| beneath_domain(mirror, it)) =>
        table_catalog name = mirror.database(),
        table_schema name = mirror.schema_name(it.class.schema()),
        table_name name = it.class.name(),
        column_name name = &*it.name,
        ordinal_position int4 = it.number,
        column_default varchar = expression(mirror, &it).filter(|_| !is_generated(&it)),
        is_nullable varchar = !it.is_not_null()
            && domain.and_then(|it| mirror.as_domain(it)).is_none_or(|it| !it.is_not_null),
        data_type varchar = data_type(mirror, &it),
        character_maximum_length int4 = length(&it),
        character_octet_length int4 = octet_length(&it),
        numeric_precision int4 = bits(it.ty).or(digits(&it).map(|(digits, _)| digits)),
        numeric_precision_radix int4 =
            bits(it.ty).map(|_| 2).or((it.ty == Type::Numeric).then_some(10)),
        numeric_scale int4 = it.ty.is_integer().then_some(0).or(digits(&it).map(|(_, it)| it)),
        datetime_precision int4 = second_digits(&it),
        interval_type varchar = interval_fields(&it), interval_precision int4,
        character_set_catalog name, character_set_schema name, character_set_name name,
        collation_catalog name = collation(&it).and(mirror.database()),
        collation_schema name = collation(&it).map(|_| "pg_catalog"),
        collation_name name = collation(&it),
        domain_catalog name = domain.and(mirror.database()),
        domain_schema name = domain.and_then(|it| mirror.schema_name(mirror.type_schema(it))),
        domain_name name = domain.map(|it| mirror.catalog_name(it)),
        udt_catalog name = mirror.database(),
        udt_schema name = mirror.schema_name(mirror.type_schema((it.ty, it.modifier))),
        udt_name name = mirror.catalog_name((it.ty, it.modifier)),
        scope_catalog name, scope_schema name, scope_name name, maximum_cardinality int4,
        dtd_identifier name = it.number.to_string(),
        is_self_referencing varchar = false,
        is_identity varchar = identity(mirror, &it).is_some(),
        identity_generation varchar = match it.source() {
            Source::Identity(Identity::Always, _) => Some("ALWAYS"),
            Source::Identity(Identity::ByDefault, _) => Some("BY DEFAULT"),
            _ => None,
        },
        identity_start varchar = identity(mirror, &it).map(|it| it.start.to_string()),
        identity_increment varchar = identity(mirror, &it).map(|it| it.increment.to_string()),
        identity_maximum varchar = identity(mirror, &it).map(|it| it.max.to_string()),
        identity_minimum varchar = identity(mirror, &it).map(|it| it.min.to_string()),
        identity_cycle varchar = identity(mirror, &it).is_some_and(|it| it.cycles),
        is_generated varchar = if is_generated(&it) { "ALWAYS" } else { "NEVER" },
        generation_expression varchar = expression(mirror, &it).filter(|_| is_generated(&it)),
        is_updatable varchar = mirror.catalog().is_column_writable(it.class.oid(), it.number),
    },
    relation! {
        domains 13320, Catalog |mirror|
        for (named, it) in (mirror.domains().map(|(named, domain)| (named, base_of(named, domain))))
            .filter(|it| mirror.shows_oid(it.0.oid, Extent::Whole, Privileges::USAGE)) =>
        domain_catalog name = mirror.database(),
        domain_schema name = mirror.schema_name(named.schema),
        domain_name name = &named.name,
        data_type varchar = match mirror.maker_of((it.ty, it.modifier)) {
            Some(_) => "USER-DEFINED".to_owned(),
            None => it.ty.to_string(),
        },
        character_maximum_length int4 = length(&it),
        character_octet_length int4 = octet_length(&it),
        character_set_catalog name, character_set_schema name, character_set_name name,
        collation_catalog name, collation_schema name, collation_name name,
        numeric_precision int4 = bits(it.ty).or(digits(&it).map(|(digits, _)| digits)),
        numeric_precision_radix int4 = bits(it.ty).map(|_| 2).or((it.ty == Type::Numeric).then_some(10)),
        numeric_scale int4 = it.ty.is_integer().then_some(0).or(digits(&it).map(|(_, it)| it)),
        datetime_precision int4 = second_digits(&it),
        interval_type varchar = interval_fields(&it),
        interval_precision int4,
        domain_default varchar =
            mirror.stored_expression(&crate::deparse::Stored::DomainDefault(named.oid), Layout::Exact),
        udt_catalog name = mirror.database(),
        udt_schema name = mirror.schema_name(mirror.type_schema((it.ty, it.modifier))),
        udt_name name = mirror.catalog_name((it.ty, it.modifier)),
        scope_catalog name, scope_schema name, scope_name name, maximum_cardinality int4,
        dtd_identifier name = "1",
    },
    relation! {
        domain_constraints 13310, Catalog |mirror|
        for (named, it) in (mirror.domain_constraints())
            .filter(|it| mirror.shows_oid(it.0.oid, Extent::Whole, Privileges::USAGE)) =>
        constraint_catalog name = mirror.database(),
        constraint_schema name = mirror.schema_name(named.schema),
        constraint_name name = &it.name,
        domain_catalog name = mirror.database(),
        domain_schema name = mirror.schema_name(named.schema),
        domain_name name = &named.name,
        is_deferrable varchar = false,
        initially_deferred varchar = false,
    },
    relation! {
        views 13483, Catalog |mirror| for class in tables(mirror).filter(|it| it.kind() == 'v') =>
        table_catalog name = mirror.database(),
        table_schema name = mirror.schema_name(class.schema()),
        table_name name = class.name(),
        view_definition varchar = mirror.view_definition(class.oid()).filter(|_| mirror.acts_as(class.owner())),
        check_option varchar = "NONE",
        is_updatable varchar = takes_values(mirror, class),
        is_insertable_into varchar = takes_values(mirror, class),
        is_trigger_updatable varchar = has_trigger_instead_of(TriggerEvent::Update, mirror, class),
        is_trigger_deletable varchar = has_trigger_instead_of(TriggerEvent::Delete, mirror, class),
        is_trigger_insertable_into varchar = has_trigger_instead_of(TriggerEvent::Insert, mirror, class),
    },
    relation! {
        view_table_usage 13478, Catalog |mirror|
        for (view, class) in view_sources(mirror).filter(|it| mirror.acts_as(it.1.owner())) =>
        view_catalog name = mirror.database(),
        view_schema name = mirror.schema_name(view.schema),
        view_name name = &view.name,
        table_catalog name = mirror.database(),
        table_schema name = mirror.schema_name(class.schema()),
        table_name name = class.name(),
    },
    relation! {
        sequences 13386, Catalog |mirror|
        for it in mirror.catalog().sequences().filter(|it| {
            !is_of_identity(mirror, it) && mirror.shows_oid(it.oid, Extent::Whole, Privileges::all())
        }) =>
        sequence_catalog name = mirror.database(),
        sequence_schema name = mirror.schema_name(it.schema),
        sequence_name name = &it.name,
        data_type varchar = it.ty.to_string(),
        numeric_precision int4 = bits(it.ty),
        numeric_precision_radix int4 = 2,
        numeric_scale int4 = 0,
        start_value varchar = it.start.to_string(),
        minimum_value varchar = it.min.to_string(),
        maximum_value varchar = it.max.to_string(),
        increment varchar = it.increment.to_string(),
        cycle_option varchar = it.cycles,
    },
];

/// A column of a domain is shown as of the domain's base type, with the domain beside it.
fn beneath_domain<'a>(
    mirror: &Mirror,
    column: Attribute<'a>,
) -> (Attribute<'a>, Option<catalog::FullType>) {
    let own = (column.ty, column.modifier);
    match mirror.as_domain(own) {
        Some(&catalog::Domain { ty, modifier, .. }) => (
            Attribute {
                ty,
                modifier,
                ..column
            },
            Some(own),
        ),
        None => (column, None),
    }
}

/// A domain's base type, as if it were a column's.
fn base_of<'a>(named: &'a catalog::UserType, domain: &catalog::Domain) -> Attribute<'a> {
    Attribute {
        class: Class::Composite(named),
        name: "".into(),
        number: 1,
        ty: domain.ty,
        modifier: domain.modifier,
        collation: None,
        comment: None,
        column: None,
    }
}

fn data_type(mirror: &Mirror, it: &Attribute<'_>) -> String {
    match it.ty {
        ty if ty.element().is_some() => "ARRAY".to_owned(),
        ty if mirror.maker_of((ty, it.modifier)).is_some() => "USER-DEFINED".to_owned(),
        ty => ty.to_string(),
    }
}

fn octet_length(it: &Attribute<'_>) -> Option<usize> {
    matches!(it.ty, Type::Text | Type::Varchar | Type::Bpchar)
        .then(|| length(it).map_or(STRING_BYTES, |length| length * CHARACTER_BYTES))
}

/// The standard counts views as tables.
fn tables(mirror: &Mirror) -> impl Iterator<Item = Class<'_>> {
    let tables = mirror
        .classes()
        .filter(|it| matches!(it.kind(), 'r' | 'p' | 'v'));
    tables.filter(|it| mirror.shows(*it, Extent::AnyColumn, Privileges::all()))
}

fn is_schema_shown(mirror: &Mirror, oid: catalog::Oid, owner: catalog::Oid) -> bool {
    let (rights, made) = (mirror.rights(), mirror.catalog().object(oid));
    rights.acts_as(owner) || made.is_none_or(|it| rights.has(Privileges::all(), &it, Extent::Whole))
}

fn is_column_shown(mirror: &Mirror, it: &Attribute<'_>) -> bool {
    !it.is_dropped()
        && mirror.shows(
            it.class,
            Extent::Column(it.number),
            Securable::Column.privileges(),
        )
}

fn has_trigger_instead_of(event: TriggerEvent, mirror: &Mirror, class: Class<'_>) -> bool {
    let facade = mirror.catalog().table_or_facade(class.oid());
    facade.is_some_and(|it| it.has_trigger_instead_of(event))
}

/// Whether INSERT and UPDATE can name it.
fn takes_values(mirror: &Mirror, class: Class<'_>) -> bool {
    let is_writable =
        |it: &Attribute<'_>| mirror.catalog().is_column_writable(class.oid(), it.number);
    class.table().is_some() || class.attributes().iter().any(is_writable)
}

fn view_sources(mirror: &Mirror) -> impl Iterator<Item = (&catalog::View, Class<'_>)> {
    mirror.catalog().views().flat_map(|view| {
        let oids = std::collections::BTreeSet::from_iter(view.sources.iter().map(|it| it.relation));
        (oids.into_iter()).filter_map(|oid| Some((&**view, mirror.class(oid)?)))
    })
}

fn expression(mirror: &Mirror, attribute: &Attribute<'_>) -> Option<String> {
    mirror.default_of(attribute.class.table()?, attribute.column?, Layout::Exact)
}

fn is_generated(attribute: &Attribute<'_>) -> bool {
    matches!(attribute.source(), Source::Generated(_))
}

fn collation<'a>(attribute: &Attribute<'a>) -> Option<&'a str> {
    attribute.collation.filter(|name| *name != "default")
}

fn identity<'a>(mirror: &'a Mirror, attribute: &Attribute<'_>) -> Option<&'a Sequence> {
    match attribute.source() {
        Source::Identity(_, sequence) => Some(mirror.catalog().sequence(*sequence)?),
        _ => None,
    }
}

fn is_of_identity(mirror: &Mirror, sequence: &Sequence) -> bool {
    let column = (sequence.owned_by).and_then(|owner| {
        mirror
            .catalog()
            .table(owner.table)?
            .columns
            .get(owner.column)
    });
    column.is_some_and(|it| matches!(it.source, Source::Identity(_, oid) if oid == sequence.oid))
}

fn length(attribute: &Attribute<'_>) -> Option<usize> {
    if matches!(attribute.ty, Type::Bit | Type::Varbit) {
        return attribute.modifier?.number().try_into().ok();
    }
    let is_string = matches!(attribute.ty, Type::Varchar | Type::Bpchar);
    Some(
        attribute
            .modifier
            .filter(|it| is_string && it.as_domain().is_none())?
            .length(),
    )
}

/// The precision of a binary number.
fn bits(ty: Type) -> Option<i32> {
    match ty {
        Type::Real => Some(f32::MANTISSA_DIGITS.cast_signed()),
        Type::Double => Some(f64::MANTISSA_DIGITS.cast_signed()),
        _ => ty.is_integer().then(|| 8 * i32::from(ty.size_bytes())),
    }
}

/// The precision and the scale of a numeric.
fn digits(attribute: &Attribute<'_>) -> Option<(i32, i32)> {
    let modifier = attribute
        .modifier
        .filter(|it| attribute.ty == Type::Numeric && it.as_domain().is_none());
    Some(modifier?.precision())
}

fn interval_fields(attribute: &Attribute<'_>) -> Option<String> {
    let declared =
        (attribute.ty == Type::Interval).then(|| attribute.ty.display(attribute.modifier))?;
    Some(declared.strip_prefix("interval ")?.to_ascii_uppercase())
}

/// How many digits of a second are kept.
fn second_digits(attribute: &Attribute<'_>) -> Option<i32> {
    // An interval keeps its fields in the upper half of its modifier.
    let declared = attribute.modifier.map(|it| it.number() & 0xffff);
    match attribute.ty {
        Type::Date => Some(0),
        Type::Time | Type::Timestamp | Type::TimestampTz | Type::Interval => {
            Some(declared.map_or(6, |digits| digits.min(6)))
        }
        _ => None,
    }
}

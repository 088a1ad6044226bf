//! The standard's views of users' routines, of their parameters, and of triggers.

use catalog::{
    Body, Extent, Object, ParameterMode, Privileges, Routine, RoutineKind, RoutineType, Stability,
    Table, Trigger, TriggerEvent,
};
use types::Type;

use crate::deparse::{Layout, language};
use crate::relation::Definition;
use crate::{Mirror, Source};

pub const RELATIONS: &[Definition] = &[
    Definition {
        source: Source::Catalog(|it| PARAMETERS.union_of(&[KNOWN_OF_PARAMETERS], it)),
        ..PARAMETERS
    },
    Definition {
        source: Source::Catalog(|it| ROUTINES.union_of(&[KNOWN_OF_ROUTINES], it)),
        ..ROUTINES
    },
    Definition {
        source: Source::Catalog(|it| TRIGGERS.union_of(&[KNOWN_OF_TRIGGERS], it)),
        ..TRIGGERS
    },
];

const PARAMETERS: Definition = relation! {
    parameters 13334: specific_catalog name, specific_schema name, specific_name name,
    ordinal_position int4, parameter_mode varchar, is_result varchar, as_locator varchar,
    parameter_name name, data_type varchar, character_maximum_length int4,
    character_octet_length int4, character_set_catalog name, character_set_schema name,
    character_set_name name, collation_catalog name, collation_schema name, collation_name name,
    numeric_precision int4, numeric_precision_radix int4, numeric_scale int4,
    datetime_precision int4, interval_type varchar, interval_precision int4, udt_catalog name,
    udt_schema name, udt_name name, scope_catalog name, scope_schema name, scope_name name,
    maximum_cardinality int4, dtd_identifier name, parameter_default varchar
};

const ROUTINES: Definition = relation! {
    routines 13377: specific_catalog name, specific_schema name, specific_name name,
    routine_catalog name, routine_schema name, routine_name name, routine_type varchar,
    module_catalog name, module_schema name, module_name name, udt_catalog name,
    udt_schema name, udt_name name, data_type varchar, character_maximum_length int4,
    character_octet_length int4, character_set_catalog name, character_set_schema name,
    character_set_name name, collation_catalog name, collation_schema name, collation_name name,
    numeric_precision int4, numeric_precision_radix int4, numeric_scale int4,
    datetime_precision int4, interval_type varchar, interval_precision int4,
    type_udt_catalog name, type_udt_schema name, type_udt_name name, scope_catalog name,
    scope_schema name, scope_name name, maximum_cardinality int4, dtd_identifier name,
    routine_body varchar, routine_definition varchar, external_name varchar,
    external_language varchar, parameter_style varchar, is_deterministic varchar,
    sql_data_access varchar, is_null_call varchar, sql_path varchar,
    schema_level_routine varchar, max_dynamic_result_sets int4, is_user_defined_cast varchar,
    is_implicitly_invocable varchar, security_type varchar, to_sql_specific_catalog name,
    to_sql_specific_schema name, to_sql_specific_name name, as_locator varchar,
    created timestamptz, last_altered timestamptz, new_savepoint_level varchar,
    is_udt_dependent varchar, result_cast_from_data_type varchar,
    result_cast_as_locator varchar, result_cast_char_max_length int4,
    result_cast_char_octet_length int4, result_cast_char_set_catalog name,
    result_cast_char_set_schema name, result_cast_char_set_name name,
    result_cast_collation_catalog name, result_cast_collation_schema name,
    result_cast_collation_name name, result_cast_numeric_precision int4,
    result_cast_numeric_precision_radix int4, result_cast_numeric_scale int4,
    result_cast_datetime_precision int4, result_cast_interval_type varchar,
    result_cast_interval_precision int4, result_cast_type_udt_catalog name,
    result_cast_type_udt_schema name, result_cast_type_udt_name name,
    result_cast_scope_catalog name, result_cast_scope_schema name, result_cast_scope_name name,
    result_cast_maximum_cardinality int4, result_cast_dtd_identifier name
};

const TRIGGERS: Definition = relation! {
    triggers 13440: trigger_catalog name, trigger_schema name, trigger_name name,
    event_manipulation varchar, event_object_catalog name, event_object_schema name,
    event_object_table name, action_order int4, action_condition varchar,
    action_statement varchar, action_orientation varchar, action_timing varchar,
    action_reference_old_table name, action_reference_new_table name,
    action_reference_old_row name, action_reference_new_row name, created timestamptz
};

const KNOWN_OF_PARAMETERS: Definition = relation! {
    parameters 13334, Catalog |mirror|
    for (routine, number) in shown(mirror).flat_map(|it| (0..it.parameters.len()).map(move |at| (it, at))) =>
    specific_catalog name = mirror.database(),
    specific_schema name = mirror.schema_name(routine.schema),
    specific_name name = format!("{}_{}", routine.name, routine.oid),
    ordinal_position int4 = number + 1,
    parameter_mode varchar = match routine.parameters[number].mode {
        ParameterMode::In | ParameterMode::Variadic => "IN",
        ParameterMode::Out | ParameterMode::Table => "OUT",
        ParameterMode::InOut => "INOUT",
    },
    is_result varchar = false,
    as_locator varchar = false,
    parameter_name name = Some(&routine.parameters[number].name).filter(|it| !it.is_empty()),
    data_type varchar = data_type(mirror, routine.parameters[number].ty),
    udt_catalog name = mirror.database(),
    udt_schema name = udt(mirror, routine.parameters[number].ty).0,
    udt_name name = udt(mirror, routine.parameters[number].ty).1,
    dtd_identifier name = (number + 1).to_string(),
    parameter_default varchar = (mirror.parameter_default(&routine.parameters[number]))
        .filter(|_| mirror.acts_as(routine.owner)),
};

const KNOWN_OF_ROUTINES: Definition = relation! {
    routines 13377, Catalog |mirror| for it in shown(mirror) =>
    specific_catalog name = mirror.database(),
    specific_schema name = mirror.schema_name(it.schema),
    specific_name name = format!("{}_{}", it.name, it.oid),
    routine_catalog name = mirror.database(),
    routine_schema name = mirror.schema_name(it.schema),
    routine_name name = &it.name,
    routine_type varchar = (it.kind != RoutineKind::Aggregate).then(|| it.kind.word().to_uppercase()),
    data_type varchar = result(it).map(|it| data_type(mirror, it)),
    type_udt_catalog name = result(it).and(mirror.database()),
    type_udt_schema name = result(it).and_then(|it| udt(mirror, it).0),
    type_udt_name name = result(it).map(|it| udt(mirror, it).1),
    routine_body varchar = if language(it) == "sql" { "SQL" } else { "EXTERNAL" },
    routine_definition varchar = match &it.body {
        Body::PlPgSql(text) | Body::Sql(text) if mirror.acts_as(it.owner) => Some(text),
        _ => None,
    },
    external_language varchar = language(it).to_uppercase(),
    parameter_style varchar = "GENERAL",
    is_deterministic varchar = it.traits.stability == Stability::Immutable,
    sql_data_access varchar = "MODIFIES",
    is_null_call varchar = result(it).map(|_| it.traits.is_strict),
    schema_level_routine varchar = true,
    max_dynamic_result_sets int4 = 0,
    security_type varchar = if it.traits.is_security_definer { "DEFINER" } else { "INVOKER" },
};

const KNOWN_OF_TRIGGERS: Definition = relation! {
    triggers 13440, Catalog |mirror| for (table, it, event) in trigger_events(mirror) =>
    trigger_catalog name = mirror.database(),
    trigger_schema name = mirror.schema_name(table.schema),
    trigger_name name = &it.name,
    event_manipulation varchar = event.word(),
    event_object_catalog name = mirror.database(),
    event_object_schema name = mirror.schema_name(table.schema),
    event_object_table name = &table.name,
    action_order int4 = (table.triggers.iter())
        .filter(|other| (other.timing, other.level) == (it.timing, it.level))
        .filter(|other| other.events.contains(&event) && other.name <= it.name)
        .count(),
    action_condition varchar = (mirror.trigger_condition(table, it, Layout::Exact))
        .filter(|_| mirror.acts_as(table.owner)),
    action_statement varchar = mirror.trigger_action(it),
    action_orientation varchar = it.level.word(),
    action_timing varchar = it.timing.word(),
    action_reference_old_table name = it.transition_tables[0].as_ref(),
    action_reference_new_table name = it.transition_tables[1].as_ref(),
};

fn shown(mirror: &Mirror) -> impl Iterator<Item = &Routine> {
    let may_call = |it| {
        mirror
            .rights()
            .has(Privileges::EXECUTE, &Object::Routine(it), Extent::Whole)
    };
    let all = mirror.catalog().routines();
    all.filter(move |it| mirror.acts_as(it.owner) || may_call((*it).clone()))
        .map(|it| &**it)
}

fn result(routine: &Routine) -> Option<RoutineType> {
    Some(routine.returns).filter(|_| routine.kind != RoutineKind::Procedure)
}

fn data_type(mirror: &Mirror, ty: RoutineType) -> String {
    match ty {
        RoutineType::Plain(Type::Array(_), _) => "ARRAY".to_owned(),
        RoutineType::Plain(ty, modifier) if mirror.catalog().type_owner(ty, modifier).is_some() => {
            "USER-DEFINED".to_owned()
        }
        _ => mirror.routine_type_name(ty),
    }
}

/// The schema and the name of a type, as `pg_type` has them.
fn udt(mirror: &Mirror, ty: RoutineType) -> (Option<&str>, String) {
    match ty {
        RoutineType::Plain(ty, modifier) => (
            mirror.schema_name(mirror.type_schema((ty, modifier))),
            mirror.catalog_name((ty, modifier)),
        ),
        _ => (Some("pg_catalog"), mirror.routine_type_name(ty)),
    }
}

/// The standard has no TRUNCATE triggers, and shows none to a role that may only read their table.
fn trigger_events(mirror: &Mirror) -> impl Iterator<Item = (&Table, &Trigger, TriggerEvent)> {
    let any_of = catalog::Securable::Table.privileges() - Privileges::SELECT;
    let triggers = mirror
        .triggers()
        .filter(move |it| mirror.shows_oid(it.0.oid, Extent::AnyColumn, any_of));
    let all =
        triggers.flat_map(|(table, it)| it.events.iter().map(move |event| (table, it, *event)));
    all.filter(|it| it.2 != TriggerEvent::Truncate)
}

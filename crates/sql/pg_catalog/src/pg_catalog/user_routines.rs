//! The routines and the triggers that users have made.

use catalog::{
    Body, Deferral, Oid, ParameterMode, Routine, RoutineKind, Stability, Support, Table, Trigger,
    TriggerLevel, TriggerTiming,
};
use types::signature::Pattern;
use types::{Label, Type, Value};

use super::NO_OID;
use super::routines::{LANGUAGES, named, none};
use crate::Mirror;
use crate::deparse::{Layout, language};
use crate::relation::Definition;

pub const PROCS: Definition = relation! {
    pg_proc 1255, Catalog |mirror| for it in mirror.catalog().routines() =>
    oid oid = it.oid,
    proname name = &it.name,
    pronamespace oid = it.schema,
    proowner oid = it.owner,
    prolang oid = LANGUAGES.iter().find(|known| known.1 == language(it)).map(|it| it.0),
    procost float4 = it.traits.cost.unwrap_or(if it.kind == RoutineKind::Aggregate { 1.0 } else { 100.0 }),
    prorows float4 = it.traits.rows.unwrap_or(if it.returns_set { 1000.0 } else { 0.0 }),
    provariadic oid = variadic_element(it).unwrap_or(0),
    prosupport regproc = none(),
    prokind char = it.kind.word().chars().next(),
    prosecdef bool = it.traits.is_security_definer,
    proleakproof bool = it.traits.is_leakproof,
    proisstrict bool = it.traits.is_strict,
    proretset bool = it.returns_set,
    provolatile char = match it.traits.stability {
        Stability::Immutable => 'i',
        Stability::Stable => 's',
        Stability::Volatile => 'v',
    },
    proparallel char = it.traits.parallel.as_deref().unwrap_or("unsafe").chars().next(),
    pronargs int2 = it.inputs().count(),
    pronargdefaults int2 = it.inputs().flat_map(|it| &it.default).count(),
    prorettype oid = mirror.routine_type_oid(it.returns),
    proargtypes oidvector = Vec::from_iter(it.inputs().map(|it| mirror.routine_type_oid(it.ty))),
    proallargtypes _oid = unless_plain(it, |it| mirror.routine_type_oid(it.ty)),
    proargmodes _char = unless_plain(it, |it| ['i', 'o', 'b', 'v', 't'][it.mode as usize]),
    proargnames _text = Some(Vec::from_iter(it.parameters.iter().map(|it| &it.name)))
        .filter(|all| all.iter().any(|it| !it.is_empty())),
    proargdefaults text = it.inputs().any(|it| it.default.is_some())
        .then(|| crate::deparse::Stored::Defaults(it.oid).to_string()),
    prosrc text = match &it.body {
        Body::PlPgSql(text) | Body::Sql(text) => text,
        Body::Standard { .. } => "",
        Body::Aggregate(_) => "aggregate_dummy",
    },
    prosqlbody text = mirror.standard_body(it),
    proconfig _text = (!it.traits.settings.is_empty()).then(|| {
        Vec::from_iter(it.traits.settings.iter().map(|(name, value)| format!("{name}={value}")))
    }),
    proacl _text = mirror.acl_items(it.acl.as_ref()),
};

pub const TRIGGER_CONSTRAINTS: Definition = relation! {
    pg_constraint 2606, Catalog |mirror|
    for (table, it) in mirror.triggers().filter(|it| it.1.deferral.is_some()) =>
    oid oid = constraint_of(it),
    conname name = &it.name,
    connamespace oid = table.schema,
    contype char = 't',
    condeferrable bool = it.deferral != Some(Deferral::NotDeferrable),
    condeferred bool = it.deferral == Some(Deferral::InitiallyDeferred),
    convalidated bool = true,
    conrelid oid = table.oid,
    contypid oid = NO_OID,
    conindid oid = NO_OID,
    conparentid oid = NO_OID,
    confrelid oid = NO_OID,
    confupdtype char = ' ',
    confdeltype char = ' ',
    confmatchtype char = ' ',
    conislocal bool = true,
    coninhcount int4 = 0,
    connoinherit bool = true,
};

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_trigger 2620, Catalog |mirror| for (table, it) in mirror.triggers() =>
        oid oid = it.oid,
        tgrelid oid = table.oid,
        tgparentid oid = crate::pg_catalog::partitions::original_of(table, it.oid).unwrap_or(NO_OID),
        tgname name = &it.name,
        tgfoid oid = it.function,
        tgtype int2 = it.events.iter().map(|it| it.bit()).sum::<i16>()
            + i16::from(it.level == TriggerLevel::Row)
            + 2 * i16::from(it.timing == TriggerTiming::Before)
            + 64 * i16::from(it.timing == TriggerTiming::InsteadOf),
        tgenabled char = it.firing.letter(),
        tgisinternal bool = false,
        tgconstrrelid oid = NO_OID,
        tgconstrindid oid = NO_OID,
        tgconstraint oid = constraint_of(it),
        tgdeferrable bool = it.deferral.is_some_and(|it| it != Deferral::NotDeferrable),
        tginitdeferred bool = it.deferral == Some(Deferral::InitiallyDeferred),
        tgnargs int2 = it.arguments.len(),
        tgattr int2vector = Vec::from_iter(it.columns.iter().map(|at| table.columns[*at].number)),
        tgargs bytea = Value::from(Vec::from_iter(
            it.arguments.iter().flat_map(|it| it.bytes().chain([0]))
        )),
        tgqual text = mirror.trigger_condition(table, it, Layout::Exact),
        tgoldtable name = it.transition_tables[0].as_ref(),
        tgnewtable name = it.transition_tables[1].as_ref(),
    },
    relation! {
        pg_aggregate 2600, Catalog |mirror| for (routine, it) in aggregates(mirror) =>
        aggfnoid regproc = support(mirror, Some(&Support::Routine(routine))),
        aggkind char = 'n',
        aggnumdirectargs int2 = 0,
        aggtransfn regproc = support(mirror, Some(&it.transition)),
        aggfinalfn regproc = support(mirror, it.finish.as_ref()),
        aggcombinefn regproc = none(),
        aggserialfn regproc = none(),
        aggdeserialfn regproc = none(),
        aggmtransfn regproc = none(),
        aggminvtransfn regproc = none(),
        aggmfinalfn regproc = none(),
        aggfinalextra bool = false,
        aggmfinalextra bool = false,
        aggfinalmodify char = 'r',
        aggmfinalmodify char = 'r',
        aggsortop oid = NO_OID,
        aggtranstype oid = mirror.routine_type_oid(it.state),
        aggtransspace int4 = 0,
        aggmtranstype oid = NO_OID,
        aggmtransspace int4 = 0,
        agginitval text = it.initial.as_ref(),
        aggminitval text,
    },
];

impl Mirror {
    pub(crate) fn triggers(&self) -> impl Iterator<Item = (&Table, &Trigger)> {
        self.catalog()
            .objects()
            .filter_map(catalog::Object::table_or_facade)
            .flat_map(|table| table.triggers.iter().map(|it| (&**table, it)))
    }
}

fn constraint_of(trigger: &Trigger) -> Oid {
    trigger.deferral.map_or(NO_OID, |_| Oid(trigger.oid.0 + 1))
}

fn aggregates(mirror: &Mirror) -> impl Iterator<Item = (Oid, &catalog::Aggregation)> {
    mirror
        .catalog()
        .routines()
        .filter_map(|routine| match &routine.body {
            Body::Aggregate(it) => Some((routine.oid, it)),
            _ => None,
        })
}

fn support(mirror: &Mirror, function: Option<&Support>) -> Label {
    let oid = function.and_then(|it| match it {
        Support::Routine(oid) => Some(*oid),
        Support::BuiltIn(name) => named(name).pop(),
    });
    mirror.label(Type::RegProc, oid.unwrap_or(NO_OID).0.into())
}

/// Something of each parameter, unless all are mere inputs.
fn unless_plain<T>(routine: &Routine, show: impl Fn(&catalog::Parameter) -> T) -> Option<Vec<T>> {
    let all = &routine.parameters;
    all.iter()
        .any(|it| it.mode != ParameterMode::In)
        .then(|| all.iter().map(show).collect())
}

fn variadic_element(routine: &Routine) -> Option<u32> {
    let last = routine
        .inputs()
        .find(|it| it.mode == ParameterMode::Variadic)?;
    Some(match last.ty.pattern() {
        Pattern::Exactly(array) => array.scalar().oid(),
        Pattern::AnyArray => Pattern::AnyElement.oid(),
        _ => Pattern::AnyCompatible.oid(),
    })
}

//! Functions and operators: those of the library, and the names by which drivers know a type's
//! formats.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use catalog::Oid;
use types::{Function, Label, Operation, Type, Volatility};

use super::{FIRST_UNSUNG_OID, NO_OID};
use crate::relation::{Definition, PG_CATALOG};

const INTERNAL_LANGUAGE: Oid = Oid(12);
pub const LANGUAGES: [(Oid, &str); 3] = [
    (INTERNAL_LANGUAGE, "internal"),
    (Oid(14), "sql"),
    (Oid(13567), "plpgsql"),
];

const PROCS: Definition = relation! {
    pg_proc 1255, Catalog |_| for (oid, name, it) in routines() =>
    oid oid = oid,
    proname name = name,
    pronamespace oid = PG_CATALOG,
    proowner oid = catalog::Role::POSTGRES,
    prolang oid = INTERNAL_LANGUAGE,
    procost float4 = 1.0,
    prorows float4 = 0.0,
    provariadic oid = (it.filter(|it| it.declaration().is_variadic))
        .and_then(|it| argument_types(it).pop())
        .unwrap_or(0),
    prosupport regproc = none(),
    prokind char = if it.is_some_and(|it| operation(it).is_none()) { 'a' } else { 'f' },
    prosecdef bool = false,
    proleakproof bool = false,
    proisstrict bool = it.and_then(operation).is_some_and(Operation::is_strict),
    proretset bool = it.is_some_and(Function::returns_set),
    provolatile char = it.map_or('s', volatility),
    proparallel char = if it.map(volatility) == Some('i') { 's' } else { 'r' },
    pronargs int2 = it.map_or(0, |it| argument_types(it).len()),
    pronargdefaults int2 = it.map_or(0, |it| {
        it.declaration().parameters.iter().flat_map(|it| &it.default).count()
    }),
    prorettype oid = it.map_or(Type::Void.oid(), |it| it.declaration().returns.oid()),
    proargtypes oidvector = it.map(argument_types).unwrap_or_default(),
    proallargtypes _oid, proargmodes _char, proargnames _text, proargdefaults text,
    protrftypes _oid,
    prosrc text = name,
    probin text, prosqlbody text, proconfig _text, proacl _text,
};

pub const RELATIONS: &[Definition] = &[
    Definition {
        source: crate::Source::Catalog(|it| {
            PROCS.union_of(&[PROCS, super::user_routines::PROCS], it)
        }),
        ..PROCS
    },
    relation! {
        pg_operator 2617, Catalog |_| for (oid, it) in all().filter(|(_, it)| it.is_operator()) =>
        oid oid = oid,
        oprname name = it.name(),
        oprnamespace oid = PG_CATALOG,
        oprowner oid = catalog::Role::POSTGRES,
        oprkind char = if argument_types(it).len() == 1 { 'l' } else { 'b' },
        oprcanmerge bool = false,
        oprcanhash bool = it.name() == "=",
        oprleft oid = argument_types(it).into_iter().rev().nth(1).unwrap_or(0),
        oprright oid = argument_types(it).pop(),
        oprresult oid = it.declaration().returns.oid(),
        oprcom oid = NO_OID,
        oprnegate oid = NO_OID,
        oprcode regproc = Label { number: oid.0.into(), name: it.name().into() },
        oprrest regproc = none(),
        oprjoin regproc = none(),
    },
    relation! {
        pg_language 2612, Catalog |_| for (oid, name) in LANGUAGES =>
        oid oid = oid,
        lanname name = name,
        lanowner oid = catalog::Role::POSTGRES,
        lanispl bool = name == "plpgsql",
        lanpltrusted bool = oid != INTERNAL_LANGUAGE,
        lanplcallfoid oid = NO_OID,
        laninline oid = NO_OID,
        lanvalidator oid = NO_OID,
        lanacl _text,
    },
];

/// In order. The first has the OID 1, and so on.
static FORMATS: LazyLock<Vec<String>> = LazyLock::new(|| {
    let types = Type::ALL
        .into_iter()
        .chain([Type::Enum(0)])
        .chain(Type::Text.array());
    let names = types.flat_map(|ty| ["in", "out", "recv", "send"].map(|way| format_name(ty, way)));
    BTreeSet::from_iter(names).into_iter().collect()
});

fn all() -> impl Iterator<Item = (Oid, Function)> {
    (FIRST_UNSUNG_OID..).map(Oid).zip(Function::all())
}

/// The formats are listed because drivers join `pg_type` to them. They cannot be called.
fn routines() -> impl Iterator<Item = (Oid, &'static str, Option<Function>)> {
    let formats = (FORMATS.iter().zip(1..)).map(|(name, oid)| (Oid(oid), name.as_str(), None));
    let functions = all().filter(|(_, it)| !it.is_operator());
    formats.chain(functions.map(|(oid, it)| (oid, it.name(), Some(it))))
}

fn volatility(function: Function) -> char {
    let declaration = function.declaration();
    match operation(function) {
        Some(Operation::Service(it)) if it.volatility() == Volatility::Volatile => 'v',
        Some(Operation::Service(_)) => 's',
        _ if declaration.with_zone || declaration.with_now => 's',
        _ => 'i',
    }
}

pub fn function(oid: Oid) -> Option<Function> {
    Function::all().nth(oid.0.checked_sub(FIRST_UNSUNG_OID)? as usize)
}

pub fn name(oid: Oid) -> Option<&'static str> {
    let format = || Some(FORMATS.get(oid.0.checked_sub(1)? as usize)?.as_str());
    function(oid).map(Function::name).or_else(format)
}

/// Every overload of that name.
pub fn named(name: &str) -> Vec<Oid> {
    match FORMATS.binary_search_by(|it| it.as_str().cmp(name)) {
        Ok(position) => vec![Oid(position as u32 + 1)],
        Err(_) => (all()
            .filter(|(_, it)| it.name() == name)
            .map(|(oid, _)| oid))
        .collect(),
    }
}

fn operation(function: Function) -> Option<Operation> {
    function.operation(Type::Void)
}

pub fn argument_types(function: Function) -> Vec<u32> {
    let parameters = function.declaration().parameters.iter();
    parameters.map(|it| it.pattern.oid()).collect()
}

/// A `regproc` that names nothing.
pub fn none() -> Label {
    Label {
        number: 0,
        name: "-".into(),
    }
}

/// The routine by which PostgreSQL reads or writes a type, whose format is ours too.
pub fn format_of(ty: Type, way: &str) -> Label {
    let name = format_name(ty, way);
    Label {
        number: named(&name).first().map_or(0, |oid| oid.0.into()),
        name: name.into(),
    }
}

fn format_name(ty: Type, way: &str) -> String {
    use Type::*;
    match ty {
        Array(_) => format!("array_{way}"),
        Enum(_) => format!("enum_{way}"),
        Composite(_) => format!("record_{way}"),
        Numeric | Uuid | Inet | Date | Time | Timestamp | TimestampTz | Interval | Json | Jsonb
        | Record | Void | Bit | Varbit => format!("{}_{way}", ty.catalog_name()),
        _ => format!("{}{way}", ty.catalog_name()),
    }
}

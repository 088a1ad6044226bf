//! The names in SET CONSTRAINTS.

use catalog::{Constraint, Deferral, Namespace, Oid};
use parser::ast::{QualifiedName, SetConstraints, Timing};
use types::{SqlError, SqlState};

use crate::Bound;

/// `None` for all.
pub fn constraints_to_set(set: &SetConstraints, names: &Namespace) -> Bound<Option<Vec<Oid>>> {
    let mut oids = Vec::new();
    for name in &set.names {
        for (oid, deferral) in constraints_named(name, names)? {
            if deferral != Deferral::NotDeferrable {
                oids.push(oid);
            } else if set.timing == Timing::Deferred {
                let message = format!("constraint \"{}\" is not deferrable", name.name);
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
        }
    }
    Ok((!set.names.is_empty()).then_some(oids))
}

/// All that have the name, in the first schema where any does.
fn constraints_named(name: &QualifiedName, names: &Namespace) -> Bound<Vec<(Oid, Deferral)>> {
    let schemas: Vec<_> = match &name.schema {
        Some(schema) => names.catalog.schema_named(schema).into_iter().collect(),
        None => (names.catalog.schema_named(catalog::PG_TEMP).into_iter())
            .chain(names.schemas())
            .collect(),
    };
    let named_in = |schema: Oid| {
        let tables = names.catalog.tables().filter(|it| it.schema == schema);
        let deferral = |it: &Constraint| {
            it.foreign_key()
                .map_or(Deferral::NotDeferrable, |key| key.deferral)
        };
        Vec::from_iter(tables.flat_map(|table| {
            let triggers = table
                .triggers
                .iter()
                .filter(|it| it.name == name.name)
                .filter_map(|it| Some((it.oid, it.deferral?)));
            let own = triggers.chain(
                table
                    .constraint_named(&name.name)
                    .map(|it| (it.oid, deferral(it))),
            );
            // A partition's copy may have another name, or be in another schema.
            own.flat_map(move |(oid, deferral)| {
                let copies = names.catalog.copies_of(table, oid).into_iter();
                (copies.map(|it| it.1).chain([oid])).map(move |it| (it, deferral))
            })
        }))
    };
    let mut found = schemas.into_iter().map(|schema| named_in(schema.oid));
    found.find(|it| !it.is_empty()).ok_or_else(|| {
        let message = format!("constraint \"{}\" does not exist", name.name);
        SqlError::new(SqlState::UNDEFINED_OBJECT, message)
    })
}

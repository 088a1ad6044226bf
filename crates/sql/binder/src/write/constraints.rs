//! The names in SET CONSTRAINTS.

use catalog::{Constraint, Deferral, Namespace, Oid};
use parser::ast::{QualifiedName, SetConstraints, Timing};
use types::{SqlError, SqlState};

use crate::Bound;

/// `None` for all.
pub fn constraints_to_set(set: &SetConstraints, names: &Namespace) -> Bound<Option<Vec<Oid>>> {
    let mut oids = Vec::new();
    for name in &set.names {
        for constraint in constraints_named(name, names)? {
            let key = constraint.foreign_key();
            if key.is_some_and(|key| key.deferral != Deferral::NotDeferrable) {
                oids.push(constraint.oid);
            } else if set.timing == Timing::Deferred {
                let message = format!("constraint \"{}\" is not deferrable", name.name);
                return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
            }
        }
    }
    Ok((!set.names.is_empty()).then_some(oids))
}

/// All that have the name, in the first schema where any does.
fn constraints_named<'n>(name: &QualifiedName, names: &'n Namespace) -> Bound<Vec<&'n Constraint>> {
    let schemas: Vec<_> = match &name.schema {
        Some(schema) => names.catalog.schema_named(schema).into_iter().collect(),
        None => names.schemas().collect(),
    };
    let named_in = |schema: Oid| {
        let tables = names.catalog.tables().filter(|it| it.schema == schema);
        Vec::from_iter(tables.filter_map(|table| table.constraint_named(&name.name)))
    };
    let mut found = schemas.into_iter().map(|schema| named_in(schema.oid));
    found.find(|it| !it.is_empty()).ok_or_else(|| {
        let message = format!("constraint \"{}\" does not exist", name.name);
        SqlError::new(SqlState::UNDEFINED_OBJECT, message)
    })
}

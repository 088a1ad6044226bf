//! What a foreign key refers to, and whether it may.

use catalog::{
    Catalog, Deferral, Extent, ForeignKey, Index, Object, Oid, Privileges, ReferentialAction, Rule,
    Source, Table,
};
use parser::ast::definition as ast;
use types::signature::{Coercion, coercion};
use types::{Expr, SqlError, SqlState, Type};

use super::constraint::constraint_place;
use super::editor::Editor;
use super::refuse;
use crate::Bound;

impl Editor<'_> {
    pub fn foreign_key(&self, child: &Table, key: &ast::ForeignKey) -> Bound<ForeignKey> {
        let parent = self.table_named(&key.parent)?;
        if parent.partitioning.is_some() {
            let feature = "a foreign key that refers to a partitioned table";
            (self.names).require_version(base::ClusterVersion::V8, feature)?;
        }
        let columns = positions(child, &key.columns)?;
        let mut set_on_delete = positions(child, &key.set_on_delete)?;
        let mut seen = std::collections::BTreeSet::new();
        set_on_delete.retain(|&column| seen.insert(column));
        if let Some(&stray) = set_on_delete.iter().find(|it| !columns.contains(it)) {
            let name = &child.columns[stray].name;
            let message = format!(
                "column \"{name}\" referenced in ON DELETE SET action must be part of foreign key"
            );
            return refuse(SqlState::INVALID_COLUMN_REFERENCE, message);
        }
        let (parent_columns, index) = referenced(&parent, &key.parent_columns, self.catalog())?;
        for &position in &parent_columns {
            let column = Extent::Column(parent.columns[position].number);
            (self.rights()).require(
                Privileges::REFERENCES,
                &Object::Table(parent.clone()),
                column,
            )?;
        }
        if columns.len() != parent_columns.len() {
            let message = "number of referencing and referenced columns for foreign key disagree";
            return refuse(SqlState::INVALID_FOREIGN_KEY, message);
        }
        let key = ForeignKey {
            columns,
            parent: parent.oid,
            parent_columns,
            parent_index: index.oid,
            matching: key.matching,
            on_update: key.on_update,
            on_delete: key.on_delete,
            set_on_delete,
            deferral: key.deferral,
        };
        check_actions(child, &key)?;
        check_types(child, &parent, &key)?;
        Ok(key)
    }

    pub fn defer_constraint(&mut self, oid: Oid, name: &str, deferral: Deferral) -> Bound<()> {
        self.change_table(oid, |_, table| {
            let place = constraint_place(table, name)?;
            let Rule::ForeignKey(key) = &mut table.constraints[place].rule else {
                let message = format!("constraint \"{name}\" is not a foreign key constraint");
                return refuse(SqlState::WRONG_OBJECT_TYPE, message);
            };
            key.deferral = deferral;
            Ok(())
        })
    }
}

fn positions(table: &Table, names: &[String]) -> Bound<Vec<usize>> {
    let position = |name: &String| {
        table.position_of(name).ok_or_else(|| {
            let message =
                format!("column \"{name}\" referenced in foreign key constraint does not exist");
            SqlError::new(SqlState::UNDEFINED_COLUMN, message)
        })
    };
    names.iter().map(position).collect()
}

/// The named columns, or else the primary key's, and the index that keeps them unique.
fn referenced<'a>(
    parent: &'a Table,
    names: &[String],
    catalog: &Catalog,
) -> Bound<(Vec<usize>, &'a Index)> {
    let name = &parent.name;
    let is_valid = |index: &&Index| catalog.covers_partitions(parent, index.oid);
    if names.is_empty() {
        let Some(index) = parent.primary_index.as_ref().filter(is_valid) else {
            let message = format!("there is no primary key for referenced table \"{name}\"");
            return refuse(SqlState::UNDEFINED_OBJECT, message);
        };
        return Ok((index.columns().unwrap_or_default(), index));
    }
    let columns = positions(parent, names)?;
    if (1..columns.len()).any(|place| columns[..place].contains(&columns[place])) {
        let message = "foreign key referenced-columns list must not contain duplicates";
        return refuse(SqlState::INVALID_FOREIGN_KEY, message);
    }
    let sorted = |mut columns: Vec<usize>| {
        columns.sort();
        columns
    };
    let keeps = |index: &&Index| {
        (index.is_unique() && index.is_complete() && index.predicate.is_none())
            && index.keys.iter().all(|key| key.is_column_of(parent))
            && index.columns().map(sorted) == Some(sorted(columns.clone()))
    };
    match parent.all_indexes().filter(is_valid).find(keeps) {
        Some(index) => Ok((columns, index)),
        None => {
            let message = format!(
                "there is no unique constraint matching given keys for referenced table \"{name}\""
            );
            refuse(SqlState::INVALID_FOREIGN_KEY, message)
        }
    }
}

fn check_actions(child: &Table, key: &ForeignKey) -> Bound<()> {
    use ReferentialAction::{Cascade, SetDefault, SetNull};
    let is_generated = |&it: &usize| matches!(child.columns[it].source, Source::Generated(_));
    let assigns = matches!(key.on_update, Cascade | SetNull | SetDefault)
        || matches!(key.on_delete, SetNull | SetDefault);
    if assigns && key.columns.iter().any(is_generated) {
        let message = "invalid action for foreign key constraint containing generated column";
        return refuse(SqlState::SYNTAX_ERROR, message);
    }
    Ok(())
}

pub fn check_types(child: &Table, parent: &Table, key: &ForeignKey) -> Bound<()> {
    for (&own, &other) in key.columns.iter().zip(&key.parent_columns) {
        let (own, other) = (&child.columns[own], &parent.columns[other]);
        let (from, to) = (own.ty, other.ty);
        // A varchar has the operators of a text. Arrays compare only with their own type.
        let compared = if to == Type::Varchar { Type::Text } else { to };
        let are_unlike_arrays = from != to && matches!(to, Type::Array(_));
        let converts = (from.is_integer() && to.is_integer())
            || (coercion(from, compared) == Some(Coercion::Implicit) && !are_unlike_arrays);
        if converts && Expr::Column(0).cast(from, to).is_pure() {
            continue;
        }
        // PostgreSQL compares these as they are, where a cast would round.
        let narrows = matches!(
            (from, to),
            (Type::Double, Type::Real)
                | (
                    Type::Timestamp | Type::TimestampTz,
                    Type::Date | Type::Timestamp
                )
        );
        if converts || narrows {
            let error = SqlError::unsupported(format!("a foreign key from {from} to {to}"));
            return Err(error.with_hint("Give both columns the same type."));
        }
        let detail = format!(
            "Key columns \"{}\" and \"{}\" are of incompatible types: {from} and {to}.",
            own.name, other.name
        );
        let message = "foreign key constraint cannot be implemented";
        return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message).with_detail(detail));
    }
    Ok(())
}

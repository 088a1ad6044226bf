//! The definition of a column, with all that can be written on it.

use catalog::Deferral;
use pg_query::protobuf as pg;
use types::SqlError;

use super::collation;
use super::constraint::{Clause, clause, not_deferrable};
use crate::ast::definition::{ColumnDefinition, ColumnSource, Constraint, ConstraintKind};
use crate::parse::expression::type_name;
use crate::parse::{Parsed, node, refuse, syntax_error};

/// The names that stand for an integer with a sequence of its own.
const SERIALS: [(&str, &str); 6] = [
    ("smallserial", "int2"),
    ("serial2", "int2"),
    ("serial", "int4"),
    ("serial4", "int4"),
    ("bigserial", "int8"),
    ("serial8", "int8"),
];

pub fn definition(definition: pg::ColumnDef, table: &str) -> Parsed<ColumnDefinition> {
    // The grammar leaves the unnamed fields empty, and puts what they stand for in `constraints`.
    let pg::ColumnDef {
        colname: name,
        type_name: declared,
        compression,
        inhcount: _,
        is_local: _,
        is_not_null: _,
        is_from_type: _,
        storage: _,
        storage_name,
        raw_default: _,
        cooked_default: _,
        identity: _,
        identity_sequence: _,
        generated: _,
        coll_clause,
        coll_oid: _,
        constraints,
        fdwoptions,
        location: _,
    } = definition;
    refuse([
        (
            !matches!(&*compression, "" | "default" | "lz4" | "pglz"),
            "this COMPRESSION",
        ),
        (!storage_name.is_empty(), "STORAGE"),
        (!fdwoptions.is_empty(), "OPTIONS on a column"),
    ])?;
    let mut declared = node::present(declared)?;
    let is_serial = spell_out_serial(&mut declared)?;
    let mut column = ColumnDefinition {
        name,
        type_name: type_name(Some(declared))?,
        collation: coll_clause.map_or(Ok(None), |it| collation(it.collname))?,
        is_not_null: false,
        source: None,
        constraints: Vec::new(),
    };
    let serial = is_serial.then_some(Clause::Source(ColumnSource::Serial));
    let clauses = node::each(constraints, clause)?.into_iter().chain(serial);
    add_clauses(&mut column, clauses, table)?;
    Ok(column)
}

/// Replaces `serial` with `int4`, and says whether it did.
fn spell_out_serial(name: &mut pg::TypeName) -> Parsed<bool> {
    let Some(Some(pg_query::NodeEnum::String(word))) = name.names.last_mut().map(|it| &mut it.node)
    else {
        return Ok(false);
    };
    let Some((_, integer)) = SERIALS.iter().find(|it| it.0 == word.sval) else {
        return Ok(false);
    };
    word.sval = (*integer).to_owned();
    refuse([(!name.array_bounds.is_empty(), "an array of serial")])?;
    Ok(true)
}

fn add_clauses(
    column: &mut ColumnDefinition,
    clauses: impl Iterator<Item = Clause>,
    table: &str,
) -> Parsed<()> {
    let place = format!("for column \"{}\" of table \"{table}\"", column.name);
    let conflict = |what: &str| Err(syntax_error(format!("{what} {place}")));
    let mut nullities = Vec::new();
    for clause in clauses {
        match clause {
            Clause::NotNull(wanted) => nullities.push(wanted),
            Clause::Source(_) if column.source.is_some() => {
                return conflict("more than one default, identity or generation expression");
            }
            Clause::Source(source) => {
                if matches!(source, ColumnSource::Serial | ColumnSource::Identity(..)) {
                    nullities.push(true);
                }
                column.source = Some(source);
            }
            Clause::Constraint(mut constraint) => {
                match &mut constraint.kind {
                    ConstraintKind::PrimaryKey(key) | ConstraintKind::Unique(key) => {
                        key.columns.push(column.name.clone());
                    }
                    ConstraintKind::ForeignKey(key) => key.columns.push(column.name.clone()),
                    ConstraintKind::Check(_) => {}
                }
                column.constraints.push(constraint);
            }
            Clause::Deferral(deferral) => defer(column.constraints.last_mut(), deferral)?,
        }
    }
    column.is_not_null = nullities.contains(&true);
    if column.is_not_null && nullities.contains(&false) {
        return conflict("conflicting NULL/NOT NULL declarations");
    }
    Ok(())
}

/// On a column, `DEFERRABLE` and its like are clauses of their own, after the one that they are for.
fn defer(constraint: Option<&mut Constraint>, deferral: Option<Deferral>) -> Result<(), SqlError> {
    match (constraint.map(|it| &mut it.kind), deferral) {
        (None | Some(ConstraintKind::Check(_)), _) => {
            Err(syntax_error("misplaced DEFERRABLE or INITIALLY clause"))
        }
        (_, None) => Ok(()),
        (Some(ConstraintKind::ForeignKey(key)), Some(deferral)) => {
            if key.deferral != Deferral::InitiallyDeferred {
                key.deferral = deferral;
            }
            Ok(())
        }
        (Some(_), Some(_)) => Err(not_deferrable()),
    }
}

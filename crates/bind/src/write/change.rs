//! UPDATE and DELETE, and the SET clause that ON CONFLICT shares.

use std::rc::Rc;

use schema::{Column, Identity, Source, Table};
use syntax::ast::{self, Expression, FromItem, TableReference};
use value::{Assignment, Expr, Operation, Type};

use super::insert::generated_always;
use super::{Choice, Described, WriteKind};
use crate::Bound;
use crate::coerce::fit;
use crate::relation::{table, target_column};
use crate::scope::{Clause, Scope, syntax_error};

impl Scope<'_> {
    pub fn update(&mut self, update: &ast::Update) -> Bound<Described> {
        self.with(&update.with, |scope| {
            let (table, choice) = scope.choose(&update.table, &update.from, &update.filter)?;
            let assignments = scope.assignments(&update.assignments, &table)?;
            let kind = WriteKind::Update(choice, assignments);
            scope.returning(table, kind, &update.returning)
        })
    }

    pub fn delete(&mut self, delete: &ast::Delete) -> Bound<Described> {
        self.with(&delete.with, |scope| {
            let (table, choice) = scope.choose(&delete.table, &delete.using, &delete.filter)?;
            scope.returning(table, WriteKind::Delete(choice), &delete.returning)
        })
    }

    fn choose(
        &mut self,
        target: &TableReference,
        others: &[FromItem],
        filter: &Option<Expression>,
    ) -> Bound<(Rc<Table>, Choice)> {
        let table = table(&target.name, &self.names)?;
        let own_rows = self.add_table(&table, target.alias.as_deref());
        // Not even LATERAL may name the target: its row can change after the join is made.
        let rows = self.hiding(1, |scope| scope.join_from(own_rows, others))?;
        let filter = self.filter(filter.as_ref())?;
        Ok((table, Choice { rows, filter }))
    }

    pub(super) fn assignments(
        &mut self,
        written: &[ast::Assignment],
        table: &Table,
    ) -> Bound<Vec<Assignment>> {
        self.enter(Clause::Plain("UPDATE"));
        let mut assignments = Vec::new();
        for item in written {
            match item {
                ast::Assignment::Column(name, value) => {
                    let position = unassigned(table, name, &assignments)?;
                    let column = &table.columns[position];
                    if *value != Expression::Default {
                        check_updatable(column)?;
                    }
                    assignments.push(assignment(table, position, self.assigned(value, column)?));
                }
                ast::Assignment::Element(name, subscripts, part) => {
                    // Assignments to elements of one column build on one another.
                    let position = target_column(table, name)?;
                    let builds = |it: &Assignment| {
                        it.column == position
                            && matches!(it.value, Expr::Apply(Operation::Store(_), _))
                    };
                    let whole = match assignments.iter().position(builds) {
                        Some(earlier) => assignments.remove(earlier).value,
                        None => Expr::Column(unassigned(table, name, &assignments)?),
                    };
                    let column = &table.columns[position];
                    check_updatable(column)?;
                    assignments.push(assignment(
                        table,
                        position,
                        self.store(column, whole, subscripts, part)?,
                    ));
                }
                ast::Assignment::Row(names, query) => {
                    let values = self.row_subquery(query)?;
                    if values.len() != names.len() {
                        let message = "number of columns does not match number of values";
                        return Err(syntax_error(message));
                    }
                    for (name, value) in names.iter().zip(values) {
                        let position = unassigned(table, name, &assignments)?;
                        let column = &table.columns[position];
                        check_updatable(column)?;
                        assignments.push(assignment(table, position, self.assign(value, column)?));
                    }
                }
            }
        }
        Ok(assignments)
    }
}

/// `value` must be fit to be stored in the column.
pub fn assignment(table: &Table, column: usize, value: Expr) -> Assignment {
    let Column { ty, modifier, .. } = table.columns[column];
    Assignment {
        column,
        value,
        target: (ty, modifier),
    }
}

/// Makes a value of a kindred type fit to be stored in `column`.
pub fn stored_in(column: &Column, value: Expr, from: Type) -> Expr {
    fit(value.cast(from, column.ty), column.ty, column.modifier)
}

fn unassigned(table: &Table, name: &str, earlier: &[Assignment]) -> Bound<usize> {
    let column = target_column(table, name)?;
    if earlier.iter().any(|it| it.column == column) {
        let message = format!("multiple assignments to same column \"{name}\"");
        return Err(syntax_error(message));
    }
    Ok(column)
}

fn check_updatable(column: &Column) -> Bound<()> {
    if let Source::Generated(_) | Source::Identity(Identity::Always, _) = column.source {
        let message = format!("column \"{}\" can only be updated to DEFAULT", column.name);
        return Err(generated_always(column, message));
    }
    Ok(())
}

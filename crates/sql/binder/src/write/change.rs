//! UPDATE and DELETE, and the SET clause that ON CONFLICT shares.

use catalog::{Column, Identity, Privileges, Source, Table};
use parser::ast::{self, Expression, FromItem};
use types::{Assignment, Expr, Operation, SqlError, SqlState, Type};

use super::insert::generated_always;
use super::subject::{Subject, Verb};
use super::{Choice, Described, WriteKind, rules};
use crate::Bound;
use crate::algebra::Relation;
use crate::coerce::fit;
use crate::query::contains;
use crate::scope::{Clause, Scope, Typed, syntax_error};

/// What SET gives to one column.
enum NewValue<'e> {
    /// It is bound once its column is known, which gives `DEFAULT` and `ROW(..)` their meaning.
    Written(&'e Expression),
    /// One field of a subquery's row or of a `*`.
    Bound(Typed),
}

impl Scope<'_> {
    pub fn update(&mut self, update: &ast::Update) -> Bound<Described> {
        self.with(&update.with, |scope| {
            let subject = scope.subject(&update.table.name, Verb::Update)?;
            scope.check_only(&update.table.name, update.table.is_only)?;
            let own_rows = scope.add_subject(&subject, update.table.alias.as_deref());
            let choice = scope.choose(&subject, own_rows, &update.from, &update.filter)?;
            let kind = WriteKind::Update(choice, scope.assignments(&update.assignments, &subject)?);
            rules::obey(
                scope.returning(subject.table, kind, &update.returning)?,
                &update.with,
                scope.resolver.replication_role(),
            )
        })
    }

    pub fn delete(&mut self, delete: &ast::Delete) -> Bound<Described> {
        self.with(&delete.with, |scope| {
            let subject = scope.subject(&delete.table.name, Verb::Delete)?;
            scope.check_only(&delete.table.name, delete.table.is_only)?;
            let own_rows = scope.add_subject(&subject, delete.table.alias.as_deref());
            let choice = scope.choose(&subject, own_rows, &delete.using, &delete.filter)?;
            scope.need_on(&subject, Privileges::DELETE, &[]);
            let kind = WriteKind::Delete(choice);
            rules::obey(
                scope.returning(subject.table, kind, &delete.returning)?,
                &delete.with,
                scope.resolver.replication_role(),
            )
        })
    }

    fn choose(
        &mut self,
        subject: &Subject,
        own_rows: Relation,
        others: &[FromItem],
        filter: &Option<Expression>,
    ) -> Bound<Choice> {
        let rows = self.join_from(own_rows, others)?;
        check_not_lateral(&rows, &subject.table)?;
        let filter = subject.restrict(self.filter(filter.as_ref())?);
        Ok(Choice { rows, filter })
    }

    pub(super) fn assignments(
        &mut self,
        written: &[ast::Assignment],
        subject: &Subject,
    ) -> Bound<Vec<Assignment>> {
        let table = &*subject.table;
        self.enter(Clause::Plain("UPDATE"));
        let mut assignments = Vec::new();
        for item in written {
            match item {
                ast::Assignment::Column(name, value) => {
                    self.set_column(subject, name, NewValue::Written(value), &mut assignments)?;
                }
                ast::Assignment::Element(name, subscripts, part) => {
                    // Assignments to elements of one column build on one another.
                    let position = subject.column(name)?;
                    let builds = |it: &Assignment| {
                        it.column == position
                            && matches!(it.value, Expr::Apply(Operation::Store(_), _))
                    };
                    let whole = match assignments.iter().position(builds) {
                        Some(earlier) => assignments.remove(earlier).value,
                        None => Expr::Column(unassigned(subject, name, &assignments)?),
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
                    let values = self.row_subquery(query)?.into_iter().map(NewValue::Bound);
                    self.set_columns(subject, names, values.collect(), &mut assignments)?;
                }
                ast::Assignment::StarredRow(names, written) => {
                    let values = self.with_stars_expanded(written)?;
                    self.set_columns(subject, names, values, &mut assignments)?;
                }
            }
        }
        // As in PostgreSQL, effects happen in the order of the table's columns.
        if assignments.iter().any(|it| self.has_effects(&it.value)) {
            assignments.sort_by_key(|it| it.column);
        }
        let assigned = Vec::from_iter(assignments.iter().map(|it| it.column));
        self.need_on(subject, Privileges::UPDATE, &assigned);
        Ok(assignments)
    }

    fn with_stars_expanded<'e>(&mut self, written: &'e [Expression]) -> Bound<Vec<NewValue<'e>>> {
        let mut values = Vec::new();
        for value in written {
            if value.is_star() {
                let fields = self.row_values(std::slice::from_ref(value))?;
                values.extend(fields.into_iter().map(NewValue::Bound));
            } else {
                values.push(NewValue::Written(value));
            }
        }
        Ok(values)
    }

    fn set_columns(
        &mut self,
        subject: &Subject,
        names: &[String],
        values: Vec<NewValue<'_>>,
        assignments: &mut Vec<Assignment>,
    ) -> Bound<()> {
        if values.len() != names.len() {
            return Err(syntax_error(
                "number of columns does not match number of values",
            ));
        }
        let mut pairs = names.iter().zip(values);
        pairs.try_for_each(|(name, value)| self.set_column(subject, name, value, assignments))
    }

    fn set_column(
        &mut self,
        subject: &Subject,
        name: &str,
        value: NewValue<'_>,
        assignments: &mut Vec<Assignment>,
    ) -> Bound<()> {
        let position = unassigned(subject, name, assignments)?;
        let column = &subject.table.columns[position];
        // A view has no defaults of its own, and only an insert falls back on its table's.
        let value = match value {
            NewValue::Written(Expression::Default) if subject.is_view() => {
                NewValue::Written(&Expression::Literal(ast::Literal::Null))
            }
            other => other,
        };
        if !matches!(value, NewValue::Written(Expression::Default)) {
            check_updatable(column)?;
        }
        let value = match value {
            NewValue::Written(written) => self.assigned(written, column)?,
            NewValue::Bound(typed) => self.assign(typed, column)?,
        };
        assignments.push(assignment(&subject.table, position, value));
        Ok(())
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
    let value = value.cast(from, column.ty);
    let Some(Expr::Apply(guarded, mut operands)) = column.domain_default.clone() else {
        return fit(value, column.ty, column.modifier);
    };
    // It is fitted and guarded as the domain's default is.
    operands[0] = match operands[0] {
        Expr::Apply(fit @ Operation::Fit(..), _) => Expr::Apply(fit, vec![value]),
        _ => value,
    };
    Expr::Apply(guarded, operands)
}

/// The row to be changed may have a newer version by the time that it is locked, and nothing that
/// was joined to it is worked out again.
pub(super) fn check_not_lateral(mut rows: &Relation, table: &Table) -> Bound<()> {
    let is_own = |part: &Expr| matches!(part, Expr::Column(it) if *it < table.columns.len());
    while let Relation::Join(join) = rows {
        if (join.bindings.iter()).any(|(_, value)| contains(value, &is_own)) {
            let name = &table.name;
            let message = format!("invalid reference to FROM-clause entry for table \"{name}\"");
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        rows = &join.left;
    }
    Ok(())
}

fn unassigned(subject: &Subject, name: &str, earlier: &[Assignment]) -> Bound<usize> {
    let column = subject.column(name)?;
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

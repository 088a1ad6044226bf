//! ALTER COLUMN .. TYPE.
//!
//! As in PostgreSQL, whatever reads the column is printed as SQL and bound again, so that its
//! operators are chosen for the new type.

use catalog::{Column, IndexState, Oid, Rule, Source, Table};
use parser::ast::{ColumnName, Expression, TypeName};
use types::{Expr, Modifier, Operation, SqlError, SqlState, Type};

use super::column::check_storable;
use super::editor::Editor;
use super::expression::columns_read;
use super::foreign_key::check_types;
use super::{options, refuse, sequence};
use crate::Bound;

impl Editor<'_> {
    pub fn set_type(
        &mut self,
        table: &mut Table,
        at: usize,
        type_name: &TypeName,
        collation: Option<&str>,
        using: Option<&Expression>,
    ) -> Bound<()> {
        self.check_nothing_computes_from(table, at)?;
        let (old, (ty, modifier)) = (table.clone(), self.type_named(type_name)?);
        check_storable(&old.columns[at].name, ty)?;
        self.check_type_is_as_stored(table, at)?;
        if using.is_some() && matches!(old.columns[at].source, Source::Generated(_)) {
            let message = "cannot specify USING when altering type of generated column";
            return refuse(SqlState::INVALID_COLUMN_DEFINITION, message);
        }
        let column = &mut table.columns[at];
        (column.ty, column.modifier) = (ty, modifier);
        column.collation = options::collation(collation, ty)?;
        let value = self.converted(table, at, using)?;
        let conversion = self.conversion(table.oid);
        if conversion.values.contains_key(&at)
            || !is_as_stored(&value, at, &old.columns[at], modifier)
        {
            conversion.values.insert(at, value);
            conversion.must_rewrite = true;
        }
        self.retype_source(&old, table, at)?;
        self.retype_readers(&old, table, at)
    }

    /// Rows are converted once, from the types that they had before the statement.
    fn check_type_is_as_stored(&self, table: &Table, at: usize) -> Bound<()> {
        let original = self.before().table(table.oid).expect("it is being altered");
        let Column {
            name, ty, modifier, ..
        } = &table.columns[at];
        match original.columns.get(at) {
            Some(was) if (was.ty, was.modifier) == (*ty, *modifier) => Ok(()),
            Some(_) => {
                let message = format!("cannot alter type of column \"{name}\" twice");
                refuse(SqlState::FEATURE_NOT_SUPPORTED, message)
            }
            None => {
                let message = format!(
                    "column \"{name}\" of relation \"{}\" does not exist",
                    table.name
                );
                refuse(SqlState::UNDEFINED_COLUMN, message)
            }
        }
    }

    fn check_nothing_computes_from(&self, table: &Table, at: usize) -> Bound<()> {
        let mut sources = self.catalog().queries().flat_map(|view| &view.sources);
        let generates = |column: &Column| matches!(&column.source, Source::Generated(value) if columns_read(value).contains(&at));
        let mut rows = self
            .catalog()
            .queries()
            .filter_map(|it| it.row_of(table.oid));
        let mut bodies = self.catalog().routines().filter_map(|it| it.bindings());
        let user = if sources.any(|it| it.relation == table.oid && it.read.contains(&at))
            || rows.any(|it| it.read.contains(&table.columns[at].name))
            || (table.rewrite_rules.iter()).any(|it| it.columns_used().contains(&at))
        {
            "a view or rule"
        } else if bodies.any(|it| it.columns_used().any(|it| it == (table.oid, at))) {
            "a function or procedure"
        } else if table.columns.iter().any(generates) {
            "a generated column"
        } else {
            return Ok(());
        };
        let message = format!("cannot alter type of a column used by {user}");
        Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message))
    }

    /// The column's new value, from a row of the table as it was before this statement.
    fn converted(&self, table: &Table, at: usize, using: Option<&Expression>) -> Bound<Expr> {
        let original = self.before().table(table.oid).expect("it is being altered");
        let column = &table.columns[at];
        let (name, ty) = (&column.name, column.ty);
        let itself = Expression::Column(ColumnName::new(None, name.clone()));
        let value = self.transformed(using.unwrap_or(&itself), original, column);
        value.map_err(|error| match error.state {
            SqlState::DATATYPE_MISMATCH if error.message.starts_with("column ") => {
                let message =
                    format!("column \"{name}\" cannot be cast automatically to type {ty}");
                let hint = format!("You might need to specify \"USING {name}::{ty}\".");
                SqlError::new(error.state, message).with_hint(hint)
            }
            _ => error,
        })
    }

    fn retype_source(&mut self, old: &Table, table: &mut Table, at: usize) -> Bound<()> {
        let (was, column) = (&old.columns[at], &table.columns[at]);
        table.columns[at].source = match &was.source {
            Source::Null => Source::Null,
            Source::Default(value) => Source::Default(self.default(
                &self.respell_stored(value, old, (was.ty, was.modifier))?,
                column,
            )?),
            Source::Generated(value) => Source::Generated(self.generated(
                &self.respell_stored(value, old, (was.ty, was.modifier))?,
                table,
                at,
            )?),
            Source::Identity(_, oid) => {
                let mut sequence = self.sequence(*oid);
                sequence::set_type(&mut sequence, column.ty)?;
                self.configure_sequence(sequence, &[])?;
                was.source.clone()
            }
        };
        Ok(())
    }

    /// What is bound anew may mean something new, so it is checked or built again.
    fn retype_readers(&mut self, old: &Table, table: &mut Table, at: usize) -> Bound<()> {
        let (new, reads) = (table.clone(), |expr: &Expr| {
            columns_read(expr).contains(&at)
        });
        for constraint in &mut table.constraints {
            if let Rule::Check(condition) = &mut constraint.rule
                && reads(condition)
            {
                *condition = self.check(&self.respell(condition, old, Type::Boolean)?, &new)?;
            }
        }
        let mut outdated = Vec::new();
        for index in table.all_indexes_mut() {
            let was: Vec<Expr> = index.expressions().cloned().collect();
            for key in index.keys.iter_mut().filter(|key| reads(&key.value)) {
                (key.value, key.ty) =
                    self.index_key(&self.respell(&key.value, old, key.ty)?, &new)?;
            }
            if was.iter().any(reads) {
                self.settle_keys(index)?;
            }
            if let Some(predicate) = index.predicate.as_mut().filter(|it| reads(it)) {
                *predicate = self.predicate(&self.respell(predicate, old, Type::Boolean)?, &new)?;
            }
            if !index.expressions().eq(&was) {
                outdated.push(index.oid);
            }
        }
        for index in table
            .indexes
            .iter_mut()
            .filter(|it| outdated.contains(&it.oid))
        {
            (index.id, index.state) = (self.new_storage(table.schema), IndexState::Ready);
        }
        Ok(())
    }

    /// Those from the table, and those to it.
    pub fn check_foreign_keys_of(&self, oid: Oid) -> Bound<()> {
        let table = self.table(oid);
        (table.foreign_keys())
            .try_for_each(|(_, key)| check_types(&table, &self.table(key.parent), key))?;
        (self.catalog().referrers(oid))
            .try_for_each(|(child, _, key)| check_types(child, &table, key))
    }
}

/// Whether `value` is what the column holds already, so that no row need be touched.
fn is_as_stored(value: &Expr, at: usize, was: &Column, modifier: Option<Modifier>) -> bool {
    match value {
        Expr::Apply(Operation::Fit(ty, new) | Operation::Cut(ty, new), operands) => {
            let is_wider = |old: Modifier| match ty.scalar() {
                Type::Varchar => new.length() >= old.length(),
                Type::Numeric => {
                    new.precision().1 == old.precision().1 && new.precision() >= old.precision()
                }
                _ => *new == old,
            };
            (*ty, Some(*new)) == (was.ty, modifier)
                && was
                    .modifier
                    .is_some_and(|it| it.as_domain().is_none() && is_wider(it))
                && is_as_stored(&operands[0], at, was, modifier)
        }
        _ => *value == Expr::Column(at),
    }
}

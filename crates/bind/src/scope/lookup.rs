//! Which column or row a name means. The nearest level that knows the name decides.

use syntax::ast::{ColumnName, QualifiedName};
use value::{Expr, SqlError, SqlState};

use super::{Clause, Item, ItemColumn, Scope, Typed, syntax_error};
use crate::{Bound, ResultColumn};

/// A column as this level reads it.
pub type Found = (Typed, ResultColumn);

impl Scope<'_> {
    pub fn column(&mut self, name: &ColumnName) -> Bound<Typed> {
        self.described_column(name).map(|(typed, _)| typed)
    }

    pub fn described_column(&mut self, ColumnName { table, name }: &ColumnName) -> Bound<Found> {
        if let Some(table) = table {
            let (depth, item) = self.item(table)?;
            let column = only_column([item], name)?;
            let column =
                column.ok_or_else(|| undefined(name, &format!("{}.{name}", table.name)))?;
            return self.read(depth, column);
        }
        for depth in (0..self.levels.len()).rev() {
            if let Some(column) = self.unqualified(depth, name)? {
                return self.read(depth, column);
            }
        }
        let table = QualifiedName {
            schema: None,
            name: name.clone(),
        };
        if self.find_item(&table)?.is_some() {
            let row = self.whole_row(&table)?;
            let description = ResultColumn::of(name, &row);
            return Ok((row, description));
        }
        if matches!(self.clause(), Clause::Stored(_)) && self.level().items.is_empty() {
            let message = "cannot use column reference in DEFAULT expression";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        Err(undefined(name, &format!("\"{name}\"")))
    }

    /// The column that the level at `depth` has by this name alone.
    pub fn unqualified(&self, depth: usize, name: &str) -> Bound<Option<ItemColumn>> {
        let items = self.levels[depth].visible().iter();
        only_column(items.filter(|item| !item.needs_qualifier), name)
    }

    /// What `*` or `table.*` stands for.
    pub fn star(&mut self, table: Option<&QualifiedName>) -> Bound<Vec<Found>> {
        let (depth, columns) = match table {
            Some(table) => (self.item(table)).map(|(depth, item)| (depth, item.columns.clone()))?,
            None if self.level().visible().is_empty() => {
                return Err(syntax_error(
                    "SELECT * with no tables specified is not valid",
                ));
            }
            None => {
                let items = self.level().visible().iter();
                let items = items.filter(|item| !item.needs_qualifier);
                let columns = items.flat_map(|item| item.columns.clone());
                (self.levels.len() - 1, columns.collect())
            }
        };
        self.inputs.count_expressions(columns.len())?;
        let read = columns.into_iter().map(|column| self.read(depth, column));
        read.collect()
    }

    pub fn whole_row(&mut self, table: &QualifiedName) -> Bound<Typed> {
        let (depth, _) = self.item(table)?;
        let mut row = self.at_level(depth, |scope| {
            let mut fields = scope.star(Some(table))?;
            if scope.item(table)?.1.is_scalar {
                return Ok(fields.remove(0).0);
            }
            let mut row = scope.record(fields, scope.item(table)?.1.row_type);
            let (_, item) = scope.item(table)?;
            if let Some(columns) = &item.own_columns {
                let part = |it: &ItemColumn| (it.description.field(), it.value.clone());
                row.expr = Expr::record(columns.iter().map(part));
            }
            row.expr = item.unless_absent(row.expr);
            for column in item.own_columns.clone().into_iter().flatten() {
                scope.need_column(&column.description);
            }
            Ok::<_, SqlError>(row)
        })?;
        row.expr = self.carry(depth, row.expr);
        Ok(row)
    }

    fn read(&mut self, depth: usize, column: ItemColumn) -> Bound<Found> {
        let level = &self.levels[depth];
        let barred = level.barred.iter().flat_map(|it| &level.items[it.clone()]);
        if barred
            .flat_map(|item| &item.columns)
            .any(|it| it.value == column.value)
        {
            let message = "the combining JOIN type must be INNER or LEFT for a LATERAL reference";
            return Err(SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message));
        }
        self.levels[depth].references += 1;
        self.views.note_read(&column);
        self.need_column(&column.description);
        let value = self.carry(depth, column.value);
        Ok((column.description.typed(value), column.description))
    }

    fn find_item(&self, qualifier: &QualifiedName) -> Bound<Option<(usize, &Item)>> {
        for (depth, level) in self.levels.iter().enumerate().rev() {
            let mut named = level.visible().iter().filter(|it| it.answers_to(qualifier));
            match (named.next(), named.next()) {
                (None, _) => {}
                (Some(item), None) => return Ok(Some((depth, item))),
                (Some(_), Some(_)) => {
                    let message = format!("table reference \"{qualifier}\" is ambiguous");
                    return Err(SqlError::new(SqlState::AMBIGUOUS_ALIAS, message));
                }
            }
        }
        Ok(None)
    }

    fn item(&self, qualifier: &QualifiedName) -> Bound<(usize, &Item)> {
        self.find_item(qualifier)?.ok_or_else(|| {
            let mut items = self.levels.iter().flat_map(|level| &level.items);
            let problem = match items.any(|item| item.answers_to(qualifier)) {
                true => "invalid reference to",
                false => "missing",
            };
            let name = &qualifier.name;
            let message = format!("{problem} FROM-clause entry for table \"{name}\"");
            SqlError::new(SqlState::UNDEFINED_TABLE, message)
        })
    }
}

fn only_column<'i>(
    items: impl IntoIterator<Item = &'i Item>,
    name: &str,
) -> Bound<Option<ItemColumn>> {
    let in_item = |item: &'i Item| {
        let shown = item.columns_named(name).cloned();
        shown.chain(item.hidden_column(name))
    };
    let mut named = items.into_iter().flat_map(in_item);
    match (named.next(), named.next()) {
        (first, None) => Ok(first),
        (_, Some(_)) => {
            let message = format!("column reference \"{name}\" is ambiguous");
            Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, message))
        }
    }
}

fn undefined(name: &str, shown: &str) -> SqlError {
    if ["ctid", "xmin", "xmax", "cmin", "cmax"].contains(&name) {
        return SqlError::unsupported(format!("the system column {name}"))
            .with_hint("Name a row by its primary key, and keep its version in a column.");
    }
    let message = format!("column {shown} does not exist");
    SqlError::new(SqlState::UNDEFINED_COLUMN, message)
}

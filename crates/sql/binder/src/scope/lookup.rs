//! Which column or row a name means. The nearest level that knows the name decides.

use parser::ast::{ColumnName, Expression, QualifiedName};
use types::{Expr, SqlError, SqlState, Type};

use super::{
    Clause, Item, ItemColumn, KnownField, Provenance, RecordKind, Scope, Typed, syntax_error,
};
use crate::{Bound, ResultColumn};

/// What comparing the name of a column with that of one other costs.
const EFFORT_FOR_A_NAME: usize = 8;

/// A column as this level reads it.
pub type Found = (Typed, ResultColumn);

impl Scope<'_> {
    pub fn column(&mut self, name: &ColumnName) -> Bound<Typed> {
        self.described_column(name).map(|(typed, _)| typed)
    }

    pub fn column_of_item(&mut self, written: &ColumnName) -> Bound<Found> {
        let ColumnName { table, name, .. } = written;
        // It would be kept as a number, which a table has no longer once it is restored or copied.
        if let (Clause::Stored(place), "tableoid" | "ctid") = (self.clause(), name.as_str()) {
            return Err(SqlError::unsupported(format!("{name} in {place}")));
        }
        if let Some(table) = table {
            let (depth, item) = self.item(table)?;
            let column = only_column([item], name)?;
            let column =
                column.ok_or_else(|| undefined(name, &format!("{}.{name}", table.name)))?;
            self.note_column(written, depth, &column);
            return self.read(depth, column);
        }
        for depth in (0..self.levels.len()).rev() {
            if let Some(column) = self.unqualified(depth, name)? {
                self.note_column(written, depth, &column);
                return self.read(depth, column);
            }
        }
        let table = QualifiedName {
            schema: None,
            name: name.clone(),
        };
        if self.find_item(&table)?.is_some() {
            let row = self.whole_row(&table)?;
            self.note_row_name(written, table);
            let description = ResultColumn::of(name, &row);
            return Ok((row, description));
        }
        if matches!(self.clause(), Clause::Stored(_))
            && self.subject.is_none()
            && self.level().items.is_empty()
        {
            let message = "cannot use column reference in DEFAULT expression";
            return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        }
        Err(undefined(name, &format!("\"{name}\"")))
    }

    /// The column that the level at `depth` has by this name alone.
    pub fn unqualified(&self, depth: usize, name: &str) -> Bound<Option<ItemColumn>> {
        let level = &self.levels[depth];
        let items = level.visible().iter().filter(|item| !item.needs_qualifier);
        only_column(items.clone(), name).map_err(|ambiguous| {
            // PostgreSQL looks no further than a barred item that has one such column.
            let mut having = items.map(|item| (item, only_column([item], name)));
            match having.find(|(_, found)| !matches!(found, Ok(None))) {
                Some((first, Ok(_))) if level.bars(first) => barred_reference(),
                _ => ambiguous,
            }
        })
    }

    /// `(t).c` is `t.c`, if `t` is an item of FROM that has such a column.
    pub fn column_in_row(&mut self, record: &Expression, field: &str) -> Option<ColumnName> {
        let is_column = |name| {
            (0..self.levels.len()).any(|depth| !matches!(self.unqualified(depth, name), Ok(None)))
        };
        let table = match record {
            Expression::WholeRow(table, _) => table.clone(),
            Expression::Column(ColumnName {
                table: None, name, ..
            }) if !is_column(name) => {
                let (schema, name) = (None, name.clone());
                QualifiedName { schema, name }
            }
            _ => return None,
        };
        let (depth, item) = self.find_item(&table).ok()??;
        let column = item.columns_named(field).find(|_| !item.is_scalar)?.clone();
        self.note_column_in_row(record, depth, &column);
        Some(ColumnName::new(Some(table), field.to_owned()))
    }

    /// What `*` or `table.*` stands for.
    pub fn star(&mut self, table: Option<&QualifiedName>) -> Bound<Vec<Found>> {
        if let Some((name, record)) = table.and_then(|it| Some((it, self.record_variable(it)?))) {
            return self
                .fields(&record)?
                .ok_or_else(|| crate::ValueType::unassigned(&name.name));
        }
        if table.is_none() {
            self.note_bare_star();
        }
        let (depth, columns) = self.columns_for_star(table)?;
        self.inputs.count_expressions(columns.len())?;
        let read = columns.into_iter().map(|column| self.read(depth, column));
        read.collect()
    }

    /// With the depth of their level.
    fn columns_for_star(&self, table: Option<&QualifiedName>) -> Bound<(usize, Vec<ItemColumn>)> {
        match table {
            Some(table) => (self.item(table)).map(|(depth, item)| (depth, item.columns.clone())),
            None if self.level().visible().is_empty() => Err(syntax_error(
                "SELECT * with no tables specified is not valid",
            )),
            None => {
                let items = self.level().visible().iter();
                let items = items.filter(|item| !item.needs_qualifier);
                let columns = items.flat_map(|item| item.columns.clone());
                Ok((self.levels.len() - 1, columns.collect()))
            }
        }
    }

    /// Names that mean what `*` or `table.*` does, unless one of its columns has none of its own.
    pub fn names_for_star(&self, table: Option<&QualifiedName>) -> Option<Vec<ColumnName>> {
        let (depth, columns) = self.columns_for_star(table).ok()?;
        let items = self.levels[depth].visible();
        let names = items
            .iter()
            .flat_map(|it| [None, it.schema.clone()].map(|schema| (schema, it)));
        let qualifiers = names.filter_map(|(schema, item)| {
            let name = item.name.clone()?;
            Some(QualifiedName { schema, name })
        });
        let qualifiers = Vec::from_iter(table.cloned().into_iter().chain(qualifiers));
        let name = |column: &ItemColumn| {
            base::effort::progress(EFFORT_FOR_A_NAME * columns.len());
            let name = column.description.name.clone();
            let is_it = |found| matches!(found, Ok(Some(ItemColumn { value, .. })) if value == column.value);
            let leads_to_it = |qualifier: &&QualifiedName| {
                (self.item(qualifier))
                    .is_ok_and(|(at, item)| at == depth && is_it(only_column([item], &name)))
            };
            let qualifier = qualifiers.iter().find(leads_to_it).cloned();
            let is_named =
                qualifier.is_some() || (table.is_none() && is_it(self.unqualified(depth, &name)));
            is_named.then(|| ColumnName::new(qualifier, name))
        };
        columns.iter().map(name).collect()
    }

    pub fn whole_row(&mut self, table: &QualifiedName) -> Bound<Typed> {
        if let Some(record) = self.record_variable(table) {
            return Ok(record);
        }
        let (depth, _) = self.item(table)?;
        // It would be kept as a list of today's columns, and would lack any that are added.
        if let Clause::Stored(place) = self.clause()
            && place != Clause::TRANSFORM
        {
            let error = SqlError::unsupported(format!("a table's whole row in {place}"));
            return Err(error.with_hint("Name its columns."));
        }
        self.needs.lists_columns = true;
        // It may have no column by which to tell whose aggregate reads it.
        self.levels[depth].references += 1;
        let mut row = self.at_level(depth, |scope| {
            let mut row = match scope.item(table)?.1 {
                item if item.is_scalar => return Ok(scope.star(Some(table))?.remove(0).0),
                item if item.row_type.is_some() => scope.row_of_relation(table)?,
                _ => scope.row_of_columns(table)?,
            };
            let (_, item) = scope.item(table)?;
            if item.columns.is_empty() {
                row.expr = item.spell_apart(row.expr);
            }
            row.expr = item.unless_absent(row.expr);
            Ok::<_, SqlError>(row)
        })?;
        row.expr = self.carry(depth, row.expr);
        Ok(row)
    }

    /// As in PostgreSQL, a join's whole row loses a table's column when that is dropped, and so does not
    /// depend on it.
    fn row_of_columns(&mut self, table: &QualifiedName) -> Bound<Typed> {
        let (depth, item) = self.item(table)?;
        let may_shrink = !item.has_listed_columns;
        let columns = Vec::from_iter(item.columns.iter().filter(|it| !it.is_dropped()).cloned());
        self.inputs.count_expressions(columns.len())?;
        let (width, mut parts, mut fields) = (columns.len(), Vec::new(), Vec::new());
        for (place, mut column) in columns.into_iter().enumerate() {
            let source =
                (column.source).take_if(|it| may_shrink && matches!(it, Provenance::Column(..)));
            let (value, column) = self.read(depth, column)?;
            parts.push((column.field(), value.expr));
            fields.push(KnownField {
                place,
                column,
                source,
            });
        }
        Ok(Typed {
            modifier: self.modifier_of(RecordKind { fields, width }),
            ..Typed::new(Expr::record(parts), Type::Record)
        })
    }

    /// It has whatever columns the table or the view has now, so it depends on none of them.
    fn row_of_relation(&mut self, table: &QualifiedName) -> Bound<Typed> {
        self.note_whole_row(&table.name);
        let (depth, item) = self.item(table)?;
        let all = item.own_columns.as_ref().unwrap_or(&item.columns).clone();
        let known = |column: &ItemColumn| {
            Some(KnownField {
                place: all.iter().position(|it| it.value == column.value)?,
                column: column.description.clone(),
                source: column.source,
            })
        };
        let kind = RecordKind {
            fields: item.columns.iter().filter_map(known).collect(),
            width: all.len(),
        };
        let ty = item
            .row_type
            .map_or(Type::Record, |it| Type::Composite(it.0));
        self.inputs.count_expressions(all.len())?;
        let mut parts = Vec::new();
        for column in all {
            let source = None;
            let (value, column) = self.read(depth, ItemColumn { source, ..column })?;
            parts.push((column.field(), value.expr));
        }
        Ok(Typed {
            modifier: self.modifier_of(kind),
            ..Typed::new(Expr::record(parts), ty)
        })
    }

    fn read(&mut self, depth: usize, column: ItemColumn) -> Bound<Found> {
        let has_it = |item: &Item| item.columns.iter().any(|it| it.value == column.value);
        if self.levels[depth].barred_items().any(has_it) {
            return Err(barred_reference());
        }
        self.levels[depth].references += 1;
        self.views.note_read(column.source);
        self.need_column(&column.description);
        self.note_calls_in(&column.value);
        let value = self.carry(depth, column.value);
        Ok((column.description.typed(value), column.description))
    }

    fn find_item(&self, qualifier: &QualifiedName) -> Bound<Option<(usize, &Item)>> {
        for (depth, level) in self.levels.iter().enumerate().rev() {
            let mut named = level.visible().iter().filter(|it| it.answers_to(qualifier));
            match (named.next(), named.next()) {
                (None, _) => {}
                (Some(item), _) if level.bars(item) => return Err(barred_reference()),
                (Some(item), None) => return Ok(Some((depth, item))),
                (Some(_), Some(_)) => {
                    let message = format!("table reference \"{qualifier}\" is ambiguous");
                    return Err(SqlError::new(SqlState::AMBIGUOUS_ALIAS, message));
                }
            }
        }
        // Its relation may have moved to another schema since the text was bound.
        match (&qualifier.schema, self.views.referents()) {
            (Some(_), Some(bound)) if bound.source_spelled(None, &qualifier.name).is_some() => {
                let (schema, name) = (None, qualifier.name.clone());
                self.find_item(&QualifiedName { schema, name })
            }
            _ => Ok(None),
        }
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

fn barred_reference() -> SqlError {
    let message = "the combining JOIN type must be INNER or LEFT for a LATERAL reference";
    SqlError::new(SqlState::INVALID_COLUMN_REFERENCE, message)
}

fn undefined(name: &str, shown: &str) -> SqlError {
    if ["ctid", "xmin", "xmax", "cmin", "cmax"].contains(&name) {
        return SqlError::unsupported(format!("the system column {name}"))
            .with_hint("Name a row by its primary key, and keep its version in a column.");
    }
    let message = format!("column {shown} does not exist");
    SqlError::new(SqlState::UNDEFINED_COLUMN, message)
}

//! INSERT and COPY FROM: how the values that are given become a row of the table.

use std::borrow::Cow;
use std::rc::Rc;

use catalog::{Column, Identity, Privileges, Source, Table};
use parser::ast::{self, Expression, InsertSource, Overriding};
use types::{Expr, Operation, Service, SqlError, SqlState};

use super::subject::Verb;
use super::{Described, OnConflict, WriteKind, rules};
use crate::algebra::Relation;
use crate::query::expand_sets;
use crate::relation::generated_in_copy;
use crate::scope::{Clause, Scope, Typed, syntax_error};
use crate::{Bound, ResultColumn};

#[derive(Clone)]
pub struct Insertion {
    pub given: Relation,
    /// One for each stored column. These read a given row.
    pub completion: Vec<Expr>,
    /// Whether a default draws each row's key, so that nobody else is inserting it too.
    pub draws_keys: bool,
    pub on_conflict: Option<OnConflict>,
}

/// How a row that the client sends to COPY becomes a row of the table.
#[derive(Clone)]
pub struct Load {
    pub table: Rc<Table>,
    pub sent: Vec<ResultColumn>,
    /// As for an [`Insertion`].
    pub completion: Vec<Expr>,
    pub draws_keys: bool,
}

/// The rows given, and for each of the columns that take their values from those, how.
type Given = (Relation, Vec<(usize, Expr)>);

impl Scope<'_> {
    pub fn insert(&mut self, insert: &ast::Insert) -> Bound<Described> {
        self.with(&insert.with, |scope| {
            let subject = scope.subject(&insert.table.name, Verb::Insert)?;
            let (table, targets) = (subject.table.clone(), subject.columns(&insert.columns)?);
            let (width, (given, filled)) = match &insert.source {
                InsertSource::Values(rows) => {
                    let rows = scope.spread_records(rows)?;
                    (
                        rows.first().map_or(0, Vec::len),
                        scope.listed(insert, &rows, &table, &targets)?,
                    )
                }
                InsertSource::Query(query) => {
                    let given = scope.queried(insert, query, &table, &targets)?;
                    (given.0.width(), given)
                }
            };
            scope.need_on(
                &subject,
                Privileges::INSERT,
                &targets[..width.min(targets.len())],
            );
            scope.add_subject(&subject, insert.table.alias.as_deref());
            let on_conflict = insert.on_conflict.as_ref();
            let (mut given, mut completion) = (given, complete(&table, filled));
            let draws_keys = draws_keys(&table, &completion);
            if let Relation::Values(rows) = &mut given
                && let (InsertSource::Values(_), [row]) = (&insert.source, &mut rows[..])
                && row.iter().any(|it| scope.has_effects(it))
            {
                merge_defaults(row, &mut completion);
            }
            let insertion = Insertion {
                given,
                draws_keys,
                completion,
                on_conflict: (on_conflict.map(|it| scope.on_conflict(it, &subject)))
                    .transpose()?
                    .filter(|_| !table.is_facade()),
            };
            let kind = WriteKind::Insert(insertion.into());
            rules::obey(
                scope.returning(table, kind, &insert.returning)?,
                &insert.with,
                scope.resolver.replication_role(),
            )
        })
    }

    /// With each `record.*` written out as its fields.
    fn spread_records<'r>(
        &mut self,
        rows: &'r [Vec<Expression>],
    ) -> Bound<Cow<'r, [Vec<Expression>]>> {
        if !rows.iter().flatten().any(Expression::is_star) {
            return Ok(rows.into());
        }
        self.enter(Clause::Plain("VALUES"));
        let mut spread = vec![Vec::new(); rows.len()];
        for (row, values) in rows.iter().zip(&mut spread) {
            for value in row {
                let record = match value {
                    Expression::Field(record, None) => record,
                    Expression::WholeRow(table, location) => {
                        self.note_star(Some(table), *location);
                        value
                    }
                    _ => {
                        values.push(value.clone());
                        continue;
                    }
                };
                let bound = self.bind(record)?;
                let field = |name| Expression::Field(record.clone().into(), Some(name));
                let fields = self.fields(&bound)?;
                self.note_taken_apart(
                    record,
                    None,
                    bound.ty,
                    fields.as_deref().unwrap_or_default(),
                );
                match fields {
                    Some(fields) => values.extend(fields.into_iter().map(|it| field(it.1.name))),
                    None => values.push(value.clone()),
                }
            }
        }
        Ok(spread.into())
    }

    /// A column for which every row says DEFAULT is as good as left out, unless another value in
    /// those rows may see what that default does.
    fn listed(
        &mut self,
        insert: &ast::Insert,
        rows: &[Vec<Expression>],
        table: &Table,
        targets: &[usize],
    ) -> Bound<Given> {
        let width = rows.first().map_or(0, Vec::len);
        if rows.iter().any(|row| row.len() != width) {
            return Err(syntax_error("VALUES lists must all be the same length"));
        }
        check_width(&insert.columns, width, targets)?;
        let (mut kept, mut defaulted) = (Vec::new(), Vec::new());
        for (place, &target) in targets[..width].iter().enumerate() {
            let column = &table.columns[target];
            if rows.iter().any(|row| row[place] != Expression::Default) {
                kept.extend(takes_value(column, insert.overriding)?.then_some(place));
            } else if is_defaulted_in_list(column, insert.overriding) {
                defaulted.push(place);
            }
        }
        self.enter(match rows.len() {
            1 => Clause::Sets("VALUES"),
            _ => Clause::Plain("VALUES"),
        });
        let mut given = Vec::with_capacity(rows.len());
        for row in rows {
            let values = row.iter().zip(targets);
            let values =
                values.map(|(value, &target)| self.assigned(value, &table.columns[target]));
            given.push(values.collect::<Bound<Vec<_>>>()?);
        }
        let has_effects = |row: &Vec<Expr>| kept.iter().any(|&it| self.has_effects(&row[it]));
        if rows.len() > 1 && given.iter().any(has_effects) {
            kept.extend(defaulted);
            kept.sort_unstable();
        }
        for row in &mut given {
            let mut places = 0..;
            row.retain(|_| {
                places
                    .next()
                    .is_some_and(|it| kept.binary_search(&it).is_ok())
            });
        }
        let filled = kept.iter().map(|&place| targets[place]);
        let filled = filled.zip((0..).map(Expr::Column)).collect();
        if let [row] = &mut given[..]
            && let sets @ Relation::ProjectSet(_) = expand_sets(Relation::unit(), row)?
        {
            return Ok((sets.project(given.remove(0)), filled));
        }
        Ok((Relation::Values(given), filled))
    }

    fn queried(
        &mut self,
        insert: &ast::Insert,
        query: &ast::Query,
        table: &Table,
        targets: &[usize],
    ) -> Bound<Given> {
        let columns = Vec::from_iter(targets.iter().map(|&it| &table.columns[it]));
        let query = self.insert_source(query, &columns)?;
        check_width(&insert.columns, query.columns.len(), targets)?;
        let mut filled = Vec::new();
        for (value, &target) in query.values(0).into_iter().zip(targets) {
            let column = &table.columns[target];
            let value = self.assign(value, column)?;
            if takes_value(column, insert.overriding)? {
                filled.push((target, value));
            }
        }
        Ok((query.relation, filled))
    }

    pub fn load(&mut self, copy: &ast::CopyIn) -> Bound<Load> {
        let subject = self.subject(&copy.table, Verb::Copy)?;
        if subject.is_view() {
            let message = format!("cannot copy to view \"{}\"", copy.table.name);
            return Err(SqlError::new(SqlState::WRONG_OBJECT_TYPE, message));
        }
        let table = subject.table.clone();
        let (mut sent, mut filled) = (Vec::new(), Vec::new());
        for target in subject.columns(&copy.columns)? {
            let column = &table.columns[target];
            if let Source::Generated(_) = column.source {
                if copy.columns.is_empty() {
                    continue;
                }
                return Err(generated_in_copy(&column.name));
            }
            let value = self.finish_input(Expr::Column(sent.len()), column.ty)?;
            filled.push((target, self.assign(Typed::new(value, column.ty), column)?));
            sent.push(ResultColumn {
                modifier: self.resolver.base_modifier(column.ty, column.modifier),
                ..ResultColumn::new(&column.name, column.ty)
            });
        }
        let targets = Vec::from_iter(filled.iter().map(|(target, _)| *target));
        self.need_on(&subject, Privileges::INSERT, &targets);
        let completion = complete(&table, filled);
        Ok(Load {
            draws_keys: draws_keys(&table, &completion),
            table,
            sent,
            completion,
        })
    }
}

pub(super) fn check_width(named: &[String], width: usize, targets: &[usize]) -> Bound<()> {
    if width > targets.len() {
        Err(syntax_error(
            "INSERT has more expressions than target columns",
        ))
    } else if width < named.len() {
        Err(syntax_error(
            "INSERT has more target columns than expressions",
        ))
    } else {
        Ok(())
    }
}

/// Whether a value that is given for `column` is used, or else set aside.
pub(super) fn takes_value(column: &Column, overriding: Option<Overriding>) -> Bound<bool> {
    let name = &column.name;
    let refusal = || {
        let message = format!("cannot insert a non-DEFAULT value into column \"{name}\"");
        generated_always(column, message)
    };
    match (&column.source, overriding) {
        (Source::Identity(..), Some(Overriding::UserValue)) => Ok(false),
        (Source::Identity(Identity::Always, _), None) => {
            Err(refusal().with_hint("Use OVERRIDING SYSTEM VALUE to override."))
        }
        (Source::Generated(_), _) => Err(refusal()),
        _ => Ok(true),
    }
}

pub(super) fn generated_always(column: &Column, message: String) -> SqlError {
    let kind = match column.source {
        Source::Generated(_) => "a generated column",
        _ => "an identity column defined as GENERATED ALWAYS",
    };
    let detail = format!("Column \"{}\" is {kind}.", column.name);
    SqlError::new(SqlState::GENERATED_ALWAYS, message).with_detail(detail)
}

/// Whether PostgreSQL works out a column's DEFAULT in its place among several rows of VALUES.
fn is_defaulted_in_list(column: &Column, overriding: Option<Overriding>) -> bool {
    match (&column.source, overriding) {
        (Source::Identity(..), Some(Overriding::UserValue))
        | (Source::Identity(Identity::Always, _), None)
        | (Source::Generated(_) | Source::Null, _) => false,
        (Source::Identity(..) | Source::Default(_), _) => true,
    }
}

/// Makes one listed row a whole one, so that values and defaults are worked out in the order of the
/// table's columns. A `currval` then sees the number of a serial column to its left.
fn merge_defaults(row: &mut Vec<Expr>, completion: &mut Vec<Expr>) {
    let unchanged = (0..completion.len()).map(Expr::Column).collect();
    let whole = std::mem::replace(completion, unchanged).into_iter();
    let value = |source| match source {
        Expr::Column(place) => row[place].clone(),
        default => default,
    };
    *row = whole.map(value).collect();
}

/// Gives each column that is not `filled` its default.
pub(super) fn complete(table: &Table, filled: Vec<(usize, Expr)>) -> Vec<Expr> {
    let mut completion: Vec<_> = table.columns.iter().map(Column::default).collect();
    for (column, value) in filled {
        completion[column] = value;
    }
    completion
}

fn draws_keys(table: &Table, completion: &[Expr]) -> bool {
    use Service::{NextValue, RandomUuid, RowKey};
    let draws = |it| matches!(it, Operation::Service(NextValue | RandomUuid | RowKey));
    (table.key.iter()).any(|&column| completion[column].contains(&draws))
}

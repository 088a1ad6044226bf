//! INSERT, UPDATE, DELETE and COPY FROM.

use std::rc::Rc;

use value::{Assignment, Expr, SqlError, SqlState};

use crate::Bound;
use crate::ResultColumn;
use crate::coerce::fit;
use crate::relation::{repeated_column, table, target_column};
use crate::scope::{Clause, Scope};
use schema::{Namespace, Table};
use syntax::ast::{self, Expression, Output};

pub struct Write {
    pub table: Rc<Table>,
    pub kind: WriteKind,
    /// These read each row as it was written, or as it was before being deleted.
    pub returning: Option<Vec<Expr>>,
}

pub enum WriteKind {
    /// Each row has a value for every column.
    Insert(Vec<Vec<Expr>>),
    Update {
        filter: Option<Expr>,
        assignments: Vec<Assignment>,
    },
    Delete {
        filter: Option<Expr>,
    },
}

/// How a row that the client sends to COPY becomes a row of the table.
pub struct Load {
    pub table: Rc<Table>,
    pub sent: Vec<ResultColumn>,
    /// One for each of the table's columns. These read the row that was sent.
    pub stored: Vec<Expr>,
}

type Described = (Write, Option<Vec<ResultColumn>>);
type Returning = (Option<Vec<Expr>>, Option<Vec<ResultColumn>>);

fn insert(insert: &ast::Insert, scope: &mut Scope<'_>) -> Bound<Described> {
    let table = table(&insert.table.name, &scope.names)?;
    let (ast::InsertSource::Values(rows), None, None, []) = (
        &insert.source,
        &insert.on_conflict,
        insert.overriding,
        &insert.with.tables[..],
    ) else {
        return Err(SqlError::unsupported("this form of INSERT"));
    };
    let targets = targets(&table, &insert.columns)?;
    check_row_lengths(insert, rows, targets.len())?;
    scope.enter(Clause::Plain("VALUES"));
    let rows = rows
        .iter()
        .map(|values| scope.row(&table, &targets, values));
    let kind = WriteKind::Insert(rows.collect::<Bound<_>>()?);
    scope.add_table(&table, insert.table.alias.as_deref());
    let (returning, columns) = scope.returning(&insert.returning)?;
    Ok((
        Write {
            table,
            kind,
            returning,
        },
        columns,
    ))
}

fn check_row_lengths(insert: &ast::Insert, rows: &[Vec<Expression>], targets: usize) -> Bound<()> {
    let length = rows.first().map_or(0, Vec::len);
    let complaint = if rows.iter().any(|row| row.len() != length) {
        "VALUES lists must all be the same length"
    } else if length > targets {
        "INSERT has more expressions than target columns"
    } else if length < insert.columns.len() {
        "INSERT has more target columns than expressions"
    } else {
        return Ok(());
    };
    Err(SqlError::new(SqlState::SYNTAX_ERROR, complaint))
}

fn update(update: &ast::Update, scope: &mut Scope<'_>) -> Bound<Described> {
    let table = table(&update.table.name, &scope.names)?;
    scope.add_table(&table, update.table.alias.as_deref());
    let filter = scope.filter(update.filter.as_ref())?;
    let (returning, columns) = scope.returning(&update.returning)?;
    scope.enter(Clause::Plain("UPDATE"));
    let mut assignments: Vec<Assignment> = Vec::new();
    if !(update.from.is_empty() && update.with.tables.is_empty()) {
        return Err(SqlError::unsupported("UPDATE with other tables"));
    }
    for assignment in &update.assignments {
        let ast::Assignment::Column(name, value) = assignment else {
            return Err(SqlError::unsupported("assignment to a list of columns"));
        };
        let column = target_column(&table, name)?;
        if assignments.iter().any(|earlier| earlier.column == column) {
            let message = format!("multiple assignments to same column \"{name}\"");
            return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
        }
        let target = &table.columns[column];
        assignments.push(Assignment {
            column,
            value: scope.assigned(value, target)?,
            target: (target.ty, target.modifier),
        });
    }
    let kind = WriteKind::Update {
        filter,
        assignments,
    };
    Ok((
        Write {
            table,
            kind,
            returning,
        },
        columns,
    ))
}

fn delete(delete: &ast::Delete, scope: &mut Scope<'_>) -> Bound<Described> {
    let table = table(&delete.table.name, &scope.names)?;
    if !(delete.using.is_empty() && delete.with.tables.is_empty()) {
        return Err(SqlError::unsupported("DELETE with other tables"));
    }
    scope.add_table(&table, delete.table.alias.as_deref());
    let kind = WriteKind::Delete {
        filter: scope.filter(delete.filter.as_ref())?,
    };
    let (returning, columns) = scope.returning(&delete.returning)?;
    Ok((
        Write {
            table,
            kind,
            returning,
        },
        columns,
    ))
}

pub fn load(copy: &ast::CopyIn, names: &Namespace) -> Bound<Load> {
    let table = table(&copy.table, names)?;
    let (mut sent, mut stored) = (Vec::new(), defaults(&table));
    for target in targets(&table, &copy.columns)? {
        let column = &table.columns[target];
        stored[target] = fit(Expr::Column(sent.len()), column.ty, column.modifier);
        sent.push(ResultColumn::new(&column.name, column.ty));
    }
    Ok(Load {
        table,
        sent,
        stored,
    })
}

/// The columns that are named, or all of them if none is.
fn targets(table: &Table, names: &[String]) -> Bound<Vec<usize>> {
    if names.is_empty() {
        return Ok((0..table.columns.len()).collect());
    }
    let mut targets = Vec::new();
    for name in names {
        let column = target_column(table, name)?;
        if targets.contains(&column) {
            return Err(repeated_column(name));
        }
        targets.push(column);
    }
    Ok(targets)
}

fn defaults(table: &Table) -> Vec<Expr> {
    table
        .columns
        .iter()
        .map(|column| column.default())
        .collect()
}

impl Scope<'_> {
    pub fn delete(&mut self, statement: &ast::Delete) -> Bound<Described> {
        delete(statement, self)
    }

    pub fn update(&mut self, statement: &ast::Update) -> Bound<Described> {
        update(statement, self)
    }

    pub fn insert(&mut self, statement: &ast::Insert) -> Bound<Described> {
        insert(statement, self)
    }

    fn row(&mut self, table: &Table, targets: &[usize], values: &[Expression]) -> Bound<Vec<Expr>> {
        let mut row = defaults(table);
        for (&target, value) in targets.iter().zip(values) {
            row[target] = self.assigned(value, &table.columns[target])?;
        }
        Ok(row)
    }

    fn returning(&mut self, list: &[Output]) -> Bound<Returning> {
        let outputs = self.enter(Clause::Plain("RETURNING")).outputs(list)?;
        Ok((!list.is_empty())
            .then_some((outputs.exprs, outputs.columns))
            .unzip())
    }
}

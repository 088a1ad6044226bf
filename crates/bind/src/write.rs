//! INSERT, UPDATE, DELETE and COPY FROM.

use std::rc::Rc;

use value::{Assignment, Expr, SqlError, SqlState};

use crate::Bound;
use crate::ResultColumn;
use crate::coerce::fit;
use crate::inputs::Inputs;
use crate::relation::{repeated_column, table, target_column};
use crate::scope::{Clause, Scope, Visible};
use schema::{Namespace, Table};
use syntax::ast::{self, Expression, Output, TableReference};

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

pub fn insert(insert: &ast::Insert, names: &Namespace, inputs: &mut Inputs) -> Bound<Described> {
    let table = table(&insert.table.name, names)?;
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
    let mut scope = Scope::new(inputs, None, Clause::Plain("VALUES"));
    let rows = rows
        .iter()
        .map(|values| scope.row(&table, &targets, values));
    let kind = WriteKind::Insert(rows.collect::<Bound<_>>()?);
    let (returning, columns) =
        scope_of(&insert.table, &table, inputs).returning(&insert.returning)?;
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

pub fn update(update: &ast::Update, names: &Namespace, inputs: &mut Inputs) -> Bound<Described> {
    let table = table(&update.table.name, names)?;
    let mut scope = scope_of(&update.table, &table, inputs);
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

pub fn delete(delete: &ast::Delete, names: &Namespace, inputs: &mut Inputs) -> Bound<Described> {
    let table = table(&delete.table.name, names)?;
    if !(delete.using.is_empty() && delete.with.tables.is_empty()) {
        return Err(SqlError::unsupported("DELETE with other tables"));
    }
    let mut scope = scope_of(&delete.table, &table, inputs);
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
        sent.push(ResultColumn {
            name: column.name.clone(),
            ty: column.ty,
        });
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

fn scope_of<'a>(
    reference: &'a TableReference,
    table: &'a Table,
    inputs: &'a mut Inputs,
) -> Scope<'a> {
    let visible = Visible {
        reference,
        columns: &table.columns,
    };
    Scope::new(inputs, Some(visible), Clause::Plain("WHERE"))
}

impl Scope<'_> {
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

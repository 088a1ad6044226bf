//! What an expression may refer to where it stands.

use value::{Aggregate, Expr, SqlError, SqlState, Type};

use crate::Bound;
use crate::inputs::Inputs;
use crate::relation::{Schema, column_named};
use schema::Column;
use syntax::ast::{ColumnName, QualifiedName, TableReference};

/// An expression and its type. The type of a quoted literal, a NULL or an undeclared parameter
/// stays `None` until its use settles it.
#[derive(Clone, Debug)]
pub struct Typed {
    pub expr: Expr,
    pub ty: Option<Type>,
}

impl Typed {
    pub fn new(expr: Expr, ty: Type) -> Self {
        Self { expr, ty: Some(ty) }
    }
}

/// The part of a statement being bound.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Clause {
    /// The select list, HAVING or ORDER BY, which alone may hold aggregates.
    Results,
    AggregateArgument,
    /// Any other part of a query or a write, by the name that errors give it.
    Plain(&'static str),
    /// A DEFAULT or a CHECK, which outlives its statement and so can have no inputs.
    Stored(&'static str),
}

/// The table whose columns can be named.
#[derive(Clone, Copy)]
pub struct Visible<'a> {
    pub reference: &'a TableReference,
    pub columns: &'a [Column],
}

pub struct Scope<'a> {
    pub inputs: &'a mut Inputs,
    pub visible: Option<Visible<'a>>,
    pub clause: Clause,
    /// Those met so far. Until the query is grouped, they stand as columns after the table's own.
    pub aggregates: Vec<Aggregate>,
}

impl<'a> Scope<'a> {
    pub fn new(inputs: &'a mut Inputs, visible: Option<Visible<'a>>, clause: Clause) -> Self {
        Self {
            inputs,
            visible,
            clause,
            aggregates: Vec::new(),
        }
    }

    pub fn enter(&mut self, clause: Clause) -> &mut Self {
        self.clause = clause;
        self
    }

    pub fn columns(&self) -> &'a [Column] {
        self.visible.map_or(&[], |visible| visible.columns)
    }

    pub fn column(&self, ColumnName { table, name }: &ColumnName) -> Bound<Typed> {
        if let Some(table) = table {
            self.check_qualifier(table)?;
        }
        if let Some(index) = column_named(self.columns(), name) {
            return Ok(Typed::new(Expr::Column(index), self.columns()[index].ty));
        }
        let message = match (table, self.visible) {
            (_, None) if matches!(self.clause, Clause::Stored(_)) => {
                let message = "cannot use column reference in DEFAULT expression";
                return Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
            }
            (None, Some(visible)) if visible.name() == name => {
                return Err(SqlError::unsupported("a whole row as a value"));
            }
            (None, _) => format!("column \"{name}\" does not exist"),
            (Some(table), _) => format!("column {}.{name} does not exist", table.name),
        };
        Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message))
    }

    /// Checks the `t` of `t.column` or `t.*`.
    pub fn check_qualifier(&self, qualifier: &QualifiedName) -> Bound<()> {
        if self
            .visible
            .is_some_and(|visible| visible.answers_to(qualifier))
        {
            return Ok(());
        }
        let message = format!("missing FROM-clause entry for table \"{}\"", qualifier.name);
        Err(SqlError::new(SqlState::UNDEFINED_TABLE, message))
    }
}

impl Visible<'_> {
    pub fn name(&self) -> &str {
        self.reference
            .alias
            .as_ref()
            .unwrap_or(&self.reference.name.name)
    }

    fn answers_to(&self, qualifier: &QualifiedName) -> bool {
        let same_schema = || {
            self.reference.alias.is_none()
                && Schema::of(qualifier) == Schema::of(&self.reference.name)
        };
        qualifier.name == self.name() && (qualifier.schema.is_none() || same_schema())
    }
}

//! Bounds on the size of a statement's algebra.
//!
//! The parser bounds how deep a text nests, but lists, views and WITH queries can all make a tree
//! that is far taller or larger than its text. Every later stage recurses over that tree.

use types::{Expr, Operation, SqlError, SqlState};

use crate::Bound;
use crate::algebra::Relation;
use crate::scope::Scope;

/// Queries, items of FROM and windows in one statement, with its views expanded.
const MAX_PARTS: usize = 2_000;
/// Operators on any path, through subqueries and WITH queries too.
const MAX_HEIGHT: usize = 600;
/// Views within views, and WITH RECURSIVE queries that name later ones. Each is a text of its own.
const MAX_TEXTS: usize = 24;

#[derive(Default)]
pub struct Budget {
    parts: usize,
    texts: usize,
    /// One for each subquery.
    pub subquery_heights: Vec<usize>,
    /// One for each common table.
    pub common_table_heights: Vec<usize>,
    /// That of the tallest query so far.
    pub tallest: usize,
}

impl Budget {
    pub fn spend(&mut self, parts: usize) -> Bound<()> {
        self.parts += parts;
        if self.parts > MAX_PARTS {
            return Err(too_complex(&format!(
                "statement has more than {MAX_PARTS} queries, tables and windows"
            )));
        }
        Ok(())
    }

    /// A number that this has not given before.
    pub fn fresh_id(&mut self) -> usize {
        self.parts += 1;
        self.parts
    }

    /// The height of `relation`, if that is within the bound.
    pub fn height(&mut self, relation: &mut Relation) -> Bound<usize> {
        let height = self.measure(relation, 0)?;
        self.tallest = self.tallest.max(height);
        Ok(height)
    }

    /// The height of the tree through `relation`, if that has `above` operators over it.
    fn measure(&self, relation: &mut Relation, above: usize) -> Bound<usize> {
        let exprs = relation.exprs_mut().into_iter();
        let subqueries = exprs.map(|expr| self.tallest_in(expr)).max().unwrap_or(0);
        let common_table = match relation {
            Relation::CommonTable { index, .. } => self.common_table_heights[*index],
            _ => 0,
        };
        let mut height = above + 1 + subqueries.max(common_table);
        if height > MAX_HEIGHT {
            return Err(too_complex("statement is nested too deeply"));
        }
        for input in relation.inputs_mut() {
            height = height.max(self.measure(input, above + 1)?);
        }
        Ok(height)
    }

    fn tallest_in(&self, expr: &Expr) -> usize {
        let own = match expr {
            Expr::Apply(Operation::Subquery(index), _) => self.subquery_heights[*index],
            _ => 0,
        };
        let operands = expr.operands().iter();
        operands.fold(own, |tallest, it| tallest.max(self.tallest_in(it)))
    }
}

impl Scope<'_> {
    /// Binds a query that is not written inside the one being bound.
    pub(super) fn deeper<T>(&mut self, bind: impl FnOnce(&mut Self) -> Bound<T>) -> Bound<T> {
        if self.budget.texts == MAX_TEXTS {
            return Err(too_complex("views or WITH queries are nested too deeply"));
        }
        self.budget.texts += 1;
        let bound = bind(self);
        self.budget.texts -= 1;
        bound
    }
}

pub fn too_complex(message: &str) -> SqlError {
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, message)
        .with_hint("Split it into smaller statements.")
}

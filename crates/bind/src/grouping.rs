//! Turning expressions over a table's rows into expressions over its groups.

use value::{Aggregate, Expr, SqlError, SqlState};

use crate::Bound;
use crate::expression::identical;
use crate::scope::Scope;

/// Makes one row for each group: its keys, then its aggregates.
pub struct Grouping {
    pub keys: Vec<Expr>,
    pub aggregates: Vec<Aggregate>,
    /// Reads that row.
    pub having: Option<Expr>,
}

impl Scope<'_> {
    /// Groups by `keys`, and rewrites `outputs` to read the groups.
    pub fn group(
        &mut self,
        mut keys: Vec<Expr>,
        primary_key: Option<&[usize]>,
        mut having: Option<Expr>,
        outputs: &mut [Expr],
    ) -> Bound<Grouping> {
        if keys.iter().any(|key| self.holds_aggregate(key)) {
            return Err(SqlError::new(
                SqlState::GROUPING_ERROR,
                "aggregate functions are not allowed in GROUP BY",
            ));
        }
        let is_key = |column: &usize| keys.contains(&Expr::Column(*column));
        if primary_key.is_some_and(|columns| columns.iter().all(is_key)) {
            // Each group is one row, so every column has one value in it.
            let others: Vec<usize> = (0..self.columns().len())
                .filter(|column| !is_key(column))
                .collect();
            keys.extend(others.into_iter().map(Expr::Column));
        }
        for expr in outputs.iter_mut().chain(&mut having) {
            self.regroup(expr, &keys)?;
        }
        Ok(Grouping {
            keys,
            aggregates: std::mem::take(&mut self.aggregates),
            having,
        })
    }

    fn holds_aggregate(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Column(index) => *index >= self.columns().len(),
            _ => expr
                .operands()
                .iter()
                .any(|operand| self.holds_aggregate(operand)),
        }
    }

    fn regroup(&self, expr: &mut Expr, keys: &[Expr]) -> Bound<()> {
        if let Some(key) = keys.iter().position(|key| identical(key, expr)) {
            *expr = Expr::Column(key);
            return Ok(());
        }
        match expr {
            Expr::Constant(_) | Expr::Parameter(_) => Ok(()),
            Expr::Apply(_, operands) => operands
                .iter_mut()
                .try_for_each(|operand| self.regroup(operand, keys)),
            Expr::Column(index) => {
                let aggregate = index.checked_sub(self.columns().len());
                *index = keys.len() + aggregate.ok_or_else(|| self.ungrouped(*index))?;
                Ok(())
            }
        }
    }

    fn ungrouped(&self, column: usize) -> SqlError {
        let table = self.visible.as_ref().map_or("", |visible| visible.name());
        let column = &self.columns()[column].name;
        let message = format!(
            "column \"{table}.{column}\" must appear in the GROUP BY clause \
             or be used in an aggregate function"
        );
        SqlError::new(SqlState::GROUPING_ERROR, message)
    }
}

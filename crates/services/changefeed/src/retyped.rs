//! Gives a rewrite's rows the types that later rewrites of their transaction leave.
//!
//! A log usually tells of all of a table's rewrites as one, in those types. But if a write relies on a
//! rewrite's new keys, that rewrite must come before it. Its rows are then converted here, as a copy that
//! was altered without `USING` has converted its own.

use types::{Expr, Value};

use crate::format::Retyping;

type Row = Vec<Value>;

pub struct Retyped {
    steps: Vec<Retyping>,
    /// For each column, its value in the rows that were stored before it was added, after the last step.
    missing: Row,
    /// Whether each column's last value can be worked out. If not, it keeps its own type.
    known: Vec<bool>,
}

impl Retyped {
    /// For rows of `width` columns.
    pub fn new(width: usize, steps: Vec<Retyping>, missing: Row) -> Self {
        let mut known = vec![true; width];
        for step in &steps {
            known.extend(
                step.missing
                    .iter()
                    .skip(known.len())
                    .map(|it| !it.is_null()),
            );
            let is_known = |ways: &Vec<Expr>| {
                let mut is_known = !ways.is_empty();
                (ways.iter()).for_each(|it| it.each_column(&mut |at| is_known &= known[at]));
                is_known
            };
            known = step.values.iter().map(is_known).collect();
        }
        known.extend(missing.iter().skip(known.len()).map(|it| !it.is_null()));
        Self {
            steps,
            missing,
            known,
        }
    }

    pub fn knows(&self, position: usize) -> bool {
        self.known[position]
    }

    /// Whether no step has a `USING` for this column, so that its converted values are the table's own.
    pub fn is_only_cast(&self, position: usize) -> bool {
        self.steps.iter().all(|it| it.values[position].len() == 1)
    }

    /// A value that cannot be converted becomes null. A later write must have changed it, or its row.
    pub fn convert(&self, mut own: Row) -> Row {
        let width = own.len();
        let mut row = match self.steps.is_empty() {
            true => std::mem::take(&mut own),
            false => own.clone(),
        };
        for step in &self.steps {
            row.extend(step.missing.iter().skip(row.len()).cloned());
            let value = |ways: &Vec<Expr>| ways.iter().find_map(|it| it.evaluate(&row, &[]).ok());
            row = step.values.iter().map(|it| value(it).into()).collect();
        }
        row.extend(self.missing.iter().skip(row.len()).cloned());
        for at in (0..width).filter(|at| !self.known[*at]) {
            row[at] = own[at].clone();
        }
        row
    }
}

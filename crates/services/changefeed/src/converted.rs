//! What the later steps of a transaction make of a row, in a copy that has run them already.

use std::collections::BTreeSet;

use types::{SqlError, Value};

use crate::format::{Conversion, ConvertedColumn, Formula};

type Row = Vec<Value>;
type Columns = BTreeSet<usize>;

/// Whether a copy has run the `USING`s that it could have left out.
#[derive(Clone, Copy, PartialEq)]
pub enum Altered {
    Plainly,
    WithUsing,
}

pub struct LaterSteps {
    steps: Vec<Conversion>,
    /// For each column, its value in the rows that were stored before it was added, after the last step.
    missing: Row,
    /// The columns that are given other values, and not just other types.
    pub computed: Columns,
    /// Those of them that even a copy which was altered plainly has computed.
    pub required: Columns,
    /// Those of them that only a session could work out, and all that those are computed from.
    pub inputs: Columns,
    /// The new columns that a copy fills by itself.
    pub filled: Columns,
    /// Those of them that were generated from others as they were added.
    pub generated: Columns,
}

impl LaterSteps {
    /// For rows of `width` columns.
    pub fn new(width: usize, steps: Vec<Conversion>, missing: Row) -> Self {
        let [mut computed, mut required, mut filled, mut generated]: [Columns; 4] =
            Default::default();
        for step in &steps {
            for (at, column) in step.columns.iter().enumerate() {
                if column.is_only_cast {
                    continue;
                }
                computed.insert(at);
                required.extend(column.cast.is_none().then_some(at));
                filled.extend((at >= width).then_some(at));
                if at >= step.missing.len() && !column.value.reads.is_empty() {
                    generated.insert(at);
                }
            }
        }
        let mut seen = width;
        for (values, next) in (steps.iter().map(|it| (&it.missing, it.columns.len())))
            .chain([(&missing, missing.len())])
        {
            filled.extend((seen..values.len()).filter(|at| !values[*at].is_null()));
            seen = next;
        }
        Self {
            inputs: inputs_of_unknown(&steps, &computed),
            steps,
            missing,
            computed,
            required,
            filled,
            generated,
        }
    }

    /// A value is `None` if only a session could work it out. Fails if the copy's `ALTER TABLE` would have.
    pub fn apply(&self, row: &Row, altered: Altered) -> Result<Vec<Option<Value>>, SqlError> {
        let mut row = Vec::from_iter(row.iter().cloned().map(Some));
        for step in &self.steps {
            row.extend(step.missing.iter().skip(row.len()).cloned().map(Some));
            let values = Row::from_iter(row.iter().cloned().map(Value::from));
            let value = |column: &ConvertedColumn| {
                let cast = column.cast.as_ref().filter(|_| altered == Altered::Plainly);
                let Formula { expr, reads } = cast.unwrap_or(&column.value);
                (expr.as_ref())
                    .filter(|_| reads.iter().all(|at| row[*at].is_some()))
                    .map(|it| it.evaluate(&values, &[]))
                    .transpose()
            };
            row = step.columns.iter().map(value).collect::<Result<_, _>>()?;
        }
        row.extend(self.missing.iter().skip(row.len()).cloned().map(Some));
        Ok(row)
    }
}

fn inputs_of_unknown(steps: &[Conversion], computed: &Columns) -> Columns {
    let mut unknown = Columns::new();
    for step in steps {
        let is_unknown =
            |it: &Formula| it.expr.is_none() || it.reads.iter().any(|at| unknown.contains(at));
        let columns = step.columns.iter().enumerate();
        unknown = (columns.filter(|it| is_unknown(&it.1.value)).map(|it| it.0)).collect();
    }
    let mut inputs = &unknown & computed;
    for step in steps.iter().rev() {
        let columns = inputs.iter().filter_map(|at| step.columns.get(*at));
        inputs.extend(Vec::from_iter(
            columns.flat_map(|it| it.value.reads.clone()),
        ));
    }
    inputs
}

//! Works out all of a write's changes without waiting for anything, if that can be done.

use plan::{Batch, Given, Insert, Keys, Method, Mutate, Write};
use value::{Expr, Held, SqlError, Value};

use crate::CommandTag;
use crate::execute::services::Services;
use crate::execute::{Parameters, Row};

impl Services<'_> {
    /// The changes of a [blind](Write::is_blind) write, and the tag that they earn if they find their
    /// rows. With `None` it must be run in the ordinary way, which also tells any error in its turn.
    pub fn gather(&self, write: &Write, parameters: &Parameters) -> Option<(Batch, CommandTag)> {
        let mut batch = Batch::default();
        let count = match &write.method {
            Method::Insert(insert) => self.gather_rows(write, insert, parameters, &mut batch),
            Method::Mutate(mutate) => self.gather_keys(mutate, parameters, &mut batch),
            Method::Rewrite(_) | Method::Merge(..) => None,
        }?;
        (count > 0).then(|| (batch, (write.tag)(count as u64)))
    }

    fn gather_rows(
        &self,
        write: &Write,
        insert: &Insert,
        parameters: &[Value],
        batch: &mut Batch,
    ) -> Option<usize> {
        let Given::Listed(listed) = &insert.given else {
            return None;
        };
        for exprs in listed {
            let mut values = self.row_at_once(exprs, &[], parameters).ok()?;
            if let Some(completion) = &insert.completion {
                values = self.row_at_once(completion, &values, parameters).ok()?;
            }
            base::effort::spend(value::row::held_bytes(&values));
            let row = self.admit(&write.target, values).ok()?;
            write.target.insert(row, &[], batch).ok()?;
        }
        Some(listed.len())
    }

    fn gather_keys(
        &self,
        mutate: &Mutate,
        parameters: &Parameters,
        batch: &mut Batch,
    ) -> Option<usize> {
        let Keys::Named(access) = &mutate.keys else {
            return None;
        };
        let parameters = self.bind_at_once(&mutate.hoisted, parameters).ok()?;
        let keys = access.keys(&parameters).ok()?;
        let count = keys.len();
        (keys.into_iter()).for_each(|key| mutate.add(key, &parameters, batch));
        Some(count)
    }

    pub(super) fn row_at_once(
        &self,
        exprs: &[Expr],
        row: &[Value],
        parameters: &[Value],
    ) -> Result<Row, SqlError> {
        let (mut values, mut held) = (Row::with_capacity(exprs.len()), Held::default());
        for expr in exprs {
            let value = self.evaluate_at_once(expr, row, parameters)?;
            held.add(value.size_bytes())?;
            values.push(value);
        }
        Ok(values)
    }
}

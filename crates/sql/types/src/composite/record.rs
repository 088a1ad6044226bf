//! Records: what `ROW(..)` makes, and a table's row taken whole.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Extent, quote};
use crate::value::ordered_by;
use crate::wire::is_space;
use crate::{Expr, Operation, SqlError, SqlState, Type, Value};

#[derive(Clone, Debug)]
pub struct Record {
    fields: Arc<[Field]>,
    values: Vec<Value>,
    pub(super) extent: Extent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    pub ty: Type,
}

impl Field {
    /// As `ROW(..)` names the field at `index`.
    pub fn unnamed(index: usize, ty: Type) -> Self {
        let name = format!("f{}", index + 1);
        Self { name, ty }
    }
}

ordered_by!(Record, |left, right| {
    let pairs = left.values.iter().zip(&right.values);
    let mut orders = pairs.map(|(left, right)| left.compare_nulls_last(right));
    let decisive = orders.find(|order| order.is_ne());
    decisive.unwrap_or(left.values.len().cmp(&right.values.len()))
});

impl Record {
    pub fn new(fields: Arc<[Field]>, values: Vec<Value>) -> Result<Self, SqlError> {
        if fields.len() != values.len() {
            return Err(SqlError::ill_typed());
        }
        Ok(Self {
            fields,
            extent: Extent::of(&values)?,
            values,
        })
    }

    pub fn fields(&self) -> &Arc<[Field]> {
        &self.fields
    }

    pub fn values(&self) -> &[Value] {
        &self.values
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        size_of::<Self>() + self.extent.size_bytes
    }

    /// The binder cannot tell whether two records can be compared, so it is found out here.
    pub(crate) fn check_comparable(&self, other: &Self) -> Result<(), SqlError> {
        let pairs = self
            .fields
            .iter()
            .zip(&*other.fields)
            .zip(self.values.iter().zip(&other.values));
        for (index, ((left, right), (one, another))) in pairs.enumerate() {
            let (left, right, column) = (left.ty, right.ty, index + 1);
            if left != right {
                let message = format!(
                    "cannot compare dissimilar column types {left} and {right} at record column {column}"
                );
                return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
            }
            if one != another {
                return Ok(());
            }
        }
        if self.values.len() == other.values.len() {
            return Ok(());
        }
        let message = "cannot compare record types with different numbers of columns";
        Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message))
    }

    pub(crate) fn write(
        &self,
        show: &dyn Fn(&Value) -> String,
        out: &mut impl fmt::Write,
    ) -> fmt::Result {
        out.write_char('(')?;
        for (index, value) in self.values.iter().enumerate() {
            if index > 0 {
                out.write_char(',')?;
            }
            let is_special = |it| is_space(it) || matches!(it, '(' | ')' | ',' | '"' | '\\');
            match (!value.is_null()).then(|| show(value)) {
                None => {}
                Some(text) if text.is_empty() || text.contains(is_special) => {
                    quote(&text, |itself| itself, out)?;
                }
                Some(text) => out.write_str(&text)?,
            }
        }
        out.write_char(')')
    }
}

impl Expr {
    /// Builds a record with these fields.
    pub fn record(parts: impl IntoIterator<Item = (Field, Expr)>) -> Self {
        let (fields, mut operands): (Vec<_>, Vec<_>) = parts.into_iter().unzip();
        let nulls = vec![Value::Null; fields.len()];
        let template = Record::new(fields.into(), nulls).ok();
        operands.push(Self::Constant(template.into()));
        Self::Apply(Operation::Record, operands)
    }
}

//! Brings a stored row up to date with its table's definition, as it is read.
//!
//! The row may lack columns that were added after it was stored, and may hold an enum's label under a
//! name that has since been changed.

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::row::RowWriter;
use crate::{LabelName, SqlError, Value, row};

/// Most tables need none, and then this costs nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Padding(Form);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Form {
    #[default]
    None,
    Tail(Arc<Tail>),
    /// It is sent only from cluster version 8.
    Renaming(Arc<Renaming>),
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Renaming {
    tail: Option<Arc<Tail>>,
    names: Vec<LabelName>,
}

/// The values of the last few columns, for rows that lack them.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Tail {
    width: usize,
    values: Vec<Value>,
}

impl Padding {
    /// For rows of `width` columns, the last of which are `values` if they are missing.
    pub fn new(width: usize, values: Vec<Value>) -> Self {
        match values.is_empty() {
            true => Self(Form::None),
            false => Self(Form::Tail(Arc::new(Tail { width, values }))),
        }
    }

    /// One that also gives labels these `names`.
    #[must_use]
    pub fn renaming(self, names: Vec<LabelName>) -> Self {
        if names.is_empty() {
            return self;
        }
        let tail = self.tail().cloned();
        Self(Form::Renaming(Arc::new(Renaming { tail, names })))
    }

    /// The same for a program that reads only the columns which `read` gives. It may then have no names to put in.
    #[must_use]
    pub(crate) fn for_reading(&self, read: impl FnOnce(&mut dyn FnMut(usize))) -> Self {
        let Form::Renaming(renaming) = &self.0 else {
            return self.clone();
        };
        let mut is_needed = false;
        read(&mut |column| is_needed |= renaming.names.iter().any(|it| it.position == column));
        match is_needed {
            true => self.clone(),
            false => Self(renaming.tail.clone().map_or(Form::None, Form::Tail)),
        }
    }

    fn tail(&self) -> Option<&Arc<Tail>> {
        match &self.0 {
            Form::None => None,
            Form::Tail(tail) => Some(tail),
            Form::Renaming(renaming) => renaming.tail.as_ref(),
        }
    }

    pub fn size_bytes(&self) -> usize {
        let values = self.tail().into_iter().flat_map(|tail| &tail.values);
        let names = match &self.0 {
            Form::Renaming(renaming) => &renaming.names[..],
            Form::None | Form::Tail(_) => &[],
        };
        let names = names.iter().map(|it| size_of_val(it) + it.name.len());
        values.map(Value::size_bytes).chain(names).sum()
    }

    #[inline]
    pub fn fill<'a>(&self, row: &'a [u8]) -> Result<Cow<'a, [u8]>, SqlError> {
        match &self.0 {
            Form::None => Ok(Cow::Borrowed(row)),
            Form::Tail(tail) => tail.fill(row),
            Form::Renaming(renaming) => renaming.fill(row),
        }
    }
}

impl Renaming {
    fn fill<'a>(&self, row: &'a [u8]) -> Result<Cow<'a, [u8]>, SqlError> {
        let row = (self.tail.as_ref()).map_or(Ok(Cow::Borrowed(row)), |it| it.fill(row))?;
        base::effort::progress(self.names.len() + row.len());
        let mut renamed: Option<RowWriter> = None;
        for (position, field) in row::fields(&row).enumerate() {
            let (field, mut new) = (field?, None);
            if self.names.iter().any(|it| it.position == position) {
                new = LabelName::respelled(&self.names, position, &field.value()?);
            }
            if new.is_some() && renamed.is_none() {
                let writer = renamed.insert(RowWriter::default());
                (row::fields(&row).take(position).flatten()).for_each(|it| writer.copy(it));
            }
            match (&mut renamed, new) {
                (Some(writer), Some(value)) => writer.push(&value),
                (Some(writer), None) => writer.copy(field),
                (None, _) => {}
            }
        }
        Ok(renamed.map_or(row, |it| it.as_bytes().to_vec().into()))
    }
}

impl Tail {
    fn fill<'a>(&self, row: &'a [u8]) -> Result<Cow<'a, [u8]>, SqlError> {
        let stored = row::fields(row).try_fold(0, |count, field| field.map(|_| count + 1))?;
        let lacking = self.width.saturating_sub(stored);
        if lacking == 0 {
            return Ok(Cow::Borrowed(row));
        }
        let first = self.values.len().checked_sub(lacking);
        let first = first.ok_or_else(|| SqlError::internal("a row lacks a column"))?;
        Ok([row, &row::encode(&self.values[first..])].concat().into())
    }
}

#[cfg(test)]
mod tests {
    use base::codec;

    use super::*;
    use crate::Label;

    #[test]
    fn padding_without_names_has_the_bytes_that_cluster_version_7_reads() {
        let values = vec![Value::Integer(5)];
        assert_eq!(
            codec::encode(&Padding::default()),
            codec::encode(&None::<()>)
        );
        assert_eq!(
            codec::encode(&Padding::new(3, values.clone()).renaming(Vec::new())),
            codec::encode(&Some((3_usize, values)))
        );
    }

    #[test]
    fn a_label_is_renamed_by_its_rank_and_position_even_if_the_row_lacks_it() {
        let label = |number, name: &str| {
            Value::Label(Label {
                number,
                name: name.into(),
            })
        };
        let names = [1, 3].map(|position| LabelName {
            position,
            rank: 7,
            name: "new".into(),
        });
        let padding = Padding::new(4, vec![label(7, "old")]).renaming(names.to_vec());
        let stored = row::encode(&[label(7, "old"), label(7, "old"), Value::from("old")]);
        let read = row::encode(&[
            label(7, "old"),
            label(7, "new"),
            Value::from("old"),
            label(7, "new"),
        ]);
        assert_eq!(*padding.fill(&stored).unwrap(), *read);
        assert!(matches!(padding.fill(&read), Ok(Cow::Borrowed(_))));
    }
}

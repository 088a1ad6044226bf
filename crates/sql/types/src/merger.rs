//! The coordinator's half of a [`Selection`].

use crate::selection::Kept;
use crate::{Output, Selected, Selection, SqlError, Value};

/// Combines any number of [`Selected`], in any order, into the answer.
pub struct Merger<'a> {
    kept: Kept<'a>,
}

impl<'a> Merger<'a> {
    pub fn new(selection: &'a Selection, parameters: &[Value]) -> Self {
        let mut kept = Kept::new(&selection.output, parameters);
        if let (Output::Groups { keys, .. }, Kept::Groups(groups, aggregates)) =
            (&selection.output, &mut kept)
            && keys.is_empty()
        {
            // Without GROUP BY there is a row to return even if none was read.
            groups.open(&[], aggregates);
        }
        Self { kept }
    }

    pub fn absorb(&mut self, selected: Selected) -> Result<(), SqlError> {
        match (&mut self.kept, selected) {
            (Kept::Rows(rows), Selected::Rows(more)) => {
                more.into_iter().for_each(|row| rows.push(row));
                Ok(())
            }
            (Kept::Groups(groups, aggregates), Selected::Groups(more)) => {
                groups.merge(more, aggregates)
            }
            _ => Err(SqlError::internal("a shard answered another selection")),
        }
    }

    /// Roughly the memory held, by which the caller bounds a query.
    pub fn size_bytes(&self) -> usize {
        self.kept.size_bytes()
    }

    /// All that it has absorbed, for another to finish.
    pub fn unfinished(self) -> Selected {
        match self.kept {
            Kept::Rows(rows) => Selected::Rows(rows.unsorted()),
            Kept::Groups(groups, _) => Selected::Groups(groups),
        }
    }

    /// Rows come sorted and cut to the limit; groups come in the order of their keys.
    pub fn finish(self) -> Result<Vec<Vec<Value>>, SqlError> {
        match self.kept {
            Kept::Rows(rows) => Ok(rows.finish()),
            Kept::Groups(groups, aggregates) => groups.finish(aggregates),
        }
    }
}

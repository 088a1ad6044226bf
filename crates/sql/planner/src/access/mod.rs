//! Which keys of a table, or of an index, a filter can match.
//!
//! Conditions fix the key's leading columns, each to a list of values, and may bound the column
//! after those. With every column fixed that names whole keys. With the one that picks the shard fixed, it
//! names spans that each lie in one shard. Otherwise every shard must be asked. An OR gives several such ways.

mod choose;
mod reach;

use base::TableId;
use catalog::Table;
use types::{Comparison, Expr, LabelName, Type};

pub(crate) use choose::{KeyColumn, MAX_SPLITS};
pub(crate) use reach::like_ends;
pub use reach::{Reach, Span};

use crate::expr::{all_of, conjuncts};

/// Its expressions read only parameters, and are pure.
#[derive(Clone)]
pub struct Access {
    pub storage: TableId,
    /// Of the columns that make a key.
    types: Box<[Type]>,
    /// Which of those picks the shard.
    pub(crate) placed_by: usize,
    /// As in [`catalog::Index`].
    pub(crate) stored_labels: Vec<LabelName>,
    pub(crate) ways: Vec<Way>,
}

#[derive(Clone, Default)]
pub(crate) struct Way {
    pub fixed: Vec<Candidates>,
    /// Of the next column. Their conditions stay in the filter, so these may be looser than those.
    pub bounds: Vec<Bound>,
}

/// The values that a column may have.
#[derive(Clone, PartialEq)]
pub(crate) enum Candidates {
    List(Vec<Expr>),
    Array(Expr),
    Null,
}

#[derive(Clone)]
pub(crate) enum Bound {
    Compare(Comparison, Expr),
    /// A date or a timestamp that is compared as a finer moment, perhaps one in this time zone.
    Moment(Comparison, Expr, Option<Expr>),
    /// Whatever precedes the first wildcard of this pattern.
    Like(Expr),
    NotNull,
}

impl Candidates {
    /// `None` if that is not known until the statement runs.
    pub fn count(&self) -> Option<usize> {
        match self {
            Self::List(values) => Some(values.len()),
            Self::Array(_) => None,
            Self::Null => Some(1),
        }
    }
}

impl Access {
    /// The primary keys that `filter` names, if it names whole ones, and what of it is then still to
    /// apply. It reads the table's row.
    pub fn naming_whole_keys(table: &Table, filter: Option<&Expr>) -> Option<(Self, Option<Expr>)> {
        let mut conditions = filter.into_iter().flat_map(conjuncts).cloned().collect();
        let key: Vec<_> = KeyColumn::of_table(table, 0).collect();
        let access = Self::over(table.id, &key, &mut conditions);
        (access.names_whole_keys()).then(|| (access, all_of(conditions)))
    }

    pub fn names_whole_keys(&self) -> bool {
        self.ways.iter().all(|way| self.is_whole(way))
    }

    pub(crate) fn names_one_key(&self) -> bool {
        self.names_whole_keys() && (0..self.types.len()).all(|it| self.has_one_value(it))
    }

    pub(crate) fn is_whole(&self, way: &Way) -> bool {
        way.fixed.len() == self.types.len() && !way.fixed.contains(&Candidates::Null)
    }

    /// Whether the key's column at this position is the same in every row reached.
    pub(crate) fn has_one_value(&self, position: usize) -> bool {
        let first = self.ways[0].fixed.get(position);
        first.is_some_and(|it| it.count() == Some(1))
            && (self.ways.iter()).all(|way| way.fixed.get(position) == first)
    }

    /// Whether it is the same throughout each span.
    pub(crate) fn has_one_value_in_each_span(&self, position: usize) -> bool {
        matches!(&self.ways[..], [way] if position < way.fixed.len())
    }
}

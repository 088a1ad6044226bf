//! Which of a row's columns were read, so that a change to the others can be told to be harmless.

use serde::{Deserialize, Serialize};

use super::fields;

/// Positions in a stored row. The last bit stands for its own column and all that follow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnSet(u128);

impl ColumnSet {
    /// For a reader that has learned only whether there is a row.
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u128::MAX);
    /// Two sets that have all columns between them.
    pub const HALVES: [Self; 2] = [Self(u128::MAX >> 64), Self(u128::MAX << 64)];

    pub fn insert(&mut self, column: usize) {
        self.0 |= Self::bit(column);
    }

    pub fn contains(self, column: usize) -> bool {
        self.0 & Self::bit(column) != 0
    }

    #[must_use]
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// Whether both rows are absent, or both are present with the same bytes in these columns.
    pub fn are_alike(self, one: Option<&[u8]>, other: Option<&[u8]>) -> bool {
        let (Some(one), Some(other)) = (one, other) else {
            return one.is_none() && other.is_none();
        };
        let chosen = |row| {
            let numbered = fields(row).map_while(Result::ok).enumerate();
            numbered.filter(|(column, _)| self.contains(*column))
        };
        chosen(one).eq(chosen(other))
    }

    fn bit(column: usize) -> u128 {
        1 << column.min(u128::BITS as usize - 1)
    }
}

impl FromIterator<usize> for ColumnSet {
    fn from_iter<I: IntoIterator<Item = usize>>(columns: I) -> Self {
        Self((columns.into_iter()).fold(0, |bits, column| bits | Self::bit(column)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Value, row};

    fn are_alike(columns: &[usize], one: &[i64], other: &[i64]) -> bool {
        let [one, other] = [one, other]
            .map(|numbers| row::encode(&Vec::from_iter(numbers.iter().map(|it| Value::from(*it)))));
        ColumnSet::from_iter(columns.iter().copied()).are_alike(Some(&one), Some(&other))
    }

    #[test]
    fn only_the_chosen_columns_and_presence_count() {
        assert!(are_alike(&[0, 2], &[1, 2, 3], &[1, 2000, 3]));
        assert!(!are_alike(&[1], &[1, 2, 3], &[1, 2000, 3]));
        assert!(!are_alike(&[2], &[1, 2], &[1, 2, 3]));
        assert!(ColumnSet::ALL.are_alike(None, None));
        assert!(!ColumnSet::NONE.are_alike(Some(&row::encode(&[Value::Null])), None));
    }

    #[test]
    fn a_change_to_a_late_column_is_never_overlooked() {
        let (one, mut other) = ([0; 300], [0; 300]);
        other[250] = 1;
        assert!(!are_alike(&[250], &one, &other));
        assert!(are_alike(&[126], &one, &other));
    }
}

//! The order of `ORDER BY`, shared by shards and coordinators so that they cannot disagree.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{Direction, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Nulls {
    First,
    Last,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortKey {
    /// A column of the rows being sorted.
    pub column: usize,
    pub direction: Direction,
    pub nulls: Nulls,
}

impl SortKey {
    fn compare(self, left: &Value, right: &Value) -> Ordering {
        match (left.is_null().cmp(&right.is_null()), self.nulls) {
            (Ordering::Equal, _) => match self.direction {
                Direction::Ascending => left.cmp(right),
                Direction::Descending => right.cmp(left),
            },
            (nulls_last, Nulls::Last) => nulls_last,
            (nulls_last, Nulls::First) => nulls_last.reverse(),
        }
    }
}

pub fn compare_rows(order: &[SortKey], left: &[Value], right: &[Value]) -> Ordering {
    let by = |key: &SortKey| {
        let [left, right] = [left, right].map(|row| row.get(key.column).unwrap_or(&Value::Null));
        base::effort::progress(left.size_bytes().min(right.size_bytes()) / 2);
        key.compare(left, right)
    };
    let decisive = order.iter().map(by).find(|ordering| ordering.is_ne());
    decisive.unwrap_or(Ordering::Equal)
}

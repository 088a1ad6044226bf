//! The values that rows of a table give up in the course of one transaction.
//!
//! The values that a commit leaves in a unique index differ from each other. So to send one early can
//! collide only with a value that another row has yet to give up.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use types::{SqlError, Value, row};

/// Beyond this many, every value is taken to be freed.
const MAX_VALUES: usize = 1 << 18;

/// Hashes of each column's position with each value.
#[derive(Clone, Default)]
pub struct FreedValues(BTreeSet<u64>);

impl FreedValues {
    /// For an update or a delete, by the stored forms of its rows.
    pub fn add(&mut self, old: &[u8], new: Option<&[u8]>) -> Result<(), SqlError> {
        if self.is_full() {
            return Ok(());
        }
        let new = new.map(row::decode).transpose()?.unwrap_or_default();
        for (at, old) in row::decode(old)?.iter().enumerate() {
            if !old.is_null() && !new.get(at).is_some_and(|it| it.is_identical(old)) {
                self.0.insert(hash_of(at, old));
            }
        }
        Ok(())
    }

    pub fn may_have(&self, position: usize, value: &Value) -> bool {
        !value.is_null() && (self.is_full() || self.0.contains(&hash_of(position, value)))
    }

    fn is_full(&self) -> bool {
        self.0.len() >= MAX_VALUES
    }
}

/// It goes by the value's text, since a later step may have changed the column's type. Values that an
/// index may take for equal, such as 1.50 and 1.5 or two cases of a word, have the same hash.
fn hash_of(position: usize, value: &Value) -> u64 {
    let (text, mut hasher) = (value.to_string().to_lowercase(), DefaultHasher::new());
    let text = match text.contains('.') {
        true => text.trim_end_matches('0').trim_end_matches('.'),
        false => text.trim_end(),
    };
    (position, text).hash(&mut hasher);
    hasher.finish()
}

//! Primary keys.
use crate::{SqlError, Value};
use base::{Key, KeySpan, Slot, TableId};
use std::ops::Bound;
/// The key of the row with these primary-key values. One with a null in it names no stored row.
pub fn encode<'a>(table: TableId, values: impl IntoIterator<Item = &'a Value>) -> Key {
    todo!()
}
/// The primary-key values of `key`. A numeric comes back without its trailing zeros.
pub fn decode(key: &Key) -> Result<Vec<Value>, SqlError> {
    todo!()
}
/// Where the rows live whose first primary-key column is `first`.
pub fn slot(first: &Value) -> Slot {
    todo!()
}
/// The rows whose primary key starts with `prefix`, and whose next column is within the bounds. A null bound admits none.
pub fn span(
    table: TableId,
    prefix: &[Value],
    lower: Bound<&Value>,
    upper: Bound<&Value>,
) -> KeySpan {
    todo!()
}

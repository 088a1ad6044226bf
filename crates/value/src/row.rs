//! Rows.
use crate::{Columns, SqlError, Value};
use bytes::Bytes;
pub fn encode(values: &[Value]) -> Bytes {
    todo!()
}
pub fn decode(row: &[u8]) -> Result<Vec<Value>, SqlError> {
    todo!()
}
impl Columns for [u8] {
    fn column(&self, index: usize) -> Result<Value, SqlError> {
        todo!()
    }
}

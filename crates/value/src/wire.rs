//! Values as PostgreSQL's clients send and expect them.
use crate::{SqlError, Type, Value};
use bytes::BufMut;
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Binary,
}
/// Reads a parameter or a field of `COPY` that is not null.
pub fn read(ty: Type, format: Format, bytes: &[u8]) -> Result<Value, SqlError> {
    todo!()
}
/// Reads a literal.
pub fn parse(ty: Type, text: &str) -> Result<Value, SqlError> {
    todo!()
}
/// Checks that a client's bytes are UTF-8 without a NUL.
pub fn utf8(bytes: &[u8]) -> Result<&str, SqlError> {
    todo!()
}
/// Appends `value` without its length. A null has no bytes: the caller's framing marks it.
pub fn write(value: &Value, ty: Type, format: Format, out: &mut impl BufMut) {
    todo!()
}

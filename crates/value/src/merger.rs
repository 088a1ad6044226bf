use crate::{Selected, Selection, SqlError, Value};
/// Combines any number of [`Selected`], in any order, into the answer.
pub struct Merger<'a> {
    selection: &'a Selection,
}
impl<'a> Merger<'a> {
    pub fn new(selection: &'a Selection, parameters: &[Value]) -> Self {
        Self { selection }
    }
    pub fn absorb(&mut self, selected: Selected) -> Result<(), SqlError> {
        todo!()
    }
    pub fn size_bytes(&self) -> usize {
        todo!()
    }
    /// Rows come sorted and cut to the limit; groups come in the order of their keys.
    pub fn finish(self) -> Result<Vec<Vec<Value>>, SqlError> {
        todo!()
    }
}

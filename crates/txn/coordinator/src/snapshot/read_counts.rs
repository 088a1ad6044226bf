//! Counts the reads that are under way at a snapshot, which a [refresh](crate::refresh) must heed.

#[derive(Clone, Copy, Default)]
pub struct ReadCounts {
    pub begun: u64,
    pub under_way: usize,
}

impl ReadCounts {
    pub(crate) fn begin(self) -> Self {
        Self {
            begun: self.begun + 1,
            under_way: self.under_way + 1,
        }
    }

    pub(crate) fn end(self) -> Self {
        Self {
            under_way: self.under_way - 1,
            ..self
        }
    }
}

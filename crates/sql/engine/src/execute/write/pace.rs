//! How many rows to ask for at once, when each comes back whole and a reply must fit in a frame.

/// Before anything is known of their size.
const FIRST_ROWS: usize = 64;
const WANTED_BYTES: usize = 4 << 20;

/// Goes by the largest row of the last batch.
pub struct Pace {
    pub rows: usize,
}

impl Default for Pace {
    fn default() -> Self {
        Self { rows: FIRST_ROWS }
    }
}

impl Pace {
    pub fn observe(&mut self, row_bytes: impl Iterator<Item = usize>) {
        let largest = row_bytes.max().unwrap_or(0);
        self.rows = (WANTED_BYTES / largest.max(1)).max(1);
    }
}

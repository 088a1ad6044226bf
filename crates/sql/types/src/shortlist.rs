//! The least `n` rows in some order, found while holding no more than `2n`.

use crate::{SortKey, Value, compare_rows, row};

pub(crate) struct Shortlist<'a> {
    order: &'a [SortKey],
    limit: Option<usize>,
    rows: Vec<Vec<Value>>,
    /// Whether `rows` starts with `limit` sorted rows, the last of which is the one to beat.
    has_cutoff: bool,
    size_bytes: usize,
}

impl<'a> Shortlist<'a> {
    pub(crate) fn new(order: &'a [SortKey], limit: Option<usize>) -> Self {
        Self {
            order,
            limit,
            rows: Vec::new(),
            has_cutoff: false,
            size_bytes: 0,
        }
    }

    /// False if `row` certainly is not among the least.
    pub(crate) fn admits(&self, row: &[Value]) -> bool {
        match self.limit {
            Some(0) => false,
            Some(limit) if self.has_cutoff => {
                compare_rows(self.order, row, &self.rows[limit - 1]).is_lt()
            }
            _ => true,
        }
    }

    pub(crate) fn push(&mut self, row: Vec<Value>) {
        self.size_bytes += row::held_bytes(&row);
        self.rows.push(row);
        if self.limit.is_some_and(|limit| self.rows.len() / 2 >= limit) {
            self.sort_and_cut();
            self.has_cutoff = true;
            self.size_bytes = self.rows.iter().map(|it| row::held_bytes(it)).sum();
        }
    }

    pub(crate) fn is_full(&self) -> bool {
        self.limit.is_some_and(|limit| self.rows.len() >= limit)
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub(crate) fn unsorted(self) -> Vec<Vec<Value>> {
        self.rows
    }

    pub(crate) fn finish(mut self) -> Vec<Vec<Value>> {
        self.sort_and_cut();
        self.rows
    }

    fn sort_and_cut(&mut self) {
        self.rows
            .sort_by(|left, right| compare_rows(self.order, left, right));
        self.rows.truncate(self.limit.unwrap_or(usize::MAX));
    }
}

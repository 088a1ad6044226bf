//! What routines have to say to the client. It is kept until their statement ends, so that a run which
//! is taken back says nothing.

use std::cell::RefCell;

use types::{SqlError, SqlState};

use crate::{Charge, Memory, Severity};

/// Past this, a statement's notices are dropped, and a warning says so.
const MAX_BYTES: usize = 16 << 20;
const BYTES_FOR_A_NOTICE: usize = 320;

#[derive(Default)]
pub struct Notices(RefCell<Option<Box<Queue>>>);

struct Queue {
    /// Each with the size of all up to it.
    all: Vec<(Severity, SqlError, usize)>,
    /// How many there were when the first was dropped.
    full_at: Option<usize>,
    charge: Charge,
}

impl Notices {
    pub fn push(&self, severity: Severity, notice: SqlError, memory: &Memory) {
        let mut queue = self.0.borrow_mut();
        let queue = queue.get_or_insert_with(|| {
            Box::new(Queue {
                all: Vec::new(),
                full_at: None,
                charge: memory.charge(),
            })
        });
        if queue.full_at.is_some() {
            return;
        }
        let texts = [
            &notice.detail,
            &notice.hint,
            &notice.context,
            &notice.table,
            &notice.column,
            &notice.constraint,
        ];
        let text_bytes: usize = texts
            .into_iter()
            .flatten()
            .chain([&notice.message])
            .map(String::len)
            .sum();
        let bytes = queue.all.last().map_or(0, |it| it.2) + BYTES_FOR_A_NOTICE + text_bytes;
        if bytes <= MAX_BYTES && queue.charge.try_set(bytes).is_ok() {
            return queue.all.push((severity, notice, bytes));
        }
        queue.full_at = Some(queue.all.len());
        let message = "this statement's further notices are dropped, since they are too many";
        queue.all.push((
            Severity::Warning,
            SqlError::new(SqlState::WARNING, message),
            bytes,
        ));
    }

    pub fn count(&self) -> usize {
        self.0.borrow().as_ref().map_or(0, |it| it.all.len())
    }

    pub fn truncate(&self, count: usize) {
        if let Some(queue) = &mut *self.0.borrow_mut() {
            queue.all.truncate(count);
            queue.full_at.take_if(|it| *it >= count);
        }
    }

    pub fn take(&self) -> Vec<(Severity, SqlError)> {
        let all = self.0.take().into_iter().flat_map(|it| it.all);
        all.map(|(severity, notice, _)| (severity, notice))
            .collect()
    }
}

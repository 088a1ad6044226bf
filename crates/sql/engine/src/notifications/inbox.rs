//! The notifications that wait for one session to be between transactions.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use base::Signal;
use types::{SqlError, SqlState};

use super::Notification;
use crate::{Charge, Memory};

/// Twice what one transaction may send.
const MAX_BYTES: usize = 2 * super::outbox::MAX_BYTES;

pub struct Inbox {
    memory: Memory,
    /// An error once any has been missed.
    waiting: RefCell<Result<Waiting, SqlError>>,
    changed: Signal,
}

struct Waiting {
    notifications: VecDeque<Rc<Notification>>,
    charge: Charge,
}

impl Waiting {
    fn new(memory: &Memory) -> Self {
        Self {
            notifications: VecDeque::new(),
            charge: memory.charge(),
        }
    }
}

impl Iterator for Waiting {
    type Item = Rc<Notification>;

    fn next(&mut self) -> Option<Self::Item> {
        self.notifications.pop_front()
    }
}

impl Inbox {
    pub fn new(memory: &Memory) -> Self {
        Self {
            memory: memory.clone(),
            waiting: Ok(Waiting::new(memory)).into(),
            changed: Signal::default(),
        }
    }

    pub fn push(&self, notification: &Rc<Notification>) {
        if let Ok(waiting) = &mut *self.waiting.borrow_mut() {
            let bytes = waiting.charge.bytes() + notification.size_bytes();
            if bytes <= MAX_BYTES && waiting.charge.try_set(bytes).is_ok() {
                waiting.notifications.push_back(notification.clone());
                return self.changed.notify();
            }
        }
        self.fail(
            SqlState::OUT_OF_MEMORY,
            "Too many were waiting for it to read them, or to end its transaction.",
        );
    }

    pub fn fail(&self, state: SqlState, detail: &str) {
        let mut waiting = self.waiting.borrow_mut();
        if waiting.is_ok() {
            let message = "terminating connection because it has missed notifications";
            *waiting = Err(SqlError::new(state, message).with_detail(detail));
            self.changed.notify();
        }
    }

    /// They are charged for until the iterator is dropped.
    pub fn take(&self) -> Result<impl Iterator<Item = Rc<Notification>> + use<>, SqlError> {
        let mut waiting = self.waiting.borrow_mut();
        let waiting = waiting.as_mut().map_err(|error| error.clone())?;
        Ok(std::mem::replace(waiting, Waiting::new(&self.memory)))
    }

    /// Resolves once [`take`](Self::take) would give something, or fail.
    pub async fn filled(&self) {
        let is_empty =
            || (self.waiting.borrow().as_ref()).is_ok_and(|it| it.notifications.is_empty());
        self.changed.wait_until(|| !is_empty()).await;
    }
}

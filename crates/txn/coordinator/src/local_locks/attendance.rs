//! Keeps one thread in touch with every directory, for as long as it has open transactions.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use base::{Address, SharedCell};
use rpc::Link;

use super::{ATTEND_FOR, Attend, Inquiry, Users};
use crate::Coordinator;
use crate::coordinator::Shared;

const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// What one thread's transactions use.
pub trait LocalLocks {
    fn are_held(&self) -> bool;

    fn users(&self, inquiry: &Inquiry) -> Users;
}

#[derive(Clone)]
pub struct Attendance(Rc<State>);

struct State {
    shared: Rc<Shared>,
    locks: Rc<dyn LocalLocks>,
    thread: u64,
    is_attending: Cell<bool>,
    /// Whether any transaction has run since that was last looked at.
    was_used: Cell<bool>,
    /// The directories for which a task is running.
    attended: SharedCell<BTreeSet<Address>>,
}

impl Attendance {
    pub fn new(coordinator: &Coordinator, locks: Rc<dyn LocalLocks>) -> Self {
        Self(Rc::new(State {
            shared: coordinator.0.clone(),
            locks,
            thread: coordinator.0.host.random(),
            is_attending: Cell::new(false),
            was_used: Cell::new(false),
            attended: SharedCell::default(),
        }))
    }

    /// For each statement that uses a relation. Only the first after an idle spell sends anything.
    pub fn note_use(&self) {
        self.0.was_used.set(true);
        if !self.0.is_attending.replace(true) {
            self.0.shared.host.spawn(self.0.clone().attend_all());
        }
    }
}

impl State {
    async fn attend_all(self: Rc<Self>) {
        while self.was_used.take() || self.locks.are_held() {
            for link in self.shared.oracle.links() {
                if self.attended.borrow_mut().insert(link.address().clone()) {
                    self.shared.host.spawn(self.clone().attend(link));
                }
            }
            self.shared.host.sleep(ATTEND_FOR).await;
        }
        self.is_attending.set(false);
    }

    async fn attend(self: Rc<Self>, link: Link) {
        let mut answers = Vec::new();
        loop {
            let links = self.shared.oracle.links();
            let is_listed = links.iter().any(|it| it.address() == link.address());
            let attend = Attend {
                thread: self.thread,
                answers: std::mem::take(&mut answers),
                is_leaving: !is_listed || !self.is_attending.get(),
            };
            let reply = link.call(&attend, 3 * ATTEND_FOR);
            if attend.is_leaving {
                self.attended.borrow_mut().remove(link.address());
                return;
            }
            let Ok(inquiries) = reply.await else {
                self.shared.host.sleep(RETRY_PAUSE).await;
                continue;
            };
            for (number, inquiry) in inquiries {
                // Whoever is not named in the answer must see the gates before it writes.
                if self.shared.oracle.likely_catalog() < inquiry.epoch {
                    let now = self.shared.oracle.now();
                    let _passed_over_if_not = self.shared.while_holding_locks(now).await;
                }
                answers.push((number, self.locks.users(&inquiry)));
            }
        }
    }
}

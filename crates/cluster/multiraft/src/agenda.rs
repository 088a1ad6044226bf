//! The work that other tasks leave for the driver. Each turn takes all of it.

use std::cell::{Cell, RefCell};
use std::task::Waker;

use base::GroupId;
use rpc::Responder;

use crate::message::{Chunk, Envelope, Receipt};

pub enum Mail {
    Envelope(Envelope),
    Chunk(Chunk, Responder<Receipt>),
}

#[derive(Default)]
pub struct Agenda {
    mail: RefCell<Vec<Mail>>,
    due: RefCell<Vec<GroupId>>,
    driver: Cell<Option<Waker>>,
}

impl Agenda {
    pub fn post(&self, mail: Mail) {
        self.mail.borrow_mut().push(mail);
        self.wake_driver();
    }

    /// Gives `group` a part in the next turn.
    pub fn add(&self, group: GroupId) {
        let mut due = self.due.borrow_mut();
        if !due.contains(&group) {
            due.push(group);
        }
        self.wake_driver();
    }

    /// Whether there is work. If not, `driver` is woken when there is.
    pub fn has_work(&self, driver: &Waker) -> bool {
        let is_idle = self.mail.borrow().is_empty() && self.due.borrow().is_empty();
        self.driver.set(is_idle.then(|| driver.clone()));
        !is_idle
    }

    pub fn take_mail(&self) -> Vec<Mail> {
        self.mail.take()
    }

    pub fn take_due(&self) -> Vec<GroupId> {
        self.due.take()
    }

    fn wake_driver(&self) {
        if let Some(driver) = self.driver.take() {
            driver.wake();
        }
    }
}

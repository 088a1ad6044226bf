//! The statements that a session has prepared in its present transaction.
//!
//! PostgreSQL locks a statement's tables from its Parse to the end of that transaction, so its client
//! expects no change of their types in that time but its own. Nothing is locked so here.

use std::rc::{Rc, Weak};

use crate::{Description, Outlook};

/// Beyond this many, the oldest is taken for one of an earlier transaction.
const MAX_REMEMBERED: usize = 1024;

/// Cheap to clone, for a checkpoint.
#[derive(Clone, Default)]
pub struct Fresh(Option<Rc<(Outlook, Vec<Weak<Description>>)>>);

impl Fresh {
    pub fn note(&mut self, description: &Rc<Description>, outlook: Outlook) {
        self.0.take_if(|it| it.0 != outlook);
        let (_, all) = Rc::make_mut(self.0.get_or_insert_with(|| Rc::new((outlook, Vec::new()))));
        all.retain(|it| it.strong_count() > 0 && it.as_ptr() != Rc::as_ptr(description));
        if all.len() == MAX_REMEMBERED {
            all.remove(0);
        }
        all.push(Rc::downgrade(description));
    }

    /// For the end of the transaction, and for whatever changes its own definitions.
    pub fn clear(&mut self) {
        self.0 = None;
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Whether `description` is of one of them, and the session's names still mean what they did.
    pub fn has(&self, description: &Rc<Description>, outlook: &Outlook) -> bool {
        let is_it = |it: &Weak<Description>| it.as_ptr() == Rc::as_ptr(description);
        (self.0.as_deref()).is_some_and(|(then, all)| then == outlook && all.iter().any(is_it))
    }
}

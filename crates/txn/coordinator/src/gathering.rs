//! Collects what one turn of a thread's loop gives, and hands it on together as the turn ends.

use std::rc::Rc;

use base::{Host, Phase, SharedCell, Signal};

pub struct Gathering<T> {
    items: SharedCell<Vec<T>>,
    filled: Signal,
}

impl<T: 'static> Gathering<T> {
    pub fn start(host: &Host, hand_on: impl Fn(Vec<T>) + 'static) -> Rc<Self> {
        let gathering = Rc::new(Self {
            items: SharedCell::default(),
            filled: Signal::default(),
        });
        let (this, turns) = (gathering.clone(), host.clone());
        host.spawn(async move {
            let Self { items, filled } = &*this;
            loop {
                filled.wait_until(|| !items.borrow().is_empty()).await;
                turns.end_of_turn(Phase::Act).await;
                let next = Vec::with_capacity(items.borrow().len());
                hand_on(items.replace(next));
            }
        });
        gathering
    }

    pub fn push(&self, item: T) {
        self.items.borrow_mut().push(item);
        self.filled.notify();
    }
}

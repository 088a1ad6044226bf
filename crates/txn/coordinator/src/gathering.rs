//! Collects what one turn of a thread's loop gives, and hands it on together as the turn ends.

use std::rc::Rc;

use base::{Host, Phase, SharedCell, Signal};

/// So many are handed on at once, so that the next thread need not idle through a long turn.
const MAX_ITEMS: usize = 32;

pub struct Gathering<T> {
    items: SharedCell<Vec<T>>,
    filled: Signal,
    hand_on: Box<dyn Fn(Vec<T>)>,
}

impl<T: 'static> Gathering<T> {
    pub fn start(host: &Host, hand_on: impl Fn(Vec<T>) + 'static) -> Rc<Self> {
        let gathering = Rc::new(Self {
            items: SharedCell::default(),
            filled: Signal::default(),
            hand_on: Box::new(hand_on),
        });
        let (this, turns) = (gathering.clone(), host.clone());
        host.spawn(async move {
            loop {
                this.filled
                    .wait_until(|| !this.items.borrow().is_empty())
                    .await;
                turns.end_of_turn(Phase::Act).await;
                this.hand_on_at_least(1);
            }
        });
        gathering
    }

    pub fn push(&self, item: T) {
        self.items.borrow_mut().push(item);
        self.filled.notify();
    }

    /// The same for what goes to another thread, which may be handed it before the turn ends.
    pub fn send(&self, item: T) {
        self.push(item);
        self.hand_on_at_least(base::knob!("HAND", MAX_ITEMS));
    }

    fn hand_on_at_least(&self, least: usize) {
        let count = self.items.borrow().len();
        if count >= least {
            (self.hand_on)(self.items.replace(Vec::with_capacity(count)));
        }
    }
}

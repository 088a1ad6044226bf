//! Tells a client how far the entry with its request's receipt has got at this oracle.
//!
//! The client's question and the entry come by different ways, so whichever is first waits here.

use std::cell::RefCell;
use std::collections::VecDeque;

use base::HashMap;
use rpc::Responder;

use crate::protocol::Progress;

/// Far more than the batches that are in flight. A client whose receipt is crowded out asks again.
const MAX_RECEIPTS: usize = 1 << 14;

#[derive(Default)]
pub struct Receipts {
    unmatched: RefCell<HashMap<u64, Half>>,
    /// Oldest first. Some have since been matched.
    order: RefCell<VecDeque<u64>>,
}

enum Half {
    Question(Responder<Progress>),
    Answer(Progress),
}

impl Receipts {
    pub fn ask(&self, receipt: u64, responder: Responder<Progress>) {
        self.add(receipt, Half::Question(responder));
    }

    pub fn answer(&self, receipt: u64, progress: Progress) {
        self.add(receipt, Half::Answer(progress));
    }

    fn add(&self, receipt: u64, half: Half) {
        let (mut unmatched, mut order) = (self.unmatched.borrow_mut(), self.order.borrow_mut());
        match (unmatched.remove(&receipt), half) {
            (Some(Half::Question(responder)), Half::Answer(progress))
            | (Some(Half::Answer(progress)), Half::Question(responder)) => {
                responder.reply(&progress)
            }
            (_, half) => {
                unmatched.insert(receipt, half);
                order.push_back(receipt);
            }
        }
        if order.len() > MAX_RECEIPTS {
            unmatched.remove(&order.pop_front().expect("it is long"));
        }
    }
}

//! The oracle that issues timestamps and logs decisions, for the length of one term.

mod budget;
mod carrier;
mod congestion;
mod decider;
mod issuer;
mod lead_log;
mod tail;

use std::rc::Rc;

pub use self::decider::Decider;
pub use self::issuer::Issuer;

#[derive(Clone)]
pub struct Primary {
    pub issuer: Rc<Issuer>,
    pub decider: Rc<Decider>,
}

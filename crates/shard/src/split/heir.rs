//! The heir's side of a split. Its leader logs what it is sent, and its log decides what counts.

use std::rc::Rc;

use base::SlotRange;
use rpc::Method;
use serde::{Deserialize, Serialize};

use super::Step;
use super::parcel::{Parcel, Position};
use crate::bequest::Bequest;
use crate::machine::Command;
use crate::protocol::{Refusal, Verb};
use crate::seat::{Seat, Tenure};

/// Says that the source has logged that it has ceded `slots`.
#[derive(Serialize, Deserialize)]
pub struct Inherit {
    pub slots: SlotRange,
    pub handed: Position,
    /// The unprepared locks, unless they went with the leader that made the cut.
    pub bequest: Option<Bequest>,
}

impl Verb for Inherit {
    /// Whether the heir now holds its slots.
    type Answer = bool;
    const METHOD: Method = Method::Inherit;
}

pub async fn receive(seat: Rc<Seat>, tenure: Rc<Tenure>, parcel: Parcel) -> Result<bool, Refusal> {
    let end = parcel.from.next();
    if seat.state.borrow().holding.awaits(parcel.from) {
        tenure.leadership.set_copying(true);
        tenure.log(&Command::Split(Step::Receive(parcel))).await?;
    }
    Ok(seat.state.borrow().holding.received() == Some(end))
}

pub async fn inherit(seat: Rc<Seat>, tenure: Rc<Tenure>, news: Inherit) -> Result<bool, Refusal> {
    let slots = || seat.state.borrow().holding.slots();
    if slots().is_none() {
        let step = Step::Inherit(news.slots, news.handed);
        tenure.put_off_handover(&seat.node.host);
        tenure.log(&Command::Split(step)).await?;
        tenure.allow_handover();
        tenure.leadership.set_copying(false);
        // The locks are good only for the first leader of all. Another copy may have started it.
        if let (Some(slots), false) = (slots(), tenure.has_served.get()) {
            seat.serve(&tenure, slots, news.bequest);
        }
    }
    Ok(slots().is_some())
}

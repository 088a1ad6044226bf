//! The heir's side of a split. Its leader logs what it is sent, and its log decides what counts.

use std::rc::Rc;

use base::SlotRange;
use placement::REPLICAS;
use protocol::{Refusal, Verb};
use rpc::Method;
use serde::{Deserialize, Serialize};

use super::Step;
use super::parcel::{Parcel, Position};
use crate::bequest::Bequest;
use crate::machine::Command;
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

/// Asks whether the source must still keep the ceded rows.
#[derive(Serialize, Deserialize)]
pub struct Muster;

#[derive(Serialize, Deserialize)]
pub enum Strength {
    /// It holds no slots, and has gone on from a last copy this often.
    Unborn { salvages: u32 },
    /// It holds its slots, but one of its copies may not, or it has too few.
    Short,
    /// Any one of its copies would hold them.
    Full,
}

impl Verb for Muster {
    type Answer = Strength;
    const METHOD: Method = Method::Muster;
}

pub async fn muster(seat: Rc<Seat>, tenure: Rc<Tenure>, _: Muster) -> Result<Strength, Refusal> {
    let (state, replicas, group) = (seat.state.borrow(), &seat.node.replicas, seat.shard.into());
    if state.holding.slots().is_none() {
        let salvages = state.salvages;
        return Ok(Strength::Unborn { salvages });
    }
    let inherited_by = (tenure.inherited_by.get()).or_else(|| replicas.applied(group));
    tenure.inherited_by.set(inherited_by);
    Ok(match inherited_by {
        Some(index) if replicas.voters_with(group, index) >= REPLICAS => Strength::Full,
        _ => Strength::Short,
    })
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
        tenure.has_lost_rows.set(slots().is_none());
        // The locks are good only for the first leader of all. Another copy may have started it.
        if let (Some(slots), false) = (slots(), tenure.has_served.get()) {
            seat.serve(&tenure, slots, news.bequest);
        }
    }
    Ok(slots().is_some())
}

//! The child's side of a split. Its leader logs what it is sent, and its log decides what counts.

use std::rc::Rc;

use base::SlotRange;
use protocol::{Refusal, Verb};
use rpc::Method;
use serde::{Deserialize, Serialize};
use storage::Floor;

use crate::machine::Command;
use crate::machine::handover_state::HandoverState;
use crate::machine::holding::Step;
use crate::machine::parcel::{Parcel, Position};
use crate::replica::{LeaderTerm, Replica};

/// Says that the parent has logged that it has split off `slots`.
#[derive(Serialize, Deserialize)]
pub struct Inherit {
    pub slots: SlotRange,
    pub handed: Position,
    /// The unprepared locks, unless they went with the leader that made the cut.
    pub handover_state: Option<HandoverState>,
}

impl Verb for Inherit {
    /// Whether the child now holds its slots.
    type Answer = bool;
    const METHOD: Method = Method::Inherit;
}

/// Asks whether the parent must still keep the split-off rows.
#[derive(Serialize, Deserialize)]
pub struct Muster;

#[derive(Serialize, Deserialize)]
pub enum Strength {
    /// It holds no slots, and has gone on from a last copy this often.
    Unborn { forced_recoveries: u32 },
    /// It holds its slots, but one of its copies may not, or it has too few.
    Short,
    /// Any one of its copies would hold them.
    Full,
}

impl Verb for Muster {
    type Answer = Strength;
    const METHOD: Method = Method::Muster;
}

pub async fn muster(
    replica: Rc<Replica>,
    leader_term: Rc<LeaderTerm>,
    _: Muster,
) -> Result<Strength, Refusal> {
    let (state, replicas, group) = (
        replica.state.borrow(),
        &replica.node.replicas,
        replica.shard.into(),
    );
    if state.holding.slots().is_none() {
        let forced_recoveries = state.forced_recoveries;
        return Ok(Strength::Unborn { forced_recoveries });
    }
    let inherited_by = leader_term.inherited_by(|| replicas.applied(group));
    Ok(match inherited_by {
        Some(index) if replicas.is_at_full_strength(group, index) => Strength::Full,
        _ => Strength::Short,
    })
}

pub async fn receive(
    replica: Rc<Replica>,
    leader_term: Rc<LeaderTerm>,
    parcel: Parcel,
) -> Result<bool, Refusal> {
    let end = parcel.from.next();
    if replica.state.borrow().holding.awaits(parcel.from) {
        // The parent serves meanwhile, and repeats the parcel.
        if replica.node.medium.is_below(Floor::Last) {
            return Err(Refusal::AskAgain);
        }
        leader_term.leadership.set_copying(true);
        leader_term
            .log(&Command::Split(Step::Receive(parcel)))
            .await?;
    }
    Ok(replica.state.borrow().holding.received() == Some(end))
}

pub async fn inherit(
    replica: Rc<Replica>,
    leader_term: Rc<LeaderTerm>,
    news: Inherit,
) -> Result<bool, Refusal> {
    let slots = || replica.state.borrow().holding.slots();
    if slots().is_none() {
        let step = Step::Inherit(news.slots, news.handed);
        leader_term.put_off_handover(&replica.node.host);
        leader_term.log(&Command::Split(step)).await?;
        leader_term.allow_handover();
        leader_term.leadership.set_copying(false);
        leader_term.set_has_lost_rows(slots().is_none());
        // The locks are good only for the first leader of all. Another copy may have started it.
        if let (Some(slots), false) = (slots(), leader_term.has_served()) {
            replica.serve(&leader_term, slots, news.handover_state);
        }
    }
    Ok(slots().is_some())
}

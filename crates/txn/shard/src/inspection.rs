//! Answers the questions behind the statistics views.

use std::rc::Rc;

use protocol::Refusal;
use stats::locks::{Inspect, Inspection};

use crate::replica::{LeaderTerm, Replica};

pub async fn answer(
    replica: Rc<Replica>,
    _: Rc<LeaderTerm>,
    question: Inspect,
) -> Result<Inspection, Refusal> {
    let leader = replica.leader().ok_or(Refusal::AskAgain)?;
    let mut found = Inspection {
        answered: vec![leader.shard],
        ..Inspection::default()
    };
    match question {
        Inspect::Nothing => {}
        Inspect::Waits => found.waits = leader.list_waits(),
        Inspect::Locks => (found.waits, found.held) = (leader.list_waits(), leader.list_locks()),
        Inspect::HotKeys => found.hot_keys = leader.hot_keys.report(leader.shard),
        Inspect::Sizes => found
            .sizes
            .extend(replica.state.borrow().holding.sizes.each()),
    }
    Ok(found)
}

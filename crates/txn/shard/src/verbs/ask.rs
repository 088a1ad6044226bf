//! A home answers a reader that met prepared rows. It never waits for the writers' coordinators.

use std::rc::Rc;
use std::time::Duration;

use protocol::{Ask, Outcome, Refusal};

use crate::leader::Leader;

pub async fn ask(leader: Rc<Leader>, Ask { snapshot, writers }: Ask) -> Result<Vec<bool>, Refusal> {
    leader.lease_for(snapshot).await;
    let mut is_visible = Vec::with_capacity(writers.len());
    for writer in writers {
        while base::planted!("wait-for-the-coordinator") && leader.decision(writer)?.is_none() {
            leader.node.host.sleep(Duration::from_millis(1)).await;
        }
        if !base::planted!("answer-while-deciding") {
            leader.undecided.at_rest(writer).await;
        }
        let decision = leader.decision(writer)?;
        // The reader will take the older version, so this commit must land above its snapshot.
        if decision.is_none() && !base::planted!("missing-decision-is-abort") {
            leader.undecided.note(writer, snapshot);
        }
        is_visible.push(matches!(decision, Some(Outcome::Committed(at)) if at <= snapshot));
    }
    Ok(is_visible)
}

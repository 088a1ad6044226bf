//! A home answers a reader that met prepared rows. It never waits for the writers' coordinators.

use std::rc::Rc;
use std::time::Duration;

use base::{Timestamp, TxnId};
use futures_util::future::try_join_all;

use crate::leader::Leader;
use crate::protocol::{Ask, Outcome, Refusal};

pub async fn ask(leader: Rc<Leader>, Ask { snapshot, writers }: Ask) -> Result<Vec<bool>, Refusal> {
    leader.lease_for(snapshot).await;
    let answer = |writer| is_visible(&leader, writer, snapshot);
    try_join_all(writers.into_iter().map(answer)).await
}

async fn is_visible(
    leader: &Rc<Leader>,
    writer: TxnId,
    snapshot: Timestamp,
) -> Result<bool, Refusal> {
    while base::planted!("wait-for-the-coordinator") && leader.decision(writer)?.is_none() {
        leader.node.host.sleep(Duration::from_millis(1)).await;
    }
    let decision = leader.resolve(writer, snapshot).await?;
    // The reader will take the older version, so this commit must land above its snapshot.
    if decision.is_none() && !base::planted!("missing-decision-is-abort") {
        leader.undecided.note(writer, snapshot);
    }
    Ok(matches!(decision, Some(Outcome::Committed(at)) if at <= snapshot))
}

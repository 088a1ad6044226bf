//! Has a blind transaction wait for the older commits that hold its rows, before it takes any at this shard.
//!
//! Were it refused it would start again, and a lone one would go a statement at a time, which takes
//! several times as long as the wait. While it waits it holds nothing here and is in no queue, so to
//! everyone else its message is only late. Waits go only from younger to older, and so make no cycle.

use std::rc::Rc;
use std::time::Duration;

use base::{Key, TxnId};
use protocol::{Change, Refusal};

use crate::leader::Leader;
use crate::locks::Lock;
use crate::locks::participant::{Participant, Stage};

/// Many times what a commit takes. Meanwhile the waiter holds its rows at other shards.
const MAX_WAIT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Patience {
    /// For one elder, at a row that nobody is queued for. A crowd is better served by that queue.
    Brief,
    /// For one after another, as suits a group, which never queues.
    Lasting,
}

pub async fn outwait_elders(
    leader: &Leader,
    (txn, seniority): (TxnId, TxnId),
    patience: Patience,
    changes: &[(Key, Change)],
) -> Result<(), Refusal> {
    let elder = || -> Option<Rc<Participant>> {
        let locks = leader.locks.borrow();
        let written = changes.iter().filter(|(_, change)| !change.is_key_share());
        let is_worth_a_wait = |lock: &&Lock| patience == Patience::Lasting || lock.queue.len() == 0;
        let held = written
            .filter_map(|(key, _)| locks.get(key))
            .filter(is_worth_a_wait);
        let mut holders = held.filter_map(Lock::sole_writer);
        let elder = holders.find(|it| it.state().seniority < seniority && awaits_its_outcome(it));
        elder.cloned()
    };
    if elder().is_none() {
        return Ok(());
    }
    base::rare!("shard: a blind transaction waits for an older commit");
    let waiting = async {
        while let Some(elder) = elder() {
            let has_ended = || !awaits_its_outcome(&elder);
            elder.changed.wait_until(has_ended).await;
            if patience == Patience::Brief {
                break;
            }
        }
    };
    let mut is_late = false;
    let waiting = async { is_late = leader.node.host.timeout(MAX_WAIT, waiting).await.is_err() };
    // If another shard has refused it meanwhile, nobody would finish it here.
    let is_wanted = Box::pin(leader.finished.outlives(txn, waiting)).await
        || base::planted!("prepare-an-ended-group");
    match is_late || !is_wanted {
        true => Err(Refusal::Busy),
        false => Ok(()),
    }
}

fn awaits_its_outcome(holder: &Participant) -> bool {
    matches!(
        holder.stage(),
        Stage::Preparing { .. } | Stage::Prepared { .. } | Stage::Carried { .. }
    )
}

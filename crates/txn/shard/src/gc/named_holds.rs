//! The [named holds](NamedHold) on history, as far as one data node knows.
//!
//! They are one ordinary row. A new hold starts a catalog epoch, so a node that knows of none reads that
//! row only when the epoch has changed. Until it has read it, its horizons stay where any hold that it
//! has missed would allow.

use std::cell::Cell;
use std::time::Duration;

use base::{Timestamp, TxnId};
use oracle::Stamp;
use protocol::gc::NamedHold;
use protocol::{Caller, Effect, Found, Read};

use crate::shards::DataNode;

const TIMEOUT: Duration = Duration::from_secs(1);
/// A hold that is this far behind may have been abandoned.
const STALE_MINUTES: u64 = 10;

#[derive(Default)]
pub struct NamedHolds {
    /// Every hold that this snapshot shows is known. Any other is of a later moment.
    known: Cell<Stamp>,
    /// Of those that still count.
    oldest: Cell<Option<Timestamp>>,
    /// Whether there are any, lapsed or not.
    are_listed: Cell<bool>,
    has_warned: Cell<bool>,
}

impl NamedHolds {
    /// How far they let a horizon rise. One that is below `lapsed` does not count, and nor does one that
    /// some `horizon` has passed already. Only the leader of their row `warns` operators of those.
    pub async fn limit(
        &self,
        node: &DataNode,
        now: Stamp,
        [lapsed, horizon]: [Timestamp; 2],
        warns: bool,
    ) -> Timestamp {
        let known = self.known.get();
        if self.are_listed.get() || now.catalog > known.catalog {
            if let Ok(Some((at, holds))) = node.host.timeout(TIMEOUT, read(node)).await {
                let counts = |it: &&NamedHold| {
                    !it.has_expired(at.timestamp)
                        && it.position >= lapsed
                        && (it.is_new || it.position >= horizon)
                };
                self.oldest
                    .set(holds.iter().filter(counts).map(|it| it.position).min());
                self.known.set(at);
                self.are_listed.set(!holds.is_empty());
                if self.has_warned.replace(warns) || warns {
                    let warnings = holds
                        .iter()
                        .filter_map(|it| warning(it, counts(&it), at.timestamp));
                    node.bulletin
                        .warn_of_holds(warnings.filter(|_| warns).collect());
                }
            }
        } else if now.timestamp > known.timestamp {
            self.known.set(now);
        }
        let oldest = (self.oldest.get()).filter(|_| !base::planted!("ignore-named-holds"));
        (oldest
            .into_iter()
            .fold(self.known.get().timestamp, Ord::min))
        .max(lapsed)
    }
}

fn warning(hold: &NamedHold, counts: bool, now: Timestamp) -> Option<String> {
    let subject = format!("the slot or backup {:?}", hold.name);
    match counts {
        true if hold.position >= now - Duration::from_mins(STALE_MINUTES) => None,
        true => Some(format!(
            "keeps history for {subject}, which is over {STALE_MINUTES} minutes behind; start its reader, or drop it"
        )),
        false => Some(format!(
            "has given up history for {subject}, which fell too far behind; drop it"
        )),
    }
}

/// If their row is in doubt, those of both its versions.
async fn read(node: &DataNode) -> Option<(Stamp, Vec<NamedHold>)> {
    let (now, key) = (node.oracle.now().await.ok()?, NamedHold::key());
    let caller = Caller {
        txn: TxnId(now.timestamp),
        snapshot: now.timestamp,
        progress: None,
    };
    let (slot, keys) = (key.slot(), vec![key]);
    let found = node.router.call_at(slot, Read { caller, keys }).await;
    let rows = match found.ok()?.pop()? {
        Found::Certain(row) => vec![row],
        Found::InDoubt(row) => {
            let edits = row.edits.into_iter().map(|it| match it.effect {
                Effect::Replace(row) => row,
                Effect::Add(_) => None,
            });
            edits.chain([row.before]).collect()
        }
    };
    let holds = rows.iter().flatten().map(|row| NamedHold::decode(row).ok());
    Some((now, holds.collect::<Option<Vec<_>>>()?.concat()))
}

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

#[derive(Default)]
pub struct NamedHolds {
    /// Every hold that this snapshot shows is known. Any other is of a later moment.
    known: Cell<Stamp>,
    /// Of those that still count.
    oldest: Cell<Option<Timestamp>>,
}

impl NamedHolds {
    /// How far they let a horizon rise. One that is below `lapsed` does not count, and nor does one that
    /// some `horizon` has passed already.
    pub async fn limit(
        &self,
        node: &DataNode,
        now: Stamp,
        [lapsed, horizon]: [Timestamp; 2],
    ) -> Timestamp {
        let known = self.known.get();
        if self.oldest.get().is_some() || now.catalog > known.catalog {
            if let Ok(Some((at, holds))) = node.host.timeout(TIMEOUT, read(node)).await {
                let counts = |it: &&NamedHold| {
                    !it.has_expired(at.timestamp)
                        && it.position >= lapsed
                        && (it.is_new || it.position >= horizon)
                };
                self.oldest
                    .set(holds.iter().filter(counts).map(|it| it.position).min());
                self.known.set(at);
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

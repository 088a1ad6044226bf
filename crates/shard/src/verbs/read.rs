//! Reads rows by key, at the caller's snapshot.

use std::rc::Rc;

use bytes::Bytes;

use crate::leader::Leader;
use crate::locks::Uncommitted;
use crate::protocol::{Doubt, Found, Read, Refusal};

pub async fn read(leader: Rc<Leader>, Read { caller, keys }: Read) -> Result<Vec<Found>, Refusal> {
    leader.admit(caller).await?;
    let locks = leader.locks.borrow();
    let found = keys.iter().map(|key| {
        let committed = leader.versions().row_at(key, caller.txn.start());
        let committed = leader.node.host.or_halt(committed);
        match locks.get(key).and_then(|lock| lock.as_seen_by(caller)) {
            Some(uncommitted) => uncommitted.over(committed),
            None => Found::Certain(committed),
        }
    });
    Ok(found.collect())
}

impl Uncommitted {
    /// What a reader finds where this lies over the row `before`.
    pub fn over(self, before: Option<Bytes>) -> Found {
        match self {
            Self::Own(row) => Found::Certain(row),
            Self::Prepared { writer, home, row } => Found::InDoubt(Box::new(Doubt {
                writer,
                home,
                before,
                after: row,
            })),
        }
    }
}

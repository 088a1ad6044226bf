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
    let mut page = Vec::with_capacity(keys.len());
    let mut bytes = 0;
    for found in found {
        bytes += found.size_bytes();
        page.push(found);
        if bytes >= leader.node.settings.page_bytes {
            break;
        }
    }
    Ok(page)
}

impl Found {
    fn size_bytes(&self) -> usize {
        let size = |row: &Option<Bytes>| row.as_ref().map_or(0, Bytes::len);
        match self {
            Self::Certain(row) => size(row),
            Self::InDoubt(doubt) => size(&doubt.before) + size(&doubt.after),
        }
    }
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

//! Lists what a rollback would discard, while the cluster is fenced and nothing changes.

use std::rc::Rc;

use base::{Key, ShardId, SlotRange, Timestamp, codec};
use bytes::Bytes;
use protocol::Route;
use rpc::{Message, Method, Request, Server};
use serde::{Deserialize, Serialize};
use types::Increment;

use super::walk::{Cursor, Late};
use crate::Shards;
use crate::machine::Changes;
use crate::mvcc::part::PartId;
use crate::replica::Replica;

/// One change to one row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Discard {
    pub key: Key,
    pub fate: Fate,
    /// `None` if there was no such row.
    pub before: Option<Bytes>,
    pub after: Option<Bytes>,
    /// In place of those two, for an amount that was yet to be added.
    pub addition: Option<Increment>,
}

/// How far a change had got at its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    Committed(Timestamp),
    /// The transaction that began at this time had not finished here. It may have committed elsewhere.
    Unfinished(Timestamp),
}

/// Where a list goes on.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Bookmark(Stage);

#[derive(Clone, Serialize, Deserialize)]
enum Stage {
    /// How many of the prepared changes have been listed.
    Prepared(usize),
    Stored(Cursor),
}

impl Default for Stage {
    fn default() -> Self {
        Self::Prepared(0)
    }
}

/// Asks the leader of a shard for the next of its changes that had not committed by `cut`. There is no
/// page unless it is fenced, and holds just the slots of the route.
#[derive(Serialize, Deserialize)]
pub struct AskDiscards {
    pub route: Route,
    pub cut: Timestamp,
    pub from: Bookmark,
}

#[derive(Serialize, Deserialize)]
pub struct DiscardPage {
    pub discards: Vec<Discard>,
    pub next: Option<Bookmark>,
}

impl Message for AskDiscards {
    const METHOD: Method = Method::Discards;
}

impl Request for AskDiscards {
    type Reply = Option<DiscardPage>;
}

impl Shards {
    pub(crate) fn serve_discards(&self, server: &Server) {
        let shards = self.clone();
        server.serve(move |AskDiscards { route, cut, from }| {
            let replica = shards.fenced_leader(route.shard, route.slots);
            async move {
                let mut page = replica?.discards(route.slots, cut, from).await;
                // It would only repeat the rows.
                page.discards
                    .retain(|it| it.key.table() != base::TableId::CHANGE_LOG);
                Some(page)
            }
        });
    }

    fn fenced_leader(&self, shard: ShardId, slots: SlotRange) -> Option<Rc<Replica>> {
        let replica = self
            .replica(shard)
            .filter(|_| self.node.bulletin.is_fenced())?;
        (replica.leader()?.slots == slots).then_some(replica)
    }
}

impl Replica {
    async fn discards(&self, slots: SlotRange, cut: Timestamp, from: Bookmark) -> DiscardPage {
        let from = match from.0 {
            Stage::Prepared(listed) => return self.prepared_discards(listed),
            Stage::Stored(from) => from,
        };
        let page = self.later_than(cut, slots, from).await;
        DiscardPage {
            discards: page.versions.into_iter().map(Discard::from).collect(),
            next: page.next.map(|cursor| Bookmark(Stage::Stored(cursor))),
        }
    }

    fn prepared_discards(&self, listed: usize) -> DiscardPage {
        let (state, node) = (self.state.borrow(), &self.node);
        let parts = state.parts().map(|part| node.host.or_halt(part));
        let mut rest = (parts.flat_map(|(id, part)| changes_of(id, part.changes))).skip(listed);
        let (mut discards, mut bytes) = (Vec::new(), 0);
        while bytes < node.settings.spill_bytes {
            let Some(discard) = rest.next() else {
                let next = Some(Bookmark(Stage::Stored(Cursor::default())));
                return DiscardPage { discards, next };
            };
            bytes += codec::encode(&discard).len();
            discards.push(discard);
        }
        let next = Some(Bookmark(Stage::Prepared(listed + discards.len())));
        DiscardPage { discards, next }
    }
}

/// Rows that were spilled are listed from the store.
fn changes_of(
    id: PartId,
    changes: Changes<(Key, crate::mvcc::versions::RowWrite)>,
) -> Vec<Discard> {
    let discard = |key, before, after, addition| Discard {
        key,
        fate: Fate::Unfinished(id.txn.start()),
        before,
        after,
        addition,
    };
    match changes {
        Changes::Writes(writes) => Vec::from_iter(writes.into_iter().map(|(key, write)| {
            discard(key, write.replaces.and_then(|it| it.row), write.row, None)
        })),
        Changes::Addition(key, increment) => vec![discard(key, None, None, Some(increment))],
        Changes::Spilled => Vec::new(),
    }
}

impl From<Late> for Discard {
    fn from(late: Late) -> Self {
        let unfinished = Fate::Unfinished(late.version.committed);
        Self {
            key: late.key,
            fate: late.committed.map_or(unfinished, Fate::Committed),
            before: late.replaced.and_then(|it| it.row),
            after: late.version.row,
            addition: None,
        }
    }
}

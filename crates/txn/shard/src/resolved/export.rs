//! Lists what a rollback would discard, while the cluster is fenced and nothing changes.

use std::ops::ControlFlow;
use std::rc::Rc;

use base::codec::{self, Malformed};
use base::{Key, ShardId, SlotRange, TableId, Timestamp};
use bytes::Bytes;
use oracle::Ticket;
use protocol::Route;
use rpc::{Message, Method, Request, Server};
use serde::{Deserialize, Serialize};
use types::Increment;

use super::walk::{Cursor, Late, Page};
use crate::machine::{Changes, Replicated};
use crate::mvcc::part::PartId;
use crate::replica::Replica;
use crate::{Settings, Shards};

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
    /// The first ticket that is yet to be listed, of those whose changes are in no log. These come first,
    /// and only from cluster version 8.
    Unlogged(Ticket),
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
                let page = replica?.discards(route.slots, cut, from).await?;
                Some(page.without_change_log())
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
    async fn discards(
        &self,
        slots: SlotRange,
        cut: Timestamp,
        from: Bookmark,
    ) -> Option<DiscardPage> {
        if let ControlFlow::Break(page) = self.unlogged_page(cut, &from).await? {
            return Some(page);
        }
        let prepared = from.prepared_page(&self.state.borrow(), &self.node.settings);
        Some(match self.node.host.or_halt(prepared) {
            ControlFlow::Break(page) => page,
            ControlFlow::Continue(from) => self.later_than(cut, slots, from).await.into(),
        })
    }

    /// The next page of the changes that the oracle holds or the leader has marked, unless all are listed.
    async fn unlogged_page(
        &self,
        cut: Timestamp,
        from: &Bookmark,
    ) -> Option<ControlFlow<DiscardPage>> {
        let first = match from.0 {
            Stage::Prepared(0) => Ticket::default(),
            Stage::Unlogged(first) => first,
            Stage::Prepared(_) | Stage::Stored(_) => return Some(ControlFlow::Continue(())),
        };
        let mut rest = (self.unlogged_changes(&*self.leader()?, cut).await?).split_off(&first);
        let (mut discards, mut next, mut bytes) = (Vec::new(), None, 0);
        while bytes < self.node.settings.spill_bytes
            && let Some((Ticket(listed), changes)) = rest.pop_first()
        {
            bytes += codec::encode(&changes).len();
            discards.extend(changes);
            next = Some(Bookmark(Stage::Unlogged(Ticket(Timestamp(listed.0 + 1)))));
        }
        Some(match next {
            Some(_) => ControlFlow::Break(DiscardPage { discards, next }),
            None => ControlFlow::Continue(()),
        })
    }
}

impl Bookmark {
    /// The next page of prepared changes or, once those are listed, where the walk of the store goes on.
    pub(super) fn prepared_page(
        self,
        state: &Replicated,
        settings: &Settings,
    ) -> Result<ControlFlow<DiscardPage, Cursor>, Malformed> {
        let listed = match self.0 {
            Stage::Prepared(listed) => listed,
            Stage::Unlogged(_) => 0,
            Stage::Stored(from) => return Ok(ControlFlow::Continue(from)),
        };
        let changes = state.parts().flat_map(|part| match part {
            Ok((id, part)) => Vec::from_iter(changes_of(id, part.changes).into_iter().map(Ok)),
            Err(error) => vec![Err(error)],
        });
        let (mut rest, mut discards, mut bytes) = (changes.skip(listed), Vec::new(), 0);
        while bytes < settings.spill_bytes {
            let Some(discard) = rest.next().transpose()? else {
                let next = Some(Self(Stage::Stored(Cursor::default())));
                return Ok(ControlFlow::Break(DiscardPage { discards, next }));
            };
            bytes += codec::encode(&discard).len();
            discards.push(discard);
        }
        let next = Some(Self(Stage::Prepared(listed + discards.len())));
        Ok(ControlFlow::Break(DiscardPage { discards, next }))
    }
}

impl DiscardPage {
    /// The change log would only repeat the rows.
    pub(super) fn without_change_log(mut self) -> Self {
        (self.discards).retain(|it| it.key.table() != TableId::CHANGE_LOG);
        self
    }
}

impl From<Page> for DiscardPage {
    fn from(page: Page) -> Self {
        Self {
            discards: page.versions.into_iter().map(Discard::from).collect(),
            next: page.next.map(|cursor| Bookmark(Stage::Stored(cursor))),
        }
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

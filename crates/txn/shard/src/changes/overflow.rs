//! Copies the older half of a tail to a [backlog](super::backlog) on disk, while a reader has yet to pass it.
//!
//! A tail evicts as fast as commits come. Without this, a reader that reached the end of its backlog would
//! find that the tail had moved on, and have the shard walked again. Its stream waits for each such walk,
//! and no two shards' backlogs end at the same commit, so it would wait for the shards one after another.
//!
//! ```text
//!        reader
//!          v
//! |---- walked ----|---- copied ----|
//!                         |-- older half --|-- newer half --|   the tail
//! ```
//!
//! A reader that slowly falls behind needs no walk at all, since its backlog is begun before it leaves the tail.

use std::rc::Rc;

use base::{SlotRange, Timestamp};
use protocol::Refusal;
use protocol::changes::{Cursor, ReadChanges};

use super::backlog::Backlog;
use super::read::{Source, read_tail};
use crate::leader::Leader;
use crate::replica::Replica;

/// Which commits a tail has, and which of those it will evict next.
#[derive(Clone, Copy)]
pub struct TailExtent {
    /// It has the commits after this.
    pub start: Timestamp,
    /// The last commit of its older half. While it is under half full, this is its start.
    pub middle: Timestamp,
}

impl TailExtent {
    pub fn is_in_older_half(self, place: &Cursor) -> bool {
        self.start < place.commit && place.commit <= self.middle
    }
}

impl Replica {
    pub(super) fn tail_extent(&self) -> Option<TailExtent> {
        self.state.borrow().tail.as_ref().map(|tail| TailExtent {
            start: tail.start(),
            middle: tail.middle(),
        })
    }

    /// Is called whenever the tail has sealed more.
    pub fn save_tail_overflow(self: &Rc<Self>, leader: &Rc<Leader>) {
        let is_due =
            |it: &TailExtent| it.start < it.middle && !base::planted!("drop-a-tails-overflow");
        let Some(tail) = self.tail_extent().filter(is_due) else {
            return;
        };
        for backlog in self.begin_to_grow_backlogs(leader, tail) {
            let (replica, own) = (self.clone(), leader.clone());
            leader.spawn(async move {
                let _or_its_readers_need_a_walk = replica.grow(&own, &backlog).await;
                backlog.stop_growing();
            });
        }
    }

    /// Reads the tail as any reader would, from the backlog's end to the tail's middle.
    async fn grow(&self, leader: &Leader, backlog: &Backlog) -> Result<(), Refusal> {
        while let Some(tail) = self.tail_extent()
            && tail.is_in_older_half(&backlog.end())
        {
            base::rare!("shard: a tail of changes overflows to the disk");
            let request = ReadChanges {
                from: backlog.end(),
                slots: SlotRange::ALL,
                skipped_tables: [].into(),
                omits_old_rows: false,
                page_bytes: self.node.settings.page_bytes,
            };
            let source = read_tail(&self.state.borrow(), &request);
            let page = match source {
                Source::Tail(page) => page,
                Source::Spill(at, span) => self.read_spill(leader, at, span, &request).await?,
                Source::Backlog(_) => unreachable!("a tail has no backlog in it"),
            };
            self.append_to_backlog(backlog, page).await?;
        }
        Ok(())
    }
}

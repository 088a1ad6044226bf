//! What all the groups of a thread share.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use base::{Host, LocalFuture, NodeId, Signal};
use rpc::Links;
use storage::Disk;

use crate::agenda::Agenda;
use crate::commons::{Board, Commons};
use crate::log_room::LogRoom;

/// The unit of all timeouts. Ticks are counted as they are run, and missed ones are never made up,
/// so a node that was starved or frozen does not wake up and blame its peers.
pub const TICK: Duration = Duration::from_millis(100);
/// A thread with more groups divides this many groups' caches among them.
const MAX_FULL_CACHES: usize = 16;

#[derive(Clone, Debug)]
pub struct Settings {
    /// A voter that has said nothing for this long is demoted, so that the others can restart without it.
    /// Longer than a restart takes, so that a rolling one changes no voters.
    pub demote_after: Duration,
    /// Commands share an entry, and entries a message, up to this size. One command may exceed it.
    pub max_entry_bytes: usize,
    /// Commands that [nobody waits for](crate::Leadership::lazily) are logged once in this time. One may
    /// wait half as long again.
    pub lazy_delay: Duration,
    /// With this much of a group's log unapplied, further proposals wait in their queue, and a
    /// follower takes no more entries.
    pub max_unapplied_bytes: usize,
    /// How much of its log a group applies before other work has a turn.
    pub apply_bytes_per_turn: usize,
    /// How much of each group's newest log is also kept in memory.
    pub cache_bytes: usize,
    /// The store is flushed, so that logs can be cut, each time the node has applied this much.
    pub flush_every_bytes: usize,
    /// How much log a group keeps for a member that lags, while the disk has room. One further behind needs
    /// a snapshot,
    pub log_tail_bytes: usize,
    /// unless [its rows would take longer to send](Commons::allow_log_tails) than up to this many times as much,
    pub max_log_tail_growth: usize,
    /// and the groups of its thread then keep no more than this many entries, whose index is in memory.
    pub max_kept_entries: usize,
    pub snapshot_chunk_bytes: usize,
    /// How fast a node sends and receives copies, all of them together, at most.
    pub copy_bytes_per_second: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            demote_after: Duration::from_secs(5),
            max_entry_bytes: 256 << 10,
            lazy_delay: Duration::from_millis(10),
            max_unapplied_bytes: 16 << 20,
            apply_bytes_per_turn: 256 << 10,
            cache_bytes: 4 << 20,
            flush_every_bytes: 128 << 20,
            log_tail_bytes: 128 << 20,
            max_log_tail_growth: 32,
            max_kept_entries: 1 << 20,
            snapshot_chunk_bytes: 512 << 10,
            copy_bytes_per_second: 400 << 20,
        }
    }
}

pub struct Context {
    pub host: Host,
    pub node: NodeId,
    pub disk: Disk,
    pub links: Links,
    pub settings: Settings,
    pub agenda: Rc<Agenda>,
    pub commons: Arc<Commons>,
    pub board: Arc<Mutex<Board>>,
    /// The node is about to stop, so it wants to lead nothing.
    pub is_leaving: Cell<bool>,
    /// For how long the store has had no room, if it has none in this turn.
    pub congested_ticks: Cell<Option<u32>>,
    /// As of the last tick.
    pub log_room: Cell<LogRoom>,
    pub group_count: Cell<usize>,
    /// How many ticks this thread has run. It wraps round.
    pub ticks: Cell<u32>,
    pub turn_ended: Signal,
    pub stalls: crate::group::Stalls,
}

impl Context {
    /// Waits for a turn to copy `bytes`.
    pub fn throttle(&self, bytes: usize) -> LocalFuture<'static, ()> {
        let turn = self.commons.throttle.book(self.host.now(), bytes);
        self.host.sleep_until(turn)
    }

    /// How much of one group's newest log is kept in memory.
    pub fn cache_bytes(&self) -> usize {
        let groups = self.group_count.get().max(MAX_FULL_CACHES);
        self.settings.cache_bytes * MAX_FULL_CACHES / groups
    }
}

//! The generation in which a node speaks, and word of later ones.
//!
//! Every frame bears its sender's, and a server refuses the work of any other. So a node that a forced
//! recovery has left behind gets nothing done at one that it has reached, and the reverse.
//!
//! A node with a disk enters a generation only once it has saved what that stands for. A coordinator
//! saves nothing, and moves on as soon as it hears of one, before it reads any parcel of that frame.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use base::Generation;
use tokio::sync::Notify;

/// All of a node's threads share one.
#[derive(Clone, Default)]
pub struct LatestGeneration(Arc<State>);

#[derive(Default)]
struct State {
    entered: AtomicU64,
    /// The latest that was entered and is not fenced. It rises before `entered` does.
    served: AtomicU64,
    served_changed: Notify,
    heard: AtomicU64,
    follows_hearsay: AtomicBool,
}

impl LatestGeneration {
    pub fn get(&self) -> Generation {
        Generation(self.0.entered.load(SeqCst))
    }

    pub fn enter(&self, generation: Generation) {
        let is_newly_served =
            !generation.is_fenced() && self.0.served.fetch_max(generation.0, SeqCst) < generation.0;
        self.0.entered.fetch_max(generation.0, SeqCst);
        if is_newly_served {
            self.0.served_changed.notify_waiters();
        }
    }

    /// The latest generation in which clients are served. It stands still during a recovery.
    pub fn served(&self) -> Generation {
        Generation(self.0.served.load(SeqCst))
    }

    /// Waits until [`served`](Self::served) is later than `known`, and returns it.
    pub async fn served_after(&self, known: Generation) -> Generation {
        loop {
            let changed = self.0.served_changed.notified();
            match self.served() {
                served if served > known => return served,
                _ => changed.await,
            }
        }
    }

    /// From now on, enters each generation that it hears of. For a fenced one it takes the number
    /// just below, which no server has, so it is refused by the old and the new alike.
    pub fn follow_hearsay(&self) {
        self.0.follows_hearsay.store(true, SeqCst);
    }

    /// Whether a peer has spoken in a later generation since the last call.
    pub fn take_news(&self) -> bool {
        Generation(self.0.heard.swap(0, SeqCst)) > self.get()
    }

    /// `is_ours` says that the speaker is known to be of this node's cluster.
    pub(crate) fn hear(&self, generation: Generation, is_ours: bool) {
        self.0.heard.fetch_max(generation.0, SeqCst);
        if is_ours && self.0.follows_hearsay.load(SeqCst) {
            if generation.is_fenced() && !base::planted!("serve-behind-the-fence") {
                self.0.entered.fetch_max(generation.0 - 1, SeqCst);
            } else {
                self.enter(generation);
            }
        }
    }
}

//! Savepoints. Setting and releasing one sends nothing: each write says which are in force, and the
//! shards keep the undo logs. A rollback goes to those that were written to since.

use std::rc::Rc;
use std::time::Duration;

use base::SlotRange;
use futures_util::future::try_join_all;
use protocol::{Refusal, Rewind, Route, Savepoint, ToShard};

use crate::scatter::across_splits;
use crate::transaction::savepoint_stack::{Activity, Level};
use crate::{Interruption, Transaction, TxnError};

const RELEASE_TIMEOUT: Duration = Duration::from_millis(100);

impl Transaction {
    /// How many are in force.
    pub fn savepoints(&self) -> usize {
        self.savepoints.levels.len()
    }

    pub fn set_savepoint(&mut self) {
        self.savepoints.last_set.0 += 1;
        self.savepoints.levels.push(Level {
            savepoint: self.savepoints.last_set,
            touched: Vec::new(),
            has_changed_rows: self.has_changed_rows,
            reach: self.reach,
            log: self.log.position(),
            has_row_locks: self.has_row_locks,
            guarded_reads: Rc::default(),
        });
    }

    /// Releases the savepoint at this depth, which is 0 for the outermost, and all within it.
    pub fn release_savepoint(&mut self, depth: usize) {
        self.savepoints.keep(depth);
    }

    /// Undoes all that was written and locked since the savepoint at this depth, which stays in
    /// force. This may follow any failure, or a call that was dropped. If it fails itself, the
    /// transaction is lost.
    pub async fn roll_back_to(&mut self, depth: usize) -> Result<(), TxnError> {
        self.end_all_peeks();
        if base::planted!("forget-staleness-at-a-savepoint") {
            self.snapshot.forget_staleness();
        }
        self.undo_since(depth).await
    }

    /// The same, but peeks stay open.
    pub(crate) async fn undo_since(&mut self, depth: usize) -> Result<(), TxnError> {
        self.savepoints.keep(depth + 1);
        let level = &mut self.savepoints.levels[depth];
        (self.reach, self.has_row_locks) = (level.reach, level.has_row_locks);
        self.has_changed_rows = level.has_changed_rows;
        self.log.go_back_to(&mut level.log);
        if let Some(read_tracker) = &self.snapshot.read_tracker {
            (read_tracker.borrow_mut().read_set).absorb(level.guarded_reads.take());
        }
        let (touched, to) = (std::mem::take(&mut level.touched), level.savepoint);
        self.rewind(&touched, to).await
    }

    /// The same as dropping it. But if it has taken locks on purpose it waits a moment for their
    /// release, since its client may go on to have another session try them without waiting.
    pub async fn roll_back(mut self) {
        if self.has_row_locks {
            let host = self.shared.host.clone();
            let _dropped_anyway = host.timeout(RELEASE_TIMEOUT, self.let_go()).await;
        }
    }

    /// Releases all of its locks before it returns. Fails if any had been lost by the time of the call.
    pub(crate) async fn let_go(&mut self) -> Result<(), TxnError> {
        let everywhere: Vec<_> = self.progress.iter().map(|(slots, _)| slots).collect();
        self.rewind(&everywhere, Savepoint::START).await
    }

    /// Fails if a write or a rollback has ended midway, so that its shards may lack some of its changes.
    pub fn check_settled(&self) -> Result<(), TxnError> {
        match self.savepoints.activity {
            Activity::Settled => Ok(()),
            _ => Err(TxnError::Interrupted(Interruption::LocksLost)),
        }
    }

    async fn rewind(&mut self, ranges: &[SlotRange], to: Savepoint) -> Result<(), TxnError> {
        if self.savepoints.activity == Activity::Rewinding {
            let dropped = self.savepoints.unfinished.clone();
            let (ranges, to) = (dropped.filter(|_| !base::planted!("cancel-a-rewind-midway")))
                .ok_or(TxnError::Interrupted(Interruption::LocksLost))?;
            self.send_rewinds(&ranges, to).await?;
        }
        self.send_rewinds(ranges, to).await
    }

    async fn send_rewinds(&mut self, ranges: &[SlotRange], to: Savepoint) -> Result<(), TxnError> {
        self.savepoints.activity = Activity::Rewinding;
        self.savepoints.unfinished = Some((ranges.to_vec(), to));
        let router = &self.shared.router;
        let rewind = async |route: Route| {
            let caller = self.caller(route.slots);
            let verb = Rewind { caller, to };
            Ok::<_, Refusal>((route.slots, router.call(&ToShard { route, verb }).await?))
        };
        let rewound = across_splits(|| {
            let mut routes = Vec::from_iter(ranges.iter().flat_map(|it| router.routes(*it)));
            routes.sort_unstable_by_key(|route| route.slots.first);
            routes.dedup();
            try_join_all(routes.into_iter().map(&rewind))
        });
        let rewound = rewound.await;
        self.savepoints.unfinished = None;
        for (slots, progress) in rewound? {
            self.progress.set(slots, progress);
        }
        self.savepoints.activity = Activity::Settled;
        Ok(())
    }
}

//! The stream of changes, one commit at a time.

use std::time::Duration;
use std::vec;

use base::{Instant, TableId, Timestamp};
use changes::{Change, Filter, Stream, StreamError};
use types::{SqlError, SqlState};

use crate::lease::invalidated;
use crate::{Lease, lsn};

pub const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The longest that a feed keeps its thread from other clients, beyond one batch.
const MAX_STINT: Duration = Duration::from_millis(10);

pub struct Source<'a> {
    lease: &'a Lease,
    stream: Stream,
    changes: vec::IntoIter<Change>,
    /// Every commit up to this is whole, once `changes` are taken.
    resolved: Timestamp,
    stint_ends_at: Instant,
}

impl<'a> Source<'a> {
    pub fn after(lease: &'a Lease, moment: Timestamp, skipped_tables: &[TableId]) -> Self {
        let filter = Filter {
            skipped_tables: skipped_tables.to_vec(),
            omits_old_rows: false,
        };
        Self {
            lease,
            stream: Stream::after(lease.slots().coordinator.router(), moment, filter),
            changes: vec::IntoIter::default(),
            resolved: moment,
            stint_ends_at: Instant::default(),
        }
    }

    /// The next change, if it has been fetched. Otherwise, how far all have been taken.
    pub fn peek(&self) -> Result<&Change, Timestamp> {
        self.changes.as_slice().first().ok_or(self.resolved)
    }

    /// The next change, unless `commit` has no more.
    pub async fn next_of(&mut self, commit: Timestamp) -> Result<Option<Change>, SqlError> {
        while self.peek().is_err_and(|resolved| resolved < commit)
            && !base::planted!("end-a-transaction-with-its-batch")
        {
            self.fetch().await?;
        }
        let is_of_it = self.peek().is_ok_and(|it| it.commit == commit);
        Ok(is_of_it.then(|| self.changes.next()).flatten())
    }

    /// Waits for another batch, for as long as any shard is down.
    pub async fn fetch(&mut self) -> Result<(), SqlError> {
        self.share_the_thread().await;
        let batch = loop {
            match self.stream.next().await {
                Ok(batch) => break batch,
                Err(StreamError::Unavailable) => self.lease.slots().host.sleep(RETRY_PAUSE).await,
                Err(StreamError::TooOld) => return Err(invalidated(self.lease.name())),
                Err(StreamError::Discarded { cut }) => return Err(discarded(cut)),
            }
        };
        (self.changes, self.resolved) = (batch.changes.into_iter(), batch.resolved);
        Ok(())
    }

    /// Gives way, and then works for as long as the others did. With one batch to a turn, a feed would slow
    /// down just as the cluster grew busy.
    async fn share_the_thread(&mut self) {
        let host = &self.lease.slots().host;
        let paused_at = host.now();
        if paused_at >= self.stint_ends_at {
            host.give_way().await;
            self.stint_ends_at = host.now() + MAX_STINT.min(host.now() - paused_at);
        }
    }
}

fn discarded(cut: Timestamp) -> SqlError {
    let message = format!(
        "`ledgerline recover` discarded the commits after {}, and this consumer had gone past that",
        lsn::after(cut)
    );
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Take those commits out of its copy and start from that LSN, or start again from a new slot's snapshot.")
}

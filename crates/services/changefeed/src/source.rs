//! The stream of changes, one commit at a time.

use std::time::Duration;
use std::vec;

use base::{TableId, Timestamp};
use changes::{Change, Filter, Stream, StreamError};
use types::{SqlError, SqlState};

use crate::lease::invalidated;
use crate::{Lease, lsn};

pub const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub struct Source<'a> {
    lease: &'a Lease,
    stream: Stream,
    skipped_tables: Vec<TableId>,
    changes: vec::IntoIter<Change>,
    /// Every commit up to this is whole, once `changes` are taken.
    resolved: Timestamp,
    /// See [`changes::Batch::passed`].
    passed: Timestamp,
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
            skipped_tables: skipped_tables.to_vec(),
            changes: vec::IntoIter::default(),
            resolved: moment,
            passed: moment,
        }
    }

    /// Another like it, that begins with `commit`.
    pub fn again(&self, commit: Timestamp) -> Self {
        base::rare!("changefeed: a large transaction is read again");
        Self::after(self.lease, Timestamp(commit.0 - 1), &self.skipped_tables)
    }

    pub fn skips_any(&self, is_wanted: impl Fn(&TableId) -> bool) -> bool {
        self.skipped_tables.iter().any(is_wanted)
    }

    /// The next change, if it has been fetched. Otherwise, how far all have been taken.
    pub fn peek(&self) -> Result<&Change, Timestamp> {
        self.changes.as_slice().first().ok_or(self.resolved)
    }

    /// What a consumer may be told that it has passed, once all that has been fetched is given.
    pub fn passed(&self) -> Timestamp {
        match base::planted!("pass-a-moment-within-a-gap") {
            true => self.resolved,
            false => self.passed,
        }
    }

    /// The next change, unless `commit` has no more.
    pub fn next_of(
        &mut self,
        commit: Timestamp,
    ) -> impl Future<Output = Result<Option<Change>, SqlError>> {
        self.next_up_to(commit, TableId(u64::MAX))
    }

    /// The same, as far as the end of its change log.
    pub fn next_internal_of(
        &mut self,
        commit: Timestamp,
    ) -> impl Future<Output = Result<Option<Change>, SqlError>> {
        self.next_up_to(commit, TableId::CHANGE_LOG)
    }

    async fn next_up_to(
        &mut self,
        commit: Timestamp,
        last: TableId,
    ) -> Result<Option<Change>, SqlError> {
        while self.peek().is_err_and(|resolved| resolved < commit)
            && !base::planted!("end-a-transaction-with-its-batch")
        {
            Box::pin(self.fetch()).await?;
        }
        let is_of_it = self
            .peek()
            .is_ok_and(|it| it.commit == commit && it.key.table() <= last);
        Ok(is_of_it.then(|| self.changes.next()).flatten())
    }

    /// Waits for another batch, for as long as any shard is down.
    pub async fn fetch(&mut self) -> Result<(), SqlError> {
        self.lease.slots().host.give_way().await;
        let batch = loop {
            match self.stream.next().await {
                Ok(batch) => break batch,
                Err(StreamError::Unavailable) => self.lease.slots().host.sleep(RETRY_PAUSE).await,
                Err(StreamError::TooOld) => return Err(invalidated(self.lease.name())),
                Err(StreamError::Discarded { cut }) => return Err(discarded(cut)),
                Err(StreamError::LostInPart) => return Err(lost_in_part()),
            }
        };
        (self.changes, self.resolved) = (batch.changes.into_iter(), batch.resolved);
        self.passed = batch.passed;
        Ok(())
    }
}

fn lost_in_part() -> SqlError {
    let message = StreamError::LostInPart.to_string();
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Drop this slot, and start again from a new slot's snapshot.")
}

pub(crate) fn discarded(cut: Timestamp) -> SqlError {
    let message = format!(
        "`ledgerline recover` discarded the commits after {}, and this consumer had gone past that",
        lsn::after(cut)
    );
    SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Take those commits out of its copy and start from that LSN, or start again from a new slot's snapshot.")
}

//! Looks for what a forced recovery has left of an earlier restore.
//!
//! Two restores use the same numbers for their storage, so the second would take those rows and counters
//! for its own. The claim cannot tell of them: a rollback spares every counter, and `--keep-later` may
//! take the claim back and leave the rows.

use std::collections::BTreeSet;

use base::{Generation, Key, TableId, Timestamp};
use engine::Image;
use futures_util::{TryStreamExt, stream};

use crate::export::{Sink, Tables};
use crate::{Error, Job};

impl Job<'_> {
    /// If the restore `is_resumed`, its claim accounts for the rows that it will write again.
    pub(super) async fn check_nothing_is_left(
        &self,
        image: &Image,
        is_resumed: bool,
    ) -> Result<(), Error> {
        let now = self.cluster.coordinator.begin().await?;
        if now.generation() == Generation::default() {
            return Ok(());
        }
        let incarnation = self.cluster.incarnation_since(now.generation()).await;
        let incarnation = incarnation.map_err(|it| Error::Unavailable(it.to_string()))?;
        if !is_resumed || incarnation.written_off > Timestamp::ZERO {
            let mut tables = Tables::from(BTreeSet::from([TableId::TABLE_TOMBSTONES]));
            tables.unnamed = Image::FIRST_USER_TABLE..TableId(u32::MAX.into());
            self.export(&now.reader().detached(), &tables, NoRows::default)
                .await?;
        }
        self.check_no_sequence_was_used(image).await
    }

    /// A shard goes by the oracle's record of a counter, even if it has lost its own row.
    async fn check_no_sequence_was_used(&self, image: &Image) -> Result<(), Error> {
        let counters = image
            .rows()
            .filter_map(|(key, row)| Image::counter_in(key, row).transpose());
        let check = async |counter| match self.cluster.coordinator.has_been_used(&counter).await? {
            true => Err(Error::LeftByARecovery),
            false => Ok(()),
        };
        (stream::iter(counters).map_err(Error::from))
            .try_for_each_concurrent(self.settings.parallelism, check)
            .await
    }
}

/// Ends an export at its first row.
#[derive(Default)]
struct NoRows {
    has_any: bool,
}

impl Sink for NoRows {
    fn push(&mut self, _: Key, _: &[u8]) {
        self.has_any = true;
    }

    async fn end_page(&mut self) -> Result<(), Error> {
        (!self.has_any).then_some(()).ok_or(Error::LeftByARecovery)
    }

    async fn close(self) -> Result<(), Error> {
        Ok(())
    }
}

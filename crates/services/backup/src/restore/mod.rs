//! Fills a fresh cluster from a backup.
//!
//! 1. The backup is [checked](crate::check), which also gives the catalog of the moment that is wanted.
//! 2. The cluster is [claimed](claim), and its timestamps are moved past the backup's. Transactions' ids are
//!    timestamps, and the restored rows may hold some.
//! 3. The rows of that catalog's tables are written in many ordinary transactions: first the snapshot's, and
//!    then the changes. No definition names their storage yet, so no client can reach them.
//! 4. One transaction writes the catalog.

mod claim;
mod leftovers;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use base::{Key, Timestamp};
use bytes::Bytes;
use coordinator::Change;
use futures_util::future::select;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use placement::Room;

use self::claim::Claim;
use crate::format::{Chunk, Entry};
use crate::repository::read_chunks;
use crate::{Contents, Error, Job, Manifest, Moment, Progress, check, read_manifest};

/// Well below what one transaction may write to.
const MAX_TABLES_IN_A_BATCH: usize = 64;

const MAX_LAG: Duration = Duration::from_secs(10);

/// The pauses between looks at the cluster's disks.
const AMPLE_ROOM_PAUSE: Duration = Duration::from_secs(1);
const TIGHT_ROOM_PAUSE: Duration = Duration::from_millis(100);

type Changes = Vec<(Key, Change)>;

impl Job<'_> {
    /// Makes the cluster hold what the backup's did at `moment`, or else at the last moment that is covered.
    pub async fn restore(&self, moment: Option<Moment>) -> Result<Contents, Error> {
        let moment = match moment {
            Some(moment) => Some(self.await_coverage(moment).await?.timestamp_of(moment)),
            None => None,
        };
        let contents = check(&self.cluster.host, self.repository, moment, self.report).await?;
        if contents.manifest.cluster_version > self.cluster.map().cluster_version() {
            return Err(Error::LaterRelease);
        }
        let claim = Claim::stake(self, &contents).await?;
        if !base::planted!("restore-below-the-backups-timestamps") {
            self.overtake(contents.manifest.through).await?;
        }
        if base::planted!("restore-the-catalog-first") {
            let mut txn = self.cluster.coordinator.begin().await?;
            contents
                .image
                .install(&mut txn)
                .await
                .map_err(|it| it.error)?;
            txn.commit().await?;
        }
        self.while_there_is_room(self.write_rows(&claim, &contents))
            .await?;
        claim.finish(&contents.image).await?;
        Ok(contents)
    }

    /// Returns once the cluster's timestamps are above `moment`.
    async fn overtake(&self, moment: Timestamp) -> Result<(), Error> {
        let Self { cluster, .. } = self;
        let deadline = cluster.host.now() + self.settings.timeout;
        let ask = async || Ok(cluster.coordinator.overtake(moment).await?);
        while !self.insist(ask).await? {
            if cluster.host.now() > deadline {
                return Err(Error::TimestampsBehind);
            }
            cluster.host.sleep(crate::RETRY_PAUSE).await;
        }
        Ok(())
    }

    /// Gives `work` up at the point at which a client's `INSERT` would be refused.
    async fn while_there_is_room(
        &self,
        work: impl Future<Output = Result<(), Error>>,
    ) -> Result<(), Error> {
        let watch = async {
            loop {
                let pause = match self.cluster.room().await {
                    Ok(Room::Full | Room::Exhausted) => return Err(Error::NoRoom),
                    Ok(Room::Ample) => AMPLE_ROOM_PAUSE,
                    Ok(Room::Tight) | Err(_) => TIGHT_ROOM_PAUSE,
                };
                self.cluster.host.sleep(pause).await;
            }
        };
        select(pin!(watch), pin!(work)).await.factor_first().0
    }

    /// A moment that has only just passed may be on its way from a follower.
    async fn await_coverage(&self, moment: Moment) -> Result<Manifest, Error> {
        let (host, deadline) = (&self.cluster.host, self.cluster.host.now() + MAX_LAG);
        loop {
            let manifest = (read_manifest(self.repository).await?).ok_or(Error::NoBackup)?;
            let (wanted, through) = (manifest.timestamp_of(moment), manifest.through);
            let is_close_behind = through < wanted && wanted < through + MAX_LAG;
            if !is_close_behind || host.now() >= deadline {
                return Ok(manifest);
            }
            host.sleep(self.settings.round).await;
        }
    }

    async fn write_rows(&self, claim: &Claim<'_>, contents: &Contents) -> Result<(), Error> {
        let Contents {
            manifest,
            chunks: total,
            ..
        } = contents;
        let (tables, moment, done) = (
            Arc::new(contents.image.storage()?),
            contents.moment,
            Cell::new(0),
        );
        let wanted = move |chunk: Chunk| {
            chunk.entries(|at, key| at <= moment && tables.contains(&key.table()))
        };
        let files = manifest
            .runs()
            .flat_map(|it| it.files())
            .take(*total as usize);
        let chunks = read_chunks(&self.cluster.host, self.repository, files, wanted);
        let mut chunks = pin!(chunks.inspect(|_| {
            done.update(|it| it + 1);
            (self.report)(Progress::Restoring {
                done: done.get(),
                total: *total,
            });
        }));
        let write = async |entries: Vec<Entry>| {
            let rows = entries.into_iter().map(|it| (it.key, it.row));
            for batch in batches(rows, usize::MAX) {
                claim.write(&batch).await?;
            }
            Ok(())
        };
        // No key is in two of the snapshot's chunks.
        let snapshot = chunks.as_mut().take(manifest.rows.chunks as usize);
        snapshot
            .try_for_each_concurrent(self.settings.parallelism, write)
            .await?;
        self.replay(claim, chunks).await
    }

    /// Gathers as many changes as it can write at once, and of those writes only the last to each row.
    async fn replay(
        &self,
        claim: &Claim<'_>,
        mut chunks: impl Stream<Item = Result<Vec<Entry>, Error>> + Unpin,
    ) -> Result<(), Error> {
        let crate::Settings {
            chunk_bytes,
            parallelism,
            ..
        } = *self.settings;
        let mut has_more = true;
        while has_more {
            let (mut latest, mut bytes) = (BTreeMap::new(), 0);
            while has_more && bytes < chunk_bytes * parallelism {
                let entries = chunks.try_next().await?;
                has_more = entries.is_some();
                for Entry { key, row, .. } in entries.into_iter().flatten() {
                    bytes += size_bytes(&key, &row);
                    // Otherwise it would keep its whole chunk in memory.
                    latest.insert(key, row.as_deref().map(Bytes::copy_from_slice));
                }
            }
            let writes = stream::iter(batches(latest.into_iter(), chunk_bytes)).map(Ok);
            writes
                .try_for_each_concurrent(parallelism, async |it| claim.write(&it).await)
                .await?;
        }
        Ok(())
    }
}

fn size_bytes(key: &Key, row: &Option<Bytes>) -> usize {
    key.as_bytes().len() + row.as_ref().map_or(0, Bytes::len)
}

/// Divides rows that are in order among transactions.
fn batches(
    mut rows: impl Iterator<Item = (Key, Option<Bytes>)>,
    max_bytes: usize,
) -> impl Iterator<Item = Changes> {
    std::iter::from_fn(move || {
        let (mut batch, mut bytes, mut tables) = (Changes::new(), 0, 0);
        while bytes < max_bytes
            && tables < MAX_TABLES_IN_A_BATCH
            && let Some((key, row)) = rows.next()
        {
            bytes += size_bytes(&key, &row);
            tables += usize::from(batch.last().is_none_or(|it| it.0.table() != key.table()));
            batch.push((key, Change::Put(row)));
        }
        (!batch.is_empty()).then_some(batch)
    })
}

//! Begins a backup: every row as of one timestamp.

use std::cell::Cell;

use base::{Key, Timestamp};
use coordinator::{Calendar, Transaction};
use engine::Image;

use crate::export::{Sink, Tables};
use crate::format::{Draft, Seal};
use crate::repository::replace_manifest;
use crate::sequences::Sequences;
use crate::writer::Writer;
use crate::{Error, Job, Manifest, Progress, read_manifest};

/// What a shard counts for a row, beyond its key and its columns.
const ROW_OVERHEAD_BYTES: usize = size_of::<Timestamp>();

impl Job<'_> {
    /// Backs up all that was acknowledged before this call.
    pub async fn back_up(&self) -> Result<Manifest, Error> {
        self.check_vacant().await?;
        let txn = self.begin_after_any_restore().await?;
        self.publish_snapshot(self.write_snapshot(&txn).await?, &txn)
            .await
    }

    pub(crate) async fn begin(&self) -> Result<Transaction, Error> {
        self.insist(async || Ok(self.cluster.coordinator.begin().await?))
            .await
    }

    /// Writes the chunks of all that `txn` sees.
    pub(crate) async fn write_snapshot(&self, txn: &Transaction) -> Result<Manifest, Error> {
        let (reader, writer, copied) = (txn.reader().detached(), Writer::new(*self), Cell::new(0));
        let open = || Copier {
            job: self,
            writer: &writer,
            draft: Draft::default(),
            copied_bytes: &copied,
        };
        let (image, mut catalog) = (self.export_catalog(&reader).await?, open());
        let positions = Sequences::of(&image)?
            .look(self, [reader.snapshot(); 2])
            .await?;
        for (key, row) in image.rows() {
            catalog.push(key.clone(), row);
            catalog.end_page().await?;
        }
        let mut tables = Tables::from(image.storage()?);
        if let Some(end) = self.unfinished_restore(txn).await? {
            tables.unnamed = Image::FIRST_USER_TABLE..end;
        }
        self.export(&reader, &tables, open).await?;
        let (after, through) = (Timestamp::ZERO, reader.snapshot());
        writer
            .write(
                catalog.draft,
                Some(Seal {
                    after,
                    through,
                    positions,
                }),
            )
            .await?;

        let map = self.cluster.map();
        Ok(Manifest {
            cluster: map.cluster(),
            cluster_version: map.cluster_version(),
            predates_locales: map.predates_locales(),
            snapshot: through,
            through,
            size_bytes: writer.take_written_bytes(),
            rows: writer.run(),
            changes: Vec::new(),
            calendar: self.calendar_since(through).await?,
        })
    }

    pub(crate) async fn calendar_since(&self, first: Timestamp) -> Result<Calendar, Error> {
        self.insist(async || Ok(self.cluster.coordinator.calendar(first).await?))
            .await
    }

    pub(crate) async fn publish_snapshot(
        &self,
        manifest: Manifest,
        txn: &Transaction,
    ) -> Result<Manifest, Error> {
        // A recovery that came after the last page may have discarded the snapshot.
        let begin = async || {
            Ok(self
                .cluster
                .coordinator
                .begin_within(txn.generation())
                .await?)
        };
        self.insist(begin).await?;
        let was_vacant =
            replace_manifest(&self.cluster.host, self.repository, None, &manifest).await?;
        was_vacant.then_some(()).ok_or(Error::Occupied)?;
        self.note_published(&manifest).await;
        Ok(manifest)
    }

    async fn check_vacant(&self) -> Result<(), Error> {
        read_manifest(self.repository)
            .await?
            .map_or(Ok(()), |_| Err(Error::Occupied))
    }
}

/// Fills chunks with one shard's rows, so that each is in the order in which a store takes them best.
struct Copier<'a> {
    job: &'a Job<'a>,
    writer: &'a Writer<'a>,
    draft: Draft,
    /// By all of them.
    copied_bytes: &'a Cell<u64>,
}

impl Sink for Copier<'_> {
    fn push(&mut self, key: Key, row: &[u8]) {
        let bytes = key.as_bytes().len() + row.len() + ROW_OVERHEAD_BYTES;
        self.copied_bytes.update(|it| it + bytes as u64);
        self.draft.push(Timestamp::ZERO, &key, Some(row));
    }

    async fn end_page(&mut self) -> Result<(), Error> {
        let done = self.copied_bytes.get();
        (self.job.report)(Progress::Copying {
            done,
            total: done.max(self.job.cluster.size_bytes),
        });
        self.writer.offer(&mut self.draft).await
    }

    async fn close(self) -> Result<(), Error> {
        match self.draft.size_bytes() {
            0 => Ok(()),
            _ => self.writer.write(self.draft, None).await,
        }
    }
}

//! Adds committed changes to a backup, in rounds.
//!
//! A round writes the changes that have come, then where the sequences stand, then the manifest. Only then
//! does it let the cluster forget that history. So a follower may be killed at any point, and the next goes on
//! from the manifest. A round in which nothing has happened writes only the manifest.

use std::convert::Infallible;
use std::time::Duration;

use base::Timestamp;
use changes::{Filter, Stream};
use coordinator::Transaction;
use engine::Image;

use crate::format::{Draft, MANIFEST, Seal};
use crate::sequences::Sequences;
use crate::writer::Writer;
use crate::{Error, Job, Manifest, Progress, Settings, read_manifest};

impl Job<'_> {
    /// Goes on with the backup that is there, or else begins one.
    pub async fn follow(&self) -> Result<Infallible, Error> {
        let settings = &Settings {
            timeout: Duration::MAX,
            ..self.settings.clone()
        };
        let job = Job { settings, ..*self };
        let mut txn = job.begin().await?;
        let manifest = match read_manifest(job.repository).await? {
            Some(manifest) => job.own(manifest)?,
            None => {
                let manifest = job.write_snapshot(&txn).await?;
                job.create_hold(&manifest).await?;
                job.publish_snapshot(manifest, &txn).await?
            }
        };
        if txn.snapshot() < manifest.through {
            return Err(Error::WentBack);
        }
        txn.import_snapshot(manifest.through);
        job.follow_from(manifest, txn).await
    }

    /// Lets the cluster forget the history that it keeps for this backup's next follower.
    pub async fn release(&self) -> Result<Manifest, Error> {
        let manifest = self.own(
            read_manifest(self.repository)
                .await?
                .ok_or(Error::NoBackup)?,
        )?;
        self.release_hold(&manifest).await?;
        Ok(manifest)
    }

    fn own(&self, manifest: Manifest) -> Result<Manifest, Error> {
        let is_ours = manifest.cluster == self.cluster.map().cluster();
        is_ours.then_some(manifest).ok_or(Error::OtherCluster)
    }

    /// `txn` reads as of the manifest's last moment.
    async fn follow_from(&self, manifest: Manifest, txn: Transaction) -> Result<Infallible, Error> {
        self.advance_hold(&manifest, manifest.through).await?;
        let filter = Filter {
            skipped_tables: Image::LEFT_BEHIND.to_vec(),
            omits_old_rows: true,
        };
        let mut follower = Follower {
            job: *self,
            sequences: Sequences::of(&self.export_catalog(&txn.reader().detached()).await?)?,
            stream: Stream::after(self.cluster.coordinator.router(), manifest.through, filter),
            writer: Writer::new(*self),
            stopgap: Some(txn),
            manifest,
        };
        loop {
            follower.make_a_round().await?;
        }
    }
}

struct Follower<'a> {
    job: Job<'a>,
    /// As it was last written.
    manifest: Manifest,
    stream: Stream,
    writer: Writer<'a>,
    sequences: Sequences,
    /// A new hold begins at the present. Until the backup has got that far, this keeps the history before it.
    stopgap: Option<Transaction>,
}

impl Follower<'_> {
    async fn make_a_round(&mut self) -> Result<(), Error> {
        let (after, before) = (self.manifest.through, self.writer.run());
        let (draft, through) = self.gather().await?;
        let positions = self.sequences.look(&self.job, through).await?;
        if draft.size_bytes() > 0 || !positions.is_empty() || self.writer.run() != before {
            self.writer
                .write(
                    draft,
                    Some(Seal {
                        after,
                        through,
                        positions,
                    }),
                )
                .await?;
        }
        let held = self.job.advance_hold(&self.manifest, through).await?;
        self.publish(through).await?;
        self.stopgap.take_if(|_| held <= through);
        (self.job.report)(match self.stopgap {
            Some(_) => Progress::CatchingUp(through),
            None => Progress::Following(through),
        });
        Ok(())
    }

    /// Takes changes for a round's time, or until more commits are whole. Returns those that fill no
    /// chunk, and how far commits are whole.
    async fn gather(&mut self) -> Result<(Draft, Timestamp), Error> {
        let (host, mut draft) = (&self.job.cluster.host, Draft::default());
        let end = host.now() + self.job.settings.round;
        loop {
            let batch = self
                .job
                .insist(async || Ok(self.stream.next().await?))
                .await?;
            for change in batch.changes {
                if Image::includes(change.key.table()) {
                    self.sequences
                        .follow(change.commit, &change.key, change.after.as_deref())?;
                }
                draft.push(change.commit, &change.key, change.after.as_deref());
            }
            self.writer.offer(&mut draft).await?;
            if host.now() >= end && batch.resolved > self.manifest.through {
                return Ok((draft, batch.resolved));
            }
        }
    }

    async fn publish(&mut self, through: Timestamp) -> Result<(), Error> {
        let Self {
            job,
            manifest,
            writer,
            ..
        } = self;
        // Two followers would each keep the backup whole, but each would undo the other's progress.
        if read_manifest(job.repository).await?.as_ref() != Some(manifest) {
            return Err(Error::Superseded);
        }
        manifest.changes.pop_if(|it| it.name == writer.run().name);
        manifest.changes.push(writer.run());
        manifest.size_bytes += writer.take_written_bytes();
        manifest.cluster_version = job.cluster.map().cluster_version();
        manifest.through = through;
        Ok(job.repository.put(MANIFEST, manifest.encode()).await?)
    }
}

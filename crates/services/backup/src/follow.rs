//! Adds committed changes to a backup, in rounds.
//!
//! A round writes the changes that have come, then where the sequences stand, then the manifest. Only then
//! does it let the cluster forget that history. So a follower may be killed at any point, and the next goes on
//! from the manifest. A round in which nothing has happened writes only the manifest. An empty chunk ends
//! each quiet spell, so that its moments do not depend on the changes that come next.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use base::{Generation, Timestamp};
use changes::{Filter, Stream};
use coordinator::Transaction;
use engine::Image;
use futures_util::future::try_join;

use crate::format::{Draft, Seal};
use crate::repository::replace_manifest;
use crate::sequences::Sequences;
use crate::writer::Writer;
use crate::{Error, Job, Manifest, Progress, Settings, read_manifest};

/// A follower says so once it has got no further for this long, and again whenever that time has doubled.
const FIRST_STALL: Duration = Duration::from_secs(10);
/// A follower tells the cluster how far it has got whenever that is this much further.
const NOTE_EVERY: Duration = Duration::from_secs(5);

impl Job<'_> {
    /// Goes on with the backup that is there, or else begins one.
    pub async fn follow(&self) -> Result<Infallible, Error> {
        let settings = &Settings {
            timeout: Duration::MAX,
            ..self.settings.clone()
        };
        let progressed = Cell::new(self.cluster.host.now());
        let report = &|progress| {
            progressed.set(self.cluster.host.now());
            (self.report)(progress);
        };
        let job = Job {
            settings,
            report,
            ..*self
        };
        let stalled_for = || self.cluster.host.now() - progressed.get();
        Ok(
            try_join(job.begin_or_go_on(), self.report_stalls(stalled_for))
                .await?
                .0,
        )
    }

    async fn report_stalls(&self, stalled_for: impl Fn() -> Duration) -> Result<Infallible, Error> {
        let mut next = FIRST_STALL;
        loop {
            self.cluster.host.sleep(FIRST_STALL / 4).await;
            match stalled_for() {
                time if time < FIRST_STALL => next = FIRST_STALL,
                time if time >= next => {
                    (self.report)(Progress::Stalled(time));
                    next = 2 * time;
                }
                _ => {}
            }
        }
    }

    async fn begin_or_go_on(&self) -> Result<Infallible, Error> {
        // In this order, or a running follower could publish a later moment than the snapshot.
        let manifest = read_manifest(self.repository).await?;
        let mut txn = self.begin().await?;
        let manifest = match manifest {
            Some(manifest) => self.own(manifest)?,
            None => self.begin_backup(&txn).await?,
        };
        if txn.snapshot() < manifest.through {
            return Err(Error::WentBack);
        }
        txn.import_snapshot(manifest.through);
        self.follow_from(manifest, txn).await
    }

    async fn begin_backup(&self, txn: &Transaction) -> Result<Manifest, Error> {
        let manifest = self.write_snapshot(txn).await?;
        let publishing = async {
            self.create_hold(&manifest).await?;
            self.publish_snapshot(manifest.clone(), txn).await
        };
        let published = publishing.await;
        if published.is_err() {
            self.release_unpublished_hold(&manifest).await;
        }
        published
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
            generation: Generation::default(),
            noted: manifest.through,
            quiet_since: (manifest.through > manifest.snapshot).then_some(manifest.through),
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
    /// Is set while the manifest may reach further than the last chunk says.
    quiet_since: Option<Timestamp>,
    /// The latest in which no recovery is known to have discarded any moment that the backup has yet to cover.
    generation: Generation,
    /// The last moment that the cluster has been told is backed up.
    noted: Timestamp,
}

impl Follower<'_> {
    async fn make_a_round(&mut self) -> Result<(), Error> {
        let (after, before) = (self.manifest.through, self.writer.run());
        let (draft, through) = self.gather().await?;
        let positions = self.sequences.look(&self.job, [after, through]).await?;
        if draft.size_bytes() > 0 || !positions.is_empty() || self.writer.run() != before {
            self.end_quiet_spell().await?;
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
        } else {
            self.quiet_since.get_or_insert(after);
        }
        let held = self.job.advance_hold(&self.manifest, through).await?;
        self.publish(through).await?;
        if through >= self.noted + NOTE_EVERY {
            self.job.note_published(&self.manifest).await;
            self.noted = through;
        }
        self.stopgap.take_if(|_| held <= through);
        (self.job.report)(match self.stopgap {
            Some(_) => Progress::CatchingUp(through, self.manifest.time_of(through)),
            None => Progress::Following(through, self.manifest.time_of(through)),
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
            self.enter(batch.generation).await?;
            if !batch.changes.is_empty() {
                self.end_quiet_spell().await?;
            }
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

    /// A stream steps over discarded commits that it had not reached. A backup that did so would claim
    /// their moments, and restore each with an earlier one's rows.
    async fn enter(&mut self, generation: Generation) -> Result<(), Error> {
        if std::mem::replace(&mut self.generation, generation) == generation {
            return Ok(());
        }
        let ask = async || {
            let found = self.job.cluster.incarnation_since(generation).await;
            found.map_err(|it| Error::Unavailable(it.to_string()))
        };
        match self
            .job
            .insist(ask)
            .await?
            .gap_ahead_of(self.manifest.through)
        {
            Some(_) => Err(Error::Recovered),
            None => Ok(()),
        }
    }

    async fn end_quiet_spell(&mut self) -> Result<(), Error> {
        let Some(after) = self.quiet_since.take() else {
            return Ok(());
        };
        let (through, positions) = (self.manifest.through, Vec::new());
        let seal = Seal {
            after,
            through,
            positions,
        };
        self.writer.write(Draft::default(), Some(seal)).await
    }

    async fn publish(&mut self, through: Timestamp) -> Result<(), Error> {
        let Self {
            job,
            manifest,
            writer,
            ..
        } = self;
        let written = manifest.clone();
        let calendar = job.calendar_since(manifest.through).await?;
        manifest.calendar.merge(calendar);
        manifest.changes.pop_if(|it| it.name == writer.run().name);
        manifest.changes.push(writer.run());
        manifest.size_bytes += writer.take_written_bytes();
        manifest.cluster_version = job.cluster.map().cluster_version();
        manifest.through = through;
        let is_alone =
            replace_manifest(&job.cluster.host, job.repository, Some(&written), manifest).await?;
        is_alone.then_some(()).ok_or(Error::Superseded)
    }
}

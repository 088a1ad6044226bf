//! The one row by which a restore has a cluster to itself.
//!
//! Each of a restore's transactions locks that row, and goes on only if it is still its own. So a process
//! that was paused writes nothing once another has taken over, nor once the cluster serves.
//!
//! The rows that it has written so far belong to no table yet. A following backup copies them all the
//! same, since it will be given their tables later. A change feed would skip them, so a cluster with a slot
//! is not fresh.

use base::{Generation, Key, TableId, Timestamp, codec};
use bytes::Bytes;
use coordinator::{Aim, Change, Mode, Transaction};
use engine::Image;
use serde::{Deserialize, Serialize};
use types::sequence::Position;
use types::{Value, key, row};

use crate::{Contents, Error, Job, Progress};

/// A restored cluster's OIDs begin at a multiple of this, at least this far past the backup's. No client
/// could draw as many in the instant in which the cluster is claimed.
const OID_GAP: i64 = 1 << 20;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Record {
    backup: u64,
    moment: Timestamp,
    /// Drawn at random by the process.
    owner: u64,
    first_oid: i64,
    is_finished: bool,
}

pub struct Claim<'a> {
    job: &'a Job<'a>,
    record: Record,
    /// A recovery may discard rows that have been written, so a restore keeps to one.
    generation: Generation,
}

impl<'a> Claim<'a> {
    /// Fails unless the cluster is fresh, or holds only rows that this restore will write again.
    pub async fn stake(job: &'a Job<'a>, contents: &Contents) -> Result<Self, Error> {
        let (coordinator, owner) = (&job.cluster.coordinator, job.cluster.host.random());
        let stake = async || {
            let mut txn = coordinator.begin().await?;
            let (backup, moment) = (contents.manifest.rows.name, contents.moment);
            let past_the_backup = (contents.last_oid / OID_GAP + 2).saturating_mul(OID_GAP);
            let earlier = lock(&mut txn, Mode::Update).await?;
            let first_oid = match earlier {
                Some(it) if it.is_finished => return Err(Error::Restored),
                Some(it)
                    if it.backup == backup
                        && it.moment <= moment
                        && it.first_oid > contents.last_oid =>
                {
                    it.first_oid
                }
                Some(_) => return Err(Error::OtherRestore),
                None if has_given_no_oid_below(job, past_the_backup).await? => past_the_backup,
                None => return Err(Error::NotFresh),
            };
            check_nothing_is_defined(job).await?;
            job.check_nothing_is_left(&contents.image, earlier.is_some())
                .await?;
            let record = Record {
                backup,
                moment,
                owner,
                first_oid,
                is_finished: false,
            };
            let generation = txn.generation();
            commit_with(txn, record).await?;
            Ok(Self {
                job,
                record,
                generation,
            })
        };
        let claim = job.transact(stake).await?;
        job.insist(async || claim.skip_oids().await).await?;
        Ok(claim)
    }

    /// Keeps the numbers of the backup's storage from anything that a client may yet create. A counter
    /// begins at its origin only if it has never been drawn from, so this also shows that none was given.
    async fn skip_oids(&self) -> Result<(), Error> {
        let mut counter = Image::oid_counter();
        counter.progression.origin = Position::Before(self.record.first_oid);
        let drawn = self
            .job
            .cluster
            .coordinator
            .draw(counter, types::Type::OIDS_OF_AN_OBJECT.into())
            .await?;
        match drawn.and_then(|mut it| it.next()) >= Some(self.record.first_oid) {
            true => Ok(()),
            false => Err(Error::NotFresh),
        }
    }

    /// Commits `changes`, which may be made more than once.
    pub async fn write(&self, changes: &[(Key, Change)]) -> Result<(), Error> {
        let write = async || {
            let mut txn = self.begin().await?;
            if lock(&mut txn, Mode::Share).await? != Some(self.record)
                && !base::planted!("restore-without-the-claim")
            {
                return Err(Error::Superseded);
            }
            txn.write(changes.to_vec()).await?;
            txn.commit().await?;
            Ok(())
        };
        self.job.transact(write).await
    }

    /// Commits the catalog, and with it all that has been written.
    pub async fn finish(&self, image: &Image) -> Result<(), Error> {
        let finished = Record {
            is_finished: true,
            ..self.record
        };
        let finish = async || {
            let mut txn = self.begin().await?;
            match lock(&mut txn, Mode::Update).await? {
                Some(it) if it == finished => return Ok(()),
                Some(it) if it == self.record => {}
                _ => return Err(Error::Superseded),
            }
            image.install(&mut txn).await.map_err(|it| it.error)?;
            let no_new_slots = (changes::Hold::key(), Change::lock(Mode::Update, Aim::Key));
            txn.work_on_newest();
            txn.write(vec![no_new_slots]).await?;
            check_nothing_is_defined(self.job).await?;
            commit_with(txn, finished).await
        };
        self.job.transact(finish).await
    }

    async fn begin(&self) -> Result<Transaction, Error> {
        Ok(self
            .job
            .cluster
            .coordinator
            .begin_within(self.generation)
            .await?)
    }
}

impl Job<'_> {
    /// If `txn` sees a restore that has not finished: the number below which all of its storage lies.
    pub(crate) async fn unfinished_restore(
        &self,
        txn: &Transaction,
    ) -> Result<Option<TableId>, Error> {
        let stored = self.insist(async || Ok(txn.get(&[record_key()]).await?));
        let record = stored.await?[0].as_ref().map(decode).transpose()?;
        let record =
            record.filter(|it| !it.is_finished && !base::planted!("back-up-amid-a-restore"));
        Ok(record.map(|it| TableId(it.first_oid.cast_unsigned())))
    }

    /// Waits for any restore to end, since until then the cluster looks empty. It does not wait for one
    /// that cannot end, because the cluster has been put to another use.
    pub(crate) async fn begin_after_any_restore(&self) -> Result<Transaction, Error> {
        let begin = async || {
            let txn = self.begin().await?;
            if self.unfinished_restore(&txn).await?.is_some()
                && (self.export_catalog(&txn.reader().detached()).await?).is_as_founded()
            {
                (self.report)(Progress::AwaitingRestore);
                return Err(Error::Restoring);
            }
            Ok(txn)
        };
        self.insist(begin).await
    }
}

/// A recovery may have discarded an earlier restore with its claim, but takes no counter back.
async fn has_given_no_oid_below(job: &Job<'_>, first_oid: i64) -> Result<bool, Error> {
    let (coordinator, oids) = (&job.cluster.coordinator, Image::oid_counter());
    let is_a_restores = |lowest| lowest >= first_oid && lowest % OID_GAP == 0;
    Ok(
        coordinator.position_of(oids.clone()).await? == oids.progression.origin
            || coordinator
                .lowest_given(&oids)
                .await?
                .is_some_and(is_a_restores),
    )
}

async fn check_nothing_is_defined(job: &Job<'_>) -> Result<(), Error> {
    let now = job.cluster.coordinator.begin().await?;
    let image = job.export_catalog(&now.reader().detached()).await?;
    let is_fresh = image.is_as_founded() && !job.has_feeds().await?;
    is_fresh.then_some(()).ok_or(Error::NotFresh)
}

fn record_key() -> Key {
    key::encode(TableId::RESTORE, [&Value::from("restore")])
}

async fn lock(txn: &mut Transaction, mode: Mode) -> Result<Option<Record>, Error> {
    let found = txn
        .write(vec![(record_key(), Change::lock(mode, Aim::Key))])
        .await?;
    found[0].row().map(decode).transpose()
}

fn decode(stored: &Bytes) -> Result<Record, Error> {
    match &row::decode(stored)?[..] {
        [Value::Bytes(record)] => codec::decode(record).or(Err(Error::OtherRestore)),
        _ => Err(Error::OtherRestore),
    }
}

async fn commit_with(mut txn: Transaction, record: Record) -> Result<(), Error> {
    let row = row::encode(&[Value::Bytes(codec::encode(&record)[..].into())]);
    txn.write(vec![(record_key(), Change::Put(Some(row)))])
        .await?;
    txn.commit().await?;
    Ok(())
}

//! Reads a backup through, as far as some moment, and works out the catalog of that moment.

use std::collections::BTreeMap;
use std::pin::pin;

use base::{Host, Key, Timestamp, VersionRange};
use bytes::Bytes;
use engine::Image;
use futures_util::TryStreamExt;
use types::Locale;
use types::sequence::Position;

use crate::format::{Chunk, Entry, Run, Seal};
use crate::repository::read_chunks;
use crate::sequences::position_within;
use crate::{Damage, Error, Manifest, Progress, Repository, read_manifest};

/// What a backup holds as of one moment.
pub struct Contents {
    pub manifest: Manifest,
    pub moment: Timestamp,
    /// How many rows and index entries its snapshot has.
    pub rows: u64,
    /// How many changes to those follow, up to the moment.
    pub changes: u64,
    /// How many of its chunks hold all that.
    pub(crate) chunks: u64,
    pub(crate) image: Image,
    /// Nothing in it has a higher OID, or number of storage.
    pub(crate) last_oid: i64,
}

/// Fails unless every file that is needed for `moment`, or else for the last moment, is there and sound.
pub async fn check(
    host: &Host,
    repository: &dyn Repository,
    moment: Option<Timestamp>,
    report: &dyn Fn(Progress),
) -> Result<Contents, Error> {
    let manifest = read_manifest(repository).await?.ok_or(Error::NoBackup)?;
    if manifest.cluster_version > VersionRange::THIS_BUILD.newest {
        return Err(Error::LaterRelease);
    }
    let (from, through) = (manifest.snapshot, manifest.through);
    let moment = moment.unwrap_or(through);
    if !(from..=through).contains(&moment) {
        let (from, through) = (manifest.time_of(from), manifest.time_of(through));
        return Err(Error::NotCovered { from, through });
    }
    let mut reading = Reading::default();
    let total = manifest.runs().map(|it| u64::from(it.chunks)).sum();
    let files = Vec::from_iter(manifest.runs())
        .into_iter()
        .flat_map(Run::files);
    let mut digests = pin!(read_chunks(host, repository, files, move |it| Digest::of(
        it, moment
    )));
    while reading.through < moment
        && let Some(digest) = digests
            .try_next()
            .await
            .map_err(|it| reading.explain(it, &manifest))?
    {
        reading.take(digest, moment);
        report(Progress::Checking {
            done: reading.chunks,
            total,
        });
    }
    reading.finish(manifest, moment)
}

/// All that is kept of a chunk.
struct Digest {
    catalog: Vec<Entry>,
    seal: Option<Seal>,
    rows: u64,
    changes: u64,
}

impl Digest {
    fn of(chunk: Chunk, moment: Timestamp) -> Result<Self, Damage> {
        let (mut rows, mut changes) = (0, 0);
        let catalog = chunk.entries(|commit, key| {
            rows += u64::from(commit == Timestamp::ZERO);
            changes += u64::from(Timestamp::ZERO < commit && commit <= moment);
            commit <= moment && Image::includes(key.table())
        })?;
        Ok(Self {
            catalog,
            seal: chunk.seal,
            rows,
            changes,
        })
    }
}

#[derive(Default)]
struct Reading {
    image: Image,
    /// Those of the last seal that the moment is past.
    positions: BTreeMap<Key, Position>,
    /// Those of a round that the moment lies within.
    later_positions: BTreeMap<Key, Position>,
    through: Timestamp,
    chunks: u64,
    rows: u64,
    changes: u64,
}

impl Reading {
    fn explain(&self, error: Error, manifest: &Manifest) -> Error {
        match error {
            Error::Damaged { .. } if self.through > Timestamp::ZERO => Error::DamagedLater {
                damaged: error.into(),
                through: self.through,
                time: manifest.time_of(self.through),
            },
            other => other,
        }
    }

    fn take(
        &mut self,
        Digest {
            catalog,
            seal,
            rows,
            changes,
        }: Digest,
        moment: Timestamp,
    ) {
        self.chunks += 1;
        self.rows += rows;
        self.changes += changes;
        for Entry { key, row, .. } in catalog {
            // Otherwise it would keep its whole chunk in memory.
            self.image
                .set(key, row.as_deref().map(Bytes::copy_from_slice));
        }
        let Some(Seal {
            after,
            through,
            positions,
        }) = seal
        else {
            return;
        };
        self.through = through;
        if through <= moment {
            self.positions.extend(positions);
        } else if after < moment && !base::planted!("restore-sequences-from-before-the-moment") {
            self.later_positions.extend(positions);
        }
    }

    fn finish(self, manifest: Manifest, moment: Timestamp) -> Result<Contents, Error> {
        let Self {
            mut image,
            mut positions,
            mut later_positions,
            through: _,
            chunks,
            rows,
            changes,
        } = self;
        for (key, row) in image.rows() {
            if let Some(counter) = Image::counter_in(key, row)?
                && let earlier = positions.get(&counter.key).copied()
                && let Some(position) = position_within(&later_positions, &counter, earlier, moment)
            {
                later_positions.insert(counter.key, position);
            }
        }
        positions.extend(later_positions);
        image.start_sequences_at(&positions)?;
        image.drop_unfinished_indexes()?;
        image.pin_locale(match manifest.predates_locales {
            true => Locale::C,
            false => Locale::Utf8,
        })?;
        let oids = positions.get(&Image::oid_counter().key);
        let (Position::Before(last_oid) | Position::After(last_oid)) = *oids
            .ok_or_else(|| Error::Refused("the backup does not say which OIDs it uses".into()))?;
        Ok(Contents {
            manifest,
            moment,
            rows,
            changes,
            chunks,
            image,
            last_oid,
        })
    }
}

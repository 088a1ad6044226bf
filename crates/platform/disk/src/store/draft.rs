//! Writes the table files of one flush: one for each space, one for each new segment, and the manifest.

use std::collections::BTreeSet;
use std::error::Error;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use base::{Direction, GroupId, codec};
use rocksdb::{Options, SstFileWriter};
use storage::Space;

use super::backlog::Layers;
use super::cursor::{Cursor, Source};
use super::database::Database;
use super::flush_count;
use super::key::{ALL_KEYS, Family, FiledKey, Prefix, stamp_of};
use super::layout::Span;
use super::merge::{self, Merge};
use super::options::{Tuning, max_segments};
use super::run::{self, Run, Update};
use super::segments::{MANIFEST_KEY, Manifest, Segment, Segments};

/// A read at an old snapshot may look in each. Beyond this many, a group's new keys stay loose.
const MAX_SEGMENTS: usize = 128;

pub type Outcome<T = ()> = Result<T, Box<dyn Error>>;

pub struct Draft<'a> {
    pub folder: &'a Path,
    pub database: &'a Database,
    pub tuning: &'a Tuning,
    /// It is brought up to date.
    pub manifest: &'a mut Manifest,
}

impl Draft<'_> {
    /// Returns the keys that each space's file spans.
    pub fn write(&mut self, groups: &mut [Layers]) -> Outcome<Vec<(Space, Span)>> {
        let mut spans = Vec::new();
        let in_bulk = super::bulk::write(self, groups)?;
        for space in Space::ALL {
            let options = self.tuning.fresh_file(Family::Space(space));
            let mut file = self.file(Family::Space(space), 0, &options);
            for layers in groups
                .iter_mut()
                .filter(|it| !it.runs[space as usize].is_empty())
                .filter(|it| space != Space::Latest || !in_bulk.contains(&it.group))
            {
                let (prefix, runs) = (
                    Prefix::Space(layers.group, space),
                    &layers.runs[space as usize],
                );
                // A needless tombstone would keep the rest of a snapshot from the bottom level.
                if merge::clears(runs) && !super::bulk::is_vacant(self, prefix, &[]) {
                    file.clear(prefix)?;
                }
                if space == Space::History {
                    layers.segments = self.write_history(layers, &mut file)?.into();
                    self.manifest
                        .groups
                        .insert(layers.group, layers.segments.clone());
                } else {
                    Merge::all(runs).try_for_each(|update| file.add(prefix, update))?;
                }
            }
            spans.extend(file.span().map(|span| (space, span)));
            file.finish_cached()?;
        }
        self.write_manifest(groups)?;
        Ok(spans)
    }

    fn write_manifest(&self, groups: &[Layers]) -> Outcome {
        let options = self.tuning.fresh_file(Family::Manifest);
        let mut file = self.file(Family::Manifest, 0, &options);
        let count = flush_count::stored(self.database)? + 1;
        file.writer()?
            .put(flush_count::KEY, codec::encode(&count))?;
        if groups
            .iter()
            .any(|it| !it.runs[Space::History as usize].is_empty())
        {
            file.writer()?
                .put(MANIFEST_KEY, codec::encode(&*self.manifest))?;
        }
        file.finish().map(drop)
    }

    /// Returns the group's segments as they will be.
    fn write_history(&mut self, layers: &Layers, loose: &mut TableFile<'_>) -> Outcome<Segments> {
        let (group, runs) = (layers.group, &layers.runs[Space::History as usize]);
        let mut segments = match merge::clears(runs) {
            true => Segments::default(),
            false => (*layers.segments).clone(),
        };
        let horizon = self.database.compaction_filters.history_horizon(group);
        segments.list.retain(|it| it.newest >= horizon);
        let opens_one = merge::size_bytes(runs) >= self.tuning.min_segment_bytes
            && segments.list.len() < MAX_SEGMENTS
            && segments.list.len() + self.segments_beside(group) < max_segments();
        let (number, after) = (self.take_number(), segments.newest);
        let (options, mut pierced) = (self.tuning.fresh_file(Family::Segments), BTreeSet::new());
        let mut file = self.file(Family::Segments, number, &options);
        for update in Merge::all(runs) {
            let stamp = stamp_of(update.key);
            match update.value {
                Some(_) if stamp > after && opens_one => {
                    file.add(Prefix::Segment(number), update)?
                }
                _ => loose.add(Prefix::Space(group, Space::History), update)?,
            }
            match update.value {
                Some(_) => segments.newest = segments.newest.max(stamp),
                None => pierced.extend(segments.covering(stamp).map(|it| it.number)),
            }
        }
        for segment in segments
            .list
            .iter_mut()
            .filter(|it| pierced.contains(&it.number))
        {
            *segment = self.rewrite(segment, runs)?.into();
        }
        let newest = segments.newest;
        (segments.list).extend(file.finish()?.map(|_| {
            Segment {
                number,
                after,
                newest,
            }
            .into()
        }));
        Ok(segments)
    }

    /// How many segments the other groups have. An idle group goes on listing those whose files are gone.
    fn segments_beside(&self, group: GroupId) -> usize {
        let others = self.manifest.groups.iter().filter(|(it, _)| **it != group);
        let count = |(other, segments): (&GroupId, &Arc<Segments>)| {
            let horizon = self.database.compaction_filters.history_horizon(*other);
            segments.list.len() - segments.list.partition_point(|it| it.newest < horizon)
        };
        others.map(count).sum()
    }

    /// Copies a segment, less the keys that `runs` change.
    fn rewrite(&mut self, old: &Segment, runs: &[Arc<Run>]) -> Outcome<Segment> {
        let new = Segment {
            number: self.take_number(),
            ..*old
        };
        let options = self.tuning.fresh_file(Family::Segments);
        let mut file = self.file(Family::Segments, new.number, &options);
        let source = Source {
            database: self.database,
            snapshot: &self.database.snapshot(),
            keys: ALL_KEYS,
            direction: Direction::Ascending,
        };
        let mut cursor = Cursor::new(source, [old.prefix()])?;
        while let Some((key, value)) = cursor.item() {
            if run::find(runs.iter().map(Arc::as_ref), Space::History, key).is_none() {
                file.add(
                    new.prefix(),
                    Update {
                        key,
                        value: Some(value),
                    },
                )?;
            }
            cursor.advance()?;
        }
        file.finish().map(|_| new)
    }

    fn take_number(&mut self) -> u64 {
        self.manifest.next_number += 1;
        self.manifest.next_number - 1
    }

    fn file<'a>(&self, family: Family, number: u64, options: &'a Options) -> TableFile<'a> {
        TableFile::new(
            self.folder.join(format!("{}.{number}", family.name())),
            options,
        )
    }
}

/// It is made when first written to, since RocksDB takes no empty file.
pub struct TableFile<'a> {
    path: PathBuf,
    writer: SstFileWriter<'a>,
    is_open: bool,
    /// The first and the last key that have been added.
    first: Option<FiledKey>,
    last: FiledKey,
}

impl<'a> TableFile<'a> {
    pub fn new(path: PathBuf, options: &'a Options) -> Self {
        let (writer, is_open) = (SstFileWriter::create(options), false);
        Self {
            path,
            writer,
            is_open,
            first: None,
            last: FiledKey::new(),
        }
    }

    fn writer(&mut self) -> Result<&mut SstFileWriter<'a>, rocksdb::Error> {
        if !std::mem::replace(&mut self.is_open, true) {
            self.writer.open(&self.path)?;
        }
        Ok(&mut self.writer)
    }

    pub fn add(&mut self, prefix: Prefix, update: Update<'_>) -> Result<(), rocksdb::Error> {
        let key = prefix.join(update.key);
        match update.value {
            Some(value) => self.writer()?.put(&key, value)?,
            None => self.writer()?.delete(&key)?,
        }
        self.first.get_or_insert_with(|| key.clone());
        self.last = key;
        Ok(())
    }

    /// Deletes all that is stored under `prefix`, but nothing that is in this file.
    fn clear(&mut self, prefix: Prefix) -> Result<(), rocksdb::Error> {
        let [start, end] = prefix.bounds(ALL_KEYS);
        self.writer()?.delete_range(&start, &end)?;
        self.first.get_or_insert(start);
        self.last = end;
        Ok(())
    }

    fn span(&self) -> Option<Span> {
        let (first, last) = (self.first.as_ref()?.to_vec(), self.last.to_vec());
        Some(Span { first, last })
    }

    /// The writer syncs a file and drops it from the kernel's cache. But it may hold the rows most in use,
    /// and a serving thread must not wait for the disk to read them.
    pub fn finish_cached(self) -> Outcome {
        if let Some(path) = self.finish()? {
            io::copy(&mut File::open(path)?, &mut io::sink())?;
        }
        Ok(())
    }

    /// Returns its path, if it was made.
    pub fn finish(mut self) -> Outcome<Option<PathBuf>> {
        if self.is_open {
            self.writer.finish()?;
        }
        Ok(self.is_open.then_some(self.path))
    }
}

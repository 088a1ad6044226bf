//! Goes through the keys that a snapshot of RocksDB has under some prefixes, as if they had but one.

use base::Direction;
use rocksdb::{DBRawIterator, Snapshot};
use smallvec::SmallVec;
use storage::{DiskError, compare};

use super::database::{Database, reading};
use super::key::{FiledKey, Keys, Prefix};

/// Only the start of a scan is cached: an audit must not push out the transfers' rows.
const CACHED_SCAN_KEYS: usize = 256;

pub struct Cursor<'a> {
    source: Source<'a>,
    /// Those that have keys left. The one to read is last.
    strands: SmallVec<[Strand<'a>; 1]>,
}

#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub database: &'a Database,
    pub snapshot: &'a Snapshot<'a>,
    pub keys: Keys<'a>,
    pub direction: Direction,
}

struct Strand<'a> {
    prefix: Prefix,
    prefix_bytes: usize,
    /// The place of its prefix.
    precedence: usize,
    iterator: DBRawIterator<'a>,
    passed: usize,
}

impl<'a> Source<'a> {
    /// At the first key, or else at `resumed` and bypassing the cache.
    fn open(self, prefix: Prefix, resumed: Option<&[u8]>) -> DBRawIterator<'a> {
        let (mut options, [start, end]) = (reading(self.snapshot), prefix.bounds(self.keys));
        options.set_iterate_upper_bound(&end[..]);
        options.fill_cache(resumed.is_none());
        if self.direction == Direction::Descending {
            options.set_iterate_lower_bound(&start[..]);
        }
        let family = self.database.family(prefix.family());
        let mut iterator = self.database.rocks.raw_iterator_cf_opt(family, options);
        match (self.direction, resumed) {
            (Direction::Ascending, _) => iterator.seek(resumed.unwrap_or(&start)),
            (Direction::Descending, Some(key)) => iterator.seek_for_prev(key),
            (Direction::Descending, None) => iterator.seek_to_last(),
        }
        iterator
    }
}

impl Strand<'_> {
    fn key(&self) -> &[u8] {
        &self.iterator.key().expect("it has keys left")[self.prefix_bytes..]
    }

    #[inline]
    fn step(&mut self, direction: Direction) {
        match direction {
            Direction::Ascending => self.iterator.next(),
            Direction::Descending => self.iterator.prev(),
        }
        self.passed += 1;
    }
}

impl<'a> Cursor<'a> {
    /// A key that is under several of the `prefixes` has the value that it has under the first.
    pub fn new(
        source: Source<'a>,
        prefixes: impl IntoIterator<Item = Prefix>,
    ) -> Result<Self, DiskError> {
        let mut cursor = Self {
            source,
            strands: SmallVec::new(),
        };
        for (precedence, prefix) in prefixes.into_iter().enumerate() {
            cursor.strands.push(Strand {
                prefix,
                prefix_bytes: prefix.join(&[]).len(),
                precedence,
                iterator: source.open(prefix, None),
                passed: 0,
            });
            cursor.settle_last()?;
        }
        Ok(cursor)
    }

    #[inline]
    pub fn item(&self) -> Option<(&[u8], &[u8])> {
        let strand = self.strands.last()?;
        let (key, value) = strand.iterator.item()?;
        Some((&key[strand.prefix_bytes..], value))
    }

    pub fn advance(&mut self) -> Result<(), DiskError> {
        let [.., _, strand] = &self.strands[..] else {
            return self.step_last();
        };
        let passed = FiledKey::from_slice(strand.key());
        while self
            .strands
            .last()
            .is_some_and(|it| it.key() == &passed[..])
        {
            self.step_last()?;
        }
        Ok(())
    }

    fn step_last(&mut self) -> Result<(), DiskError> {
        let strand = self.strands.last_mut().expect("it is at a key");
        strand.step(self.source.direction);
        if strand.passed == CACHED_SCAN_KEYS
            && let Some(key) = strand.iterator.key()
        {
            strand.iterator = self.source.open(strand.prefix, Some(key));
        }
        self.settle_last()
    }

    /// Moves the last strand to its place in the order, or drops it if it has ended.
    fn settle_last(&mut self) -> Result<(), DiskError> {
        let (last, others) = self.strands.split_last().expect("one has just moved");
        if !last.iterator.valid() {
            self.source.database.checked(last.iterator.status())?;
            self.strands.pop();
        } else if !others.is_empty() {
            let place = others.partition_point(|other| {
                let order = self
                    .source
                    .direction
                    .orient(compare(other.key(), last.key()));
                order.then(other.precedence.cmp(&last.precedence)).is_gt()
            });
            self.strands[place..].rotate_right(1);
        }
        Ok(())
    }
}

//! The bytes of a backup. They are stored data: see `docs/internals/formats.md` before changing any.
//!
//! ```text
//! manifest              the one file that is ever replaced; it lists the runs
//! key                   only in an encrypted backup: see `encryption`
//! RUN/NUMBER            a chunk. The first run is the snapshot, and each later one is a follower's life
//!
//! the manifest's payload   manifest | calendar, unless that is empty
//! a file                   magic | format | payload | checksum of all that, and of the file's name
//! a chunk's payload        length | LZ4 of (seal, if any | entry | entry | ...)
//! ```

use base::codec::{self, Malformed, Raw};
use base::{ClusterId, ClusterVersion, Key, Timestamp};
use bytes::Bytes;
use coordinator::Calendar;
use serde::{Deserialize, Serialize};
use types::sequence::Position;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

pub const MANIFEST: &str = "manifest";
const MAGIC: &[u8] = b"ledgerline backup\n";
const FORMAT: u8 = 1;
/// The payload is a whole file of [`FORMAT`], encrypted.
pub const ENCRYPTED_FORMAT: u8 = 2;
/// LZ4 shrinks nothing by more than this.
const MAX_COMPRESSION: usize = 255;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("is missing")]
    Missing,
    #[error("fails its checksum")]
    Checksum,
    #[error("is malformed")]
    Malformed,
    #[error("is of format {0}, which only a later release can read")]
    Format(u8),
    #[error("is encrypted")]
    Encrypted,
    #[error("was not written with this backup's key")]
    Forged,
}

impl From<Malformed> for Damage {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub cluster: ClusterId,
    /// The latest in which any of its rows was written.
    pub(crate) cluster_version: ClusterVersion,
    /// Whether the cluster's built-in databases have the locale C.
    pub(crate) predates_locales: bool,
    /// The first moment that it covers.
    pub snapshot: Timestamp,
    /// The last.
    pub through: Timestamp,
    /// What its chunks take.
    pub size_bytes: u64,
    /// Its name is also the backup's.
    pub(crate) rows: Run,
    pub(crate) changes: Vec<Run>,
    /// Tells the times of the moments that it covers. It is empty before cluster version 9.
    #[serde(skip)]
    pub(crate) calendar: Calendar,
}

/// The chunks that one process has written. No two processes write to one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Drawn at random.
    pub name: u64,
    pub chunks: u32,
}

impl Run {
    pub fn file(self, number: u32) -> String {
        format!("{:016x}/{number:010}", self.name)
    }

    pub fn files(self) -> impl Iterator<Item = String> {
        (0..self.chunks).map(move |number| self.file(number))
    }
}

impl Manifest {
    pub(crate) fn encode(&self) -> Bytes {
        let mut payload = codec::encode(self);
        if !self.calendar.is_empty() {
            codec::encode_into(&self.calendar, &mut payload);
        }
        wrap(MANIFEST, &payload)
    }

    pub(crate) fn decode(file: &[u8]) -> Result<Self, Damage> {
        let mut payload = unwrap(MANIFEST, file)?;
        let mut manifest: Self = codec::take(&mut payload)?;
        if !payload.is_empty() {
            manifest.calendar = codec::decode(payload)?;
        }
        Ok(manifest)
    }

    pub(crate) fn runs(&self) -> impl Iterator<Item = Run> {
        [self.rows].into_iter().chain(self.changes.iter().copied())
    }
}

/// Ends the snapshot, or a round of changes.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// The round has the commits after this,
    pub after: Timestamp,
    /// up to this. It may have parts of later ones.
    pub through: Timestamp,
    /// Where the sequences stood shortly after that, by their counters' keys, if they had moved.
    pub positions: Vec<(Key, Position)>,
}

/// A row of the snapshot, or a change.
#[derive(Debug, PartialEq, Eq)]
pub struct Entry {
    /// Zero in the snapshot.
    pub commit: Timestamp,
    pub key: Key,
    /// `None` if it was deleted.
    pub row: Option<Bytes>,
}

/// The entries of a chunk that is being filled.
#[derive(Default)]
pub struct Draft(Vec<u8>);

impl Draft {
    pub fn push(&mut self, commit: Timestamp, key: &Key, row: Option<&[u8]>) {
        codec::encode_into(&(commit, key, Raw(row.unwrap_or_default())), &mut self.0);
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }

    pub fn encode(self, name: &str, seal: Option<Seal>) -> Bytes {
        let plain = [codec::encode(&seal), self.0].concat();
        wrap(name, &lz4_flex::block::compress_prepend_size(&plain))
    }
}

pub struct Chunk {
    pub seal: Option<Seal>,
    entries: Bytes,
}

impl Chunk {
    pub fn decode(name: &str, file: &[u8]) -> Result<Self, Damage> {
        let (length, packed) =
            (unwrap(name, file)?.split_first_chunk()).ok_or(Damage::Malformed)?;
        let length = u32::from_le_bytes(*length) as usize;
        if length > packed.len().saturating_mul(MAX_COMPRESSION) {
            return Err(Damage::Malformed);
        }
        let plain = lz4_flex::block::decompress(packed, length).or(Err(Damage::Malformed))?;
        Self::of(plain.into())
    }

    /// From what is left once a chunk is decompressed.
    pub fn of(plain: Bytes) -> Result<Self, Damage> {
        let mut rest = &plain[..];
        let seal = codec::take(&mut rest)?;
        let entries = plain.slice_ref(rest);
        Ok(Self { seal, entries })
    }

    /// Those of its entries that are wanted, in order.
    pub fn entries(
        &self,
        mut is_wanted: impl FnMut(Timestamp, &Key) -> bool,
    ) -> Result<Vec<Entry>, Damage> {
        let (mut rest, mut entries) = (&self.entries[..], Vec::new());
        while !rest.is_empty() {
            let (commit, key, row): (_, _, &[u8]) = codec::take(&mut rest)?;
            if is_wanted(commit, &key) {
                let row = (!row.is_empty()).then(|| self.entries.slice_ref(row));
                entries.push(Entry { commit, key, row });
            }
        }
        Ok(entries)
    }
}

pub fn wrap(name: &str, payload: &[u8]) -> Bytes {
    wrap_as(FORMAT, name, payload)
}

pub fn wrap_as(format: u8, name: &str, payload: &[u8]) -> Bytes {
    let mut file = Vec::with_capacity(MAGIC.len() + 1 + payload.len() + size_of::<u128>());
    [MAGIC, &[format], payload]
        .iter()
        .for_each(|it| file.extend_from_slice(it));
    file.extend(checksum(name, &file));
    file.into()
}

fn unwrap<'a>(name: &str, file: &'a [u8]) -> Result<&'a [u8], Damage> {
    unwrap_as(FORMAT, name, file)
}

/// Whether `file` is sound, and not encrypted.
pub fn is_plain(name: &str, file: &[u8]) -> bool {
    unwrap(name, file).is_ok()
}

pub fn unwrap_as<'a>(format: u8, name: &str, file: &'a [u8]) -> Result<&'a [u8], Damage> {
    let (checked, sum) = file.split_last_chunk().ok_or(Damage::Checksum)?;
    if *sum != checksum(name, checked) {
        return Err(Damage::Checksum);
    }
    match checked.strip_prefix(MAGIC).ok_or(Damage::Malformed)? {
        [found, payload @ ..] if *found == format => Ok(payload),
        [ENCRYPTED_FORMAT, ..] => Err(Damage::Encrypted),
        [FORMAT, ..] => Err(Damage::Forged),
        [other, ..] => Err(Damage::Format(*other)),
        [] => Err(Damage::Malformed),
    }
}

/// A file that is put in another's place fails this too.
fn checksum(name: &str, bytes: &[u8]) -> [u8; size_of::<u128>()] {
    xxh3_128_with_seed(bytes, xxh3_64(name.as_bytes())).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use base::{Slot, TableId};

    use super::*;

    #[test]
    fn a_chunk_is_refused_with_any_bit_changed_any_end_cut_off_or_another_name() {
        let (mut draft, key) = (Draft::default(), Key::new(TableId(20_000), b"k", Slot(7)));
        draft.push(Timestamp(5), &key, Some(b"row"));
        draft.push(Timestamp(6), &key, None);
        let file = draft.encode("a/0", None);
        let entries = Chunk::decode("a/0", &file)
            .unwrap()
            .entries(|_, _| true)
            .unwrap();
        let rows = Vec::from_iter(entries.into_iter().map(|it| (it.commit.0, it.row)));
        assert_eq!(rows, [(5, Some("row".into())), (6, None)]);

        assert_eq!(Chunk::decode("a/1", &file).err(), Some(Damage::Checksum));
        for bit in 0..8 * file.len() {
            let mut changed = file.to_vec();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Chunk::decode("a/0", &changed).err(), Some(Damage::Checksum));
            assert_eq!(
                Chunk::decode("a/0", &file[..bit / 8]).err(),
                Some(Damage::Checksum)
            );
        }
    }

    #[test]
    fn a_later_format_is_named_as_such() {
        let mut file = [MAGIC, &[ENCRYPTED_FORMAT + 1]].concat();
        file.extend(checksum(MANIFEST, &file));
        assert_eq!(
            Manifest::decode(&file),
            Err(Damage::Format(ENCRYPTED_FORMAT + 1))
        );
    }
}

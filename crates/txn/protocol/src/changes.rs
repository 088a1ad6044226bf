//! Reading one shard's committed changes, in the order of their commits and then of their keys.

use std::sync::Arc;
use std::time::Duration;

use base::codec::{self, Malformed};
use base::{Generation, SlotRange, TableId, Timestamp};
use bytes::Bytes;
use rpc::Method;
use serde::{Deserialize, Serialize};

use crate::Verb;

/// A place in that order. Every change before it has been read, and none from it on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cursor {
    pub commit: Timestamp,
    pub key: Vec<u8>,
}

impl Cursor {
    /// Just past all that committed at or below `moment`.
    pub fn after(moment: Timestamp) -> Self {
        let (commit, key) = (Timestamp(moment.0.saturating_add(1)), Vec::new());
        Self { commit, key }
    }

    /// The latest moment whose commits it has passed whole.
    pub fn resolved(&self) -> Timestamp {
        Timestamp(self.commit.0.saturating_sub(1))
    }

    /// The latest moment of which it has passed anything.
    pub fn touched(&self) -> Timestamp {
        match self.key.is_empty() {
            true => self.resolved(),
            false => self.commit,
        }
    }

    pub fn has_passed(&self, commit: Timestamp, key: &[u8]) -> bool {
        (commit, key) < (self.commit, &self.key[..])
    }
}

/// What one commit did to one row, as it is kept and sent.
#[derive(Clone, Copy, Deserialize)]
pub struct ChangeRef<'a> {
    pub commit: Timestamp,
    pub key: &'a [u8],
    pub before: Option<&'a [u8]>,
    pub after: Option<&'a [u8]>,
}

impl<'a> ChangeRef<'a> {
    /// A derived encoding would be the same, but go a byte at a time.
    #[inline]
    pub fn append_to(&self, bytes: &mut Vec<u8>) {
        put_varint(self.commit.0, bytes);
        let put_string = |string: &[u8], bytes: &mut Vec<u8>| {
            put_varint(string.len() as u64, bytes);
            bytes.extend_from_slice(string);
        };
        put_string(self.key, bytes);
        for row in [self.before, self.after] {
            bytes.push(row.is_some().into());
            row.inspect(|it| put_string(it, bytes));
        }
    }

    /// Decodes the first of some changes, and moves `bytes` past it. Each change is decoded several
    /// times on its way to a reader, so the derived decoder is only asked what is wrong with one.
    #[inline]
    pub fn take(bytes: &mut &'a [u8]) -> Result<Self, Malformed> {
        let mut rest = *bytes;
        let Some(change) = Self::take_well_formed(&mut rest) else {
            return codec::take(bytes);
        };
        *bytes = rest;
        Ok(change)
    }

    #[inline]
    fn take_well_formed(bytes: &mut &'a [u8]) -> Option<Self> {
        let string = |bytes: &mut &'a [u8]| {
            let length = usize::try_from(take_varint(bytes)?).ok()?;
            bytes.split_off(..length)
        };
        let row = |bytes: &mut &'a [u8]| match bytes.split_off_first()? {
            0 => Some(None),
            1 => string(bytes).map(Some),
            _ => None,
        };
        Some(Self {
            commit: Timestamp(take_varint(bytes)?),
            key: string(bytes)?,
            before: row(bytes)?,
            after: row(bytes)?,
        })
    }

    /// The place just before it.
    pub fn cursor(&self) -> Cursor {
        let (commit, key) = (self.commit, self.key.to_vec());
        Cursor { commit, key }
    }
}

/// Asks for the next changes. If there are none, the answer waits a little for the shard to resolve more.
#[derive(Serialize, Deserialize)]
pub struct ReadChanges {
    pub from: Cursor,
    pub slots: SlotRange,
    /// In order.
    pub skipped_tables: Arc<[TableId]>,
    pub omits_old_rows: bool,
    /// The page ends once it holds this much, if the shard would allow more.
    pub page_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub struct ChangePage {
    /// Each [`ChangeRef`] in turn.
    pub changes: Bytes,
    pub next: Cursor,
    /// Pages of different generations may be of different pasts.
    pub generation: Generation,
}

/// A forced recovery has discarded all that followed `cut`, and the cursor had passed some of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Discarded {
    pub cut: Timestamp,
}

impl Discarded {
    /// A recovery has kept what survived of the later commits, so no earlier moment leads to the present.
    pub const IN_PART: Self = Self {
        cut: Timestamp::ZERO,
    };
}

impl Verb for ReadChanges {
    type Answer = Result<ChangePage, Discarded>;
    const METHOD: Method = Method::ReadChanges;
    const TIMEOUT: Duration = crate::Scan::TIMEOUT;
}

#[inline]
fn put_varint(mut number: u64, bytes: &mut Vec<u8>) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// `None` for one of over 63 bits, too.
#[inline]
fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for (place, byte) in bytes.iter().take(9).enumerate() {
        number |= u64::from(byte & 0x7f) << (7 * place);
        if *byte < 0x80 {
            *bytes = &bytes[place + 1..];
            return Some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_has_the_derived_encoding_and_no_part_of_one_is_a_change() {
        let wide = [7; 300];
        let rows = [None, Some(&wide[..0]), Some(&wide[..127]), Some(&wide[..])];
        let commits = [0, 127, 128, 1 << 60, (1 << 63) - 1, 1 << 63, u64::MAX].map(Timestamp);
        for (commit, before) in commits.into_iter().flat_map(|it| rows.map(|row| (it, row))) {
            for after in rows {
                let (key, mut bytes) = (&wide[..128], Vec::new());
                ChangeRef {
                    commit,
                    key,
                    before,
                    after,
                }
                .append_to(&mut bytes);
                assert_eq!(bytes, codec::encode(&(commit, key, before, after)));
                assert!((0..bytes.len()).all(|end| ChangeRef::take(&mut &bytes[..end]).is_err()));
                bytes.push(9);
                let mut rest = &bytes[..];
                let found = ChangeRef::take(&mut rest).unwrap();
                assert_eq!((found.commit, found.key, rest), (commit, key, &[9][..]));
                assert_eq!((found.before, found.after), (before, after));
            }
        }
    }
}

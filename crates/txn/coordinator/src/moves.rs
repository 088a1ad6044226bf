//! Finds where a row has gone whose primary key was changed, by the markers that moves leave.
//!
//! A marker tells only of the last row that its commit moved away from a key. Where several rows may
//! have passed through a key in one commit, as when two swap theirs, they are told apart by their values.

use std::slice::from_ref;

use base::{Key, Timestamp};
use bytes::Bytes;
use protocol::{move_marker, replacement_marker};
use types::{SqlError, Value, row};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Reader, TxnError};

/// How often one commit may have moved a row, for it to be followed.
const MAX_MOVES_IN_A_COMMIT: usize = 16;

type Digest = [u8; 8];

/// What is stored at a [`move_marker`].
pub struct Move {
    /// Of the row as it left.
    old: Digest,
    /// Of the row as it arrived.
    new: Digest,
    to: Key,
}

impl Move {
    pub fn new(old: &[Value], new: &[Value], to: Key) -> Self {
        let (old, new) = (digest(old), digest(new));
        Self { old, new, to }
    }

    pub fn encode(&self) -> Bytes {
        [&self.old, &self.new, self.to.as_bytes()].concat().into()
    }

    fn decode(stored: &[u8]) -> Option<Self> {
        let (&old, rest) = stored.split_first_chunk()?;
        let (&new, key) = rest.split_first_chunk()?;
        Key::from_bytes(key).map(|to| Self { old, new, to })
    }
}

fn digest(values: &[Value]) -> Digest {
    xxh3_64(&row::encode(values)).to_be_bytes()
}

impl Reader {
    /// The key at which the first commit to move the snapshot's row at `key` left it, and a reader as
    /// of that commit. `None` if it cannot be told from another row.
    pub async fn follow(
        &self,
        key: &Key,
        decode: impl Fn(&Bytes) -> Result<Vec<Value>, SqlError>,
    ) -> Result<Option<(Key, Self)>, TxnError> {
        let moves = self.commits_to(vec![move_marker(key)], self.now().await?);
        let Some(&moved) = moves.await?.first() else {
            return Ok(None);
        };
        let replacements = (self.commits_to(vec![replacement_marker(key)], moved)).await?;
        if replacements.first().is_some_and(|at| *at < moved) {
            return Ok(None);
        }
        let (before, after) = (self.later(Timestamp(moved.0 - 1)), self.later(moved));
        let digest_at = async |reader: &Self, key: &Key| {
            let row = reader.get(from_ref(key)).await?.pop().flatten();
            let values = row.as_ref().map(&decode).transpose()?;
            Ok::<_, TxnError>(values.as_deref().map(digest))
        };
        // What the row that leaves `key` must be, if it need not be the only one.
        let (mut key, mut expected) = (key.clone(), None);
        if !replacements.is_empty() {
            expected = digest_at(&before, &key).await?;
        }
        for _ in 0..MAX_MOVES_IN_A_COMMIT {
            let marker = after.get(&[move_marker(&key)]).await?.pop().flatten();
            let step = marker.and_then(|it| Move::decode(&it));
            let Some(step) = step.filter(|it| expected.is_none_or(|row| row == it.old)) else {
                break;
            };
            key = step.to;
            let later_moves = before.commits_to(vec![move_marker(&key)], moved).await?;
            let left_there = digest_at(&after, &key).await?;
            if later_moves.is_empty() || left_there == Some(step.new) {
                return Ok(Some((key, after)));
            }
            let is_shared = left_there.is_some() || digest_at(&before, &key).await?.is_some();
            expected = is_shared.then_some(step.new);
        }
        Ok(None)
    }
}

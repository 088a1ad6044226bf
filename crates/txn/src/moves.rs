//! Finds where a row has gone whose primary key was changed, by the markers that moves leave.

use std::slice::from_ref;

use base::{Key, Timestamp};
use shard::protocol::{move_marker, replacement_marker};

use crate::{Reader, TxnError};

/// How often one commit may have moved a row, for it to be followed.
const MAX_MOVES_IN_A_COMMIT: usize = 16;

impl Reader {
    /// The key at which the first commit to move the snapshot's row at `key` left it, and a reader as
    /// of that commit. `None` if that cannot be told, since markers name keys and not rows, and
    /// another row has passed through one of those keys.
    pub async fn follow(&self, key: &Key) -> Result<Option<(Key, Self)>, TxnError> {
        let moves = self.commits_to(vec![move_marker(key)], self.now().await?);
        let Some(&moved) = moves.await?.first() else {
            return Ok(None);
        };
        if !(self
            .commits_to(vec![replacement_marker(key)], moved)
            .await?)
            .is_empty()
        {
            return Ok(None);
        }
        let (before, after) = (self.later(Timestamp(moved.0 - 1)), self.later(moved));
        let mut key = key.clone();
        for _ in 0..MAX_MOVES_IN_A_COMMIT {
            let marker = after.get(&[move_marker(&key)]).await?.pop().flatten();
            let Some(next) = marker.and_then(|it| Key::from_bytes(&it)) else {
                break;
            };
            key = next;
            if (before.commits_to(vec![move_marker(&key)], moved).await?).is_empty() {
                return Ok(Some((key, after)));
            }
            let key = from_ref(&key);
            if before.get(key).await? != [None] || after.get(key).await? != [None] {
                break;
            }
        }
        Ok(None)
    }
}

//! What one reader makes of the stamps on versions, as of one instant.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use base::{Timestamp, TxnId};
use bytes::Bytes;
use protocol::{Edit, Effect};

use super::uncommitted::Uncommitted;

pub struct Visibility {
    pub snapshot: Timestamp,
    pub(crate) open: Vec<(Timestamp, Standing)>,
    /// The spills that have committed, unless all have done so within the snapshot.
    pub(crate) committed: Option<Arc<BTreeMap<TxnId, Timestamp>>>,
}

/// What an open spill is to the reader.
pub(crate) enum Standing {
    Own,
    /// Each of its rows is this edit, with the row as its effect.
    Prepared(Edit),
    Ignored,
}

impl Visibility {
    /// Whether a version with this stamp had committed by the snapshot.
    pub fn shows(&self, stamp: Timestamp) -> bool {
        self.commit_of(stamp) <= self.snapshot && self.standing(stamp).is_none()
    }

    /// Whether it shows any version whose stamp is among these.
    pub fn shows_all(&self, stamps: RangeInclusive<Timestamp>) -> bool {
        let starts = TxnId(*stamps.start())..=TxnId(*stamps.end());
        let mut commits = self
            .committed
            .iter()
            .flat_map(|it| it.range(starts.clone()));
        *stamps.end() <= self.snapshot
            && commits.all(|(_, at)| *at <= self.snapshot)
            && !self.open.iter().any(|(start, _)| stamps.contains(start))
    }

    /// When a version with this stamp committed, if that was after the snapshot.
    pub fn commit_of(&self, stamp: Timestamp) -> Timestamp {
        let commit = (self.committed.as_ref()).and_then(|commits| commits.get(&TxnId(stamp)));
        *commit.unwrap_or(&stamp)
    }

    /// A row's newest version, if that is spilled and the reader cannot ignore it.
    pub fn uncommitted(&self, stamp: Timestamp, row: Option<&[u8]>) -> Option<Uncommitted> {
        let row = || row.map(Bytes::copy_from_slice);
        match self.standing(stamp)? {
            Standing::Own => Some(Uncommitted::Own(row(), None)),
            Standing::Prepared(edit) => {
                base::rare!("shard: a reader meets a spilled row that is prepared");
                let effect = Effect::Replace(row());
                Some(Uncommitted::Others {
                    unstored: None,
                    committed: Vec::new(),
                    prepared: vec![Edit { effect, ..*edit }],
                })
            }
            Standing::Ignored => None,
        }
    }

    /// Whether this is the stamp of a spill that has yet to commit or be undone.
    pub fn is_open(&self, stamp: Timestamp) -> bool {
        self.standing(stamp).is_some()
    }

    fn standing(&self, stamp: Timestamp) -> Option<&Standing> {
        let place = self.open.binary_search_by_key(&stamp, |(start, _)| *start);
        Some(&self.open[place.ok()?].1)
    }
}

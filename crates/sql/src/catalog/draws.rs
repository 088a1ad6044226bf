//! The drawer's side of a change to a sequence.
//!
//! PostgreSQL locks a sequence at each transaction's first draw. Here that would add a shard to the
//! commit of every insert with a serial key, so a writer only notes which counter it drew from. A
//! restart waits for the open writers of the tables that the sequence numbers, and any other fails
//! its commit. Either way no number from before a restart is committed after it.

use std::rc::Rc;

use bind::definition::{Claim, Hold};
use schema::{Catalog, Object, Oid};

use super::Draft;
use crate::Failure;

impl Draft {
    /// Whether it has changed `sequence`, or is in the middle of that.
    pub fn is_changing(&self, sequence: Oid) -> bool {
        self.holds(&Claim::Object(sequence), Hold::Amend)
    }

    /// Whether a restart of `sequence` could not tell that this transaction has drawn from it, were
    /// it to draw now without a lock.
    pub fn is_unseen_drawer(&self, sequence: Oid) -> bool {
        self.admitted.is_empty() && self.drawn.iter().all(|(oid, _)| *oid != sequence)
    }

    /// Whether a lock keeps others from changing `sequence`.
    pub fn has_locked(&self, sequence: Oid) -> bool {
        self.holds(&Claim::Object(sequence), Hold::Write)
    }

    /// Notes a draw from `sequences`, as `latest` defines them. Fails if any has been restarted
    /// since an earlier draw, whose number it could give again.
    pub fn note_draw(&mut self, latest: &Catalog, sequences: &[Oid]) -> Result<(), Failure> {
        self.check_drawn(latest)?;
        for sequence in sequences.iter().filter_map(|oid| latest.sequence(*oid)) {
            if !self.drawn.contains(&(sequence.oid, sequence.id)) {
                self.drawn.push((sequence.oid, sequence.id));
            }
        }
        Ok(())
    }

    pub(super) fn check_drawn(&self, catalog: &Catalog) -> Result<(), Failure> {
        for (oid, counter) in &self.drawn {
            if let Some(restarted) = catalog.sequence(*oid).filter(|it| it.id != *counter) {
                return Err(Failure::restarted_sequence(&restarted.name));
            }
        }
        Ok(())
    }
}

/// `known`, but with `sequences` as `latest` defines them.
pub fn with_sequences(known: &Rc<Catalog>, latest: &Catalog, sequences: &[Oid]) -> Rc<Catalog> {
    let mut catalog = known.clone();
    for newest in sequences.iter().filter_map(|oid| latest.sequence(*oid)) {
        if known.sequence(newest.oid) != Some(newest) {
            Rc::make_mut(&mut catalog).put(Object::Sequence(newest.clone()));
        }
    }
    catalog
}

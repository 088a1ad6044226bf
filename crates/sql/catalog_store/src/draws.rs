//! The drawer's side of a change to a sequence.
//!
//! PostgreSQL locks a sequence at each transaction's first draw. Here that would add a shard to the
//! commit of every insert with a serial key, so a writer only notes which counter it drew from. A
//! restart waits for the open writers of the tables that the sequence numbers, and any other fails
//! its commit. Either way no number from before a restart is committed after it. Any other
//! change to its options counts as a restart. So does dropping or renaming it, since another may
//! take its name.

use std::rc::Rc;

use binder::definition::{Claim, Hold};
use catalog::{Catalog, Object, Oid};
use failure::Failure;

use super::Draft;

impl Draft {
    /// Whether it has changed `sequence`, or is in the middle of that.
    pub fn is_changing(&self, sequence: Oid) -> bool {
        self.holds(&Claim::Object(sequence), Hold::Replace)
    }

    /// `catalog`, but with those of `sequences` that it has changed as it now has them. A statement or a cursor
    /// may be older than that change, and its old counter would give numbers that the new one gives again.
    pub fn with_own_sequences(
        &self,
        mut catalog: Rc<Catalog>,
        sequences: impl Iterator<Item = Oid>,
    ) -> Rc<Catalog> {
        for oid in sequences {
            let own = match oid.is_temporary() {
                true => self.temporaries.object(oid),
                false => (self.own.as_ref()).and_then(|own| own.objects.get(&oid)?.as_ref()),
            };
            if let Some(Object::Sequence(own)) = own
                && catalog.sequence(oid) != Some(own)
            {
                Rc::make_mut(&mut catalog).put(Object::Sequence(own.clone()));
            }
        }
        catalog
    }

    /// Whether a restart of `sequence` could not tell that this transaction has drawn from it, were
    /// it to draw now without a lock.
    pub fn is_unseen_drawer(&self, sequence: Oid) -> bool {
        !self.premises.has_written_any() && !self.premises.has_drawn_from(sequence)
    }

    /// Whether a lock keeps others from changing `sequence`.
    pub fn has_locked(&self, sequence: Oid) -> bool {
        self.holds(&Claim::Object(sequence), Hold::Write)
    }

    /// Notes a draw from `sequences`, as `latest` defines them. Fails if any has been restarted
    /// since an earlier draw, whose number it could give again, or has lost its name in `known`.
    pub fn note_draw(
        &mut self,
        (known, latest): (&Catalog, &Catalog),
        sequences: &[Oid],
    ) -> Result<(), Failure> {
        self.premises.check_drawn(latest)?;
        for &oid in sequences {
            let newest = latest.sequence(oid);
            if let Some(named) = known.sequence(oid)
                && newest.is_none_or(|it| !it.is_named_as(named))
            {
                return Err(Failure::restarted_sequence(&named.name));
            }
            newest
                .into_iter()
                .for_each(|it| self.premises.note_draw(it));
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

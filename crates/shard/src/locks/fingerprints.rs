//! Which keys under a transaction's blankets were really pinned, at a few bytes for each.
//!
//! A prepare logs only a blanket's spans. While the transaction runs, its leader also keeps a hash of
//! each key, and hands those over, so that the rows in between need not be barred. A hash may bar too
//! many, once in 2^64 pairs of keys, but never too few.

use base::{HashSet, Key};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::protocol::Mode;

/// The most for one blanket, which then take 9 MiB. Past this it bars all of its spans.
const MAX_FINGERPRINTS: usize = 900_000;

/// A set for each [`Mode`], or `None` where they are not known.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fingerprints([Option<HashSet<u64>>; Mode::ALL.len()]);

impl Fingerprints {
    /// Starts on a blanket that has no keys yet.
    pub fn begin(&mut self, mode: Mode) {
        self.0[mode as usize] = Some(HashSet::default());
    }

    pub fn add(&mut self, mode: Mode, key: &Key) {
        match &mut self.0[mode as usize] {
            Some(known) if known.len() < MAX_FINGERPRINTS => {
                known.insert(xxh3_64(key.as_bytes()));
            }
            too_many => *too_many = None,
        }
    }

    /// Whether `key` was pinned in `mode`, or `None` if that is not known.
    pub fn include(&self, mode: Mode, key: &Key) -> Option<bool> {
        let known = self.0[mode as usize].as_ref()?;
        Some(known.contains(&xxh3_64(key.as_bytes())))
    }

    pub fn size_bytes(&self) -> usize {
        self.0.iter().flatten().map(HashSet::len).sum::<usize>() * size_of::<u64>()
    }
}

#[cfg(test)]
mod tests {
    use base::{Slot, TableId};

    use super::*;

    #[test]
    fn past_the_bound_no_key_is_taken_for_free() {
        let key = |number: usize| Key::new(TableId(1), &number.to_be_bytes(), Slot(0));
        let mut fingerprints = Fingerprints::default();
        fingerprints.begin(Mode::Share);
        (0..MAX_FINGERPRINTS).for_each(|it| fingerprints.add(Mode::Share, &key(it)));
        let last = key(MAX_FINGERPRINTS);
        assert_eq!(fingerprints.include(Mode::Share, &key(0)), Some(true));
        assert_eq!(fingerprints.include(Mode::Share, &last), Some(false));
        fingerprints.add(Mode::Share, &last);
        assert_eq!(fingerprints.include(Mode::Share, &last), None);
    }
}

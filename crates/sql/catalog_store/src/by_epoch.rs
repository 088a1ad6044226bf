//! A cache with a place for each of the latest few states of the catalog.

use coordinator::CatalogEpoch;

/// More than one, so that a long transaction and the present do not keep evicting each other.
const MAX_EPOCHS: usize = 8;

pub struct ByEpoch<T> {
    entries: Vec<(CatalogEpoch, T)>,
}

impl<T> Default for ByEpoch<T> {
    fn default() -> Self {
        Self {
            entries: Vec::new(),
        }
    }
}

impl<T> ByEpoch<T> {
    pub fn get(&self, epoch: CatalogEpoch) -> Option<&T> {
        self.entries
            .iter()
            .find(|entry| entry.0 == epoch)
            .map(|entry| &entry.1)
    }

    pub fn latest(&self) -> Option<CatalogEpoch> {
        self.entries.iter().map(|entry| entry.0).max()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(CatalogEpoch, &mut T) -> bool) {
        (self.entries).retain_mut(|(epoch, entry)| is_kept(*epoch, entry));
    }

    /// The entry for `epoch`. Making it may evict the oldest of the others.
    pub fn get_or_insert_with(&mut self, epoch: CatalogEpoch, make: impl FnOnce() -> T) -> &mut T {
        let place = self.entries.iter().position(|entry| entry.0 == epoch);
        let place = place.unwrap_or_else(|| {
            self.entries.sort_by_key(|entry| std::cmp::Reverse(entry.0));
            self.entries.truncate(MAX_EPOCHS - 1);
            self.entries.push((epoch, make()));
            self.entries.len() - 1
        });
        &mut self.entries[place].1
    }
}

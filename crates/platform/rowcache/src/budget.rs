//! Counts the memory of all groups against one ceiling.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::Settings;
use crate::ghosts::Ghosts;

/// An extent is loaded with at most this much for each row that it may have.
const USUAL_ROW_BYTES: usize = 64;

pub struct Budget {
    pub settings: Settings,
    pub extents: Account,
    pub filters: Account,
    pub singles: Account,
    pub ghosts: Ghosts,
}

#[derive(Clone, Default)]
pub struct Account(Arc<AtomicUsize>);

/// Memory that counts against an account until this is dropped.
pub struct Charge {
    account: Account,
    bytes: usize,
}

impl Budget {
    pub fn new(settings: Settings) -> Self {
        assert!(settings.max_row_bytes <= crate::leaf::MAX_ROW_BYTES && settings.extent_rows > 0);
        let (extents, filters, singles) = Default::default();
        Self {
            ghosts: Ghosts::for_a_cache_of(settings.max_bytes),
            singles,
            settings,
            extents,
            filters,
        }
    }

    pub fn extent_bytes(&self) -> usize {
        self.settings.extent_rows * USUAL_ROW_BYTES
    }

    pub fn is_exceeded(&self) -> bool {
        self.used_bytes() > self.settings.max_bytes
    }

    /// Whether a load would push nothing out. Evicting never frees as much as this asks for.
    pub fn has_room(&self) -> bool {
        self.used_bytes() + 3 * self.extent_bytes() <= self.settings.max_bytes
    }

    /// Filters save more reads by the byte than extents do, and may push them out of half the memory.
    pub fn room_for_a_filter(&self) -> usize {
        (self.settings.max_bytes / 2).saturating_sub(self.filters.0.load(Relaxed))
    }

    /// How much of one group's single rows may be on probation. One fetch brings half as much at most.
    pub fn probation_bytes(&self) -> usize {
        self.extent_bytes() / 4
    }

    /// Single rows may push extents out of three quarters of the memory that filters leave.
    pub fn has_too_many_singles(&self) -> bool {
        let left_bytes = (self.settings.max_bytes).saturating_sub(self.filters.0.load(Relaxed));
        self.singles.0.load(Relaxed) > left_bytes / 4 * 3
    }

    fn used_bytes(&self) -> usize {
        let accounts = [&self.extents, &self.filters, &self.singles];
        accounts.iter().map(|it| it.0.load(Relaxed)).sum()
    }
}

impl Account {
    pub fn charge(&self, bytes: usize) -> Charge {
        self.0.fetch_add(bytes, Relaxed);
        let account = self.clone();
        Charge { account, bytes }
    }
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn set(&mut self, bytes: usize) {
        if bytes != self.bytes {
            self.account
                .0
                .fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
            self.bytes = bytes;
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

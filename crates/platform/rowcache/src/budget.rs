//! Counts the memory of all groups against one ceiling.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::Settings;

/// An extent is loaded with at most this much for each row that it may have.
const USUAL_ROW_BYTES: usize = 64;

pub struct Budget {
    pub settings: Settings,
    pub extents: Account,
    pub filters: Account,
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
        let (extents, filters) = Default::default();
        Self {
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

    fn used_bytes(&self) -> usize {
        self.extents.0.load(Relaxed) + self.filters.0.load(Relaxed)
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

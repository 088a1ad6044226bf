//! Shares out the memory that a coordinator has for the pages of its scans.
//!
//! A scan reserves room for each page before it asks for it, and keeps within an *allowance*: half of what
//! the other scans have left. Those may have left nothing, and may keep it for as long as their clients do
//! not read. So every scan also has a floor, which sinks as scans multiply. A scan with a small allowance
//! asks for smaller pages, and fewer at once. None ever waits for another, so none can deadlock or be starved.
//!
//! With 8,000 scans open, the floors that they were given as they came add up to 2.3 times the budget.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// What a scan may hold however much the others do.
const FLOOR_BYTES: RangeInclusive<usize> = 8 << 10..=256 << 10;

/// One for all of a coordinator's threads.
#[derive(Clone)]
pub struct PageMemory(Arc<Totals>);

struct Totals {
    budget_bytes: usize,
    held_bytes: AtomicUsize,
    scans: AtomicUsize,
}

impl PageMemory {
    /// Lets a scan that is alone read full pages from 128 shards at once.
    pub const USUAL_BYTES: usize = 130 << 20;

    pub fn new(budget_bytes: usize) -> Self {
        Self(Arc::new(Totals {
            budget_bytes,
            held_bytes: AtomicUsize::new(0),
            scans: AtomicUsize::new(0),
        }))
    }

    pub(super) fn open_account(&self) -> Rc<Account> {
        self.0.scans.fetch_add(1, Relaxed);
        Rc::new(Account {
            totals: self.0.clone(),
            held_bytes: Cell::new(0),
        })
    }
}

/// What one scan holds.
pub struct Account {
    totals: Arc<Totals>,
    held_bytes: Cell<usize>,
}

impl Account {
    pub fn held_bytes(&self) -> usize {
        self.held_bytes.get()
    }

    pub fn allowance(&self) -> usize {
        let Totals {
            budget_bytes,
            held_bytes,
            scans,
        } = &*self.totals;
        let others_bytes = held_bytes.load(Relaxed) - self.held_bytes();
        let (least, most) = FLOOR_BYTES.into_inner();
        let floor = (budget_bytes / 2 / scans.load(Relaxed)).clamp(least, most);
        floor.max(budget_bytes.saturating_sub(others_bytes) / 2)
    }

    pub fn reserve(self: &Rc<Self>, bytes: usize) -> Reservation {
        let mut reservation = Reservation {
            account: self.clone(),
            bytes: 0,
        };
        reservation.resize(bytes);
        reservation
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.totals.scans.fetch_sub(1, Relaxed);
    }
}

/// Is given back when it is dropped.
pub struct Reservation {
    account: Rc<Account>,
    bytes: usize,
}

impl Reservation {
    pub fn resize(&mut self, bytes: usize) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        let Account { totals, held_bytes } = &*self.account;
        held_bytes.update(|sum| sum.wrapping_add(change));
        totals.held_bytes.fetch_add(change, Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scans_that_never_give_back_their_allowances_leave_a_newcomer_some_and_the_total_bounded() {
        let memory = PageMemory::new(PageMemory::USUAL_BYTES);
        let take_all = |_| {
            let account = memory.open_account();
            account.reserve(account.allowance())
        };
        let idle = Vec::from_iter((0..8000).map(take_all));
        assert!(memory.0.held_bytes.load(Relaxed) < PageMemory::USUAL_BYTES / 2 * 7);
        assert!(memory.open_account().allowance() >= 8 << 10);
        drop(idle);
        assert_eq!(
            memory.open_account().allowance(),
            PageMemory::USUAL_BYTES / 2
        );
    }
}

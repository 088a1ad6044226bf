//! What is expected of the blind transactions whose first number is drawn by one statement: which
//! numbers they go on to draw, and whether those will be wasted.

use std::cell::{Cell, RefCell};

use catalog::Oid;
use smallvec::SmallVec;

/// After a wrong forecast, this many transactions in a row must draw alike before the next is made.
const STREAK_AFTER_A_MISS: u8 = 16;
const MAX_REST: u16 = 1023;

/// How many numbers of each sequence.
pub type Counts = SmallVec<[(Oid, u64); 2]>;

/// The numbers that one transaction has used.
#[derive(PartialEq, Eq)]
pub struct Usage {
    /// Its database and its role. A forecast holds for no other, who may lack the right to draw.
    pub drawer: (Oid, Oid),
    pub counts: Counts,
}

#[derive(Default)]
pub struct Forecast {
    last: RefCell<Option<Usage>>,
    /// How many more transactions must be like the last before it is relied on.
    doubt: Cell<u8>,
    /// How many transactions go without backdating after the next that fails for good.
    penalty: Cell<u16>,
    /// How many are yet to.
    rest: Cell<u16>,
}

impl Forecast {
    pub fn counts_for(&self, drawer: (Oid, Oid)) -> Counts {
        match &*self.last.borrow() {
            Some(last) if last.drawer == drawer && self.doubt.get() == 0 => last.counts.clone(),
            _ => Counts::new(),
        }
    }

    /// For a transaction that has committed.
    pub fn note(&self, usage: Usage) {
        let has_changed = (self.last.borrow().as_ref()).is_some_and(|it| it.counts != usage.counts);
        self.doubt.update(|doubt| match has_changed {
            true => STREAK_AFTER_A_MISS,
            false => doubt.saturating_sub(1),
        });
        self.last.replace(Some(usage));
    }

    /// For a transaction that drew as forecast, and then could not use those numbers.
    pub fn note_miss(&self) {
        self.doubt.set(STREAK_AFTER_A_MISS);
    }

    pub fn note_success(&self) {
        self.penalty.update(|it| it / 2);
    }

    /// For one with backdated locks that had to be run in the ordinary way, and draw again.
    pub fn note_waste(&self) {
        // It began before this rest. A lost leader fails hundreds at once, which says no more than one.
        if self.rest.get() > 0 {
            return;
        }
        self.rest.set(self.penalty.get());
        self.penalty.update(|it| MAX_REST.min(2 * it + 1));
    }

    /// Whether such transactions mostly fail, as they do if all want one row.
    pub fn is_bleak(&self) -> bool {
        self.penalty.get() > 3
    }

    /// Whether the next transaction would not be [worth a try](Self::is_worth_a_try).
    pub fn is_resting(&self) -> bool {
        self.rest.get() > 0
    }

    /// Whether the next transaction should backdate its locks.
    pub fn is_worth_a_try(&self) -> bool {
        self.rest.replace(self.rest.get().saturating_sub(1)) == 0
    }
}

#[cfg(test)]
mod tests {
    use smallvec::smallvec;

    use super::*;

    const DRAWER: (Oid, Oid) = (Oid(1), Oid(2));

    fn usage(count: u64) -> Usage {
        Usage {
            drawer: DRAWER,
            counts: smallvec![(Oid(7), count)],
        }
    }

    #[test]
    fn only_a_steady_usage_is_forecast_and_only_to_its_own_role() {
        let forecast = Forecast::default();
        forecast.note(usage(2));
        assert_eq!(forecast.counts_for(DRAWER), usage(2).counts);
        assert!(forecast.counts_for((Oid(1), Oid(3))).is_empty());
        for _ in 0..STREAK_AFTER_A_MISS {
            forecast.note(usage(3));
            assert!(forecast.counts_for(DRAWER).is_empty());
        }
        forecast.note(usage(3));
        assert_eq!(forecast.counts_for(DRAWER), usage(3).counts);
    }

    #[test]
    fn many_that_fail_together_hold_back_hardly_any() {
        let forecast = Forecast::default();
        (0..100).for_each(|_| forecast.note_waste());
        assert_eq!((0..100).filter(|_| !forecast.is_worth_a_try()).count(), 1);
    }

    #[test]
    fn transactions_that_always_waste_their_numbers_are_seldom_tried() {
        let forecast = Forecast::default();
        let tries = (0..100_000).filter(|_| forecast.is_worth_a_try());
        assert!((90..120).contains(&tries.inspect(|_| forecast.note_waste()).count()));
    }
}

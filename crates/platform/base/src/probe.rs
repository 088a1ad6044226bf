//! Two ways for the simulator to test the tests. Both vanish from a release build.
//!
//! [`rare!`](crate::rare) marks a branch that the faults ought to reach.
//! [`planted!`](crate::planted) marks a bug that the checks ought to catch.
//!
//! Every planted bug is off by default, since it breaks a promise on purpose. All that it gains is
//! proof that a test can fail, so only a story or a seeded search should switch one on.
//! journal/simulator.md records how many seeds it took to catch them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

#[doc(hidden)]
pub use inventory;

/// A place in the code marked with [`rare!`](crate::rare).
pub struct RareBranch(pub &'static str);
inventory::collect!(RareBranch);

/// A place in the code marked with [`planted!`](crate::planted).
pub struct PlantedBug(pub &'static str);
inventory::collect!(PlantedBug);

thread_local! {
    static REACHED: RefCell<BTreeMap<&'static str, u64>> = const { RefCell::new(BTreeMap::new()) };
    static PLANTED: Cell<Option<&'static str>> = const { Cell::new(None) };
}

/// Counts a visit to a rare branch. A long simulator run fails if one is never reached, unless a story stages it.
#[macro_export]
macro_rules! rare {
    ($name:literal) => {
        #[cfg(debug_assertions)]
        {
            $crate::probe::inventory::submit!($crate::probe::RareBranch($name));
            $crate::probe::reach($name);
        }
    };
}

/// True only while the simulator has switched on the bug of this name.
#[macro_export]
macro_rules! planted {
    ($name:literal) => {{
        #[cfg(debug_assertions)]
        $crate::probe::inventory::submit!($crate::probe::PlantedBug($name));
        cfg!(debug_assertions) && $crate::probe::is_planted($name)
    }};
}

#[doc(hidden)]
pub fn reach(name: &'static str) {
    REACHED.with_borrow_mut(|reached| *reached.entry(name).or_default() += 1);
}

#[doc(hidden)]
pub fn is_planted(name: &str) -> bool {
    PLANTED.get() == Some(name)
}

/// Every rare branch, with this thread's visits to it since the last call.
pub fn take_rare_counts() -> BTreeMap<&'static str, u64> {
    let mut counts = REACHED.take();
    for RareBranch(name) in inventory::iter::<RareBranch> {
        counts.entry(name).or_default();
    }
    counts
}

/// Whether this thread has visited a rare branch since its counts were last taken.
pub fn has_reached(name: &str) -> bool {
    REACHED.with_borrow(|reached| reached.contains_key(name))
}

/// The names of the bugs that can be planted, in order.
pub fn plantable_bugs() -> Vec<&'static str> {
    let bugs = inventory::iter::<PlantedBug>.into_iter();
    let mut names: Vec<_> = bugs.map(|PlantedBug(name)| *name).collect();
    names.sort_unstable();
    names.dedup();
    names
}

/// Switches on one bug, or none, for this thread.
pub fn plant(bug: Option<&'static str>) {
    PLANTED.set(bug);
}

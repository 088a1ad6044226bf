//! Since when a slot's consumer has relied on each of its publications.
//!
//! A publication may be made after its slot, and has nothing to give until then. But one that is dropped
//! and made anew, or that takes another's place, must not hide the commits in between.

use base::Timestamp;
use serde::{Deserialize, Serialize};

/// All slots share one row. A consumer's further publications are taken to have always been relied on.
const MAX_NAMES: usize = 16;
const NEVER: Timestamp = Timestamp(u64::MAX);

/// Each name that the consumer last asked for, with the earliest moment as of which it found that.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sightings(Vec<(String, Timestamp)>);

impl Sightings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A new name takes over from any that is given up.
    pub fn ask_for(&mut self, names: &[String]) {
        let given_up = self.0.iter().filter(|it| !names.contains(&it.0));
        let inherited = given_up.map(|it| it.1).min().unwrap_or(NEVER);
        let entry = |name: &String| (name.clone(), self.since(name).unwrap_or(inherited));
        self.0 = names.iter().take(MAX_NAMES).map(entry).collect();
    }

    pub fn note(&mut self, name: &str, moment: Timestamp) {
        for (_, since) in self.0.iter_mut().filter(|it| it.0 == name) {
            *since = moment.min(*since);
        }
    }

    pub fn is_relied_on(&self, name: &str, commit: Timestamp) -> bool {
        self.since(name).is_none_or(|since| since < commit)
    }

    fn since(&self, name: &str) -> Option<Timestamp> {
        self.0.iter().find(|it| it.0 == name).map(|it| it.1)
    }
}

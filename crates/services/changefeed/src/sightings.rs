//! Since when a slot's consumer has relied on each of its publications.
//!
//! A publication may be made after its slot, and has nothing to give until then. But one that is dropped
//! and made anew, or that takes another's place, must not hide the commits in between.

use base::Timestamp;
use serde::{Deserialize, Serialize};

/// All slots share one row. A consumer's further publications are taken to have always been relied on.
const MAX_NAMES: usize = 16;
const NEVER: Timestamp = Timestamp(u64::MAX);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Sightings {
    /// The names that the consumer last asked for.
    current: Vec<Sighting>,
    /// Those that it has given up, latest first.
    former: Vec<Sighting>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Sighting {
    name: String,
    /// The earliest moment as of which it has been found.
    since: Timestamp,
    /// Whether it was first asked for as others were given up.
    replaces_others: bool,
}

impl Sightings {
    pub fn is_empty(&self) -> bool {
        self.current.is_empty()
    }

    pub fn ask_for(&mut self, names: &[String]) {
        let given_up = Vec::from_iter(self.current.extract_if(.., |it| !names.contains(&it.name)));
        let entry = |name: &String| {
            self.named(name).cloned().unwrap_or_else(|| Sighting {
                name: name.clone(),
                since: NEVER,
                replaces_others: !given_up.is_empty(),
            })
        };
        self.current = names.iter().take(MAX_NAMES).map(entry).collect();
        self.former.splice(..0, given_up);
        self.former.truncate(MAX_NAMES);
    }

    pub fn note(&mut self, name: &str, moment: Timestamp) {
        for sighting in self.current.iter_mut().filter(|it| it.name == name) {
            sighting.since = moment.min(sighting.since);
        }
    }

    /// Whether a publication had this name at some moment before `commit` that the consumer has read.
    pub fn was_found(&self, name: &str, commit: Timestamp) -> bool {
        self.named(name).is_none_or(|it| it.since < commit)
    }

    /// Whether the name has replaced one that had been found before `commit`, and `may_have_given` its change.
    pub fn inherits(
        &self,
        name: &str,
        commit: Timestamp,
        may_have_given: impl Fn(&str) -> bool,
    ) -> bool {
        let had_duty = |it: &Sighting| it.since < commit && may_have_given(&it.name);
        self.named(name).is_some_and(|it| it.replaces_others) && self.former.iter().any(had_duty)
    }

    fn named(&self, name: &str) -> Option<&Sighting> {
        self.current.iter().find(|it| it.name == name)
    }
}

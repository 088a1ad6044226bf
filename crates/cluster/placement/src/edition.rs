//! One holder's copy of the map, with the changes that lately led to it.
//!
//! Applying a change is deterministic, so whoever has an earlier version catches up by applying
//! the same changes. The whole map travels only to a holder that has fallen far behind.

use std::collections::VecDeque;
use std::rc::Rc;

use base::codec::{self, Malformed};
use serde::{Deserialize, Serialize};

use crate::map::Revision;
use crate::{ClusterMap, Role};

/// Beyond this many changes, the whole map is about as cheap to send.
const MAX_RECENT_STEPS: usize = 1024;

/// A command of the map's log that took effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Step {
    /// The version that it was applied to.
    pub from: u64,
    pub command: Vec<u8>,
}

/// What brings an older copy up to date.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Update {
    Steps(Vec<Step>),
    Whole(Box<ClusterMap>),
    /// The steps, if any, that follow a revision of the sender's.
    StepsFrom(Revision, Vec<Step>),
}

pub(crate) struct Edition {
    map: Rc<ClusterMap>,
    /// Oldest first, with no gap up to the map. Each has the revision that it was applied to.
    recent: VecDeque<(Revision, Step)>,
}

impl Edition {
    pub fn new(map: Rc<ClusterMap>) -> Self {
        let recent = VecDeque::new();
        Self { map, recent }
    }

    pub fn map(&self) -> &Rc<ClusterMap> {
        &self.map
    }

    /// Changes the map in place. It is copied only if someone still holds this version.
    pub fn apply(&mut self, command: &[u8]) -> Result<(), Malformed> {
        let (before, change) = (self.map.revision(), codec::decode(command)?);
        let from = before.version;
        Rc::make_mut(&mut self.map).apply(change);
        if self.map.version() > from + 1 {
            // The map was restored. Another holder's version of the same number may be a different one.
            self.recent.clear();
        } else if self.map.version() > from {
            if self.recent.len() == MAX_RECENT_STEPS {
                self.recent.pop_front();
            }
            let command = command.to_vec();
            self.recent.push_back((before, Step { from, command }));
        }
        Ok(())
    }

    /// The changes since `version`, unless there are none or some are forgotten.
    fn steps_since(&self, version: u64) -> Option<(Revision, Vec<Step>)> {
        let first = self
            .recent
            .binary_search_by_key(&version, |it| it.1.from)
            .ok()?;
        let steps = self.recent.range(first..).map(|it| it.1.clone());
        Some((self.recent[first].0, steps.collect()))
    }

    /// The same for another node. A data node acts on its copy, so it is always told which history this is.
    pub fn steps_for(&self, role: Role, version: u64) -> Option<Update> {
        let steps = self.steps_since(version);
        if role != Role::Data {
            return Some(Update::Steps(steps?.1));
        }
        let none = (version >= self.map.version()).then(|| (self.map.revision(), Vec::new()));
        steps
            .or(none)
            .map(|(from, steps)| Update::StepsFrom(from, steps))
    }

    /// What the holder of `version` lacks, if anything.
    pub fn update_for(&self, version: u64) -> Option<Update> {
        let whole = || Update::Whole(Box::new(ClusterMap::clone(&self.map)));
        let steps = || {
            self.steps_since(version)
                .map_or_else(whole, |it| Update::Steps(it.1))
        };
        (self.map.version() > version).then(steps)
    }

    /// Takes whatever is new in `update`, which may be late, repeated or out of order.
    pub fn absorb(&mut self, update: Update) -> Result<(), Malformed> {
        match update {
            Update::Whole(map) if map.version() > self.map.version() => {
                *self = Self::new(map.into());
            }
            Update::Whole(_) => {}
            Update::Steps(steps) | Update::StepsFrom(_, steps) => {
                for step in steps {
                    if step.from == self.map.version() {
                        self.apply(&step.command)?;
                    }
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use base::ClusterId;

    use super::*;
    use crate::map::Change;
    use crate::{Profile, Role};

    fn founded() -> Edition {
        Edition::new(ClusterMap::founded(ClusterId(7), &[]).into())
    }

    fn admit(edition: &mut Edition, number: usize) {
        let change = Change::Admit(Profile {
            name: format!("data-{number}"),
            role: Role::Data,
            address: format!("machine-{number}:1").as_str().into(),
            sql_address: None,
            zone: None,
        });
        edition.apply(&codec::encode(&change)).unwrap();
    }

    #[test]
    fn changes_that_come_late_twice_or_too_soon_do_no_harm() {
        let (mut map_replica, mut node) = (founded(), founded());
        admit(&mut map_replica, 1);
        let late = map_replica.update_for(0).unwrap();
        admit(&mut map_replica, 1);
        admit(&mut map_replica, 2);

        node.absorb(map_replica.update_for(1).unwrap()).unwrap();
        assert_eq!(node.map().version(), 0);
        node.absorb(map_replica.update_for(0).unwrap()).unwrap();
        node.absorb(late).unwrap();
        assert_eq!(node.map(), map_replica.map());
        assert!(map_replica.update_for(node.map().version()).is_none());
    }

    #[test]
    fn only_a_holder_far_behind_is_sent_the_whole_map() {
        let (mut map_replica, mut node) = (founded(), founded());
        (0..=MAX_RECENT_STEPS).for_each(|number| admit(&mut map_replica, number));
        assert!(matches!(map_replica.update_for(1), Some(Update::Steps(_))));
        node.absorb(map_replica.update_for(0).unwrap()).unwrap();
        assert_eq!(node.map(), map_replica.map());
    }
}

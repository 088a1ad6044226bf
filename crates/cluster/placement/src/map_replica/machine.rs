//! The map as a replicated state machine.
//!
//! The store holds a whole version now and then, and a ring of the changes since. What it holds
//! depends only on the log, and not on when a replica saved, so all replicas' stores are alike.

use std::collections::BTreeMap;
use std::mem;
use std::rc::Rc;

use base::{GroupId, codec};
use multiraft::{Leadership, StateMachine};
use serde::Serialize;
use storage::{Batch, DiskError, Space, View};

use super::State;
use crate::ClusterMap;
use crate::edition::Edition;

/// The size of the ring, and so how many versions apart the whole ones are.
const STORED_STEPS: u64 = 256;

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize)]
enum Key {
    Whole,
    /// The version that the store adds up to.
    Version,
    /// A place in the ring.
    Step(u64),
}

impl Key {
    fn step_from(version: u64) -> Self {
        Self::Step(version % STORED_STEPS)
    }
}

pub(super) struct Machine {
    map_replica: Rc<State>,
    /// A change does not bear repeating, so it reaches the store only along with the log's place.
    unsaved: BTreeMap<Key, Vec<u8>>,
}

impl Machine {
    pub fn new(map_replica: Rc<State>, first: ClusterMap) -> Self {
        map_replica.publish(Edition::new(first.into()));
        let unsaved = BTreeMap::new();
        Self {
            map_replica,
            unsaved,
        }
    }
}

impl StateMachine for Machine {
    fn load(&mut self, store: &dyn View) -> Result<(), DiskError> {
        let get = |key: Key| store.get(GroupId::MAP, Space::State, &codec::encode(&key));
        let damaged = |error| DiskError(format!("the cluster map holds {error}"));
        let missing = || DiskError("a part of the cluster map is missing".into());
        self.unsaved.clear();
        let Some(version) = get(Key::Version)? else {
            return Ok(());
        };
        let whole = get(Key::Whole)?.ok_or_else(missing)?;
        let mut edition = Edition::new(codec::decode(&whole).map_err(damaged)?);
        for from in edition.map().version()..codec::decode(&version).map_err(damaged)? {
            let command = get(Key::step_from(from))?.ok_or_else(missing)?;
            edition.apply(&command).map_err(damaged)?;
        }
        self.map_replica.publish(edition);
        Ok(())
    }

    fn apply(&mut self, command: &[u8], _: &mut Batch) {
        let mut edition = self.map_replica.edition();
        let from = edition.map().version();
        self.map_replica.host.or_halt(edition.apply(command));
        let version = edition.map().version();
        if version == from {
            return;
        }
        edition.map().enforce(&self.map_replica.host);
        match from.is_multiple_of(STORED_STEPS) || version > from + 1 {
            true => self
                .unsaved
                .insert(Key::Whole, codec::encode(edition.map())),
            false => self.unsaved.insert(Key::step_from(from), command.to_vec()),
        };
        self.unsaved.insert(Key::Version, codec::encode(&version));
        self.map_replica.news.notify();
    }

    fn save(&mut self, batch: &mut Batch) {
        for (key, value) in mem::take(&mut self.unsaved) {
            batch.put(
                GroupId::MAP,
                Space::State,
                &[&codec::encode(&key)],
                &[&value],
            );
        }
    }

    fn lead(&mut self, leadership: Leadership) {
        self.map_replica.leadership.replace(Some(leadership));
    }

    fn follow(&mut self) {
        self.map_replica.leadership.take();
    }
}

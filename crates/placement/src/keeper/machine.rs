//! The map as a replicated state machine. It is small, so the store holds it as one value.

use std::rc::Rc;

use base::{GroupId, codec};
use replica::{Leadership, StateMachine};
use storage::{Batch, DiskError, Space, View};

use super::State;
use crate::ClusterMap;

const KEY: &[u8] = b"map";

pub(super) struct Machine {
    keeper: Rc<State>,
    map: ClusterMap,
}

impl Machine {
    pub fn new(keeper: Rc<State>, first: ClusterMap) -> Self {
        let machine = Self { keeper, map: first };
        machine.publish();
        machine
    }

    fn publish(&self) {
        self.keeper.map.replace(Some(Rc::new(self.map.clone())));
        self.keeper.news.notify();
    }
}

impl StateMachine for Machine {
    fn load(&mut self, store: &dyn View) -> Result<(), DiskError> {
        if let Some(bytes) = store.get(GroupId::MAP, Space::State, KEY)? {
            let damaged = |error| DiskError(format!("the cluster map holds {error}"));
            self.map = codec::decode(&bytes).map_err(damaged)?;
            self.publish();
        }
        Ok(())
    }

    fn apply(&mut self, command: &[u8], _: &mut Batch) {
        self.map
            .apply(self.keeper.host.or_halt(codec::decode(command)));
        self.publish();
    }

    fn save(&mut self, batch: &mut Batch) {
        let value = codec::encode(&self.map);
        batch.put(GroupId::MAP, Space::State, &[KEY], &[&value]);
    }

    fn lead(&mut self, leadership: Leadership) {
        self.keeper.leadership.replace(Some(leadership));
    }

    fn follow(&mut self) {
        self.keeper.leadership.take();
    }
}

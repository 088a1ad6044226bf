//! One node's replica of one shard: its replicated state, and its leader while it has one.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use base::{ShardId, SlotRange};
use placement::{ShardInfo, ShardReport};
use replica::{Leadership, StateMachine};
use storage::{Batch, DiskError, View};

use crate::history::Leftovers;
use crate::leader::Leader;
use crate::machine::{Command, Replicated};
use crate::shards::DataNode;
use crate::split::Step;

pub struct Seat {
    pub node: Rc<DataNode>,
    pub shard: ShardId,
    /// What it starts with if its log is empty. An heir starts with nothing.
    founding_slots: Option<SlotRange>,
    pub state: RefCell<Replicated>,
    leader: RefCell<Option<Rc<Leader>>>,
}

impl Seat {
    pub fn new(node: &Rc<DataNode>, shard: ShardId, founding_slots: Option<SlotRange>) -> Self {
        Self {
            node: node.clone(),
            shard,
            founding_slots,
            state: Replicated::new(shard.into()).into(),
            leader: RefCell::default(),
        }
    }

    pub fn leader(&self) -> Option<Rc<Leader>> {
        self.leader.borrow().clone()
    }

    pub fn cede(&self, _heir: &ShardInfo) {}

    pub fn call_off(&self, heir: ShardId) {
        if let Some(leader) = self.leader()
            && self.state.borrow().holding.last_heir < Some(heir)
        {
            drop(leader.log(&Command::Split(Step::CallOff(heir))));
        }
    }

    /// Tells the store what it may drop.
    fn sift(&self) {
        let mut state = self.state.borrow_mut();
        state.is_sieve_stale = false;
        let leftovers = Arc::new(Leftovers::of(&state, self.node.graves.dropped()));
        self.node.store.sift(self.shard.into(), leftovers);
    }

    pub fn report(&self) -> ShardReport {
        let (holding, now) = (&self.state.borrow().holding, self.node.host.now());
        ShardReport {
            shard: self.shard,
            slots: holding.slots(),
            last_heir: holding.last_heir,
            bytes: holding.bytes,
            requests_per_second: self.leader().map_or(0, |it| it.meter.per_second(now)),
        }
    }
}

/// The group's hold on its seat, which is the only one that lasts.
pub struct Machine(pub Rc<Seat>);

impl StateMachine for Machine {
    fn load(&mut self, store: &dyn View) -> Result<(), DiskError> {
        self.0.state.borrow_mut().load(store)?;
        self.0.sift();
        Ok(())
    }

    fn apply(&mut self, command: &[u8], batch: &mut Batch) {
        let applied = self.0.state.borrow_mut().apply(command, batch);
        self.0.node.host.or_halt(applied);
    }

    fn save(&mut self, batch: &mut Batch) {
        self.0.state.borrow_mut().save(batch);
        if self.0.state.borrow().is_sieve_stale {
            self.0.sift();
        }
    }

    fn lead(&mut self, leadership: Leadership) {
        let (seat, state) = (&self.0, self.0.state.borrow());
        if state.holding.slots().or(seat.founding_slots).is_none() {
            return;
        }
        let leader = Leader::start(&seat.node, seat.shard, leadership, &state);
        if let (None, Some(slots)) = (state.holding.slots(), seat.founding_slots) {
            drop(leader.log(&Command::Split(Step::Found(slots))));
        }
        seat.leader.replace(Some(leader));
    }

    fn bequeath(&mut self) {
        if let Some(leader) = self.0.leader.take() {
            leader.bequeath();
        }
    }

    fn follow(&mut self) {
        if let Some(leader) = self.0.leader.take() {
            leader.end();
        }
    }
}

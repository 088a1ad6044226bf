//! What the three oracles replicate, and how one of them comes to serve.

use std::cell::RefCell;
use std::rc::Rc;

use base::{GroupId, Host, Timestamp, codec};
use replica::{GroupSpec, Leadership, Replicas, StateMachine};
use rpc::Server;
use serde::{Deserialize, Serialize};
use storage::{Batch, DiskError, Space, View};

use crate::primary::Primary;
use crate::protocol::{ChangeCatalog, NotPrimary, Timestamps};
use crate::{CatalogEpoch, Settings};

const LIMITS_KEY: &[u8] = b"limits";

/// No primary has issued anything above these.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Limits {
    pub ceiling: Timestamp,
    pub catalog: CatalogEpoch,
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    Reserve(Timestamp),
    ChangeCatalog,
}

/// Runs this node's replica of the oracle, and answers clients whenever it is the primary.
pub fn serve(
    host: &Host,
    replicas: &Replicas,
    server: &Server,
    group: GroupSpec,
    settings: Settings,
) {
    let machine = Machine {
        host: host.clone(),
        settings,
        limits: Limits::default(),
        primary: Rc::default(),
    };
    let primary = machine.primary.clone();
    server.serve(move |Timestamps { count }| {
        let primary = primary.borrow().clone();
        async move { primary.ok_or(NotPrimary)?.timestamps(count).await }
    });
    let primary = machine.primary.clone();
    server.serve(move |ChangeCatalog| {
        let primary = primary.borrow().clone();
        async move { primary.ok_or(NotPrimary)?.change_catalog().await }
    });
    replicas.open(group, Box::new(machine));
}

struct Machine {
    host: Host,
    settings: Settings,
    limits: Limits,
    primary: Rc<RefCell<Option<Rc<Primary>>>>,
}

impl StateMachine for Machine {
    fn load(&mut self, store: &dyn View) -> Result<(), DiskError> {
        let saved = store.get(GroupId::ORACLE, Space::State, LIMITS_KEY)?;
        let limits = saved.map(|bytes| codec::decode(&bytes)).transpose()?;
        self.limits = limits.unwrap_or_default();
        Ok(())
    }

    fn apply(&mut self, command: &[u8], _: &mut Batch) {
        match self.host.or_halt(codec::decode(command)) {
            Command::Reserve(ceiling) => self.limits.ceiling = self.limits.ceiling.max(ceiling),
            Command::ChangeCatalog => self.limits.catalog.0 += 1,
        }
    }

    fn save(&mut self, batch: &mut Batch) {
        let limits = codec::encode(&self.limits);
        batch.put(GroupId::ORACLE, Space::State, &[LIMITS_KEY], &[&limits]);
    }

    fn lead(&mut self, leadership: Leadership) {
        let primary = Primary::new(&self.host, leadership, self.limits, self.settings.window);
        self.primary.replace(Some(Rc::new(primary)));
    }

    fn follow(&mut self) {
        self.primary.take();
    }
}

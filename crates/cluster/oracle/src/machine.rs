//! What the three oracles replicate, and how one of them comes to serve.

use std::cell::RefCell;
use std::future::ready;
use std::rc::Rc;
use std::time::Duration;

use base::{GroupId, Host, Timestamp, codec};
use multiraft::{Deposed, GroupSpec, Leadership, Replicas, StateMachine};
use rpc::{Links, Server};
use serde::{Deserialize, Serialize};
use storage::{Batch, DiskError, Space, View};

use crate::primary::Primary;
use crate::protocol::{
    ChangeCatalog, LeapCatalog, NotPrimary, Second, Timestamps, UnconfirmedTimestamps, WallClock,
};
use crate::{CatalogEpoch, Settings};

const LIMITS_KEY: &[u8] = b"limits";
/// Allows for timestamps that were issued and that no shard had yet seen.
const SALVAGE_MARGIN: Duration = Duration::from_secs(60);

/// No primary has issued anything above these.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Limits {
    pub ceiling: Timestamp,
    pub catalog: CatalogEpoch,
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    Reserve(Timestamp),
    /// Adds this many to the epoch.
    ChangeCatalog(u64),
    /// The last command of a primary that hands over, with the last timestamp that it issued.
    Retire(Timestamp),
    /// The last copy goes on alone, and may have missed any of the above.
    Salvage {
        last_used: Timestamp,
    },
}

/// What the last copy of the oracle must apply, given the latest timestamp that any shard has used.
pub fn salvage_commands(last_used: Timestamp) -> Vec<Vec<u8>> {
    vec![codec::encode(&Command::Salvage { last_used })]
}

/// Runs this node's replica of the oracle, and answers clients whenever it is the primary.
pub fn serve(
    host: &Host,
    replicas: &Replicas,
    links: &Links,
    server: &Server,
    group: GroupSpec,
    settings: Settings,
) {
    let machine = Machine {
        host: host.clone(),
        replicas: replicas.clone(),
        links: links.clone(),
        settings,
        limits: Limits::default(),
        primary: Rc::default(),
    };
    let door = Rc::new(Door {
        replicas: replicas.clone(),
        primary: machine.primary.clone(),
    });
    let (same_door, standby) = (door.clone(), replicas.clone());
    server.serve(move |UnconfirmedTimestamps { count }| {
        let replicas = same_door.replicas.clone();
        same_door.clone().ask(async move |primary: Rc<Primary>| {
            let first = primary.unconfirmed_timestamps(count).await?;
            Ok((first, replicas.claim(GroupId::ORACLE).ok_or(Deposed)?))
        })
    });
    server.serve(move |Second| ready(standby.testimony(GroupId::ORACLE)));
    let clock = host.clone();
    server.on_request(move |WallClock, responder| responder.reply(&clock.wall_clock()));
    let same_door = door.clone();
    server.serve(move |Timestamps { count }| {
        (door.clone()).ask(async move |primary: Rc<Primary>| primary.timestamps(count).await)
    });
    let door = same_door.clone();
    server.serve(move |LeapCatalog| door.clone().ask(Primary::leap_catalog));
    server.serve(move |ChangeCatalog| same_door.clone().ask(Primary::change_catalog));
    replicas.open(group, Box::new(machine));
}

/// Where requests come in. While the lead changes hands they wait here, so that a client is sent on
/// only once, and to an oracle that is ready for it.
struct Door {
    replicas: Replicas,
    primary: Rc<RefCell<Option<Rc<Primary>>>>,
}

impl Door {
    async fn ask<T>(
        self: Rc<Self>,
        work: impl AsyncFnOnce(Rc<Primary>) -> Result<T, Deposed>,
    ) -> Result<T, NotPrimary> {
        let primary = match self.primary() {
            Some(primary) => primary,
            None => {
                let elsewhere = self.await_primary().await;
                self.primary().ok_or(elsewhere)?
            }
        };
        match work(primary).await {
            Ok(answer) => Ok(answer),
            Err(Deposed) => Err(self.await_primary().await),
        }
    }

    fn primary(&self) -> Option<Rc<Primary>> {
        self.primary.borrow().clone()
    }

    async fn await_primary(&self) -> NotPrimary {
        let leader = Box::pin(self.replicas.await_leader(GroupId::ORACLE)).await;
        NotPrimary(leader.map(|member| member.address))
    }
}

struct Machine {
    host: Host,
    replicas: Replicas,
    links: Links,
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
            Command::ChangeCatalog(epochs) => self.limits.catalog.0 += epochs,
            Command::Retire(issued) => self.limits.ceiling = issued,
            Command::Salvage { .. } if base::planted!("salvage-the-oracle-as-it-was") => {}
            Command::Salvage { last_used } => {
                self.limits.ceiling = self.limits.ceiling.max(last_used) + SALVAGE_MARGIN;
                self.limits.catalog.0 += self.limits.catalog.leap_at(self.limits.ceiling);
            }
        }
    }

    fn save(&mut self, batch: &mut Batch) {
        let limits = codec::encode(&self.limits);
        batch.put(GroupId::ORACLE, Space::State, &[LIMITS_KEY], &[&limits]);
    }

    fn lead(&mut self, leadership: Leadership) {
        let primary = Primary::new(&self.host, leadership, self.limits, self.settings.window);
        let (primary, replicas) = (Rc::new(primary), self.replicas.clone());
        (self.host).spawn(primary.clone().keep_time(replicas, self.links.clone()));
        self.primary.replace(Some(primary));
    }

    fn bequeath(&mut self) {
        if let Some(primary) = self.primary.take() {
            primary.bequeath();
        }
    }

    fn follow(&mut self) {
        self.primary.take();
    }
}

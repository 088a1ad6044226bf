//! Lets `DROP DATABASE` find out whether any coordinator has a session in the database.
//!
//! Each of a coordinator's threads holds one shared lock for all its sessions in a database, and the
//! drop asks for that lock outright. The lock guards against mistakes only: it dies with its shard's
//! leader and is then taken again, and a session whose database is dropped meanwhile gets 3D000.

use std::cell::Cell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use base::{HashMap, Host, Key, SharedCell, Signal, TableId};
use catalog::{Database, Oid};
use coordinator::{Aim, Change, Coordinator, IfHeld, Mode, SessionLocks, Transaction, TxnError};
use failure::Failure;
use futures_lite::future::or;
use types::{SqlError, SqlState, key};

use super::stored::integer;

/// How long a drop waits for sessions to leave. This is PostgreSQL's figure.
const DROP_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a login waits for the lock before it goes on without it.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const FORCE_HINT: &str = "WITH (FORCE) drops it whoever is connected.";

/// The databases in which one thread has sessions.
pub struct Occupancy {
    host: Host,
    coordinator: Coordinator,
    occupants: SharedCell<HashMap<Oid, Weak<Occupant>>>,
}

/// Keeps a database from being dropped, until the last session that shares it has gone.
pub struct Occupant(Rc<State>);

#[derive(Default)]
struct State {
    /// Whether the first attempt to take the lock has ended.
    has_tried: Cell<bool>,
    has_left: Cell<bool>,
    changed: Signal,
}

impl Occupancy {
    pub fn new(host: &Host, coordinator: &Coordinator) -> Self {
        Self {
            host: host.clone(),
            coordinator: coordinator.clone(),
            occupants: SharedCell::default(),
        }
    }

    /// Notes a new session. A built-in database takes no lock, since it is never dropped unforced.
    pub async fn enter(&self, database: Oid) -> Option<Rc<Occupant>> {
        if database < Oid::FIRST_FREE {
            return None;
        }
        let occupant = self.occupant_of(database);
        let state = &occupant.0;
        let tried = state.changed.wait_until(|| state.has_tried.get());
        let _enters_anyway = self.host.timeout(LOGIN_TIMEOUT, tried).await;
        Some(occupant)
    }

    fn occupant_of(&self, database: Oid) -> Rc<Occupant> {
        let mut occupants = self.occupants.borrow_mut();
        if let Some(occupant) = occupants.get(&database).and_then(Weak::upgrade) {
            return occupant;
        }
        let (occupant, host) = (Rc::new(Occupant(Rc::default())), self.host.clone());
        occupants.retain(|_, it| it.strong_count() > 0);
        occupants.insert(database, Rc::downgrade(&occupant));
        let (state, coordinator) = (occupant.0.clone(), self.coordinator.clone());
        self.host.spawn(async move {
            let left = state.changed.wait_until(|| state.has_left.get());
            or(left, hold(&host, &coordinator, database, &state)).await;
        });
        occupant
    }

    /// Fails unless every session leaves `database` in time. New ones then wait for the transaction
    /// that is returned.
    pub async fn await_vacancy(&self, database: &Database) -> Result<Transaction, Failure> {
        if database.oid < Oid::FIRST_FREE {
            let feature = "dropping a built-in database without FORCE";
            return Err(SqlError::unsupported(feature).with_hint(FORCE_HINT).into());
        }
        let mut txn = self.coordinator.begin().await?;
        txn.set_lock_timeout(Some(DROP_TIMEOUT));
        let lock = Change::lock(Mode::Update, Aim::Key);
        match txn.write(vec![(key_of(database.oid), lock)]).await {
            Ok(_) => Ok(txn),
            Err(TxnError::LockTimeout(_)) => {
                let name = &database.name;
                let message = format!("database \"{name}\" is being accessed by other users");
                Err(SqlError::new(SqlState::OBJECT_IN_USE, message)
                    .with_hint(FORCE_HINT)
                    .into())
            }
            Err(error) => Err(error.into()),
        }
    }
}

impl Drop for Occupant {
    fn drop(&mut self) {
        self.0.has_left.set(true);
        self.0.changed.notify();
    }
}

/// Takes the shared lock on `database`, and takes it again whenever it is lost.
async fn hold(host: &Host, coordinator: &Coordinator, database: Oid, state: &State) {
    loop {
        let locks = SessionLocks::default();
        let taken = async {
            let within = coordinator.begin().await?;
            (locks.lock(&within, key_of(database), Mode::KeyShare, IfHeld::Wait)).await
        };
        let is_held = taken.await.is_ok();
        state.has_tried.set(true);
        state.changed.notify();
        match is_held {
            true => locks.lost().await,
            false => host.sleep(RETRY_DELAY).await,
        }
    }
}

fn key_of(database: Oid) -> Key {
    key::encode(TableId::DATABASE_USE, [&integer(database)])
}

//! Replication slots. Each is a [hold](Hold) on history, so it belongs to the cluster and to no coordinator.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use base::{Generation, Host, Timestamp, codec};
use catalog::Oid;
use changes::{Hold, Holds, Vacancy};
use coordinator::{Coordinator, TxnError};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use types::{SqlError, SqlState};

use crate::sightings::Sightings;
use crate::{Databases, Plugin, whole};

const MAX_NAME_BYTES: usize = 63;
/// How long a temporary slot outlives a coordinator that has died. Longer than a failover takes.
const TEMPORARY_LIFE: Duration = Duration::from_secs(60);
const BUSY_PAUSE: Duration = Duration::from_millis(100);

/// One session's way to the slots.
#[derive(Clone)]
pub struct Slots {
    pub host: Host,
    pub coordinator: Coordinator,
    pub databases: Rc<dyn Databases>,
    pub client: Client,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Client {
    pub pid: i32,
    pub database: Oid,
    pub role: Oid,
    pub application: String,
}

/// What a slot keeps in its hold.
#[derive(Serialize, Deserialize)]
enum Stored {
    First(Slot),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Slot {
    /// Tells it from an earlier one of its name.
    pub id: u64,
    pub database: Oid,
    pub plugin: Plugin,
    /// If it is temporary, the pid of its session.
    pub keeper: Option<i32>,
    /// The generation in which it was last read or advanced. Its consumer knows of all earlier losses.
    pub generation: Generation,
    pub user: Option<User>,
    /// From cluster version 7, these are stored after the rest.
    #[serde(skip)]
    pub(crate) sightings: Sightings,
}

/// Whoever has a [`Lease`](crate::Lease) on a slot.
#[derive(Clone, Serialize, Deserialize)]
pub struct User {
    pub client: Client,
    /// Names the lease.
    pub token: u64,
    pub until: Timestamp,
    pub sent: Timestamp,
}

/// The ids of one session's temporary slots. Each goes when its sender is dropped.
#[derive(Default)]
pub struct Temporaries(RefCell<Vec<(u64, oneshot::Sender<()>)>>);

impl Slot {
    /// `None` if the hold is no slot's.
    pub(crate) fn of(hold: &Hold, now: Timestamp) -> Option<Self> {
        check_name(&hold.name).ok()?;
        let mut rest = &hold.detail[..];
        let Stored::First(mut slot) = codec::take(&mut rest).ok()?;
        slot.sightings = codec::decode(rest).unwrap_or_default();
        slot.user.take_if(|it| it.until <= now);
        Some(slot)
    }

    pub(crate) fn store_in(&self, hold: &mut Hold) {
        hold.detail = codec::encode(&Stored::First(self.clone()));
        if !self.sightings.is_empty() {
            codec::encode_into(&self.sightings, &mut hold.detail);
        }
    }
}

impl Slots {
    pub(crate) fn holds(&self) -> Holds {
        Holds::new(&self.coordinator)
    }

    /// Returns the snapshot from which its changes go on. Until it calls `committing`, dropping the call
    /// leaves no slot. Nor does any error but [`TxnError::OutcomeUnknown`], and a slot that is left is whole.
    pub async fn create(
        &self,
        name: &str,
        plugin: Plugin,
        temporaries: Option<&Temporaries>,
        committing: impl FnOnce(),
    ) -> Result<Timestamp, TxnError> {
        check_name(name)?;
        let id = self.host.random();
        let describe = |hold: &mut Hold| {
            hold.expires = temporaries.map(|_| hold.position + TEMPORARY_LIFE);
            let slot = Slot {
                id,
                database: self.client.database,
                plugin,
                keeper: temporaries.map(|_| self.client.pid),
                generation: self.coordinator.generation(),
                user: None,
                sightings: Sightings::default(),
            };
            slot.store_in(hold);
        };
        let _in_case_it_fails =
            (plugin == Plugin::TestDecoding).then(|| self.settle_logging_on_drop());
        let vacancy = self.vacancy(name, plugin).await?;
        let temporary = temporaries.map(|Temporaries(all)| {
            let (sender, ended) = oneshot::channel();
            self.host.spawn(self.clone().keep_temporary(id, ended));
            (all, sender)
        });
        committing();
        let created = vacancy.fill(describe).await?;
        // Any other error would say that there is no slot.
        (self.holds().advance(name, created).await).or(Err(TxnError::OutcomeUnknown))?;
        if let Some((all, sender)) = temporary {
            all.borrow_mut().push((id, sender));
        }
        Ok(created)
    }

    /// Room for a slot, at a snapshot after which every commit keeps the change log that `plugin` needs.
    async fn vacancy<'a>(&self, name: &'a str, plugin: Plugin) -> Result<Vacancy<'a>, TxnError> {
        loop {
            let mut vacancy = (self.holds().vacancy(name).await?)
                .ok_or_else(|| problem(SqlState::DUPLICATE_OBJECT, name, "already exists"))?;
            if plugin == Plugin::TestDecoding {
                let (database, txn) = (self.client.database, &mut vacancy.txn);
                self.databases.decode_whole(database, true, txn).await?;
            }
            if !vacancy.txn.has_changed_rows() {
                return Ok(vacancy);
            }
            match vacancy.txn.commit().await {
                Ok(_) | Err(TxnError::OutcomeUnknown) => {}
                Err(error) => return Err(error),
            }
        }
    }

    fn settle_logging_on_drop(&self) -> oneshot::Sender<()> {
        let (this, (sender, dropped)) = (self.clone(), oneshot::channel());
        self.host.spawn(async move {
            let _never_sent = dropped.await;
            let _or_with_the_next_slot = this.settle_logging(this.client.database).await;
        });
        sender
    }

    pub(crate) async fn settle_logging(&self, database: Oid) -> Result<(), TxnError> {
        whole::settle(database, &self.holds(), &*self.databases).await
    }

    async fn keep_temporary(self, id: u64, mut ended: oneshot::Receiver<()>) {
        let is_it = |hold: &Hold, now| Slot::of(hold, now).is_some_and(|it| it.id == id);
        let holds = self.holds();
        while (self.host.timeout(TEMPORARY_LIFE / 6, &mut ended).await).is_err() {
            let renew = holds.edit(|all, now| {
                let own = all.iter_mut().filter(|it| is_it(it, now));
                own.for_each(|it| it.expires = Some(now + TEMPORARY_LIFE));
                Ok(())
            });
            let _tried_again = renew.await;
        }
        let release = holds.edit(|all, now| {
            all.retain(|it| !is_it(it, now));
            Ok(())
        });
        let _or_it_expires = release.await;
        let _or_with_the_next_slot = self.settle_logging(self.client.database).await;
    }

    /// If it `waits`, it does so for as long as the slot is in use. Until it calls `committing`, dropping
    /// the call leaves the slot.
    pub async fn drop(
        &self,
        name: &str,
        own: &Temporaries,
        waits: bool,
        committing: impl Fn(),
    ) -> Result<(), TxnError> {
        let remove = |holds: &mut Vec<Hold>, place, slot: Slot, _| {
            committing();
            holds.remove(place);
            Ok(slot)
        };
        let slot = self.once_free(name, own, waits, remove).await?;
        own.0.borrow_mut().retain(|it| it.0 != slot.id);
        let _or_with_the_next_slot = self.settle_logging(slot.database).await;
        Ok(())
    }

    /// For a database that has been dropped. Whoever is reading one of them is stopped.
    pub async fn drop_all_of(&self, database: Oid) -> Result<(), TxnError> {
        let remove = |holds: &mut Vec<Hold>, now| {
            holds.retain(|it| Slot::of(it, now).is_none_or(|it| it.database != database));
            Ok(())
        };
        self.holds().edit(remove).await?;
        self.settle_logging(database).await.map(drop)
    }

    /// Has `act` edit the holds, given the slot's place among them and the present, once nobody uses it.
    /// A user that has died is waited out. One that shows a sign of life is an error, unless it `waits`.
    pub(crate) async fn once_free<T>(
        &self,
        name: &str,
        own: &Temporaries,
        waits: bool,
        act: impl Fn(&mut Vec<Hold>, usize, Slot, Timestamp) -> Result<T, SqlError>,
    ) -> Result<T, TxnError> {
        let (holds, mut first_seen) = (self.holds(), None);
        let in_use = |pid| {
            problem(
                SqlState::OBJECT_IN_USE,
                name,
                &format!("is active for PID {pid}"),
            )
        };
        loop {
            let attempt = holds.edit(|all, now| {
                let place = all.iter().position(|it| it.name == name);
                let found = place.and_then(|it| Some((it, Slot::of(&all[it], now)?)));
                let (place, slot) = found.ok_or_else(|| missing(name))?;
                let is_own = own.0.borrow().iter().any(|it| it.0 == slot.id);
                match (slot.keeper.filter(|_| !is_own), &slot.user) {
                    (None, None) => act(all, place, slot, now).map(Some),
                    (Some(pid), _) if !waits => Err(in_use(pid)),
                    (_, Some(user))
                        if !waits && *first_seen.get_or_insert(user.until) != user.until =>
                    {
                        Err(in_use(user.client.pid))
                    }
                    _ => Ok(None),
                }
            });
            match attempt.await? {
                Some(outcome) => return Ok(outcome),
                None => self.host.sleep(BUSY_PAUSE).await,
            }
        }
    }

    pub async fn list(&self) -> Result<Vec<(Hold, Slot)>, TxnError> {
        let (holds, now) = (self.holds().list().await?, self.coordinator.now().await?);
        let with_slot = |hold| Slot::of(&hold, now).map(|slot| (hold, slot));
        Ok(holds.into_iter().filter_map(with_slot).collect())
    }

    /// Whether a hold at `position` has lapsed, and its history is gone.
    pub async fn is_lost(&self, position: Timestamp) -> Result<bool, TxnError> {
        let mut txn = self.coordinator.begin().await?;
        txn.import_snapshot(position);
        match txn.get(&[Hold::key()]).await {
            Err(TxnError::TooOld) => Ok(true),
            found => found.map(|_| false),
        }
    }
}

fn check_name(name: &str) -> Result<(), SqlError> {
    let is_allowed = |it: u8| it.is_ascii_lowercase() || it.is_ascii_digit() || it == b'_';
    let fault = match name.len() {
        0 => "is too short",
        1..=MAX_NAME_BYTES if name.bytes().all(is_allowed) => return Ok(()),
        1..=MAX_NAME_BYTES => "contains invalid character",
        _ => "is too long",
    };
    let hint = "Use up to 63 lower case letters, numbers and underscores.";
    let message = format!("replication slot name \"{name}\" {fault}");
    Err(SqlError::new(SqlState::INVALID_NAME, message).with_hint(hint))
}

fn missing(name: &str) -> SqlError {
    problem(SqlState::UNDEFINED_OBJECT, name, "does not exist")
}

pub fn problem(state: SqlState, name: &str, what: &str) -> SqlError {
    SqlError::new(state, format!("replication slot \"{name}\" {what}"))
}

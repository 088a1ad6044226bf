//! Each database's catalog, loaded once for each epoch however many connections want it.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use base::{HashMap, Host, SharedCell};
use binder::definition::Step;
use catalog::{Catalog, Oid};
use coordinator::{Attendance, CatalogEpoch, Coordinator, Txn};
use failure::Failure;
use resources::Memory;
use tokio::sync::OnceCell;
use types::{Locale, SqlError, SqlState};

use super::load::Loaded;
use super::oids::Oids;
use super::outdated::Outdated;
use super::premises::Sessions;
use super::stored::CLUSTER;
use super::{ByEpoch, Draft, Plans, snapshot_epoch};

/// A database is idle if nobody has asked for its catalog in this long.
const IDLE_AFTER: Duration = Duration::from_secs(5);
/// Earlier epochs stay cached only while outdated definitions take less than this part of their bound.
const SHARE_FOR_EARLIER_EPOCHS: usize = 8;

/// How much work and memory the catalogs may take.
pub struct Limits<'a> {
    /// How many rows one step of an index's build takes on.
    pub batch_rows: usize,
    /// The most memory that one database's definitions may take, on each thread.
    pub max_catalog_bytes: usize,
    /// The pool that replaced definitions are charged to, for as long as something keeps them.
    pub memory: &'a Memory,
}

/// What one thread of a coordinator knows of all the catalogs.
#[derive(Clone)]
pub struct Catalogs {
    pub(super) host: Host,
    pub(super) coordinator: Coordinator,
    pub(super) placement: placement::Client,
    pub(super) oids: Rc<Oids>,
    /// How many more sweeps of temporary storage this thread owes.
    pub(super) sweeps_due: Rc<Cell<u8>>,
    pub(super) memory: Memory,
    /// That of the built-in databases.
    first_locale: Locale,
    interpreter: catalog::Interpreter,
    /// How many rows one step of an index's build takes on.
    pub(super) batch_rows: usize,
    pub(super) max_weight_bytes: usize,
    pub sessions: Rc<Sessions>,
    pub(super) attendance: Attendance,
    databases: Rc<SharedCell<HashMap<Oid, Cached>>>,
    /// Of every statement that has any.
    plans: Rc<SharedCell<Vec<Weak<SharedCell<Plans>>>>>,
    is_shedding: Rc<Cell<bool>>,
    outdated: Rc<Outdated>,
    on_load: Rc<std::cell::OnceCell<Box<OnLoad>>>,
}

/// Is given a catalog that has just been loaded, and the objects in which it differs from the last.
type OnLoad = dyn Fn(&Rc<Catalog>, &[Oid]);

#[derive(Default)]
struct Cached {
    epochs: ByEpoch<Rc<OnceCell<Rc<Catalog>>>>,
    /// The next load reads only what differs from this.
    last: Option<Loaded>,
    is_in_use: bool,
}

impl Cached {
    /// Keeps the latest, the one that was loaded last, and any that is being loaded.
    fn forget_earlier_epochs(&mut self) {
        let (latest, last) = (self.epochs.latest(), self.last.as_ref());
        let is_last =
            |catalog: &Rc<Catalog>| last.is_some_and(|it| Rc::ptr_eq(&it.catalog, catalog));
        (self.epochs).retain(|epoch, it| Some(epoch) == latest || it.get().is_none_or(is_last));
    }

    fn weight_bytes(&self) -> usize {
        (self.last.as_ref()).map_or(0, |it| it.catalog.weight_bytes())
    }
}

impl Catalogs {
    pub fn new(
        host: &Host,
        coordinator: &Coordinator,
        placement: &placement::Client,
        limits: Limits<'_>,
        first_locale: Locale,
        interpreter: catalog::Interpreter,
    ) -> Self {
        let sessions = Rc::new(Sessions::default());
        let catalogs = Self {
            attendance: Attendance::new(coordinator, sessions.clone()),
            sessions,
            host: host.clone(),
            coordinator: coordinator.clone(),
            placement: placement.clone(),
            oids: Rc::default(),
            sweeps_due: Rc::default(),
            memory: limits.memory.clone(),
            first_locale,
            interpreter,
            batch_rows: limits.batch_rows,
            max_weight_bytes: limits.max_catalog_bytes,
            databases: Rc::default(),
            plans: Rc::default(),
            is_shedding: Rc::default(),
            outdated: Outdated::new(host, limits.memory).into(),
            on_load: Rc::default(),
        };
        // Its data directories may have been opened straight from version 6.
        if placement.map().cluster_version() < base::ClusterVersion::V8 {
            host.spawn(catalogs.clone().adopt_older_slots());
        }
        host.spawn(catalogs.clone().sweep_temporary_storage());
        // The coordinator must not own what owns it.
        let consulted = Rc::new(catalogs.clone());
        coordinator.consult(Rc::<Self>::downgrade(&consulted));
        host.spawn(async move {
            Self::clone(&consulted).adopt_orphaned_builds().await;
            drop(consulted);
        });
        catalogs
    }

    async fn adopt_older_slots(self) {
        changefeed::adopt_older_slots(&self.host, &self.coordinator, &self).await;
    }

    /// Has `watcher` shown each object as this thread first loads it, and again whenever it has changed.
    pub fn on_load(&self, watcher: impl Fn(&Rc<Catalog>, &[Oid]) + 'static) {
        assert!(
            self.on_load.set(Box::new(watcher)).is_ok(),
            "there is one watcher"
        );
    }

    /// Has `plans`, which are about to get their first, forgotten along with their catalogs.
    pub fn look_after(&self, plans: &Rc<SharedCell<Plans>>) {
        let all = &mut *self.plans.borrow_mut();
        if all.len() == all.capacity() {
            all.retain(|it| it.strong_count() > 0);
            all.reserve(all.len());
        }
        all.push(Rc::downgrade(plans));
    }

    /// Makes up for a catalog that has just been loaded.
    fn make_room(&self) {
        if self
            .outdated
            .exceed(self.max_weight_bytes / SHARE_FOR_EARLIER_EPOCHS)
        {
            (self.databases.borrow_mut().values_mut()).for_each(Cached::forget_earlier_epochs);
        }
        self.forget_stale_plans();
        if self.are_too_heavy() && !self.is_shedding.replace(true) {
            self.host.spawn(self.clone().shed_idle_databases());
        }
    }

    /// For a statement after which its session would keep large definitions, whatever becomes of them.
    /// One catalog alone, however old, never fails another session so.
    pub fn check_room_to_keep(&self, role: Oid, draft: &RefCell<Draft>) -> Result<(), SqlError> {
        let epoch = self.coordinator.likely_catalog();
        let keeper = self.outdated.admit(role, epoch, self.max_weight_bytes)?;
        let keepers = &mut draft.borrow_mut().keepers;
        if keepers.last() != Some(&keeper) {
            keepers.push(keeper);
        }
        Ok(())
    }

    /// Each database's definitions have a bound, but there may be any number of databases.
    fn are_too_heavy(&self) -> bool {
        let databases = self.databases.borrow();
        databases.values().map(Cached::weight_bytes).sum::<usize>() > self.max_weight_bytes
    }

    /// Leaves the heaviest of them to be loaded again, one at a time.
    async fn shed_idle_databases(self) {
        while self.are_too_heavy() {
            (self.databases.borrow_mut().values_mut()).for_each(|it| it.is_in_use = false);
            self.host.sleep(IDLE_AFTER).await;
            let heaviest = (self.databases.borrow().iter())
                .filter(|(_, it)| !it.is_in_use)
                .map(|(oid, it)| (it.weight_bytes(), *oid))
                .max();
            if let Some((_, oid)) = heaviest {
                let shed = self.databases.borrow_mut().remove(&oid);
                if let Some(last) = shed.and_then(|it| it.last) {
                    self.outdated.note_all(&last.catalog, None);
                }
                self.forget_stale_plans();
            }
        }
        self.is_shedding.set(false);
    }

    /// A plan keeps the whole of the catalog from which it was made.
    fn forget_stale_plans(&self) {
        let databases = self.databases.borrow();
        let is_cached = |database, epoch| {
            (databases.get(&database)).is_some_and(|it| it.epochs.get(epoch).is_some())
        };
        self.plans.borrow_mut().retain(|plans| {
            plans.upgrade().is_some_and(|plans| {
                plans.borrow_mut().retain(is_cached);
                !plans.borrow().is_empty()
            })
        });
    }

    /// The catalog as of `txn`'s snapshot, without any changes of its own.
    pub async fn committed(&self, database: Oid, txn: &dyn Txn) -> Result<Rc<Catalog>, Failure> {
        let Some(epoch) = snapshot_epoch(txn) else {
            let (base, Loaded { catalog, .. }, changed) = self.load(database, txn).await?;
            self.outdated
                .note(&catalog, Some(&base), changed.into_iter());
            return Ok(catalog);
        };
        let place = {
            let mut databases = self.databases.borrow_mut();
            let cached = databases.entry(database).or_default();
            cached.is_in_use = true;
            cached.epochs.get_or_insert_with(epoch, Rc::default).clone()
        };
        let load = || async {
            let (base, loaded, changed) = self.load(database, txn).await?;
            let catalog = loaded.catalog.clone();
            self.on_load
                .get()
                .inspect(|watcher| watcher(&catalog, &changed));
            let exists = |oid: Oid| {
                [database, CLUSTER].contains(&oid) || catalog.cluster().database(oid).is_some()
            };
            let mut databases = self.databases.borrow_mut();
            databases.retain(|oid, _| exists(*oid));
            let replaced = databases.entry(database).or_default().last.replace(loaded);
            drop(databases);
            match replaced
                .map(|it| it.catalog)
                .filter(|it| !Rc::ptr_eq(it, &base))
            {
                // Another load has ended meanwhile.
                Some(other) => self.outdated.note_all(&other, Some(&catalog)),
                None => self
                    .outdated
                    .note(&base, Some(&catalog), changed.into_iter()),
            }
            drop(base);
            self.make_room();
            Ok(catalog)
        };
        place.get_or_try_init(load).await.cloned()
    }

    /// The catalog with every change that was acknowledged before this call.
    pub async fn latest(&self, database: Oid) -> Result<(Rc<Catalog>, CatalogEpoch), Failure> {
        let now = self.coordinator.begin().await?;
        Ok((self.committed(database, &now).await?, now.catalog_epoch()))
    }

    /// The catalog of `epoch`, if that is at hand.
    pub(super) fn loaded(&self, database: Oid, epoch: CatalogEpoch) -> Option<Rc<Catalog>> {
        let databases = self.databases.borrow();
        databases.get(&database)?.epochs.get(epoch)?.get().cloned()
    }

    /// Whether a statement can be planned for `epoch` with no message.
    pub fn has_loaded(&self, database: Oid, epoch: CatalogEpoch) -> bool {
        self.loaded(database, epoch).is_some()
    }

    /// One at least as late as any epoch that this thread has heard of. Mostly that costs no message.
    pub async fn last_heard_of(&self, database: Oid) -> Result<Rc<Catalog>, Failure> {
        match self.loaded(database, self.coordinator.likely_catalog()) {
            Some(catalog) => Ok(catalog),
            None => Ok(self.latest(database).await?.0),
        }
    }

    /// A catalog with only the latest roles, databases and settings, so that nothing in one database
    /// can keep a client out of another.
    pub async fn for_login(&self) -> Result<Rc<Catalog>, SqlError> {
        match self.latest(CLUSTER).await {
            Ok((catalog, _)) => Ok(catalog),
            Err(Failure { error, .. }) => Err(SqlError::new(
                SqlState::CANNOT_CONNECT_NOW,
                error.message.clone(),
            )),
        }
    }

    /// The latest catalog of each database but `catalog`'s own, if `step` needs them.
    pub(super) async fn others(
        &self,
        step: Step<'_>,
        catalog: &Catalog,
    ) -> Result<Vec<Rc<Catalog>>, Failure> {
        if !step.spans_databases() {
            return Ok(Vec::new());
        }
        let (now, mut others) = (self.coordinator.begin().await?, Vec::new());
        for database in catalog
            .cluster()
            .databases()
            .filter(|it| it.oid != catalog.database())
        {
            others.push(self.committed(database.oid, &now).await?);
        }
        Ok(others)
    }

    pub fn now(&self) -> base::Instant {
        self.host.now()
    }

    /// A salt need not be secret, only unlike any other.
    pub(super) fn salt(&self) -> [u8; 16] {
        (u128::from(self.host.random()) << 64 | u128::from(self.host.random())).to_be_bytes()
    }

    /// Gives the catalog that it started from, the new one, and the objects in which they differ.
    async fn load(
        &self,
        database: Oid,
        txn: &dyn Txn,
    ) -> Result<(Rc<Catalog>, Loaded, Vec<Oid>), Failure> {
        let last = (self.databases.borrow().get(&database)).and_then(|it| it.last.clone());
        let last =
            last.unwrap_or_else(|| Loaded::empty(database, self.first_locale, &self.interpreter));
        let base = last.catalog.clone();
        // Boxed, so that its size is not paid by every statement's future.
        let (loaded, changed) = Box::pin(last.move_to(&txn.live()?.reader().detached())).await?;
        Ok((base, loaded, changed))
    }
}

//! What one transaction has to do with the catalog: its own changes, its locks, and all that it
//! relies on.

use std::cell::OnceCell;
use std::rc::Rc;

use binder::definition::{AccessChange, Claim, Hold};
use catalog::{Actor, Catalog, IndexKey, IndexState, Object, Oid, Table};
use coordinator::{CatalogEpoch, Isolation, Transaction, Txn};
use failure::Failure;
use imbl::{OrdMap, OrdSet, Vector};

use super::gate::Leftover;
use super::logging::Logging;
use super::premises::Premises;
use super::stored::Entry;
use super::temporary::Temporaries;
use super::weight::Gain;
use super::{Catalogs, snapshot_epoch};

/// Cheap to clone, as a savepoint must. Dropping it tidies up after a rollback.
///
/// It has no `Default`, since to `take` a session's would lose its temporary objects: see [`end`](Self::end).
#[derive(Clone)]
pub struct Draft {
    pub(super) premises: Premises,
    /// Until it has, it can move to a later snapshot without anyone being the wiser.
    pub(super) has_read: bool,
    /// Most transactions have none.
    pub(super) own: Option<Rc<Own>>,
    pub(super) logging: Logging,
    /// One for each epoch in which it has opened a cursor, or written a wide table.
    pub(super) keepers: Vec<super::outdated::Keeper>,
    pub(super) temporaries: Temporaries,
}

#[derive(Clone, Default)]
pub struct Own {
    pub held: OrdMap<Claim, Hold>,
    /// `None` for what it has dropped.
    pub objects: OrdMap<Oid, Option<Object>>,
    /// Every row of the catalog that it has written.
    pub entries: OrdSet<Entry>,
    pub gain: Gain,
    pub leftovers: Vector<Rc<Leftover>>,
    /// Each with the name of the role that had logged in, and that of the database.
    pub access_changes: Vector<(AccessChange, String, String)>,
    /// Whether its commit must wait out the leases on privileges.
    pub has_revoked: bool,
    /// The tables into whose new storage it has copied rows that its snapshot does not show.
    pub newer_rows: OrdSet<Oid>,
    /// The indexes on routines that it has built, each with what those could then find.
    pub built: OrdMap<Oid, Rc<binder::indexed::Reach>>,
    pub view: Option<Viewpoint>,
}

/// The catalog that a transaction went on to when it last changed it, or followed an extension.
#[derive(Clone)]
pub struct Viewpoint {
    pub epoch: CatalogEpoch,
    /// That of the epoch, which may be later than the snapshot's.
    pub committed: Rc<Catalog>,
    /// What its statements see.
    pub visible: Rc<Catalog>,
    /// That of the snapshot.
    pub then: Rc<Catalog>,
    /// What the system catalogs show, once that has been asked.
    pub listed: OnceCell<Option<Rc<Catalog>>>,
    /// The table that CREATE TABLE AS has just made, and `visible` without it.
    pub filling: Option<(Oid, Rc<Catalog>)>,
}

impl Own {
    /// Notes changes that `actor` is making to `catalog`, to be logged at the commit.
    pub fn note_access_changes(
        &mut self,
        changes: &[AccessChange],
        actor: Actor,
        catalog: &Catalog,
    ) {
        let user = catalog.cluster().role_name(actor.login);
        let database = catalog.cluster().database(catalog.database());
        let place = database.map_or("", |it| &it.name);
        let logged = |it: &AccessChange| (it.clone(), user.clone(), place.to_owned());
        self.access_changes.extend(changes.iter().map(logged));
    }

    pub fn log_access_changes(&self, outcome: &str) {
        for (AccessChange { account, .. }, user, database) in &self.access_changes {
            tracing::info!(target: "audit", ?user, ?database, change = ?account, outcome, "access changed");
        }
    }
}

impl Draft {
    #[expect(
        clippy::new_without_default,
        reason = "a session's must never be taken"
    )]
    pub fn new() -> Self {
        Self {
            premises: Premises::default(),
            has_read: false,
            own: None,
            logging: Logging::default(),
            keepers: Vec::new(),
            temporaries: Temporaries::default(),
        }
    }

    /// Makes it that of the session's next transaction.
    pub fn end(&mut self) {
        // In place, since it is large, and every commit does this.
        let Self {
            premises,
            has_read,
            own,
            logging,
            keepers,
            temporaries,
        } = self;
        *premises = Premises::default();
        (*has_read, *own) = (false, None);
        *logging = Logging::default();
        *keepers = Vec::new();
        *temporaries = std::mem::take(temporaries).into_next();
    }

    pub fn go_back_to(&mut self, saved: &Self) {
        // What has been read cannot be unread.
        let Self {
            premises,
            own,
            logging,
            temporaries,
            has_read: _,
            keepers: _,
        } = saved;
        self.temporaries.go_back_to(temporaries);
        self.premises.go_back_to(premises);
        self.own.clone_from(own);
        self.logging.clone_from(logging);
    }

    /// About how much memory the definitions take that it has made since it was `earlier`.
    pub fn bytes_apart_from(&self, earlier: Option<&Self>) -> usize {
        let earlier = earlier.and_then(|it| Some(&it.own.as_ref()?.gain));
        (self.own.as_ref()).map_or(0, |own| own.gain.bytes_apart_from(earlier))
    }

    pub(super) fn own_mut(&mut self) -> &mut Own {
        Rc::make_mut(self.own.get_or_insert_default())
    }

    pub(super) fn holds(&self, claim: &Claim, hold: Hold) -> bool {
        // Nobody else can see a temporary object, or take a name in its schema.
        if let Claim::Object(oid) | Claim::Name(Some(oid), _) = claim
            && oid.is_temporary()
        {
            return true;
        }
        let held = self.own.as_ref().and_then(|own| own.held.get(claim));
        held.is_some_and(|held| *held >= hold)
    }

    pub(super) fn leftovers(&self) -> impl Iterator<Item = &Rc<Leftover>> {
        self.own.iter().flat_map(|own| &own.leftovers)
    }

    pub(super) fn has_changes(&self) -> bool {
        self.own.as_ref().is_some_and(|own| !own.objects.is_empty())
    }

    pub fn has_changed(&self, oid: Oid) -> bool {
        oid.is_temporary() || (self.own.as_ref()).is_some_and(|own| own.objects.contains_key(&oid))
    }

    pub fn relations_read(&self) -> impl Iterator<Item = Oid> {
        self.premises.read()
    }

    /// `committed`, with its own changes and its session's temporary objects.
    pub fn over(&self, committed: &Rc<Catalog>) -> Rc<Catalog> {
        (self.temporaries).over(overlay(
            committed,
            self.own.iter().flat_map(|own| &own.objects),
        ))
    }

    /// The same, to bind names in. Its changes fit the others' only while `txn` has its locks.
    pub async fn still_over(
        &self,
        committed: &Rc<Catalog>,
        txn: &dyn Txn,
    ) -> Result<Rc<Catalog>, Failure> {
        if self.has_changes() {
            Box::pin(txn.live()?.confirm_locks()).await?;
        }
        Ok(self.over(committed))
    }

    /// The epoch whose cached plans `txn` may use and add to. A transaction that has changed the
    /// catalog, or gone on to a later one, sees one that is nobody else's, and has none.
    pub fn shared_epoch(&self, txn: &dyn Txn) -> Option<CatalogEpoch> {
        snapshot_epoch(txn).filter(|_| !txn.has_changed_catalog() && self.view_in(txn).is_none())
    }

    /// Whether `txn`'s statements see an older catalog than that of `epoch`.
    pub fn is_behind(&self, epoch: CatalogEpoch, txn: &dyn Txn) -> bool {
        snapshot_epoch(txn)
            .is_none_or(|seen| seen < epoch && self.view().is_none_or(|it| it.epoch < epoch))
    }

    pub(super) fn view(&self) -> Option<&Viewpoint> {
        self.own.as_ref()?.view.as_ref()
    }

    /// Its viewpoint, unless `txn`'s snapshot has since moved past that.
    pub(super) fn view_in(&self, txn: &dyn Txn) -> Option<&Viewpoint> {
        (self.view()).filter(|it| Some(it.epoch) >= snapshot_epoch(txn))
    }

    /// The catalog that says who could read the rows of `txn`'s snapshot, for a statement that was
    /// bound in `bound`. Its own grants count, unless they may rest on others' later ones.
    pub fn of_snapshot(&self, bound: &Rc<Catalog>, txn: &dyn Txn) -> Rc<Catalog> {
        let view = self.view_in(txn);
        let Some(view) = view.filter(|it| !Rc::ptr_eq(&it.then, &it.committed)) else {
            return bound.clone();
        };
        let (then, now) = (&view.then, &view.committed);
        let are_roles_alike = then.cluster().roles().eq(now.cluster().roles())
            && then.cluster().databases().eq(now.cluster().databases());
        let is_all_its_own = |(oid, _): &(&Oid, _)| match now.object(**oid) {
            Some(object) => are_roles_alike && then.object(**oid) == Some(object),
            None => true,
        };
        let own = self.own.iter().flat_map(|own| &own.objects);
        overlay(then, own.filter(is_all_its_own))
    }

    /// Whether nobody could tell, or would mind, if `txn` went on to a later snapshot. A statement that is
    /// under way would mind, since it may yet lend its reader to a routine.
    pub fn may_move_snapshot(&self, txn: &Transaction) -> bool {
        txn.isolation() == Isolation::ReadCommitted
            || !(self.has_read || txn.has_imported_snapshot() || txn.has_plans_in_use())
    }
}

impl Catalogs {
    /// The catalog that `txn`'s statements see.
    pub async fn visible(
        &self,
        database: Oid,
        draft: &Draft,
        txn: &dyn Txn,
    ) -> Result<Rc<Catalog>, Failure> {
        if let Some(view) = draft.view_in(txn) {
            return Ok(view.visible.clone());
        }
        let committed = self.committed(database, txn).await?;
        super::stored::check_exists(&committed)?;
        draft.still_over(&committed, txn).await
    }

    /// What [`visible`](Self::visible) gives, without the transaction's own changes.
    pub async fn visible_of_others(
        &self,
        database: Oid,
        draft: &Draft,
        txn: &dyn Txn,
    ) -> Result<Rc<Catalog>, Failure> {
        match draft.view_in(txn) {
            Some(view) => Ok(view.committed.clone()),
            None => self.committed(database, txn).await,
        }
    }

    /// Has `txn`'s statements see the latest catalog from now on, with its own changes.
    pub(super) async fn rebase(
        &self,
        database: Oid,
        draft: &mut Draft,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        let may_move = draft.may_move_snapshot(txn);
        if may_move {
            txn.move_snapshot().await?;
        }
        let then = self.committed(database, txn).await?;
        let (committed, epoch) = match may_move {
            true => (then.clone(), txn.catalog_epoch()),
            false => self.latest(database).await?,
        };
        let mut visible = draft.still_over(&committed, txn).await?;
        for base in committed.tables().filter(|_| !may_move) {
            // Storage of its own holds only what it has written itself.
            let table = visible.table(base.oid).filter(|it| it.id == base.id);
            if let Some(table) = table.and_then(|it| fit_to_snapshot(it, then.table(base.oid))) {
                Rc::make_mut(&mut visible).put(table.into());
            }
        }
        draft.own_mut().view = Some(Viewpoint {
            epoch,
            committed,
            visible,
            then,
            listed: OnceCell::new(),
            filling: None,
        });
        Ok(())
    }
}

/// `committed`, with some objects put in its place or dropped.
pub(super) fn overlay<'a>(
    committed: &Rc<Catalog>,
    objects: impl IntoIterator<Item = (&'a Oid, &'a Option<Object>)>,
) -> Rc<Catalog> {
    let mut catalog = committed.clone();
    for (oid, object) in objects {
        match object {
            Some(object) => Rc::make_mut(&mut catalog).put(object.clone()),
            None => Rc::make_mut(&mut catalog).remove(*oid),
        }
    }
    catalog
}

/// What to show of `table`, if not itself, to one who reads rows as of when it was `old`.
pub(super) fn fit_to_snapshot(table: &Rc<Table>, old: Option<&Rc<Table>>) -> Option<Table> {
    let was_ready =
        |id| old.is_some_and(|old| old.indexes.iter().any(|it| it.id == id && it.is_readable()));
    // A query would trust such an index to have no nulls, and take its order for another.
    let has_lost_nulls = |column: usize| {
        let was = old.and_then(|old| old.columns.get(column));
        table.columns[column].is_not_null && was.is_some_and(|it| !it.is_not_null)
    };
    let is_ahead = |index: &catalog::Index| {
        let mut columns = index.keys.iter().filter_map(IndexKey::column);
        index.is_readable() && (!was_ready(index.id) || columns.any(has_lost_nulls))
    };
    table.indexes.iter().any(is_ahead).then(|| {
        let mut table = Table::clone(table);
        for index in table.indexes.iter_mut().filter(|it| is_ahead(it)) {
            index.state = IndexState::AheadOfSnapshot;
        }
        table
    })
}

//! What one transaction has to do with the catalog: its own changes, its locks, and the versions of
//! the tables that it writes.

use std::rc::Rc;

use base::TableId;
use bind::definition::{AccessChange, Claim, Hold};
use imbl::{OrdMap, OrdSet, Vector};
use schema::{Catalog, IndexState, Object, Oid, Permit, Table, Version};
use smallvec::SmallVec;
use txn::{CatalogEpoch, Isolation, Transaction};

use super::gate::Leftover;
use super::stored::Entry;
use super::warrant::Warrant;
use super::{Catalogs, snapshot_epoch};
use crate::Failure;

/// Cheap to clone, as a savepoint must. Dropping it tidies up after a rollback.
#[derive(Clone, Default)]
pub struct Draft {
    /// The tables that it may have written, each with the oldest version that it planned for.
    pub(super) admitted: SmallVec<[(Oid, Version); 4]>,
    /// The sequences that it has drawn from, each with the counter that gave the numbers.
    pub(super) drawn: SmallVec<[(Oid, TableId); 1]>,
    /// Those of its statements that write or lock, since it last changed the catalog.
    pub(super) permits: SmallVec<[Rc<Permit>; 4]>,
    /// Until it has, it can move to a later snapshot without anyone being the wiser.
    pub(super) has_read: bool,
    /// Most transactions have none.
    pub(super) own: Option<Rc<Own>>,
}

#[derive(Clone, Default)]
pub struct Own {
    pub held: OrdMap<Claim, Hold>,
    /// `None` for what it has dropped.
    pub objects: OrdMap<Oid, Option<Object>>,
    /// Every row of the catalog that it has written.
    pub entries: OrdSet<Entry>,
    pub leftovers: Vector<Rc<Leftover>>,
    /// Each with the name of the role that had logged in, and that of the database.
    pub access_changes: Vector<(AccessChange, String, String)>,
    /// One for each definition that a revocation could yet undo.
    pub warrants: Vector<Warrant>,
    /// What its statements see, and the epoch that that is based on.
    pub view: Option<(CatalogEpoch, Rc<Catalog>)>,
}

impl Own {
    pub fn has_revoked(&self) -> bool {
        self.access_changes.iter().any(|it| it.0.is_revocation)
    }

    pub fn log_access_changes(&self, outcome: &str) {
        for (AccessChange { account, .. }, user, database) in &self.access_changes {
            tracing::info!(target: "audit", ?user, ?database, change = ?account, outcome, "access changed");
        }
    }
}

impl Draft {
    /// What has been read cannot be unread, nor a number undrawn.
    pub fn go_back_to(&mut self, saved: &Self) {
        (self.admitted, self.own) = (saved.admitted.clone(), saved.own.clone());
        self.permits.clone_from(&saved.permits);
    }

    pub(super) fn own_mut(&mut self) -> &mut Own {
        Rc::make_mut(self.own.get_or_insert_default())
    }

    /// The tables and sequences that must not be changed under it before it commits.
    pub fn relied_on(&self) -> impl Iterator<Item = Oid> {
        let tables = self.admitted.iter().map(|(oid, _)| *oid);
        tables.chain(self.drawn.iter().map(|(oid, _)| *oid))
    }

    pub(super) fn holds(&self, claim: &Claim, hold: Hold) -> bool {
        let held = self.own.as_ref().and_then(|own| own.held.get(claim));
        held.is_some_and(|held| *held >= hold)
    }

    pub(super) fn leftovers(&self) -> impl Iterator<Item = &Rc<Leftover>> {
        self.own.iter().flat_map(|own| &own.leftovers)
    }

    /// `committed`, with its own changes.
    pub fn over(&self, committed: &Rc<Catalog>) -> Rc<Catalog> {
        overlay(committed, self.own.iter().flat_map(|own| &own.objects))
    }

    /// The same, to bind names in. Its changes fit the others' only while `txn` has its locks.
    pub async fn still_over(
        &self,
        committed: &Rc<Catalog>,
        txn: &Transaction,
    ) -> Result<Rc<Catalog>, Failure> {
        if self.own.as_ref().is_some_and(|own| !own.objects.is_empty()) {
            Box::pin(txn.confirm_locks()).await?;
        }
        Ok(self.over(committed))
    }

    /// Whether `txn`'s statements see an older catalog than that of `epoch`.
    pub fn is_behind(&self, epoch: CatalogEpoch, txn: &Transaction) -> bool {
        snapshot_epoch(txn)
            .is_none_or(|seen| seen < epoch && self.view().is_none_or(|it| it.0 < epoch))
    }

    fn view(&self) -> Option<&(CatalogEpoch, Rc<Catalog>)> {
        self.own.as_ref()?.view.as_ref()
    }
}

impl Catalogs {
    /// The catalog that `txn`'s statements see.
    pub async fn visible(
        &self,
        database: Oid,
        draft: &Draft,
        txn: &Transaction,
    ) -> Result<Rc<Catalog>, Failure> {
        if let Some((epoch, view)) = draft.view()
            && Some(*epoch) >= snapshot_epoch(txn)
        {
            return Ok(view.clone());
        }
        let committed = self.committed(database, txn).await?;
        super::stored::check_exists(&committed)?;
        draft.still_over(&committed, txn).await
    }

    /// Has `txn`'s statements see the latest catalog from now on, with its own changes.
    pub(super) async fn rebase(
        &self,
        database: Oid,
        draft: &mut Draft,
        txn: &Transaction,
    ) -> Result<(), Failure> {
        let (latest, epoch) = self.latest(database).await?;
        let mut view = draft.still_over(&latest, txn).await?;
        if txn.isolation() != Isolation::ReadCommitted {
            let then = self.committed(database, txn).await?;
            let own = draft.own_mut();
            for old in then.tables() {
                let is_own = own.objects.contains_key(&old.oid);
                if let Some(table) = view
                    .table(old.oid)
                    .and_then(|it| fit_to_snapshot(it, old, is_own))
                {
                    Rc::make_mut(&mut view).put(table.into());
                }
            }
        }
        draft.own_mut().view = Some((epoch, view));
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
fn fit_to_snapshot(table: &Rc<Table>, old: &Rc<Table>, is_own: bool) -> Option<Table> {
    if table.id != old.id {
        // Another's new storage is empty as of the snapshot. The old can be read, but not written.
        return (!is_own).then(|| Table::clone(old));
    }
    let was_ready = |id| old.indexes.iter().any(|it| it.id == id && it.is_readable());
    let is_ahead = |index: &schema::Index| index.is_readable() && !was_ready(index.id);
    table.indexes.iter().any(is_ahead).then(|| {
        let mut table = Table::clone(table);
        for index in table.indexes.iter_mut().filter(|it| is_ahead(it)) {
            index.state = IndexState::AheadOfSnapshot;
        }
        table
    })
}

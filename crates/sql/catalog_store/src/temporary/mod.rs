//! A session's temporary objects.
//!
//! Their *definitions* stay in the session's [`Draft`], and are laid over each catalog that it uses. So
//! making one starts no epoch, takes no lock on a name, and costs other sessions nothing. Their *rows*
//! are on the shards like any others, and so have the same transactions, savepoints and indexes.
//!
//! A commit lists the storage that outlives it under the session's [`Lease`], and leaves the rest to the
//! `sweeper`. That also gets whatever is still listed when the lease ends. The commit also publishes the
//! permanent objects that they rest on (`grounds`), for other sessions' definitions to heed.

mod grounds;
mod lease;
mod sweeper;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};

use base::{HashMap, SharedCell, TableId};
use binder::definition::{Ground, TemporaryObjects};
use catalog::{Catalog, Object, Oid, OnCommit};
use coordinator::{Transaction, Txn};
use failure::{Cause, Failure};
use imbl::{OrdMap, OrdSet};
use planner::Plan;
use resources::Charge;
use types::{SqlError, SqlState};

use super::stored::Entry;
use super::{Catalogs, Draft, Request, weight};
use crate::Plans;
pub use lease::Lease;

/// Each definition takes time in proportion to how many there are.
const MAX_OBJECTS: usize = 4096;
/// For how many statements a session with temporary objects keeps plans.
const MAX_PLANNED: usize = 256;

type SharedPlans = SharedCell<Plans>;
/// The first keeps the address of the shared ones from being used again.
type OwnPlans = (Weak<SharedPlans>, Rc<SharedPlans>);

/// The part of a draft that outlives its transaction. Cheap to clone.
#[derive(Clone, Default)]
pub struct Temporaries {
    /// As the transaction has them.
    current: Option<Rc<Version>>,
    /// As the last commit left them.
    committed: Option<Rc<Version>>,
    lease: Option<Rc<Lease>>,
}

/// The session's temporary objects between two definitions.
struct Version {
    /// `None` if the transaction has dropped the last of them.
    objects: Option<TemporaryObjects>,
    weights: OrdMap<Oid, usize>,
    _charge: Charge,
    /// The storage that the transaction has given up so far. Its commit takes this.
    discarded: RefCell<OrdSet<TableId>>,
    /// The catalog that they were last laid over, and the result. Plans know a catalog by its address.
    last_overlay: RefCell<Option<(Weak<Catalog>, Rc<Catalog>)>>,
    /// The session's own plans, by the address of those that the statement has for other sessions.
    plans: RefCell<HashMap<usize, OwnPlans>>,
}

fn objects_of(version: &Option<Rc<Version>>) -> impl Iterator<Item = &Object> {
    version
        .iter()
        .flat_map(|it| &it.objects)
        .flat_map(TemporaryObjects::iter)
}

fn grounds_of(version: &Option<Rc<Version>>) -> BTreeSet<Ground> {
    let objects = version.iter().flat_map(|it| &it.objects);
    objects.flat_map(TemporaryObjects::grounds).collect()
}

fn storage_of<'a>(objects: impl Iterator<Item = &'a Object>) -> BTreeSet<TableId> {
    objects.flat_map(Object::storage).collect()
}

impl Temporaries {
    pub fn go_back_to(&mut self, saved: &Self) {
        // Only a commit changes the others.
        let Self {
            current,
            committed: _,
            lease: _,
        } = saved;
        self.current.clone_from(current);
    }

    /// What the session's next transaction begins with.
    pub fn into_next(self) -> Self {
        Self {
            current: self.committed.clone(),
            ..self
        }
    }

    /// `catalog`, with all of them that can stand in it.
    pub fn over(&self, catalog: Rc<Catalog>) -> Rc<Catalog> {
        let Some(Version {
            objects: Some(objects),
            last_overlay,
            ..
        }) = self.current.as_deref()
        else {
            return catalog;
        };
        let beneath = Rc::downgrade(&catalog);
        if let Some((_, known)) = last_overlay
            .borrow()
            .as_ref()
            .filter(|it| it.0.ptr_eq(&beneath))
        {
            return known.clone();
        }
        let catalog = objects.laid_over(catalog);
        last_overlay.replace(Some((beneath, catalog.clone())));
        catalog
    }

    /// Takes them from `after`, in which a definition has `changed` some objects.
    pub fn adopt(
        &mut self,
        after: &Catalog,
        changed: &[Oid],
        mut charge: Charge,
    ) -> Result<(), SqlError> {
        let objects = TemporaryObjects::of(after);
        let (mut weights, mut discarded) = match (&self.current, &objects) {
            (None, None) => return Ok(()),
            (None, _) => Default::default(),
            (Some(old), _) => (old.weights.clone(), old.discarded.borrow().clone()),
        };
        for old in objects_of(&self.current).filter(|it| after.object(it.oid()).is_none()) {
            weights.remove(&old.oid());
        }
        for new in changed
            .iter()
            .filter_map(|it| after.object(*it))
            .filter(Object::is_temporary)
        {
            let row = Entry::of(after.database(), &new).row(&new)?;
            weights.insert(new.oid(), weight::of_row(&row));
        }
        if weights.len() > MAX_OBJECTS {
            let message = format!("a session may have at most {MAX_OBJECTS} temporary objects");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let bytes = weights.values().sum();
        match self
            .current
            .as_ref()
            .is_some_and(|old| bytes <= old.weights.values().sum())
        {
            true => charge.set(bytes),
            false => charge.try_set(bytes)?,
        }
        discarded.extend(
            &storage_of(objects_of(&self.current)) - &storage_of(after.temporary_objects()),
        );
        self.current = Some(Rc::new(Version {
            objects,
            weights,
            _charge: charge,
            discarded: discarded.into(),
            last_overlay: RefCell::default(),
            plans: RefCell::default(),
        }));
        Ok(())
    }

    pub fn object(&self, oid: Oid) -> Option<&Object> {
        objects_of(&self.current).find(|it| it.oid() == oid)
    }

    /// The holder of the session's lease, if it has one.
    pub fn holder(&self) -> Option<i64> {
        self.lease.as_ref().map(|it| it.holder())
    }

    fn has_changed(&self) -> bool {
        self.current.as_ref().map(Rc::as_ptr) != self.committed.as_ref().map(Rc::as_ptr)
    }
}

/// Whether `plan` reads, writes or names anything temporary.
pub fn uses_temporary(plan: &Plan) -> bool {
    let named = plan.permit.needs().resolved.keys().next_back();
    named
        .max(plan.used.last())
        .is_some_and(|it| it.is_temporary())
}

impl Draft {
    /// Whether no temporary object has been defined between the two.
    pub fn has_temporaries_of(&self, other: &Self) -> bool {
        let [own, its] = [self, other].map(|it| it.temporaries.current.as_ref().map(Rc::as_ptr));
        own == its
    }

    pub fn has_temporary(&self) -> bool {
        self.temporaries.current.is_some()
    }

    /// Whether its transaction has defined, dropped and emptied no temporary object.
    pub fn has_committed_temporaries_only(&self) -> bool {
        !self.temporaries.has_changed()
    }

    /// The lease that keeps the session's committed objects, if they need one.
    pub fn temporary_lease(&self) -> Option<Rc<Lease>> {
        let Temporaries {
            committed, lease, ..
        } = &self.temporaries;
        committed.as_ref().and(lease.clone())
    }

    /// Drops them all, between transactions.
    pub fn forget_temporary(&mut self) {
        self.temporaries = Temporaries::default();
    }

    /// Where the session keeps the plans of a statement, unless it can use those that are `shared`.
    pub fn own_plans(&self, shared: &Rc<SharedPlans>) -> Option<Rc<SharedPlans>> {
        let mut all = self.temporaries.current.as_ref()?.plans.borrow_mut();
        if all.len() > MAX_PLANNED {
            all.clear();
        }
        let entry = all.entry(Rc::as_ptr(shared).addr());
        Some(
            entry
                .or_insert_with(|| (Rc::downgrade(shared), Rc::default()))
                .1
                .clone(),
        )
    }

    /// Ends its transaction, whose commit has had this outcome.
    pub fn conclude<T>(&mut self, outcome: &Result<T, Failure>) {
        let own = &mut self.temporaries;
        match outcome {
            _ if !own.has_changed() => {}
            Ok(_) => {
                own.current.take_if(|it| it.objects.is_none());
                own.committed = own.current.clone().inspect(|it| drop(it.discarded.take()));
            }
            // Either version's storage may have its tombstones. The session sees the change, and ends.
            Err(failure) if failure.cause == Cause::OutcomeUnknown => return,
            Err(_) => {}
        }
        self.end();
    }

    /// The tables that the commit must drop or empty.
    fn due_on_commit(&self) -> Vec<Oid> {
        let Temporaries {
            current, committed, ..
        } = &self.temporaries;
        let unchanged = BTreeSet::from_iter(objects_of(committed).map(Object::address));
        let is_due = |object: &&Object| match object {
            Object::Table(table) => match table.on_commit {
                OnCommit::PreserveRows => false,
                OnCommit::DeleteRows => {
                    self.premises.written().any(|it| it == table.oid)
                        || !unchanged.contains(&object.address())
                }
                OnCommit::Drop => true,
            },
            _ => false,
        };
        objects_of(current)
            .filter(is_due)
            .map(Object::oid)
            .collect()
    }
}

impl Catalogs {
    /// Fails unless `txn`'s snapshot still shows the rows of the session's temporary tables. Any statement
    /// may come to use one, by a name that it computes, so this does not go by what `plan` names.
    pub async fn confirm_temporary(
        &self,
        plan: &Plan,
        draft: &RefCell<Draft>,
        txn: &dyn Txn,
    ) -> Result<(), Failure> {
        let live = match uses_temporary(plan) {
            true => Some(txn.live()?),
            false => txn.live().ok(),
        };
        let Some(lease) = draft.borrow().temporary_lease() else {
            return Ok(());
        };
        // Their definitions are today's, and would not suit the rows of another moment.
        if uses_temporary(plan) && live.is_some_and(Transaction::has_imported_snapshot) {
            let what = "using a temporary object under an imported snapshot";
            return Err(SqlError::unsupported(what).into());
        }
        lease.confirm(live.map(Transaction::snapshot)).await
    }

    /// Does all that comes of temporary objects before `txn` commits. Any `request` of the session will do.
    pub async fn settle_temporary(
        &self,
        request: Request<'_>,
        draft: &RefCell<Draft>,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        let mut next = draft.borrow().clone();
        if let due @ [_, ..] = &next.due_on_commit()[..] {
            let request = Request {
                step: binder::definition::Step::Commit(due),
                ..request
            };
            let names = request.names_in(self.visible(request.connected_to, &next, txn).await?);
            let define = |first| request.define(&names, &[], [0; 16], first);
            let done = self
                .number(
                    define(super::oids::Numbers::TRIAL)?,
                    &names.catalog,
                    txn.catalog_epoch(),
                    define,
                )
                .await?;
            next.temporaries
                .adopt(&done.catalog, &[], self.memory.charge())?;
            done.changed
                .iter()
                .for_each(|it| next.premises.note_own_version(*it));
        }
        if next.temporaries.has_changed() {
            self.account_for(&mut next.temporaries, txn).await?;
        }
        draft.replace(next);
        Ok(())
    }

    /// Has `txn` list the storage that it adds, and give up that which it has discarded.
    async fn account_for(
        &self,
        own: &mut Temporaries,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        let [old, new] = [&own.committed, &own.current].map(|it| storage_of(objects_of(it)));
        let discarded = own
            .current
            .iter()
            .flat_map(|it| it.discarded.borrow().clone());
        let mut changes =
            Vec::from_iter(discarded.map(|id| lease::listing(lease::NOBODY, id, true)));
        let [old_grounds, grounds] = [&own.committed, &own.current].map(grounds_of);
        let is_unused = old.is_empty() && old_grounds.is_empty();
        own.lease
            .take_if(|it| is_unused && !it.covers(txn.snapshot()));
        if own.lease.is_none() && !(new.is_empty() && grounds.is_empty()) {
            own.lease = Some(Lease::take(self).await?);
        }
        if let Some(lease) = &own.lease {
            changes.extend(
                old.symmetric_difference(&new)
                    .map(|id| lease.listing(*id, new.contains(id))),
            );
            if grounds != old_grounds {
                changes.push(grounds::publication(lease.holder(), &grounds));
            }
        }
        self.wake_sweeper();
        Ok(lease::write_all(txn, changes).await?)
    }
}

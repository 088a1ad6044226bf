//! Changes a catalog within a transaction: lock, work out the change, hold writers back, store it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use base::Key;
use bind::definition::{AcceptSetting, Alteration, Circumstances, Claim, Hold, Step, define};
use schema::{Actor, Catalog, Namespace, Object, Oid, Relation, SearchPath, Table};
use txn::{Aim, Change, IfHeld, Isolation, Lock, Mode, Transaction};
use value::time::Zone;

use super::gate::{Kind, Leftover};
use super::oids::Oids;
use super::stored::{self, Entry};
use super::{Catalogs, Draft, build};
use crate::Failure;

/// How often a change may find, once it has its locks, that it needs others.
const MAX_ROUNDS: usize = 32;
/// The most definitions in one request, so that it fits in a frame.
const MAX_BATCH: usize = 16;

/// A step, and who takes it.
pub struct Request<'a> {
    pub step: Step<'a>,
    pub actor: Actor,
    pub path: SearchPath,
    pub zone: Zone,
    /// What the literal `'now'` means in it, for good.
    pub now: Option<value::time::Timestamp>,
    pub accept_setting: AcceptSetting<'a>,
    pub if_held: IfHeld,
}

impl Request<'_> {
    fn names_in(&self, catalog: Rc<Catalog>) -> Namespace {
        Namespace {
            catalog,
            path: self.path.clone(),
            zone: self.zone.clone(),
            now: self.now,
            actor: self.actor,
        }
    }
}

pub struct Author<'a> {
    pub(super) catalogs: &'a Catalogs,
    pub(super) database: Oid,
    pub(super) draft: &'a RefCell<Draft>,
    pub txn: &'a mut Transaction,
}

/// An alteration that nothing can now get in the way of.
pub struct Settled {
    pub before: Rc<Catalog>,
    pub alteration: Alteration,
    /// What `before` is, without the transaction's own changes.
    committed: Rc<Catalog>,
    actor: Actor,
}

impl Settled {
    pub fn new_table(&self) -> Option<&Rc<Table>> {
        let mut new =
            (self.alteration.changed.iter()).filter(|oid| self.before.object(**oid).is_none());
        new.find_map(|oid| self.alteration.catalog.table(*oid))
    }
}

impl<'a> Author<'a> {
    pub fn new(
        catalogs: &'a Catalogs,
        database: Oid,
        draft: &'a RefCell<Draft>,
        txn: &'a mut Transaction,
    ) -> Self {
        Self {
            catalogs,
            database,
            draft,
            txn,
        }
    }

    /// Afterwards, a fresh timestamp shows every row that the alteration's work must see.
    pub async fn settle(&mut self, request: &Request<'_>) -> Result<Settled, Failure> {
        let salt = self.catalogs.salt();
        for _ in 0..MAX_ROUNDS {
            let (committed, _) = self.catalogs.latest(self.database).await?;
            let draft = self.draft.borrow().clone();
            let names = request.names_in(draft.still_over(&committed, self.txn).await?);
            stored::check_exists(&names.catalog)?;
            let other_databases = self.catalogs.others(request.step, &names.catalog).await?;
            let define_from = |first_free| {
                let circumstances = Circumstances {
                    names: &names,
                    other_databases: &other_databases,
                    salt,
                    first_free,
                    accept_setting: request.accept_setting,
                };
                define(request.step, circumstances)
            };
            let mut alteration = define_from(Oids::TRIAL)?;
            self.claim_written_tables(&mut alteration);
            let if_held = |claim: &Claim| match alteration.urgent.contains(claim) {
                true => IfHeld::Evict,
                false => request.if_held,
            };
            if (self.hold(&names.catalog, &alteration.claims, if_held)).await? {
                continue;
            }
            if let count @ 1.. = alteration.next_free.0 - Oids::TRIAL.0 {
                let catalogs = self.catalogs;
                alteration = define_from(catalogs.oids.take(count, &catalogs.coordinator).await?)?;
            }
            if !alteration.changed.is_empty() || !alteration.gated.is_empty() {
                self.draft
                    .borrow()
                    .check_admitted(&names.catalog, self.txn.isolation())?;
            }
            self.shut_out(&committed, &alteration.gated, request.if_held)
                .await?;
            if !alteration.numbered.is_empty() {
                (self
                    .txn
                    .outwait_holders(&alteration.numbered, request.if_held))
                .await?;
            }
            // Only now, for the writers that were waited for may have had to draw.
            self.shut_out(&committed, &alteration.restarted, request.if_held)
                .await?;
            self.catch_up(&committed, &alteration).await?;
            let before = names.catalog;
            return Ok(Settled {
                before,
                alteration,
                committed,
                actor: request.actor,
            });
        }
        Err(Failure::concurrent_definition(None))
    }

    /// Its commit will not be checked, so the tables that it has written must stay as they are.
    fn claim_written_tables(&self, alteration: &mut Alteration) {
        if alteration.changed.is_empty() && alteration.gated.is_empty() {
            return;
        }
        for oid in self.draft.borrow().relied_on() {
            let hold = alteration
                .claims
                .entry(Claim::Object(oid))
                .or_insert(Hold::Write);
            *hold = Hold::Write.max(*hold);
        }
    }

    /// Takes those of `claims` that it lacks, in order, and says whether there were any. It is sure
    /// to have them only once it has seen, in a later catalog, that they are the right ones.
    pub(super) async fn hold(
        &mut self,
        catalog: &Catalog,
        claims: &BTreeMap<Claim, Hold>,
        if_held: impl Fn(&Claim) -> IfHeld,
    ) -> Result<bool, Failure> {
        let lacking = claims
            .iter()
            .filter(|(claim, hold)| !self.draft.borrow().holds(claim, **hold));
        let lacking: Vec<_> = lacking
            .map(|(claim, hold)| (claim.clone(), *hold))
            .collect();
        let lock = |(claim, hold): &(Claim, Hold)| {
            let mode = match hold {
                Hold::Rely => Mode::KeyShare,
                Hold::Write => Mode::Share,
                Hold::Amend | Hold::ShutOut => Mode::NoKeyUpdate,
                Hold::Replace => Mode::Update,
            };
            let (aim, if_held) = (Aim::Key, if_held(claim));
            (
                stored::key_of(catalog, claim),
                Change::Lock(Lock { mode, aim, if_held }),
            )
        };
        for batch in lacking.chunks(MAX_BATCH) {
            self.txn.write(batch.iter().map(lock).collect()).await?;
            self.draft
                .borrow_mut()
                .own_mut()
                .held
                .extend(batch.iter().cloned());
        }
        Ok(!lacking.is_empty())
    }

    pub(super) fn may_move_snapshot(&self) -> bool {
        !self.draft.borrow().has_read && !self.txn.has_imported_snapshot()
    }

    /// Moves the snapshot past the writers that have been waited for, if nobody can tell. If it must
    /// stay, the tables that are being changed must not have been rewritten or replaced since.
    async fn catch_up(
        &mut self,
        committed: &Catalog,
        alteration: &Alteration,
    ) -> Result<(), Failure> {
        if self.may_move_snapshot() || self.txn.isolation() == Isolation::ReadCommitted {
            return Ok(self.txn.move_snapshot().await?);
        }
        let then = self.catalogs.committed(self.database, self.txn).await?;
        let mut tables = alteration
            .changed
            .iter()
            .filter_map(|oid| committed.table(*oid));
        let is_elsewhere = |table: &&Rc<Table>| {
            let namesake = match then.relation_in(table.schema, &table.name) {
                Some(Relation::Table(namesake)) => Some(namesake),
                _ => None,
            };
            (then.table(table.oid).or(namesake)).is_some_and(|old| old.id != table.id)
        };
        match tables.find(is_elsewhere) {
            Some(rewritten) => Err(Failure::concurrent_definition(Some(rewritten))),
            None => Ok(()),
        }
    }

    pub async fn store(&mut self, settled: &Settled) -> Result<(), Failure> {
        let Settled {
            before,
            alteration,
            committed,
            actor,
        } = settled;
        let (database, after) = (self.database, &alteration.catalog);
        if alteration.changed.is_empty() {
            return Ok(());
        }
        let mut changes: Vec<_> = alteration
            .discarded
            .iter()
            .copied()
            .map(|id| stored::grave(id, self.txn.catalog_epoch()))
            .collect();
        let mut draft = self.draft.borrow().clone();
        draft.note_definition(*actor, committed, before);
        let user = before.cluster().role_name(actor.login);
        let place = before
            .cluster()
            .database(database)
            .map_or("", |it| &it.name);
        let logged = alteration
            .access_changes
            .iter()
            .map(|it| (it.clone(), user.clone(), place.to_owned()));
        draft.own_mut().access_changes.extend(logged);
        for &oid in &alteration.changed {
            let (old, new) = (before.object(oid), after.object(oid));
            let object = new.as_ref().or(old.as_ref()).expect("it has changed");
            let entry = Entry::of(database, object);
            changes.push(entry.change_to(new.as_ref())?);
            draft.own_mut().entries.insert(entry);
            match &new {
                Some(Object::Table(table)) => changes.extend(build::declared(before, table)),
                Some(Object::Sequence(it))
                    if before.sequence(oid).is_none_or(|old| old.id != it.id) =>
                {
                    let counter = Leftover::new(self.catalogs, Kind::Counter(it.id));
                    draft.own_mut().leftovers.push_back(counter.into());
                }
                _ => {}
            }
            // Its own writes are to the version that it has just made, and need no other's leave.
            draft.admitted.retain(|(table, _)| *table != oid);
            draft.drawn.retain(|(sequence, _)| *sequence != oid);
            draft
                .own_mut()
                .held
                .entry(Claim::Object(oid))
                .or_insert(Hold::Replace);
            draft.own_mut().objects.insert(oid, new);
        }
        self.write(changes).await?;
        self.catalogs.rebase(database, &mut draft, self.txn).await?;
        self.draft.replace(draft);
        Ok(())
    }

    async fn write(&mut self, changes: Vec<(Key, Change)>) -> Result<(), Failure> {
        self.txn.changes_catalog();
        for batch in changes.chunks(MAX_BATCH) {
            self.txn.write(batch.to_vec()).await?;
        }
        Ok(())
    }
}

impl Catalogs {
    /// Takes a step that involves no rows, in a transaction of its own.
    pub async fn alter_apart(
        &self,
        database: Oid,
        request: &Request<'_>,
        lock_timeout: Option<Duration>,
    ) -> Result<Settled, Failure> {
        let (mut txn, draft) = (self.coordinator.begin().await?, RefCell::default());
        txn.set_lock_timeout(lock_timeout);
        let mut author = Author::new(self, database, &draft, &mut txn);
        let settled = author.settle(request).await?;
        assert!(settled.alteration.work.is_empty(), "it involves no rows");
        author.store(&settled).await?;
        self.commit(database, draft.take(), txn).await?;
        Ok(settled)
    }
}

//! Changes a catalog within a transaction: lock, work out the change, hold writers back, store it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use base::{Instant, Key};
use binder::definition::{
    AcceptSetting, Alteration, Circumstances, Claim, Hold, Step, Work, define,
};
use catalog::{Actor, Catalog, Namespace, Object, Oid, Relation, SearchPath, Table};
use coordinator::{Aim, Change, IfHeld, Lock, Mode, Transaction};
use failure::Failure;
use types::SqlError;
use types::time::Zone;

use super::draft::overlay;
use super::gate::{Barred, Kind, Leftover};
use super::oids::Numbers;
use super::premises::Occasion;
use super::stored::{self, Entry};
use super::{Catalogs, Draft, Sponsor, build};

/// How often a change may find, once it has its locks, that it needs others.
const MAX_ROUNDS: usize = 32;
/// The most definitions in one request, so that it fits in a frame.
const MAX_BATCH: usize = 16;
/// How long a revocation waits, for all of its locks together, before it evicts their holders.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(5);

/// A step, and who takes it.
pub struct Request<'a> {
    pub step: Step<'a>,
    pub actor: Actor,
    /// The database that the session is connected to. DROP DATABASE changes another's catalog.
    pub connected_to: Oid,
    pub path: SearchPath,
    pub zone: Zone,
    pub dates: types::time::DateOrder,
    pub vintage: types::Vintage,
    pub cluster_version: base::ClusterVersion,
    /// What the literal `'now'` means in it, for good.
    pub now: Option<types::time::Timestamp>,
    pub accept_setting: AcceptSetting<'a>,
    pub if_held: IfHeld,
}

impl Request<'_> {
    /// Whether it would now build an index whose routines are allowed to fail.
    pub fn may_leave_unreadable(&self, names: &Namespace) -> bool {
        let trial = self.define(names, &[], Default::default(), Numbers::TRIAL);
        trial.is_ok_and(|it| it.work.iter().any(|it| matches!(it, Work::Rebuild { .. })))
    }

    pub(super) fn define(
        &self,
        names: &Namespace,
        other_databases: &[Rc<Catalog>],
        salt: [u8; 16],
        first: Numbers,
    ) -> Result<Alteration, SqlError> {
        let circumstances = Circumstances {
            names,
            other_databases,
            salt,
            vintage: self.vintage,
            first_free: first.oid,
            first_temporary_storage: first.temporary_storage,
            accept_setting: self.accept_setting,
        };
        define(self.step, circumstances)
    }

    /// For `DROP DATABASE`, `catalog` is not of the session's own database, which may have gone.
    pub(super) fn check_session(&self, catalog: &Catalog) -> Result<(), SqlError> {
        stored::check_database(catalog, self.connected_to)?;
        self.actor.check_in(self.connected_to, catalog)
    }

    pub(super) fn names_in(&self, catalog: Rc<Catalog>) -> Namespace {
        Namespace {
            replication_role: catalog::ReplicationRole::Origin,
            catalog,
            path: self.path.clone(),
            zone: self.zone.clone(),
            dates: self.dates,
            intervals: Default::default(),

            vintage: self.vintage,
            now: self.now,
            cluster_version: self.cluster_version,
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
    pub committed: Rc<Catalog>,
    actor: Actor,
    connected_to: Oid,
    /// The tables whose rewrites will copy rows that the snapshot does not show.
    newer_rows: Vec<Oid>,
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
        let (catalogs, salt) = (self.catalogs, self.catalogs.salt());
        let deadline = self.timeout_at();
        for _ in 0..MAX_ROUNDS {
            let (committed, epoch) = self.catalogs.latest(self.database).await?;
            let draft = self.draft.borrow().clone();
            let names = request.names_in(draft.still_over(&committed, self.txn).await?);
            stored::check_exists(&names.catalog)?;
            // It may have waited for a lock since its statement was allowed to begin.
            request.check_session(&names.catalog)?;
            let other_databases = self.catalogs.others(request.step, &names.catalog).await?;
            let define_from = |first| request.define(&names, &other_databases, salt, first);
            let mut alteration = define_from(Numbers::TRIAL)?;
            if alteration.revokes {
                // Even if it then finds that whoever it has waited for has done the same.
                self.draft.borrow_mut().own_mut().has_revoked = true;
            }
            self.claim_what_it_relies_on(&committed, &mut alteration);
            let if_held = |claim: &Claim| match evictable(&names.catalog, &alteration, claim) {
                Some(roles) if roles.is_empty() => (request.if_held, None),
                roles => (catalogs.evicting_at(deadline), roles),
            };
            if (self.hold(&names.catalog, &alteration.claims, if_held)).await? {
                continue;
            }
            if request.cluster_version >= base::ClusterVersion::V8 {
                let holder = draft.temporaries.holder();
                (catalogs.spare_temporary(&names.catalog, &alteration, holder)).await?;
            }
            let alteration =
                (catalogs.number(alteration, &names.catalog, epoch, define_from)).await?;
            if !alteration.changed.is_empty() || !alteration.gated.is_empty() {
                (self.draft.borrow()).check(&committed, Occasion::Advance)?;
            }
            (self.hold_others_back(&committed, &alteration, request.if_held, deadline)).await?;
            let newer_rows = self
                .catch_up(&committed, &names.catalog, &alteration)
                .await?;
            let define_in = |past| {
                let names = request.names_in(past);
                (request.define(&names, &other_databases, salt, Numbers::TRIAL)).map(drop)
            };
            (self.check_past_authority(request, (&committed, &names.catalog), define_in)).await?;
            // What it makes is its own already, for its work may draw from a new sequence.
            let (before, changed) = (names.catalog, alteration.changed.iter());
            for oid in changed.filter(|it| before.object(**it).is_none()) {
                let mut draft = self.draft.borrow_mut();
                (draft.own_mut().held).insert(Claim::Object(*oid), Hold::Replace);
            }
            return Ok(Settled {
                before,
                alteration,
                committed,
                actor: request.actor,
                connected_to: request.connected_to,
                newer_rows,
            });
        }
        Err(Failure::concurrent_definition(None))
    }

    /// When a revocation that begins now starts to evict. A retry has only what is left of the timeout, or
    /// whoever could fail each run could put it off for ever.
    fn timeout_at(&self) -> Instant {
        let [first, this] = [self.txn.first_run(), self.txn.id()].map(|it| it.start().0);
        let spent = Duration::from_nanos(this.saturating_sub(first));
        self.catalogs.now() + REVOCATION_TIMEOUT.saturating_sub(spent)
    }

    /// Returns once nobody whom `alteration` would fail can commit.
    async fn hold_others_back(
        &mut self,
        committed: &Catalog,
        alteration: &Alteration,
        if_held: IfHeld,
        deadline: Instant,
    ) -> Result<(), Failure> {
        let catalogs = self.catalogs;
        let is_urgent = |oid: &Oid| alteration.urgent.contains(&Claim::Object(*oid));
        let (urgent, others): (Vec<_>, Vec<_>) =
            alteration.gated.iter().copied().partition(is_urgent);
        if !urgent.is_empty() {
            // Their writers are waited for apart, so that only they can put off a revocation.
            self.shut_out(committed, Barred::writers(&others), if_held)
                .await?;
        }
        let evicts = !urgent.is_empty() || (others.is_empty() && !alteration.urgent.is_empty());
        let if_held = || match evicts {
            true => catalogs.evicting_at(deadline),
            false => if_held,
        };
        let gated = Barred {
            writers: &alteration.gated,
            readers: &alteration.seized,
            awaits_readers: alteration.awaits_readers,
        };
        self.shut_out(committed, gated, if_held()).await?;
        if !alteration.numbered.is_empty() {
            (self.txn.outwait_holders(&alteration.numbered, if_held())).await?;
        }
        // Only now, for the writers that were waited for may have had to draw.
        (self.shut_out(committed, Barred::writers(&alteration.restarted), if_held())).await?;
        self.seize_table_tombstones(alteration, deadline).await
    }

    /// A transaction that a revocation has evicted keeps its locks at other shards until its client
    /// ends it. If it was discarding the same storage, those include that storage's tombstone.
    async fn seize_table_tombstones(
        &mut self,
        alteration: &Alteration,
        deadline: Instant,
    ) -> Result<(), Failure> {
        if alteration.urgent.is_empty() {
            return Ok(());
        }
        for batch in alteration.discarded.chunks(MAX_BATCH) {
            let (mode, aim, if_held) =
                (Mode::Update, Aim::Key, self.catalogs.evicting_at(deadline));
            let table_tombstones = (batch.iter())
                .map(|id| stored::table_tombstone(*id, self.txn.catalog_epoch(), None).0);
            let locks =
                table_tombstones.map(|key| (key, Change::Lock(Lock { mode, aim, if_held })));
            self.txn.write(locks.collect()).await?;
        }
        Ok(())
    }

    /// From now on a change to what it has written waits for it. It waits itself for any change that
    /// is under way to what it has read, which would fail its commit.
    fn claim_what_it_relies_on(&self, committed: &Catalog, alteration: &mut Alteration) {
        if alteration.changed.is_empty() && alteration.gated.is_empty() {
            return;
        }
        let draft = self.draft.borrow();
        let read = self
            .catalogs
            .contested(&draft, draft.premises.read(), committed, self.txn);
        let read = read.map(|(oid, _)| oid);
        let written = draft.premises.changed().map(|oid| (oid, Hold::Write));
        for (oid, least) in written.chain(read.map(|oid| (oid, Hold::Rely))) {
            let hold = alteration.claims.entry(Claim::Object(oid)).or_insert(least);
            *hold = least.max(*hold);
        }
    }

    /// Takes those of `claims` that it lacks, in order, and says whether there were any. It is sure
    /// to have them only once it has seen, in a later catalog, that they are the right ones.
    /// `if_held` also gives the roles that a claim may evict, if it may not evict just anyone.
    pub(super) async fn hold(
        &mut self,
        catalog: &Catalog,
        claims: &BTreeMap<Claim, Hold>,
        if_held: impl Fn(&Claim) -> (IfHeld, Option<Arc<[u32]>>),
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
            let (aim, (if_held, _)) = (Aim::Key, if_held(claim));
            (
                stored::key_of(catalog, claim),
                Change::Lock(Lock { mode, aim, if_held }),
            )
        };
        // Each wait before an eviction must know how much of the timeout the earlier ones have left.
        let evicts = (lacking.iter()).any(|(claim, _)| if_held(claim).0.evicts_after().is_some());
        for batch in lacking.chunks(if evicts { 1 } else { MAX_BATCH }) {
            self.txn.set_evictable(if_held(&batch[0].0).1);
            self.txn.write(batch.iter().map(lock).collect()).await?;
            self.txn.set_evictable(None);
            self.draft
                .borrow_mut()
                .own_mut()
                .held
                .extend(batch.iter().cloned());
        }
        Ok(!lacking.is_empty())
    }

    /// Moves the snapshot past the writers that have been waited for, if nobody can tell. If it must
    /// stay, the tables that are being changed must not have been rewritten or replaced since.
    /// Returns those that are to be rewritten, and have rows that it does not show.
    async fn catch_up(
        &mut self,
        committed: &Catalog,
        before: &Catalog,
        alteration: &Alteration,
    ) -> Result<Vec<Oid>, Failure> {
        if self.draft.borrow().may_move_snapshot(self.txn) {
            self.txn.move_snapshot().await?;
            return Ok(Vec::new());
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
        if let Some(rewritten) = tables.find(is_elsewhere) {
            return Err(Failure::concurrent_definition(Some(rewritten)));
        }
        self.check_nothing_unseen_is_lost(committed, before, alteration)
            .await?;
        let mut newer_rows = Vec::new();
        for work in &alteration.work {
            if let Work::Rewrite { from, .. } = work
                && committed.table(from.oid).is_some_and(|it| it.id == from.id)
                && self.txn.has_missed_changes_to(from.id).await?
            {
                newer_rows.push(from.oid);
            }
        }
        Ok(newer_rows)
    }

    /// A migration that copies rows and then drops their table or their column, or puts another in its
    /// place, has copied only what its snapshot shows. To lose any later change is a conflict, as to
    /// overwrite it would be.
    async fn check_nothing_unseen_is_lost(
        &self,
        committed: &Catalog,
        before: &Catalog,
        alteration: &Alteration,
    ) -> Result<(), Failure> {
        let is_swapped = |oid: &&Oid| {
            let versions = [committed, before, &alteration.catalog].map(|it| it.table(**oid));
            matches!(versions, [Some(first), Some(old), Some(new)] if swaps_a_column(first, old, new))
        };
        let swapped = alteration.changed.iter().filter(is_swapped);
        let retired = alteration.retired.iter().chain(swapped);
        for old in retired.filter_map(|oid| committed.table(*oid)) {
            let is_used = self.draft.borrow().premises.has_read(old.oid);
            if is_used && self.txn.has_missed_changes_to(old.id).await? {
                return Err(Failure::unseen_rows(Some(old)));
            }
        }
        Ok(())
    }

    pub async fn store(&mut self, settled: &Settled) -> Result<(), Failure> {
        let (before, alteration) = (&settled.before, &settled.alteration);
        let (after, changed) = (&alteration.catalog, &alteration.changed);
        if changed.is_empty() {
            return Ok(());
        }
        let mut draft = self.draft.borrow().clone();
        (changed.iter()).for_each(|it| draft.premises.note_own_version(*it));
        // A default that its work has called may have made temporary objects, which `after` lacks.
        let outcome = match draft.has_temporary() {
            true => {
                let schema = after.schema(Oid::TEMPORARY_SCHEMA).map(|it| &it.oid);
                let own = changed
                    .iter()
                    .chain(schema)
                    .map(|it| (*it, after.object(*it)));
                overlay(&draft.over(&settled.committed), &BTreeMap::from_iter(own))
            }
            false => after.clone(),
        };
        (draft.temporaries).adopt(&outcome, changed, self.catalogs.memory.charge())?;
        for new in changed.iter().filter_map(|it| after.sequence(*it)) {
            if before.sequence(new.oid).is_none_or(|old| old.id != new.id) {
                let counter = Leftover::new(self.catalogs, Kind::Counter(new.id));
                draft.own_mut().leftovers.push_back(counter.into());
            }
        }
        if changed.iter().any(|it| !it.is_temporary()) {
            self.store_permanent(settled, &mut draft).await?;
        }
        (self.catalogs.rebase(self.database, &mut draft, self.txn)).await?;
        self.draft.replace(draft);
        Ok(())
    }

    async fn store_permanent(
        &mut self,
        settled: &Settled,
        draft: &mut Draft,
    ) -> Result<(), Failure> {
        let Settled {
            before,
            alteration,
            committed,
            actor,
            ..
        } = settled;
        let (database, after) = (self.database, &alteration.catalog);
        let start = Some(self.txn.id().start());
        let mut changes: Vec<_> = (alteration.discarded.iter().copied())
            .filter(|id| !id.is_temporary())
            .map(|id| stored::table_tombstone(id, self.txn.catalog_epoch(), start))
            .collect();
        draft.note_definition(*actor, settled.connected_to, committed, before, alteration);
        draft.note_built_indexes(before, alteration);
        let own = draft.own_mut();
        own.note_access_changes(&alteration.access_changes, *actor, before);
        own.newer_rows.extend(settled.newer_rows.iter().copied());
        let is_charged = !alteration.only_removes && !before.rights(actor.current).is_superuser();
        let mut growth_bytes = 0;
        for &oid in alteration.changed.iter().filter(|it| !it.is_temporary()) {
            let (old, new) = (before.object(oid), after.object(oid));
            let object = new.as_ref().or(old.as_ref()).expect("it has changed");
            let entry = Entry::of(database, object);
            let (key, change) = entry.change_to(new.as_ref())?;
            let gain = &mut draft.own_mut().gain;
            let grown_bytes = gain.note(committed, oid, &change);
            if is_charged && grown_bytes > 0 {
                gain.charge(object);
            }
            growth_bytes += grown_bytes;
            changes.push((key, change));
            draft.own_mut().entries.insert(entry);
            if let Some(Object::Table(table)) = &new {
                changes.extend(build::declared(before, table, &self.catalogs.coordinator));
            }
            draft.own_mut().objects.insert(oid, new);
        }
        if growth_bytes > 0 && !alteration.only_removes {
            (draft.own_mut().gain).check(committed, self.catalogs.max_weight_bytes)?;
            draft.check_shares(committed, self.catalogs.max_weight_bytes)?;
        }
        self.write(changes).await
    }

    async fn write(&mut self, changes: Vec<(Key, Change)>) -> Result<(), Failure> {
        self.txn.changes_catalog();
        for batch in changes.chunks(MAX_BATCH) {
            self.txn.write(batch.to_vec()).await?;
        }
        Ok(())
    }
}

/// The roles from which `alteration` may take `claim`, unless it may take it from anyone.
fn evictable(before: &Catalog, alteration: &Alteration, claim: &Claim) -> Option<Arc<[u32]>> {
    let losers = || alteration.losers(before, claim).into_iter();
    (!alteration.urgent.contains(claim)).then(|| losers().map(|role| role.0).collect())
}

/// Whether a column takes, between `old` and `new`, the name that another had in `first`.
fn swaps_a_column(first: &Table, old: &Table, new: &Table) -> bool {
    let mut named = (new.visible_columns())
        .filter(|(at, column)| old.columns.get(*at).is_none_or(|it| it.name != column.name));
    named.any(|(at, column)| {
        let mut others = first.visible_columns().filter(|(other, _)| *other != at);
        others.any(|(other, it)| it.name == column.name && new.columns[other].is_visible())
    })
}

impl Catalogs {
    fn evicting_at(&self, deadline: Instant) -> IfHeld {
        let left = deadline - self.now().min(deadline);
        let after_millis = u16::try_from(left.as_millis()).unwrap_or(u16::MAX);
        IfHeld::Evict { after_millis }
    }

    /// Takes a step that involves no rows, in a transaction of its own. It leaves the sponsor's shield
    /// raised, unless it fails before its commit.
    pub async fn alter_apart(
        &self,
        database: Oid,
        request: &Request<'_>,
        sponsor: &Sponsor,
    ) -> Result<Settled, Failure> {
        sponsor.shield.lower();
        let (mut txn, draft) = (self.begin_for(sponsor).await?, RefCell::new(Draft::new()));
        let mut author = Author::new(self, database, &draft, &mut txn);
        let settled = author.settle(request).await?;
        assert!(settled.alteration.work.is_empty(), "it involves no rows");
        author.store(&settled).await?;
        sponsor.shield.raise();
        let committed = self.commit(database, draft.into_inner(), txn).await?;
        sponsor.last_commit.update(|last| committed.or(last));
        Ok(settled)
    }
}

//! What it takes to get from one catalog to the next, worked out from their difference.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use base::TableId;
use catalog::{
    Catalog, IndexState, Object, Oid, Persistence, Relation, Securable, Source, Table, Version,
};

use super::AccessChange;
use super::access_change::losers;
use super::dependency::{depended_on, dependencies};
use super::editor::Editor;
use super::expression::columns_read;
use super::work::{Conversion, Work};

/// A pass over a statement's claims is charged for only past this many.
const FREE_CLAIMS: usize = 256;
const EFFORT_FOR_A_CLAIM: usize = 128;

pub struct Alteration {
    /// As it is to be.
    pub catalog: Rc<Catalog>,
    /// The objects that are made, changed or dropped.
    pub changed: Vec<Oid>,
    /// While these are held, no other alteration can make this one wrong.
    pub claims: BTreeMap<Claim, Hold>,
    /// The claims of a revocation, which are taken from a holder that keeps it waiting. Otherwise
    /// the role that is losing a right could keep it for ever, by holding a lock.
    pub urgent: BTreeSet<Claim>,
    /// The tables whose writers must be held back, from before the work until the commit.
    pub gated: Vec<Oid>,
    /// The tables and views whose readers must not commit a write anywhere, for as long.
    pub seized: Vec<Oid>,
    /// Whether it is `LOCK`, and so waits even for those of their readers that have yet to write.
    pub awaits_readers: bool,
    /// The sequences that will give other numbers or lose their names, from which nobody else may draw until the commit.
    pub restarted: Vec<Oid>,
    /// The tables whose defaults draw from those. Their open writers are let finish first.
    pub numbered: Vec<TableId>,
    /// In the order in which to do it.
    pub work: Vec<Work>,
    /// The tables whose stored values are lost to their users: they are dropped, emptied or renamed,
    /// their schema is renamed, a column's values are gone, or a view no longer reads them.
    pub retired: Vec<Oid>,
    /// Storage that nothing will refer to.
    pub discarded: Vec<TableId>,
    /// The index that IF NOT EXISTS has found, if that is still being built and so may never exist.
    pub awaited_index: Option<Oid>,
    /// Those that a REINDEX CONCURRENTLY is to rebuild, in later steps.
    pub indexes_to_twin: Vec<Oid>,
    /// The first that it has not used.
    pub next_free: Oid,
    /// The first temporary storage that it has not used.
    pub next_temporary_storage: TableId,
    /// Whether it has dropped anything with `CASCADE`, which reaches other sessions' temporary objects too.
    pub cascades: bool,
    pub access_changes: Vec<AccessChange>,
    /// Whether its client will take a right to be gone. Another may have revoked that a moment ago.
    pub revokes: bool,
    /// Whether it only takes things away. That may lengthen a definition a little, but not again and again.
    pub only_removes: bool,
    pub notices: Vec<String>,
    pub warnings: Vec<types::SqlError>,
}

impl Alteration {
    /// Fails if it would break an invariant of a table that it changes, or of one that refers to such a table.
    /// That is a bug, but an error loses nothing. A table that is broken already may still be altered or dropped.
    pub(super) fn check_invariants(&self, before: &Catalog) -> Result<(), types::SqlError> {
        let after = &self.catalog;
        let children = self.changed.iter().flat_map(|oid| after.referrers(*oid));
        let oids = BTreeSet::from_iter(children.map(|it| it.0.oid).chain(self.changed.clone()));
        for table in oids.into_iter().filter_map(|it| after.table(it)) {
            if let Some(invariant) = after.find_broken_invariant(table)
                && (before.table(table.oid))
                    .is_none_or(|it| before.find_broken_invariant(it).is_none())
            {
                let name = &table.name;
                let message =
                    format!("this would break an invariant of table \"{name}\": {invariant}");
                return Err(types::SqlError::internal(message));
            }
        }
        Ok(())
    }

    /// The roles that lose a right by its change to what `claim` guards. A revocation may evict those
    /// even where its author is not in charge, as a mere grantor or a group's admin is not.
    pub fn losers(&self, before: &Catalog, claim: &Claim) -> Vec<Oid> {
        match claim {
            Claim::Object(oid) if self.revokes => losers(before, &self.catalog, *oid),
            _ => Vec::new(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    Object(Oid),
    /// A name that is being taken, within a schema or a database, or else within the cluster.
    Name(Option<Oid>, String),
    /// The gates that were put up at this time. Their keeper holds it for as long as it keeps them.
    Gates(base::Timestamp),
}

impl Claim {
    /// One for all of a holder's, or transactions could exceed their bound together.
    pub(super) fn settings_of(holder: Option<Oid>) -> Self {
        Self::Name(None, format!("settings of {holder:?}"))
    }

    pub(super) fn default_acl(
        database: Oid,
        role: Oid,
        schema: Option<Oid>,
        kind: Securable,
    ) -> Self {
        let name = format!("default privileges {role} {schema:?} {kind:?}");
        Self::Name(Some(database), name)
    }
}

/// Weakest first. They conflict as PostgreSQL's four row locks do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hold {
    /// It must not be replaced.
    Rely,
    /// It must not be amended either, nor its writers shut out.
    Write,
    /// It changes, but in no way that matters to what relies on it.
    Amend,
    /// The same, and it has no other writers meanwhile.
    ShutOut,
    Replace,
}

impl Editor<'_> {
    pub fn finish(mut self, is_meant_to_revoke: bool) -> Alteration {
        let work = self.settle_rows();
        self.record_personal_schemas();
        self.mark_tables_with_nothing_old();
        let before = self.before();
        let is_changed = |oid: &Oid| before.object(*oid) != self.catalog().object(*oid);
        let mut changed: BTreeSet<Oid> = self.touched.iter().copied().filter(is_changed).collect();
        let fenced = self.tables_to_fence(&changed);
        let seized = self.relations_to_seize(&changed);
        let extended = self.fence_writers(&fenced);
        changed.extend(&fenced);
        let locked = self.mark_locked_tables();
        changed.extend(&locked);
        for &oid in seized.difference(&extended) {
            if self.catalog().table(oid).is_some() {
                self.change_table(oid, |_, table| table.oldest_reader = table.version);
            }
        }
        let claims = self.claims(&changed, &fenced, &work);
        let gated = fenced.iter().chain(&locked);
        // Nothing waits for the writers of a database that is dropped: their commits fail.
        let is_left = self
            .catalog()
            .cluster()
            .database(before.database())
            .is_some();
        let gated = gated.filter(|oid| is_left && before.table(**oid).is_some());
        let is_restarted = |oid: &Oid| {
            let new = self.catalog().sequence(*oid);
            let old = before.sequence(*oid).filter(|_| is_left);
            old.is_some_and(|old| new.is_none_or(|new| !new.continues(old)))
        };
        let restarted = Vec::from_iter(changed.iter().copied().filter(is_restarted));
        let kept = restarted.iter().copied();
        let kept = Vec::from_iter(kept.filter(|oid| self.catalog().sequence(*oid).is_some()));
        let access_change = |oid: &Oid| AccessChange::between(before, self.catalog(), *oid);
        let access_changes = Vec::from_iter(changed.iter().filter_map(access_change));
        Alteration {
            urgent: self.urgent(&changed, &claims, is_meant_to_revoke),
            revokes: is_meant_to_revoke || access_changes.iter().any(|it| it.is_revocation),
            only_removes: false,
            access_changes,
            numbered: numbered_by(before, &kept),
            restarted,
            gated: BTreeSet::from_iter(gated.copied()).into_iter().collect(),
            seized: seized.into_iter().filter(|_| is_left).collect(),
            awaits_readers: !self.seized.is_empty(),
            retired: self.retired(&changed),
            discarded: discarded(before, self.catalog(), &changed),
            changed: changed.into_iter().collect(),
            catalog: self.names.catalog,
            claims,
            work,
            awaited_index: self.awaited_index,
            indexes_to_twin: self.indexes_to_twin,
            next_free: self.next_free,
            next_temporary_storage: self.next_temporary_storage,
            cascades: self.cascades,
            notices: self.notices,
            warnings: self.warnings,
        }
    }

    /// Only whoever is in charge of an object may evict all who have locked it.
    fn urgent(
        &self,
        changed: &BTreeSet<Oid>,
        claims: &BTreeMap<Claim, Hold>,
        is_meant_to_revoke: bool,
    ) -> BTreeSet<Claim> {
        let (before, after, rights) = (self.before(), self.catalog(), self.rights());
        let (mut urgent, mut restricts_a_role) = (BTreeSet::new(), false);
        for &oid in changed {
            if let Some(old) = before.cluster().role(oid) {
                restricts_a_role |= after.cluster().role(oid).is_none_or(|new| {
                    new.has_lost_from(old)
                        || (&new.password, new.valid_until) != (&old.password, old.valid_until)
                });
            } else if let Some(owner) = before.object(oid).and_then(|it| it.owner())
                && AccessChange::between(before, after, oid).is_some_and(|it| it.is_revocation)
                && rights.acts_as(owner)
            {
                urgent.insert(Claim::Object(oid));
            }
        }
        // It may find nothing to revoke only because the grant is still open.
        for &oid in self.touched.iter().filter(|_| is_meant_to_revoke) {
            match before.object(oid).filter(|_| !changed.contains(&oid)) {
                Some(Object::Role(_)) => restricts_a_role = true,
                Some(it) if it.owner().is_some_and(|it| rights.acts_as(it)) => {
                    urgent.insert(Claim::Object(oid));
                }
                _ => {}
            }
        }
        if restricts_a_role && rights.has_attribute(|it| it.creates_roles) {
            let is_of_roles = |claim: &&Claim| match claim {
                Claim::Object(oid) => {
                    matches!(
                        before.object(*oid),
                        Some(Object::Role(_) | Object::Setting(_))
                    )
                }
                Claim::Name(..) | Claim::Gates(_) => true,
            };
            base::effort::spend(EFFORT_FOR_A_CLAIM * claims.len().saturating_sub(FREE_CLAIMS));
            urgent.extend(claims.keys().filter(is_of_roles).cloned());
        }
        if self.disowns || !urgent.is_empty() {
            // The revocation takes effect only with the rest of its statement, as in DROP OWNED.
            let is_in_charge = |claim: &&Claim| match claim {
                Claim::Object(oid) => match before.object(*oid) {
                    Some(Object::DefaultAcl(it)) => rights.acts_as(it.role),
                    // Whoever may drop it gains nothing by failing its holders as well.
                    Some(_) if self.disowns && after.object(*oid).is_none() => true,
                    object => {
                        (object.and_then(|it| it.owner())).is_some_and(|it| rights.acts_as(it))
                    }
                },
                Claim::Name(..) | Claim::Gates(_) => false,
            };
            urgent.extend(claims.keys().filter(is_in_charge).cloned());
        }
        urgent
    }

    /// Gives each of these tables a version that fails older plans, and returns those that are only extended.
    fn fence_writers(&mut self, fenced: &BTreeSet<Oid>) -> BTreeSet<Oid> {
        let before = self.before();
        let is_extended = |oid: &Oid| {
            let versions = before.table(*oid).zip(self.catalog().table(*oid));
            versions.is_some_and(|(old, new)| only_extends(old, new, self.conversions.get(oid)))
        };
        let extended = BTreeSet::from_iter(fenced.iter().copied().filter(is_extended));
        for &oid in fenced {
            if self.catalog().table(oid).is_some() {
                self.change_table(oid, |_, table| {
                    let since = table.only_extended_since();
                    table.version = Version(table.version.0 + 1);
                    table.oldest_writer = table.version;
                    table.extended = extended.contains(&oid).then_some((since, table.version));
                });
            }
        }
        extended
    }

    /// Gives a new version to each table whose writers are shut out by LOCK, and returns those.
    fn mark_locked_tables(&mut self) -> Vec<Oid> {
        let shut = self.held.iter().filter(|(_, hold)| **hold >= Hold::ShutOut);
        let tables = shut.filter_map(|(oid, _)| self.catalog().table(*oid));
        let locked = Vec::from_iter(tables.map(|table| table.oid));
        for &oid in &locked {
            self.change_table(oid, |_, table| {
                table.version = Version(table.version.0 + 1);
                table.oldest_writer = table.version;
            });
        }
        locked
    }

    /// Those for which a plan made under the old catalog would write the wrong things.
    fn tables_to_fence(&self, changed: &BTreeSet<Oid>) -> BTreeSet<Oid> {
        let (before, mut fenced) = (self.before(), BTreeSet::new());
        for &oid in changed {
            let (old, new) = (before.table(oid), self.catalog().table(oid));
            if old.is_some_and(|old| new.is_none_or(|new| matters_to_writers(old, new))) {
                fenced.insert(oid);
            }
            // A parent's writers must learn of a new child.
            let keys = new.into_iter().flat_map(|new| new.foreign_keys());
            let added = keys.filter(|(it, _)| before.constraint(it.oid).is_none());
            if !base::planted!("tell-no-parent-of-a-new-child") {
                let parents = added.filter_map(|(_, key)| self.catalog().table(key.parent));
                let stores = parents.flat_map(|it| self.catalog().with_descendants(it));
                fenced.extend(stores.map(|it| it.oid));
            }
        }
        fenced.retain(|oid| before.table(*oid).is_some());
        fenced
    }

    fn retired(&self, changed: &BTreeSet<Oid>) -> Vec<Oid> {
        let (before, after, mut retired) = (self.before(), self.catalog(), BTreeSet::new());
        for &oid in changed {
            match (before.object(oid), after.object(oid)) {
                (Some(Object::Table(old)), _) if self.loses_values(&old) => _ = retired.insert(oid),
                (Some(Object::Schema(old)), Some(Object::Schema(new))) if old.name != new.name => {
                    retired.extend(
                        before
                            .tables()
                            .filter(|it| it.schema == oid)
                            .map(|it| it.oid),
                    );
                }
                (Some(Object::View(old)), Some(Object::View(new)))
                    if old.sources != new.sources =>
                {
                    retired.extend(&beneath(before, oid) - &beneath(after, oid));
                }
                _ => {}
            }
        }
        retired.into_iter().collect()
    }

    fn loses_values(&self, old: &Table) -> bool {
        let Some(new) = self.catalog().table(old.oid) else {
            return true;
        };
        let conversion = self.conversions.get(&old.oid);
        let is_lost = |at: usize| {
            let value = conversion.and_then(|it| it.values.get(&at));
            !new.columns[at].is_visible() || value.is_some_and(|it| !columns_read(it).contains(&at))
        };
        (new.id != old.id && !conversion.is_some_and(|it| it.must_rewrite))
            || (new.schema, &new.name) != (old.schema, &old.name)
            || old.visible_columns().any(|(at, _)| is_lost(at))
    }

    /// Those for whose readers PostgreSQL would wait. Each such table is also fenced or locked.
    fn relations_to_seize(&self, changed: &BTreeSet<Oid>) -> BTreeSet<Oid> {
        let (before, after) = (self.before(), self.catalog());
        let is_seized = |oid: &Oid| match before.relation(*oid) {
            Some(Relation::Table(old)) => {
                (after.table(*oid)).is_none_or(|new| matters_to_readers(old, new))
            }
            Some(Relation::View(old)) => after.view(*oid).is_none_or(|new| !new.is_like(old)),
            _ => false,
        };
        let seized = changed.iter().copied().filter(is_seized);
        seized.chain(self.seized.iter().copied()).collect()
    }

    fn claims(
        &self,
        changed: &BTreeSet<Oid>,
        fenced: &BTreeSet<Oid>,
        work: &[Work],
    ) -> BTreeMap<Claim, Hold> {
        let (before, mut claims) = (self.before(), BTreeMap::new());
        let mut claim = |claim, hold: Hold| {
            let exists = |oid| before.object(oid).is_some();
            if !matches!(claim, Claim::Object(oid) if !exists(oid)) {
                let held = claims.entry(claim).or_insert(hold);
                *held = hold.max(*held);
            }
        };
        (self.held.iter()).for_each(|(oid, hold)| claim(Claim::Object(*oid), *hold));
        // What it leaves as it finds it, a rival may be changing. It must then come after that rival.
        (self.touched.iter()).for_each(|oid| claim(Claim::Object(*oid), Hold::Amend));
        (self.sought.iter()).for_each(|name| claim(name.clone(), Hold::Replace));
        for &oid in changed {
            let roles = [before, self.catalog()].map(|it| it.cluster().role(oid));
            if let [Some(old), Some(new)] = roles
                && (new.member_of.iter())
                    .any(|it| old.member_of.iter().all(|had| had.group != it.group))
            {
                // Two new memberships that are each harmless could close a circle between them.
                claim(
                    Claim::Name(None, "memberships of roles".to_owned()),
                    Hold::Replace,
                );
            }
            let is_amended = roles.iter().all(Option::is_some)
                || (before.table(oid).is_some() && !fenced.contains(&oid));
            let hold = if is_amended {
                Hold::Amend
            } else {
                Hold::Replace
            };
            claim(Claim::Object(oid), hold);
            let Some(new) = self.catalog().object(oid) else {
                continue;
            };
            for dependency in self.dependencies_to_hold(&new, work) {
                claim(Claim::Object(dependency), Hold::Rely);
            }
            for role in new.roles().into_iter().filter(|it| *it >= Oid::FIRST_FREE) {
                claim(Claim::Object(role), Hold::Rely);
            }
            let old_names = before.object(oid).map(|old| names_of(before, &old));
            for name in names_of(before, &new) {
                if old_names.as_ref().is_none_or(|old| !old.contains(&name)) {
                    claim(name, Hold::Replace);
                }
            }
        }
        claims
    }

    /// A change of access leaves alone what the object relied on already. A revocation would
    /// otherwise wait for locks on other owners' objects, from which it may not evict.
    fn dependencies_to_hold(&self, new: &Object, work: &[Work]) -> BTreeSet<Oid> {
        let (before, after) = (self.before(), self.catalog());
        match &before.object(new.oid()) {
            Some(old)
                if work.is_empty() && AccessChange::between(before, after, new.oid()).is_some() =>
            {
                &depended_on(after, new) - &depended_on(before, old)
            }
            _ => depended_on(after, new),
        }
    }
}

/// The relations that a view reads, itself or through others.
fn beneath(catalog: &Catalog, view: Oid) -> BTreeSet<Oid> {
    let (mut found, mut ahead) = (BTreeSet::new(), vec![view]);
    while let Some(oid) = ahead.pop() {
        let sources = catalog.view(oid).into_iter().flat_map(|it| &it.sources);
        ahead.extend(sources.map(|it| it.relation).filter(|it| found.insert(*it)));
    }
    found
}

/// The names that whoever makes `object` must lock.
pub fn names_of(catalog: &Catalog, object: &Object) -> Vec<Claim> {
    let within = |scope| vec![Claim::Name(scope, object.name().to_owned())];
    match object {
        Object::Database(_) => within(None),
        // Overloads take turns too, since each changes what a call of that name may mean.
        Object::Routine(it) => vec![Claim::Name(Some(it.schema), format!("{}()", it.name))],
        Object::Role(it) => vec![Claim::Name(None, format!("role {}", it.name))],
        Object::Setting(it) => vec![Claim::settings_of(it.role.or(it.database))],
        Object::DefaultAcl(it) => {
            let database = catalog.database();
            vec![Claim::default_acl(database, it.role, it.schema, it.kind)]
        }
        Object::Schema(_) => within(Some(catalog.database())),
        Object::Extension(it) => vec![Claim::Name(
            Some(catalog.database()),
            format!("extension {}", it.name),
        )],
        Object::Publication(_) | Object::EventTrigger(_) => vec![Claim::Name(
            Some(catalog.database()),
            format!("{} {}", object.kind_word(), object.name()),
        )],
        Object::UserType(it) => within(Some(it.schema)),
        _ => (Relation::all_in(object).into_iter())
            .map(|it| Claim::Name(Some(it.schema()), it.name().to_owned()))
            .collect(),
    }
}

fn numbered_by(catalog: &Catalog, sequences: &[Oid]) -> Vec<TableId> {
    let draws = |table: &&Rc<Table>| {
        let ties = dependencies(catalog, &Object::Table(Rc::clone(table)));
        let mut ends = ties.iter().flat_map(|it| [it.of.object, it.on.object]);
        ends.any(|oid| sequences.contains(&oid))
    };
    let tables = catalog.tables().filter(|_| !sequences.is_empty());
    tables.filter(draws).map(|table| table.id).collect()
}

fn discarded(before: &Catalog, after: &Catalog, changed: &BTreeSet<Oid>) -> Vec<TableId> {
    let storage = |catalog: &Catalog| -> BTreeSet<TableId> {
        let objects = changed.iter().filter_map(|oid| catalog.object(*oid));
        objects.flat_map(|object| object.storage()).collect()
    };
    let (old, new) = (storage(before), storage(after));
    old.difference(&new).copied().collect()
}

fn matters_to_writers(old: &Table, new: &Table) -> bool {
    let (mut old, mut new) = (essence(old), essence(new));
    // An index that is being built brings the table's writers round by itself.
    let is_new = |oid| old.index(oid).is_none();
    (new.indexes).retain(|it| !(it.state == IndexState::DeleteOnly && is_new(it.oid)));
    // To keep up an index that has gone does no harm. To look in it at a fresh timestamp would, as
    // the checks of unique and foreign keys do.
    let has_parents = old.foreign_keys().next().is_some();
    old.indexes.retain(|it| {
        let is_consulted = it.is_complete() && (it.is_unique() || has_parents);
        is_consulted || new.index(it.oid).is_some()
    });
    for index in &mut new.indexes {
        let same = old.index(index.oid).filter(|it| it.id == index.id);
        index.state = same.map_or(index.state, |it| it.state);
    }
    old != new
}

/// Indexes and new foreign keys change nothing that a query gives.
fn matters_to_readers(old: &Table, new: &Table) -> bool {
    let mut new = new.clone();
    new.indexes.clone_from(&old.indexes);
    let is_old = |oid| old.constraints.iter().any(|it| it.oid == oid);
    (new.constraints).retain(|it| it.foreign_key().is_none() || is_old(it.oid));
    essence(old) != essence(&new)
}

/// Whether `new` differs from `old` only by new columns, with their rules, and by defaults.
fn only_extends(old: &Table, new: &Table, conversion: Option<&Conversion>) -> bool {
    let (width, mut new) = (old.columns.len(), new.clone());
    if conversion.is_some_and(|it| it.values.keys().any(|at| *at < width)) {
        return false;
    }
    if new.columns.len() > width {
        new.columns.truncate(width);
        (new.constraints).retain(|it| old.constraints.iter().any(|had| had.oid == it.oid));
        new.indexes.retain(|it| old.index(it.oid).is_some());
        // A volatile default has the rows copied to new storage, with the values that they had.
        new.id = old.id;
        for index in new.all_indexes_mut() {
            index.id = old.index(index.oid).map_or(index.id, |it| it.id);
        }
        for (was, is) in old.columns.iter().zip(&mut new.columns) {
            is.missing.clone_from(&was.missing);
        }
    }
    let is_default = |it: &Source| matches!(it, Source::Null | Source::Default(_));
    for (was, is) in old.columns.iter().zip(&mut new.columns) {
        if is_default(&was.source) && is_default(&is.source) {
            is.source = was.source.clone();
        }
    }
    new.derive();
    essence(old) == essence(&new)
}

/// A table less all that only describes it.
fn essence(table: &Table) -> Table {
    let mut table = Table {
        owner: Oid(0),
        acl: None,
        version: Version::default(),
        oldest_writer: Version::default(),
        oldest_reader: Version::default(),
        extended: None,
        is_renewed: false,
        materialized: None,
        persistence: Persistence::Permanent,
        replica_identity: catalog::ReplicaIdentity::Default,
        options: Vec::new(),
        comment: None,
        ..table.clone()
    };
    for column in &mut table.columns {
        (column.comment, column.acl) = (None, catalog::Acl::default());
    }
    table.triggers.iter_mut().for_each(|it| it.comment = None);
    (table.rewrite_rules.iter_mut()).for_each(|it| it.comment = None);
    for constraint in &mut table.constraints {
        (constraint.comment, constraint.is_validated) = (None, true);
    }
    for index in table.all_indexes_mut() {
        (index.comment, index.options) = (None, Vec::new());
    }
    table
}

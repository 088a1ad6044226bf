//! Which tables have their changes logged, and what follows for a transaction if that changes under it.
//!
//! A new publication or slot waits for no writer. One that began to write a table before then goes on
//! without logging it, and a feed gives its net change to each row. If that could hide anything, because
//! it has both taken and freed keys there, or has changed definitions, it fails as after a conflict.
//!
//! So does one whose log has only some of its writes to a table. The exception is a transaction that
//! changes definitions: it may leave out each write that those kept from being published.
//!
//! A feed must end at any write that was made while its publication was absent. So once a database
//! [has lost one](Catalog::has_lost_publication), a transaction whose versions might hide an unlogged
//! write names its table in a [`Record::Unlogged`].

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Catalog, Object, Oid};
use changefeed::Record;
use coordinator::{Change, Transaction};
use failure::Failure;
use imbl::{OrdMap, OrdSet, Vector};
use planner::{KeyChanges, UnloggedWrites};

use super::draft::overlay;
use super::news::announce;
use super::seen_publications::SeenPublications;
use super::stored::Entry;
use super::{Draft, Settled};

/// What one transaction's change log has, and lacks.
#[derive(Clone, Default)]
pub struct Logging {
    logged: BTreeSet<Oid>,
    unlogged: UnloggedWrites,
    /// The unlogged writes since its last definition, if a publication may have been absent at them.
    unannounced: UnloggedWrites,
    /// `None` until it makes a definition that bears on what is published.
    stages: Option<Rc<Vector<Stage>>>,
    /// If not, its log has none of them.
    has_definitions: bool,
    /// Whether it made any while its database had no feed.
    has_withheld_definitions: bool,
    additions: usize,
    publications: Option<Rc<SeenPublications>>,
}

/// Some definitions that bear on what is published, and the tables left out of the log before the next.
#[derive(Clone, Default)]
struct Stage {
    defined: OrdMap<Oid, Option<Object>>,
    unlogged: OrdSet<Oid>,
}

impl Logging {
    fn last_stage(&mut self) -> Option<&mut Stage> {
        Rc::make_mut(self.stages.as_mut()?).back_mut()
    }

    fn note_unlogged(&mut self, table: Oid, changes: KeyChanges) {
        self.unlogged.note(table, changes);
        if let Some(stage) = self.last_stage() {
            stage.unlogged.insert(table);
        }
    }

    fn note_defined(&mut self, oid: Oid, object: Option<Object>) {
        let mut stages = self.stages();
        match stages.back_mut().filter(|it| it.unlogged.is_empty()) {
            Some(stage) => drop(stage.defined.insert(oid, object)),
            None => stages.push_back(Stage {
                defined: OrdMap::unit(oid, object),
                ..Stage::default()
            }),
        }
        self.stages = Some(Rc::new(stages));
    }

    fn stages(&self) -> Vector<Stage> {
        self.stages.as_deref().cloned().unwrap_or_else(|| {
            Vector::unit(Stage {
                unlogged: self.unlogged.iter().map(|it| it.0).collect(),
                ..Stage::default()
            })
        })
    }
}

impl Draft {
    pub fn note_logged(&mut self, table: Oid) {
        self.logging.logged.insert(table);
    }

    /// For a write that was planned under `catalog`.
    pub fn note_unlogged(&mut self, table: Oid, changes: KeyChanges, catalog: &Catalog) {
        // No feed knows of a temporary table, so none can miss its rows.
        if table.is_temporary() {
            return;
        }
        self.logging.note_unlogged(table, changes);
        if catalog.has_lost_publication || self.logging.has_definitions {
            self.logging.unannounced.note(table, changes);
        }
    }

    /// For a rewrite of a table that no feed may give. The transaction fails if that changes before its commit.
    pub fn note_unlogged_rewrite(&mut self, table: Oid) {
        if !table.is_temporary() {
            self.logging.note_unlogged(table, KeyChanges::default());
        }
    }

    /// The records that must come before its next definition.
    pub fn take_unannounced(&mut self) -> Vec<Record> {
        let writes = std::mem::take(&mut self.logging.unannounced);
        (writes.iter().map(|(table, _)| Record::Unlogged { table })).collect()
    }

    /// The tables whose unannounced writes may leave no version that a feed takes for a write.
    pub(super) fn hidden_writes(&self) -> impl Iterator<Item = Oid> {
        (self.logging.unannounced.iter())
            .filter(|(_, it)| it.takes && it.frees || self.has_defined())
            .map(|it| it.0)
    }

    pub(super) async fn log_hidden_writes(&self, txn: &mut Transaction) -> Result<(), Failure> {
        for table in self.hidden_writes() {
            txn.log_change(&Record::Unlogged { table }.encode()).await?;
        }
        Ok(())
    }

    /// Sets [`Catalog::has_lost_publication`] if its commit takes a name out of use.
    pub(super) async fn note_lost_publication(
        &self,
        committed: &Rc<Catalog>,
        txn: &mut Transaction,
    ) -> Result<(), Failure> {
        let mut changed = committed
            .publications()
            .filter(|it| self.has_changed(it.oid));
        if committed.has_lost_publication
            || changed.all(|it| self.over(committed).publication_named(&it.name).is_some())
        {
            return Ok(());
        }
        set_flag(Entry::lost_publication(committed.database()), true, txn).await
    }

    /// For a statement that logs anything under this catalog.
    pub fn note_publications(&mut self, catalog: &Rc<Catalog>) {
        if !(self.logging.publications.as_ref()).is_some_and(|it| it.has_seen(catalog)) {
            let mut seen = self.logging.publications.take().unwrap_or_default();
            Rc::make_mut(&mut seen).add(catalog, |it| self.has_changed(it.oid));
            self.logging.publications = Some(seen);
        }
    }

    /// Whether a feed will go by this table's versions, so that the log must say nothing of it.
    pub fn leaves_unlogged(&self, table: Oid) -> bool {
        !self.has_defined() && self.logging.unlogged.contains(table)
    }

    /// Until it has, each feed replays either all of its writes to a table or none.
    pub fn has_defined(&self) -> bool {
        self.has_changes() || self.logging.has_definitions
    }

    /// Returns how many it has then made.
    pub fn count_additions(&mut self, count: usize) -> usize {
        self.logging.additions += count;
        self.logging.additions
    }

    /// Those that its log will lack after this alteration. It has none until they are first wanted.
    pub fn definitions_to_log(&mut self, settled: &Settled, is_wanted: bool) -> Vec<Oid> {
        let changed = settled.alteration.changed.iter().copied();
        let mut due = Vec::from_iter(changed.filter(|it| !it.is_temporary()));
        if due.is_empty() {
            return due;
        }
        let (logging, after) = (&mut self.logging, &settled.alteration.catalog);
        if is_wanted && logging.has_withheld_definitions && !logging.has_definitions {
            // Those records will precede the definitions by which they must be read.
            for table in std::mem::take(&mut logging.logged) {
                logging.note_unlogged(table, KeyChanges::default());
            }
        }
        for &oid in &due {
            if bears_on_publishing(oid, [&settled.before, after]) {
                logging.note_defined(oid, after.object(oid));
            }
        }
        if !(is_wanted || logging.has_definitions) {
            logging.has_withheld_definitions = true;
            return Vec::new();
        }
        if !std::mem::replace(&mut logging.has_definitions, true) {
            due.extend(self.own.iter().flat_map(|own| own.objects.keys()));
        }
        let shapes_rows = |it| {
            !matches!(
                it,
                Object::Database(_) | Object::Role(_) | Object::Setting(_) | Object::Routine(_)
            )
        };
        due.retain(|oid| {
            settled
                .alteration
                .catalog
                .object(*oid)
                .is_none_or(shapes_rows)
        });
        due
    }

    /// Fails if a feed could not tell rightly of its commit under the `committed` catalog.
    pub(super) fn check_logging(&self, committed: &Rc<Catalog>) -> Result<(), Failure> {
        let logging = &self.logging;
        if let Some(seen) = &logging.publications
            && let Some(table) = (logging.logged.iter().filter_map(|it| committed.table(*it)))
                .find(|it| seen.differ_for(it, committed))
        {
            return Err(Failure::newly_published(&table.name));
        }
        if !committed.may_log_changes() || logging.unlogged.iter().next().is_none() {
            return Ok(());
        }
        if !self.has_defined() {
            let hidden = (logging.unlogged.iter())
                .filter(|(table, it)| it.takes && it.frees || logging.logged.contains(table));
            return check_unpublished(hidden.map(|it| it.0), committed);
        }
        // These are the catalogs that a feed goes through as it replays the log.
        let mut catalog = committed.clone();
        for stage in &logging.stages() {
            catalog = overlay(&catalog, &stage.defined);
            check_unpublished(stage.unlogged.iter().copied(), &catalog)?;
        }
        if logging.has_withheld_definitions && !logging.has_definitions {
            // It has only the first and the last to go by.
            for catalog in [committed, &catalog] {
                let redefined = self.own.iter().flat_map(|it| it.objects.keys().copied());
                let unlogged = logging.unlogged.iter().map(|it| it.0);
                check_unpublished(unlogged.chain(redefined), catalog)?;
            }
        }
        Ok(())
    }

    /// Tells feeds to draw no conclusions from the versions and definitions that it leaves.
    pub(super) async fn close_change_log(&self, txn: &mut Transaction) -> Result<(), Failure> {
        if self.logging.has_definitions {
            txn.log_change(&Record::Complete.encode()).await?;
        }
        Ok(())
    }
}

/// Whether this object differs in anything that [`Catalog::logs_changes_to`] reads.
fn bears_on_publishing(oid: Oid, [before, after]: [&Rc<Catalog>; 2]) -> bool {
    let place = |catalog: &Catalog| {
        let table = catalog.table(oid)?;
        let parent = table.partition.as_ref().map(|it| it.parent);
        Some((table.schema, parent, table.is_publishable()))
    };
    place(before) != place(after) || before.publication(oid) != after.publication(oid)
}

fn check_unpublished(tables: impl Iterator<Item = Oid>, catalog: &Catalog) -> Result<(), Failure> {
    tables
        .filter_map(|it| catalog.table(it))
        .find(|it| catalog.logs_changes_to(it))
        .map_or(Ok(()), |it| Err(Failure::newly_published(&it.name)))
}

/// Has `txn`, which is about to commit, set [`Catalog::is_decoded_whole`].
async fn set_decoded_whole(
    database: Oid,
    is_on: bool,
    txn: &mut Transaction,
) -> Result<(), Failure> {
    set_flag(Entry::decoded_whole(database), is_on, txn).await
}

async fn set_flag(entry: Entry, is_on: bool, txn: &mut Transaction) -> Result<(), Failure> {
    let row = is_on.then(|| entry.row(&true)).transpose()?;
    txn.changes_catalog();
    txn.write(vec![(entry.key(), Change::Put(row))]).await?;
    announce(txn, [entry]).await
}

impl changefeed::Databases for super::Catalogs {
    fn decode_whole<'a>(
        &'a self,
        database: Oid,
        is_on: bool,
        txn: &'a mut Transaction,
    ) -> base::LocalFuture<'a, Result<(), types::SqlError>> {
        let set = async move {
            if self.committed(database, txn).await?.is_decoded_whole != is_on {
                set_decoded_whole(database, is_on, txn).await?;
            }
            Ok(())
        };
        Box::pin(async { set.await.map_err(|it: Failure| it.error) })
    }
}

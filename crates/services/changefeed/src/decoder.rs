//! Turns each commit's stored changes into one transaction of published edits.
//!
//! A commit's changes come in the order of their keys, so definitions come first. They are *surveyed*,
//! and then given in two passes, so that no unique value is taken before it is given up:
//!
//! 1. truncations and deletes;
//! 2. updates and inserts.
//!
//! An update that changes a unique value goes first in the second pass. If a table has several, which
//! may have swapped values, each is given as a delete and an insert.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;

use base::{HashMap, TableId, Timestamp};
use catalog::{Catalog, Publication};
use coordinator::{Transaction, TxnError};
use types::{SqlError, SqlState};

use crate::output::Output;
use crate::relation::{Edit, Relation};
use crate::rewrite::Rewrite;
use crate::source::{RETRY_PAUSE, Source};
use crate::{History, Lease};

/// A transaction whose changes take more than this part of a frame, 4 MiB, is read again for each pass.
const KEPT_SHARE_OF_A_FRAME: usize = 16;

pub struct Decoder<'a> {
    lease: &'a Lease,
    history: Rc<dyn History>,
    publications: Option<Vec<String>>,
    /// By where their rows are, as of the last commit that was decoded.
    relations: HashMap<TableId, Rc<Relation>>,
    /// What `source` leaves out.
    skipped: Vec<TableId>,
    source: Source<'a>,
    output: Output,
}

/// What is known of a transaction before any of it is given.
#[derive(Default)]
struct Survey {
    truncated: Vec<Rc<Relation>>,
    rewrites: Vec<Rewrite>,
    edits: u64,
    has_deletes: bool,
    /// Each table's one update that [may collide](Relation::may_collide), or `None` if it has several.
    colliding: BTreeMap<TableId, Option<(Rc<Relation>, Edit)>>,
    /// All other edits, unless they are too many.
    kept: Vec<(Rc<Relation>, Edit)>,
    is_large: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    Deletes,
    Rest,
}

impl<'a> Decoder<'a> {
    pub async fn open(
        lease: &'a Lease,
        history: Rc<dyn History>,
        publications: Option<Vec<String>>,
        start: Timestamp,
        output: Output,
    ) -> Result<Self, TxnError> {
        let mut decoder = Self {
            lease,
            history,
            publications,
            relations: HashMap::default(),
            skipped: Vec::new(),
            source: Source::after(lease, start, &[]),
            output,
        };
        let catalog = decoder.adopt_catalog(start).await?;
        decoder.read_after(start, &catalog);
        Ok(decoder)
    }

    pub async fn run(mut self) -> Result<Infallible, TxnError> {
        let mut survey = Survey::default();
        loop {
            let (commit, table) = match self.source.peek() {
                Ok(first) => (first.commit, first.key.table()),
                Err(resolved) => {
                    self.output.flush_at(resolved).await;
                    self.source.fetch().await?;
                    continue;
                }
            };
            if table == TableId::DEFINITIONS {
                Box::pin(self.redefine(commit, &mut survey)).await?;
            }
            self.survey(commit, &mut survey).await?;
            self.give(commit, &survey).await?;
            survey.kept.clear();
            survey = Survey {
                kept: survey.kept,
                ..Survey::default()
            };
        }
    }

    async fn survey(&mut self, commit: Timestamp, survey: &mut Survey) -> Result<(), TxnError> {
        let mut room_bytes =
            Some(self.lease.slots().host.limits().frame_bytes / KEPT_SHARE_OF_A_FRAME);
        while let Some(change) = self.source.next_of(commit).await? {
            let Some(relation) = self.relations.get(&change.key.table()) else {
                continue;
            };
            if let Some(rewrite) = survey
                .rewrites
                .iter_mut()
                .find(|it| Rc::ptr_eq(&it.new, relation))
            {
                rewrite.new_rows += 1;
            }
            if let Some(edit) = relation.decode(&change)? {
                let bytes = change.size_bytes()
                    + 2 * relation.stored.columns.len() * size_of::<types::Value>();
                room_bytes = room_bytes.and_then(|it| it.checked_sub(bytes));
                survey.is_large = room_bytes.is_none();
                survey.note(relation, edit);
            }
        }
        for rewrite in &mut survey.rewrites {
            Box::pin(rewrite.survey(&*self.history)).await?;
            survey.edits += rewrite.old_rows;
        }
        Ok(())
    }

    async fn give(&mut self, commit: Timestamp, survey: &Survey) -> Result<(), TxnError> {
        self.output.begin(commit, 2 * survey.edits + 1);
        self.output.truncate(&survey.truncated);
        self.pass(commit, survey, Pass::Deletes).await?;
        for (relation, edit) in survey.colliding.values().flatten() {
            self.output.edit(relation, edit);
        }
        self.pass(commit, survey, Pass::Rest).await?;
        self.output.commit();
        Ok(())
    }

    async fn pass(
        &mut self,
        commit: Timestamp,
        survey: &Survey,
        pass: Pass,
    ) -> Result<(), TxnError> {
        let output = &mut self.output;
        for rewrite in &survey.rewrites {
            let give =
                async |relation: &Rc<Relation>, edit| pass.give(relation, &edit, output).await;
            Box::pin(rewrite.each_edit(&*self.history, give)).await?;
        }
        if pass == Pass::Deletes && !survey.has_deletes {
            return Ok(());
        }
        if !survey.is_large {
            for (relation, edit) in survey.kept.iter().filter(|it| survey.is_due(&it.0, &it.1)) {
                pass.give(relation, edit, output).await;
            }
            return Ok(());
        }
        base::rare!("changefeed: a large transaction is read again");
        let mut again = Source::after(self.lease, Timestamp(commit.0 - 1), &self.skipped);
        while let Some(change) = again.next_of(commit).await? {
            if let Some(relation) = self.relations.get(&change.key.table())
                && let Some(edit) = relation
                    .decode(&change)?
                    .filter(|it| survey.is_due(relation, it))
            {
                pass.give(relation, &edit, output).await;
            }
        }
        Ok(())
    }

    /// Takes up the catalog that `commit` leaves, and notes what that did to stored rows.
    async fn redefine(&mut self, commit: Timestamp, survey: &mut Survey) -> Result<(), TxnError> {
        let before = Timestamp(commit.0 - 1);
        let old = HashMap::from_iter(self.relations.drain().map(|(_, it)| (it.stored.oid, it)));
        let catalog = self.adopt_catalog(commit).await?;
        if self
            .skipped
            .iter()
            .any(|it| self.relations.contains_key(it))
        {
            self.read_after(before, &catalog);
        }
        for new in catalog.tables().filter_map(|it| self.relations.get(&it.id)) {
            match old.get(&new.stored.oid) {
                Some(old) if old.stored.emptied_into != new.stored.emptied_into => {
                    let is_published = new.publishes.truncates && new.oid == new.stored.oid;
                    survey.truncated.extend(is_published.then(|| new.clone()));
                }
                Some(old) if old.stored.id != new.stored.id => survey.rewrites.push(Rewrite {
                    old: old.clone(),
                    new: new.clone(),
                    readers: [
                        self.as_of(before).await?.reader(),
                        self.as_of(commit).await?.reader(),
                    ],
                    old_rows: 0,
                    new_rows: 0,
                    keeps_keys: false,
                }),
                _ => {}
            }
        }
        Ok(())
    }

    async fn adopt_catalog(&mut self, moment: Timestamp) -> Result<Rc<Catalog>, TxnError> {
        let catalog = self.catalog_at(moment).await?;
        let publications = self.publications_in(&catalog).await?;
        for table in catalog.tables() {
            let relation = Relation::of(&catalog, table, publications.as_deref())?;
            self.relations
                .extend(relation.map(|it| (table.id, Rc::new(it))));
        }
        Ok(catalog)
    }

    /// One that was made later had nothing to publish yet. One that does not exist today is an error.
    async fn publications_in(
        &self,
        catalog: &Catalog,
    ) -> Result<Option<Vec<Rc<Publication>>>, TxnError> {
        let Some(names) = &self.publications else {
            return Ok(None);
        };
        for name in names
            .iter()
            .filter(|it| catalog.publication_named(it).is_none())
        {
            if self
                .catalog_at(Timestamp(u64::MAX))
                .await?
                .publication_named(name)
                .is_none()
            {
                let message = format!("publication \"{name}\" does not exist");
                return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message).into());
            }
        }
        Ok(Some(
            names
                .iter()
                .filter_map(|it| catalog.publication_named(it).cloned())
                .collect(),
        ))
    }

    /// Waits for as long as the nodes that it needs are down.
    async fn catalog_at(&self, moment: Timestamp) -> Result<Rc<Catalog>, TxnError> {
        loop {
            let load = async { Ok(self.history.catalog(&self.as_of(moment).await?).await?) };
            match load.await {
                Err(TxnError::Interrupted(_)) => {}
                Err(TxnError::Sql(it)) if it.state == SqlState::SERIALIZATION_FAILURE => {}
                Err(TxnError::Sql(it)) if it.state == SqlState::SNAPSHOT_TOO_OLD => {
                    // The stream can say why.
                    Source::after(self.lease, moment, &[]).fetch().await?;
                    return Err(it.into());
                }
                outcome => return outcome,
            }
            self.lease.slots().host.sleep(RETRY_PAUSE).await;
        }
    }

    /// As of the present, if that is earlier.
    async fn as_of(&self, moment: Timestamp) -> Result<Transaction, TxnError> {
        let mut txn = self.lease.slots().coordinator.begin().await?;
        txn.import_snapshot(moment.min(txn.snapshot()));
        Ok(txn)
    }

    /// Reads afresh, leaving out the indexes and the unpublished tables of `catalog`.
    fn read_after(&mut self, moment: Timestamp, catalog: &Catalog) {
        let all = catalog.objects().flat_map(|it| it.storage());
        self.skipped = all.filter(|it| !self.relations.contains_key(it)).collect();
        self.source = Source::after(self.lease, moment, &self.skipped);
    }
}

impl Survey {
    fn note(&mut self, relation: &Rc<Relation>, edit: Edit) {
        self.edits += 1;
        self.has_deletes |= matches!(edit, Edit::Delete(_));
        if relation.may_collide(&edit) {
            let Some(lone) = self.colliding.get_mut(&relation.stored.id) else {
                self.colliding
                    .insert(relation.stored.id, Some((relation.clone(), edit)));
                return;
            };
            self.kept.extend(lone.take());
            self.has_deletes = true;
        }
        match self.is_large {
            true => self.kept.clear(),
            false => self.kept.push((relation.clone(), edit)),
        }
    }

    /// Whether one of the stream's edits is to be given in the passes.
    fn is_due(&self, relation: &Rc<Relation>, edit: &Edit) -> bool {
        let is_lone = relation.may_collide(edit) && self.colliding[&relation.stored.id].is_some();
        !is_lone && !(self.rewrites.iter()).any(|it| it.keeps_keys && Rc::ptr_eq(&it.new, relation))
    }
}

impl Pass {
    /// Gives whatever of an edit belongs in this pass.
    async fn give(self, relation: &Relation, edit: &Edit, output: &mut Output) {
        match (self, edit) {
            (_, Edit::Update(Some(old), new)) if relation.may_collide(edit) => match self {
                Self::Deletes => output.edit(relation, &Edit::Delete(old.clone())),
                Self::Rest => output.edit(relation, &Edit::Insert(new.clone())),
            },
            (Self::Deletes, Edit::Delete(_)) | (Self::Rest, Edit::Insert(_) | Edit::Update(..)) => {
                output.edit(relation, edit);
            }
            _ => {}
        }
        output.flush_if_full().await;
    }
}

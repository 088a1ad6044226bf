//! Turns each commit's stored changes into one transaction of published edits.
//!
//! A commit's changes come in the order of their keys, so definitions come first. All are *surveyed*
//! before any is given.

use std::convert::Infallible;
use std::mem;
use std::rc::Rc;

use base::{Key, TableId, Timestamp};
use catalog::{Catalog, Publication, Table};
use coordinator::{Transaction, TxnError};
use types::{SqlError, SqlState};

use crate::net::{NetChanges, Relations};
use crate::output::Output;
use crate::relation::Relation;
use crate::rewrite::Rewrite;
use crate::source::{RETRY_PAUSE, Source};
use crate::{History, Lease};

/// A transaction whose changes take more than this part of a frame, 4 MiB, is read again for each pass.
const KEPT_SHARE_OF_A_FRAME: usize = 16;

pub struct Decoder<'a> {
    lease: &'a Lease,
    history: Rc<dyn History>,
    publications: Option<Vec<String>>,
    /// As of the last commit that was decoded.
    relations: Relations,
    source: Source<'a>,
    output: Output,
}

/// What a commit's definitions did to stored rows.
struct Redefinition {
    /// The tables that it dropped, detached or emptied, as they were. It may have written to them first.
    retired: Relations,
    last_changes: NetChanges,
    truncated: Vec<Rc<Relation>>,
    rewrites: Vec<Rewrite>,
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
            relations: Relations::default(),
            source: Source::after(lease, start, &[]),
            output,
        };
        let catalog = decoder.adopt_catalog(start).await?;
        decoder.read_after(start, &catalog);
        Ok(decoder)
    }

    pub async fn run(mut self) -> Result<Infallible, TxnError> {
        loop {
            match self.source.peek() {
                Ok(first) => self.decode(first.commit, first.key.table()).await?,
                Err(resolved) => {
                    self.output.flush_at(resolved).await;
                    self.source.fetch().await?;
                }
            }
        }
    }

    async fn decode(&mut self, commit: Timestamp, first: TableId) -> Result<(), TxnError> {
        let (mut net, mut redefinition) = (NetChanges::keeping(self.kept_bytes()), None);
        if first == TableId::DEFINITIONS {
            redefinition = Some(Box::pin(self.redefine(commit)).await?);
        }
        while let Some(change) = self.source.next_of(commit).await? {
            let table = change.key.table();
            if let Some(relation) = self.relations.get(&table) {
                net.survey(relation, &change)?;
            } else if table == TableId::MOVE_MARKERS {
                net.moved_from
                    .extend(Key::from_bytes(change.key.primary_key()).map(|it| it.table()));
            } else if let Some(redefinition) = &mut redefinition {
                redefinition.survey(&change)?;
            }
        }
        match redefinition {
            Some(it) => Box::pin(self.begin_with(it, commit, net.edits)).await?,
            None => self.output.begin(commit, 2 * net.edits + 1),
        }
        net.give(commit, (&self.source, &self.relations), &mut self.output)
            .await?;
        self.output.commit();
        Ok(())
    }

    async fn begin_with(
        &mut self,
        mut redefinition: Redefinition,
        commit: Timestamp,
        mut edits: u64,
    ) -> Result<(), TxnError> {
        for rewrite in &mut redefinition.rewrites {
            rewrite.survey(commit, &*self.history).await?;
            edits += rewrite.old_rows + rewrite.new_keys.count;
        }
        let (output, last) = (&mut self.output, &redefinition.last_changes);
        output.begin(commit, 2 * (edits + last.edits) + 1);
        last.give(commit, (&self.source, &redefinition.retired), output)
            .await?;
        output.truncate(&redefinition.truncated);
        for rewrite in redefinition.rewrites {
            rewrite.give(&*self.history, output).await?;
            self.relations.insert(rewrite.new.stored.id, rewrite.new);
        }
        Ok(())
    }

    /// Takes up the catalog that `commit` leaves, but for the tables that it rewrote.
    async fn redefine(&mut self, commit: Timestamp) -> Result<Redefinition, TxnError> {
        let before = Timestamp(commit.0 - 1);
        let (mut retired, old_catalog) = (
            mem::take(&mut self.relations),
            self.catalog_at(before).await?,
        );
        let catalog = self.adopt_catalog(commit).await?;
        if self.source.skips_any(&self.relations) {
            self.read_after(before, &catalog);
        }
        let (mut truncated, mut rewrites) = (Vec::new(), Vec::new());
        for table in catalog.tables() {
            let old = old_catalog
                .table(table.oid)
                .and_then(|it| retired.get(&it.id));
            let Some(old) = old.cloned() else { continue };
            let lineage = |catalog: &Catalog, it: &Rc<Table>| {
                Vec::from_iter(catalog.lineage(it).map(|it| it.oid))
            };
            match self.relations.get(&table.id).cloned() {
                Some(new) if old.stored.emptied_into != table.emptied_into => {
                    truncated.extend(Some(new).filter(|it| it.publishes_truncation()));
                    continue;
                }
                Some(new) if old.stored.id != table.id => {
                    let readers = [
                        self.as_of(before).await?.reader(),
                        self.as_of(commit).await?.reader(),
                    ];
                    rewrites.push(Rewrite::new(old.clone(), new, catalog.clone(), readers));
                    self.relations.remove(&table.id);
                }
                None if lineage(&old_catalog, &old.stored) != lineage(&catalog, table) => continue,
                _ => {}
            }
            retired.remove(&old.stored.id);
        }
        let last_changes = NetChanges::keeping(self.kept_bytes());
        Ok(Redefinition {
            retired,
            last_changes,
            truncated,
            rewrites,
        })
    }

    fn kept_bytes(&self) -> usize {
        self.lease.slots().host.limits().frame_bytes / KEPT_SHARE_OF_A_FRAME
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

    /// A name that none had then stands for the one that has it today, which may have been renamed
    /// since, or have had nothing to publish yet. If none has it today, that is an error.
    async fn publications_in(
        &self,
        catalog: &Catalog,
    ) -> Result<Option<Vec<Rc<Publication>>>, TxnError> {
        let Some(names) = &self.publications else {
            return Ok(None);
        };
        let mut found = Vec::new();
        for name in names {
            if let Some(publication) = catalog.publication_named(name) {
                found.push(publication.clone());
                continue;
            }
            let today = self.catalog_at(Timestamp(u64::MAX)).await?;
            let Some(bearer) = today.publication_named(name) else {
                let message = format!("publication \"{name}\" does not exist");
                return Err(SqlError::new(SqlState::UNDEFINED_OBJECT, message).into());
            };
            found.extend(catalog.publication(bearer.oid).cloned());
        }
        Ok(Some(found))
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
        let skipped = Vec::from_iter(all.filter(|it| !self.relations.contains_key(it)));
        self.source = Source::after(self.lease, moment, &skipped);
    }
}

impl Redefinition {
    fn survey(&mut self, change: &changes::Change) -> Result<(), SqlError> {
        let table = change.key.table();
        if let Some(relation) = self.retired.get(&table) {
            self.last_changes.survey(relation, change)?;
        } else if let Some(rewrite) = self
            .rewrites
            .iter_mut()
            .find(|it| it.new.stored.id == table)
        {
            rewrite.new_keys.add(&change.key);
        }
        Ok(())
    }
}

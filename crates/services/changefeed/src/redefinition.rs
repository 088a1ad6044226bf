//! What a commit's definitions did to stored rows, as far as the catalogs before and after it show.
//! Only a commit that has no change log needs this.

use std::rc::Rc;

use base::Timestamp;
use catalog::{Catalog, Oid, Table};
use changes::Change;
use coordinator::TxnError;
use types::SqlError;

use crate::net::{NetChanges, Relations};
use crate::output::Output;
use crate::published::Subscription;
use crate::relation::Relation;
use crate::rewrite::Rewrite;
use crate::source::Source;
use crate::{History, TruncateOptions};

pub struct Redefinition {
    commit: Timestamp,
    /// The tables that it dropped, detached or emptied, as they were. It may have written to them first.
    retired: Relations,
    last_changes: NetChanges,
    truncated: Vec<Rc<Relation>>,
    rewrites: Vec<Rewrite>,
}

impl Redefinition {
    pub async fn between(
        [(old_catalog, old_relations), (catalog, relations)]: [(&Rc<Catalog>, &Relations); 2],
        commit: Timestamp,
        subscription: &Subscription<'_>,
        kept_bytes: usize,
    ) -> Result<Self, TxnError> {
        let (mut retired, mut truncated, mut rewrites) =
            (old_relations.clone(), Vec::new(), Vec::new());
        for table in catalog.tables() {
            let old = old_catalog
                .table(table.oid)
                .and_then(|it| old_relations.get(&it.id));
            let Some(old) = old else { continue };
            match relations.get(&table.id).cloned() {
                Some(new) if old.stored.emptied_into != table.emptied_into => {
                    truncated.extend(Some(new).filter(|it| it.publishes_truncation()));
                    continue;
                }
                Some(new) if old.stored.id != table.id => {
                    let before = subscription.as_of(Timestamp(commit.0 - 1)).await?.reader();
                    let after = subscription.as_of(commit).await?.reader();
                    rewrites.push(Rewrite::new(
                        old.clone(),
                        new,
                        catalog.clone(),
                        [before, after],
                    ));
                }
                None if lineage(old_catalog, &old.stored) != lineage(catalog, table) => continue,
                _ => {}
            }
            retired.remove(&old.stored.id);
        }
        let last_changes = NetChanges::keeping(kept_bytes);
        Ok(Self {
            commit,
            retired,
            last_changes,
            truncated,
            rewrites,
        })
    }

    /// Returns whether the change is its business.
    pub fn survey(&mut self, change: &Change) -> Result<bool, SqlError> {
        let table = change.key.table();
        if let Some(relation) = self.retired.get(&table) {
            return self.last_changes.survey(relation, change).map(|()| true);
        }
        let rewrite = self
            .rewrites
            .iter_mut()
            .find(|it| it.new.stored.id == table);
        Ok(rewrite.map(|it| it.new_keys.add(&change.key)).is_some())
    }

    /// Returns how many rows it may give edits of.
    pub async fn end_survey(&mut self, history: &dyn History) -> Result<u64, TxnError> {
        let mut edits = self.last_changes.edits;
        for rewrite in &mut self.rewrites {
            rewrite.survey(self.commit, history).await?;
            edits += rewrite.old_rows + rewrite.new_keys.count;
        }
        Ok(edits)
    }

    pub async fn give(
        &self,
        source: &Source<'_>,
        history: &dyn History,
        output: &mut Output,
    ) -> Result<(), TxnError> {
        self.last_changes.give(self.commit, source, output).await?;
        output.truncate(&self.truncated, TruncateOptions::default());
        for rewrite in &self.rewrites {
            rewrite.give(history, output).await?;
        }
        Ok(())
    }
}

fn lineage(catalog: &Catalog, table: &Rc<Table>) -> Vec<Oid> {
    catalog.lineage(table).map(|it| it.oid).collect()
}

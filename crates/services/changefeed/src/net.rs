//! The net change that a commit made to each row, as its stored versions show it. That is all there is
//! of a transaction that began before cluster version 7, or before the table was published.
//!
//! Those come in the order of their keys. They are *surveyed*, and then given in two passes, so that no
//! unique value is taken before it is given up:
//!
//! 1. deletes;
//! 2. updates and inserts.
//!
//! An update that changes a unique value goes first in the second pass. If a table has several, which
//! may have swapped values, each is given as a delete and an insert.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use base::{HashMap, TableId, Timestamp};
use changes::Change;
use types::SqlError;

use crate::output::Output;
use crate::relation::{Edit, Relation};
use crate::source::Source;

/// By where their rows are.
pub type Relations = HashMap<TableId, Rc<Relation>>;

/// What is known of some tables' changes before any of them is given.
#[derive(Default)]
pub struct NetChanges {
    pub edits: u64,
    /// The tables in which a row has left its key for another.
    pub moved_from: BTreeSet<TableId>,
    /// The tables whose changes have been surveyed. The commit's others are given in other ways.
    relations: Relations,
    has_deletes: bool,
    /// Each table's one update that [may collide](Relation::may_collide), or `None` if it has several.
    colliding: BTreeMap<TableId, Option<(Rc<Relation>, Edit)>>,
    /// All other edits, unless they are too many.
    kept: Vec<(Rc<Relation>, Edit)>,
    /// `None` once they are.
    room_bytes: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    Deletes,
    Rest,
}

impl NetChanges {
    pub fn keeping(bytes: usize) -> Self {
        Self {
            room_bytes: Some(bytes),
            ..Self::default()
        }
    }

    pub fn survey(&mut self, relation: &Rc<Relation>, change: &Change) -> Result<(), SqlError> {
        let table = relation.stored.id;
        if change.before.is_none() && self.moved_from.contains(&table) {
            relation.check_may_split(change.commit, "a row's key was changed")?;
        }
        let Some(edit) = relation.decode(change)? else {
            return Ok(());
        };
        let bytes =
            change.size_bytes() + 2 * relation.stored.columns.len() * size_of::<types::Value>();
        self.room_bytes = self.room_bytes.and_then(|it| it.checked_sub(bytes));
        self.relations
            .entry(table)
            .or_insert_with(|| relation.clone());
        self.edits += 1;
        self.has_deletes |= matches!(edit, Edit::Delete(_));
        if relation.may_collide(&edit) {
            let Some(lone) = self.colliding.get_mut(&table) else {
                self.colliding.insert(table, Some((relation.clone(), edit)));
                return Ok(());
            };
            relation.check_may_split(change.commit, "several unique values were changed")?;
            self.kept.extend(lone.take());
            self.has_deletes = true;
        }
        match self.room_bytes {
            None => self.kept.clear(),
            Some(_) => self.kept.push((relation.clone(), edit)),
        }
        Ok(())
    }

    /// `source` is that from which the changes were surveyed.
    pub async fn give(
        &self,
        commit: Timestamp,
        source: &Source<'_>,
        output: &mut Output,
    ) -> Result<(), SqlError> {
        if self.has_deletes {
            self.pass(Pass::Deletes, commit, source, output).await?;
        }
        for (relation, edit) in self.colliding.values().flatten() {
            output.edit(relation, edit);
        }
        self.pass(Pass::Rest, commit, source, output).await
    }

    async fn pass(
        &self,
        pass: Pass,
        commit: Timestamp,
        source: &Source<'_>,
        output: &mut Output,
    ) -> Result<(), SqlError> {
        if self.room_bytes.is_some() {
            for (relation, edit) in &self.kept {
                pass.give(relation, edit, output).await;
            }
            return Ok(());
        }
        let mut again = source.again(commit);
        while let Some(change) = again.next_of(commit).await? {
            if let Some(relation) = self.relations.get(&change.key.table())
                && let Some(edit) = relation.decode(&change)?
                && !(relation.may_collide(&edit) && self.colliding[&relation.stored.id].is_some())
            {
                pass.give(relation, &edit, output).await;
            }
        }
        Ok(())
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

//! REINDEX, and the steps of REINDEX CONCURRENTLY.
//!
//! As in PostgreSQL, the latter builds a *twin* of each index beside the table's writers. The index then
//! takes the twin's storage, and the twin is dropped. So the index keeps its OID, and all that depends on it.

use catalog::{Index, IndexState, Oid, Relation};
use parser::ast::definition::{Behavior, Kind, Reindex};
use types::SqlError;

use super::dependency::Piece;
use super::editor::Editor;
use super::index::index_mut;
use crate::Bound;
use crate::routine::renew_index;

impl Editor<'_> {
    /// The table, and those of its indexes that `reindex` names. A primary key has no storage of its own.
    fn named_indexes(&mut self, Reindex { kind, name, .. }: &Reindex) -> Bound<(Oid, Vec<Oid>)> {
        let oid = match kind {
            Kind::Table => self.indexable_named(name)?.oid,
            _ => self.find(*kind, name)?,
        };
        self.require_ownership(oid)?;
        let table = match self.catalog().relation(oid) {
            Some(Relation::Index(table, _)) => table.clone(),
            _ => self.table(oid),
        };
        if table.partitioning.is_some() {
            return Err(SqlError::unsupported("REINDEX of a partitioned table")
                .with_hint("Name each partition."));
        }
        let indexes = table.indexes.iter().map(|it| it.oid);
        Ok((
            table.oid,
            indexes
                .filter(|it| *kind == Kind::Table || *it == oid)
                .collect(),
        ))
    }

    pub fn reindex(&mut self, reindex: &Reindex) -> Bound<()> {
        let (table, indexes) = self.named_indexes(reindex)?;
        self.change_table(table, |editor, table| {
            for index in table
                .indexes
                .iter_mut()
                .filter(|it| indexes.contains(&it.oid))
            {
                renew_index(index, &editor.table(table.oid), &editor.names.catalog);
                (index.id, index.state) = (editor.new_storage(table.schema), IndexState::Ready);
            }
        });
        Ok(())
    }

    /// Changes nothing, but lists the indexes that are to be given twins.
    pub fn begin_reindex(&mut self, reindex: &Reindex) -> Bound<()> {
        self.indexes_to_twin = self.named_indexes(reindex)?.1;
        Ok(())
    }

    /// Does nothing if the index has gone, has become the primary one, or is itself still being built.
    pub fn declare_twin(&mut self, oid: Oid) -> Bound<()> {
        let (table, index) = match self.catalog().relation(oid) {
            Some(Relation::Index(table, index)) if index.is_complete() && index.id != table.id => {
                (table.clone(), index.clone())
            }
            _ => return Ok(()),
        };
        self.require_ownership(oid)?;
        let mut twin = Index {
            oid: self.new_oid(),
            id: self.new_storage(table.schema),
            state: IndexState::DeleteOnly,
            comment: None,
            ..index
        };
        renew_index(&mut twin, &table, &self.names.catalog);
        let is_taken = |name: &str| self.catalog().relation_in(table.schema, name).is_some();
        let name = super::naming::choose(&twin.name, &[], "ccnew", is_taken);
        self.attach_index(table.oid, twin, Some(&name))
    }

    /// Any change to the table since the twin was declared has been made to both alike, unless the index has
    /// become the primary one. That has no storage of its own, so the twin is then only dropped.
    pub fn swap_with_twin(&mut self, oid: Oid, twin: Oid) -> Bound<()> {
        let Some(Relation::Index(table, twin)) = self.catalog().relation(twin) else {
            return Ok(());
        };
        let (table, twin) = (table.clone(), twin.clone());
        self.require_ownership(table.oid)?;
        self.drop_parts(&[Piece::Index(twin.oid).of(table.oid)], Behavior::Restrict)?;
        if table.indexes.iter().any(|it| it.oid == oid) {
            self.change_table(table.oid, |_, table| {
                let index = index_mut(table, oid);
                *index = Index {
                    oid,
                    name: index.name.clone(),
                    options: index.options.clone(),
                    comment: index.comment.clone(),
                    ..twin
                };
            });
        }
        Ok(())
    }
}

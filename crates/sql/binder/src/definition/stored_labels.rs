//! What renaming an enum's label does to the rows and entries that hold it.
//!
//! Both hold a label's name beside its rank, and the rename leaves them as they are:
//!
//! - **A row** may bear any name that its label has had. The table notes the present one, and its
//!   [padding](types::Padding) puts that in by rank whenever a row is read.
//! - **An index's entries** must be found by their bytes. So the index notes the name that it was built
//!   with, and goes on using that for new entries and for searches.
//!
//! An index is built again if the label is in a unique key, or if its entries may depend on the name.
//! The table is rewritten if the label is in its primary key, in an array or under a domain's checks,
//! or if a check or a generated column may depend on the name.

use base::ClusterVersion;
use catalog::{Constraint, Index, IndexState, Oid, Source, Table};
use types::{Expr, LabelName, Operation, Test, Type, Value};

use super::editor::Editor;
use crate::Bound;

pub struct Rename<'a> {
    /// The enum.
    pub ty: Type,
    pub rank: i64,
    pub from: &'a str,
    pub to: &'a str,
}

impl Rename<'_> {
    fn is_in(&self, table: &Table, position: usize) -> bool {
        let column = &table.columns[position];
        column.is_visible() && column.ty.scalar() == self.ty
    }

    /// Whether `expr` does nothing with the label but compare it, which goes by rank.
    fn is_unseen_by(&self, expr: &Expr, table: &Table) -> bool {
        use Operation::{All, Any, Compare, In, IsDistinctFrom, IsNull};
        match expr {
            Expr::Column(position) => !self.is_in(table, *position),
            Expr::Constant(Value::Label(label)) => label.number != self.rank,
            Expr::Constant(Value::Array(array)) => array.ty().scalar() != self.ty,
            Expr::Constant(_) | Expr::Parameter(_) => true,
            Expr::Apply(
                Compare(_)
                | In
                | IsNull
                | IsDistinctFrom
                | Any(Test::Compare(_))
                | All(Test::Compare(_)),
                operands,
            ) => (operands.iter()).all(|it| is_bare(it) || self.is_unseen_by(it, table)),
            Expr::Apply(_, operands) => operands.iter().all(|it| self.is_unseen_by(it, table)),
        }
    }

    fn spares_rows_of(&self, table: &Table) -> bool {
        let generated = table.columns.iter().filter_map(|it| match &it.source {
            Source::Generated(value) => Some(value),
            _ => None,
        });
        let checks = table.constraints.iter().filter_map(Constraint::condition);
        let needs_rewrite = |at: usize| {
            let column = &table.columns[at];
            let is_plain = column.ty == self.ty && column.domain_default.is_none();
            self.is_in(table, at) && (!is_plain || table.key.contains(&at))
        };
        !(0..table.columns.len()).any(needs_rewrite)
            && generated
                .chain(checks)
                .all(|it| self.is_unseen_by(it, table))
    }

    /// The places of the keys that hold the label. `None` if the entries must be made anew.
    fn places_in(&self, index: &Index, table: &Table) -> Option<Vec<usize>> {
        let mut places = Vec::new();
        for (place, key) in index.keys.iter().enumerate() {
            match key.column() {
                Some(column) if self.is_in(table, column) => places.push(place),
                _ if key.ty.scalar() != self.ty && self.is_unseen_by(&key.value, table) => {}
                _ => return None,
            }
        }
        let may_keep_names = index.is_readable() && !index.is_unique() && !index.is_inverted();
        let has_same_rows = index
            .predicate
            .iter()
            .all(|it| self.is_unseen_by(it, table));
        (has_same_rows && (places.is_empty() || may_keep_names)).then_some(places)
    }

    fn named(&self, name: &str, position: usize) -> LabelName {
        LabelName {
            position,
            rank: self.rank,
            name: name.into(),
        }
    }
}

/// Whether it is a column, a constant or a list of those.
fn is_bare(expr: &Expr) -> bool {
    match expr {
        Expr::Apply(Operation::Written(_) | Operation::Array(_), operands) => {
            operands.iter().all(is_bare)
        }
        Expr::Apply(..) => false,
        _ => true,
    }
}

impl Editor<'_> {
    /// `old` is a table as it was before the statement, whose expressions have the new name by now.
    pub(super) fn rename_stored_label(&mut self, old: &Table, rename: &Rename<'_>) -> Bound<()> {
        let positions = Vec::from_iter((0..old.columns.len()).filter(|it| rename.is_in(old, *it)));
        if positions.is_empty() {
            return Ok(());
        }
        if self.names.cluster_version < ClusterVersion::V8 || !rename.spares_rows_of(old) {
            for position in positions {
                let value = self.relabelled(old, position, rename.to)?;
                self.conversion(old.oid).values.insert(position, value);
            }
            self.conversion(old.oid).must_rewrite = true;
            self.touched.insert(old.oid);
            return Ok(());
        }
        self.change_table(old.oid, |editor, table| {
            let names = &mut table.renamed_labels;
            names.retain(|it| it.rank != rename.rank || !positions.contains(&it.position));
            names.extend(positions.iter().map(|it| rename.named(rename.to, *it)));
            for (position, column) in table.columns.iter_mut().enumerate() {
                (column.missing.iter_mut()).for_each(|it| LabelName::respell(names, position, it));
            }
            for (index, was) in table.indexes.iter_mut().zip(&old.indexes) {
                let Some(places) = rename.places_in(was, old) else {
                    (index.id, index.state) = (editor.new_storage(old.schema), IndexState::Ready);
                    continue;
                };
                // A constant that has only been spelled anew changes no entry.
                if was.is_readable() {
                    index.id = was.id;
                }
                // A partitioned table's index has no entries, and is only compared with its partitions'.
                for place in places.into_iter().filter(|_| old.partitioning.is_none()) {
                    let is_it = |it: &LabelName| (it.position, it.rank) == (place, rename.rank);
                    if !index.stored_labels.iter().any(is_it) {
                        index.stored_labels.push(rename.named(rename.from, place));
                    }
                }
            }
        });
        Ok(())
    }

    /// An index that has new storage, or is a copy of another, gets entries with the labels' present names.
    pub(super) fn forget_labels_of_new_indexes(&mut self, oid: Oid) {
        let old = self.before().table(oid).map_or(&[][..], |it| &it.indexes);
        let is_stale = |index: &Index| {
            !index.stored_labels.is_empty() && old.iter().all(|it| it.id != index.id)
        };
        if self.table(oid).indexes.iter().any(is_stale) {
            self.change_table(oid, |_, table| {
                let stale = table.indexes.iter_mut().filter(|it| is_stale(it));
                stale.for_each(|it| it.stored_labels.clear());
            });
        }
    }
}

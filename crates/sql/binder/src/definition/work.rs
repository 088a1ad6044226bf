//! What must be done to stored rows, or found true of them, before a new definition holds.

use std::collections::BTreeMap;
use std::rc::Rc;

use catalog::{Column, Constraint, ForeignKey, Oid, Presence, Rule, Sequence, Source, Table};
use types::{Expr, Type, Value};

use super::editor::Editor;
use super::expression::columns_read;

/// Each names objects of the new catalog.
pub enum Work {
    /// Works out, once, what a new column holds in the rows that are stored without it.
    Pad {
        table: Oid,
        column: usize,
        value: Expr,
    },
    /// Copies every row to the table's new storage, entries and all. `values` read the old row.
    /// Generated columns are then computed, but for those that are `kept`.
    Rewrite {
        from: Rc<Table>,
        table: Oid,
        values: Vec<Expr>,
        kept: Vec<usize>,
    },
    NotNull {
        table: Oid,
        column: usize,
    },
    /// Of a `CHECK` or a foreign key.
    Validate {
        constraint: Oid,
    },
    /// Finds that a foreign key refers to no row of a partition that is being detached. `key` is
    /// [narrowed](catalog::Catalog::narrowed_to) to that partition.
    Unreferenced {
        constraint: Oid,
        key: ForeignKey,
    },
    /// Checks every row against a domain's new constraint, by which `value` is guarded.
    Guard {
        table: Oid,
        value: Expr,
    },
    /// Finds that every row of a partition is within its bound.
    Confine {
        table: Oid,
    },
    Build {
        index: Oid,
    },
    /// The same, for an index whose routines may have changed. A migration may break those in one
    /// step and mend them in the next, so a row for which they fail only leaves the index unreadable.
    Rebuild {
        index: Oid,
    },
    /// Starts a sequence's new counter from where its old one stands.
    Carry {
        from: Rc<Sequence>,
        sequence: Oid,
    },
    /// Finds that a sequence stands within its new limits.
    Bound {
        sequence: Oid,
    },
}

/// How a table's old rows become new ones.
#[derive(Default)]
pub struct Conversion {
    /// By position, the columns that are new or of a new type. These read the old row.
    pub values: BTreeMap<usize, Expr>,
    /// If not, the only such columns are new ones, each with one value for all rows.
    pub must_rewrite: bool,
}

impl Editor<'_> {
    pub fn conversion(&mut self, table: Oid) -> &mut Conversion {
        self.conversions.entry(table).or_default()
    }

    /// Gives each changed table the key and the storage that it needs, and lists the work.
    pub fn settle_rows(&mut self) -> Vec<Work> {
        let tables = self.touched.iter().copied();
        let tables: Vec<_> = (tables.filter(|oid| self.catalog().table(*oid).is_some())).collect();
        let mut work = std::mem::take(&mut self.work);
        for &oid in &tables {
            if self.change_table(oid, |_, table| settle_key(table)) {
                self.conversion(oid).must_rewrite = true;
            }
            if let Some(old) = self.before().table(oid) {
                self.settle_table(old, &mut work);
            }
            self.forget_labels_of_new_indexes(oid);
        }
        // Last, since they look in other tables and their indexes.
        let children = tables.iter().flat_map(|oid| self.catalog().referrers(*oid));
        let mut children: Vec<_> = children.map(|(child, ..)| child.oid).collect();
        children.extend(tables);
        children.sort();
        children.dedup();
        for child in children {
            work.extend(self.foreign_keys_to_validate(&self.table(child)));
        }
        for oid in self.touched.clone() {
            if let Some(old) = self.before().sequence(oid) {
                self.settle_sequence(old, &mut work);
            }
        }
        // A rewrite may draw from the new counter.
        work.sort_by_key(|it| !matches!(it, Work::Carry { .. }));
        work
    }

    /// A sequence that is altered gets a new counter, as if it had been restarted. So a counter is
    /// only ever moved under one definition, and a rollback finds the old one as it was.
    fn settle_sequence(&mut self, old: &Rc<Sequence>, work: &mut Vec<Work>) {
        let (from, sequence) = (old.clone(), old.oid);
        let new = self.catalog().sequence(sequence);
        let Some(new) = new.filter(|new| new.id == old.id).cloned() else {
            return;
        };
        if new.progression() != old.progression() || self.retuned.contains(&sequence) {
            let id = self.new_storage(new.schema);
            self.put(Sequence {
                id,
                ..Sequence::clone(&new)
            });
            work.push(Work::Carry { from, sequence });
        }
        if new.min > old.min || new.max < old.max {
            work.push(Work::Bound { sequence });
        }
    }

    fn settle_table(&mut self, old: &Rc<Table>, work: &mut Vec<Work>) {
        let table = old.oid;
        if self.conversion(table).must_rewrite {
            self.change_table(table, Self::renew_storage);
            let new = self.table(table);
            let values = new.columns.iter().enumerate().map(|(position, column)| {
                match (
                    column.presence,
                    self.conversions[&table].values.get(&position),
                ) {
                    (Presence::Visible, Some(value)) => value.clone(),
                    (Presence::Visible | Presence::Hidden, _) if position < old.columns.len() => {
                        Expr::Column(position)
                    }
                    (Presence::Hidden, _) => column.default(),
                    // A new column with no value to convert was given any default only afterwards.
                    (Presence::Visible | Presence::Dropped, _) => Expr::Constant(Value::Null),
                }
            });
            let (from, values) = (old.clone(), values.collect());
            // A value that is stored is converted like any other, unless its inputs have changed.
            let is_converted = |it: &usize| self.conversions[&table].values.contains_key(it);
            let is_kept = |position: &usize| {
                matches!(&new.columns[*position].source, Source::Generated(value)
                    if !columns_read(value).iter().any(is_converted))
            };
            let kept = (0..old.columns.len()).filter(is_kept).collect();
            return work.push(Work::Rewrite {
                from,
                table,
                values,
                kept,
            });
        }
        let new = self.table(table);
        if new.id != old.id {
            return;
        }
        let added = &self.conversions[&table].values;
        work.extend(added.iter().map(|(&column, value)| Work::Pad {
            table,
            column,
            value: value.clone(),
        }));
        for (column, _) in new.visible_columns().filter(|(_, it)| it.is_not_null) {
            if old.columns.get(column).is_none_or(|it| !it.is_not_null) {
                work.push(Work::NotNull { table, column });
            }
        }
        work.extend(self.checks_to_validate(old, &new));
        let is_built = |id| old.indexes.iter().any(|it| it.id == id);
        let unbuilt = new
            .indexes
            .iter()
            .filter(|it| it.is_complete() && !is_built(it.id));
        work.extend(unbuilt.map(|it| match self.outdated.contains(&it.oid) {
            true => Work::Rebuild { index: it.oid },
            false => Work::Build { index: it.oid },
        }));
    }

    /// The operators of a column's new type or collation may give other answers for the same stored values.
    fn checks_to_validate(&self, old: &Table, new: &Table) -> Vec<Work> {
        let is_retyped = |at: usize| {
            let Column { ty, collation, .. } = &new.columns[at];
            (old.columns.get(at)).is_some_and(|it| it.ty != *ty || it.collation != *collation)
        };
        let is_in_doubt = |check: &&Constraint| match &check.rule {
            Rule::Check(condition) if check.is_validated => {
                !self.was_validated(check.oid)
                    || columns_read(condition).into_iter().any(is_retyped)
            }
            _ => false,
        };
        let checks = new.constraints.iter().filter(is_in_doubt);
        checks
            .map(|it| Work::Validate { constraint: it.oid })
            .collect()
    }

    fn foreign_keys_to_validate(&self, child: &Table) -> Vec<Work> {
        let is_converted = |table, columns: &[usize]| {
            let conversion = self.conversions.get(&table);
            conversion.is_some_and(|it| columns.iter().any(|column| it.values.contains_key(column)))
        };
        let is_in_doubt = |oid, key: &ForeignKey| {
            !self.was_validated(oid)
                || is_converted(child.oid, &key.columns)
                || is_converted(key.parent, &key.parent_columns)
        };
        let has_rows = self.before().table(child.oid).is_some();
        (child.foreign_keys())
            .filter(|(it, key)| has_rows && it.is_validated && is_in_doubt(it.oid, key))
            .map(|(it, _)| Work::Validate { constraint: it.oid })
            .collect()
    }

    fn was_validated(&self, constraint: Oid) -> bool {
        let before = self.before().constraint(constraint);
        before.is_some_and(|(_, it)| it.is_validated)
    }
}

/// Has a table store its rows by its primary key, or else by a hidden column. Says whether that is a
/// change.
fn settle_key(table: &mut Table) -> bool {
    let is_hidden = |column: &Column| column.presence == Presence::Hidden;
    let hidden = table.columns.iter().position(is_hidden);
    let primary = table.primary_index.as_ref().and_then(|it| it.columns());
    // A partitioned table stores no rows, but reads the hidden column of any partition that has one.
    if table.partitioning.is_some() {
        if hidden.is_none() {
            table.columns.push(hidden_column());
        }
        table.key = primary.unwrap_or(vec![hidden.unwrap_or(table.columns.len() - 1)]);
        return false;
    }
    let key = match (primary, hidden) {
        (Some(key), Some(hidden)) => {
            table.columns[hidden].presence = Presence::Dropped;
            key
        }
        (Some(key), None) => key,
        (None, Some(hidden)) => vec![hidden],
        (None, None) => {
            table.columns.push(hidden_column());
            vec![table.columns.len() - 1]
        }
    };
    std::mem::replace(&mut table.key, key) != table.key
}

fn hidden_column() -> Column {
    Column {
        presence: Presence::Hidden,
        ..Column::new("row", Type::Uuid)
    }
}

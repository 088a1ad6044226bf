//! From a row of a partitioned table to the partition that stores it, and back.
//!
//! A partition has its parent's columns by name, but may keep them at other positions. The parent
//! always has a hidden column, which stands for that of any partition that is keyed by one.

use std::collections::BTreeSet;
use std::rc::Rc;

use base::Key;
use types::{Expr, Operation, SqlError, SqlState, Value};

use crate::{Catalog, Constraint, ForeignKey, Index, IndexKey, Oid, Presence, Table};

pub struct Router {
    top: Fork,
    /// The partitions that store rows, in the order of their bounds.
    pub leaves: Vec<Leaf>,
    /// The parent's columns that tell which partition has a row, and under what key.
    pub locating: BTreeSet<usize>,
}

/// A partitioned table, with its keys in terms of the topmost one's row.
struct Fork {
    table: Rc<Table>,
    keys: Vec<Expr>,
    branches: Vec<Branch>,
}

enum Branch {
    Leaf(usize),
    Fork(Fork),
}

pub struct Leaf {
    pub table: Rc<Table>,
    /// For each of the parent's positions, its own.
    pub places: Vec<Option<usize>>,
    /// The other way round.
    pub sources: Vec<Option<usize>>,
}

impl Table {
    /// For each of its positions, that of the same column in a partition or an ancestor.
    pub fn positions_in(&self, other: &Self) -> Vec<Option<usize>> {
        let find = |(at, own): (usize, &crate::Column)| {
            let is_same = |it: &crate::Column| {
                it.presence == own.presence
                    && it.presence != Presence::Dropped
                    && it.name == own.name
            };
            (other.columns.get(at).is_some_and(is_same).then_some(at))
                .or_else(|| other.columns.iter().position(is_same))
        };
        self.columns.iter().enumerate().map(find).collect()
    }

    /// Whether it has this index, constraint or trigger from its parent.
    pub fn inherits(&self, part: Oid) -> bool {
        (self.partition.as_ref()).is_some_and(|it| it.original_of(part).is_some())
    }

    /// The OID of its topmost ancestor, or else its own.
    pub fn root(&self) -> Oid {
        self.partition.as_ref().map_or(self.oid, |it| it.root)
    }
}

/// Has `expr` read each column at the position that `place` gives, or else a null.
pub fn repositioned(expr: &Expr, place: &impl Fn(usize) -> Option<usize>) -> Expr {
    match expr {
        Expr::Column(column) => place(*column).map_or(Expr::Constant(Value::Null), Expr::Column),
        Expr::Apply(operation, operands) => Expr::Apply(
            *operation,
            operands.iter().map(|it| repositioned(it, place)).collect(),
        ),
        other => other.clone(),
    }
}

impl Catalog {
    pub fn partitions_of<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = &'a Rc<Table>> {
        let all = table.partitioning.iter().flat_map(|it| &it.partitions);
        all.filter_map(|it| self.table(it.1))
    }

    /// Its partitions and theirs, each after its parent.
    pub fn descendants(&self, table: Oid) -> Vec<&Rc<Table>> {
        let own = self
            .table(table)
            .into_iter()
            .flat_map(|it| self.partitions_of(it));
        own.flat_map(|it| [it].into_iter().chain(self.descendants(it.oid)))
            .collect()
    }

    /// `table`, and then its [descendants](Self::descendants).
    pub fn with_descendants<'a>(
        &'a self,
        table: &'a Rc<Table>,
    ) -> impl Iterator<Item = &'a Rc<Table>> {
        let below = (table.partitioning.iter()).flat_map(|_| self.descendants(table.oid));
        [table].into_iter().chain(below)
    }

    /// `table`, and then the tables of which it is a partition, the nearest first.
    pub fn with_ancestors<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = &'a Table> {
        let parent = |it: &&Table| Some(&**self.table(it.partition.as_ref()?.parent)?);
        std::iter::successors(Some(table), parent)
    }

    /// The foreign keys that may refer to rows of `table`: its own [referrers](Self::referrers), and its ancestors'.
    pub fn referrers_of_rows<'a>(
        &'a self,
        table: &'a Table,
    ) -> impl Iterator<Item = (&'a Rc<Table>, &'a Constraint, &'a ForeignKey)> {
        (self.with_ancestors(table)).flat_map(|it| self.referrers(it.oid))
    }

    /// `key`, as if it referred to just `table`, which is its parent or a descendant of that.
    pub fn narrowed_to(&self, key: &ForeignKey, table: &Table) -> ForeignKey {
        let Some(partition) = table.partition.as_ref().filter(|_| table.oid != key.parent) else {
            return key.clone();
        };
        let above = self.table(partition.parent).expect("references are whole");
        let (key, places) = (self.narrowed_to(key, above), above.positions_in(table));
        ForeignKey {
            parent: table.oid,
            parent_columns: key
                .parent_columns
                .iter()
                .filter_map(|at| places[*at])
                .collect(),
            parent_index: (partition.copy_of(key.parent_index))
                .expect("the index covers all partitions"),
            ..key
        }
    }

    /// The partition of `table` that would have the row with these `values` in the unique `index`, and its copy
    /// of that index. If none would, it is the partitioned table at which the search ends, which stores nothing.
    pub fn home_of_key<'a>(
        &'a self,
        table: &'a Rc<Table>,
        index: &'a Index,
        values: &[&Value],
    ) -> (&'a Rc<Table>, &'a Index) {
        let below = || {
            let partitioning = table.partitioning.as_ref()?;
            // A unique index has all the partition keys among its own.
            let place = |key: &IndexKey| index.keys.iter().position(|it| it.value == key.value);
            let keys = partitioning
                .keys
                .iter()
                .map(|key| Some(values[place(key)?].clone()));
            let place = partitioning
                .place_for(&keys.collect::<Option<Vec<_>>>()?)
                .ok()??;
            let partition = self.table(partitioning.partitions[place].1)?;
            let copy = partition.index(partition.partition.as_ref()?.copy_of(index.oid)?)?;
            Some(self.home_of_key(partition, copy, values))
        };
        below().unwrap_or((table, index))
    }

    /// The counterparts that its descendants have of one of a table's indexes, constraints or triggers.
    pub fn copies_of<'a>(&'a self, table: &'a Table, part: Oid) -> Vec<(&'a Rc<Table>, Oid)> {
        let own = (self.partitions_of(table))
            .filter_map(|it| Some((it, it.partition.as_ref()?.copy_of(part)?)));
        own.flat_map(|it| [it].into_iter().chain(self.copies_of(it.0, it.1)))
            .collect()
    }

    /// Whether each of a table's descendants has its counterpart of `index`. Until then the index is
    /// not valid, and says nothing of the rows.
    pub fn covers_partitions(&self, table: &Table, index: Oid) -> bool {
        self.partitions_of(table).all(|it| {
            let copy = it.partition.as_ref().and_then(|it| it.copy_of(index));
            copy.is_some_and(|copy| self.covers_partitions(it, copy))
        })
    }

    /// `None` unless `table` is partitioned.
    pub fn router(&self, table: &Rc<Table>) -> Option<Rc<Router>> {
        let (mut leaves, mut locating) = (Vec::new(), BTreeSet::new());
        let top = self.fork(table, table, &mut leaves, &mut locating)?;
        Some(Rc::new(Router {
            top,
            leaves,
            locating,
        }))
    }

    fn fork(
        &self,
        top: &Table,
        table: &Rc<Table>,
        leaves: &mut Vec<Leaf>,
        locating: &mut BTreeSet<usize>,
    ) -> Option<Fork> {
        let (keys, sources) = (&table.partitioning.as_ref()?.keys, table.positions_in(top));
        let keys = Vec::from_iter(
            keys.iter()
                .map(|it| repositioned(&it.value.unmarked(), &|at| sources[at])),
        );
        keys.iter()
            .for_each(|it| it.each_column(&mut |at| locating.extend([at])));
        let branch = |partition: &Rc<Table>| {
            base::effort::progress(64 * partition.columns.len());
            self.fork(top, partition, leaves, locating).map_or_else(
                || {
                    let sources = partition.positions_in(top);
                    locating.extend(partition.key.iter().filter_map(|at| sources[*at]));
                    leaves.push(Leaf {
                        table: partition.clone(),
                        places: top.positions_in(partition),
                        sources,
                    });
                    Branch::Leaf(leaves.len() - 1)
                },
                Branch::Fork,
            )
        };
        Some(Fork {
            branches: self.partitions_of(table).map(branch).collect(),
            table: table.clone(),
            keys,
        })
    }
}

impl Router {
    /// The place among the leaves of the one that takes `row`.
    pub fn route(&self, row: &[Value]) -> Result<usize, SqlError> {
        let mut fork = &self.top;
        loop {
            let (table, mut keys) = (&fork.table, Vec::new());
            Expr::evaluate_each(&fork.keys, row, &[], &mut keys)?;
            let partitioning = table.partitioning.as_ref().expect("it is a fork");
            match partitioning.place_for(&keys)?.map(|it| &fork.branches[it]) {
                Some(Branch::Leaf(place)) => return Ok(*place),
                Some(Branch::Fork(next)) => fork = next,
                None => {
                    let message =
                        format!("no partition of relation \"{}\" found for row", table.name);
                    let keys = Vec::from_iter(keys.iter().map(Value::to_string)).join(", ");
                    let detail = format!("Partition key of the failing row contains ({keys}).");
                    let error =
                        SqlError::new(SqlState::CHECK_VIOLATION, message).with_table(&table.name);
                    return Err(error.with_detail_from(detail, self.top.table.oid.0, None));
                }
            }
        }
    }

    /// The partition that has a row, and the row's key, given the values of its [`locating`](Self::locating) columns.
    pub fn locate<'v>(
        &self,
        values: impl IntoIterator<Item = &'v Value>,
    ) -> Result<(&Leaf, Key), SqlError> {
        let mut whole = vec![Value::Null; self.top.table.columns.len()];
        (self.locating.iter().zip(values)).for_each(|(at, value)| whole[*at] = value.clone());
        let leaf = &self.leaves[self.route(&whole)?];
        Ok((leaf, leaf.table.key_of(&leaf.row_from_parent(&whole))))
    }

    /// The `tableoid` of a row of the parent's, whose columns begin at `first`.
    pub fn leaf_oid(&self, first: usize) -> Expr {
        let arm = |leaf: &Leaf| {
            let conditions = leaf
                .table
                .partition
                .iter()
                .flat_map(|it| it.conditions.clone());
            let belongs = repositioned(&Expr::Apply(Operation::And, conditions.collect()), &|at| {
                Some(first + leaf.sources[at]?)
            });
            [belongs, Expr::Constant(i64::from(leaf.table.oid.0).into())]
        };
        Expr::Apply(
            Operation::Case,
            self.leaves
                .iter()
                .flat_map(arm)
                .chain([Expr::Constant(Value::Null)])
                .collect(),
        )
    }
}

impl Leaf {
    pub fn row_from_parent(&self, row: &[Value]) -> Vec<Value> {
        pick(row, &self.sources)
    }

    pub fn row_for_parent(&self, row: &[Value]) -> Vec<Value> {
        pick(row, &self.places)
    }
}

fn pick(row: &[Value], places: &[Option<usize>]) -> Vec<Value> {
    places
        .iter()
        .map(|at| at.map_or(Value::Null, |at| row[at].clone()))
        .collect()
}

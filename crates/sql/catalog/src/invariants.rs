//! What must be true of each table in a catalog. Every definition is held to this before it is stored.

use std::collections::BTreeSet;

use crate::{Catalog, ForeignKey, IndexState, Rule, Table};

impl Catalog {
    /// The first invariant that `table` breaks, if it breaks any.
    pub fn find_broken_invariant(&self, table: &Table) -> Option<&'static str> {
        let (primary, width) = (table.primary_index.as_ref(), table.columns.len());
        let stores = BTreeSet::from_iter(table.indexes.iter().map(|it| it.id).chain([table.id]));
        let primary_keys = table.constraints.iter().filter_map(|it| match it.rule {
            Rule::PrimaryKey(index) => Some(index),
            _ => None,
        });
        let mut keeping = table.constraints.iter().filter_map(|it| it.index());
        let parent = (table.partition.as_ref()).map(|it| self.table(it.parent));
        let mut partitions = table.partitioning.iter().flat_map(|it| &it.partitions);
        let invariants = [
            (
                "its key is made of its columns",
                !table.key.is_empty() && table.key.iter().all(|at| *at < width),
            ),
            (
                "its primary index is its own storage",
                primary.is_none_or(|it| it.id == table.id && it.state == IndexState::Ready),
            ),
            (
                "its rows are stored by its primary key",
                primary.is_none_or(|it| it.columns().as_ref() == Some(&table.key)),
            ),
            (
                "it has a primary index just if it has a primary key",
                primary_keys.eq(primary.map(|it| it.oid)),
            ),
            (
                "each of its other indexes has storage of its own",
                stores.len() == table.indexes.len() + 1,
            ),
            (
                "a unique index keeps each of its keys",
                keeping.all(|oid| table.index(oid).is_some_and(|it| it.is_unique())),
            ),
            (
                "each of its foreign keys refers to a unique index on just those columns",
                table
                    .foreign_keys()
                    .all(|(_, key)| self.has_parent_index(key)),
            ),
            (
                "its parent is partitioned",
                parent.is_none_or(|it| it.is_some_and(|it| it.partitioning.is_some())),
            ),
            (
                "each of its partitions has it as its parent",
                partitions.all(|(_, oid)| {
                    let partition = self.table(*oid).and_then(|it| it.partition.as_ref());
                    partition.is_some_and(|it| it.parent == table.oid)
                }),
            ),
        ];
        let broken = invariants.into_iter().find(|(_, holds)| !holds);
        broken.map(|(invariant, _)| invariant)
    }

    fn has_parent_index(&self, key: &ForeignKey) -> bool {
        let index = (self.table(key.parent)).and_then(|it| it.index(key.parent_index));
        let columns = index
            .filter(|it| it.is_unique())
            .and_then(|it| it.columns());
        key.columns.len() == key.parent_columns.len()
            && columns.is_some_and(|it| {
                BTreeSet::from_iter(&it) == BTreeSet::from_iter(&key.parent_columns)
            })
    }
}

impl Table {
    /// For a table that has been read from the store. Release 0.5.0 could give a primary index the storage of a
    /// concurrent reindex, which no writer kept up. The rows were stored rightly, so this is the whole repair.
    #[must_use]
    pub fn with_primary_index_mended(mut self) -> Self {
        if let Some(primary) = &mut self.primary_index {
            primary.id = self.id;
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use base::TableId;
    use types::{Direction, Expr, Locale, Nulls, Type};

    use crate::{
        Catalog, Column, Constraint, Index, IndexKey, IndexMethod, IndexState, Oid, Rule, Table,
        Uniqueness,
    };

    /// A table whose rows are in storage 1, and whose primary index says that it is in `storage`.
    fn keyed_in(storage: TableId) -> Table {
        let (oid, name) = (Oid(2), "key".to_owned());
        let key = IndexKey {
            value: Expr::Column(0),
            ty: Type::Integer,
            direction: Direction::Ascending,
            nulls: Nulls::Last,
            collation: None,
            operator_class: None,
        };
        let index = Index {
            oid,
            name: name.clone(),
            id: storage,
            keys: vec![key],
            included: Vec::new(),
            predicate: None,
            uniqueness: Uniqueness::NullsDistinct,
            state: IndexState::Ready,
            method: IndexMethod::Btree,
            options: Vec::new(),
            comment: None,
            placed_by: 0,
            personal_schemas: None,
            zone: None,
            stored_labels: Vec::new(),
        };
        let constraint = Constraint {
            oid: Oid(3),
            name,
            rule: Rule::PrimaryKey(oid),
            is_validated: true,
            is_no_inherit: false,
            comment: None,
        };
        Table {
            columns: vec![Column::new("id", Type::Integer)],
            key: vec![0],
            primary_index: Some(index),
            constraints: vec![constraint],
            ..Table::new(Oid(1), Oid::PUBLIC_SCHEMA, "accounts", Oid(10), TableId(1))
        }
    }

    #[test]
    fn a_primary_index_in_other_storage_is_found_and_mended() {
        let catalog = Catalog::founded(Oid(5), Locale::default());
        let (sound, broken) = (keyed_in(TableId(1)), keyed_in(TableId(7)));
        assert_eq!(catalog.find_broken_invariant(&sound), None);
        assert_eq!(
            catalog.find_broken_invariant(&broken),
            Some("its primary index is its own storage")
        );
        assert_eq!(broken.with_primary_index_mended(), sound);
    }
}

//! One foreign key, as writers of its two tables see it.
//!
//! A child holds a KEY SHARE lock on its parent's key in the index that is referred to. A parent
//! that gives up that key locks it outright, so by then every child that it will ever have has
//! committed, and can be found.
//!
//! If that index is not the primary key, the child first locks the parent's row too. The foreign key
//! holds without that lock, which is there so that the child and a `FOR UPDATE` wait for each other.
//!
//! If the parent is partitioned, a child locks the key in the partition that would have it. The writers of a
//! partition see the foreign key as if it referred to that partition alone.

use std::cmp::Ordering;
use std::rc::Rc;

use base::Key;
use catalog::{Catalog, Constraint, ForeignKey, Index, Match, Oid, ReferentialAction, Table};
use serde::{Deserialize, Serialize};
use types::{Expr, SqlError, SqlState, Type, Value, key, row};

const EFFORT_FOR_A_PARTITION: usize = 64;

pub struct Reference {
    pub oid: Oid,
    pub name: String,
    pub key: ForeignKey,
    pub(super) is_validated: bool,
    pub child: Rc<Table>,
    pub parent: Rc<Table>,
    /// The constraints by which the child's partitions have it.
    pub copies: Vec<Oid>,
    /// The child's columns, as values of the parent's types.
    pub(super) referring: Vec<Expr>,
    /// The table that the constraint names: `parent`, or an ancestor of that.
    pub(super) declared_parent: Oid,
    /// Whether the index that is referred to is not the primary key, in `parent` or any of its partitions.
    pub is_to_secondary_index: bool,
    /// Which of the values comes at each place in a key of that index.
    places: Vec<usize>,
    /// Present if `parent` is partitioned.
    catalog: Option<Rc<Catalog>>,
}

/// Values that no child may refer to unless a parent has them.
#[derive(Clone)]
pub struct Link {
    pub reference: Rc<Reference>,
    /// Of the parent's types. None is null.
    pub values: Vec<Value>,
    pub parent_key: Key,
    pub end: End,
    /// Whether the child had these values already, under a constraint that was never validated. Its
    /// parent is locked if there is one, but there need not be.
    pub may_dangle: bool,
}

/// The end of a foreign key at which something was written.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum End {
    Child,
    Parent,
}

/// A parent has given up the values of `link`.
pub struct Departure {
    pub link: Link,
    /// What it has in their place, unless it was deleted.
    pub successor: Option<Vec<Value>>,
    /// Its place among the statement's AFTER triggers, once it has been given one.
    pub place: Option<u64>,
}

impl Reference {
    /// `None` unless `constraint`, which is one of `child`'s, is a foreign key.
    pub fn new(child: &Rc<Table>, constraint: &Constraint, catalog: &Rc<Catalog>) -> Option<Self> {
        Self::narrowed(
            child,
            constraint,
            constraint.foreign_key()?.clone(),
            catalog,
        )
    }

    /// The same, with `key` [narrowed](Catalog::narrowed_to) from the constraint's own.
    pub fn narrowed(
        child: &Rc<Table>,
        constraint: &Constraint,
        key: ForeignKey,
        catalog: &Rc<Catalog>,
    ) -> Option<Self> {
        // A key that did not resolve must fail its statement, and never go unchecked.
        let parent = catalog.table(key.parent).expect("references are whole");
        let index = (parent.index(key.parent_index)).expect("references are whole");
        let place = |column| key.parent_columns.iter().position(|it| *it == column);
        let places = index
            .columns()
            .expect("a key is of columns")
            .into_iter()
            .map(place);
        let referring = key
            .columns
            .iter()
            .zip(&key.parent_columns)
            .map(|(own, its)| {
                let (from, to) = (child.columns[*own].ty, parent.columns[*its].ty);
                comparable(Expr::Column(*own), from, to)
            });
        let mut indexes = catalog.copies_of(parent, index.oid);
        indexes.push((parent, index.oid));
        base::effort::progress(EFFORT_FOR_A_PARTITION * indexes.len());
        let is_secondary =
            |(table, oid): &(&Rc<Table>, Oid)| table.indexes.iter().any(|it| it.oid == *oid);
        Some(Self {
            oid: constraint.oid,
            name: constraint.name.clone(),
            is_validated: constraint.is_validated,
            child: child.clone(),
            parent: parent.clone(),
            copies: (catalog.copies_of(child, constraint.oid).iter())
                .map(|it| it.1)
                .collect(),
            referring: referring.collect(),
            declared_parent: constraint.foreign_key()?.parent,
            is_to_secondary_index: indexes.iter().any(is_secondary),
            places: places.map(|it| it.expect("they are its columns")).collect(),
            catalog: parent.partitioning.as_ref().map(|_| catalog.clone()),
            key,
        })
    }

    /// The table that would store a parent with these values, and its index that is referred to.
    pub fn home_of(&self, values: &[Value]) -> (&Rc<Table>, &Index) {
        let index = (self.parent.index(self.key.parent_index)).expect("references are whole");
        let Some(catalog) = &self.catalog else {
            return (&self.parent, index);
        };
        let keys = Vec::from_iter(self.places.iter().map(|&place| &values[place]));
        catalog.home_of_key(&self.parent, index, &keys)
    }

    /// Whether it is declared on a table of which `parent` is only a partition.
    pub(super) fn is_to_an_ancestor(&self) -> bool {
        self.declared_parent != self.parent.oid
    }

    /// Whether a child that is given its parent's new values could keep its old ones: its column
    /// rounds them back, or stands for two of the parent's.
    pub fn may_leave_a_child_behind(&self) -> bool {
        let (own, its) = (&self.key.columns, &self.key.parent_columns);
        own.iter().zip(its).enumerate().any(|(place, (at, its))| {
            let (to, from) = (&self.child.columns[*at], &self.parent.columns[*its]);
            let holds_all = (to.ty.is_integer() && from.ty.is_integer())
                || (to.ty == from.ty && to.modifier.is_none_or(|it| Some(it) == from.modifier));
            !holds_all || own[..place].contains(at)
        })
    }

    /// The parent that a child row needs, if it needs one.
    pub fn link_from(self: &Rc<Self>, child: &[Value]) -> Result<Option<Link>, SqlError> {
        let values = self.referring.iter().map(|it| it.evaluate(child, &[]));
        let values = values.collect::<Result<Vec<_>, _>>()?;
        let nulls = values.iter().filter(|value| value.is_null()).count();
        if nulls == 0 {
            return Ok(Some(self.link(values, End::Child)));
        }
        if self.key.matching == Match::Full && nulls < values.len() {
            let detail = "MATCH FULL does not allow mixing of null and nonnull key values.";
            return Err(self.violation_at(End::Child).with_detail(detail));
        }
        Ok(None)
    }

    /// `None` if no child can have referred to the old row.
    pub(super) fn departure(
        self: &Rc<Self>,
        old: &[Value],
        new: Option<&[Value]>,
    ) -> Option<Departure> {
        let referred = |row: &[Value]| -> Vec<Value> {
            let columns = self.key.parent_columns.iter();
            columns.map(|&column| row[column].clone()).collect()
        };
        let values = referred(old);
        (!values.iter().any(Value::is_null)).then(|| Departure {
            link: self.link(values, End::Parent),
            successor: new.map(referred),
            place: None,
        })
    }

    pub fn link(self: &Rc<Self>, values: Vec<Value>, end: End) -> Link {
        let (_, index) = self.home_of(&values);
        Link {
            reference: self.clone(),
            parent_key: key::encode(index.id, self.places.iter().map(|&place| &values[place])),
            values,
            end,
            may_dangle: false,
        }
    }

    fn violation_at(&self, end: End) -> SqlError {
        let (name, child, parent) = (&self.name, &self.child.name, &self.parent.name);
        let message = match end {
            End::Child => format!(
                "insert or update on table \"{child}\" violates foreign key constraint \"{name}\""
            ),
            End::Parent => format!(
                "update or delete on table \"{parent}\" violates foreign key constraint \
                 \"{name}\" on table \"{child}\""
            ),
        };
        (SqlError::new(SqlState::FOREIGN_KEY_VIOLATION, message).with_table(child))
            .in_schema(self.child.schema.0)
            .with_constraint(name)
    }
}

impl Link {
    /// The error for a child that has these values while no parent does.
    pub fn violation(&self) -> SqlError {
        let Reference {
            key, child, parent, ..
        } = &*self.reference;
        let (table, columns, complaint, other) = match self.end {
            End::Child => (child, &key.columns, "is not present in", parent),
            End::Parent => (
                parent,
                &key.parent_columns,
                "is still referenced from",
                child,
            ),
        };
        let names: Vec<_> = columns.iter().map(|&it| &*table.columns[it].name).collect();
        let values: Vec<_> = self.values.iter().map(Value::to_string).collect();
        let (names, values, other) = (names.join(", "), values.join(", "), &other.name);
        let detail = format!("Key ({names})=({values}) {complaint} table \"{other}\".");
        let error = self.reference.violation_at(self.end);
        error.with_detail_from(detail, table.oid.0, Some(columns.clone()))
    }

    /// Brings together those of one foreign key and one end.
    pub fn order(&self, other: &Self) -> Ordering {
        let rank = |link: &Self| (link.reference.oid, link.end);
        (rank(self), &self.parent_key).cmp(&(rank(other), &other.parent_key))
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + row::held_bytes(&self.values) + self.parent_key.heap_bytes()
    }
}

impl Departure {
    pub fn action(&self) -> ReferentialAction {
        match self.successor {
            Some(_) => self.link.reference.key.on_update,
            None => self.link.reference.key.on_delete,
        }
    }
}

/// Integers of any widths compare as they are, and a cast could overflow. So does a text with a
/// name, and a cast could cut it short.
fn comparable(value: Expr, from: Type, to: Type) -> Expr {
    let is_text = matches!(from, Type::Text | Type::Varchar);
    match (from.is_integer() && to.is_integer()) || (is_text && to == Type::Name) {
        true => value,
        false => value.cast(from, to),
    }
}

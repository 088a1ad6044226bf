//! CREATE INDEX, and the steps by which an index is built beside its table's writers.

use catalog::{Catalog, Index, IndexKey, IndexMethod, IndexState, Oid, Relation, Table};
use parser::ast::Expression;
use parser::ast::definition::{CreateIndex, Kind};
use types::{Direction, Expr, Nulls, Operation, SqlError, SqlState, Type};

use super::constraint::{check_constraint_name, key_column};
use super::dependency::indexes_depended_on;
use super::editor::Editor;
use super::naming::told_apart;
use super::{Hold, options, refuse};
use crate::Bound;

/// PostgreSQL's limit.
const MAX_KEYS: usize = 32;

impl Editor<'_> {
    pub fn create_index(&mut self, create: &CreateIndex, state: IndexState) -> Bound<()> {
        let table = self.indexable_named(&create.table)?;
        self.require_ownership(table.oid)?;
        if table.partitioning.is_some() && state != IndexState::Ready {
            return Err(SqlError::unsupported(
                "indexing a partitioned table concurrently",
            ));
        }
        let keys = self.index_keys(create, &table)?;
        let included = create.included.iter().map(|it| key_column(&table, it));
        let included = included.collect::<Bound<_>>()?;
        let predicate = (create.predicate.as_ref()).map(|it| self.predicate(it, &table));
        let mut index = Index {
            oid: self.new_oid(),
            name: String::new(),
            id: self.new_storage(table.schema),
            keys,
            included,
            predicate: predicate.transpose()?,
            uniqueness: create.uniqueness,
            state,
            method: create.method,
            options: Vec::new(),
            comment: None,
            placed_by: 0,
            stored_labels: Vec::new(),
            personal_schemas: None,
            zone: None,
        };
        self.settle_keys(&mut index)?;
        index.zone = self.zone_for(index.expressions());
        options::set(Kind::Index, &mut index.options, &create.options)?;
        index.placed_by = super::placement::placed_by(&table, &index)?;
        let key_names = (create.keys.iter()).map(|key| self.written_key_name(&key.value));
        let key_names = key_names.collect::<Bound<_>>()?;
        let name =
            (create.name.clone()).unwrap_or_else(|| self.name_by_keys(&table, &index, key_names));
        let oid = index.oid;
        let attached = self.attach_index(table.oid, index, Some(&name));
        if attached.is_ok() && !create.is_only {
            self.hand_down(table.oid, oid)?;
        }
        if self.excuse(create.if_not_exists, attached)?.is_none()
            && let Some(name) = &create.name
            && let Some(Relation::Index(of, found)) = self.before().relation_in(table.schema, name)
            && !found.is_complete()
            // Whoever waits takes part in the build, whose errors show values from its table.
            && self.rights().acts_as(of.owner)
        {
            self.awaited_index = Some(found.oid);
        }
        Ok(())
    }

    fn index_keys(&self, create: &CreateIndex, table: &Table) -> Bound<Vec<IndexKey>> {
        let mut keys = Vec::new();
        for key in &create.keys {
            let (value, ty) = self.index_key(&key.value, table)?;
            let collation = match (&key.collation, &key.value) {
                (None, Expression::Collate(_, name)) | (Some(name), _) => Some(name.as_str()),
                (None, _) => None,
            };
            keys.push(IndexKey {
                value,
                ty,
                collation: options::collation(collation, ty)?,
                direction: key.direction,
                nulls: key.nulls,
                operator_class: key.operator_class.clone(),
            });
        }
        Ok(keys)
    }

    /// Checks that an index's method can take its keys.
    pub fn settle_keys(&self, index: &mut Index) -> Bound<()> {
        check_key_count(index)?;
        if index.is_inverted() {
            return self.settle_classes(index);
        }
        for key in &mut index.keys {
            key.operator_class = options::operator_class(key.operator_class.as_deref(), key.ty)?;
            key_on(key.value.clone(), key.ty)?;
        }
        match index.method {
            IndexMethod::Hash if index.is_unique() || index.keys.len() > 1 => Err(
                SqlError::unsupported("a hash index that is unique or has several keys"),
            ),
            IndexMethod::Brin if index.is_unique() => {
                Err(SqlError::unsupported("a brin index that is unique"))
            }
            _ => Ok(()),
        }
    }

    fn name_by_keys(&self, table: &Table, index: &Index, keys: Vec<String>) -> String {
        let included = index
            .included
            .iter()
            .map(|&it| table.columns[it].name.clone());
        let parts = told_apart(keys.into_iter().chain(included));
        let parts: Vec<_> = parts.iter().map(String::as_str).collect();
        self.relation_name(table, &parts, "idx")
    }

    pub fn attach_index(&mut self, oid: Oid, mut index: Index, name: Option<&str>) -> Bound<()> {
        let table = self.table(oid);
        let keys = index.keys.iter().map(|key| key_name(key, &table));
        index.name = match name {
            Some(name) => name.to_owned(),
            None => self.name_by_keys(&table, &index, keys.collect()),
        };
        self.check_relation_name(table.schema, &index.name)?;
        self.change_table(oid, |_, table| {
            // The next step of a build must be able to tell who knows of it.
            table.version.0 += u64::from(index.state == IndexState::DeleteOnly);
            table.indexes.push(index);
        });
        Ok(())
    }

    /// Renames any constraint that it keeps too.
    pub fn rename_index(&mut self, table: Oid, index: Oid, name: &str) -> Bound<()> {
        self.change_table(table, |editor, table| {
            editor.check_relation_name(table.schema, name)?;
            let kept = (table.constraints.iter()).position(|it| it.index() == Some(index));
            if let Some(kept) = kept {
                check_constraint_name(table, name)?;
                table.constraints[kept].name = name.to_owned();
            }
            index_mut(table, index).name = name.to_owned();
            Ok(())
        })
    }

    /// Each state's writers get along with those of the next, but not of the one after. So each of
    /// the first two steps shuts out those who are two states behind.
    pub fn advance_index(&mut self, oid: Oid, from: IndexState) {
        let Some(table) = self.table_of_index_in(oid, |state| state == from) else {
            return;
        };
        self.change_table(table, |_, table| {
            index_mut(table, oid).state = match from {
                IndexState::DeleteOnly => IndexState::WriteOnly,
                IndexState::WriteOnly => IndexState::Backfilling,
                _ => IndexState::Ready,
            };
            if from < IndexState::Backfilling && !base::planted!("build-beside-older-writers") {
                table.oldest_writer = table.version;
            }
            if from == IndexState::DeleteOnly {
                table.version.0 += 1;
            }
        });
    }

    pub fn abandon_index(&mut self, oid: Oid) {
        if let Some(table) = self.table_of_index_in(oid, |state| state <= IndexState::Backfilling) {
            self.change_table(table, |_, table| table.indexes.retain(|it| it.oid != oid));
        }
    }

    fn table_of_index_in(&self, oid: Oid, is_wanted: impl Fn(IndexState) -> bool) -> Option<Oid> {
        match self.catalog().relation(oid)? {
            Relation::Index(table, index) if is_wanted(index.state) => Some(table.oid),
            _ => None,
        }
    }
}

pub fn index_mut(table: &mut Table, oid: Oid) -> &mut Index {
    let index = table.all_indexes_mut().find(|it| it.oid == oid);
    index.expect("it is the table's")
}

/// A key in the usual order.
pub fn key_on(value: Expr, ty: Type) -> Bound<IndexKey> {
    if !ty.is_ordered() || ty.scalar() == Type::Record {
        let message =
            format!("data type {ty} has no default operator class for access method \"btree\"");
        return refuse(SqlState::UNDEFINED_OBJECT, message);
    }
    // The shorter of two comes first, which the bytes of their keys would not show.
    if ty.scalar() == Type::OidVector {
        return Err(SqlError::unsupported("a key or an index on an oidvector"));
    }
    Ok(IndexKey {
        value,
        ty,
        direction: Direction::Ascending,
        nulls: Nulls::Last,
        collation: None,
        operator_class: None,
    })
}

pub fn check_key_count(index: &Index) -> Bound<()> {
    if index.keys.len() + index.included.len() > MAX_KEYS {
        let message = format!("cannot use more than {MAX_KEYS} columns in an index");
        return refuse(SqlState::TOO_MANY_COLUMNS, message);
    }
    Ok(())
}

/// What a key that is copied from another table adds to the name of its index.
fn key_name(catalog::IndexKey { value, ty, .. }: &catalog::IndexKey, table: &Table) -> String {
    let fallback = match value {
        // A cast to a wider integer takes no operation.
        Expr::Apply(Operation::Arithmetic(_, own), _) if own != ty && ty.is_integer() => {
            ty.catalog_name()
        }
        Expr::Apply(Operation::Case, _) => "case",
        Expr::Apply(Operation::Cast(ty) | Operation::Cut(ty, _) | Operation::Written(ty), _) => {
            ty.catalog_name()
        }
        _ => "expr",
    };
    own_name(value, table).unwrap_or(fallback).to_owned()
}

/// A name that an expression keeps even within a cast, or as the `ELSE` of a `CASE`.
fn own_name<'a>(value: &Expr, table: &'a Table) -> Option<&'a str> {
    let (operation, operands) = match value {
        Expr::Apply(operation, operands) => (operation, operands),
        Expr::Column(position) => return Some(&table.columns[*position].name),
        _ => return None,
    };
    Some(match operation {
        Operation::Cast(_)
        | Operation::Cut(..)
        | Operation::Written(_)
        | Operation::Subscript
        | Operation::Slice => own_name(operands.first()?, table)?,
        Operation::Case => own_name(operands.last()?, table)?,
        Operation::Function(function, _) if !function.is_operator() => &function.declaration().name,
        Operation::Array(_) | Operation::Matrix(_) => "array",
        Operation::Coalesce => "coalesce",
        Operation::NullIf => "nullif",
        Operation::Greatest => "greatest",
        Operation::Least => "least",
        _ => return None,
    })
}

impl Editor<'_> {
    /// Keeps the indexes on which the statement has made something depend. Dropping one only amends
    /// its table, and a build that fails removes its index whatever depends on that.
    pub fn hold_indexes_depended_on(&mut self) -> Bound<()> {
        let (before, after) = (self.before(), self.names.catalog.clone());
        let of = |catalog: &Catalog, oid| {
            let object = catalog.object(oid);
            object.map_or_else(Default::default, |it| indexes_depended_on(catalog, &it))
        };
        for &oid in &self.touched {
            for named in &of(&after, oid) - &of(before, oid) {
                let Some(Relation::Index(table, index)) = after.relation(named) else {
                    continue;
                };
                if !index.is_complete() {
                    let message = format!("index \"{}\" is still being built", index.name);
                    return refuse(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
                }
                let hold = self.held.entry(table.oid).or_insert(Hold::Write);
                *hold = Hold::Write.max(*hold);
            }
        }
        Ok(())
    }
}

//! Adding, renaming and validating constraints.

use catalog::{Constraint, Index, IndexMethod, IndexState, Oid, Rule, Table};
use parser::ast::definition::{self as ast, ConstraintKind, Key, Kind};
use types::{Direction, Expr, Nulls, SqlError, SqlState};

use super::editor::Editor;
use super::expression::columns_read;
use super::index::{check_key_count, key_on};
use super::{options, refuse};
use crate::Bound;

/// Says which kind of key an index keeps.
type KeyRule = fn(Oid) -> Rule;

impl Editor<'_> {
    pub fn add_constraint(&mut self, oid: Oid, constraint: &ast::Constraint) -> Bound<()> {
        let (table, name) = (self.table(oid), constraint.name.clone());
        let (rule, columns, suffix) = match &constraint.kind {
            ConstraintKind::PrimaryKey(key) => {
                return self.add_key(oid, name, key, Rule::PrimaryKey);
            }
            ConstraintKind::Unique(key) => return self.add_key(oid, name, key, Rule::Unique),
            ConstraintKind::Check(_)
                if constraint.is_no_inherit && table.partitioning.is_some() =>
            {
                let message = format!(
                    "cannot add NO INHERIT constraint to partitioned table \"{}\"",
                    table.name
                );
                return refuse(SqlState::INVALID_TABLE_DEFINITION, message);
            }
            ConstraintKind::Check(condition) => {
                let condition = self.check(condition, &table)?;
                let only = Some(columns_read(&condition)).filter(|read| read.len() == 1);
                let named = only.into_iter().flatten().collect();
                (Rule::Check(condition), named, "check")
            }
            ConstraintKind::ForeignKey(key) => {
                self.check_may_stay_unvalidated(&table, constraint)?;
                let key = self.foreign_key(&table, key)?;
                (Rule::ForeignKey(key.clone()), key.columns, "fkey")
            }
        };
        let columns: Vec<_> = columns.iter().map(|&it| &*table.columns[it].name).collect();
        let constraint = Constraint {
            oid: self.new_oid(),
            name: name.unwrap_or_else(|| self.constraint_name(&table, &columns, suffix)),
            rule,
            is_validated: !constraint.is_not_valid,
            is_no_inherit: constraint.is_no_inherit,
            comment: None,
        };
        self.attach_constraint(oid, constraint)
    }

    /// PostgreSQL could not load such a foreign key. A dump of an earlier release may have one.
    fn check_may_stay_unvalidated(&self, table: &Table, key: &ast::Constraint) -> Bound<()> {
        let is_altered = self.before().table(table.oid).is_some();
        if key.is_not_valid
            && is_altered
            && table.partitioning.is_some()
            && self.given.vintage == types::Vintage::New
        {
            let message = format!(
                "cannot add NOT VALID foreign key on partitioned table \"{}\"",
                table.name
            );
            return refuse(SqlState::WRONG_OBJECT_TYPE, message);
        }
        Ok(())
    }

    pub fn attach_constraint(&mut self, table: Oid, constraint: Constraint) -> Bound<()> {
        check_constraint_name(&self.table(table), &constraint.name)?;
        self.change_table(table, |_, table| table.constraints.push(constraint));
        Ok(())
    }

    fn add_key(&mut self, oid: Oid, name: Option<String>, key: &Key, rule: KeyRule) -> Bound<()> {
        if let Some(index) = &key.index {
            let index = self.detach_index(oid, index)?;
            let name = name.unwrap_or_else(|| index.name.clone());
            return self.attach_key(oid, index, Some(name), rule);
        }
        let table = self.table(oid);
        let mut keys = Vec::new();
        for (place, name) in key.columns.iter().enumerate() {
            if key.columns[..place].contains(name) {
                let message = format!("column \"{name}\" appears twice in a key");
                return refuse(SqlState::DUPLICATE_COLUMN, message);
            }
            let position = key_column(&table, name)?;
            keys.push(key_on(Expr::Column(position), table.columns[position].ty)?);
        }
        let included = key.included.iter().map(|name| key_column(&table, name));
        let mut index = Index {
            placed_by: 0,
            stored_labels: Vec::new(),
            personal_schemas: None,
            zone: None,
            oid: self.new_oid(),
            name: String::new(),
            id: self.new_storage(table.schema),
            keys,
            included: included.collect::<Bound<_>>()?,
            predicate: None,
            uniqueness: key.uniqueness,
            state: IndexState::Ready,
            method: IndexMethod::Btree,
            options: Vec::new(),
            comment: None,
        };
        check_key_count(&index)?;
        options::set(Kind::Index, &mut index.options, &key.options)?;
        super::placement::locality(&index)?;
        self.attach_key(oid, index, name, rule)
    }

    /// Adds an index that `LIKE` has copied, and the constraint that it kept, if any.
    pub fn attach_copy(&mut self, table: Oid, index: Index, kept: Option<&Rule>) -> Bound<()> {
        match kept {
            Some(Rule::PrimaryKey(_)) => self.attach_key(table, index, None, Rule::PrimaryKey),
            Some(_) => self.attach_key(table, index, None, Rule::Unique),
            None => self.attach_index(table, index, None),
        }
    }

    fn attach_key(
        &mut self,
        oid: Oid,
        mut index: Index,
        name: Option<String>,
        rule: KeyRule,
    ) -> Bound<()> {
        let (table, rule) = (self.table(oid), rule(index.oid));
        let is_primary = matches!(rule, Rule::PrimaryKey(_));
        if is_primary && table.primary_index.is_some() {
            let message = format!(
                "multiple primary keys for table \"{}\" are not allowed",
                table.name
            );
            return refuse(SqlState::INVALID_TABLE_DEFINITION, message);
        }
        let keys = index.columns().unwrap_or_default();
        let columns = keys.iter().chain(&index.included);
        let columns: Vec<_> = columns.map(|&it| &*table.columns[it].name).collect();
        index.name = name.unwrap_or_else(|| match is_primary {
            true => self.constraint_name(&table, &[], "pkey"),
            false => self.constraint_name(&table, &columns, "key"),
        });
        self.check_relation_name(table.schema, &index.name)?;
        let constraint = Constraint {
            oid: self.new_oid(),
            name: index.name.clone(),
            rule,
            is_validated: true,
            is_no_inherit: false,
            comment: None,
        };
        self.attach_constraint(oid, constraint)?;
        self.change_table(oid, |_, table| {
            if !is_primary {
                return table.indexes.push(index);
            }
            keys.iter()
                .for_each(|&it| table.columns[it].is_not_null = true);
            index.id = table.id;
            table.primary_index = Some(index);
        });
        Ok(())
    }

    /// Takes from its table an index that `USING INDEX` names, if it can keep a key.
    fn detach_index(&mut self, oid: Oid, name: &str) -> Bound<Index> {
        let table = self.table(oid);
        if self.before().table(oid).is_none() {
            return Err(SqlError::unsupported("USING INDEX in CREATE TABLE"));
        }
        let Some(index) = table.all_indexes().find(|it| it.name == name) else {
            let message = format!(
                "index \"{name}\" of table \"{}\" does not exist",
                table.name
            );
            return refuse(SqlState::UNDEFINED_OBJECT, message);
        };
        let is_plain = |key: &catalog::IndexKey| {
            key.is_column_of(&table)
                && (key.direction, key.nulls) == (Direction::Ascending, Nulls::Last)
                && key.operator_class.is_none()
        };
        let is_kept = table
            .constraints
            .iter()
            .any(|it| it.index() == Some(index.oid));
        if is_kept || !index.is_complete() {
            let message = format!("index \"{name}\" is unfinished, or already has a constraint");
            return refuse(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message);
        }
        if !index.is_unique() || index.predicate.is_some() || !index.keys.iter().all(is_plain) {
            let message = format!("\"{name}\" is not a unique index on all rows and plain columns");
            return refuse(SqlState::WRONG_OBJECT_TYPE, message);
        }
        self.change_table(oid, |_, table| table.indexes.retain(|it| it.name != name));
        Ok(index.clone())
    }

    pub fn rename_constraint(&mut self, oid: Oid, from: &str, to: &str) -> Bound<()> {
        let table = self.table(oid);
        let place = constraint_place(&table, from)?;
        if let Some(index) = table.constraints[place].index() {
            return self.rename_index(oid, index, to);
        }
        check_constraint_name(&table, to)?;
        self.change_table(oid, |_, table| {
            table.constraints[place].name = to.to_owned()
        });
        Ok(())
    }

    pub fn validate_constraint(&mut self, oid: Oid, name: &str) -> Bound<()> {
        self.change_table(oid, |_, table| {
            let place = constraint_place(table, name)?;
            if table.constraints[place].index().is_some() {
                let message =
                    format!("constraint \"{name}\" is not a foreign key or check constraint");
                return refuse(SqlState::WRONG_OBJECT_TYPE, message);
            }
            table.constraints[place].is_validated = true;
            Ok(())
        })
    }
}

pub fn constraint_place(table: &Table, name: &str) -> Bound<usize> {
    let place = table.constraints.iter().position(|it| it.name == name);
    place.ok_or_else(|| {
        let message = format!(
            "constraint \"{name}\" of relation \"{}\" does not exist",
            table.name
        );
        SqlError::new(SqlState::UNDEFINED_OBJECT, message)
    })
}

pub fn check_constraint_name(table: &Table, name: &str) -> Bound<()> {
    if table.constraint_named(name).is_some() {
        let message = format!(
            "constraint \"{name}\" for relation \"{}\" already exists",
            table.name
        );
        return refuse(SqlState::DUPLICATE_OBJECT, message);
    }
    Ok(())
}

pub fn key_column(table: &Table, name: &str) -> Bound<usize> {
    table.position_of(name).ok_or_else(|| {
        let message = format!("column \"{name}\" named in key does not exist");
        SqlError::new(SqlState::UNDEFINED_COLUMN, message)
    })
}

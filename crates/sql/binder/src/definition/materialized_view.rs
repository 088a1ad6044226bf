//! Materialized views. Each is a table that keeps the query from which the engine fills it.

use std::rc::Rc;

use base::ClusterVersion;
use catalog::{Column, Index, Materialized, Table};
use parser::ast::QualifiedName;
use parser::ast::definition::{CreateMaterializedView, Kind, Refresh};
use types::{SqlError, SqlState};

use super::column::append;
use super::editor::Editor;
use super::{Hold, options, refuse};
use crate::Bound;

impl Editor<'_> {
    pub fn create_materialized_view(&mut self, create: &CreateMaterializedView) -> Bound<()> {
        self.names
            .require_version(ClusterVersion::V8, "a materialized view")?;
        let view = self.new_view(&create.view)?;
        if view.schema.is_temporary() {
            let message = "materialized views must not use temporary tables or views";
            return refuse(SqlState::FEATURE_NOT_SUPPORTED, message);
        }
        let checked = self.check_relation_name(view.schema, &view.name);
        if self.excuse(create.if_not_exists, checked)?.is_none() {
            return Ok(());
        }
        self.check_type_name(view.schema, &view.name)?;
        let id = self.new_storage(view.schema);
        let mut table = Table::new(view.oid, view.schema, &view.name, view.owner, id);
        options::set(Kind::Table, &mut table.options, &create.options)?;
        for column in &view.columns {
            let stored = Column {
                modifier: column.modifier,
                collation: column.collation.clone(),
                ..Column::new(&column.name, column.ty)
            };
            append(&mut table, stored)?;
        }
        table.materialized = Some(Materialized {
            view: view.into(),
            is_populated: create.with_data,
        });
        self.put(table);
        Ok(())
    }

    /// Gives it new storage. With CONCURRENTLY it is only locked against other refreshes, and keeps its own.
    pub fn refresh(&mut self, refresh: &Refresh) -> Bound<()> {
        let found = self.find(Kind::MaterializedView, &refresh.name);
        let table = self.table(found.map_err(|mut error| {
            if error.state == SqlState::WRONG_OBJECT_TYPE {
                error.state = SqlState::FEATURE_NOT_SUPPORTED;
            }
            error
        })?);
        self.require_ownership(table.oid)?;
        if refresh.is_concurrent {
            check_concurrent(&table)?;
        }
        // The build of an index counts on knowing of every writer.
        if refresh.is_concurrent && table.indexes.iter().all(Index::is_complete) {
            self.held.insert(table.oid, Hold::Amend);
            return Ok(());
        }
        self.change_table(table.oid, |editor, table| {
            editor.renew_storage(table);
            table
                .materialized
                .iter_mut()
                .for_each(|it| it.is_populated = refresh.with_data);
        });
        Ok(())
    }

    /// The table or the materialized view of this name.
    pub fn indexable_named(&self, name: &QualifiedName) -> Bound<Rc<Table>> {
        match self.relation(name)? {
            catalog::Relation::Table(table) => Ok(table.clone()),
            _ => Err(super::editor::wrong_kind(&name.name, Kind::Table)),
        }
    }
}

/// PostgreSQL's conditions, so that what works here works there.
fn check_concurrent(table: &Table) -> Bound<()> {
    if table.is_unpopulated() {
        let message = "CONCURRENTLY cannot be used when the materialized view is not populated";
        return refuse(SqlState::FEATURE_NOT_SUPPORTED, message);
    }
    if table
        .indexes
        .iter()
        .any(|it| it.is_unique() && it.predicate.is_none() && it.columns().is_some())
    {
        return Ok(());
    }
    let message = format!(
        "cannot refresh materialized view \"{}\" concurrently",
        table.name
    );
    Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Create a unique index with no WHERE clause on one or more columns of the materialized view."))
}

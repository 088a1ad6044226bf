//! The rules for temporary objects: where they go, what may refer to them, and how they end.

use catalog::{
    Extent, Object, Oid, OnCommit, PG_TEMP, Persistence, Privileges, Schema, Table, denied,
};
use parser::ast::QualifiedName;
use parser::ast::definition::{Behavior, CreateTable};
use types::{SqlError, SqlState};

use super::dependency::{Part, depended_on};
use super::editor::Editor;
use super::refuse;
use crate::{Bound, ViewQuery};

impl Editor<'_> {
    /// Whether something new that is called `name` goes in the temporary schema, which may not exist yet.
    pub fn is_to_be_temporary(&self, name: &QualifiedName) -> bool {
        let is_temporary = |name: &String| name == PG_TEMP || *name == Schema::temporary().name;
        let first = self.names.schemas().next().map(|it| &it.name);
        let mut path = self.names.path.names().iter();
        (name.schema.as_ref())
            .or_else(|| path.find(|it| is_temporary(it) || Some(*it) == first))
            .is_some_and(is_temporary)
    }

    pub fn temporary_home(&self) -> Bound<Oid> {
        self.names
            .require_version(base::ClusterVersion::V8, "a temporary object")?;
        let database = self.object(self.catalog().database());
        match self
            .rights()
            .has(Privileges::TEMPORARY, &database, Extent::Whole)
        {
            true => Ok(Oid::TEMPORARY_SCHEMA),
            false => Err(denied(format!(
                "permission denied to create temporary tables in database \"{}\"",
                database.name()
            ))),
        }
    }

    /// A view of anything temporary is temporary too.
    pub fn home_of_view(&mut self, name: &QualifiedName, query: &ViewQuery) -> Bound<Oid> {
        if self.is_to_be_temporary(name)
            || !query.sources.iter().any(|it| it.relation.is_temporary())
        {
            return self.home_of(name);
        }
        if name.schema.is_some() {
            return invalid("cannot create temporary relation in non-temporary schema");
        }
        self.notices
            .push(format!("view \"{}\" will be a temporary view", name.name));
        self.temporary_home()
    }

    pub fn discard_temporary(&mut self) -> Bound<()> {
        let all = self
            .catalog()
            .temporary_objects()
            .filter(|it| it.schema().is_some());
        self.drop_quietly(all.map(Object::oid).collect())
    }

    pub fn act_on_commit(&mut self, tables: &[Oid]) -> Bound<()> {
        let (dropped, emptied): (Vec<_>, Vec<_>) = tables
            .iter()
            .partition(|it| self.table(**it).on_commit == OnCommit::Drop);
        for oid in emptied {
            if (self.catalog().referrers_of_rows(&self.table(oid)))
                .any(|(it, ..)| it.on_commit != OnCommit::DeleteRows)
            {
                let message = "unsupported ON COMMIT and foreign key combination";
                return refuse(SqlState::FEATURE_NOT_SUPPORTED, message);
            }
            self.change_table(oid, Self::renew_storage);
        }
        self.drop_quietly(dropped)
    }

    fn drop_quietly(&mut self, objects: Vec<Oid>) -> Bound<()> {
        if !objects.is_empty() {
            self.drop_parts(
                &Vec::from_iter(objects.into_iter().map(Part::whole)),
                Behavior::Cascade,
            )?;
            self.notices.clear();
        }
        Ok(())
    }

    /// Refuses an outcome in which anything that is stored would refer to what only one session has.
    pub fn check_temporary(&self) -> Bound<()> {
        if self.touched.contains(&Oid::TEMPORARY_SCHEMA) {
            return Err(SqlError::unsupported(
                "changing or dropping the temporary schema",
            ));
        }
        if self.catalog().schema(Oid::TEMPORARY_SCHEMA).is_none() {
            return Ok(());
        }
        for new in self
            .touched
            .iter()
            .filter_map(|it| self.catalog().object(*it))
        {
            let (old, kind) = (self.before().object(new.oid()), new.kind_word());
            if old.is_some_and(|old| old.is_temporary() != new.is_temporary()) {
                let message = "cannot move objects into or out of temporary schemas";
                return refuse(SqlState::FEATURE_NOT_SUPPORTED, message);
            }
            self.check_kind(&new)?;
            if !new.is_temporary()
                && depended_on(self.catalog(), &new).iter().any(|it| {
                    self.catalog()
                        .object(*it)
                        .is_some_and(|it| it.is_temporary())
                })
            {
                return Err(SqlError::unsupported(format!(
                    "a permanent {kind} that depends on a temporary object"
                )));
            }
        }
        Ok(())
    }

    /// The rules for one kind of object, which the statement has made or changed.
    fn check_kind(&self, new: &Object) -> Bound<()> {
        let kind = new.kind_word();
        let is_new = |it: &Oid| self.before().object(*it).is_none();
        let rests_on_permanent = || {
            let mut needed = depended_on(self.catalog(), new).into_iter();
            needed.any(|it| !it.is_temporary() && !is_new(&it))
        };
        match new {
            // Other sessions' changes to a function would have to rebuild the index.
            Object::Table(it)
                if new.is_temporary() && it.indexes_on_routines().next().is_some() =>
            {
                return Err(SqlError::unsupported(
                    "an index that calls your own function, on a temporary table,",
                ));
            }
            Object::Table(table) => self.check_kin(table)?,
            // Other sessions' renames would have to respell the body.
            Object::Routine(it)
                if new.is_temporary() && it.bindings().is_some() && rests_on_permanent() =>
            {
                return Err(SqlError::unsupported(
                    "a temporary function whose SQL-standard body uses a permanent object",
                )
                .with_hint("Put its body in quotes."));
            }
            Object::Schema(it) if is_new(&it.oid) && self.makes_temporary() => {
                return invalid("cannot create temporary relation in non-temporary schema");
            }
            Object::Extension(_) | Object::DefaultAcl(_) if new.is_temporary() => {
                return Err(SqlError::unsupported(format!("a temporary {kind}")));
            }
            _ => {}
        }
        Ok(())
    }

    fn makes_temporary(&self) -> bool {
        let mut touched = self
            .touched
            .iter()
            .filter_map(|it| self.catalog().object(*it));
        touched.any(|it| it.is_temporary() && self.before().object(it.oid()).is_none())
    }

    /// A table's parents, of either sort, must be temporary if and only if it is.
    fn check_kin(&self, table: &Table) -> Bound<()> {
        let word = |it: &Table| {
            if it.schema.is_temporary() {
                "temporary"
            } else {
                "permanent"
            }
        };
        let own = word(table);
        if table
            .foreign_keys()
            .any(|(_, key)| word(&self.table(key.parent)) != own)
        {
            return invalid(format!(
                "constraints on {own} tables may reference only {own} tables"
            ));
        }
        match table.partition.as_ref().map(|it| self.table(it.parent)) {
            Some(parent) if word(&parent) != own => refuse(
                SqlState::WRONG_OBJECT_TYPE,
                format!(
                    "cannot attach a {own} relation as partition of {} relation \"{}\"",
                    word(&parent),
                    parent.name
                ),
            ),
            _ => Ok(()),
        }
    }
}

/// That of a table which is being made in `schema`.
pub fn on_commit(create: &CreateTable, schema: Oid) -> Bound<OnCommit> {
    match (schema.is_temporary(), create.persistence, create.on_commit) {
        (true, Persistence::Unlogged, _) => {
            invalid("only temporary relations may be created in temporary schemas")
        }
        (false, _, Some(_)) => invalid("ON COMMIT can only be used on temporary tables"),
        (.., action) => Ok(action.unwrap_or_default()),
    }
}

fn invalid<T>(message: impl Into<String>) -> Bound<T> {
    refuse(SqlState::INVALID_TABLE_DEFINITION, message)
}

//! A catalog that one statement is changing, and how that statement's names are looked up in it.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use base::TableId;
use catalog::{Catalog, Namespace, Object, Oid, Privileges, Relation, Table};
use parser::ast::QualifiedName;
use parser::ast::definition::Kind;
use types::{SqlError, SqlState};

use super::work::Conversion;
use super::{Circumstances, Claim, Hold, refuse};
use crate::Bound;

/// Schemas that are in no catalog, and that nothing can be made in.
pub const SYSTEM_SCHEMAS: [&str; 3] = ["pg_catalog", "information_schema", "ledgerline"];

pub struct Editor<'a> {
    pub given: Circumstances<'a>,
    /// As edited so far.
    pub names: Namespace,
    pub next_free: Oid,
    pub next_temporary_storage: TableId,
    /// Whether it has dropped anything with `CASCADE`.
    pub cascades: bool,
    /// What it has put or removed, or set out to alter, even if that then stays as it was.
    pub touched: BTreeSet<Oid>,
    /// The names of what it would have changed or removed, had there been any such thing.
    pub sought: BTreeSet<Claim>,
    /// How the rows that tables had become rows of their new definitions.
    pub conversions: BTreeMap<Oid, Conversion>,
    /// What the statement asks to hold, besides what it changes.
    pub held: BTreeMap<Oid, Hold>,
    /// The tables that it locks against readers too.
    pub seized: BTreeSet<Oid>,
    /// The sequences that it has given options, even if those change nothing.
    pub retuned: BTreeSet<Oid>,
    /// The routines that it has given new bodies.
    pub redefined: BTreeSet<Oid>,
    /// The indexes that it builds though their routines may fail. See [`Work::Rebuild`](super::Work).
    pub outdated: BTreeSet<Oid>,
    /// What must be found true of stored rows, besides all that follows from the changes to their tables.
    pub work: Vec<super::Work>,
    pub awaited_index: Option<Oid>,
    pub indexes_to_twin: Vec<Oid>,
    /// Whether it is DROP OWNED, which is a revocation even if no list of privileges changes.
    pub disowns: bool,
    /// Whether it is only bringing a session's temporary objects up to date, and must leave all others as they are.
    pub spares_permanent: bool,
    pub notices: Vec<String>,
    pub warnings: Vec<SqlError>,
}

impl<'a> Editor<'a> {
    pub fn new(given: Circumstances<'a>) -> Self {
        Self {
            given,
            names: given.names.clone(),
            next_free: given.first_free,
            next_temporary_storage: given.first_temporary_storage,
            cascades: false,
            touched: BTreeSet::new(),
            sought: BTreeSet::new(),
            conversions: BTreeMap::new(),
            held: BTreeMap::new(),
            seized: BTreeSet::new(),
            retuned: BTreeSet::new(),
            redefined: BTreeSet::new(),
            outdated: BTreeSet::new(),
            work: Vec::new(),
            awaited_index: None,
            indexes_to_twin: Vec::new(),
            disowns: false,
            spares_permanent: false,
            notices: Vec::new(),
            warnings: Vec::new(),
        }
    }

    pub fn before(&self) -> &'a Catalog {
        &self.given.names.catalog
    }

    pub fn catalog(&self) -> &Catalog {
        &self.names.catalog
    }

    pub fn new_oid(&mut self) -> Oid {
        let oid = self.next_free;
        self.next_free = Oid(oid.0.saturating_add(Oid::STEP));
        oid
    }

    /// For something in `schema`.
    pub fn new_storage(&mut self, schema: Oid) -> TableId {
        if !schema.is_temporary() {
            return TableId(self.new_oid().0.into());
        }
        let id = self.next_temporary_storage;
        self.next_temporary_storage.0 += 1;
        id
    }

    pub fn put(&mut self, object: impl Into<Object>) {
        let mut object = object.into();
        match &mut object {
            Object::Table(table) => self.catalog().settle_domains(table),
            Object::View(view) if view.facade.is_some() => {
                let facade = view.to_facade();
                Rc::make_mut(view).set_facade(facade);
            }
            _ => {}
        }
        base::effort::progress(effort_to_copy(&object));
        self.touched.insert(object.oid());
        if object.is_temporary() && self.catalog().schema(Oid::TEMPORARY_SCHEMA).is_none() {
            Rc::make_mut(&mut self.names.catalog).put(catalog::Schema::temporary().into());
        }
        Rc::make_mut(&mut self.names.catalog).put(object);
    }

    pub fn remove(&mut self, oid: Oid) {
        self.touched.insert(oid);
        Rc::make_mut(&mut self.names.catalog).remove(oid);
    }

    pub fn table(&self, oid: Oid) -> Rc<Table> {
        let table = self.catalog().table(oid);
        table.expect("references are whole").clone()
    }

    /// Until `change` returns, the catalog shows the table as it was.
    pub fn change_table<T>(
        &mut self,
        oid: Oid,
        change: impl FnOnce(&mut Self, &mut Table) -> T,
    ) -> T {
        let mut table = Table::clone(&self.table(oid));
        let result = change(self, &mut table);
        self.put(table);
        result
    }

    pub fn change_table_or_facade(&mut self, oid: Oid, change: impl FnOnce(&mut Table)) {
        let Some(view) = self.catalog().view(oid) else {
            return self.change_table(oid, |_, it| change(it));
        };
        let (mut view, mut facade) = (catalog::View::clone(view), view.to_facade());
        change(&mut facade);
        view.set_facade(facade);
        self.put(view);
    }

    pub fn table_or_facade_named(&self, name: &QualifiedName) -> Bound<Rc<Table>> {
        match self.relation(name)? {
            Relation::View(view) => Ok(view.to_facade().into()),
            _ => self.table_named(name),
        }
    }

    /// Turns an error into a notice, if the statement said `IF EXISTS` or `IF NOT EXISTS`.
    pub fn excuse<T>(&mut self, is_excused: bool, outcome: Bound<T>) -> Bound<Option<T>> {
        use SqlState as State;
        let excusable = [
            [State::UNDEFINED_TABLE, State::DUPLICATE_TABLE],
            [State::UNDEFINED_COLUMN, State::DUPLICATE_COLUMN],
            [State::UNDEFINED_OBJECT, State::DUPLICATE_OBJECT],
            [State::UNDEFINED_FUNCTION, State::DUPLICATE_FUNCTION],
            [State::INVALID_SCHEMA_NAME, State::DUPLICATE_SCHEMA],
            [State::INVALID_CATALOG_NAME, State::DUPLICATE_DATABASE],
        ];
        match outcome {
            Err(error) if is_excused && excusable.as_flattened().contains(&error.state) => {
                self.notices.push(format!("{}, skipping", error.message));
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    pub fn schema_named(&self, name: &str) -> Bound<Oid> {
        match self.catalog().schema_named(name) {
            Some(schema) => Ok(schema.oid),
            None if SYSTEM_SCHEMAS.contains(&name) => {
                let message = format!("permission denied: \"{name}\" is a system schema");
                refuse(SqlState::INSUFFICIENT_PRIVILEGE, message)
            }
            None => {
                let message = format!("schema \"{name}\" does not exist");
                refuse(SqlState::INVALID_SCHEMA_NAME, message)
            }
        }
    }

    /// The schema of this name, in which the current role must be allowed to look.
    pub fn usable_schema(&self, name: &str) -> Bound<Oid> {
        let schema = self.schema_named(name)?;
        self.require(Privileges::USAGE, schema).map(|()| schema)
    }

    pub fn check_schema_name(&self, name: &str) -> Bound<()> {
        if name.starts_with("pg_") {
            let message = format!("unacceptable schema name \"{name}\"");
            let detail = "The prefix \"pg_\" is reserved for system schemas.";
            return Err(SqlError::new(SqlState::RESERVED_NAME, message).with_detail(detail));
        }
        if SYSTEM_SCHEMAS.contains(&name) || self.catalog().schema_named(name).is_some() {
            let message = format!("schema \"{name}\" already exists");
            return refuse(SqlState::DUPLICATE_SCHEMA, message);
        }
        Ok(())
    }

    /// The schema in which something called `name` is to be made, which takes CREATE on it.
    pub fn home_of(&self, name: &QualifiedName) -> Bound<Oid> {
        if self.is_to_be_temporary(name) {
            return self.temporary_home();
        }
        let schema = match (&name.schema, self.names.schemas().next()) {
            (Some(schema), _) => self.schema_named(schema),
            (None, Some(first)) => Ok(first.oid),
            (None, None) => {
                let message = "no schema has been selected to create in";
                refuse(SqlState::INVALID_SCHEMA_NAME, message)
            }
        }?;
        self.require(Privileges::CREATE, schema).map(|()| schema)
    }

    pub fn check_relation_name(&self, schema: Oid, name: &str) -> Bound<()> {
        let composite = self
            .catalog()
            .user_type_in(schema, name)
            .and_then(|it| it.attributes());
        if self.catalog().relation_in(schema, name).is_some() || composite.is_some() {
            let message = format!("relation \"{name}\" already exists");
            return refuse(SqlState::DUPLICATE_TABLE, message);
        }
        Ok(())
    }

    /// A table or a view is also the type of its rows.
    pub fn check_type_name(&self, schema: Oid, name: &str) -> Bound<()> {
        let relation = self.catalog().relation_in(schema, name);
        if matches!(relation, Some(Relation::Table(_) | Relation::View(_)))
            || self.catalog().user_type_in(schema, name).is_some()
        {
            let message = format!("type \"{name}\" already exists");
            return refuse(SqlState::DUPLICATE_OBJECT, message);
        }
        Ok(())
    }

    pub fn relation(&self, name: &QualifiedName) -> Bound<Relation<'_>> {
        if let Some(schema) = &name.schema {
            if pg_catalog::Relation::named(schema, &name.name).is_some_and(|it| it.is_view()) {
                return Err(wrong_kind(&name.name, Kind::Table));
            }
            self.usable_schema(schema)?;
        } else if pg_catalog::Relation::named("pg_catalog", &name.name).is_some()
            && self.names.relation(None, &name.name).is_none()
        {
            return Err(catalog::denied(format!(
                "permission denied: \"{name}\" is a system catalog"
            )));
        }
        let found = self.names.relation(name.schema.as_deref(), &name.name);
        found.ok_or_else(|| {
            let message = format!("relation \"{name}\" does not exist");
            SqlError::new(SqlState::UNDEFINED_TABLE, message)
        })
    }

    pub fn table_named(&self, name: &QualifiedName) -> Bound<Rc<Table>> {
        Ok(self.table(self.find(Kind::Table, name)?))
    }

    /// What `name` means, which must be of that kind.
    pub fn find(&self, kind: Kind, name: &QualifiedName) -> Bound<Oid> {
        let missing = |state| refuse(state, format!("{} \"{name}\" does not exist", kind.word()));
        match kind {
            Kind::Schema => self.schema_named(&name.name),
            Kind::Role => self.role_named(&name.name),
            Kind::Extension => match self.catalog().extension_named(&name.name) {
                Some(extension) => Ok(extension.oid),
                None if name.name == "plpgsql" => Err(SqlError::unsupported(
                    "changing or dropping the extension \"plpgsql\"",
                )),
                None => missing(SqlState::UNDEFINED_OBJECT),
            },
            Kind::EventTrigger => match self.catalog().event_trigger_named(&name.name) {
                Some(trigger) => Ok(trigger.oid),
                None => missing(SqlState::UNDEFINED_OBJECT),
            },
            Kind::Publication => match self.catalog().publication_named(&name.name) {
                Some(publication) => Ok(publication.oid),
                None => missing(SqlState::UNDEFINED_OBJECT),
            },
            Kind::Database => match self.catalog().cluster().database_named(&name.name) {
                Some(database) => Ok(database.oid),
                None => missing(SqlState::INVALID_CATALOG_NAME),
            },
            Kind::Type | Kind::Domain => {
                let schema = name.schema.as_deref();
                schema.map(|it| self.usable_schema(it)).transpose()?;
                match self.names.type_named(schema, &name.name) {
                    Some(Object::UserType(it)) if kind == Kind::Type || it.domain().is_some() => {
                        Ok(it.oid)
                    }
                    Some(_) => Err(wrong_kind(&name.name, kind)),
                    None => missing(SqlState::UNDEFINED_OBJECT),
                }
            }
            _ => match self.relation(name)? {
                relation if kind_of(relation) == kind => Ok(relation.oid()),
                _ => Err(wrong_kind(&name.name, kind)),
            },
        }
    }
}

pub fn kind_of(relation: Relation<'_>) -> Kind {
    match relation {
        Relation::Table(it) if it.materialized.is_some() => Kind::MaterializedView,
        Relation::Table(_) => Kind::Table,
        Relation::Index(..) => Kind::Index,
        Relation::View(_) => Kind::View,
        Relation::Sequence(_) => Kind::Sequence,
    }
}

pub fn wrong_kind(name: &str, wanted: Kind) -> SqlError {
    let article = if wanted == Kind::Index { "an" } else { "a" };
    let message = format!("\"{name}\" is not {article} {}", wanted.word());
    SqlError::new(SqlState::WRONG_OBJECT_TYPE, message)
}

/// The price of looking at one column, or at one grant.
pub const EFFORT_FOR_AN_ENTRY: usize = 64;

/// The price of copying an object, or of searching its columns.
pub fn effort_to_copy(object: &Object) -> usize {
    let columns = match object {
        Object::Table(table) => table.columns.len(),
        _ => object.column_acls().len(),
    };
    EFFORT_FOR_AN_ENTRY * (16 + columns)
}

//! A catalog as one connection sees it: what its names mean, and how to write them.

use std::collections::VecDeque;
use std::rc::Rc;

use base::{HashMap, SharedCell};
use catalog::{Catalog, Constraint, Index, Namespace, Oid, Rights, Role, Table, UserType};
use types::identifier::quote;

use crate::class::Class;
use crate::relation::{PG_CATALOG, SCHEMAS};
use crate::{Relation, Row, Rows};

/// How many mirrors a coordinator's thread keeps, with whatever rows each has computed.
const MAX_MIRRORS: usize = 4;
/// Rows that would take a mirror past this are made again for each statement.
const MAX_MIRROR_BYTES: usize = 64 << 20;
/// What those that a thread keeps besides its latest may hold together.
const MAX_EARLIER_BYTES: usize = 32 << 20;

pub struct Mirror {
    pub(crate) namespace: Namespace,
    rows: SharedCell<HashMap<u32, Rc<Rows>>>,
}

/// Those used lately, the latest first. A tool asks about each table in turn, and would otherwise
/// have every table described afresh each time.
#[derive(Default)]
pub struct Mirrors(SharedCell<VecDeque<Rc<Mirror>>>);

impl Mirrors {
    pub fn get(&self, namespace: &Namespace) -> Rc<Mirror> {
        let mut mirrors = self.0.borrow_mut();
        let kept = mirrors.iter().position(|mirror| {
            Rc::ptr_eq(&mirror.namespace.catalog, &namespace.catalog)
                && mirror.namespace.path == namespace.path
                && mirror.namespace.actor == namespace.actor
        });
        let kept = kept.and_then(|position| mirrors.remove(position));
        let mirror = kept.unwrap_or_else(|| Mirror::new(namespace.clone()).into());
        mirrors.truncate(MAX_MIRRORS - 1);
        while mirrors.iter().map(|it| it.size_bytes()).sum::<usize>() > MAX_EARLIER_BYTES {
            mirrors.pop_back();
        }
        mirrors.push_front(mirror.clone());
        mirror
    }
}

impl Mirror {
    pub fn new(namespace: Namespace) -> Self {
        Self {
            namespace,
            rows: SharedCell::default(),
        }
    }

    /// The rows of a relation whose [`Source`](crate::Source) is the catalog.
    pub fn rows(&self, relation: Relation, compute: fn(&Self) -> Vec<Row>) -> Rc<Rows> {
        if let Some(rows) = self.rows.borrow().get(&relation.oid()) {
            return rows.clone();
        }
        // Making them may pause, so other sessions may be making them too.
        let rows = Rc::new(Rows::from(compute(self)));
        if self.size_bytes() + rows.size_bytes() <= MAX_MIRROR_BYTES {
            self.rows.borrow_mut().insert(relation.oid(), rows.clone());
        }
        rows
    }

    fn size_bytes(&self) -> usize {
        self.rows.borrow().values().map(|it| it.size_bytes()).sum()
    }

    pub(crate) fn catalog(&self) -> &Catalog {
        &self.namespace.catalog
    }

    pub(crate) fn database(&self) -> Option<&str> {
        let catalog = self.catalog();
        Some(&catalog.cluster().database(catalog.database())?.name)
    }

    /// Those of the connection's current role.
    pub(crate) fn rights(&self) -> Rights<'_> {
        // A listing may ask for each object, and a role may be in thousands of groups.
        base::effort::pause();
        self.catalog().rights(self.namespace.actor.current)
    }

    pub(crate) fn role_name(&self, oid: Oid) -> Option<&str> {
        Some(&self.catalog().cluster().role(oid)?.name)
    }

    /// The OID, name and owner of each.
    pub(crate) fn schemas(&self) -> impl Iterator<Item = (Oid, &str, Oid)> {
        let built_in = SCHEMAS.iter().map(|it| (it.oid, it.name, Role::POSTGRES));
        built_in.chain((self.catalog().schemas()).map(|it| (it.oid, &*it.name, it.owner)))
    }

    /// Whether names may be looked up in a schema.
    pub(crate) fn may_search(&self, schema: Oid) -> bool {
        (self.catalog().schema(schema)).is_none_or(|it| self.namespace.may_search(it))
    }

    pub(crate) fn schema_name(&self, oid: Oid) -> Option<&str> {
        let built_in = || SCHEMAS.iter().find(|it| it.oid == oid).map(|it| it.name);
        let made = self.catalog().schema(oid);
        made.map(|it| it.name.as_str()).or_else(built_in)
    }

    pub(crate) fn schema_named(&self, name: &str) -> Option<Oid> {
        let built_in = || SCHEMAS.iter().find(|it| it.name == name).map(|it| it.oid);
        let made = self.catalog().schema_named(name);
        made.map(|it| it.oid).or_else(built_in)
    }

    /// The schemas that the search path names, that exist, and that may be used.
    pub(crate) fn named_path(&self) -> Vec<Oid> {
        let mut path = Vec::new();
        let names = self.namespace.path.names().iter();
        for schema in names.filter_map(|name| self.schema_named(name)) {
            if !path.contains(&schema) && self.may_search(schema) {
                path.push(schema);
            }
        }
        path
    }

    /// Where a name is looked for: in `pg_catalog` first, unless the path puts that elsewhere.
    pub(crate) fn path(&self) -> Vec<Oid> {
        let mut path = self.named_path();
        if !path.contains(&PG_CATALOG) {
            path.insert(0, PG_CATALOG);
        }
        if let Some(temporary) = self
            .schema_named(catalog::PG_TEMP)
            .filter(|it| !path.contains(it))
        {
            path.insert(0, temporary);
        }
        path
    }

    pub(crate) fn find<T>(
        &self,
        schema: Option<&str>,
        look_in: impl Fn(Oid) -> Option<T>,
    ) -> Option<T> {
        match schema {
            Some(schema) => look_in(self.schema_named(schema)?),
            None => self.path().into_iter().find_map(look_in),
        }
    }

    /// `name`, with its schema's.
    pub(crate) fn qualified(&self, schema: Oid, name: &str) -> String {
        let schema = self.schema_name(schema).unwrap_or_default();
        format!("{}.{}", quote(schema), quote(name))
    }

    pub(crate) fn classes(&self) -> impl Iterator<Item = Class<'_>> {
        let made = self.catalog().objects().flat_map(catalog::Relation::all_in);
        let composites = self
            .catalog()
            .user_types()
            .filter_map(|it| Class::of_type(it));
        (made.map(Class::Made))
            .chain(composites)
            .chain(Relation::listed().map(Class::BuiltIn))
    }

    pub(crate) fn class(&self, oid: Oid) -> Option<Class<'_>> {
        let built_in = || Relation::listed().find(|it| it.oid() == oid.0);
        let made = self.catalog().relation(oid).map(Class::Made);
        let made = made.or_else(|| Class::of_type(self.catalog().user_type(oid)?));
        made.or_else(|| built_in().map(Class::BuiltIn))
    }

    pub(crate) fn class_named(&self, schema: Option<&str>, name: &str) -> Option<Class<'_>> {
        self.find(schema, |schema| {
            let built_in = || Relation::named(self.schema_name(schema)?, name);
            let made = self.catalog().relation_in(schema, name).map(Class::Made);
            let made = made.or_else(|| Class::of_type(self.catalog().user_type_in(schema, name)?));
            made.or_else(|| built_in().map(Class::BuiltIn))
        })
    }

    /// Whether its name alone finds it.
    pub(crate) fn is_class_visible(&self, class: Class<'_>) -> bool {
        (self.class_named(None, class.name())).is_some_and(|found| found.oid() == class.oid())
    }

    /// The shortest name that finds it.
    pub(crate) fn class_name(&self, class: Class<'_>) -> String {
        match self.is_class_visible(class) {
            true => quote(class.name()).into(),
            false => self.qualified(class.schema(), class.name()),
        }
    }

    pub(crate) fn indexes(&self) -> impl Iterator<Item = (&Table, &Index)> {
        let tables = self.catalog().tables();
        tables.flat_map(|table| table.all_indexes().map(|index| (&**table, index)))
    }

    pub(crate) fn domains(&self) -> impl Iterator<Item = (&UserType, &catalog::Domain)> {
        self.catalog()
            .user_types()
            .filter_map(|it| Some((&**it, it.domain()?)))
    }

    pub(crate) fn domain_constraints(&self) -> impl Iterator<Item = (&UserType, &Constraint)> {
        self.domains()
            .flat_map(|(named, domain)| domain.constraints.iter().map(move |it| (named, it)))
    }

    pub(crate) fn constraints(&self) -> impl Iterator<Item = (&Table, &Constraint)> {
        let tables = self.catalog().tables();
        tables.flat_map(|table| table.constraints.iter().map(|it| (&**table, it)))
    }
}

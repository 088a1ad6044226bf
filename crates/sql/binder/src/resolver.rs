//! The only way from a statement that is being bound to the catalog.
//!
//! A [`Scope`](crate::scope::Scope) holds a [`Resolver`] and no catalog. Every method that gives
//! out any part of an object records that object, so the list of what a statement rests on is
//! complete by construction. Its transaction keeps that list, and checks it at its commit.
//!
//! A new kind of object needs a method here, which must record it, and a case in [`Meaning`].

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use catalog::{
    Actor, Catalog, Column, Depth, FullType, LabelUse, Meaning, Namespace, Oid, Relation, Role,
    Routine, SearchPath, UserType, View,
};
use pg_catalog::Mirror;
use types::time::{Style, Timestamp};
use types::{Expr, Locale, Modifier, Type, Value};

use crate::Bound;

pub struct Resolver {
    names: Namespace,
    found: RefCell<BTreeMap<Oid, Depth>>,
    labels: RefCell<LabelUse>,
}

/// What [`Resolver::enter_view`] has set aside.
pub struct Outside(Actor);

impl Resolver {
    pub fn new(names: &Namespace) -> Self {
        Self {
            names: names.clone(),
            found: RefCell::default(),
            labels: RefCell::default(),
        }
    }

    pub fn replication_role(&self) -> catalog::ReplicationRole {
        self.names.replication_role
    }

    /// All that it has found, with what each means.
    pub fn record(&self) -> BTreeMap<Oid, Rc<Meaning>> {
        let Namespace { catalog, path, .. } = &self.names;
        let meaning = |(&oid, &depth): (&Oid, &Depth)| {
            Some((oid, Rc::new(catalog.meaning_of(oid, depth, path)?)))
        };
        self.found.borrow().iter().filter_map(meaning).collect()
    }

    pub fn label_use(&self) -> LabelUse {
        self.labels.borrow().clone()
    }

    /// Records that the plan holds all the labels of `enumeration`.
    pub fn note_labels(&self, enumeration: Oid) {
        self.labels.borrow_mut().enums.push(enumeration);
    }

    pub fn note_listing_of_labels(&self) {
        self.labels.borrow_mut().are_listed = true;
    }

    fn note(&self, oid: Oid, depth: Depth) {
        let mut found = self.found.borrow_mut();
        let known = found.entry(oid).or_insert(depth);
        *known = depth.max(*known);
    }

    fn note_relation<'a>(&self, found: Option<Relation<'a>>) -> Option<Relation<'a>> {
        found.inspect(|it| match it {
            Relation::Index(table, _) => self.note(table.oid, Depth::Definition),
            _ => self.note(it.oid(), Depth::Definition),
        })
    }

    fn note_type<'a>(&self, found: Option<&'a Rc<UserType>>) -> Option<&'a Rc<UserType>> {
        found.inspect(|it| self.note(it.oid, Depth::Definition))
    }
}

/// What gives out objects, and records them.
impl Resolver {
    pub fn relation(&self, oid: Oid) -> Option<Relation<'_>> {
        self.note_relation(self.names.catalog.relation(oid))
    }

    /// What `schema.name` means, or `name` alone.
    pub fn relation_named(&self, schema: Option<&str>, name: &str) -> Option<Relation<'_>> {
        self.note_relation(self.names.relation(schema, name))
    }

    /// `None` unless `table` is partitioned.
    pub fn router(&self, table: &Rc<catalog::Table>) -> Option<Rc<catalog::Router>> {
        let (catalog, router) = (&self.names.catalog, self.names.catalog.router(table)?);
        (catalog.descendants(table.oid).into_iter())
            .for_each(|it| self.note(it.oid, Depth::Definition));
        Some(router)
    }

    /// Whether one of a table's indexes holds for all of its partitions.
    pub fn covers_partitions(&self, table: &Rc<catalog::Table>, index: Oid) -> bool {
        self.router(table).is_none() || self.names.catalog.covers_partitions(table, index)
    }

    /// One of a table's indexes, and its copies in the table's partitions.
    pub fn with_copies(&self, table: &catalog::Table, index: Oid) -> Vec<Oid> {
        let copies = self.names.catalog.copies_of(table, index).into_iter();
        copies.map(|(_, copy)| copy).chain([index]).collect()
    }

    /// A statement does not rest on these: a change to one gives the table a new version, if it matters.
    pub fn routines_run_by_write(
        &self,
        table: &Rc<catalog::Table>,
        assigned: Option<&[usize]>,
    ) -> impl Iterator<Item = Oid> + use<> {
        self.names
            .catalog
            .routines_run_by_write(table, assigned)
            .into_iter()
    }

    pub fn view(&self, oid: Oid) -> Option<&Rc<View>> {
        match self.relation(oid)? {
            Relation::View(view) => Some(view),
            _ => None,
        }
    }

    pub fn user_type(&self, oid: Oid) -> Option<&Rc<UserType>> {
        self.note_type(self.names.catalog.user_type(oid))
    }

    /// The type that a user has made under this name, perhaps by making a table or a view.
    pub fn type_named(&self, schema: Option<&str>, name: &str) -> Option<FullType> {
        Some(self.type_as_then(self.names.type_named(schema, name)?.own_type()?))
    }

    /// A type that a view found when it was made.
    pub fn type_as_then(&self, (ty, modifier): FullType) -> FullType {
        self.types(ty, modifier);
        (ty, modifier)
    }

    /// The catalog, to be asked about this type only.
    fn types(&self, ty: Type, modifier: Option<Modifier>) -> &Catalog {
        let catalog = &self.names.catalog;
        if catalog.type_owner(ty, modifier).is_some() {
            (catalog.types_within(ty, modifier).into_iter())
                .for_each(|it| self.note(it, Depth::Definition));
        }
        catalog
    }

    pub fn type_owner(&self, (ty, modifier): FullType) -> Option<Oid> {
        self.types(ty, modifier).type_owner(ty, modifier)
    }

    pub fn row_columns(&self, ty: Type) -> Option<Vec<Column>> {
        self.types(ty, None).row_columns(ty)
    }

    /// Where each field of a row type is among all the columns that its owner has had.
    pub fn field_positions(&self, ty: Type) -> Vec<usize> {
        let owner = self.type_owner((ty, None));
        let names = owner.map_or(Vec::new(), |it| self.names.catalog.column_names(it));
        (0..names.len()).filter(|it| names[*it].is_some()).collect()
    }

    /// Gives the columns of a view's facade their domains' defaults and checks.
    pub fn settle_domains(&self, facade: &mut Rc<catalog::Table>) {
        for column in &facade.columns {
            self.types(column.ty, column.modifier);
        }
        self.names.catalog.settle_domains(facade);
    }

    pub fn field_guards(&self, ty: Type) -> Vec<Expr> {
        self.types(ty, None).field_guards(ty)
    }

    pub fn base_modifier(&self, ty: Type, modifier: Option<Modifier>) -> Option<Modifier> {
        self.types(ty, modifier).base_modifier(modifier)
    }

    pub fn constrain(&self, value: Expr, ty: Type, modifier: Option<Modifier>) -> Expr {
        self.types(ty, modifier).constrain(value, ty, modifier)
    }

    pub fn constrain_by(
        &self,
        which: catalog::Guards,
        value: Expr,
        (ty, modifier): FullType,
    ) -> Expr {
        self.types(ty, modifier)
            .constrain_by(which, value, (ty, modifier))
    }

    /// The OID of a type, if that is a domain or an array of one.
    pub fn domain_oid(&self, ty: Type, modifier: Option<Modifier>) -> Option<Oid> {
        let catalog = self.types(ty, modifier);
        catalog
            .domain_of(ty, modifier)
            .map(|_| catalog.type_oid(ty, modifier))
    }

    /// What lies beneath the domain that a type is, or is an array of.
    pub fn domain_base(&self, ty: Type, modifier: Option<Modifier>) -> Option<Type> {
        modifier?.as_domain()?;
        Some(self.types(ty, modifier).domain_of(ty, modifier)?.1.ty)
    }

    /// A client declares a parameter's type by an OID, which does not tell a domain from an enum. So
    /// its value comes as text, or an array of that. Returns which, and the true type.
    pub fn domain_declared_as(&self, ty: Type) -> Option<(Type, FullType)> {
        let Type::Enum(oid) = ty.scalar() else {
            return None;
        };
        let (base, domain) = (
            self.user_type(Oid(oid))?.domain()?.ty,
            Some(Modifier::domain(oid)),
        );
        Some(match ty == ty.scalar() {
            true => (Type::Text, (base, domain)),
            false => (Type::Text.array()?, (base.array()?, domain)),
        })
    }

    pub fn routine(&self, oid: Oid) -> Option<&Rc<Routine>> {
        let found = self.names.catalog.routine(oid);
        found.inspect(|_| self.note(oid, Depth::Definition))
    }

    /// Every overload that `schema.name` could mean, or `name` alone.
    pub fn routines_named(&self, schema: Option<&str>, name: &str) -> Vec<Rc<Routine>> {
        let found = self.names.routines(schema, name).into_iter();
        found
            .filter_map(|it| self.routine(it.oid))
            .cloned()
            .collect()
    }

    /// Those of `objects` that are routines of this name.
    pub fn routines_among(&self, objects: &[Oid], name: &str) -> Vec<Rc<Routine>> {
        let found = self
            .names
            .catalog
            .routines_named(name)
            .filter(|it| objects.contains(&it.oid));
        found
            .filter_map(|it| self.routine(it.oid))
            .cloned()
            .collect()
    }

    /// Its OID and the name of its schema, if it has been created.
    pub fn extension(&self, name: &str) -> Option<(Oid, &str)> {
        let found = self.names.catalog.extension_named(name)?;
        self.note(found.oid, Depth::Definition);
        Some((
            found.oid,
            found
                .schema
                .map_or(Some("pg_catalog"), |it| self.schema_name(it))?,
        ))
    }

    pub fn schema_name(&self, oid: Oid) -> Option<&str> {
        let schema = self.names.catalog.schema(oid)?;
        self.note(oid, Depth::Definition);
        Some(&schema.name)
    }

    /// The `regclass` or its like, or the array of those, that has this name or this OID.
    pub fn reference(&self, ty: Type, value: &Value) -> Bound<Value> {
        let value = Mirror::new(self.names.clone()).reference(ty, value)?;
        for oid in self.names.catalog.mentions(&Expr::Constant(value.clone())) {
            self.note(oid, Depth::Name);
        }
        Ok(value)
    }

    /// The object that has `oid`, or that the type with `oid` comes with.
    pub fn object_behind(&self, oid: Oid) -> Option<Oid> {
        let found = self.names.catalog.object_behind(oid);
        found.inspect(|it| self.note(*it, Depth::Name))
    }

    /// Whether rows can be deleted through `relation`: a table, or a view whose bases end in one.
    pub fn is_writable(&self, mut relation: Oid) -> bool {
        while let Some(base) = self.view(relation).and_then(|view| view.base) {
            relation = base;
        }
        matches!(self.relation(relation), Some(Relation::Table(it)) if it.materialized.is_none())
    }
}

/// What gives out no object. Where a name was looked for in vain, the [`Meaning`] of what it then
/// led to notices a later namesake.
impl Resolver {
    pub fn path(&self) -> &SearchPath {
        &self.names.path
    }

    /// See [`Namespace::precedes_library`].
    pub fn precedes_library(&self, schema: Oid) -> bool {
        self.names.precedes_library(schema)
    }

    pub fn has_schema(&self, name: &str) -> bool {
        self.names.catalog.schema_named(name).is_some()
    }

    /// Whether there is a schema of this name in which the role may not look.
    pub fn is_closed(&self, name: &str) -> bool {
        let schema = self.names.catalog.schema_named(name);
        schema.is_some_and(|it| !self.names.may_search(it))
    }

    pub fn is_open_to(&self, schema: Oid, role: Oid) -> bool {
        let names = Namespace {
            actor: Actor::new(role),
            ..self.names.clone()
        };
        (names.catalog.schema(schema)).is_some_and(|it| names.may_search(it))
    }

    /// The enum or the domain to which a call of this name could be a cast.
    pub fn cast_named(&self, schema: Option<&str>, name: &str) -> Option<Oid> {
        let found = self.names.type_named(schema, name)?;
        let (ty, domain) = found.own_type()?;
        (!ty.is_row() || domain.is_some()).then(|| found.oid())
    }

    /// Whether the text is a dump's, which an earlier release may have written.
    pub fn allows_old_spellings(&self) -> bool {
        self.names.vintage == types::Vintage::Restored
    }

    pub fn cluster_version(&self) -> base::ClusterVersion {
        self.names.cluster_version
    }

    pub fn is_superuser(&self) -> bool {
        (self.names.catalog.rights(self.names.actor.current)).is_superuser()
    }

    pub fn names_an_index(&self, expr: &Expr) -> bool {
        !self.names.catalog.indexes_named(expr).is_empty()
    }

    /// The database's, which never changes.
    pub fn locale(&self) -> Locale {
        self.names.catalog.locale()
    }

    /// What the literal `'now'` means, if that is settled.
    pub fn now(&self) -> Option<Timestamp> {
        self.names.now
    }

    /// See [`Namespace::require_version`]. The version never falls, so nothing need be recorded.
    pub fn require_version(
        &self,
        version: base::ClusterVersion,
        feature: impl std::fmt::Display,
    ) -> Result<(), types::SqlError> {
        self.names.require_version(version, feature)
    }

    /// How literal dates and times are read.
    pub fn style(&self) -> Style {
        Style {
            zone: self.names.zone.clone(),
            dates: self.names.dates,
            now: self.names.now,
            ..Style::default()
        }
    }

    /// A view's maker was allowed to look up its names, and whoever reads it need not be.
    pub fn enter_view(&mut self) -> Outside {
        let maker = Actor::new(Role::LEDGERLINE);
        Outside(std::mem::replace(&mut self.names.actor, maker))
    }

    pub fn leave_view(&mut self, Outside(actor): Outside) {
        self.names.actor = actor;
    }
}

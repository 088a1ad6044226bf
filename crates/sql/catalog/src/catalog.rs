//! Everything in one database, found by [`Oid`] or by name.

use std::collections::BTreeSet;
use std::rc::Rc;

use imbl::{OrdMap, OrdSet};
use types::{Expr, Locale, Operation, Type, Value};

use crate::{
    Cluster, Constraint, DefaultAcl, EventTrigger, Extension, ForeignKey, Gate, Index, Object, Oid,
    Publication, Routine, Schema, Sequence, Table, Trigger, UserType, View,
};

/// Listings are in the order of [`Oid`]s.
#[derive(Clone, Debug)]
pub struct Catalog {
    database: Oid,
    cluster: Cluster,
    objects: OrdMap<Oid, Object>,
    gates: OrdMap<Oid, Gate>,
    schemas: OrdMap<String, Oid>,
    extensions: OrdMap<String, Oid>,
    /// By schema and name.
    relations: OrdMap<(Oid, String), Oid>,
    /// Likewise.
    user_types: OrdMap<(Oid, String), Oid>,
    /// By name, schema and `Oid`, since overloads share the first two.
    routines: OrdSet<(String, Oid, Oid)>,
    /// The object that holds each index, trigger, constraint and array type.
    holders: OrdMap<Oid, Oid>,
    /// Every plan that writes asks for these.
    publications: OrdSet<Oid>,
    /// The parent and the child of every foreign key.
    references: OrdSet<(Oid, Oid)>,
    /// About how much memory each stored definition takes, and all of them.
    weights: OrdMap<Oid, usize>,
    weight_bytes: usize,
    /// Whether it has a slot that gives every table's changes, and goes by no publication.
    pub is_decoded_whole: bool,
    /// Whether a publication's name has ever gone out of use in it. A slot may still go by that name.
    pub has_lost_publication: bool,
    pub interpreter: crate::Interpreter,
    pub speller: crate::Speller,
    pub rival_finder: crate::RivalFinder,
}

/// The things whose names must differ within a schema.
#[derive(Clone, Copy, Debug)]
pub enum Relation<'a> {
    Table(&'a Rc<Table>),
    Index(&'a Rc<Table>, &'a Index),
    View(&'a Rc<View>),
    Sequence(&'a Rc<Sequence>),
}

impl<'a> Relation<'a> {
    pub fn oid(self) -> Oid {
        match self {
            Self::Table(table) => table.oid,
            Self::Index(_, index) => index.oid,
            Self::View(view) => view.oid,
            Self::Sequence(sequence) => sequence.oid,
        }
    }

    pub fn schema(self) -> Oid {
        match self {
            Self::Table(table) | Self::Index(table, _) => table.schema,
            Self::View(view) => view.schema,
            Self::Sequence(sequence) => sequence.schema,
        }
    }

    pub fn name(self) -> &'a str {
        match self {
            Self::Table(table) => &table.name,
            Self::Index(_, index) => &index.name,
            Self::View(view) => &view.name,
            Self::Sequence(sequence) => &sequence.name,
        }
    }

    /// Those that `object` is or holds.
    pub fn all_in(object: &'a Object) -> Vec<Self> {
        match object {
            Object::Table(table) => {
                let indexes = table.all_indexes().map(|index| Self::Index(table, index));
                [Self::Table(table)].into_iter().chain(indexes).collect()
            }
            Object::View(view) => vec![Self::View(view)],
            Object::Sequence(sequence) => vec![Self::Sequence(sequence)],
            _ => Vec::new(),
        }
    }
}

/// The two ways to get at each kind of object: all of them, and one by its `Oid`.
macro_rules! accessors {
    ($($kind:ident: $all:ident, $one:ident;)*) => {$(
        pub fn $all(&self) -> impl Iterator<Item = &Rc<$kind>> {
            self.objects.values().filter_map(|object| match object {
                Object::$kind(it) => Some(it),
                _ => None,
            })
        }

        pub fn $one(&self, oid: Oid) -> Option<&Rc<$kind>> {
            match self.objects.get(&oid)? {
                Object::$kind(it) => Some(it),
                _ => None,
            }
        }
    )*};
}

impl Catalog {
    /// That of a new database in a new cluster.
    pub fn new(database: Oid) -> Self {
        Self::founded(database, Locale::Utf8)
    }

    /// What is built in, in a cluster whose first databases have `locale`.
    pub fn founded(database: Oid, locale: Locale) -> Self {
        let mut catalog = Self {
            database,
            cluster: Cluster::founded(locale),
            objects: OrdMap::new(),
            gates: OrdMap::new(),
            schemas: OrdMap::new(),
            extensions: OrdMap::new(),
            relations: OrdMap::new(),
            user_types: OrdMap::new(),
            routines: OrdSet::new(),
            holders: OrdMap::new(),
            publications: OrdSet::new(),
            references: OrdSet::new(),
            weights: OrdMap::new(),
            weight_bytes: 0,
            is_decoded_whole: false,
            has_lost_publication: false,
            interpreter: Default::default(),
            speller: |_, _| None,
            rival_finder: |_, _| BTreeSet::new(),
        };
        catalog.put(Object::Schema(Schema::public().into()));
        catalog
    }

    /// What can be said of another database without reading it: only what all of them share.
    pub fn cluster_only(&self, database: Oid) -> Self {
        Self {
            cluster: self.cluster.clone(),
            ..Self::new(database)
        }
    }

    pub fn database(&self) -> Oid {
        self.database
    }

    /// Which letters have a case in this database. Nothing is run in one that has been dropped.
    pub fn locale(&self) -> Locale {
        let database = self.cluster.database(self.database);
        (database.and_then(|it| Locale::named(&it.lc_ctype))).unwrap_or_default()
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    accessors! {
        Schema: schemas, schema;
        Extension: extensions, extension;
        EventTrigger: event_triggers, event_trigger;
        Table: tables, table;
        View: views, view;
        Sequence: sequences, sequence;
        Routine: routines, routine;
        UserType: user_types, user_type;
        DefaultAcl: default_acls, default_acl;
    }

    /// Those of the database, without the cluster's.
    pub fn objects(&self) -> impl Iterator<Item = &Object> {
        self.objects.values()
    }

    /// The temporary schema, and all that is in it.
    pub fn temporary_objects(&self) -> impl Iterator<Item = &Object> {
        self.objects.range(Oid::TEMPORARY_SCHEMA..).map(|it| it.1)
    }

    /// Whether any of its objects, or any part of one, has one of `oids`.
    pub fn uses_any(&self, oids: std::ops::Range<Oid>) -> bool {
        self.objects.range(oids.clone()).next().is_some()
            || self.holders.range(oids).next().is_some()
    }

    /// One of the database's or the cluster's.
    pub fn object(&self, oid: Oid) -> Option<Object> {
        let database = || self.cluster.database(oid).cloned().map(Object::Database);
        let setting = || Some(Object::Setting(self.cluster.settings.get(&oid)?.clone()));
        let role = || self.cluster.role(oid).cloned().map(Object::Role);
        let own = self.objects.get(&oid).cloned();
        own.or_else(database).or_else(role).or_else(setting)
    }

    pub fn relation(&self, oid: Oid) -> Option<Relation<'_>> {
        match self.objects.get(&oid) {
            Some(Object::Table(table)) => Some(Relation::Table(table)),
            Some(Object::View(view)) => Some(Relation::View(view)),
            Some(Object::Sequence(sequence)) => Some(Relation::Sequence(sequence)),
            _ => {
                let table = self.table(*self.holders.get(&oid)?)?;
                Some(Relation::Index(table, table.index(oid)?))
            }
        }
    }

    pub fn constraint(&self, oid: Oid) -> Option<(&Rc<Table>, &Constraint)> {
        let table = self.table(*self.holders.get(&oid)?)?;
        Some((table, table.constraints.iter().find(|it| it.oid == oid)?))
    }

    pub fn domain_constraint(&self, oid: Oid) -> Option<(&Rc<UserType>, &Constraint)> {
        let holder = self.user_type(*self.holders.get(&oid)?)?;
        Some((
            holder,
            holder
                .domain()?
                .constraints
                .iter()
                .find(|it| it.oid == oid)?,
        ))
    }

    pub fn trigger(&self, oid: Oid) -> Option<(&Rc<Table>, &Trigger)> {
        let table = self.table_or_facade(*self.holders.get(&oid)?)?;
        Some((table, table.trigger(oid)?))
    }

    pub fn rewrite_rule(&self, oid: Oid) -> Option<(&Rc<Table>, &crate::RewriteRule)> {
        let table = self.table_or_facade(*self.holders.get(&oid)?)?;
        Some((table, table.rewrite_rules.iter().find(|it| it.oid == oid)?))
    }

    /// All that have this name, in any schema.
    pub fn routines_named(&self, name: &str) -> impl Iterator<Item = &Rc<Routine>> + use<'_> {
        let key = |oid| (name.to_owned(), Oid(oid), Oid(oid));
        let found = self.routines.range(key(0)..=key(u32::MAX));
        found.filter_map(|(.., oid)| self.routine(*oid))
    }

    /// The foreign keys that refer to `parent`, each with its table.
    pub fn referrers(
        &self,
        parent: Oid,
    ) -> impl Iterator<Item = (&Rc<Table>, &Constraint, &ForeignKey)> {
        let pairs = (self.references).range((parent, Oid(0))..=(parent, Oid(u32::MAX)));
        let children = pairs.filter_map(|(_, child)| self.table(*child));
        children.flat_map(move |child| {
            let keys = child.foreign_keys().filter(move |it| it.1.parent == parent);
            keys.map(move |(constraint, key)| (child, constraint, key))
        })
    }

    /// The enum of which `label` is a value, unless that is a `regclass` or its like.
    pub fn enum_of_label(&self, label: &types::Label) -> Option<&Rc<UserType>> {
        // No rank could be an OID, and no two enums share one.
        u32::try_from(label.number).err()?;
        self.user_types()
            .find(|it| it.label_ranked(label.number).is_some())
    }

    /// The object that has `oid`, or that the type with `oid` comes with: that of its rows or arrays.
    pub fn object_behind(&self, oid: Oid) -> Option<Oid> {
        let first = (oid >= Oid::FIRST_FREE).then_some(Oid(oid.0 - oid.0 % Oid::STEP));
        let object = self.object(oid).or_else(|| self.object(first?));
        object.map(|it| it.oid())
    }

    /// The enums and the relations that `expr` names.
    pub fn mentions(&self, expr: &Expr) -> BTreeSet<Oid> {
        let owner_of = |ty: Type| self.type_owner(ty, None);
        let own = match expr {
            Expr::Constant(Value::Array(array)) if array.ty().scalar().is_reference() => {
                let elements = array.elements().iter().cloned().map(Expr::Constant);
                return elements.flat_map(|it| self.mentions(&it)).collect();
            }
            Expr::Constant(Value::Array(array)) => owner_of(array.ty()),
            Expr::Constant(Value::Caseless(_)) => owner_of(Type::Citext),
            Expr::Apply(..) if let Some(name) = expr.extension() => {
                self.extension_named(name).map(|it| it.oid)
            }
            Expr::Apply(Operation::Guarded(ty, domain), _) => self.type_owner(*ty, Some(*domain)),

            Expr::Apply(Operation::Service(types::Service::Routine(call)), _) => {
                Some(Oid(call.oid))
            }
            Expr::Constant(Value::Label(label)) => match u32::try_from(label.number) {
                Ok(oid) => self.object_behind(Oid(oid)),
                Err(_) => self.enum_of_label(label).map(|it| it.oid),
            },
            Expr::Apply(Operation::Cast(ty) | Operation::Array(ty) | Operation::Written(ty), _) => {
                owner_of(*ty)
            }
            _ => None,
        };
        // What a domain's guards name is the domain's affair.
        let written = match expr {
            Expr::Apply(Operation::Guarded(..), _) => 1,
            _ => usize::MAX,
        };
        let within = expr
            .operands()
            .iter()
            .take(written)
            .flat_map(|it| self.mentions(it));
        within.chain(own).collect()
    }

    /// The indexes that `expr` names, each as a `regclass`.
    pub fn indexes_named(&self, expr: &Expr) -> BTreeSet<Oid> {
        let index = |value: &Value| {
            let Value::Label(label) = value else {
                return None;
            };
            let oid = Oid(u32::try_from(label.number).ok()?);
            matches!(self.relation(oid)?, Relation::Index(..)).then_some(oid)
        };
        match expr {
            Expr::Constant(Value::Array(array)) if array.ty().scalar().is_reference() => {
                array.elements().iter().filter_map(index).collect()
            }
            Expr::Constant(value) => index(value).into_iter().collect(),
            _ => (expr.operands().iter().flat_map(|it| self.indexes_named(it))).collect(),
        }
    }

    /// Whether rows can be deleted through `relation`: a table, or a view whose bases end in one.
    pub fn is_writable(&self, mut relation: Oid) -> bool {
        while let Some(base) = self.view(relation).and_then(|view| view.base) {
            relation = base;
        }
        self.table(relation)
            .is_some_and(|it| it.materialized.is_none())
    }

    /// Whether the column of `relation` with this number is a table's, or leads to one's by views.
    pub fn is_column_writable(&self, mut relation: Oid, mut number: i16) -> bool {
        while let Some(view) = self.view(relation) {
            let column = view.columns.iter().zip(1..).find(|it| it.1 == number);
            match view.base.zip(column.and_then(|it| it.0.base_column)) {
                Some(below) => (relation, number) = below,
                None => return false,
            }
        }
        self.table(relation)
            .is_some_and(|it| it.materialized.is_none())
    }

    pub fn publications(&self) -> impl Iterator<Item = &Rc<Publication>> {
        self.publications
            .iter()
            .filter_map(|oid| self.publication(*oid))
    }

    pub fn publication(&self, oid: Oid) -> Option<&Rc<Publication>> {
        match self.objects.get(&oid)? {
            Object::Publication(it) => Some(it),
            _ => None,
        }
    }

    pub fn gate(&self, table: Oid) -> Option<Gate> {
        self.gates.get(&table).copied()
    }

    pub fn gates(&self) -> impl Iterator<Item = (Oid, Gate)> {
        self.gates.iter().map(|(oid, gate)| (*oid, *gate))
    }

    pub fn has_gates(&self) -> bool {
        !self.gates.is_empty()
    }

    pub fn schema_named(&self, name: &str) -> Option<&Rc<Schema>> {
        match name {
            crate::PG_TEMP => self.schema(Oid::TEMPORARY_SCHEMA),
            _ => self.schema(*self.schemas.get(name)?),
        }
    }

    pub fn extension_named(&self, name: &str) -> Option<&Rc<Extension>> {
        self.extension(*self.extensions.get(name)?)
    }

    pub fn relation_in(&self, schema: Oid, name: &str) -> Option<Relation<'_>> {
        self.relation(*self.relations.get(&(schema, name.to_owned()))?)
    }

    pub fn user_type_in(&self, schema: Oid, name: &str) -> Option<&Rc<UserType>> {
        self.user_type(*self.user_types.get(&(schema, name.to_owned()))?)
    }
}

/// Changes. Keeping names apart and references whole is up to the caller.
impl Catalog {
    /// Adds an object, or replaces the one that has its `Oid`.
    pub fn put(&mut self, object: Object) {
        let oid = object.oid();
        self.remove(oid);
        for relation in Relation::all_in(&object) {
            let name = (relation.schema(), relation.name().to_owned());
            self.relations.insert(name, relation.oid());
        }
        self.holders.extend(parts(&object).map(|part| (part, oid)));
        match &object {
            Object::Database(it) => return drop(self.cluster.databases.insert(oid, it.clone())),
            Object::Role(it) => return drop(self.cluster.roles.insert(oid, it.clone())),
            Object::Setting(it) => return drop(self.cluster.settings.insert(oid, it.clone())),
            Object::Extension(it) => drop(self.extensions.insert(it.name.clone(), oid)),
            Object::Schema(schema) => drop(self.schemas.insert(schema.name.clone(), oid)),
            Object::UserType(it) => drop(self.user_types.insert((it.schema, it.name.clone()), oid)),
            Object::Table(table) => {
                let parents = table.foreign_keys().map(|(_, key)| key.parent);
                self.references.extend(parents.map(|parent| (parent, oid)));
            }
            Object::Routine(it) => drop(self.routines.insert((it.name.clone(), it.schema, oid))),
            Object::Publication(_) => drop(self.publications.insert(oid)),
            Object::View(_)
            | Object::Sequence(_)
            | Object::DefaultAcl(_)
            | Object::EventTrigger(_) => {}
        }
        self.objects.insert(oid, object);
    }

    pub fn remove(&mut self, oid: Oid) {
        self.cluster.databases.remove(&oid);
        self.cluster.roles.remove(&oid);
        self.cluster.settings.remove(&oid);
        let Some(object) = self.objects.remove(&oid) else {
            return;
        };
        for relation in Relation::all_in(&object) {
            let name = (relation.schema(), relation.name().to_owned());
            give_up(&mut self.relations, &name, relation.oid());
        }
        parts(&object).for_each(|part| give_up(&mut self.holders, &part, oid));
        match &object {
            Object::Routine(it) => drop(self.routines.remove(&(it.name.clone(), it.schema, oid))),
            Object::Publication(_) => drop(self.publications.remove(&oid)),
            Object::Extension(it) => give_up(&mut self.extensions, &it.name, oid),
            Object::Schema(schema) => give_up(&mut self.schemas, &schema.name, oid),
            Object::UserType(it) => {
                give_up(&mut self.user_types, &(it.schema, it.name.clone()), oid)
            }
            Object::Table(table) => {
                for (_, key) in table.foreign_keys() {
                    self.references.remove(&(key.parent, oid));
                }
            }
            _ => {}
        }
    }

    pub fn weight_bytes(&self) -> usize {
        self.weight_bytes
    }

    pub fn weights(&self) -> impl Iterator<Item = (Oid, usize)> {
        self.weights.iter().map(|(oid, bytes)| (*oid, *bytes))
    }

    pub fn weight_of(&self, oid: Oid) -> usize {
        self.weights.get(&oid).copied().unwrap_or(0)
    }

    pub fn set_weight(&mut self, oid: Oid, bytes: usize) {
        let before = match bytes {
            0 => self.weights.remove(&oid),
            _ => self.weights.insert(oid, bytes),
        };
        self.weight_bytes = self.weight_bytes + bytes - before.unwrap_or(0);
    }

    pub fn set_gate(&mut self, table: Oid, gate: Option<Gate>) {
        match gate {
            Some(gate) => self.gates.insert(table, gate),
            None => self.gates.remove(&table),
        };
    }
}

/// Frees a name, unless another has taken it: changes may be applied in any order.
fn give_up<Name: Ord + Clone>(names: &mut OrdMap<Name, Oid>, name: &Name, bearer: Oid) {
    if names.get(name) == Some(&bearer) {
        names.remove(name);
    }
}

fn parts(object: &Object) -> impl Iterator<Item = Oid> {
    let parts = match object {
        _ if let Some(table) = object.table_or_facade() => {
            let constraints = table.constraints.iter().map(|it| it.oid);
            let constraints = constraints.chain(table.rewrite_rules.iter().map(|it| it.oid));
            let constraints = constraints.chain(table.triggers.iter().map(|it| it.oid));
            (table.all_indexes().map(|it| it.oid).chain(constraints)).collect()
        }
        Object::UserType(it) => (it.domain().iter().flat_map(|it| &it.constraints))
            .map(|it| it.oid)
            .collect(),
        _ => Vec::new(),
    };
    parts.into_iter()
}

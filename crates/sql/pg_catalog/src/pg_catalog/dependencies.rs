//! What is said of objects of any kind: what each depends on, and its comment.

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::Relation::Index;
use catalog::{Caller, Constraint, Object, Oid, Rule, Sequence, Source, Table, View};
use types::Expr;

use super::classes::{defaults, rule_oid};
use super::event_triggers::PG_EVENT_TRIGGER;
use super::extensions::PG_EXTENSION;
use super::indexes::constrained_columns;
use super::{PG_ATTRDEF, PG_CLASS, PG_CONSTRAINT, PG_DATABASE, PG_NAMESPACE, PG_REWRITE, PG_TYPE};
use crate::class::Class;
use crate::relation::Definition;
use crate::{Mirror, deparse};

/// An object's catalog, its OID, and the number of a column of it or else 0.
type Address = (Oid, Oid, i16);

// What becomes of a dependent when the other is dropped.
const NEEDS_CASCADE: char = 'n';
const GOES_TOO: char = 'a';
const IS_PART: char = 'i';
const IS_MEMBER: char = 'e';

pub const RELATIONS: &[Definition] = &[
    relation! {
        pg_depend 2608, Catalog |mirror| for (dependent, on, kind) in Dependencies::of(mirror) =>
        classid oid = dependent.0,
        objid oid = dependent.1,
        objsubid int4 = dependent.2,
        refclassid oid = on.0,
        refobjid oid = on.1,
        refobjsubid int4 = on.2,
        deptype char = kind,
    },
    relation! {
        pg_description 2609, Catalog |mirror| for (address, comment) in comments(mirror) =>
        objoid oid = address.1,
        classoid oid = address.0,
        objsubid int4 = address.2,
        description text = comment,
    },
    relation! {
        pg_shdescription 2396, Catalog |mirror|
        for (oid, catalog, comment) in shared_comments(mirror) =>
        objoid oid = oid,
        classoid oid = catalog,
        description text = comment,
    },
];

/// The comments on databases and roles, each with its subject and the catalog that lists that.
fn shared_comments(mirror: &Mirror) -> impl Iterator<Item = (Oid, Oid, &String)> {
    let cluster = mirror.catalog().cluster();
    let databases = cluster
        .databases()
        .map(|it| (it.oid, PG_DATABASE, &it.comment));
    let roles = cluster
        .roles()
        .map(|it| (it.oid, super::PG_AUTHID, &it.comment));
    (databases.chain(roles)).filter_map(|(oid, catalog, it)| Some((oid, catalog, it.as_ref()?)))
}

fn comments(mirror: &Mirror) -> impl Iterator<Item = (Address, &str)> {
    let catalog = mirror.catalog();
    let whole = |catalog, oid| (catalog, oid, 0);
    let schemas = (catalog.schemas()).map(move |it| (whole(PG_NAMESPACE, it.oid), &it.comment));
    let types = (catalog.user_types()).map(move |it| (type_address(it), &it.comment));
    let constraints = (mirror.constraints().map(|it| it.1))
        .chain(mirror.domain_constraints().map(|it| it.1))
        .map(move |it| (whole(PG_CONSTRAINT, it.oid), &it.comment));
    let classes = (mirror.classes()).map(move |it| (whole(PG_CLASS, it.oid()), it.comment()));
    let routines = (catalog.routines()).map(move |it| (whole(super::PG_PROC, it.oid), &it.comment));
    let triggers =
        (mirror.triggers()).map(move |(_, it)| (whole(super::PG_TRIGGER, it.oid), &it.comment));
    let publications = (catalog.publications()).map(move |it| {
        (
            whole(super::replication::PG_PUBLICATION, it.oid),
            &it.comment,
        )
    });
    let constraints = constraints
        .chain(routines)
        .chain(triggers)
        .chain(
            mirror
                .rewrite_rules()
                .map(move |(_, it)| (whole(PG_REWRITE, it.oid), &it.comment)),
        )
        .chain(
            catalog
                .event_triggers()
                .map(move |it| (whole(PG_EVENT_TRIGGER, it.oid), &it.comment)),
        )
        .chain(publications);
    let attributes = mirror.classes().flat_map(Class::attributes);
    (schemas
        .chain(types)
        .chain(
            catalog
                .extensions()
                .map(move |it| (whole(PG_EXTENSION, it.oid), &it.comment)),
        )
        .chain(constraints))
    .map(|(address, comment)| (address, comment.as_deref()))
    .chain(classes)
    .chain(attributes.map(|it| ((PG_CLASS, it.class.oid(), it.number), it.comment)))
    .filter_map(|(address, comment)| Some((address, comment?)))
}

/// A composite type's own OID is that of its class.
fn type_address(named: &catalog::UserType) -> Address {
    (
        PG_TYPE,
        named
            .attributes()
            .map_or(named.oid, |_| named.oid.of_row_type()),
        0,
    )
}

struct Dependencies<'a> {
    mirror: &'a Mirror,
    found: Vec<(Address, Address, char)>,
    /// Each overload that would spoil a stored call, with what holds that call.
    rivals: Vec<(Oid, Address)>,
}

impl<'a> Dependencies<'a> {
    fn of(mirror: &'a Mirror) -> Vec<(Address, Address, char)> {
        let (found, rivals) = Default::default();
        let (mut all, catalog) = (
            Self {
                mirror,
                found,
                rivals,
            },
            mirror.catalog(),
        );
        mirror.classes().for_each(|class| all.add_class(class));
        (mirror.constraints()).for_each(|(table, it)| all.add_constraint(table, it));
        catalog.sequences().for_each(|it| all.add_owner(it));
        catalog.queries().for_each(|view| all.add_rule(view));
        all.add_routines_and_triggers();
        for default in defaults(mirror) {
            let address = (PG_ATTRDEF, default.oid, 0);
            let column = (PG_CLASS, default.table.oid, default.column.number);
            all.found.push((address, column, GOES_TOO));
            all.add_mentions(address, default.value);
        }
        catalog.user_types().for_each(|it| all.add_type(it));
        for it in catalog.extensions() {
            all.found.extend(it.schema.map(|schema| {
                (
                    (PG_EXTENSION, it.oid, 0),
                    (PG_NAMESPACE, schema, 0),
                    NEEDS_CASCADE,
                )
            }));
        }
        for object in catalog.objects() {
            let Some(own) = object.own_type() else {
                continue;
            };
            let address = |ty| (PG_TYPE, mirror.type_oid(ty), 0);
            all.found.extend(
                crate::type_names::array_of(own).map(|it| (address(it), address(own), IS_PART)),
            );
            if let catalog::Object::Extension(it) = object {
                all.found
                    .push((address(own), (PG_EXTENSION, it.oid, 0), IS_MEMBER));
            } else if mirror.class(object.oid()).is_some() {
                all.found
                    .push((address(own), (PG_CLASS, object.oid(), 0), IS_PART));
            }
        }
        all.put_rivals_last();
        all.found
    }

    /// Notes the overloads that must not yet exist when a dump makes `holder`, which `mentions` these.
    fn note_rivals(&mut self, holder: Address, caller: Caller<'_>, mentions: &[Oid]) {
        let catalog = self.mirror.catalog();
        let mut called = mentions.iter().filter_map(|it| catalog.routine(*it));
        if called.any(|it| catalog.routines_named(&it.name).nth(1).is_some()) {
            let rivals = (catalog.rival_finder)(&self.mirror.namespace, caller);
            (self.rivals).extend(rivals.into_iter().map(|it| (it, holder)));
        }
    }

    /// A dump's order follows these rows. So each rival is said to depend on the holder of the call,
    /// and on the table, the view or the domain whose statement may have that holder in it.
    fn put_rivals_last(&mut self) {
        for (rival, holder) in std::mem::take(&mut self.rivals) {
            base::effort::progress(self.found.len());
            let wholes = (self.found.iter()).filter(|it| it.0 == holder && it.2 != NEEDS_CASCADE);
            let earlier = wholes.map(|(_, on, _)| (on.0, on.1, 0)).chain([holder]);
            let earlier = BTreeSet::from_iter(earlier.filter(|it| it.1 != rival));
            let row = |on| ((super::PG_PROC, rival, 0), on, NEEDS_CASCADE);
            self.found.extend(earlier.into_iter().map(row));
        }
    }

    fn add_type(&mut self, named: &catalog::UserType) {
        let address = type_address(named);
        self.found
            .push((address, (PG_NAMESPACE, named.schema, 0), NEEDS_CASCADE));
        let Some(domain) = named.domain() else { return };
        self.add_use_of_type(address, (domain.ty, domain.modifier));
        domain
            .default
            .iter()
            .for_each(|it| self.add_mentions(address, it));
        for check in &domain.constraints {
            let own = (PG_CONSTRAINT, check.oid, 0);
            self.found.push((own, address, GOES_TOO));
            (check.condition().into_iter()).for_each(|it| self.add_mentions(own, it));
        }
    }

    fn add_use_of_type(&mut self, dependent: Address, ty: catalog::FullType) {
        if self.mirror.maker_of(ty).is_some() {
            self.found.push((
                dependent,
                (PG_TYPE, self.mirror.type_oid(ty), 0),
                NEEDS_CASCADE,
            ));
        }
    }

    fn add_class(&mut self, class: Class<'_>) {
        let address = (PG_CLASS, class.oid(), 0);
        let parent = class.parent().filter(|_| class.table().is_some());
        self.found
            .extend(parent.map(|it| (address, (PG_CLASS, it, 0), GOES_TOO)));
        match class {
            Class::BuiltIn(_) => {}
            Class::Made(Index(table, index)) => {
                let mut constraints = table.constraints.iter();
                if let Some(kept) = constraints.find(|it| it.index() == Some(index.oid)) {
                    return (self.found).push((address, (PG_CONSTRAINT, kept.oid, 0), IS_PART));
                }
                let read = index.expressions().flat_map(deparse::columns_in);
                let columns: Vec<_> = read.chain(index.included.iter().copied()).collect();
                self.add_columns(address, table, &columns, GOES_TOO);
                (index.expressions()).for_each(|it| self.add_mentions(address, it));
                (index.expressions()).for_each(|it| self.add_indexes(address, it));
            }
            Class::Made(_) | Class::Composite(_) => {
                let schema = (PG_NAMESPACE, class.schema(), 0);
                self.found.extend((class.kind() != 'c').then_some((
                    address,
                    schema,
                    NEEDS_CASCADE,
                )));
                for it in class.attributes().iter().filter(|it| !it.is_dropped()) {
                    self.add_use_of_type((PG_CLASS, class.oid(), it.number), (it.ty, it.modifier));
                }
            }
        }
    }

    fn add_constraint(&mut self, table: &Table, constraint: &Constraint) {
        let address = (PG_CONSTRAINT, constraint.oid, 0);
        let columns = constrained_columns(table, constraint);
        self.add_columns(address, table, &columns, GOES_TOO);
        if let Rule::Check(condition) = &constraint.rule {
            self.add_mentions(address, condition);
            self.add_indexes(address, condition);
        }
        if let Some(key) = constraint.foreign_key()
            && let Some(parent) = self.mirror.catalog().table(key.parent)
        {
            self.add_columns(address, parent, &key.parent_columns, NEEDS_CASCADE);
            self.add_object(address, key.parent_index);
        }
    }

    fn add_routines_and_triggers(&mut self) {
        let (mirror, catalog) = (self.mirror, self.mirror.catalog());
        for it in catalog.event_triggers() {
            self.add_object((PG_EVENT_TRIGGER, it.oid, 0), it.function);
        }
        for routine in catalog.routines() {
            let address = (super::PG_PROC, routine.oid, 0);
            // A body that was stored with no bindings is printed from those that it has now.
            let bound = routine
                .is_unbound()
                .then(|| mirror.with_explicit_body(routine))
                .flatten();
            let routine = bound.as_ref().unwrap_or(routine);
            for oid in catalog.used_by(routine).chain([routine.schema]) {
                self.add_object(address, oid);
            }
            if let Some(bindings) = routine.bindings() {
                self.add_referents(address, bindings.referents());
                let object = Object::Routine(routine.clone());
                self.note_rivals(address, Caller::Text(&object), &routine.mentions());
                let on =
                    |it: &catalog::BoundName| (address, (PG_CONSTRAINT, it.oid, 0), NEEDS_CASCADE);
                self.found.extend(bindings.constraints.iter().map(on));
            }
        }
        for (table, rule) in mirror.rewrite_rules() {
            let address = (PG_REWRITE, rule.oid, 0);
            self.add_columns(address, table, &[], GOES_TOO);
            rule.condition
                .iter()
                .for_each(|it| self.add_mentions(address, it));
        }
        for (table, trigger) in mirror.triggers() {
            let address = (super::PG_TRIGGER, trigger.oid, 0);
            self.add_columns(address, table, &[], GOES_TOO);
            self.add_object(address, trigger.function);
            trigger
                .condition
                .iter()
                .for_each(|it| self.add_mentions(address, it));
        }
    }

    fn add_owner(&mut self, sequence: &Sequence) {
        if let Some(owner) = sequence.owned_by
            && let Some(table) = self.mirror.catalog().table(owner.table)
        {
            let kind = match table.columns[owner.column].source {
                Source::Identity(_, oid) if oid == sequence.oid => IS_PART,
                _ => GOES_TOO,
            };
            self.add_columns((PG_CLASS, sequence.oid, 0), table, &[owner.column], kind);
        }
    }

    fn add_referents(&mut self, address: Address, referents: catalog::Referents<'_>) {
        for literal in referents.literals {
            self.add_indexes(address, &Expr::Constant(literal.value.clone()));
        }
        for source in referents.sources {
            match self.mirror.catalog().table(source.relation) {
                Some(table) => {
                    self.add_columns(address, table, &source.read, NEEDS_CASCADE);
                    // A dump adds keys last, and so must put off a view that needs one.
                    let mut constraints = table.constraints.iter().filter(|_| source.relies_on_key);
                    let key = constraints.find(|it| matches!(it.rule, Rule::PrimaryKey(_)));
                    (self.found)
                        .extend(key.map(|it| (address, (PG_CONSTRAINT, it.oid, 0), NEEDS_CASCADE)));
                }
                None => self.add_object(address, source.relation),
            }
        }
    }

    fn add_rule(&mut self, view: &Rc<View>) {
        let address = (PG_REWRITE, rule_oid(view), 0);
        self.found.push((address, (PG_CLASS, view.oid, 0), IS_PART));
        self.add_referents(address, view.referents());
        let object = Object::View(view.clone());
        self.note_rivals(address, Caller::Text(&object), &view.mentions);
        for row in view.rows.iter().flatten() {
            match self.mirror.catalog().table(row.owner) {
                _ if row.read.is_empty() => {}
                Some(table) => self.add_columns(
                    address,
                    table,
                    &row.positions_in(&table.columns),
                    NEEDS_CASCADE,
                ),
                None => self.add_object(address, row.owner),
            }
        }
        (view.mentions.iter()).for_each(|oid| self.add_object(address, *oid));
    }

    /// On the table as a whole, if there are no columns.
    fn add_columns(&mut self, dependent: Address, table: &Table, columns: &[usize], kind: char) {
        let mut numbers: Vec<_> = (columns.iter().map(|&it| table.columns[it].number)).collect();
        numbers.sort_unstable();
        numbers.dedup();
        numbers.extend(columns.is_empty().then_some(0));
        let on = |number| (dependent, (PG_CLASS, table.oid, number), kind);
        self.found.extend(numbers.into_iter().map(on));
    }

    fn add_mentions(&mut self, dependent: Address, expression: &Expr) {
        let mentions = Vec::from_iter(self.mirror.catalog().mentions(expression));
        self.note_rivals(dependent, Caller::Expression(expression), &mentions);
        for oid in mentions {
            self.add_object(dependent, oid);
        }
    }

    /// A dump makes indexes last, and so must put off whatever names one.
    fn add_indexes(&mut self, dependent: Address, expression: &Expr) {
        for oid in self.mirror.catalog().indexes_named(expression) {
            self.add_object(dependent, oid);
        }
    }

    /// On a class, a type or a schema.
    fn add_object(&mut self, dependent: Address, oid: Oid) {
        if let Some(named) = self.mirror.catalog().user_type(oid) {
            return self
                .found
                .push((dependent, type_address(named), NEEDS_CASCADE));
        }
        let catalog = match (self.mirror.class(oid), self.mirror.type_of(oid)) {
            _ if self.mirror.catalog().routine(oid).is_some() => super::PG_PROC,
            (Some(_), _) => PG_CLASS,
            _ if self.mirror.catalog().extension(oid).is_some() => PG_EXTENSION,
            (_, Some(_)) => PG_TYPE,
            _ => PG_NAMESPACE,
        };
        (self.found).push((dependent, (catalog, oid, 0), NEEDS_CASCADE));
    }
}

//! What each part of an object cannot do without. Nothing is stored: it is read off the definitions.

use std::collections::BTreeSet;

use catalog::{Catalog, Object, Oid, Relation, Rule, Source, Table, View};
use serde::{Deserialize, Serialize};
use types::{Expr, Type};

use super::expression::columns_read;

/// Something that can be dropped by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Part {
    pub object: Oid,
    pub piece: Piece,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Piece {
    Whole,
    Column(usize),
    /// Of the column at this position.
    Default(usize),
    Constraint(Oid),
    Index(Oid),
    Trigger(Oid),
    RewriteRule(Oid),
    /// A table's or a schema's, in a publication.
    Membership(Oid),
}

pub struct Dependency {
    pub of: Part,
    pub on: Part,
    pub tie: Tie,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tie {
    /// It stands in the way of a drop that does not cascade.
    Blocks,
    /// It goes too, without a word.
    Follows,
    /// It goes too, and cannot go otherwise.
    Belongs,
}

impl Part {
    pub fn whole(object: Oid) -> Self {
        Piece::Whole.of(object)
    }
}

impl Piece {
    pub fn of(self, object: Oid) -> Part {
        let piece = self;
        Part { object, piece }
    }
}

struct List<'a> {
    catalog: &'a Catalog,
    all: Vec<Dependency>,
}

/// The objects that `object` cannot do without, which may include itself.
pub fn depended_on(catalog: &Catalog, object: &Object) -> BTreeSet<Oid> {
    let all = dependencies(catalog, object);
    all.iter().map(|it| it.on.object).collect()
}

/// The indexes that `object` cannot do without.
pub fn indexes_depended_on(catalog: &Catalog, object: &Object) -> BTreeSet<Oid> {
    let index = |it: Dependency| match it.on.piece {
        Piece::Index(oid) => Some(oid),
        _ => None,
    };
    let all = dependencies(catalog, object).into_iter();
    all.filter_map(index).collect()
}

pub fn dependencies(catalog: &Catalog, object: &Object) -> Vec<Dependency> {
    let (whole, all) = (Part::whole(object.oid()), Vec::new());
    let mut list = List { catalog, all };
    let within = match object {
        Object::Setting(setting) => setting.database,
        Object::Schema(_) | Object::EventTrigger(_) | Object::Publication(_) => {
            Some(catalog.database())
        }
        Object::DefaultAcl(it) => it.schema.or(Some(catalog.database())),
        _ => object.schema(),
    };
    let tie = match object {
        Object::DefaultAcl(_) => Tie::Follows,
        _ => Tie::Blocks,
    };
    list.add(whole, within.map(Part::whole), tie);
    match object {
        Object::Table(table) => {
            list.add_columns(table);
            list.add_inheritance(table);
            list.add_rules(table);
            object.query().into_iter().for_each(|it| list.add_view(it));
        }
        Object::View(view) => list.add_view(view),
        Object::UserType(it) => list.add_type(it),
        Object::EventTrigger(it) => list.add(whole, [Part::whole(it.function)], Tie::Blocks),
        Object::Publication(it) => list.add_publication(it),
        Object::Routine(routine) => list.add_routine(routine),
        Object::Sequence(sequence) => {
            let column = sequence
                .owned_by
                .map(|it| Piece::Column(it.column).of(it.table));
            list.add(whole, column, Tie::Follows);
        }
        _ => {}
    }
    if let Some(table) = object.table_or_facade() {
        list.add_triggers(table);
        list.add_rewrite_rules(table);
    }
    list.all
}

impl List<'_> {
    fn add(&mut self, of: Part, on: impl IntoIterator<Item = Part>, tie: Tie) {
        self.all
            .extend(on.into_iter().map(|on| Dependency { of, on, tie }));
    }

    fn add_use_of_type(&mut self, of: Part, ty: Type, modifier: Option<types::Modifier>) {
        self.add(
            of,
            self.catalog.type_owner(ty, modifier).map(Part::whole),
            Tie::Blocks,
        );
    }

    fn add_type(&mut self, named: &catalog::UserType) {
        let whole = Part::whole(named.oid);
        for (at, attribute) in named.attributes().into_iter().flatten().enumerate() {
            let part = Piece::Column(at).of(named.oid);
            self.add(part, [whole], Tie::Follows);
            self.add_use_of_type(part, attribute.ty, attribute.modifier);
        }
        let Some(domain) = named.domain() else { return };
        self.add_use_of_type(whole, domain.ty, domain.modifier);
        domain
            .default
            .iter()
            .for_each(|it| self.add_expression(whole, it, Tie::Blocks));
        for check in &domain.constraints {
            let part = Piece::Constraint(check.oid).of(named.oid);
            self.add(part, [whole], Tie::Follows);
            (check.condition().into_iter())
                .for_each(|it| self.add_expression(part, it, Tie::Blocks));
        }
    }

    fn add_publication(&mut self, publication: &catalog::Publication) {
        let part = |oid| Piece::Membership(oid).of(publication.oid);
        for it in &publication.schemas {
            self.add(part(it.oid), [Part::whole(it.schema)], Tie::Follows);
        }
        for it in &publication.tables {
            self.add(
                part(it.oid),
                [it.table, publication.oid].map(Part::whole),
                Tie::Follows,
            );
            let columns = it.columns_used().into_iter();
            self.add(
                part(it.oid),
                columns.map(|at| Piece::Column(at).of(it.table)),
                Tie::Blocks,
            );
        }
    }

    fn add_columns(&mut self, table: &Table) {
        for (position, column) in table.visible_columns() {
            let part = Piece::Column(position).of(table.oid);
            self.add(part, [Part::whole(table.oid)], Tie::Follows);
            self.add_use_of_type(part, column.ty, column.modifier);
            match &column.source {
                Source::Null => {}
                Source::Default(value) => {
                    let default = Piece::Default(position).of(table.oid);
                    self.add(default, [part], Tie::Follows);
                    self.add_expression(default, value, Tie::Blocks);
                }
                Source::Identity(_, sequence) => {
                    self.add(Part::whole(*sequence), [part], Tie::Belongs)
                }
                Source::Generated(value) => self.add_expression(part, value, Tie::Blocks),
            }
        }
    }

    /// A partition goes with its parent, and what it has from its parent goes with the parent's.
    fn add_inheritance(&mut self, table: &Table) {
        let Some((partition, parent)) = table
            .partition
            .as_ref()
            .and_then(|it| Some((it, self.catalog.table(it.parent)?)))
        else {
            return;
        };
        let mut tie =
            |own: Piece, its: Piece, tie| self.add(own.of(table.oid), [its.of(parent.oid)], tie);
        tie(Piece::Whole, Piece::Whole, Tie::Follows);
        for (at, source) in table.positions_in(parent).into_iter().enumerate() {
            source
                .into_iter()
                .for_each(|it| tie(Piece::Column(at), Piece::Column(it), Tie::Follows));
        }
        for &(copy, original) in &partition.inherited {
            for piece in [Piece::Index, Piece::Constraint, Piece::Trigger] {
                tie(piece(copy), piece(original), Tie::Belongs);
            }
        }
    }

    fn add_rules(&mut self, table: &Table) {
        let whole = Part::whole(table.oid);
        let columns = |of: Oid, positions: &[usize]| -> Vec<Part> {
            positions
                .iter()
                .map(|&it| Piece::Column(it).of(of))
                .collect()
        };
        for index in table.all_indexes() {
            let part = Piece::Index(index.oid).of(table.oid);
            let kept = table
                .constraints
                .iter()
                .find(|it| it.index() == Some(index.oid));
            let kept = kept.map(|it| Piece::Constraint(it.oid).of(table.oid));
            self.add(part, kept, Tie::Belongs);
            let part = kept.unwrap_or(part);
            self.add(part, [whole], Tie::Follows);
            self.add(part, columns(table.oid, &index.included), Tie::Follows);
            let extensions = index
                .keys
                .iter()
                .filter_map(|it| self.catalog.extension_for(index, it));
            self.add(part, extensions.map(Part::whole), Tie::Blocks);
            (index.expressions()).for_each(|it| self.add_expression(part, it, Tie::Follows));
        }
        for constraint in &table.constraints {
            let part = Piece::Constraint(constraint.oid).of(table.oid);
            self.add(part, [whole], Tie::Follows);
            match &constraint.rule {
                Rule::Check(condition) => self.add_expression(part, condition, Tie::Follows),
                Rule::ForeignKey(key) => {
                    self.add(part, columns(table.oid, &key.columns), Tie::Follows);
                    self.add(
                        part,
                        [Piece::Index(key.parent_index).of(key.parent)],
                        Tie::Blocks,
                    );
                    let catalog = self.catalog;
                    let parent = catalog.table(key.parent).into_iter();
                    let copies = parent.flat_map(|it| catalog.copies_of(it, key.parent_index));
                    self.add(
                        part,
                        copies.map(|(table, copy)| Piece::Index(copy).of(table.oid)),
                        Tie::Blocks,
                    );
                }
                Rule::PrimaryKey(_) | Rule::Unique(_) => {}
            }
        }
    }

    fn add_triggers(&mut self, table: &Table) {
        for trigger in &table.triggers {
            let part = Piece::Trigger(trigger.oid).of(table.oid);
            self.add(part, [Part::whole(table.oid)], Tie::Follows);
            let columns = trigger.columns_used().into_iter();
            self.add(
                part,
                columns.map(|it| Piece::Column(it).of(table.oid)),
                Tie::Blocks,
            );
            let objects = super::trigger::objects_used(self.catalog, table, trigger);
            self.add(part, objects.into_iter().map(Part::whole), Tie::Blocks);
        }
    }

    fn add_rewrite_rules(&mut self, table: &Table) {
        for rule in &table.rewrite_rules {
            let part = Piece::RewriteRule(rule.oid).of(table.oid);
            self.add(part, [Part::whole(table.oid)], Tie::Follows);
            let columns = rule.columns_used().into_iter();
            self.add(
                part,
                columns.map(|it| Piece::Column(it).of(table.oid)),
                Tie::Blocks,
            );
            let mentioned = (rule.condition.iter()).flat_map(|it| self.catalog.mentions(it));
            let others = Vec::from_iter(mentioned.filter(|it| *it != table.oid).map(Part::whole));
            self.add(part, others, Tie::Blocks);
        }
    }

    fn add_routine(&mut self, routine: &catalog::Routine) {
        let (whole, catalog) = (Part::whole(routine.oid), self.catalog);
        self.add(
            whole,
            catalog.used_by(routine).map(Part::whole),
            Tie::Blocks,
        );
        let Some(bindings) = routine.bindings() else {
            return;
        };
        self.add_referents(whole, bindings.referents());
        for row in &bindings.rows {
            let read = row.read.iter().map(|it| Piece::Column(*it).of(row.owner));
            self.add(whole, read, Tie::Blocks);
        }
        for (table, it) in bindings
            .constraints
            .iter()
            .filter_map(|it| catalog.constraint(it.oid))
        {
            self.add(
                whole,
                [Piece::Constraint(it.oid).of(table.oid)],
                Tie::Blocks,
            );
        }
    }

    fn add_referents(&mut self, whole: Part, referents: catalog::Referents<'_>) {
        for literal in referents.literals {
            self.add_use_of_type(whole, literal.ty, None);
            self.add_indexes(whole, &Expr::Constant(literal.value.clone()));
        }
        for source in referents.sources {
            let table = self
                .catalog
                .table(source.relation)
                .filter(|_| source.relies_on_key);
            let key = table.and_then(|it| it.primary_index.as_ref());
            self.add(
                whole,
                key.map(|it| Piece::Index(it.oid).of(source.relation)),
                Tie::Blocks,
            );
            let read = source
                .read
                .iter()
                .map(|&it| Piece::Column(it).of(source.relation));
            self.add(
                whole,
                read.chain([Part::whole(source.relation)]),
                Tie::Blocks,
            );
        }
    }

    fn add_view(&mut self, view: &View) {
        let whole = Part::whole(view.oid);
        self.add_referents(whole, view.referents());
        for row in view.rows.iter().flatten() {
            let table = self.catalog.table(row.owner);
            let read = table.map_or(Vec::new(), |it| row.positions_in(&it.columns));
            let read = read.into_iter().map(|it| Piece::Column(it).of(row.owner));
            self.add(whole, read.chain([Part::whole(row.owner)]), Tie::Blocks);
        }
        (view.columns.iter()).for_each(|it| self.add_use_of_type(whole, it.ty, it.modifier));
        let mentioned = view.mentions.iter().copied();
        self.add(whole, mentioned.map(Part::whole), Tie::Blocks);
    }

    /// `tie` is to the columns that it reads.
    fn add_expression(&mut self, of: Part, expr: &Expr, tie: Tie) {
        let read = columns_read(expr).into_iter();
        self.add(of, read.map(|it| Piece::Column(it).of(of.object)), tie);
        let mentioned = self.catalog.mentions(expr);
        self.add(of, mentioned.into_iter().map(Part::whole), Tie::Blocks);
        self.add_indexes(of, expr);
    }

    /// On the indexes that `expr` names, each as a `regclass`.
    fn add_indexes(&mut self, of: Part, expr: &Expr) {
        for oid in self.catalog.indexes_named(expr) {
            if let Some(Relation::Index(table, _)) = self.catalog.relation(oid) {
                self.add(of, [Piece::Index(oid).of(table.oid)], Tie::Blocks);
            }
        }
    }
}

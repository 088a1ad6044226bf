//! What the binder took each part of a text to mean.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::hash::{DefaultHasher, Hasher};

use catalog::{FullType, Oid};
use parser::ast::{
    Call, ColumnName, Expression, FromFunction, Join, Location, Output, QualifiedName, TypeName,
};
use types::{Expr, Function, Operation, Type};

use crate::scope::{Item, ItemColumn, Scope, Typed};
use crate::{Bound, ResultColumn};

const EFFORT_FOR_A_BYTE: usize = 8;

/// Stands for a part of a tree, which the binder may have copied. Two parts have the same only if they
/// are spelled alike and any names of columns in them stand in the same places, and so mean the same.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Site(u64);

impl Site {
    pub fn of(part: &(impl Debug + ?Sized)) -> Self {
        let (spelled, mut hasher) = (format!("{part:?}"), DefaultHasher::new());
        base::effort::progress(EFFORT_FOR_A_BYTE * spelled.len());
        hasher.write(spelled.as_bytes());
        Self(hasher.finish())
    }
}

#[derive(Default)]
pub struct Choices {
    /// The extension whose operator or function the expression that is being bound has itself used.
    extension: Cell<Option<&'static str>>,
    /// Likewise, for each argument of that function, the type to which it was converted, if it was.
    conversions: Vec<Option<FullType>>,
    /// Likewise, if it compares rows, which of its pairs it compares as `citext`.
    pairs: Vec<bool>,
    /// The expressions and joins that use an extension's operator.
    pub(super) operators: BTreeMap<Site, &'static str>,
    /// The calls that are not of `pg_catalog`'s functions.
    pub(super) calls: BTreeMap<Site, (Callee, Vec<Option<FullType>>)>,
    /// The names by which those are made.
    pub(super) called: BTreeSet<String>,
    /// Each call of a user's routine, with its arguments as they are printed.
    pub(crate) routine_calls: Vec<(Oid, Call, Vec<Typed>)>,
    /// For each comparison of rows that uses an extension's operator, which of its pairs do.
    pub(super) caseless_pairs: BTreeMap<Site, Vec<bool>>,
    /// Each quoted text, with a type that it is read as.
    pub(crate) literals: Vec<(String, Type)>,
    /// By where each stands in the text.
    pub(super) columns: BTreeMap<usize, Reference>,
    /// The present name of each field that has had another.
    pub(super) fields: BTreeMap<Site, String>,
    /// By their records, the present names of what each `(record).*` gives, unless that is all its fields.
    pub(super) spreads: BTreeMap<Site, Vec<String>>,
    /// Each join by USING or NATURAL, and each that has an alias.
    pub(super) joins: BTreeMap<Site, Joining>,
    /// Whether the columns of some such join cannot be named through its sides.
    pub(super) needs_merged_columns: bool,
    /// The row type of each function in FROM that gives one, by its owner.
    pub(super) row_sources: BTreeMap<Site, Oid>,
    /// Whether some `ON CONFLICT` matches no index, and so would fail as it runs.
    pub(crate) lacks_an_arbiter: bool,
    /// The relations that are written.
    pub(super) targets: BTreeSet<Oid>,
    /// Whether the text is that of a routine which has had another name.
    pub(super) is_renamed: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Callee {
    /// With the place from which its arguments are gathered into an array, if they are.
    Routine(Oid, Option<usize>),
    Extension(&'static str),
    /// It is a cast to the type of its name.
    Type,
}

#[derive(Default)]
pub(super) struct Joining {
    /// By their names, the columns that it merges.
    pub merged: Vec<(String, [Expression; 2])>,
    /// Its columns, if it has an alias, with `None` for each that has been dropped.
    pub outputs: Vec<Option<Output>>,
    /// Whether a list of aliases, its own or that of a join around it, names those by their places.
    pub is_listed: bool,
}

/// A name that leads to a column or a parameter.
pub(super) struct Reference {
    /// What leads there, whichever other columns there are.
    pub explicit: Expression,
    /// Whether some part of the name is no longer anything's name.
    pub is_outdated: bool,
}

impl Choices {
    fn note_listed(&mut self, join: &Join) {
        (self.joins.entry(Site::of(join))).and_modify(|it| it.is_listed = true);
        for side in [&join.left, &join.right] {
            if let parser::ast::FromItem::Join(inner) = side {
                self.note_listed(inner);
            }
        }
    }

    fn note_call(&mut self, call: &Call, callee: Callee, conversions: Vec<Option<FullType>>) {
        self.called.insert(call.function.name.clone());
        let site = Site::of(call);
        self.calls.entry(site).or_insert((callee, conversions));
    }
}

impl Scope<'_> {
    /// Binds `expression` by `bind`, and notes which extension it uses, apart from its operands.
    pub(crate) fn noting(
        &mut self,
        expression: &Expression,
        bind: impl FnOnce(&mut Self) -> Bound<Typed>,
    ) -> Bound<Typed> {
        let outer = self.choices.as_ref().and_then(|it| it.extension.take());
        let value = bind(self)?;
        if let Some(choices) = &mut self.choices
            && let Some(extension) = choices.extension.replace(outer)
        {
            let conversions = std::mem::take(&mut choices.conversions);
            match expression {
                Expression::Call(it) => {
                    choices.note_call(it, Callee::Extension(extension), conversions);
                }
                _ => {
                    let site = Site::of(expression);
                    choices.operators.insert(site, extension);
                    choices.caseless_pairs.insert(site, choices.pairs.clone());
                }
            }
        }
        Ok(value)
    }

    pub(crate) fn note_pairs(&mut self, pairs: &[[Typed; 2]]) {
        let is_caseless = |pair: &[Typed; 2]| {
            let equality = types::signature::operator("=", &crate::coerce::types_of(pair));
            equality.is_ok_and(|it| it.function.declaration().extension.is_some())
        };
        if let Some(choices) = &mut self.choices {
            choices.pairs = pairs.iter().map(is_caseless).collect();
        }
    }

    pub(crate) fn note_function(&self, function: Function) {
        if let (Some(choices), extension @ Some(_)) =
            (&self.choices, function.declaration().extension)
        {
            choices.extension.set(extension);
        }
    }

    pub(crate) fn note_arguments(&mut self, function: Function, given: &[Typed], wanted: &[Type]) {
        self.note_function(function);
        if let Some(choices) = &mut self.choices {
            let conversion = |(it, &ty): (&Typed, &Type)| (it.ty != Some(ty)).then_some((ty, None));
            choices.conversions = given.iter().zip(wanted).map(conversion).collect();
        }
    }

    pub(crate) fn note_callee(
        &mut self,
        call: &Call,
        routine: Oid,
        gathered: Option<usize>,
        conversions: impl Iterator<Item = Option<FullType>>,
    ) {
        if let Some(choices) = &mut self.choices {
            choices.note_call(
                call,
                Callee::Routine(routine, gathered),
                conversions.collect(),
            );
        }
    }

    pub(crate) fn note_cast(&mut self, call: &Call) {
        if let Some(choices) = &mut self.choices {
            choices.note_call(call, Callee::Type, Vec::new());
        }
    }

    pub(crate) fn note_target(&mut self, relation: Oid) {
        if let Some(choices) = &mut self.choices {
            choices.targets.insert(relation);
        }
    }

    pub(crate) fn note_row_source(&mut self, function: &FromFunction, ty: Option<Type>) {
        if let (Some(choices), Some(ty @ Type::Composite(_))) = (&mut self.choices, ty) {
            let owner = self.resolver.type_owner((ty, None));
            (choices.row_sources).extend(owner.map(|it| (Site::of(function), it)));
        }
    }

    /// Notes that `name` leads to `column`, of the level at `depth`.
    pub(crate) fn note_column(&mut self, name: &ColumnName, depth: usize, column: &ItemColumn) {
        if self.choices.is_some()
            && let Some(mut reference) = self.reference_to(depth, column)
        {
            // An inner query may have an item of the same name.
            if let Expression::Column(ColumnName { table, .. }) = &mut reference.explicit {
                let mut inner = self.levels[depth + 1..].iter().flat_map(|it| it.visible());
                table.take_if(|table| inner.any(|it| it.answers_to(table)));
            }
            self.note_reference(name, reference);
        }
    }

    /// Notes that `name` leads to `value`, which is the parameter in `slot`, or a field of that.
    pub(crate) fn note_variable(&mut self, name: &ColumnName, slot: usize, ty: Type, value: &Expr) {
        if self.choices.is_none() {
            return;
        }
        let (whole, field) = (Expression::Parameter(slot), self.name_of_field(ty, value));
        let reference = Reference {
            is_outdated: field.as_ref().is_some_and(|it| *it != name.name),
            explicit: match field {
                Some(_) => Expression::Field(whole.into(), field),
                None => whole,
            },
        };
        self.note_reference(name, reference);
    }

    fn note_reference(&mut self, name: &ColumnName, reference: Reference) {
        if let (Some(choices), at @ 1..) = (&mut self.choices, name.location.0) {
            choices.columns.insert(at, reference);
        }
    }

    /// Notes that `name` is the whole row of the item that has that name.
    pub(crate) fn note_row_name(&mut self, name: &ColumnName, item: QualifiedName) {
        // As an output, a bare `item.*` would be spread into columns.
        let row = Expression::WholeRow(item, Location::default());
        let reference = Reference {
            explicit: Expression::Coalesce(vec![row]),
            is_outdated: false,
        };
        self.note_reference(name, reference);
    }

    /// Notes the fields that `(record).name` gives, or else `(record).*`, of a row of type `ty`.
    pub(crate) fn note_taken_apart(
        &mut self,
        record: &Expression,
        name: Option<&str>,
        ty: Option<Type>,
        fields: &[(Typed, ResultColumn)],
    ) {
        let Some(ty) = ty.filter(|_| self.choices.is_some()) else {
            return;
        };
        let now = Vec::from_iter(
            fields
                .iter()
                .filter_map(|it| self.name_of_field(ty, &it.0.expr)),
        );
        let width = self.resolver.row_columns(ty).map_or(0, |it| it.len());
        match (&mut self.choices, name, &now[..]) {
            (Some(choices), Some(name), [now]) if now != name => {
                choices
                    .fields
                    .insert(Site::of(&(record, name)), now.clone());
            }
            (Some(choices), None, [_, ..]) if now.len() < width => {
                choices.spreads.insert(Site::of(record), now);
            }
            _ => {}
        }
    }

    /// Notes that `(record).name` is this column, of an item of the level at `depth`.
    pub(crate) fn note_column_in_row(
        &mut self,
        record: &Expression,
        depth: usize,
        column: &ItemColumn,
    ) {
        if self.choices.is_some()
            && let Some(Reference {
                explicit: Expression::Column(now),
                is_outdated: true,
            }) = self.reference_to(depth, column)
            && let Some(choices) = &mut self.choices
        {
            choices
                .fields
                .insert(Site::of(&(record, &column.description.name)), now.name);
        }
    }

    fn name_of_field(&self, ty: Type, value: &Expr) -> Option<String> {
        let Expr::Apply(Operation::Field(place), _) = value else {
            return None;
        };
        Some(self.resolver.row_columns(ty)?.into_iter().nth(*place)?.name)
    }

    /// Notes that a `*` takes the columns of this level, those that its joins have merged too.
    pub(crate) fn note_bare_star(&mut self) {
        let has_join = self.level().items.iter().any(|it| it.needs_qualifier);
        if let Some(choices) = &mut self.choices {
            choices.needs_merged_columns |= has_join;
        }
    }

    /// Notes the columns that a join by USING or NATURAL equates.
    pub(crate) fn note_join(&mut self, join: &Join, pairs: &[[ItemColumn; 2]]) {
        let Some(outer) = self.choices.as_ref().map(|it| it.extension.take()) else {
            return;
        };
        for pair in pairs {
            _ = self.operator("=", &pair.each_ref().map(|it| Some(it.description.ty)));
        }
        let merged = |[a, b]: &[ItemColumn; 2]| {
            Some((
                a.description.name.clone(),
                [self.spelled_out(a)?, self.spelled_out(b)?],
            ))
        };
        let merged: Option<Vec<_>> = pairs.iter().map(merged).collect();
        if let Some(choices) = &mut self.choices {
            let (site, extension) = (Site::of(join), choices.extension.replace(outer));
            choices.needs_merged_columns |= merged.is_none();
            choices.joins.entry(site).or_default().merged = merged.unwrap_or_default();
            choices.operators.extend(extension.map(|it| (site, it)));
        }
    }

    /// Notes the columns of a join that has an alias, before that hides its sides.
    pub(crate) fn note_named_join(&mut self, join: &Join, columns: &[ItemColumn]) {
        if self.choices.is_none() {
            return;
        }
        let output = |it: &ItemColumn| {
            if it.is_dropped() {
                return Some(None);
            }
            let (expression, alias) = (self.spelled_out(it)?, Some(it.description.name.clone()));
            Some(Some(Output::Expression { expression, alias }))
        };
        let outputs: Option<Vec<_>> = columns.iter().map(output).collect();
        if let Some(choices) = &mut self.choices {
            choices.needs_merged_columns |= outputs.is_none();
            choices.joins.entry(Site::of(join)).or_default().outputs = outputs.unwrap_or_default();
            if join.alias.iter().any(|it| !it.columns.is_empty()) {
                choices.note_listed(join);
            }
        }
    }

    fn spelled_out(&self, column: &ItemColumn) -> Option<Expression> {
        Some(self.reference_to(self.levels.len() - 1, column)?.explicit)
    }

    /// How to name a column through the items of FROM that it comes from, and through no join.
    fn reference_to(&self, depth: usize, column: &ItemColumn) -> Option<Reference> {
        let ResultColumn { name, ty, .. } = &column.description;
        reference_among(&self.levels[depth].items, name, &column.value, *ty)
    }
}

fn reference_among(items: &[Item], name: &str, value: &Expr, ty: Type) -> Option<Reference> {
    let in_item = |item: &Item| {
        let called = item.name.clone().filter(|_| !item.is_of_using)?;
        let column = item.columns_named(name).find(|it| it.value == *value)?;
        let has_namesake = items.iter().filter(|it| it.name == item.name).count() > 1;
        let table = QualifiedName {
            schema: item.schema.clone().filter(|_| has_namesake),
            name: called,
        };
        // An item of FROM is printed with aliases that keep its columns' names. A target can have none.
        let mut own = item.own_columns.iter().flatten().filter(|_| item.is_target);
        let now = own
            .find(|it| it.value == *value)
            .map_or(name, |it| &it.description.name);
        let mut explicit = Expression::Column(ColumnName::new(Some(table), now.to_owned()));
        // A join has merged it with a column of a wider type.
        if column.description.ty != ty {
            explicit = Expression::Cast(explicit.into(), TypeName::built_in(ty)?.into());
        }
        Some(Reference {
            explicit,
            is_outdated: now != name,
        })
    };
    let inner = |value| reference_among(items, name, value, ty);
    items.iter().find_map(in_item).or_else(|| match value {
        Expr::Apply(Operation::Cast(_), operands) => inner(&operands[0]),
        Expr::Apply(Operation::Coalesce, sides) => {
            let sides = sides.iter().map(|it| Some(inner(it)?.explicit));
            Some(Reference {
                explicit: Expression::Coalesce(sides.collect::<Option<_>>()?),
                is_outdated: false,
            })
        }
        _ => None,
    })
}

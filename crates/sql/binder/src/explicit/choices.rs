//! What the binder took each part of a text to mean.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::hash::{DefaultHasher, Hasher};

use catalog::{FullType, Oid};
use parser::ast::{Call, ColumnName, Expression, FromFunction, Join, JoinCondition, QualifiedName};
use types::{Expr, Function, Operation, Type};

use crate::Bound;
use crate::scope::{Item, ItemColumn, Scope, Typed};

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
    /// The expressions and joins that use an extension's operator.
    pub(super) operators: BTreeMap<Site, &'static str>,
    /// The calls that are not of `pg_catalog`'s functions.
    pub(super) calls: BTreeMap<Site, (Callee, Vec<Option<FullType>>)>,
    /// The names by which those are made.
    pub(super) called: BTreeSet<String>,
    /// By where each stands in the text.
    pub(super) columns: BTreeMap<usize, Reference>,
    /// The present name of each field that has had another.
    pub(super) fields: BTreeMap<Site, String>,
    /// For each join by USING or NATURAL, the values that it equates.
    pub(super) joins: BTreeMap<Site, Vec<[Expression; 2]>>,
    /// Whether the columns of some such join cannot be named through its sides.
    pub(super) needs_merged_columns: bool,
    /// The row type of each function in FROM that gives one, by its owner.
    pub(super) row_sources: BTreeMap<Site, Oid>,
    /// The relations that are written.
    pub(super) targets: BTreeSet<Oid>,
    /// Whether the text is that of a routine which has had another name.
    pub(super) is_renamed: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Callee {
    Routine(Oid),
    Extension(&'static str),
    /// It is a cast to the type of its name.
    Type,
}

/// A name that leads to a column or a parameter.
pub(super) struct Reference {
    /// What leads there, whichever other columns there are.
    pub explicit: Expression,
    /// Whether some part of the name is no longer anything's name.
    pub is_outdated: bool,
}

impl Choices {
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
                _ => _ = choices.operators.insert(Site::of(expression), extension),
            }
        }
        Ok(value)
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
        conversions: impl Iterator<Item = Option<FullType>>,
    ) {
        if let Some(choices) = &mut self.choices {
            choices.note_call(call, Callee::Routine(routine), conversions.collect());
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
            && let Some(reference) = self.reference_to(depth, &name.name, &column.value)
        {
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

    /// Notes that `(record).name` is `value`, a field of a row of type `ty`.
    pub(crate) fn note_field(&mut self, record: &Expression, name: &str, ty: Type, value: &Expr) {
        if self.choices.is_some()
            && let Some(now) = self.name_of_field(ty, value).filter(|it| it != name)
            && let Some(choices) = &mut self.choices
        {
            choices.fields.insert(Site::of(&(record, name)), now);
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
        let explicit = |it: &ItemColumn| {
            let found = self.reference_to(self.levels.len() - 1, &it.description.name, &it.value);
            Some(found?.explicit)
        };
        for pair in pairs {
            _ = self.operator("=", &pair.each_ref().map(|it| Some(it.description.ty)));
        }
        let sides = pairs
            .iter()
            .map(|[a, b]| Some([explicit(a)?, explicit(b)?]));
        let is_named = join.alias.is_some()
            || matches!(join.condition, JoinCondition::Using { alias: Some(_), .. });
        let sides = sides.collect::<Option<Vec<_>>>().filter(|_| !is_named);
        if let Some(choices) = &mut self.choices {
            let (site, extension) = (Site::of(join), choices.extension.replace(outer));
            choices.needs_merged_columns |= sides.is_none();
            choices.joins.insert(site, sides.unwrap_or_default());
            choices.operators.extend(extension.map(|it| (site, it)));
        }
    }

    /// How to name, through its own item of FROM, the column that is called `name` and has `value`.
    fn reference_to(&self, depth: usize, name: &str, value: &Expr) -> Option<Reference> {
        let items = &self.levels[depth].items;
        let in_item = |item: &Item| {
            let called = item.name.clone()?;
            item.columns_named(name).find(|it| it.value == *value)?;
            let has_namesake = items.iter().filter(|it| it.name == item.name).count() > 1;
            let table = QualifiedName {
                schema: item.schema.clone().filter(|_| has_namesake),
                name: called,
            };
            // An item of FROM is printed with aliases that keep its columns' names. A target can have none.
            let own = item.own_columns.iter().flatten().filter(|_| item.is_target);
            let mut present = own.filter(|it| it.value == *value);
            let now = present.next().map_or(name, |it| &it.description.name);
            Some(Reference {
                explicit: Expression::Column(ColumnName::new(Some(table), now.to_owned())),
                is_outdated: now != name,
            })
        };
        items.iter().find_map(in_item).or_else(|| {
            let Expr::Apply(Operation::Coalesce, sides) = value else {
                return None;
            };
            let sides = sides.iter();
            let sides = sides.map(|it| Some(self.reference_to(depth, name, it)?.explicit));
            Some(Reference {
                explicit: Expression::Coalesce(sides.collect::<Option<_>>()?),
                is_outdated: false,
            })
        })
    }
}

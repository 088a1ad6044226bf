//! A routine's variables, as one of its statements reads them. Each becomes a parameter.

use std::collections::BTreeMap;

use catalog::{Oid, Relation as Stored, Routine};
use parser::ast::plpgsql::{Precedence, Slot};
use parser::ast::{ColumnName, QualifiedName};
use types::{Collation, Expr, Operation, Service, SqlError, SqlState};

use super::ValueType;
use crate::algebra::{ProjectSet, Relation, SetCall};
use crate::query::{Query, Views};
use crate::scope::{Scope, Typed};
use crate::{Bound, Derivation, ResultColumn};

/// What a statement can name because it stands in a routine.
#[derive(Clone, Default)]
pub struct Environment {
    /// The innermost first.
    pub names: Vec<VariableName>,
    /// By slot.
    pub types: Vec<ValueType>,
    /// How many of the first slots are also called `$1`, `$2` and so on.
    pub numbered: usize,
    pub precedence: Precedence,
    /// A trigger's table, and the names of its old and its new transition table.
    pub transition_tables: Option<(Oid, [Option<String>; 2])>,
    /// That of the call, which each variable of text has.
    pub collation: Option<Collation>,
    /// But for those that are declared like a column, which have its.
    pub own_collations: BTreeMap<Slot, Collation>,
}

#[derive(Clone)]
pub struct VariableName {
    pub label: Option<String>,
    pub name: String,
    pub slot: Slot,
}

impl Environment {
    /// That of a body in SQL, whose inputs have these types.
    pub fn of_inputs(routine: &Routine, types: Vec<ValueType>) -> Self {
        let label = routine.bindings().map_or(&routine.name, |it| &it.label);
        let names = routine.inputs().enumerate().map(|(slot, it)| VariableName {
            label: Some(label.clone()),
            name: it.name.clone(),
            slot,
        });
        Self {
            names: names.collect(),
            numbered: types.len(),
            types,
            precedence: Precedence::Column,
            transition_tables: None,
            collation: None,
            own_collations: BTreeMap::new(),
        }
    }

    /// The variable that a dotted name means, and the field of it, if it names one.
    fn find<'w>(&self, words: &[&'w str]) -> Option<(&VariableName, Option<&'w str>)> {
        self.names.iter().find_map(|it| {
            let rest = match words {
                [label, name, rest @ ..]
                    if it.label.as_deref() == Some(label) && it.name == *name =>
                {
                    rest
                }
                [name, rest @ ..] if it.name == *name => rest,
                _ => return None,
            };
            match rest {
                [] => Some((it, None)),
                [field] if self.types[it.slot].is_row() => Some((it, Some(*field))),
                _ => None,
            }
        })
    }
}

fn words(name: &QualifiedName) -> impl Iterator<Item = &str> {
    name.schema.as_deref().into_iter().chain([&*name.name])
}

impl Scope<'_> {
    /// A view's text sees nothing of the routine that reads the view.
    fn environment(&self) -> Option<&Environment> {
        self.inputs
            .environment
            .as_deref()
            .filter(|_| !matches!(self.views, Views::Expanding(_)))
    }

    fn variable(&mut self, slot: Slot) -> Typed {
        let environment = self.environment().expect("it was found there");
        let own = environment.own_collations.get(&slot).copied();
        let (whole, collation) = (&environment.types[slot], own.or(environment.collation));
        let (ty, modifier) = (whole.ty, whole.modifier);
        let column = |(name, it): (String, ValueType)| ResultColumn {
            modifier: it.modifier,
            ..ResultColumn::new(&name, it.ty)
        };
        let columns = (whole.typed_fields()).map(|all| all.into_iter().map(column).collect());
        Typed {
            modifier: columns.map_or(modifier, |it| self.record_modifier(it)),
            ..Typed::new(Expr::Parameter(self.inputs.parameter_for(slot, ty)), ty)
        }
        .deriving(collation.map_or(Derivation::None, Derivation::Implicit))
    }

    /// `$1` or its like, if the statement is in a routine.
    pub(crate) fn numbered_variable(&mut self, index: usize) -> Bound<Option<Typed>> {
        match self.environment() {
            None => Ok(None),
            Some(it) if index < it.numbered => Ok(Some(self.variable(index))),
            Some(_) => Err(SqlError::new(
                SqlState::UNDEFINED_PARAMETER,
                format!("there is no parameter ${}", index + 1),
            )),
        }
    }

    /// The column or the variable that a name means.
    pub fn described_column(&mut self, name: &ColumnName) -> Bound<(Typed, ResultColumn)> {
        let Some(environment) = self.environment() else {
            return self.column_of_item(name);
        };
        let words = Vec::from_iter(name.table.iter().flat_map(words).chain([&*name.name]));
        let Some((found, field)) = environment.find(&words) else {
            return self.column_of_item(name);
        };
        let (precedence, slot, record) = (environment.precedence, found.slot, found.name.clone());
        let is_absent = |it: &SqlError| {
            [SqlState::UNDEFINED_COLUMN, SqlState::UNDEFINED_TABLE].contains(&it.state)
        };
        let column = match (precedence != Precedence::Variable).then(|| self.column_of_item(name)) {
            Some(Ok(column)) if precedence == Precedence::Column => return Ok(column),
            Some(Err(error)) if is_absent(&error) => None,
            column => column.transpose()?,
        };
        let whole = self.variable(slot);
        let ty = whole.ty;
        let value = match field {
            Some(field) => self.field_of_variable(&whole, &record, field),
            None => Ok(whole),
        };
        if let (Ok(value), Some(ty)) = (&value, ty) {
            self.note_variable(name, slot, ty, &value.expr);
        }
        match (value, column) {
            (Ok(_), Some(_)) => {
                let message = format!("column reference \"{}\" is ambiguous", words.join("."));
                Err(SqlError::new(SqlState::AMBIGUOUS_COLUMN, message)
                    .with_detail("It could refer to either a PL/pgSQL variable or a table column."))
            }
            (Err(_), Some(column)) => Ok(column),
            (value, None) => value.map(|it| {
                let column = ResultColumn::of(&name.name, &it);
                (it, column)
            }),
        }
    }

    fn field_of_variable(&mut self, whole: &Typed, record: &str, field: &str) -> Bound<Typed> {
        let named = self
            .fields_named(whole, Some(field))?
            .ok_or_else(|| ValueType::unassigned(record))?;
        let first = named.into_iter().next().map(|it| it.0);
        first.ok_or_else(|| ValueType::lacks_field(record, field))
    }

    /// The record that `name.*` takes apart, if that is a variable and no item of FROM.
    pub(crate) fn record_variable(&mut self, name: &QualifiedName) -> Option<Typed> {
        let environment = self.environment()?;
        let (found, None) = environment.find(&Vec::from_iter(words(name)))? else {
            return None;
        };
        let mut items = self.levels.iter().flat_map(|it| it.visible());
        let slot = Some(found.slot)
            .filter(|it| environment.types[*it].is_row() && !items.any(|it| it.answers_to(name)))?;
        Some(self.variable(slot))
    }

    pub(crate) fn transition_table(&self, name: &QualifiedName) -> Option<Query> {
        let (table, names) = self.environment()?.transition_tables.as_ref()?;
        let place = names
            .iter()
            .position(|it| name.schema.is_none() && it.as_ref() == Some(&name.name))?;
        let Stored::Table(table) = self.resolver.relation(*table)? else {
            return None;
        };
        let columns = table.visible_columns().map(|(_, it)| ResultColumn {
            modifier: it.modifier,
            ..ResultColumn::new(&it.name, it.ty)
        });
        let columns = Vec::from_iter(columns);
        let is_new = Expr::Constant((place == 1).into());
        let call = Expr::Apply(Operation::Service(Service::TransitionRows), vec![is_new]);
        let records = ProjectSet {
            input: Relation::unit(),
            calls: vec![SetCall::in_from(call, 1)],
            ordinality: false,
        };
        let fields =
            (0..columns.len()).map(|it| Expr::Apply(Operation::Field(it), vec![Expr::Column(0)]));
        Some(Query {
            relation: Relation::ProjectSet(records.into()).project(fields.collect()),
            columns,
        })
    }
}

//! The types of a routine's variables, and how a value is converted to be stored in one.

use std::sync::Arc;

use catalog::{Catalog, Column, Namespace, Oid, Routine, RoutineType};
use parser::ast::QualifiedName;
use parser::ast::definition::TypeReference;
use types::signature::{self, Coercion};
use types::{Expr, Field, Modifier, SqlError, SqlState, Type};

use crate::algebra::Relation;
use crate::inputs::{Inference, Inputs};
use crate::relation::relation;
use crate::resolver::Resolver;
use crate::scope::{Scope, Typed};
use crate::{Bound, BoundStatement, ResultColumn, Work, bind_with, named_type};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValueType {
    pub ty: Type,
    pub modifier: Option<Modifier>,
    /// Those of a `record`, once they are known.
    pub fields: Option<Arc<[Field]>>,
    /// One for each of those, if it is known where its value came from.
    pub field_modifiers: Option<FieldModifiers>,
    /// True for a `refcursor`. That is text in every way but in which overload of a routine it calls.
    pub is_cursor: bool,
}

pub type FieldModifiers = Arc<[Option<Modifier>]>;

impl From<Type> for ValueType {
    fn from(ty: Type) -> Self {
        Self::new(ty, None)
    }
}

impl ValueType {
    pub fn cursor() -> Self {
        Self {
            is_cursor: true,
            ..Type::Text.into()
        }
    }

    pub fn new(ty: Type, modifier: Option<Modifier>) -> Self {
        // A record's modifier means something only within one statement.
        let modifier = modifier.filter(|_| ty.scalar() != Type::Record);
        Self {
            ty,
            modifier,
            fields: None,
            field_modifiers: None,
            is_cursor: false,
        }
    }

    /// That of the record which each row with these columns makes.
    pub fn of_rows<'c>(columns: impl IntoIterator<Item = &'c ResultColumn>) -> Self {
        let describe = |it: &ResultColumn| (it.field(), Self::new(it.ty, it.modifier).modifier);
        let (fields, modifiers): (Vec<_>, Vec<_>) = columns.into_iter().map(describe).unzip();
        Self {
            fields: Some(fields.into()),
            field_modifiers: Some(modifiers.into()),
            ..Type::Record.into()
        }
    }

    /// The names and the types of a `record`'s fields, once they are known.
    pub fn typed_fields(&self) -> Option<Vec<(String, Self)>> {
        let modifier = |place: usize| *self.field_modifiers.as_ref()?.get(place)?;
        let fields = self.fields.as_ref()?.iter().enumerate();
        Some(
            fields
                .map(|(place, it)| (it.name.clone(), Self::new(it.ty, modifier(place))))
                .collect(),
        )
    }

    pub fn is_row(&self) -> bool {
        matches!(self.ty, Type::Record | Type::Composite(_))
    }

    pub fn unassigned(record: &str) -> SqlError {
        SqlError::new(
            SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
            format!("record \"{record}\" is not assigned yet"),
        )
        .with_detail("The tuple structure of a not-yet-assigned record is indeterminate.")
    }

    pub fn lacks_field(record: &str, field: &str) -> SqlError {
        SqlError::new(
            SqlState::UNDEFINED_COLUMN,
            format!("record \"{record}\" has no field \"{field}\""),
        )
    }
}

/// The names and the types of the fields of `ty`, if it is a named row type.
pub fn fields_of(catalog: &Catalog, ty: Type) -> Option<Vec<(String, ValueType)>> {
    let columns = catalog.row_columns(ty)?.into_iter();
    Some(
        columns
            .map(|it| (it.name, ValueType::new(it.ty, it.modifier)))
            .collect(),
    )
}

/// `name%ROWTYPE`
pub fn row_type_of(names: &Namespace, name: &QualifiedName) -> Bound<Type> {
    let resolver = Resolver::new(names);

    if let Some(schema) = name.schema.as_ref().filter(|it| resolver.is_closed(it)) {
        return Err(catalog::denied_for("schema", schema));
    }
    let oid = relation(name, &resolver)?.oid().map(Oid::of_row_type);
    let ty = oid
        .map(|it| Type::Composite(it.0))
        .filter(|it| names.catalog.row_columns(*it).is_some());
    ty.ok_or_else(|| SqlError::unsupported("the row type of a sequence or a system relation"))
}

pub fn declared_type(names: &Namespace, written: &TypeReference) -> Bound<RoutineType> {
    let (name, column) = match written {
        TypeReference::OfColumn(name, column) => (name, column),
        TypeReference::Named(name) => {
            let is_plain =
                !name.is_array && matches!(name.schema.as_deref(), None | Some("pg_catalog"));
            return match RoutineType::pseudo(&name.name).filter(|_| is_plain) {
                Some(pseudo) => Ok(pseudo),
                None => {
                    named_type(names, name).map(|(ty, modifier)| RoutineType::Plain(ty, modifier))
                }
            };
        }
    };
    let fields = fields_of(&names.catalog, row_type_of(names, name)?);
    let found = fields.into_iter().flatten().find(|it| it.0 == *column);
    found
        .map(|(_, it)| RoutineType::Plain(it.ty, it.modifier))
        .ok_or_else(|| {
            let message = format!(
                "column \"{column}\" of relation \"{}\" does not exist",
                name.name
            );
            SqlError::new(SqlState::UNDEFINED_COLUMN, message)
        })
}

/// The collation of the column that `written` names, if it names one that has any.
pub fn declared_collation(names: &Namespace, written: &TypeReference) -> Option<types::Collation> {
    let TypeReference::OfColumn(name, column) = written else {
        return None;
    };
    let columns = names.catalog.row_columns(row_type_of(names, name).ok()?)?;
    let column = columns.iter().find(|it| it.name == *column)?;
    types::Collation::of(column.ty, column.collation.as_deref())
}

/// A query that converts its one parameter as PL/pgSQL does: as an assignment would, or else by way of text.
pub fn conversion(names: &Namespace, from: Type, to: &ValueType) -> Bound<BoundStatement> {
    let work = |scope: &mut Scope<'_>| {
        let mut value = Typed::new(Expr::Parameter(0), from);
        if signature::coercion(from, to.ty).is_none_or(|it| it > Coercion::Assignment) {
            let text = Typed::new(scope.convert(value, Type::Text)?, Type::Text);
            value = Typed::new(scope.convert(text, to.ty)?, to.ty);
        }
        let column = Column {
            modifier: to.modifier,
            ..Column::new("value", to.ty)
        };
        let relation = Relation::unit().project(vec![scope.assign(value, &column)?]);
        Ok((
            Work::Select(relation),
            Some(vec![ResultColumn::new("value", to.ty)]),
        ))
    };
    let mut inputs = Inputs::new(&[Some(from)], Inference::FirstUse);
    inputs.parameter_for(0, from);
    bind_with(names, inputs, &work)
}

/// What `ty` stands for in a call of `routine` whose inputs have the `given` types.
pub fn settle(ty: RoutineType, routine: &Routine, given: &[ValueType]) -> Bound<ValueType> {
    if ty == RoutineType::Cursor {
        return Ok(ValueType::cursor());
    }
    let wanted = ty.pattern();
    if let signature::Pattern::Exactly(exact) = wanted {
        return Ok(ValueType::new(exact, ty.modifier()));
    }
    let patterns = Vec::from_iter(routine.inputs().map(|it| it.ty.pattern()));
    let types = Vec::from_iter(given.iter().map(|it| Some(it.ty)));
    let mut tied = (patterns.iter().zip(given)).filter(|it| it.0.is_tied_to(wanted));
    Ok(ValueType::new(
        signature::instantiate(wanted, &patterns, &types)?,
        tied.find_map(|it| it.1.modifier),
    ))
}

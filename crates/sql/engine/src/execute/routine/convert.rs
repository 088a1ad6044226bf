//! Converts a value to the type of a variable or of a result. Rows are converted field by field.

use std::borrow::Cow;

use binder::ValueType;
use types::{Field, Modifier, Record, SqlError, SqlState, Type, Value};

use super::source::Needed;
use super::source::Source;
use super::{Nest, Variable};
use crate::execute::Row;
use crate::{Failure, ResultColumn};

/// A value and its type.
pub(super) type Typed = (Value, Type);

pub(super) fn mismatch(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::DATATYPE_MISMATCH, message)
}

/// The fields of the record that each row of a statement makes.
pub(super) fn fields(columns: &[ResultColumn]) -> std::sync::Arc<[Field]> {
    columns
        .iter()
        .map(|it| Field {
            name: it.name.clone(),
            ty: it.ty,
        })
        .collect()
}

/// Fails unless a row with `given` fields can be returned as it is.
pub(super) fn check_structure(
    given: &[Field],
    wanted: &[(String, ValueType)],
    message: &str,
) -> Result<(), SqlError> {
    let mut pairs = given.iter().zip(wanted).zip(1..);
    let detail = match pairs.find(|((given, wanted), _)| given.ty != wanted.1.ty) {
        Some(((given, wanted), number)) => format!(
            "Returned type {} does not match expected type {} in column {number}.",
            given.ty, wanted.1.ty
        ),
        None if given.len() == wanted.len() => return Ok(()),
        None => format!(
            "Number of returned columns ({}) does not match expected column count ({}).",
            given.len(),
            wanted.len()
        ),
    };
    Err(mismatch(message).with_detail(detail))
}

/// The type of a result's only column, with its modifier or domain, and those of its fields.
pub(super) fn full_type(only: &ResultColumn, description: &binder::Description) -> ValueType {
    ValueType {
        field_modifiers: description.field_modifiers.clone(),
        ..ValueType::new(only.ty, only.modifier)
    }
}

/// `wanted`, without the modifiers and domains of the fields at the places that `is_spared`.
pub(super) fn sparing(
    wanted: &[(String, ValueType)],
    is_spared: impl Fn(usize) -> bool,
) -> Cow<'_, [(String, ValueType)]> {
    let mut fields = Cow::Borrowed(wanted);
    for place in (0..wanted.len()).filter(|&it| wanted[it].1.modifier.is_some() && is_spared(it)) {
        fields.to_mut()[place].1.modifier = None;
    }
    fields
}

impl Nest<'_> {
    /// A result that has just been worked out, with its rows as the calling statement knows their types.
    pub(super) async fn for_caller(
        &self,
        (value, ty): Typed,
        invocation: &super::Invocation,
    ) -> Result<Typed, Failure> {
        if !ty.scalar().is_row() {
            return Ok((value, ty));
        }
        let now = Box::pin(self.catalog()).await?;
        Ok((invocation.catalog.reshape(&value, ty, &now)?, ty))
    }

    /// As in PostgreSQL, a value that is of the wanted domain already is not checked again. It may be
    /// an outer join's null, or be older than a check that is `NOT VALID`.
    pub(super) async fn convert(
        &mut self,
        (value, from): (Value, impl Into<ValueType>),
        to: &ValueType,
    ) -> Result<Value, Failure> {
        let from: ValueType = from.into();
        let is_fit = match to.modifier {
            None => from.ty == to.ty || value.is_null(),
            Some(modifier) => {
                (from.ty, from.modifier) == (to.ty, to.modifier)
                    && (value.is_null() || modifier.as_domain().is_some())
            }
        };
        match is_fit {
            true => Ok(value),
            false => Box::pin(self.convert_in_earnest(value, from, to)).await,
        }
    }

    async fn convert_in_earnest(
        &mut self,
        value: Value,
        from: ValueType,
        to: &ValueType,
    ) -> Result<Value, Failure> {
        let (modifiers, from) = (from.field_modifiers.as_deref(), from.ty);
        match (&value, to.ty) {
            (Value::Record(_), Type::Record) => return Ok(value),
            (_, Type::Record) => {
                return Err(
                    mismatch("cannot assign non-composite value to a record variable").into(),
                );
            }
            (Value::Record(record), ty)
                if ty != from
                    && let Some(fields) = binder::fields_of(&*self.catalog().await?, ty) =>
            {
                let row = self
                    .convert_row(
                        (record.fields(), modifiers),
                        record.values().to_vec(),
                        &fields,
                    )
                    .await?;
                return self.convert((row, ty), to).await;
            }
            _ => {}
        }
        let site = self
            .executor
            .routines
            .conversion(from, to, self.txn.catalog_epoch());
        let source = Source {
            statement: None,
            site: &site,
            variables: &[Variable {
                value,
                late: None,
                catalog: None,
                ty: from.into(),
            }],
            bind: &|_, names| binder::conversion(names, from, to),
            wanted: 1,
            needed: Needed::Now,
        };
        Ok(self.run(source).await?.rows.into_value())
    }

    /// By position. As in PL/pgSQL, values that are left over are dropped, and any that lack are null.
    pub(super) async fn convert_row(
        &mut self,
        (given, modifiers): (&[Field], Option<&[Option<Modifier>]>),
        values: Row,
        wanted: &[(String, ValueType)],
    ) -> Result<Value, Failure> {
        let modifier = |place: usize| *modifiers?.get(place)?;
        let types = given
            .iter()
            .enumerate()
            .map(|(place, it)| ValueType::new(it.ty, modifier(place)));
        let (mut given, mut converted) = (
            values.into_iter().zip(types),
            Row::with_capacity(wanted.len()),
        );
        for (_, ty) in wanted {
            converted.push(
                self.convert(given.next().unwrap_or((Value::Null, ty.ty.into())), ty)
                    .await?,
            );
        }
        let fields = wanted.iter().map(|(name, it)| Field {
            name: name.clone(),
            ty: it.ty,
        });
        Ok(Record::new(fields.collect(), converted)?.into())
    }
}

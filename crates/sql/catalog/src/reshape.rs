//! Carries a value from one catalog to another, in which a row type within it may have other columns,
//! and an enum other names for its labels.
//!
//! A row holds its fields by place. No stored value outlives a change to its type, but a running
//! routine's variable does.

use types::{Field, Record, SqlError, SqlState, Type, Value};

use crate::{Catalog, Column, Object, Oid};

impl Catalog {
    /// `value`, which is of `ty` as `then` has it. A column that has been dropped since goes, and one that
    /// has been added is null. One whose type has changed has no right value, and is an error.
    pub fn reshape(&self, value: &Value, ty: Type, then: &Self) -> Result<Value, SqlError> {
        if std::ptr::eq(self, then) || !Self::may_reshape(ty) {
            return Ok(value.clone());
        }
        Ok(match value {
            Value::Array(array) => array
                .map(array.ty(), |it| self.reshape(it, ty.scalar(), then))?
                .into(),
            Value::Record(record) => self.reshape_record(record, ty, then)?.into(),
            other => self.relabel(other, ty).unwrap_or_else(|| other.clone()),
        })
    }

    /// `value`, with its present name for each label in it. `None` if each has that already.
    pub fn relabel(&self, value: &Value, ty: Type) -> Option<Value> {
        match value {
            _ if !Self::may_reshape(ty) => None,
            Value::Label(held) => {
                let now = self.user_type(Oid(ty.oid()))?.label_ranked(held.number)?;
                let (number, name) = (now.rank, now.name.as_str());
                (*name != *held.name).then(|| {
                    Value::Label(types::Label {
                        number,
                        name: name.into(),
                    })
                })
            }
            Value::Array(array) => {
                let renamed = |it: &Value| self.relabel(it, ty.scalar());
                array.elements().iter().find_map(renamed)?;
                let all = array.map(array.ty(), |it| {
                    Ok(renamed(it).unwrap_or_else(|| it.clone()))
                });
                Some(all.ok()?.into())
            }
            Value::Record(record) => {
                let held = || record.values().iter().zip(record.fields().iter());
                held().find_map(|(it, field)| self.relabel(it, field.ty))?;
                let all = held()
                    .map(|(it, field)| self.relabel(it, field.ty).unwrap_or_else(|| it.clone()));
                Some(
                    Record::new(record.fields().clone(), all.collect())
                        .ok()?
                        .into(),
                )
            }
            _ => None,
        }
    }

    /// Whether a value of this type may have to change from one catalog to another.
    pub fn may_reshape(ty: Type) -> bool {
        ty.scalar().is_row() || matches!(ty.scalar(), Type::Enum(_))
    }

    fn reshape_record(&self, record: &Record, ty: Type, then: &Self) -> Result<Record, SqlError> {
        let held = record.fields().iter().zip(record.values());
        let Some((old, new)) = then.numbered_columns(ty).zip(self.numbered_columns(ty)) else {
            let values = held.map(|(field, value)| self.reshape(value, field.ty, then));
            return Record::new(record.fields().clone(), values.collect::<Result<_, _>>()?);
        };
        let held = base::HashMap::from_iter(old.iter().map(|it| it.0).zip(held));
        let value_of = |(number, is): &(i16, Field)| match held.get(number) {
            Some((was, value)) if was.ty == is.ty => self.reshape(value, is.ty, then),
            None | Some((_, Value::Null)) => Ok(Value::Null),
            Some(_) => {
                let message = format!(
                    "the type of field \"{}\" has changed since its row was read",
                    is.name
                );
                Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message))
            }
        };
        let values = new.iter().map(value_of).collect::<Result<_, _>>()?;
        Record::new(new.into_iter().map(|it| it.1).collect(), values)
    }

    /// The fields of a named row type, each with a number that it keeps for life.
    fn numbered_columns(&self, ty: Type) -> Option<Vec<(i16, Field)>> {
        let Type::Composite(oid) = ty else {
            return None;
        };
        // A dropped column keeps its place, and a view's columns are only ever added to.
        let numbered = |all: &[Column]| {
            let field = |it: &Column| Field {
                name: it.name.clone(),
                ty: it.ty,
            };
            (0..)
                .zip(all)
                .filter(|it| it.1.is_visible())
                .map(|(place, it)| (place, field(it)))
                .collect()
        };
        match self.object(self.object_behind(Oid(oid))?)? {
            Object::Table(table) => Some(numbered(&table.columns)),
            Object::UserType(it) => it.attributes().map(numbered),
            _ => self.row_columns(ty).as_deref().map(numbered),
        }
    }
}

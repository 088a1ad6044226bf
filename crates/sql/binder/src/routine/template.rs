//! Carries types to whoever runs a call: those of a polymorphic routine's arguments, the domains of an
//! aggregate's inputs, and those of a column definition list.
//!
//! They follow the call's arguments as a record of nulls. If any has a modifier, an integer for each
//! comes next: the modifier's number, the negated OID of a domain, or -1.

use types::{Expr, Modifier, Record, Value};

use super::ValueType;

use crate::{Bound, ResultColumn};

pub(super) fn template(columns: &[ResultColumn]) -> Bound<Vec<Expr>> {
    let fields = columns.iter().map(ResultColumn::field).collect();
    let mut values = vec![Record::new(fields, vec![Value::Null; columns.len()])?.into()];
    if columns.iter().any(|it| it.modifier.is_some()) {
        let number = |it: Modifier| {
            it.as_domain()
                .map_or(it.number().into(), |oid| -i64::from(oid))
        };
        values.extend(
            columns
                .iter()
                .map(|it| Value::Integer(it.modifier.map_or(-1, number))),
        );
    }
    Ok(values.into_iter().map(Expr::Constant).collect())
}

/// The names and the types in each template among `values`, which followed a call's arguments.
pub fn read_templates(values: &[Value]) -> impl Iterator<Item = Vec<(String, ValueType)>> {
    let modifier = |it: &Value| match it.as_integer()? {
        number @ ..-1 => Some(Modifier::domain(number.unsigned_abs().try_into().ok()?)),
        number => Modifier::from_number(number.try_into().ok()?),
    };
    let templates = values.chunk_by(|_, next| !matches!(next, Value::Record(_)));
    templates.filter_map(move |it| {
        let [Value::Record(record), modifiers @ ..] = it else {
            return None;
        };
        let whole = ValueType {
            fields: Some(record.fields().clone()),
            field_modifiers: Some(modifiers.iter().map(modifier).collect()),
            ..types::Type::Record.into()
        };
        whole.typed_fields()
    })
}

//! Constants, each with as much of its type as is needed to read it back.

use types::{Type, Value};

use crate::Mirror;

impl Mirror {
    pub(crate) fn constant(&self, value: &Value, ty: Option<Type>) -> String {
        let ty = match (value, ty) {
            (_, Some(ty)) => ty,
            (Value::Null, None) => return "NULL".to_owned(),
            (Value::Label(label), None) => (self.catalog().enum_of_label(label))
                .map_or(Type::RegClass, |it| Type::Enum(it.oid.0)),
            (_, None) => Type::Text,
        };
        let name = self.type_name(ty, None);
        let text = match value {
            Value::Null => return format!("NULL::{name}"),
            Value::Boolean(truth) => return truth.to_string(),
            // What it refers to may have been renamed, or need its schema here.
            Value::Label(label) if ty.is_reference() => {
                self.label(ty, label.number).name.to_string()
            }
            Value::Array(array) if ty.scalar().is_reference() => {
                let relabelled = array.map(array.ty(), |element| {
                    Ok(match element {
                        Value::Label(it) => Value::Label(self.label(ty.scalar(), it.number)),
                        _ => element.clone(),
                    })
                });
                relabelled.map_or(value.clone(), Value::from).to_string()
            }
            _ => value.to_string(),
        };
        let starts_with_digit = text.starts_with(|it: char| it.is_ascii_digit());
        match ty {
            Type::Integer if starts_with_digit => text,
            Type::Numeric if starts_with_digit && text.contains('.') => text,
            _ => format!("'{}'::{name}", text.replace('\'', "''")),
        }
    }
}

//! Constants, each with as much of its type as is needed to read it back.

use std::collections::BTreeSet;

use schema::Oid;
use value::{Expr, Label, Type, Value};

use crate::Mirror;
use crate::class::Class;

impl Mirror {
    pub(super) fn constant(&self, value: &Value, ty: Option<Type>) -> String {
        let ty = match (value, ty) {
            (_, Some(ty)) => ty,
            (Value::Null, None) => return "NULL".to_owned(),
            (Value::Label(label), None) => self.type_of_label(label),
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
            _ => value.to_string(),
        };
        let starts_with_digit = text.starts_with(|it: char| it.is_ascii_digit());
        match ty {
            Type::Integer if starts_with_digit => text,
            Type::Numeric if starts_with_digit && text.contains('.') => text,
            _ => format!("'{}'::{name}", text.replace('\'', "''")),
        }
    }

    /// The enums and the relations that the constants in `expression` refer to.
    pub(crate) fn mentions(&self, expression: &Expr) -> BTreeSet<Oid> {
        let Expr::Constant(Value::Label(label)) = expression else {
            let operands = expression.operands().iter();
            return operands.flat_map(|it| self.mentions(it)).collect();
        };
        match self.type_of_label(label) {
            Type::Enum(oid) => [Oid(oid)].into(),
            _ => (self
                .class(Oid(label.number as u32))
                .map(Class::oid)
                .into_iter())
            .collect(),
        }
    }

    fn type_of_label(&self, label: &Label) -> Type {
        let mut enums = self.catalog().enums();
        let holder = enums.find(|it| {
            let ranked = it.label_ranked(label.number);
            ranked.is_some_and(|ranked| *ranked.name == *label.name)
        });
        holder.map_or(Type::RegClass, |it| Type::Enum(it.oid.0))
    }
}

//! Turns what the catalog holds into the values of a row.

use std::borrow::Cow;
use std::time::Duration;

use catalog::Oid;
use types::time::{Interval, Timestamp};
use types::{Array, Float, Label, Type, Value};

pub trait Cell {
    /// This, in a column of type `ty`.
    fn value(self, ty: Type) -> Value;
}

pub fn type_named(name: &str) -> Type {
    Type::from_catalog_name(name).expect("a built-in type")
}

macro_rules! cells {
    ($($($from:ty),* => |$it:ident| $value:expr;)*) => {$($(
        impl Cell for $from {
            fn value(self, _: Type) -> Value {
                let $it = self;
                Value::from($value)
            }
        }
    )*)*};
}

cells! {
    i64, Value, &str, String, Label, types::Lsn => |it| it;
    i16, i32, u32 => |it| i64::from(it);
    u64, usize => |it| i64::try_from(it).ok();
    &String, Cow<'_, str> => |it| &it[..];
    char => |it| it.to_string();
    Oid => |it| i64::from(it.0);
    Type => |it| i64::from(it.oid());
}

impl Cell for f64 {
    fn value(self, ty: Type) -> Value {
        match ty {
            Type::Real => Value::Real(Float((self as f32).into())),
            _ => self.into(),
        }
    }
}

impl Cell for f32 {
    fn value(self, ty: Type) -> Value {
        f64::from(self).value(ty)
    }
}

impl Cell for Timestamp {
    fn value(self, _: Type) -> Value {
        Value::TimestampTz(self)
    }
}

/// A moment, if the column is for those, as the time since 1970. A number is in milliseconds.
impl Cell for Duration {
    fn value(self, ty: Type) -> Value {
        match ty {
            Type::TimestampTz => Value::TimestampTz(Timestamp::from_unix(self)),
            Type::Interval => Interval::from_span(self.as_micros() as i128).into(),
            _ => (self.as_nanos() as f64 / 1e6).into(),
        }
    }
}

/// The information schema is older than booleans.
impl Cell for bool {
    fn value(self, ty: Type) -> Value {
        match ty {
            Type::Varchar => if self { "YES" } else { "NO" }.into(),
            _ => self.into(),
        }
    }
}

impl<T: Cell> Cell for Option<T> {
    fn value(self, ty: Type) -> Value {
        self.map_or(Value::Null, |it| it.value(ty))
    }
}

impl<T: Cell> Cell for Vec<T> {
    fn value(self, ty: Type) -> Value {
        let element = ty.element().expect("an array type");
        let elements = self.into_iter().map(|it| it.value(element));
        Array::list(ty, elements.collect()).ok().into()
    }
}

/// The catalogs write an empty list of options as null.
pub fn unless_empty<T>(items: impl IntoIterator<Item = T>) -> Option<Vec<T>> {
    let items: Vec<T> = items.into_iter().collect();
    (!items.is_empty()).then_some(items)
}

//! A handle on one overload in the library.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::declaration::{Declaration, Parameter, Pattern};
use super::{Answer, Arguments, Body, LIBRARY};
use crate::{
    AggregateFunction, Array, Field, Locale, Numeric, Operation, Record, SqlError, Type, Value,
    effort,
};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Function(u16);

/// What a set-returning function gives, made as it is asked for.
pub type Rows = Box<dyn Iterator<Item = Result<Vec<Value>, SqlError>> + Send>;

impl Function {
    pub(super) fn at(index: usize) -> Self {
        Self(index.try_into().expect("the library is small"))
    }

    /// All that a name can mean, and so none of their [twins](Self::in_locale).
    pub fn all() -> impl Iterator<Item = Self> {
        (0..LIBRARY.definitions.len() - LIBRARY.twins.len()).map(Self::at)
    }

    /// A name means the function that follows C. This gives the one that follows `locale`, which is
    /// stored and sent under a fingerprint of its own, so that no stored expression changes its meaning.
    pub fn in_locale(self, locale: Locale) -> Self {
        match locale {
            Locale::C => self,
            Locale::Utf8 => LIBRARY.twins.get(&self).copied().unwrap_or(self),
        }
    }

    /// The overloads of a function, or of an operator by its symbol.
    pub fn named(name: &str) -> &'static [Self] {
        LIBRARY.by_name.get(name).map_or(&[], Vec::as_slice)
    }

    /// One that stands for `operation`.
    pub fn calling(operation: Operation) -> Option<Self> {
        Self::all()
            .find(|it| matches!(it.body(), Body::Operation(its) if its(Type::Record) == operation))
    }

    pub fn declaration(self) -> &'static Declaration {
        &LIBRARY.definitions[usize::from(self.0)].declaration
    }

    fn body(self) -> &'static Body {
        &LIBRARY.definitions[usize::from(self.0)].body
    }

    pub fn name(self) -> &'static str {
        &self.declaration().name
    }

    pub fn is_operator(self) -> bool {
        !self
            .name()
            .starts_with(|it: char| it.is_ascii_alphabetic() || it == '_')
    }

    /// Whether it is `array_append`, under either of its names.
    pub fn appends_an_element(self) -> bool {
        let patterns = |it: Self| it.declaration().parameters.iter().map(|it| &it.pattern);
        matches!(self.name(), "||" | "array_append")
            && (Self::named("array_append").iter()).any(|it| patterns(*it).eq(patterns(self)))
    }

    /// Whether a null among its operands always makes it null.
    pub fn is_strict(self) -> bool {
        matches!(self.body(), Body::Strict(_))
    }

    pub fn returns_set(self) -> bool {
        match self.body() {
            Body::Operation(operation) => operation(Type::Record).returns_set(),
            body => matches!(body, Body::Rows(_)),
        }
    }

    /// What calls it, unless it is an aggregate.
    pub fn operation(self, returns: Type) -> Option<Operation> {
        match self.body() {
            Body::Strict(_) | Body::Lenient(_) | Body::Rows(_) => {
                Some(Operation::Function(self, returns))
            }
            Body::Operation(operation) => Some(operation(returns)),
            Body::Aggregate(_) | Body::Fold(_) | Body::Collect(_) => None,
        }
    }

    pub fn aggregate(self, returns: Type) -> Option<AggregateFunction> {
        match self.body() {
            Body::Aggregate(function) => Some(*function),
            Body::Fold(_) => Some(AggregateFunction::Fold(self)),
            Body::Collect(_) => Some(AggregateFunction::Collect(self, returns)),
            _ => None,
        }
    }

    pub(crate) fn call(self, returns: Type, operands: &[Value]) -> Answer {
        match self.body() {
            Body::Strict(_) if operands.iter().any(Value::is_null) => Ok(Value::Null),
            Body::Strict(_)
                if returns == Type::Numeric && operands.iter().any(Value::is_special) =>
            {
                Ok(Numeric::of_special(self.name(), operands)?.into())
            }
            Body::Strict(body) | Body::Lenient(body) => {
                assert!(!base::planted!("panic-in-a-function"), "a planted bug");
                body(&self.arguments(returns, operands)?)
            }
            _ => (self.declaration().former_answer.clone()).ok_or_else(SqlError::ill_typed),
        }
    }

    /// Calls a function that [returns a set](Self::returns_set).
    pub fn rows(self, returns: Type, operands: &[Value]) -> Answer<Rows> {
        match self.body() {
            Body::Rows(body) => effort::call(operands, move |operands| {
                body(&self.arguments(returns, operands)?)
            }),
            _ => Err(SqlError::ill_typed()),
        }
    }

    /// As [`rows`](Self::rows), but several columns are made into one record.
    pub fn values(self, returns: Type, operands: &[Value]) -> Answer<Rows> {
        self.as_values(self.rows(returns, operands)?, operands)
    }

    /// Makes one value of each of the rows that it has returned.
    pub fn as_values(self, rows: Rows, operands: &[Value]) -> Answer<Rows> {
        let columns = &self.declaration().columns;
        if columns.len() < 2 {
            return Ok(rows);
        }
        let element = (operands.iter().find_map(Value::as_array)).map(Array::element_type);
        let field = |column: &Parameter| Field {
            name: column.name.clone().unwrap_or_default(),
            ty: match column.pattern {
                Pattern::Exactly(ty) => ty,
                _ => element.unwrap_or(Type::Text),
            },
        };
        let fields: Arc<[Field]> = columns.iter().map(field).collect();
        let record = move |row: Answer<_>| Ok(vec![Record::new(fields.clone(), row?)?.into()]);
        Ok(Box::new(rows.map(record)))
    }

    pub(crate) fn fold(self, so_far: &Value, next: &Value) -> Answer {
        match self.body() {
            Body::Fold(combine) => combine(so_far, next),
            _ => Err(SqlError::ill_typed()),
        }
    }

    pub(crate) fn collect(self, returns: Type, rows: &[&[Value]]) -> Answer {
        let owned = || {
            let copy = |row: &&[Value]| {
                base::effort::progress(size_of_val(*row));
                row.to_vec()
            };
            let rows = Vec::from_iter(rows.iter().map(copy));
            move || self.collect_here(returns, &Vec::from_iter(rows.iter().map(Vec::as_slice)))
        };
        base::effort::isolate(|| self.collect_here(returns, rows), owned)
    }

    fn collect_here(self, returns: Type, rows: &[&[Value]]) -> Answer {
        let rows = rows.iter().map(|row| self.arguments(returns, row));
        match (self.body(), &rows.collect::<Answer<Vec<_>>>()?[..]) {
            (Body::Collect(_), []) => Ok(Value::Null),
            (Body::Collect(finish), rows) => finish(rows),
            _ => Err(SqlError::ill_typed()),
        }
    }

    fn arguments(self, returns: Type, operands: &[Value]) -> Answer<Arguments<'_>> {
        effort::read(operands);
        Arguments::new(self.declaration(), returns, operands)
    }
}

impl fmt::Debug for Function {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl Serialize for Function {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.declaration().fingerprint.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Function {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let function = LIBRARY.by_fingerprint.get(&u32::deserialize(deserializer)?);
        function
            .copied()
            .ok_or_else(|| de::Error::custom("no such function"))
    }
}

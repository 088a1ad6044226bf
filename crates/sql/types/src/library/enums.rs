//! Enums. Only the binder knows their labels, so it passes them as an array in their order.

use super::{Answer, Arguments, Library};
use crate::{Array, Expr, Function, Operation, SqlError, SqlState, Type, Value};

/// The functions that are given the labels as a further argument.
const NEED_LABELS: [&str; 3] = ["enum_first", "enum_last", "enum_range"];

pub(super) fn define(library: &mut Library) {
    // The binder also gives it an array of texts, which a client cannot.
    library.function(
        "enum_in(text, anyarray, name) -> anyelement",
        |a| match &a[0] {
            Value::Array(names) => Ok(names.map(a.returns, |name| look_up(a, name))?.into()),
            name => look_up(a, name),
        },
    );
    library.lenient("enum_first(anyenum) -> anyenum", |a| {
        Ok(a.array(1)?.elements().first().cloned())
    });
    library.lenient("enum_last(anyenum) -> anyenum", |a| {
        Ok(a.array(1)?.elements().last().cloned())
    });
    library.lenient("enum_range(anyenum) -> anyarray", |a| a.array(1).cloned());
    library.lenient("enum_range(anyenum, anyenum) -> anyarray", |a| {
        let labels = a.array(2)?.elements();
        // At READ COMMITTED, a row that was waited for may bear a label newer than the statement.
        if (0..2).any(|bound| !a[bound].is_null() && !labels.contains(&a[bound])) {
            let message = "could not serialize access due to a concurrent change to an enum";
            return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message));
        }
        let is_within = |label: &&Value| **label >= a[0] && (a[1].is_null() || **label <= a[1]);
        Array::list(
            a.returns,
            labels.iter().filter(is_within).cloned().collect(),
        )
    });
}

fn look_up(a: &Arguments<'_>, name: &Value) -> Answer {
    let Some(name) = name.as_text() else {
        return Ok(name.clone());
    };
    let is_named = |label: &&Value| matches!(label, Value::Label(it) if *it.name == *name);
    a.array(1)?
        .elements()
        .iter()
        .find(is_named)
        .cloned()
        .ok_or_else(|| {
            let message = format!("invalid input value for enum {}: \"{name}\"", a[2]);
            SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
        })
}

impl Function {
    pub fn needs_labels(self) -> bool {
        NEED_LABELS.contains(&self.name())
    }
}

impl Expr {
    /// Turns text, or an array of it, into `ty`: the enum called `name`, or an array of it.
    pub fn enum_from_text(self, ty: Type, name: &str, labels: Value) -> Self {
        let operation = Operation::Function(Function::named("enum_in")[0], ty);
        Self::Apply(
            operation,
            vec![self, Self::Constant(labels), Self::Constant(name.into())],
        )
    }
}

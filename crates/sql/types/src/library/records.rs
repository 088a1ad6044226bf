//! The parts of `json_to_record` and its kin, whose columns only the binder knows.

use super::{Answer, Arguments, Library};
use crate::composite::record_input::record_in;
use crate::json::Document;
use crate::{Expr, Function, Operation, SqlError, SqlState, Type, Value};

pub(super) fn define(library: &mut Library) {
    library.function("_record_in(any, record) -> record with zone", record_in);
    for ty in ["json", "jsonb"] {
        library.function(&format!("_{ty}_to_record({ty}) -> {ty}"), |a| {
            object(a.document(0)?)
        });
        library.rows(&format!("_{ty}_to_recordset({ty}) -> {ty}"), |a| {
            let elements = a.document(0)?.elements("make records of")?.into_iter();
            Ok(Vec::from_iter(elements.map(|it| Ok(vec![object(it)?]))))
        });
    }
    library.function("_json_has(T, text) -> bool for json jsonb", |a| {
        match a.document(0)? {
            it if it.kind() == "object" => Ok(it.get(&a[1])?.is_some()),
            other => Err(other.cannot("make a record of")),
        }
    });
    library.function(
        "_json_field(T, text, bool, bool) -> text for json jsonb",
        field,
    );
}

fn object(document: Document<'_>) -> Answer {
    match document.kind() {
        "object" => Ok(document.to_value()),
        _ => Err(document.cannot("make a record of")),
    }
}

/// A member, as the input of a column. The flags say whether that is an array, and of documents.
fn field(a: &Arguments<'_>) -> Answer {
    let Some(member) = a.document(0)?.get(&a[1])? else {
        return Ok(Value::Null);
    };
    match (a.boolean(2)?, member.kind()) {
        (false, _) => scalar(member, a.boolean(3)?),
        (true, "null" | "string") => member.to_text(),
        (true, "array") => Ok(array(member, a.boolean(3)?)?.into()),
        (true, _) => Err(SqlError::new(
            SqlState::INVALID_TEXT_REPRESENTATION,
            "expected JSON array",
        )),
    }
}

fn scalar(value: Document<'_>, is_document: bool) -> Answer {
    match is_document && value.kind() != "null" {
        true => Ok(value.to_field()?.into()),
        false => value.to_text(),
    }
}

fn array(value: Document<'_>, of_documents: bool) -> Answer<String> {
    let element = |element: Document<'_>| {
        if element.kind() == "array" {
            return array(element, of_documents);
        }
        Ok(match scalar(element, of_documents)?.as_text() {
            Some(text) => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")),
            None => "NULL".to_owned(),
        })
    };
    let elements = value.elements("make an array of")?.into_iter().map(element);
    let elements = elements.collect::<Answer<Vec<_>>>()?;
    Ok(format!("{{{}}}", elements.join(",")))
}

impl Function {
    /// The name of what gives the objects from which the function called `name` makes records.
    pub fn record_source(name: &str) -> Option<String> {
        let source = format!("_{name}");
        (name.contains("_to_record") && !Self::named(&source).is_empty()).then_some(source)
    }
}

impl Expr {
    /// Whether this object has a member called `name`.
    pub fn has_member(self, name: &str) -> Self {
        let operation = Operation::Function(Function::named("_json_has")[0], Type::Boolean);
        Self::Apply(operation, vec![self, Self::Constant(name.into())])
    }

    /// This object's member called `name`, as text to be read as `ty`.
    pub fn member_as_input(self, name: &str, ty: Type) -> Self {
        let operation = Operation::Function(Function::named("_json_field")[0], Type::Text);
        let is_document = matches!(ty.scalar(), Type::Json | Type::Jsonb);
        let constants = [
            name.into(),
            ty.element().is_some().into(),
            is_document.into(),
        ];
        let operands = [self].into_iter().chain(constants.map(Self::Constant));
        Self::Apply(operation, operands.collect())
    }
}

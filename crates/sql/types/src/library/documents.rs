//! The operators and functions of `json` and `jsonb`. The work is done in [`crate::json`].

use super::{Answer, Arguments, Library};
use crate::json::{Document, Edit, Jsonb, Punctuation, Writer};
use crate::{Array, SqlError, Type, Value, wire};

pub(super) fn define(library: &mut Library) {
    for ty in ["json", "jsonb"] {
        let declare = |text: &str| text.replace('T', ty);
        parts(library, &declare);
        sets(library, &declare);
        builders(library, &declare);
    }
    searches(library);
    edits(library);
    let to_json = |a: &Arguments<'_>| {
        let is_pretty = a.optional(1, Arguments::boolean)? == Some(true);
        let separator = if is_pretty { ",\n " } else { "," };
        build(a, |writer| writer.spaced(&a[0], a.returns, separator))
    };
    library.function("row_to_json(record, bool?) -> json with zone", to_json);
    library.function("array_to_json(anyarray, bool?) -> json with zone", to_json);
    library.function("jsonb_pretty(jsonb) -> text", |a| a.jsonb(0)?.pretty());
}

/// Puts `json` or `jsonb` for each `T`.
type Declare<'a> = &'a dyn Fn(&str) -> String;

fn parts(library: &mut Library, declare: Declare<'_>) {
    for step in ["text", "int4"] {
        library.function(&declare(&format!("->(T, {step}) -> T")), |a| {
            part(a, a.document(0)?.get(&a[1])?)
        });
        library.function(&declare(&format!("->>(T, {step}) -> text")), |a| {
            part(a, a.document(0)?.get(&a[1])?)
        });
    }
    let by_array = |a: &Arguments<'_>| part(a, a.document(0)?.follow(a.array(1)?.elements())?);
    library.function(&declare("#>(T, text[]) -> T"), by_array);
    library.function(&declare("#>>(T, text[]) -> text"), by_array);
    let by_list = |a: &Arguments<'_>| part(a, a.document(0)?.follow(&a[1..])?);
    library.function(&declare("T_extract_path(T, text...) -> T"), by_list);
    library.function(&declare("T_extract_path_text(T, text...) -> text"), by_list);
    library.function(&declare("T_typeof(T) -> text"), |a| {
        Ok(a.document(0)?.kind())
    });
    library.function(&declare("T_array_length(T) -> int4"), |a| {
        Ok(a.document(0)?.elements("get array length of")?.len() as i64)
    });
    library.function(&declare("T_strip_nulls(T) -> T"), |a| {
        a.document(0)?.strip_nulls()
    });
}

/// A part of a document, as the type that the function returns.
fn part(a: &Arguments<'_>, part: Option<Document<'_>>) -> Answer {
    match part {
        Some(part) if a.returns == Type::Text => part.to_text(),
        _ => Ok(part.map(Document::to_value).into()),
    }
}

fn sets(library: &mut Library, declare: Declare<'_>) {
    let elements = |a: &Arguments<'_>| {
        let elements = a
            .document(0)?
            .elements("extract elements from")?
            .into_iter();
        Ok(elements
            .map(|it| Ok(vec![part(a, Some(it))?]))
            .collect::<Vec<_>>())
    };
    library.rows(&declare("T_array_elements(T) -> (value T)"), elements);
    library.rows(
        &declare("T_array_elements_text(T) -> (value text)"),
        elements,
    );
    let members = |row: fn(Value, Document<'_>) -> Answer<Vec<Value>>| {
        move |a: &Arguments<'_>| {
            let members = a.document(0)?.members("extract members from")?.into_iter();
            Ok(members
                .map(|(key, value)| row(Value::Text(key), value))
                .collect::<Vec<_>>())
        }
    };
    library.rows(
        &declare("T_object_keys(T) -> text"),
        members(|key, _| Ok(vec![key])),
    );
    library.rows(
        &declare("T_each(T) -> (key text, value T)"),
        members(|key, value| Ok(vec![key, value.to_value()])),
    );
    library.rows(
        &declare("T_each_text(T) -> (key text, value text)"),
        members(|key, value| Ok(vec![key, value.to_text()?])),
    );
}

fn searches(library: &mut Library) {
    library.function("@>(jsonb, jsonb) -> bool", |a| {
        Ok(a.jsonb(0)?.contains(a.jsonb(1)?))
    });
    library.function("<@(jsonb, jsonb) -> bool", |a| {
        Ok(a.jsonb(1)?.contains(a.jsonb(0)?))
    });
    library.function("? jsonb_exists(jsonb, text) -> bool", |a| {
        Ok(a.jsonb(0)?.has(a.text(1)?))
    });
    let found = |a: &Arguments<'_>| -> Answer<Vec<bool>> {
        let (jsonb, keys) = (a.jsonb(0)?, a.array(1)?.elements().iter());
        Ok(keys
            .filter_map(Value::as_text)
            .map(|key| jsonb.has(key))
            .collect())
    };
    library.function("?| jsonb_exists_any(jsonb, text[]) -> bool", move |a| {
        Ok(found(a)?.contains(&true))
    });
    library.function("?& jsonb_exists_all(jsonb, text[]) -> bool", move |a| {
        Ok(!found(a)?.contains(&false))
    });
}

fn edits(library: &mut Library) {
    const PLACE: &str = "jsonb_in jsonb, path text[], replacement jsonb";
    let edit = |a: &Arguments<'_>, edit: Edit<'_>| a.jsonb(0)?.edit(flat(a.array(1)?)?, edit);
    library.function("|| jsonb_concat(jsonb, jsonb) -> jsonb", |a| {
        a.jsonb(0)?.concatenate(a.jsonb(1)?)
    });
    library.function("-(jsonb, text) -> jsonb", |a| a.jsonb(0)?.without(&a[1..]));
    library.function("-(jsonb, text[]) -> jsonb", |a| {
        a.jsonb(0)?.without(flat(a.array(1)?)?)
    });
    library.function("-(jsonb, int4) -> jsonb", |a| {
        a.jsonb(0)?.without_element(a.integer(1)?)
    });
    library.function("#-(jsonb, text[]) -> jsonb", move |a| edit(a, Edit::Delete));
    library.function(
        &format!("jsonb_set({PLACE}, create_if_missing bool = true) -> jsonb"),
        move |a| {
            let kind = if a.boolean(3)? {
                Edit::Set
            } else {
                Edit::Replace
            };
            edit(a, kind(a.jsonb(2)?))
        },
    );
    library.function(
        &format!("jsonb_insert({PLACE}, insert_after bool = false) -> jsonb"),
        move |a| {
            let kind = if a.boolean(3)? {
                Edit::InsertAfter
            } else {
                Edit::InsertBefore
            };
            edit(a, kind(a.jsonb(2)?))
        },
    );
}

fn flat(array: &Array) -> Answer<&[Value]> {
    match array.dimensions() {
        [] | [_] => Ok(array.elements()),
        _ => Err(Array::bad_subscript("wrong number of array subscripts")),
    }
}

const ARRAY: Punctuation = ["[", ", ", "]"];
const OBJECT: Punctuation = ["{", ", ", "}"];

fn builders(library: &mut Library, declare: Declare<'_>) {
    let general = |text: &str| declare(&format!("{text} -> T with types, zone"));
    library.function(&general("to_T(anyelement)"), |a| {
        build(a, |writer| writer.value(&a[0], a.ty(0)?))
    });
    library.lenient(&general("T_build_array(any...?)"), |a| {
        build(a, |writer| {
            writer.list(ARRAY, 0..a.len(), |writer, at| {
                writer.value(&a[at], a.ty(at)?)
            })
        })
    });
    library.lenient(&general("T_build_object(any...?)"), |a| {
        if a.len() % 2 == 1 {
            return Err(SqlError::invalid_parameter(
                "argument list must have even number of elements",
            ));
        }
        build(a, |writer| {
            writer.list(OBJECT, (0..a.len()).step_by(2), |writer, at| {
                member(writer, a, at)
            })
        })
    });
    library.function(&declare("T_object(text[], text[]?) -> T"), object);
    library.collect(&general("T_agg(anyelement)"), |rows| {
        let ty = rows[0].ty(0)?;
        build(&rows[0], |writer| {
            writer.list(ARRAY, rows.iter().enumerate(), |writer, (index, row)| {
                let is_composite = matches!(row[0], Value::Array(_) | Value::Record(_));
                writer.push(if index > 0 && is_composite { "\n " } else { "" })?;
                writer.value(&row[0], ty)
            })
        })
    });
    library.collect(&general("T_object_agg(any, any)"), |rows| {
        build(&rows[0], |writer| {
            writer.list(["{ ", ", ", " }"], rows, |writer, row| {
                member(writer, row, 0)
            })
        })
    });
}

/// What `write` writes, as the type that the function returns.
fn build(a: &Arguments<'_>, write: impl FnOnce(&mut Writer) -> Answer<()>) -> Answer {
    wire::parse(a.returns, &Writer::run(a.style()?, write)?)
}

/// Writes the arguments at `at` and after it as a key and its value.
fn member(writer: &mut Writer, a: &Arguments<'_>, at: usize) -> Answer<()> {
    if a[at].is_null() {
        return Err(SqlError::invalid_parameter("a key must not be null"));
    }
    writer.member((&a[at], a.ty(at)?), (&a[at + 1], a.ty(at + 1)?))
}

/// From keys and values, which alternate in one array or have one each.
fn object(a: &Arguments<'_>) -> Answer {
    let first = a.array(0)?;
    let pairs: Vec<_> = match (a.optional(1, Arguments::array)?, first.dimensions()) {
        (Some(values), _) if flat(first)?.len() == flat(values)?.len() => {
            first.elements().iter().zip(values.elements()).collect()
        }
        (None, [] | [_] | [_, crate::Dimension { length: 2, .. }])
            if first.elements().len() % 2 == 0 =>
        {
            first
                .elements()
                .chunks(2)
                .map(|it| (&it[0], &it[1]))
                .collect()
        }
        _ => {
            return Err(Array::bad_subscript(
                "the array does not hold a value for each key",
            ));
        }
    };
    build(a, |writer| {
        writer.list(OBJECT, pairs, |writer, (key, value)| {
            writer.member((key, Type::Text), (value, Type::Text))
        })
    })
}

impl<'a> Arguments<'a> {
    pub(super) fn document(&self, index: usize) -> Answer<Document<'a>> {
        self.read(index, Document::of)
    }

    pub(super) fn jsonb(&self, index: usize) -> Answer<&'a Jsonb> {
        self.read(index, |value| match value {
            Value::Jsonb(jsonb) => Some(jsonb),
            _ => None,
        })
    }
}

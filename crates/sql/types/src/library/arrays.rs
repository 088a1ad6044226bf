//! Measuring, joining and searching arrays, and turning them to and from text.

use std::collections::BTreeSet;
use std::iter;

use super::{Answer, Arguments, Library, strings};
use crate::composite::check_count;
use crate::{Array, Dimension, SqlError, SqlState, Type, Value};

pub(super) fn define(library: &mut Library) {
    define_measures(library);
    define_joins(library);
    define_searches(library);
    library.lenient(
        "array_to_string(anyarray, text, text?) -> text with zone",
        to_string,
    );
    library.lenient("string_to_array(text, text, text?) -> text[]", |a| {
        let pieces = a.optional(0, |a, _| split(a))?;
        pieces
            .map(|pieces| Array::list(Type::Text, pieces))
            .transpose()
    });
}

fn define_measures(library: &mut Library) {
    let shaped = |a: &Arguments<'_>, measure: fn(&Array) -> Value| {
        Ok(Some(a.array(0)?)
            .filter(|it| !it.elements().is_empty())
            .map(measure))
    };
    library.function("cardinality(anyarray) -> int4", |a| {
        Ok(a.array(0)?.elements().len() as i64)
    });
    library.function("array_ndims(anyarray) -> int4", move |a| {
        shaped(a, |it| (it.dimensions().len() as i64).into())
    });
    library.function("array_dims(anyarray) -> text", move |a| {
        shaped(a, |it| it.bounds_text().into())
    });
    library.function("array_length(anyarray, int4) -> int4", |a| {
        Ok(dimension(a)?.map(|it| it.length as i64))
    });
    library.function("array_lower(anyarray, int4) -> int4", |a| {
        Ok(dimension(a)?.map(|it| i64::from(it.lower)))
    });
    library.function("array_upper(anyarray, int4) -> int4", |a| {
        Ok(dimension(a)?.map(Dimension::upper))
    });
}

fn define_joins(library: &mut Library) {
    library.lenient(
        "|| array_cat(anycompatiblearray, anycompatiblearray) -> anycompatiblearray",
        concatenate,
    );
    library.lenient(
        "|| array_append(anycompatiblearray, anycompatible) -> anycompatiblearray",
        |a| {
            let (lower, elements) = growable(&a[0])?;
            from(lower, a.returns, [elements, &a[1..]].concat())
        },
    );
    library.lenient(
        "|| array_prepend(anycompatible, anycompatiblearray) -> anycompatiblearray",
        |a| {
            let (lower, elements) = growable(&a[1])?;
            from(lower, a.returns, [&a[..1], elements].concat())
        },
    );
    library.lenient("array_fill(anyelement, int4[], int4[]?) -> anyarray", fill);
    library.function("trim_array(anyarray, int4) -> anyarray", |a| {
        let array = a.array(0)?;
        let mut dimensions: Vec<_> = array
            .dimensions()
            .iter()
            .map(|it| Dimension::from_one(it.length))
            .collect();
        let length = dimensions.first().map_or(0, |it| it.length);
        let Some(kept) = usize::try_from(a.integer(1)?)
            .ok()
            .and_then(|it| length.checked_sub(it))
        else {
            return Err(Array::bad_subscript(&format!(
                "number of elements to trim must be between 0 and {length}"
            )));
        };
        dimensions
            .iter_mut()
            .take(1)
            .for_each(|it| it.length = kept);
        Array::new(
            a.returns,
            &dimensions,
            array.elements()[..Array::count(&dimensions)?].to_vec(),
        )
    });
}

fn define_searches(library: &mut Library) {
    library.function("@>(anyarray, anyarray) -> bool", |a| {
        Ok(found(a.array(1)?, a.array(0)?).all(|it| it))
    });
    library.function("<@(anyarray, anyarray) -> bool", |a| {
        Ok(found(a.array(0)?, a.array(1)?).all(|it| it))
    });
    library.function("&&(anyarray, anyarray) -> bool", |a| {
        Ok(found(a.array(0)?, a.array(1)?).any(|it| it))
    });
    library.lenient(
        "array_position(anycompatiblearray, anycompatible, int4?) -> int4",
        |a| {
            if a.get(2).is_some_and(Value::is_null) && !a[0].is_null() {
                return Err(SqlError::new(
                    SqlState::NULL_VALUE_NOT_ALLOWED,
                    "initial position must not be null",
                ));
            }
            let start = a.optional(2, Arguments::integer)?.unwrap_or(i64::MIN);
            Ok(positions(a)?.find(|position| *position >= start))
        },
    );
    library.lenient(
        "array_positions(anycompatiblearray, anycompatible) -> int4[]",
        |a| {
            a.optional(0, |a, _| {
                Array::list(Type::Integer, positions(a)?.map(Value::from).collect())
            })
        },
    );
    library.lenient(
        "array_remove(anycompatiblearray, anycompatible) -> anycompatiblearray",
        |a| {
            a.optional(0, |a, _| {
                let (lower, elements) =
                    flat(&a[0]).ok_or_else(|| only_flat("removing elements from"))?;
                from(
                    lower,
                    a.returns,
                    elements.iter().filter(|it| **it != a[1]).cloned().collect(),
                )
            })
        },
    );
    library.lenient(
        "array_replace(anycompatiblearray, anycompatible, anycompatible) -> anycompatiblearray",
        |a| {
            a.optional(0, |a, _| {
                a.array(0)?.map(a.returns, |it| {
                    Ok(if *it == a[1] { &a[2] } else { it }.clone())
                })
            })
        },
    );
}

/// The dimension of the first argument that the second names.
pub(super) fn dimension(a: &Arguments<'_>) -> Answer<Option<Dimension>> {
    let (dimensions, index) = (a.array(0)?.dimensions(), a.integer(1)?.saturating_sub(1));
    Ok(usize::try_from(index)
        .ok()
        .and_then(|index| dimensions.get(index))
        .copied())
}

/// The lower bound and the elements, unless there are several dimensions. A null is as if empty.
fn flat(value: &Value) -> Option<(i32, &[Value])> {
    match value.as_array().map(|it| (it.dimensions(), it.elements())) {
        None | Some(([], _)) => Some((1, &[])),
        Some(([only], elements)) => Some((only.lower, elements)),
        Some(_) => None,
    }
}

fn only_flat(doing: &str) -> SqlError {
    SqlError::unsupported(format!("{doing} multidimensional arrays"))
}

fn growable(value: &Value) -> Answer<(i32, &[Value])> {
    let message = "argument must be empty or one-dimensional array";
    flat(value).ok_or_else(|| SqlError::new(SqlState::DATA_EXCEPTION, message))
}

fn from(lower: i32, ty: Type, elements: Vec<Value>) -> Answer<Array> {
    Array::new(
        ty,
        &[Dimension {
            lower,
            length: elements.len(),
        }],
        elements,
    )
}

fn concatenate(a: &Arguments<'_>) -> Answer {
    let filled = |index: usize| a[index].as_array().filter(|it| !it.elements().is_empty());
    let (left, right) = match (filled(0), filled(1)) {
        (Some(left), Some(right)) => (left, right),
        (None, _) if !a[1].is_null() => return Ok(a[1].clone()),
        _ => return Ok(a[0].clone()),
    };
    // One of them may be a single row of the other.
    let (mut dimensions, added) = match (left.dimensions(), right.dimensions()) {
        ([_, inner @ ..], [more, other @ ..]) if inner == other => {
            (left.dimensions().to_vec(), more.length)
        }
        (whole @ [_, inner @ ..], row) | (row, whole @ [_, inner @ ..]) if inner == row => {
            (whole.to_vec(), 1)
        }
        _ => {
            return Err(Array::bad_subscript(
                "cannot concatenate incompatible arrays",
            ));
        }
    };
    dimensions[0].length += added;
    Ok(Array::new(
        a.returns,
        &dimensions,
        [left.elements(), right.elements()].concat(),
    )?
    .into())
}

fn fill(a: &Arguments<'_>) -> Answer<Array> {
    let null = |what| {
        SqlError::new(
            SqlState::NULL_VALUE_NOT_ALLOWED,
            format!("{what} cannot be null"),
        )
    };
    let numbers = |value: &Value| {
        let array = value
            .as_array()
            .ok_or_else(|| null("dimension array or low bound array"))?;
        let numbers = array
            .elements()
            .iter()
            .map(Value::as_integer)
            .collect::<Option<Vec<_>>>();
        match array.dimensions() {
            [] | [_] => numbers.ok_or_else(|| null("dimension values")),
            _ => Err(Array::bad_subscript("wrong number of array subscripts")),
        }
    };
    let lengths = numbers(&a[1])?;
    let bounds = a
        .get(2)
        .map_or_else(|| Ok(vec![1; lengths.len()]), numbers)?;
    if bounds.len() != lengths.len() {
        return Err(Array::bad_subscript("wrong number of array subscripts"));
    }
    let dimension = |(length, lower): (i64, i64)| Dimension {
        lower: lower as i32,
        length: length as usize,
    };
    let dimensions: Vec<_> = lengths.into_iter().zip(bounds).map(dimension).collect();
    Array::new(
        a.returns,
        &dimensions,
        vec![a[0].clone(); Array::count(&dimensions)?],
    )
}

/// For each of `needles`, whether `haystack` has it. A null is never found.
fn found<'a>(needles: &'a Array, haystack: &'a Array) -> impl Iterator<Item = bool> {
    let present: BTreeSet<_> = haystack
        .elements()
        .iter()
        .filter(|it| !it.is_null())
        .collect();
    needles
        .elements()
        .iter()
        .map(move |needle| present.contains(needle))
}

fn positions(a: &Arguments<'_>) -> Answer<impl Iterator<Item = i64>> {
    let (lower, elements) = flat(&a[0]).ok_or_else(|| only_flat("searching for elements in"))?;
    let numbered = (i64::from(lower)..).zip(elements);
    Ok(numbered
        .filter(|(_, element)| **element == a[1])
        .map(|(position, _)| position))
}

fn to_string(a: &Arguments<'_>) -> Answer<Option<String>> {
    let (Some(array), Some(delimiter)) = (a[0].as_array(), a[1].as_text()) else {
        return Ok(None);
    };
    let (null, style) = (a.optional(2, Arguments::text)?, a.style()?);
    let shown = array.elements().iter().filter_map(|element| match element {
        Value::Null => null.map(str::to_owned),
        _ => Some(element.styled(&style).to_string()),
    });
    strings::join(shown.flat_map(|it| [delimiter.to_owned(), it]).skip(1)).map(Some)
}

/// The pieces of `(text, delimiter, null)`. With no delimiter, each character is one.
pub(super) fn split(a: &Arguments<'_>) -> Answer<Vec<Value>> {
    let (text, null) = (a.text(0)?, a.optional(2, Arguments::text)?);
    base::effort::spend(size_of::<Value>() * text.len());
    let delimiter = a.optional(1, Arguments::text)?;
    let pieces = || -> Box<dyn Iterator<Item = &str>> {
        match delimiter {
            _ if text.is_empty() => Box::new(iter::empty()),
            None => Box::new(text.split_inclusive(|_| true)),
            Some("") => Box::new(iter::once(text)),
            Some(delimiter) => Box::new(text.split(delimiter)),
        }
    };
    // Counted first, since even a list of them could take sixteen times the text.
    check_count(pieces().count())?;
    Ok(pieces()
        .map(|it| Some(it).filter(|it| Some(*it) != null).into())
        .collect())
}

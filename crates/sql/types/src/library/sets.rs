//! Functions that return a set: series, and the elements of arrays.

use std::cmp::Ordering;
use std::iter::successors;

use super::{Answer, Arguments, Library, arrays};
use crate::{Array, Numeric, SqlError, Value};

pub(super) fn define(library: &mut Library) {
    library.rows("generate_series(T, T, T?) -> T for int4 int8", |a| {
        let (start, end, step) = (
            a.integer(0)?,
            a.integer(1)?,
            a.optional(2, Arguments::integer)?.unwrap_or(1),
        );
        let beyond = direction(step.cmp(&0))?;
        let series = successors(Some(start), move |last| last.checked_add(step));
        Ok(singly(series.take_while(move |it| it.cmp(&end) != beyond)))
    });
    library.rows(
        "generate_series(numeric, numeric, numeric?) -> numeric",
        |a| {
            let step = a
                .optional(2, Arguments::numeric)?
                .cloned()
                .unwrap_or(Numeric::from(1));
            let (end, beyond) = (a.numeric(1)?.clone(), direction(step.sign())?);
            let series = successors(Some(a.numeric(0)?.clone()), move |last| {
                last.add(&step).ok()
            });
            Ok(singly(series.take_while(move |it| it.cmp(&end) != beyond)))
        },
    );
    library.rows("unnest(anyarray) -> anyelement", |a| {
        Ok(singly(elements(a)?))
    });
    library.rows("generate_subscripts(anyarray, int4, bool?) -> int4", |a| {
        let (lower, upper) =
            arrays::dimension(a)?.map_or((1, 0), |it| (it.lower.into(), it.upper()));
        let is_reversed = a.optional(2, Arguments::boolean)? == Some(true);
        Ok(singly((lower..=upper).map(move |it| {
            if is_reversed { lower + upper - it } else { it }
        })))
    });
    library.lenient_rows("string_to_table(text, text, text?) -> text", |a| {
        Ok(singly(
            a.optional(0, |a, _| arrays::split(a))?.unwrap_or_default(),
        ))
    });
}

/// How a value that has gone too far compares with the end of a series.
fn direction(step: Ordering) -> Answer<Ordering> {
    match step {
        Ordering::Equal => Err(SqlError::invalid_parameter("step size cannot equal zero")),
        _ => Ok(step),
    }
}

fn elements(a: &Arguments<'_>) -> Answer<impl Iterator<Item = Value> + use<>> {
    let (whole, count) = (a[0].clone(), a.array(0)?.elements().len());
    Ok((0..count)
        .filter_map(move |index| whole.as_array().map(Array::elements)?.get(index).cloned()))
}

/// Rows of one column.
pub(super) fn singly<I: IntoIterator<Item: Into<Value>>>(
    values: I,
) -> impl Iterator<Item = Answer<Vec<Value>>> + use<I> {
    values.into_iter().map(|value| Ok(vec![value.into()]))
}

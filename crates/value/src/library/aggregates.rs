//! Which aggregates there are. How their states merge is in [`crate::aggregate`].

use super::{Answer, Arguments, Library, strings};
use crate::AggregateFunction::{Average, Count, Max, Min, SumAsBigInt, SumAsNumeric};
use crate::{Arithmetic, Array, SqlError, SqlState, Type, Value};

const ORDERED: &str = "int2 int4 int8 numeric float4 float8 text bpchar oid \
    date time timestamp timestamptz interval anyarray anyenum";

pub(super) fn define(library: &mut Library) {
    library.aggregate("count(any?) -> int8", Count);
    library.aggregate("sum(T) -> int8 for int2 int4", SumAsBigInt);
    library.aggregate("sum(T) -> numeric for int8 numeric", SumAsNumeric);
    library.fold("sum(float4) -> float4", |a, b| {
        Arithmetic::Add.apply(Type::Real, a, b)
    });
    library.fold("sum(float8) -> float8", |a, b| {
        Arithmetic::Add.apply(Type::Double, a, b)
    });
    library.aggregate("avg(T) -> numeric for int2 int4 int8 numeric", Average);
    library.aggregate("avg(T) -> T for float8 interval", Average);
    library.aggregate(&format!("min(T) -> T for {ORDERED}"), Min);
    library.aggregate(&format!("max(T) -> T for {ORDERED}"), Max);
    library.fold("bool_and every(bool) -> bool", |a, b| Ok(a.min(b).clone()));
    library.fold("bool_or(bool) -> bool", |a, b| Ok(a.max(b).clone()));
    library.fold("bit_and(T) -> T for int2 int4 int8", |a, b| {
        Arithmetic::BitAnd.apply(Type::BigInt, a, b)
    });
    library.fold("bit_or(T) -> T for int2 int4 int8", |a, b| {
        Arithmetic::BitOr.apply(Type::BigInt, a, b)
    });
    library.fold("bit_xor(T) -> T for int2 int4 int8", |a, b| {
        Arithmetic::BitXor.apply(Type::BigInt, a, b)
    });
    library.collect("array_agg(anynonarray) -> anyarray", |rows| {
        Ok(Array::list(rows[0].returns, firsts(rows))?.into())
    });
    library.collect("array_agg(anyarray) -> anyarray", stack);
    library.collect("string_agg(text, text) -> text", |rows| {
        let pieces = delimited(rows, Arguments::text)?;
        (!pieces.is_empty())
            .then(|| strings::join(pieces))
            .transpose()
            .map(Value::from)
    });
    library.collect("string_agg(bytea, bytea) -> bytea", |rows| {
        let pieces = delimited(rows, Arguments::bytes)?;
        Ok((!pieces.is_empty()).then(|| pieces.concat()).into())
    });
}

fn firsts(rows: &[Arguments<'_>]) -> Vec<Value> {
    rows.iter().map(|row| row[0].clone()).collect()
}

fn stack(rows: &[Arguments<'_>]) -> Answer {
    let is_null = |row: &Arguments<'_>| row[0].is_null();
    if rows.iter().any(is_null) {
        return Err(SqlError::new(
            SqlState::NULL_VALUE_NOT_ALLOWED,
            "cannot accumulate null arrays",
        ));
    }
    let shape = rows[0].array(0)?.dimensions();
    if shape.is_empty() {
        return Err(Array::bad_subscript("cannot accumulate empty arrays"));
    }
    if rows
        .iter()
        .any(|row| row.array(0).is_ok_and(|it| it.dimensions() != shape))
    {
        return Err(Array::bad_subscript(
            "cannot accumulate arrays of different dimensionality",
        ));
    }
    Ok(Array::stack(rows[0].returns, &firsts(rows))?.into())
}

/// The values that are not null, each but the first after its own delimiter.
fn delimited<'a, T>(
    rows: &[Arguments<'a>],
    read: fn(&Arguments<'a>, usize) -> Answer<T>,
) -> Answer<Vec<T>> {
    let mut pieces = Vec::new();
    for row in rows {
        if let Some(value) = row.optional(0, read)? {
            let delimiter = row.optional(1, read)?.filter(|_| !pieces.is_empty());
            pieces.extend(delimiter.into_iter().chain([value]));
        }
    }
    Ok(pieces)
}

//! Which aggregates there are. How their states merge is in [`crate::aggregate`].

use super::{Answer, Arguments, Library, strings};
use crate::AggregateFunction::{Average, Count, Max, Min, SumAsBigInt, SumAsNumeric};
use crate::{AggregateFunction, Arithmetic, Array, Spread, SqlError, SqlState, Type, Value};

const ORDERED: &str = "int2 int4 int8 numeric float4 float8 text bpchar oid xid8 \
    inet pg_lsn date time timestamp timestamptz interval anyarray anyenum";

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
    define_lists(library);
    define_statistics(library);
}

fn define_lists(library: &mut Library) {
    // A vector has one dimension, so vectors are listed where arrays are stacked.
    for declaration in [
        "array_agg(anynonarray) -> anyarray",
        "array_agg(int2vector) -> int2vector[]",
        "array_agg(oidvector) -> oidvector[]",
    ] {
        library.collect(declaration, |rows| {
            Ok(Array::list(rows[0].returns, firsts(rows))?.into())
        });
    }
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

fn define_statistics(library: &mut Library) {
    for (names, spread) in [
        ("var_pop", Spread::PopulationVariance),
        ("var_samp variance", Spread::SampleVariance),
        ("stddev_pop", Spread::PopulationDeviation),
        ("stddev_samp stddev", Spread::SampleDeviation),
    ] {
        let function = AggregateFunction::Spread(spread);
        library.aggregate(
            &format!("{names}(T) -> numeric for int2 int4 int8 numeric"),
            function,
        );
        library.aggregate(&format!("{names}(float8) -> float8"), function);
    }
    library.collect("mode(anyelement) -> anyelement within group", |rows| {
        let values = ranked(rows);
        let runs = values.chunk_by(|left, right| left == right).rev();
        Ok(runs
            .max_by_key(|run| run.len())
            .map(|run| run[0].clone())
            .into())
    });
    library.collect(
        "percentile_disc(float8, anyelement) -> anyelement within group",
        |rows| percentile(rows, nearest),
    );
    library.collect(
        "percentile_disc(float8[], anyelement) -> anyarray within group",
        |rows| percentile(rows, nearest),
    );
    library.collect(
        "percentile_cont(float8, T) -> T within group for float8 interval",
        |rows| percentile(rows, between),
    );
    library.collect(
        "percentile_cont(float8[], T) -> T[] within group for float8 interval",
        |rows| percentile(rows, between),
    );
}

/// The values of `WITHIN GROUP`, without the nulls.
fn ranked<'a>(rows: &'a [Arguments<'_>]) -> Vec<&'a Value> {
    let values = rows.iter().filter_map(|row| row.last());
    values.filter(|value| !value.is_null()).collect()
}

/// `pick` is given at least one value, and a fraction from 0 to 1.
fn percentile(rows: &[Arguments<'_>], pick: fn(&[&Value], f64) -> Answer) -> Answer {
    let values = ranked(rows);
    let at = |fraction: &Value| match fraction.as_double() {
        None => Ok(Value::Null),
        Some(fraction @ 0.0..=1.0) => pick(&values, fraction),
        Some(_) => {
            let message = format!("percentile value {fraction} is not between 0 and 1");
            Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message))
        }
    };
    match &rows[0][0] {
        _ if values.is_empty() => Ok(Value::Null),
        Value::Array(fractions) => Ok(fractions.map(rows[0].returns, at)?.into()),
        fraction => at(fraction),
    }
}

fn nearest(values: &[&Value], fraction: f64) -> Answer {
    let rank = (fraction * values.len() as f64).ceil() as usize;
    Ok(values[rank.saturating_sub(1)].clone())
}

fn between(values: &[&Value], fraction: f64) -> Answer {
    let place = fraction * (values.len() - 1) as f64;
    match (
        values[place.floor() as usize],
        values[place.ceil() as usize],
    ) {
        (exact, _) if place.fract() == 0.0 => Ok(exact.clone()),
        (Value::Double(low), Value::Double(high)) => {
            Ok((low.0 + place.fract() * (high.0 - low.0)).into())
        }
        (Value::Interval(low), Value::Interval(high)) => Ok(high
            .subtract(*low)?
            .multiply(place.fract())?
            .add(*low)?
            .into()),
        _ => Err(SqlError::ill_typed()),
    }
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

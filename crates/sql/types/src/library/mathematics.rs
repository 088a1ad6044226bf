//! Powers, logarithms, angles and the like.
//!
//! Floats go through a library that rounds correctly, not the platform's, so that every node agrees.

use std::cmp::Ordering;
use std::f64::consts::PI;

use super::{Answer, Arguments, Library};
use crate::numeric::Rounding;
use crate::{Array, Float, Numeric, Service, SqlError, SqlState, Type, Value, float};

/// The largest whose factorial is a numeric.
const MAX_FACTORIAL: i64 = 32_177;

pub(super) fn define(library: &mut Library) {
    define_powers(library);
    define_angles(library);
    library.function("gcd(T, T) -> T for int4 int8", |a| {
        a.returns.narrow(gcd(a.integer(0)?, a.integer(1)?))
    });
    library.function("lcm(T, T) -> T for int4 int8", |a| {
        let (left, right) = (a.integer(0)?, a.integer(1)?);
        let product = (i128::from(left) * i128::from(right)).abs();
        a.returns
            .narrow(product.checked_div(gcd(left, right)).unwrap_or(0))
    });
    library.function("gcd(numeric, numeric) -> numeric", |a| {
        a.numeric(0)?.gcd(a.numeric(1)?)
    });
    library.function("lcm(numeric, numeric) -> numeric", |a| {
        a.numeric(0)?.lcm(a.numeric(1)?)
    });
    library.function("factorial(int8) -> numeric", |a| factorial(a.integer(0)?));
    library.function("min_scale(numeric) -> int4", |a| {
        (!a[0].is_special())
            .then(|| Ok(i64::from(least_scale(a.numeric(0)?))))
            .transpose()
    });
    library.function("trim_scale(numeric) -> numeric", |a| {
        a.numeric(0)?
            .round(least_scale(a.numeric(0)?), Rounding::TowardZero)
    });
    library.service("random() -> float8", Service::Random);
    define_buckets(library);
}

fn define_buckets(library: &mut Library) {
    library.function(
        "width_bucket(anycompatible, anycompatiblearray) -> int4",
        |a| {
            let thresholds = a.array(1)?;
            if thresholds.dimensions().len() > 1 {
                return Err(Array::bad_subscript(
                    "thresholds must be one-dimensional array",
                ));
            }
            if thresholds.elements().iter().any(Value::is_null) {
                return Err(SqlError::new(
                    SqlState::NULL_VALUE_NOT_ALLOWED,
                    "thresholds array must not contain NULLs",
                ));
            }
            Ok(thresholds.elements().partition_point(|it| *it <= a[0]) as i64)
        },
    );
    library.function(
        "width_bucket(numeric, numeric, numeric, int4) -> int4",
        |a| {
            let is_nan = matches!(&a[0], Value::Numeric(it) if it.is_nan());
            if is_nan || a[1].is_special() || a[2].is_special() {
                return Err(bad_buckets(BUCKETS_NEED_NUMBERS));
            }
            width_bucket(a, |count| {
                let from_start = |index| a.numeric(index)?.add(&a.numeric(1)?.negate());
                let scaled = from_start(0)?.multiply(&i128::from(count).into())?;
                Ok(scaled
                    .divide_to(&from_start(2)?, 0, Rounding::Floor)?
                    .to_integer()
                    .unwrap_or(0))
            })
        },
    );
    library.function("width_bucket(float8, float8, float8, int4) -> int4", |a| {
        let (value, start, end) = (a.double(0)?, a.double(1)?, a.double(2)?);
        if value.is_nan() || !start.is_finite() || !end.is_finite() {
            return Err(bad_buckets(BUCKETS_NEED_NUMBERS));
        }
        width_bucket(a, |count| {
            Ok((count as f64 * (value - start) / (end - start)) as i128)
        })
    });
}

fn define_powers(library: &mut Library) {
    library.function("sqrt(numeric) -> numeric", |a| a.numeric(0)?.root());
    library.function("^ pow power(numeric, numeric) -> numeric", |a| {
        a.numeric(0)?.power(a.numeric(1)?)
    });
    library.function("exp(numeric) -> numeric", |a| a.numeric(0)?.exp());
    library.function("ln(numeric) -> numeric", |a| a.numeric(0)?.ln());
    library.function("log log10(numeric) -> numeric", |a| {
        a.numeric(0)?.log(&10.into())
    });
    library.function("log(numeric, numeric) -> numeric", |a| {
        a.numeric(1)?.log(a.numeric(0)?)
    });
    library.function("|/ sqrt(float8) -> float8", |a| match a.double(0)? {
        ..0.0 => Err(SqlError::bad_power(
            "cannot take square root of a negative number",
        )),
        number => Ok(number.sqrt()),
    });
    library.function("||/ cbrt(float8) -> float8", |a| {
        Ok(pxfm::f_cbrt(a.double(0)?))
    });
    library.function("^ pow power(float8, float8) -> float8", |a| {
        power(a.double(0)?, a.double(1)?)
    });
    library.function("exp(float8) -> float8", |a| {
        let exponent = a.double(0)?;
        float::check_range(pxfm::f_exp(exponent), &[exponent])
    });
    library.function("ln(float8) -> float8", |a| logarithm(a, pxfm::f_log));
    library.function("log log10(float8) -> float8", |a| {
        logarithm(a, pxfm::f_log10)
    });
}

fn define_angles(library: &mut Library) {
    const ANY: f64 = f64::INFINITY;
    let mut define = |name: &str, function: fn(f64) -> f64, least: f64, most: f64| {
        library.function(&format!("{name}(float8) -> float8"), move |a| {
            match a.double(0)? {
                number if number < least || number > most => Err(SqlError::new(
                    SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
                    "input is out of range",
                )),
                number => Ok(function(number)),
            }
        });
    };
    define("sin", pxfm::f_sin, f64::MIN, f64::MAX);
    define("cos", pxfm::f_cos, f64::MIN, f64::MAX);
    define("tan", pxfm::f_tan, f64::MIN, f64::MAX);
    define("cot", |angle| 1.0 / pxfm::f_tan(angle), f64::MIN, f64::MAX);
    define("asin", pxfm::f_asin, -1.0, 1.0);
    define("acos", pxfm::f_acos, -1.0, 1.0);
    define("atan", pxfm::f_atan, -ANY, ANY);
    define("sinh", pxfm::f_sinh, -ANY, ANY);
    define("cosh", pxfm::f_cosh, -ANY, ANY);
    define("tanh", pxfm::f_tanh, -ANY, ANY);
    define("asinh", pxfm::f_asinh, -ANY, ANY);
    define("acosh", pxfm::f_acosh, 1.0, ANY);
    define("atanh", pxfm::f_atanh, -1.0, 1.0);
    let scaled = |angle: f64, result| float::check_range(result, &[angle]);
    library.function("degrees(float8) -> float8", move |a| {
        scaled(a.double(0)?, a.double(0)? / (PI / 180.0))
    });
    library.function("radians(float8) -> float8", move |a| {
        scaled(a.double(0)?, a.double(0)? * (PI / 180.0))
    });
    library.function("atan2(float8, float8) -> float8", |a| {
        Ok(pxfm::f_atan2(a.double(0)?, a.double(1)?))
    });
    library.function("pi() -> float8", |_| Ok(PI));
}

fn sign(number: f64) -> Ordering {
    Float(number).cmp(&Float(0.0))
}

fn power(base: f64, exponent: f64) -> Answer<f64> {
    SqlError::check_power(
        sign(base),
        sign(exponent),
        exponent.is_nan() || exponent.floor() == exponent,
    )?;
    float::check_range(pxfm::f_pow(base, exponent), &[base, exponent])
}

fn logarithm(a: &Arguments<'_>, function: fn(f64) -> f64) -> Answer<f64> {
    SqlError::check_logarithm(sign(a.double(0)?))?;
    a.double(0).map(function)
}

fn gcd(left: i64, right: i64) -> i128 {
    let (mut left, mut right) = (left.unsigned_abs(), right.unsigned_abs());
    while right != 0 {
        (left, right) = (right, left % right);
    }
    left.into()
}

fn factorial(count: i64) -> Answer<Numeric> {
    let message = match count {
        ..0 => "factorial of a negative number is undefined",
        0..=MAX_FACTORIAL => return Numeric::factorial(count.unsigned_abs()),
        _ => "value overflows numeric format",
    };
    Err(SqlError::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message))
}

fn least_scale(numeric: &Numeric) -> i32 {
    let scientific = numeric.to_scientific();
    if scientific.sign.is_eq() {
        0
    } else {
        (scientific.digits.len() as i32 - scientific.exponent).max(0)
    }
}

const BUCKETS_NEED_NUMBERS: &str = "the operand cannot be NaN, and the bounds must be finite";

/// `passed` says how many whole buckets lie before a value that is between the bounds.
fn width_bucket(a: &Arguments<'_>, passed: impl Fn(i64) -> Answer<i128>) -> Answer {
    let (count, direction) = (a.integer(3)?, a[1].cmp(&a[2]));
    Type::Integer.narrow(match direction {
        _ if count <= 0 => return Err(bad_buckets("count must be greater than zero")),
        Ordering::Equal => return Err(bad_buckets("lower bound cannot equal upper bound")),
        _ if a[0].cmp(&a[1]) == direction => 0,
        _ if a[0].cmp(&a[2]) != direction => i128::from(count) + 1,
        _ => passed(count)?.saturating_add(1),
    })
}

fn bad_buckets(message: &str) -> SqlError {
    SqlError::new(
        SqlState::INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
        message,
    )
}

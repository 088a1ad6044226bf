//! Arithmetic and rounding, for every kind of number.

use super::{Answer, Arguments, Library};
use crate::numeric::Rounding;
use crate::{Arithmetic, Numeric, Operation, SqlError, float};

pub(super) fn define(library: &mut Library) {
    define_operators(library);
    define_signs(library);
    define_rounding(library);
}

fn define_operators(library: &mut Library) {
    use Arithmetic::{
        Add, BitAnd, BitOr, BitXor, Divide, Multiply, Remainder, ShiftLeft, ShiftRight, Subtract,
    };
    let mut infix = |arithmetic: Arithmetic, rest: &str| {
        let declaration = format!("{}{rest}", arithmetic.symbol());
        library.operation(&declaration, move |ty| {
            Operation::Arithmetic(arithmetic, ty)
        });
    };
    for arithmetic in [Add, Subtract, Multiply, Divide] {
        infix(
            arithmetic,
            "(T, T) -> T for int2 int4 int8 numeric float4 float8",
        );
        infix(arithmetic, "(float4, float8) -> float8");
        infix(arithmetic, "(float8, float4) -> float8");
    }
    infix(Remainder, " mod(T, T) -> T for int2 int4 int8 numeric");
    for arithmetic in [BitAnd, BitOr, BitXor] {
        infix(arithmetic, "(T, T) -> T for int2 int4 int8");
    }
    for arithmetic in [ShiftLeft, ShiftRight] {
        infix(arithmetic, "(T, int4) -> T for int2 int4 int8");
    }
    library.function("~(T) -> T for int2 int4 int8", |a| Ok(!a.integer(0)?));
    library.function("div(numeric, numeric) -> numeric", |a| {
        a.numeric(0)?
            .divide_to(a.numeric(1)?, 0, Rounding::TowardZero)
    });
}

fn define_signs(library: &mut Library) {
    let wide = |a: &Arguments<'_>| a.integer(0).map(i128::from);
    library.function("+(T) -> T for int2 int4 int8 numeric float4 float8", |a| {
        Ok(a[0].clone())
    });
    library.function("-(T) -> T for int2 int4 int8", move |a| {
        a.returns.narrow(-wide(a)?)
    });
    library.function("-(T) -> T for float4 float8", |a| {
        float::narrow(a.returns, -a.double(0)?)
    });
    library.function("-(numeric) -> numeric", |a| Ok(a.numeric(0)?.negate()));
    library.function("@ abs(T) -> T for int2 int4 int8", move |a| {
        a.returns.narrow(wide(a)?.abs())
    });
    library.function("@ abs(T) -> T for float4 float8", |a| {
        float::narrow(a.returns, a.double(0)?.abs())
    });
    library.function("@ abs(numeric) -> numeric", |a| Ok(a.numeric(0)?.abs()));
    library.function("sign(numeric) -> numeric", |a| {
        Ok(Numeric::from(a.numeric(0)?.sign() as i128))
    });
    library.function("sign(float8) -> float8", |a| {
        Ok(a.double(0)?
            .partial_cmp(&0.0)
            .map_or(0.0, |sign| f64::from(sign as i8)))
    });
}

fn define_rounding(library: &mut Library) {
    library.function("round(numeric, int4?) -> numeric", |a| {
        round(a, Rounding::HalfAwayFromZero)
    });
    library.function("trunc(numeric, int4?) -> numeric", |a| {
        round(a, Rounding::TowardZero)
    });
    library.function("ceil ceiling(numeric) -> numeric", |a| {
        round(a, Rounding::Ceiling)
    });
    library.function("floor(numeric) -> numeric", |a| round(a, Rounding::Floor));
    library.function("round(float8) -> float8", |a| {
        Ok(a.double(0)?.round_ties_even())
    });
    library.function("trunc(float8) -> float8", |a| Ok(a.double(0)?.trunc()));
    library.function("ceil ceiling(float8) -> float8", |a| {
        Ok(a.double(0)?.ceil())
    });
    library.function("floor(float8) -> float8", |a| Ok(a.double(0)?.floor()));
    library.function("scale(numeric) -> int4", |a| {
        (!a[0].is_special())
            .then(|| Ok(i64::from(a.numeric(0)?.scale())))
            .transpose()
    });
}

fn round(a: &Arguments<'_>, rounding: Rounding) -> Answer<Numeric> {
    let scale = a.optional(1, Arguments::integer)?.unwrap_or(0);
    a.numeric(0)?.round(
        scale.try_into().map_err(|_| SqlError::ill_typed())?,
        rounding,
    )
}

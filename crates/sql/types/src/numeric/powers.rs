//! Roots, powers and logarithms.
//!
//! Each is worked out in fixed point with places to spare, then rounded to the scale that
//! PostgreSQL would choose: sixteen significant digits, and no fewer places than the operands have.

use std::cmp::Ordering;
use std::f64::consts::{LN_10, LOG10_E};

use num_bigint::BigInt;

use super::coefficient::{Coefficient, charge_product, words_for};
use super::{
    GROUP_DIGITS, MAX_QUOTIENT_SCALE, MAX_WHOLE_DIGITS, Numeric, QUOTIENT_DIGITS, Rounding,
    overflow,
};
use crate::{SqlError, SqlState};

const SPARE_PLACES: i32 = 30;
/// A larger power of e overflows, which also bounds the time that a series takes.
const MAX_EXPONENT: f64 = 6000.0;

impl Numeric {
    pub(crate) fn root(&self) -> Result<Self, SqlError> {
        let whole_digits = (self.leading_group().0 + 1) * GROUP_DIGITS / 2 - 1;
        self.root_to(scale_for(whole_digits, &[self]))
    }

    pub(crate) fn root_to(&self, scale: i32) -> Result<Self, SqlError> {
        if self.sign().is_lt() {
            return Err(SqlError::bad_power(
                "cannot take square root of a negative number",
            ));
        }
        let square = Fixed(2 * (scale + 1));
        Fixed(square.0 + self.whole_digits().max(0)).charge(4);
        Fixed(scale + 1).rounded(square.of(self).sqrt(), scale)
    }

    pub(crate) fn exp(&self) -> Result<Self, SqlError> {
        exp(self.to_double(), &[self], |fixed| fixed.of(self))
    }

    pub(crate) fn ln(&self) -> Result<Self, SqlError> {
        let scale = scale_for(self.ln_digits()?, &[self]);
        let fixed = Fixed(scale + SPARE_PLACES);
        fixed.rounded(fixed.ln(self), scale)
    }

    pub(crate) fn log(&self, base: &Self) -> Result<Self, SqlError> {
        let (base_digits, digits) = (base.ln_digits()?, self.ln_digits()?);
        let scale = scale_for(digits - base_digits, &[self, base]);
        let fixed = Fixed(scale + SPARE_PLACES + 2 * base_digits.abs().min(MAX_QUOTIENT_SCALE));
        let quotient = (fixed.ln(self) * fixed.one()).checked_div(&fixed.ln(base));
        fixed.rounded(quotient.ok_or_else(SqlError::division_by_zero)?, scale)
    }

    pub(crate) fn power(&self, exponent: &Self) -> Result<Self, SqlError> {
        let is_whole = exponent.round(0, Rounding::TowardZero)? == *exponent;
        SqlError::check_power(self.sign(), exponent.sign(), is_whole)?;
        let small = exponent
            .to_integer()
            .filter(|_| is_whole)
            .and_then(|it| i32::try_from(it).ok());
        let whole_scale = scale_for(0, &[self]);
        let exact_digits = |count: &i32| {
            i64::from(self.coefficient.digit_count().max(self.scale)) * i64::from(*count).abs()
        };
        if let Some(count) = small.filter(|it| exact_digits(it) <= MAX_WHOLE_DIGITS.into()) {
            let exact = Self {
                coefficient: self.coefficient.power(count.unsigned_abs()),
                scale: self.scale * count.saturating_abs(),
            };
            return match count {
                0.. => exact.round(whole_scale, Rounding::HalfAwayFromZero),
                _ => Self::from(1).divide_to(&exact, whole_scale, Rounding::HalfAwayFromZero),
            };
        }
        if self.sign().is_eq() {
            return Self::from(0).round(QUOTIENT_DIGITS, Rounding::TowardZero);
        }
        let extra = exponent.whole_digits().clamp(0, MAX_QUOTIENT_SCALE);
        let product = |fixed: Fixed| {
            let finer = Fixed(fixed.0 + extra);
            finer.ln(&self.abs()) * fixed.of(exponent) / finer.one()
        };
        let estimate = self.abs().rough_ln_times(exponent)?;
        let least = Self::from(0).round(small.map_or(0, |_| whole_scale), Rounding::TowardZero)?;
        let mut magnitude = exp(estimate, &[self, exponent, &least], product)?;
        if small.is_some() {
            magnitude = magnitude.round(whole_scale, Rounding::HalfAwayFromZero)?;
        }
        let is_odd = exponent.remainder(&2.into())?.sign().is_ne();
        Ok(if self.sign().is_lt() && is_odd {
            magnitude.negate()
        } else {
            magnitude
        })
    }

    pub(crate) fn gcd(&self, other: &Self) -> Result<Self, SqlError> {
        let (left, right, scale) = self.align(other);
        Self::new(gcd(&left, &right), scale)
    }

    pub(crate) fn lcm(&self, other: &Self) -> Result<Self, SqlError> {
        let (left, right, scale) = self.align(other);
        if left.sign().is_eq() || right.sign().is_eq() {
            return Self::new(0.into(), scale);
        }
        Self::new(
            left.divide(&gcd(&left, &right)).multiply(&right).abs(),
            scale,
        )
    }

    pub(crate) fn factorial(count: u64) -> Result<Self, SqlError> {
        let times = |product: Coefficient, factor| product.multiply(&i128::from(factor).into());
        Self::new((1..=count).fold(1.into(), times), 0)
    }

    /// PostgreSQL's estimate of the logarithm of a power, which decides how many places that gets.
    fn rough_ln_times(&self, exponent: &Self) -> Result<f64, SqlError> {
        const DIGITS: i32 = 8;
        let scale = (DIGITS - self.ln_digits()?).max(0);
        let fixed = Fixed(scale + SPARE_PLACES);
        let ln = fixed.rounded(fixed.ln(self), scale)?;
        let product =
            (ln.multiply(exponent)).and_then(|it| it.round(scale, Rounding::HalfAwayFromZero));
        let overflowed = || f64::from(ln.sign() as i8 * exponent.sign() as i8) * f64::INFINITY;
        Ok(product.map_or_else(|_| overflowed(), |it| it.to_double()))
    }

    /// Infinite if it is too large.
    fn to_double(&self) -> f64 {
        self.to_string().parse().unwrap_or(f64::NAN)
    }

    /// About where the first digit of its logarithm stands.
    fn ln_digits(&self) -> Result<i32, SqlError> {
        SqlError::check_logarithm(self.sign())?;
        let excess = self.add(&(-1).into())?;
        if excess.to_double().abs() <= 0.1 {
            return Ok(if excess.sign().is_eq() {
                0
            } else {
                excess.whole_digits() - 1
            });
        }
        let (mantissa, exponent) = self.normalised();
        let ln = pxfm::f_log(mantissa.to_double()) + f64::from(exponent) * LN_10;
        Ok(pxfm::f_log10(ln.abs()) as i32)
    }

    /// A number from 1 up to 10, and the power of ten that multiplies it.
    fn normalised(&self) -> (Self, i32) {
        let exponent = self.whole_digits() - 1;
        (
            Self {
                coefficient: self.coefficient.clone(),
                scale: self.scale + exponent,
            },
            exponent,
        )
    }
}

/// Euclid's algorithm, which unlike the library's can be stopped between its steps.
fn gcd(left: &Coefficient, right: &Coefficient) -> Coefficient {
    let (mut left, mut right) = (left.abs(), right.abs());
    while right.sign().is_ne() {
        (right, left) = (left.remainder(&right), right);
    }
    left
}

fn scale_for(whole_digits: i32, operands: &[&Numeric]) -> i32 {
    let scales = operands.iter().map(|operand| operand.scale);
    scales
        .fold(QUOTIENT_DIGITS - whole_digits, i32::max)
        .min(MAX_QUOTIENT_SCALE)
}

/// `exponent` gives, to any precision, the number that `estimate` is near.
fn exp(
    estimate: f64,
    operands: &[&Numeric],
    exponent: impl Fn(Fixed) -> BigInt,
) -> Result<Numeric, SqlError> {
    if estimate >= MAX_EXPONENT {
        return Err(overflow());
    }
    let whole_digits = (estimate.max(-MAX_EXPONENT) * LOG10_E) as i32;
    let scale = scale_for(whole_digits, operands);
    let fixed = Fixed(scale + whole_digits.max(0) + SPARE_PLACES);
    let power = if estimate > -MAX_EXPONENT {
        fixed.exp(&exponent(fixed))
    } else {
        BigInt::ZERO
    };
    fixed.rounded(power, scale)
}

/// Arithmetic on integers that stand for numbers with this many places.
#[derive(Clone, Copy)]
struct Fixed(i32);

impl Fixed {
    /// Charges for that many multiplications or divisions.
    fn charge(self, count: usize) {
        let words = words_for(self.0.unsigned_abs() as usize);
        (0..count).for_each(|_| charge_product(words, words));
    }

    fn one(self) -> BigInt {
        self.charge(1);
        BigInt::from(10).pow(self.0.unsigned_abs())
    }

    fn of(self, number: &Numeric) -> BigInt {
        number
            .coefficient_at(self.0, Rounding::TowardZero)
            .big()
            .into_owned()
    }

    fn rounded(self, number: BigInt, scale: i32) -> Result<Numeric, SqlError> {
        let exact = Numeric {
            coefficient: number.into(),
            scale: self.0,
        };
        exact.round(scale, Rounding::HalfAwayFromZero)
    }

    /// Taylor's series for a small fraction of the exponent, squared back up.
    fn exp(self, exponent: &BigInt) -> BigInt {
        const HALVINGS: u32 = 24;
        let (one, fraction) = (self.one(), exponent >> HALVINGS);
        let (mut sum, mut term, mut index) = (BigInt::ZERO, one.clone(), 0_u32);
        while term != BigInt::ZERO {
            self.charge(3);
            index += 1;
            sum += &term;
            term = term * &fraction / &one / index;
        }
        self.charge(2 * HALVINGS as usize);
        (0..HALVINGS).fold(sum, |root, _| &root * &root / &one)
    }

    fn ln(self, number: &Numeric) -> BigInt {
        let (mantissa, exponent) = number.normalised();
        self.ln_of_small(self.of(&mantissa)) + self.ln_of_small(self.one() * 10) * exponent
    }

    /// The series for `2 atanh((x - 1) / (x + 1))`, of a root that is close to 1.
    fn ln_of_small(self, number: BigInt) -> BigInt {
        const ROOTS: u32 = 12;
        let one = self.one();
        self.charge(16 * ROOTS as usize);
        let near_one = (0..ROOTS).fold(number, |it, _| (it * &one).sqrt());
        let mut power = (&near_one - &one) * &one / (&near_one + &one);
        let (square, mut sum, mut index) = (&power * &power / &one, BigInt::ZERO, 1_u32);
        while power != BigInt::ZERO {
            self.charge(3);
            sum += &power / index;
            (power, index) = (power * &square / &one, index + 2);
        }
        sum << (ROOTS + 1)
    }
}

/// The complaints that numerics and floats have in common.
impl SqlError {
    pub(crate) fn bad_power(message: &str) -> Self {
        Self::new(SqlState::INVALID_ARGUMENT_FOR_POWER_FUNCTION, message)
    }

    /// Given how the base and the exponent compare with zero.
    pub(crate) fn check_power(
        base: Ordering,
        exponent: Ordering,
        is_whole: bool,
    ) -> Result<(), Self> {
        match (base, exponent) {
            (Ordering::Equal, Ordering::Less) => Err(Self::bad_power(
                "zero raised to a negative power is undefined",
            )),
            (Ordering::Less, _) if !is_whole => Err(Self::bad_power(
                "a negative number raised to a non-integer power yields a complex result",
            )),
            _ => Ok(()),
        }
    }

    pub(crate) fn check_logarithm(sign: Ordering) -> Result<(), Self> {
        let message = match sign {
            Ordering::Less => "cannot take logarithm of a negative number",
            Ordering::Equal => "cannot take logarithm of zero",
            Ordering::Greater => return Ok(()),
        };
        Err(Self::new(SqlState::INVALID_ARGUMENT_FOR_LOGARITHM, message))
    }
}

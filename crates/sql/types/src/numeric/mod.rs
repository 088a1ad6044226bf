//! PostgreSQL's `numeric`: exact decimals that remember how many places they show.
//!
//! Results have PostgreSQL's digits, scale and limits. NaN equals itself, sorts above every number,
//! and comes out of whatever it goes into. See [`special`] for that and the infinities.

mod coefficient;
mod formats;
mod powers;
mod precision;
mod special;

use std::cmp::Ordering;

use self::coefficient::Coefficient;
pub(crate) use self::formats::Scientific;
pub(crate) use self::precision::Precision;
use crate::{SqlError, SqlState};

/// The most digits before the point.
const MAX_WHOLE_DIGITS: i32 = 131_072;
/// The most digits after it.
const MAX_SCALE: i32 = 16_383;
/// Marks NaN.
const NAN_SCALE: i32 = -1;
/// Marks the infinity that has the coefficient's sign.
const INFINITE_SCALE: i32 = -2;
/// A quotient aims for this many significant digits, but is given no more places than that.
const QUOTIENT_DIGITS: i32 = 16;
const MAX_QUOTIENT_SCALE: i32 = 1000;
/// PostgreSQL counts in groups of four digits, which shows in quotients and in the binary format.
const GROUP_DIGITS: i32 = 4;

/// The number `coefficient / 10^scale`. It compares by value, so 1.0 equals 1.00.
#[derive(Clone, Debug)]
pub struct Numeric {
    coefficient: Coefficient,
    /// From 0 to [`MAX_SCALE`], unless it is [special](special).
    scale: i32,
}

#[derive(Clone, Copy)]
pub(crate) enum Rounding {
    HalfAwayFromZero,
    TowardZero,
    Ceiling,
    Floor,
}

impl Numeric {
    /// Checks the limits. A negative `scale` stands for zeros before the point.
    #[inline]
    fn new(coefficient: Coefficient, scale: i32) -> Result<Self, SqlError> {
        match (&coefficient, scale) {
            (Coefficient::Small(_), 0..=MAX_SCALE) => Ok(Self { coefficient, scale }),
            _ => Self::unusual(coefficient, scale),
        }
    }

    fn unusual(coefficient: Coefficient, scale: i32) -> Result<Self, SqlError> {
        // Counting digits is slow, so first ask whether there is room for too many.
        let allowed_digits = i64::from(MAX_WHOLE_DIGITS) + i64::from(scale);
        let is_too_large = i64::from(coefficient.most_digits()) > allowed_digits
            && coefficient.sign().is_ne()
            && i64::from(coefficient.digit_count()) > allowed_digits;
        if is_too_large || scale > MAX_SCALE {
            return Err(overflow());
        }
        Ok(Self {
            coefficient: coefficient.append_zeros(scale.min(0).unsigned_abs()),
            scale: scale.max(0),
        })
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        self.coefficient.heap_bytes()
    }

    pub(crate) fn scale(&self) -> i32 {
        self.scale
    }

    /// How this compares with zero.
    pub(crate) fn sign(&self) -> Ordering {
        self.coefficient.sign()
    }

    /// The integer that is left if the point is taken out.
    pub(crate) fn unscaled(&self) -> Self {
        self.with_places(0)
    }

    /// The same digits, of which `scale` follow the point. More than [`MAX_SCALE`] may, but only in
    /// the middle of a calculation.
    pub(crate) fn with_places(&self, scale: i32) -> Self {
        let coefficient = self.coefficient.clone();
        Self { coefficient, scale }
    }

    /// This, times ten to the power of `places`.
    pub(crate) fn append_zeros(&self, places: u32) -> Result<Self, SqlError> {
        Self::new(self.coefficient.append_zeros(places), self.scale)
    }

    /// The nearest integer, if it fits.
    pub(crate) fn to_integer(&self) -> Option<i128> {
        self.is_finite()
            .then(|| self.coefficient_at(0, Rounding::HalfAwayFromZero).small())?
    }

    pub(crate) fn negate(&self) -> Self {
        if self.is_nan() {
            return Self::nan();
        }
        Self {
            coefficient: self.coefficient.negate(),
            scale: self.scale,
        }
    }

    pub(crate) fn abs(&self) -> Self {
        Self {
            coefficient: self.coefficient.abs(),
            scale: self.scale,
        }
    }

    pub(crate) fn add(&self, other: &Self) -> Result<Self, SqlError> {
        if let Some(sum) = self.unless_finite(other, |a, b| a + b) {
            return Ok(sum);
        }
        let (left, right, scale) = self.align(other);
        Self::new(left.add(&right), scale)
    }

    pub(crate) fn multiply(&self, other: &Self) -> Result<Self, SqlError> {
        if let Some(product) = self.unless_finite(other, |a, b| a * b) {
            return Ok(product);
        }
        let exact = Self {
            coefficient: self.coefficient.multiply(&other.coefficient),
            scale: self.scale + other.scale,
        };
        exact.round(exact.scale, Rounding::HalfAwayFromZero)
    }

    pub(crate) fn divide(&self, divisor: &Self) -> Result<Self, SqlError> {
        if let Some(quotient) = self.unless_finite(divisor, |a, b| a / b) {
            let is_defined = self.is_nan() || divisor.sign().is_ne();
            return is_defined
                .then_some(quotient)
                .ok_or_else(SqlError::division_by_zero);
        }
        let scale = self.quotient_scale(divisor);
        self.divide_to(divisor, scale, Rounding::HalfAwayFromZero)
    }

    /// The quotient, rounded to `scale` places.
    pub(crate) fn divide_to(
        &self,
        divisor: &Self,
        scale: i32,
        rounding: Rounding,
    ) -> Result<Self, SqlError> {
        if divisor.sign().is_eq() {
            return Err(SqlError::division_by_zero());
        }
        let (dividend, divisor, _) = self.align(divisor);
        let dividend = dividend.append_zeros(scale.unsigned_abs());
        Self::new(rounding.divide(&dividend, &divisor), scale)
    }

    pub(crate) fn remainder(&self, divisor: &Self) -> Result<Self, SqlError> {
        if self.is_nan() || divisor.is_nan() {
            return Ok(Self::nan());
        }
        if divisor.sign().is_eq() {
            return Err(SqlError::division_by_zero());
        }
        if !self.is_finite() || !divisor.is_finite() {
            return Ok(if self.is_finite() {
                self.clone()
            } else {
                Self::nan()
            });
        }
        let (dividend, divisor, scale) = self.align(divisor);
        Self::new(dividend.remainder(&divisor), scale)
    }

    /// Rounds to `scale` places, or to tens, hundreds and so on if that is negative.
    pub(crate) fn round(&self, scale: i32, rounding: Rounding) -> Result<Self, SqlError> {
        if !self.is_finite() {
            return Ok(self.clone());
        }
        let scale = scale.clamp(-MAX_WHOLE_DIGITS - 1, MAX_SCALE);
        Self::new(self.coefficient_at(scale, rounding), scale)
    }

    fn coefficient_at(&self, scale: i32, rounding: Rounding) -> Coefficient {
        let places = scale.abs_diff(self.scale);
        if scale >= self.scale {
            return self.coefficient.append_zeros(places);
        }
        rounding.divide(&self.coefficient, &Coefficient::power_of_ten(places))
    }

    /// Both coefficients at the larger scale, and that scale.
    fn align(&self, other: &Self) -> (Coefficient, Coefficient, i32) {
        let scale = self.scale.max(other.scale);
        let widen = |it: &Self| it.coefficient.append_zeros(scale.abs_diff(it.scale));
        (widen(self), widen(other), scale)
    }

    /// PostgreSQL's rule, which guesses the quotient's size from the operands' leading groups.
    fn quotient_scale(&self, divisor: &Self) -> i32 {
        let (weight, group) = self.leading_group();
        let (divisor_weight, divisor_group) = divisor.leading_group();
        let starts_lower = group.compare(&divisor_group).is_le();
        let quotient_weight = weight - divisor_weight - i32::from(starts_lower);
        (QUOTIENT_DIGITS - quotient_weight * GROUP_DIGITS)
            .max(self.scale)
            .max(divisor.scale)
            .min(MAX_QUOTIENT_SCALE)
    }

    /// The first digit in base 10,000, after the power of 10,000 that it stands for.
    fn leading_group(&self) -> (i32, Coefficient) {
        if self.sign().is_eq() {
            return (0, Coefficient::from(0));
        }
        let weight = (self.whole_digits() - 1).div_euclid(GROUP_DIGITS);
        let group = self.coefficient_at(-weight * GROUP_DIGITS, Rounding::TowardZero);
        (weight, group.abs())
    }

    /// How far before the point the digits start: 2 for 12.3, and -1 for 0.05.
    fn whole_digits(&self) -> i32 {
        self.coefficient.digit_count() - self.scale
    }
}

impl Rounding {
    fn divide(self, dividend: &Coefficient, divisor: &Coefficient) -> Coefficient {
        let remainder = dividend.remainder(divisor);
        // Which way the exact quotient lies from the truncated one.
        let step = remainder.sign() as i128 * divisor.sign() as i128;
        let takes_step = match self {
            Self::HalfAwayFromZero => remainder
                .add(&remainder)
                .abs()
                .compare(&divisor.abs())
                .is_ge(),
            Self::TowardZero => false,
            Self::Ceiling => step > 0,
            Self::Floor => step < 0,
        };
        let truncated = dividend.divide(divisor);
        if takes_step {
            truncated.add(&step.into())
        } else {
            truncated
        }
    }
}

fn overflow() -> SqlError {
    SqlError::new(
        SqlState::NUMERIC_VALUE_OUT_OF_RANGE,
        "value overflows numeric format",
    )
}

impl From<i128> for Numeric {
    fn from(integer: i128) -> Self {
        Self {
            coefficient: integer.into(),
            scale: 0,
        }
    }
}

impl Ord for Numeric {
    fn cmp(&self, other: &Self) -> Ordering {
        if self.scale == other.scale {
            return self.coefficient.compare(&other.coefficient);
        }
        if !self.is_finite() || !other.is_finite() {
            let rank = |it: &Self| {
                (
                    it.is_nan(),
                    if it.is_finite() {
                        Ordering::Equal
                    } else {
                        it.sign()
                    },
                )
            };
            return rank(self).cmp(&rank(other));
        }
        // Aligning is slow when the scales lie far apart, and then the sizes mostly decide.
        let whole_digits = |it: &Self| it.coefficient.most_digits() - it.scale;
        let lead = whole_digits(self) - whole_digits(other);
        if self.sign() != other.sign() || self.sign().is_eq() {
            return self.sign().cmp(&other.sign());
        } else if lead.abs() > 1 {
            return (lead * self.sign() as i32).cmp(&0);
        }
        let (left, right, _) = self.align(other);
        left.compare(&right)
    }
}

impl PartialOrd for Numeric {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Numeric {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Numeric {}

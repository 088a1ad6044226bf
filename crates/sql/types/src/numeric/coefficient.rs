//! Integers of any size, which stay off the heap while they fit in 128 bits.
//!
//! Work on larger ones is charged before it is done, by their lengths in 64-bit words.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::f64::consts::LOG10_2;
use std::fmt;
use std::sync::Arc;

use base::effort::spend;
use num_bigint::{BigInt, Sign};
use smallvec::SmallVec;

const DIGITS_IN_A_WORD: usize = 19;
/// What any operation on the heap costs, however short its operands.
const EFFORT_FOR_A_RESULT: usize = 128;

/// Charges for multiplying numbers of these many words, or for a division with such a quotient and divisor.
pub(super) fn charge_product(left: usize, right: usize) {
    spend(EFFORT_FOR_A_RESULT + 2 * (left + 1) * (right + 1));
}

pub(super) fn words_for(digits: usize) -> usize {
    digits.div_ceil(DIGITS_IN_A_WORD)
}

fn words(big: &BigInt) -> usize {
    big.bits().div_ceil(u64::BITS.into()) as usize
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Coefficient {
    /// An `i128`, held as bytes because its alignment would make every value half as large again.
    Small([u8; 16]),
    /// Only ever what `Small` cannot hold.
    Big(Arc<BigInt>),
}

impl From<i128> for Coefficient {
    fn from(small: i128) -> Self {
        Self::Small(small.to_le_bytes())
    }
}

impl From<BigInt> for Coefficient {
    fn from(big: BigInt) -> Self {
        i128::try_from(&big).map_or_else(|_| Self::Big(Arc::new(big)), Self::from)
    }
}

/// Reads each half of a long number by itself, since the library takes quadratic time.
fn read_digits(digits: &str) -> Option<BigInt> {
    const MAX_SHORT_DIGITS: usize = 4096;
    if digits.len() <= MAX_SHORT_DIGITS {
        return digits.parse().ok();
    }
    let (high, low) = digits.split_at_checked(digits.len() / 2)?;
    let shift = BigInt::from(10).pow(low.len() as u32);
    Some(read_digits(high)? * shift + read_digits(low)?)
}

impl Coefficient {
    pub(super) fn power_of_ten(exponent: u32) -> Self {
        let small = 10_i128.checked_pow(exponent);
        small.map_or_else(|| Self::from(10).power(exponent), Self::from)
    }

    pub(super) fn power(&self, exponent: u32) -> Self {
        let half = (self.big().bits() * u64::from(exponent) / 128) as usize;
        charge_product(half, half);
        self.big().pow(exponent).into()
    }

    /// Reads one or more decimal digits.
    pub(super) fn from_digits(digits: &str) -> Option<Self> {
        if let Ok(small) = digits.parse::<i128>() {
            return Some(small.into());
        }
        charge_product(words_for(digits.len()), words_for(digits.len()) / 2);
        read_digits(digits).map(Self::from)
    }

    /// Reads little-endian two's complement.
    pub(super) fn from_bytes(bytes: &[u8]) -> Self {
        if bytes.len() > size_of::<i128>() {
            return BigInt::from_signed_bytes_le(bytes).into();
        }
        let is_negative = bytes.last().is_some_and(|&top| top >= 0x80);
        let mut small = [if is_negative { 0xff } else { 0 }; 16];
        small[..bytes.len()].copy_from_slice(bytes);
        Self::Small(small)
    }

    /// The shortest input to [`Self::from_bytes`] that is not empty.
    pub(super) fn to_bytes(&self) -> SmallVec<[u8; 24]> {
        let Some(small) = self.small() else {
            return self.big().to_signed_bytes_le().into();
        };
        let bits = i128::BITS - (small ^ (small >> 127)).leading_zeros();
        SmallVec::from_slice(&small.to_le_bytes()[..=bits as usize / 8])
    }

    pub(super) fn small(&self) -> Option<i128> {
        match self {
            Self::Small(bytes) => Some(i128::from_le_bytes(*bytes)),
            Self::Big(_) => None,
        }
    }

    pub(super) fn big(&self) -> Cow<'_, BigInt> {
        match self {
            Self::Small(bytes) => Cow::Owned(i128::from_le_bytes(*bytes).into()),
            Self::Big(big) => Cow::Borrowed(big),
        }
    }

    pub(super) fn heap_bytes(&self) -> usize {
        match self {
            Self::Small(_) => 0,
            Self::Big(big) => big.bits().div_ceil(8) as usize,
        }
    }

    /// How this compares with zero.
    pub(super) fn sign(&self) -> Ordering {
        match self {
            Self::Small(bytes) => i128::from_le_bytes(*bytes).cmp(&0),
            Self::Big(big) => big.sign().cmp(&Sign::NoSign),
        }
    }

    /// How many decimal digits this has. Zero has none.
    pub(super) fn digit_count(&self) -> i32 {
        match self.small() {
            Some(small) => small
                .unsigned_abs()
                .checked_ilog10()
                .map_or(0, |log| log as i32 + 1),
            None => {
                let most = self.most_digits();
                let least_with_most = Self::power_of_ten(most as u32 - 1);
                most - i32::from(self.abs().compare(&least_with_most).is_lt())
            }
        }
    }

    /// Its number of digits, or one more. This takes no time.
    pub(super) fn most_digits(&self) -> i32 {
        let bits = match self.small() {
            Some(small) => (u128::BITS - small.unsigned_abs().leading_zeros()).into(),
            None => self.big().bits(),
        };
        (bits as f64 * LOG10_2) as i32 + 1
    }

    fn combine(
        &self,
        other: &Self,
        small: impl FnOnce(i128, i128) -> Option<i128>,
        big: impl FnOnce(&BigInt, &BigInt) -> BigInt,
    ) -> Self {
        let operands = self.small().zip(other.small());
        match operands.and_then(|(left, right)| small(left, right)) {
            Some(result) => result.into(),
            None => big(&self.big(), &other.big()).into(),
        }
    }

    pub(super) fn add(&self, other: &Self) -> Self {
        self.combine(other, i128::checked_add, |left, right| {
            charge_product(words(left).max(words(right)), 0);
            left + right
        })
    }

    pub(super) fn multiply(&self, other: &Self) -> Self {
        self.combine(other, i128::checked_mul, |left, right| {
            charge_product(words(left), words(right));
            left * right
        })
    }

    /// Rounds toward zero. The divisor must not be zero.
    pub(super) fn divide(&self, divisor: &Self) -> Self {
        self.combine(divisor, i128::checked_div, |left, right| {
            charge_product(words(left).saturating_sub(words(right)), words(right));
            left / right
        })
    }

    /// What [`Self::divide`] leaves over.
    pub(super) fn remainder(&self, divisor: &Self) -> Self {
        self.combine(divisor, i128::checked_rem, |left, right| {
            charge_product(words(left).saturating_sub(words(right)), words(right));
            left % right
        })
    }

    pub(super) fn negate(&self) -> Self {
        self.multiply(&Self::from(-1))
    }

    pub(super) fn abs(&self) -> Self {
        self.multiply(&Self::from(self.sign() as i128))
    }

    pub(super) fn append_zeros(&self, count: u32) -> Self {
        if count == 0 || self.sign().is_eq() {
            return self.clone();
        }
        self.multiply(&Self::power_of_ten(count))
    }

    pub(super) fn compare(&self, other: &Self) -> Ordering {
        match self.small().zip(other.small()) {
            Some((left, right)) => left.cmp(&right),
            None => self.big().cmp(&other.big()),
        }
    }
}

impl fmt::Display for Coefficient {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.small() {
            Some(small) => small.fmt(f),
            None => {
                let big = self.big();
                charge_product(words(&big), words(&big));
                big.fmt(f)
            }
        }
    }
}

//! Variance and standard deviation.

use serde::{Deserialize, Serialize};

use crate::numeric::Rounding;
use crate::{Numeric, SqlError, Value, float};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Spread {
    PopulationVariance,
    SampleVariance,
    PopulationDeviation,
    SampleDeviation,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Moments {
    Empty,
    /// A square may have more places than a numeric can, so `squares` is held without its point. It
    /// has twice as many places as `sum`.
    Exact {
        count: u64,
        sum: Numeric,
        squares: Numeric,
    },
    /// Subtracting large sums would lose every digit, so these squares are of the distances from
    /// the mean (Youngs and Cramer, 1971).
    Rounded {
        count: f64,
        sum: f64,
        squares: f64,
    },
    /// One of the numerics was not finite.
    Undefined,
}

impl Moments {
    pub(super) fn of(value: &Value) -> Result<Self, SqlError> {
        Ok(match value {
            _ if value.is_special() => Self::Undefined,
            Value::Numeric(sum) => Self::Exact {
                count: 1,
                squares: square_unscaled(sum)?,
                sum: sum.clone(),
            },
            Value::Integer(integer) => Self::of(&Numeric::from(i128::from(*integer)).into())?,
            Value::Double(sum) => {
                let squares = if sum.0.is_finite() { 0.0 } else { f64::NAN };
                Self::Rounded {
                    count: 1.0,
                    sum: sum.0,
                    squares,
                }
            }
            _ => return Err(SqlError::ill_typed()),
        })
    }

    pub(super) fn merge(&mut self, other: Self) -> Result<(), SqlError> {
        match (&mut *self, other) {
            (_, Self::Empty) | (Self::Undefined, _) => {}
            (Self::Empty, other) | (_, other @ Self::Undefined) => *self = other,
            (
                Self::Exact {
                    count,
                    sum,
                    squares,
                },
                Self::Exact {
                    count: n,
                    sum: x,
                    squares: xx,
                },
            ) => {
                let total = sum.add(&x)?;
                let zeros = |part: &Numeric| 2 * total.scale().abs_diff(part.scale());
                *squares = (squares.append_zeros(zeros(sum))?).add(&xx.append_zeros(zeros(&x))?)?;
                (*count, *sum) = (count.saturating_add(n), total);
            }
            (
                Self::Rounded {
                    count,
                    sum,
                    squares,
                },
                Self::Rounded {
                    count: n,
                    sum: x,
                    squares: xx,
                },
            ) => {
                let (all, total) = (*count + n, *sum + x);
                let between = match n {
                    1.0 => (x * all - total).powi(2) / (all * *count),
                    _ => *count * n * (*sum / *count - x / n).powi(2) / all,
                };
                *squares = float::check_overflow(*squares + xx + between, &[*sum, x])?;
                (*count, *sum) = (all, total);
            }
            _ => return Err(SqlError::ill_typed()),
        }
        Ok(())
    }

    pub(super) fn finish(&self, spread: Spread) -> Result<Value, SqlError> {
        let lost = u8::from(matches!(
            spread,
            Spread::SampleVariance | Spread::SampleDeviation
        ));
        let is_root = matches!(
            spread,
            Spread::PopulationDeviation | Spread::SampleDeviation
        );
        match self {
            Self::Rounded { count, squares, .. } if *count > lost.into() => {
                let variance = squares / (count - f64::from(lost));
                Ok(if is_root { variance.sqrt() } else { variance }.into())
            }
            Self::Exact {
                count,
                sum,
                squares,
            } if *count > lost.into() => {
                let [count, freedom] =
                    [0, lost].map(|less| Numeric::from(i128::from(*count) - i128::from(less)));
                let scatter = count
                    .multiply(squares)?
                    .add(&square_unscaled(sum)?.negate())?;
                let scatter = scatter.with_places(2 * sum.scale());
                if scatter.sign().is_le() {
                    return Ok(scatter.abs().round(0, Rounding::TowardZero)?.into());
                }
                let variance = scatter.divide(&count.multiply(&freedom)?)?;
                Ok(if is_root {
                    variance.root_to(variance.scale())?
                } else {
                    variance
                }
                .into())
            }
            Self::Undefined => Ok(Numeric::nan().into()),
            _ => Ok(Value::Null),
        }
    }
}

fn square_unscaled(number: &Numeric) -> Result<Numeric, SqlError> {
    let digits = number.unscaled();
    digits.multiply(&digits)
}

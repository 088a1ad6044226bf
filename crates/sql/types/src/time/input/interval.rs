//! Reads intervals as PostgreSQL and the SQL standard write them: `1 day 2 hours ago`, `1-2`,
//! `3 04:05:06`.

use super::tokens::{self, Kind, Pair, Token, leading_number};
use super::{Flaw, require};
use crate::SqlError;
use crate::time::unit::Unit;
use crate::time::{DAY, DAYS_IN_MONTH, HOUR, Interval, IntervalFields, MINUTE, SECOND};

/// The parts read so far.
#[derive(Default)]
pub(super) struct Sum {
    years: i32,
    months: i32,
    days: i32,
    micros: i64,
}

/// A number, as its whole part and a fraction of the same sign.
#[derive(Clone, Copy)]
pub(super) struct Amount(pub i64, pub f64);

fn add_scaled<T>(total: &mut T, count: i64, scale: i64) -> Result<(), Flaw>
where
    T: Copy + Into<i128> + TryFrom<i128>,
{
    let product = i128::from(count) * i128::from(scale);
    T::try_from(product).or(Err(Flaw::FieldOverflow))?;
    *total = T::try_from((*total).into() + product).or(Err(Flaw::FieldOverflow))?;
    Ok(())
}

impl Sum {
    /// A fraction spills into smaller units, except that one of a year is rounded to months.
    pub fn add(&mut self, Amount(whole, fraction): Amount, unit: Unit) -> Result<(), Flaw> {
        let mut years = |years: i64| {
            add_scaled(&mut self.years, whole, years)?;
            let months = (fraction * years as f64 * 12.0).round_ties_even();
            add_scaled(&mut self.months, months as i64, 1)
        };
        match unit {
            Unit::Microsecond => self.add_micros(whole, fraction, 1),
            Unit::Millisecond => self.add_micros(whole, fraction, 1000),
            Unit::Second => self.add_micros(whole, fraction, SECOND),
            Unit::Minute => self.add_micros(whole, fraction, MINUTE),
            Unit::Hour => self.add_micros(whole, fraction, HOUR),
            Unit::Day => self.add_days(whole, fraction, 1),
            Unit::Week => self.add_days(whole, fraction, 7),
            Unit::Year => years(1),
            Unit::Decade => years(10),
            Unit::Century => years(100),
            Unit::Millennium => years(1000),
            Unit::Month => {
                add_scaled(&mut self.months, whole, 1)?;
                self.add_days(0, fraction, DAYS_IN_MONTH)
            }
            _ => Err(Flaw::Syntax),
        }
    }

    fn add_days(&mut self, whole: i64, fraction: f64, scale: i64) -> Result<(), Flaw> {
        let spilt = fraction * scale as f64;
        add_scaled(&mut self.days, whole, scale)?;
        add_scaled(&mut self.days, spilt as i64, 1)?;
        self.add_micros(0, spilt.fract(), DAY)
    }

    fn add_micros(&mut self, whole: i64, fraction: f64, scale: i64) -> Result<(), Flaw> {
        let spilt = fraction * scale as f64;
        let rounding = i64::from(spilt.fract() > 0.5) - i64::from(spilt.fract() < -0.5);
        add_scaled(&mut self.micros, whole, scale)?;
        add_scaled(&mut self.micros, spilt as i64 + rounding, 1)
    }

    fn negate(self) -> Option<Self> {
        Some(Self {
            years: self.years.checked_neg()?,
            months: self.months.checked_neg()?,
            days: self.days.checked_neg()?,
            micros: self.micros.checked_neg()?,
        })
    }

    pub fn finish(self) -> Result<Interval, SqlError> {
        let months = i64::from(self.years) * 12 + i64::from(self.months);
        Interval::new(months, self.days.into(), self.micros.into())
    }
}

/// Reads from right to left, so that each unit is met before its number.
pub(super) fn read(tokens: &[Token], fields: IntervalFields) -> Result<Sum, Flaw> {
    let (mut sum, mut unit, mut is_ago) = (Sum::default(), Some(fields.last()), false);
    // A bit for each unit that has been given.
    let mut given = 0_u32;
    for token in tokens.iter().rev() {
        let sign = if token.is_negative { -1 } else { 1 };
        let (smallest, largest) = match token.kind {
            Kind::Word if token.text == "ago" => {
                (is_ago, unit) = (true, None);
                continue;
            }
            Kind::Word => {
                let named = Unit::from_lowercase(token.text).filter(|it| *it < Unit::Epoch);
                unit = Some(named.filter(|_| !token.is_negative).ok_or(Flaw::Syntax)?);
                continue;
            }
            Kind::Clock | Kind::Signed if token.text.contains(':') => {
                sum.micros = sign * clock(token, fields)?;
                unit = Some(Unit::Day);
                (Unit::Microsecond, Unit::Hour)
            }
            _ => {
                let (amount, counted) = amount(token.text, sign, unit)?;
                sum.add(amount, counted)?;
                unit = Some(if counted == Unit::Hour {
                    Unit::Day
                } else {
                    counted
                });
                match counted {
                    Unit::Second if amount.1 != 0.0 => (Unit::Microsecond, counted),
                    _ => (counted, counted),
                }
            }
        };
        let bits = (2 << largest as u32) - (1 << smallest as u32);
        require(given & bits == 0, Flaw::Syntax)?;
        given |= bits;
    }
    require(given != 0, Flaw::Syntax)?;
    if is_ago {
        return sum.negate().ok_or(Flaw::FieldOverflow);
    }
    Ok(sum)
}

fn clock(token: &Token, fields: IntervalFields) -> Result<i64, Flaw> {
    let pair = match fields {
        IntervalFields::MINUTE_TO_SECOND => Pair::MinutesAndSeconds,
        _ => Pair::HoursAndMinutes,
    };
    let micros = tokens::clock(token.text, pair).and_then(|(hours, minutes, mut micros)| {
        add_scaled(&mut micros, hours, HOUR)?;
        add_scaled(&mut micros, minutes, MINUTE)?;
        Ok(micros)
    });
    match token.kind {
        Kind::Signed => micros.or(Err(Flaw::Syntax)),
        _ => micros,
    }
}

/// A number of `unit`, or years and months as in `1-2`.
fn amount(text: &str, sign: i64, unit: Option<Unit>) -> Result<(Amount, Unit), Flaw> {
    let (whole, rest) = leading_number(text, i64::MAX)?;
    if let Some(rest) = rest.strip_prefix('-') {
        let (mut months, rest) = leading_number(rest, 11)?;
        require(rest.is_empty(), Flaw::Syntax)?;
        add_scaled(&mut months, whole, 12)?;
        return Ok((Amount(sign * months, 0.0), Unit::Month));
    }
    let amount = Amount(sign * whole, sign as f64 * tokens::fraction(rest)?);
    Ok((amount, unit.ok_or(Flaw::Syntax)?))
}

//! `extract` and `date_part`: one field of a date, a time or an interval.

use super::calendar::{Civil, JULIAN_2000, era, without_year_zero};
use super::unit::Unit;
use super::{DAY, DAYS_IN_MONTH, Date, HOUR, Interval, MINUTE, SECOND, Time, Timestamp, Zone};
use crate::numeric::Rounding;
use crate::{Numeric, SqlError, Type, Value};

const DAY_SECONDS: i64 = DAY / SECOND;
/// 365 days and a quarter.
const YEAR_SECONDS: i64 = 31_557_600;

/// A field, before it has become a numeric or a float.
#[derive(Clone, Copy)]
pub(crate) enum Field {
    Whole(i64),
    /// `whole + parts / 10^places`
    Decimal {
        whole: i64,
        parts: i128,
        places: u32,
    },
    /// Days, and microseconds of a day.
    Julian(i64, i64),
    Infinite {
        is_negative: bool,
    },
    /// One that goes round and round, as the hour does, asked of infinity.
    Undefined,
}

impl Field {
    /// Reads `value` on the clocks of `zone`, if it is a `timestamptz`.
    pub fn of(value: &Value, unit: &str, zone: &Zone) -> Result<Self, SqlError> {
        let ask = |ty, question: &dyn Fn(Unit) -> _| Unit::ask(unit, Unit::Julian, ty, question);
        match value {
            Value::Date(date) => ask(Type::Date, &|unit| of_date(*date, unit)),
            Value::Timestamp(it) => ask(Type::Timestamp, &|unit| of_timestamp(*it, unit, None)),
            Value::TimestampTz(it) => ask(Type::TimestampTz, &|unit| {
                of_timestamp(*it, unit, Some(zone))
            }),
            Value::Time(time) => ask(Type::Time, &|unit| of_time(*time, unit)),
            Value::Interval(interval) => ask(Type::Interval, &|unit| of_interval(*interval, unit)),
            _ => Err(SqlError::ill_typed()),
        }
    }

    pub fn to_numeric(self) -> Result<Option<Numeric>, SqlError> {
        let numeric = |integer: i64| Numeric::from(i128::from(integer));
        Ok(Some(match self {
            Self::Whole(whole) => numeric(whole),
            Self::Decimal {
                whole,
                parts,
                places,
            } => {
                let one = numeric(10_i64.pow(places));
                let parts = Numeric::from(parts);
                numeric(whole).add(&parts.divide_to(
                    &one,
                    places as i32,
                    Rounding::TowardZero,
                )?)?
            }
            Self::Julian(days, micros) => {
                numeric(days).add(&numeric(micros).divide(&numeric(DAY))?)?
            }
            Self::Infinite { is_negative: true } => "-Infinity".parse()?,
            Self::Infinite { is_negative: false } => "Infinity".parse()?,
            Self::Undefined => return Ok(None),
        }))
    }

    pub fn to_float(self) -> Option<f64> {
        Some(match self {
            Self::Whole(whole) => whole as f64,
            Self::Decimal {
                whole,
                parts,
                places,
            } => whole as f64 + parts as f64 / 10_i64.pow(places) as f64,
            Self::Julian(days, micros) => days as f64 + micros as f64 / DAY as f64,
            Self::Infinite { is_negative: true } => f64::NEG_INFINITY,
            Self::Infinite { is_negative: false } => f64::INFINITY,
            Self::Undefined => return None,
        })
    }

    fn seconds(whole: i64, micros: impl Into<i128>) -> Self {
        Self::Decimal {
            whole,
            parts: micros.into(),
            places: 6,
        }
    }
}

fn of_infinity(unit: Unit, is_negative: bool) -> Field {
    match unit {
        Unit::Year | Unit::Decade | Unit::Century | Unit::Millennium => {
            Field::Infinite { is_negative }
        }
        Unit::Epoch | Unit::IsoYear | Unit::Julian => Field::Infinite { is_negative },
        _ => Field::Undefined,
    }
}

fn of_date(date: Date, unit: Unit) -> Option<Field> {
    let days = i64::from(date.0);
    let field = match unit {
        Unit::Epoch => Field::Whole(days * DAY_SECONDS - Timestamp::UNIX_EPOCH.0 / SECOND),
        Unit::Julian => Field::Whole(days + JULIAN_2000),
        _ => of_civil(date.civil(), unit)?,
    };
    Some(if date.is_finite() {
        field
    } else {
        of_infinity(unit, days < 0)
    })
}

fn of_time(time: Time, unit: Unit) -> Option<Field> {
    match unit {
        Unit::Epoch => Some(Field::seconds(0, time.0)),
        _ => of_clock(time.0, unit),
    }
}

fn of_timestamp(timestamp: Timestamp, unit: Unit, zone: Option<&Zone>) -> Option<Field> {
    if !timestamp.is_finite() {
        return Some(of_infinity(unit, timestamp.0 < 0));
    }
    let offset = zone.map(|zone| zone.offset(timestamp));
    let local = offset.map_or(timestamp, |offset| offset.local(timestamp));
    Some(match unit {
        Unit::Zone => Field::Whole(offset?.0),
        Unit::ZoneHour => Field::Whole(offset?.0 / 3600),
        Unit::ZoneMinute => Field::Whole(offset?.0 / 60 % 60),
        Unit::Epoch => Field::seconds(
            0,
            i128::from(timestamp.0) - i128::from(Timestamp::UNIX_EPOCH.0),
        ),
        Unit::Julian => Field::Julian(i64::from(local.date().0) + JULIAN_2000, local.time().0),
        _ => of_clock(local.time().0, unit).or_else(|| of_civil(local.civil(), unit))?,
    })
}

fn of_civil(civil: Civil, unit: Unit) -> Option<Field> {
    Some(Field::Whole(match unit {
        Unit::Day => civil.day,
        Unit::Week => civil.iso_week().1,
        Unit::Month => civil.month,
        Unit::Quarter => (civil.month + 2) / 3,
        Unit::Year => without_year_zero(civil.year),
        Unit::Decade => civil.year.div_euclid(10),
        Unit::Century => era(civil.year, 100),
        Unit::Millennium => era(civil.year, 1000),
        Unit::Weekday => civil.weekday(),
        Unit::IsoWeekday => civil.iso_weekday(),
        Unit::DayOfYear => civil.day_of_year(),
        Unit::IsoYear => without_year_zero(civil.iso_week().0),
        _ => return None,
    }))
}

fn of_clock(micros: i64, unit: Unit) -> Option<Field> {
    let seconds = micros % MINUTE / SECOND;
    Some(match unit {
        Unit::Microsecond => Field::Whole(micros % MINUTE),
        Unit::Millisecond => Field::Decimal {
            whole: seconds * 1000,
            parts: (micros % SECOND).into(),
            places: 3,
        },
        Unit::Second => Field::seconds(seconds, micros % SECOND),
        Unit::Minute => Field::Whole(micros % HOUR / MINUTE),
        Unit::Hour => Field::Whole(micros / HOUR),
        _ => return None,
    })
}

fn of_interval(interval: Interval, unit: Unit) -> Option<Field> {
    let (years, months) = (
        i64::from(interval.months / 12),
        i64::from(interval.months % 12),
    );
    Some(Field::Whole(match unit {
        Unit::Day => interval.days.into(),
        Unit::Month => months,
        Unit::Quarter => months / 3 + 1,
        Unit::Year => years,
        Unit::Decade => years / 10,
        Unit::Century => years / 100,
        Unit::Millennium => years / 1000,
        Unit::Epoch => {
            let days = months * DAYS_IN_MONTH + i64::from(interval.days);
            let seconds = years * YEAR_SECONDS + days * DAY_SECONDS;
            return Some(Field::seconds(seconds, interval.micros));
        }
        _ => return of_clock(interval.micros, unit),
    }))
}

//! `date_trunc`: drops the small parts of a timestamp or an interval.

use super::calendar::Civil;
use super::unit::Unit;
use super::{HOUR, Interval, MINUTE, SECOND, Timestamp, Zone};
use crate::{SqlError, Type};

/// The length of a unit that is less than a day.
fn clock_step(unit: Unit) -> Option<i64> {
    [1, 1000, SECOND, MINUTE, HOUR].get(unit as usize).copied()
}

impl Timestamp {
    /// `ty` is for messages.
    pub(crate) fn truncate(self, unit: &str, zone: &Zone, ty: Type) -> Result<Self, SqlError> {
        if !self.is_finite() {
            return Ok(self);
        }
        let local = zone.local(self);
        Unit::ask(unit, Unit::ZoneMinute, ty, |unit| match clock_step(unit) {
            Some(step) => Some(self.add_micros(-local.0.rem_euclid(step))),
            None => Some(zone.instant(first_day(local.civil(), unit)?, 0)),
        })?
    }
}

fn first_day(civil: Civil, unit: Unit) -> Option<i64> {
    let Civil { year, month, .. } = civil;
    let (year, month) = match unit {
        Unit::Day => return Some(civil.days()),
        Unit::Week => return Some(civil.days() + 1 - civil.iso_weekday()),
        Unit::Month => (year, month),
        Unit::Quarter => (year, month - (month - 1) % 3),
        Unit::Year => (year, 1),
        Unit::Decade => (year - year.rem_euclid(10), 1),
        Unit::Century => (year - (year - 1).rem_euclid(100), 1),
        Unit::Millennium => (year - (year - 1).rem_euclid(1000), 1),
        _ => return None,
    };
    Some(Civil::new(year, month, 1).days())
}

impl Interval {
    pub(crate) fn truncate(self, unit: &str) -> Result<Self, SqlError> {
        Unit::ask(unit, Unit::ZoneMinute, Type::Interval, |unit| {
            self.down_to(unit)
        })
    }

    pub(super) fn down_to(self, unit: Unit) -> Option<Self> {
        let months = match unit {
            Unit::Day => return Some(Self { micros: 0, ..self }),
            Unit::Month => 1,
            Unit::Quarter => 3,
            Unit::Year => 12,
            Unit::Decade => 120,
            Unit::Century => 1200,
            Unit::Millennium => 12_000,
            _ => {
                let micros = self.micros - self.micros % clock_step(unit)?;
                return Some(Self { micros, ..self });
            }
        };
        Some(Self {
            months: self.months - self.months % months,
            ..Self::default()
        })
    }
}

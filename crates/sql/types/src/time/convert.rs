//! The casts among dates, times, timestamps and intervals.

use super::{Interval, Time, Timestamp, Zone};
use crate::{SqlError, Type, Value};

/// `None` if this is no cast between two of the five types.
pub(crate) fn convert(value: &Value, to: Type, zone: &Zone) -> Option<Result<Value, SqlError>> {
    let local = match (value, to) {
        (Value::Time(time), Type::Interval) => {
            return Some(Ok(Interval::from_micros(time.0).into()));
        }
        (Value::Interval(interval), Type::Time) => {
            return Some(Ok(Time(0).add(interval.micros).into()));
        }
        _ if to.category() != Type::Date.category() => return None,
        (Value::Date(date), _) => date.midnight(),
        (Value::Timestamp(local), _) => Ok(*local),
        (Value::TimestampTz(instant), _) => zone.shown(*instant),
        _ => return None,
    };
    Some(local.and_then(|local| match to {
        Type::TimestampTz => zone.instant_of(local).map(Value::TimestampTz),
        _ => Ok(local.typed(to)),
    }))
}

impl Timestamp {
    /// This, or its part, as a value of `ty`. Infinity has no time of day.
    pub(crate) fn typed(self, ty: Type) -> Value {
        match ty {
            Type::Date => self.date().into(),
            Type::Time => self.is_finite().then(|| self.time()).into(),
            Type::Timestamp => Value::Timestamp(self),
            _ => Value::TimestampTz(self),
        }
    }
}

impl Value {
    pub fn as_timestamp(&self) -> Option<Timestamp> {
        match self {
            Self::Timestamp(timestamp) | Self::TimestampTz(timestamp) => Some(*timestamp),
            _ => None,
        }
    }
}

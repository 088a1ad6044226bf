//! Showing values as text.

use std::fmt;

use crate::time::Style;
use crate::{Float, Padded, Value, float};

/// The text of an array or a record can be far larger than the value. At this price, the budget of
/// effort also keeps it within 128 MiB.
const EFFORT_FOR_A_QUOTED_BYTE: usize = 32;

impl Value {
    /// As a session with this style shows it.
    pub fn styled(&self, style: &Style) -> impl fmt::Display {
        fmt::from_fn(move |f| self.write(style, f))
    }

    fn write(&self, style: &Style, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let part = |part: &Value| {
            let text = part.styled(style).to_string();
            base::effort::progress(EFFORT_FOR_A_QUOTED_BYTE * text.len());
            text
        };
        match self {
            Self::Null => f.write_str("null"),
            Self::Boolean(truth) => f.write_str(if *truth { "t" } else { "f" }),
            Self::Integer(integer) => fmt::Display::fmt(integer, f),
            Self::Numeric(numeric) => fmt::Display::fmt(numeric, f),
            Self::Text(text)
            | Self::Padded(Padded(text))
            | Self::Caseless(crate::Caseless(text)) => f.write_str(text),
            Self::Real(Float(number)) => float::write(*number as f32, f32::DIGITS as i32, f),
            Self::Double(Float(number)) => float::write(*number, f64::DIGITS as i32, f),
            Self::Bytes(bytes) => write!(f, "\\x{}", hex::encode(bytes)),
            Self::Uuid(bytes) => {
                let bits = u128::from_be_bytes(*bytes);
                let [b, c, d] = [80, 64, 48].map(|shift| (bits >> shift) as u16);
                let (a, e) = ((bits >> 96) as u32, bits as u64 & (u64::MAX >> 16));
                write!(f, "{a:08x}-{b:04x}-{c:04x}-{d:04x}-{e:012x}")
            }
            Self::Lsn(lsn) => write!(f, "{lsn}"),
            Self::Inet(inet) => write!(f, "{inet}"),
            Self::Date(date) => write!(f, "{date}"),
            Self::Time(time) => write!(f, "{time}"),
            Self::Timestamp(timestamp) => write!(f, "{timestamp}"),
            Self::TimestampTz(instant) => write!(f, "{}", instant.in_zone(&style.zone)),
            Self::Interval(interval) => write!(f, "{}", interval.styled(style.intervals)),
            Self::Jsonb(jsonb) => write!(f, "{jsonb}"),
            Self::Label(label) => f.write_str(&label.name),
            Self::Array(array) => array.write(&part, f),
            Self::Record(record) => record.write(&part, f),
        }
    }
}

/// In UTC, and with `null` as PostgreSQL's error details spell it.
impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write(&Style::default(), f)
    }
}

//! One SQL value.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::json::Jsonb;
use crate::time::{Date, Interval, Time, Timestamp};
use crate::{Array, Float, Inet, Numeric, Record, SqlError, key};

/// A value of any [`Type`](crate::Type). Cloning never copies text.
///
/// `Eq`, `Ord` and `Hash` are those of `GROUP BY` and `ORDER BY`: `NULL` equals itself, 1.0 equals
/// 1.00, and text sorts by its bytes. `Display` is PostgreSQL's text format.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Value {
    Null,
    Boolean(bool),
    /// An integer of any width, or an OID. The width belongs to the column or the expression.
    Integer(i64),
    Numeric(Numeric),
    /// Also varchar, name, `"char"`, json, void, and a bit string's zeros and ones.
    Text(Arc<str>),
    Real(Float),
    Double(Float),
    Padded(Padded),
    Bytes(#[serde(with = "in_one_piece")] Arc<[u8]>),
    Uuid([u8; 16]),
    Inet(Inet),
    Date(Date),
    Time(Time),
    Timestamp(Timestamp),
    TimestampTz(Timestamp),
    Interval(Interval),
    Jsonb(Jsonb),
    Label(Label),
    Array(Arc<Array>),
    Record(Arc<Record>),
    Caseless(Caseless),
    Lsn(crate::Lsn),
}

/// The derived form of a byte string has the same encoding, but goes a byte at a time.
mod in_one_piece {
    use std::sync::Arc;

    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<[u8]>, D::Error> {
        match deserializer.is_human_readable() {
            true => Arc::deserialize(deserializer),
            false => <&[u8]>::deserialize(deserializer).map(Arc::from),
        }
    }
}

// Rows, parameters and messages are all made of these.
const _: () = assert!(size_of::<Value>() == 32);

/// A `char(n)`, whose trailing blanks are shown but not compared.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Padded(pub Arc<str>);

/// A `citext`, which is shown as it was written, and compared in lower case.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Caseless(pub Arc<str>);

impl Caseless {
    pub(crate) fn folded(&self) -> impl Iterator<Item = char> {
        self.0.chars().map(|it| crate::Locale::Utf8.to_lower(it))
    }
}

/// What is ordered by a number and shown by a name: an enum's rank and label, or the OID and the
/// name of a `regclass` or its like.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Label {
    pub number: i64,
    pub name: Arc<str>,
}

impl Padded {
    pub fn trimmed(&self) -> &str {
        self.0.trim_end_matches(' ')
    }
}

/// Derives the other comparisons of a type from one function of two of its values.
macro_rules! ordered_by {
    ($ty:ty, $compare:expr) => {
        impl Ord for $ty {
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let compare: fn(&Self, &Self) -> std::cmp::Ordering = $compare;
                compare(self, other)
            }
        }

        impl PartialOrd for $ty {
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl PartialEq for $ty {
            fn eq(&self, other: &Self) -> bool {
                self.cmp(other).is_eq()
            }
        }

        impl Eq for $ty {}
    };
}
pub(crate) use ordered_by;

ordered_by!(Padded, |left, right| left.trimmed().cmp(right.trimmed()));
ordered_by!(Caseless, |left, right| left.folded().cmp(right.folded()));
ordered_by!(Label, |left, right| left.number.cmp(&right.number));

impl Value {
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    /// Whether nothing can tell the two apart. 1.0 and 1.00 are only equal, and so are 0 and -0.
    pub fn is_identical(&self, other: &Self) -> bool {
        let all = |left: &[Self], right: &[Self]| {
            left.len() == right.len() && left.iter().zip(right).all(|(a, b)| a.is_identical(b))
        };
        match (self, other) {
            (Self::Array(left), Self::Array(right)) => {
                Arc::ptr_eq(left, right)
                    || (left.dimensions() == right.dimensions()
                        && all(left.elements(), right.elements()))
            }
            (Self::Record(left), Self::Record(right)) => {
                left.fields() == right.fields() && all(left.values(), right.values())
            }
            _ if self != other => false,
            (Self::Label(left), Self::Label(right)) => left.name == right.name,
            (Self::Padded(left), Self::Padded(right)) => left.0 == right.0,
            (Self::Caseless(left), Self::Caseless(right)) => left.0 == right.0,
            (Self::Real(left) | Self::Double(left), Self::Real(right) | Self::Double(right)) => {
                left.0.to_bits() == right.0.to_bits()
            }
            (Self::Numeric(_) | Self::Interval(_) | Self::Jsonb(_), _) => {
                self.to_string() == other.to_string()
            }
            _ => true,
        }
    }

    /// Roughly how much memory this takes, for whoever bounds a collection of values.
    pub fn size_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Numeric(numeric) => numeric.heap_bytes(),
                Self::Text(text) | Self::Padded(Padded(text)) | Self::Caseless(Caseless(text)) => {
                    text.len()
                }
                Self::Bytes(bytes) => bytes.len(),
                Self::Jsonb(jsonb) => jsonb.heap_bytes(),
                Self::Label(label) => label.name.len(),
                Self::Array(array) => array.heap_bytes(),
                Self::Record(record) => record.heap_bytes(),
                _ => 0,
            }
    }

    /// Charges for one pass over it, before which the statement may pause.
    #[inline]
    pub fn charge_if_wide(&self) {
        if let bytes @ MIN_WIDE_BYTES.. = self.size_bytes() {
            base::effort::progress(bytes);
        }
    }

    /// This boolean in three-valued logic, where `None` is unknown.
    pub(crate) fn truth(&self) -> Result<Option<bool>, SqlError> {
        match self {
            Self::Null => Ok(None),
            Self::Boolean(truth) => Ok(Some(*truth)),
            _ => Err(SqlError::ill_typed()),
        }
    }

    /// The order inside arrays and records.
    pub(crate) fn compare_nulls_last(&self, other: &Self) -> Ordering {
        let nullness = self.is_null().cmp(&other.is_null());
        nullness.then_with(|| self.cmp(other))
    }
}

/// Hashing or encoding a narrower value is part of what its row is charged.
const MIN_WIDE_BYTES: usize = 256;

impl Hash for Value {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.charge_if_wide();
        match self {
            Self::Integer(integer)
            | Self::Label(Label {
                number: integer, ..
            }) => integer.hash(hasher),
            Self::Text(text) => text.hash(hasher),
            Self::Array(array) => (array.elements(), array.shape()).hash(hasher),
            Self::Record(record) => record.values().hash(hasher),
            _ => key::columns([self]).hash(hasher),
        }
    }
}

macro_rules! conversions {
    ($($from:ty => $convert:expr;)*) => {$(
        impl From<$from> for Value {
            fn from(from: $from) -> Self {
                let convert: fn($from) -> Self = $convert;
                convert(from)
            }
        }
    )*};
}

conversions! {
    bool => Self::Boolean;
    i64 => Self::Integer;
    Numeric => Self::Numeric;
    &str => |text| Self::Text(text.into());
    String => |text| Self::Text(text.into());
    f64 => |number| Self::Double(Float(number));
    &[u8] => |bytes| Self::Bytes(bytes.into());
    Vec<u8> => |bytes| Self::Bytes(bytes.into());
    Date => Self::Date;
    Time => Self::Time;
    Interval => Self::Interval;
    Jsonb => Self::Jsonb;
    Label => Self::Label;
    Array => |array| Self::Array(Arc::new(array));
    Record => |record| Self::Record(Arc::new(record));
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}

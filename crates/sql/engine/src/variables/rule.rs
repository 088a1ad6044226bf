//! The values that a variable may take. One that would not be honoured is refused, never ignored.

use std::time::Duration;

use parser::ast::{Access, IsolationLevel};
use types::time::Zone;
use types::{SqlError, SqlState, Type, Value, wire};

/// A variable that SET and SHOW know. `table` lists them all.
pub struct Variable {
    pub name: &'static str,
    pub default: &'static str,
    pub rule: Rule,
}

#[derive(Clone, Copy)]
pub enum Rule {
    /// None: it states a fact.
    Fact,
    /// Text that is cut to the length of a name, with `?` for each byte that is not printable ASCII.
    Label,
    Boolean,
    /// A boolean, of which only the default can be honoured.
    Fixed,
    OneOf(&'static [&'static str]),
    /// PostgreSQL takes other values too, but only these can be honoured.
    Only(&'static [&'static str]),
    /// The name of a role, which is set only by way of `identity`.
    User,
    /// A list of identifiers.
    Names,
    /// A list of the classes of statement that pgaudit knows.
    AuditedKinds,
    Isolation,
    Encoding,
    DateStyle,
    Zone,
    Span,
    /// Or -1.
    SpanOrNever,
    /// A span of whole seconds.
    Seconds,
    /// An amount of memory.
    Size,
    Count,
    /// A number that is not negative.
    Weight,
    /// How long a commit waits. Each one waits as long as any of these asks.
    Durability,
}

impl Rule {
    /// The kind of value, as `pg_settings` names it.
    pub fn kind(self) -> &'static str {
        match self {
            Self::Boolean | Self::Fixed => "bool",
            Self::OneOf(_) | Self::Isolation | Self::Durability => "enum",
            Self::Span | Self::SpanOrNever | Self::Seconds | Self::Size | Self::Count => "integer",
            Self::Weight => "real",
            _ => "string",
        }
    }

    /// The units in which it may be given, the largest first, and each in terms of the last.
    fn units(self) -> Units {
        match self {
            Self::Span | Self::SpanOrNever => MILLISECONDS_IN,
            Self::Seconds => SECONDS_IN,
            Self::Size => KILOBYTES_IN,
            _ => &[],
        }
    }

    /// The unit in which `pg_settings` gives a value.
    pub fn unit(self) -> Option<&'static str> {
        self.units().last().map(|(name, _)| *name)
    }

    /// An accepted value, in that unit.
    pub fn in_unit(self, text: &str) -> String {
        let amount = self.unit().and_then(|_| amount(text, self.units()));
        amount.map_or_else(|| text.to_owned(), |amount| amount.to_string())
    }
}

impl Variable {
    /// `text` as SHOW is to print it, if it can be honoured in a session of `user`.
    pub fn accept(&self, text: &str) -> Result<String, SqlError> {
        let name = self.name;
        let invalid = || {
            let message = format!("invalid value for parameter \"{name}\": \"{text}\"");
            SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
        };
        let unsupported = || {
            SqlError::unsupported(format_args!("setting \"{name}\" to \"{text}\""))
                .with_hint("Leave it at its default.")
        };
        let among = |words: &[&'static str]| {
            let mut words = words.iter().copied();
            words.find(|word| word.eq_ignore_ascii_case(text))
        };
        let boolean = || match wire::parse(Type::Boolean, text) {
            Ok(Value::Boolean(true)) => Ok("on"),
            Ok(_) => Ok("off"),
            Err(_) => Err(invalid()),
        };
        let lower = text.to_ascii_lowercase();
        let accepted = match self.rule {
            Rule::Fact => {
                let message = format!("parameter \"{name}\" cannot be changed");
                return Err(SqlError::new(SqlState::CANT_CHANGE_RUNTIME_PARAM, message));
            }
            Rule::Label => &label(text),
            Rule::Boolean => boolean()?,
            Rule::Fixed if boolean()? == self.default => self.default,
            Rule::Fixed | Rule::User => return Err(unsupported()),
            Rule::OneOf(words) => among(words).ok_or_else(invalid)?,
            Rule::Only(words) => among(words).ok_or_else(unsupported)?,
            Rule::Names => names(text).map(|_| text).ok_or_else(invalid)?,
            Rule::AuditedKinds => crate::audit::Kinds::of_list(text)
                .map(|_| text)
                .ok_or_else(invalid)?,
            Rule::Isolation => (IsolationLevel::ALL.iter())
                .map(|level| level.name())
                .find(|name| *name == lower)
                .ok_or_else(invalid)?,
            Rule::Encoding => encoding(&lower).ok_or_else(unsupported)?,
            Rule::DateStyle => date_style(&lower).ok_or_else(unsupported)?,
            Rule::Zone => &Zone::canonical_name(text).ok_or_else(invalid)?,
            Rule::SpanOrNever if text.trim() == "-1" => "-1",
            Rule::Span | Rule::SpanOrNever | Rule::Seconds | Rule::Size | Rule::Count => {
                let units = self.rule.units();
                &amount_text(amount(text, units).ok_or_else(invalid)?, units)
            }
            Rule::Weight => &weight(text).ok_or_else(invalid)?.to_string(),
            Rule::Durability => {
                among(&["local", "remote_write", "remote_apply"]).map_or_else(boolean, Ok)?
            }
        };
        Ok(accepted.to_owned())
    }
}

/// The meaning of an accepted value of a variable that names an isolation level.
pub fn isolation(name: &str) -> IsolationLevel {
    IsolationLevel::ALL
        .into_iter()
        .find(|level| level.name() == name)
        .expect("it was accepted")
}

/// The meaning of an accepted value of a variable that says whether to be read-only.
pub fn access(read_only: &str) -> Access {
    match read_only {
        "on" => Access::ReadOnly,
        _ => Access::ReadWrite,
    }
}

fn label(text: &str) -> String {
    const MAX_BYTES: usize = 63;
    let shown = |byte| match byte {
        b' '..=b'~' => char::from(byte),
        _ => '?',
    };
    let kept = &text[..text.floor_char_boundary(MAX_BYTES)];
    kept.bytes().map(shown).collect()
}

fn encoding(name: &str) -> Option<&'static str> {
    // This asks for no conversion, and is what psql sends under the C locale.
    let is_plain = name.replace(|c: char| !c.is_ascii_alphanumeric(), "") == "sqlascii";
    (wire::Encoding::named(name).map(wire::Encoding::name)).or(is_plain.then_some("SQL_ASCII"))
}

/// The names in a list such as `"$user", public`.
pub fn names(list: &str) -> Option<Vec<String>> {
    types::identifier::split(list, ',')
}

pub const DAY_FIRST: &str = "ISO, DMY";
/// A `DateStyle` that leaves the order of day and month as it is.
pub const SAME_ORDER: &str = "ISO";

/// Dates are printed only in the ISO style.
fn date_style(style: &str) -> Option<&'static str> {
    style.split(',').try_fold(SAME_ORDER, |earlier, word| {
        let named = match word.trim() {
            "iso" => earlier,
            "mdy" | "us" | "noneuro" | "noneuropean" | "default" => "ISO, MDY",
            "dmy" | "euro" | "european" => DAY_FIRST,
            _ => return None,
        };
        [SAME_ORDER, named].contains(&earlier).then_some(named)
    })
}

type Units = &'static [(&'static str, u32)];

const MILLISECONDS_IN: Units = &[
    ("d", 86_400_000),
    ("h", 3_600_000),
    ("min", 60_000),
    ("s", 1_000),
    ("ms", 1),
];
const SECONDS_IN: Units = &[("d", 86_400), ("h", 3_600), ("min", 60), ("s", 1)];
const KILOBYTES_IN: Units = &[("TB", 1 << 30), ("GB", 1 << 20), ("MB", 1 << 10), ("kB", 1)];

/// The meaning of an accepted value of a variable that is a span of time.
pub fn span(text: &str) -> Option<Duration> {
    amount(text, MILLISECONDS_IN).map(|milliseconds| Duration::from_millis(milliseconds.into()))
}

fn weight(text: &str) -> Option<f64> {
    let number: f64 = text.trim().parse().ok()?;
    (number.is_finite() && number.is_sign_positive()).then_some(number)
}

/// Splits off a number as C reads it: `010` is octal and `0x10` hexadecimal, unless a fraction follows.
fn leading_number(text: &str) -> Option<(f64, &str)> {
    let unsigned = text.strip_prefix('+').unwrap_or(text);
    let (digits, radix) = match unsigned.as_bytes() {
        [b'0', b'x' | b'X', ..] => (&unsigned[2..], 16),
        [b'0', ..] => (unsigned, 8),
        _ => (unsigned, 10),
    };
    let rest = digits.trim_start_matches(|c: char| c.is_digit(radix));
    if rest.starts_with(['.', 'e', 'E']) {
        let number = text.trim_end_matches(|c: char| !c.is_ascii_digit() && c != '.');
        return Some((weight(number)?, &text[number.len()..]));
    }
    let number = u64::from_str_radix(&digits[..digits.len() - rest.len()], radix).ok()?;
    Some((number as f64, rest))
}

/// Reads a number of one of `units`, and rounds it to the least, which need not be written.
fn amount(text: &str, units: Units) -> Option<u32> {
    let (number, unit) = leading_number(text.trim_ascii())?;
    let amount = match (unit.trim_ascii(), units.last()) {
        ("", _) => number,
        ("us", Some(("ms", _))) | ("ms", Some(("s", _))) => number / 1000.0,
        ("B", Some(("kB", _))) => number / 1024.0,
        (unit, _) => {
            let place = (units.iter()).position(|(name, _)| name.eq_ignore_ascii_case(unit))?;
            // A fraction of a unit is rounded to the next smaller one.
            let step = units.get(place + 1).map_or(1.0, |it| f64::from(it.1));
            (number * f64::from(units[place].1) / step).round_ties_even() * step
        }
    };
    let amount = amount.round_ties_even();
    (amount <= f64::from(i32::MAX)).then_some(amount as u32)
}

/// Prints an amount in the largest unit that divides it.
fn amount_text(amount: u32, units: Units) -> String {
    let fits = |scale: u32| amount >= scale && amount.is_multiple_of(scale);
    match units.iter().find(|(_, scale)| fits(*scale)) {
        Some((unit, scale)) => format!("{}{unit}", amount / scale),
        None => amount.to_string(),
    }
}

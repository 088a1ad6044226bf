//! Reads intervals as ISO 8601 writes them: `P1Y2M3DT4H5M6S`, `P0001-02-03T04:05:06` or
//! `P00010203T040506`.

use super::interval::{Amount, Sum};
use super::{Flaw, require};
use crate::time::unit::Unit;
use crate::wire::split_digits;

/// Beyond this a float no longer holds every whole number.
const MAX_AMOUNT: f64 = 1e15;

/// What stands before the `T`, or after it.
struct Half {
    designators: &'static [(char, Unit)],
    separator: char,
    packed_digits: usize,
}

const CALENDAR: Half = Half {
    designators: &[
        ('Y', Unit::Year),
        ('M', Unit::Month),
        ('D', Unit::Day),
        ('W', Unit::Week),
    ],
    separator: '-',
    packed_digits: 8,
};
const CLOCK: Half = Half {
    designators: &[('H', Unit::Hour), ('M', Unit::Minute), ('S', Unit::Second)],
    separator: ':',
    packed_digits: 6,
};

pub(super) fn read(text: &str) -> Result<Sum, Flaw> {
    let text = text.strip_prefix('P').filter(|it| !it.is_empty());
    let text = text.ok_or(Flaw::Syntax)?;
    let (calendar, clock) = text.split_once('T').unwrap_or((text, ""));
    let mut sum = Sum::default();
    CALENDAR.read(calendar, &mut sum)?;
    CLOCK.read(clock, &mut sum)?;
    Ok(sum)
}

impl Half {
    fn read(&self, mut text: &str, sum: &mut Sum) -> Result<(), Flaw> {
        if text.ends_with(|it: char| it.is_ascii_digit()) {
            return self.read_by_position(text, sum);
        }
        while !text.is_empty() {
            let end = text.find(|it: char| it.is_ascii_uppercase());
            let (number, rest) = text.split_at(end.ok_or(Flaw::Syntax)?);
            let designator = self.designators.iter().find(|it| rest.starts_with(it.0));
            sum.add(amount(number)?, designator.ok_or(Flaw::Syntax)?.1)?;
            text = &rest[1..];
        }
        Ok(())
    }

    fn read_by_position(&self, text: &str, sum: &mut Sum) -> Result<(), Flaw> {
        let (digits, rest) = split_digits(text);
        let parts: Vec<_> = if digits.len() == self.packed_digits && rest.is_empty() {
            let (first, rest) = digits.split_at(digits.len() - 4);
            vec![first, &rest[..2], &rest[2..]]
        } else {
            text.splitn(3, self.separator).collect()
        };
        let mut pairs = parts.into_iter().zip(self.designators);
        pairs.try_for_each(|(number, (_, unit))| sum.add(amount(number)?, *unit))
    }
}

fn amount(text: &str) -> Result<Amount, Flaw> {
    require(!text.starts_with(['+', 'i', 'n']), Flaw::Syntax)?;
    let number: f64 = text.parse().or(Err(Flaw::Syntax))?;
    require(number.abs() <= MAX_AMOUNT, Flaw::FieldOverflow)?;
    Ok(Amount(number as i64, number.fract()))
}

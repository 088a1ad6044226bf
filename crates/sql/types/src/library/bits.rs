//! Bit strings. One is held as the text of its zeros and ones, which sorts as it should.

use super::{Answer, Arguments, Library, check_size};
use crate::signature::Coercion;
use crate::{SqlError, SqlState, Type, Value};

pub(super) fn define(library: &mut Library) {
    library.function("&(bit, bit) -> bit", |a| and(&a[0], &a[1]));
    library.function("|(bit, bit) -> bit", |a| or(&a[0], &a[1]));
    library.function("#(bit, bit) -> bit", |a| xor(&a[0], &a[1]));
    library.fold("bit_and(bit) -> bit", and);
    library.fold("bit_or(bit) -> bit", or);
    library.fold("bit_xor(bit) -> bit", xor);
    library.function("~(bit) -> bit", |a| {
        Ok(spell(each(a.text(0)?).map(|it| !it)))
    });
    library.function("<<(bit, int4) -> bit", |a| {
        Ok(shift_left(a.text(0)?, a.integer(1)?))
    });
    library.function(">>(bit, int4) -> bit", |a| {
        Ok(shift_left(a.text(0)?, a.integer(1)?.saturating_neg()))
    });
    library.function("||(varbit, varbit) -> varbit", |a| {
        check_size(a.text(0)?.len() + a.text(1)?.len())?;
        Ok([a.text(0)?, a.text(1)?].concat())
    });
    library.function("length bit_length(bit) -> int4", |a| {
        Ok(a.text(0)?.len() as i64)
    });
    library.function("octet_length(bit) -> int4", |a| {
        Ok(a.text(0)?.len().div_ceil(8) as i64)
    });
    library.function("bit_count(bit) -> int8", |a| {
        Ok(each(a.text(0)?).filter(|it| *it).count() as i64)
    });
    library.function("position(bit, bit) -> int4", |a| {
        let (whole, part) = (a.text(0)?, a.text(1)?);
        Ok(whole
            .find(part)
            .filter(|_| !whole.is_empty())
            .map_or(0, |it| it as i64 + 1))
    });
    library.function("substring(bit, int4, int4?) -> bit", substring);
    library.function("get_bit(bit, int4) -> int4", |a| {
        Ok(i64::from(a.text(0)?.as_bytes()[place(a)?] == b'1'))
    });
    library.function("set_bit(bit, int4, int4) -> bit", set_bit);
    library.function("int4(bit) -> int4", |a| {
        Ok(i64::from(to_integer(a)? as i32))
    });
    library.function("int8(bit) -> int8", to_integer);
}

fn each(text: &str) -> impl Iterator<Item = bool> {
    text.bytes().map(|it| it == b'1')
}

fn spell(bits: impl Iterator<Item = bool>) -> String {
    bits.map(|it| if it { '1' } else { '0' }).collect()
}

fn and(left: &Value, right: &Value) -> Answer {
    combine("AND", left, right, |a, b| a & b)
}

fn or(left: &Value, right: &Value) -> Answer {
    combine("OR", left, right, |a, b| a | b)
}

fn xor(left: &Value, right: &Value) -> Answer {
    combine("XOR", left, right, |a, b| a ^ b)
}

fn combine(verb: &str, left: &Value, right: &Value, how: fn(bool, bool) -> bool) -> Answer {
    let (left, right) = left
        .as_text()
        .zip(right.as_text())
        .ok_or_else(SqlError::ill_typed)?;
    if left.len() != right.len() {
        let message = format!("cannot {verb} bit strings of different sizes");
        return Err(SqlError::new(
            SqlState::STRING_DATA_LENGTH_MISMATCH,
            message,
        ));
    }
    Ok(spell(each(left).zip(each(right)).map(|(a, b)| how(a, b))).into())
}

fn shift_left(text: &str, by: i64) -> String {
    let source = |place: usize| {
        text.as_bytes()
            .get(usize::try_from(by.checked_add(place as i64)?).ok()?)
    };
    spell((0..text.len()).map(|place| source(place) == Some(&b'1')))
}

fn substring(a: &Arguments<'_>) -> Answer<String> {
    let start = a.integer(1)?;
    let end = match a.optional(2, Arguments::integer)? {
        Some(..0) => {
            let message = "negative substring length not allowed";
            return Err(SqlError::new(SqlState::SUBSTRING_ERROR, message));
        }
        length => length.map_or(i64::MAX, |it| start.saturating_add(it)),
    };
    let numbered = each(a.text(0)?).zip(1..);
    Ok(spell(
        numbered
            .filter(|it| (start..end).contains(&it.1))
            .map(|it| it.0),
    ))
}

/// The second argument, as a place in the first.
fn place(a: &Arguments<'_>) -> Answer<usize> {
    let (last, place) = (a.text(0)?.len() as i64 - 1, a.integer(1)?);
    if (0..=last).contains(&place) {
        return Ok(place as usize);
    }
    let message = format!("bit index {place} out of valid range (0..{last})");
    Err(SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message))
}

fn set_bit(a: &Arguments<'_>) -> Answer<String> {
    let (place, new @ (0 | 1)) = (place(a)?, a.integer(2)?) else {
        return Err(SqlError::invalid_parameter("new bit must be 0 or 1"));
    };
    let bits = each(a.text(0)?).enumerate();
    Ok(spell(
        bits.map(|(at, old)| if at == place { new == 1 } else { old }),
    ))
}

fn to_integer(a: &Arguments<'_>) -> Answer<i64> {
    if a.text(0)?.len() as i64 > 8 * i64::from(a.returns.size_bytes()) {
        return Err(a.returns.out_of_range());
    }
    Ok(each(a.text(0)?).fold(0, |high, low| high << 1 | i64::from(low)))
}

/// Reads binary digits, which may follow a `b`, or hexadecimal ones after an `x`.
pub(crate) fn parse(text: &str) -> Answer {
    let (digits, width, kind) = match text.strip_prefix(['x', 'X']) {
        Some(digits) => (digits, 4, "hexadecimal"),
        None => (text.strip_prefix(['b', 'B']).unwrap_or(text), 1, "binary"),
    };
    check_size(digits.len() * width)?;
    let mut bits = Vec::new();
    for digit in digits.chars() {
        let number = digit.to_digit(1 << width).ok_or_else(|| {
            let message = format!("\"{digit}\" is not a valid {kind} digit");
            SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
        })?;
        bits.extend((0..width).rev().map(|place| number >> place & 1 == 1));
    }
    Ok(spell(bits.into_iter()).into())
}

/// Gives a bit string, or the low bits of an integer, the `length` that its type declares.
pub(crate) fn fit(ty: Type, length: usize, value: Value, place: Coercion) -> Answer {
    if let Value::Integer(integer) = value {
        check_size(length)?;
        return Ok(spell(
            (0..length)
                .rev()
                .map(|place| integer >> place.min(63) & 1 == 1),
        )
        .into());
    }
    let text = value.as_text().ok_or_else(SqlError::ill_typed)?;
    match (ty, place) {
        _ if text.len() == length || (ty == Type::Varbit && text.len() < length) => Ok(value),
        (_, Coercion::Explicit) => {
            check_size(length)?;
            Ok(spell(each(text).chain(std::iter::repeat(false)).take(length)).into())
        }
        (Type::Bit, _) => {
            let message = format!(
                "bit string length {} does not match type bit({length})",
                text.len()
            );
            Err(SqlError::new(
                SqlState::STRING_DATA_LENGTH_MISMATCH,
                message,
            ))
        }
        _ => {
            let message = format!("bit string too long for type bit varying({length})");
            Err(SqlError::new(
                SqlState::STRING_DATA_RIGHT_TRUNCATION,
                message,
            ))
        }
    }
}

/// PostgreSQL's binary format: how many bits, then the bits from the left.
pub(crate) fn to_binary(text: &str) -> Vec<u8> {
    let byte = |bits: &[u8]| {
        (bits.iter().zip((0..8).rev()))
            .map(|(bit, place)| (bit & 1) << place)
            .sum::<u8>()
    };
    let length = (text.len() as u32).to_be_bytes();
    length
        .into_iter()
        .chain(text.as_bytes().chunks(8).map(byte))
        .collect()
}

pub(crate) fn from_binary(mut bytes: &[u8]) -> Answer {
    let length = u32::from_be_bytes(crate::wire::take(&mut bytes)?) as usize;
    if length.div_ceil(8) != bytes.len() {
        let message = "invalid length in external bit string";
        return Err(SqlError::new(
            SqlState::INVALID_BINARY_REPRESENTATION,
            message,
        ));
    }
    check_size(length)?;
    Ok(spell((0..length).map(|at| bytes[at / 8] << (at % 8) >= 0x80)).into())
}

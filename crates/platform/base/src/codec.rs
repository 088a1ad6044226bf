//! The one encoding of messages and log commands.
//!
//! Fields carry no tags, so a format grows only by adding a variant at the end of an enum.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};

use crate::effort;

/// What encoding or decoding a byte may cost, if it belongs to a value of many small parts.
pub const EFFORT_FOR_A_BYTE: usize = 8;
/// Room for this much more is made with a string that is at least as long.
const SLACK_BYTES: usize = 64 << 10;

#[derive(Debug, thiserror::Error)]
#[error("malformed bytes: {0}")]
pub struct Malformed(#[from] postcard::Error);

/// Has a string of bytes encoded in one piece, where a slice would be taken a byte at a time.
pub struct Raw<'a>(pub &'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(128);
    encode_into(value, &mut bytes);
    bytes
}

/// Appends `value` to `bytes`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    postcard::to_io(value, Appender(bytes)).expect("writing to memory cannot fail");
}

/// Encodes a value of unknown size, spending effort as it goes. `None` if it passes `max_bytes`.
pub fn encode_metered<T: Serialize + ?Sized>(value: &T, max_bytes: usize) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(128);
    postcard::to_io(value, Metered(Appender(&mut bytes), max_bytes)).ok()?;
    Some(bytes)
}

/// Leaves room after a long string. Otherwise the buffer would be exactly full, and the next field
/// would have all of it copied.
struct Appender<'a>(&'a mut Vec<u8>);

impl Write for Appender<'_> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() >= SLACK_BYTES {
            self.0.reserve(bytes.len() + SLACK_BYTES);
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Holds how many more bytes may be written.
struct Metered<'a>(Appender<'a>, usize);

impl Write for Metered<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.1 = (self.1.checked_sub(bytes.len())).ok_or(io::ErrorKind::StorageFull)?;
        effort::spend(EFFORT_FOR_A_BYTE * bytes.len());
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    Ok(postcard::from_bytes(bytes)?)
}

/// Decodes one value from the front of `bytes`, and moves `bytes` past it.
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Malformed> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_after_a_long_string_does_not_make_the_buffer_grow_again() {
        let bytes = encode(&("x".repeat(1 << 20), 7_u8));
        assert!(bytes.capacity() < bytes.len() + 2 * SLACK_BYTES);
    }

    #[test]
    fn a_metered_encoding_stops_at_its_limit_and_at_its_budget() {
        let long = vec!["x".repeat(1000); 1000];
        assert_eq!(encode_metered(&long, 2_000_000), Some(encode(&long)));
        assert_eq!(encode_metered(&long, 500_000), None);
        assert!(effort::within(effort::SLICE, || encode_metered(&long, usize::MAX)).is_err());
    }
}

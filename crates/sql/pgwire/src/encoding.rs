//! Converts between a client's encoding and UTF-8. For a client of UTF-8 nothing is looked at or copied.
//!
//! The others are supersets of ASCII with one byte to a character, so text may be cut anywhere, and
//! quotes, delimiters and NULs are the same in all of them.

use std::borrow::Cow;

use base::effort;
use bytes::{Buf, BufMut};
use catalog::Oid;
use encoding_rs::{WINDOWS_1252, mem};
use types::wire::{Encoding, Format};
use types::{Category, SqlError, SqlState, Type};

use crate::wire::Frame;

/// So much is converted between two pauses.
const STRIDE_BYTES: usize = 64 << 10;
/// Of records and arrays within each other, which a client could nest without end.
const MAX_DEPTH: u32 = 32;

type Converted<'a> = Result<Cow<'a, [u8]>, SqlError>;

#[derive(Clone, Copy)]
pub enum Conversion {
    From(Encoding),
    To(Encoding),
}

impl Conversion {
    #[inline]
    pub fn is_needed(self) -> bool {
        !matches!(self, Self::From(Encoding::Utf8) | Self::To(Encoding::Utf8))
    }

    pub fn text(self, bytes: &[u8]) -> Converted<'_> {
        if !self.is_needed() || bytes.is_ascii() {
            return Ok(bytes.into());
        }
        let (mut converted, mut rest) = (Vec::with_capacity(bytes.len()), bytes);
        while !rest.is_empty() {
            let is_within_character = |byte: &&u8| **byte & 0xc0 == 0x80;
            let overrun = rest
                .iter()
                .skip(STRIDE_BYTES)
                .take(3)
                .take_while(is_within_character)
                .count();
            let stride;
            (stride, rest) = rest.split_at(rest.len().min(STRIDE_BYTES + overrun));
            effort::progress(stride.len());
            converted.extend_from_slice(&self.stride(stride).ok_or_else(|| self.refusal(stride))?);
        }
        Ok(converted.into())
    }

    /// A value as it is on the wire. In the binary format only some have text in them.
    #[inline]
    pub fn value(self, ty: Type, format: Format, bytes: &[u8]) -> Converted<'_> {
        match format {
            _ if !self.is_needed() => Ok(bytes.into()),
            Format::Text => self.text(bytes),
            Format::Binary => self.binary(ty, bytes, 0),
        }
    }

    /// Converts the names and the SQL with which a message starts. Its parameters wait for their types.
    pub fn frame(self, frame: &Frame) -> Result<Frame, SqlError> {
        let strings = match frame.tag {
            b'P' | b'B' => 2,
            b'Q' | b'D' | b'E' | b'C' | b'f' => 1,
            _ => 0,
        };
        let length = frame
            .body
            .split_inclusive(|it| *it == 0)
            .take(strings)
            .map(<[u8]>::len)
            .sum();
        let body = match self.text(&frame.body[..length])? {
            Cow::Borrowed(_) => frame.body.clone(),
            Cow::Owned(head) => [&head, &frame.body[length..]].concat().into(),
        };
        Ok(Frame { body, ..*frame })
    }

    /// `None` if some character has no equivalent.
    fn stride(self, bytes: &[u8]) -> Option<Vec<u8>> {
        // The web's windows-1252 maps five unassigned bytes to controls, and PostgreSQL's does not.
        let is_assigned = |text: &str| !text.contains(|it| ('\u{80}'..'\u{a0}').contains(&it));
        match self {
            Self::From(Encoding::Utf8) | Self::To(Encoding::Utf8) => Some(bytes.to_vec()),
            Self::From(Encoding::Latin1) => Some(mem::decode_latin1(bytes).as_bytes().to_vec()),
            Self::From(Encoding::Win1252) => {
                let (text, _) = WINDOWS_1252.decode_without_bom_handling(bytes);
                is_assigned(&text).then(|| text.as_bytes().to_vec())
            }
            Self::To(Encoding::Latin1) => {
                let text = str::from_utf8(bytes)
                    .ok()
                    .filter(|it| mem::is_str_latin1(it))?;
                Some(mem::encode_latin1_lossy(text).into())
            }
            Self::To(Encoding::Win1252) => {
                let (encoded, _, is_lossy) =
                    WINDOWS_1252.encode(str::from_utf8(bytes).ok().filter(|it| is_assigned(it))?);
                (!is_lossy).then(|| encoded.into())
            }
        }
    }

    fn refusal(self, bytes: &[u8]) -> SqlError {
        let (from, to) = match self {
            Self::From(other) => (other, Encoding::Utf8),
            Self::To(other) => (Encoding::Utf8, other),
        };
        let mut characters =
            bytes.chunk_by(|_, next| from == Encoding::Utf8 && next & 0xc0 == 0x80);
        let stranger = characters
            .find(|it| self.stride(it).is_none())
            .unwrap_or_default();
        let stranger = Vec::from_iter(stranger.iter().map(|byte| format!("{byte:#04x}"))).join(" ");
        let (from, to) = (from.name(), to.name());
        let message = format!(
            "character with byte sequence {stranger} in encoding \"{from}\" has no equivalent in encoding \"{to}\""
        );
        SqlError::new(SqlState::UNTRANSLATABLE_CHARACTER, message)
    }

    fn binary(self, ty: Type, bytes: &[u8], depth: u32) -> Converted<'_> {
        match (ty, ty.category()) {
            (Type::Json | Type::Jsonb | Type::JsonPath, _)
            | (_, Category::String | Category::Enum) => self.text(bytes),
            _ if depth > MAX_DEPTH => Err(SqlError::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                "a value is nested too deeply to be converted",
            )),
            // One that is malformed is left for its reader to refuse.
            (Type::Array(_) | Type::Record | Type::Composite(_), _) => self
                .parts(ty.element(), bytes, depth + 1)
                .unwrap_or(Ok(bytes.into())),
            _ => Ok(bytes.into()),
        }
    }

    /// An array of `element`s, or else a record, each of whose parts follows its type.
    fn parts(
        self,
        element: Option<Type>,
        mut bytes: &[u8],
        depth: u32,
    ) -> Option<Converted<'static>> {
        let count = u32::from_be_bytes(*bytes.first_chunk()?) as usize;
        let mut converted = bytes
            .split_off(..element.map_or(4, |_| 12 + 8 * count))?
            .to_vec();
        while !bytes.is_empty() {
            effort::progress(size_of::<u32>());
            let ty = element.or_else(|| {
                let oid = bytes.try_get_u32().ok()?;
                converted.put_u32(oid);
                Some(Oid(oid).as_type().unwrap_or(Type::Text))
            })?;
            let length = bytes.try_get_i32().ok()?;
            let Ok(length) = usize::try_from(length) else {
                converted.put_i32(length);
                continue;
            };
            let part = match self.binary(ty, bytes.split_off(..length)?, depth) {
                Ok(part) => part,
                Err(error) => return Some(Err(error)),
            };
            converted.put_u32(part.len() as u32);
            converted.put_slice(&part);
        }
        Some(Ok(converted.into()))
    }
}

/// A name or a message, which is sent whatever it holds: with `?` for what `encoding` lacks.
pub fn as_near_as_possible(encoding: Encoding, text: &str) -> Cow<'_, [u8]> {
    let conversion = Conversion::To(encoding);
    conversion.text(text.as_bytes()).unwrap_or_else(|_| {
        let characters = text.split_inclusive(|_| true);
        characters
            .flat_map(|it| conversion.stride(it.as_bytes()).unwrap_or(vec![b'?']))
            .collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_assigned_byte_comes_back_as_itself_however_long_the_text() {
        for (encoding, assigned) in [(Encoding::Latin1, 256), (Encoding::Win1252, 251)] {
            let (from, to) = (Conversion::From(encoding), Conversion::To(encoding));
            let bytes = Vec::from_iter((0..=u8::MAX).filter(|it| from.text(&[*it]).is_ok()));
            assert_eq!(bytes.len(), assigned);
            let long = bytes.repeat(2000);
            assert_eq!(to.text(&from.text(&long).unwrap()).unwrap(), long);
        }
    }

    #[test]
    fn a_character_with_no_equivalent_is_refused_in_data_and_replaced_in_a_message() {
        let refusal = Conversion::To(Encoding::Latin1)
            .text("é€".as_bytes())
            .unwrap_err();
        assert!(
            refusal.message.contains("sequence 0xe2 0x82 0xac in"),
            "{refusal}"
        );
        assert_eq!(*as_near_as_possible(Encoding::Latin1, "é€"), *b"\xe9?");
        assert_eq!(*as_near_as_possible(Encoding::Win1252, "é€"), *b"\xe9\x80");
    }
}

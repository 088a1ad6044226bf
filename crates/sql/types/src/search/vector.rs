//! A `tsvector`: a document's lexemes, and where each occurs.

use std::collections::BTreeMap;
use std::fmt;

use bytes::BufMut;

use super::syntax::{Quoted, Reader, lexeme_in, malformed};
use super::{
    Configuration, LAST_POSITION, MAX_BYTES_OF_LEXEMES, MAX_LEXEME_BYTES, MAX_POSITIONS, too_long,
};
use crate::wire::take;
use crate::{SqlError, Type, Value};

/// From each position to its weight: 0 for D, up to 3 for A. A stripped lexeme has none.
pub(crate) type Positions = BTreeMap<u16, u8>;

#[derive(Default)]
pub(crate) struct Vector(pub BTreeMap<String, Positions>);

pub(crate) fn weight_of(letter: char) -> Option<u8> {
    "DCBA".find(letter.to_ascii_uppercase()).map(|it| it as u8)
}

/// Of two weights at one position the greater stands, and of too many positions the first.
fn note(positions: &mut Positions, position: usize, weight: u8, most: usize) {
    let known = positions
        .entry(position.min(LAST_POSITION.into()) as u16)
        .or_default();
    *known = weight.max(*known);
    if positions.len() > most {
        positions.pop_last();
    }
}

impl Vector {
    /// A position is left out between two texts, so that no phrase spans them.
    pub fn of<'a>(
        configuration: Configuration,
        texts: impl IntoIterator<Item = &'a str>,
    ) -> Result<Self, SqlError> {
        let (mut vector, mut position) = (Self::default(), 0);
        for text in texts {
            let mut has_lexemes = false;
            for lexeme in configuration.lexemes(text)? {
                position += 1;
                if let Some(lexeme) = lexeme {
                    note(vector.entry(lexeme)?, position, 0, MAX_POSITIONS - 1);
                    has_lexemes = true;
                }
            }
            position += usize::from(has_lexemes);
        }
        Ok(vector)
    }

    pub fn entry(&mut self, lexeme: String) -> Result<&mut Positions, SqlError> {
        // So many different lexemes take three bytes or more on average.
        if self.0.len() > MAX_BYTES_OF_LEXEMES / 3 {
            return Err(too_long("string is too long for tsvector"));
        }
        if lexeme.len() > MAX_LEXEME_BYTES {
            return Err(too_long(format!(
                "word is too long (max {MAX_LEXEME_BYTES} bytes)"
            )));
        }
        Ok(self.0.entry(lexeme).or_default())
    }

    pub fn parse(text: &str) -> Result<Self, SqlError> {
        let (mut vector, mut reader) = (Self::default(), Reader::new(Type::TsVector, text));
        while reader.skip_spaces() {
            let positions = vector.entry(reader.lexeme("")?)?;
            let mut separator = ':';
            while reader.skip(separator) {
                let position = reader
                    .number()
                    .filter(|it| *it > 0)
                    .ok_or_else(|| reader.error())?;
                let weight = reader.take(|it| if it == '*' { Some(3) } else { weight_of(it) });
                note(positions, position, weight.unwrap_or(0), MAX_POSITIONS);
                separator = ',';
            }
            if separator == ',' && reader.rest.starts_with(|it: char| !it.is_whitespace()) {
                return Err(reader.error());
            }
        }
        Ok(vector)
    }

    pub fn into_value(self) -> Result<Value, SqlError> {
        if self.0.keys().map(String::len).sum::<usize>() > MAX_BYTES_OF_LEXEMES {
            return Err(too_long("string is too long for tsvector"));
        }
        Ok(self.to_string().into())
    }

    /// The positions of `other` follow its own.
    pub fn concatenate(mut self, other: Self) -> Self {
        let last = self
            .0
            .values()
            .flat_map(Positions::keys)
            .max()
            .copied()
            .unwrap_or(0);
        for (lexeme, added) in other.0 {
            let positions = self.0.entry(lexeme).or_default();
            for (position, weight) in added {
                note(
                    positions,
                    usize::from(last + position),
                    weight,
                    MAX_POSITIONS,
                );
            }
        }
        self
    }

    pub fn read_binary(bytes: &mut &[u8]) -> Result<Self, SqlError> {
        let mut vector = Self::default();
        for _ in 0..u32::from_be_bytes(take(bytes)?) {
            let positions = vector.entry(lexeme_in(bytes)?)?;
            for _ in 0..u16::from_be_bytes(take(bytes)?) {
                match u16::from_be_bytes(take(bytes)?) {
                    packed if packed & LAST_POSITION == 0 => return Err(malformed()),
                    packed => note(
                        positions,
                        (packed & LAST_POSITION).into(),
                        (packed >> 14) as u8,
                        MAX_POSITIONS,
                    ),
                }
            }
        }
        Ok(vector)
    }

    pub fn write_binary(&self, out: &mut impl BufMut) {
        out.put_u32(self.0.len() as u32);
        for (lexeme, positions) in &self.0 {
            out.put_slice(lexeme.as_bytes());
            out.put_u8(0);
            out.put_u16(positions.len() as u16);
            for (position, weight) in positions {
                out.put_u16(u16::from(*weight) << 14 | position);
            }
        }
    }
}

impl fmt::Display for Vector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (place, (lexeme, positions)) in self.0.iter().enumerate() {
            write!(f, "{}{}", if place > 0 { " " } else { "" }, Quoted(lexeme))?;
            for (place, (position, weight)) in positions.iter().enumerate() {
                let letter = ["", "C", "B", "A"][usize::from(*weight)];
                write!(f, "{}{position}{letter}", if place > 0 { ',' } else { ':' })?;
            }
        }
        Ok(())
    }
}

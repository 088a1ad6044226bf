//! `bytea`, its encodings and its hashes; and `uuid`.

use std::ops::Range;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use md5::Md5;
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};

use super::{Answer, Arguments, Library, check_size, strings};
use crate::wire::{self, bytea};
use crate::{Array, Service, SqlError, Type, Value};

const BASE64_LINE: usize = 76;

/// A value as the protocol's binary format has it.
fn define_binary_forms(library: &mut Library) {
    library.function("int2send(int2) -> bytea", |a| {
        binary_form(a, Type::SmallInt)
    });
    library.function("int4send(int4) -> bytea", |a| binary_form(a, Type::Integer));
    library.function("int8send(int8) -> bytea", |a| binary_form(a, Type::BigInt));
    library.function("uuid_send(uuid) -> bytea", |a| binary_form(a, Type::Uuid));
    library.function("numeric_send(numeric) -> bytea", |a| {
        binary_form(a, Type::Numeric)
    });
    library.function("timestamptz_send(timestamptz) -> bytea", |a| {
        binary_form(a, Type::TimestampTz)
    });
}

fn binary_form(a: &Arguments<'_>, ty: Type) -> Answer<Vec<u8>> {
    let mut bytes = Vec::new();
    wire::write(
        a.read(0, Some)?,
        ty,
        wire::Format::Binary,
        &Default::default(),
        &mut bytes,
    );
    Ok(bytes)
}

pub(super) fn define(library: &mut Library) {
    define_binary_forms(library);
    library.function("length octet_length(bytea) -> int4", |a| {
        Ok(a.bytes(0)?.len() as i64)
    });
    library.function("bit_length(bytea) -> int4", |a| {
        Ok(8 * a.bytes(0)?.len() as i64)
    });
    library.function("||(bytea, bytea) -> bytea", |a| {
        join(&[a.bytes(0)?, a.bytes(1)?])
    });
    library.function("substr substring(bytea, int4, int4?) -> bytea", |a| {
        Ok(slice(
            a.bytes(0)?,
            strings::span(a.integer(1)?, a.optional(2, Arguments::integer)?)?,
        )
        .to_vec())
    });
    library.function("overlay(bytea, bytea, int4, int4?) -> bytea", |a| {
        let (bytes, inset) = (a.bytes(0)?, a.bytes(1)?);
        let (before, after) = strings::around(a, inset.len() as i64)?;
        join(&[slice(bytes, before), inset, slice(bytes, after)])
    });
    library.function("position(bytea, bytea) -> int4", |a| {
        Ok(memchr::memmem::find(a.bytes(0)?, a.bytes(1)?).map_or(0, |offset| offset as i64 + 1))
    });
    library.function("btrim(bytea, bytea) -> bytea", |a| {
        Ok(a.bytes(0)?[..kept(a)?.end]
            .get(kept(a)?.start..)
            .unwrap_or(&[])
            .to_vec())
    });
    library.function("ltrim(bytea, bytea) -> bytea", |a| {
        Ok(a.bytes(0)?[kept(a)?.start..].to_vec())
    });
    library.function("rtrim(bytea, bytea) -> bytea", |a| {
        Ok(a.bytes(0)?[..kept(a)?.end].to_vec())
    });
    library.function("get_byte(bytea, int4) -> int4", |a| {
        Ok(i64::from(a.bytes(0)?[offset(a, 1)?]))
    });
    library.function("get_bit(bytea, int8) -> int4", |a| {
        Ok(i64::from(
            a.bytes(0)?[offset(a, 8)? / 8] >> (offset(a, 8)? % 8) & 1,
        ))
    });
    library.function("set_byte(bytea, int4, int4) -> bytea", |a| {
        let mut bytes = a.bytes(0)?.to_vec();
        bytes[offset(a, 1)?] = a.integer(2)? as u8;
        Ok(bytes)
    });
    define_encodings(library);
    library.service("gen_random_uuid() -> uuid", Service::RandomUuid);
}

fn define_encodings(library: &mut Library) {
    library.function("encode(bytea, text) -> text", |a| {
        encode(a.bytes(0)?, a.text(1)?)
    });
    library.function("decode(text, text) -> bytea", |a| {
        decode(a.text(0)?, a.text(1)?)
    });
    library.function("convert_to(text, name) -> bytea", |a| {
        check_encoding(a.text(1)?).and(Ok(Value::from(a.text(0)?.as_bytes())))
    });
    library.function("convert_from(bytea, name) -> text", |a| {
        check_encoding(a.text(1)?).and_then(|()| wire::utf8(a.bytes(0)?).map(Value::from))
    });
    library.function("to_hex(int4) -> text", |a| {
        Ok(format!("{:x}", a.integer(0)? as i32))
    });
    library.function("to_hex(int8) -> text", |a| {
        Ok(format!("{:x}", a.integer(0)?))
    });
    library.function("md5(text) -> text", |a| {
        Ok(hex::encode(Md5::digest(a.text(0)?)))
    });
    library.function("md5(bytea) -> text", |a| {
        Ok(hex::encode(Md5::digest(a.bytes(0)?)))
    });
    library.function("sha224(bytea) -> bytea", |a| {
        Ok(Sha224::digest(a.bytes(0)?).to_vec())
    });
    library.function("sha256(bytea) -> bytea", |a| {
        Ok(Sha256::digest(a.bytes(0)?).to_vec())
    });
    library.function("sha384(bytea) -> bytea", |a| {
        Ok(Sha384::digest(a.bytes(0)?).to_vec())
    });
    library.function("sha512(bytea) -> bytea", |a| {
        Ok(Sha512::digest(a.bytes(0)?).to_vec())
    });
    library.function("hashtext(text) -> int4", |a| {
        Ok(i64::from(jenkins(a.text(0)?.as_bytes(), 0) as i32))
    });
    library.function("hashtextextended(text, int8) -> int8", |a| {
        Ok(jenkins(a.text(0)?.as_bytes(), a.integer(1)?))
    });
}

fn join(pieces: &[&[u8]]) -> Answer<Vec<u8>> {
    check_size(pieces.iter().map(|piece| piece.len()).sum())?;
    Ok(pieces.concat())
}

fn slice(bytes: &[u8], span: Range<i64>) -> &[u8] {
    let end = span.end.clamp(0, bytes.len() as i64);
    &bytes[span.start.clamp(0, end) as usize..end as usize]
}

/// From the first byte that is not among the second argument's to the last.
fn kept(a: &Arguments<'_>) -> Answer<Range<usize>> {
    let (bytes, trimmed) = (
        a.bytes(0)?,
        a.bytes(1)?.iter().collect::<base::HashSet<_>>(),
    );
    let is_kept = |byte| !trimmed.contains(byte);
    let end = bytes.iter().rposition(is_kept).map_or(0, |last| last + 1);
    Ok(bytes.iter().position(is_kept).unwrap_or(bytes.len())..end)
}

/// The second argument, as an index into the first, which has `units` for each byte.
fn offset(a: &Arguments<'_>, units: i64) -> Answer<usize> {
    let (index, last) = (a.integer(1)?, a.bytes(0)?.len() as i64 * units - 1);
    if (0..=last).contains(&index) {
        return Ok(index as usize);
    }
    Err(Array::bad_subscript(&format!(
        "index {index} out of valid range, 0..{last}"
    )))
}

fn encode(bytes: &[u8], format: &str) -> Answer<String> {
    check_size(bytes.len())?;
    let escape = |byte: &u8| match byte {
        b'\\' => "\\\\".to_owned(),
        1..0x80 => char::from(*byte).to_string(),
        _ => format!("\\{byte:03o}"),
    };
    let line = |bytes: &[u8]| {
        BASE64.encode(bytes)
            + if bytes.len() == BASE64_LINE / 4 * 3 {
                "\n"
            } else {
                ""
            }
    };
    match format.to_ascii_lowercase().as_str() {
        "hex" => Ok(hex::encode(bytes)),
        "escape" => Ok(bytes.iter().map(escape).collect()),
        "base64" => Ok(bytes.chunks(BASE64_LINE / 4 * 3).map(line).collect()),
        _ => Err(unknown_format(format)),
    }
}

fn decode(text: &str, format: &str) -> Answer<Vec<u8>> {
    use base64::engine::{GeneralPurpose, GeneralPurposeConfig};
    match format.to_ascii_lowercase().as_str() {
        "hex" => bytea::from_hex(text),
        "escape" => bytea::unescape(text),
        "base64" => {
            let config = GeneralPurposeConfig::new().with_decode_allow_trailing_bits(true);
            let decoded = GeneralPurpose::new(&base64::alphabet::STANDARD, config)
                .decode(text.replace([' ', '\t', '\n', '\r'], ""));
            decoded.map_err(|error| {
                SqlError::invalid_parameter("invalid base64 sequence")
                    .with_detail(error.to_string())
            })
        }
        _ => Err(unknown_format(format)),
    }
}

fn unknown_format(format: &str) -> SqlError {
    SqlError::invalid_parameter(format!("unrecognized encoding: \"{format}\""))
}

fn check_encoding(name: &str) -> Answer<()> {
    match name.to_ascii_lowercase().replace(['-', '_'], "").as_str() {
        "utf8" | "unicode" => Ok(()),
        _ => Err(SqlError::unsupported(format!("the encoding \"{name}\"")).with_hint("Use UTF8.")),
    }
}

/// Bob Jenkins's lookup3, started as PostgreSQL starts it. Applications make advisory locks' keys
/// with it, and may have stored them.
fn jenkins(bytes: &[u8], seed: i64) -> i64 {
    let absorb = |state: &mut [u32; 3], words: [u32; 3]| {
        state
            .iter_mut()
            .zip(words)
            .for_each(|(part, word)| *part = part.wrapping_add(word));
    };
    let mix = |state: &mut [u32; 3]| {
        for (step, distance) in [4, 6, 8, 16, 19, 4].into_iter().enumerate() {
            let [x, y, z] = [0, 1, 2].map(|offset| (step + offset) % 3);
            state[x] = state[x].wrapping_sub(state[z]) ^ state[z].rotate_left(distance);
            state[z] = state[z].wrapping_add(state[y]);
        }
    };
    let words =
        |block: &[u8; 12]| [0, 1, 2].map(|index| u32::from_le_bytes(block.as_chunks().0[index]));
    let mut state = [(0x9e37_79b9_u32 + 3_923_095).wrapping_add(bytes.len() as u32); 3];
    if seed != 0 {
        absorb(&mut state, [(seed >> 32) as u32, seed as u32, 0]);
        mix(&mut state);
    }
    let (blocks, rest) = bytes.as_chunks();
    for block in blocks {
        absorb(&mut state, words(block));
        mix(&mut state);
    }
    let mut last = [0; 12];
    last[..rest.len()].copy_from_slice(rest);
    let [a, b, c] = words(&last);
    absorb(&mut state, [a, b, c << 8]);
    for (step, distance) in [14, 11, 25, 16, 4, 14, 24].into_iter().enumerate() {
        let (to, from) = ((step + 2) % 3, (step + 1) % 3);
        state[to] = (state[to] ^ state[from]).wrapping_sub(state[from].rotate_left(distance));
    }
    i64::from(state[1].cast_signed()) << 32 | i64::from(state[2])
}

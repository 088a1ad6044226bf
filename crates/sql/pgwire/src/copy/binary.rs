//! The binary format: a header, rows of counted fields, and a trailer.
//!
//! Each reader returns how many bytes it used, or `None` if it needs more.

use bytes::Buf;
use types::SqlError;

use super::{Record, bad_format};

const SIGNATURE_BYTES: usize = 11;
/// The signature, no flags and no extension.
pub const HEADER: &[u8; 19] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
pub const TRAILER: &[u8; 2] = b"\xff\xff";

pub fn read_header(bytes: &[u8]) -> Result<Option<usize>, SqlError> {
    let Some(header) = bytes.get(..HEADER.len()) else {
        return Ok(None);
    };
    let (signature, mut rest) = header.split_at(SIGNATURE_BYTES);
    if !HEADER.starts_with(signature) {
        return Err(bad_format("COPY file signature not recognized"));
    }
    if rest.get_u32() >> 16 != 0 {
        return Err(bad_format(
            "unrecognized critical flags in COPY file header",
        ));
    }
    let length = HEADER.len() + rest.get_u32() as usize;
    Ok((bytes.len() >= length).then_some(length))
}

/// Copies nothing until the whole row is there.
pub fn read_row(bytes: &[u8], record: &mut Record) -> Option<usize> {
    visit_fields(bytes, |_| ())?;
    visit_fields(bytes, |field| {
        let start = record.bytes.len();
        record.bytes.extend_from_slice(field.unwrap_or_default());
        record.end_field(start, field.is_none());
    })
}

fn visit_fields(bytes: &[u8], mut visit: impl FnMut(Option<&[u8]>)) -> Option<usize> {
    let mut rest = bytes;
    for _ in 0..rest.try_get_u16().ok()? {
        match rest.try_get_u32().ok()? {
            u32::MAX => visit(None),
            length => visit(Some(rest.split_off(..length as usize)?)),
        }
    }
    Some(bytes.len() - rest.len())
}

//! What the server says, encoded straight into a buffer.

use std::borrow::Cow;

use bytes::{Buf, BufMut, Bytes};
use catalog::Catalog;
use engine::{Block, CommandTag, ResultColumn, Severity};
use types::time::Style;
use types::wire::{self, Encoding, Format};
use types::{Report, SqlError, Type, Value};

use super::Formats;
use crate::encoding::{Conversion, as_near_as_possible};

/// The messages that have no body, by their tags.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Bare {
    ParseComplete = b'1',
    BindComplete = b'2',
    CloseComplete = b'3',
    NoData = b'n',
    PortalSuspended = b's',
    EmptyQuery = b'I',
    CopyDone = b'c',
}

/// Which way a COPY goes, by the tag of the message that opens it.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Direction {
    In = b'G',
    Out = b'H',
    Both = b'W',
}

/// Whole messages, one after another.
#[derive(Default)]
pub struct Replies {
    pub bytes: Vec<u8>,
    /// That of the client.
    pub encoding: Encoding,
    /// See [`engine::Session::names_arrays_of_domains`].
    pub names_arrays_of_domains: bool,
}

impl Replies {
    pub fn bare(&mut self, message: Bare) {
        self.bytes.extend_from_slice(&[message as u8, 0, 0, 0, 4]);
    }

    /// Answers a request for encryption. This alone is a single byte, not a message.
    pub fn decline_encryption(&mut self) {
        self.bytes.push(b'N');
    }

    pub fn negotiate_version(&mut self, version: i32, unknown_options: &[&str]) {
        self.message(b'v', |out| {
            out.put_i32(version);
            out.put_u32(unknown_options.len() as u32);
            unknown_options
                .iter()
                .for_each(|name| put_string(out, name));
        });
    }

    pub fn authentication_ok(&mut self) {
        self.message(b'R', |out| out.put_i32(0));
    }

    pub fn offer_sasl(&mut self, mechanisms: &[&str]) {
        self.message(b'R', |out| {
            out.put_i32(10);
            mechanisms.iter().for_each(|name| put_string(out, name));
            out.push(0);
        });
    }

    pub fn continue_sasl(&mut self, challenge: &str) {
        self.message(b'R', |out| {
            out.put_i32(11);
            out.put_slice(challenge.as_bytes());
        });
    }

    pub fn finish_sasl(&mut self, signature: &str) {
        self.message(b'R', |out| {
            out.put_i32(12);
            out.put_slice(signature.as_bytes());
        });
    }

    pub fn backend_key(&mut self, key: u64) {
        self.message(b'K', |out| out.put_u64(key));
    }

    pub fn parameter_status(&mut self, name: &str, text: &str) {
        let encoding = self.encoding;
        self.message(b'S', |out| {
            put_string(out, name);
            put_string_in(encoding, out, text);
        });
    }

    pub fn notification(&mut self, notification: &engine::Notification) {
        let encoding = self.encoding;
        self.message(b'A', |out| {
            out.put_i32(notification.sender);
            put_string_in(encoding, out, &notification.channel);
            put_string_in(encoding, out, &notification.payload);
        });
    }

    pub fn ready(&mut self, block: Block) {
        let status = match block {
            Block::Idle => b'I',
            Block::Implicit | Block::Explicit => b'T',
            Block::Failed => b'E',
        };
        self.bytes.extend_from_slice(&[b'Z', 0, 0, 0, 5, status]);
    }

    pub fn command_complete(&mut self, tag: CommandTag) {
        let (words, rows) = tag.parts();
        self.message(b'C', |out| {
            out.extend_from_slice(words.as_bytes());
            if let Some(rows) = rows {
                out.push(b' ');
                out.extend_from_slice(itoa::Buffer::new().format(rows).as_bytes());
            }
            out.push(0);
        });
    }

    pub fn parameter_description(&mut self, types: &[Type]) {
        self.message(b't', |out| {
            out.put_u16(types.len() as u16);
            types.iter().for_each(|ty| out.put_u32(ty.oid()));
        });
    }

    pub fn row_description(&mut self, columns: &[ResultColumn], formats: &Formats) {
        let (encoding, names_arrays) = (self.encoding, self.names_arrays_of_domains);
        self.message(b'T', |out| {
            out.put_u16(columns.len() as u16);
            for (index, column) in columns.iter().enumerate() {
                put_string_in(encoding, out, &column.name);
                let (relation, number) = column.origin.map_or((0, 0), |it| (it.0.0, it.1));
                out.put_u32(relation);
                out.put_i16(number);
                // A binary array names its elements' base type.
                let own = (column.domain_array)
                    .filter(|_| names_arrays && formats.of(index) == Format::Text);
                out.put_u32(own.map_or(column.ty.oid(), |it| it.0));
                out.put_i16(column.ty.size_bytes());
                out.put_i32(column.type_modifier());
                out.put_u16(format_code(formats.of(index)));
            }
        });
    }

    pub fn data_row(
        &mut self,
        row: &[Value],
        types: &[Type],
        formats: &Formats,
        shown_by: (&Style, Option<&Catalog>),
    ) -> Result<(), SqlError> {
        let encoding = self.encoding;
        self.try_message(b'D', |out| {
            put_fields(out, row, types, formats, shown_by, encoding)
        })
    }

    pub fn copy_response(&mut self, direction: Direction, format: Format, columns: usize) {
        self.message(direction as u8, |out| {
            out.put_u8(format_code(format) as u8);
            out.put_u16(columns as u16);
            (0..columns).for_each(|_| out.put_u16(format_code(format)));
        });
    }

    pub fn copy_data(
        &mut self,
        data: impl FnOnce(&mut Vec<u8>) -> Result<(), SqlError>,
    ) -> Result<(), SqlError> {
        self.try_message(b'd', data)
    }

    /// An error or a notice.
    pub fn report(&mut self, severity: Severity, report: &Report) {
        let (tag, severity) = match severity {
            Severity::Debug => (b'N', "DEBUG"),
            Severity::Log => (b'N', "LOG"),
            Severity::Info => (b'N', "INFO"),
            Severity::Notice => (b'N', "NOTICE"),
            Severity::Warning => (b'N', "WARNING"),
            Severity::Error => (b'E', "ERROR"),
            Severity::Fatal => (b'E', "FATAL"),
        };
        let position = report.position.map(|position| position.to_string());
        let fields = [
            (b'S', Some(severity)),
            (b'V', Some(severity)),
            (b'C', Some(report.state.code())),
            (b'M', Some(&report.message)),
            (b'D', report.detail.as_deref()),
            (b'H', report.hint.as_deref()),
            (b'P', position.as_deref()),
            (b'W', report.context.as_deref()),
            (b's', report.schema.as_deref()),
            (b't', report.table.as_deref()),
            (b'c', report.column.as_deref()),
            (b'n', report.constraint.as_deref()),
            (b'd', report.data_type.as_deref()),
            (b'R', report.routine()),
        ];
        let encoding = self.encoding;
        self.message(tag, |out| {
            for (code, text) in fields {
                if let Some(text) = text {
                    out.push(code);
                    put_string_in(encoding, out, text);
                }
            }
            out.push(0);
        });
    }

    fn try_message(
        &mut self,
        tag: u8,
        body: impl FnOnce(&mut Vec<u8>) -> Result<(), SqlError>,
    ) -> Result<(), SqlError> {
        let (start, mut outcome) = (self.bytes.len(), Ok(()));
        self.message(tag, |out| outcome = body(out));
        outcome.inspect_err(|_| self.bytes.truncate(start))
    }

    fn message(&mut self, tag: u8, body: impl FnOnce(&mut Vec<u8>)) {
        let mut draft = Draft {
            whole_bytes: self.bytes.len(),
            bytes: &mut self.bytes,
        };
        draft.bytes.push(tag);
        put_sized(draft.bytes, size_of::<u32>(), body);
        draft.whole_bytes = draft.bytes.len();
    }
}

/// Takes back a message whose statement is stopped, or meets a bug, while it is being written.
struct Draft<'a> {
    bytes: &'a mut Vec<u8>,
    whole_bytes: usize,
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        self.bytes.truncate(self.whole_bytes);
    }
}

/// Takes up to `limit` messages from the front of `messages`, and says how many it took.
pub fn split_messages(messages: &mut Bytes, limit: usize) -> (Bytes, usize) {
    let (mut length, mut count) = (0, 0);
    while count < limit && length < messages.len() {
        length += 1 + (&messages[length + 1..]).get_u32() as usize;
        count += 1;
    }
    (messages.split_to(length), count)
}

/// A row as `DataRow` and binary COPY both have it.
pub fn put_fields(
    out: &mut Vec<u8>,
    row: &[Value],
    types: &[Type],
    formats: &Formats,
    (style, catalog): (&Style, Option<&Catalog>),
    encoding: Encoding,
) -> Result<(), SqlError> {
    out.put_u16(row.len() as u16);
    for (index, (value, ty)) in row.iter().zip(types).enumerate() {
        if value.is_null() {
            out.put_i32(-1);
            continue;
        }
        let (start, format) = (out.len(), formats.of(index));
        put_sized(out, 0, |out| wire::write(value, *ty, format, style, out));
        let written = &out[start + size_of::<u32>()..];
        if let Cow::Owned(converted) = Conversion::To(encoding).value(*ty, format, written)? {
            out.truncate(start);
            put_sized(out, 0, |out| out.extend(converted));
        }
        if let (Format::Binary, Some(catalog)) = (format, catalog) {
            catalog.name_domains(*ty, &mut out[start + size_of::<u32>()..]);
        }
    }
    Ok(())
}

/// Puts the length of `body`, plus `extra`, and then `body`.
fn put_sized(out: &mut Vec<u8>, extra: usize, body: impl FnOnce(&mut Vec<u8>)) {
    out.put_u32(0);
    let start = out.len();
    body(out);
    let length = (out.len() - start + extra) as u32;
    out[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
}

fn put_string(out: &mut Vec<u8>, text: &str) {
    put_string_in(Encoding::Utf8, out, text);
}

/// A NUL inside would end the string early, and the client would misread all that follows.
fn put_string_in(encoding: Encoding, out: &mut Vec<u8>, text: &str) {
    for part in as_near_as_possible(encoding, text).split(|byte| *byte == 0) {
        out.extend_from_slice(part);
    }
    out.push(0);
}

fn format_code(format: Format) -> u16 {
    match format {
        Format::Text => 0,
        Format::Binary => 1,
    }
}

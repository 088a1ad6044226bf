//! Turns rows of values into the messages of COPY TO.

use std::rc::Rc;

use engine::ResultColumn;
use types::time::Style;
use types::wire::{self, Format};
use types::{SqlError, Type, Value};

use super::dialect::{Header, Layout};
use super::{Dialect, binary, csv, text};
use crate::encoding::Conversion;
use crate::wire::{Bare, Direction, Formats, Replies, put_fields};

pub struct Encoder {
    dialect: Dialect,
    pub style: Rc<Style>,
    pub catalog: Option<Rc<catalog::Catalog>>,
    types: Vec<Type>,
    /// Whether each column is always quoted.
    force_quote: Vec<bool>,
    /// Why the COPY could not start. It waits here until it can be returned.
    refusal: Option<SqlError>,
    /// What goes before the next row, in the same message, as clients expect of the binary header.
    prefix: &'static [u8],
    /// One value as text, before it is escaped.
    field: Vec<u8>,
}

impl Encoder {
    pub fn new(dialect: Dialect, style: Rc<Style>) -> Self {
        Self {
            dialect,
            style,
            catalog: None,
            types: Vec::new(),
            force_quote: Vec::new(),
            refusal: None,
            prefix: b"",
            field: Vec::new(),
        }
    }

    pub fn start(&mut self, columns: &[ResultColumn], replies: &mut Replies) {
        let force_quote = match self.dialect.force_quote.resolve(columns) {
            Ok(force_quote) => force_quote,
            Err(error) => return self.refusal = Some(error),
        };
        replies.copy_response(Direction::Out, self.dialect.format(), columns.len());
        if self.dialect.layout == Layout::Binary {
            self.prefix = binary::HEADER;
        } else if self.dialect.header == Header::Present {
            let names: Vec<_> = columns
                .iter()
                .map(|column| Value::from(&*column.name))
                .collect();
            self.types = vec![Type::Text; names.len()];
            self.force_quote = vec![false; names.len()];
            self.refusal = replies.copy_data(|out| self.put_line(&names, out)).err();
        }
        self.types = columns.iter().map(|column| column.ty).collect();
        self.force_quote = force_quote;
    }

    pub fn encode(&mut self, row: &[Value], replies: &mut Replies) -> Result<(), SqlError> {
        self.refusal.take().map_or(Ok(()), Err)?;
        replies.copy_data(|out| match self.dialect.layout {
            Layout::Binary => {
                out.extend_from_slice(std::mem::take(&mut self.prefix));
                put_fields(
                    out,
                    row,
                    &self.types,
                    &Formats::all(Format::Binary),
                    (&self.style, self.catalog.as_deref()),
                    self.dialect.encoding(),
                )
            }
            Layout::Text | Layout::Csv => self.put_line(row, out),
        })
    }

    pub fn finish(self, replies: &mut Replies) -> Result<(), SqlError> {
        self.refusal.map_or(Ok(()), Err)?;
        if self.dialect.layout == Layout::Binary {
            replies.copy_data(|out| {
                out.extend(self.prefix.iter().chain(binary::TRAILER));
                Ok(())
            })?;
        }
        replies.bare(Bare::CopyDone);
        Ok(())
    }

    fn put_line(&mut self, row: &[Value], out: &mut Vec<u8>) -> Result<(), SqlError> {
        let (dialect, written) = (&self.dialect, &mut self.field);
        for (index, value) in row.iter().enumerate() {
            if index > 0 {
                out.push(dialect.delimiter);
            }
            if value.is_null() {
                out.extend_from_slice(dialect.null.as_bytes());
                continue;
            }
            written.clear();
            wire::write(value, self.types[index], Format::Text, &self.style, written);
            let field = &*Conversion::To(dialect.encoding()).text(written)?;
            if dialect.layout == Layout::Text {
                text::put_field(field, dialect, out);
            } else if self.force_quote[index] || csv::needs_quotes(field, dialect) {
                csv::put_quoted(field, dialect, out);
            } else {
                out.extend_from_slice(field);
            }
        }
        out.push(b'\n');
        Ok(())
    }
}

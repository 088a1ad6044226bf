//! Turns COPY's bytes, cut anywhere, into rows of values.

use bytes::{Buf, BytesMut};
use engine::ResultColumn;
use types::time::Style;
use types::wire::Format;
use types::{SqlError, SqlState, Value, wire};

use super::csv::{NullRule, Quoting};
use super::dialect::{Header, Layout};
use super::{Dialect, Record, bad_format, binary, csv, text};
use crate::encoding::Conversion;

/// A longer row is refused with 54000. This must allow the text of any row that can be stored, in
/// which escapes can turn one byte into seven, and numbers are padded with zeros.
pub const MAX_ROW_BYTES: usize = types::row::MAX_COPIED_TEXT_BYTES;
/// Buffers that a longer row has grown are given up once it has been read.
const MAX_KEPT_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Header,
    Rows,
    /// The data has said that it ends here.
    Ended,
    /// It has said so on the line of its last row. That may as well be a value that was not escaped,
    /// so whatever follows is refused, where PostgreSQL 15 would drop it.
    CutShort,
}

/// How lines end. As in PostgreSQL, the first line decides.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ending {
    /// With or without a carriage return before it.
    Newline,
    CarriageReturn,
}

pub struct Decoder {
    dialect: Dialect,
    style: Style,
    table: String,
    columns: Vec<ResultColumn>,
    null_rules: Vec<NullRule>,
    stage: Stage,
    /// Bytes that are not yet part of a row.
    pending: BytesMut,
    /// No more will be pushed.
    is_complete: bool,
    ending: Option<Ending>,
    search: LineSearch,
    record: Record,
    lines_read: u64,
    /// The start of the last line, for errors to quote.
    excerpt: Vec<u8>,
}

/// How far the search for the end of a line has come, so that no byte is searched twice.
#[derive(Default)]
struct LineSearch {
    searched: usize,
    is_escaped: bool,
    quoting: Quoting,
}

pub struct Row {
    pub line: u64,
    pub values: Vec<Value>,
}

impl Decoder {
    pub fn new(
        dialect: Dialect,
        style: Style,
        table: &str,
        columns: &[ResultColumn],
    ) -> Result<Self, SqlError> {
        let forced = dialect.force_null.resolve(columns)?.into_iter();
        let null_rules = forced
            .zip(dialect.force_not_null.resolve(columns)?)
            .map(|(null, not_null)| NullRule {
                when_quoted: null,
                when_bare: !not_null,
            })
            .collect();
        let has_header = dialect.layout == Layout::Binary || dialect.header != Header::Absent;
        Ok(Self {
            dialect,
            style,
            table: table.to_owned(),
            columns: columns.to_vec(),
            null_rules,
            stage: if has_header {
                Stage::Header
            } else {
                Stage::Rows
            },
            pending: BytesMut::new(),
            is_complete: false,
            ending: None,
            search: LineSearch::default(),
            record: Record::default(),
            lines_read: 0,
            excerpt: Vec::new(),
        })
    }

    pub fn push(&mut self, bytes: &[u8]) {
        self.pending.extend_from_slice(bytes);
    }

    /// Says that all the bytes have been pushed.
    pub fn complete(&mut self) {
        self.is_complete = true;
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// The next row, if all of it has been pushed.
    pub fn next_row(&mut self) -> Result<Option<Row>, SqlError> {
        let found = self.read_record();
        let line = self.lines_read + 1;
        if !found.map_err(|error| self.locate(error, line))? {
            return Ok(None);
        }
        self.lines_read = line;
        let is_long = self.record.bytes.len() > MAX_KEPT_BYTES;
        if is_long {
            self.pending = BytesMut::from(&self.pending[..]);
        }
        let values = self.values(line)?;
        if is_long {
            self.record = Record::default();
        }
        Ok(Some(Row { line, values }))
    }

    /// A row is held twice while it is split into fields, and again while those are read.
    pub fn held_bytes(&self) -> usize {
        2 * self.pending.len()
    }

    /// Adds to `error` where in the data it arose.
    pub fn locate(&self, error: SqlError, line: u64) -> SqlError {
        error.with_context(format!("COPY {}, line {line}", self.table))
    }

    /// Adds the last line's text to an error that has been [located](Self::locate) there.
    pub fn quote_line(&self, error: SqlError) -> SqlError {
        match self.dialect.layout {
            Layout::Binary => error,
            Layout::Text | Layout::Csv => error.quoting(&self.excerpt),
        }
    }

    /// Fills the record, if there is a row to fill it with.
    fn read_record(&mut self) -> Result<bool, SqlError> {
        let found = match self.dialect.layout {
            Layout::Binary => self.read_binary()?,
            Layout::Text | Layout::Csv => self.read_lines()?,
        };
        if !found && self.pending.len() > MAX_ROW_BYTES {
            let message = format!("a row of COPY may have at most {MAX_ROW_BYTES} bytes");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(found)
    }

    fn read_lines(&mut self) -> Result<bool, SqlError> {
        while matches!(self.stage, Stage::Header | Stage::Rows) {
            let Some(length) = self.find_line_end()? else {
                return Ok(false);
            };
            let (line, has_end) = (&self.pending[..length], length < self.pending.len());
            let is_csv = self.dialect.layout == Layout::Csv;
            // In CSV the end marker is such only with the end of its line, and is otherwise data.
            if (has_end || !is_csv) && matches!(line, b"\\." | b"\\.\r") {
                self.stage = Stage::Ended;
                break;
            }
            let last_line = text::before_marker(line).filter(|_| has_end && !is_csv);
            let (line, is_last) = (last_line.unwrap_or(line), last_line.is_some());
            let is_header = self.stage == Stage::Header;
            let converted = self.conversion().text(line)?;
            let (line, shown) = (
                &*converted,
                converted.strip_suffix(b"\r").unwrap_or(&converted),
            );
            shown[..shown.len().min(2 * SqlError::MAX_QUOTED_BYTES)].clone_into(&mut self.excerpt);
            self.record.clear();
            match is_csv {
                true if is_header && self.dialect.header == Header::Present => {}
                // For any other table an empty line has one field.
                _ if self.columns.is_empty() && matches!(line, b"" | b"\r") => {}
                true => csv::split(line, &self.dialect, &self.null_rules, &mut self.record)?,
                false => text::split(line, &self.dialect, &mut self.record)?,
            }
            self.pending.advance(self.pending.len().min(length + 1));
            if is_header {
                self.accept_header()?;
            }
            if is_last {
                self.stage = Stage::CutShort;
            }
            if !is_header {
                return Ok(true);
            }
        }
        if self.stage == Stage::CutShort && !self.pending.is_empty() {
            return Err(bad_format("received copy data after EOF marker"));
        }
        // As in PostgreSQL, whatever follows the end marker is dropped.
        self.pending.clear();
        Ok(false)
    }

    fn find_line_end(&mut self) -> Result<Option<usize>, SqlError> {
        let search = &mut self.search;
        let unsearched = &self.pending[search.searched..];
        let ends = match self.ending {
            Some(Ending::Newline) => *b"\n\n",
            Some(Ending::CarriageReturn) | None => *b"\r\n",
        };
        let found = match self.dialect.layout {
            Layout::Csv => csv::find_line_end(unsearched, ends, &self.dialect, &mut search.quoting),
            _ => text::find_line_end(unsearched, ends, &mut search.is_escaped),
        };
        search.searched += found.unwrap_or(unsearched.len());
        match (self.ending, &self.pending[search.searched..]) {
            // The last line needs no end.
            (_, []) if self.is_complete && !self.pending.is_empty() => {}
            (_, []) => return Ok(None),
            (None, b"\r") if !self.is_complete => return Ok(None),
            (None, [b'\r', b'\n', ..]) => {
                search.searched += 1;
                self.ending = Some(Ending::Newline);
            }
            (_, [b'\r', ..]) => self.ending = Some(Ending::CarriageReturn),
            (Some(Ending::CarriageReturn), _) => {
                return Err(bad_format("newline found in data")
                    .with_hint("The first line ended with a carriage return alone, so all must."));
            }
            _ => self.ending = Some(Ending::Newline),
        }
        Ok(Some(std::mem::take(search).searched))
    }

    fn accept_header(&mut self) -> Result<(), SqlError> {
        let names = self
            .columns
            .iter()
            .map(|column| Some(column.name.as_bytes()));
        if self.dialect.header == Header::Matching && !self.record.fields().eq(names) {
            return Err(bad_format("the header line does not match the columns"));
        }
        self.stage = Stage::Rows;
        self.lines_read += 1;
        Ok(())
    }

    fn read_binary(&mut self) -> Result<bool, SqlError> {
        if self.stage == Stage::Header
            && let Some(length) = binary::read_header(&self.pending)?
        {
            self.pending.advance(length);
            self.stage = Stage::Rows;
        }
        if self.stage == Stage::Rows && self.pending.starts_with(binary::TRAILER) {
            self.pending.advance(binary::TRAILER.len());
            self.stage = Stage::Ended;
        }
        self.record.clear();
        if self.stage == Stage::Rows
            && let Some(length) = binary::read_row(&self.pending, &mut self.record)
        {
            self.pending.advance(length);
            return Ok(true);
        }
        match self.stage {
            Stage::Rows | Stage::Ended if self.pending.is_empty() => Ok(false),
            Stage::Ended => Err(bad_format("received copy data after EOF marker")),
            _ if self.is_complete => Err(bad_format("unexpected EOF in COPY data")),
            _ => Ok(false),
        }
    }

    /// As in PostgreSQL, too few fields are noticed only once those that there are have been read.
    /// A file with another delimiter thus shows its whole line as the first column's value.
    fn values(&self, line: u64) -> Result<Vec<Value>, SqlError> {
        let misshapen = |message| self.quote_line(self.locate(bad_format(message), line));
        if self.record.fields.len() > self.columns.len() {
            return Err(misshapen(
                "extra data after last expected column".to_owned(),
            ));
        }
        let (mut values, format) = (
            Vec::with_capacity(self.columns.len()),
            self.dialect.format(),
        );
        for (field, column) in self.record.fields().zip(&self.columns) {
            let read = |bytes: &[u8]| {
                wire::read_for(column.ty, column.modifier, format, bytes, &self.style)
            };
            let value = match (field, format) {
                (None, _) => Ok(Value::Null),
                (Some(bytes), Format::Text) => read(bytes),
                (Some(bytes), Format::Binary) => {
                    (self.conversion().value(column.ty, format, bytes)).and_then(|it| read(&it))
                }
            };
            values.push(value.map_err(|error| {
                let place = format!("COPY {}, line {line}, column {}", self.table, column.name);
                match field.filter(|_| format == Format::Text) {
                    Some(text) => error.with_context(place).quoting(text),
                    None => error.with_context(place),
                }
            })?);
        }
        match self.columns.get(values.len()) {
            Some(column) => Err(misshapen(format!(
                "missing data for column \"{}\"",
                column.name
            ))),
            None => Ok(values),
        }
    }

    fn conversion(&self) -> Conversion {
        Conversion::From(self.dialect.encoding())
    }
}

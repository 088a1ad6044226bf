//! One request: its statements, the messages that carry them, and how the client behaves afterwards.

use std::fmt::Write;
use std::time::Duration;

use bytes::{BufMut, BytesMut};
pub use pgclient::Format;
use postgres_protocol::message::frontend::{self, CopyData};
use postgres_protocol::{IsNull, Oid};

const COPY_MESSAGE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    Simple,
    /// One pipeline, whose results come in this format.
    Extended(Format),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Wait,
    /// Cancels after this long, and waits.
    Cancel(Duration),
    /// Reads nothing for this long, and hangs up.
    Abandon(Duration),
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Statement {
    pub sql: String,
    pub parameters: Vec<Parameter>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Parameter {
    pub ty: Oid,
    pub format: Format,
    pub bytes: Vec<u8>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Request {
    pub statements: Vec<Statement>,
    pub messages: Vec<u8>,
    pub conduct: Conduct,
    /// The routines that it calls, by their places in the catalog.
    pub routines: Vec<usize>,
}

pub fn encode(statements: &[Statement], protocol: Protocol, copy_data: Option<&str>) -> Vec<u8> {
    const ENCODABLE: &str = "no statement has a zero byte or too many parameters";
    let mut out = BytesMut::new();
    if let Protocol::Extended(results) = protocol {
        for Statement { sql, parameters } in statements {
            let types = parameters.iter().map(|it| it.ty);
            frontend::parse("", sql, types, &mut out).expect(ENCODABLE);
            let formats = parameters.iter().map(|it| it.format as i16);
            let write = |parameter: &Parameter, out: &mut BytesMut| {
                out.put_slice(&parameter.bytes);
                Ok(IsNull::No)
            };
            let results = [results as i16];
            let bound = frontend::bind("", "", formats, parameters, write, results, &mut out);
            assert!(bound.is_ok(), "{ENCODABLE}");
            frontend::describe(b'P', "", &mut out).expect(ENCODABLE);
            frontend::execute("", 0, &mut out).expect(ENCODABLE);
        }
        frontend::sync(&mut out);
    } else {
        let texts: Vec<_> = statements.iter().map(|it| it.sql.as_str()).collect();
        frontend::query(&texts.join(";"), &mut out).expect(ENCODABLE);
    }
    if let Some(data) = copy_data {
        for piece in data.as_bytes().chunks(COPY_MESSAGE_BYTES) {
            CopyData::new(piece).expect(ENCODABLE).write(&mut out);
        }
        frontend::copy_done(&mut out);
    }
    out.into()
}

impl Request {
    /// The statements and their parameters, with each cut to about `width` characters.
    pub fn summary(&self, width: usize) -> String {
        const MAX_SHOWN: usize = 5;
        let mut summary = String::new();
        for statement in self.statements.iter().take(MAX_SHOWN) {
            summary += &abridge(&statement.sql, width);
            for (parameter, number) in statement.parameters.iter().zip(1..).take(MAX_SHOWN) {
                let start = &parameter.bytes[..parameter.bytes.len().min(width / 4)];
                let _ = write!(summary, " [${number} {:?} ", parameter.format);
                let _ = write!(summary, "'{}']", start.escape_ascii());
            }
            summary.push(';');
        }
        let (statements, bytes) = (self.statements.len(), self.messages.len());
        let _ = write!(summary, " ({statements} in {bytes} bytes");
        let _ = match self.conduct {
            Conduct::Wait => write!(summary, ")"),
            conduct => write!(summary, ", {conduct:?})"),
        };
        summary
    }
}

/// Leaves out the middle of a text that is longer than `width`.
pub fn abridge(text: &str, width: usize) -> String {
    if text.len() <= width {
        return text.to_owned();
    }
    let head = text.floor_char_boundary(width * 2 / 3);
    let tail = text.floor_char_boundary(text.len() - width / 3);
    format!("{} ... {}", &text[..head], &text[tail..])
}

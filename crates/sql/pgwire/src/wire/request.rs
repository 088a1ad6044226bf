//! What a client may ask. Every field borrows from its frame, and every length is checked.

use std::ops::Deref;

use smallvec::SmallVec;
use types::wire::{Format, utf8};
use types::{SqlError, SqlState};

use super::{Frame, violation};

pub enum Request<'a> {
    Query(&'a str),
    Parse(Parse<'a>),
    Bind(Bind<'a>),
    Describe(Target<'a>),
    Execute { portal: &'a str, row_limit: usize },
    Close(Target<'a>),
    Flush,
    Sync,
    Terminate,
    CopyData(&'a [u8]),
    CopyDone,
    CopyFail(&'a str),
    FunctionCall,
}

pub struct Parse<'a> {
    pub statement: &'a str,
    pub text: &'a str,
    /// Zero, like a missing one, leaves a parameter's type to be inferred.
    pub parameter_oids: SmallVec<[u32; 8]>,
}

pub struct Bind<'a> {
    pub portal: &'a str,
    pub statement: &'a str,
    pub parameter_formats: Formats,
    pub parameters: SmallVec<[Option<&'a [u8]>; 8]>,
    pub result_formats: Formats,
}

pub enum Target<'a> {
    Statement(&'a str),
    Portal(&'a str),
}

/// The formats of a list of values: none means all text, and one stands for all.
#[derive(Clone, Default)]
pub struct Formats(SmallVec<[Format; 8]>);

impl Formats {
    pub fn all(format: Format) -> Self {
        Self(SmallVec::from_elem(format, 1))
    }

    pub fn of(&self, index: usize) -> Format {
        let format = self.0.get(index).or(self.0.first());
        format.copied().unwrap_or(Format::Text)
    }

    /// Checks that these can be the formats of `count` values, which are called `noun`.
    pub fn check_count(&self, count: usize, noun: &str) -> Result<(), SqlError> {
        match self.0.len() {
            formats if formats <= 1 || formats == count => Ok(()),
            formats => Err(violation(format!(
                "bind message has {formats} formats but {count} {noun}"
            ))),
        }
    }
}

impl<'a> Request<'a> {
    pub fn decode(frame: &'a Frame<impl Deref<Target = [u8]>>) -> Result<Self, SqlError> {
        let mut body = Fields(&frame.body);
        let request = match frame.tag {
            b'Q' => Self::Query(body.string()?),
            b'P' => Self::Parse(Parse {
                statement: body.string()?,
                text: body.string()?,
                parameter_oids: body.list(|body| body.array().map(u32::from_be_bytes))?,
            }),
            b'B' => Self::Bind(Bind {
                portal: body.string()?,
                statement: body.string()?,
                parameter_formats: Formats(body.list(Fields::format)?),
                parameters: body.list(Fields::value)?,
                result_formats: Formats(body.list(Fields::format)?),
            }),
            b'D' => Self::Describe(body.target()?),
            b'E' => Self::Execute {
                portal: body.string()?,
                row_limit: match body.int32()? {
                    ..=0 => usize::MAX,
                    rows => rows as usize,
                },
            },
            b'C' => Self::Close(body.target()?),
            b'H' => Self::Flush,
            b'S' => Self::Sync,
            b'X' => Self::Terminate,
            b'd' => return Ok(Self::CopyData(&frame.body)),
            b'c' => Self::CopyDone,
            b'f' => Self::CopyFail(body.string()?),
            b'F' => return Ok(Self::FunctionCall),
            tag => unreachable!("the framer let tag {tag} through"),
        };
        body.end()?;
        Ok(request)
    }
}

/// The fields of a message that have yet to be read.
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    pub fn int32(&mut self) -> Result<i32, SqlError> {
        self.array().map(i32::from_be_bytes)
    }

    pub fn string(&mut self) -> Result<&'a str, SqlError> {
        if let [0, rest @ ..] = self.0 {
            self.0 = rest;
            return Ok("");
        }
        let length = self.0.iter().position(|&byte| byte == 0);
        let text = self.bytes(length.ok_or_else(|| violation("invalid string in message"))?)?;
        self.bytes(1)?;
        utf8(text)
    }

    pub fn end(self) -> Result<(), SqlError> {
        match self.0 {
            [] => Ok(()),
            _ => Err(violation("invalid message format")),
        }
    }

    fn bytes(&mut self, length: usize) -> Result<&'a [u8], SqlError> {
        let bytes = self.0.split_off(..length);
        bytes.ok_or_else(|| violation("insufficient data left in message"))
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N], SqlError> {
        Ok(self.bytes(N)?.try_into().expect("N bytes were taken"))
    }

    /// A count, then as many items.
    #[inline]
    fn list<T>(
        &mut self,
        item: impl Fn(&mut Self) -> Result<T, SqlError>,
    ) -> Result<SmallVec<[T; 8]>, SqlError> {
        let count = u16::from_be_bytes(self.array()?);
        let mut list = SmallVec::new();
        for _ in 0..count {
            list.push(item(self)?);
        }
        Ok(list)
    }

    fn format(&mut self) -> Result<Format, SqlError> {
        match i16::from_be_bytes(self.array()?) {
            0 => Ok(Format::Text),
            1 => Ok(Format::Binary),
            code => Err(SqlError::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("unsupported format code: {code}"),
            )),
        }
    }

    fn value(&mut self) -> Result<Option<&'a [u8]>, SqlError> {
        match self.int32()? {
            -1 => Ok(None),
            length => self.bytes(length.cast_unsigned() as usize).map(Some),
        }
    }

    fn target(&mut self) -> Result<Target<'a>, SqlError> {
        match self.array()? {
            [b'S'] => self.string().map(Target::Statement),
            [b'P'] => self.string().map(Target::Portal),
            [kind] => Err(violation(format!("invalid message subtype {kind}"))),
        }
    }
}

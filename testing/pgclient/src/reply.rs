//! What a server answers: rows and command tags, or an error.

use std::io;

use fallible_iterator::FallibleIterator;
use postgres_protocol::message::backend::{DataRowBody, ErrorResponseBody};

/// The results of every statement in one request, in order.
#[derive(Debug, Default)]
pub struct Reply {
    /// Values are in text form; `None` is NULL.
    pub rows: Vec<Vec<Option<String>>>,
    /// One for each statement, such as `UPDATE 1`.
    pub tags: Vec<String>,
}

impl Reply {
    /// The integers of a reply of exactly one row. NULL, as in the sum of no rows, counts as zero.
    pub fn integers<const N: usize>(&self) -> Result<[i64; N], Error> {
        let parse = |value: &Option<String>| value.as_deref().unwrap_or("0").parse().ok();
        let integers: Option<Vec<i64>> = match &self.rows[..] {
            [row] => row.iter().map(parse).collect(),
            _ => None,
        };
        integers
            .and_then(|integers| integers.try_into().ok())
            .ok_or_else(|| Error::Unexpected(format!("{:?} for a row of integers", self.rows)))
    }

    /// The integers of a reply of exactly `N` rows, each of one column that is not NULL.
    pub fn column<const N: usize>(&self) -> Result<[i64; N], Error> {
        let wrong = || Error::Unexpected(format!("{:?} for {N} integers", self.rows));
        let rows: &[_; N] = self.rows[..].try_into().map_err(|_| wrong())?;
        let mut integers = [0; N];
        for (integer, row) in integers.iter_mut().zip(rows) {
            let [Some(text)] = &row[..] else {
                return Err(wrong());
            };
            *integer = text.parse().map_err(|_| wrong())?;
        }
        Ok(integers)
    }
}

/// A row's values in text form, with `None` for NULL.
pub fn values(row: &DataRowBody) -> io::Result<Vec<Option<String>>> {
    let text = |range| String::from_utf8_lossy(&row.buffer()[range]).into_owned();
    row.ranges().map(|range| Ok(range.map(text))).collect()
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A statement failed. The connection is still good.
    #[error(transparent)]
    Server(ServerError),
    /// The server ended the connection, and said why.
    #[error(transparent)]
    Fatal(ServerError),
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The server's answer is not one that the request allows.
    #[error("the server answered {0}")]
    Unexpected(String),
}

#[derive(Clone, Debug, Default, thiserror::Error)]
#[error("{message} (SQLSTATE {code})")]
pub struct ServerError {
    pub code: String,
    pub message: String,
}

impl Error {
    pub fn has_code(&self, code: &str) -> bool {
        matches!(self, Self::Server(error) if error.code == code)
    }

    pub fn decode(body: &ErrorResponseBody) -> io::Result<Self> {
        let mut error = ServerError::default();
        let mut kind: fn(ServerError) -> Self = Self::Server;
        let mut fields = body.fields();
        while let Some(field) = fields.next()? {
            let value = String::from_utf8_lossy(field.value_bytes());
            match field.type_() {
                b'C' => error.code = value.into_owned(),
                b'M' => error.message = value.into_owned(),
                b'S' | b'V' if value == "FATAL" || value == "PANIC" => kind = Self::Fatal,
                _ => {}
            }
        }
        Ok(kind(error))
    }
}

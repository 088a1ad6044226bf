//! What a server sends back.

use std::mem;

use fallible_iterator::FallibleIterator;
use pgclient::Error;
use postgres_protocol::message::backend::{ErrorResponseBody, Message};

const SOUND: &str = "the server's message is sound";

/// The result of one statement.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reply {
    /// Their names, as the server described them.
    pub columns: Vec<String>,
    /// In the text format, with `None` for NULL.
    pub rows: Vec<Vec<Option<String>>>,
    /// Such as `UPDATE 1`.
    pub tag: String,
}

impl Reply {
    /// How many rows the statement returned or changed.
    pub fn count(&self) -> usize {
        let last_word = self.tag.rsplit(' ').next();
        last_word.and_then(|word| word.parse().ok()).unwrap_or(0)
    }

    /// The rows, whose columns must all be integers. NULLs are left out.
    pub fn integers(&self) -> Vec<Vec<i64>> {
        let parse = |text: &String| text.parse().expect("the column is an integer");
        let rows = self.rows.iter();
        rows.map(|row| row.iter().flatten().map(parse).collect())
            .collect()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("{state}: {message}")]
    Sql { state: String, message: String },
    #[error("the connection is lost")]
    Disconnected,
}

impl Failure {
    /// The SQLSTATE, if the server sent one.
    pub fn state(&self) -> Option<&str> {
        match self {
            Self::Sql { state, .. } => Some(state),
            Self::Disconnected => None,
        }
    }
}

/// The replies to statements sent together: one for each that succeeded, then perhaps a failure.
#[derive(Debug, Default)]
pub struct Replies {
    pub succeeded: Vec<Reply>,
    pub failure: Option<Failure>,
    /// The message of each notice and warning.
    pub notices: Vec<String>,
    /// The payload of each.
    pub notifications: Vec<String>,
    unfinished: Reply,
}

impl Replies {
    /// The failure, or else the last statement's reply.
    pub fn last(mut self) -> Result<Reply, Failure> {
        match self.failure {
            Some(failure) => Err(failure),
            None => Ok(self.succeeded.pop().unwrap_or_default()),
        }
    }

    pub(super) fn absorb(&mut self, message: Message) {
        match message {
            Message::RowDescription(description) => {
                let names = description.fields().map(|it| Ok(it.name().to_owned()));
                self.unfinished.columns = names.collect().expect(SOUND);
            }
            Message::NoticeResponse(notice) => {
                let text = notice.fields().find(|it| Ok(it.type_() == b'M'));
                let text = text.expect(SOUND).expect(SOUND);
                self.notices
                    .push(String::from_utf8_lossy(text.value_bytes()).into());
            }
            Message::DataRow(row) => self
                .unfinished
                .rows
                .push(pgclient::values(&row).expect(SOUND)),
            Message::NotificationResponse(it) => self
                .notifications
                .push(it.message().expect(SOUND).to_owned()),
            Message::CopyData(line) => {
                let line = String::from_utf8_lossy(line.data());
                let fields = line.trim_end_matches('\n').split('\t');
                let row = fields.map(|field| (field != "\\N").then(|| field.to_owned()));
                self.unfinished.rows.push(row.collect());
            }
            Message::CommandComplete(complete) => {
                assert!(self.failure.is_none(), "a statement ran after an error");
                self.unfinished.tag = complete.tag().expect(SOUND).to_owned();
                self.succeeded.push(mem::take(&mut self.unfinished));
            }
            Message::ErrorResponse(error) => self.failure = Some(failure(&error)),
            _ => {}
        }
    }
}

fn failure(error: &ErrorResponseBody) -> Failure {
    let Ok(Error::Server(error) | Error::Fatal(error)) = Error::decode(error) else {
        panic!("the server's error is unsound");
    };
    let (state, message) = (error.code, error.message);
    assert!(
        !state.is_empty() && !message.is_empty(),
        "an error has a code and a text"
    );
    Failure::Sql { state, message }
}

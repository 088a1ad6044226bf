//! What a database says to a query, in a form in which equal answers are equal.

use std::fmt;

use tokio_postgres::types::Type;
use tokio_postgres::{Client, Column, Error, SimpleQueryMessage};

use crate::{Question, Risk};

#[derive(Debug, PartialEq, Eq)]
pub enum Answer {
    /// It was not even described.
    Refused(Complaint),
    /// A query with a slip in it that turned out to be valid. Its rows may be anything.
    Described(Vec<String>),
    Failed(Vec<String>, Complaint),
    Rows(Vec<String>, Vec<String>),
}

/// Only the SQLSTATE is compared.
#[derive(Debug, Eq)]
pub struct Complaint {
    pub state: String,
    pub message: String,
}

impl PartialEq for Complaint {
    fn eq(&self, other: &Self) -> bool {
        self.state == other.state
    }
}

impl Answer {
    /// `text` is how the question is put to this database. An error here is one of the connection.
    pub async fn of(client: &Client, text: &str, question: &Question) -> Result<Self, Error> {
        let statement = match client.prepare(text).await {
            Ok(statement) => statement,
            Err(error) => return Complaint::of(error).map(Self::Refused),
        };
        let columns = statement.columns().iter().map(describe).collect();
        if question.risk == Risk::Slip {
            return Ok(Self::Described(columns));
        }
        let messages = match client.simple_query(text).await {
            Ok(messages) => messages,
            Err(error) => return Ok(Self::Failed(columns, Complaint::of(error)?)),
        };
        let mut rows = Vec::new();
        for message in messages {
            if let SimpleQueryMessage::Row(row) = message {
                let cells = statement.columns().iter().enumerate();
                let cells = cells.map(|(index, column)| show(row.get(index), column.type_()));
                rows.push(cells.collect::<Vec<_>>().join(" | "));
            }
        }
        if !question.is_ordered {
            rows.sort();
        }
        Ok(Self::Rows(columns, rows))
    }

    pub fn complaint(&self) -> Option<&Complaint> {
        match self {
            Self::Refused(complaint) | Self::Failed(_, complaint) => Some(complaint),
            Self::Described(_) | Self::Rows(..) => None,
        }
    }

    /// This answer in a line, with what first sets it apart from `other`.
    pub fn against(&self, other: &Self) -> String {
        match (self, other) {
            (Self::Refused(complaint) | Self::Failed(_, complaint), _) => complaint.to_string(),
            (Self::Rows(columns, rows), Self::Rows(others, other_rows)) if columns == others => {
                let same = rows
                    .iter()
                    .zip(other_rows)
                    .take_while(|(a, b)| a == b)
                    .count();
                let row = rows.get(same).map_or("missing", String::as_str);
                format!("{} rows; row {} is {row}", rows.len(), same + 1)
            }
            (Self::Rows(columns, _) | Self::Described(columns), _) => columns.join(", "),
        }
    }
}

impl Complaint {
    pub fn of(error: Error) -> Result<Self, Error> {
        let said = error.as_db_error().map(|said| Self {
            state: said.code().code().to_owned(),
            message: said.message().to_owned(),
        });
        said.ok_or(error)
    }
}

impl fmt::Display for Complaint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.state, self.message)
    }
}

fn describe(column: &Column) -> String {
    let (name, ty) = (column.name(), column.type_().name());
    match column.type_modifier() {
        -1 => format!("{name} {ty}"),
        modifier => format!("{name} {ty}#{modifier}"),
    }
}

/// Which of two equal numbers stands for its group is anyone's choice, so 1.50 is shown as 1.5.
fn show<'a>(value: Option<&'a str>, ty: &Type) -> &'a str {
    match value {
        None => "NULL",
        Some("-0") if *ty == Type::FLOAT8 => "0",
        Some(number) if *ty == Type::NUMERIC && number.contains('.') => {
            number.trim_end_matches('0').trim_end_matches('.')
        }
        Some(text) => text,
    }
}

//! Runs the scripts in `tests/sql`, whose README explains them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{env, fs};

use sqllogictest::{AsyncDB, ColumnType, DBOutput, Runner, strict_column_validator};
use tokio_postgres::types::Type;
use tokio_postgres::{Client, SimpleQueryMessage};

/// The scripts of a folder, by name: they share a database, and each file system lists them in an order of its own.
pub fn scripts_in(folder: &str) -> Vec<PathBuf> {
    let scripts = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/sql");
    let scripts = fs::read_dir(scripts.join(folder)).unwrap();
    Vec::from_iter(BTreeSet::from_iter(scripts.map(|it| it.unwrap().path())))
}

/// A script's connections go to each of `ports` in turn, and put `preamble` before each query.
/// `SCRIPTS="a.slt b.slt"` runs only those.
pub async fn run_scripts(scripts: &[PathBuf], ports: &[u16], preamble: &'static str) {
    for script in scripts {
        if env::var("SCRIPTS").is_ok_and(|it| !it.split(' ').any(|it| script.ends_with(it))) {
            continue;
        }
        let mut ports = ports.iter().copied().cycle();
        let mut runner = Runner::new(move || Connection::open(ports.next().unwrap(), preamble));
        runner.with_column_validator(strict_column_validator);
        if let Err(error) = runner.run_file_async(script).await {
            panic!("{}", error.display(false));
        }
    }
}

struct Connection {
    client: Client,
    preamble: &'static str,
}

impl Connection {
    async fn open(port: u16, preamble: &'static str) -> Result<Self, tokio_postgres::Error> {
        let settings = format!("host=127.0.0.1 port={port} user=postgres dbname=postgres");
        let (client, _) = crate::login::open(&settings).await?;
        Ok(Self { client, preamble })
    }
}

#[async_trait::async_trait]
impl AsyncDB for Connection {
    type Error = tokio_postgres::Error;
    type ColumnType = Letter;

    /// Describes the statement to learn its types, then runs it to get its values as text.
    async fn run(&mut self, sql: &str) -> Result<DBOutput<Letter>, Self::Error> {
        let sql = &format!("{}{sql}", self.preamble);
        let statement = self.client.prepare(sql).await?;
        let columns = statement.columns().iter();
        let types: Vec<_> = columns.map(|column| Letter::of(column.type_())).collect();
        let mut rows = Vec::new();
        for message in self.client.simple_query(sql).await? {
            match message {
                SimpleQueryMessage::Row(row) => {
                    rows.push((0..row.len()).map(|column| show(row.get(column))).collect());
                }
                SimpleQueryMessage::CommandComplete(count) if types.is_empty() => {
                    return Ok(DBOutput::StatementComplete(count));
                }
                _ => {}
            }
        }
        Ok(DBOutput::Rows { types, rows })
    }

    async fn shutdown(&mut self) {}

    fn error_sql_state(error: &Self::Error) -> Option<String> {
        error.code().map(|state| state.code().to_owned())
    }
}

fn show(value: Option<&str>) -> String {
    match value {
        None => "NULL",
        Some("") => "(empty)",
        Some(text) => text,
    }
    .to_owned()
}

/// A column's type, as a script writes it.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Letter(char);

impl Letter {
    fn of(ty: &Type) -> Self {
        Self(match *ty {
            Type::BOOL => 'B',
            Type::INT2 => 'S',
            Type::INT4 => 'I',
            Type::INT8 => 'L',
            Type::NUMERIC => 'N',
            Type::TEXT => 'T',
            _ => '?',
        })
    }
}

impl ColumnType for Letter {
    fn from_char(letter: char) -> Option<Self> {
        Some(Self(letter))
    }

    fn to_char(&self) -> char {
        self.0
    }
}

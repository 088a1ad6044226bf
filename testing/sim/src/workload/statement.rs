//! The tables that simulated clients use, and the statements that they send.

use std::fmt;
use std::ops::RangeInclusive;

use base::Timestamp;

use crate::client::Request;

/// Every column is a bigint, and the first is the primary key.
pub type Row = Vec<i64>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    /// Its rows are only ever updated, and a balance may not go below zero.
    Accounts,
    /// A row for each transfer, whose id is its transaction's.
    Transfers,
    /// Rows that come and go, each naming the transaction that last wrote it.
    Items,
    /// A row for each other transaction of many statements: its id and its snapshot.
    Receipts,
    /// Like `Items`, but itself created and dropped.
    Scratch(i64),
}

impl Table {
    /// The tables that exist for the whole run.
    pub const LASTING: [Self; 4] = [Self::Accounts, Self::Transfers, Self::Items, Self::Receipts];

    pub fn definition(self) -> String {
        let columns = match self {
            Self::Accounts => "balance bigint NOT NULL CHECK (balance >= 0)",
            Self::Transfers => {
                "payer bigint NOT NULL, payee bigint NOT NULL, \
                 amount bigint NOT NULL CHECK (amount > 0)"
            }
            Self::Items | Self::Scratch(_) => "value bigint NOT NULL, writer bigint NOT NULL",
            Self::Receipts => "snapshot bigint NOT NULL",
        };
        format!("CREATE TABLE {self} (id bigint PRIMARY KEY, {columns})")
    }

    fn columns(self) -> &'static [&'static str] {
        match self {
            Self::Accounts => &["id", "balance"],
            Self::Transfers => &["id", "payer", "payee", "amount"],
            Self::Items | Self::Scratch(_) => &["id", "value", "writer"],
            Self::Receipts => &["id", "snapshot"],
        }
    }

    /// The column that holds the id of the transaction that wrote the row.
    pub fn writer_column(self) -> Option<usize> {
        match self {
            Self::Accounts => None,
            Self::Transfers | Self::Receipts => Some(0),
            Self::Items | Self::Scratch(_) => Some(2),
        }
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Accounts => f.write_str("accounts"),
            Self::Transfers => f.write_str("transfers"),
            Self::Items => f.write_str("items"),
            Self::Receipts => f.write_str("receipts"),
            Self::Scratch(number) => write!(f, "scratch_{number}"),
        }
    }
}

/// Which rows a statement is about.
#[derive(Clone, Debug)]
pub enum Filter {
    All,
    Id(i64),
    Either(i64, i64),
    Between(RangeInclusive<i64>),
    /// Those whose second column is at least this.
    AtLeast(i64),
}

/// What a query makes of its rows.
#[derive(Clone, Copy, Debug)]
pub enum Shape {
    /// All of them, in any order.
    Rows,
    /// The first few by id.
    First(i64),
    /// The first few by second column, largest first, and then by id.
    Largest(i64),
    /// Their count, and the sum of their second column.
    Totals,
}

#[derive(Clone, Debug)]
pub enum Statement {
    /// Only ever the first of its transaction.
    Import(Timestamp),
    Snapshot,
    Now,
    Select(Table, Filter, Shape),
    CopyOut(Table),
    /// Opens the transaction's one cursor, in order of id.
    Declare(Table, Filter),
    Fetch(usize),
    Insert(Table, Vec<Row>),
    CopyIn(Table, Vec<Row>),
    /// Adds to the second column.
    Add(Table, Filter, i64),
    /// Subtracts from the second column.
    Take(Table, Filter, i64),
    /// Replaces the second column.
    Set(Table, Filter, i64),
    Delete(Table, Filter),
    /// Inserts the transaction's row of [`Table::Receipts`].
    Receipt,
    Create(Table),
    Drop(Table),
}

impl Statement {
    pub fn writes(&self) -> bool {
        use Statement::*;
        !matches!(
            self,
            Import(_) | Snapshot | Now | Select(..) | CopyOut(_) | Declare(..) | Fetch(_)
        )
    }

    /// The SQL that transaction `id` sends for this.
    pub fn request(&self, id: i64) -> Request {
        let mut values = Parameters::default();
        let sql = match self {
            Self::Import(snapshot) => format!("SET TRANSACTION SNAPSHOT '{snapshot}'"),
            Self::Snapshot => "SELECT ledgerline.snapshot_timestamp()".to_owned(),
            Self::Now => "SELECT ledgerline.now()".to_owned(),
            Self::Select(table, filter, shape) => values.select(*table, filter, *shape),
            Self::CopyOut(table) => format!("COPY {table} TO STDOUT"),
            Self::Declare(table, filter) => {
                let query = values.select(*table, filter, Shape::Rows);
                format!("DECLARE rows CURSOR FOR {query} ORDER BY id")
            }
            Self::Fetch(count) => format!("FETCH {count} FROM rows"),
            Self::CopyIn(table, _) => format!("COPY {table} FROM STDIN"),
            Self::Insert(table, rows) => values.insert(*table, rows),
            Self::Add(table, filter, amount) => {
                values.update(*table, filter, Some('+'), *amount, id)
            }
            Self::Take(table, filter, amount) => {
                values.update(*table, filter, Some('-'), *amount, id)
            }
            Self::Set(table, filter, value) => values.update(*table, filter, None, *value, id),
            Self::Delete(table, filter) => {
                format!("DELETE FROM {table}{}", values.filter(*table, filter))
            }
            Self::Receipt => {
                let id = values.add(id);
                format!("INSERT INTO receipts VALUES ({id}, ledgerline.snapshot_timestamp())")
            }
            Self::Create(table) => table.definition(),
            Self::Drop(table) => format!("DROP TABLE {table}"),
        };
        Request::new(sql, values.0)
    }
}

/// Collects a statement's parameters as its text is written.
#[derive(Default)]
struct Parameters(Vec<i64>);

impl Parameters {
    fn add(&mut self, value: i64) -> String {
        self.0.push(value);
        format!("${}", self.0.len())
    }

    fn filter(&mut self, table: Table, filter: &Filter) -> String {
        let condition = match filter {
            Filter::All => return String::new(),
            Filter::Id(id) => format!("id = {}", self.add(*id)),
            Filter::Either(one, other) => {
                format!("id IN ({}, {})", self.add(*one), self.add(*other))
            }
            Filter::Between(ids) => {
                let (first, last) = (self.add(*ids.start()), self.add(*ids.end()));
                format!("id BETWEEN {first} AND {last}")
            }
            Filter::AtLeast(least) => format!("{} >= {}", table.columns()[1], self.add(*least)),
        };
        format!(" WHERE {condition}")
    }

    fn select(&mut self, table: Table, filter: &Filter, shape: Shape) -> String {
        let second = table.columns()[1];
        let from = format!("FROM {table}{}", self.filter(table, filter));
        match shape {
            Shape::Rows => format!("SELECT * {from}"),
            Shape::First(count) => format!("SELECT * {from} ORDER BY id LIMIT {}", self.add(count)),
            Shape::Largest(count) => {
                format!("SELECT * {from} ORDER BY {second} DESC, id LIMIT {count}")
            }
            Shape::Totals => format!("SELECT count(*), sum({second}) {from}"),
        }
    }

    fn insert(&mut self, table: Table, rows: &[Row]) -> String {
        let tuples = rows.iter().map(|row| {
            let values: Vec<_> = row.iter().map(|value| self.add(*value)).collect();
            format!("({})", values.join(", "))
        });
        let tuples = tuples.collect::<Vec<_>>().join(", ");
        let columns = table.columns().join(", ");
        format!("INSERT INTO {table} ({columns}) VALUES {tuples}")
    }

    /// With no `operator`, the old value is replaced.
    fn update(
        &mut self,
        table: Table,
        filter: &Filter,
        operator: Option<char>,
        operand: i64,
        id: i64,
    ) -> String {
        let (second, operand) = (table.columns()[1], self.add(operand));
        let mut sql = match operator {
            Some(operator) => {
                format!("UPDATE {table} SET {second} = {second} {operator} {operand}")
            }
            None => format!("UPDATE {table} SET {second} = {operand}"),
        };
        if table.writer_column().is_some() {
            sql += &format!(", writer = {}", self.add(id));
        }
        sql + &self.filter(table, filter)
    }
}

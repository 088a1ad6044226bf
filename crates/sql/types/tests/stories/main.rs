//! What this crate promises besides PostgreSQL's answers, which `tests/postgres` checks.

mod allocations;
mod costs;
mod encodings;
mod expressions;
mod hostile;
mod increments;
mod locales;
mod mutations;
mod selections;
mod times;

use types::{
    Action, Aggregate, AggregateFunction, Arithmetic, Assignment, Check, Comparison, Constraints,
    Duplicates, Expr, Mutation, NotNull, Operation, Output, Selection, Type, Value, row,
};

const ID: Expr = Expr::Column(0);
const OWNER: Expr = Expr::Column(1);
const BALANCE: Expr = Expr::Column(2);

fn account(id: i64, owner: &str, balance: impl Into<Value>) -> bytes::Bytes {
    row::encode(&[id.into(), owner.into(), balance.into()])
}

fn numeric(text: &str) -> Value {
    Value::Numeric(text.parse().unwrap())
}

fn constant(value: impl Into<Value>) -> Expr {
    Expr::Constant(value.into())
}

fn compare(left: Expr, comparison: Comparison, right: Expr) -> Expr {
    Expr::Apply(Operation::Compare(comparison), vec![left, right])
}

fn arithmetic(left: Expr, arithmetic: Arithmetic, right: Expr) -> Expr {
    Expr::Apply(
        Operation::Arithmetic(arithmetic, Type::BigInt),
        vec![left, right],
    )
}

/// To a `bigint` column.
fn assign(column: usize, value: Expr) -> Assignment {
    Assignment {
        column,
        value,
        target: (Type::BigInt, None),
    }
}

fn aggregate(function: AggregateFunction, argument: Option<Expr>) -> Aggregate {
    Aggregate {
        function,
        arguments: Vec::from_iter(argument),
        order: Vec::new(),
        duplicates: Duplicates::Keep,
        filter: None,
    }
}

fn grouped(keys: Vec<Expr>, aggregates: Vec<Aggregate>) -> Selection {
    Selection {
        joins: Vec::new(),
        packing: None,
        padding: types::Padding::default(),
        filter: None,
        output: Output::Groups { keys, aggregates },
    }
}

/// `SELECT count(*), sum(balance)`
fn audit() -> Selection {
    let count = aggregate(AggregateFunction::Count, None);
    let sum = aggregate(AggregateFunction::SumAsNumeric, Some(BALANCE));
    grouped(Vec::new(), vec![count, sum])
}

/// `SET balance = balance + $1`, where the balance is `NOT NULL CHECK (balance >= 0)`.
fn credit() -> Mutation {
    let constraints = Constraints {
        table_oid: 0,
        unseen: Vec::new(),
        table: "accounts".into(),
        not_null: vec![NotNull {
            column: 2,
            column_name: "balance".into(),
        }],
        checks: vec![Check {
            name: "accounts_balance_check".into(),
            condition: compare(BALANCE, Comparison::GreaterOrEqual, constant(0)),
        }],
    };
    let value = arithmetic(BALANCE, Arithmetic::Add, Expr::Parameter(0));
    let assignments = vec![assign(2, value)];
    Mutation {
        padding: types::Padding::default(),
        filter: None,
        action: Action::Update {
            assignments,
            constraints,
        },
        echo: types::Echo::Nothing,
        reservable: Vec::new(),
    }
}

//! Queries, as a tree in which every node runs one [`Selection`] over the rows of its source.
//!
//! A node whose source is a table runs on the shards, so as much as possible is put there: the
//! filter, and then either the projection and the limit or the grouping. The nodes above it run
//! at the coordinator, with the very same code.

use std::sync::Arc;

use value::{
    Arithmetic, Direction, Expr, Limit, Nulls, Operation, Output, Selection, SortKey, Type, Value,
};

use crate::access::Access;
use crate::select::{Relation, Select};
use schema::Table;

pub struct Query {
    pub source: Source,
    pub selection: Arc<Selection>,
    /// These cut the selection's rows once they are merged and in order.
    pub offset: Option<Expr>,
    pub limit: Option<Expr>,
    /// How many columns to pass on. Any after those were only for sorting.
    pub width: usize,
    /// Whether its source, read in the order of its keys, gives the rows in the order asked for.
    pub arrives_sorted: bool,
}

pub enum Source {
    /// The one empty row of a SELECT without FROM.
    Unit,
    Table(Access),
    View(system::Relation),
    Query(Box<Query>),
}

/// A source and a filter, for which it has yet to be said what to output.
struct Input {
    source: Source,
    filter: Option<Expr>,
}

pub fn plan(select: Select) -> Query {
    let Select {
        from,
        filter,
        grouping,
        mut outputs,
        distinct,
        order,
        offset,
        limit,
        width,
    } = select;
    let mut input = Input::of(from.as_ref(), filter);
    if let Some(grouping) = grouping {
        let groups = input.output(Output::Groups {
            keys: grouping.keys,
            aggregates: grouping.aggregates,
        });
        input = Input::above(groups, grouping.having);
    }
    if distinct {
        let keys = std::mem::replace(&mut outputs, (0..width).map(Expr::Column).collect());
        input = Input::above(
            input.output(Output::Groups {
                keys,
                aggregates: Vec::new(),
            }),
            None,
        );
    }
    let arrives_sorted = match (&from, &input.source) {
        (Some(Relation::Table(table)), Source::Table(access)) => {
            is_key_order(table, access, &outputs, &order)
        }
        _ => order.is_empty(),
    };
    let wanted = limit
        .clone()
        .map(|limit| rows_wanted(offset.clone(), limit));
    let wanted = wanted.map(if arrives_sorted {
        Limit::First
    } else {
        Limit::Top
    });
    let rows = input.output(Output::Rows {
        columns: outputs,
        order,
        limit: wanted,
    });
    Query {
        offset,
        limit,
        width,
        arrives_sorted,
        ..rows
    }
}

/// The primary keys of the rows within `access` that pass `filter`, in order.
pub fn key_search(table: &Table, access: Access, filter: Option<Expr>) -> Query {
    let columns = table.key.iter().copied().map(Expr::Column).collect();
    let source = Source::Table(access);
    let by = |column| SortKey {
        column,
        direction: Direction::Ascending,
        nulls: Nulls::Last,
    };
    let keys = Input { source, filter }.output(Output::Rows {
        columns,
        order: (0..table.key.len()).map(by).collect(),
        limit: None,
    });
    Query {
        arrives_sorted: true,
        ..keys
    }
}

impl Input {
    fn of(relation: Option<&Relation>, filter: Option<Expr>) -> Self {
        let (source, filter) = match relation {
            None => (Source::Unit, filter),
            Some(Relation::View(view)) => (Source::View(*view), filter),
            Some(Relation::Table(table)) => {
                let (access, rest) = Access::choose(table, filter);
                (Source::Table(access), rest)
            }
        };
        Self { source, filter }
    }

    fn above(query: Query, filter: Option<Expr>) -> Self {
        Self {
            source: Source::Query(Box::new(query)),
            filter,
        }
    }

    fn output(self, output: Output) -> Query {
        let width = match &output {
            Output::Rows { columns, .. } => columns.len(),
            Output::Groups { keys, aggregates } => keys.len() + aggregates.len(),
        };
        Query {
            source: self.source,
            selection: Arc::new(Selection {
                padding: value::Padding::default(),
                filter: self.filter,
                output,
            }),
            offset: None,
            limit: None,
            width,
            arrives_sorted: false,
        }
    }
}

/// Whether rows read in key order are already in `order`.
fn is_key_order(table: &Table, access: &Access, outputs: &[Expr], order: &[SortKey]) -> bool {
    let mut order = order.iter().peekable();
    for (position, &column) in table.key.iter().enumerate() {
        let is_this = |by: &&SortKey| {
            outputs[by.column] == Expr::Column(column) && by.direction == Direction::Ascending
        };
        if order.next_if(is_this).is_none() && !access.has_one_value(position) {
            return order.peek().is_none();
        }
    }
    // No two rows have the same key, so nothing further can reorder them.
    true
}

fn rows_wanted(offset: Option<Expr>, limit: Expr) -> Expr {
    let Some(offset) = offset else { return limit };
    let offset = Expr::Apply(
        Operation::Coalesce,
        vec![offset, Expr::Constant(Value::Integer(0))],
    );
    Expr::Apply(
        Operation::Arithmetic(Arithmetic::Add, Type::BigInt),
        vec![offset, limit],
    )
}

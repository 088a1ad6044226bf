//! The program that reads rows on a shard.

use serde::{Deserialize, Serialize};

use crate::shortlist::Shortlist;
use crate::{Aggregate, ColumnSet, Columns, Expr, Groups, Padding, SortKey, SqlError, Value};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub padding: Padding,
    pub filter: Option<Expr>,
    pub output: Output,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Output {
    /// A row of `columns` for each row read. `order` refers to those columns.
    Rows {
        columns: Vec<Expr>,
        order: Vec<SortKey>,
        limit: Option<Limit>,
    },
    /// A row of `keys`, then `aggregates`, for each group. With no keys there is always one group.
    Groups {
        keys: Vec<Expr>,
        aggregates: Vec<Aggregate>,
    },
}

impl Selection {
    /// Calls `visit` with each column of a row that it reads, once for each mention.
    pub fn each_column(&self, visit: &mut impl FnMut(usize)) {
        let (exprs, aggregates) = match &self.output {
            Output::Rows { columns, .. } => (columns, &[][..]),
            Output::Groups { keys, aggregates } => (keys, &aggregates[..]),
        };
        let aggregated = (aggregates.iter()).flat_map(|it| it.arguments.iter().chain(&it.filter));
        let all = exprs.iter().chain(aggregated).chain(&self.filter);
        all.for_each(|expr| expr.each_column(visit));
    }

    pub fn columns_read(&self) -> ColumnSet {
        let mut columns = ColumnSet::NONE;
        self.each_column(&mut |column| columns.insert(column));
        columns
    }

    /// About how much memory it takes at a shard.
    pub fn size_bytes(&self) -> usize {
        let sum = |exprs: &[Expr]| exprs.iter().map(Expr::size_bytes).sum::<usize>();
        let of_aggregate = |it: &Aggregate| sum(&it.arguments) + sum(it.filter.as_slice());
        let output = match &self.output {
            Output::Rows { columns, limit, .. } => match limit {
                Some(Limit::First(count) | Limit::Top(count)) => sum(columns) + count.size_bytes(),
                None => sum(columns),
            },
            Output::Groups { keys, aggregates } => {
                sum(keys) + aggregates.iter().map(of_aggregate).sum::<usize>()
            }
        };
        self.padding.size_bytes() + sum(self.filter.as_slice()) + output
    }
}

/// How many rows are wanted, any `OFFSET` included. The count reads only parameters. If it is
/// anything but a whole number of rows it limits nothing: complaining is up to the coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    /// The first to arrive will do: there is no order, or it is that of the primary key.
    First(Expr),
    /// The least in the order, wherever they turn up.
    Top(Expr),
}

/// What a [`Selector`] made of some of a table's rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Selected {
    Rows(Vec<Vec<Value>>),
    Groups(Groups),
}

/// Runs a [`Selection`] over rows as they are read.
pub struct Selector<'a> {
    selection: &'a Selection,
    parameters: &'a [Value],
    kept: Kept<'a>,
    /// The current row's columns or group keys, so that a row which is not kept allocates nothing.
    scratch: Vec<Value>,
}

/// The answer so far, on a shard or at the coordinator.
pub(crate) enum Kept<'a> {
    Rows(Shortlist<'a>),
    Groups(Groups, &'a [Aggregate]),
}

impl<'a> Kept<'a> {
    pub(crate) fn new(output: &'a Output, parameters: &[Value]) -> Self {
        match output {
            Output::Rows { order, limit, .. } => {
                let count = limit.as_ref().and_then(|limit| limit.count(parameters));
                Self::Rows(Shortlist::new(order, count))
            }
            Output::Groups { aggregates, .. } => Self::Groups(Groups::default(), aggregates),
        }
    }

    pub(crate) fn size_bytes(&self) -> usize {
        match self {
            Self::Rows(rows) => rows.size_bytes(),
            Self::Groups(groups, _) => groups.size_bytes(),
        }
    }
}

impl Limit {
    pub fn count(&self, parameters: &[Value]) -> Option<usize> {
        let (Self::First(count) | Self::Top(count)) = self;
        match count.evaluate_alone(parameters) {
            Ok(Value::Integer(count)) => count.try_into().ok(),
            _ => None,
        }
    }
}

impl<'a> Selector<'a> {
    pub fn new(selection: &'a Selection, parameters: &'a [Value]) -> Self {
        Self {
            selection,
            parameters,
            kept: Kept::new(&selection.output, parameters),
            scratch: Vec::new(),
        }
    }

    /// Takes the next encoded row. Rows must come in the order of their keys.
    pub fn feed(&mut self, row: &[u8]) -> Result<(), SqlError> {
        self.feed_whole(&*self.selection.padding.fill(row)?)
    }

    /// Likewise for a row that has all its columns, encoded or not.
    pub fn feed_whole<R: Columns + ?Sized>(&mut self, row: &R) -> Result<(), SqlError> {
        if self.is_satisfied() {
            return Ok(());
        }
        if let Some(filter) = &self.selection.filter
            && !filter.holds(row, self.parameters)?
        {
            return Ok(());
        }
        let (Output::Rows { columns: exprs, .. } | Output::Groups { keys: exprs, .. }) =
            &self.selection.output;
        self.scratch.clear();
        if !exprs.is_empty() {
            Expr::evaluate_each(exprs, row, self.parameters, &mut self.scratch)?;
        }
        match &mut self.kept {
            Kept::Rows(rows) => {
                if rows.admits(&self.scratch) {
                    rows.push(std::mem::take(&mut self.scratch));
                }
                Ok(())
            }
            Kept::Groups(groups, aggregates) => {
                groups.add(&self.scratch, aggregates, row, self.parameters)
            }
        }
    }

    /// Whether no later row could change the answer.
    pub fn is_satisfied(&self) -> bool {
        match (&self.selection.output, &self.kept) {
            (
                Output::Rows {
                    limit: Some(Limit::First(_)),
                    ..
                },
                Kept::Rows(rows),
            ) => rows.is_full(),
            _ => false,
        }
    }

    /// Roughly the memory held, by which the caller bounds a page.
    pub fn size_bytes(&self) -> usize {
        self.kept.size_bytes()
    }

    pub fn finish(self) -> Selected {
        match self.kept {
            Kept::Rows(rows) => Selected::Rows(rows.finish()),
            Kept::Groups(groups, _) => Selected::Groups(groups),
        }
    }
}

//! The program that reads rows on a shard.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::join::Joined;
use crate::packed::{Packer, Packing};
use crate::shortlist::Shortlist;
use crate::totals::Totals;
use crate::{Aggregate, ColumnSet, Columns, Expr, Groups, Join, Padding, SortKey, SqlError, Value};

const MAX_UNTRIMMED_BYTES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Selection {
    pub padding: Padding,
    pub filter: Option<Expr>,
    /// Made in turn, with each row that passes the filter.
    pub joins: Vec<Join>,
    pub output: Output,
    /// If present, the output's rows are given as [parcels](crate::packed::Parcel).
    pub packing: Option<Packing>,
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
    /// One that gives this output of every row.
    pub fn of(output: Output) -> Self {
        Self {
            padding: Padding::default(),
            filter: None,
            joins: Vec::new(),
            output,
            packing: None,
        }
    }

    /// All those that it evaluates.
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        let (exprs, aggregates, limit) = match &self.output {
            Output::Rows { columns, limit, .. } => (columns, &[][..], limit.as_ref()),
            Output::Groups { keys, aggregates } => (keys, &aggregates[..], None),
        };
        let aggregated = (aggregates.iter()).flat_map(|it| it.arguments.iter().chain(&it.filter));
        let joining =
            (self.joins.iter()).flat_map(|it| it.key.iter().chain(&it.condition).chain(&it.after));
        let count = limit.map(|(Limit::First(count) | Limit::Top(count))| count);
        exprs
            .iter()
            .chain(aggregated)
            .chain(&self.filter)
            .chain(joining)
            .chain(count)
    }

    /// Calls `visit` with each column of a row that it reads, once for each mention.
    pub fn each_column(&self, visit: &mut impl FnMut(usize)) {
        let width = self.joins.first().map_or(usize::MAX, |it| it.first_column);
        let mut visit_own = |column| {
            if column < width {
                visit(column);
            }
        };
        self.exprs()
            .for_each(|expr| expr.each_column(&mut visit_own));
    }

    /// One that gives the rows which pass the filter, with nulls for the columns that this does not read.
    pub fn before_joins(&self) -> Self {
        let mut columns = Vec::new();
        self.each_column(&mut |column| {
            columns.resize(columns.len().max(column + 1), Expr::Constant(Value::Null));
            columns[column] = Expr::Column(column);
        });
        let all = Self::of(Output::Rows {
            columns,
            order: Vec::new(),
            limit: None,
        });
        Self {
            padding: self.padding.clone(),
            filter: self.filter.clone(),
            ..all
        }
    }

    /// The parameters with nulls for those that it does not read, if that saves much in each request.
    pub fn only_read(&self, parameters: &Arc<[Value]>) -> Arc<[Value]> {
        if crate::row::held_bytes(parameters) <= MAX_UNTRIMMED_BYTES {
            return parameters.clone();
        }
        let (mut read, mut unseen) = (
            Vec::from_iter(self.joins.iter().map(|it| it.slot)),
            Vec::from_iter(self.exprs()),
        );
        while let Some(expr) = unseen.pop() {
            match expr {
                Expr::Parameter(index) => read.push(*index),
                _ => unseen.extend(expr.operands()),
            }
        }
        read.retain(|it| *it < parameters.len());
        let mut kept = vec![Value::Null; read.iter().max().map_or(0, |last| last + 1)];
        read.into_iter()
            .for_each(|it| kept[it] = parameters[it].clone());
        kept.into()
    }

    fn folded(&self, parameters: &[Value]) -> Self {
        let mut folded = self.clone();
        let (exprs, aggregates) = match &mut folded.output {
            Output::Rows { columns, .. } => (columns, &mut [][..]),
            Output::Groups { keys, aggregates } => (keys, &mut aggregates[..]),
        };
        let aggregated =
            (aggregates.iter_mut()).flat_map(|it| it.arguments.iter_mut().chain(&mut it.filter));
        let joining = (folded.joins.iter_mut()).flat_map(|it| {
            it.key
                .iter_mut()
                .chain(&mut it.condition)
                .chain(&mut it.after)
        });
        for expr in exprs
            .iter_mut()
            .chain(aggregated)
            .chain(&mut folded.filter)
            .chain(joining)
        {
            *expr = expr.folded(parameters);
        }
        folded
    }

    pub fn columns_read(&self) -> ColumnSet {
        let mut columns = ColumnSet::NONE;
        self.each_column(&mut |column| columns.insert(column));
        columns
    }

    /// About how much memory it takes at a shard.
    pub fn size_bytes(&self) -> usize {
        self.padding.size_bytes() + self.exprs().map(Expr::size_bytes).sum::<usize>()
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
    /// As much of its padding as it needs.
    padding: Padding,
    /// What is run in its place, once enough rows have been fed for that to pay.
    folded: Option<Box<Selection>>,
    fed: usize,
    keeper: Keeper<'a>,
    /// Takes the keeper's place for as long as it can.
    totals: Option<Box<Totals>>,
}

/// Makes the output of the rows that have passed the filter and the joins.
struct Keeper<'a> {
    parameters: &'a [Value],
    kept: Kept<'a>,
    packer: Option<Box<Packer<'a>>>,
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
            padding: (selection.padding).for_reading(|mut visit| selection.each_column(&mut visit)),
            folded: None,
            fed: 0,
            totals: Totals::of(selection, parameters).map(Box::new),
            keeper: Keeper {
                parameters,
                kept: Kept::new(&selection.output, parameters),
                packer: selection.packing.as_ref().map(|it| Packer::new(it).into()),
                scratch: Vec::new(),
            },
        }
    }

    /// Takes the next encoded row. Rows must come in the order of their keys.
    pub fn feed(&mut self, row: &[u8]) -> Result<(), SqlError> {
        // A row that lacks a summed column is refused here, and padded below.
        if self.selection.filter.is_none() && self.add_to_totals(row) {
            return Ok(());
        }
        let row = &*self.padding.fill(row)?;
        if !self.admits(row)? || self.add_to_totals(row) {
            return Ok(());
        }
        self.keep(row)
    }

    #[inline]
    fn add_to_totals(&mut self, row: &[u8]) -> bool {
        self.totals.as_mut().is_some_and(|it| it.add(row))
    }

    #[inline]
    fn end_totals(&mut self) {
        if let (Some(totals), Kept::Groups(groups, _)) = (self.totals.take(), &mut self.keeper.kept)
        {
            *groups = totals.into_groups();
        }
    }

    /// Likewise for a row that has all its columns, encoded or not.
    pub fn feed_whole<R: Columns + ?Sized>(&mut self, row: &R) -> Result<(), SqlError> {
        match self.admits(row)? {
            true => self.keep(row),
            false => Ok(()),
        }
    }

    /// Whether the row is still wanted, and passes the filter.
    #[inline]
    fn admits<R: Columns + ?Sized>(&mut self, row: &R) -> Result<bool, SqlError> {
        if self.is_satisfied() {
            return Ok(false);
        }
        let parameters = self.keeper.parameters;
        self.fed += 1;
        if self.fed == Expr::ROWS_WORTH_FOLDING {
            self.folded = Some(self.selection.folded(parameters).into());
        }
        let filter = &self.folded.as_deref().unwrap_or(self.selection).filter;
        (filter.as_ref()).map_or(Ok(true), |it| it.holds(row, parameters))
    }

    #[inline]
    fn keep<R: Columns + ?Sized>(&mut self, row: &R) -> Result<(), SqlError> {
        self.end_totals();
        let (parameters, keeper) = (self.keeper.parameters, &mut self.keeper);
        let Selection { joins, output, .. } = self.folded.as_deref().unwrap_or(self.selection);
        match joins.is_empty() {
            true => keeper.keep(output, row),
            false => Joined::new(row).extend(joins, parameters, &mut |it| keeper.keep(output, it)),
        }
    }

    /// Whether no later row could change the answer.
    #[inline]
    pub fn is_satisfied(&self) -> bool {
        match (&self.selection.output, &self.keeper.kept) {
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
    #[inline]
    pub fn size_bytes(&self) -> usize {
        match &self.keeper.packer {
            Some(packer) => packer.size_bytes(),
            None => self.keeper.kept.size_bytes(),
        }
    }

    /// The answer, if no other selector has any rows of its groups.
    pub fn finish_alone(mut self) -> Result<Vec<Vec<Value>>, SqlError> {
        self.end_totals();
        match self.keeper.kept {
            Kept::Rows(rows) => Ok(rows.finish()),
            Kept::Groups(groups, aggregates) => groups.finish_unsorted(aggregates),
        }
    }

    pub fn finish(mut self) -> Selected {
        self.end_totals();
        match (self.keeper.packer, self.keeper.kept) {
            (Some(packer), _) => Selected::Rows(packer.finish()),
            (None, Kept::Rows(rows)) => Selected::Rows(rows.finish()),
            (None, Kept::Groups(groups, _)) => Selected::Groups(groups),
        }
    }
}

impl Keeper<'_> {
    #[inline]
    fn keep<R: Columns + ?Sized>(&mut self, output: &Output, row: &R) -> Result<(), SqlError> {
        let (Output::Rows { columns: exprs, .. } | Output::Groups { keys: exprs, .. }) = output;
        self.scratch.clear();
        if !exprs.is_empty() {
            Expr::evaluate_each(exprs, row, self.parameters, &mut self.scratch)?;
        }
        match (&mut self.packer, &mut self.kept, output) {
            (Some(packer), ..) => packer.push(&self.scratch),
            (None, Kept::Groups(groups, _), Output::Groups { aggregates, .. }) => {
                groups.add(&self.scratch, aggregates, row, self.parameters)?;
            }
            (None, Kept::Rows(rows), _) if rows.admits(&self.scratch) => {
                rows.push(std::mem::take(&mut self.scratch));
            }
            _ => {}
        }
        Ok(())
    }
}

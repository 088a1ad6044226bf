//! What a query computes, as a tree of relational operators. It says nothing of how.
//!
//! Rows are positional: an `Expr::Column(i)` reads the input row of the operator that holds it.
//!
//! A statement has one vector of parameters: the client's, then *slots*. Whatever is correlated
//! reads outer values only as slots, and whoever runs it fills them first. A [`Subquery`] and a
//! [`CommonTable`] are closed: they read no slots but their own, so equal arguments give equal rows.

mod nested;
mod walk;
mod window;

use std::rc::Rc;

use catalog::Table;
use types::{Aggregate, Duplicates, Expr, SortKey};

pub use nested::{CommonTable, CommonTableBody, Nested, Subquery, SubqueryKind};
pub use parser::ast::{FrameExclusion, FrameUnit, JoinKind, LockStrength, LockWait, SetOperator};
pub(crate) use walk::aggregate_exprs;
pub use window::{Frame, FrameEdge, FrameOffset, Window, WindowCall, WindowFunction};

#[derive(Clone, Debug)]
pub enum Relation {
    /// Every stored column of a table, hidden and dropped ones too.
    Scan(Rc<Table>),
    /// Rows that the coordinator computes from the catalog or the cluster.
    System(pg_catalog::Relation),
    /// At least one row, all of one width. The expressions read no columns.
    Values(Vec<Vec<Expr>>),
    /// The rows of [`Nested::common_tables`]`[index]`. The arguments fill its slots, and read no
    /// columns.
    CommonTable {
        index: usize,
        arguments: Vec<Expr>,
        width: usize,
    },
    /// The rows from the last round of the enclosing [`Recursive`] with this `id`. It is never
    /// inside a subquery or a common table that the `Recursive` is not inside too.
    WorkingTable {
        id: usize,
        width: usize,
    },
    Filter {
        input: Box<Relation>,
        condition: Expr,
    },
    Project {
        input: Box<Relation>,
        outputs: Vec<Expr>,
    },
    ProjectSet(Box<ProjectSet>),
    Join(Box<Join>),
    /// One row for each group: its keys, then its aggregates. With no keys, exactly one row.
    Aggregate {
        input: Box<Relation>,
        keys: Vec<Expr>,
        aggregates: Vec<Aggregate>,
    },
    Window(Box<Window>),
    /// The first row for each value of the columns `on`, in the order of the input.
    Distinct {
        input: Box<Relation>,
        on: Vec<usize>,
    },
    Sort {
        input: Box<Relation>,
        keys: Vec<SortKey>,
    },
    Limit(Box<Limit>),
    SetOperation(Box<SetOperation>),
    Recursive(Box<Recursive>),
    Lock(Box<Lock>),
}

/// Extends each input row with the columns of each call, once for each row that the longest call
/// gives. Shorter calls are padded with nulls. A function in FROM has [`Relation::unit`] for input.
#[derive(Clone, Debug)]
pub struct ProjectSet {
    pub input: Relation,
    pub calls: Vec<SetCall>,
    /// Whether a last column counts, from 1, the rows made from one input row.
    pub ordinality: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct SetCall {
    /// A set-returning function applied to its arguments. Any other expression gives one row.
    pub call: Expr,
    /// If more than 1, each value is a record, whose fields are the columns.
    pub width: usize,
    /// Whether it stands in a select list. One in FROM runs to its end before it gives a row.
    pub is_lazy: bool,
}

impl SetCall {
    pub(crate) fn in_from(call: Expr, width: usize) -> Self {
        Self {
            call,
            width,
            is_lazy: false,
        }
    }
}

/// Its row is the left row, then the right. A cross join is an inner one with no condition.
#[derive(Clone, Debug)]
pub struct Join {
    pub kind: JoinKind,
    pub left: Relation,
    pub right: Relation,
    pub condition: Option<Expr>,
    /// LATERAL: the slots that `right` reads, and their values, which read the left row. Empty
    /// unless the join is an inner or a left one.
    pub bindings: Vec<(usize, Expr)>,
}

/// Counts are bigints that read no columns. Null is as good as none, and a negative is an error.
#[derive(Clone, Debug)]
pub struct Limit {
    pub input: Relation,
    pub offset: Option<Expr>,
    pub count: Option<Expr>,
    /// WITH TIES: later rows pass too while they equal the last one in these columns.
    pub ties: Option<Vec<usize>>,
    /// Whether another one in the statement chooses from the same rows, and so must meet them in the same order.
    pub is_repeated: bool,
}

/// The sides have the same types.
#[derive(Clone, Debug)]
pub struct SetOperation {
    pub operator: SetOperator,
    pub duplicates: Duplicates,
    pub left: Relation,
    pub right: Relation,
}

/// The rows of `seed`, then those of `step`, again and again until a round gives none.
#[derive(Clone, Debug)]
pub struct Recursive {
    pub id: usize,
    /// If they are dropped, a row seen in any round before is left out of this one.
    pub duplicates: Duplicates,
    pub seed: Relation,
    pub step: Relation,
}

/// Locks the table rows that each input row was made from, as each is pulled.
///
/// Only a `Sort` and a `Project` that appends its keys lie between this and the FROM clause's row,
/// and everything that is computed from the locked rows is computed above.
#[derive(Clone, Debug)]
pub struct Lock {
    pub input: Relation,
    pub targets: Vec<LockTarget>,
    /// What holds for every input row: WHERE, and the conditions of inner joins.
    pub conditions: Vec<Expr>,
    /// Whether the statement has said in what order to lock, by sorting the input.
    pub is_ordered: bool,
    /// Whether only the clause of an enclosing query asks for it.
    pub is_inherited: bool,
}

#[derive(Clone, Debug)]
pub struct LockTarget {
    pub table: Rc<Table>,
    /// Where the table's stored columns begin in the row.
    pub first_column: usize,
    pub strength: LockStrength,
    pub wait: LockWait,
    /// Whether a write locks the rows that it is about to change. If not, a locking clause asks for them.
    pub is_for_write: bool,
}

impl Relation {
    /// One row with no columns: what a SELECT without FROM reads.
    pub fn unit() -> Self {
        Self::Values(vec![Vec::new()])
    }

    pub fn filter(self, condition: Option<Expr>) -> Self {
        match condition {
            None => self,
            Some(condition) => Self::Filter {
                input: Box::new(self),
                condition,
            },
        }
    }

    /// Adds no operator if the outputs are just the columns.
    pub fn project(self, outputs: Vec<Expr>) -> Self {
        if outputs
            .iter()
            .cloned()
            .eq((0..self.width()).map(Expr::Column))
        {
            return self;
        }
        Self::Project {
            input: Box::new(self),
            outputs,
        }
    }

    pub fn sort(self, keys: Vec<SortKey>) -> Self {
        if keys.is_empty() {
            return self;
        }
        Self::Sort {
            input: Box::new(self),
            keys,
        }
    }

    /// How many columns its rows have.
    pub fn width(&self) -> usize {
        match self {
            Self::Scan(table) => table.columns.len(),
            Self::System(view) => view.columns().count(),
            Self::Values(rows) => rows.first().map_or(0, Vec::len),
            Self::CommonTable { width, .. } | Self::WorkingTable { width, .. } => *width,
            Self::Project { outputs, .. } => outputs.len(),
            Self::ProjectSet(set) => {
                let added: usize = set.calls.iter().map(|call| call.width).sum();
                set.input.width() + added + usize::from(set.ordinality)
            }
            Self::Join(join) => join.left.width() + join.right.width(),
            Self::Aggregate {
                keys, aggregates, ..
            } => keys.len() + aggregates.len(),
            Self::Window(window) => window.input.width() + window.calls.len(),
            Self::Filter { input, .. }
            | Self::Distinct { input, .. }
            | Self::Sort { input, .. } => input.width(),
            Self::Limit(limit) => limit.input.width(),
            Self::SetOperation(operation) => operation.left.width(),
            Self::Recursive(recursive) => recursive.seed.width(),
            Self::Lock(lock) => lock.input.width(),
        }
    }
}

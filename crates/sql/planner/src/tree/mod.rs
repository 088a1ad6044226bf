//! The algebra again, in a form that can be rearranged.
//!
//! Each column has an [`Id`] that it keeps wherever it moves, and filters and joins that can be
//! done in any order are gathered into one [`Region`].

mod decorrelate;
mod lower;
mod pull_up;
mod tie_breakers;
mod ties;
mod unnest;
mod walk;

use std::rc::Rc;

use binder::algebra::{LockTarget, SetCall, SetOperator, WindowCall};
use catalog::Table;
use types::{Aggregate, Direction, Duplicates, Expr, Nulls};

use crate::expr::Id;
use crate::{Binding, JoinKind};

pub use ties::Repetition;

/// A tree, and those of its columns that can be seen from outside, in order.
#[derive(Clone)]
pub struct Shaped {
    pub tree: Rc<Tree>,
    pub columns: Vec<Id>,
}

/// Where there is a `first`, it makes new columns, which are numbered from that.
#[derive(Clone)]
pub enum Tree {
    Scan(Scan),
    System {
        relation: pg_catalog::Relation,
        first: Id,
    },
    Values {
        rows: Vec<Vec<Expr>>,
        first: Id,
    },
    Common {
        index: usize,
        arguments: Vec<Expr>,
        first: Id,
    },
    Working {
        slot: usize,
        columns: Vec<Id>,
    },
    /// Adds columns to its input's.
    Compute {
        input: Rc<Tree>,
        added: Vec<(Id, Expr)>,
    },
    ProjectSet(ProjectSet),
    Region(Region),
    FullJoin {
        sides: [Shaped; 2],
        conditions: Vec<Expr>,
    },
    Grouping(Grouping),
    Window(Window),
    Distinct {
        input: Rc<Tree>,
        on: Vec<Id>,
    },
    Sort {
        input: Rc<Tree>,
        order: Vec<Ordered>,
    },
    Limit(Limit),
    Append {
        sides: Vec<Shaped>,
        first: Id,
    },
    /// Its columns are those of the left side.
    Tally {
        operator: SetOperator,
        duplicates: Duplicates,
        sides: [Shaped; 2],
    },
    Recursive {
        slot: usize,
        duplicates: Duplicates,
        /// The seed and the step.
        sides: [Shaped; 2],
        columns: Vec<Id>,
    },
    Lock(Lock),
}

#[derive(Clone)]
pub struct Scan {
    pub table: Rc<Table>,
    pub first: Id,
}

#[derive(Clone)]
pub struct ProjectSet {
    pub input: Rc<Tree>,
    pub calls: Vec<SetCall>,
    pub ordinality: bool,
    pub added: Vec<Id>,
}

/// Relations that are joined, and conditions that the result must meet.
#[derive(Clone)]
pub struct Region {
    /// The first is an inner one, and has no bindings.
    pub members: Vec<Member>,
    pub conditions: Vec<Expr>,
}

#[derive(Clone)]
pub struct Member {
    pub shaped: Shaped,
    /// Inner, left, semi or anti: how it is joined to whichever members are there before it.
    pub kind: JoinKind,
    /// The conditions of that join, unless it is an inner one.
    pub on: Vec<Expr>,
    /// The slots that it reads, if it is lateral.
    pub bindings: Vec<Binding>,
}

#[derive(Clone)]
pub struct Grouping {
    pub input: Rc<Tree>,
    pub keys: Vec<Expr>,
    pub aggregates: Vec<Aggregate>,
    pub first: Id,
    /// Whether it is one of two that stand for another.
    pub is_a_step: bool,
}

#[derive(Clone)]
pub struct Window {
    pub input: Rc<Tree>,
    pub partition: Vec<Id>,
    pub order: Vec<Ordered>,
    /// The order among rows that tie in `order`. They remain peers.
    pub tie_breakers: Vec<Ordered>,
    pub calls: Vec<WindowCall>,
    pub first: Id,
}

#[derive(Clone)]
pub struct Limit {
    pub input: Rc<Tree>,
    pub offset: Option<Expr>,
    pub count: Option<Expr>,
    pub ties: Option<Vec<Id>>,
    /// Whether its reader can tell which rows it has kept. That of `SELECT 1 .. LIMIT 1` cannot.
    pub shows_rows: bool,
    /// See [`binder::algebra::Limit::is_repeated`].
    pub is_repeated: bool,
}

#[derive(Clone)]
pub struct Lock {
    pub input: Rc<Tree>,
    /// Each with the ids of its table's columns.
    pub targets: Vec<(LockTarget, Vec<Id>)>,
    /// What holds for every input row.
    pub conditions: Vec<Expr>,
    pub is_ordered: bool,
}

/// One key of an order.
#[derive(Clone, PartialEq)]
pub struct Ordered {
    pub by: Expr,
    pub direction: Direction,
    pub nulls: Nulls,
}

impl Ordered {
    /// As a key that is read in this direction gives it.
    pub fn as_stored(by: Expr, direction: Direction) -> Self {
        let nulls = match direction {
            Direction::Ascending => Nulls::Last,
            Direction::Descending => Nulls::First,
        };
        Self {
            by,
            direction,
            nulls,
        }
    }

    pub fn with(&self, by: Expr) -> Self {
        Self { by, ..*self }
    }
}

impl Limit {
    /// False for a lone `OFFSET 0`, which is only written to keep a subquery apart.
    pub fn may_drop_rows(&self) -> bool {
        self.count.is_some() || self.offset != Some(Expr::Constant(0.into()))
    }
}

impl Window {
    /// The order in which it must be given its rows.
    pub fn input_order(&self) -> Vec<Ordered> {
        let by = |&id: &Id| Ordered::as_stored(Expr::Column(id), Direction::Ascending);
        let within = self.order.iter().chain(&self.tie_breakers).cloned();
        self.partition.iter().map(by).chain(within).collect()
    }
}

impl Shaped {
    pub fn new(tree: Tree, columns: Vec<Id>) -> Self {
        let tree = Rc::new(tree);
        Self { tree, columns }
    }
}

impl Member {
    pub fn inner(shaped: Shaped) -> Self {
        Self {
            shaped,
            kind: JoinKind::Inner,
            on: Vec::new(),
            bindings: Vec::new(),
        }
    }
}

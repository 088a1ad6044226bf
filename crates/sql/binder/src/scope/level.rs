//! One query's part of a scope, and how outer values get into it.

use std::ops::Range;
use std::rc::Rc;

use catalog::Table;
use parser::ast;
use types::{Expr, SqlError};

use super::{Clause, Item, Typed};
use crate::inputs::Inputs;
use crate::query::{Deferred, WithEntry};

/// What lies between a level and the one around it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Boundary {
    /// It is part of the same tree of operators, and reads the same slots.
    Open,
    /// It is run apart, and reads only slots of its own.
    Closed,
}

/// An outer value that a level reads.
pub struct Capture {
    pub slot: usize,
    /// As the level around it writes it.
    pub value: Expr,
}

pub struct Level {
    boundary: Boundary,
    pub captures: Vec<Capture>,
    pub clause: Clause,
    /// Whether the arguments of an aggregate are being bound.
    pub in_aggregate: bool,
    /// What FROM has named so far.
    pub items: Vec<Item>,
    /// How many of the first items cannot be named just now.
    pub hidden: usize,
    /// The items on the left of each right or full join whose right side is being bound. They can
    /// be seen, but it is an error to read them.
    pub barred: Vec<Range<usize>>,
    /// How many columns the row of FROM has so far.
    pub width: usize,
    pub tables: Vec<PlacedTable>,
    /// How often one of its columns has been named.
    pub references: usize,
    pub with: Vec<WithEntry>,
    /// Which query of a WITH RECURSIVE is being bound.
    pub defining: Option<usize>,
    pub locking: Vec<ast::Locking>,
    pub windows: Rc<[(String, ast::Window)]>,
    /// The first mistake in an OVER. PostgreSQL reports it only if no other clause has one.
    pub window_error: Option<SqlError>,
    /// The calls that later operators compute.
    pub deferred: Vec<Deferred>,
    /// Whether its SELECT has no grouping, no window function and no set-returning function.
    pub keeps_rows: bool,
    /// Those met in the results, so that GROUP BY and ORDER BY can tell when they repeat one.
    pub subqueries: Vec<(ast::Subquery, Typed, String)>,
}

/// A table whose stored columns are in the row of FROM.
pub struct PlacedTable {
    pub table: Rc<Table>,
    pub name: String,
    pub first_column: usize,
    /// Whether an outer join may put nulls in its place.
    pub is_nullable: bool,
}

impl Level {
    pub fn new(boundary: Boundary) -> Self {
        Self {
            boundary,
            captures: Vec::new(),
            clause: Clause::Plain("WHERE"),
            in_aggregate: false,
            items: Vec::new(),
            hidden: 0,
            barred: Vec::new(),
            width: 0,
            tables: Vec::new(),
            references: 0,
            with: Vec::new(),
            defining: None,
            locking: Vec::new(),
            windows: Rc::default(),
            window_error: None,
            deferred: Vec::new(),
            keeps_rows: false,
            subqueries: Vec::new(),
        }
    }

    pub fn visible(&self) -> &[Item] {
        &self.items[self.hidden..]
    }

    pub fn barred_items(&self) -> impl Iterator<Item = &Item> {
        self.barred.iter().flat_map(|it| &self.items[it.clone()])
    }

    pub fn bars(&self, item: &Item) -> bool {
        self.barred_items().any(|it| std::ptr::eq(it, item))
    }

    /// Takes in a value of the level around this one.
    pub(super) fn admit(&mut self, value: Expr, inputs: &mut Inputs) -> Expr {
        // A closed level captures even the constant `tableoid`, of which grouping may make a null.
        if self.boundary == Boundary::Open && !value.reads_columns() {
            return value;
        }
        if let Some(known) = self.captures.iter().find(|known| known.value == value) {
            return Expr::Parameter(known.slot);
        }
        let slot = inputs.slot();
        self.captures.push(Capture { slot, value });
        Expr::Parameter(slot)
    }
}

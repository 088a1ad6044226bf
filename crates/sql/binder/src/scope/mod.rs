//! What an expression may refer to where it stands.
//!
//! A [`Scope`] binds one statement. It is a stack of [`Level`]s, one for each query that encloses
//! the place being bound.

mod item;
mod level;
mod lookup;

use base::HashMap;
use std::cell::RefCell;
use std::collections::BTreeSet;

use catalog::{Namespace, Needs};
use parser::ast::Subquery;
use types::{Expr, Modifier, SqlError, SqlState, Type};

pub use item::{Item, ItemColumn, Provenance, StoredItem};
pub use level::{Boundary, Capture, Level, PlacedTable};

use crate::algebra::Nested;
use crate::collation::Derivation;
use crate::inputs::Inputs;
use crate::query::{Budget, Usage, Views, Wording, WorkingRead};
use crate::resolver::Resolver;
use crate::{Bound, ResultColumn};

/// An expression and its type. The type of a quoted literal, a NULL or an undeclared parameter
/// stays `None` until its use settles it.
#[derive(Clone, Debug)]
pub struct Typed {
    pub expr: Expr,
    pub ty: Option<Type>,
    pub modifier: Option<Modifier>,
    pub collation: Derivation,
}

impl Typed {
    pub fn new(expr: Expr, ty: Type) -> Self {
        Self {
            expr,
            ty: Some(ty),
            modifier: None,
            collation: Derivation::declared(ty, None),
        }
    }

    pub fn unknown(expr: Expr) -> Self {
        Self {
            expr,
            ty: None,
            modifier: None,
            collation: Derivation::None,
        }
    }
}

#[derive(PartialEq)]
pub struct RecordKind {
    /// Those that can be named. A view knows only the columns that there were when it was made.
    pub fields: Vec<KnownField>,
    /// How many fields it has in all.
    pub width: usize,
}

#[derive(PartialEq)]
pub struct KnownField {
    /// Among all the fields of its record.
    pub place: usize,
    pub column: ResultColumn,
    /// See [`ItemColumn::source`].
    pub source: Option<Provenance>,
}

/// The part of a statement being bound. The strings are the names that errors give it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Clause {
    /// The select list, ORDER BY or DISTINCT ON, which may hold any kind of call.
    Results,
    Having,
    /// The definition of a window.
    Window,
    /// It may hold set-returning functions, but neither aggregates nor window functions.
    Sets(&'static str),
    /// Any other part of a query or a write.
    Plain(&'static str),
    /// A DEFAULT or a CHECK, which outlives its statement and so can have no inputs.
    Stored(&'static str),
}

impl Clause {
    /// The place of the one expression in a definition that is used once and not kept.
    pub const TRANSFORM: &str = "transform expressions";

    pub fn name(self) -> &'static str {
        match self {
            Self::Results => "the select list",
            Self::Having => "HAVING",
            Self::Window => "window definitions",
            Self::Sets(name) | Self::Plain(name) | Self::Stored(name) => name,
        }
    }
}

pub struct Scope<'a> {
    pub inputs: &'a mut Inputs,
    pub resolver: Resolver,
    /// The outermost first. There is always one.
    pub levels: Vec<Level>,
    pub nested: Nested,
    /// What each scalar subquery calls its column, which may be known only once a `*` in it has
    /// been bound. The key says where it is written, and is never followed.
    pub subquery_names: HashMap<*const Subquery, String>,
    /// One for each of `nested`'s common tables.
    pub usages: Vec<Usage>,
    pub budget: Budget,
    pub views: Views,
    /// For a standard body that has no bindings: the objects that its names could have meant when it
    /// was made. No later routine or type takes one of its calls.
    pub made_with: Option<Vec<catalog::Oid>>,
    /// The owner of such a body, as it runs. Its callers need no USAGE on the schemas that the owner may use.
    pub looked_up_by: Option<catalog::Oid>,
    /// Present if the text is being bound in order to be printed.
    pub choices: Option<Box<crate::explicit::Choices>>,
    /// How many unrepeatable calls the innermost expression being bound has so far, counting those
    /// of its operands. See [`crate::once`].
    pub written_calls: usize,
    pub needs: Needs,
    pub mentions: RefCell<BTreeSet<catalog::Oid>>,
    /// The array of each enum's labels, which all expressions that need it share.
    pub enum_labels: RefCell<HashMap<catalog::Oid, types::Value>>,
    /// While a view is being defined: what its words mean.
    pub wording: Wording,
    /// Each kind of record. A record's modifier is an index into this.
    pub records: Vec<RecordKind>,
    /// What `VALUE` is, in a domain's `CHECK`.
    pub subject: Option<Typed>,
    /// The references met so far to recursive queries that are still being bound.
    pub working_reads: Vec<WorkingRead>,
}

impl<'a> Scope<'a> {
    /// One in which no column can be named yet.
    pub fn new(names: &Namespace, inputs: &'a mut Inputs) -> Self {
        Self {
            inputs,
            resolver: Resolver::new(names),
            levels: vec![Level::new(Boundary::Open)],
            nested: Nested::default(),
            subquery_names: HashMap::default(),
            usages: Vec::new(),
            budget: Budget::default(),
            views: Views::default(),
            made_with: None,
            looked_up_by: None,
            choices: None,
            written_calls: 0,
            needs: Needs::default(),
            mentions: RefCell::default(),
            enum_labels: RefCell::default(),
            wording: Wording::default(),
            records: Vec::new(),
            subject: None,
            working_reads: Vec::new(),
        }
    }

    pub fn level(&self) -> &Level {
        self.levels.last().expect("a scope has a level")
    }

    pub fn level_mut(&mut self) -> &mut Level {
        self.levels.last_mut().expect("a scope has a level")
    }

    pub fn clause(&self) -> Clause {
        self.level().clause
    }

    pub fn enter(&mut self, clause: Clause) -> &mut Self {
        self.level_mut().clause = clause;
        self
    }

    /// Binds something in another clause, and comes back.
    pub fn within<T>(&mut self, clause: Clause, bind: impl FnOnce(&mut Self) -> T) -> T {
        let before = self.clause();
        let bound = bind(self.enter(clause));
        self.enter(before);
        bound
    }

    /// Binds something in a new level, and says which outer values it read through slots.
    pub fn descend<T>(
        &mut self,
        boundary: Boundary,
        bind: impl FnOnce(&mut Self) -> Bound<T>,
    ) -> Bound<(T, Vec<Capture>)> {
        self.levels.push(Level::new(boundary));
        let bound = bind(self);
        let level = self.levels.pop().expect("it was just pushed");
        Ok((bound?, level.captures))
    }

    /// Binds something in a new level, from which this level's columns are hidden.
    pub fn nested<T>(&mut self, bind: impl FnOnce(&mut Self) -> Bound<T>) -> Bound<T> {
        let all = self.level().items.len();
        let (bound, _) = self.hiding(all, |scope| scope.descend(Boundary::Open, bind))?;
        Ok(bound)
    }

    /// Binds something while this level's first `count` items cannot be named.
    pub fn hiding<T>(&mut self, count: usize, bind: impl FnOnce(&mut Self) -> T) -> T {
        let before = std::mem::replace(&mut self.level_mut().hidden, count);
        let bound = bind(self);
        self.level_mut().hidden = before;
        bound
    }

    /// Binds something as if it stood directly in the enclosing level at `depth`.
    pub fn at_level<T>(&mut self, depth: usize, bind: impl FnOnce(&mut Self) -> T) -> T {
        let inner = self.levels.split_off(depth + 1);
        let bound = bind(self);
        self.levels.extend(inner);
        bound
    }

    /// What this level must write to get a value that the level at `depth` has.
    pub fn carry(&mut self, depth: usize, mut value: Expr) -> Expr {
        for level in &mut self.levels[depth + 1..] {
            value = level.admit(value, self.inputs);
        }
        value
    }
}

pub fn syntax_error(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::SYNTAX_ERROR, message)
}

//! The operators that a query runs as. Each pulls rows from its inputs.
//!
//! Rows are positional: an `Expr::Column(i)` reads the input row of the operator that holds it.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use binder::algebra::{SetCall, SetOperator, WindowCall};
use catalog::Table;
use protocol::RowFilter;
use types::{Direction, Duplicates, Expr, JoinKind, Selection, SortKey, Value};

use crate::Access;

/// Cheap to clone.
#[derive(Clone)]
pub struct Node {
    pub operator: Operator,
    /// Whether it, or anything below it, locks rows or calls something volatile. Such a node must
    /// make no row that is not wanted.
    pub has_effects: bool,
    /// Only a tailored plan has one worth showing.
    pub forecast: Option<Forecast>,
}

/// What one run of a node is expected to give, and to cost before its first row and in all.
#[derive(Clone, Copy)]
pub struct Forecast {
    pub rows: f32,
    pub startup: f32,
    pub cost: f32,
}

macro_rules! operators {
    ($($name:ident),*) => {
        #[derive(Clone)]
        pub enum Operator {
            $($name(Rc<$name>)),*
        }

        impl Node {
    /// How many rows it had better look at in one round trip, to find those that are `wanted`.
    pub fn rows_to_try(&self, wanted: usize) -> usize {
        match (&self.operator, &self.forecast) {
            (Operator::Fetch(fetch), Some(own)) if fetch.selection.filter.is_some() => {
                let for_each = fetch.input.forecast.as_ref().map_or(1.0, |it| it.rows / own.rows);
                wanted.max((1.25 * for_each.min(32.0) * wanted as f32) as usize)
            }
            _ => wanted,
        }
    }

            /// Tells it from every other node of its plan.
            pub fn identity(&self) -> usize {
                match &self.operator {
                    $(Operator::$name(it) => Rc::as_ptr(it).addr()),*
                }
            }
        }

        $(impl From<$name> for Operator {
            fn from(operator: $name) -> Self {
                Self::$name(Rc::new(operator))
            }
        })*
    };
}

operators!(
    Read,
    Shuffle,
    Runs,
    Fetch,
    Inverted,
    Choice,
    Probe,
    System,
    Values,
    CommonRows,
    WorkingRows,
    Filter,
    Project,
    ProjectSet,
    HashJoin,
    LookupJoin,
    Aggregate,
    Window,
    Distinct,
    Sort,
    Limit,
    Append,
    Tally,
    Recursive,
    Lock
);

/// A slot among the parameters, and what to put in it.
pub type Binding = (usize, Expr);

/// Runs a selection over the rows of a table, or over the entries of one of its indexes.
#[derive(Clone)]
pub struct Read {
    pub table: Rc<Table>,
    /// Its place among the table's indexes.
    pub index: Option<usize>,
    /// What the shards cannot work out, and so are told. These read no columns.
    pub hoisted: Vec<Binding>,
    /// Nothing is read unless this holds. It reads no columns.
    pub guard: Option<Expr>,
    pub access: Access,
    pub selection: Arc<Selection>,
    /// For the selection's joins.
    pub sides: Vec<Side>,
    /// The way through the keys that gives rows in the selection's order, if one does.
    pub direction: Option<Direction>,
    /// How many columns to pass on. Any after those are only there to be sorted by.
    pub width: usize,
    /// If present, the access names whole keys, and they are read by being locked. With a filter,
    /// only those are locked that pass it in the snapshot.
    pub lock: Option<protocol::Lock>,
    /// As [`LockTarget::is_for_write`].
    pub locks_for_write: bool,
    pub purpose: Purpose,
}

/// Deals its input into parts by a key, and runs a selection over each part on another thread.
#[derive(Clone)]
pub struct Shuffle {
    pub input: Packed,
    /// Dealt alike, for the selection's first join.
    pub partner: Option<Side>,
    /// Groups or sorts a part. In place of its rows, the selection then reads the first result for each key.
    pub grouping: Option<Arc<Selection>>,
    /// How many of the input's columns are its key.
    pub keys: usize,
    /// These four are as in a [`Read`].
    pub hoisted: Vec<Binding>,
    pub selection: Arc<Selection>,
    pub sides: Vec<Side>,
    pub width: usize,
}

/// Rows that are wanted as [parcels](types::packed::Parcel).
#[derive(Clone)]
pub struct Packed {
    pub node: Node,
    pub parts: usize,
    /// Packs the node's rows, unless it gives them packed.
    pub packer: Option<Arc<Selection>>,
}

/// The right rows of one of a selection's [joins](types::Join).
#[derive(Clone)]
pub struct Side {
    pub rows: Packed,
    /// Which of them.
    pub join: usize,
}

/// Gives some rows for each value of a column, in its order. Only that column need be in an index's order.
pub struct Runs {
    /// Gives the first value.
    pub first: Node,
    /// These two read a value in `slot`. One gives the next, and the other its rows.
    pub next: Node,
    pub rows: Node,
    pub slot: usize,
}

/// What a statement does with the rows that one scan finds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// It uses them as they are.
    Read,
    /// It locks or changes them.
    Lock,
}

/// Runs a selection over the rows of a table whose keys the input gives, in that order.
#[derive(Clone)]
pub struct Fetch {
    pub input: Node,
    pub table: Rc<Table>,
    pub hoisted: Vec<Binding>,
    pub selection: Arc<Selection>,
    pub purpose: Purpose,
}

/// Fetches the rows that an inverted index lists for all of some conditions.
pub struct Inverted {
    pub searches: Vec<TermSearch>,
    /// Its input gives the keys that are listed under the term in `slot`.
    pub fetch: Node,
    pub slot: usize,
    /// The same rows, for when the index would list too many.
    pub otherwise: Node,
}

/// What one condition asks of one key of an inverted index.
pub struct TermSearch {
    pub place: usize,
    pub class: types::terms::Class,
    pub test: types::terms::Test,
    /// These read no columns.
    pub operands: Vec<Expr>,
}

/// One of two ways to the same rows, the first of which is open only to some parameters.
pub struct Choice {
    /// Unless this holds, nothing more is evaluated, and the way is `otherwise`.
    pub guard: Option<Expr>,
    /// All that `condition` needs of routines, services and subqueries. Their errors are the statement's.
    pub hoisted: Vec<Binding>,
    /// Is pure, and reads no columns. It may compare the query's constants with an index's that are
    /// of other types, so one that cannot be worked out does not hold.
    pub condition: Expr,
    pub then: Node,
    pub otherwise: Node,
}

/// The rows of `whole`, which is the same on every run, whose key has these values.
pub struct Probe {
    pub whole: Node,
    pub key: Vec<Expr>,
    /// These read no columns.
    pub values: Vec<Expr>,
    /// Gives those of them that are needed, without reading the others.
    pub direct: Node,
}

/// Some columns of those rows of a system relation that have these values in these columns.
pub struct System {
    pub relation: pg_catalog::Relation,
    pub key_columns: Vec<usize>,
    pub key: Vec<Expr>,
    pub columns: Vec<usize>,
}

pub struct Values {
    pub rows: Vec<Vec<Expr>>,
}

/// Some columns of one of the [common tables](crate::PlanContext::common_tables).
pub struct CommonRows {
    pub index: usize,
    pub arguments: Vec<Expr>,
    pub columns: Vec<usize>,
}

/// The last round's rows of the [`Recursive`] that fills this slot.
pub struct WorkingRows {
    pub slot: usize,
}

pub struct Filter {
    pub input: Node,
    pub condition: Expr,
}

pub struct Project {
    pub input: Node,
    pub outputs: Vec<Expr>,
}

/// As [in the algebra](binder::algebra::ProjectSet).
pub struct ProjectSet {
    pub input: Node,
    pub calls: Vec<SetCall>,
    pub ordinality: bool,
}

/// What a join makes of a left row and its partners.
pub struct Pairing {
    pub kind: JoinKind,
    pub left_width: usize,
    /// Those to pass on, of the left row followed by the right.
    pub columns: Vec<usize>,
}

/// Holds all the right rows, by their keys, and streams the left ones past them in order. With no
/// keys it is a nested loop.
pub struct HashJoin {
    pub left: Node,
    pub right: Node,
    pub left_key: Vec<Expr>,
    pub right_key: Vec<Expr>,
    /// Reads the left row followed by the right.
    pub condition: Option<Expr>,
    pub band: Option<Band>,
    pub pairing: Pairing,
}

/// A start and an end for the rows of each side. A join's condition holds only if each row starts no later
/// than the other ends. A row that stands for a point has the same for both.
pub struct Band {
    pub left: [Expr; 2],
    pub right: [Expr; 2],
}

/// Runs the right side once for each left row, many at a time. All that it gives are partners.
pub struct LookupJoin {
    pub left: Node,
    pub right: Node,
    /// These read the left row.
    pub bindings: Vec<Binding>,
    pub pairing: Pairing,
    /// The same join, to turn to if there prove to be many left rows and few right ones.
    pub instead: Option<Rc<HashJoin>>,
    /// Whether each lookup reads much of the right side, so that a few of them are already many.
    pub is_keyless: bool,
    /// Present if one run can find the partners of many left rows. There is then one binding.
    pub together: Option<Together>,
}

/// The right side of a lookup join, for an array of values in place of one.
#[derive(Clone)]
pub struct Together {
    /// Gives the same columns, and then the value that each row has.
    pub right: Node,
    pub slot: usize,
    /// Of the array.
    pub ty: types::Type,
}

/// Groups its input at the coordinator.
pub struct Aggregate {
    /// Reads whose shards group their own rows alike. Their partial groups are merged with those of `input`.
    pub partials: Vec<Node>,
    pub input: Node,
    /// The columns by which its input is sorted, if any. They are among its keys, and its groups keep that order.
    pub sorted_by: Vec<usize>,
    pub selection: Arc<Selection>,
}

/// As [in the algebra](binder::algebra::Window), but the input comes by partition, and in order.
/// An argument that is not pure is volatile, and is evaluated each time that its function needs a value.
pub struct Window {
    pub input: Node,
    pub partition: Vec<usize>,
    pub order: Vec<SortKey>,
    pub calls: Vec<WindowCall>,
}

impl Window {
    /// Whether two rows are of one partition.
    pub fn are_together(&self, a: &[Value], b: &[Value]) -> bool {
        self.partition.iter().all(|&column| a[column] == b[column])
    }
}

/// The first row for each value of these columns.
pub struct Distinct {
    pub input: Node,
    pub on: Vec<usize>,
}

pub struct Sort {
    /// Its input is already in the order of this many of its keys.
    pub presorted: usize,
    pub input: Node,
    /// Passes every row through, in the order and up to the limit wanted.
    pub selection: Arc<Selection>,
}

/// As [in the algebra](binder::algebra::Limit).
pub struct Limit {
    pub input: Node,
    pub offset: Option<Expr>,
    pub count: Option<Expr>,
    pub ties: Option<Vec<usize>>,
}

pub struct Append {
    pub inputs: Vec<Node>,
}

/// INTERSECT or EXCEPT: counts the right rows, and holds each left one against that count.
pub struct Tally {
    pub operator: SetOperator,
    pub duplicates: Duplicates,
    pub left: Node,
    pub right: Node,
}

/// As [in the algebra](binder::algebra::Recursive).
pub struct Recursive {
    pub slot: usize,
    pub duplicates: Duplicates,
    pub seed: Node,
    pub step: Node,
}

/// Locks the table rows that each input row names, and fills it in from the versions locked.
pub struct Lock {
    pub input: Node,
    pub targets: Vec<LockTarget>,
    /// Of the rows that it gives.
    pub width: usize,
    /// Whether the statement has said in what order to lock.
    pub is_ordered: bool,
    pub(crate) passed_over: Cell<usize>,
}

impl Lock {
    /// How many rows SKIP LOCKED passed over when this last ran. It is only a guess at the next time.
    pub fn passed_over(&self) -> usize {
        self.passed_over.get()
    }

    pub fn note_passed_over(&self, rows: usize) {
        self.passed_over.set(rows);
    }
}

pub struct LockTarget {
    pub table: Rc<Table>,
    pub lock: protocol::Lock,
    /// If the table is partitioned.
    pub router: Option<Rc<catalog::Router>>,
    /// Where the table's key is in the row, or else the router's locating columns.
    pub key: Vec<usize>,
    /// Places in the row, each with the table's column that goes there.
    pub fills: Vec<(usize, usize)>,
    /// Those of the statement's conditions that a shard can judge by this table's row alone.
    pub filter: Option<Arc<RowFilter>>,
    /// Whether every row that passes those is wanted.
    pub is_exhaustive: bool,
    /// Whether a write takes the lock, and not a locking clause.
    pub is_for_write: bool,
}

impl Operator {
    pub fn locks(&self) -> bool {
        matches!(self, Self::Lock(_)) || matches!(self, Self::Read(read) if read.lock.is_some())
    }

    pub fn inputs(&self) -> Vec<&Node> {
        match self {
            Self::Read(it) => it.sides.iter().map(|it| &it.rows.node).collect(),
            Self::Shuffle(it) => {
                let sides = it.partner.iter().chain(&it.sides).map(|it| &it.rows.node);
                [&it.input.node].into_iter().chain(sides).collect()
            }
            Self::Runs(it) => vec![&it.first, &it.next, &it.rows],
            Self::System(_) | Self::Values(_) | Self::CommonRows(_) | Self::WorkingRows(_) => {
                Vec::new()
            }
            Self::Fetch(it) => vec![&it.input],
            Self::Inverted(it) => vec![&it.fetch, &it.otherwise],
            Self::Choice(it) => vec![&it.then, &it.otherwise],
            Self::Probe(it) => vec![&it.direct, &it.whole],
            Self::Filter(it) => vec![&it.input],
            Self::Project(it) => vec![&it.input],
            Self::ProjectSet(it) => vec![&it.input],
            Self::HashJoin(it) => vec![&it.left, &it.right],
            Self::LookupJoin(it) => vec![&it.left, &it.right],
            Self::Aggregate(it) => {
                let is_empty =
                    matches!(&it.input.operator, Self::Append(all) if all.inputs.is_empty());
                let rows = (it.partials.is_empty() || !is_empty).then_some(&it.input);
                it.partials.iter().chain(rows).collect()
            }
            Self::Window(it) => vec![&it.input],
            Self::Distinct(it) => vec![&it.input],
            Self::Sort(it) => vec![&it.input],
            Self::Limit(it) => vec![&it.input],
            Self::Append(it) => it.inputs.iter().collect(),
            Self::Tally(it) => vec![&it.left, &it.right],
            Self::Recursive(it) => vec![&it.seed, &it.step],
            Self::Lock(it) => vec![&it.input],
        }
    }

    /// Those of its own expressions that shards are sent.
    pub(crate) fn shipped(&self) -> Vec<&Expr> {
        match self {
            Self::Read(it) => it.selection.exprs().collect(),
            Self::Fetch(it) => it.selection.exprs().collect(),
            Self::Shuffle(it) => (it.grouping.iter().chain([&it.selection]))
                .flat_map(|it| it.exprs())
                .collect(),
            _ => Vec::new(),
        }
    }

    /// Those of its own expressions that may call services and subqueries.
    pub fn exprs(&self) -> Vec<&Expr> {
        fn values(bindings: &[Binding]) -> impl Iterator<Item = &Expr> {
            bindings.iter().map(|(_, value)| value)
        }
        match self {
            Self::Read(it) => values(&it.hoisted).chain(&it.guard).collect(),
            Self::Shuffle(it) => values(&it.hoisted).collect(),
            Self::Fetch(it) => values(&it.hoisted).collect(),
            Self::Choice(it) => (values(&it.hoisted).chain(&it.guard))
                .chain([&it.condition])
                .collect(),
            Self::Inverted(it) => it.searches.iter().flat_map(|it| &it.operands).collect(),
            Self::Probe(it) => it.key.iter().chain(&it.values).collect(),
            Self::System(it) => it.key.iter().collect(),
            Self::Values(it) => it.rows.iter().flatten().collect(),
            Self::CommonRows(it) => it.arguments.iter().collect(),
            Self::Filter(it) => vec![&it.condition],
            Self::Project(it) => it.outputs.iter().collect(),
            Self::ProjectSet(it) => it.calls.iter().map(|call| &call.call).collect(),
            Self::HashJoin(it) => (it.left_key.iter().chain(&it.right_key))
                .chain(&it.condition)
                .collect(),
            Self::LookupJoin(it) => values(&it.bindings).collect(),
            Self::Window(it) => it.calls.iter().flat_map(WindowCall::arguments).collect(),
            Self::Limit(it) => it.offset.iter().chain(&it.count).collect(),
            Self::WorkingRows(_)
            | Self::Runs(_)
            | Self::Lock(_)
            | Self::Aggregate(_)
            | Self::Distinct(_)
            | Self::Sort(_)
            | Self::Append(_)
            | Self::Tally(_)
            | Self::Recursive(_) => Vec::new(),
        }
    }
}

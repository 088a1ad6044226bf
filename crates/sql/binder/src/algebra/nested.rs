//! The queries inside a statement, which its expressions and relations name by index.

use types::Expr;

use super::Relation;
use crate::Write;

/// An entry that nothing names need not be run, unless it writes.
#[derive(Clone, Default)]
pub struct Nested {
    /// What `Operation::Subquery(index)` runs.
    pub subqueries: Vec<Subquery>,
    /// What [`Relation::CommonTable`] reads. Each names only earlier ones.
    pub common_tables: Vec<CommonTable>,
    /// Whether the statement makes one choice among rows in two places, which must then agree.
    pub repeats_a_choice: bool,
    /// The common tables whose rows such a choice is among.
    pub chosen_from: Vec<usize>,
}

/// The operands of a call fill `slots`, in order. Any after those are the *subject* of its kind.
#[derive(Clone, Debug)]
pub struct Subquery {
    pub kind: SubqueryKind,
    pub relation: Relation,
    pub slots: Vec<usize>,
    /// Whether it calls a volatile function or locks rows, so that two runs may differ from one.
    pub has_effects: bool,
    /// If it has effects, and reads only values from beyond the query around it: the slots in which
    /// that query has those. It then runs once each time they are filled, and not for each row.
    pub outer_slots: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum SubqueryKind {
    /// The one column of its one row. Null if it has no row, and 21000 if it has two.
    Scalar,
    Exists,
    /// True if a row equals the subject, whose types it has. Otherwise null if one might, by
    /// differing only where either has a null. Otherwise false.
    In,
    /// The OR of this test over all rows. It reads the subject, then the row.
    Any(Expr),
    /// The OR of its one column. No row is read after one that is true.
    Or,
}

/// A WITH query that is computed once for each value of its slots, and only as far as it is read.
/// Those that are better run in place have been put there.
#[derive(Clone)]
pub struct CommonTable {
    pub name: String,
    pub body: CommonTableBody,
    pub slots: Vec<usize>,
}

#[derive(Clone)]
pub enum CommonTableBody {
    Query(Relation),
    /// Runs once and to its end, read or not. Its rows are those of RETURNING. It has no slots.
    Write(Box<Write>),
}

//! INSERT, UPDATE, DELETE, MERGE and COPY FROM.

mod change;
mod conflict;
mod constraints;
mod insert;
mod merge;
mod rules;
mod subject;

use std::rc::Rc;

use catalog::Table;
use parser::ast::Output;
use types::{Assignment, Expr};

pub use change::{assignment, stored_in};
pub use conflict::{OnConflict, ProvisionalArbiter, Resolution, no_arbiter};
pub use constraints::constraints_to_set;
pub use insert::{Insertion, Load};
pub use merge::{Deed, Merging};

use crate::algebra::Relation;
use crate::scope::{Clause, Scope};
use crate::{Bound, ResultColumn};

#[derive(Clone)]
pub struct Write {
    pub table: Rc<Table>,
    pub kind: WriteKind,
    /// These read each row as it was written, or as it was before being deleted, followed by the
    /// rest of the [`Choice`]'s row.
    pub returning: Option<Vec<Expr>>,
}

#[derive(Clone)]
pub enum WriteKind {
    Insert(Box<Insertion>),
    /// The assignments read the choice's row.
    Update(Choice, Vec<Assignment>),
    Delete(Choice),
    /// The table joined to the source, and what to do about each of those rows.
    Merge(Relation, Merging),
}

/// Which rows to change.
#[derive(Clone)]
pub struct Choice {
    /// The table's stored columns, then those of FROM or USING.
    pub rows: Relation,
    pub filter: Option<Expr>,
}

/// A write, and the columns that it returns, if it returns rows.
type Described = (Write, Option<Vec<ResultColumn>>);

impl Write {
    /// What it reads, apart from its subqueries.
    pub fn source_mut(&mut self) -> &mut Relation {
        match &mut self.kind {
            WriteKind::Insert(insertion) => &mut insertion.given,
            WriteKind::Update(choice, _) | WriteKind::Delete(choice) => &mut choice.rows,
            WriteKind::Merge(rows, _) => rows,
        }
    }

    /// Its own expressions, which are all but those of its [source](Self::source_mut).
    pub fn exprs_mut(&mut self) -> Vec<&mut Expr> {
        let mut exprs = Vec::from_iter(self.returning.iter_mut().flatten());
        match &mut self.kind {
            WriteKind::Insert(insertion) => {
                let resolutions = insertion
                    .on_conflict
                    .iter_mut()
                    .flat_map(|it| &mut it.resolution);
                for it in resolutions {
                    exprs.extend(it.values.iter_mut().chain(&mut it.filter));
                    exprs.extend(it.view.iter_mut().map(|it| &mut it.1));
                }
                exprs.extend(&mut insertion.completion);
            }
            WriteKind::Update(choice, assignments) => {
                let values = assignments.iter_mut().map(|it| &mut it.value);
                exprs.extend(values.chain(&mut choice.filter));
            }
            WriteKind::Delete(choice) => exprs.extend(&mut choice.filter),
            WriteKind::Merge(_, merging) => {
                exprs.extend([&mut merging.condition, &mut merging.choice]);
                for deed in &mut merging.deeds {
                    if let Deed::Insert(values) | Deed::Update(_, values) = deed {
                        exprs.extend(values);
                    }
                }
            }
        }
        exprs
    }
}

impl Scope<'_> {
    fn returning(
        &mut self,
        table: Rc<Table>,
        kind: WriteKind,
        list: &[Output],
    ) -> Bound<Described> {
        let stored = self
            .level_mut()
            .items
            .first_mut()
            .and_then(|it| it.stored.as_mut());
        if let (WriteKind::Insert(insertion), Some(stored)) = (&kind, stored) {
            // An upsert puts one more value after each row that it returns.
            let may_update = insertion
                .on_conflict
                .iter()
                .any(|it| it.resolution.is_some());
            stored.xmax = Some(if may_update {
                Expr::Column(table.columns.len())
            } else {
                Expr::Constant(0.into())
            });
        }
        if matches!(kind, WriteKind::Merge(..)) && table.partitioning.is_some() {
            return Err(types::SqlError::unsupported(
                "MERGE into a partitioned table",
            ));
        }
        let outputs = self.enter(Clause::Plain("RETURNING")).outputs(list)?;
        let outputs = (!list.is_empty()).then_some((outputs.exprs, outputs.columns));
        let (returning, columns) = outputs.unzip();
        let write = Write {
            table,
            kind,
            returning,
        };
        Ok((write, columns))
    }
}

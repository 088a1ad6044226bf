//! Mends the rows of a rewrite that its transaction's last definition refuses.
//!
//! If a write relies on a rewrite's values, the rewrite is given before it. But a copy may already have
//! a rule that only the write makes true, or a type that cannot read the older values. So such a row is
//! given with the values that the commit leaves it, which meet every rule:
//!
//! ```text
//! code USING code + 1     (7, 1, null) -> (7, 2, null)     is given as     (7, 2, 'x')
//! UPDATE SET note = 'x'   (7, 2, null) -> (7, 2, 'x')      is given as it is
//! note SET NOT NULL
//! ```
//!
//! It keeps its unique values, since the rows' order was worked out for those. The exception is if they are
//! what is refused, and no other row has the last ones at any point of the transaction.

use std::collections::BTreeSet;
use std::rc::Rc;

use base::Timestamp;
use catalog::{ReplicaIdentity, Rule, Table};
use coordinator::TxnError;
use types::{Expr, Value, wire};

use crate::freed::FreedValues;
use crate::published::Subscription;
use crate::relation::Relation;
use crate::retyped::Retyped;
use crate::series::LaterWrites;

type Row = Vec<Value>;
type Columns = BTreeSet<usize>;

/// Judges a rewrite's rows by the definition that their commit leaves.
pub struct LastRules {
    table: Rc<Table>,
    /// The `NOT NULL` columns and the checks, as far as they read what is given.
    required: Vec<usize>,
    checks: Vec<Expr>,
    /// The given columns that keep an older type, since the decoder cannot convert them.
    unconverted: Columns,
    /// The given and later updated columns of the new rules that a row alone cannot be judged by.
    doubted: Columns,
}

/// Finds what became of a rewrite's rows.
pub struct LastRows {
    /// That under which a mended row is given.
    pub relation: Relation,
    table: Rc<Table>,
    updated: Columns,
    /// Those of them that a unique index or a row filter reads.
    ordered: Columns,
    /// What each unique index reads, of those that the table had already.
    unique: Vec<Columns>,
    freed: Rc<FreedValues>,
    /// Whether a row has been deleted if no row has its key.
    absence_means_deletion: bool,
}

pub enum Fate {
    /// It needs no mending, or nothing says how to mend it.
    AsLogged,
    Mended(Row),
    Deleted,
}

impl LastRules {
    /// `relation` gives the rows, and `table` is as of the commit.
    pub fn new(
        relation: &Relation,
        table: &Rc<Table>,
        retyped: &Retyped,
        writes: &LaterWrites,
    ) -> Self {
        let then = &relation.stored;
        let given = Columns::from_iter(relation.columns.iter().map(|it| it.position));
        let is_redefined = then.row_rules != table.row_rules || then.id != table.id;
        let can_judge = |at: &usize| is_redefined && retyped.knows(*at) && given.contains(at);
        let (mut checks, mut doubted) = (Vec::new(), Columns::new());
        for constraint in &table.constraints {
            let Rule::Check(condition) = &constraint.rule else {
                continue;
            };
            let read = columns_of(condition);
            if constraint.is_validated && condition.is_pure() && read.iter().all(can_judge) {
                checks.push(condition.unmarked());
            } else if !then.constraints.contains(constraint) {
                doubted.extend(read);
            }
        }
        let unique =
            (table.all_indexes()).filter(|it| it.is_unique() && then.index(it.oid).is_none());
        doubted.extend(unique.flat_map(|it| it.expressions()).flat_map(columns_of));
        doubted.retain(|at| given.contains(at) && writes.updated.contains(at));
        let required = table.row_rules.not_null.iter().map(|it| it.column);
        Self {
            table: table.clone(),
            required: required.filter(can_judge).collect(),
            checks,
            unconverted: given
                .iter()
                .copied()
                .filter(|at| !retyped.knows(*at))
                .collect(),
            doubted,
        }
    }

    /// The columns of the rules that this row breaks. If there are any, a later write changes or deletes it.
    pub fn broken_by(&self, row: &Row) -> Columns {
        let nulls = self
            .required
            .iter()
            .copied()
            .filter(|at| row[*at].is_null());
        let failed = (self.checks.iter()).filter(|it| it.evaluate(row, &[]) == Ok(false.into()));
        nulls.chain(failed.flat_map(columns_of)).collect()
    }

    /// The columns whose last types would not take this row's older values.
    pub fn unreadable_in(&self, row: &Row) -> Columns {
        let is_refused = |at: &usize| match (&row[*at], &self.table.columns[*at]) {
            (Value::Null, column) => column.is_not_null,
            (value, column) => wire::parse(column.ty, &value.to_string()).is_err(),
        };
        self.unconverted
            .iter()
            .copied()
            .filter(is_refused)
            .collect()
    }
}

impl LastRows {
    /// `None` if the rows that `relation` gives cannot be followed to the `last` table.
    pub fn new(
        [relation, last]: [&Relation; 2],
        retyped: &Retyped,
        writes: &LaterWrites,
        has_new_key: bool,
    ) -> Option<Self> {
        let (table, finding) = (&last.stored, last.stored_key());
        let key = Columns::from_iter(table.key.iter().chain(&finding).copied());
        let is_known = |at: &usize| *at < relation.stored.columns.len() && retyped.knows(*at);
        (!finding.is_empty() && key.iter().all(is_known)).then_some(())?;
        let had_that_key = !has_new_key && relation.stored_key() == finding;
        let any_key = &key | &Columns::from_iter(relation.stored_key());
        let keeps_keys = !writes.has_others
            && any_key.is_disjoint(&writes.updated)
            && key.iter().all(|at| retyped.is_only_cast(*at));
        // A copy that finds rows by all of their values would miss the later changes to one that was
        // given another's. And its old rows must have the same types.
        let may_mistake =
            !keeps_keys || writes.has_deletes && (writes.has_inserts || !had_that_key);
        let is_converted = relation.columns.iter().all(|it| retyped.knows(it.position));
        let is_full = relation.identity == ReplicaIdentity::Full;
        if is_full && may_mistake || relation.gives_whole_old_rows() && !is_converted {
            return None;
        }
        let updated = &writes.updated - &any_key;
        Some(Self {
            relation: relation.retyped_like(last, |at| is_full && updated.contains(&at)),
            table: table.clone(),
            ordered: (relation
                .constraining_positions()
                .filter(|at| updated.contains(at)))
            .collect(),
            updated,
            unique: (relation.stored.indexes.iter().filter(|it| it.is_unique()))
                .map(|it| it.expressions().flat_map(columns_of).collect())
                .collect(),
            freed: writes.freed.clone(),
            absence_means_deletion: keeps_keys && writes.has_deletes && relation.mirrors_rows(),
        })
    }

    pub async fn fate_of(
        &self,
        row: &Row,
        rules: &LastRules,
        (subscription, commit): (&Subscription<'_>, Timestamp),
    ) -> Result<Fate, TxnError> {
        let faults = &(&rules.broken_by(row) | &rules.unreadable_in(row)) | &rules.doubted;
        let kept = &self.ordered - &faults;
        // A row that is found by all of its values must be left either as it is, or as the writes leave it.
        if faults.is_empty() || self.relation.identity == ReplicaIdentity::Full && !kept.is_empty()
        {
            return Ok(Fate::AsLogged);
        }
        let last = match Box::pin(subscription.row_at(commit, &self.table.key_of(row))).await? {
            Some(last) => self.table.decode(&last)?,
            None if self.absence_means_deletion => return Ok(Fate::Deleted),
            None => return Ok(Fate::AsLogged),
        };
        let take = |mut row: Row, columns: &Columns| {
            columns.iter().for_each(|at| row[*at] = last[*at].clone());
            row
        };
        let keeping =
            |kept: &Columns| take(row.clone(), &(&(&self.updated - kept) | &rules.unconverted));
        let mut mended = keeping(&kept);
        if !rules.broken_by(&mended).is_empty() {
            mended = take(mended, &kept);
        }
        // A mended row has the last types, and so cannot keep these.
        let unconverted = &rules.unconverted;
        let has_choice = self.unique.iter().all(|it| it.is_disjoint(unconverted))
            && self.relation.identity != ReplicaIdentity::Full;
        Ok(match self.may_collide([row, &mended, &last]) {
            true if has_choice => Fate::Mended(keeping(&self.ordered)),
            true if rules.unreadable_in(row).is_empty() => Fate::AsLogged,
            _ => Fate::Mended(mended),
        })
    }

    /// Whether another row may have a unique value that `mended` has taken.
    fn may_collide(&self, [logged, mended, last]: [&Row; 3]) -> bool {
        let is_moved = |at: &usize| !logged[*at].is_identical(&mended[*at]);
        let is_contested = |at: &usize| {
            !mended[*at].is_identical(&last[*at]) || self.freed.may_have(*at, &last[*at])
        };
        (self.unique.iter()).any(|it| it.iter().any(is_moved) && it.iter().any(is_contested))
    }
}

fn columns_of(expr: &Expr) -> Columns {
    let mut columns = Columns::new();
    expr.each_column(&mut |at| columns.extend([at]));
    columns
}

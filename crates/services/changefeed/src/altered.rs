//! Gives a write so that a copy finds its row, though it has run the transaction's later steps.
//!
//! A copy with no key finds a row by all of its values, and passes over a change whose row it lacks. So the write
//! is given with the columns that the copy has filled since. If a `USING` changes its old row, the two kinds
//! of copy have different rows, and it is given once for each:
//!
//! ```text
//! UPDATE SET note = 'x'        (7, 1, null)   -> (7, 1, 'x')     for a copy that left out the USING
//!                              (7, 100, null) -> (7, 1, 'x')     for one that ran it
//! amount USING amount * 100    (7, 1, 'x')    -> (7, 100, 'x')   the rewrite's own update
//! ```
//!
//! The table's key keeps either from finding another row. If there is none, or the `USING` changes that too,
//! one copy's change may find a wrong row in the other. The feed then ends.
//!
//! A copy with a key needs less: only a column that it has generated and no longer does, which it would
//! otherwise leave as it was before the write.

use std::collections::BTreeSet;

use base::Timestamp;
use catalog::ReplicaIdentity;
use coordinator::TxnError;
use types::{Value, wire};

use crate::converted::{Altered, LaterSteps};
use crate::published::Subscription;
use crate::relation::{Edit, Relation};
use crate::series::LaterWrites;

type Row = Vec<Value>;
type Columns = BTreeSet<usize>;
/// Where to read the rows that a commit leaves.
type Commit<'a> = (&'a Subscription<'a>, Timestamp);

const AMBIGUOUS: &str = "its transaction wrote rows and then gave them other values by USING, and no key tells which rows of a copy those are";
const UNKNOWN: &str = "its transaction wrote rows and then gave them other values by a function that a feed cannot call, so a copy that has run that too would be wrong";

pub struct AlteredCopies {
    /// That under which the changes are given.
    pub relation: Relation,
    last: Relation,
    steps: LaterSteps,
    /// The given columns that the later steps compute, and those that they add and fill.
    computed: Columns,
    added: Columns,
    /// Otherwise only the key counts as computed, and only what was generated counts as added.
    may_lack_key: bool,
    /// Whether the table has one key throughout, which those steps leave alone.
    keeps_key: bool,
    /// Whether the rows that the commit leaves have the values that they computed.
    are_values_kept: bool,
}

/// A row's values in the computed and the added columns, wherever those are known.
type Known = Vec<Option<Value>>;

impl AlteredCopies {
    /// `None` if writes are given as they are. The `writes` follow the first of the `steps`.
    pub fn new(
        [relation, last]: [&Relation; 2],
        steps: LaterSteps,
        writes: &LaterWrites,
    ) -> Option<Self> {
        // Other copies are altered as those of PostgreSQL are, so perhaps afterwards.
        (relation.mirrors_rows() && last.mirrors_rows()).then_some(())?;
        let [own, late] =
            [relation, last].map(|it| Columns::from_iter(it.columns.iter().map(|it| it.position)));
        let (mut computed, mut added) = (&(&own & &late) & &steps.computed, &late & &steps.filled);
        let key = relation.stored_key();
        let may_lack_key = [relation.identity, last.identity] == [ReplicaIdentity::Full; 2];
        if !may_lack_key {
            computed.retain(|at| key.contains(at) && key == last.stored_key());
            added.retain(|at| steps.generated.contains(at));
        }
        (!computed.is_empty() || !added.is_empty()).then_some(())?;
        let mut fixed = steps.inputs.iter().chain(&key);
        Some(Self {
            relation: relation.with_columns_of(last, &(&computed | &added)),
            keeps_key: !key.is_empty()
                && key == last.stored_key()
                && key.iter().all(|at| !steps.computed.contains(at)),
            are_values_kept: !(writes.has_others || writes.has_deletes && writes.has_inserts)
                && fixed.all(|at| !writes.updated.contains(at)),
            may_lack_key,
            last: last.clone(),
            steps,
            computed,
            added,
        })
    }

    /// What to give in place of `edit`. Empty if that suits every copy that can read it.
    pub async fn edits_for(&self, edit: &Edit, commit: Commit<'_>) -> Result<Vec<Edit>, TxnError> {
        let (old, new) = match edit {
            Edit::Insert(new) => (None, Some(new)),
            Edit::Update(old, new) => (old.as_ref(), Some(new)),
            Edit::Delete(_) if !self.may_lack_key && self.computed.is_empty() => {
                return Ok(Vec::new());
            }
            Edit::Delete(old) => (Some(old), None),
        };
        let mut rows = Vec::new();
        for row in old.into_iter().chain(new) {
            // An altered copy stops at it, as it would at PostgreSQL's.
            let Some(read) = self.as_read(row) else {
                return Ok(Vec::new());
            };
            rows.push((row, read));
        }
        let forms = self.forms_of(&rows, [old, new], commit).await?;
        let is_as_read = |((_, read), forms): (&(&Row, Row), &[Option<Row>; 2])| {
            (forms.iter()).all(|it| it.as_ref().is_some_and(|it| self.are_alike(it, read)))
        };
        let is_as_read = rows.iter().zip(&forms).all(is_as_read);
        if !is_as_read && !self.keeps_key {
            // With a key, the rewrite's own update finds an inserted row in either copy.
            return match old.is_none() && !self.relation.stored_key().is_empty() {
                true => Ok(Vec::new()),
                false => Err(self.relation.unsendable(commit.1, AMBIGUOUS).into()),
            };
        }
        if is_as_read && self.added.is_empty() {
            return Ok(Vec::new());
        }
        let forms = forms.into_iter().map(|[one, other]| one.zip(other));
        match forms.collect::<Option<Vec<_>>>() {
            Some(forms) => Ok(self.in_forms(edit, forms)),
            None => Err(self.relation.unsendable(commit.1, UNKNOWN).into()),
        }
    }

    /// Each row as a plain copy and as a converted one has it, if that is known. It comes with how it is read.
    async fn forms_of(
        &self,
        rows: &[(&Row, Row)],
        [old, new]: [Option<&Row>; 2],
        commit: Commit<'_>,
    ) -> Result<Vec<[Option<Row>; 2]>, TxnError> {
        let (mut stored, mut forms) = (None, Vec::new());
        for (row, read) in rows {
            // If there is a key, a new row is converted in either copy by the rewrite's own update.
            let needs_both = !self.keeps_key || old.is_some() && forms.is_empty();
            let plain = self.known(row, read, Altered::Plainly);
            let converted = match needs_both {
                true => self.known(row, read, Altered::WithUsing),
                false => plain.clone(),
            };
            if stored.is_none() && plain.iter().chain(&converted).any(Option::is_none) {
                stored = Some(self.stored_row(old, new, commit).await?);
            }
            let last = stored.as_ref().and_then(Option::as_ref);
            forms.push([plain, converted].map(|it| self.filled_in(read, it, last)));
        }
        Ok(forms)
    }

    /// `forms` has each of the edit's rows, as a plain copy and as a converted one has it.
    fn in_forms(&self, edit: &Edit, mut forms: Vec<(Row, Row)>) -> Vec<Edit> {
        let (plain, converted) = forms.remove(0);
        let mut all = vec![plain];
        if !self.are_alike(&all[0], &converted) {
            all.push(converted);
        }
        let change = |row| match (edit, forms.first()) {
            (Edit::Delete(_), _) => Edit::Delete(row),
            (_, Some((new, _))) => Edit::Update(Some(row), new.clone()),
            (_, None) => Edit::Insert(row),
        };
        all.into_iter().map(change).collect()
    }

    fn changed(&self) -> impl Iterator<Item = usize> {
        self.computed.iter().chain(&self.added).copied()
    }

    /// The row as a copy with the last types reads it, if it can.
    fn as_read(&self, row: &Row) -> Option<Row> {
        let (mut read, last) = (row.clone(), &self.last.stored.columns);
        read.resize(last.len(), Value::Null);
        for &at in &self.computed {
            if !row[at].is_null() && self.relation.stored.columns[at].ty != last[at].ty {
                read[at] = wire::parse(last[at].ty, &row[at].to_string()).ok()?;
            }
        }
        Some(read)
    }

    fn known(&self, row: &Row, read: &Row, altered: Altered) -> Known {
        let values = match self.steps.apply(row, altered) {
            Ok(values) => values,
            // No copy of that kind has this row, or it could not have been altered.
            Err(_) if altered == Altered::WithUsing => {
                return self.known(row, read, Altered::Plainly);
            }
            Err(_) => return self.changed().map(|at| Some(read[at].clone())).collect(),
        };
        let is_cast = |at| {
            altered == Altered::Plainly
                && self.computed.contains(&at)
                && !self.steps.required.contains(&at)
        };
        let value = |at: usize| (values[at].clone()).or(is_cast(at).then(|| read[at].clone()));
        self.changed().map(value).collect()
    }

    /// The written row as the commit leaves it, if that shows what the later steps made of it.
    async fn stored_row(
        &self,
        old: Option<&Row>,
        new: Option<&Row>,
        (subscription, commit): Commit<'_>,
    ) -> Result<Option<Row>, TxnError> {
        let table = &self.last.stored;
        let Some(new) = new.filter(|_| self.keeps_key && self.are_values_kept) else {
            return Ok(None);
        };
        let then = &self.relation.stored.columns;
        let is_alike = |at: &usize| {
            then.get(*at)
                .is_some_and(|it| it.ty == table.columns[*at].ty)
        };
        let is_kept = |at: &usize| old.is_none_or(|old| old.get(*at) == new.get(*at));
        let has_inputs = self.steps.inputs.iter().chain(&table.key).all(is_kept);
        if !has_inputs || !table.key.iter().all(is_alike) {
            return Ok(None);
        }
        let row = subscription.row_at(commit, &table.key_of(new)).await?;
        Ok(row.map(|it| table.decode(&it)).transpose()?)
    }

    fn filled_in(&self, read: &Row, known: Known, last: Option<&Row>) -> Option<Row> {
        let mut row = read.clone();
        for (at, value) in self.changed().zip(known) {
            row[at] = value.or_else(|| Some(last?[at].clone()))?;
        }
        Some(row)
    }

    /// Whether a consumer is told the same of both in the computed columns.
    fn are_alike(&self, one: &Row, other: &Row) -> bool {
        let shown = |value: &Value| (!value.is_null()).then(|| value.to_string());
        (self.computed.iter()).all(|at| shown(&one[*at]) == shown(&other[*at]))
    }
}

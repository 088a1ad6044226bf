//! Gives the records that a rewrite has logged.
//!
//! PostgreSQL sends none, so a copy may have run the whole of their transaction's migration. They are
//! therefore given under the definition that the commit leaves, unlike a statement's changes.

use std::rc::Rc;
use std::slice::from_ref;

use catalog::{ReplicaIdentity, Rule, Table};
use types::{Expr, SqlError, Value};

use crate::audience::Replacing;
use crate::output::Output;
use crate::relation::{Edit, Relation};
use crate::retyped::Retyped;
use crate::{OldRows, Part, Retyping, TruncateOptions};

type Row = Vec<Value>;

pub struct Rewritten {
    relation: Rc<Relation>,
    retyped: Retyped,
    /// The columns that the commit leaves `NOT NULL`, and the checks that it leaves, as far as those read what is given.
    required: Vec<usize>,
    checks: Vec<Expr>,
    /// Is set if the next update is from spare values that those refuse, or else to them.
    leaves_a_refused_spare: Option<bool>,
    /// Is set while its rows are being replaced, unless nothing is said of that.
    replaced: Option<Replaced>,
}

struct Replaced {
    manner: Replacing,
    /// How its old rows are found.
    before: Relation,
    drawn: Vec<usize>,
}

impl Rewritten {
    /// `last` is as of the commit, and `later` has the table's rewrites until then.
    pub fn new([relation, last]: [&Relation; 2], later: Vec<Retyping>, has_new_key: bool) -> Self {
        let table: &Table = &last.stored;
        let missing = table.columns.iter().map(|it| it.missing.clone().into());
        let retyped = Retyped::new(relation.stored.columns.len(), later, missing.collect());
        let is_redefined =
            relation.stored.row_rules != table.row_rules || relation.stored.id != table.id;
        let relation = relation.shaped_like(last, |at| retyped.knows(at), has_new_key);
        let is_given = |at: usize| {
            is_redefined && retyped.knows(at) && relation.columns.iter().any(|it| it.position == at)
        };
        let checks = table.constraints.iter().filter_map(|it| match &it.rule {
            Rule::Check(condition) if it.is_validated && condition.is_pure() => {
                let mut can_be_judged = true;
                condition.each_column(&mut |at| can_be_judged &= is_given(at));
                can_be_judged.then(|| condition.unmarked())
            }
            _ => None,
        });
        let required = table.row_rules.not_null.iter().map(|it| it.column);
        Self {
            required: required.filter(|at| is_given(*at)).collect(),
            checks: checks.collect(),
            relation: Rc::new(relation),
            retyped,
            leaves_a_refused_spare: None,
            replaced: None,
        }
    }

    pub fn begin_replacing(
        &mut self,
        changed: &[usize],
        drawn: Vec<usize>,
        updates: Option<OldRows>,
        output: &mut Output,
    ) {
        let relation = &self.relation;
        let manner = Replacing::of(relation, changed, &drawn, updates);
        if manner == Some(Replacing::AfterTruncating) {
            // The deletes still follow, for consumers that pass over truncations, as Debezium does.
            output.truncate(from_ref(relation), TruncateOptions::default());
        }
        self.replaced = manner.map(|manner| Replaced {
            manner,
            before: relation.before_drawing(&drawn, manner != Replacing::ByUpdates),
            drawn,
        });
    }

    pub fn give(
        &mut self,
        rows: [Option<Row>; 2],
        part: Part,
        output: &mut Output,
    ) -> Result<(), SqlError> {
        let [old, new] = rows.map(|row| row.map(|it| self.retyped.convert(it)));
        let relation = &*self.relation;
        let edit = match part {
            Part::Unconverted | Part::Replacement => {
                return self.give_replaced([old, new], part, output);
            }
            Part::Spare => {
                let is_refused = old.iter().chain(&new).any(|it| self.refuses(it));
                self.leaves_a_refused_spare =
                    (is_refused && relation.mirrors_rows()).then_some(old.is_some());
                return Ok(());
            }
            // No rewrite changes a column that a publication lists.
            _ if relation.omits_columns => None,
            // A row that only the copy has may by now bear a key which one of the table's has left.
            Part::Rekeying | Part::Entry if !relation.mirrors_rows() => None,
            Part::Entry => match relation.edit(old, new)? {
                Some(Edit::Insert(row)) => Some(Edit::Delete(row)),
                _ => None,
            },
            Part::Conversion => relation.edit(old, new)?.filter(|it| relation.shows(it)),
            _ => relation.edit(old, new)?,
        };
        match (self.leaves_a_refused_spare.take(), edit) {
            (Some(false), Some(Edit::Update(Some(old), _))) => {
                output.edit(relation, &Edit::Delete(old))
            }
            (Some(true), Some(Edit::Update(_, new))) => {
                output.edit(relation, &Edit::Delete(new.clone()));
                output.edit(relation, &Edit::Insert(new));
            }
            (_, Some(edit)) if !self.is_overtaken(&edit) => output.edit(relation, &edit),
            _ => {}
        }
        Ok(())
    }

    /// Whether the table's last rules refuse its row, so that a later change must replace or delete that,
    /// and no change needs it to find a row or to take a unique value.
    fn is_overtaken(&self, edit: &Edit) -> bool {
        let relation = &self.relation;
        matches!(edit, Edit::Update(Some(old), new)
            if self.refuses(new) && relation.keeps_key(old, new))
            && relation.identity != ReplicaIdentity::Full
            && !relation.may_collide(edit)
    }

    fn refuses(&self, row: &Row) -> bool {
        let fails = |it: &Expr| it.evaluate(row, &[]) == Ok(false.into());
        self.required.iter().any(|at| row[*at].is_null()) || self.checks.iter().any(fails)
    }

    fn give_replaced(
        &self,
        [old, new]: [Option<Row>; 2],
        part: Part,
        output: &mut Output,
    ) -> Result<(), SqlError> {
        let Some(Replaced {
            manner,
            before,
            drawn,
        }) = &self.replaced
        else {
            return Ok(());
        };
        let (relation, old, new) = match (manner, part, old) {
            (Replacing::ByUpdates, Part::Unconverted, _) => return Ok(()),
            (Replacing::ByUpdates, _, Some(row)) => {
                let mut keyless = row.clone();
                drawn.iter().for_each(|at| keyless[*at] = Value::Null);
                (before, Some(keyless), Some(row))
            }
            (Replacing::ByUpdates, _, None) => (before, new.clone(), new),
            (Replacing::RowByRow(form), Part::Unconverted, old) => {
                return self.give_own_update([old, new], *form, output);
            }
            (Replacing::RowByRow(_), ..) => return Ok(()),
            (_, Part::Unconverted, old) => (before, old, None),
            (_, _, old) => (&*self.relation, old, new),
        };
        (relation.edit(old, new)?).inspect(|it| output.edit(relation, it));
        Ok(())
    }

    fn give_own_update(
        &self,
        [old, new]: [Option<Row>; 2],
        form: OldRows,
        output: &mut Output,
    ) -> Result<(), SqlError> {
        let relation = &*self.relation;
        let mut edit = relation.edit(old, new)?.filter(|it| relation.shows(it));
        if let (Some(Edit::Update(Some(old), _)), OldRows::Searchable) = (&mut edit, form) {
            let others = relation.columns.iter().filter(|it| !it.ty.is_ordered());
            others.for_each(|it| old[it.position] = Value::Null);
        }
        edit.inspect(|it| output.edit(relation, it));
        Ok(())
    }
}

//! Gives the records that a rewrite has logged.
//!
//! PostgreSQL sends none, so a copy may have run the whole of their transaction's migration. They are
//! therefore given under the definition that the commit leaves, unlike a statement's changes.

use std::rc::Rc;
use std::slice::from_ref;

use base::Timestamp;
use catalog::ReplicaIdentity;
use coordinator::TxnError;
use types::{SqlError, Value};

use crate::audience::Replacing;
use crate::output::Output;
use crate::overtaken::{Fate, LastRows, LastRules};
use crate::published::Subscription;
use crate::relation::{Edit, Relation};
use crate::retyped::Retyped;
use crate::series::LaterWrites;
use crate::{OldRows, Part, Retyping, TruncateOptions};

type Row = Vec<Value>;
/// Where to read the rows that a commit leaves.
type Commit<'a> = (&'a Subscription<'a>, Timestamp);

pub struct Rewritten {
    relation: Rc<Relation>,
    retyped: Retyped,
    rules: LastRules,
    last_rows: Option<LastRows>,
    /// Is set if the next update is to or from spare values.
    spare: Option<Spare>,
    /// Is set while its rows are being replaced, unless nothing is said of that.
    replaced: Option<Replaced>,
}

#[derive(Clone, Copy)]
struct Spare {
    /// Otherwise the update takes them.
    is_left: bool,
    is_refused: bool,
}

struct Replaced {
    manner: Replacing,
    /// How its old rows are found.
    before: Relation,
    drawn: Vec<usize>,
}

impl Rewritten {
    /// `last` is as of the commit, and `later` has the table's rewrites until then.
    pub fn new(
        [relation, last]: [&Relation; 2],
        later: Vec<Retyping>,
        writes: &LaterWrites,
        has_new_key: bool,
    ) -> Self {
        let missing = last
            .stored
            .columns
            .iter()
            .map(|it| it.missing.clone().into());
        let retyped = Retyped::new(relation.stored.columns.len(), later, missing.collect());
        let relation = relation.shaped_like(last, |at| retyped.knows(at), has_new_key);
        Self {
            rules: LastRules::new(&relation, &last.stored, &retyped, writes),
            last_rows: LastRows::new([&relation, last], &retyped, writes, has_new_key),
            relation: Rc::new(relation),
            retyped,
            spare: None,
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

    pub async fn give(
        &mut self,
        rows: [Option<Row>; 2],
        part: Part,
        commit: Commit<'_>,
        output: &mut Output,
    ) -> Result<(), TxnError> {
        let [old, new] = rows.map(|row| row.map(|it| self.retyped.convert(it)));
        let relation = &*self.relation;
        let edit = match part {
            Part::Unconverted | Part::Replacement => {
                return self.give_replaced([old, new], part, commit, output).await;
            }
            Part::Spare => {
                let is_refused = old.iter().chain(&new).any(|it| self.refuses_spare(it));
                self.spare = Some(Spare {
                    is_left: old.is_some(),
                    is_refused: is_refused && relation.mirrors_rows(),
                });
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
        let spare = self.spare.take();
        let leaves_spare = spare.is_some_and(|it| it.is_left);
        let edit = match edit {
            Some(Edit::Update(Some(old), new)) if spare.is_some_and(|it| it.is_refused) => {
                if leaves_spare {
                    self.send(&Edit::Delete(new.clone()), output);
                    Edit::Insert(new)
                } else {
                    Edit::Delete(old)
                }
            }
            Some(edit) if !self.is_overtaken(&edit) => edit,
            _ => return Ok(()),
        };
        self.send_mended(edit, leaves_spare, commit, output).await
    }

    fn send(&self, edit: &Edit, output: &mut Output) {
        output.edit(&self.relation, edit);
        (self.last_rows.iter()).for_each(|it| it.relation.announce_again());
    }

    async fn send_mended(
        &self,
        edit: Edit,
        leaves_spare: bool,
        commit: Commit<'_>,
        output: &mut Output,
    ) -> Result<(), TxnError> {
        let (Some(last_rows), Edit::Insert(new) | Edit::Update(_, new)) = (&self.last_rows, &edit)
        else {
            self.send(&edit, output);
            return Ok(());
        };
        let edit = match (last_rows.fate_of(new, &self.rules, commit).await?, edit) {
            (Fate::AsLogged, edit) => {
                self.send(&edit, output);
                return Ok(());
            }
            (Fate::Deleted, Edit::Update(Some(old), _)) => Edit::Delete(old),
            (Fate::Deleted, _) => return Ok(()),
            (Fate::Mended(new), Edit::Update(Some(old), _)) if leaves_spare => {
                match last_rows.fate_of(&old, &self.rules, commit).await? {
                    Fate::Mended(old) => Edit::Update(Some(old), new),
                    _ => Edit::Update(Some(old), new),
                }
            }
            (Fate::Mended(new), Edit::Update(old, _)) => Edit::Update(old, new),
            (Fate::Mended(new), _) => Edit::Insert(new),
        };
        output.edit(&last_rows.relation, &edit);
        self.relation.announce_again();
        Ok(())
    }

    /// Whether the table's last rules refuse its row, so that a later change must replace or delete that,
    /// and no change needs it to find a row or to take a unique value.
    fn is_overtaken(&self, edit: &Edit) -> bool {
        let relation = &self.relation;
        matches!(edit, Edit::Update(Some(old), new)
            if !self.rules.broken_by(new).is_empty() && relation.keeps_key(old, new))
            && relation.identity != ReplicaIdentity::Full
            && !relation.may_collide(edit)
    }

    /// Whether a row cannot wait at these values, even once its other columns are mended.
    fn refuses_spare(&self, row: &Row) -> bool {
        let faults = &self.rules.broken_by(row) | &self.rules.unreadable_in(row);
        match self.last_rows {
            Some(_) => (self.relation.constraining_positions()).any(|at| faults.contains(&at)),
            None => !faults.is_empty(),
        }
    }

    async fn give_replaced(
        &self,
        [old, new]: [Option<Row>; 2],
        part: Part,
        commit: Commit<'_>,
        output: &mut Output,
    ) -> Result<(), TxnError> {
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
            // It would overwrite some of a copy's rows with others that the copy then has twice.
            (Replacing::ByUpdates, _, None) if before.may_be_numbered_otherwise(drawn) => {
                return Ok(());
            }
            (Replacing::ByUpdates, _, None) => (before, new.clone(), new),
            (Replacing::RowByRow(form), Part::Unconverted, old) => {
                return Ok(self.give_own_update([old, new], *form, output)?);
            }
            (Replacing::RowByRow(_), ..) => return Ok(()),
            (_, Part::Unconverted, old) => (before, old, None),
            (_, _, old) => {
                return match self.relation.edit(old, new)? {
                    Some(edit) => self.send_mended(edit, false, commit, output).await,
                    None => Ok(()),
                };
            }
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

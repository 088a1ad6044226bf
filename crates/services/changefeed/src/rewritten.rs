//! Gives the records that a rewrite has logged.
//!
//! PostgreSQL sends none, so a copy may have run the whole of their transaction's migration. They are
//! therefore given under the definition that the commit leaves, unlike a statement's changes.

use std::rc::Rc;
use std::slice::from_ref;

use types::{SqlError, Value};

use crate::audience::Replacing;
use crate::output::Output;
use crate::relation::Relation;
use crate::{Part, TruncateOptions};

type Row = Vec<Value>;

pub struct Rewritten {
    relation: Rc<Relation>,
    /// What every row has in the columns that were added later in the transaction.
    added: Row,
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
    /// `last` is as of the commit.
    pub fn new(relation: &Relation, last: &Relation) -> Self {
        let added = (last.stored.columns.iter()).skip(relation.stored.columns.len());
        Self {
            relation: Rc::new(relation.shaped_like(last)),
            added: added.map(|it| it.missing.clone().into()).collect(),
            replaced: None,
        }
    }

    pub fn begin_replacing(&mut self, changed: &[usize], drawn: Vec<usize>, output: &mut Output) {
        let relation = &self.relation;
        let manner = Replacing::of(relation, changed, &drawn);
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
        &self,
        mut rows: [Option<Row>; 2],
        part: Part,
        output: &mut Output,
    ) -> Result<(), SqlError> {
        (rows.iter_mut().flatten()).for_each(|it| it.extend_from_slice(&self.added));
        let (relation, [old, new]) = (&*self.relation, rows);
        let edit = match part {
            Part::Unconverted | Part::Replacement => {
                return self.give_replaced([old, new], part, output);
            }
            // No rewrite changes a column that a publication lists.
            _ if relation.omits_columns => None,
            // A row that only the copy has may by now bear a key which one of the table's has left.
            Part::Rekeying if !relation.mirrors_rows() => None,
            Part::Conversion => relation.edit(old, new)?.filter(|it| relation.shows(it)),
            _ => relation.edit(old, new)?,
        };
        edit.inspect(|it| output.edit(relation, it));
        Ok(())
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
            (_, Part::Unconverted, old) => (before, old, new),
            (_, _, old) => (&*self.relation, old, new),
        };
        (relation.edit(old, new)?).inspect(|it| output.edit(relation, it));
        Ok(())
    }
}

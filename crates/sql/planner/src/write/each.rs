//! Plans a join or an upsert as one mutation by key for each given row. So it does a change to the named
//! rows of a partitioned table, which is given none.
//!
//! That is right only if each given row finds a row of its own, and changes it. A blind transaction
//! may bet on that, since the shards refuse it otherwise. All others run the write's usual method.

use binder::algebra::{Join, JoinKind, Relation};
use binder::{Choice, Resolution};
use types::{Assignment, Comparison, Expr};

use super::method::Changing;
use super::{Keys, Mutate, Overlap, Target};
use crate::expr::{all_of, compare, rewrite};
use crate::{Node, Planned, Planner};

/// A longer list is not worth planning twice, since no blind transaction could hold it.
const MAX_LISTED_ROWS: usize = 256;

pub struct MutateEach {
    /// The rows that the table is joined to. An upsert has none, and uses those that it proposes. An UPDATE
    /// or a DELETE that has none is carried out once, with the statement's own parameters.
    pub joined: Option<Node>,
    /// The slots that `mutate` reads, each with the column of the given row that fills it.
    pub slots: Vec<(usize, usize)>,
    pub mutate: Mutate,
}

impl Planner {
    /// For `UPDATE .. FROM` and `DELETE .. USING`, where the other rows come from no table.
    pub(super) fn mutate_each_joined(
        &mut self,
        changing: &Changing<'_>,
        overlap: Overlap,
    ) -> Planned<Option<MutateEach>> {
        let Some(others) = joined_to_the_table(&changing.choice.rows) else {
            return Ok(None);
        };
        let Some(mut each) = self.mutate_each(changing, overlap)? else {
            return Ok(None);
        };
        each.joined = Some(self.query(&others)?);
        Ok(Some(each))
    }

    /// For `ON CONFLICT DO UPDATE`, where the primary key is the only arbiter.
    pub(super) fn mutate_each_proposed(
        &mut self,
        target: &Target,
        resolution: &Resolution,
        returning: Option<&[Expr]>,
        overlap: Overlap,
    ) -> Planned<Option<MutateEach>> {
        let table = &target.table;
        let is_proposed = |&column: &usize| {
            let proposed = Expr::Column(table.columns.len() + column);
            compare(Expr::Column(column), Comparison::Equal, proposed)
        };
        let conditions = (table.key.iter().map(is_proposed)).chain(resolution.filter.clone());
        let assign =
            |(&column, value): (_, &Expr)| binder::assignment(table, column, value.clone());
        let assigned = resolution.columns.iter().zip(&resolution.values);
        let changing = Changing {
            target,
            choice: Choice {
                rows: Relation::Scan(table.clone()),
                filter: all_of(conditions.collect()),
            },
            assignments: Some(assigned.map(assign).collect()),
            returning,
        };
        self.mutate_each(&changing, overlap)
    }

    /// The expressions of `changing` read the table's row, followed by the given one.
    pub(super) fn mutate_each(
        &mut self,
        changing: &Changing<'_>,
        overlap: Overlap,
    ) -> Planned<Option<MutateEach>> {
        if overlap.is_read {
            return Ok(None);
        }
        let (table, mut slots) = (&changing.target.table, Vec::new());
        let mut with_slots = |expr: &Expr| {
            rewrite(expr, &mut |part| match part {
                Expr::Column(column) => (column.checked_sub(table.columns.len()))
                    .map(|given| Expr::Parameter(self.slot_for_column(given, &mut slots))),
                _ => None,
            })
        };
        let filter = changing.choice.filter.as_ref().map(&mut with_slots);
        let mut assign = |it: &Assignment| Assignment {
            value: with_slots(&it.value),
            ..*it
        };
        let assignments = changing.assignments.as_ref();
        let by_key = Changing {
            choice: Choice {
                rows: Relation::Scan(table.clone()),
                filter,
            },
            assignments: assignments.map(|all| all.iter().map(&mut assign).collect()),
            ..*changing
        };
        // As if the table were written twice, so that no search is planned for keys that are not named.
        let is_written = true;
        let mutate = self.mutate(
            &by_key,
            Overlap {
                is_written,
                ..overlap
            },
        )?;
        let mutate = mutate.filter(|it| matches!(it.keys, Keys::Named(_)));
        Ok(mutate.map(|mutate| MutateEach {
            joined: None,
            slots,
            mutate,
        }))
    }

    fn slot_for_column(&mut self, column: usize, slots: &mut Vec<(usize, usize)>) -> usize {
        let known = slots.iter().find(|(_, it)| *it == column);
        known.map(|(slot, _)| *slot).unwrap_or_else(|| {
            slots.push((self.new_slot(None), column));
            slots[slots.len() - 1].0
        })
    }
}

/// What follows the table in a choice's rows, if that is a plain list of small relations.
fn joined_to_the_table(rows: &Relation) -> Option<Relation> {
    let Relation::Join(join) = rows else {
        return None;
    };
    let is_cross = join.kind == JoinKind::Inner && join.condition.is_none();
    let mut right = (is_cross && join.bindings.is_empty()).then(|| join.right.clone())?;
    if !is_small(&mut right) {
        return None;
    }
    Some(match join.left {
        Relation::Scan(_) => right,
        _ => Relation::Join(Box::new(Join {
            kind: JoinKind::Inner,
            left: joined_to_the_table(&join.left)?,
            right,
            condition: None,
            bindings: Vec::new(),
        })),
    })
}

fn is_small(relation: &mut Relation) -> bool {
    let mut unseen = vec![relation];
    while let Some(relation) = unseen.pop() {
        match relation {
            Relation::Scan(_) | Relation::System(_) => return false,
            Relation::Values(rows) if rows.len() > MAX_LISTED_ROWS => return false,
            other => unseen.extend(other.inputs_mut()),
        }
    }
    true
}

//! Pairs a rewrite's old rows with its new ones, so that no update moves a row of a converted copy.
//!
//! An *identity* is what a copy finds a row by. An update from 1 to 2 would move the wrong row in a copy
//! where another has already become 1. So rows whose identities are in both tables are updated in place,
//! and only an identity that is gone is changed, to one that is new:
//!
//! ```text
//! USING id + 1:   (1, a) (2, b) (7, c)   becomes   (2, a) (3, b) (8, c)
//! the updates:    (2, b) -> (2, a)       (7, c) -> (8, c)       (1, a) -> (3, b)
//! ```
//!
//! That is a merge join of the old rows and the new, in bounded memory.

use std::cmp::Ordering;

use changefeed::Audience;
use types::Value;

use super::Setback;
use super::updates::Updates;
use crate::execute::Row;
use crate::execute::spill::{Resources, Sorted, Sorter, by_columns};

pub struct Matching {
    resources: Resources,
    identity: Vec<usize>,
    /// Whether a row that keeps its identity may share that with one that does not.
    may_repeat: bool,
    /// A row filter judges an update by both of its rows, so those must be the same row.
    is_filtered: bool,
    /// The old rows and the new, by identity. Each begins with its number, which its other self shares.
    sides: [Sorter; 2],
    count: i64,
}

impl Matching {
    pub fn new(
        resources: Resources,
        identity: Vec<usize>,
        may_repeat: bool,
        audience: &Audience,
    ) -> Self {
        let order = Vec::from_iter(identity.iter().map(|at| at + 1).chain([0]));
        Self {
            sides: sorters(&resources, &order),
            resources,
            identity,
            may_repeat,
            is_filtered: audience.filters_rows(),
            count: 0,
        }
    }

    pub async fn add(
        &mut self,
        old: Row,
        new: Row,
        updates: &mut Updates<'_, '_>,
    ) -> Result<(), Setback> {
        if self.identity.iter().any(|at| old[*at] != new[*at]) {
            updates.note_new_identity();
        } else if !self.may_repeat {
            return updates.add(&old, &new).await;
        }
        self.count += 1;
        for (side, mut row) in self.sides.iter_mut().zip([old, new]) {
            row.insert(0, Value::from(self.count));
            push(side, row).await?;
        }
        Ok(())
    }

    /// Pairs rows by their identities, then what is left by their numbers, and then the rest as they come.
    pub async fn finish(self, updates: &mut Updates<'_, '_>) -> Result<(), Setback> {
        let (mut sides, identity) = (self.sides, self.identity.iter().map(|at| at + 1));
        for columns in [identity.collect(), vec![0], Vec::new()] {
            let mut join = Join::of(sides, columns).await?;
            sides = sorters(&self.resources, &[0]);
            loop {
                match join.next().await? {
                    [Some(old), Some(new)] if self.is_filtered && old[0] != new[0] => {
                        return Err(Setback::MustReplace);
                    }
                    [Some(old), Some(new)] => updates.add(&old[1..], &new[1..]).await?,
                    [Some(old), None] => push(&mut sides[0], old).await?,
                    [None, Some(new)] => push(&mut sides[1], new).await?,
                    [None, None] => break,
                }
            }
        }
        Ok(())
    }
}

/// A full outer join of old rows and new, in which each row has at most one partner.
struct Join {
    old: Sorted,
    new: Sorted,
    columns: Vec<usize>,
    /// The new row of the last pair.
    last: Option<Row>,
}

impl Join {
    async fn of([old, new]: [Sorter; 2], columns: Vec<usize>) -> Result<Self, Setback> {
        Ok(Self {
            old: old.finish().await.map_err(Setback::of_sorter)?,
            new: new.finish().await.map_err(Setback::of_sorter)?,
            columns,
            last: None,
        })
    }

    async fn next(&mut self) -> Result<[Option<Row>; 2], Setback> {
        let compare = |old: &Row, new: &Row| {
            let [old, new] = [old, new].map(|row| self.columns.iter().map(|at| &row[*at]));
            old.cmp(new)
        };
        let old = self.old.peek().await.map_err(Setback::of_sorter)?;
        let new = self.new.peek().await.map_err(Setback::of_sorter)?;
        let order = (old.zip(new)).map_or(Ordering::Equal, |(old, new)| compare(old, new));
        let old = (self.old.next_if(|_| order.is_le()).await).map_err(Setback::of_sorter)?;
        let new = (self.new.next_if(|_| order.is_ge()).await).map_err(Setback::of_sorter)?;
        match (&old, &new, &self.last) {
            (Some(_), Some(_), _) => self.last.clone_from(&new),
            // Fewer rows are like this one than were. An update of it would find one that is to stay.
            (Some(old), None, Some(last)) if compare(old, last).is_eq() => {
                return Err(Setback::MustReplace);
            }
            _ => {}
        }
        Ok([old, new])
    }
}

fn sorters(resources: &Resources, order: &[usize]) -> [Sorter; 2] {
    [(); 2].map(|()| Sorter::of_rows(resources, by_columns(order.iter().copied())))
}

async fn push(sorter: &mut Sorter, row: Row) -> Result<(), Setback> {
    sorter.add_rows([row]).await.map_err(Setback::of_sorter)
}

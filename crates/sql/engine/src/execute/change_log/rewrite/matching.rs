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
//! With no key, an identity may remain in fewer rows than had it. Those that remain then make a detour,
//! so that the others' updates find none of them:
//!
//! ```text
//! 1, 10, 10   becomes   10, 100, 100
//! the updates:    10 -> 100 (away)    1 -> 100    10 -> 100    100 -> 10 (back)
//! ```

use std::collections::BTreeMap;

use changefeed::Part;
use types::Value;

use super::overlap::{Join, Overlap};
use super::updates::Updates;
use super::{RewriteLog, Setback, push};
use crate::Failure;
use crate::execute::Row;
use crate::execute::spill::Sorter;

/// A sorted row begins with a number, which its other self shares.
const NUMBER: usize = 0;
/// Then it says which publications have it, as their row filters decide.
const READERS: usize = 1;
const VALUES: usize = 2;

pub struct Matching<'a, 'c> {
    log: &'a RewriteLog<'a, 'c>,
    /// Whether a row that keeps its identity may share that with one that does not.
    may_repeat: bool,
    /// The old rows and the new, by identity.
    sides: [Sorter; 2],
    /// Of the rows whose values of the rival key have changed.
    rivals: Overlap,
    count: i64,
}

/// The rows that are to stay, though others like them go.
struct Detours {
    /// Each has their count in place of its number.
    rows: Option<Sorter>,
    /// For each set of readers, a new row whose identity no update takes away.
    havens: BTreeMap<Value, Row>,
}

impl<'a, 'c> Matching<'a, 'c> {
    pub fn new(log: &'a RewriteLog<'a, 'c>) -> Self {
        let order = log.identity.iter().map(|at| VALUES + at).chain([NUMBER]);
        let is_changed = |at| log.rewrites.changed.contains(at);
        Self {
            log,
            may_repeat: !log.is_keyed && log.identity.iter().any(is_changed),
            sides: [(); 2].map(|()| log.sorter(order.clone())),
            rivals: Overlap::new(log, log.rival_key.clone()),
            count: 0,
        }
    }

    pub async fn add(
        &mut self,
        old: Row,
        new: Row,
        updates: &mut Updates<'_, '_>,
    ) -> Result<(), Setback> {
        let log = self.log;
        log.cx.breathe(1);
        let Some(readers) = log.audience.readers_of(&new).map_err(Failure::from)? else {
            return Ok(());
        };
        let differs = |at: &usize| old[*at] != new[*at];
        let moves = |at: &usize| differs(at) && !log.rewrites.drawn.contains(at);
        if log.rival_key.iter().any(moves) {
            updates.note_new_key();
            self.rivals.add([Some(&old), Some(&new)]).await?;
        }
        if log.is_keyed && log.identity.iter().any(moves) {
            updates.note_new_key();
        }
        if !self.may_repeat && !log.identity.iter().any(differs) {
            return updates.add(&old, &new).await;
        }
        self.count += 1;
        for (side, mut row) in self.sides.iter_mut().zip([old, new]) {
            row.splice(..0, [Value::from(self.count), readers.clone()]);
            push(side, row).await?;
        }
        Ok(())
    }

    /// Pairs rows by their identities, then what is left by their numbers, then by their readers, and
    /// then the rest as they come.
    pub async fn finish(self, updates: &mut Updates<'_, '_>) -> Result<(), Setback> {
        let log = self.log;
        if self.rivals.exists(log).await? {
            return Err(Setback::MustReplace);
        }
        let (mut sides, mut detours) = pair_by_identity(log, self.sides, updates).await?;
        detours.log(log, updates, |row, haven| [row, haven]).await?;
        for columns in [vec![NUMBER], vec![READERS], Vec::new()] {
            let mut join = Join::of(sides, columns).await?;
            sides = [(); 2].map(|()| log.sorter([READERS, NUMBER]));
            loop {
                match join.next().await? {
                    [Some(old), Some(new)] => pair(log, &old, &new, updates).await?,
                    [Some(old), None] => push(&mut sides[0], old).await?,
                    [None, Some(new)] => push(&mut sides[1], new).await?,
                    [None, None] => break,
                }
            }
        }
        detours.log(log, updates, |row, haven| [haven, row]).await
    }
}

/// Returns the rows that are left, by their numbers.
async fn pair_by_identity(
    log: &RewriteLog<'_, '_>,
    sides: [Sorter; 2],
    updates: &mut Updates<'_, '_>,
) -> Result<([Sorter; 2], Detours), Setback> {
    let columns = Vec::from_iter(log.identity.iter().map(|at| VALUES + at));
    let are_alike = |one: &Row, other: &Row| columns.iter().all(|at| one[*at] == other[*at]);
    let mut join = Join::of(sides, columns.clone()).await?;
    let mut sides = [(); 2].map(|()| log.sorter([NUMBER]));
    let (mut rows, mut havens) = (None, BTreeMap::new());
    // The new row of the last pair, and how many pairs have had its identity.
    let mut run: Option<(Row, i64)> = None;
    loop {
        match join.next().await? {
            [Some(old), Some(new)] => {
                pair(log, &old, &new, updates).await?;
                let earlier = run.filter(|it| are_alike(&it.0, &new)).map_or(0, |it| it.1);
                run = Some((new, earlier + 1));
            }
            [Some(old), None] => {
                if let Some((mut row, count)) = run.take().filter(|it| are_alike(&it.0, &old)) {
                    row[NUMBER] = count.into();
                    push(rows.get_or_insert_with(|| log.sorter([])), row).await?;
                }
                push(&mut sides[0], old).await?;
            }
            [None, Some(new)] => {
                (havens.entry(new[READERS].clone())).or_insert_with(|| new.clone());
                push(&mut sides[1], new).await?;
            }
            [None, None] => return Ok((sides, Detours { rows, havens })),
        }
    }
}

async fn pair(
    log: &RewriteLog<'_, '_>,
    old: &Row,
    new: &Row,
    updates: &mut Updates<'_, '_>,
) -> Result<(), Setback> {
    // A copy that goes by the rival key would give one row another's.
    if !log.rival_key.is_empty() && old[NUMBER] != new[NUMBER] {
        return Err(Setback::MustReplace);
    }
    if old[READERS] != new[READERS] {
        if !log.is_keyed {
            return Err(Setback::MustReplace);
        }
        let [old, new] = [old, new].map(|it| it[VALUES..].to_vec());
        (log.cx
            .log_row(log.table.oid, Some(&old), Some(&new), Part::Entry))
        .await?;
    }
    updates.add(&old[VALUES..], &new[VALUES..]).await
}

impl Detours {
    /// Logs one leg of each, whose `ends` are chosen from the row and its haven.
    async fn log(
        &mut self,
        log: &RewriteLog<'_, '_>,
        updates: &mut Updates<'_, '_>,
        ends: for<'r> fn(&'r Row, &'r Row) -> [&'r Row; 2],
    ) -> Result<(), Setback> {
        let Some(rows) = self.rows.take() else {
            return Ok(());
        };
        // No two rows could be at one haven.
        if log.table.all_indexes().any(|it| it.is_unique()) {
            return Err(Setback::MustReplace);
        }
        let mut rows = rows.finish().await.map_err(Setback::of_sorter)?;
        let kept = self.rows.insert(log.sorter([]));
        while let Some(row) = rows.next_if(|_| true).await.map_err(Setback::of_sorter)? {
            let (Value::Integer(count), Some(haven)) =
                (&row[NUMBER], self.havens.get(&row[READERS]))
            else {
                return Err(Setback::MustReplace);
            };
            let [from, to] = ends(&row, haven);
            for _ in 0..*count {
                updates.add(&from[VALUES..], &to[VALUES..]).await?;
            }
            push(kept, row).await?;
        }
        Ok(())
    }
}

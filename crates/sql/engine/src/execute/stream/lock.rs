//! FOR UPDATE and its kin.
//!
//! Rows are locked as they are pulled. Applications avoid deadlocks by locking in a fixed order, so
//! locks that may be waited for are taken in the order of the rows, and not at all shards at once.

use std::mem;
use std::rc::Rc;
use std::slice::from_ref;

use async_trait::async_trait;
use base::Key;
use bytes::Bytes;
use catalog::Table;
use coordinator::{Change, Isolation, Mode, Reader, TxnError, Written};
use planner::{IfMoved, Lock, LockTarget, Read, RowLock};
use types::{SqlError, Value, key};

use super::{Pulled, Source, Stream};
use crate::Failure;
use crate::execute::{Context, Parameters, Row};

/// More rows than this, in no stated order, are locked shard by shard: a round trip for each shard,
/// where keeping their order could take one for each row.
const MAX_ROWS_IN_TURN: usize = 32;
/// Through how many commits a row is followed from key to key.
const MAX_MOVES: usize = 1024;

/// A row on its way through its locks.
struct Candidate {
    row: Row,
    /// Whether any part of it is from a version that is newer than the statement's snapshot.
    is_newer: bool,
    /// Whether any part of it has been followed to another key.
    has_moved: bool,
}

/// The answer to a lock, and the key to which its row was followed, if it was.
type Answer = (Written, Option<Key>);

pub struct Locking {
    lock: Rc<Lock>,
    input: Stream,
    parameters: Parameters,
}

impl Locking {
    pub fn new(lock: &Rc<Lock>, parameters: &Parameters) -> Self {
        Self {
            lock: lock.clone(),
            input: Stream::open(&lock.input, parameters),
            parameters: parameters.clone(),
        }
    }

    /// The rows that could be locked, filled in.
    async fn lock(
        &self,
        cx: &Context<'_>,
        target: &LockTarget,
        rows: Vec<Candidate>,
    ) -> Result<Vec<Candidate>, Failure> {
        let key = |Candidate { row, .. }: &Candidate| {
            key::encode(target.table.id, target.key.iter().map(|&it| &row[it]))
        };
        let keys: Vec<_> = rows.iter().map(key).collect();
        let mut turns: Vec<usize> = (0..keys.len()).collect();
        if !self.lock.is_ordered && keys.len() > MAX_ROWS_IN_TURN {
            turns.sort_by_key(|&place| (keys[place].slot(), &keys[place]));
        }
        let in_turn: Vec<_> = turns.iter().map(|&place| keys[place].clone()).collect();
        let written = lock_keys(cx, &target.table, &in_turn, target.lock).await?;
        let mut written: Vec<_> = turns.into_iter().zip(written).collect();
        written.sort_by_key(|(place, _)| *place);
        let mut locked = Vec::with_capacity(rows.len());
        for (mut candidate, (place, (written, new_key))) in rows.into_iter().zip(written) {
            let is_newer = match written {
                Written::Locked(_) => false,
                Written::LockedNewer(_) => true,
                _ => {
                    if candidate.is_newer {
                        cx.note_other_partners();
                    }
                    continue;
                }
            };
            if let Some(newest) = written.row() {
                let values = target.table.decode(newest)?;
                for &(at, column) in &target.fills {
                    let read = mem::replace(&mut candidate.row[at], values[column].clone());
                    let has_changed_among = |places: &[usize]| {
                        is_newer && places.contains(&at) && !read.is_identical(&values[column])
                    };
                    if has_changed_among(&target.joined_by) {
                        cx.note_other_partners();
                    }
                    if has_changed_among(&target.lateral) {
                        let conflict = TxnError::Conflict(keys[place].clone());
                        return Err(cx.failure_in(&target.table, conflict));
                    }
                }
            }
            candidate.is_newer |= is_newer;
            candidate.has_moved |= new_key.is_some();
            locked.push(candidate);
        }
        Ok(locked)
    }

    /// Judges again the rows that have changed, and only those, since a condition may be volatile.
    async fn recheck(
        &self,
        cx: &Context<'_>,
        mut rows: Vec<Candidate>,
    ) -> Result<Vec<Row>, Failure> {
        if let Some(recheck) = &self.lock.recheck_keys
            && rows.iter().any(|it| it.has_moved)
        {
            let moved = rows.iter().filter(|it| it.has_moved);
            let moved = Vec::from_iter(moved.map(|it| it.row.clone()));
            let mut passes = (cx.test(recheck, &moved, &self.parameters).await?).into_iter();
            rows.retain(|it| !it.has_moved || passes.next() == Some(true));
        }
        let changed = rows.iter_mut().filter(|it| it.is_newer);
        let mut newer = Vec::from_iter(changed.map(|it| mem::take(&mut it.row)));
        for join in &self.lock.outer_joins {
            let matches = cx.test(&join.condition, &newer, &self.parameters).await?;
            for (row, _) in newer.iter_mut().zip(matches).filter(|(_, it)| !it) {
                cx.note_other_partners();
                (join.nullable.iter()).for_each(|&place| row[place] = Value::Null);
            }
        }
        let passes = match &self.lock.recheck {
            Some(recheck) if !newer.is_empty() => {
                cx.test(recheck, &newer, &self.parameters).await?
            }
            _ => vec![true; newer.len()],
        };
        let is_join = self.lock.targets.len() > 1 || !self.lock.uses_only_its_targets;
        if is_join && passes.contains(&false) {
            cx.note_other_partners();
        }
        cx.note_newer_dropped(passes.iter().filter(|it| !**it).count());
        let mut judged = newer.into_iter().zip(passes);
        let kept = |it: Candidate| match it.is_newer {
            true => judged
                .next()
                .and_then(|(row, passes)| passes.then_some(row)),
            false => Some(it.row),
        };
        Ok(rows.into_iter().filter_map(kept).collect())
    }
}

#[async_trait(?Send)]
impl Source for Locking {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        refuse_if_read_only(cx)?;
        let Some(rows) = self.input.take(cx, wanted).await? else {
            return Ok(None);
        };
        let candidate = |mut row: Row| {
            row.resize(self.lock.width, Value::Null);
            Candidate {
                row,
                is_newer: false,
                has_moved: false,
            }
        };
        let mut rows = Vec::from_iter(rows.into_iter().map(candidate));
        for target in &self.lock.targets {
            rows = self.lock(cx, target, rows).await?;
        }
        self.recheck(cx, rows).await.map(Some)
    }
}

/// The row at each of `keys`, which are among those that `read` names, if it could be locked.
pub async fn lock_rows(
    cx: &Context<'_>,
    read: &Read,
    parameters: &Parameters,
    keys: &[Key],
    lock: RowLock,
) -> Result<Vec<Option<Bytes>>, Failure> {
    refuse_if_read_only(cx)?;
    let answers = lock_keys(cx, &read.table, keys, lock).await?;
    let named = match answers.iter().any(|(_, new_key)| new_key.is_some()) {
        true => read.access.keys(parameters)?,
        false => Vec::new(),
    };
    let row = |(written, new_key): &Answer| {
        let is_named = new_key.as_ref().is_none_or(|key| named.contains(key));
        written.row().filter(|_| is_named).cloned()
    };
    Ok(answers.iter().map(row).collect())
}

fn refuse_if_read_only(cx: &Context<'_>) -> Result<(), SqlError> {
    (cx.caller).refuse_if_read_only("SELECT FOR UPDATE or FOR SHARE")
}

async fn lock_keys(
    cx: &Context<'_>,
    table: &Rc<Table>,
    keys: &[Key],
    RowLock { request, if_moved }: RowLock,
) -> Result<Vec<Answer>, Failure> {
    let mut written = lock_found(cx, table, &cx.run.reader, keys, request).await?;
    cx.note_locked(keys, request, &written).await?;
    if request.mode == Mode::KeyShare && cx.txn().await.isolation() != Isolation::ReadCommitted {
        keep_to_snapshot(cx, table, keys, &mut written).await?;
    }
    let follows = if_moved != IfMoved::Fail && cx.attempt().is_none();
    if !follows {
        cx.refuse_moved(table, if_moved, &written)?;
    }
    let mut answers = Vec::with_capacity(keys.len());
    for (key, written) in keys.iter().zip(written) {
        let is_sought = written == Written::Displaced
            || written == Written::Moved && if_moved == IfMoved::Follow;
        let answer = match follows && is_sought {
            true => Box::pin(follow(cx, table, key, request)).await?,
            false => (written, None),
        };
        let has_left = answer.1.as_ref().is_some_and(|new_key| new_key != key);
        answers.push(match has_left && if_moved == IfMoved::PassOver {
            true => (Written::Unmatched, None),
            false => answer,
        });
    }
    Ok(answers)
}

/// Locks the rows that `reader` has at `keys`. As in PostgreSQL, a cursor passes over the rows that
/// its own transaction has changed since it was opened.
async fn lock_found(
    cx: &Context<'_>,
    table: &Rc<Table>,
    reader: &Reader,
    keys: &[Key],
    request: coordinator::Lock,
) -> Result<Vec<Written>, Failure> {
    let changes = Vec::from_iter(keys.iter().map(|key| (key.clone(), Change::Lock(request))));
    let mut txn = cx.txn().await;
    let written = match request.if_held.waits() {
        true => txn.write_in_order(reader, changes).await,
        false => txn.write_found(reader, changes).await,
    };
    let mut written = written.map_err(|error| cx.failure_in(table, error))?;
    cx.note_explicit_lock();
    let is_overwritten = |(key, it): &(&Key, &mut Written)| {
        **it != Written::Skipped && cx.has_overwritten(key) && !base::planted!("lock-own-changes")
    };
    let (own_keys, own_answers): (Vec<_>, Vec<_>) = (keys.iter().zip(&mut written))
        .filter(is_overwritten)
        .map(|(key, answer)| (key.clone(), answer))
        .unzip();
    if !own_keys.is_empty() {
        let earlier = Box::pin(reader.before_own_writes(&own_keys)).await;
        let earlier = earlier.map_err(|error| cx.failure_in(table, error))?;
        (own_answers.into_iter().zip(earlier)).for_each(|(answer, earlier)| *answer = earlier);
    }
    if let Some(watch) = &cx.run.kept.watch {
        for (key, written) in keys.iter().zip(&mut written) {
            if watch.has_seen(key) && !cx.has_overwritten(key) {
                *written = Written::Skipped;
            }
        }
    }
    Ok(written)
}

/// Locks the row that has moved away from `key`, wherever it now is.
async fn follow(
    cx: &Context<'_>,
    table: &Rc<Table>,
    key: &Key,
    request: coordinator::Lock,
) -> Result<Answer, Failure> {
    let (mut key, mut reader) = (key.clone(), cx.run.reader.clone());
    for _ in 0..MAX_MOVES {
        let Some(next) = reader.follow(&key, |row| table.decode(row)).await? else {
            break;
        };
        (key, reader) = next;
        let keys = from_ref(&key);
        let mut written = lock_found(cx, table, &reader, keys, request).await?;
        if let Written::Locked(row) = &mut written[0] {
            let row = match row.take() {
                None => reader.get(keys).await?.pop().flatten(),
                row => row,
            };
            written[0] = row.map_or(Written::Unmatched, Written::LockedNewer);
        }
        cx.note_locked(keys, request, &written).await?;
        if !matches!(written[0], Written::Moved | Written::Displaced) {
            return Ok((written.remove(0), Some(key)));
        }
    }
    Err(Failure::moved_row(table))
}

/// KEY SHARE keeps no update out, so above READ COMMITTED it gives the snapshot's version of a row
/// that has changed since. It meets a conflict if the key that it is meant to keep is among the changes.
async fn keep_to_snapshot(
    cx: &Context<'_>,
    table: &Rc<Table>,
    keys: &[Key],
    written: &mut [Written],
) -> Result<(), Failure> {
    let is_newer = |(_, it): &(&Key, &mut Written)| matches!(it, Written::LockedNewer(_));
    let newer = Vec::from_iter(keys.iter().zip(written).filter(is_newer));
    if newer.is_empty() {
        return Ok(());
    }
    let keys = Vec::from_iter(newer.iter().map(|(key, _)| Key::clone(key)));
    for ((key, written), seen) in newer.into_iter().zip(cx.run.reader.get(&keys).await?) {
        if let (Some(seen), Some(newest)) = (&seen, written.row())
            && table.is_rekeyed(&table.decode(seen)?, &table.decode(newest)?)
        {
            return Err(cx.failure_in(table, TxnError::Conflict(key.clone())));
        }
        *written = Written::Locked(None);
    }
    Ok(())
}

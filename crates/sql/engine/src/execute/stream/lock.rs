//! FOR UPDATE and its kin.
//!
//! Rows are locked as they are pulled. Applications avoid deadlocks by locking in a fixed order, so
//! locks that may be waited for are taken in the order of the rows, and not at all shards at once.
//!
//! Where SKIP LOCKED has had to skip, it first [tests](coordinator::Transaction::test_locks) a window of
//! rows, and has some free ones [allotted](coordinator::Transaction::allot) to it. So it gets past any
//! number of held rows in a few round trips, and rivals lock different rows side by side.

use std::collections::VecDeque;
use std::iter::repeat_n;
use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use base::{Instant, Key};
use bytes::Bytes;
use catalog::{Leaf, Table};
use coordinator::{Availability, Change, IfHeld, Isolation, Mode, Search, TxnError, Written};
use planner::{Lock, LockTarget, Read};
use resources::Share;
use types::{SqlError, Value, key};

use super::{Pulled, Source, Stream};
use crate::Failure;
use crate::execute::{Context, Parameters, Row};

/// More rows than this, in no stated order, are locked shard by shard: a round trip for each shard,
/// where keeping their order could take one for each row.
const MAX_ROWS_IN_TURN: usize = 32;
/// How many rows are tested at first, for each that is wanted. Each rival holds about as many.
const FIRST_WINDOW: usize = 16;
const MAX_WINDOW_BYTES: usize = 1 << 20;
/// A search that rivals have kept beating to free rows for this long, and this often, goes first.
const RACE_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_LOST_RACES: usize = 4;

pub struct Locking {
    lock: Rc<Lock>,
    input: Stream,
    parameters: Parameters,
    /// For each target. Empty until the first pull.
    searches: Vec<Search>,
    /// Rows that SKIP LOCKED has read ahead, and not found held.
    ahead: VecDeque<Row>,
    share: Share,
    /// How many it has passed over in its last pull.
    passed_over: usize,
}

impl Locking {
    pub fn new(lock: &Rc<Lock>, parameters: &Parameters) -> Self {
        Self {
            lock: lock.clone(),
            input: Stream::open(&lock.input, parameters),
            parameters: parameters.clone(),
            searches: Vec::new(),
            ahead: VecDeque::new(),
            share: Share::default(),
            passed_over: 0,
        }
    }

    fn note_searches(&mut self, cx: &Context<'_>) {
        let search = |it: &LockTarget| {
            let (rows, filter) = ((it.table.id, it.lock.mode), it.filter.as_ref());
            Search::new(rows, filter, &self.parameters, it.is_exhaustive)
        };
        self.searches = self.lock.targets.iter().map(search).collect();
        if let Some(statement) = cx.statement() {
            (self.searches.iter()).for_each(|search| statement.note_search(search));
        }
    }

    /// The rows that could be locked in every target, filled in.
    async fn lock(&self, cx: &Context<'_>, mut rows: Vec<Row>) -> Result<Vec<Row>, Failure> {
        (rows.iter_mut()).for_each(|row| row.resize(self.lock.width, Value::Null));
        for (target, search) in self.lock.targets.iter().zip(&self.searches) {
            if cx.run.reader()?.is_past_opening_of_queue() {
                Box::pin(self.drop_later_rows(cx, target, &mut rows)).await?;
            }
            let homes = rows.iter().map(|row| locate(target, row));
            let (leaves, keys): (Vec<_>, Vec<_>) = homes.collect::<Result<_, _>>()?;
            let table = |place: usize| leaves[place].map_or(&target.table, |it| &it.table);
            let mut turns: Vec<usize> = (0..keys.len()).collect();
            if !self.lock.is_ordered && keys.len() > MAX_ROWS_IN_TURN {
                turns.sort_by_key(|&place| (table(place).id, keys[place].slot(), &keys[place]));
            }
            let search = Some(search).filter(|_| target.router.is_none());
            let mut written = Vec::with_capacity(keys.len());
            for run in turns.chunk_by(|a, b| table(*a).id == table(*b).id) {
                let in_turn: Vec<_> = run.iter().map(|&place| keys[place].clone()).collect();
                let request = (target.lock, target.is_for_write);
                written.extend(lock_keys(cx, table(run[0]), &in_turn, request, search).await?);
            }
            let mut written: Vec<_> = turns.into_iter().zip(written).collect();
            written.sort_by_key(|(place, _)| *place);
            let mut locked = Vec::with_capacity(rows.len());
            for (mut row, (place, written)) in rows.into_iter().zip(written) {
                let Written::Locked(stored) = written else {
                    continue;
                };
                if let Some(stored) = stored {
                    let mut values = table(place).decode(&stored)?;
                    if let Some(leaf) = leaves[place] {
                        values = leaf.row_for_parent(&values);
                    }
                    (target.fills.iter())
                        .for_each(|&(at, column)| row[at] = values[column].clone());
                }
                locked.push(row);
            }
            rows = locked;
        }
        Ok(rows)
    }

    /// For a queue's cursor: drops the rows that its search would not have found when it was opened.
    /// That is done before they are locked, so that they are left for other workers.
    async fn drop_later_rows(
        &self,
        cx: &Context<'_>,
        target: &LockTarget,
        rows: &mut Vec<Row>,
    ) -> Result<(), Failure> {
        let keys = rows.iter().map(|row| Ok(locate(target, row)?.1));
        let keys = keys.collect::<Result<Vec<_>, SqlError>>()?;
        let Some(earlier) = cx.run.reader()?.rows_at_opening_of_queue(&keys).await? else {
            return Ok(());
        };
        let filter = target.filter.as_ref().filter(|_| target.router.is_none());
        let was_found = |stored: Option<Bytes>| match (stored, filter) {
            (Some(row), Some(it)) => {
                (it.condition).holds(&*it.padding.fill(&row)?, &self.parameters)
            }
            (stored, _) => Ok(stored.is_some()),
        };
        let were_found = earlier.into_iter().map(was_found);
        let mut were_found = were_found
            .collect::<Result<Vec<_>, SqlError>>()?
            .into_iter();
        rows.retain(|_| were_found.next() == Some(true));
        Ok(())
    }

    /// Locks the first `wanted` rows that are free, or as many as there are.
    async fn lock_free(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        let (host, expected) = (&cx.executor.host, self.lock.passed_over());
        let (began, mut locked, mut lost_races) = (host.now(), Vec::new(), 0);
        let mut window = if expected == 0 {
            0
        } else {
            expected * 5 / 4 + 4 * wanted
        };
        self.passed_over = 0;
        while locked.len() < wanted {
            let lacking = wanted - locked.len();
            if window > 0 {
                Box::pin(self.drop_taken(cx, lacking, window, began)).await?;
            }
            self.read_ahead(cx, lacking).await?;
            let tried = Vec::from_iter(self.ahead.drain(..lacking.min(self.ahead.len())));
            if tried.is_empty() {
                break;
            }
            let (tries, won) = (tried.len(), self.lock(cx, tried).await?);
            self.passed_over += tries - won.len();
            lost_races += usize::from(won.is_empty());
            locked.extend(won);
            window = window.max(FIRST_WINDOW * wanted);
            if lost_races >= MAX_LOST_RACES
                && locked.len() < wanted
                && host.now() - began >= RACE_TIMEOUT
                && let Some(statement) = cx.statement().filter(|it| !it.has_precedence())
            {
                base::rare!("sql: a search that skips goes ahead of its rivals");
                Box::pin(statement.go_first()).await?;
            }
        }
        // One that finds the head of a busy queue free has only been lucky.
        self.lock
            .note_passed_over(self.passed_over.max(expected * 3 / 4).min(cx.batch_rows()));
        Ok(Some(locked).filter(|rows| !rows.is_empty()))
    }

    /// Has about `count` rows ahead, unless there are no more or they are wide.
    async fn read_ahead(&mut self, cx: &Context<'_>, count: usize) -> Result<(), Failure> {
        let mut bytes: usize = self.ahead.iter().map(|it| types::row::held_bytes(it)).sum();
        while self.ahead.len() < count
            && bytes < MAX_WINDOW_BYTES
            && let Some(rows) = self.input.take(cx, count - self.ahead.len()).await?
        {
            bytes += rows
                .iter()
                .map(|it| types::row::held_bytes(it))
                .sum::<usize>();
            self.ahead.extend(rows);
        }
        Ok(cx.hold(&mut self.share, bytes)?)
    }

    /// Drops rows that others have, or are about to, until the next `count` are worth a try.
    async fn drop_taken(
        &mut self,
        cx: &Context<'_>,
        count: usize,
        mut window: usize,
        began: Instant,
    ) -> Result<(), Failure> {
        let lock = self.lock.clone();
        let (target, mut free) = (&lock.targets[0], Vec::new());
        // Sharers do not keep each other out, and a row of a join may fail at another of its locks.
        let is_contested = lock.targets.len() == 1 && target.lock.mode > Mode::Share;
        loop {
            let wanted = (free.len() + window).min(cx.batch_rows());
            self.read_ahead(cx, wanted).await?;
            let untested = self.ahead.range(free.len()..wanted.min(self.ahead.len()));
            let keys = untested
                .map(|row| Ok(locate(target, row)?.1))
                .collect::<Result<Vec<_>, SqlError>>()?;
            if keys.is_empty() {
                return Ok(());
            }
            let found = cx.found(self.searches.first().filter(|_| target.router.is_none()))?;
            let tested = (cx.txn().await.live()?).test_locks(found, target.lock.mode, keys.clone());
            let tested = tested.await?;
            if tested.contains(&Availability::Stale) {
                (cx.statement()).inspect(|statement| statement.note_skipped_stale());
            }
            let is_free = |it: &Availability| *it == Availability::Free;
            self.keep_ahead(repeat_n(true, free.len()).chain(tested.iter().map(is_free)));
            free.extend(
                keys.into_iter()
                    .zip(&tested)
                    .filter(|it| is_free(it.1))
                    .map(|it| it.0),
            );
            window *= 2;
            if free.len() < count {
                continue;
            }
            if !is_contested {
                return Ok(());
            }
            if let Some(places) = cx.txn().await.live()?.allot(&free, count, began).await {
                let through = places.last().map_or(0, |last| last + 1);
                self.keep_ahead((0..through).map(|it| places.binary_search(&it).is_ok()));
                return Ok(());
            }
        }
    }

    /// Passes over those of the first rows ahead for which `kept` is false.
    fn keep_ahead(&mut self, mut kept: impl Iterator<Item = bool>) {
        let before = self.ahead.len();
        self.ahead.retain(|_| kept.next().unwrap_or(true));
        self.passed_over += before - self.ahead.len();
    }
}

#[async_trait(?Send)]
impl Source for Locking {
    async fn pull(&mut self, cx: &Context<'_>, wanted: usize) -> Pulled {
        refuse_if_read_only(cx)?;
        if self.searches.is_empty() {
            self.note_searches(cx);
        }
        // An input with effects must make no row that is not wanted.
        if self.lock.targets[0].lock.if_held == IfHeld::Skip && !self.lock.input.has_effects {
            return self.lock_free(cx, wanted).await;
        }
        match self.input.take(cx, wanted).await? {
            Some(rows) => self.lock(cx, rows).await.map(Some),
            None => Ok(None),
        }
    }

    fn fork(&mut self) -> Option<Box<dyn Source>> {
        Some(Box::new(Self {
            input: self.input.fork(),
            ahead: self.ahead.clone(),
            ..Self::new(&self.lock, &self.parameters)
        }))
    }
}

/// The keys of a row that `lock` has given, one for each table that it locks.
pub(super) fn keys_of(lock: &Lock, row: &[Value]) -> Result<Vec<Key>, SqlError> {
    (lock.targets.iter().map(|target| Ok(locate(target, row)?.1))).collect()
}

/// The partition that has a row, if its table has partitions, and the row's key.
fn locate<'t>(target: &'t LockTarget, row: &[Value]) -> Result<(Option<&'t Leaf>, Key), SqlError> {
    let values = target.key.iter().map(|&it| &row[it]);
    let Some(router) = &target.router else {
        return Ok((None, key::encode(target.table.id, values)));
    };
    router.locate(values).map(|(leaf, key)| (Some(leaf), key))
}

/// The row at each of `keys` that could be locked.
pub async fn lock_rows(
    cx: &Context<'_>,
    read: &Read,
    keys: &[Key],
    lock: coordinator::Lock,
) -> Result<Vec<Option<Bytes>>, Failure> {
    refuse_if_read_only(cx)?;
    let request = (lock, read.locks_for_write);
    let written = lock_keys(cx, &read.table, keys, request, None).await?;
    Ok(written.iter().map(|it| it.row().cloned()).collect())
}

fn refuse_if_read_only(cx: &Context<'_>) -> Result<(), SqlError> {
    (cx.session_state).refuse_if_read_only("SELECT FOR UPDATE or FOR SHARE")
}

/// Locks the rows that the statement has found at `keys`. As in PostgreSQL, a cursor passes over the
/// rows that its own transaction has changed since it was opened, and a locking clause over those that
/// its statement or that one's routines have changed.
async fn lock_keys(
    cx: &Context<'_>,
    table: &Rc<Table>,
    keys: &[Key],
    (request, is_for_write): (coordinator::Lock, bool),
    search: Option<&Search>,
) -> Result<Vec<Written>, Failure> {
    let changes = Vec::from_iter(keys.iter().map(|key| (key.clone(), Change::Lock(request))));
    let mut guard = cx.txn().await;
    let (txn, found) = (guard.live_mut()?, cx.found(search)?);
    let written = match request.if_held.waits() {
        true => txn.write_in_order(found, changes).await,
        false => txn.write_found(found, changes).await,
    };
    let is_read_committed = txn.isolation() == Isolation::ReadCommitted;
    drop(guard);
    let mut written = written.map_err(|error| cx.failure_in(table, error))?;
    cx.note_explicit_lock();
    cx.run.reader()?.check_locked(keys, &mut written).await?;
    // A join may bring a write to a row again. Its new values must not be worked out from the changed
    // row, and need not be worked out at all unless a routine could tell.
    let is_met_again = |key: &Key| is_for_write && cx.has_touched(key);
    let is_passed_over = |key| {
        cx.has_superseded(key)
            || !is_for_write && cx.routine_has_changed(key)
            || !cx.run.plan_context.reentry.happens && is_met_again(key)
    };
    for (_, answer) in (keys.iter().zip(&mut written)).filter(|it| is_passed_over(it.0)) {
        *answer = Written::Skipped;
    }
    let is_overwritten = |(key, it): &(&Key, &mut Written)| {
        **it != Written::Skipped
            && (cx.has_overwritten(key) || cx.routine_has_changed(key) || is_met_again(key))
            && !base::planted!("lock-own-changes")
    };
    let (own_keys, own_answers): (Vec<_>, Vec<_>) = (keys.iter().zip(&mut written))
        .filter(is_overwritten)
        .map(|(key, answer)| (key.clone(), answer))
        .unzip();
    if !own_keys.is_empty() {
        // They were not stale when it overwrote them, so its snapshot has what they replaced. A write
        // thus comes to a row that its routine has moved or deleted, and is refused there.
        let mut reader = cx.run.reader()?.clone();
        // A row may be as an earlier statement of its transaction left it.
        if (own_keys.iter())
            .all(|it| reader.own_writes_to(it.table()) == coordinator::OwnWrites::Ignored)
        {
            reader = reader.detached();
        }
        let earlier = Box::pin(reader.get(&own_keys)).await?;
        for (answer, row) in own_answers.into_iter().zip(earlier) {
            *answer = row.map_or(Written::Unmatched, |row| Written::Locked(Some(row)));
        }
    }
    for (key, written) in keys.iter().zip(&mut written) {
        if cx.has_changed_since_opening(key) {
            *written = Written::Skipped;
        }
    }
    if request.mode == Mode::KeyShare && !is_read_committed {
        keep_to_snapshot(cx, table, keys, &mut written).await?;
    }
    Ok(written)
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
    // The statement has noted the columns that it uses. Only at the default level do the others not count.
    let reader = match cx.txn().await.live()?.has_fences() {
        true => cx.run.reader()?.clone().detached(),
        false => cx.run.reader()?.clone(),
    };
    for ((key, written), seen) in newer.into_iter().zip(reader.get(&keys).await?) {
        if let (Some(seen), Some(newest)) = (&seen, written.row())
            && table.is_rekeyed(&table.decode(seen)?, &table.decode(newest)?)
        {
            return Err(cx.failure_in(table, TxnError::Conflict(key.clone())));
        }
        *written = Written::Locked(None);
    }
    Ok(())
}

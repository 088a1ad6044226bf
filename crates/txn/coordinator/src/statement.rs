//! One statement at READ COMMITTED, across its runs.
//!
//! **A run reads everything at one snapshot.** A row that it locks or changes is *stale* if it has a
//! later version. The run then fails with a conflict, and its caller undoes it and starts another.
//!
//! A run that reads no row but by locking it needs no snapshot: once it holds them all, their newest
//! versions stand together. But a key that it *misses* stays unlocked. So if it has named several keys,
//! missed one, and met a version newer than its snapshot, it may be [mixed](Statement::is_mixed), and
//! is run again in the first way.
//!
//! That alone gives right answers. The rest gives progress, by [asking the shards](protocol::Precede):
//!
//! | after | younger statements keep off |
//! |---|---|
//! | one loss | its *spares*: the rows that it had locked. It gives them up if it has to wait |
//! | two losses | whatever its searches may find, too. One with a limit or a join holds up only other searches |
//! | much discarded work, or more rows than it can list | all that, whoever asks |

use std::collections::BTreeMap;
use std::mem;
use std::pin::Pin;
use std::rc::{Rc, Weak};
use std::time::Duration;

use base::waiting::Observer;
use base::{HashMap, Instant, Key, SharedCell, SlotRange, Timestamp, TxnId};
use futures_util::future::try_join_all;
use protocol::{Aim, Change, IfHeld, Mode, PRECEDENCE_LIFE, Precede, Search, ToShard, Written};

use crate::TxnError;
use crate::coordinator::Shared;
use crate::scatter::across_splits;

/// The most that a statement lists of the rows that it has locked.
const MAX_SPARE_BYTES: usize = 64 << 10;
const MAX_SEARCHES: usize = 16;
const LOSSES_BEFORE_SEARCHES: u32 = 2;
/// Past both of these, a statement holds up rows that it may not want, rather than fail.
const LOSSES_BEFORE_INSISTING: u32 = 4;
const WORK_BEFORE_INSISTING: Duration = Duration::from_secs(1);
/// Past both of these, it is not run again.
const MAX_LOSSES: u32 = 16;
const MAX_DISCARDED_WORK: Duration = Duration::from_secs(10);
/// No answer depends on a precedence, so a shard that is away is not waited for.
const POST_TIMEOUT: Duration = Duration::from_millis(200);

/// Dropping it withdraws its precedence.
pub struct Statement {
    pub(crate) shared: Rc<Shared>,
    txn: TxnId,
    /// Its first snapshot.
    began: Timestamp,
    run: SharedCell<Run>,
    history: SharedCell<History>,
    precedence: SharedCell<Precedence>,
}

/// What the present run has met.
#[derive(Default)]
struct Run {
    started: Instant,
    /// Spent on requests for locks, and so perhaps in waiting.
    waited: Duration,
    locked: HashMap<Key, Mode>,
    locked_bytes: usize,
    searches: Vec<Search>,
    named_keys: usize,
    has_missed: bool,
    has_met_newer: bool,
    is_stale: bool,
    has_skipped_stale: bool,
    is_short: bool,
}

#[derive(Default)]
struct History {
    keeps_to_snapshot: bool,
    losses: u32,
    discarded_work: Duration,
    has_run_short: bool,
    /// Whether it has locked more rows, or by more searches, than it can list.
    is_large: bool,
}

#[derive(Default)]
struct Precedence {
    /// `None` in its first run.
    age: Option<Timestamp>,
    spares: HashMap<Key, Mode>,
    searches: Vec<Search>,
    searching_since: Option<Timestamp>,
    /// Where it stands, as far as is known.
    posted_at: Vec<SlotRange>,
    posts: u32,
}

/// What a run must remember of a change until that is answered.
pub(crate) struct Asked {
    key: Key,
    mode: Mode,
    kind: Kind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    /// Of a row that the statement names or has found.
    Row,
    SkippableRow,
    Insert,
    /// An insert that does nothing if its key is taken.
    InsertOrIgnore,
    /// A parent, or a key that has no row.
    OtherLock,
}

impl Asked {
    /// `None` for a change that goes by no version, and whose row is locked by another change.
    pub(crate) fn of((key, change): &(Key, Change)) -> Option<Self> {
        let kind = match change {
            Change::Put(_) | Change::Remove(_) => return None,
            Change::Lock(lock) if lock.aim != Aim::Row => Kind::OtherLock,
            Change::Lock(lock) if lock.if_held == IfHeld::Skip => Kind::SkippableRow,
            Change::Lock(_) | Change::Mutate(..) => Kind::Row,
            Change::InsertOrFind(_, None) => Kind::InsertOrIgnore,
            Change::Insert(_) | Change::InsertOrFind(..) => Kind::Insert,
        };
        let (key, mode) = (key.clone(), change.mode());
        Some(Self { key, mode, kind })
    }

    /// Stands in for the search that found its row, if that is not known.
    fn whole_table(&self) -> Search {
        Search {
            table: self.key.table(),
            mode: self.mode,
            filter: None,
            is_exhaustive: false,
            inserts: matches!(self.kind, Kind::Insert | Kind::InsertOrIgnore),
        }
    }
}

impl Statement {
    /// Begins its first run, at the snapshot `began`.
    pub(crate) fn new(shared: &Rc<Shared>, txn: TxnId, began: Timestamp) -> Self {
        let statement = Self {
            shared: shared.clone(),
            txn,
            began,
            run: SharedCell::default(),
            history: SharedCell::default(),
            precedence: SharedCell::default(),
        };
        statement.run.borrow_mut().started = shared.host.now();
        statement
    }

    /// Whether its runs go by their snapshots even for the keys that they name.
    pub fn keeps_to_snapshot(&self) -> bool {
        self.history.borrow().keeps_to_snapshot
    }

    pub fn keep_to_snapshot(&self) {
        self.history.borrow_mut().keeps_to_snapshot = true;
    }

    pub(crate) fn retry_age(&self) -> Option<Timestamp> {
        self.precedence.borrow().age
    }

    pub fn run_began(&self) -> Instant {
        self.run.borrow().started
    }

    pub fn has_precedence(&self) -> bool {
        !self.precedence.borrow().searches.is_empty()
    }

    pub(crate) fn has_locked(&self, key: &Key, mode: Mode) -> bool {
        self.run.borrow().locked.get(key) >= Some(&mode)
    }

    /// Is called before the rows that `search` finds are locked.
    pub fn note_search(&self, search: &Search) {
        let searches = &mut self.run.borrow_mut().searches;
        if searches.len() < MAX_SEARCHES {
            return searches.push(search.clone());
        }
        // The searches of a correlated subquery differ in their parameters.
        let is_alike = |it: &&mut Search| (it.table, it.mode) == (search.table, search.mode);
        if let Some(alike) = searches.iter_mut().find(is_alike) {
            (alike.filter, alike.is_exhaustive) = (None, false);
        }
    }

    /// For keys that it names and does not lock, since the snapshot's rows fail its filter.
    pub fn note_missed(&self, count: usize) {
        let run = &mut *self.run.borrow_mut();
        run.named_keys += count;
        run.has_missed |= count > 0;
    }

    /// For a lock that it holds in some other way than by its transaction's writes.
    pub fn note_locked(&self, key: Key, mode: Mode) {
        let kind = Kind::OtherLock;
        self.keep(Asked { key, mode, kind });
    }

    pub fn note_skipped_stale(&self) {
        self.run.borrow_mut().has_skipped_stale = true;
    }

    /// For a locking clause that has been asked for more rows than it has.
    pub fn note_out_of_rows(&self) {
        let run = &mut *self.run.borrow_mut();
        run.is_short |= run.has_skipped_stale;
    }

    pub(crate) fn note_newer(&self) {
        self.run.borrow_mut().has_met_newer = true;
    }

    pub(crate) fn note_write(
        &self,
        asked: Vec<Option<Asked>>,
        written: &[Written],
        took: Duration,
    ) {
        self.run.borrow_mut().waited += took;
        for (asked, answer) in asked.into_iter().zip(written) {
            asked
                .into_iter()
                .for_each(|it| self.note_answer(it, answer));
        }
    }

    fn note_answer(&self, asked: Asked, answer: &Written) {
        let mut run = self.run.borrow_mut();
        run.named_keys += usize::from(asked.kind != Kind::OtherLock && asked.kind != Kind::Insert);
        match (answer, asked.kind) {
            (Written::Departed, Kind::SkippableRow) => run.has_skipped_stale = true,
            (Written::Outdated | Written::Departed, _) => {
                run.is_stale = true;
                if asked.kind != Kind::OtherLock || asked.mode > Mode::KeyShare {
                    run.cover(&asked);
                }
            }
            (Written::Unmatched, Kind::Row | Kind::SkippableRow)
            | (Written::Existing(_), Kind::InsertOrIgnore) => run.has_missed = true,
            // An upsert that has locked its row has named it too.
            (Written::Existing(_) | Written::Inserted, Kind::Insert) => run.named_keys += 1,
            _ => {}
        }
        drop(run);
        let is_ignored = asked.kind == Kind::InsertOrIgnore && answer.row().is_some();
        if (answer.has_changed_row() || answer.has_row_lock()) && !is_ignored {
            self.keep(asked);
        }
    }

    fn keep(&self, asked: Asked) {
        let run = &mut *self.run.borrow_mut();
        if run.locked_bytes >= MAX_SPARE_BYTES {
            self.history.borrow_mut().is_large = true;
            if asked.kind != Kind::OtherLock && asked.kind != Kind::Insert {
                run.cover(&asked);
            }
            return;
        }
        run.locked_bytes += size_of::<Key>() + asked.key.as_bytes().len();
        let mode = run.locked.entry(asked.key).or_insert(asked.mode);
        *mode = asked.mode.max(*mode);
    }

    /// Whether a key that the run has missed may have been filled by a commit that it shows.
    pub fn is_mixed(&self) -> bool {
        let run = self.run.borrow();
        run.named_keys > 1
            && run.has_missed
            && run.has_met_newer
            && !self.keeps_to_snapshot()
            && !base::planted!("mix-named-keys")
    }

    /// Whether the run has met a stale row.
    pub fn is_stale(&self) -> bool {
        self.run.borrow().is_stale
    }

    /// Whether SKIP LOCKED has come out short for rows that were stale, and has not done so before.
    pub fn deserves_another_look(&self) -> bool {
        self.run.borrow().is_short && !self.history.borrow().has_run_short
    }

    pub fn is_hopeless(&self) -> bool {
        let history = self.history.borrow();
        history.losses >= MAX_LOSSES && history.discarded_work >= MAX_DISCARDED_WORK
    }

    /// Counts the present run as lost, and gives the statement precedence for its next. This comes
    /// before the run is undone, so that nobody gets its rows in between.
    pub async fn lose(self: &Rc<Self>) -> Result<(), TxnError> {
        let run = self.run.take();
        let searches_now = {
            let history = &mut *self.history.borrow_mut();
            let work = (self.shared.host.now() - run.started).saturating_sub(run.waited);
            history.keeps_to_snapshot = true;
            history.losses += 1;
            history.discarded_work += work;
            history.has_run_short |= run.is_short;
            history.losses >= LOSSES_BEFORE_SEARCHES || history.is_large
        };
        self.precedence.borrow_mut().spares = run.locked;
        let searches = searches_now.then_some(run.searches);
        self.precede(self.began, searches.unwrap_or_default())
            .await?;
        self.run.borrow_mut().started = self.shared.host.now();
        Ok(())
    }

    /// The same for a run that is to be undone and then repeated at the same snapshot. Everyone
    /// defers to it, since it could not survive a change to any of its rows.
    pub async fn hold_for_a_repeat(self: &Rc<Self>) -> Result<(), TxnError> {
        let run = self.run.take();
        {
            let precedence = &mut *self.precedence.borrow_mut();
            (precedence.spares, precedence.searching_since) = (run.locked, Some(Timestamp(0)));
        }
        self.precede(Timestamp(0), run.searches).await
    }

    /// Has younger searches defer to the present run, whose rivals keep getting to its rows first.
    pub async fn go_first(self: &Rc<Self>) -> Result<(), TxnError> {
        let searches = self.run.borrow().searches.clone();
        self.precede(self.began, searches).await
    }

    async fn precede(
        self: &Rc<Self>,
        age: Timestamp,
        searches: Vec<Search>,
    ) -> Result<(), TxnError> {
        if !searches.is_empty() && self.precedence.borrow().searching_since.is_none() {
            let now = self.shared.while_holding_locks(self.shared.oracle.now());
            let now = now.await?.timestamp;
            self.precedence.borrow_mut().searching_since = Some(now);
        }
        let is_first = {
            let precedence = &mut *self.precedence.borrow_mut();
            // A run that lost early has not come to all the tables that an earlier one did.
            (precedence.searches).retain(|old| searches.iter().all(|new| new.table != old.table));
            precedence.searches.extend(searches);
            precedence.age.replace(age).is_none()
        };
        if is_first {
            let (host, statement) = (self.shared.host.clone(), Rc::downgrade(self));
            self.shared.host.spawn(async move {
                while let (_, Some(post)) =
                    (host.sleep(PRECEDENCE_LIFE / 4).await, repost(&statement))
                {
                    post.await;
                }
            });
        }
        self.post().await;
        Ok(())
    }

    /// Does the `work` of a run. If that has to wait, the statement gives up its spares: it would
    /// otherwise hold them out of order, and its client could not rule out a deadlock.
    pub async fn supervise<F: Future>(&self, work: Pin<&mut F>) -> F::Output {
        if self.precedence.borrow().spares.is_empty() {
            return work.await;
        }
        // Boxed, since a statement has spares only once it has lost a race.
        Box::pin(self.watch_for_a_wait(work)).await
    }

    async fn watch_for_a_wait<F: Future>(&self, work: Pin<&mut F>) -> F::Output {
        let outer = Observer::current();
        let on_wait = || {
            outer.iter().for_each(Observer::tell);
            if !mem::take(&mut self.precedence.borrow_mut().spares).is_empty() {
                base::rare!("txn: a statement gives up its spares to wait");
                self.shared.host.spawn(self.post());
            }
        };
        Observer::default().watch(work, on_wait).await
    }

    /// Withdraws its precedence before its client is answered, who may have another session try the
    /// same rows without waiting.
    pub async fn end(&self) {
        if let Some(withdrawal) = self.withdraw() {
            Box::pin(withdrawal).await;
        }
    }

    fn withdraw(&self) -> Option<impl Future<Output = ()> + use<>> {
        let mut precedence = self.precedence.borrow_mut();
        precedence.spares.clear();
        precedence.searches.clear();
        let is_posted = !precedence.posted_at.is_empty();
        drop(precedence);
        is_posted.then(|| self.post())
    }

    /// Tells every shard that has its precedence, or should have, what that is now.
    fn post(&self) -> impl Future<Output = ()> + use<> {
        let (shared, precedence) = (self.shared.clone(), &mut *self.precedence.borrow_mut());
        let mut searches = precedence.searches.clone();
        if self.history.borrow().insists() {
            (searches.iter_mut()).for_each(|it| it.is_exhaustive = true);
        }
        let spares = Vec::from_iter(precedence.spares.iter().map(|(key, it)| (key.clone(), *it)));
        let wanted_at = match searches.is_empty() {
            true => Vec::from_iter(spares.iter().map(|(key, _)| SlotRange::only(key.slot()))),
            false => vec![SlotRange::ALL],
        };
        let mut ranges = mem::replace(&mut precedence.posted_at, wanted_at.clone());
        ranges.extend(wanted_at);
        precedence.posts += 1;
        let request = Precede {
            txn: self.txn,
            serial: (self.began, precedence.posts),
            age: precedence.age.unwrap_or(self.began),
            spares: Vec::new(),
            searches,
            searching_since: precedence.searching_since.unwrap_or_default(),
        };
        async move {
            let router = &shared.router;
            let told = across_splits(|| {
                let routes = ranges.iter().flat_map(|slots| router.routes(*slots));
                let routes = BTreeMap::from_iter(routes.map(|route| (route.shard, route)));
                try_join_all(routes.into_values().map(|route| {
                    let own = spares
                        .iter()
                        .filter(|(key, _)| route.slots.contains(key.slot()));
                    let verb = Precede {
                        spares: own.cloned().collect(),
                        ..request.clone()
                    };
                    async move { router.call(&ToShard { route, verb }).await }
                }))
            });
            let _repeated_or_lapses = shared.host.timeout(POST_TIMEOUT, told).await;
        }
    }
}

impl Run {
    /// Sees to it that some search covers the table of a change.
    fn cover(&mut self, asked: &Asked) {
        let search = asked.whole_table();
        let covers = |it: &Search| it.table == search.table && it.inserts >= search.inserts;
        if !self.searches.iter().any(covers) && self.searches.len() < 2 * MAX_SEARCHES {
            self.searches.push(search);
        }
    }
}

impl History {
    fn insists(&self) -> bool {
        self.is_large
            || self.losses >= LOSSES_BEFORE_INSISTING
                && self.discarded_work >= WORK_BEFORE_INSISTING
    }
}

fn repost(statement: &Weak<Statement>) -> Option<impl Future<Output = ()> + use<>> {
    Some(statement.upgrade()?.post())
}

impl Drop for Statement {
    fn drop(&mut self) {
        if let Some(withdrawal) = self.withdraw() {
            self.shared.host.spawn(withdrawal);
        }
    }
}

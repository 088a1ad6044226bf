//! A running transaction: its snapshot, and how far it has got at each shard.

pub(crate) mod fate;
pub(crate) mod open_views;
pub(crate) mod parts;
pub(crate) mod promises;
pub(crate) mod savepoint_stack;

use std::pin::pin;
use std::rc::{Rc, Weak};
use std::slice::from_ref;
use std::sync::Arc;
use std::time::Duration;

use base::waiting::Observer;
use base::{Key, SlotRange, TableId, Timestamp, TxnId};
use bytes::Bytes;
use futures_util::future::try_join_all;
use oracle::{CatalogEpoch, Stamp};
use protocol::{
    Aim, Caller, Change, Finish, KeepAlive, Mark, MarkedWrite, OnConflict, Principals, Refusal,
    Route, ToShard, Verb, Write, WriteBasis, Written, Wrote,
};
use smallvec::SmallVec;
use types::{ColumnSet, SqlError, SqlState};

use self::fate::Fate;
use self::open_views::OpenViews;
use self::parts::{Inheritance, Reach, RetryPoint, Terms};
use self::promises::Marks;
use self::savepoint_stack::{Activity, Savepoints};
use crate::change_log::ChangeLog;
use crate::commit_driver::tell_shards;
use crate::coordinator::Shared;
use crate::scatter::{Shares, in_order, scatter};
use crate::session_locks::Company;
use crate::shard_progress::ShardProgress;
use crate::snapshot::Snapshot;
use crate::traffic::{Meter, Traffic};
use crate::{Interruption, Isolation, OwnWrites, Pages, Reader, Scan, Statement, TxnError};

/// A shard logs a span of keys for each table in which a large transaction has rows or locks.
const MAX_WRITTEN_TABLES: usize = 16_384;
/// A larger write gains little by running early, and would lose much by running twice.
const MAX_EARLY_CHANGES: usize = 64;

/// Dropping a transaction, even in the middle of a call, rolls it back. After an error it can only be
/// dropped, or [rolled back to a savepoint](Self::roll_back_to).
pub struct Transaction {
    /// What all of its coordinator's transactions share.
    pub(crate) shared: Rc<Shared>,
    /// Its name at the shards, which is the timestamp at which it started.
    pub(crate) id: TxnId,
    /// Its level. The default one is REPEATABLE READ with [fences](crate::fence).
    pub(crate) isolation: Isolation,
    /// Whether it began at READ COMMITTED, and has since been raised.
    pub(crate) is_raised: bool,
    /// What it now reads at, with its record of what it has read.
    pub(crate) snapshot: Snapshot,
    /// The snapshots to which it will return, while it peeks at later ones to check foreign keys.
    pub(crate) set_aside: Vec<Snapshot>,
    /// Its first snapshot, which it keeps because shards refuse a writer whose start is no longer held.
    first_snapshot: Snapshot,
    /// A timestamp that was issued during its first statement. `None` until there is one.
    pub(crate) began: Option<Timestamp>,
    /// The name of its first run, if it is a retry, and otherwise its own. The older gets a contested lock.
    pub(crate) seniority: TxnId,
    /// What its client can still do about a conflict, which decides whether shards keep its locks for a retry.
    pub(crate) on_conflict: OnConflict,
    /// How long each of its writes may wait for locks.
    pub(crate) lock_timeout: Option<Duration>,
    /// The roles on whose behalf it takes its locks.
    principals: Principals,
    /// The roles whose transactions its locks may evict. `None` stands for all.
    evictable: Option<Arc<[u32]>>,
    /// The savepoints in force, and whether a write or a rollback was left unfinished.
    pub(crate) savepoints: Savepoints,
    /// Which of its earlier writes its open readers must go on seeing, without its later ones.
    pub(crate) views: OpenViews,
    /// What else holds locks for its session, such as advisory locks that must still be held when it commits.
    pub(crate) company: Company,
    /// Whether it has locked anything that it has not changed.
    pub(crate) has_row_locks: bool,
    /// Which version of a row its changes start from.
    pub(crate) write_basis: WriteBasis,
    /// The running statement at READ COMMITTED, while that may have to be undone and run again.
    pub(crate) statement: Weak<Statement>,
    /// What it had read before the running statement, until that changes a row.
    pub(crate) retry_point: Weak<RetryPoint>,
    /// Shared with each running statement and open cursor, whose plans bind its snapshot to their epoch.
    pub(crate) plans_in_use: crate::PlanInUse,
    /// How the write that is being sent treats stale and locked rows.
    pub(crate) terms: Terms,
    /// Each range of slots that it has written or locked in, and how many writes that has answered.
    pub(crate) progress: ShardProgress,
    /// The promises that have come with those answers.
    pub(crate) marks: Marks,
    /// The slots of the shard that last refused one of its writes.
    pub(crate) refused_at: Option<SlotRange>,
    /// What change feeds are to be told of it.
    pub(crate) log: ChangeLog,
    /// Counts its requests, for EXPLAIN ANALYZE.
    pub(crate) meter: Meter,
    /// Whether its commit has anything to log.
    pub(crate) has_changed_rows: bool,
    /// Whether it has changed the catalog.
    pub(crate) reach: Reach,
    /// The tables and indexes in which its reads must look for its own writes.
    written_tables: SmallVec<[TableId; 4]>,
    /// The transaction of which this is a retry.
    pub(crate) predecessor: Option<Inheritance>,
    /// The id that SQL shows for it, if it has asked for one.
    pub(crate) xid: std::cell::OnceCell<Box<crate::xid_record::Xid>>,
    /// The last snapshot at which it has asked for [`xmin`](crate::xmin), and the answer.
    pub(crate) last_xmin: std::cell::Cell<Option<(Timestamp, Timestamp)>>,
}

impl Transaction {
    pub(crate) fn new(shared: &Rc<Shared>, start: Stamp, write_basis: WriteBasis) -> Self {
        let id = TxnId(start.timestamp);
        let snapshot = match write_basis {
            WriteBasis::Blind | WriteBasis::Standing => Snapshot::unheld(start),
            _ => Snapshot::held(shared, start),
        };
        Self {
            shared: shared.clone(),
            id,
            isolation: Isolation::RepeatableRead,
            is_raised: false,
            first_snapshot: snapshot.clone(),
            snapshot,
            set_aside: Vec::new(),
            began: Some(start.timestamp),
            seniority: id,
            on_conflict: OnConflict::RetryTransaction,
            lock_timeout: None,
            principals: Principals::default(),
            evictable: None,
            savepoints: Savepoints::default(),
            views: OpenViews::default(),
            company: Company::Alone,
            has_row_locks: false,
            write_basis,
            statement: Weak::new(),
            retry_point: Weak::new(),
            plans_in_use: Default::default(),
            terms: Terms::default(),
            progress: ShardProgress::default(),
            marks: match write_basis {
                WriteBasis::Blind | WriteBasis::Standing => Marks::Forgone,
                _ => Marks::Unbegun,
            },
            refused_at: None,
            log: ChangeLog::default(),
            meter: Meter::default(),
            has_changed_rows: false,
            reach: Reach::Rows,
            written_tables: SmallVec::new(),
            predecessor: None,
            xid: Default::default(),
            last_xmin: Default::default(),
        }
    }

    pub fn id(&self) -> TxnId {
        self.id
    }

    /// A number that is above that of every transaction which had ended when this one began.
    pub fn serial(&self) -> Timestamp {
        self.began.unwrap_or(self.id.start())
    }

    /// When it began, or else the transaction of which it is a retry.
    pub fn first_run(&self) -> TxnId {
        self.seniority
    }

    /// Makes it a retry, which takes no lock that an earlier run has left for a rival's.
    pub fn set_first_run(&mut self, first_run: TxnId) {
        self.seniority = first_run;
    }

    /// The epoch in which it began.
    pub fn first_epoch(&self) -> CatalogEpoch {
        self.first_snapshot.catalog
    }

    /// Counts its requests from now on, and those of the readers that it makes.
    pub fn start_counting(&mut self) {
        self.meter.start();
    }

    pub fn stop_counting(&mut self) -> Traffic {
        self.meter.stop()
    }

    /// Notes that it will not be run again, whatever it meets.
    pub fn forgo_retry(&mut self) {
        self.on_conflict = OnConflict::Fail;
        // Only one that may yet be run again needs its rows to itself.
        self.predecessor = None;
    }

    /// Has its changes wait for each row and then work on the newest version, unless they are [`Found`](crate::Found) by a snapshot.
    pub fn work_on_newest(&mut self) {
        self.write_basis = WriteBasis::Newest;
    }

    pub(crate) fn may_wait(&self) -> bool {
        self.snapshot.is_proven()
    }

    pub fn set_lock_timeout(&mut self, timeout: Option<Duration>) {
        self.lock_timeout = timeout;
    }

    /// Says on whose behalf it takes its locks, for those who may evict only some principals.
    pub fn act_for(&mut self, principals: [u32; 2]) {
        self.principals = Principals(principals);
    }

    /// Has its locks that evict spare all but these principals' transactions. `None` spares none.
    pub fn set_evictable(&mut self, principals: Option<Arc<[u32]>>) {
        self.evictable = principals;
    }

    /// Makes its commit start a new [`CatalogEpoch`].
    pub fn changes_catalog(&mut self) {
        self.reach = Reach::Catalog;
    }

    pub fn has_changed_catalog(&self) -> bool {
        matches!(self.reach, Reach::Catalog)
    }

    pub fn has_changed_rows(&self) -> bool {
        self.has_changed_rows
    }

    /// Whether it holds locks and has changed nothing, so that its commit takes no timestamp.
    pub fn has_only_locked(&self) -> bool {
        self.has_row_locks && !self.has_changed_rows
    }

    pub fn has_locked_nothing(&self) -> bool {
        self.progress.iter().next().is_none()
    }

    /// A count that rises whenever it locks or changes anything.
    pub fn write_requests(&self) -> u64 {
        (self.progress.iter().map(|(_, it)| u64::from(it.writes))).sum()
    }

    pub fn reader(&self) -> Reader {
        Reader {
            shared: self.shared.clone(),
            txn: self.id,
            snapshot: self.snapshot.clone(),
            meter: self.meter.clone(),
            progress: self.progress.clone(),
            written_tables: self.written_tables.clone(),
        }
    }

    /// The row at each key, if there is one.
    pub async fn get(&self, keys: &[Key]) -> Result<Vec<Option<Bytes>>, TxnError> {
        self.reader().get(keys).await
    }

    pub fn own_writes_to(&self, table: TableId) -> OwnWrites {
        self.reader().own_writes_to(table)
    }

    /// How many tables and indexes it has written or locked in.
    pub fn tables_written(&self) -> usize {
        self.written_tables.len()
    }

    /// Has its reads ignore its writes again, in all but the first `count` of those. Every change
    /// that it made in the others must have been rolled back.
    pub fn forget_tables_after(&mut self, count: usize) {
        if !base::planted!("count-undone-writes") {
            self.written_tables.truncate(count);
        }
    }

    pub fn scan(&self, scan: Scan) -> Pages {
        self.reader().scan(scan)
    }

    /// Makes the changes, at all their shards at once, and says what each did.
    pub fn write(
        &mut self,
        changes: Vec<(Key, Change)>,
    ) -> impl Future<Output = Result<Vec<Written>, TxnError>> {
        self.write_as_of(self.snapshot(), Terms::default(), changes)
    }

    pub(crate) async fn write_as_of(
        &mut self,
        snapshot: Timestamp,
        terms: Terms,
        mut changes: Vec<(Key, Change)>,
    ) -> Result<Vec<Written>, TxnError> {
        self.check_settled()?;
        if !self.snapshot.is_proven() && changes.len() > MAX_EARLY_CHANGES {
            return Err(TxnError::Interrupted(Interruption::NeedsSnapshot));
        }
        self.check_fresh()?;
        self.savepoints.activity = Activity::Writing;
        if (changes.iter()).any(|(_, change)| !matches!(change, Change::Lock(_))) {
            self.retry_point = Weak::new();
        }
        self.note_sight();
        self.terms = terms;
        self.review_marks(&changes);
        self.reserve_only_the_unread(&mut changes);
        let to_hold = self.keys_to_hold(&changes);
        for (key, _) in &changes {
            self.note_table(key.table())?;
            self.log.slot = key.slot();
        }
        let read =
            (self.snapshot.read_tracker.as_ref()).map(|_| keys_read_by(&changes, &self.snapshot));
        let read = read.unwrap_or_default();
        if !self.set_aside.is_empty() {
            self.snapshot.note_keys(changes.iter().map(|(key, _)| key));
        }
        let (asked, sent) = (self.asked(&changes), self.shared.host.now());
        let written = self.write_in_pieces(snapshot, changes, &read).await;
        let written = match self.snapshot.check_generation(&self.shared).and(written) {
            Ok(written) => written,
            Err(error) if error.is_for_want_of_waiting() => return Err(error),
            Err(error) => return Err(Box::pin(self.note_failure(&read, error)).await),
        };
        self.savepoints.activity = Activity::Settled;
        self.note_held(to_hold, &written);
        if let Some(statement) = self.statement() {
            statement.note_write(asked, &written, self.shared.host.now() - sent);
        }
        self.has_row_locks |= written.iter().any(Written::has_row_lock);
        self.has_changed_rows |= written.iter().any(Written::has_changed_row);
        Ok(written)
    }

    /// An addition to a row that has been read may depend on what was seen. So above READ COMMITTED
    /// it is an ordinary update, and conflicts with others, even if its columns are reservable.
    fn reserve_only_the_unread(&self, changes: &mut [(Key, Change)]) {
        let Some(read_tracker) = &self.snapshot.read_tracker else {
            return;
        };
        for (key, change) in changes {
            if matches!(change, Change::Mutate(mutation, _) if mutation.is_reservable())
                && read_tracker.borrow().has_read(key)
                && let Change::Mutate(mutation, _) = change
                && !base::planted!("reserve-what-was-read")
            {
                Arc::make_mut(mutation).reservable.clear();
            }
        }
    }

    /// A serializable transaction may have chosen a key because its snapshot lacks it. If so it
    /// has lost a race, which is worth a retry, and has made no mistake.
    async fn check_duplicate(&self, key: &Key) -> Result<(), TxnError> {
        let read_set = self.reads_to_check().map(|it| it.borrow().read_set.clone());
        let Some(reads) = read_set.and_then(|read_set| read_set.into_reads(self.snapshot())) else {
            return Ok(());
        };
        if self.reader().detached().get(from_ref(key)).await? != [None] {
            return Ok(());
        }
        let now = self.shared.while_holding_locks(self.shared.oracle.now());
        self.verify(&reads, now.await?.timestamp).await
    }

    /// A row that a change has looked at and not kept locked has been read like any other.
    pub(crate) fn note_write(&mut self, read: &[Option<RowRead>], answers: &[Option<Written>]) {
        for (read, answer) in read.iter().zip(answers) {
            let (Some((key, aim, columns)), Some(written)) = (read, answer) else {
                continue;
            };
            let is_kept = written.has_changed_row() || matches!(written, Written::Locked(Some(_)));
            if *aim == Aim::Row && !is_kept && !base::planted!("leave-a-passed-row-unnoted") {
                // At the default level, the columns of a filter that it failed have been noted.
                // So have those that are used of a row whose key it shares.
                let columns = match written {
                    Written::LockedNewer(_) => ColumnSet::NONE,
                    _ => written.row().map_or(ColumnSet::NONE, |_| *columns),
                };
                (self.snapshot).note_columns(columns, |read_set| read_set.add_key(key));
            } else if *aim == Aim::NewestRow && self.has_fences() {
                // The key of a parent tells it nothing of the snapshot.
            } else if let Some(guarded) = self.savepoints.guarded_reads() {
                let mut guarded = guarded.borrow_mut();
                guarded.add_key(key);
                guarded.has_seen_past_snapshot |= *aim == Aim::NewestRow;
            }
        }
    }

    /// The error of a write may tell of any of its rows. Returns what the client is to be told.
    async fn note_failure(&mut self, read: &[Option<RowRead>], error: TxnError) -> TxnError {
        let stale = match &error {
            TxnError::Duplicate(key) if self.has_fences() => {
                return self.collide_with(key).await;
            }
            TxnError::Duplicate(key) => self.check_duplicate(key).await.err(),
            _ => None,
        };
        self.snapshot
            .note_keys(read.iter().flatten().map(|(key, ..)| key));
        if let Some(read_tracker) = &self.snapshot.read_tracker {
            read_tracker.borrow_mut().read_set.has_seen_past_snapshot = true;
        }
        stale.unwrap_or(error)
    }

    pub(crate) fn note_table(&mut self, table: TableId) -> Result<(), SqlError> {
        if self.written_tables.contains(&table) {
            return Ok(());
        }
        if self.written_tables.len() >= MAX_WRITTEN_TABLES {
            let message =
                format!("a transaction can write at most {MAX_WRITTEN_TABLES} tables and indexes");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.written_tables.push(table);
        Ok(())
    }

    /// Sends each shard its share of the changes in one request.
    pub(crate) async fn write_piece(
        &mut self,
        snapshot: Timestamp,
        changes: Vec<(Key, Change)>,
    ) -> Result<Vec<Fate>, Refusal> {
        let slot = |(key, _): &(Key, Change)| key.slot();
        let (shares, order) = scatter(&self.shared.router, changes, slot);
        self.enlist(shares.iter().map(|(route, _)| route.slots));
        (self.savepoints).touch(shares.iter().map(|(route, _)| route.slots));
        let sent = self.lock_timeout.map(|_| self.shared.host.now());
        let mut fates = in_order(
            self.write_shares(snapshot, shares, self.lock_timeout)
                .await?,
            &order,
        );
        while fates.iter().any(|it| matches!(it, Fate::Unanswered(_))) {
            base::rare!("txn: a write is dealt again after a split");
            let (places, changes): (Vec<_>, Vec<_>) = (fates.iter().enumerate())
                .filter_map(|(place, fate)| match fate {
                    Fate::Unanswered(change) => Some((place, change.clone())),
                    _ => None,
                })
                .unzip();
            let (shares, order) = scatter(&self.shared.router, changes, slot);
            // Both halves must be sent their whole shares, but must not go on side by side.
            self.terms.only_reports =
                self.terms.is_in_order && !base::planted!("lock-both-halves-at-once");
            let time_left = (self.lock_timeout.zip(sent))
                .map(|(it, sent)| it.saturating_sub(self.shared.host.now() - sent));
            let again = Box::pin(self.write_shares(snapshot, shares, time_left)).await?;
            self.terms.only_reports = false;
            for (place, fate) in places.into_iter().zip(in_order(again, &order)) {
                fates[place] = fate;
            }
        }
        Ok(fates)
    }

    /// Stops once a shard turns out to have split. A share that has its answer by then is never sent
    /// again, so its shard need not keep that.
    pub(crate) async fn write_shares(
        &mut self,
        snapshot: Timestamp,
        shares: Shares<(Route, Vec<(Key, Change)>)>,
        lock_timeout: Option<Duration>,
    ) -> Result<impl Iterator<Item = Vec<Fate>> + use<>, Refusal> {
        let mut writes: Vec<_> = (shares.into_iter())
            .map(|share| {
                let ticket = self.marks.note_sent(share.0.slots);
                let write = self.to_write(snapshot, share, lock_timeout);
                (Outgoing::new(write, ticket), None)
            })
            .collect();
        let shards = writes.iter().map(|(write, _)| write.route().shard);
        let (_trip, sent) = (self.meter.leave_for(shards), self.shared.host.now());
        let this = &*self;
        let sends = writes.iter_mut().map(|(write, answer)| async move {
            let slots = write.route().slots;
            let (wrote, _) = answer.insert(this.send(write).await.map_err(|it| (slots, it))?);
            (this.shared.acks.borrow_mut()).note(this.id, slots, wrote);
            Ok(())
        });
        let waited = match try_join_all(sends).await {
            Ok(_) => Duration::ZERO,
            Err((_, Refusal::SplitOff(_))) => self.shared.host.now() - sent,
            Err((slots, refusal)) => {
                self.refused_at = Some(slots);
                return Err(refusal);
            }
        };
        for (write, answer) in &mut writes {
            if let Some((wrote, mark)) = answer {
                let slots = write.route().slots;
                self.progress.set(slots, wrote.progress);
                self.note_mark(slots, wrote.progress, mark.take());
                (self.snapshot.unproven.upgrade()).inspect(|it| it.note_lease(wrote.lease));
                if wrote.has_met_newer {
                    self.statement().inspect(|it| it.note_newer());
                }
            }
        }
        Ok(writes
            .into_iter()
            .map(move |(write, answer)| match (write.into_write(), answer) {
                (verb, Some((wrote, _))) => Fate::of_share(verb.changes, wrote.written),
                (verb, None) => {
                    let changes = verb.after_waiting(waited).unwrap_or(verb).changes;
                    changes.into_iter().map(Fate::Unanswered).collect()
                }
            }))
    }

    /// A shard cannot tell a first write from a late copy of one, and takes no wait of such a copy for
    /// part of a deadlock. So if this waits, the shard is told at once that the transaction lives.
    async fn send(&self, write: &Outgoing) -> Result<(Wrote, Option<Mark>), Refusal> {
        let router = &self.shared.router;
        let call = pin!(async {
            match write {
                Outgoing::Plain(write) => Ok((router.call(write).await?, None)),
                Outgoing::Marked(write) => router.call(write).await,
            }
        });
        if self.progress.get(write.route().slots).is_some() {
            return call.await;
        }
        let outer = Observer::current();
        let on_wait = || {
            outer.iter().for_each(Observer::tell);
            let (route, verb) = (write.route(), KeepAlive::of(self.id));
            self.shared.keep_alive(ToShard { route, verb });
        };
        Observer::default().watch(call, on_wait).await
    }

    fn to_write(
        &self,
        snapshot: Timestamp,
        (route, changes): (Route, Vec<(Key, Change)>),
        lock_timeout: Option<Duration>,
    ) -> ToShard<Write> {
        let (mut caller, mut write_basis) = (self.caller(route.slots), self.write_basis);
        caller.snapshot = snapshot;
        let mut on_conflict = self.on_conflict_with(&changes);
        if self.terms.minds_stale_rows {
            (write_basis, on_conflict) = (WriteBasis::Snapshot, OnConflict::RetryStatement);
        }
        if let (WriteBasis::Snapshot, Some(own)) = (write_basis, self.set_aside.first()) {
            (caller.snapshot, write_basis) = (own.current(), WriteBasis::Peek);
        }
        let verb = Write {
            caller,
            write_basis,
            predecessor: self.predecessor.as_ref().map(|it| it.from),
            seniority: self.seniority,
            retry_age: self.statement().and_then(|it| it.retry_age()),
            only_reports: self.terms.only_reports,
            search: self.terms.search.clone(),
            on_conflict,
            may_wait: self.may_wait() && !self.terms.never_waits,
            lock_timeout,
            savepoints: self.savepoints.in_force(),
            views: self.views.at(route.slots),
            companions: self.company.companions(),
            principals: self.principals,
            evictable: self.evictable.clone(),
            changes,
        };
        ToShard { route, verb }
    }

    /// Fails unless it has held all of its locks without a break until after this call.
    pub async fn confirm_locks(&self) -> Result<(), TxnError> {
        self.progress.confirm(&self.shared, self.id).await
    }

    pub(crate) fn caller(&self, slots: SlotRange) -> Caller {
        Caller {
            txn: self.id,
            snapshot: self.snapshot(),
            progress: self.progress.get(slots),
        }
    }

    /// Notes where locks may be taken, before any is.
    pub(crate) fn enlist(&self, ranges: impl Iterator<Item = SlotRange>) {
        let mut writers = self.shared.writers.borrow_mut();
        let enlisted = writers.entry(self.id).or_default();
        enlisted.extend(ranges.filter(|new| self.progress.get(*new).is_none()));
    }

    /// Rolls it back at its shards, as dropping it would. It is then good only for a retry.
    pub fn release(&mut self) {
        self.delist(Some(Finish::rollback(self.id)));
    }

    /// Stops keeping it alive, and sends `finish` to the shards that it has enlisted. Later calls do nothing.
    pub(crate) fn delist(&self, finish: Option<Finish>) {
        let enlisted = self.shared.writers.borrow_mut().remove(&self.id);
        tell_shards(&self.shared.router, finish, enlisted.into_iter().flatten());
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.release();
    }
}

/// One shard's share of a write, as it is sent.
enum Outgoing {
    Plain(ToShard<Write>),
    Marked(ToShard<MarkedWrite>),
}

impl Outgoing {
    fn new(request: ToShard<Write>, ticket: Option<oracle::Ticket>) -> Self {
        let Some(ticket) = ticket else {
            return Self::Plain(request);
        };
        let ToShard { route, verb: write } = request;
        let verb = MarkedWrite { ticket, write };
        Self::Marked(ToShard { route, verb })
    }

    fn route(&self) -> Route {
        match self {
            Self::Plain(ToShard { route, .. }) | Self::Marked(ToShard { route, .. }) => *route,
        }
    }

    fn into_write(self) -> Write {
        match self {
            Self::Plain(request) => request.verb,
            Self::Marked(request) => request.verb.write,
        }
    }
}

/// The key of a change whose answer depends on its row, on which version of that, and on which columns.
pub(crate) type RowRead = (Key, Aim, ColumnSet);

fn keys_read_by(changes: &[(Key, Change)], snapshot: &Snapshot) -> Vec<Option<RowRead>> {
    let key_read = |(key, change): &(Key, Change)| match change {
        Change::Put(_) | Change::Remove(_) => None,
        Change::Lock(lock) if lock.aim == Aim::Key => None,
        Change::Lock(lock) => Some((key.clone(), lock.aim, ColumnSet::ALL)),
        Change::InsertOrFind(_, None) if snapshot.ignores_found_rows_of(key.table()) => {
            Some((key.clone(), Aim::Row, ColumnSet::NONE))
        }
        _ => Some((key.clone(), Aim::Row, ColumnSet::ALL)),
    };
    changes.iter().map(key_read).collect()
}

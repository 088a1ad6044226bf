//! Builds an index beside its table's writers, in many small transactions.
//!
//! The index passes through each [`IndexState`] in turn, and before each step the builder waits for
//! the writers that the step would fail. A row for each build says how far its backfill has got.
//! Every step can be repeated, or taken by two at once, so a build whose coordinator has died is
//! simply carried on by another. A lock keeps them from all doing so.
//!
//! The build may be what killed its coordinator. So each adoption is counted in a row, before any
//! work is done, and a build that is adopted too often without getting further is abandoned.

use std::rc::Rc;
use std::time::Duration;

use base::{Key, KeySpan, TableId};
use bind::definition::Step;
use schema::{Catalog, Index, IndexState, Oid, Relation, SearchPath, Table};
use txn::{Aim, Change, IfHeld, Lock, Mode, Written};
use value::time::Zone;
use value::{SqlError, SqlState, Value, key, row};

use super::author::Settled;
use super::backfill::BATCHES_AT_ONCE;
use super::gate::{Kind, Leftover};
use super::{Catalogs, Request, TableRows, stored};
use crate::{Cause, Failure};

const LOOK_FOR_ORPHANS_EVERY: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// After this many failures in a row, a builder leaves the build to whoever can do better.
const MAX_FAILURES: u32 = 50;
/// How many times in a row a build may be adopted, if none of those takes its backfill further.
const MAX_ADOPTIONS: i64 = 3;
/// A backfill gathers no more rows than take this much. It reads each of them a second time.
const MAX_WAITING_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Build {
    database: Oid,
    index: Oid,
}

enum Progress {
    Made,
    Complete,
    /// The index is gone.
    Void,
}

/// Records the builds of those of `table`'s unfinished indexes that are new.
pub fn declared(before: &Catalog, table: &Table) -> Vec<(Key, Change)> {
    let record = |index: &Index| {
        let (database, index) = (before.database(), index.oid);
        Build { database, index }.record(&KeySpan::table(table.id).start)
    };
    let is_new = |it: &&Index| !it.is_complete() && before.relation(it.oid).is_none();
    table.indexes.iter().filter(is_new).map(record).collect()
}

impl Build {
    /// `kind` tells its row from its lock, and from its count of adoptions.
    fn key(self, kind: &str) -> Key {
        key::encode(
            TableId::INDEX_BUILDS,
            &[kind.into(), i64::from(self.index.0).into()],
        )
    }

    /// Its row is `(database, index, next key)`. All are in one slot.
    fn record(self, next: &[u8]) -> (Key, Change) {
        let [database, index] = [self.database, self.index].map(|it| i64::from(it.0).into());
        let row = row::encode(&[database, index, Value::Bytes(next.into())]);
        (self.key("build"), Change::Put(Some(row)))
    }

    fn forget_adoptions(self) -> (Key, Change) {
        (self.key("adoptions"), Change::Put(None))
    }
}

impl Catalogs {
    /// Builds the index that `settled` has declared, if any. If this is dropped, so is the index.
    pub async fn build(
        &self,
        Settled {
            before, alteration, ..
        }: &Settled,
    ) -> Result<(), Failure> {
        let tables = alteration
            .changed
            .iter()
            .filter_map(|oid| alteration.catalog.table(*oid));
        let mut indexes = tables.flat_map(|table| &table.indexes);
        let Some(new) = indexes.find(|it| before.relation(it.oid).is_none()) else {
            return Ok(());
        };
        let (database, index) = (before.database(), new.oid);
        let unless_ended = Leftover::new(self, Kind::Index { database, index });
        let ending = self
            .see_through(Build { database, index }, IfHeld::Wait)
            .await;
        unless_ended.note_committed();
        ending.map_err(|failure| match failure.cause {
            Cause::Refused => failure,
            _ => Failure::unfinished_build(&new.name),
        })
    }

    pub(super) async fn adopt_orphaned_builds(self) {
        let (mut known, mut suspects) = (None, Vec::new());
        loop {
            self.host.sleep(LOOK_FOR_ORPHANS_EVERY).await;
            let Ok(now) = self.coordinator.begin().await else {
                continue;
            };
            // A build begins with an epoch.
            if suspects.is_empty() && known == Some(now.catalog_epoch()) {
                continue;
            }
            let Ok(rows) =
                stored::scan(&now.reader(), TableId::INDEX_BUILDS, "build".into(), 2).await
            else {
                continue;
            };
            known = Some(now.catalog_epoch());
            drop(now);
            let build = |row: &Vec<Value>| {
                let (database, index) = (stored::oid(&row[0]).ok()?, stored::oid(&row[1]).ok()?);
                Some(Build { database, index })
            };
            // Whoever has only just declared one is given time to begin.
            let earlier = std::mem::replace(&mut suspects, rows.iter().filter_map(build).collect());
            for build in suspects.iter().filter(|it| earlier.contains(it)) {
                let _tried_again_if_not = self.see_through(*build, IfHeld::Skip).await;
            }
        }
    }

    /// Ends a build, one way or the other, unless another is at it or the cluster is unwell.
    async fn see_through(&self, build: Build, if_held: IfHeld) -> Result<(), Failure> {
        let (mut lease, mut failures) = (None, 0);
        loop {
            let attempt = async {
                if lease.is_none() {
                    let (mut txn, mode, aim) =
                        (self.coordinator.begin().await?, Mode::Update, Aim::Key);
                    let lock = (build.key("lock"), Change::Lock(Lock { mode, aim, if_held }));
                    if txn.write(vec![lock]).await? == [Written::Skipped] {
                        return Ok(None);
                    }
                    if if_held == IfHeld::Skip {
                        self.adopt(build).await?;
                    }
                    lease = Some(txn);
                }
                let step = self.host.contain(self.take_step(build, &mut failures));
                step.await.map_err(SqlError::from)?.map(Some)
            };
            match attempt.await {
                Ok(Some(Progress::Made)) => failures = 0,
                Ok(Some(Progress::Complete) | None) => return Ok(()),
                Ok(Some(Progress::Void)) => {
                    let message = "the index was removed while it was being built";
                    let error = SqlError::new(SqlState::SERIALIZATION_FAILURE, message);
                    let detail = "It was dropped, or another coordinator found it impossible.";
                    return Err(error.with_detail(detail).into());
                }
                Err(failure)
                    if failure.cause == Cause::Refused
                        && failure.error.state != SqlState::SNAPSHOT_TOO_OLD =>
                {
                    base::rare!("sql: an index that cannot be built is removed");
                    return self
                        .abandon(build.database, build.index)
                        .await
                        .and(Err(failure));
                }
                Err(failure) if failures >= MAX_FAILURES => return Err(failure),
                Err(_) => {
                    failures += 1;
                    self.host.sleep(self.host.jitter(RETRY_PAUSE)).await;
                }
            }
        }
    }

    /// Counts one more adoption, and removes the index if that is too many. The caller has the lock.
    async fn adopt(&self, build: Build) -> Result<(), Failure> {
        let (key, reader) = (
            build.key("adoptions"),
            self.coordinator.begin().await?.reader(),
        );
        let counted = reader
            .get(std::slice::from_ref(&key))
            .await?
            .pop()
            .flatten();
        let earlier = match counted.map(|row| row::decode(&row)).transpose()?.as_deref() {
            Some(&[Value::Integer(count)]) => count,
            _ => 0,
        };
        if earlier < MAX_ADOPTIONS || base::planted!("adopt-for-ever") {
            let count = row::encode(&[(earlier + 1).into()]);
            return self.note(vec![(key, Change::Put(Some(count)))]).await;
        }
        tracing::warn!(
            index = build.index.0,
            "abandoned the build of an index: no coordinator could finish it"
        );
        self.abandon(build.database, build.index).await
    }

    async fn take_step(&self, build: Build, failures: &mut u32) -> Result<Progress, Failure> {
        let (catalog, _) = self.latest(build.database).await?;
        let (table, index) = match catalog.relation(build.index) {
            Some(Relation::Index(table, index)) if !index.is_complete() => (table, index),
            ended => {
                let removal = (build.key("build"), Change::Put(None));
                self.note(vec![removal, build.forget_adoptions()]).await?;
                return Ok(ended.map_or(Progress::Void, |_| Progress::Complete));
            }
        };
        match index.state {
            IndexState::Backfilling => {
                self.backfill_the_rest(build, table, index, failures)
                    .await?
            }
            _ => {
                self.coordinator
                    .begin()
                    .await?
                    .outwait_holders(&[table.id], IfHeld::Wait)
                    .await?
            }
        }
        self.step(build.database, Step::Advance(index.oid, index.state))
            .await?;
        Ok(Progress::Made)
    }

    async fn backfill_the_rest(
        &self,
        build: Build,
        table: &Rc<Table>,
        index: &Index,
        failures: &mut u32,
    ) -> Result<(), Failure> {
        let reader = self.coordinator.begin().await?.reader();
        let recorded = reader.get(&[build.key("build")]).await?.pop().flatten();
        let start = match recorded
            .map(|row| row::decode(&row))
            .transpose()?
            .as_deref()
        {
            Some([_, _, Value::Bytes(next)]) => next.to_vec(),
            _ => return Ok(()),
        };
        let (mut rows, mut waiting) = (TableRows::from(&reader, table, start), Vec::new());
        let mut waiting_bytes = 0;
        loop {
            let page = rows.next().await?;
            let is_last = page.is_none();
            for values in page.into_iter().flatten() {
                waiting_bytes += row::held_bytes(&values);
                waiting.push(values);
            }
            let is_full = waiting.len() >= BATCHES_AT_ONCE * self.batch_rows;
            if is_last || is_full || waiting_bytes >= MAX_WAITING_BYTES {
                waiting_bytes = 0;
                self.backfill(table, index, &waiting).await?;
                let Some(last) = waiting.drain(..).next_back().filter(|_| !is_last) else {
                    return Ok(());
                };
                let record = build.record(table.key_of(&last).as_bytes());
                self.note(vec![record, build.forget_adoptions()]).await?;
                *failures = 0;
            }
        }
    }

    pub(super) async fn abandon(&self, database: Oid, index: Oid) -> Result<(), Failure> {
        self.step(database, Step::Abandon(index)).await
    }

    async fn step(&self, database: Oid, step: Step<'_>) -> Result<(), Failure> {
        let request = Request {
            step,
            actor: schema::Actor::default(),
            path: SearchPath::default(),
            zone: Zone::UTC,
            now: None,
            accept_setting: &|_, _| Err(SqlError::internal("a build sets nothing")),
            if_held: IfHeld::Wait,
        };
        self.alter_apart(database, &request, None).await.map(drop)
    }

    async fn note(&self, changes: Vec<(Key, Change)>) -> Result<(), Failure> {
        let mut txn = self.coordinator.begin().await?;
        txn.write(changes).await?;
        txn.commit()
            .await
            .map(drop)
            .map_err(Failure::of_side_effect)
    }
}

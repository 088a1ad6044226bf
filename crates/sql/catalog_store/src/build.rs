//! Builds an index beside its table's writers, in many small transactions.
//!
//! The index passes through each [`IndexState`] in turn, and before each step the builder waits for
//! the writers that the step would fail. A row for each build says how far its backfill has got.
//! Every step can be repeated, or taken by two at once, so a build whose coordinator has died is
//! simply carried on by another. A lock, its *lease*, keeps them from all doing so.
//! That lock is lost with its shard's leader, so a builder keeps taking it again.
//!
//! A recovery may discard a step's first transactions while its builder lives on. So each step keeps
//! to one generation, and is otherwise begun again from what is stored.
//!
//! The build may be what killed its coordinator. So each adoption is counted in a row, before any
//! work is done, and a build that is adopted too often without getting further is abandoned.
//! So is one whose statement has failed.

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use base::{Generation, Key, KeySpan, TableId, Timestamp};
use binder::definition::Step;
use catalog::{Catalog, Index, IndexState, Oid, Relation, SearchPath, Table};
use coordinator::{Aim, Change, Coordinator, IfHeld, Lock, Mode, Transaction, Written};
use failure::{Cause, Failure};
use futures_lite::future::or;
use types::time::Zone;
use types::{SqlError, SqlState, Value, key, row};

use super::author::Settled;
use super::backfill::RETRY_PAUSE;
use super::gate::{Kind, Leftover};
use super::{Catalogs, Entries, Request, Shield, Sponsor, stored};

const LOOK_FOR_ORPHANS_EVERY: Duration = Duration::from_secs(2);
/// How long a statement that has failed waits to remove its index, before it leaves that for later.
const REMOVAL_TIMEOUT: Duration = Duration::from_millis(250);
/// How long it then tries to see to it that no other coordinator will finish the index.
const DISOWNING_TIMEOUT: Duration = Duration::from_secs(2);
const RENEW_LEASE_EVERY: Duration = Duration::from_millis(100);
/// How long a builder that is alive may take to get its lease back.
const LEASE_GRACE: Duration = Duration::from_millis(500);
/// After this many failures in a row, a builder leaves the build to whoever can do better.
const MAX_FAILURES: u32 = 50;
/// How many times in a row a build may be adopted, if none of those takes its backfill further.
const MAX_ADOPTIONS: i64 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Build {
    database: Oid,
    index: Oid,
}

/// The part that a coordinator takes in a build.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    /// Its session has declared the index, and removes it if it gives up.
    Founder,
    /// Its session waits for another's index. It takes the steps too, so that its waits are its own.
    Helper,
    Adopter,
}

#[derive(PartialEq, Eq)]
pub enum Built {
    Wholly,
    /// The index has gone, or is going. A statement that only found it must start again.
    InVain,
}

/// What has gone wrong for one builder.
struct Setbacks {
    /// How many of its steps have failed since the build last got further.
    in_a_row: u32,
    /// Whether any step has failed, or an earlier builder has.
    is_interrupted: bool,
}

enum Progress {
    Made,
    Complete,
    /// The index is gone.
    Void,
}

/// Records the builds of those of `table`'s unfinished indexes that are new.
pub fn declared(before: &Catalog, table: &Table, coordinator: &Coordinator) -> Vec<(Key, Change)> {
    // A build that began before an upgrade may have had writers that left no tombstones.
    let record = |index: &Index| {
        let (database, index) = (before.database(), index.oid);
        Build { database, index }.record(&KeySpan::table(table.id).start, coordinator.may_load())
    };
    let is_new = |it: &&Index| !it.is_complete() && before.relation(it.oid).is_none();
    table.indexes.iter().filter(is_new).map(record).collect()
}

fn removed_meanwhile() -> SqlError {
    let message = "the index was removed while it was being built";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_detail("It was dropped, or another coordinator found it impossible.")
}

impl Build {
    /// `kind` tells its row from its lock, and from its count of adoptions.
    fn key(self, kind: &str) -> Key {
        key::encode(
            TableId::INDEX_BUILDS,
            &[kind.into(), i64::from(self.index.0).into()],
        )
    }

    /// Its row is `(database, index, next key)`, and then `true` if it may load in bulk. All are in one slot.
    fn record(self, next: &[u8], may_load: bool) -> (Key, Change) {
        let [database, index] = [self.database, self.index].map(|it| i64::from(it.0).into());
        let fields = [database, index, Value::Bytes(next.into()), true.into()];
        let row = row::encode(&fields[..3 + usize::from(may_load)]);
        (self.key("build"), Change::Put(Some(row)))
    }

    fn lock(self, if_held: IfHeld) -> (Key, Change) {
        let (mode, aim) = (Mode::Update, Aim::Key);
        (self.key("lock"), Change::Lock(Lock { mode, aim, if_held }))
    }

    fn count_adoptions(self, count: i64) -> (Key, Change) {
        let row = row::encode(&[count.into()]);
        (self.key("adoptions"), Change::Put(Some(row)))
    }

    fn forget_adoptions(self) -> (Key, Change) {
        (self.key("adoptions"), Change::Put(None))
    }
}

impl Catalogs {
    /// Builds the index that `settled` has declared or found unfinished, if any. If this is dropped,
    /// so is an index that it has declared.
    pub async fn build(
        &self,
        Settled {
            before, alteration, ..
        }: &Settled,
        sponsor: &Sponsor,
    ) -> Result<Built, Failure> {
        let tables = alteration
            .changed
            .iter()
            .filter_map(|oid| alteration.catalog.table(*oid));
        let mut indexes = tables.flat_map(|table| &table.indexes);
        let new = indexes.find(|it| before.relation(it.oid).is_none());
        let (index, part) = match (new, alteration.awaited_index) {
            (Some(new), _) => (new.oid, Part::Founder),
            (None, Some(index)) => (index, Part::Helper),
            (None, None) => return Ok(Built::Wholly),
        };
        let database = before.database();
        let unless_ended =
            (part == Part::Founder).then(|| Leftover::new(self, Kind::Index { database, index }));
        // The session's shield stays up, so that a statement which is stopped can first tidy up.
        let steps = Sponsor {
            shield: Shield::default(),
            ..sponsor.clone()
        };
        let stopped = async {
            sponsor.shield.struck().await;
            steps.shield.strike().await;
            None
        };
        let build = Build { database, index };
        let building = async { Some(self.see_through(build, part, &steps).await) };
        let unfinished = || {
            let name = alteration.catalog.relation(index).map(Relation::name);
            Failure::unfinished_build(name.unwrap_or_default())
        };
        let Some(ending) = or(stopped, building).await else {
            let built = self.give_up(build, unless_ended, sponsor).await;
            if built.ok_or_else(unfinished)? == Built::Wholly {
                return Ok(Built::Wholly);
            }
            sponsor.shield.lower();
            return pending().await;
        };
        let failure = match ending {
            Ok(Progress::Void) if part == Part::Helper => return Ok(Built::InVain),
            Ok(Progress::Void) => return Err(removed_meanwhile().into()),
            Ok(_) => {
                unless_ended.iter().for_each(Leftover::note_committed);
                return Ok(Built::Wholly);
            }
            Err(failure) => failure,
        };
        if !matches!(failure.cause, Cause::Refused | Cause::Deadlock) {
            unless_ended.iter().for_each(Leftover::note_committed);
            return Err(unfinished());
        }
        let built = self.give_up(build, unless_ended, sponsor).await;
        match built.ok_or_else(unfinished)? {
            Built::Wholly => Ok(Built::Wholly),
            Built::InVain => Err(failure),
        }
    }

    /// Removes a founder's index, unless another has finished it. If that cannot be done promptly,
    /// it is left to `unless_ended` or to an adopter. Returns `None` if it may yet be finished.
    async fn give_up(
        &self,
        build: Build,
        unless_ended: Option<Leftover>,
        sponsor: &Sponsor,
    ) -> Option<Built> {
        let Some(unless_ended) = unless_ended else {
            return Some(Built::InVain);
        };
        let nobody = Sponsor::default();
        let removal = async {
            let settled = (self.step(build.database, Step::Abandon(build.index), &nobody)).await?;
            match settled.alteration.catalog.relation(build.index) {
                Some(_) => self.found_finished(sponsor).await,
                None => Ok(Built::InVain),
            }
        };
        let Ok(Ok(built)) = self.host.timeout(REMOVAL_TIMEOUT, removal).await else {
            base::rare!("sql: an index that cannot be removed at once is disowned");
            let disowning = self
                .host
                .timeout(DISOWNING_TIMEOUT, self.disown(build, sponsor));
            return disowning.await.ok()?.ok();
        };
        unless_ended.note_committed();
        Some(built)
    }

    /// Another has committed the last step, at a timestamp that only it knows. Any later one includes it.
    async fn found_finished(&self, sponsor: &Sponsor) -> Result<Built, Failure> {
        sponsor.last_commit.set(Some(self.coordinator.now().await?));
        Ok(Built::Wholly)
    }

    /// Uses up a build's adoptions, so that an adopter removes the index even if this coordinator
    /// dies. That needs no lock on the table.
    async fn disown(&self, build: Build, sponsor: &Sponsor) -> Result<Built, Failure> {
        let mut txn = self.coordinator.begin().await?;
        txn.write(vec![build.lock(IfHeld::Wait)]).await?;
        match self.latest(build.database).await?.0.relation(build.index) {
            Some(Relation::Index(_, index)) if index.is_complete() => {
                return self.found_finished(sponsor).await;
            }
            Some(_) => {}
            None => return Ok(Built::InVain),
        }
        (txn.write(vec![build.count_adoptions(MAX_ADOPTIONS)])).await?;
        txn.commit().await?;
        Ok(Built::InVain)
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
                let _tried_again_if_not = self
                    .see_through(*build, Part::Adopter, &Sponsor::default())
                    .await;
            }
        }
    }

    /// Ends a build, one way or the other, unless another is at it, the cluster is unwell or the
    /// sponsor will wait no longer.
    async fn see_through(
        &self,
        build: Build,
        part: Part,
        sponsor: &Sponsor,
    ) -> Result<Progress, Failure> {
        let lease = match part {
            Part::Helper => return self.take_steps(build, part, sponsor).await,
            Part::Founder => None,
            Part::Adopter => {
                let Some(lease) = self.take_abandoned_lease(build).await? else {
                    return Ok(Progress::Made);
                };
                self.adopt(build).await?;
                Some(lease)
            }
        };
        let keeping = async { match self.keep_lease(build, lease).await {} };
        or(keeping, self.take_steps(build, part, sponsor)).await
    }

    /// Returns the transaction that holds the build's lease, unless another does. `held` may hold it already.
    async fn take_lease(
        &self,
        build: Build,
        held: Option<Transaction>,
    ) -> Result<Option<Transaction>, Failure> {
        let mut txn = match held {
            Some(txn) => txn,
            None => self.coordinator.begin().await?,
        };
        let is_taken = txn.write(vec![build.lock(IfHeld::Skip)]).await? != [Written::Skipped];
        Ok(is_taken.then_some(txn))
    }

    /// The same, if it is free for longer than a living builder would leave it so.
    async fn take_abandoned_lease(&self, build: Build) -> Result<Option<Transaction>, Failure> {
        if self.take_lease(build, None).await?.is_none() {
            return Ok(None);
        }
        self.host.sleep(LEASE_GRACE).await;
        self.take_lease(build, None).await
    }

    /// Without its lease a build is still right. But a second builder slows it, and uses up an adoption.
    async fn keep_lease(&self, build: Build, mut lease: Option<Transaction>) -> Infallible {
        loop {
            if lease.is_none() || !base::planted!("let-a-builds-lease-lapse") {
                lease = self.take_lease(build, lease).await.ok().flatten();
            }
            self.host.sleep(RENEW_LEASE_EVERY).await;
        }
    }

    async fn take_steps(
        &self,
        build: Build,
        part: Part,
        sponsor: &Sponsor,
    ) -> Result<Progress, Failure> {
        let mut setbacks = Setbacks {
            in_a_row: 0,
            is_interrupted: part == Part::Adopter,
        };
        // Unless the session's locks are part of a deadlock, the step's failure has broken it.
        let has_locks = sponsor.locks.guard_commits();
        loop {
            let step = (self.host).contain(self.take_step(build, sponsor, &mut setbacks));
            let failure = match step.await {
                Ok(Ok(Progress::Made)) => {
                    setbacks.in_a_row = 0;
                    continue;
                }
                Ok(Ok(ended)) => return Ok(ended),
                Ok(Err(failure)) => failure,
                Err(fault) => SqlError::from(fault).into(),
            };
            let is_refused = failure.cause == Cause::Refused
                && failure.error.state != SqlState::SNAPSHOT_TOO_OLD;
            if is_refused {
                base::rare!("sql: an index that cannot be built is removed");
                if part == Part::Adopter {
                    self.abandon(build.database, build.index).await?;
                }
                return Err(failure);
            }
            if setbacks.in_a_row >= MAX_FAILURES || (failure.cause == Cause::Deadlock && has_locks)
            {
                return Err(failure);
            }
            (setbacks.in_a_row, setbacks.is_interrupted) = (setbacks.in_a_row + 1, true);
            self.host.sleep(self.host.jitter(RETRY_PAUSE)).await;
        }
    }

    /// Counts one more adoption, and removes the index if that is too many. The caller has the lease.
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
            self.note(vec![build.count_adoptions(earlier + 1)], None)
                .await?;
            return Ok(());
        }
        tracing::warn!(
            index = build.index.0,
            "abandoned the build of an index: its statement gave up, or no coordinator could finish it"
        );
        self.abandon(build.database, build.index).await
    }

    /// The sponsor's shield is lowered only once the index is seen to be unfinished, so that a
    /// statement is never reported as cancelled after its last step may have committed.
    async fn take_step(
        &self,
        build: Build,
        sponsor: &Sponsor,
        setbacks: &mut Setbacks,
    ) -> Result<Progress, Failure> {
        let generation = Some(self.coordinator.generation());
        let sponsor = &Sponsor {
            generation,
            ..sponsor.clone()
        };
        let (catalog, _) = self.latest(build.database).await?;
        let (table, index) = match catalog.relation(build.index) {
            Some(Relation::Index(table, index)) if !index.is_complete() => (table, index),
            ended => {
                sponsor.shield.raise();
                let removal = (build.key("build"), Change::Put(None));
                let changes = vec![removal, build.forget_adoptions()];
                let noted = self.note(changes, generation).await?;
                // This follows the last step, which another coordinator may have taken.
                sponsor.last_commit.update(|last| noted.or(last));
                return Ok(ended.map_or(Progress::Void, |_| Progress::Complete));
            }
        };
        sponsor.shield.lower();
        match index.state {
            IndexState::Backfilling => {
                self.backfill_the_rest(build, (&catalog, table, index), sponsor, setbacks)
                    .await?
            }
            _ => {
                self.begin_for(sponsor)
                    .await?
                    .outwait_holders(&[table.id], IfHeld::Wait)
                    .await?
            }
        }
        self.step(
            build.database,
            Step::Advance(index.oid, index.state),
            sponsor,
        )
        .await?;
        Ok(Progress::Made)
    }

    async fn backfill_the_rest(
        &self,
        build: Build,
        subject: super::backfill::Subject<'_>,
        sponsor: &Sponsor,
        setbacks: &mut Setbacks,
    ) -> Result<(), Failure> {
        let now = self.coordinator.begin().await?;
        let reader = now.reader();
        let recorded = reader.get(&[build.key("build")]).await?.pop().flatten();
        let (mut start, may_load) = match recorded
            .map(|row| row::decode(&row))
            .transpose()?
            .as_deref()
        {
            Some([_, _, Value::Bytes(next), rest @ ..]) => (next.to_vec(), !rest.is_empty()),
            _ => return Ok(()),
        };
        let mut entries = Entries::new(self, subject, &reader, start.clone());
        if setbacks.is_interrupted && !base::planted!("resume-a-build-in-full-rounds") {
            entries.start_small();
        }
        loop {
            binder::indexed::check_upkeep(subject.1, subject.0)?;
            let waves = entries.next().await?;
            if waves.is_empty() {
                return Ok(());
            }
            let left = match may_load {
                true => self.load_all(waves, now.snapshot(), sponsor).await?,
                false => waves.concat(),
            };
            for lot in left.iter().filter(|it| !it.rows.is_empty()) {
                base::rare!("sql: a backfill enters what it could not load");
                self.enter_all(subject, lot, sponsor).await?;
            }
            if let Some(frontier) = entries.frontier().filter(|it| *it > start) {
                let changes = vec![build.record(&frontier, may_load), build.forget_adoptions()];
                self.note(changes, sponsor.generation).await?;
                (start, setbacks.in_a_row) = (frontier, 0);
            }
        }
    }

    pub(super) async fn abandon(&self, database: Oid, index: Oid) -> Result<(), Failure> {
        self.step(database, Step::Abandon(index), &Sponsor::default())
            .await
            .map(drop)
    }

    async fn step(
        &self,
        database: Oid,
        step: Step<'_>,
        sponsor: &Sponsor,
    ) -> Result<Settled, Failure> {
        let request = Request {
            step,
            actor: catalog::Actor::default(),
            connected_to: database,
            cluster_version: self.placement.map().cluster_version(),
            path: SearchPath::default(),
            zone: Zone::UTC,
            dates: Default::default(),
            vintage: types::Vintage::New,
            now: None,
            accept_setting: &|_, _| Err(SqlError::internal("a build sets nothing")),
            if_held: IfHeld::Wait,
        };
        self.alter_apart(database, &request, sponsor).await
    }

    async fn note(
        &self,
        changes: Vec<(Key, Change)>,
        generation: Option<Generation>,
    ) -> Result<Option<Timestamp>, Failure> {
        let mut txn = self.begin_within(generation).await?;
        txn.write(changes).await?;
        txn.commit().await.map_err(Failure::of_side_effect)
    }
}

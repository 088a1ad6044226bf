//! `import cutover`: moves applications' writes from the source to the cluster, or back.
//!
//! All that grows with the data is done first, while the source still serves. Writes pause only to
//! close the source, apply its last commits, compare its schema, set the sequences and open the cluster.
//! That last transaction is the point of no return: before it an undo only opens the source again, and after it an
//! undo needs the way back. Each step can be repeated, so an interrupted cutover is simply run again.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio_postgres::Client;

use crate::definitions::{self, Definitions};
use crate::dump::{self, Stage};
use crate::sequences::{self, Positions, SequenceSetter};
use crate::standbys::Standbys;
use crate::state::{self, Lock, Phase, Sides, State};
use crate::{
    Import, continuity, database, guard, obstacles, removal, sql, subscriber_limits, views,
    way_back,
};

/// Writes are stopped only once the rows and the sequences have caught up within this, or have often failed to.
const SHORT_LAG: Duration = Duration::from_secs(1);
const CATCH_UPS: usize = 20;
/// With the pauses between them, these last for about half a minute.
const ATTEMPTS: usize = 15;
/// How long going back waits for the source's standbys.
const STANDBY_PATIENCE: Duration = Duration::from_secs(30);
const GO_BACK_BY_DUMP: &str = "hint: to go back, stop your applications, and restore a dump of the cluster into a new database";

pub struct CutoverOptions {
    /// Whether the source is left subscribed to the cluster, and with what further connection parameters.
    pub way_back: Option<String>,
    /// If writes would pause for longer than this, the cutover is undone.
    pub longest_pause: Duration,
}

/// What an undo has found to do.
pub enum Undone {
    /// The cluster had not been opened, and goes on following the source.
    BeforeOpening,
    /// The source has all that was written to the cluster.
    AfterOpening,
}

impl Import<'_> {
    pub async fn phase(&self) -> Result<Phase> {
        Ok(self.begun().await?.1.phase)
    }

    /// Returns how long writes were paused, unless an earlier cutover had already opened the cluster.
    pub async fn cut_over(&self, options: &CutoverOptions) -> Result<Option<Duration>> {
        let sides = self.sides(Lock::Operator).await?;
        let pause = match sides.state.phase {
            Phase::Copying => {
                bail!("the copy is not complete\nhint: see `ledgerline import status`")
            }
            Phase::Returning | Phase::Returned => {
                stay(&sides).await?;
                None
            }
            Phase::Open => {
                let is_closed = guard::source::closer(&sides.source).await?.is_some();
                ensure!(is_closed, guard::source::IS_LOST);
                None
            }
            Phase::Following | Phase::CuttingOver => match self.switch(&sides, options).await {
                Ok(pause) => Some(pause),
                Err(error) => {
                    // Its connections may be in the middle of anything, and closing them ends that.
                    drop(sides);
                    return self.recover_from(error).await.map(|()| None);
                }
            },
        };
        self.tidy(&sides).await.context(
            "the cluster is open and takes writes, but the cutover is not finished\nhint: run `ledgerline import cutover` again",
        )?;
        Ok(pause)
    }

    async fn switch(&self, sides: &Sides, options: &CutoverOptions) -> Result<Duration> {
        // An interrupted cutover may have left the source partly closed.
        state::still(self.reopen_source(sides).await?)?;
        sides.state.ensure_provable()?;
        let definitions = Definitions::stored(&sides.cluster).await?;
        let limits = self.prepare(sides, &definitions, options).await?;
        let mut standbys = Standbys::default();
        standbys
            .await_all(&sides.source, options.longest_pause)
            .await?;
        let mut setter = catch_up_closely(sides).await?;
        let (
            Sides {
                source,
                cluster,
                state,
            },
            evictor,
        ) = (sides, self.source.connect().await?);
        self.tell("stopping the source's writers");
        Phase::Following
            .advance(Phase::CuttingOver, cluster)
            .await?;
        let paused_at = Instant::now();
        let pause = async {
            // The source gives up too, in case this process stalls while it keeps applications waiting.
            let patience = options.longest_pause.as_millis();
            source
                .batch_execute(&format!("SET statement_timeout = {patience}"))
                .await?;
            guard::source::close(&state.name, source, &evictor).await?;
            let dump_is_same = definitions::check_dump(&self.source, cluster);
            tokio::try_join!(sides.catch_up(), dump_is_same)?;
            definitions.check(state, source).await?;
            continuity::check_witness(sides).await?;
            let positions = guard::source::close_sequences(source, &evictor).await?;
            source.batch_execute("SET statement_timeout = 0").await?;
            setter.set(positions, cluster).await?;
            standbys.await_all(source, options.longest_pause).await?;
            if options.way_back.is_some() {
                way_back::start(state, cluster).await?;
            }
            cluster.batch_execute("BEGIN").await?;
            state::still(Phase::CuttingOver.advance(Phase::Open, cluster).await?)?;
            State::update(
                cluster,
                &format!("has_way_back = {}", options.way_back.is_some()),
            )
            .await?;
            continuity::record_start(source, cluster).await?;
            dump::run_stage(Stage::AtCutover, cluster).await?;
            guard::cluster::open(cluster).await?;
            cluster.batch_execute(&limits.join("; ")).await?;
            anyhow::Ok(cluster.batch_execute("COMMIT").await?)
        };
        let too_long = |_| anyhow!("writes would have paused for longer than --longest-pause");
        tokio::time::timeout(options.longest_pause, pause)
            .await
            .map_err(too_long)??;
        Ok(paused_at.elapsed())
    }

    /// Returns the statements that keep the cluster within what the way back can apply.
    async fn prepare(
        &self,
        sides: &Sides,
        definitions: &Definitions,
        options: &CutoverOptions,
    ) -> Result<Vec<String>> {
        let Sides {
            source,
            cluster,
            state,
        } = sides;
        guard::source::ensure_no_other(&state.name, source).await?;
        continuity::check_witness(sides).await?;
        definitions.check(state, source).await?;
        definitions::check_dump(&self.source, cluster).await?;
        if options.way_back.is_some() {
            obstacles::ensure_none(source).await?;
        }
        self.tell("waiting for `import run` to catch up");
        State::update(cluster, "stop_at = NULL").await?;
        sides.catch_up().await?;
        self.tell("checking the foreign keys, and bringing roles and settings up to date");
        check_foreign_keys(source, cluster).await?;
        cluster.batch_execute("BEGIN").await?;
        let findings = database::copy_access(&self.cluster.database, source, cluster).await?;
        cluster.batch_execute("COMMIT").await?;
        findings.iter().for_each(|it| self.warn(it.to_string()));
        if let Some(refusal) = views::refresh(source, source, cluster).await?.pop() {
            return Err(refusal);
        }
        let Some(parameters) = &options.way_back else {
            return Ok(Vec::new());
        };
        let limits = subscriber_limits::statements(source, cluster).await?;
        self.tell("subscribing the source to the cluster");
        self.prepare_way_back(sides, parameters).await?;
        Ok(limits)
    }

    /// Undoes a cutover that has failed, unless its last commit got through after all.
    async fn recover_from(&self, error: anyhow::Error) -> Result<()> {
        let attempt = async || {
            let sides = self.sides(Lock::Operator).await?;
            let is_undone = self.reopen_source(&sides).await?;
            if !is_undone {
                self.tidy(&sides).await?;
            }
            Ok((is_undone, guard::source::closer(&sides.source).await?))
        };
        match self.retry(ATTEMPTS, attempt).await {
            Ok((false, _)) => Ok(()),
            Ok((true, Some(_))) => bail!("{error:#}\nnote: nothing was cut over"),
            Ok((true, None)) => {
                bail!("{error:#}\nnote: nothing was cut over, and the source takes writes")
            }
            Err(second) => bail!(
                "{error:#}\nnote: the source may refuse writes, since the cutover could not be undone: {second:#}\n\
                 hint: run `ledgerline import cutover` again, or with --undo"
            ),
        }
    }

    /// Returns false, having changed nothing, if the cluster has been opened.
    async fn reopen_source(&self, sides: &Sides) -> Result<bool> {
        // This waits for a commit that is in doubt, and keeps any later one from opening the cluster.
        Phase::CuttingOver
            .advance(Phase::Following, &sides.cluster)
            .await?;
        if State::lock(&sides.cluster).await?.phase >= Phase::Open {
            return Ok(false);
        }
        self.open_source(sides, None).await?;
        way_back::remove(sides).await?;
        Ok(true)
    }

    /// Puts the sequences at `positions`, if those are given. Another import's guard is left as it is.
    pub(crate) async fn open_source(
        &self,
        sides: &Sides,
        positions: Option<Positions>,
    ) -> Result<()> {
        if !guard::source::open(&sides.state.name, positions, &sides.source).await? {
            self.warn("some of the source's tables are busy, and keep a trigger that does nothing\n\
                 hint: remove those later, with DROP SCHEMA ledgerline_import CASCADE on the source");
        }
        Ok(())
    }

    /// What is left to do once the cluster is open.
    async fn tidy(&self, sides: &Sides) -> Result<()> {
        if State::read(&sides.cluster).await?.has_way_back {
            way_back::enable(sides).await?;
        }
        removal::drop_feed(sides).await
    }

    pub async fn undo_cutover(&self) -> Result<Undone> {
        let sides = self.sides(Lock::Operator).await?;
        if self.reopen_source(&sides).await? {
            guard::source::ensure_no_other(&sides.state.name, &sides.source).await?;
            return Ok(Undone::BeforeOpening);
        }
        let Sides {
            source, cluster, ..
        } = &sides;
        let state = State::read(cluster).await?;
        ensure!(
            state.has_way_back,
            "the cluster has been opened without --way-back, so the source lacks its writes\n{GO_BACK_BY_DUMP}"
        );
        guard::source::ensure_no_other(&state.name, source).await?;
        let is_closed = guard::source::is_closed_by(&state.name, source).await?;
        ensure!(
            is_closed || state.phase == Phase::Returned,
            "the source has lost its guard, so it may have writes that the cluster lacks, or lack the cluster's\n{GO_BACK_BY_DUMP}"
        );
        let mut standbys = Standbys::default();
        if state.phase == Phase::Open {
            self.tidy(&sides).await?;
            way_back::check_schemas(&sides).await?;
            guard::source::check_positions(&sequences::read(cluster).await?, source).await?;
            self.tell("waiting for the source to catch up");
            standbys.await_all(source, STANDBY_PATIENCE).await?;
            way_back::drain(&sides).await?;
            self.refresh_views_or_warn(source, cluster, source).await?;
            way_back::drain(&sides).await?;
            self.tell("stopping the cluster's writers");
            self.retry(ATTEMPTS, async || self.close_cluster().await)
                .await?;
        }
        let mut positions = None;
        // Once the source has been opened, its rows and sequences are its own.
        if is_closed {
            way_back::check_schemas(&sides).await?;
            if state.phase != Phase::Returned {
                way_back::drain(&sides).await?;
            }
            self.prove_source_whole(&sides).await?;
            standbys.await_all(source, STANDBY_PATIENCE).await.map_err(|error| {
                anyhow!("{error:#}\nnote: neither side takes writes. Run this again, or `ledgerline import cutover` to stay on the cluster")
            })?;
            positions = Some(sequences::read(cluster).await?);
            let has_returned = Phase::Returning.advance(Phase::Returned, cluster).await?;
            state::still(has_returned || state.phase == Phase::Returned)?;
        }
        self.open_source(&sides, positions).await?;
        way_back::remove(&sides).await?;
        Ok(Undone::AfterOpening)
    }

    /// If the source lacks any of the closed cluster's writes, this opens the cluster again, and fails.
    async fn prove_source_whole(&self, sides: &Sides) -> Result<()> {
        if !continuity::may_have_restarted(&sides.state, &sides.source).await? {
            return Ok(());
        }
        self.tell("the source may have restarted or failed over since the cutover, so every row is compared");
        let differing = self.compare_at_rest(sides).await?;
        let Some(first) = differing.first() else {
            return Ok(());
        };
        stay(sides).await?;
        bail!(
            "the source differs from the cluster, as it does after a failover or a restore that has lost commits: in {}, {}\n\
             note: the source stays closed, and the cluster takes writes again. `ledgerline import verify` names more rows\n{GO_BACK_BY_DUMP}",
            first.table,
            first.differences[0]
        )
    }

    /// A transaction that had written before this commits is waited for, or else fails.
    async fn close_cluster(&self) -> Result<()> {
        let cluster = self.cluster.connect().await?;
        cluster
            .batch_execute("BEGIN; SET LOCAL lock_timeout = '2s'")
            .await?;
        if Phase::Open.advance(Phase::Returning, &cluster).await? {
            guard::cluster::close("it has moved back to PostgreSQL", &cluster)
                .await
                .context("cannot stop the cluster's writers")?;
        }
        Ok(cluster.batch_execute("COMMIT").await?)
    }
}

/// Brings the cluster's rows and sequences close to the source's, so that little is left for the pause.
async fn catch_up_closely(sides: &Sides) -> Result<SequenceSetter> {
    let mut setter = SequenceSetter::default();
    for _ in 0..CATCH_UPS {
        let began = Instant::now();
        let positions = sequences::read(&sides.source).await?;
        setter.set(positions, &sides.cluster).await?;
        sides.catch_up().await?;
        if began.elapsed() <= SHORT_LAG {
            break;
        }
    }
    Ok(setter)
}

/// Opens the cluster again in the middle of going back, provided that the source is still closed.
async fn stay(
    Sides {
        source,
        cluster,
        state,
    }: &Sides,
) -> Result<()> {
    ensure!(
        guard::source::is_closed_by(&state.name, source).await?,
        "this import's cutover has been undone, or the source has been opened by hand\nhint: see `ledgerline import status`"
    );
    cluster.batch_execute("BEGIN").await?;
    let phase = State::lock(cluster).await?.phase;
    state::still(phase > Phase::Open && phase.advance(Phase::Open, cluster).await?)?;
    guard::cluster::open(cluster).await?;
    Ok(cluster.batch_execute("COMMIT").await?)
}

/// Rows were written with foreign keys off. Each query sees the source as it was at some commit.
/// With a `LIMIT` in place of `min`, the cluster would expect an early match, and look up every parent.
async fn check_foreign_keys(source: &Client, cluster: &Client) -> Result<()> {
    let queries = format!(
        "SELECT k.conname, k.conrelid::regclass, format('SELECT min(ROW(%s)::text) FROM %s c WHERE %s AND NOT EXISTS (SELECT FROM %s p WHERE %s)',
           string_agg(format('c.%I', a.attname), ', '), k.conrelid::regclass, string_agg(format('c.%I IS NOT NULL', a.attname), ' AND '),
           k.confrelid::regclass, string_agg(format('p.%I OPERATOR(%s.=) c.%I', b.attname, o.oprnamespace::regnamespace, a.attname), ' AND '))
         FROM pg_constraint k CROSS JOIN unnest(k.conkey, k.confkey, k.conpfeqop) pair (child, parent, operator)
         JOIN pg_attribute a ON (a.attrelid, a.attnum) = (k.conrelid, pair.child)
         JOIN pg_attribute b ON (b.attrelid, b.attnum) = (k.confrelid, pair.parent)
         JOIN pg_operator o ON o.oid = pair.operator
         WHERE k.contype = 'f' AND k.convalidated AND k.conparentid = 0 AND k.conrelid IN (SELECT c.oid {})
         GROUP BY k.oid, k.conname, k.conrelid, k.confrelid",
        sql::relations("rp")
    );
    for key in sql::rows(source, &queries).await? {
        let (name, table) = (key.text(0), key.text(1));
        let orphans = sql::texts(cluster, key.text(2))
            .await
            .with_context(|| format!("cannot check the foreign key {name}"))?;
        if let Some(orphan) = orphans.first().filter(|it| !it.is_empty()) {
            bail!(
                "a row of {table} breaks the foreign key {name}, with the values {orphan}\nhint: fix or delete it on the source"
            );
        }
    }
    Ok(())
}

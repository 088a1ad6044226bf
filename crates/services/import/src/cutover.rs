//! `import cutover`: moves applications' writes from the source to the cluster, or back.
//!
//! All that grows with the data is done first, while the source still serves. Writes pause only to
//! close the source, apply its last commits, set the sequences and open the cluster. That last
//! transaction is the point of no return: before it an undo only opens the source again, and after it an
//! undo needs the way back. Each step can be repeated, so an interrupted cutover is simply run again.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tokio_postgres::Client;

use crate::definitions::Definitions;
use crate::dump::{self, Stage};
use crate::sequences::SequenceCopier;
use crate::state::{self, Lock, Phase, Sides, State};
use crate::{Import, database, guard, obstacles, removal, sql, way_back};

/// Writes are stopped only once the rows and the sequences have caught up within this, or have often failed to.
const SHORT_LAG: Duration = Duration::from_secs(1);
const CATCH_UPS: usize = 20;
/// With the pauses between them, these last for about half a minute.
const ATTEMPTS: usize = 15;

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
            Phase::Returning => {
                // The source is opened only after this phase.
                sides.cluster.batch_execute("BEGIN").await?;
                state::still(
                    Phase::Returning
                        .advance(Phase::Open, &sides.cluster)
                        .await?,
                )?;
                guard::open_cluster(&sides.cluster).await?;
                sides.cluster.batch_execute("COMMIT").await?;
                None
            }
            Phase::Returned => {
                bail!("this import's cutover has been undone\nhint: see `ledgerline import status`")
            }
            Phase::Open => None,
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
        let definitions = Definitions::stored(&sides.cluster).await?;
        self.prepare(sides, &definitions, options).await?;
        let mut sequences = SequenceCopier::default();
        for _ in 0..CATCH_UPS {
            let began = Instant::now();
            sequences.copy(&sides.source, &sides.cluster).await?;
            sides.catch_up().await?;
            if began.elapsed() <= SHORT_LAG {
                break;
            }
        }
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
            guard::close_source(source, &evictor, options.longest_pause).await?;
            sides.catch_up().await?;
            definitions.check(state, source).await?;
            sequences.copy(source, cluster).await?;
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
            dump::run_stage(Stage::AtCutover, cluster).await?;
            guard::open_cluster(cluster).await?;
            anyhow::Ok(cluster.batch_execute("COMMIT").await?)
        };
        let too_long = |_| anyhow!("writes would have paused for longer than --longest-pause");
        tokio::time::timeout(options.longest_pause, pause)
            .await
            .map_err(too_long)??;
        Ok(paused_at.elapsed())
    }

    async fn prepare(
        &self,
        sides: &Sides,
        definitions: &Definitions,
        options: &CutoverOptions,
    ) -> Result<()> {
        let Sides {
            source,
            cluster,
            state,
        } = sides;
        definitions.check(state, source).await?;
        if options.way_back.is_some() {
            obstacles::ensure_none(source).await?;
        }
        self.tell("waiting for `import run` to catch up");
        State::update(cluster, "stop_at = NULL").await?;
        sides.catch_up().await?;
        self.tell("checking the foreign keys, and bringing roles and settings up to date");
        check_foreign_keys(source, cluster).await?;
        database::refresh_views(source, cluster).await?;
        cluster.batch_execute("BEGIN").await?;
        let findings = database::copy_access(&self.cluster.database, source, cluster).await?;
        cluster.batch_execute("COMMIT").await?;
        findings.iter().for_each(|it| self.warn(it.to_string()));
        way_back::remove(sides).await?;
        if let Some(parameters) = &options.way_back {
            self.tell("subscribing the source to the cluster");
            self.prepare_way_back(sides, parameters).await?;
        }
        Ok(())
    }

    /// Undoes a cutover that has failed, unless its last commit got through after all.
    async fn recover_from(&self, error: anyhow::Error) -> Result<()> {
        let attempt = async || {
            let sides = self.sides(Lock::Operator).await?;
            let is_undone = self.reopen_source(&sides).await?;
            if !is_undone {
                self.tidy(&sides).await?;
            }
            Ok(is_undone)
        };
        match self.retry(ATTEMPTS, attempt).await {
            Ok(false) => Ok(()),
            Ok(true) => bail!("{error:#}\nnote: nothing was cut over, and the source takes writes"),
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
        self.open_source(&sides.source).await?;
        way_back::remove(sides).await?;
        Ok(true)
    }

    pub(crate) async fn open_source(&self, source: &Client) -> Result<()> {
        if !guard::open_source(source).await? {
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
            return Ok(Undone::BeforeOpening);
        }
        let Sides {
            source, cluster, ..
        } = &sides;
        let state = State::read(cluster).await?;
        ensure!(
            state.has_way_back,
            "the cluster has been opened without --way-back, so the source lacks its writes\n\
             hint: to go back, stop your applications, and restore a dump of the cluster into a new database"
        );
        if state.phase == Phase::Open {
            self.tidy(&sides).await?;
            way_back::check_schemas(&sides).await?;
            self.tell("waiting for the source to catch up");
            way_back::drain(&sides).await?;
            self.tell("stopping the cluster's writers");
            self.retry(ATTEMPTS, async || self.close_cluster().await)
                .await?;
        }
        if state.phase != Phase::Returned {
            way_back::check_schemas(&sides).await?;
            way_back::drain(&sides).await?;
            SequenceCopier::default().copy(cluster, source).await?;
            state::still(Phase::Returning.advance(Phase::Returned, cluster).await?)?;
        }
        self.open_source(source).await?;
        way_back::remove(&sides).await?;
        Ok(Undone::AfterOpening)
    }

    /// A transaction that had written before this commits is waited for, or else fails.
    async fn close_cluster(&self) -> Result<()> {
        let cluster = self.cluster.connect().await?;
        cluster
            .batch_execute("BEGIN; SET LOCAL lock_timeout = '2s'")
            .await?;
        if Phase::Open.advance(Phase::Returning, &cluster).await? {
            guard::close_cluster("it has moved back to PostgreSQL", &cluster)
                .await
                .context("cannot stop the cluster's writers")?;
        }
        Ok(cluster.batch_execute("COMMIT").await?)
    }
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

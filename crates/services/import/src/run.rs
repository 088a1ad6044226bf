//! `import run`: begins an import or resumes it, and follows the source until the cutover.
//!
//! After any passing fault it drops all that it holds, and goes on from the stored state, just as it
//! does when it is started again.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use crate::check::Severity;
use crate::definitions::{self, Definitions};
use crate::dump::{self, Stage};
use crate::feed::Feed;
use crate::follow::Follower;
use crate::retry::Transient;
use crate::settings::Settings;
use crate::sql::{self, literal};
use crate::state::{self, Lock, Phase, Sides, State};
use crate::tables::{self, Table};
use crate::{Import, Lsn, continuity, copy, database, guard, roles, sequences};

/// The schema is compared this often, or less if that would keep a connection busy for a tenth of the time.
const WATCH_EVERY: Duration = Duration::from_secs(1);
/// With the pauses between them, these last for about six seconds.
const FIRST_ATTEMPTS: usize = 7;
pub const BEGIN_AGAIN: &str = "hint: run `ledgerline import abandon`, and begin again";

impl Import<'_> {
    /// Returns once the cluster has been opened.
    pub async fn run(&self) -> Result<()> {
        // A mistake in an address or a password must not pass for an outage.
        let reach = async || {
            self.source.connect().await?;
            Ok(self.find_state().await?.is_some())
        };
        let (mut has_begun, mut has_held_lock) = (self.retry(FIRST_ATTEMPTS, reach).await?, false);
        let attempt = async || {
            if !has_begun && self.find_state().await?.is_none() {
                self.begin().await?;
            }
            has_begun = true;
            self.resume(&mut has_held_lock).await
        };
        self.retry(usize::MAX, attempt).await
    }

    /// Makes the roles, the schema and the import's state, in one transaction.
    async fn begin(&self) -> Result<()> {
        self.tell("checking the source");
        let source = self.source.connect().await?;
        let definitions = Definitions::of_source(&source).await?;
        let (findings, schema) = self.assess(&source).await?;
        let (problems, warnings): (Vec<_>, Vec<_>) = findings
            .iter()
            .partition(|it| it.severity == Severity::Problem);
        ensure!(
            problems.is_empty(),
            "the import cannot begin:\n{}",
            sql::list(problems, "\n")
        );
        warnings.iter().for_each(|it| self.warn(it.to_string()));
        if definitions != Definitions::of_source(&source).await? {
            bail!(Transient(
                "the source's schema has changed while it was read".to_owned()
            ));
        }
        self.tell("copying the roles and the schema");
        let cluster = self.create_database(&source).await?;
        cluster.batch_execute("BEGIN").await?;
        State::create(&cluster, &source).await?;
        database::hide(&self.cluster.database, &cluster).await?;
        roles::copy(&source, &cluster).await?;
        // Rows are written under these, so the sessions that copy them must begin with them.
        let settings = Settings::of_source(&source).await?;
        settings.store(&self.cluster.database, &cluster).await?;
        dump::install(&schema, &cluster).await?;
        guard::cluster::close("it is still being imported", &cluster).await?;
        definitions.store(&cluster).await?;
        definitions::store_dump(&schema, &cluster).await?;
        Ok(cluster.batch_execute("COMMIT").await?)
    }

    async fn resume(&self, has_held_lock: &mut bool) -> Result<()> {
        let gone = "the import has been abandoned or finished";
        let (cluster, state) = self.find_state().await?.context(gone)?;
        match state.phase {
            Phase::Open => return Ok(()),
            Phase::Returning | Phase::Returned => {
                bail!("this import's cutover has been undone\n{BEGIN_AGAIN}")
            }
            _ => state.ensure_provable()?,
        }
        let mut sides = match self.sides(Lock::Run).await {
            // The source may not yet have noticed that this run's last connection is lost.
            Err(error) if *has_held_lock && error.is::<state::Busy>() => {
                bail!(Transient(error.to_string()))
            }
            sides => sides?,
        };
        *has_held_lock = true;
        State::update(&cluster, "failure = NULL").await?;
        let Err(error) = self.copy_and_follow(&mut sides).await;
        // The cutover drops the slot and the publication, which is no failure.
        drop(sides.cluster);
        if State::read(&cluster)
            .await
            .is_ok_and(|it| it.phase == Phase::Open)
        {
            return Ok(());
        }
        if crate::retry::is_transient(&error) {
            return Err(error);
        }
        let _only_for_status = State::update(
            &cluster,
            &format!("failure = {}", literal(&format!("{error:#}"))),
        )
        .await;
        Err(error)
    }

    async fn copy_and_follow(&self, sides: &mut Sides) -> Result<Infallible> {
        let definitions = Definitions::stored(&sides.cluster).await?;
        let tables = tables::read(&sides.source).await?;
        definitions.check(&sides.state, &sides.source).await?;
        if sides.state.position.is_none() {
            self.tell(
                "creating a publication and a slot, once the source's open transactions have ended",
            );
            publish(&tables, sides).await?;
            sides.state = State::read(&sides.cluster).await?;
        }
        let sides = &*sides;
        let position = check_slot(sides).await?;
        continuity::check_witness(sides).await?;
        let watcher = self.source.connect().await?;
        let watch = async {
            loop {
                let began = Instant::now();
                definitions.check(&sides.state, &watcher).await?;
                tokio::time::sleep(WATCH_EVERY.max(10 * began.elapsed())).await;
            }
        };
        let work = async {
            self.copy(&tables, sides).await?;
            let feed = Feed::default();
            feed.stored.set(position);
            tokio::select! {
                failure = feed.read(&sides.state.name, &self.source) => failure,
                failure = self.follow(&feed, &tables, sides) => failure,
            }
        };
        tokio::select! {
            failure = watch => failure,
            failure = work => {
                // If the schema has changed, that is the cause.
                definitions.check(&sides.state, &watcher).await?;
                failure
            }
        }
    }

    async fn follow(&self, feed: &Feed, tables: &[Table], sides: &Sides) -> Result<Infallible> {
        let snapshots = copy::complete_tables(&sides.cluster).await?;
        let mut follower = Follower::new(sides, feed, tables, &snapshots)?;
        if sides.state.phase == Phase::Copying {
            self.tell("copied every table");
            let latest = snapshots.values().copied().max().unwrap_or(0);
            while feed.stored.get() < latest {
                follower.apply_batch().await?;
            }
            self.open_for_reading(sides).await?;
        }
        self.tell("following the source: applications may read the cluster, and you may verify and cut over");
        loop {
            follower.apply_batch().await?;
        }
    }

    /// For when every table is as of one moment.
    async fn open_for_reading(
        &self,
        Sides {
            source, cluster, ..
        }: &Sides,
    ) -> Result<()> {
        sequences::set(&sequences::read(source).await?, cluster).await?;
        self.refresh_views_or_warn(source, source, cluster).await?;
        cluster.batch_execute("BEGIN").await?;
        state::still(Phase::Copying.advance(Phase::Following, cluster).await?)?;
        dump::run_stage(Stage::AfterCopy, cluster).await?;
        database::copy_access(&self.cluster.database, source, cluster).await?;
        Ok(cluster.batch_execute("COMMIT").await?)
    }
}

/// Makes the publication and the slot, or what a killed run has left unmade of them, and stores the first position.
async fn publish(
    tables: &[Table],
    Sides {
        source,
        cluster,
        state,
    }: &Sides,
) -> Result<()> {
    let name = &state.name;
    if definitions::publication_digest(name, source)
        .await?
        .is_empty()
    {
        source
            .batch_execute(&publication(name, tables))
            .await
            .context("cannot publish the source's tables")?;
    }
    if !sql::exists(
        source,
        &format!("SELECT FROM pg_replication_slots WHERE slot_name = '{name}'"),
    )
    .await?
    {
        let create = format!("SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')");
        source
            .batch_execute(&create)
            .await
            .context("cannot create a slot on the source")?;
    }
    let start = format!(
        "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots WHERE slot_name = '{name}'"
    );
    let start: Lsn = sql::row(source, &start).await?.number(0)?;
    continuity::create_witness(state, source).await?;
    continuity::advance_witness(state, source).await?;
    let digest = literal(&definitions::publication_digest(name, source).await?);
    State::update(
        cluster,
        &format!("position = coalesce(position, {start}), publication = {digest}"),
    )
    .await
}

/// The statement that publishes `tables`, on either side.
pub fn publication(name: &str, tables: &[Table]) -> String {
    match tables {
        [] => format!("CREATE PUBLICATION {name}"),
        _ => format!(
            "CREATE PUBLICATION {name} FOR TABLE {}",
            sql::list(tables.iter().map(|it| &it.name), ", ")
        ),
    }
}

/// Returns the stored position, if the slot can go on from there. PostgreSQL would silently begin later.
async fn check_slot(Sides { source, state, .. }: &Sides) -> Result<Lsn> {
    let (name, position) = (
        &state.name,
        state.position.context("the import has no position")?,
    );
    let query = format!(
        "SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots
         WHERE slot_name = '{name}' AND wal_status <> 'lost'"
    );
    let Some(slot) = sql::rows(source, &query).await?.pop() else {
        bail!(
            "the source's slot {name} has been dropped or invalidated, so changes are missing\n{BEGIN_AGAIN}"
        );
    };
    ensure!(
        slot.number::<Lsn>(0)? <= position,
        "the source's slot {name} has moved past changes that the cluster lacks\n{BEGIN_AGAIN}"
    );
    Ok(position)
}

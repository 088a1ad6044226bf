//! A backup that follows the cluster through every fault, and is then restored into a second cluster.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use workload::connection::Error;
use workload::{Login, Session, Target, TcpConnection, quillpay};

use super::Cluster;
use super::errand::Errand;
use crate::record::{Fault, Harm, Restored, TableSum};

/// Reached only by a drill that is failing.
const TIMEOUT: Duration = Duration::from_secs(300);
const PAUSE: Duration = Duration::from_millis(100);

pub struct Backup<'a> {
    cluster: &'a Cluster,
    /// Holds the backup, and the cluster into which it is restored.
    folder: PathBuf,
    follower: Option<Errand>,
}

/// Dropping it ends its nodes.
struct Scratch(local::Cluster);

impl Drop for Scratch {
    fn drop(&mut self) {
        let _nothing_more_to_try = self.0.stop();
    }
}

impl<'a> Backup<'a> {
    pub fn start(cluster: &'a Cluster, folder: &Path) -> Result<Self> {
        let mut backup = Self {
            cluster,
            folder: folder.to_owned(),
            follower: None,
        };
        backup.follow().map(|()| backup)
    }

    /// Kills the follower, and has another go on. Only a forced recovery may call for a new backup.
    pub fn carry_on_after(&mut self, fault: &Fault) -> Result<()> {
        match self.follow() {
            Err(error)
                if fault.harm == Harm::LastCopy && error.to_string().contains("new backup") =>
            {
                fs::remove_dir_all(self.place())?;
                self.follow()
            }
            outcome => {
                outcome.with_context(|| format!("following the cluster through \"{fault}\""))
            }
        }
    }

    fn follow(&mut self) -> Result<()> {
        self.check_follower()?;
        self.follower = None;
        self.follower = Some(Errand::start_on(
            "backup --follow --to",
            &self.place(),
            &self.cluster.dir(),
        )?);
        let deadline = Instant::now() + TIMEOUT;
        while !self
            .follower
            .as_ref()
            .is_some_and(|it| it.has_said("following,"))
        {
            self.check_follower()?;
            ensure!(
                Instant::now() < deadline,
                "the backup does not begin to follow"
            );
            thread::sleep(PAUSE);
        }
        Ok(())
    }

    fn check_follower(&mut self) -> Result<()> {
        (self.follower.take_if(Errand::has_ended)).map_or(Ok(()), Errand::outcome)
    }

    /// Sums every table as of a moment under load, and again once that moment is restored.
    pub fn restore(mut self) -> Result<Restored> {
        let runtime = local::threads::runtime()?;
        let (moment, expected) = runtime.block_on(sum_tables(&self.cluster.target()?))?;
        let (binary, folder) = (std::env::current_exe()?, self.folder.join("restored"));
        let mut scratch = Scratch(local::Cluster::create(
            &binary,
            &folder,
            local::Shape::default(),
        )?);
        scratch.0.set_default("LEDGERLINE_MEMORY", "1GiB");
        scratch.0.set_default("LEDGERLINE_THREADS", "1");
        scratch.0.start()?;
        let (words, deadline) = (
            format!("restore --as-of {moment} --from"),
            Instant::now() + TIMEOUT,
        );
        while let Err(error) = Errand::start_on(&words, &self.place(), &folder)?.outcome() {
            self.check_follower()?;
            ensure!(
                error.to_string().contains("covers only") && Instant::now() < deadline,
                error
            );
            thread::sleep(10 * PAUSE);
        }
        let login = Login::superuser(scratch.0.operator().as_ref())?;
        let target = Target::new(scratch.0.sql_addresses(), login);
        let progress = quillpay::progress_bar("Reconciling the restored ledger");
        Ok(Restored {
            expected,
            found: runtime.block_on(sum_tables(&target))?.1,
            wrong_in_ledger: runtime
                .block_on(quillpay::verify(&target, &[], &progress))?
                .wrong_answers,
        })
    }

    fn place(&self) -> PathBuf {
        self.folder.join("files")
    }
}

/// Returns a snapshot, and what it shows.
async fn sum_tables(target: &Target) -> Result<(i64, Vec<TableSum>), Error> {
    let sum = async |connection: &mut TcpConnection| {
        connection
            .query("BEGIN ISOLATION LEVEL REPEATABLE READ")
            .await?;
        let [moment] = connection
            .query("SELECT pg_export_snapshot()")
            .await?
            .integers()?;
        let tables = connection.query(
            "SELECT quote_ident(tablename) FROM pg_tables WHERE schemaname = 'public' ORDER BY 1",
        );
        let mut sums = Vec::new();
        for table in tables.await?.rows.into_iter().flatten().flatten() {
            let query =
                format!("SELECT count(*), coalesce(sum(hashtext(t::text)), 0) FROM {table} t");
            let [rows, hash] = connection.query(&query).await?.integers()?;
            sums.push(TableSum { table, rows, hash });
        }
        connection.query("COMMIT").await?;
        Ok((moment, sums))
    };
    Session::new(target, 0, &[]).persist(TIMEOUT, sum).await
}

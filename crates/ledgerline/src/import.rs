//! `ledgerline import`: moving a database in from a live PostgreSQL.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use import::{Comparison, CutoverOptions, Endpoint, Import, Phase, Progress, Severity, Undone};
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};

use crate::admin::Target;
use crate::output::{confirms, counted, say};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Name each thing that would not work, and what to do about it. It changes nothing
    Check(Ends),
    /// Copy the roles, the schema and the rows, and then follow the source until the cutover
    ///
    /// Applications can read the cluster meanwhile, but not write. If this is stopped, run it again.
    Run(Ends),
    /// Show what has been copied, and how far the cluster is behind
    Status(Ends),
    /// Compare every row of both sides as of one commit, while writes go on. It needs `run`
    Verify(Ends),
    /// Stop the source's writers, apply their last commits, and open the cluster. It needs `run`
    ///
    /// If this is interrupted, run it again, or with --undo.
    Cutover(CutoverArgs),
    /// After a cutover, give up the way back, and remove the import's own tables
    Finish(Confirmed),
    /// Give an import up: drop the cluster's copy, and the source's slot and publication
    Abandon(Confirmed),
}

#[derive(clap::Args)]
pub struct Ends {
    /// The source: postgresql://USER@HOST:PORT/DATABASE, perhaps with ?sslmode=MODE&sslrootcert=FILE
    ///
    /// Put its password in LEDGERLINE_FROM_PASSWORD. PGPASSWORD and libpq's other variables are not read.
    #[arg(
        long,
        value_name = "URL",
        env = "LEDGERLINE_FROM",
        hide_env_values = true
    )]
    from: String,
    #[command(flatten)]
    target: Target,
    /// The database's name in the cluster [default: its name on the source]
    #[arg(long, value_name = "NAME")]
    database: Option<String>,
    /// How many connections to each side copy or compare rows at once
    #[arg(long, value_name = "COUNT", default_value_t = 8, value_parser = clap::value_parser!(u8).range(1..=64))]
    jobs: u8,
}

#[derive(clap::Args)]
pub struct Confirmed {
    #[command(flatten)]
    ends: Ends,
    // It lets a script go on, and has no gain to measure. It is off because these verbs stop writers or
    // drop data. Turn it on in scripts. See journal/import.md.
    /// Do not ask first
    #[arg(long)]
    yes: bool,
}

#[derive(clap::Args)]
pub struct CutoverArgs {
    #[command(flatten)]
    confirmed: Confirmed,
    // It lets a cutover be undone without losing a write. It is off because the source must be able to
    // reach the cluster, and each write then also logs its changes. Turn it on for any database that
    // matters. See journal/import.md.
    /// Leave the source subscribed to the cluster, so that --undo can go back to it
    #[arg(long)]
    way_back: bool,
    /// More of the subscription's connection string, such as 'host=db.internal port=5433'
    #[arg(long, value_name = "TEXT", requires = "way_back")]
    way_back_parameters: Option<String>,
    /// Give up, and let the source take writes again, if they have been paused for this long
    #[arg(long, value_name = "TIME", default_value = "30s", value_parser = crate::period::parse)]
    longest_pause: Duration,
    /// Undo a cutover that was interrupted, or one that was made with --way-back
    #[arg(long, conflicts_with = "way_back")]
    undo: bool,
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Check(ends) => ends.with(check),
        Command::Run(ends) => ends.with(async |import| {
            import.run().await?;
            say("the cutover is done, so there is nothing more to follow")
        }),
        Command::Status(ends) => ends.with(async |import| {
            let lines = import.status().await?;
            lines.iter().try_for_each(|(label, value)| say(format_args!("{label:9} {value}")))
        }),
        Command::Verify(ends) => ends.with(async |import| report_differences(&import.verify().await?)),
        Command::Cutover(args) if args.undo => args.confirmed.ends.with(async |import| undo(import, args.confirmed.yes).await),
        Command::Cutover(args) => {
            let options = CutoverOptions {
                way_back: args.way_back.then(|| args.way_back_parameters.unwrap_or_default()),
                longest_pause: args.longest_pause,
            };
            args.confirmed.ends.with(async |import| cut_over(import, &options, args.confirmed.yes).await)
        }
        Command::Finish(Confirmed { ends, yes }) => ends.with(async |import| {
            import.phase().await?;
            ask("finish", "The source will get no more of the cluster's writes, so there will be no way back.", yes)?;
            import.finish().await?;
            say("finished: the source stays read-only")
        }),
        Command::Abandon(Confirmed { ends, yes }) => ends.with(async |import| {
            import.phase().await?;
            ask("abandon", &format!("The cluster's database \"{}\" will be dropped.", import.cluster.database), yes)?;
            import.abandon().await?;
            say("abandoned: the cluster's copy, and the source's slot and publication, are gone")
        }),
    }
}

async fn check(import: &Import<'_>) -> anyhow::Result<()> {
    let findings = import.check().await?;
    for finding in &findings {
        match finding.severity {
            Severity::Problem => say(format_args!("problem: {finding}"))?,
            Severity::Warning => say(format_args!("warning: {finding}"))?,
        }
    }
    let problems = findings
        .iter()
        .filter(|it| it.severity == Severity::Problem)
        .count();
    ensure!(
        problems == 0,
        "the import cannot begin: {}",
        counted(problems, "problem")
    );
    say(format_args!(
        "ready to import, with {}",
        counted(findings.len(), "warning")
    ))
}

fn report_differences(comparisons: &[Comparison]) -> anyhow::Result<()> {
    let differing = Vec::from_iter(comparisons.iter().filter(|it| !it.differences.is_empty()));
    for Comparison {
        table,
        rows: [source, cluster],
        differences,
    } in &differing
    {
        say(format_args!(
            "{table} has {source} rows on the source, and {cluster} on the cluster"
        ))?;
        differences
            .iter()
            .try_for_each(|it| say(format_args!("  {it}")))?;
    }
    ensure!(
        differing.is_empty(),
        "the two sides differ in {}",
        counted(differing.len(), "table")
    );
    let rows = HumanCount(comparisons.iter().map(|it| it.rows[0]).sum());
    say(format_args!(
        "the two sides are equal: {rows} rows in {}",
        counted(comparisons.len(), "table")
    ))
}

async fn cut_over(import: &Import<'_>, options: &CutoverOptions, yes: bool) -> anyhow::Result<()> {
    if import.phase().await? == Phase::Following {
        let going_back = match options.way_back {
            Some(_) => "The source will follow the cluster, as the way back.",
            None => "There will be no way back, since --way-back was not given.",
        };
        let plan = format!(
            "The source will refuse all writes, and sessions that are slow to finish theirs will be ended.\n{going_back}"
        );
        ask("cutover", &plan, yes)?;
    }
    if let Some(pause) = import.cut_over(options).await? {
        say(format_args!(
            "writes were paused for {:.2} s",
            pause.as_secs_f64()
        ))?;
    }
    say("the cluster is open: point your applications at it")
}

async fn undo(import: &Import<'_>, yes: bool) -> anyhow::Result<()> {
    if import.phase().await? == Phase::Open {
        ask(
            "undo",
            "The cluster will refuse all writes, and the source will take them again.",
            yes,
        )?;
    }
    say(match import.undo_cutover().await? {
        Undone::BeforeOpening => "the source takes writes, and `import run` can go on following it",
        Undone::AfterOpening => {
            "the source has all of the cluster's writes, and is open: point your applications at it"
        }
    })
}

fn ask(word: &str, plan: &str, yes: bool) -> anyhow::Result<()> {
    ensure!(
        yes || say(plan).is_ok() && confirms(word),
        "nothing was changed"
    );
    Ok(())
}

impl Ends {
    fn with(self, work: impl AsyncFnOnce(&Import<'_>) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let source = Endpoint::source(&self.from, std::env::var("LEDGERLINE_FROM_PASSWORD").ok())?;
        let secrets = self.target.resolve()?.1.map(|operator| {
            let password = std::env::var("LEDGERLINE_PASSWORD").or_else(|_| operator.password())?;
            anyhow::Ok((password, operator.roots_path()))
        });
        let secrets = secrets.transpose()?;
        let status = self.target.ask(async |admin| Ok(admin.status().await?))?;
        let coordinators = Vec::from_iter(
            status
                .nodes
                .iter()
                .filter_map(|it| Some(it.sql_address.as_ref()?.to_string())),
        );
        let database = self.database.unwrap_or_else(|| source.database.clone());
        let import = Import {
            source,
            cluster: Endpoint::cluster(&coordinators, database, secrets)?,
            jobs: self.jobs.into(),
            report: &reporter(),
        };
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build();
        runtime.context("cannot start")?.block_on(async {
            let outcome = work(&import).await;
            tokio::time::sleep(import::FAREWELL).await;
            outcome
        })
    }
}

/// The bar is drawn only on a terminal, and only while rows are copied.
fn reporter() -> impl Fn(Progress) {
    let style = ProgressStyle::with_template("Copying {wide_bar} {percent:>3}%  {eta} left");
    let bar = ProgressBar::hidden()
        .with_style(style.expect("it is well formed"))
        .with_finish(ProgressFinish::AndClear);
    let began = Instant::now();
    move |progress| {
        let _only_a_courtesy = match progress {
            Progress::Copying { done, total } => {
                if bar.length() != Some(total) || done < bar.position() {
                    bar.set_draw_target(indicatif::ProgressDrawTarget::stderr());
                    bar.reset();
                    bar.set_length(total);
                }
                bar.set_position(done);
                if done == total {
                    bar.finish_and_clear();
                }
                Ok(())
            }
            Progress::Step(step) => bar.suspend(|| {
                writeln!(
                    io::stderr(),
                    "[{:.1} s] {step}",
                    began.elapsed().as_secs_f64()
                )
            }),
            Progress::Warning(warning) => {
                bar.suspend(|| writeln!(io::stderr(), "warning: {warning}"))
            }
        };
    }
}

//! `ledgerline backup` and `ledgerline restore`.

mod bucket;
mod folder;
mod location;

use std::cell::Cell;
use std::io::{self, Write};

use backup::{Contents, Job, Manifest, Progress, parse_moment, shown};
use base::Timestamp;
use bytesize::ByteSize;
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};

use self::location::Location;
use crate::admin::Target;
use crate::output::say;

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    target: Target,
    /// A folder, or s3://BUCKET/PREFIX
    ///
    /// For S3, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_REGION or AWS_ENDPOINT_URL.
    #[arg(long, value_name = "PATH")]
    to: Location,
    // It lets a restore stop at any moment, and lose at most two seconds. It is off because the command
    // then never ends, and the cluster works for it all the while. Turn it on for any data that cannot be
    // made again. See journal/backup.md.
    /// Then go on adding changes until stopped. Run again, it goes on from where it was
    #[arg(long, group = "task")]
    follow: bool,
    /// Write nothing, but read all of the backup that is there, and say what it covers. This needs no cluster
    #[arg(long, group = "task")]
    check: bool,
    /// End a following backup for good, so that the cluster keeps no more history for it
    #[arg(long, group = "task")]
    release: bool,
}

pub fn back_up(args: BackupArgs) -> anyhow::Result<()> {
    let BackupArgs { target, to, .. } = args;
    if args.check {
        check(to)
    } else if args.follow {
        match with_job(target, to, Location::create, async |job| job.follow().await)? {}
    } else if args.release {
        let manifest = with_job(target, to, |_| Ok(()), async |job| job.release().await)?;
        say(format_args!(
            "released the backup, which ends at {}",
            shown(manifest.through)
        ))
    } else {
        let manifest = with_job(target, to, Location::create, async |job| {
            job.back_up().await
        })?;
        let (size, moment) = (ByteSize(manifest.size_bytes), shown(manifest.snapshot));
        say(format_args!(
            "backed up the cluster as of {moment}: it takes {size}"
        ))
    }
}

fn check(location: Location) -> anyhow::Result<()> {
    say(host::run(None, async move |host| {
        let store = location.open().await?;
        let Contents {
            manifest,
            rows,
            changes,
            ..
        } = backup::check(&host, &*store, None, &progress_bar()).await?;
        let Manifest {
            cluster,
            snapshot,
            through,
            size_bytes,
            ..
        } = manifest;
        anyhow::Ok(format!(
            "the backup is sound\n\
             it is of cluster {cluster}, and takes {}: {} rows and index entries, and then {} changes\n\
             it covers {} to {}",
            ByteSize(size_bytes),
            HumanCount(rows),
            HumanCount(changes),
            shown(snapshot),
            shown(through),
        ))
    })??)
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    target: Target,
    /// The backup: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PATH")]
    from: Location,
    /// A time with its zone, such as '2027-01-04 13:30:00+00', or a number from ledgerline.now()
    /// [default: the last moment that the backup covers]
    #[arg(long, value_name = "TIME", value_parser = parse_moment)]
    as_of: Option<Timestamp>,
}

pub fn restore(
    RestoreArgs {
        target,
        from,
        as_of,
    }: RestoreArgs,
) -> anyhow::Result<()> {
    let moment = with_job(
        target,
        from,
        |_| Ok(()),
        async move |job| Ok(job.restore(as_of).await?.moment),
    )?;
    say(format_args!("restored the cluster as of {}", shown(moment)))
}

/// The location is `prepared` only once the cluster has been reached.
fn with_job<T: Send + 'static>(
    target: Target,
    location: Location,
    prepare: fn(&Location) -> anyhow::Result<()>,
    work: impl AsyncFnOnce(Job<'_>) -> Result<T, backup::Error> + Send + 'static,
) -> anyhow::Result<T> {
    target.ask(async move |admin| {
        let cluster = &admin.access().await?;
        prepare(&location)?;
        let job = Job {
            cluster,
            repository: &*location.open().await?,
            settings: &backup::Settings::default(),
            report: &progress_bar(),
        };
        Ok(work(job).await?)
    })
}

/// It is drawn only on a terminal.
fn progress_bar() -> impl Fn(Progress) {
    let style = |template| ProgressStyle::with_template(template).expect("it is well formed");
    let bar = ProgressBar::no_length().with_finish(ProgressFinish::AndClear);
    bar.set_style(style("{msg:10} {wide_bar} {percent:>3}%  {elapsed}"));
    let (is_following, awaits_restore) = (Cell::new(false), Cell::new(false));
    move |progress| {
        let warn = |text: std::fmt::Arguments<'_>| {
            let _only_a_courtesy = bar.suspend(|| writeln!(io::stderr(), "warning: {text}"));
        };
        let (doing, done, total) = match progress {
            Progress::Copying { done, total } => ("Copying", done, total),
            Progress::Checking { done, total } => ("Checking", done, total),
            Progress::Restoring { done, total } => ("Restoring", done, total),
            Progress::AwaitingRestore => {
                if !awaits_restore.replace(true) {
                    warn(format_args!("waiting, since {}", backup::Error::Restoring));
                }
                return;
            }
            Progress::Stalled(time) => {
                return warn(format_args!(
                    "the backup has got no further for {} s, and goes on trying\n\
                     hint: run `ledgerline status` on this machine, and see that the backup's place can be written",
                    time.as_secs()
                ));
            }
            Progress::CatchingUp(moment) | Progress::Following(moment) => {
                if progress == Progress::Following(moment) && !is_following.replace(true) {
                    let _only_a_courtesy =
                        bar.suspend(|| say(format_args!("following, from {}", shown(moment))));
                }
                bar.set_style(style("The backup reaches {msg}"));
                return bar.set_message(shown(moment));
            }
        };
        bar.set_length(total);
        bar.set_position(done);
        bar.set_message(doing);
    }
}

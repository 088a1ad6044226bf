//! `ledgerline backup` and `ledgerline restore`.

mod bucket;
mod folder;
mod location;

use std::cell::Cell;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use backup::{
    Contents, Encrypted, Job, Manifest, Moment, Progress, Repository, SecretKey, parse_moment,
    shown,
};
use base::Host;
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
    #[command(flatten)]
    encryption: Encryption,
    /// Have the key in this file open the backup, in place of that of --key-file. This needs no cluster
    #[arg(long, value_name = "FILE", group = "task", requires = "key_file")]
    rekey: Option<PathBuf>,
}

#[derive(clap::Args)]
struct Encryption {
    // It keeps the rows from whoever can read the backup's place. It is unset because a backup whose key
    // is lost cannot be restored. Set it wherever others can read that place. See journal/go-live.md.
    /// A file with the key that encrypts the backup, such as `openssl rand -hex 32` prints
    #[arg(long, value_name = "FILE", env = "LEDGERLINE_BACKUP_KEY_FILE")]
    key_file: Option<PathBuf>,
}

/// Where a backup is, and the operator's key if it is encrypted.
struct Place {
    location: Location,
    key: Option<SecretKey>,
    /// Whether the command may begin a backup there.
    may_be_new: bool,
}

impl Place {
    fn existing(location: Location, encryption: &Encryption) -> anyhow::Result<Self> {
        let key = encryption.key_file.as_deref().map(read_key).transpose()?;
        Ok(Self {
            location,
            key,
            may_be_new: false,
        })
    }

    fn or_new(self) -> Self {
        Self {
            may_be_new: true,
            ..self
        }
    }

    async fn with_repository<T>(
        self,
        host: &Host,
        work: impl AsyncFnOnce(&dyn Repository) -> Result<T, backup::Error>,
    ) -> anyhow::Result<T> {
        if self.may_be_new {
            self.location.create()?;
        }
        let store = &*self.location.open().await?;
        Ok(match self.key {
            None => work(store).await?,
            Some(key) if self.may_be_new => {
                work(&Encrypted::create(host, store, key).await?).await?
            }
            Some(key) => work(&Encrypted::open(host, store, key).await?).await?,
        })
    }
}

fn read_key(path: &Path) -> anyhow::Result<SecretKey> {
    let text = tls::files::read_secret(path)?;
    text.parse()
        .with_context(|| format!("cannot use {}", path.display()))
}

pub fn back_up(args: BackupArgs) -> anyhow::Result<()> {
    let (target, place) = (args.target, Place::existing(args.to, &args.encryption)?);
    if let Some(new_key_file) = args.rekey {
        rekey(place, read_key(&new_key_file)?)
    } else if args.check {
        check(place)
    } else if args.follow {
        match with_job(target, place.or_new(), async |job| job.follow().await)? {}
    } else if args.release {
        let manifest = with_job(target, place, async |job| job.release().await)?;
        say(format_args!(
            "released the backup, which ends at {}",
            shown(manifest.time_of(manifest.through))
        ))
    } else {
        let manifest = with_job(target, place.or_new(), async |job| job.back_up().await)?;
        let size = ByteSize(manifest.size_bytes);
        let moment = shown(manifest.time_of(manifest.snapshot));
        say(format_args!(
            "backed up the cluster as of {moment}: it takes {size}"
        ))
    }
}

fn rekey(place: Place, new: SecretKey) -> anyhow::Result<()> {
    let old = place.key.expect("--rekey requires --key-file");
    host::run(None, async move |host| {
        anyhow::Ok(backup::rekey(&host, &*place.location.open().await?, old, new).await?)
    })??;
    say("the new key now opens the backup")
}

fn check(place: Place) -> anyhow::Result<()> {
    say(host::run(None, async move |host| {
        let read =
            async |it: &dyn Repository| backup::check(&host, it, None, &progress_bar()).await;
        let Contents {
            manifest,
            rows,
            changes,
            ..
        } = place.with_repository(&host, read).await?;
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
            shown(manifest.time_of(snapshot)),
            shown(manifest.time_of(through)),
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
    as_of: Option<Moment>,
    #[command(flatten)]
    encryption: Encryption,
}

pub fn restore(args: RestoreArgs) -> anyhow::Result<()> {
    let (place, as_of) = (Place::existing(args.from, &args.encryption)?, args.as_of);
    let time = with_job(args.target, place, async move |job| {
        let restored = job.restore(as_of).await?;
        Ok(restored.manifest.time_of(restored.moment))
    })?;
    say(format_args!("restored the cluster as of {}", shown(time)))
}

/// The place is touched only once the cluster has been reached.
fn with_job<T: Send + 'static>(
    target: Target,
    place: Place,
    work: impl AsyncFnOnce(Job<'_>) -> Result<T, backup::Error> + Send + 'static,
) -> anyhow::Result<T> {
    target.ask(async move |admin| {
        let cluster = &admin.access().await?;
        let run = async |repository: &dyn Repository| {
            let (settings, report) = (&backup::Settings::default(), &progress_bar());
            work(Job {
                cluster,
                repository,
                settings,
                report,
            })
            .await
        };
        place.with_repository(&cluster.host, run).await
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
            Progress::CatchingUp(_, time) | Progress::Following(_, time) => {
                if matches!(progress, Progress::Following(..)) && !is_following.replace(true) {
                    let _only_a_courtesy =
                        bar.suspend(|| say(format_args!("following, from {}", shown(time))));
                }
                bar.set_style(style("The backup reaches {msg}"));
                return bar.set_message(shown(time));
            }
        };
        bar.set_length(total);
        bar.set_position(done);
        bar.set_message(doing);
    }
}

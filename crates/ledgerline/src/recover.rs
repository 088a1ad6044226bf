//! `ledgerline recover`: says what going on from a last copy may lose, asks, and then does it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use base::{GroupId, Timestamp};
use node::{Admin, LastCopy, Later, Loss, RecoverError, RecoveryPlan};
use oracle::Calendar;

use crate::admin::Target;
use crate::discards::{self, DiscardFile, time, time_of_day};
use crate::output::{confirms, counted, say};

const STOPS: &str = "\
The cluster will serve nobody until this has finished, and its oracles and data nodes will restart.
If the last copies have kept up, no commit is lost. If one is seen to be behind, this will say what is, and ask again.
This also gives your word that no running node's disk is an old copy.";
const UNKNOWN_RISK: &str = "\
If a last copy lacks commits, every commit since it fell behind will be discarded, at every shard.
Some shard cannot yet say when that was. It may be hours ago.";
const FORKED: &str = "\
Some shards have commits that the oracles have lost, so the cluster has two histories.
It will go back to just before they parted.";
const SETS_ASIDE: &str = "\
Nodes that were in the lost history will set aside their copies of any shard that others serve, and need room for both.
Commits that only those copies have will not be in the database, even with --keep-later. They will be written to a file.";
const SET_ASIDE: &str = "\
nothing was discarded, but commits that only the lost history had may be gone
check your own records from when the oracles' folders were copied";
const LISTS: &str = "\
Every group has a leader. But some nodes have set aside copies from a history that the oracles have lost.
This will write their changes to a file, and discard nothing.
The cluster will serve nobody until this has finished, and its oracles and data nodes will restart.";
const RESUMES: &str =
    "An earlier recovery has stopped the cluster, and did not finish. This will finish it.";
const IN_PART: &str = "\
A last copy lacks commits. With --keep-later they are lost from that copy, and may remain at other
shards: a transfer may have paid and not been received, and an index may disagree with its table.
Afterwards, check whatever must hold across rows.";
const ORACLE_LOSSES: &str = "\
Timestamps will go on a minute above the latest that any shard has used.
Commits that only lost nodes had may be gone without a trace.";
const MAP_LOSSES: &str = "\
The map will be the newest that any running node has, in memory or on its disk.";
const NO_NAMES: &str = "\
warning: the file of discarded commits could not be given the present names of tables and of enums' labels
look up each \"relfilenode\" in pg_class
a label that has ever been renamed may have an old name there: compare labels by their \"ranks\"";
/// How long the cluster may take to serve its catalog once a recovery has ended.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(30);
const CATALOG_PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    // It lets `recover` run with nobody at a terminal. The gain was not measured. It is off because
    // `recover` can lose commits and cannot be undone. Turn it on only in a script that has made
    // sure that the lost machines are switched off. See journal/last-copy.md.
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    /// Where to write any commits that are discarded [default: discarded-TIME.jsonl, in --dir or else here]
    #[arg(long, value_name = "FILE")]
    discarded: Option<PathBuf>,
    // It keeps the commits of the other shards when a last copy is far behind, which may be hours of
    // them. It is off because a transaction may then be left in part. Turn it on only if those commits
    // are worth more than whole books. See journal/recovery-to-one-moment.md.
    /// If a last copy is behind, keep the later commits of other shards. Transactions may be left in part
    #[arg(long)]
    keep_later: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let name = jiff::Timestamp::now().strftime("discarded-%Y%m%dT%H%M%SZ.jsonl");
    let default = || (args.target.dir.clone().unwrap_or_default()).join(name.to_string());
    let path = args.discarded.clone().unwrap_or_else(default);
    let shown = path.clone();
    let (done, calendar) = args.target.ask(async move |admin| {
        let calendar = admin.cautious_calendar().await;
        let mut file = DiscardFile::at(shown.clone(), calendar.clone());
        let confirm = |plan: &RecoveryPlan| {
            say(describe(plan, &shown, &calendar)).is_ok() && (args.yes || confirms("recover"))
        };
        let later = match args.keep_later {
            true => Later::Keep(&mut file),
            false => Later::Discard(&mut file),
        };
        let done = admin.recover(later, confirm).await;
        add_names(&file, &admin).await?;
        // An earlier run may have been killed before it could say so.
        if let Err(RecoverError::NothingLost | RecoverError::NotNeeded(_)) = done
            && let Some((loss, ended)) = admin.last_loss().await
        {
            let loss = describe_past(loss, &shown, &calendar);
            say(format!(
                "a recovery ended at {}: {loss}",
                time(ended, &calendar)
            ))?;
        }
        Ok((done?, calendar))
    })?;
    report(&done, &path, &calendar)
}

/// Says what the recovery has given up. `path` is that of its file of discarded commits.
fn report(done: &RecoveryPlan, path: &Path, calendar: &Calendar) -> anyhow::Result<()> {
    match done.loss {
        Some(loss) if done.is_overtaken => say(format!(
            "another run has ended this recovery: {}",
            describe_past(loss, path, calendar)
        ))?,
        None if done.is_overtaken => {
            say("another run has ended this recovery, and discarded nothing")?
        }
        None if done.sets_copies_aside || done.lists_copies || done.changes > 0 => say(SET_ASIDE)?,
        None => say(describe_no_known_loss(done.unproven_after, calendar))?,
        Some(Loss::After(cut)) => say(format!(
            "the cluster is as it was at {}; {} since then are in {}",
            time(cut, calendar),
            counted(done.changes, "change"),
            path.display()
        ))?,
        Some(Loss::InPart) => say("transactions may be left in part")?,
    }
    if done.changes > 0 && !matches!(done.loss, Some(Loss::After(_))) {
        say(format!(
            "the copies that were set aside have {} that the database may lack: see {}",
            counted(done.changes, "change"),
            path.display()
        ))?;
    }
    let only_copies = done.lists_copies || !done.suspects.is_empty();
    if only_copies && done.groups.is_empty() && done.evicted.is_empty() {
        return Ok(());
    }
    let groups = counted(done.groups.len(), "group");
    if done.evicted.is_empty() {
        return say(format!("recovered {groups}"));
    }
    say(format!(
        "recovered {groups}, each with too few copies\n\
         hint: now start a node in place of each that was lost, under a new name and address"
    ))
}

fn describe_no_known_loss(unproven_after: Option<Timestamp>, calendar: &Calendar) -> String {
    match unproven_after {
        None => "no last copy was behind, so no commit is lost".into(),
        Some(moment) => format!(
            "nothing was discarded, but with the oracles lost too, nothing shows that the last copies had kept up\n\
             any commit after {} may be lost: check your own records from then on",
            time(moment, calendar)
        ),
    }
}

/// Only warns if it cannot, since the recovery itself has ended.
async fn add_names(file: &DiscardFile, admin: &Admin) -> anyhow::Result<()> {
    let Some(definitions) = file.definitions() else {
        return Ok(());
    };
    let read = async {
        loop {
            if let Ok(cluster) = admin.access().await
                && let Some(names) = cluster.names(definitions).await
            {
                return names;
            }
            tokio::time::sleep(CATALOG_PAUSE).await;
        }
    };
    let names = tokio::time::timeout(CATALOG_TIMEOUT, read).await;
    if !names.is_ok_and(|names| file.add_names(&names).is_ok()) {
        say(NO_NAMES)?;
    }
    Ok(())
}

fn describe_past(loss: Loss, path: &Path, calendar: &Calendar) -> String {
    let Loss::After(cut) = loss else {
        return "it kept later commits, so transactions may be left in part".into();
    };
    let (file, time) = match discards::find(path, cut) {
        Some((file, time)) => (file.display().to_string(), time),
        None => ("the file that it named".into(), time(cut, calendar)),
    };
    format!("it discarded every commit after {time}, and wrote them to {file}")
}

/// What is at stake, for the question that comes before any node is evicted.
fn describe_risk(cut: Option<Timestamp>, calendar: &Calendar) -> String {
    let Some(cut) = cut else {
        return UNKNOWN_RISK.into();
    };
    let age = jiff::Timestamp::now().as_second() - time_of_day(cut, calendar).as_second();
    format!(
        "If a last copy lacks commits, every commit since about {} will be discarded, at every shard.\n\
         That is the last {:#}.",
        time(cut, calendar),
        jiff::SignedDuration::from_secs(age.max(1))
    )
}

fn describe(plan: &RecoveryPlan, file: &Path, calendar: &Calendar) -> String {
    match plan.loss {
        None if plan.lists_copies => format!("{LISTS}\n"),
        None => describe_groups(plan, calendar),
        Some(Loss::InPart) => format!("{IN_PART}\n"),
        Some(Loss::After(cut)) => format!(
            "A last copy lacks commits. So that no transaction is left in part, the whole cluster will go \
             back to\n{}. Every later commit will be discarded, at every shard.\n\
             What is left of them, {}, will first be written to {}.\n\
             If you decline, the cluster stays stopped until this is run again, perhaps with --keep-later.\n",
            time(cut, calendar),
            counted(plan.changes, "change"),
            file.display()
        ),
    }
}

fn describe_groups(plan: &RecoveryPlan, calendar: &Calendar) -> String {
    let copies = Vec::from_iter(plan.groups.iter().map(|it| describe_copy(it, calendar)));
    let has = |is_so: fn(GroupId) -> bool| plan.groups.iter().any(|it| is_so(it.group));
    let losses = [
        (has(|it| it == GroupId::MAP), MAP_LOSSES),
        (has(|it| it == GroupId::ORACLE), ORACLE_LOSSES),
        (plan.is_resumed, RESUMES),
        (plan.has_forked, FORKED),
        (plan.sets_copies_aside, SETS_ASIDE),
    ];
    let mut parts = vec![copies.join("\n")];
    parts.extend(losses.iter().filter(|it| it.0).map(|it| it.1.to_owned()));
    if !plan.suspects.is_empty() {
        let names = Vec::from_iter(plan.suspects.iter().map(String::as_str)).join(", ");
        parts.push(format!(
            "These data nodes wait, since their replicas may have diverged from the cluster's: {names}.\n\
             A shard goes on from those replicas only if it cannot have gone on without them."
        ));
    }
    if !plan.evicted.is_empty() {
        let names = Vec::from_iter(plan.evicted.iter().map(String::as_str)).join(", ");
        parts.push(format!(
            "These nodes will be evicted for good, with all that their disks hold: {names}.\n\
             Start any that you can first. Make sure that the rest are switched off, and not merely out of reach."
        ));
    }
    parts.push(describe_risk(plan.likely_cut, calendar));
    parts.push(format!("{STOPS}\n"));
    parts.join("\n\n").trim_start().to_owned()
}

fn describe_copy(copy: &LastCopy, calendar: &Calendar) -> String {
    let group = match copy.group.shard() {
        Some(shard) => format!("shard {shard}"),
        None if copy.group == GroupId::MAP => "the cluster map".into(),
        None => "the oracle".into(),
    };
    let time = copy.last_used.map(|it| time_of_day(it, calendar));
    let time = time.map_or(String::new(), |it| format!(", last used at about {it:.0}"));
    let warning = match copy.misses_commits {
        true => "; that copy lacks commits",
        false => "",
    };
    format!(
        "{group} will go on from its copy on {}{time}{warning}",
        copy.survivor
    )
}

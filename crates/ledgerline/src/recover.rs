//! `ledgerline recover`: says what going on from a last copy may lose, asks, and then does it.

use std::io::{self, BufRead, IsTerminal};

use base::GroupId;
use node::{LastCopy, RecoveryPlan};

use crate::admin::Target;
use crate::output::{counted, say};

const SHARD_LOSSES: &str = "\
A shard's copy may lack the last transactions that were acknowledged before the others were lost.
Those are lost from that shard, and may remain at others: a transfer may have paid and not been
received, and an index may disagree with its table. Sequences there will skip far ahead.
A transaction that is still prepared anywhere, and whose decision was lost, is rolled back there.
Afterwards, check whatever must hold across rows.";
const ORACLE_LOSSES: &str = "\
Timestamps will go on a minute above the latest that any shard has used. No rows are lost by that.";
const MAP_LOSSES: &str = "\
The map will be the newest that any running node has, in memory or on its disk.";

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
}

pub fn run(Args { target, yes }: Args) -> anyhow::Result<()> {
    let confirm = move |plan: &RecoveryPlan| say(describe(plan)).is_ok() && (yes || ask());
    let done = target.ask(async move |admin| Ok(admin.recover(confirm).await?))?;
    let groups = counted(done.groups.len(), "group");
    if done.evicted.is_empty() {
        return say(format!("recovered {groups}"));
    }
    say(format!(
        "recovered {groups}, each with too few copies\n\
         hint: now start a node in place of each that was lost, under a new name and address"
    ))
}

fn describe(plan: &RecoveryPlan) -> String {
    let copies = Vec::from_iter(plan.groups.iter().map(describe_copy));
    let has = |is_so: fn(GroupId) -> bool| plan.groups.iter().any(|it| is_so(it.group));
    let losses = [
        (has(|it| it == GroupId::MAP), MAP_LOSSES),
        (has(|it| it == GroupId::ORACLE), ORACLE_LOSSES),
        (has(|it| it.shard().is_some()), SHARD_LOSSES),
    ];
    let mut parts = vec![copies.join("\n")];
    parts.extend(losses.iter().filter(|it| it.0).map(|it| it.1.to_owned()));
    if !plan.unheard.is_empty() {
        let names = Vec::from_iter(plan.unheard.iter().map(String::as_str)).join(", ");
        parts.push(format!(
            "These data nodes do not answer, and may know of a later move or split: {names}.\n\
             Start any that you can first."
        ));
    }
    if !plan.evicted.is_empty() {
        let names = Vec::from_iter(plan.evicted.iter().map(String::as_str)).join(", ");
        parts.push(format!(
            "These nodes will be shut out for good, with all that their disks hold: {names}.\n\
             Make sure that they are switched off, and not merely out of reach."
        ));
    }
    parts.push("This also gives your word that no running node's disk is an old copy.\n".into());
    parts.join("\n\n").trim_start().to_owned()
}

fn describe_copy(copy: &LastCopy) -> String {
    let group = match copy.group.shard() {
        Some(shard) => format!("shard {shard}"),
        None if copy.group == GroupId::MAP => "the cluster map".into(),
        None => "the oracle".into(),
    };
    let time = (copy.last_used).and_then(|it| jiff::Timestamp::from_nanosecond(it.0.into()).ok());
    let time = time.map_or(String::new(), |it| format!(", last used at about {it:.0}"));
    format!(
        "{group} will go on from its copy on {}{time}",
        copy.survivor
    )
}

fn ask() -> bool {
    let (input, mut answer) = (io::stdin(), String::new());
    let prompt = match input.is_terminal() {
        true => "Type `recover` to go on:",
        false => "Waiting for the word `recover` on the standard input, since --yes was not given.",
    };
    say(prompt).is_ok() && input.lock().read_line(&mut answer).is_ok() && answer.trim() == "recover"
}

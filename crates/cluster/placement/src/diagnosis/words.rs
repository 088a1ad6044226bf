//! Says in plain words what is waiting or under way, and what an operator can do about it.

use base::{NodeId, SlotRange};
use multiraft::Wait;

use super::{Finding, Member, Prognosis};
use crate::{ClusterMap, NodeInfo, Role, ShardInfo, Split, Stage, Standing};

pub const STRANDED: &str = "the disks that had its rows are lost, and the copy that is left dates from \
                            before a split gave it any.";

pub const LACKS_OUTCOME: &str = "the disks that knew how one of its transactions ended are lost, and the \
                                 oracle no longer knows, so that transaction's rows cannot be used.";

pub const MISSED_A_SPLIT: &str = "it has gone on from a copy that missed its own split, and so answers nobody. \
                                  Run `ledgerline recover`.";

pub const FENCED: &str = "a recovery has stopped the cluster, and has not finished. Unless it is still \
                          running, run `ledgerline recover` again.";

pub const ROWLESS: &str = "it has gone on from a copy that has none of its rows, and no running node \
                           offers them. If this lasts, keep the folders of its former nodes. \
                           If you have a backup, put it back and start every node that it has.";

impl Member<'_> {
    fn wait(&self) -> Option<&Wait> {
        self.replica?.waiting.as_ref()
    }

    fn trouble(&self, map: &ClusterMap) -> Option<String> {
        let name = self.name;
        if self.is_evicted {
            return Some(format!("{name} was evicted"));
        }
        let Some(report) = self.report else {
            return Some(format!("{name} is down or out of reach"));
        };
        match &report.starting {
            Some(reason) => Some(format!("{name} has yet to start ({reason})")),
            None => Some(format!("{name} {}", describe(self.wait()?, map))),
        }
    }
}

/// Says why a group has no leader, and what to do about it.
pub fn explain(members: &[Member], map: &ClusterMap) -> String {
    let troubles: Vec<_> = members.iter().filter_map(|it| it.trouble(map)).collect();
    if troubles.is_empty() {
        return "an election is under way; if this lasts, check the network".into();
    }
    let names = |chosen: fn(&&Member) -> bool| -> Vec<_> {
        members.iter().filter(chosen).map(|it| it.name).collect()
    };
    let down = names(|member| member.report.is_none() && !member.is_evicted);
    let lost = names(|member| matches!(member.wait(), Some(Wait::DataLost | Wait::CommitsLost)));

    let mut text = troubles.join("; ") + ".";
    if !lost.is_empty() {
        text += " Put back a disk that holds the data.";
    }
    let is_unwitnessed = |it: &Member| {
        it.report.is_some_and(|it| it.profile.role == Role::Oracle)
            && it.wait() == Some(&Wait::Witness)
    };
    let is_empty = |it: &Member| it.replica.is_some_and(|it| it.synced == 0);
    if members.iter().any(|it| is_unwitnessed(it) && is_empty(it)) {
        text += " Start every data node.";
    } else if members.iter().any(is_unwitnessed) {
        text += " Start any data node.";
    }
    if !down.is_empty() {
        text += &format!(" Bring back {}.", list(down.iter().copied()));
    }
    text
}

/// What to do if the members that are down stay so. `is_widespread` says that several nodes wait.
pub fn advise(finding: &Finding<'_>, is_widespread: bool, map: &ClusterMap) -> String {
    // An evicted node is refused if it comes back, so nothing is to be hoped of it.
    let down = finding
        .down
        .iter()
        .filter(|it| it.standing != Standing::Evicted);
    let down = Vec::from_iter(down.map(|it| it.name.as_str()));
    let gone = list(down.iter().copied());
    let if_gone = match down.len() {
        0 => String::new(),
        1 => format!(" If {gone} is gone for good"),
        _ => format!(" If {gone} are gone for good"),
    };
    let if_sure = match (down.len(), finding.unregistered) {
        (0, Some(node)) => format!("{} If you cannot, and you are sure", ask_for_keepers(node)),
        (0, None) => " If you are sure".into(),
        _ => format!("{if_gone}, and you are sure"),
    };
    match (finding.prognosis, &finding.doubted[..]) {
        (Prognosis::LastCopy(survivor), _) if down.is_empty() => format!(
            " Run `ledgerline recover` to go on from where the copy on {} had got to. \
             That may lose what was committed since, and asks first.",
            map.node(survivor).name
        ),
        (Prognosis::LastCopy(survivor), _) if finding.misses_commits => format!(
            " Every copy that is running lacks commits, so do all that you can to save the disk of {gone}.\
             {if_gone}, `ledgerline recover` goes on from the copy on {}. \
             That loses those commits for good, and asks first.",
            map.node(survivor).name
        ),
        (Prognosis::LastCopy(survivor), _) => format!(
            "{if_gone}, run `ledgerline recover` to go on from the one copy that is left, on {}. \
             That may lose the latest commits, and asks first.",
            map.node(survivor).name
        ),
        (Prognosis::Viable, [only]) if !is_widespread => format!(
            "{if_sure} that the disk of {0} is not an old copy, \
             run `ledgerline vouch {0}`.",
            only.name
        ),
        (Prognosis::Viable, [_, ..]) => format!(
            "{if_sure} that no running node's disk is an old copy, \
             run `ledgerline vouch --all`."
        ),
        _ => String::new(),
    }
}

/// Nodes of the other role keep the register on which `candidate` must be entered.
fn ask_for_keepers(candidate: &NodeInfo) -> String {
    let keeper = match candidate.role {
        Role::Oracle => "data node",
        _ => "oracle",
    };
    format!(
        " Only {} can be elected, and it must first tell every {keeper}. \
         Bring back any {keeper} that is down or out of its reach.",
        candidate.name
    )
}

/// How to have a shard moved back to its [old keepers](crate::Survey::old_keepers), or do without them.
pub fn offer_old_copies(keepers: &[&NodeInfo], finding: &Finding<'_>) -> String {
    let drained = (keepers.iter()).filter(|it| it.standing == Standing::Draining);
    let undrains = drained.map(|it| format!("run `ledgerline node undrain {}`", it.name));
    let down = (finding.down.iter()).filter(|it| it.standing != Standing::Evicted);
    let starts = down.map(|it| format!("start {} (on an empty folder if need be)", it.name));
    let mut steps = Vec::from_iter(undrains.chain(starts));
    steps.push("wait for the shard to move back".into());
    format!(
        "A copy from before the shard moved may be kept on {0}, and be the best. \
         To use it, {1}; then run `ledgerline recover`. To give it up, stop {0} first.",
        list(keepers.iter().map(|it| it.name.as_str())),
        list(steps.iter().map(String::as_str)),
    )
}

/// What a replica waits for, with nodes by name.
pub fn describe(wait: &Wait, map: &ClusterMap) -> String {
    let Wait::Answers(awaited) = wait else {
        return wait.to_string();
    };
    let awaited = names(awaited, map);
    format!("restarted, and waits for {awaited} to show that its disk is not old")
}

pub fn moving(shard: &ShardInfo, map: &ClusterMap) -> String {
    if shard.leaving.is_empty() {
        return format!("moving its lead to {}", names(&shard.replicas[..1], map));
    }
    let (leaving, staying) = (names(&shard.leaving, map), names(&shard.replicas, map));
    format!("moving off {leaving}, to be held by {staying}")
}

pub fn splitting(Split { child, stage, .. }: &Split, map: &ClusterMap) -> String {
    let child_is = format!(
        "the new shard {} on {}",
        child.id,
        names(&child.replicas, map)
    );
    let size = |slots: SlotRange| f64::from(slots.last.0 - slots.first.0) + 1.0;
    let percent = 100.0 * size(child.slots) / size(map.shard_for(child.slots.first).slots);
    match stage {
        Stage::Founding => format!("about to split: starting {child_is}"),
        Stage::Copying => format!("splitting: copying {percent:.0}% of its rows to {child_is}"),
        Stage::CallingOff => format!("calling off a split, and giving up {child_is}"),
    }
}

fn names(nodes: &[NodeId], map: &ClusterMap) -> String {
    let nodes = nodes.iter().filter_map(|&id| map.find_node(id));
    list(nodes.map(|node| node.name.as_str()))
}

pub fn list<'a>(names: impl Iterator<Item = &'a str>) -> String {
    match &names.collect::<Vec<_>>()[..] {
        [first @ .., last] if !first.is_empty() => format!("{} and {last}", first.join(", ")),
        few => few.concat(),
    }
}

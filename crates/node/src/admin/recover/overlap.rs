//! Finds a parent that has elected a leader from a copy which missed a split.
//!
//! The oracle's record of the split keeps such a copy from leading, unless that is lost too. Then the
//! only witness is the child, which holds some of the same slots.

use base::{ShardId, SlotRange};
use placement::{ClusterMap, Finding, Prognosis, Survey};

use super::moment::leaders;

/// The slots that each shard's leader held, at the last survey.
#[derive(Default)]
pub(super) struct Overlaps(Vec<(ShardId, SlotRange)>);

impl Overlaps {
    /// Makes a last copy of each leader that holds another's slots. No member need be given up.
    pub fn mark(&mut self, survey: &Survey, map: &ClusterMap, findings: &mut [Finding<'_>]) {
        let held = leaders(survey).filter_map(|(_, it)| Some((it.shard, it.slots?)));
        let held = held.filter(|(shard, _)| map.group_of(*shard).is_some());
        let before = std::mem::replace(&mut self.0, held.collect());
        for (node, report) in leaders(survey) {
            let Some(own) = report.slots else { continue };
            let is_within = |it: SlotRange| own.first < it.first && it.first <= own.last;
            let Some(child) = self.0.iter().find(|(_, slots)| is_within(*slots)) else {
                continue;
            };
            if let Some(parent) = map.group_of(report.shard)
                && let Some(leader) =
                    (parent.holders()).find(|it| map.node(*it).profile() == node.profile)
                && let Some(finding) = findings.iter_mut().find(|it| it.group == parent.id.into())
                && !base::planted!("trust-a-parent-that-leads")
            {
                // A survey is not of one moment, so the child must have been seen first. And a leader
                // that most members do not bear out may have a successor, which has split.
                let is_sure =
                    before.contains(child) && 2 * finding.down.len() < parent.holders().count();
                if is_sure {
                    finding.prognosis = Prognosis::LastCopy(leader);
                    finding.misses_commits = true;
                    finding.down.clear();
                } else {
                    finding.prognosis = Prognosis::Unclear;
                }
            }
        }
    }
}

//! Keeps each reporter's newest waits, and picks the youngest of each cycle among them to fail. A
//! retry counts as old as its first run, or else it could be picked for ever.
//!
//! Reports from different shards are of different moments, so a cycle among them may be a *phantom*
//! (Gligor and Shattuck, 1980). Such a cycle is only suspected, until each of its reporters has heard
//! of the suspicion and has then reported the same waits again. They all stood when it was raised.
//!
//! A detector remembers nothing for long and saves nothing: waits that last are reported again.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use base::{HashMap, HashSet, Instant, TxnId, effort};
use protocol::deadlock::{Challenge, Report, Reporter, Verdict, Victim, Wait, WaitGroup};

use super::cycles::{Cycles, Groups, search};

/// How long a shard's report stands, unless a newer one replaces it.
pub const REPORT_LIFE: Duration = Duration::from_millis(300);

/// Cycles that span reporters, and were first seen in one tick.
struct Suspicion {
    raised: Challenge,
    /// Those of their waits that have been in every report since.
    standing: Groups,
    /// The reporters that have answered the challenge.
    confirmers: HashSet<Reporter>,
}

#[derive(Default)]
pub struct Detector {
    /// The holders of each group are in order.
    reports: Groups,
    /// When each of those reports came, put off by the time that has since been spent in searches.
    filed: HashMap<Reporter, Instant>,
    /// Oldest first. Each has a would-be victim that none before it has.
    suspicions: Vec<Suspicion>,
    latest: Challenge,
    last_cycle: Option<Instant>,
    had_cycles: bool,
}

impl Detector {
    pub fn waits_at_coordinators(&self) -> Vec<Wait> {
        let reports = (self.reports.iter()).filter(|(it, _)| matches!(it, Reporter::Waiter(_)));
        let groups = reports.flat_map(|(_, groups)| groups);
        groups.flat_map(WaitGroup::waits).collect()
    }

    /// Nobody can report again until a search has ended, so reports do not age meanwhile.
    pub fn note_busy(&mut self, span: Duration) {
        self.filed.values_mut().for_each(|at| *at = *at + span);
    }

    /// Takes a tick's reports, each from another reporter, and gives a verdict on each.
    pub fn judge(&mut self, reports: Vec<Report>, now: Instant) -> Vec<Verdict> {
        let reporters = Vec::from_iter(reports.iter().map(Report::reporter));
        let mut has_changed = self.expire(now);
        for report in reports {
            has_changed |= self.file(report, now);
        }
        let mut victims = HashMap::<Reporter, Vec<Victim>>::default();
        if has_changed || self.had_cycles {
            let cycles = search(&self.reports);
            self.had_cycles = !cycles.victims.is_empty();
            self.last_cycle = self.had_cycles.then_some(now).or(self.last_cycle);
            for ((reporter, _), victim) in self.convict(cycles) {
                victims.entry(reporter).or_default().push(victim);
            }
        }
        let verdict = |reporter| Verdict {
            victims: victims.remove(&reporter).unwrap_or_default(),
            is_alert: self.last_cycle.is_some_and(|at| now < at + REPORT_LIFE),
            challenge: (self.suspicions.iter().any(|it| it.awaits(reporter)))
                .then_some(self.latest),
        };
        reporters.into_iter().map(verdict).collect()
    }

    /// Forgets the reports that have not been renewed, and says whether there were any.
    fn expire(&mut self, now: Instant) -> bool {
        let lapsed = Vec::from_iter(self.filed.extract_if(|_, at| now >= *at + REPORT_LIFE));
        for (reporter, _) in &lapsed {
            self.reports.remove(reporter);
            for suspicion in &mut self.suspicions {
                suspicion.standing.remove(reporter);
            }
        }
        !lapsed.is_empty()
    }

    /// Replaces the reporter's last report, and says whether the new one differs.
    fn file(&mut self, report: Report, now: Instant) -> bool {
        let (reporter, answers) = (report.reporter(), report.answers());
        let mut groups = report.into_groups().unwrap_or_default();
        for WaitGroup { holders, waiters } in &mut groups {
            effort::spend(holders.len() + waiters.len());
            holders.sort_unstable();
            holders.dedup();
        }
        let differs = self.reports.get(&reporter) != Some(&groups);
        for suspicion in &mut self.suspicions {
            if let Some(standing) = suspicion.standing.get_mut(&reporter) {
                if differs {
                    *standing = waits_in_both(standing, &groups);
                }
                if answers >= Some(suspicion.raised) {
                    suspicion.confirmers.insert(reporter);
                }
            }
        }
        self.filed.insert(reporter, now);
        self.reports.insert(reporter, groups);
        differs
    }

    /// Returns the waiters that are surely deadlocked, and suspects the other victims of `cycles`.
    fn convict(&mut self, cycles: Cycles) -> BTreeMap<(Reporter, TxnId), Victim> {
        let mut sure = BTreeMap::new();
        // One report is of one moment.
        for report in &cycles.waits {
            sure.extend(search([report]).victims);
        }
        let mut suspected = HashSet::default();
        for mut suspicion in mem::take(&mut self.suspicions) {
            let Cycles { victims, waits } = search(&suspicion.standing);
            suspicion.standing = waits;
            let is_confirmed = |(it, _): &(&Reporter, _)| suspicion.confirmers.contains(*it);
            match suspicion.standing.iter().all(|it| is_confirmed(&it)) {
                true => sure.extend(victims.iter().copied()),
                false => {
                    sure.extend(search(suspicion.standing.iter().filter(is_confirmed)).victims)
                }
            }
            let known = suspected.len();
            suspected.extend(victims.into_iter().map(|(at, _)| at));
            if suspected.len() > known {
                self.suspicions.push(suspicion);
            }
        }
        if base::planted!("trust-a-stale-wait") {
            sure.extend(cycles.victims.iter().copied());
        }
        if (cycles.victims.iter()).any(|(at, _)| !sure.contains_key(at) && !suspected.contains(at))
        {
            self.latest.0 += 1;
            self.suspicions.push(Suspicion {
                raised: self.latest,
                standing: cycles.waits,
                confirmers: HashSet::default(),
            });
        }
        sure
    }
}

impl Suspicion {
    fn awaits(&self, reporter: Reporter) -> bool {
        self.standing.contains_key(&reporter) && !self.confirmers.contains(&reporter)
    }
}

/// Each waiter of both reports, with the holders that it waits for in both.
fn waits_in_both(earlier: &[WaitGroup], later: &[WaitGroup]) -> Vec<WaitGroup> {
    let mut earlier_places = HashMap::default();
    for (place, group) in earlier.iter().enumerate() {
        earlier_places.extend(group.waiters.iter().map(|it| (it.txn, place)));
    }
    let mut pairs = BTreeMap::<_, Vec<_>>::new();
    for (later_place, group) in later.iter().enumerate() {
        effort::spend(group.waiters.len());
        for waiter in &group.waiters {
            if let Some(&place) = earlier_places.get(&waiter.txn) {
                (pairs.entry((place, later_place)).or_default()).push(waiter.clone());
            }
        }
    }
    let in_both = |((place, later_place), waiters): ((usize, usize), _)| {
        let mut lists = [&earlier[place].holders, &later[later_place].holders];
        lists.sort_by_key(|it| it.len());
        let [shorter, longer] = lists;
        effort::spend(shorter.len());
        let is_in_both = |holder: &TxnId| {
            longer.binary_search(holder).is_ok() || base::planted!("confirm-a-wait-for-another")
        };
        let holders = shorter.iter().copied().filter(is_in_both).collect();
        WaitGroup { holders, waiters }
    };
    pairs.into_iter().map(in_both).collect()
}

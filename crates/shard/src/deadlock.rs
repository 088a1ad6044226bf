//! Finds cycles among the waits that shards report, and picks the youngest of each to fail. A
//! rerun counts as old as its first run, or else it could be picked for ever.
//!
//! A detector remembers nothing for long and saves nothing: waits that last are reported again.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use base::{HashMap, HashSet, Host, Instant, ShardId, TxnId};
use rpc::{Message, Method, Request, Server};
use serde::{Deserialize, Serialize};

/// How long a shard's report stands, unless a newer one replaces it.
const REPORT_LIFE: Duration = Duration::from_millis(300);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub waiter: TxnId,
    /// The first of the waiter's runs.
    pub seniority: TxnId,
    /// What else holds locks for the waiter's session, and so cannot release them meanwhile.
    pub companions: Arc<[TxnId]>,
    pub holders: Vec<TxnId>,
}

/// A waiter that must fail, if it still waits for this holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Victim {
    pub waiter: TxnId,
    pub holder: TxnId,
}

impl Wait {
    /// Those whose locks are stuck for as long as this lasts.
    fn stuck(&self) -> impl Iterator<Item = TxnId> {
        let companions = self.companions.iter().copied();
        let companions = companions.filter(|_| !base::planted!("overlook-a-sessions-locks"));
        companions.chain([self.waiter])
    }

    fn age(&self) -> (TxnId, TxnId) {
        (self.seniority, self.waiter)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reporter {
    Shard(ShardId),
    /// A transaction that waits at its coordinator, for a table's writers.
    Waiter(TxnId),
}

/// All of one reporter's waits that are worth reporting.
#[derive(Serialize, Deserialize)]
pub struct Waits {
    pub reporter: Reporter,
    pub waits: Vec<Wait>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Verdict {
    pub victims: Vec<Victim>,
    /// A deadlock has just been found, at this shard or another.
    pub is_alert: bool,
}

impl Message for Waits {
    const METHOD: Method = Method::Waits;
}

impl Request for Waits {
    type Reply = Verdict;
}

pub fn serve_deadlock_detector(host: &Host, server: &Server) {
    let (host, detector) = (host.clone(), RefCell::new(Detector::default()));
    server.on_request(move |report: Waits, responder| {
        responder.reply(&detector.borrow_mut().judge(report, host.now()));
    });
}

#[derive(Default)]
struct Detector {
    reports: HashMap<Reporter, (Instant, Vec<Wait>)>,
    last_deadlock: Option<Instant>,
}

impl Detector {
    fn judge(&mut self, report: Waits, now: Instant) -> Verdict {
        let victims = self.victims(report, now);
        if !victims.is_empty() {
            self.last_deadlock = Some(now);
        }
        let is_alert = self.last_deadlock.is_some_and(|at| now - at < REPORT_LIFE);
        Verdict { victims, is_alert }
    }

    fn victims(&mut self, Waits { reporter, waits }: Waits, now: Instant) -> Vec<Victim> {
        self.reports.retain(|_, (at, _)| now - *at < REPORT_LIFE);
        self.reports.insert(reporter, (now, waits.clone()));
        let mut by_stuck = HashMap::<_, Vec<_>>::default();
        for wait in self.reports.values().flat_map(|(_, waits)| waits) {
            (wait.stuck()).for_each(|txn| by_stuck.entry(txn).or_default().push(wait));
        }
        let victims = waits.iter().filter_map(|wait| close_cycle(&by_stuck, wait));
        victims.collect()
    }
}

/// Finds a holder that waits for the waiter, by way of transactions that are all older than it.
fn close_cycle(by_stuck: &HashMap<TxnId, Vec<&Wait>>, wait: &Wait) -> Option<Victim> {
    let mut seen = HashSet::default();
    let mut leads_back = |holder: &TxnId| {
        let mut ahead = vec![*holder];
        while let Some(txn) = ahead.pop() {
            let waits = by_stuck.get(&txn).filter(|_| seen.insert(txn));
            for next in waits.into_iter().flatten() {
                if next.waiter == wait.waiter || base::planted!("take-a-chain-for-a-cycle") {
                    return true;
                }
                if next.age() < wait.age() {
                    ahead.extend(&next.holders);
                }
            }
        }
        false
    };
    let (waiter, holder) = (wait.waiter, *wait.holders.iter().find(|it| leads_back(it))?);
    Some(Victim { waiter, holder })
}

#[cfg(test)]
mod tests {
    use base::Timestamp;

    use super::*;

    /// Reports that `waiter` waits for `holder` at a shard of its own; true if it must fail.
    fn fails(detector: &mut Detector, waiter: u32, holder: u32, now: Instant) -> bool {
        let txn = |start: u32| TxnId(Timestamp(start.into()));
        let reporter = Reporter::Shard(ShardId(waiter));
        let (waiter, holder) = (txn(waiter), txn(holder));
        let waits = vec![Wait {
            waiter,
            seniority: waiter,
            companions: Arc::default(),
            holders: vec![holder],
        }];
        !detector.victims(Waits { reporter, waits }, now).is_empty()
    }

    #[test]
    fn only_the_youngest_of_a_cycle_fails_and_not_those_queued_behind_it() {
        let (mut detector, now) = (Detector::default(), Instant::default());
        let waits = [(1, 2), (2, 3), (3, 1), (4, 1), (1, 2), (2, 3)];
        let failed = waits.map(|(waiter, holder)| fails(&mut detector, waiter, holder, now));
        assert_eq!(failed, [false, false, true, false, false, false]);
    }

    #[test]
    fn a_rerun_is_spared_if_its_first_run_was_the_older() {
        let [first_run, rival, rerun] = [1, 2, 3].map(|start| TxnId(Timestamp(start)));
        let waits = [(rerun, first_run, rival), (rival, rival, rerun)];
        let waits = waits.map(|(waiter, seniority, holder)| Wait {
            waiter,
            seniority,
            companions: Arc::default(),
            holders: vec![holder],
        });
        let report = Waits {
            reporter: Reporter::Shard(ShardId(0)),
            waits: waits.into(),
        };
        assert_eq!(
            Detector::default().victims(report, Instant::default()),
            [Victim {
                waiter: rival,
                holder: rerun
            }]
        );
    }

    #[test]
    fn a_wait_that_is_no_longer_reported_closes_no_cycle() {
        let (mut detector, now) = (Detector::default(), Instant::default());
        assert!(!fails(&mut detector, 1, 2, now));
        assert!(!fails(&mut detector, 2, 1, now + REPORT_LIFE));
    }
}

//! Finds cycles among the waits that shards report, and picks the youngest of each to fail. A
//! rerun counts as old as its first run, or else it could be picked for ever.
//!
//! A detector remembers nothing for long and saves nothing: waits that last are reported again.

use std::cell::RefCell;
use std::time::Duration;

use base::{HashMap, HashSet, Host, Instant, ShardId, TxnId};
use rpc::{Message, Method, Request, Server};
use serde::{Deserialize, Serialize};

/// How long a shard's report stands, unless a newer one replaces it.
const REPORT_LIFE: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    pub waiter: TxnId,
    /// The first of the waiter's runs.
    pub seniority: TxnId,
    pub holder: TxnId,
}

/// All of a shard's waits that are worth reporting.
#[derive(Serialize, Deserialize)]
pub struct Waits {
    pub shard: ShardId,
    pub waits: Vec<Wait>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Verdict {
    /// The reported waits that must be broken.
    pub victims: Vec<Wait>,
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
    reports: HashMap<ShardId, (Instant, Vec<Wait>)>,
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

    fn victims(&mut self, Waits { shard, waits }: Waits, now: Instant) -> Vec<Wait> {
        self.reports.retain(|_, (at, _)| now - *at < REPORT_LIFE);
        self.reports.insert(shard, (now, waits.clone()));
        let mut by_waiter = HashMap::<_, Vec<_>>::default();
        for wait in self.reports.values().flat_map(|(_, waits)| waits) {
            by_waiter.entry(wait.waiter).or_default().push(*wait);
        }
        let waits = waits.into_iter();
        waits
            .filter(|wait| closes_cycle(&by_waiter, *wait))
            .collect()
    }
}

/// Whether the holder waits for the waiter, by way of transactions that are all older than it.
fn closes_cycle(by_waiter: &HashMap<TxnId, Vec<Wait>>, wait: Wait) -> bool {
    let (mut ahead, mut seen) = (vec![wait.holder], HashSet::default());
    while let Some(txn) = ahead.pop() {
        if txn == wait.waiter {
            return true;
        }
        if seen.insert(txn) {
            let waits = by_waiter.get(&txn).into_iter().flatten();
            let older = waits.filter(|it| (it.seniority, txn) < (wait.seniority, wait.waiter));
            ahead.extend(older.map(|it| it.holder));
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use base::Timestamp;

    use super::*;

    /// Reports that `waiter` waits for `holder` at a shard of its own; true if it must fail.
    fn fails(detector: &mut Detector, waiter: u32, holder: u32, now: Instant) -> bool {
        let txn = |start: u32| TxnId(Timestamp(start.into()));
        let shard = ShardId(waiter);
        let (waiter, holder) = (txn(waiter), txn(holder));
        let waits = vec![Wait {
            waiter,
            seniority: waiter,
            holder,
        }];
        !detector.victims(Waits { shard, waits }, now).is_empty()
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
            holder,
        });
        let report = Waits {
            shard: ShardId(0),
            waits: waits.into(),
        };
        assert_eq!(
            Detector::default().victims(report, Instant::default()),
            [waits[1]]
        );
    }

    #[test]
    fn a_wait_that_is_no_longer_reported_closes_no_cycle() {
        let (mut detector, now) = (Detector::default(), Instant::default());
        assert!(!fails(&mut detector, 1, 2, now));
        assert!(!fails(&mut detector, 2, 1, now + REPORT_LIFE));
    }
}

//! Finds cycles among the waits that shards report, and picks the youngest of each to fail. A
//! retry counts as old as its first run, or else it could be picked for ever.
//!
//! Reports from different shards are of different moments, so a cycle among them may be a *phantom*
//! (Gligor and Shattuck, 1980). Such a cycle is only suspected, until each of its reporters has heard
//! of the suspicion and has then reported the same waits again. They all stood when it was raised.
//!
//! A detector remembers nothing for long and saves nothing: waits that last are reported again.

use std::cell::RefCell;
use std::iter;
use std::sync::Arc;
use std::time::Duration;

use base::{HashMap, HashSet, Host, Instant, ShardId, TxnId};
use rpc::{Link, Message, Method, Request, Server};
use serde::{Deserialize, Serialize};

/// How long a shard's report stands, unless a newer one replaces it.
const REPORT_LIFE: Duration = Duration::from_millis(300);
const DETECTOR_TIMEOUT: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub waiter: TxnId,
    /// The first of the waiter's runs.
    pub seniority: TxnId,
    /// What else holds locks for the waiter's session, and so cannot release them meanwhile.
    pub companions: Arc<[TxnId]>,
    pub holders: Vec<TxnId>,
    /// Whether those hold nothing yet, and are only ahead of it in a queue.
    pub is_deferring: bool,
}

/// A waiter that must fail, if it still waits for this holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Victim {
    pub waiter: TxnId,
    pub holder: TxnId,
    /// If so it does not fail, but goes ahead in its queue.
    pub is_deferring: bool,
}

impl Wait {
    /// Those whose locks are stuck for as long as this lasts.
    fn stuck(&self) -> impl Iterator<Item = TxnId> {
        let companions = self.companions.iter().copied();
        let companions = companions.filter(|_| !base::planted!("overlook-a-sessions-locks"));
        companions.chain([self.waiter])
    }

    fn edges(&self, reporter: Reporter) -> impl Iterator<Item = Edge> {
        (self.holders.iter()).map(move |&holder| Edge {
            reporter,
            waiter: self.waiter,
            holder,
            is_deferring: self.is_deferring,
        })
    }

    /// One that only defers counts as the youngest, since its cycle can be broken with no failure.
    fn age(&self) -> (bool, TxnId, TxnId) {
        (self.is_deferring, self.seniority, self.waiter)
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
    /// The waits were looked at after the detector had said this.
    pub answers: Option<Challenge>,
}

/// A detector's request for a fresh report. It counts the suspicions raised so far.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Challenge(u64);

#[derive(Default, Serialize, Deserialize)]
pub struct Verdict {
    pub victims: Vec<Victim>,
    /// A deadlock has just been found or suspected, at this shard or another.
    pub is_alert: bool,
    pub challenge: Option<Challenge>,
}

impl Message for Waits {
    const METHOD: Method = Method::Waits;
}

impl Request for Waits {
    type Reply = Verdict;
}

/// Reports to one detector at once. If that asks for a fresh report, `look_again` supplies it.
pub fn consult<F: FnOnce() -> Vec<Wait>>(
    detector: Link,
    report: &Waits,
    look_again: F,
) -> impl Future<Output = Verdict> + use<F> {
    let (reporter, first) = (report.reporter, detector.call(report, DETECTOR_TIMEOUT));
    async move {
        let mut verdict = first.await.unwrap_or_default();
        // A victim is told at once. The challenge will be made again.
        if verdict.challenge.is_some() && verdict.victims.is_empty() {
            let report = Waits {
                reporter,
                waits: look_again(),
                answers: verdict.challenge,
            };
            verdict = (detector.call(&report, DETECTOR_TIMEOUT).await).unwrap_or(verdict);
        }
        verdict
    }
}

pub fn serve_deadlock_detector(host: &Host, server: &Server) {
    let (host, detector) = (host.clone(), RefCell::new(Detector::default()));
    server.on_request(move |report: Waits, responder| {
        responder.reply(&detector.borrow_mut().judge(report, host.now()));
    });
}

/// One step of a cycle.
#[derive(Clone, Copy)]
struct Edge {
    reporter: Reporter,
    waiter: TxnId,
    holder: TxnId,
    is_deferring: bool,
}

/// A cycle that spans reporters.
struct Suspicion {
    raised: Challenge,
    cycle: Vec<Edge>,
    /// Those of its reporters that have yet to confirm it.
    awaited: Vec<Reporter>,
}

#[derive(Default)]
struct Detector {
    reports: HashMap<Reporter, (Instant, Vec<Wait>)>,
    /// Each is filed under its would-be victim, and lasts only while all of its edges are reported.
    suspicions: HashMap<TxnId, Suspicion>,
    latest: Challenge,
    last_cycle: Option<Instant>,
}

impl Detector {
    fn judge(&mut self, report: Waits, now: Instant) -> Verdict {
        let reporter = report.reporter;
        self.file(report, now);
        let cycles = self.cycles(reporter);
        if !cycles.is_empty() {
            self.last_cycle = Some(now);
        }
        let victims = cycles.into_iter().filter_map(|cycle| self.convict(cycle));
        let victims = victims.collect();
        let is_awaited = (self.suspicions.values()).any(|it| it.awaited.contains(&reporter));
        Verdict {
            victims,
            is_alert: self.last_cycle.is_some_and(|at| now - at < REPORT_LIFE),
            challenge: is_awaited.then_some(self.latest),
        }
    }

    /// Replaces the reporter's last report, and so confirms or clears suspicions.
    fn file(&mut self, report: Waits, now: Instant) {
        self.reports.retain(|_, (at, _)| now - *at < REPORT_LIFE);
        self.reports.insert(report.reporter, (now, report.waits));
        let stands = |edge: &Edge| {
            let mut waits = (self.reports.get(&edge.reporter).into_iter()).flat_map(|it| &it.1);
            waits.any(|it| it.waiter == edge.waiter && it.holders.contains(&edge.holder))
        };
        self.suspicions.retain(|_, suspicion| {
            if report.answers >= Some(suspicion.raised) {
                suspicion.awaited.retain(|it| *it != report.reporter);
            }
            suspicion.cycle.iter().all(stands)
        });
    }

    /// The cycles whose youngest waits at `reporter`.
    fn cycles(&self, reporter: Reporter) -> Vec<Vec<Edge>> {
        let mut by_stuck = ByStuck::default();
        for (&reporter, (_, waits)) in &self.reports {
            for wait in waits {
                (wait.stuck())
                    .for_each(|txn| by_stuck.entry(txn).or_default().push((reporter, wait)));
            }
        }
        let waits = self.reports[&reporter].1.iter();
        (waits.filter_map(|wait| close_cycle(&by_stuck, reporter, wait))).collect()
    }

    /// Returns the cycle's first waiter if it is surely deadlocked, and otherwise suspects it.
    fn convict(&mut self, cycle: Vec<Edge>) -> Option<Victim> {
        let Edge {
            reporter,
            waiter,
            holder,
            is_deferring,
        } = cycle[0];
        let is_sure = cycle.iter().all(|edge| edge.reporter == reporter)
            || (self.suspicions.get(&waiter)).is_some_and(|it| it.awaited.is_empty())
            || base::planted!("trust-a-stale-wait");
        if is_sure {
            self.suspicions.remove(&waiter);
            return Some(Victim {
                waiter,
                holder,
                is_deferring,
            });
        }
        self.suspicions.entry(waiter).or_insert_with(|| {
            self.latest.0 += 1;
            Suspicion {
                raised: self.latest,
                awaited: cycle.iter().map(|edge| edge.reporter).collect(),
                cycle,
            }
        });
        None
    }
}

/// The waits that keep each transaction from releasing its locks.
type ByStuck<'a> = HashMap<TxnId, Vec<(Reporter, &'a Wait)>>;

/// Finds a way from `wait` back to its waiter, through transactions that are all older than it.
/// The first edge is its own.
fn close_cycle(by_stuck: &ByStuck, reporter: Reporter, wait: &Wait) -> Option<Vec<Edge>> {
    // Each edge that has been reached, with the place in this list of the one that led to it.
    let mut reached = Vec::from_iter(wait.edges(reporter).map(|edge| (edge, None)));
    let (mut seen, mut place) = (HashSet::default(), 0);
    while let Some(&(Edge { holder, .. }, _)) = reached.get(place) {
        let waits = by_stuck.get(&holder).filter(|_| seen.insert(holder));
        for &(reporter, next) in waits.into_iter().flatten() {
            if next.waiter == wait.waiter || base::planted!("take-a-chain-for-a-cycle") {
                let way_back = iter::successors(Some(place), |&it| reached[it].1);
                let mut cycle = Vec::from_iter(way_back.map(|it| reached[it].0));
                cycle.reverse();
                return Some(cycle);
            }
            if next.age() < wait.age() {
                reached.extend(next.edges(reporter).map(|edge| (edge, Some(place))));
            }
        }
        place += 1;
    }
    None
}

#[cfg(test)]
mod tests {
    use base::Timestamp;

    use super::*;

    /// Reports that `waiter` waits for `holder` at a shard of its own, and answers any challenge; true if it must fail.
    fn fails(detector: &mut Detector, waiter: u32, holder: u32, now: Instant) -> bool {
        let txn = |start: u32| TxnId(Timestamp(start.into()));
        let reporter = Reporter::Shard(ShardId(waiter));
        let (waiter, holder) = (txn(waiter), txn(holder));
        let waits = vec![Wait {
            waiter,
            seniority: waiter,
            companions: Arc::default(),
            holders: vec![holder],
            is_deferring: false,
        }];
        let report = |answers| Waits {
            reporter,
            waits: waits.clone(),
            answers,
        };
        let mut verdict = detector.judge(report(None), now);
        if verdict.challenge.is_some() {
            verdict = detector.judge(report(verdict.challenge), now);
        }
        !verdict.victims.is_empty()
    }

    #[test]
    fn only_the_youngest_of_a_cycle_fails_and_not_those_queued_behind_it() {
        let (mut detector, now) = (Detector::default(), Instant::default());
        let waits = [
            (1, 2),
            (2, 3),
            (3, 1),
            (4, 1),
            (1, 2),
            (2, 3),
            (4, 1),
            (3, 1),
        ];
        let failed = waits.map(|(waiter, holder)| fails(&mut detector, waiter, holder, now));
        assert_eq!(
            failed,
            [false, false, false, false, false, false, false, true]
        );
    }

    #[test]
    fn a_retry_is_spared_if_its_first_run_was_the_older() {
        let [first_run, rival, retry] = [1, 2, 3].map(|start| TxnId(Timestamp(start)));
        let waits = [(retry, first_run, rival), (rival, rival, retry)];
        let waits = waits.map(|(waiter, seniority, holder)| Wait {
            waiter,
            seniority,
            companions: Arc::default(),
            holders: vec![holder],
            is_deferring: false,
        });
        let report = Waits {
            reporter: Reporter::Shard(ShardId(0)),
            waits: waits.into(),
            answers: None,
        };
        assert_eq!(
            Detector::default()
                .judge(report, Instant::default())
                .victims,
            [Victim {
                waiter: rival,
                holder: retry,
                is_deferring: false,
            }]
        );
    }

    #[test]
    fn a_wait_that_is_no_longer_reported_closes_no_cycle() {
        let (mut detector, now) = (Detector::default(), Instant::default());
        assert!(!fails(&mut detector, 1, 2, now));
        assert!(!fails(&mut detector, 2, 1, now + REPORT_LIFE));
        assert!(detector.suspicions.is_empty());
    }
}

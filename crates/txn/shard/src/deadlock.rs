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
use std::rc::Rc;
use std::time::Duration;

use base::{HashMap, HashSet, Host, Instant, TxnId};
use protocol::deadlock::{Challenge, ListWaits, Reporter, Verdict, Victim, Wait, Waits};
use rpc::Server;

/// How long a shard's report stands, unless a newer one replaces it.
const REPORT_LIFE: Duration = Duration::from_millis(300);

pub fn serve_deadlock_detector(host: &Host, server: &Server) {
    let (host, detector) = (host.clone(), Rc::new(RefCell::new(Detector::default())));
    let (clock, asked) = (host.clone(), detector.clone());
    server.on_request(move |ListWaits, responder| {
        responder.reply(&asked.borrow().waits_at_coordinators(clock.now()));
    });
    server.on_request(move |report: Waits, responder| {
        responder.reply(&detector.borrow_mut().judge(report, host.now()));
    });
}

fn edges(wait: &Wait, reporter: Reporter) -> impl Iterator<Item = Edge> {
    (wait.holders.iter()).map(move |&holder| Edge {
        reporter,
        waiter: wait.waiter,
        holder,
        is_deferring: wait.is_deferring,
    })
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
    fn waits_at_coordinators(&self, now: Instant) -> Vec<Wait> {
        let current = (self.reports.iter()).filter(|(from, (at, _))| {
            matches!(from, Reporter::Waiter(_)) && now - *at < REPORT_LIFE
        });
        current.flat_map(|(_, (_, waits))| waits.clone()).collect()
    }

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
    let mut reached = Vec::from_iter(edges(wait, reporter).map(|edge| (edge, None)));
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
                reached.extend(edges(next, reporter).map(|edge| (edge, Some(place))));
            }
        }
        place += 1;
    }
    None
}

#[cfg(test)]
mod tests {
    use base::Timestamp;

    use std::sync::Arc;

    use base::ShardId;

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

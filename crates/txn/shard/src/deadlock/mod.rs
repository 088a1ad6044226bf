//! The deadlock detector that runs on each oracle node.
//!
//! The node's one thread also serves timestamps and decisions, so it only puts each report in an
//! inbox, in place of that reporter's last. Once a *tick*, another thread takes all that is there,
//! [searches](cycles) the waits once, and [judges](detector) them. Each report is answered after its
//! tick, and a reporter sends no other meanwhile. So a detector that falls behind is sent less.

mod cycles;
mod detector;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use base::{Host, Signal};
use protocol::deadlock::{ListWaits, Report, Reporter, Verdict, Wait};
use rpc::{Responder, Server};

use self::detector::Detector;

/// The least time between the starts of two ticks.
const TICK: Duration = Duration::from_millis(4);

/// What waits for the next tick.
#[derive(Default)]
struct Inbox {
    reports: RefCell<BTreeMap<Reporter, (Report, Responder<Verdict>)>>,
    listings: RefCell<Vec<Responder<Vec<Wait>>>>,
    filled: Signal,
}

impl Inbox {
    fn put(&self, report: Report, responder: Responder<Verdict>) {
        let mut reports = self.reports.borrow_mut();
        // A leader of release 0.5.0 awaits no answer, and so could displace its every confirmation.
        if (reports.get(&report.reporter())).is_some_and(|(it, _)| it.answers() > report.answers())
        {
            return responder.reply(&Verdict::default());
        }
        if let Some((_, displaced)) = reports.insert(report.reporter(), (report, responder)) {
            displaced.reply(&Verdict::default());
        }
        self.filled.notify();
    }

    fn is_empty(&self) -> bool {
        self.reports.borrow().is_empty() && self.listings.borrow().is_empty()
    }
}

pub fn serve_deadlock_detector(host: &Host, server: &Server) {
    let inbox = Rc::new(Inbox::default());
    let [listing, grouped, listed] = [(); 3].map(|()| inbox.clone());
    server.on_request(move |ListWaits, responder| {
        listing.listings.borrow_mut().push(responder);
        listing.filled.notify();
    });
    server.on_request(move |report, responder| grouped.put(Report::Grouped(report), responder));
    server.on_request(move |report, responder| listed.put(Report::V8(report), responder));
    host.spawn(keep_judging(host.clone(), inbox));
}

async fn keep_judging(host: Host, inbox: Rc<Inbox>) {
    let mut detector = Detector::default();
    loop {
        inbox.filled.wait_until(|| !inbox.is_empty()).await;
        let (reports, responders): (Vec<_>, Vec<_>) = inbox.reports.take().into_values().unzip();
        let began = host.now();
        let judging = host.offload(move || (detector.judge(reports, began), detector));
        let verdicts;
        (verdicts, detector) = judging.await;
        detector.note_busy(host.now() - began);
        for (responder, verdict) in responders.into_iter().zip(verdicts) {
            responder.reply(&verdict);
        }
        for responder in inbox.listings.take() {
            responder.reply(&detector.waits_at_coordinators());
        }
        host.sleep_until(began + TICK).await;
    }
}

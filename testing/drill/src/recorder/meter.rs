//! Counts what is too frequent to record one by one: the load's operations, and all errors.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::{Arc, Mutex, MutexGuard};

use workload::connection::Error;
use workload::quillpay::{Event, Operation, Outcome};
use workload::{Histogram, Target};

use crate::record::{BROKEN, Errors, INTERRUPTED, SILENT, Span, Tick};

/// Insufficient funds, and a repeated posting that had already committed, are Quillpay's business.
const EXPECTED_CLASS: &str = "23";

#[derive(Default)]
pub struct Meter(Mutex<Counts>);

#[derive(Default)]
struct Counts {
    commits: u64,
    audits: u64,
    latency: Histogram,
    errors: BTreeMap<(usize, String), u64>,
}

impl Meter {
    /// Counts the errors of every client of `target`.
    pub fn watch(self: &Arc<Self>, target: Target) -> Target {
        let (meter, coordinators) = (self.clone(), target.coordinators().to_vec());
        target.watched_by(move |address, error| {
            let coordinator = coordinators.iter().position(|it| it == address);
            if let (Some(coordinator), Some(code)) = (coordinator, code(error)) {
                let key = (coordinator, code.to_owned());
                *meter.counts().errors.entry(key).or_default() += 1;
            }
        })
    }

    pub fn count(&self, event: &Event) {
        let succeeded = u64::from(event.outcome == Outcome::Acknowledged);
        let mut counts = self.counts();
        match event.operation {
            Operation::Post(_) => {
                counts.commits += succeeded;
                counts.latency.record(event.ended - event.due);
            }
            Operation::Audit => counts.audits += succeeded,
            Operation::Read { .. } => {}
        }
    }

    /// All that has been counted since the last time.
    pub fn take(&self, span: Span) -> Tick {
        let counts = std::mem::take(&mut *self.counts());
        let latency = counts.latency.percentiles();
        let errors = counts.errors.into_iter();
        let errors = errors.map(|((coordinator, code), count)| Errors {
            coordinator,
            code,
            count,
        });
        Tick {
            span,
            commits: counts.commits,
            audits: counts.audits,
            p50_ms: latency.p50_ms,
            p99_ms: latency.p99_ms,
            errors: errors.collect(),
        }
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().expect("no client panicked")
    }
}

fn code(error: &Error) -> Option<&str> {
    match error {
        Error::Server(error) if error.code == "40001" && !error.message.contains("concurrent") => {
            Some(INTERRUPTED)
        }
        Error::Server(error) | Error::Fatal(error) => {
            Some(error.code.as_str()).filter(|code| !code.starts_with(EXPECTED_CLASS))
        }
        Error::Io(error) if error.kind() == ErrorKind::TimedOut => Some(SILENT),
        Error::Io(_) => Some(BROKEN),
        Error::Unexpected(_) => None,
    }
}

//! Looks for the anomalies that snapshot isolation with real-time order forbids.
//!
//! This takes no timestamp on trust: `adya` infers who depended on whom from the lists alone, and
//! searches that graph for cycles.

use adya::history::{Interner, Mop, Op, OpType, ReadValue, Scalar};
use adya::{History, Opts, Valid, Workload};

use super::{Promise, Violation};
use crate::record::{Closing, Ending, Record, Step, Transaction};

const MODEL: &str = "strong-snapshot-isolation";
/// What `adya` lists among the anomalies, though it is only a remark on its own search.
const REMARKS: [&str; 2] = ["empty-transaction-graph", "cycle-search-timeout"];

pub fn check(record: &Record) -> Vec<Violation> {
    let last_read = record.closing.as_ref().map(Closing::as_transaction);
    let all: Vec<_> = record.transactions.iter().chain(&last_read).collect();
    let history = history(&all);
    let options = Opts {
        models: vec![MODEL.into()],
        ..Opts::default()
    };
    let report = adya::check(&history, Workload::ListAppend, &options);
    if report.valid != Valid::False {
        return Vec::new();
    }
    let anomalies = report.anomalies.into_values().flatten();
    let anomalies = anomalies.filter(|anomaly| !REMARKS.contains(&anomaly.kind.as_str()));
    let violations = anomalies.map(|anomaly| {
        let needs_real_time = anomaly.kind.contains("realtime") || anomaly.kind.contains("strong");
        let promise = if needs_real_time {
            Promise::InOrder
        } else {
            Promise::Whole
        };
        let first = anomaly.ops.iter().min();
        let culprit = first.and_then(|&op| history.ops.get(op as usize)?.process);
        let during = culprit.map(|number| all[number as usize].span);
        promise.broken(during, format!("{}: {}", anomaly.kind, anomaly.explanation))
    });
    violations.collect()
}

/// Each transaction is a process of its own, with one operation as it begins and one as it ends.
fn history(transactions: &[&Transaction]) -> History {
    let mut interner = Interner::default();
    let mut ops = Vec::new();
    for (number, transaction) in (0..).zip(transactions) {
        let ending = match transaction.ending {
            Ending::Committed => OpType::Ok,
            Ending::Refused => OpType::Fail,
            Ending::Unknown => OpType::Info,
        };
        let span = transaction.span;
        for (kind, at) in [(OpType::Invoke, span.began), (ending, span.ended)] {
            let steps = transaction.steps.iter();
            ops.push(Op {
                index: 0,
                kind,
                process: Some(number),
                value: steps.map(|it| translate(it, kind, &mut interner)).collect(),
                time: Some((at.0 as i64).saturating_mul(1000)),
            });
        }
    }
    // Within one microsecond the order is not known, so such transactions must overlap.
    ops.sort_by_key(|op| (op.time, op.kind != OpType::Invoke));
    for (index, op) in (0..).zip(&mut ops) {
        op.index = index;
    }
    History::from_ops(ops, interner)
}

fn translate(step: &Step, kind: OpType, interner: &mut Interner) -> Mop {
    let mut id = |number: &i64| interner.intern(Scalar::Int(*number));
    match step {
        Step::Append { list, element } => Mop::Append {
            key: id(list),
            value: id(element),
        },
        Step::Read { list, elements } => Mop::Read {
            key: id(list),
            value: match kind {
                OpType::Ok => ReadValue::List(elements.iter().map(id).collect()),
                _ => ReadValue::Nil,
            },
        },
    }
}

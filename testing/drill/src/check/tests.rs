//! Each check can fail: a sound record is doctored in one way, and the right promise breaks.

use super::Promise::*;
use super::*;
use crate::record::*;

const A: i64 = 0;
const B: i64 = 1;

fn seconds(began: u64, ended: u64) -> Span {
    Moment(began * 1_000_000).until(Moment(ended * 1_000_000))
}

fn append(list: i64, element: i64) -> Step {
    Step::Append { list, element }
}

fn read(list: i64, elements: &[i64]) -> Step {
    let elements = elements.to_vec();
    Step::Read { list, elements }
}

/// With no timestamps, so that only the order of the lists and of real time can convict it.
fn committed(span: Span, steps: &[Step]) -> Transaction {
    Transaction {
        span,
        coordinator: 0,
        steps: steps.to_vec(),
        ending: Ending::Committed,
        snapshot: None,
        commit: None,
    }
}

fn probe(span: Span, did: Did) -> Probe {
    let coordinator = 0;
    Probe {
        span,
        coordinator,
        did,
    }
}

fn history(transactions: Vec<Transaction>, last_a: &[i64], last_b: &[i64]) -> Record {
    Record {
        opening: Opening {
            coordinators: vec!["one".into(), "two".into()],
            shards: vec![0],
            load: String::new(),
        },
        transactions,
        ticks: vec![Tick {
            span: seconds(0, 100),
            ..Tick::default()
        }],
        closing: Some(Closing {
            span: seconds(100, 101),
            lists: vec![last_a.to_vec(), last_b.to_vec()],
            ..Closing::default()
        }),
        ..Record::default()
    }
}

/// A writer of both lists, and a reader after it.
fn sound() -> Record {
    let mut writer = committed(seconds(1, 2), &[append(A, 1), append(B, 2)]);
    (writer.snapshot, writer.commit) = (Some(10), Some(20));
    let mut reader = committed(seconds(3, 4), &[read(A, &[1]), read(B, &[2])]);
    reader.snapshot = Some(30);
    let mut record = history(vec![writer, reader], &[1], &[2]);
    let total = Some(0);
    record
        .probes
        .push(probe(seconds(3, 4), Did::Read { total }));
    record
}

fn having(record: &Record, standing: Standing) -> Vec<Promise> {
    let verdicts = check(record).verdicts.into_iter();
    let chosen = verdicts.filter(|verdict| verdict.standing == standing);
    chosen.map(|verdict| verdict.promise).collect()
}

fn broken_by(doctor: impl FnOnce(&mut Record)) -> Vec<Promise> {
    let mut record = sound();
    doctor(&mut record);
    having(&record, Standing::Broken)
}

fn closing(record: &mut Record) -> &mut Closing {
    record.closing.as_mut().unwrap()
}

mod isolation_anomalies;
mod promises;
mod recoveries;

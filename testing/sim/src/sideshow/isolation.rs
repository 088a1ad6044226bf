//! READ COMMITTED and SERIALIZABLE, judged without trusting any timestamp.
//!
//! Clients read lists and append to them, and `adya` searches the dependencies that this reveals
//! for cycles. Serializable clients also take *tickets*, each numbered one more than a range of rows
//! had, so that a phantom shows as a number given twice.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use adya::history::{Interner, Mop, Op, OpType, ReadValue, Scalar};
use adya::{History, Opts, Workload};
use async_trait::async_trait;
use simhost::Random;

use super::{Bill, Halt, Sideshow, Stage, and_perhaps_costly, demand};
use crate::client::Reply;

pub const READ_COMMITTED: Bill = Bill {
    name: "read-committed",
    catches: &["keep-the-first-statements-snapshot", "reuse-a-stay"],
    make: |random| Lists::at(Level::ReadCommitted, random),
};

pub const SERIALIZABLE: Bill = Bill {
    name: "serializable",
    catches: &["tell-of-no-watcher", "verify-past-a-prepared-row"],
    make: |random| Lists::at(Level::Serializable, random),
};

const MAX_STEPS: u64 = 4;
const DESKS: i64 = 2;
/// What `adya` lists among the anomalies, though it is only a remark on its own search.
const REMARKS: [&str; 2] = ["empty-transaction-graph", "cycle-search-timeout"];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Level {
    ReadCommitted,
    Serializable,
}

struct Lists {
    level: Level,
    lists: i64,
    transactions: RefCell<Vec<Transaction>>,
    /// Numbers the elements, the tickets, and each transaction's beginning and end.
    counter: Cell<i64>,
    /// Each list with each element whose commit has been acknowledged.
    acknowledged: RefCell<Vec<(i64, i64)>>,
}

struct Transaction {
    began: i64,
    steps: Vec<Step>,
    has_asked_to_commit: bool,
    committed: Option<i64>,
    /// The commit timestamp, of a serializable writer that has learned it.
    timestamp: Option<i64>,
}

#[derive(Clone)]
enum Step {
    Append(i64, i64),
    Read(i64, Vec<i64>),
}

impl Lists {
    fn at(level: Level, random: &Random) -> Box<dyn Sideshow> {
        Box::new(Self {
            level,
            lists: random.pick(&[2, 3, 6]),
            transactions: RefCell::default(),
            counter: Cell::default(),
            acknowledged: RefCell::default(),
        })
    }

    fn next_number(&self) -> i64 {
        self.counter.update(|number| number + 1);
        self.counter.get()
    }

    /// Runs a transaction that appends to each list of `plan` that is marked so, and reads the others.
    async fn transact(&self, stage: &mut Stage<'_>, plan: Vec<(i64, bool)>) -> Result<(), Halt> {
        let place = self.transactions.borrow().len();
        let note =
            |change: &dyn Fn(&mut Transaction)| change(&mut self.transactions.borrow_mut()[place]);
        self.transactions.borrow_mut().push(Transaction {
            began: self.next_number(),
            steps: Vec::new(),
            has_asked_to_commit: false,
            committed: None,
            timestamp: None,
        });
        let mut must_see = self.acknowledged.borrow().clone();
        stage.client.execute(self.level.begin()).await?;
        let mut appended = Vec::new();
        for (list, appends) in plan {
            let row = any_way_to(list, stage.random);
            if appends {
                let element = self.next_number();
                note(&|it| it.steps.push(Step::Append(list, element)));
                let append = format!("UPDATE lists SET items = items || ' {element}' WHERE {row}");
                let append = append + &and_perhaps_costly("length(items)", stage.random);
                let count = stage.client.execute(&append).await?.count();
                demand(count == 1, || format!("{append} changed {count} rows"))?;
                appended.push((list, element));
                continue;
            }
            if self.level == Level::ReadCommitted {
                must_see = self.acknowledged.borrow().clone();
            }
            let order = stage.random.pick(&["", "ORDER BY id DESC LIMIT 1"]);
            let read = format!("SELECT items FROM lists WHERE {row} {order}");
            let elements = elements(&stage.client.execute(&read).await?);
            let missed = must_see
                .iter()
                .find(|(of, it)| *of == list && !elements.contains(it));
            demand(missed.is_none(), || {
                format!("{read} missed {missed:?}, which was acknowledged")
            })?;
            note(&|it| it.steps.push(Step::Read(list, elements.clone())));
        }
        note(&|it| it.has_asked_to_commit = true);
        let commit = stage.client.execute("COMMIT").await;
        if commit.as_ref().is_err_and(|it| it.state() == Some("40001")) {
            note(&|it| it.has_asked_to_commit = false);
        }
        commit?;
        note(&|it| it.committed = Some(self.next_number()));
        self.acknowledged.borrow_mut().extend(&appended);
        if self.level == Level::Serializable && !appended.is_empty() {
            let ask = "SELECT ledgerline.last_commit_timestamp()";
            let timestamp = stage.client.integer(ask).await?;
            note(&|it| it.timestamp = Some(timestamp));
        }
        Ok(())
    }

    async fn take_ticket(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let desk = stage.random.within(1..=DESKS as u64);
        let count = stage.random.pick(&[
            format!("SELECT count(*) FROM tickets WHERE desk = {desk}"),
            format!("SELECT count(*) FROM tickets WHERE desk + 0 = {desk}"),
            format!("SELECT number + 1 FROM tickets WHERE desk = {desk} ORDER BY number DESC, id DESC LIMIT 1"),
        ]);
        stage.client.execute(self.level.begin()).await?;
        let (number, id) = (stage.client.integer(&count).await?, self.next_number());
        let take = format!("INSERT INTO tickets VALUES ({desk}, {number}, {id}); COMMIT");
        stage.client.execute(&take).await?;
        Ok(())
    }

    /// Writers are serial in the order of their commit timestamps, so none has missed an element
    /// that committed below its own. A cycle would show that only if a reader came in between.
    fn check_commit_order(&self) -> Result<(), Halt> {
        let transactions = self.transactions.borrow();
        let mut writers = Vec::from_iter(transactions.iter().filter(|it| it.timestamp.is_some()));
        writers.sort_by_key(|it| it.timestamp);
        let mut appended = Vec::new();
        for step in writers.into_iter().flat_map(|it| &it.steps) {
            match step {
                Step::Append(list, element) => appended.push((list, element)),
                Step::Read(list, seen) => {
                    let missed = (appended.iter()).find(|it| it.0 == list && !seen.contains(it.1));
                    demand(missed.is_none(), || {
                        format!("a writer missed {missed:?}, which committed before it")
                    })?;
                }
            }
        }
        Ok(())
    }

    fn check_cycles(&self) -> Result<(), Halt> {
        let model = match self.level {
            Level::ReadCommitted => "read-committed",
            Level::Serializable => "strict-serializable",
        };
        let options = Opts {
            models: vec![model.into()],
            ..Opts::default()
        };
        let report = adya::check(
            &history(&self.transactions.borrow()),
            Workload::ListAppend,
            &options,
        );
        let mut anomalies = report.anomalies.into_values().flatten();
        let anomaly = anomalies.find(|anomaly| !REMARKS.contains(&anomaly.kind.as_str()));
        let anomaly = anomaly.filter(|_| report.valid == adya::Valid::False);
        demand(anomaly.is_none(), || {
            anomaly
                .map(|it| format!("{}: {}", it.kind, it.explanation))
                .unwrap_or_default()
        })
    }
}

#[async_trait(?Send)]
impl Sideshow for Lists {
    async fn open(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let lists = (1..=self.lists).map(|list| format!("INSERT INTO lists VALUES ({list}, '')"));
        let tickets = (1..=DESKS).map(|desk| format!("INSERT INTO tickets VALUES ({desk}, 0, 0)"));
        let tables = [
            "CREATE TABLE lists (id int PRIMARY KEY, items text)",
            "CREATE TABLE tickets (desk int, number int, id int, PRIMARY KEY (desk, number, id))",
        ];
        for statement in tables
            .map(String::from)
            .into_iter()
            .chain(lists)
            .chain(tickets)
        {
            stage.client.execute(&statement).await?;
        }
        Ok(())
    }

    async fn act(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        let random = stage.random;
        if self.level == Level::Serializable && random.chance(0.25) {
            return self.take_ticket(stage).await;
        }
        let writing = random.pick(&[0.0, 0.4, 0.4]);
        let step = |_| {
            (
                random.within(1..=self.lists as u64) as i64,
                random.chance(writing),
            )
        };
        let plan = (0..random.within(1..=MAX_STEPS)).map(step).collect();
        self.transact(stage, plan).await
    }

    async fn judge(&self, stage: &mut Stage<'_>) -> Result<(), Halt> {
        self.transact(stage, (1..=self.lists).map(|list| (list, false)).collect())
            .await?;
        let tickets = stage
            .client
            .execute("SELECT desk, number FROM tickets")
            .await?
            .integers();
        let distinct: BTreeSet<_> = tickets.iter().collect();
        demand(distinct.len() == tickets.len(), || {
            format!("a ticket was given twice: {tickets:?}")
        })?;
        self.check_commit_order()?;
        self.check_cycles()
    }
}

impl Level {
    fn begin(self) -> &'static str {
        match self {
            Self::ReadCommitted => "BEGIN ISOLATION LEVEL READ COMMITTED",
            Self::Serializable => "BEGIN ISOLATION LEVEL SERIALIZABLE",
        }
    }
}

/// A condition that finds a list by its key, within a range of keys, or in the whole table.
fn any_way_to(list: i64, random: &Random) -> String {
    let by_key = format!("id = {list}");
    let others = [
        format!("id BETWEEN {list} AND {list}"),
        format!("id + 0 = {list}"),
    ];
    if random.chance(0.7) {
        by_key
    } else {
        random.pick(&others)
    }
}

fn elements(reply: &Reply) -> Vec<i64> {
    let words = reply
        .rows
        .iter()
        .flatten()
        .flatten()
        .flat_map(|items| items.split_whitespace());
    words
        .map(|word| word.parse().expect("a list holds numbers"))
        .collect()
}

/// Each transaction is a process of its own, with one operation as it begins and one as it ends.
fn history(transactions: &[Transaction]) -> History {
    let (mut interner, mut ops) = (Interner::default(), Vec::new());
    for (process, transaction) in (0..).zip(transactions) {
        let ending = match (transaction.committed, transaction.has_asked_to_commit) {
            (Some(at), _) => (OpType::Ok, at),
            (None, true) => (OpType::Info, transaction.began),
            (None, false) => (OpType::Fail, transaction.began),
        };
        for (kind, at) in [(OpType::Invoke, transaction.began), ending] {
            let mut id = |number: &i64| interner.intern(Scalar::Int(*number));
            let translate = |step: &Step| match step {
                Step::Append(list, element) => Mop::Append {
                    key: id(list),
                    value: id(element),
                },
                Step::Read(list, elements) => Mop::Read {
                    key: id(list),
                    value: match kind {
                        OpType::Ok => ReadValue::List(elements.iter().map(&mut id).collect()),
                        _ => ReadValue::Nil,
                    },
                },
            };
            let value = transaction.steps.iter().map(translate).collect();
            ops.push(Op {
                index: 0,
                kind,
                process: Some(process),
                value,
                time: Some(at),
            });
        }
    }
    ops.sort_by_key(|op| op.time);
    for (index, op) in (0..).zip(&mut ops) {
        op.index = index;
    }
    History::from_ops(ops, interner)
}

//! The witnesses of isolation: transactions that read lists and append to them.
//!
//! A list remembers the order of its writers, so every read shows exactly whom it saw. All clients
//! work on a few lists at once, and move on together before those grow long.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::LocalSet;
use workload::connection::{Error, Reply};
use workload::{Failure, TcpConnection};

use super::tables::LISTS;
use super::{Scene, Witness};
use crate::record::{Ending, Entry, Step, Transaction};

const CLIENTS_PER_COORDINATOR: usize = 2;
const LISTS_IN_USE: i64 = 12;
const APPENDS_PER_LIST: i64 = 24;
const MAX_STEPS: usize = 4;
const PAUSE: Duration = Duration::from_millis(5);

pub fn start(scene: &Arc<Scene>, tasks: &LocalSet) {
    let last_element = Rc::new(Cell::new(0));
    for number in 0..scene.target.coordinators().len() * CLIENTS_PER_COORDINATOR {
        tasks.spawn_local(Witness::new(scene, number).use_lists(last_element.clone()));
    }
}

impl Witness {
    async fn use_lists(mut self, last_element: Rc<Cell<i64>>) {
        while self.scene.goes_on_after(PAUSE).await {
            let transaction = self.transact(draw(&last_element)).await;
            self.scene.entries.add(Entry::Transaction(transaction));
        }
    }

    async fn transact(&mut self, mut steps: Vec<Step>) -> Transaction {
        let clock = self.scene.clock;
        let began = clock.now();
        let attempt = self.attempt(async |connection| {
            let snapshot = run(connection, &mut steps).await?;
            let span = clock.since(began);
            // It has committed, whatever becomes of this question.
            let asked = "SELECT ledgerline.last_commit_timestamp()";
            let commit = connection.query(asked).await.and_then(|it| it.integers());
            Ok((span, snapshot, commit.ok().map(|[it]| it as u64)))
        });
        let (ending, span, snapshot, commit) = match attempt.await {
            Ok((span, snapshot, commit)) => (Ending::Committed, span, Some(snapshot), commit),
            Err(Failure::Aborted(_)) => (Ending::Refused, clock.since(began), None, None),
            Err(_) => (Ending::Unknown, clock.since(began), None, None),
        };
        let is_append = |step: &Step| matches!(step, Step::Append { .. });
        if ending != Ending::Committed {
            steps.retain(is_append);
        }
        Transaction {
            span,
            coordinator: self.coordinator,
            ending,
            snapshot,
            commit: commit.filter(|_| steps.iter().any(is_append)),
            steps,
        }
    }
}

fn draw(last_element: &Cell<i64>) -> Vec<Step> {
    let first = last_element.get() / APPENDS_PER_LIST;
    let some_list = |_| (first + fastrand::i64(0..LISTS_IN_USE)) % LISTS;
    let mut lists: Vec<_> = (0..fastrand::usize(1..=MAX_STEPS)).map(some_list).collect();
    // In order, so that the witnesses cannot deadlock.
    lists.sort_unstable();
    let step = |list| {
        if fastrand::bool() {
            let elements = Vec::new();
            return Step::Read { list, elements };
        }
        let element = last_element.get() + 1;
        last_element.set(element);
        Step::Append { list, element }
    };
    lists.into_iter().map(step).collect()
}

/// Commits the steps, in one round trip or in many. Fills in the reads, and returns the snapshot.
async fn run(connection: &mut TcpConnection, steps: &mut [Step]) -> Result<u64, Error> {
    let mut statements = vec!["BEGIN".to_owned()];
    statements.extend(steps.iter().map(sql));
    statements.extend(["SELECT ledgerline.snapshot_timestamp()", "COMMIT"].map(String::from));
    if fastrand::bool() {
        statements = vec![statements.join("; ")];
    }
    let mut all = Reply::default();
    for statement in statements {
        let reply = connection.query(&statement).await?;
        all.rows.extend(reply.rows);
        all.tags.extend(reply.tags);
    }
    understand(&all, steps).ok_or_else(|| Error::Unexpected(format!("{all:?} to {steps:?}")))
}

fn sql(step: &Step) -> String {
    match step {
        Step::Read { list, .. } => format!("SELECT elements FROM drill_lists WHERE id = {list}"),
        Step::Append { list, element } => {
            format!("UPDATE drill_lists SET elements = elements || ' {element}' WHERE id = {list}")
        }
    }
}

fn understand(reply: &Reply, steps: &mut [Step]) -> Option<u64> {
    let mut values = reply.rows.iter().map(|row| row.first()?.as_deref());
    for (step, tag) in steps.iter_mut().zip(reply.tags.iter().skip(1)) {
        match (step, tag.as_str()) {
            (Step::Read { elements, .. }, "SELECT 1") => *elements = parse(values.next()??)?,
            (Step::Append { .. }, "UPDATE 1") => {}
            _ => return None,
        }
    }
    let snapshot = values.next()??.parse().ok();
    snapshot.filter(|_| reply.tags.last().is_some_and(|tag| tag == "COMMIT"))
}

pub fn parse(elements: &str) -> Option<Vec<i64>> {
    let elements = elements.split_whitespace();
    elements.map(|element| element.parse().ok()).collect()
}

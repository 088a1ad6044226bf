//! The witnesses that time a recovery, and the one that asks for timestamps.
//!
//! Each coordinator moves money within a pair of rows without a pause, so whenever it is struck it
//! is very likely in the middle of a commit. The others read those rows and contend for them.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::task::LocalSet;
use workload::TcpConnection;
use workload::connection::{Error, Statement};

use super::tables::{BALANCE, COUNT, MOVE, NOW, TOTAL};
use super::{Scene, Witness};
use crate::record::{Did, Entry, Moment, Probe, Stamp};

const COMMIT_PAUSE: Duration = Duration::from_millis(20);
const CONTEND_PAUSE: Duration = Duration::from_millis(20);
const READ_PAUSE: Duration = Duration::from_millis(5);
const STAMP_PAUSE: Duration = Duration::from_millis(3);

pub fn start(scene: &Arc<Scene>, tasks: &LocalSet) {
    let witness = |number| Witness::new(scene, number);
    for (index, shard) in scene.layout.shards.iter().enumerate() {
        for (number, row) in (index..).zip(shard.counters) {
            tasks.spawn_local(witness(number).commit_on_shard(index, row));
        }
    }
    for (number, &pair) in scene.layout.pairs.iter().enumerate() {
        tasks.spawn_local(witness(number).keep_busy(pair));
        tasks.spawn_local(witness(number + 1).contend(pair));
        tasks.spawn_local(witness(number).read_pairs());
        tasks.spawn_local(witness(number).ask_the_time());
    }
}

impl Witness {
    async fn commit_on_shard(mut self, index: usize, row: i64) {
        let shard = self.scene.layout.shards[index].id;
        while self.scene.goes_on_after(COMMIT_PAUSE).await {
            let began = self.scene.clock.now();
            let counted = self.attempt(async |connection| {
                connection.enqueue(&COUNT, &[row])?;
                expect_updates(&connection.sync().await?.tags)
            });
            if counted.await.is_ok() {
                self.note(began, Did::Commit { shard });
                self.scene.commits[index].fetch_add(1, Ordering::Relaxed);
            }
        }
    }

    async fn keep_busy(mut self, pair: [i64; 2]) {
        while self.scene.goes_on() {
            let moved = self.attempt(async |connection| move_money(connection, pair).await);
            let _may_lose = moved.await;
        }
    }

    /// Times a writer until it has committed. It reads first, or else it would only add to the rows
    /// beside their other writer, and never need their locks.
    async fn contend(mut self, [payee, payer]: [i64; 2]) {
        let read_and_move = async |connection: &mut TcpConnection| {
            connection.enqueue(&BALANCE, &[payee])?;
            connection.enqueue(&MOVE, &[1, payee])?;
            connection.enqueue(&MOVE, &[-1, payer])?;
            expect_updates(&connection.sync().await?.tags[1..])
        };
        while self.scene.goes_on_after(CONTEND_PAUSE).await {
            let began = self.scene.clock.now();
            while self.scene.goes_on() && self.attempt(read_and_move).await.is_err() {}
            self.note(began, Did::Contend);
        }
    }

    async fn read_pairs(mut self) {
        while self.scene.goes_on_after(READ_PAUSE).await {
            let began = self.scene.clock.now();
            let mut total = None;
            while self.scene.goes_on() && total.is_none() {
                total = self.ask(&TOTAL).await;
            }
            self.note(began, Did::Read { total });
        }
    }

    async fn ask_the_time(mut self) {
        while self.scene.goes_on_after(STAMP_PAUSE).await {
            let began = self.scene.clock.now();
            if let Some(timestamp) = self.ask(&NOW).await {
                let (span, timestamp) = (self.scene.clock.since(began), timestamp as u64);
                let stamp = Stamp { span, timestamp };
                self.scene.entries.add(Entry::Stamp(stamp));
            }
        }
    }

    async fn ask(&mut self, question: &Statement) -> Option<i64> {
        let answer = self.attempt(async |connection| {
            connection.enqueue(question, &[])?;
            connection.sync().await?.integers()
        });
        answer.await.ok().map(|[answer]| answer)
    }

    fn note(&self, began: Moment, did: Did) {
        self.scene.entries.add(Entry::Probe(Probe {
            span: self.scene.clock.since(began),
            coordinator: self.coordinator,
            did,
        }));
    }
}

async fn move_money(connection: &mut TcpConnection, [payee, payer]: [i64; 2]) -> Result<(), Error> {
    connection.enqueue(&MOVE, &[1, payee])?;
    connection.enqueue(&MOVE, &[-1, payer])?;
    expect_updates(&connection.sync().await?.tags)
}

/// Every statement must have updated one row.
fn expect_updates(tags: &[String]) -> Result<(), Error> {
    if tags.iter().all(|tag| tag == "UPDATE 1") {
        return Ok(());
    }
    Err(Error::Unexpected(format!("{tags:?} for rows that exist")))
}

//! Queues and other contended loads at READ COMMITTED: nobody starves, and nobody gets an error.
//!
//! Each load runs for some simulated seconds. Every client must then have had a fair share of the
//! turns, and no turn may have taken much longer than one of each rival's.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::join_all;
use sim::{Client, Cluster};

use crate::pair::{tell, tell_catching};

const JOBS: &str = "CREATE TABLE jobs (id bigint PRIMARY KEY, state int); CREATE SEQUENCE s START 1000; \
                    INSERT INTO jobs SELECT g, 0 FROM generate_series(1, 50) g; \
                    CREATE TABLE counts AS SELECT 0 AS id, 0 AS n; ALTER TABLE counts ADD PRIMARY KEY (id)";
const ACCOUNTS: &str = "CREATE TABLE accounts (id int PRIMARY KEY, n int); CREATE SEQUENCE s START 1000; \
                        INSERT INTO accounts SELECT g, 100 FROM generate_series(0, 43) g; \
                        CREATE TABLE rates AS SELECT 0 AS rate";
const SPAN: Duration = Duration::from_secs(4);

struct Worker {
    client: Client,
    number: usize,
    turns: usize,
    /// Whatever it keeps from one turn to the next.
    kept: i64,
}

impl Worker {
    /// The first column of the answer.
    async fn run(&mut self, sql: &str) -> Vec<i64> {
        let reply = self.client.execute(sql).await;
        let reply = reply.unwrap_or_else(|failure| panic!("{sql}: {failure:?}"));
        reply.integers().into_iter().map(|row| row[0]).collect()
    }

    async fn pause(&mut self, millis: u32) {
        let sql = format!("SELECT 0 WHERE pg_sleep({millis} / 1000.0) IS NULL");
        self.run(&sql).await;
    }
}

#[derive(Debug)]
struct Outcome {
    turns: usize,
    fewest_turns: usize,
    longest_turn: Duration,
}

impl Outcome {
    #[track_caller]
    fn demand(&self, fewest_turns: usize, longest_millis: u64) {
        println!("{self:?}");
        assert!(self.fewest_turns >= fewest_turns, "{self:?}");
        assert!(
            self.longest_turn <= Duration::from_millis(longest_millis),
            "{self:?}"
        );
    }
}

async fn load(cluster: &Cluster, count: usize, turn: impl AsyncFn(&mut Worker)) -> Outcome {
    load_for(SPAN, cluster, count, turn).await
}

/// Has `count` clients each repeat `turn` in a transaction, which its client is told has begun.
async fn load_for(
    span: Duration,
    cluster: &Cluster,
    count: usize,
    turn: impl AsyncFn(&mut Worker),
) -> Outcome {
    let (host, longest) = (cluster.host(), Cell::new(Duration::ZERO));
    let end = host.now() + span;
    let work = async |number: usize| {
        let client = cluster.connect(number % 2).await.unwrap();
        let mut worker = Worker {
            client,
            number,
            turns: 0,
            kept: 0,
        };
        while host.now() < end {
            let began = host.now();
            worker
                .run("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1")
                .await;
            turn(&mut worker).await;
            worker.run("COMMIT").await;
            longest.update(|it| it.max(host.now() - began));
            worker.turns += 1;
        }
        worker.turns
    };
    let turns = join_all((0..count).map(work)).await;
    Outcome {
        turns: turns.iter().sum(),
        fewest_turns: turns.into_iter().min().unwrap(),
        longest_turn: longest.get(),
    }
}

/// Takes a job by `choice`, works on it, and replaces it with a new one.
fn replace_a_job(choice: &str, millis: u32) -> impl AsyncFn(&mut Worker) {
    async move |worker| {
        let job = worker
            .run(&format!("SELECT id FROM jobs WHERE state = 0 {choice}"))
            .await;
        worker.pause(millis).await;
        let done = format!("DELETE FROM jobs WHERE id = {} RETURNING id", job[0]);
        assert_eq!(worker.run(&done).await, job);
        worker
            .run("INSERT INTO jobs VALUES (nextval('s'), 0)")
            .await;
    }
}

#[test]
fn workers_that_skip_locked_jobs_work_side_by_side() {
    tell(JOBS, async |pair| {
        let turn = replace_a_job("ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED", 5);
        load(pair.cluster, 12, turn).await.demand(100, 60);
    });
}

#[test]
fn so_do_those_that_claim_batches_from_a_long_backlog() {
    let chosen =
        "id IN (SELECT id FROM jobs WHERE state = 0 ORDER BY id LIMIT 10 FOR UPDATE SKIP LOCKED)";
    for claim in ["DELETE FROM jobs", "UPDATE jobs SET state = 1"] {
        let schema = format!("{JOBS}; CREATE INDEX ON jobs (state, id)");
        tell(&schema, async |pair| {
            pair.first("INSERT INTO jobs SELECT g, 0 FROM generate_series(51, 900) g")
                .await;
            let turn = async |worker: &mut Worker| {
                let jobs = worker
                    .run(&format!("{claim} WHERE {chosen} RETURNING id"))
                    .await;
                assert_eq!(jobs.len(), 10);
                let more = "INSERT INTO jobs SELECT nextval('s'), 0 FROM generate_series(1, 10)";
                worker.run(more).await;
            };
            load_for(SPAN / 4, pair.cluster, 16, turn)
                .await
                .demand(25, 80);
        });
    }
}

/// Rows that were allotted and then rolled back are free again for the next round.
#[test]
fn rivals_that_skip_take_just_the_head_of_the_queue_between_them() {
    tell(JOBS, async |pair| {
        let mut clients = Vec::new();
        for number in 0..16 {
            clients.push(pair.cluster.connect(number % 2).await.unwrap());
        }
        for limit in [1, 2, 3, 1, 4, 2] {
            let claim = format!(
                "BEGIN ISOLATION LEVEL READ COMMITTED; \
                 SELECT id FROM jobs ORDER BY id LIMIT {limit} FOR UPDATE SKIP LOCKED"
            );
            let replies = join_all(clients.iter_mut().map(|it| it.execute(&claim))).await;
            let claimed = replies.into_iter().flat_map(|it| it.unwrap().integers());
            let mut claimed = Vec::from_iter(claimed.flatten());
            claimed.sort_unstable();
            assert_eq!(claimed, Vec::from_iter(1..=50.min(16 * limit)));
            for client in &mut clients {
                client.execute("ROLLBACK").await.unwrap();
            }
        }
    });
}

#[test]
fn workers_that_wait_for_the_oldest_job_take_turns() {
    for (millis, fewest, longest) in [(5, 8, 600), (150, 1, 3500)] {
        tell(JOBS, async |pair| {
            let turn = replace_a_job("ORDER BY id LIMIT 1 FOR UPDATE", millis);
            load(pair.cluster, 16, turn).await.demand(fewest, longest);
        });
    }
}

#[test]
fn so_do_those_that_want_the_newest_and_they_hold_up_no_other_row() {
    tell_catching("ignore-precedence", JOBS, async |pair| {
        let turn = replace_a_job("ORDER BY id DESC LIMIT 1 FOR UPDATE", 5);
        let touch = async |worker: &mut Worker| {
            worker.run("UPDATE jobs SET state = 0 WHERE id = 1").await;
        };
        let loads = (load(pair.cluster, 32, turn), load(pair.cluster, 1, touch));
        let (workers, bystander) = futures_lite::future::zip(loads.0, loads.1).await;
        workers.demand(4, 1200);
        bystander.demand(300, 30);
    });
}

/// The count is locked after a job when that is claimed, and before it when it is finished.
#[test]
fn workers_that_pick_by_a_subquery_never_share_a_job_or_deadlock() {
    for guard in ["", "AND state = 0"] {
        tell(JOBS, async |pair| {
            let first = "SELECT id FROM jobs WHERE state = 0 ORDER BY id LIMIT 1";
            let count = "UPDATE counts SET n = n + 1 WHERE id = 0";
            let turn = async |worker: &mut Worker| {
                let claim =
                    format!("UPDATE jobs SET state = 1 WHERE id = ({first}) {guard} RETURNING id");
                let job = worker.run(&claim).await;
                worker.run(count).await;
                worker
                    .run("COMMIT; BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1")
                    .await;
                worker.run(count).await;
                let finish = format!("DELETE FROM jobs WHERE id = {} RETURNING id", job[0]);
                assert_eq!(worker.run(&finish).await, job);
                worker
                    .run("INSERT INTO jobs VALUES (nextval('s'), 0)")
                    .await;
            };
            load(pair.cluster, 6, turn).await.demand(10, 600);
        });
    }
}

#[test]
fn clients_that_each_replace_all_of_a_parents_children_take_turns() {
    tell(JOBS, async |pair| {
        pair.first("DELETE FROM jobs WHERE id > 3").await;
        let turn = async |worker: &mut Worker| {
            assert_eq!(worker.run("DELETE FROM jobs WHERE id IN (SELECT id FROM (SELECT id FROM jobs ORDER BY id FOR UPDATE) j) RETURNING id").await.len(), 3);
            worker
                .run("INSERT INTO jobs SELECT nextval('s'), 0 FROM generate_series(1, 3)")
                .await;
        };
        load(pair.cluster, 16, turn).await.demand(8, 600);
    });
}

#[test]
fn a_slow_statement_gets_every_row_beside_transfers_and_rows_that_keep_being_replaced() {
    let slow = "(SELECT pg_sleep(0.1)) IS NOT NULL";
    for (chosen, fewest, longest) in [
        (slow.to_owned(), 4, 1200),
        (
            format!("{slow} AND n + (SELECT rate FROM rates WHERE rate <= n * 0) > -9999"),
            1,
            3000,
        ),
    ] {
        tell(ACCOUNTS, async |pair| {
            let audit = async |worker: &mut Worker| {
                let sql = format!("SELECT n FROM accounts WHERE {chosen} ORDER BY id FOR UPDATE");
                assert_eq!(worker.run(&sql).await.iter().sum::<i64>(), 4400);
                worker.run("UPDATE accounts SET n = n; COMMIT; BEGIN").await;
                worker.pause(100).await;
            };
            let write = async |worker: &mut Worker| {
                if worker.number < 8 {
                    let from = (worker.number * 5 + worker.turns * 7) % 39;
                    let to = from + 1 + worker.turns % (39 - from);
                    worker
                        .run(&format!("UPDATE accounts SET n = n - 1 WHERE id = {from}"))
                        .await;
                    worker
                        .run(&format!("UPDATE accounts SET n = n + 1 WHERE id = {to}"))
                        .await;
                    return;
                }
                let old = worker.kept.max(32 + worker.number as i64);
                let n = worker
                    .run(&format!(
                        "DELETE FROM accounts WHERE id = {old} RETURNING n"
                    ))
                    .await;
                let open = format!(
                    "INSERT INTO accounts VALUES (nextval('s'), {}) RETURNING id",
                    n[0]
                );
                worker.kept = worker.run(&open).await[0];
            };
            let loads = (load(pair.cluster, 1, audit), load(pair.cluster, 12, write));
            let (auditor, writers) = futures_lite::future::zip(loads.0, loads.1).await;
            auditor.demand(fewest, longest);
            writers.demand(100, 600);
        });
    }
}

#[test]
fn a_hot_row_that_is_named_by_its_key_costs_no_retry() {
    tell(JOBS, async |pair| {
        base::probe::take_rare_counts();
        let turn = async |worker: &mut Worker| {
            worker
                .run("UPDATE counts SET n = n + 1 WHERE id = 0 RETURNING n")
                .await;
        };
        let outcome = load(pair.cluster, 64, turn).await;
        outcome.demand(10, 500);
        assert_eq!(
            pair.first("SELECT n FROM counts").await,
            outcome.turns.to_string()
        );
        assert!(!base::probe::has_reached(
            "sql: a statement is run again at a later snapshot"
        ));
    });
}

#[test]
fn and_one_that_is_found_by_a_search_starves_nobody() {
    tell(JOBS, async |pair| {
        let turn = async |worker: &mut Worker| {
            worker
                .run("UPDATE counts SET n = n + 1 WHERE id + 0 = 0")
                .await;
        };
        let outcome = load(pair.cluster, 32, turn).await;
        outcome.demand(8, 700);
        assert_eq!(
            pair.first("SELECT n FROM counts").await,
            outcome.turns.to_string()
        );
    });
}

/// Every transaction locks in the order of the keys, so none may be told of a deadlock.
#[test]
fn every_kind_of_search_on_one_table_gets_its_turn() {
    tell(JOBS, async |pair| {
        pair.first("DELETE FROM jobs WHERE id > 24; UPDATE jobs SET state = id % 3")
            .await;
        let turn = async |worker: &mut Worker| {
            let draw = worker.number * 7 + worker.turns * 13 + worker.turns / 5;
            let state = draw % 3;
            if worker.number >= 12 {
                for id in [1 + draw % 12, 13 + draw / 3 % 12] {
                    worker
                        .run(&format!("UPDATE jobs SET state = {state} WHERE id = {id}"))
                        .await;
                }
                return;
            }
            let limit = ["", "LIMIT 1", "LIMIT 3", ""][draw / 3 % 4];
            let skip = if draw.is_multiple_of(5) {
                "SKIP LOCKED"
            } else {
                ""
            };
            let search = format!(
                "SELECT id FROM jobs WHERE state = {state} ORDER BY id {limit} FOR UPDATE {skip}"
            );
            for id in worker.run(&search).await {
                let change = format!(
                    "UPDATE jobs SET state = (id + {draw}) % 3 WHERE id = {id} AND state = {state} RETURNING id"
                );
                assert_eq!(worker.run(&change).await, [id]);
            }
        };
        load(pair.cluster, 18, turn).await.demand(8, 1600);
    });
}

#[test]
fn a_distant_worker_is_not_starved_by_those_who_reach_each_free_job_first() {
    tell(JOBS, async |pair| {
        pair.cluster.coordinators[1].slow_network(Duration::from_millis(10));
        let turn = replace_a_job("ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED", 1);
        load(pair.cluster, 12, turn).await.demand(2, 3000);
    });
    assert!(base::probe::has_reached(
        "sql: a search that skips goes ahead of its rivals"
    ));
}

//! With no level named, each kind of writer gets its turn at a row that others keep busy, and a
//! crowd's wave locks no more than its members would.

use std::cell::Cell;
use std::time::Duration;

use futures_lite::future::zip;
use futures_util::future::join_all;

use crate::pair::{Pair, run, tell};

const SCHEMA: &str = "CREATE TABLE accounts (id int PRIMARY KEY, code int UNIQUE, balance int);
    INSERT INTO accounts VALUES (1, 1, 0), (2, 2, 0);
    CREATE TABLE entries (id serial PRIMARY KEY, code int REFERENCES accounts (code) ON UPDATE CASCADE);
    CREATE INDEX ON entries (code); CREATE TABLE notes (id serial PRIMARY KEY)";
const DEPOSIT: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 1";
const OTHER_DEPOSIT: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = 2";
const NUMBER: &str = "INSERT INTO notes DEFAULT VALUES";
const MAKE_SURE: &str = "INSERT INTO accounts VALUES (1, 1, 0) ON CONFLICT DO NOTHING";
const MOMENT: Duration = Duration::from_millis(100);

/// Tells `story` while `count` clients repeat `load`, each until its first error.
fn beside_a_crowd(count: usize, load: &[&str], story: impl AsyncFnOnce(&mut Pair)) {
    tell(SCHEMA, async |pair| {
        let (cluster, is_over) = (pair.cluster, Cell::new(false));
        let repeat = async |number: usize| {
            let mut client = cluster.connect(number % 2).await.unwrap();
            for sql in load.iter().cycle().take_while(|_| !is_over.get()) {
                if client.execute(sql).await.is_err() {
                    break;
                }
            }
        };
        pair.first("RESET default_transaction_isolation").await;
        let telling = async {
            cluster.host().sleep(2 * MOMENT).await;
            story(pair).await;
            is_over.set(true);
        };
        zip(join_all((0..count).map(repeat)), telling).await;
    });
}

fn gets_its_turn(load: &[&str], sql: &str, answer: &str) {
    beside_a_crowd(6, load, async |pair| {
        let host = pair.cluster.host();
        for _ in 0..5 {
            let began = host.now();
            assert_eq!(pair.first(sql).await, answer);
            assert!(host.now() - began < 5 * MOMENT, "{:?}", host.now() - began);
        }
    });
}

#[test]
fn an_upsert_gets_its_turn() {
    let upsert = "INSERT INTO accounts VALUES (1, 1, 1)
        ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1";
    gets_its_turn(&["BEGIN", DEPOSIT, "COMMIT"], upsert, "INSERT 0 1");
}

#[test]
fn an_insert_does_nothing_promptly() {
    gets_its_turn(&[DEPOSIT], MAKE_SURE, "INSERT 0 0");
    gets_its_turn(&["BEGIN", DEPOSIT, "COMMIT"], MAKE_SURE, "INSERT 0 0");
}

#[test]
fn a_transaction_that_has_locked_a_table_gets_its_turn() {
    gets_its_turn(
        &[DEPOSIT],
        &format!("BEGIN; LOCK notes; {DEPOSIT}; COMMIT"),
        "COMMIT",
    );
}

#[test]
fn a_parent_that_keeps_getting_children_can_change_its_key() {
    beside_a_crowd(
        6,
        &["INSERT INTO entries (code) VALUES (1)"],
        async |pair| {
            let rename = "SET statement_timeout = 1000; UPDATE accounts SET code = 3 WHERE id = 1";
            assert_eq!(pair.first(rename).await, "UPDATE 1");
        },
    );
}

#[test]
fn making_sure_that_a_row_exists_reads_only_that_it_does() {
    for (rival, answer) in [(DEPOSIT, "UPDATE 1"), ("DELETE FROM accounts", "40001")] {
        tell(SCHEMA, async |pair| {
            let mut client = pair.cluster.connect(0).await.unwrap();
            run(&mut client, &format!("BEGIN; {MAKE_SURE}")).await;
            pair.second(rival).await;
            assert_eq!(run(&mut client, DEPOSIT).await, answer);
        });
    }
}

#[test]
fn a_wave_of_transactions_that_each_lock_one_row_deadlocks_with_nobody() {
    let load =
        format!("BEGIN; {OTHER_DEPOSIT}; {NUMBER}; COMMIT; BEGIN; {DEPOSIT}; {NUMBER}; COMMIT");
    beside_a_crowd(12, &[&load], async |pair| {
        for _ in 0..40 {
            pair.second("BEGIN").await;
            for id in ["1", "2"] {
                let lock = format!("SELECT id FROM accounts WHERE id = {id} FOR UPDATE");
                assert_eq!(pair.second(&lock).await, id);
            }
            pair.second("ROLLBACK").await;
        }
    });
}

#[test]
fn a_wave_whose_members_have_timed_out_keeps_no_row() {
    let load = format!("BEGIN; {DEPOSIT}; {OTHER_DEPOSIT}; {NUMBER}; COMMIT");
    beside_a_crowd(12, &["SET statement_timeout = 1000", &load], async |pair| {
        pair.second("BEGIN; SELECT FROM accounts WHERE id = 2 FOR UPDATE")
            .await;
        pair.cluster.host().sleep(30 * MOMENT).await;
        let lock = "SELECT id FROM accounts WHERE id = 1 FOR UPDATE NOWAIT";
        assert_eq!(pair.first(lock).await, "1");
    });
}

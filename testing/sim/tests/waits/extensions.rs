//! `ADD COLUMN` fails no transfer, at whatever point of it the migration comes.

use std::cell::Cell;
use std::time::Duration;

use futures_lite::future::zip;
use futures_util::future::join_all;
use sim::{Protocol, Request};

use crate::pair::{run, tell};

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts SELECT generate_series(0, 15), 100;
    CREATE TABLE transfers (key int PRIMARY KEY, payer int REFERENCES accounts);
    CREATE TABLE branches (id int PRIMARY KEY)";
const LEVELS: [&str; 4] = [
    "",
    "ISOLATION LEVEL READ COMMITTED",
    "ISOLATION LEVEL REPEATABLE READ",
    "ISOLATION LEVEL SERIALIZABLE",
];
/// Each with what a row that is inserted afterwards has there.
const COLUMNS: [(&str, &str); 6] = [
    ("text", "null"),
    ("int NOT NULL DEFAULT 7 CHECK (note > 0)", "7"),
    ("bool DEFAULT (now() IS NOT NULL)", "t"),
    ("int UNIQUE", "null"),
    ("int REFERENCES branches", "null"),
    ("int DEFAULT 7; ALTER TABLE $ ALTER note SET DEFAULT 8", "8"),
];
const TRANSFER: [&str; 4] = [
    "SELECT key FROM transfers WHERE key = 1",
    "UPDATE accounts SET balance = balance - 1 WHERE id = 1",
    "UPDATE accounts SET balance = balance + 1 WHERE id = 2",
    "INSERT INTO transfers (key, payer) VALUES (1, 1)",
];

fn migration(table: &str, column: &str) -> String {
    format!("ALTER TABLE $ ADD note {column}").replace('$', table)
}

#[test]
fn a_transfer_commits_whichever_of_its_statements_the_new_column_follows() {
    for (level, table) in LEVELS
        .iter()
        .flat_map(|it| [(it, "transfers"), (it, "accounts")])
    {
        for (column, _) in COLUMNS {
            tell(SCHEMA, async |pair| {
                let (mut payer, host) =
                    (pair.cluster.connect(0).await.unwrap(), pair.cluster.host());
                for done in 1..=TRANSFER.len() {
                    let (before, after) = TRANSFER.split_at(done);
                    run(&mut payer, &format!("BEGIN {level}; {}", before.join(";"))).await;
                    let rest = async {
                        host.sleep(Duration::from_secs(2)).await;
                        run(&mut payer, &format!("{}; COMMIT", after.join(";"))).await
                    };
                    let answers = zip(rest, pair.second(&migration(table, column))).await;
                    let answers = (&*answers.0, &*answers.1);
                    assert_eq!(
                        answers,
                        ("COMMIT", "ALTER TABLE"),
                        "{level} {table} {column} {done}"
                    );
                    pair.second(&format!(
                        "ALTER TABLE {table} DROP note; DELETE FROM transfers"
                    ))
                    .await;
                }
                let balances = "SELECT balance FROM accounts WHERE id IN (1, 2) ORDER BY id";
                assert_eq!(pair.second(balances).await, "96 104");
            });
        }
    }
}

#[test]
fn a_writer_with_an_older_snapshot_gives_the_new_column_its_default_and_keeps_its_snapshot() {
    for (column, value) in COLUMNS {
        tell(SCHEMA, async |pair| {
            pair.first("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE transfers; TABLE accounts")
                .await;
            pair.second("UPDATE accounts SET balance = 0 WHERE id = 9")
                .await;
            pair.second(&migration("transfers", column)).await;
            let insert = "INSERT INTO transfers (key) VALUES (1) RETURNING *";
            assert_eq!(pair.first(insert).await, format!("1 null {value}"));
            assert_eq!(
                pair.first("SELECT balance FROM accounts WHERE id = 9")
                    .await,
                "100"
            );
            assert_eq!(pair.first("COMMIT").await, "COMMIT");
            assert_eq!(pair.second("SELECT note FROM transfers").await, value);
        });
    }
}

#[test]
fn it_obeys_the_new_columns_rules_and_loses_no_value_that_another_has_stored_there() {
    const OLD: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE branches";
    tell(SCHEMA, async |pair| {
        pair.first(OLD).await;
        pair.second("ALTER TABLE transfers ADD note int NOT NULL")
            .await;
        assert_eq!(
            pair.first("INSERT INTO transfers VALUES (1)").await,
            "23502"
        );

        pair.first(&format!("ROLLBACK; {OLD}")).await;
        pair.second("ALTER TABLE accounts ADD note int UNIQUE")
            .await;
        let pay = "UPDATE accounts SET balance = 0 WHERE id = 2; COMMIT";
        assert_eq!(pair.first(pay).await, "COMMIT");

        pair.first(OLD).await;
        pair.second("ALTER TABLE accounts ADD memo int").await;
        pair.second("UPDATE accounts SET memo = 5 WHERE id = 2")
            .await;
        assert_eq!(pair.first(pay).await, "COMMIT");
        assert_eq!(pair.second("SELECT sum(memo) FROM accounts").await, "5");
        let entries = "SELECT ledgerline.check_index('accounts_note_key')";
        assert_eq!(pair.second(entries).await, "16");
    });
}

#[test]
fn it_follows_nothing_but_extensions_and_never_to_storage_that_its_snapshot_lacks() {
    for change in [
        "ALTER TABLE accounts ADD note float8 DEFAULT random()",
        "ALTER TABLE accounts ADD note int, ALTER balance TYPE bigint",
        "BEGIN; LOCK accounts IN SHARE MODE; ALTER TABLE accounts ADD note int; COMMIT",
        "ALTER TABLE accounts ADD note int; ALTER TABLE accounts RENAME balance TO old",
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE branches")
                .await;
            pair.second(change).await;
            let write = "UPDATE accounts SET balance = 0; COMMIT";
            assert_eq!(pair.first(write).await, "40001", "{change}");
        });
    }
}

#[test]
fn transfers_that_keep_coming_through_both_coordinators_all_commit() {
    for level in LEVELS {
        tell(SCHEMA, async |pair| {
            let (cluster, host) = (pair.cluster, pair.cluster.host());
            let (is_done, last_key) = (Cell::new(false), Cell::new(0));
            let pay = async |payer: i64| {
                let mut client = cluster.connect(payer as usize % 2).await.unwrap();
                while !is_done.get() {
                    last_key.update(|it| it + 1);
                    let key = last_key.get();
                    let add =
                        "UPDATE accounts SET balance = balance + $2 WHERE id = $1 RETURNING *";
                    for request in [
                        Request::from(&*format!("BEGIN {level}")),
                        Request::new("SELECT * FROM transfers WHERE key = $1", [key]),
                        Request::new(add, [payer, -1]),
                        Request::new(add, [payer + 8, 1]),
                        Request::new(
                            "INSERT INTO transfers VALUES ($1, $2) RETURNING *",
                            [key, payer],
                        ),
                        Request::from("COMMIT"),
                    ] {
                        let answers = client.send(&[request], Protocol::Extended).await;
                        answers.last().unwrap();
                        host.sleep(host.jitter(Duration::from_millis(5))).await;
                    }
                }
            };
            let migrate = async {
                for (number, (column, _)) in COLUMNS.iter().enumerate() {
                    for table in ["transfers", "accounts"] {
                        host.sleep(Duration::from_millis(100)).await;
                        let change =
                            migration(table, column).replace("note", &format!("c{number}"));
                        assert_eq!(pair.second(&change).await, "ALTER TABLE");
                    }
                }
                is_done.set(true);
            };
            zip(join_all((0..8).map(pay)), migrate).await;
            let totals = "SELECT sum(balance), (SELECT count(*) FROM transfers) FROM accounts";
            assert_eq!(
                pair.second(totals).await,
                format!("1600 {}", last_key.get())
            );
        });
    }
}

#[test]
fn so_do_those_that_queue_for_one_account_at_the_default_level() {
    tell(SCHEMA, async |pair| {
        let (cluster, host) = (pair.cluster, pair.cluster.host());
        let (is_done, last_key) = (Cell::new(false), Cell::new(0));
        let pay = async |payer: usize| {
            let mut client = cluster.connect(payer % 2).await.unwrap();
            while !is_done.get() {
                last_key.update(|it| it + 1);
                let key = last_key.get();
                let first = match payer % 4 < 2 {
                    true => "UPDATE accounts SET balance = balance - 1 WHERE id = 0",
                    // This moves no snapshot, so the read that follows it must.
                    false => "SELECT FROM branches WHERE id = 0 FOR UPDATE",
                };
                let (guarded, rest) = match payer % 4 < 2 {
                    true => (1, "UPDATE accounts SET balance = balance + 1 WHERE id = 1"),
                    false => (2, "UPDATE accounts SET balance = -balance WHERE id = 2"),
                };
                for sql in [
                    &*format!("BEGIN; SELECT key FROM transfers WHERE key = {key}"),
                    first,
                    &format!("SELECT balance FROM accounts WHERE id = {guarded}"),
                    rest,
                    &format!("INSERT INTO transfers (key) VALUES ({key}); COMMIT"),
                ] {
                    assert_ne!(run(&mut client, sql).await, "40001", "{sql}");
                }
            }
        };
        pair.first("INSERT INTO branches VALUES (0)").await;
        let migrate = async {
            for number in 0..12 {
                host.sleep(Duration::from_millis(50)).await;
                let table = ["transfers", "accounts"][number % 2];
                let change = format!("ALTER TABLE {table} ADD c{number} int DEFAULT 1");
                assert_eq!(pair.second(&change).await, "ALTER TABLE");
            }
            is_done.set(true);
        };
        zip(join_all((0..8).map(pay)), migrate).await;
        let totals =
            "SELECT sum(balance), (SELECT count(*) FROM transfers) FROM accounts WHERE id < 2";
        assert_eq!(pair.second(totals).await, format!("200 {}", last_key.get()));
    });
}

#[test]
fn a_snapshot_does_not_move_under_a_statement_whose_index_or_storage_has_gone() {
    for change in [
        "DROP INDEX by_payer",
        "ALTER TABLE transfers ADD x float8 DEFAULT random()",
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("CREATE INDEX by_payer ON transfers (payer)")
                .await;
            pair.cluster.lose_lock_inquiries();
            pair.first("SELECT pg_advisory_lock(1)").await;
            pair.second("RESET default_transaction_isolation").await;
            pair.second("BEGIN; SELECT 1").await;
            let count = "SELECT (SELECT count(*) FROM transfers WHERE payer = 1 + length(l::text)) \
                         FROM pg_advisory_xact_lock(1) l";
            let add = format!(
                "{change}; COMMIT; INSERT INTO transfers VALUES (1, 1); COMMIT; SELECT pg_advisory_unlock(1)"
            );
            let answer = pair.waiting(count, &add).await;
            assert!(["1", "40001"].contains(&&*answer), "{change}: {answer}");
        });
    }
}

//! A change to the catalog voids every plan, but takes no transaction that it spares off the fast path.

use futures_lite::future::zip;
use futures_util::future::join_all;

use crate::stage::{Bank, MILLISECOND, Teller, tell, tell_catching};

const SCHEMA: &str = "
    CREATE TABLE posts (id serial PRIMARY KEY);
    CREATE MATERIALIZED VIEW report AS SELECT 1;
    CREATE FUNCTION bump() RETURNS void LANGUAGE sql AS 'UPDATE accounts SET balance = balance + 1 WHERE id = bob'";
const NUMBERED: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = bob; \
                        INSERT INTO posts DEFAULT VALUES RETURNING id";
const UNRELATED: [&str; 4] = [
    "CREATE TABLE unrelated (a int)",
    "CREATE ROLE clerk",
    "REFRESH MATERIALIZED VIEW report",
    "DROP TABLE unrelated",
];
const CLIENTS: usize = 24;
const EACH: usize = 30;

async fn run_all(crowd: &mut [Teller], sql: &str, times: usize) {
    let run = async |teller: &mut Teller| {
        for _ in 0..times {
            teller.run(sql).await.unwrap();
        }
    };
    join_all(crowd.iter_mut().map(run)).await;
}

/// Clients of both coordinators, which have run `sql` together.
async fn rehearse(bank: &Bank<'_>, sql: &str) -> Vec<Teller> {
    bank.teller().await.run(SCHEMA).await.unwrap();
    let mut crowd = bank.crowd(CLIENTS).await;
    run_all(&mut crowd, sql, 8).await;
    crowd
}

#[test]
fn unrelated_ddl_takes_no_transaction_off_the_fast_path() {
    let transactions = [
        (NUMBERED, "UPDATE"),
        // It joins waves only if the sequence's name is not lifted with the other literals.
        (
            "UPDATE accounts SET balance = balance + 1 WHERE id = bob; INSERT INTO posts VALUES (nextval('posts_id_seq') + 0)",
            "UPDATE",
        ),
        (
            "UPDATE accounts SET balance = balance + 1 WHERE id = bob RETURNING balance",
            "UPDATE",
        ),
        ("SELECT bump()", "SELECT bump"),
        ("SELECT bump(), 1", "SELECT bump"),
    ];
    for (sql, first_words) in transactions {
        tell(async |bank| {
            let (mut crowd, mut owner) = (rehearse(bank, sql).await, bank.teller().await);
            let (before, [_, balance]) =
                (bank.plain_calls(first_words).await, bank.balances().await);
            let defining = async {
                for statement in UNRELATED {
                    bank.sim.sleep(5 * MILLISECOND).await;
                    owner.run(statement).await.unwrap();
                }
            };
            zip(run_all(&mut crowd, sql, EACH), defining).await;
            assert_eq!(bank.plain_calls(first_words).await, before, "{sql}");
            assert_eq!(bank.balances().await[1], balance + (CLIENTS * EACH) as i64);
        });
    }
}

/// The crowd has asked for its numbers under the old definition, and its wave draws them under the new one.
#[test]
fn a_crowd_that_waits_for_a_wave_while_its_sequence_is_altered_uses_the_new_definition() {
    tell_catching(&["keep-numbers-of-a-redefined-sequence"], async |bank| {
        let mut crowd = rehearse(bank, NUMBERED).await;
        let lock = "SELECT FROM accounts WHERE id = bob FOR UPDATE";
        let (mut holder, mut owner) = (bank.holder(lock).await, bank.teller().await);
        let posting = run_all(&mut crowd, NUMBERED, 1);
        let posting = bank.stalled(100 * MILLISECOND, posting).await;
        let alter = "ALTER SEQUENCE posts_id_seq INCREMENT 1000 RESTART 1000000";
        owner.run(alter).await.unwrap();
        owner.run("SELECT FROM posts").await.unwrap();
        holder.run("COMMIT").await.unwrap();
        posting.await;
        let count = "SELECT count(*) FROM posts WHERE id >= 1000000 AND id % 1000 = 0";
        assert_eq!(
            owner.run(count).await.unwrap().integers(),
            [[CLIENTS as i64]]
        );
    });
}

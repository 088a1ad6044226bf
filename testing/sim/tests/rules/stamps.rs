//! Additions stay side by side when they also stamp their row, and under a `CHECK` on two columns.

use rpc::Method;
use simhost::Fate;

use crate::stage::{
    Bank, MILLISECOND, Passage, Teller, divert, state, tell, tell_between_resolves, tell_catching,
};

const ROW: &str = "SELECT balance, held, extract(year FROM at)::int FROM purse";

async fn open_purse(bank: &Bank<'_>) -> Teller {
    let mut teller = bank.teller().await;
    let schema = "CREATE TABLE purse (id int PRIMARY KEY, balance numeric(12), held bigint, \
                      at timestamptz NOT NULL, CHECK (balance >= held)); \
                  ALTER TABLE purse ALTER balance SET (reservable = true), \
                      ALTER held SET (reservable = true); \
                  INSERT INTO purse VALUES (1, 100, 0, '2000-06-01')";
    teller.run(schema).await.unwrap();
    teller
}

fn add(column: &str, amount: i64, year: i64) -> String {
    format!("UPDATE purse SET {column} = {column} + {amount}, at = '{year}-06-01' WHERE id = 1")
}

#[test]
fn the_last_commits_stamp_stays() {
    for level in [
        "",
        "ISOLATION LEVEL READ COMMITTED",
        "ISOLATION LEVEL REPEATABLE READ",
    ] {
        tell(async |bank| {
            let (mut first, mut second) = (open_purse(bank).await, bank.teller().await);
            for teller in [&mut first, &mut second] {
                teller
                    .run(&format!("BEGIN {level}; SELECT 1"))
                    .await
                    .unwrap();
            }
            first.run(&add("balance", -10, 2001)).await.unwrap();
            let now = "UPDATE purse SET balance = balance + 5, at = now() WHERE id = 1";
            bank.promptly(bank.teller().await.run(now)).await.unwrap();
            bank.promptly(second.run(&add("held", 30, 2002)))
                .await
                .unwrap();
            assert_eq!(
                second.run(ROW).await.unwrap().integers()[0][1..],
                [30, 2002]
            );
            second.run("COMMIT").await.unwrap();
            assert_eq!(second.run(ROW).await.unwrap().integers(), [[105, 30, 2002]]);
            first.run("COMMIT").await.unwrap();
            assert_eq!(second.run(ROW).await.unwrap().integers(), [[95, 30, 2001]]);
        });
    }
}

#[test]
fn a_reader_orders_stamps_whose_outcomes_the_shard_has_yet_to_hear() {
    tell_between_resolves(&["stamp-in-order-of-arrival"], async |bank| {
        let (mut first, mut second) = (open_purse(bank).await, bank.reader().await);
        second.run("ROLLBACK").await.unwrap();
        let (cluster, finish) = (&bank.cluster, Passage::Sent(Method::Finish));
        bank.sim.sleep(100 * MILLISECOND).await;
        divert(cluster, &cluster.coordinators[0], finish, Fate::Hold);
        first.run(&add("balance", 1, 2001)).await.unwrap();
        second.run(&add("balance", 2, 2002)).await.unwrap();
        bank.sim.sleep(10 * MILLISECOND).await;
        assert_eq!(second.run(ROW).await.unwrap().integers(), [[103, 0, 2002]]);
    });
}

/// Any two of the three fit.
#[test]
fn debits_and_holds_cannot_together_break_the_check() {
    for (ending, outcome) in [("COMMIT", "23514"), ("ROLLBACK", "")] {
        tell_catching(&["judge-only-at-the-bounds"], async |bank| {
            let mut last = open_purse(bank).await;
            let mut debit = bank.holder(&add("balance", -40, 2001)).await;
            let mut hold = bank.promptly(bank.holder(&add("held", 40, 2001))).await;
            let more = format!(
                "BEGIN ISOLATION LEVEL READ COMMITTED; {}",
                add("held", 40, 2001)
            );
            let more = bank.stalled(200 * MILLISECOND, last.run(&more)).await;
            debit.run("COMMIT").await.unwrap();
            hold.run(ending).await.unwrap();
            assert_eq!(
                more.await
                    .err()
                    .map(|it| state(Err(it)))
                    .unwrap_or_default(),
                outcome
            );
        });
    }
}

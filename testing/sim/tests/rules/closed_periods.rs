//! The recipe of docs/developing/audits.md: a period's totals miss no entry, however late its transfer is.

use crate::stage::{MILLISECOND, Teller, state, tell};

const SCHEMA: &str = "
    CREATE TABLE entries (id bigserial, account bigint, amount bigint, day int, PRIMARY KEY (id, day))
        PARTITION BY RANGE (day);
    CREATE TABLE entries_1 PARTITION OF entries FOR VALUES FROM (1) TO (2);
    CREATE TABLE entries_2 PARTITION OF entries FOR VALUES FROM (2) TO (3);
    CREATE TABLE periods (ends int PRIMARY KEY, weighted numeric);
    INSERT INTO periods VALUES (1, 0)";
const CLOSE: &str = "ALTER TABLE entries_1 ADD CONSTRAINT closed CHECK (false) NOT VALID";
const NOTE: &str =
    "INSERT INTO periods SELECT 2, coalesce(sum(account * amount), 0) FROM entries_1";

fn transfer_on(day: u32) -> String {
    format!(
        "INSERT INTO entries (account, amount, day) VALUES (alice, -10, {day}), (bob, 10, {day});
         UPDATE accounts SET balance = balance - 10 WHERE id = alice;
         UPDATE accounts SET balance = balance + 10 WHERE id = bob"
    )
}

/// Returns how many entries it had to read.
async fn audit(auditor: &mut Teller) -> i64 {
    let mut ask = async |sql: &str| auditor.run(sql).await.unwrap().integers().remove(0);
    let closed = ask("SELECT max(ends), sum(weighted) FROM periods").await;
    let open = format!(
        "SELECT count(*), coalesce(sum(account * amount), 0) FROM entries WHERE day >= {}",
        closed[0]
    );
    let open = ask(&open).await;
    let balances = ask("SELECT sum(id * (balance - 100)) FROM accounts").await;
    assert_eq!(balances[0], closed[1] + open[1]);
    open[0]
}

#[test]
fn an_audit_by_periods_holds_while_a_period_is_closed_and_dropped() {
    tell(async |bank| {
        let (mut keeper, mut teller) = (bank.teller().await, bank.teller().await);
        keeper.run(SCHEMA).await.unwrap();
        teller.run(&transfer_on(1)).await.unwrap();
        let mut late = bank.holder(&transfer_on(1)).await;
        let closing = bank.stalled(100 * MILLISECOND, keeper.run(CLOSE)).await;
        late.run("COMMIT").await.unwrap();
        closing.await.unwrap();
        assert_eq!(state(teller.run(&transfer_on(1)).await), "23514");
        teller.run(&transfer_on(2)).await.unwrap();

        let mut earlier = bank.repeatable_reader().await;
        keeper.run(NOTE).await.unwrap();
        assert_eq!(audit(&mut earlier).await, 6);
        earlier.run("COMMIT").await.unwrap();
        assert_eq!(audit(&mut bank.repeatable_reader().await).await, 2);
        keeper.run("DROP TABLE entries_1").await.unwrap();
        assert_eq!(audit(&mut bank.repeatable_reader().await).await, 2);
        assert_eq!(bank.balances().await, [70, 130]);
    });
}

//! A statement has its snapshot before it reads or locks anything, however warm its coordinator is.

use futures_lite::future::zip;
use node::Settings;
use rpc::Method;
use simhost::Fate;

use crate::stage::{
    Alice, Bank, Bob, LEASE, MILLISECOND, Passage, SECOND, Teller, divert, tap, tell, tell_with,
};

const READ_BOB: &str = "SELECT balance FROM accounts WHERE id = bob";
const ADD_TO_BOB: &str =
    "UPDATE accounts SET balance = balance + 1 WHERE id = bob RETURNING balance";
const READ_COMMITTED: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";

async fn integer(teller: &mut Teller, sql: &str) -> i64 {
    teller.run(sql).await.unwrap().integers()[0][0]
}

/// A client of the first coordinator, which has plans for `statements` and a recent timestamp, and
/// a client of the second.
async fn rehearsed(bank: &Bank<'_>, statements: &[&str]) -> (Teller, Teller) {
    let (mut teller, mut other) = (bank.teller().await, bank.reader().await);
    other.run("ROLLBACK").await.unwrap();
    for sql in statements {
        teller
            .run(&format!("BEGIN; {sql}; ROLLBACK"))
            .await
            .unwrap();
    }
    (teller, other)
}

#[test]
fn a_lone_read_sees_a_commit_that_is_newer_than_its_coordinators_last_timestamp() {
    tell(async |bank| {
        let (mut teller, mut other) = rehearsed(bank, &[READ_BOB]).await;
        other.add(Bob, 5).await.unwrap();
        assert_eq!(integer(&mut teller, READ_BOB).await, 105);
    });
}

#[test]
fn a_lone_read_sees_a_commit_whose_row_is_still_prepared() {
    tell(async |bank| {
        let (mut teller, _) = rehearsed(bank, &[READ_BOB]).await;
        bank.prepared_transfer().await.commit().await;
        assert_eq!(integer(&mut teller, READ_BOB).await, 110);
    });
}

#[test]
fn the_first_of_several_reads_is_at_the_snapshot() {
    tell(async |bank| {
        let (mut teller, mut other) = rehearsed(bank, &[READ_BOB]).await;
        other.add(Bob, 5).await.unwrap();
        teller.run("BEGIN").await.unwrap();
        assert_eq!(integer(&mut teller, READ_BOB).await, 105);
        assert_eq!(integer(&mut teller, READ_BOB).await, 105);
    });
}

/// The last timestamp of the teller's coordinator is within the lease of a deposed leader, whose successor has since
/// committed above that. Returns the teller, which still takes the old leader for Bob's.
async fn behind_a_deposed_leader(bank: &Bank<'_>, sql: &str) -> Teller {
    let (mut teller, _) = rehearsed(bank, &[sql]).await;
    let coordinator = &bank.cluster.coordinators[0];
    teller.run("SELECT 1").await.unwrap();
    coordinator.set_clock_rate(0);
    bank.depose(bank.group(Bob)).await;
    bank.sim.sleep(LEASE + SECOND).await;
    let transfer = bank.prepared_transfer().await;
    transfer.commit().await;
    coordinator.set_clock_rate(100);
    teller
}

#[test]
fn a_deposed_leaders_row_is_not_shown_to_a_reader_or_a_writer() {
    for (begin, sql, right) in [("", READ_BOB, 110), (READ_COMMITTED, ADD_TO_BOB, 111)] {
        tell(async |bank| {
            let mut teller = behind_a_deposed_leader(bank, sql).await;
            let statement = async {
                teller.run(begin).await.unwrap_or_default();
                teller.run(sql).await
            };
            let answer = bank.sim.host().timeout(SECOND, statement).await;
            if let Ok(Ok(reply)) = answer {
                assert_eq!(reply.integers(), [[right]]);
            }
        });
    }
}

#[test]
fn a_first_lock_whose_snapshot_is_slow_to_come_shows_no_half_of_a_transfer() {
    let lock_bob = format!("{READ_BOB} FOR UPDATE");
    tell(async |bank| {
        let (mut teller, mut other) = rehearsed(bank, &[&lock_bob]).await;
        let cluster = &bank.cluster;
        teller.run("BEGIN").await.unwrap();
        (cluster.oracles.iter()).for_each(|oracle| oracle.set_clock_rate(10));
        let lost = [
            Method::UnconfirmedTimestamps,
            Method::Timestamps,
            Method::KeepAlive,
        ];
        tap(cluster, &cluster.coordinators[0], move |seen| {
            match lost.iter().any(|it| seen.contains(&Passage::Sent(*it))) {
                true => Fate::Lose,
                false => Fate::Deliver,
            }
        });
        let transfer = async {
            bank.sim.sleep(20 * MILLISECOND).await;
            other.transfer(&[(Bob, -10), (Alice, 10)]).await.unwrap();
            cluster.network.intercept(|_| Fate::Deliver);
        };
        let (bob, ()) = zip(teller.run(&lock_bob), transfer).await;
        let alice = teller.run(&READ_BOB.replace("bob", "alice")).await;
        if let (Ok(bob), Ok(alice)) = (bob, alice) {
            let [bob, alice] = [bob, alice].map(|reply| reply.integers()[0][0]);
            assert_eq!(bob + alice, 200, "one snapshot has {bob} and {alice}");
        }
    });
}

#[test]
fn a_row_that_a_first_write_passes_over_is_judged_at_the_snapshot() {
    let tax = "UPDATE accounts SET balance = balance - 1 WHERE id = bob AND balance > 100";
    tell(async |bank| {
        let (mut teller, mut other) = rehearsed(bank, &[tax]).await;
        other.add(Bob, 5).await.unwrap();
        teller.run("BEGIN").await.unwrap();
        assert_eq!(teller.run(tax).await.unwrap().count(), 1);
    });
}

#[test]
fn a_first_addition_to_a_reservable_column_finds_no_row_that_its_snapshot_lacks() {
    let add = "UPDATE accounts SET balance = balance + 1 WHERE id = bob";
    let declare = "ALTER TABLE accounts ALTER balance SET (reservable = true)";
    tell(async |bank| {
        bank.teller().await.run(declare).await.unwrap();
        let (mut teller, mut other) = rehearsed(bank, &[add, add]).await;
        other
            .run("DELETE FROM accounts WHERE id = bob")
            .await
            .unwrap();
        teller.run("BEGIN").await.unwrap();
        let (cluster, write) = (&bank.cluster, Passage::Sent(Method::Write));
        divert(cluster, &cluster.coordinators[0], write, Fate::Hold);
        let adding = bank.stalled(20 * MILLISECOND, teller.run(add)).await;
        other
            .run("INSERT INTO accounts (id, balance) VALUES (bob, 7)")
            .await
            .unwrap();
        cluster.network.release();
        assert_eq!(adding.await.unwrap().count(), 0);
    });
}

#[test]
fn a_first_write_to_a_row_that_has_just_changed_is_no_conflict() {
    tell(async |bank| {
        let (mut teller, mut other) = rehearsed(bank, &[ADD_TO_BOB]).await;
        other.add(Bob, 5).await.unwrap();
        teller.run("BEGIN").await.unwrap();
        assert_eq!(integer(&mut teller, ADD_TO_BOB).await, 106);
    });
}

/// The table `fees` is swapped for another behind the back of a transaction that has written.
async fn write_to_a_swapped_table(bank: &Bank<'_>) {
    let fee = "INSERT INTO fees SELECT id, 1 FROM accounts WHERE false; \
               INSERT INTO fees VALUES (1, 1), (2, 1), (3, 1), (4, 1), (5, 1), (6, 1)";
    let (mut teller, mut other) = rehearsed(bank, &[]).await;
    let tables = "CREATE TABLE fees (id int PRIMARY KEY, n int); CREATE TABLE spare (LIKE fees)";
    teller.run(tables).await.unwrap();
    teller
        .run(&format!("BEGIN; {fee}; ROLLBACK"))
        .await
        .unwrap();
    let both = "UPDATE accounts SET balance = 7 WHERE id IN (alice, bob)";
    teller
        .run(&format!("{READ_COMMITTED}; {both}"))
        .await
        .unwrap();

    bank.cluster.coordinators[0].set_clock_rate(0);
    let swap = "ALTER TABLE fees RENAME TO old; ALTER TABLE spare RENAME TO fees";
    other.run(swap).await.unwrap();
    bank.cluster.coordinators[0].set_clock_rate(100);
    let (_, insert) = fee.split_once("; ").unwrap();
    teller.run(insert).await.unwrap();
    teller.run("COMMIT").await.unwrap();
    assert_eq!(integer(&mut other, "SELECT count(*) FROM fees").await, 6);
    assert_eq!(integer(&mut other, "SELECT count(*) FROM old").await, 0);
    assert_eq!(bank.balances().await, [7, 7]);
}

#[test]
fn a_write_goes_to_the_table_that_has_its_name_at_its_snapshot() {
    tell(write_to_a_swapped_table);
}

#[test]
fn a_few_changes_are_undone_at_a_shard_that_is_short_of_memory() {
    let mut settings = Settings::default();
    settings.shard.max_note_bytes = 1;
    tell_with(settings, &[], async |bank| {
        let mut teller = bank.holder(ADD_TO_BOB).await;
        let undone = format!("SAVEPOINT s; {ADD_TO_BOB}; ROLLBACK TO s; COMMIT");
        teller.run(&undone).await.unwrap();
        assert_eq!(bank.balances().await, [100, 101]);
    });
}

#[test]
fn an_update_of_a_locked_row_is_made_once_though_the_schema_has_changed() {
    let lock = format!("{READ_COMMITTED}; {READ_BOB} FOR UPDATE");
    tell(async |bank| {
        let index = "CREATE INDEX by_balance ON accounts (balance)";
        bank.teller().await.run(index).await.unwrap();
        let (mut teller, mut other) = rehearsed(bank, &[ADD_TO_BOB]).await;
        teller.run(&lock).await.unwrap();

        bank.cluster.coordinators[0].set_clock_rate(0);
        other.run("CREATE TABLE news (id int)").await.unwrap();
        bank.cluster.coordinators[0].set_clock_rate(100);
        assert_eq!(integer(&mut teller, ADD_TO_BOB).await, 101);
        teller.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [100, 101]);
        let check = "SELECT ledgerline.check_index('by_balance')";
        other.run(check).await.unwrap();
    });
}

#[test]
fn nothing_is_shown_before_the_oracle_has_answered() {
    tell(async |bank| {
        let (mut teller, _) = rehearsed(bank, &[READ_BOB]).await;
        let (cluster, answer) = (
            &bank.cluster,
            Passage::Answered(Method::UnconfirmedTimestamps),
        );
        divert(cluster, &cluster.coordinators[0], answer, Fate::Hold);
        let read = integer(&mut teller, READ_BOB);
        let read = bank.stalled(50 * MILLISECOND, read).await;
        cluster.network.release();
        assert_eq!(read.await, 100);
    });
}

#[test]
fn a_statement_that_is_run_again_unseen_leaves_no_gap_in_a_sequence() {
    let insert = "INSERT INTO notes (n) VALUES (1) RETURNING id";
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let table = "CREATE TABLE notes (id serial PRIMARY KEY, n int)";
        teller.run(table).await.unwrap();
        for _ in 0..3 {
            // The count cannot be run blind, so the insert before it is taken back.
            let script = format!("{insert}; SELECT count(*) FROM notes");
            teller.run(&script).await.unwrap();
        }
        assert_eq!(integer(&mut teller, insert).await, 4);
    });
}

/// From the second time on it is begun blind, and its last statement loses that bet.
#[test]
fn nor_does_one_that_has_drawn_several_times() {
    let draw = "nextval('numbers')";
    let batch = format!("INSERT INTO notes VALUES ({draw}, {draw}); SELECT max(n) FROM notes");
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let schema = "CREATE SEQUENCE numbers; CREATE TABLE notes (id int PRIMARY KEY, n int)";
        teller.run(schema).await.unwrap();
        for last in [2, 4, 6, 8] {
            assert_eq!(integer(&mut teller, &batch).await, last);
        }
    });
}

#[test]
fn a_statement_sees_what_the_last_holder_of_its_lock_wrote_whatever_was_prepared_before() {
    let lock = format!("{READ_BOB} FOR UPDATE");
    let sum = "SELECT sum(balance)::bigint FROM accounts";
    tell(async |bank| {
        let (mut teller, _) = rehearsed(bank, &[&lock, sum]).await;
        let deposit = "UPDATE accounts SET balance = 105 WHERE id = alice";
        let mut holder = bank.holder(&format!("{lock}; {deposit}")).await;
        let earlier = format!("{READ_COMMITTED}; SELECT 1; PREPARE p AS SELECT 2; COMMIT");
        let batch = format!("{earlier}; {READ_COMMITTED}; {lock}; {sum}");
        let summing = bank.stalled(SECOND / 10, teller.run(&batch)).await;
        holder.run("COMMIT").await.unwrap();
        assert_eq!(summing.await.unwrap().integers(), [[305]]);
    });
}

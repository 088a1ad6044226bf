//! A statement that is sent beside the request for its snapshot shows only what that bears out.

use node::Settings;
use rpc::Method;
use simhost::Fate;

use crate::stage::{
    Bank, Bob, LEASE, MILLISECOND, Passage, SECOND, Teller, divert, tell_catching, tell_with,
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
    let (mut guesser, mut other) = (bank.teller().await, bank.reader().await);
    other.run("ROLLBACK").await.unwrap();
    for sql in statements {
        guesser
            .run(&format!("BEGIN; {sql}; ROLLBACK"))
            .await
            .unwrap();
    }
    (guesser, other)
}

#[test]
fn a_lone_read_sees_a_commit_that_is_newer_than_its_guess() {
    tell_catching(&["read-the-newest-as-of-a-guess"], async |bank| {
        let (mut guesser, mut other) = rehearsed(bank, &[READ_BOB]).await;
        other.add(Bob, 5).await.unwrap();
        assert_eq!(integer(&mut guesser, READ_BOB).await, 105);
    });
}

#[test]
fn a_lone_read_sees_a_commit_whose_row_is_still_prepared() {
    tell_catching(&["read-the-newest-as-of-a-guess"], async |bank| {
        let (mut guesser, _) = rehearsed(bank, &[READ_BOB]).await;
        bank.prepared_transfer().await.commit().await;
        assert_eq!(integer(&mut guesser, READ_BOB).await, 110);
    });
}

#[test]
fn the_first_of_several_reads_is_at_the_snapshot() {
    tell_catching(&["guess-at-one-of-several-reads"], async |bank| {
        let (mut guesser, mut other) = rehearsed(bank, &[READ_BOB]).await;
        other.add(Bob, 5).await.unwrap();
        guesser.run("BEGIN").await.unwrap();
        assert_eq!(integer(&mut guesser, READ_BOB).await, 105);
        assert_eq!(integer(&mut guesser, READ_BOB).await, 105);
    });
}

/// The guesser's timestamp is within the lease of a deposed leader, whose successor has since
/// committed above that. Returns the guesser, which still takes the old leader for Bob's.
async fn behind_a_deposed_leader(bank: &Bank<'_>, sql: &str) -> Teller {
    let (mut guesser, _) = rehearsed(bank, &[sql]).await;
    let coordinator = &bank.cluster.coordinators[0];
    guesser.run("SELECT 1").await.unwrap();
    coordinator.set_clock_rate(0);
    bank.depose(bank.group(Bob)).await;
    bank.sim.sleep(LEASE + SECOND).await;
    let transfer = bank.prepared_transfer().await;
    transfer.commit().await;
    coordinator.set_clock_rate(100);
    guesser
}

#[test]
fn a_deposed_leaders_row_is_not_shown_to_a_reader_or_a_writer() {
    for (begin, sql, right) in [("", READ_BOB, 110), (READ_COMMITTED, ADD_TO_BOB, 111)] {
        tell_catching(&["overstate-the-lease"], async |bank| {
            let mut guesser = behind_a_deposed_leader(bank, sql).await;
            let statement = async {
                guesser.run(begin).await.unwrap_or_default();
                guesser.run(sql).await
            };
            let answer = bank.sim.host().timeout(SECOND, statement).await;
            if let Ok(Ok(reply)) = answer {
                assert_eq!(reply.integers(), [[right]]);
            }
        });
    }
}

#[test]
fn a_row_that_a_first_write_passes_over_is_judged_at_the_snapshot() {
    let tax = "UPDATE accounts SET balance = balance - 1 WHERE id = bob AND balance > 100";
    tell_catching(&["pass-over-a-row-as-of-a-guess"], async |bank| {
        let (mut guesser, mut other) = rehearsed(bank, &[tax]).await;
        other.add(Bob, 5).await.unwrap();
        guesser.run("BEGIN").await.unwrap();
        assert_eq!(guesser.run(tax).await.unwrap().count(), 1);
    });
}

#[test]
fn a_first_addition_to_a_reservable_column_finds_no_row_that_its_snapshot_lacks() {
    let add = "UPDATE accounts SET balance = balance + 1 WHERE id = bob";
    let declare = "ALTER TABLE accounts ALTER balance SET (reservable = true)";
    tell_catching(&["reserve-on-a-guess"], async |bank| {
        bank.teller().await.run(declare).await.unwrap();
        let (mut guesser, mut other) = rehearsed(bank, &[add, add]).await;
        other
            .run("DELETE FROM accounts WHERE id = bob")
            .await
            .unwrap();
        guesser.run("BEGIN").await.unwrap();
        let (cluster, write) = (&bank.cluster, Passage::Sent(Method::Write));
        divert(cluster, &cluster.coordinators[0], write, Fate::Hold);
        let adding = bank.stalled(20 * MILLISECOND, guesser.run(add)).await;
        other
            .run("INSERT INTO accounts (id, balance) VALUES (bob, 7)")
            .await
            .unwrap();
        cluster.network.release();
        assert_eq!(adding.await.unwrap().count(), 0);
    });
}

#[test]
fn a_first_write_that_is_newer_than_its_guess_is_no_conflict() {
    tell_catching(&[], async |bank| {
        let (mut guesser, mut other) = rehearsed(bank, &[ADD_TO_BOB]).await;
        other.add(Bob, 5).await.unwrap();
        guesser.run("BEGIN").await.unwrap();
        assert_eq!(integer(&mut guesser, ADD_TO_BOB).await, 106);
    });
}

/// The table `fees` is swapped for another behind the back of a transaction that has written.
async fn write_to_a_swapped_table(bank: &Bank<'_>) {
    let fee = "INSERT INTO fees SELECT id, 1 FROM accounts WHERE false; \
               INSERT INTO fees VALUES (1, 1), (2, 1), (3, 1), (4, 1), (5, 1), (6, 1)";
    let (mut guesser, mut other) = rehearsed(bank, &[]).await;
    let tables = "CREATE TABLE fees (id int PRIMARY KEY, n int); CREATE TABLE spare (LIKE fees)";
    guesser.run(tables).await.unwrap();
    guesser
        .run(&format!("BEGIN; {fee}; ROLLBACK"))
        .await
        .unwrap();
    let both = "UPDATE accounts SET balance = 7 WHERE id IN (alice, bob)";
    guesser
        .run(&format!("{READ_COMMITTED}; {both}"))
        .await
        .unwrap();

    bank.cluster.coordinators[0].set_clock_rate(0);
    let swap = "ALTER TABLE fees RENAME TO old; ALTER TABLE spare RENAME TO fees";
    other.run(swap).await.unwrap();
    bank.cluster.coordinators[0].set_clock_rate(100);
    let (_, insert) = fee.split_once("; ").unwrap();
    guesser.run(insert).await.unwrap();
    guesser.run("COMMIT").await.unwrap();
    assert_eq!(integer(&mut other, "SELECT count(*) FROM fees").await, 6);
    assert_eq!(integer(&mut other, "SELECT count(*) FROM old").await, 0);
    assert_eq!(bank.balances().await, [7, 7]);
}

#[test]
fn a_write_that_was_planned_for_an_old_schema_is_undone_and_planned_again() {
    let bugs = [
        "trust-a-statements-guessed-schema",
        "keep-a-write-of-a-lost-guess",
    ];
    tell_catching(&bugs, write_to_a_swapped_table);
}

#[test]
fn a_lost_guess_is_undone_at_a_shard_that_is_short_of_memory() {
    let mut settings = Settings::default();
    settings.shard.max_note_bytes = 1;
    tell_with(
        settings,
        &["forget-a-short-journal"],
        write_to_a_swapped_table,
    );
}

/// Bob's row is changed in the buffer, and the guess is lost by the write to the index that follows.
#[test]
fn a_buffered_update_whose_guess_is_then_lost_is_made_once() {
    let lock = format!("{READ_COMMITTED}; {READ_BOB} FOR UPDATE");
    tell_catching(&["keep-a-buffered-row-of-a-lost-guess"], async |bank| {
        let index = "CREATE INDEX by_balance ON accounts (balance)";
        bank.teller().await.run(index).await.unwrap();
        let (mut guesser, mut other) = rehearsed(bank, &[ADD_TO_BOB]).await;
        guesser.run(&lock).await.unwrap();

        bank.cluster.coordinators[0].set_clock_rate(0);
        other.run("CREATE TABLE news (id int)").await.unwrap();
        bank.cluster.coordinators[0].set_clock_rate(100);
        assert_eq!(integer(&mut guesser, ADD_TO_BOB).await, 101);
        guesser.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [100, 101]);
        let check = "SELECT ledgerline.check_index('by_balance')";
        other.run(check).await.unwrap();
    });
}

#[test]
fn nothing_is_shown_before_the_oracle_has_answered() {
    tell_catching(&[], async |bank| {
        let (mut guesser, _) = rehearsed(bank, &[READ_BOB]).await;
        let (cluster, answer) = (
            &bank.cluster,
            Passage::Answered(Method::UnconfirmedTimestamps),
        );
        divert(cluster, &cluster.coordinators[0], answer, Fate::Hold);
        let read = integer(&mut guesser, READ_BOB);
        let read = bank.stalled(50 * MILLISECOND, read).await;
        cluster.network.release();
        assert_eq!(read.await, 100);
    });
}

#[test]
fn a_statement_that_is_run_again_unseen_leaves_no_gap_in_a_sequence() {
    let insert = "INSERT INTO notes (n) VALUES (1) RETURNING id";
    tell_catching(&[], async |bank| {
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

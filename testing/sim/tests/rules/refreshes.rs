//! A write that meets a newer row moves its snapshot forward, if all that it has read is unchanged.

use futures_util::future::join_all;
use rpc::Method;
use simhost::Fate;

use crate::stage::{
    Account, Alice, Bank, Bob, Carol, MILLISECOND, Passage, Teller, divert, state, tell,
    tell_catching,
};

/// A transaction that has run `look`, after which others have added 5 to each of `changed`.
async fn overtaken(bank: &Bank<'_>, look: &str, changed: &[Account]) -> Teller {
    let mut teller = bank.reader().await;
    teller.run(look).await.unwrap();
    for account in changed {
        bank.teller().await.add(*account, 5).await.unwrap();
    }
    teller
}

#[test]
fn a_writer_whose_reads_are_unchanged_carries_on_and_then_sees_the_present() {
    tell(async |bank| {
        let look = "SELECT * FROM accounts WHERE id = carol";
        let mut teller = overtaken(bank, look, &[Alice, Bob]).await;
        teller.add(Bob, 1).await.unwrap();
        assert_eq!(teller.balances().await, [105, 106]);
        teller.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [105, 106]);
    });
}

#[test]
fn one_that_has_read_a_changed_row_in_any_way_fails() {
    for look in [
        "SELECT * FROM accounts WHERE id = alice",
        "SELECT count(*) FROM accounts WHERE id <= alice AND id <> bob AND balance > 100",
        "UPDATE accounts SET balance = 0 WHERE id = alice AND balance > 100",
        "INSERT INTO accounts VALUES (alice, 0) ON CONFLICT DO NOTHING; SELECT balance FROM accounts WHERE id = alice",
        "SAVEPOINT s; INSERT INTO accounts VALUES (alice, 0) ON CONFLICT (id) DO UPDATE SET balance = 0 \
         WHERE accounts.balance > 100; ROLLBACK TO s",
        "SAVEPOINT s; SELECT FROM accounts WHERE id = alice FOR UPDATE; ROLLBACK TO s",
    ] {
        tell(async |bank| {
            let mut teller = overtaken(bank, look, &[Alice, Bob]).await;
            assert_eq!(state(teller.add(Bob, 1).await), "40001", "{look}");
        });
    }
}

/// DO NOTHING learns that its key is taken, and nothing else.
#[test]
fn a_collision_is_a_read_of_whether_the_row_is_there() {
    for (change, answer) in [
        ("DELETE FROM accounts WHERE id = alice", None),
        ("UPDATE accounts SET id = -7 WHERE id = alice", None),
        (
            "UPDATE accounts SET balance = 7 WHERE id = alice",
            Some([7, 106]),
        ),
    ] {
        tell(async |bank| {
            let look = "INSERT INTO accounts VALUES (alice, 0) ON CONFLICT DO NOTHING";
            let mut teller = overtaken(bank, look, &[Bob]).await;
            bank.teller().await.run(change).await.unwrap();
            let added = teller.add(Bob, 1).await;
            match answer {
                None => assert_eq!(state(added), "40001", "{change}"),
                Some(balances) => assert_eq!(teller.balances().await, balances),
            }
        });
    }
}

/// Only the default level goes by columns, of which DO NOTHING reads none.
#[test]
fn so_does_one_at_repeatable_read_that_has_only_collided_with_it() {
    tell(async |bank| {
        let mut teller = bank.repeatable_reader().await;
        let look = "INSERT INTO accounts VALUES (alice, 0) ON CONFLICT DO NOTHING";
        teller.run(look).await.unwrap();
        for account in [Alice, Bob] {
            bank.teller().await.add(account, 5).await.unwrap();
        }
        assert_eq!(state(teller.add(Bob, 1).await), "40001");
    });
}

#[test]
fn so_does_one_that_has_seen_a_row_to_be_absent() {
    tell_catching(&["refresh-without-checking"], async |bank| {
        let mut teller = overtaken(bank, "SELECT FROM accounts WHERE id = 777", &[Bob]).await;
        let insert = "INSERT INTO accounts VALUES (777, 0)";
        bank.teller().await.run(insert).await.unwrap();
        assert_eq!(state(teller.add(Bob, 1).await), "40001");
    });
}

#[test]
fn a_row_that_the_same_statement_passed_over_counts_as_read() {
    tell_catching(&["leave-a-passed-row-unnoted"], async |bank| {
        let drain = "UPDATE accounts SET balance = 0 WHERE id = alice";
        bank.teller().await.run(drain).await.unwrap();
        let named = "COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";
        let mut teller = overtaken(bank, named, &[Alice, Bob]).await;
        let fee =
            "UPDATE accounts SET balance = balance - 1 WHERE id IN (alice, bob) AND balance > 0";
        assert_eq!(state(teller.run(fee).await), "40001");
    });
}

#[test]
fn a_snapshot_that_the_client_knows_stays_where_it_is() {
    tell_catching(&["move-an-exported-snapshot"], async |bank| {
        let mut teller = overtaken(bank, "SELECT pg_export_snapshot()", &[Bob]).await;
        assert_eq!(state(teller.add(Bob, 1).await), "40001");
    });
}

#[test]
fn a_cursor_that_was_declared_before_keeps_the_snapshot() {
    tell(async |bank| {
        let declare = "DECLARE c CURSOR FOR SELECT balance FROM accounts WHERE id = carol";
        let mut teller = overtaken(bank, declare, &[Bob, Carol]).await;
        teller.run("SAVEPOINT before").await.unwrap();
        assert_eq!(teller.add(Bob, 1).await.unwrap_err().state(), Some("40001"));
        teller.run("ROLLBACK TO before").await.unwrap();
        assert_eq!(teller.run("FETCH c").await.unwrap().integers(), [[100]]);
    });
}

#[test]
fn clients_that_lock_what_they_read_all_commit_with_no_retry() {
    let by_key = [
        "SELECT balance FROM accounts WHERE id = least(alice, bob) FOR UPDATE",
        "SELECT balance FROM accounts WHERE id = greatest(alice, bob) FOR UPDATE",
    ];
    let by_list = ["SELECT * FROM accounts WHERE id IN (alice, bob) ORDER BY id FOR UPDATE"];
    let by_array =
        ["SELECT * FROM accounts WHERE id = ANY(ARRAY[bob, alice]) ORDER BY id FOR UPDATE"];
    for locks in [&by_key[..], &by_list, &by_array] {
        tell(async |bank| {
            let client = async |_| {
                let mut teller = bank.teller().await;
                for _ in 0..5 {
                    teller.run("BEGIN; SELECT 1").await.unwrap();
                    for lock in locks {
                        teller.run(lock).await.expect(lock);
                    }
                    teller.add(Alice, -1).await.unwrap();
                    teller.add(Bob, 1).await.unwrap();
                    teller.run("COMMIT").await.unwrap();
                }
            };
            join_all((0..10).map(client)).await;
            assert_eq!(bank.balances().await, [50, 150]);
        });
    }
}

/// The deposit sets out before the snapshot moves, and gets its row only afterwards.
#[test]
fn nothing_commits_below_a_moved_snapshot_at_a_row_whose_lock_is_given_up_later() {
    let lock = |account| format!("SELECT balance FROM accounts WHERE id = {account} FOR UPDATE");
    tell(async |bank| {
        let (cluster, mut payer) = (&bank.cluster, bank.teller().await);
        let mut teller = bank.repeatable_reader().await;
        teller.run("SAVEPOINT attempt").await.unwrap();
        let alice = teller.run(&lock("alice")).await.unwrap().integers()[0][0];
        payer.add(Carol, 1).await.unwrap();
        let fused = Passage::Sent(Method::Fused);
        divert(cluster, &cluster.coordinators[0], fused, Fate::Hold);
        let transfer = payer.transfer(&[(Alice, -10), (Bob, 10)]);
        let transfer = bank.stalled(20 * MILLISECOND, transfer).await;
        teller.run(&lock("carol")).await.unwrap();
        teller.run("ROLLBACK TO attempt").await.unwrap();
        cluster.heal();
        transfer.await.unwrap();

        assert_eq!(teller.balances().await, [alice, 100]);
        let overwrite = format!("UPDATE accounts SET balance = {alice} + 1 WHERE id = alice");
        assert_eq!(state(teller.run(&overwrite).await), "40001");
    });
}

/// The same, but the lock is lost, and the transfer waits for that.
#[test]
fn nothing_commits_below_a_moved_snapshot_at_a_row_whose_lock_is_lost_later() {
    let read = |account| format!("SELECT balance FROM accounts WHERE id = {account}");
    tell(async |bank| {
        let (mut teller, mut payer) = (bank.reader().await, bank.teller().await);
        let lock = |account| format!("{} FOR UPDATE", read(account));
        let alice = teller.run(&lock("alice")).await.unwrap().integers()[0][0];
        payer.add(Carol, 1).await.unwrap();
        let transfer = payer.transfer(&[(Alice, -10), (Bob, 10)]);
        let transfer = bank.stalled(20 * MILLISECOND, transfer).await;
        teller.run(&lock("carol")).await.unwrap();

        let (cluster, leader) = (&bank.cluster, bank.leader(Alice));
        cluster.forbid_detours();
        cluster.network.cut(&cluster.coordinators[1], &leader);
        transfer.await.unwrap();
        cluster.heal();
        if let Ok(bob) = teller.run(&read("bob")).await {
            let bob = bob.integers()[0][0];
            assert_eq!(alice + bob, 200, "one snapshot has {alice} and {bob}");
        }
    });
}

#[test]
fn a_snapshot_does_not_move_past_a_change_to_a_row_whose_lock_was_lost() {
    let lock = |account| format!("SELECT balance FROM accounts WHERE id = {account} FOR UPDATE");
    tell_catching(&["refresh-with-lost-locks"], async |bank| {
        let mut teller = bank.teller().await;
        teller.run("BEGIN").await.unwrap();
        assert_eq!(
            teller.run(&lock("alice")).await.unwrap().integers(),
            [[100]]
        );
        bank.kill_leader(Alice).await;
        bank.prepared_transfer().await.commit().await;
        assert_eq!(state(teller.run(&lock("bob")).await), "40001");
    });
}

//! Going back to a savepoint: after a failure, over spilled rows, and past a write that is late.

use std::cell::Cell;
use std::rc::Rc;

use futures_lite::future::zip;
use node::Settings;
use protocol::{Prepare, Progress, Rewind, Savepoint, Savepoints, ToShard};
use rpc::Method;
use simhost::Fate;

use crate::locks::{is_held, lock};
use crate::stage::*;

const ADD_TO_ALL: &str = "UPDATE accounts SET balance = balance + 1";

#[test]
fn an_error_at_once_frees_what_was_locked_since_the_savepoint_and_nothing_else() {
    tell(async |bank| {
        let mut writer = bank.holder(&lock("bob", "SHARE")).await;
        writer
            .run(&format!("SAVEPOINT s; {ADD_TO_ALL}"))
            .await
            .unwrap();
        assert_eq!(state(writer.add(Alice, -1000).await), "23514");
        bank.sim.sleep(10 * MILLISECOND).await;
        assert!(!is_held(bank, "alice", "UPDATE").await);
        assert!(!is_held(bank, "bob", "SHARE").await);
        assert!(is_held(bank, "bob", "UPDATE").await);
    });
}

#[test]
fn the_victim_of_a_deadlock_or_a_timeout_carries_on_from_its_savepoint() {
    tell(async |bank| {
        let (mut older, mut younger) =
            (bank.holder("SELECT 1").await, bank.holder("SELECT 1").await);
        older.add(Alice, -10).await.unwrap();
        younger.add(Carol, 7).await.unwrap();
        younger.run("SAVEPOINT s").await.unwrap();
        younger.add(Bob, -1).await.unwrap();
        let (won, lost) = zip(older.add(Bob, 10), younger.add(Alice, 1)).await;
        assert_eq!((won.unwrap().count(), state(lost).as_str()), (1, "40P01"));

        for (timeout, expected) in [("lock_timeout", "55P03"), ("statement_timeout", "57014")] {
            let again = format!("ROLLBACK TO s; SET {timeout} = 50; {ADD_TO_ALL}");
            assert_eq!(state(younger.run(&again).await), expected);
        }
        older.run("COMMIT").await.unwrap();
        younger.run("ROLLBACK TO s; COMMIT").await.unwrap();
        let sum = "SELECT sum(balance) FROM accounts";
        assert_eq!(older.run(sum).await.unwrap().integers(), [[307]]);
    });
}

#[test]
fn savepoints_cost_no_message_until_one_is_rolled_back_to() {
    tell(async |bank| {
        let (mut writer, rewinds) = (bank.holder("SELECT 1").await, Rc::new(Cell::new(0)));
        let counted = rewinds.clone();
        tap(
            &bank.cluster,
            &bank.cluster.coordinators[1],
            move |passages| {
                let is_rewind = |it: &&Passage| **it == Passage::Sent(Method::Rewind);
                counted.update(|count| count + passages.iter().filter(is_rewind).count());
                Fate::Deliver
            },
        );
        let wrapped = format!("SAVEPOINT s; {ADD_TO_ALL}; RELEASE s; SAVEPOINT s; ROLLBACK TO s");
        writer.run(&wrapped).await.unwrap();
        assert_eq!(rewinds.get(), 0);
        writer.add(Bob, 1).await.unwrap();
        writer.run("ROLLBACK TO s; COMMIT").await.unwrap();
        assert_eq!((rewinds.get(), bank.balances().await), (1, [101, 101]));
    });
}

#[test]
fn a_write_that_arrives_after_the_rewind_that_gave_up_on_it_is_not_made() {
    tell_catching(&["rewind-as-the-next-write"], async |bank| {
        let (writer, to) = (bank.begin().await, Savepoint(1));
        writer.add(Bob, 1).await.unwrap();
        let [mut first, mut late] = [10, 10].map(|amount| writer.write(&[(Bob, amount)]));
        let (outermost, innermost, caller) = (to, to, first.caller);
        first.savepoints = Some(Savepoints {
            outermost,
            innermost,
        });
        late.savepoints = first.savepoints;
        bank.call(Bob, first).await.unwrap();
        bank.call(Bob, Rewind { caller, to }).await.unwrap();

        let leader = bank.leader(Bob);
        assert!(bank.call_node(&leader, Bob, late).await.unwrap().is_err());
        assert_eq!(writer.certain_balance(&leader, Bob).await, Some(101));
    });
}

#[test]
fn a_write_that_notices_its_rewind_only_after_the_prepare_leaves_the_transaction_alone() {
    tell_catching(&["fail-with-an-overtaken-write"], async |bank| {
        let _holder = bank.holder(&lock("carol", "UPDATE")).await;
        let (writer, to) = (bank.begin().await, Savepoint(1));
        writer.add(Bob, 1).await.unwrap();
        let mut waiting = writer.write(&[(Carol, 1)]);
        let (outermost, innermost, caller) = (to, to, waiting.caller);
        waiting.savepoints = Some(Savepoints {
            outermost,
            innermost,
        });
        let _waiting = bank
            .stalled(10 * MILLISECOND, bank.call(Carol, waiting))
            .await;

        // Both go in one frame, so the write's task has no turn in between.
        let (route, before) = (bank.route(Bob), caller.progress.unwrap());
        let link = bank.links.to(&bank.leader(Bob).address());
        let verb = Rewind { caller, to };
        let rewound = link.call(&ToShard { route, verb }, SECOND);
        let verb = Prepare {
            txn: caller.txn,
            progress: Progress {
                writes: before.writes + 2,
                ..before
            },
            ticket: oracle::Ticket(caller.txn.start()),
        };
        let prepared = link.call(&ToShard { route, verb }, SECOND);
        rewound.await.unwrap().unwrap();
        prepared.await.unwrap().unwrap();
    });
}

#[test]
fn spilled_rows_go_back_to_what_they_were_at_each_savepoint() {
    let mut settings = Settings::default();
    settings.shard.spill_bytes = 1;
    let bugs = ["keep-a-spilled-row", "keep-a-write-over-ones-own"];
    tell_with(settings, &bugs, async |bank| {
        let mut writer = bank.holder("SAVEPOINT start").await;
        writer.add(Carol, 1).await.unwrap();
        for name in ["first", "second"] {
            let step = format!("SAVEPOINT {name}; {ADD_TO_ALL}");
            writer.run(&step).await.unwrap();
        }
        for (name, sum) in [("second", 304), ("first", 301), ("start", 300)] {
            let back = format!("ROLLBACK TO {name}; SELECT sum(balance) FROM accounts");
            assert_eq!(writer.run(&back).await.unwrap().integers(), [[sum]]);
            assert_eq!(is_held(bank, "bob", "UPDATE").await, name == "second");
        }
        writer.run(&format!("{ADD_TO_ALL}; COMMIT")).await.unwrap();
        assert_eq!(bank.balances().await, [101, 101]);
    });
}

#[test]
fn a_few_changes_are_taken_back_however_short_of_memory_their_shard_is() {
    let mut settings = Settings::default();
    settings.shard.max_note_bytes = 1;
    tell_with(settings, &[], async |bank| {
        let twice = format!("{ADD_TO_ALL}; SAVEPOINT s; {ADD_TO_ALL}");
        let mut writer = bank.holder(&twice).await;
        writer.run("ROLLBACK TO s; COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [101, 101]);
    });
}

const ADD_ACCOUNTS: &str = "INSERT INTO accounts SELECT n, 0 FROM generate_series(1000, 1200) n";
const TOTAL: &str = "SELECT count(*), sum(balance) FROM accounts";

fn short_of_memory() -> Settings {
    let mut settings = Settings::default();
    (settings.shard.max_note_bytes, settings.shard.spill_bytes) = (1, 2000);
    settings
}

#[test]
fn so_are_very_many() {
    tell_with(
        short_of_memory(),
        &["break-the-chain-of-lots"],
        async |bank| {
            let twice = format!("{ADD_ACCOUNTS}; {ADD_TO_ALL}; SAVEPOINT s; {ADD_TO_ALL}");
            let mut writer = bank.holder(&twice).await;
            writer
                .run("ROLLBACK TO s; ROLLBACK TO s; COMMIT")
                .await
                .unwrap();
            assert_eq!(writer.run(TOTAL).await.unwrap().integers(), [[204, 504]]);
        },
    );
}

#[test]
fn and_only_once_though_the_rollback_is_sent_again() {
    tell_with(short_of_memory(), &[], async |bank| {
        let twice = format!("{ADD_ACCOUNTS}; {ADD_TO_ALL}; SAVEPOINT s; {ADD_TO_ALL}");
        let (cluster, mut writer) = (&bank.cluster, bank.holder(&twice).await);
        let answer = Passage::Answered(Method::Rewind);
        divert(cluster, &cluster.coordinators[1], answer, Fate::Lose);
        let rollback = writer.run("ROLLBACK TO s; COMMIT");
        let rollback = bank.stalled(SECOND, rollback).await;
        cluster.network.release();
        rollback.await.unwrap();
        assert_eq!(writer.run(TOTAL).await.unwrap().integers(), [[204, 504]]);
    });
}

#[test]
fn and_so_are_very_many_locks_while_those_from_before_keep_their_mode() {
    tell_with(short_of_memory(), &[], async |bank| {
        let mut other = bank.teller().await;
        other.run(ADD_ACCOUNTS).await.unwrap();
        let twice = "SELECT FROM accounts WHERE id % 2 = 0 AND id >= 1000 FOR SHARE; \
                     SAVEPOINT s; SELECT FROM accounts FOR UPDATE; ROLLBACK TO s";
        let _holder = bank.holder(twice).await;
        for (mode, free) in [("UPDATE", 100), ("SHARE", 201)] {
            let lock = format!("SELECT id FROM accounts WHERE id >= 1000 FOR {mode} SKIP LOCKED");
            assert_eq!(other.run(&lock).await.unwrap().integers().len(), free);
        }
    });
}

#[test]
fn a_commit_fails_if_its_rollback_to_a_savepoint_has_failed() {
    for ending in ["COMMIT", "COMMIT AND CHAIN", "ROLLBACK"] {
        tell(async |bank| {
            let twice = format!("{ADD_TO_ALL}; SAVEPOINT s; {ADD_TO_ALL}");
            let mut writer = bank.holder(&twice).await;
            bank.kill_leader(Alice).await;
            assert_eq!(state(writer.run("SELECT (").await), "42601");
            assert_eq!(state(writer.run("ROLLBACK TO s").await), "40001");
            match ending {
                "ROLLBACK" => drop(writer.run(ending).await.unwrap()),
                _ => assert_eq!(state(writer.run(ending).await), "40001"),
            }
            assert!(!writer.client.in_transaction());
            assert_eq!(writer.balances().await, [100, 100]);
        });
    }
}

#[test]
fn a_commit_that_is_cancelled_before_its_deferred_checks_begin_ends_its_block() {
    tell(async |bank| {
        let (cluster, mut teller) = (&bank.cluster, bank.teller().await);
        let create = "CREATE TABLE wards (guardian bigint REFERENCES accounts INITIALLY DEFERRED)";
        teller.run(create).await.unwrap();
        let work = "BEGIN; SAVEPOINT a; INSERT INTO wards VALUES (4000); \
                    SAVEPOINT b; DELETE FROM accounts WHERE id = bob";
        teller.run(work).await.unwrap();
        // Nothing interrupts a ROLLBACK TO, so the cancel is already there when the COMMIT begins.
        tap(cluster, &cluster.coordinators[0], |_| simhost::Fate::Hold);
        let cancel = teller.client.canceller();
        let ending = teller.run("ROLLBACK TO b; COMMIT");
        let ending = bank.stalled(10 * MILLISECOND, ending).await;
        cancel(cluster.dial(0).unwrap()).await;
        bank.sim.sleep(10 * MILLISECOND).await;
        cluster.network.release();
        assert_eq!(state(ending.await), "57014");
        assert!(!teller.client.in_transaction());
    });
}

#[test]
fn a_cancel_of_a_statement_that_is_being_taken_back_loses_nothing_before_its_savepoint() {
    // It does not wait for ever, if the shard has stalled.
    for (is_read_in_part, is_stalled) in [(false, false), (true, false), (false, true)] {
        let bugs = &["cancel-a-rewind-midway"][usize::from(is_stalled)..];
        tell_catching(bugs, async |bank| {
            let (cluster, mut teller) = (&bank.cluster, bank.teller().await);
            let before = "BEGIN ISOLATION LEVEL READ COMMITTED; \
                          INSERT INTO accounts VALUES (4000, 0); SAVEPOINT s";
            teller.run(before).await.unwrap();
            let mut rival = bank.holder(&format!("{ADD_TO_ALL} WHERE id <> 4000")).await;
            let cancel = teller.client.canceller();
            let torn =
                "SELECT balance, (SELECT sum(balance) FROM accounts) FROM accounts FOR UPDATE";
            let torn = async {
                match is_read_in_part {
                    true => teller.client.execute_in_part(torn, 10).await,
                    false => teller.run(torn).await,
                }
            };
            let torn = bank.stalled(10 * MILLISECOND, torn).await;
            tap(cluster, &cluster.coordinators[0], |passages| match passages
                .contains(&Passage::Answered(Method::Rewind))
            {
                true => Fate::Hold,
                false => Fate::Deliver,
            });
            rival.run("COMMIT").await.unwrap();
            bank.sim.sleep(30 * MILLISECOND).await;
            cancel(cluster.dial(0).unwrap()).await;
            bank.sim.sleep(10 * MILLISECOND).await;
            if is_stalled {
                assert_eq!(state(bank.within(SECOND, torn).await), "57014");
                return;
            }
            cluster.network.release();
            assert_eq!(state(torn.await), "57014");
            teller.run("ROLLBACK TO s; COMMIT").await.unwrap();
            let kept = teller.run("SELECT id FROM accounts WHERE id = 4000").await;
            assert_eq!(kept.unwrap().integers(), [[4000]]);
        });
    }
}

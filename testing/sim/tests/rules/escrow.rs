//! Running transactions add to a reservable column side by side.

use futures_lite::future::zip;

use crate::stage::{Bank, Bob, MILLISECOND, SECOND, Teller, state, tell, tell_catching};

const LEVELS: [&str; 3] = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"];
const LOCK_BOB: &str = "SELECT balance FROM accounts WHERE id = bob FOR UPDATE";

fn add(amount: i64) -> String {
    format!("UPDATE accounts SET balance = balance + {amount} WHERE id = bob")
}

async fn declare(bank: &Bank<'_>) -> Teller {
    let mut teller = bank.teller().await;
    let sql = "ALTER TABLE accounts ALTER COLUMN balance SET (reservable = true)";
    teller.run(sql).await.unwrap();
    bank.balances().await;
    teller
}

/// A client that has added to Bob, and has waited for nobody.
async fn adder(bank: &Bank<'_>, level: &str, amount: i64) -> Teller {
    let mut adder = bank.teller().await;
    let sql = format!("BEGIN ISOLATION LEVEL {level}; {}", add(amount));
    bank.promptly(adder.run(&sql)).await.unwrap();
    adder
}

#[test]
fn an_addition_locks_its_row_if_an_added_column_has_a_long_default() {
    tell(async |bank| {
        let long_default = "ALTER TABLE accounts ADD note text DEFAULT repeat('x', 20000)";
        declare(bank).await.run(long_default).await.unwrap();
        let mut first = adder(bank, "READ COMMITTED", 1).await;
        let (mut second, sql) = (bank.teller().await, add(20));
        let waiting = bank.stalled(SECOND, second.run(&sql)).await;
        first.run("COMMIT").await.unwrap();
        waiting.await.unwrap();
        assert_eq!(bank.balances().await, [100, 121]);
    });
}

#[test]
fn an_addition_at_the_default_level_conflicts_if_it_has_read_another_column_of_its_row() {
    tell_catching(&["reserve-what-was-read"], async |bank| {
        let (mut one, mut other) = (bank.teller().await, bank.teller().await);
        let cards = "CREATE TABLE cards (id int PRIMARY KEY, online int, cash int);
            ALTER TABLE cards ALTER online SET (reservable = true), ALTER cash SET (reservable = true);
            INSERT INTO cards VALUES (1, 0, 0)";
        one.run(cards).await.unwrap();
        for (teller, column) in [(&mut one, "cash"), (&mut other, "online")] {
            teller.run("BEGIN").await.unwrap();
            let read = format!("SELECT {column} FROM cards WHERE id = 1");
            teller.run(&read).await.unwrap();
        }
        let spend =
            |column| format!("UPDATE cards SET {column} = {column} + 100 WHERE id = 1; COMMIT");
        one.run(&spend("online")).await.unwrap();
        assert_eq!(state(other.run(&spend("cash")).await), "40001");
    });
}

#[test]
fn the_declaration_is_shown_reset_and_refused_where_it_could_not_hold() {
    tell(async |bank| {
        let mut teller = declare(bank).await;
        let shown = "SELECT count(*) FROM pg_attribute WHERE attoptions = '{reservable=true}'";
        teller
            .run("CREATE TABLE t (LIKE accounts, x float8)")
            .await
            .unwrap();
        assert_eq!(teller.run(shown).await.unwrap().integers(), [[1]]);
        for (sql, refusal) in [
            ("accounts ALTER id SET (reservable)", "42P16"),
            ("t ALTER x SET (reservable = on)", "42P16"),
            ("t ALTER balance SET (reservable = maybe)", "22023"),
            ("t ALTER balance SET (reserved = true)", "22023"),
        ] {
            assert_eq!(
                state(teller.run(&format!("ALTER TABLE {sql}")).await),
                refusal
            );
        }
        let reset = "ALTER TABLE accounts ALTER balance RESET (reservable)";
        teller.run(reset).await.unwrap();
        assert_eq!(teller.run(shown).await.unwrap().integers(), [[0]]);
        let _first = bank.holder(&add(1)).await;
        drop(bank.stalled(SECOND, bank.holder(&add(1))).await);
    });
}

#[test]
fn adders_at_every_level_neither_wait_nor_conflict() {
    tell(async |bank| {
        declare(bank).await;
        let mut adders = Vec::new();
        for level in LEVELS {
            adders.push(adder(bank, level, 1).await);
        }
        for adder in adders.iter_mut().rev() {
            bank.promptly(adder.run(&add(-3))).await.unwrap();
            bank.promptly(adder.run("COMMIT")).await.unwrap();
        }
        bank.settled().await;
        let balances = bank.history(Bob).into_iter().map(|(_, balance)| balance);
        assert_eq!(Vec::from_iter(balances), [100, 98, 96, 94]);
    });
}

#[test]
fn a_long_adder_sees_its_own_addition_and_holds_up_no_fold() {
    let bugs = ["fold-behind-an-open-addition", "hide-own-additions"];
    tell_catching(&bugs, async |bank| {
        let mut teller = declare(bank).await;
        let mut long = adder(bank, LEVELS[0], 7).await;
        for _ in 0..5 {
            teller.add(Bob, 10).await.unwrap();
        }
        bank.sim.sleep(50 * MILLISECOND).await;
        assert_eq!(bank.history(Bob).len(), 6);
        assert_eq!(long.balances().await, [100, 157]);
        assert_eq!(bank.balances().await, [100, 150]);
        long.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [100, 157]);
    });
}

#[test]
fn a_debit_waits_for_one_that_may_leave_too_little() {
    for ending in ["COMMIT", "ROLLBACK"] {
        tell_catching(&["ignore-other-reservations"], async |bank| {
            declare(bank).await;
            let (mut first, debit) = (adder(bank, LEVELS[0], -80).await, add(-50));
            let mut second = bank.holder("SELECT 1").await;
            let debit = bank.stalled(SECOND, second.run(&debit)).await;
            adder(bank, LEVELS[0], -5).await;
            first.run(ending).await.unwrap();
            match ending {
                "COMMIT" => assert_eq!(state(debit.await), "23514"),
                _ => assert_eq!(debit.await.unwrap().count(), 1),
            }
        });
    }
}

#[test]
fn an_adder_can_spend_its_own_credit_lock_the_row_and_go_back_through_it_all() {
    tell_catching(&["rewind-no-addition"], async |bank| {
        let mut teller = declare(bank).await;
        let mut adder = adder(bank, LEVELS[0], 50).await;
        let undone = format!("SAVEPOINT a; {}; ROLLBACK TO a", add(1000));
        let kept = format!("{}; SAVEPOINT b; {}", add(20), add(30));
        adder.run(&format!("{undone}; {kept}")).await.unwrap();
        teller.add(Bob, 1).await.unwrap();
        adder.run(&add(-201)).await.unwrap();
        assert_eq!(adder.run(LOCK_BOB).await.unwrap().integers(), [[0]]);
        adder.run("ROLLBACK TO b").await.unwrap();
        assert_eq!(adder.balances().await, [100, 171]);
        adder.run("ROLLBACK TO a; COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [100, 151]);
    });
}

#[test]
fn a_lock_shows_what_other_adders_committed_while_it_waited() {
    tell(async |bank| {
        declare(bank).await;
        let mut first = adder(bank, LEVELS[0], 1).await;
        let mut second = adder(bank, LEVELS[0], 2).await;
        let by_scan = "SELECT balance FROM accounts WHERE id + 0 = bob FOR UPDATE";
        let lock = bank.stalled(SECOND, second.run(by_scan)).await;
        first.run("COMMIT").await.unwrap();
        assert_eq!(lock.await.unwrap().integers(), [[103]]);
    });
}

#[test]
fn to_overwrite_a_sum_that_others_have_added_to_is_still_a_lost_update() {
    tell_catching(&["overwrite-what-was-added-unseen"], async |bank| {
        let mut teller = declare(bank).await;
        let mut adder = adder(bank, LEVELS[1], 1).await;
        teller.add(Bob, 10).await.unwrap();
        assert_eq!(adder.balances().await, [100, 101]);
        let overwrite = "SAVEPOINT s; UPDATE accounts SET balance = 202 WHERE id = bob";
        for _ in 0..2 {
            assert_eq!(state(adder.run(overwrite).await), "40001");
            adder.run("ROLLBACK TO s").await.unwrap();
        }
    });
}

#[test]
fn an_addition_to_a_row_that_was_read_conflicts_as_ever() {
    tell_catching(&["reserve-what-was-read"], async |bank| {
        let (mut teller, mut reader) = (declare(bank).await, bank.repeatable_reader().await);
        assert_eq!(reader.balances().await, [100, 100]);
        teller.add(Bob, -10).await.unwrap();
        assert_eq!(state(reader.run(&add(-10)).await), "40001");
    });
}

#[test]
fn an_adder_that_has_read_nothing_locks_its_row_at_a_later_snapshot() {
    tell(async |bank| {
        let mut teller = declare(bank).await;
        let mut adder = adder(bank, LEVELS[1], 1).await;
        teller.add(Bob, 10).await.unwrap();
        assert_eq!(adder.run(LOCK_BOB).await.unwrap().integers(), [[111]]);
    });
}

#[test]
fn a_deadlock_through_any_adder_is_found() {
    tell(async |bank| {
        declare(bank).await;
        let _idle = adder(bank, LEVELS[0], 1).await;
        let mut adder = adder(bank, LEVELS[0], 1).await;
        let lock_alice = LOCK_BOB.replace("bob", "alice");
        let mut locker = bank.holder(&lock_alice).await;
        let both = zip(adder.run(&lock_alice), locker.run(LOCK_BOB));
        let (adder, locker) = bank.within(SECOND, both).await;
        assert_eq!(state(adder.and(locker)), "40P01");
    });
}

#[test]
fn open_additions_outlast_a_handover_and_not_a_crash() {
    tell(async |bank| {
        declare(bank).await;
        let mut kept = adder(bank, LEVELS[0], -60).await;
        let mut lost = adder(bank, LEVELS[1], -30).await;
        kept.run(&format!("SAVEPOINT s; {}", add(-10)))
            .await
            .unwrap();
        let old = bank.hand_over(bank.group(Bob)).await;
        kept.run("ROLLBACK TO s; COMMIT").await.unwrap();
        assert_eq!(lost.balances().await, [100, 70]);
        old.crash();
        old.start();
        bank.sim.sleep(2 * SECOND).await;
        bank.kill_leader(Bob).await;
        assert_eq!(state(lost.run("COMMIT").await), "40001");
        assert_eq!(bank.balances().await, [100, 40]);
    });
}

#[test]
fn a_debit_is_never_read_beside_a_snapshot_that_lacks_the_credit_for_it() {
    for earlier in ["SELECT".to_owned(), add(-60)] {
        tell(async |bank| {
            let (mut teller, mut adder) = (declare(bank).await, bank.fixed_reader().await);
            adder.run(&earlier).await.unwrap();
            teller.add(Bob, 100).await.unwrap();
            assert_eq!(state(adder.run(&add(-130)).await), "40001");
        });
    }
}

#[test]
fn such_a_debit_moves_the_snapshot_if_it_can() {
    tell(async |bank| {
        let (mut teller, mut adder) = (declare(bank).await, bank.reader().await);
        teller.add(Bob, 100).await.unwrap();
        adder.run(&add(-130)).await.unwrap();
        assert_eq!(adder.balances().await, [100, 70]);
    });
}

#[test]
fn an_addition_passes_only_changes_to_reservable_columns() {
    let set = |what| format!("UPDATE accounts SET {what} WHERE id = bob");
    let replace = "DELETE FROM accounts WHERE id = bob; INSERT INTO accounts VALUES (bob, 0)";
    for (change, is_passed) in [
        (set("points = points + 1"), true),
        (set("owner = 'eve'"), false),
        (replace.to_owned(), false),
    ] {
        tell(async |bank| {
            let mut teller = declare(bank).await;
            let widen = "ALTER TABLE accounts ADD owner text, ADD points int DEFAULT 0; \
                         ALTER TABLE accounts ALTER points SET (reservable = true)";
            teller.run(widen).await.unwrap();
            let mut adder = bank.fixed_reader().await;
            teller.run(&change).await.unwrap();
            match adder.run(&add(5)).await {
                answer if is_passed => assert_eq!(answer.unwrap().count(), 1),
                answer => assert_eq!(state(answer), "40001", "{change}"),
            }
        });
    }
}

#[test]
fn an_adder_is_not_shown_the_scale_of_an_addition_that_its_snapshot_lacks() {
    tell(async |bank| {
        let (mut adder, mut other) = (bank.teller().await, bank.teller().await);
        let create = "CREATE TABLE pots (id int PRIMARY KEY, n numeric); \
                      ALTER TABLE pots ALTER n SET (reservable = true); \
                      INSERT INTO pots VALUES (1, 5)";
        let shows = |text| format!("SELECT count(*) FROM pots WHERE n::text = '{text}'");
        adder.run(create).await.unwrap();
        adder
            .run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            .await
            .unwrap();
        other.run("UPDATE pots SET n = n + 0.001").await.unwrap();
        let debit = "UPDATE pots SET n = n - 1.5 WHERE id = 1";
        adder.run(debit).await.unwrap();
        assert_eq!(adder.run(&shows("3.5")).await.unwrap().integers(), [[1]]);
        adder.run("COMMIT").await.unwrap();
        assert_eq!(adder.run(&shows("3.501")).await.unwrap().integers(), [[1]]);
    });
}

//! Whoever could observe the order in which a row's lock is held gets that order.

use futures_lite::future::zip;
use node::Settings;
use protocol::Outcome;
use rpc::Method;
use simhost::Fate;

use crate::stage::{
    Alice, Bank, Bob, MILLISECOND, Passage, Teller, divert, state, tell, tell_catching, tell_with,
};

const PAY_BOB: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = bob";
const LOCK_BOB: &str = "SELECT FROM accounts WHERE id = bob FOR UPDATE";
const READ_ALICE: &str = "SELECT balance FROM accounts WHERE id = alice";
const BEGIN: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";
const A_WHILE: std::time::Duration = std::time::Duration::from_millis(300);

#[test]
fn an_addition_has_its_row_only_once_the_last_holder_has_ended() {
    for read in [READ_ALICE, "SELECT min(balance) FROM accounts"] {
        tell_catching(&["reserve-any-column"], async |bank| {
            let first = bank.begin_blind().await;
            bank.call(Alice, first.fused(Alice, -10)).await.unwrap();
            bank.call(Bob, first.fused(Bob, 10)).await.unwrap();
            let second = bank.stalled(A_WHILE, bank.holder(PAY_BOB)).await;
            first.finish(Outcome::Committed(first.commit().await)).await;
            let mut second = second.await;
            assert_eq!(second.run(read).await.unwrap().integers(), [[90]]);
        });
    }
}

#[test]
fn an_addition_keeps_its_row_until_it_has_committed() {
    tell_catching(&["reserve-any-column"], async |bank| {
        let (cluster, mut first) = (&bank.cluster, bank.holder(LOCK_BOB).await);
        let second = bank.stalled(A_WHILE, bank.holder(PAY_BOB)).await;
        let third = bank.begin_on_newest().await;
        let turn = bank.stalled(A_WHILE, third.add(Bob, 1)).await;
        first.run("ROLLBACK").await.unwrap();
        let mut second = second.await;
        let decision = Passage::Sent(Method::LogDecisions);
        divert(cluster, &cluster.coordinators[1], decision, Fate::Hold);
        let committing = bank.stalled(A_WHILE, second.run("COMMIT")).await;
        let turn = bank.stalled(A_WHILE, turn).await;
        cluster.heal();
        committing.await.unwrap();
        turn.await.unwrap();
    });
}

#[test]
fn a_sum_that_is_returned_waits_for_those_before_it() {
    tell(async |bank| {
        let first = bank.prepared_addition(10).await.unwrap();
        let mut second = bank.holder("SELECT 1").await;
        let sql = format!("{PAY_BOB} RETURNING balance");
        let sum = bank.stalled(A_WHILE, second.run(&sql)).await;
        first.finish(Outcome::Committed(first.commit().await)).await;
        assert_eq!(sum.await.unwrap().integers(), [[111]]);
    });
}

#[test]
fn an_addition_is_a_held_lock_to_nowait_and_outlasts_a_handover() {
    tell_catching(&["reserve-any-column"], async |bank| {
        let mut holder = bank.holder(PAY_BOB).await;
        bank.hand_over(bank.group(Bob)).await;
        bank.sim.sleep(200 * MILLISECOND).await;
        let mut other = bank.teller().await;
        let refusal = other.run(&format!("{LOCK_BOB} NOWAIT")).await;
        assert_eq!(state(refusal), "55P03");
        let skipping = other.run(&format!("{LOCK_BOB} SKIP LOCKED")).await;
        assert_eq!(skipping.unwrap().count(), 0);
        let next = bank.stalled(A_WHILE, bank.holder(PAY_BOB)).await;
        holder.run("COMMIT").await.unwrap();
        next.await;
    });
}

#[test]
fn one_who_waits_to_own_its_row_is_not_refused_for_the_crowd_behind_it() {
    let mut settings = Settings::default();
    (settings.shard.max_crowd, settings.shard.crowd_timeout) = (0, MILLISECOND);
    tell_with(settings, &["turn-an-adder-out-of-its-row"], async |bank| {
        let declare = "ALTER TABLE accounts ALTER balance SET (reservable = true)";
        bank.teller().await.run(declare).await.unwrap();
        bank.balances().await;
        let earlier = bank.prepared_addition(5).await.unwrap();
        let at = earlier.commit().await;
        // Its fold is on its way to the store when the others come, and will move the queue.
        bank.slow_down_disks(A_WHILE / 2);
        earlier.finish(Outcome::Committed(at)).await;
        let later = bank.begin_blind().await;
        let prepared = bank.call(Bob, later.fused(Bob, 5));
        let prepared = bank.stalled(10 * MILLISECOND, prepared).await;
        let mut last = bank.holder(PAY_BOB).await;
        let read = bank.stalled(3 * A_WHILE, last.run(LOCK_BOB)).await;
        prepared.await.unwrap();
        later.finish(later.abort().await).await;
        read.await.unwrap();
    });
}

/// A client whose coordinator has plans for `statements`, and an empty table of events.
async fn with_events(bank: &Bank<'_>, statements: &[&str]) -> Teller {
    let mut teller = bank.teller().await;
    let table = "CREATE TABLE events (id serial PRIMARY KEY, writer int, \
                 about bigint REFERENCES accounts, at timestamptz)";
    teller.run(table).await.unwrap();
    let rehearsal = format!("{BEGIN}; {}; ROLLBACK", statements.join("; "));
    teller.run(&rehearsal).await.unwrap();
    teller
}

async fn writers_by(teller: &mut Teller, column: &str) -> Vec<i64> {
    let sql = format!("SELECT writer FROM events ORDER BY {column}");
    teller.run(&sql).await.unwrap().integers().concat()
}

#[test]
fn a_whole_transaction_draws_a_number_and_reads_the_clock_only_once_it_has_its_lock() {
    for (column, values) in [
        ("id", "DEFAULT, #, NULL, NULL"),
        ("at", "-#, #, NULL, clock_timestamp()"),
        ("at", "-#, #, NULL, statement_timestamp()"),
    ] {
        let post = |writer| {
            format!(
                "INSERT INTO events VALUES ({})",
                values.replace('#', writer)
            )
        };
        let bugs = &["draw-ahead-of-the-lock"][..usize::from(column == "id")];
        tell_catching(bugs, async |bank| {
            let mut second = with_events(bank, &[PAY_BOB, &post("2")]).await;
            let mut first = bank.teller().await;
            first.run(&format!("{BEGIN}; {LOCK_BOB}")).await.unwrap();
            let whole = format!("{BEGIN}; {PAY_BOB}; {}; COMMIT", post("2"));
            let whole = bank.stalled(A_WHILE, second.run(&whole)).await;
            first.run(&format!("{}; COMMIT", post("1"))).await.unwrap();
            whole.await.unwrap();
            assert_eq!(writers_by(&mut first, column).await, [1, 2], "{values}");
        });
    }
}

/// PostgreSQL fails the one that drew first, so the numbers follow the order of the commits.
#[test]
fn a_transaction_keeps_no_number_from_before_a_commit_that_it_follows() {
    let post = |writer| format!("INSERT INTO events (writer) VALUES ({writer})");
    let levels = ["SERIALIZABLE", "REPEATABLE READ"];
    for (level, is_whole) in levels.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let begin = format!("BEGIN ISOLATION LEVEL {level}");
        tell(async |bank| {
            let mut second = with_events(bank, &[PAY_BOB, &post(2)]).await;
            let mut first = bank.holder(LOCK_BOB).await;
            let mut rest = format!("{PAY_BOB}; COMMIT");
            match is_whole {
                true => rest = format!("{begin}; {}; {rest}", post(2)),
                false => _ = second.run(&format!("{begin}; {}", post(2))).await.unwrap(),
            }
            let waiting = bank.stalled(A_WHILE, second.run(&rest)).await;
            let rival = format!("{}; {PAY_BOB}; COMMIT", post(1));
            first.run(&rival).await.unwrap();
            let outcome = waiting.await;
            if is_whole {
                outcome.unwrap();
                assert_eq!(writers_by(&mut first, "id").await, [1, 2]);
            } else {
                assert_eq!(state(outcome), "40001");
            }
        });
    }
}

#[test]
fn nor_does_one_that_overwrites_a_reservable_column() {
    let post = |writer| format!("INSERT INTO events (writer) VALUES ({writer})");
    let set = "UPDATE accounts SET balance = 7 WHERE id = bob";
    tell(async |bank| {
        let declare = "ALTER TABLE accounts ALTER balance SET (reservable = true)";
        bank.teller().await.run(declare).await.unwrap();
        let mut second = with_events(bank, &[set, &post(2)]).await;
        let mut first = bank.holder(LOCK_BOB).await;
        let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ";
        let whole = format!("{begin}; {}; {set}; COMMIT", post(2));
        let waiting = bank.stalled(A_WHILE, second.run(&whole)).await;
        let rival = format!("{}; {set}; COMMIT", post(1));
        first.run(&rival).await.unwrap();
        waiting.await.unwrap();
        assert_eq!(writers_by(&mut first, "id").await, [1, 2]);
    });
}

#[test]
fn a_snapshot_still_moves_at_repeatable_read_if_nobody_else_has_drawn() {
    tell(async |bank| {
        let (mut first, mut second) = (bank.teller().await, with_events(bank, &[]).await);
        let post = "INSERT INTO events (writer) VALUES (2)";
        let posts = format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {post}; {post}");
        second.run(&posts).await.unwrap();
        first.run(PAY_BOB).await.unwrap();
        second.run(&format!("{PAY_BOB}; COMMIT")).await.unwrap();
    });
}

/// PostgreSQL refuses none of those that name no level, and all of the others.
#[test]
fn a_numbered_insert_is_no_cause_of_a_conflict_for_a_client_that_names_no_level() {
    let name = "SET default_transaction_isolation = 'repeatable read'";
    let unname = format!("{name}; RESET default_transaction_isolation");
    let chain = "BEGIN ISOLATION LEVEL REPEATABLE READ; COMMIT AND CHAIN";
    for (setting, begin, is_named) in [
        ("SELECT", "BEGIN", false),
        ("SELECT", "BEGIN; COMMIT AND CHAIN", false),
        (&format!("{chain}; COMMIT"), "BEGIN", false),
        (&unname, "BEGIN", false),
        (name, "BEGIN", true),
        ("SELECT", chain, true),
    ] {
        tell(async |bank| {
            let (mut first, mut second) = (bank.teller().await, with_events(bank, &[]).await);
            let post = "INSERT INTO events (writer) VALUES (2)";
            for sql in [setting, begin, post] {
                second.run(sql).await.unwrap();
            }
            first.run(&format!("{post}; {PAY_BOB}")).await.unwrap();
            let outcome = second.run(&format!("{PAY_BOB}; COMMIT")).await;
            match is_named {
                true => assert_eq!(state(outcome), "40001", "{setting}; {begin}"),
                false => _ = outcome.unwrap(),
            }
        });
    }
}

#[test]
fn nor_does_a_serializable_transaction_keep_such_a_time() {
    for look in [
        "SELECT clock_timestamp()",
        "EXECUTE show(clock_timestamp())",
        "SELECT 1; EXECUTE show(statement_timestamp())",
    ] {
        tell(async |bank| {
            let (mut first, mut second) = (bank.teller().await, bank.teller().await);
            let prepare = "PREPARE show (timestamptz) AS SELECT $1";
            second.run(prepare).await.unwrap();
            let look = format!("BEGIN ISOLATION LEVEL SERIALIZABLE; {look}");
            second.run(&look).await.unwrap();
            first.run(PAY_BOB).await.unwrap();
            assert_eq!(state(second.run(PAY_BOB).await), "40001", "{look}");
        });
    }
}

#[test]
fn a_time_among_the_arguments_of_execute_follows_the_lock_too() {
    for clock in ["clock_timestamp()", "statement_timestamp()"] {
        tell(async |bank| {
            let prepare = "PREPARE post AS INSERT INTO events VALUES (-2, 2, NULL, $1)";
            let post = format!("EXECUTE post({clock})");
            let mut second = with_events(bank, &[prepare, PAY_BOB, &post]).await;
            let mut first = bank.holder(LOCK_BOB).await;
            let whole = format!("{BEGIN}; {PAY_BOB}; {post}; COMMIT");
            let whole = bank.stalled(A_WHILE, second.run(&whole)).await;
            let rest = "INSERT INTO events VALUES (-1, 1, NULL, clock_timestamp()); COMMIT";
            first.run(rest).await.unwrap();
            whole.await.unwrap();
            assert_eq!(writers_by(&mut first, "at").await, [1, 2], "{clock}");
        });
    }
}

/// The other's number lies between the two that the first run drew.
#[test]
fn a_retry_reuses_no_number_that_is_below_anothers() {
    let draw = "nextval('events_id_seq')";
    let later = format!("CASE WHEN pg_sleep(0.4) IS NULL THEN 0 ELSE {draw} END");
    let post = format!("INSERT INTO events VALUES ({draw}, 2, alice), ({later}, 2, alice)");
    tell_catching(&["reuse-numbers-around-anothers"], async |bank| {
        let mut second = with_events(bank, &[]).await;
        let mut first = bank.holder(&LOCK_BOB.replace("bob", "alice")).await;
        let whole = format!("{BEGIN}; {LOCK_BOB}; {post}; COMMIT");
        let whole = bank.stalled(A_WHILE, second.run(&whole)).await;
        // This closes a cycle, which the younger loses.
        let rest = format!("INSERT INTO events (writer) VALUES (1); {LOCK_BOB}; COMMIT");
        first.run(&rest).await.unwrap();
        whole.await.unwrap();
        assert_eq!(writers_by(&mut first, "id").await, [1, 2, 2]);
    });
}

#[test]
fn a_transaction_that_is_run_again_unseen_draws_again_under_its_lock() {
    let post = |writer| format!("INSERT INTO events (writer, about) VALUES ({writer}, alice)");
    tell(async |bank| {
        let mut second = with_events(bank, &[]).await;
        let mut first = bank.holder(&LOCK_BOB.replace("bob", "alice")).await;
        let whole = format!("{BEGIN}; {LOCK_BOB}; {}; COMMIT", post(2));
        let whole = bank.stalled(A_WHILE, second.run(&whole)).await;
        // This closes a cycle, which the younger loses.
        let rest = format!("{LOCK_BOB}; {}; COMMIT", post(1));
        first.run(&rest).await.unwrap();
        whole.await.unwrap();
        assert_eq!(writers_by(&mut first, "id").await, [1, 2]);
    });
}

#[test]
fn a_retry_skips_no_row_that_only_its_first_run_has_spilled() {
    let mut settings = Settings::default();
    settings.shard.spill_bytes = 1 << 10;
    tell_with(settings, &[], async |bank| {
        let mut worker = with_events(bank, &[]).await;
        let jobs = "INSERT INTO events (writer) SELECT 0 FROM generate_series(1, 200)";
        worker.run(jobs).await.unwrap();
        let mut rival = bank.holder(PAY_BOB).await;
        let whole = format!(
            "BEGIN; SELECT FROM accounts WHERE id = bob; UPDATE events SET writer = 1 \
             WHERE id IN (SELECT id FROM events FOR UPDATE SKIP LOCKED); {PAY_BOB}; COMMIT"
        );
        let whole = bank.stalled(A_WHILE, worker.run(&whole)).await;
        rival.run("COMMIT").await.unwrap();
        whole.await.unwrap();
        assert_eq!(writers_by(&mut worker, "id").await, [1; 200]);
    });
}

/// The first run loses Alice with her leader, and the news of its end does not reach Bob.
#[test]
fn a_retry_skips_no_row_that_its_interrupted_run_has_yet_to_release() {
    tell(async |bank| {
        let (cluster, mut worker) = (&bank.cluster, bank.teller().await);
        assert_ne!(bank.leader(Alice).name(), bank.leader(Bob).name());
        let whole = "UPDATE accounts SET balance = 7 WHERE id IN (SELECT id FROM accounts \
                     WHERE id IN (alice, bob) FOR UPDATE SKIP LOCKED); \
                     SELECT pg_sleep(0.5); SELECT FROM accounts WHERE id = alice";
        let whole = bank.stalled(A_WHILE, worker.run(whole)).await;
        let news = Passage::Sent(Method::Finish);
        divert(cluster, &cluster.coordinators[0], news, Fate::Hold);
        bank.leader(Alice).crash();
        let finish_is_held = || cluster.network.frames_held() > 0;
        bank.sim.wait_until(finish_is_held).await;
        whole.await.unwrap();
        cluster.heal();
        assert_eq!(bank.balances().await, [7, 7]);
    });
}

#[test]
fn late_copies_of_a_finished_transactions_writes_deadlock_with_nobody() {
    tell_catching(&["let-a-late-copy-wait"], async |bank| {
        let transfer = bank.begin_on_newest().await;
        let [debit, credit] = [(Alice, -10), (Bob, 10)].map(|it| transfer.write(&[it]));
        transfer.finish(Outcome::Aborted).await;
        transfer.fall_silent();
        let mut teller = bank.holder(&LOCK_BOB.replace("bob", "alice")).await;
        bank.call(Bob, credit).await.unwrap();
        let (_late_debit, lock) = zip(bank.call(Alice, debit), teller.run(LOCK_BOB)).await;
        lock.unwrap();
    });
}

#[test]
fn nor_do_they_at_a_leader_that_never_heard_of_its_end() {
    tell_catching(&["let-a-late-copy-wait"], async |bank| {
        let transfer = bank.begin_on_newest().await;
        let [debit, credit] = [(Alice, -10), (Bob, 10)].map(|it| transfer.write(&[it]));
        transfer.fall_silent();
        let mut teller = bank.holder(&LOCK_BOB.replace("bob", "alice")).await;
        bank.call(Bob, credit).await.unwrap();
        let (_late_debit, lock) = zip(bank.call(Alice, debit), teller.run(LOCK_BOB)).await;
        lock.unwrap();
    });
}

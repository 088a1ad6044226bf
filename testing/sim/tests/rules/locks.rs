//! The four modes of row lock: who waits for whom, in what order, and what a fault does to them.

use futures_lite::future::zip;
use node::Settings;
use protocol::{Change, Mode, Outcome};
use rpc::Method;
use simhost::Fate;

use crate::stage::*;

const DELETE_BOB: &str = "DELETE FROM accounts WHERE id = bob";
const UPDATE_BOB: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = bob";

pub fn lock(account: &str, mode: &str) -> String {
    format!("SELECT balance FROM accounts WHERE id = {account} FOR {mode}")
}

/// Whether a new transaction is kept from locking the account so.
pub async fn is_held(bank: &Bank<'_>, account: &str, mode: &str) -> bool {
    let attempt = lock(account, &format!("{mode} NOWAIT"));
    match bank.teller().await.run(&attempt).await {
        Ok(_) => false,
        refused => state(refused) == "55P03" || panic!("it failed otherwise"),
    }
}

#[test]
fn locks_and_writes_conflict_as_in_postgresql_and_hold_up_no_reader() {
    tell_catching(&["ignore-row-locks"], async |bank| {
        let modes = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"];
        for (statement, conflicts) in [
            (lock("bob", modes[0]), [false, false, false, true]),
            (lock("bob", modes[1]), [false, false, true, true]),
            (lock("bob", modes[2]), [false, true, true, true]),
            (lock("bob", modes[3]), [true, true, true, true]),
            (UPDATE_BOB.into(), [false, true, true, true]),
            (DELETE_BOB.into(), [true, true, true, true]),
        ] {
            let mut holder = bank.holder(&statement).await;
            for (mode, conflicts) in modes.into_iter().zip(conflicts) {
                let is_held = is_held(bank, "bob", mode).await;
                assert_eq!(is_held, conflicts, "{mode} after {statement}");
            }
            assert_eq!(bank.promptly(bank.balances()).await, [100, 100]);
            holder.run("ROLLBACK").await.unwrap();
        }
    });
}

#[test]
fn a_lock_that_was_waited_for_gives_the_newest_row_or_else_a_conflict() {
    tell(async |bank| {
        let (mut fresh, mut stale) = (bank.holder("SELECT 1").await, bank.fixed_reader().await);
        let (mut writer, for_update) = (bank.holder(UPDATE_BOB).await, lock("bob", "UPDATE"));
        let waiting = bank.stalled(SECOND, zip(fresh.run(&for_update), stale.run(&for_update)));
        let waiting = waiting.await;
        writer.run("COMMIT").await.unwrap();
        let (newest, conflict) = waiting.await;
        assert_eq!(newest.unwrap().integers(), [[101]]);
        assert_eq!(state(conflict), "40001");
    });
}

#[test]
fn a_row_that_nobody_else_can_see_or_that_fails_the_filter_is_not_waited_for() {
    tell(async |bank| {
        let _inserter = bank.holder("INSERT INTO accounts VALUES (99, 1)").await;
        let _locker = bank.holder(&lock("bob", "UPDATE")).await;
        let mut other = bank.holder("SELECT 1").await;
        for statement in [
            "DELETE FROM accounts WHERE id = 99",
            "DELETE FROM accounts WHERE id = bob AND balance = 0",
        ] {
            let reply = bank.promptly(other.run(statement)).await;
            assert_eq!(reply.unwrap().count(), 0);
        }
        let duplicate = other.run("INSERT INTO accounts VALUES (bob, 1)");
        assert_eq!(state(bank.promptly(duplicate).await), "23505");
    });
}

#[test]
fn a_sharer_upgrades_ahead_of_those_who_wait_for_it() {
    tell(async |bank| {
        let mut sharer = bank.holder(&lock("bob", "SHARE")).await;
        let mut deleter = bank.holder("SELECT 1").await;
        let deleting = bank.stalled(SECOND, deleter.run(DELETE_BOB)).await;
        bank.promptly(sharer.run(UPDATE_BOB)).await.unwrap();
        sharer.run("COMMIT").await.unwrap();
        assert_eq!(deleting.await.unwrap().count(), 1);
    });
}

#[test]
fn a_new_sharer_lets_a_waiting_writer_go_first_but_does_not_wait_long_for_that() {
    tell_catching(&["overtake-the-queue"], async |bank| {
        let (share, moment) = (lock("bob", "SHARE"), 20 * MILLISECOND);
        let mut first = bank.holder(&share).await;
        let (mut writer, mut patient) = (bank.teller().await, bank.holder("SELECT 1").await);
        let writing = bank.stalled(moment, writer.run(UPDATE_BOB)).await;

        let mut late = bank.within(SECOND / 5, bank.holder(&share)).await;
        late.run("COMMIT").await.unwrap();

        let sharing = bank.stalled(moment, patient.run(&share)).await;
        first.run("COMMIT").await.unwrap();
        let (written, shared) = zip(writing, sharing).await;
        assert_eq!(written.unwrap().count(), 1);
        assert_eq!(shared.unwrap().integers(), [[101]]);
    });
}

#[test]
fn a_deadlock_of_upgrades_is_broken_within_200_ms_though_an_older_sharer_sits_by() {
    tell(async |bank| {
        let share = lock("bob", "SHARE");
        let mut bystander = bank.holder(&share).await;
        let (mut older, mut younger) = (bank.holder(&share).await, bank.holder(&share).await);
        let upgrading = bank.stalled(SECOND, older.run(UPDATE_BOB)).await;
        let lost = bank.within(SECOND / 5, younger.run(UPDATE_BOB));
        assert_eq!(state(lost.await), "40P01");
        bystander.run("COMMIT").await.unwrap();
        assert_eq!(upgrading.await.unwrap().count(), 1);
    });
}

#[test]
fn a_sharer_that_upgrades_waits_for_the_others_and_not_for_itself() {
    let bugs = ["wait-for-ones-own-share", "take-an-upgrader-for-a-stranger"];
    tell_catching(&bugs, async |bank| {
        let share = lock("bob", "SHARE");
        let (mut other, mut upgrader) = (bank.holder(&share).await, bank.holder(&share).await);
        let upgrading = bank.stalled(SECOND, upgrader.run(UPDATE_BOB)).await;
        other.run("COMMIT").await.unwrap();
        assert_eq!(upgrading.await.unwrap().count(), 1);
    });
}

#[test]
fn a_deadlock_through_the_last_of_300_sharers_is_broken_within_200_ms() {
    tell(async |bank| {
        let (lock_alice, share) = (lock("alice", "UPDATE"), lock("bob", "SHARE"));
        let (mut writer, mut sharers) = (bank.holder(&lock_alice).await, Vec::new());
        for _ in 0..300 {
            sharers.push(bank.holder(&share).await);
        }
        let writing = bank.stalled(SECOND, writer.run(UPDATE_BOB)).await;
        let mut last = sharers.pop().unwrap();
        let lost = bank.within(SECOND / 5, last.run(&lock_alice));
        assert_eq!(state(lost.await), "40P01");
        for sharer in &mut sharers {
            sharer.run("COMMIT").await.unwrap();
        }
        assert_eq!(writing.await.unwrap().count(), 1);
    });
}

#[test]
fn a_wait_that_has_ended_closes_no_cycle_though_the_detectors_have_yet_to_hear() {
    tell_catching(&["trust-a-stale-wait"], async |bank| {
        let lock_alice = lock("alice", "UPDATE");
        let mut older = bank.holder(&lock_alice).await;
        let mut younger = bank.holder(UPDATE_BOB).await;
        older
            .run("SET lock_timeout = '1s'; SAVEPOINT a")
            .await
            .unwrap();
        let waiting = bank.stalled(990 * MILLISECOND, older.run(UPDATE_BOB)).await;
        let report = Passage::Sent(Method::Waits);
        divert(&bank.cluster, &bank.leader(Bob), report, Fate::Lose);
        assert_eq!(state(waiting.await), "55P03");

        let locking = bank.stalled(SECOND, younger.run(&lock_alice)).await;
        older.run("ROLLBACK").await.unwrap();
        assert_eq!(locking.await.unwrap().integers(), [[100]]);
    });
}

#[test]
fn a_lock_that_does_not_wait_is_never_refused_for_a_commit_that_was_acknowledged() {
    crate::stage::tell_between_resolves(&[], async |bank| {
        let transfer = bank.prepared_transfer().await;
        let committed = Outcome::Committed(transfer.commit().await);
        let (mut taker, skipping) = (bank.teller().await, lock("bob", "UPDATE SKIP LOCKED"));
        let taking = bank.stalled(SECOND / 2, taker.run(&skipping)).await;
        transfer.finish(committed).await;
        assert_eq!(taking.await.unwrap().integers(), [[110]]);
    });
}

#[test]
fn a_key_share_waits_for_no_addition_and_holds_up_none() {
    tell(async |bank| {
        let unfinished = bank.prepared_addition(5).await.unwrap();
        let key_share = lock("bob", "KEY SHARE");
        let _child = bank.promptly(bank.holder(&key_share)).await;

        let blind = bank.begin_blind().await;
        let (mut both, share) = (blind.fused(Bob, 1), (bank.key(Bob), Change::KEY_SHARE));
        both.changes.insert(0, share.clone());
        both.changes.push(share);
        bank.promptly(bank.call(Bob, both)).await.unwrap();
        for addition in [unfinished, blind] {
            let committed = Outcome::Committed(addition.commit().await);
            addition.finish(committed).await;
        }
        assert_eq!(bank.balances().await, [100, 106]);
    });
}

#[test]
fn a_transaction_that_only_locked_learns_at_its_commit_that_the_lock_was_lost() {
    tell_catching(&["commit-lost-locks"], async |bank| {
        let mut locker = bank.holder(&lock("bob", "UPDATE")).await;
        bank.depose(bank.group(Bob)).await.set_clock_rate(100);
        assert_eq!(state(locker.run("COMMIT").await), "40001");
    });
}

#[test]
fn a_prepared_lock_outlives_its_leader() {
    tell_catching(&["prepare-without-row-locks"], async |bank| {
        let writer = bank.begin().await;
        writer.add(Alice, 1).await.unwrap();
        writer
            .send(Bob, writer.lock(Bob, Mode::KeyShare))
            .await
            .unwrap();
        writer.prepare(Alice).await.unwrap();
        writer.prepare(Bob).await.unwrap();
        bank.kill_leader(Bob).await;

        // Whoever gets the row next does so only once the writer's end is decided.
        let _next = bank.holder(&lock("bob", "UPDATE")).await;
        assert!(writer.fails_to_commit().await);
    });
}

#[test]
fn a_successor_carries_on_with_each_lock_in_its_mode() {
    tell_catching(&["hand-over-no-row-locks"], async |bank| {
        let mut sharer = bank.holder(&lock("bob", "SHARE")).await;
        bank.sim.sleep(SECOND / 2).await;
        bank.hand_over(bank.group(Bob)).await;
        assert!(is_held(bank, "bob", "NO KEY UPDATE").await);
        assert!(!is_held(bank, "bob", "SHARE").await);
        sharer.run("COMMIT").await.unwrap();
    });
}

#[test]
fn locks_that_outgrow_their_memory_still_keep_others_out_but_not_their_holder() {
    let mut settings = Settings::default();
    settings.shard.max_note_bytes = 1;
    tell_with(settings, &["ignore-a-range-lock"], async |bank| {
        let mut sharer = bank.holder("SELECT * FROM accounts FOR SHARE").await;
        assert!(!is_held(bank, "bob", "SHARE").await);
        let mut writer = bank.holder("SELECT 1").await;
        let writing = bank.stalled(SECOND, writer.run(UPDATE_BOB)).await;
        bank.promptly(sharer.run(UPDATE_BOB)).await.unwrap();
        sharer.run("COMMIT").await.unwrap();
        writing.await.unwrap();
        assert_eq!(writer.balances().await, [100, 102]);
    });
}

#[test]
fn a_spilled_update_lets_keys_be_shared_and_a_spilled_deletion_does_not() {
    let mut settings = Settings::default();
    settings.shard.spill_bytes = 1;
    tell_with(settings, &[], async |bank| {
        let mut writer = bank.holder(UPDATE_BOB).await;
        bank.sim.wait_until(|| bank.history(Bob).len() == 2).await;
        assert!(!is_held(bank, "bob", "KEY SHARE").await);
        assert!(is_held(bank, "bob", "SHARE").await);
        writer.run(DELETE_BOB).await.unwrap();
        bank.sim.sleep(SECOND / 10).await;
        assert!(is_held(bank, "bob", "KEY SHARE").await);
    });
}

//! An addition passes its row on when it prepares, and still serves as a lock.

use node::Settings;
use rpc::Method;
use shard::protocol::Outcome;
use simhost::Fate;

use crate::stage::{
    Alice, Bank, Bob, MILLISECOND, Passage, Puppet, Teller, divert, state, tell, tell_catching,
    tell_with,
};

const PAY_BOB: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = bob";
const READ_ALICE: &str = "SELECT balance FROM accounts WHERE id = alice";
const A_WHILE: std::time::Duration = std::time::Duration::from_millis(300);

/// A transfer of 10 from Alice to Bob that is prepared, and a client that has been let in after it.
async fn let_in_early<'a>(bank: &'a Bank<'a>) -> (Puppet<'a>, Teller) {
    let first = bank.begin_blind().await;
    bank.call(Alice, first.fused(Alice, -10)).await.unwrap();
    bank.call(Bob, first.fused(Bob, 10)).await.unwrap();
    (first, bank.promptly(bank.holder(PAY_BOB)).await)
}

#[test]
fn the_turn_passes_when_its_holder_prepares_and_no_sooner() {
    let bugs = [
        "add-out-of-turn",
        "keep-the-turn-after-the-prepare",
        "reserve-any-column",
    ];
    tell_catching(&bugs, async |bank| {
        let first = bank.prepared_addition(10).await.unwrap();
        let second = bank.begin_on_newest().await;
        bank.promptly(second.add(Bob, 1)).await.unwrap();
        let third = bank.stalled(A_WHILE, bank.holder(PAY_BOB)).await;
        assert!(bank.prepared_addition(5).await.is_err());
        second.prepare(Bob).await.unwrap();
        let mut third = bank.promptly(third).await;

        // It has seen nothing of the others, so it need not wait for them, nor fall with them.
        bank.promptly(third.run("COMMIT")).await.unwrap();
        assert_eq!(bank.balances().await, [100, 101]);
        first.finish(first.decide(Outcome::Aborted).await).await;
        second
            .finish(Outcome::Committed(second.commit().await))
            .await;
        bank.settled().await;
        assert_eq!(bank.balances().await, [100, 102]);
    });
}

#[test]
fn one_who_was_let_in_early_reads_only_once_its_predecessor_has_ended() {
    for read in [READ_ALICE, "SELECT min(balance) FROM accounts"] {
        tell_catching(&["look-about-before-owning"], async |bank| {
            bank.holder(&format!("{read}; COMMIT")).await;
            let (first, mut second) = let_in_early(bank).await;
            let read = bank.stalled(A_WHILE, second.run(read)).await;
            first.finish(Outcome::Committed(first.commit().await)).await;
            assert_eq!(read.await.unwrap().integers(), [[90]]);
        });
    }
}

#[test]
fn one_who_has_looked_about_keeps_the_row_until_it_has_committed() {
    tell_catching(&["look-about-before-owning"], async |bank| {
        let (first, mut second) = let_in_early(bank).await;
        first.finish(first.decide(Outcome::Aborted).await).await;
        second.run(READ_ALICE).await.unwrap();
        // At one shard alone, its prepare would be its commit.
        second.add(Alice, -1).await.unwrap();
        let (cluster, third) = (&bank.cluster, bank.begin_on_newest().await);
        let turn = bank.stalled(A_WHILE, third.add(Bob, 1)).await;
        let (outcome, held) = (Passage::Sent(Method::Decide), Fate::Hold);
        divert(cluster, &cluster.coordinators[1], outcome, held);
        second.run("COMMIT").await.unwrap();
        bank.stalled(A_WHILE, turn).await.await.unwrap();
    });
}

#[test]
fn a_keyed_write_goes_on_early_unless_it_passes_over_its_row() {
    let pay_carol = "UPDATE accounts SET balance = balance + 1 WHERE id = carol";
    let tax_carol = format!("{pay_carol} AND balance > 1000");
    tell_catching(&["pass-over-a-row-before-owning"], async |bank| {
        bank.holder(&format!("{pay_carol}; {tax_carol}; ROLLBACK"))
            .await;
        let (first, mut second) = let_in_early(bank).await;
        bank.promptly(second.run(pay_carol)).await.unwrap();
        let tax = bank.stalled(A_WHILE, second.run(&tax_carol)).await;
        first.finish(Outcome::Committed(first.commit().await)).await;
        assert_eq!(tax.await.unwrap().count(), 0);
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
fn a_turn_is_a_held_lock_to_nowait_and_outlasts_a_handover() {
    tell_catching(&["add-out-of-turn"], async |bank| {
        let (_first, mut second) = let_in_early(bank).await;
        bank.hand_over(bank.group(Bob)).await;
        bank.sim.sleep(200 * MILLISECOND).await;
        let lock = "SELECT FROM accounts WHERE id = bob FOR UPDATE";
        let mut other = bank.teller().await;
        assert_eq!(state(other.run(&format!("{lock} NOWAIT")).await), "55P03");
        let skipping = other.run(&format!("{lock} SKIP LOCKED")).await;
        assert_eq!(skipping.unwrap().count(), 0);
        let third = bank.stalled(A_WHILE, bank.holder(PAY_BOB)).await;
        second.run("COMMIT").await.unwrap();
        third.await;
    });
}

#[test]
fn one_who_waits_to_own_its_row_is_not_refused_for_the_crowd_behind_it() {
    let mut settings = Settings::default();
    (settings.shard.max_crowd, settings.shard.crowd_patience) = (0, MILLISECOND);
    tell_with(settings, &["turn-an-adder-out-of-its-row"], async |bank| {
        let earlier = bank.prepared_addition(5).await.unwrap();
        let at = earlier.commit().await;
        // Its fold is on its way to the store when the others come, and will move the queue.
        bank.slow_down_disks(A_WHILE / 2);
        earlier.finish(Outcome::Committed(at)).await;
        let later = bank.begin_on_newest().await;
        later.add(Bob, 5).await.unwrap();
        let prepared = bank.stalled(10 * MILLISECOND, later.prepare(Bob)).await;
        let mut last = bank.holder(PAY_BOB).await;
        let read = bank.stalled(3 * A_WHILE, last.run(READ_ALICE)).await;
        prepared.await.unwrap();
        later.finish(later.decide(Outcome::Aborted).await).await;
        read.await.unwrap();
    });
}

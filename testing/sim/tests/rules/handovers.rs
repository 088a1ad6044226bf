//! A leader gives up the lead on purpose, and nobody notices.

use std::sync::Arc;
use std::time::Duration;

use base::GroupId;
use futures_lite::future::zip;
use node::Settings;
use protocol::{Change, Outcome, Refusal};

use crate::stage::{Alice, Bank, Bob, Carol, Puppet, SECOND, tell, tell_catching, tell_with};

/// A few round trips, and far less than a lease or a sweep.
const MOMENT: Duration = Duration::from_millis(30);

async fn within_a_moment<T>(bank: &Bank<'_>, work: impl Future<Output = T>) -> T {
    let outcome = bank.sim.host().timeout(MOMENT, work).await;
    outcome.expect("it took more than a moment")
}

/// Lets each leader see that its followers are fit.
async fn calm(bank: &Bank<'_>) {
    bank.sim.sleep(SECOND / 2).await;
}

#[test]
fn a_successor_carries_on_with_the_locks_and_waits_out_no_lease() {
    tell(async |bank| {
        let transfer = bank.locked_transfer().await;
        calm(bank).await;
        let carry_on = async {
            bank.hand_over(bank.group(Bob)).await;
            transfer.add(Carol, 1).await.unwrap();
            transfer.prepare(Alice).await.unwrap();
            transfer.prepare(Bob).await.unwrap();
            transfer.commit().await
        };
        within_a_moment(bank, carry_on).await;
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_successor_acknowledges_a_handed_over_prepare_and_does_not_abort_it() {
    tell(async |bank| {
        let (transfer, addition) = (bank.prepared_transfer().await, bank.begin_blind().await);
        bank.call(Bob, addition.fused(Carol, 5)).await.unwrap();
        calm(bank).await;
        bank.hand_over(bank.group(Bob)).await;
        bank.sim.sleep(3 * SECOND).await;
        transfer.prepare(Bob).await.unwrap();
        bank.call(Bob, addition.fused(Carol, 5)).await.unwrap();
        for txn in [transfer, addition] {
            txn.finish(Outcome::Committed(txn.commit().await)).await;
        }
        assert_eq!(bank.balances().await, [90, 110]);
        assert_eq!(bank.history(Carol).last().unwrap().1, 105);
    });
}

#[test]
fn a_write_that_was_waiting_goes_on_from_the_row_at_which_it_stopped() {
    tell_catching(&["restart-an-interrupted-write"], async |bank| {
        let (holder, waiter) = (bank.begin().await, bank.begin().await);
        holder.add(Carol, 1).await.unwrap();
        let interrupt = async {
            calm(bank).await;
            bank.hand_over(bank.group(Bob)).await;
            holder.finish(Outcome::Aborted).await;
        };
        let write = waiter.send(Bob, waiter.write(&[(Bob, 10), (Carol, -10)]));
        zip(write, interrupt).await.0.unwrap();
        waiter.prepare(Bob).await.unwrap();
        waiter.commit().await;
        assert_eq!(bank.balances().await, [100, 110]);
    });
}

#[test]
fn a_successor_admits_a_blind_transaction_that_was_on_its_way_but_none_twice() {
    tell_catching(&["admit-a-blind-write-twice"], async |bank| {
        let straggler = bank.begin_blind().await;
        let done = bank.prepared_addition(10).await.unwrap();
        done.finish(Outcome::Committed(done.commit().await)).await;
        calm(bank).await;
        bank.hand_over(bank.group(Bob)).await;
        bank.call(Bob, straggler.fused(Bob, 1)).await.unwrap();
        let again = bank.call(Bob, done.fused(Bob, 10)).await;
        assert!(matches!(again, Err(Refusal::LocksLost)));
    });
}

/// A transfer has committed, and its credit waits in the log behind an undecided addition. A late copy
/// of the credit's request tries to begin another lock incarnation, which would be handed over under
/// the same name.
async fn hand_over_a_late_copy<'a>(bank: &'a Bank<'a>) -> Puppet<'a> {
    bank.lose_questions_of(Bob);
    let undecided = bank.prepared_addition(1).await.unwrap();
    let transfer = bank.begin_on_newest().await;
    let [credit, late_copy] = [(); 2].map(|()| {
        let mut write = transfer.write(&[(Bob, 10)]);
        if let Change::Mutate(mutation, _) = &mut write.changes[0].1 {
            Arc::make_mut(mutation).reservable = vec![1];
        }
        write
    });
    transfer.add(Alice, -10).await.unwrap();
    transfer.send(Bob, credit).await.unwrap();
    for account in [Alice, Bob] {
        transfer.prepare(account).await.unwrap();
    }
    let committed = Outcome::Committed(transfer.commit().await);
    transfer.finish(committed).await;
    transfer.fall_silent();
    calm(bank).await;
    let _either_way = bank.call_node(&bank.leader(Bob), Bob, late_copy).await;
    assert_eq!(bank.balances().await, [90, 110]);
    bank.hand_over(bank.group(Bob)).await;
    undecided
}

#[test]
fn a_late_copy_of_a_write_hides_no_committed_addition_from_a_successor() {
    tell_catching(&["come-back-while-folding"], async |bank| {
        let _undecided = hand_over_a_late_copy(bank).await;
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn nor_does_it_stop_the_successor() {
    tell_catching(&["come-back-while-folding"], async |bank| {
        let undecided = hand_over_a_late_copy(bank).await;
        bank.sim.sleep(2 * SECOND).await;
        undecided.fall_silent();
        bank.settled().await;
        assert_eq!(bank.balances().await, [90, 110]);
    });
}

#[test]
fn a_shortened_lease_still_covers_every_answer_that_was_given() {
    tell_catching(&["shorten-a-lease-too-far"], async |bank| {
        calm(bank).await;
        // As a reader would whose oracle is ahead of the writer's.
        let mut read = bank.begin().await.read(Bob);
        let snapshot = read.caller.snapshot + 2 * SECOND;
        read.caller.snapshot = snapshot;
        bank.call(Bob, read).await.unwrap();
        bank.hand_over(bank.group(Bob)).await;
        let credit = bank.begin().await;
        credit.add(Bob, 10).await.unwrap();
        credit.prepare(Bob).await.unwrap();
        assert!(credit.commit().await > snapshot);
    });
}

#[test]
fn a_handover_state_is_not_restored_once_another_leader_has_served() {
    tell_catching(&["restore-an-old-handover-state"], async |bank| {
        let transfer = bank.locked_transfer().await;
        calm(bank).await;
        let first = bank.hand_over(bank.group(Bob)).await;
        transfer.finish(Outcome::Aborted).await;
        let mut teller = bank.teller().await;
        teller.add(Bob, 1).await.unwrap();

        bank.kill_leader(Bob).await;
        assert_ne!(bank.leader(Bob).name(), first.name());
        let revived = transfer.prepare(Bob).await;
        assert!(matches!(revived, Err(Refusal::LocksLost)));
    });
}

#[test]
fn a_leader_whose_successor_dies_takes_up_its_own_handover_state() {
    tell(async |bank| {
        let credit = bank.begin().await;
        credit.add(Bob, 10).await.unwrap();
        calm(bank).await;
        let (old, group) = (bank.leader(Bob), bank.group(Bob));
        let successor = &bank.shard(Bob).group.replicas[1];
        let holders = bank.cluster.holders(group);
        holders
            .iter()
            .find(|it| it.name() == successor)
            .unwrap()
            .crash();

        let term = old.replica(group).unwrap().term;
        let leads_again = || {
            old.replica(group)
                .is_some_and(|it| it.term > term && it.role == multiraft::Role::Leader)
        };
        zip(bank.hand_over(group), bank.sim.wait_until(leads_again)).await;
        credit.prepare(Bob).await.unwrap();
    });
}

#[test]
fn so_does_one_whose_successor_restarts_after_it_has_saved() {
    let mut settings = Settings::default();
    settings.replica.flush_every_bytes = 1;
    tell_with(settings, &[], async |bank| {
        let credit = bank.begin().await;
        credit.add(Bob, 10).await.unwrap();
        calm(bank).await;
        let (group, name) = (bank.group(Bob), &bank.shard(Bob).group.replicas[1]);
        let holders = bank.cluster.holders(group);
        let successor = holders.iter().find(|it| it.name() == name).unwrap();
        // It is told to stop just as it is chosen, and so does not stand until it is back.
        let node = successor.node().unwrap();
        (successor.host()).spawn(async move { node.wind_down().await });
        let restart = async {
            bank.sim.sleep(SECOND / 4).await;
            successor.crash();
            successor.start();
        };
        zip(bank.hand_over(group), restart).await;
        credit.prepare(Bob).await.unwrap();
    });
}

#[test]
fn news_of_an_outcome_that_reaches_the_old_leader_is_passed_on() {
    tell(async |bank| {
        let transfer = bank.prepared_transfer().await;
        calm(bank).await;
        let old = bank.hand_over(bank.group(Bob)).await;
        let at = transfer.commit().await;
        transfer.tell_node(&old, Bob, Outcome::Committed(at));
        let is_finished = || bank.history(Bob).last() == Some(&(at, 110));
        within_a_moment(bank, bank.sim.wait_until(is_finished)).await;
    });
}

#[test]
fn a_new_primary_issues_timestamps_within_a_moment_and_without_a_jump() {
    tell(async |bank| {
        calm(bank).await;
        let mut last = bank.now().await;
        let keep_asking = async {
            for _ in 0..100 {
                let next = within_a_moment(bank, bank.now()).await;
                assert!(last < next && next < last + MOMENT);
                last = next;
            }
        };
        let handover = within_a_moment(bank, bank.hand_over(GroupId::ORACLE));
        zip(keep_asking, handover).await;
    });
}

#[test]
fn a_stopping_coordinator_dismisses_the_idle_and_lets_open_transactions_end() {
    tell(async |bank| {
        let (mut idle, mut open, mut forgotten) = (
            bank.teller().await,
            bank.teller().await,
            bank.teller().await,
        );
        open.run("BEGIN").await.unwrap();
        open.add(Alice, -10).await.unwrap();
        forgotten.run("BEGIN").await.unwrap();
        forgotten.add(Carol, 1).await.unwrap();

        let (coordinator, host) = (&bank.cluster.coordinators[0], bank.cluster.host());
        let clients = async {
            bank.sim.sleep(SECOND).await;
            assert_eq!(idle.client.last_words().await, "57P01");
            let refusal = bank.cluster.connect(0).await.err().unwrap();
            assert_eq!(refusal.state(), Some("57P03"));
            open.add(Bob, 10).await.unwrap();
            open.run("COMMIT").await.unwrap();
            assert_eq!(open.client.last_words().await, "57P01");
            assert_eq!(forgotten.client.last_words().await, "57P01");
        };
        zip(coordinator.terminate(&host), clients).await;
        let mut other = bank.reader().await;
        assert_eq!(other.balances().await, [90, 110]);
        within_a_moment(bank, other.add(Carol, 1)).await.unwrap();
    });
}

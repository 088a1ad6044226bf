//! A shard changes its leader, perhaps without the old one knowing.

use protocol::{Found, Refusal, Rows};

use crate::stage::{Bob, LEASE, MILLISECOND, balance_in, tell, tell_after_each, tell_catching};

#[test]
fn a_deposed_leader_answers_no_read_page_write_or_watch_above_its_lease() {
    tell_catching(&["read-past-lease", "watch-past-the-lease"], async |bank| {
        let within = bank.begin().await;
        let old = bank.depose(bank.group(Bob)).await;
        assert_eq!(within.certain_balance(&old, Bob).await, Some(100));

        bank.sim.sleep(LEASE).await;
        let above = bank.begin().await;
        let watch = above.watch_on(Rows::Keys(vec![bank.key(Bob)]), MILLISECOND);
        let write = above.write(&[(Bob, 1)]);
        assert!(bank.call_node(&old, Bob, above.read(Bob)).await.is_none());
        assert!(bank.call_node(&old, Bob, above.scan(Bob)).await.is_none());
        assert!(bank.call_node(&old, Bob, write).await.is_none());
        assert!(bank.call_node(&old, Bob, watch).await.is_none());
    });
}

#[test]
fn a_successor_acknowledges_no_prepare_while_the_old_leader_may_answer() {
    tell_catching(&["ignore-earlier-lease"], async |bank| {
        let old = bank.depose(bank.group(Bob)).await;
        let credit = bank.begin().await;
        credit.add(Bob, 10).await.unwrap();
        credit.prepare(Bob).await.unwrap();

        // The old leader knows nothing of the credit, which may now commit below this snapshot.
        let reader = bank.begin().await;
        assert!(bank.call_node(&old, Bob, reader.read(Bob)).await.is_none());
    });
}

#[test]
fn a_successor_finishes_an_old_commit_at_its_own_timestamp() {
    tell(async |bank| {
        let at = bank.prepared_transfer().await.commit().await;
        let mut reader = bank.repeatable_reader().await;
        bank.kill_leader(Bob).await.start();
        bank.settled().await;
        assert_eq!(bank.history(Bob).last(), Some(&(at, 110)));
        assert_eq!(reader.balances().await, [90, 110]);
    });
}

#[test]
fn a_successor_never_acknowledges_a_prepare_that_it_inherited() {
    tell_catching(&["prepare-without-locks"], async |bank| {
        let transfer = bank.prepared_transfer().await;
        bank.depose(bank.group(Bob)).await;
        let again = transfer.prepare(Bob).await;
        assert!(matches!(again, Err(Refusal::LocksLost)));
    });
}

#[test]
fn a_new_leader_serves_nothing_until_it_has_applied_all_that_came_before() {
    let delays = [0, 7, 14, 21, 35, 60, 85].map(|it| it * MILLISECOND);
    tell_after_each(&delays, &["serve-once-elected"], async |bank| {
        bank.slow_down_disks(20 * MILLISECOND);
        let transfer = bank.prepared_transfer().await;
        transfer.commit().await;
        // The followers hold the prepare, but have not heard that it is committed.
        bank.kill_leader(Bob).await;
        let found = bank.call(Bob, bank.begin().await.read(Bob)).await.unwrap();
        if let Found::Certain(row) = &found[0] {
            assert_eq!(row.as_deref().map(balance_in), Some(110));
        }
    });
}

#[test]
fn a_leader_that_steps_down_turns_away_its_waiters_and_its_readers() {
    tell(async |bank| {
        let _holder = bank.locked_transfer().await;
        let (waiter, leader) = (bank.begin().await, bank.leader(Bob));
        let others = bank.cluster.data_nodes.iter().map(|it| &**it);
        bank.cluster.network.isolate(&leader, others);
        bank.sim.sleep(500 * MILLISECOND).await;

        let write = bank.call_node(&leader, Bob, waiter.write(&[(Bob, 1)]));
        assert!(matches!(write.await, Some(Err(Refusal::NotLeader(_)))));
        let read = bank.call_node(&leader, Bob, waiter.read(Bob));
        assert!(matches!(read.await, Some(Err(Refusal::NotLeader(_)))));
    });
}

#[test]
fn a_leader_that_has_handed_over_serves_nothing_even_within_its_lease() {
    tell(async |bank| {
        let preferred = bank.kill_leader(Bob).await;
        let (reader, deputy) = (bank.begin().await, bank.leader(Bob));
        bank.call(Bob, reader.read(Bob)).await.unwrap();

        preferred.start();
        let leader = || bank.cluster.leader(bank.group(Bob));
        let is_back = || leader().is_some_and(|it| it.name() == preferred.name());
        bank.sim.wait_until(is_back).await;
        let read = bank.call_node(&deputy, Bob, reader.read(Bob));
        assert!(matches!(read.await, Some(Err(Refusal::NotLeader(_)))));
    });
}

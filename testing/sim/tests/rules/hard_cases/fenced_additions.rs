//! Committed additions that a leader is kept from finishing, or cannot apply.

use base::{Timestamp, probe};
use node::Later;
use protocol::Outcome::Committed;

use crate::stage::{Bank, Bob, MILLISECOND, Puppet, SECOND, prove, state, tell_between_resolves};

const READ_BOB: &str = "SELECT balance FROM accounts WHERE id = bob";

/// Commits an addition of 1 and then one of 20, and tells Bob's shard only of the second.
async fn overtake<'a>(bank: &'a Bank<'_>) -> (Puppet<'a>, Timestamp) {
    let first = bank.prepared_addition(1).await.unwrap();
    let second = bank.prepared_addition(20).await.unwrap();
    let first_at = first.commit().await;
    second.finish(Committed(second.commit().await)).await;
    (first, first_at)
}

/// Bob's balance cannot be read until it is given a new value. All else is served, through a failover too.
async fn assert_only_bob_has_lost_his_balance(bank: &Bank<'_>) {
    let mut teller = bank.teller().await;
    bank.sim.sleep(SECOND).await;
    bank.kill_leader(Bob).await;
    for sql in [READ_BOB, "SELECT sum(balance) FROM accounts"] {
        assert_eq!(state(teller.run(sql).await), "XX001");
    }
    assert_eq!(state(teller.add(Bob, 1).await), "XX001");
    let carol = "UPDATE accounts SET balance = balance + 1 WHERE id = carol RETURNING balance";
    assert_eq!(teller.run(carol).await.unwrap().integers(), [[101]]);
    let mend = "UPDATE accounts SET balance = 7 WHERE id = bob";
    teller.run(mend).await.unwrap();
    assert_eq!(bank.balances().await, [100, 7]);
}

#[test]
fn recover_keeps_an_addition_whose_shard_had_heard_only_of_a_later_one() {
    tell_between_resolves(&["settle-behind-the-fence"], async |bank| {
        let (first, _) = overtake(bank).await;
        first.fall_silent();
        bank.sim.sleep(20 * MILLISECOND).await;
        bank.cluster.oracles[..2].iter().for_each(|it| it.bury());
        bank.sim.sleep(3 * SECOND).await;

        // The operator is slow, so that the last oracle answers for a while behind the fence.
        bank.cluster.data_nodes[0].slow_network(100 * MILLISECOND);
        let (admin, mut discards) = (bank.cluster.admin(), Vec::new());
        let recovery = admin.recover(Later::Discard(&mut discards), |_| true);
        recovery.await.unwrap();
        bank.cluster.heal();
        bank.sim.sleep(3 * SECOND).await;
        assert_eq!(discards.len(), 0);
        assert_eq!(bank.balances().await, [100, 121]);
    });
}

/// The first leader folds out of order, as one of release 0.5.0 could.
#[test]
fn an_addition_that_an_earlier_leader_passed_over_fails_its_row_and_is_not_dropped() {
    prove(&["take-a-later-version-for-a-fold"], |bug| {
        tell_between_resolves(&[], async |bank| {
            probe::plant(Some("fold-out-of-order"));
            let (first, first_at) = overtake(bank).await;
            bank.sim.sleep(20 * MILLISECOND).await;
            probe::plant(bug);
            bank.kill_leader(Bob).await.revive();
            first.finish(Committed(first_at)).await;
            bank.cluster.caught_up().await;
            assert_only_bob_has_lost_his_balance(bank).await;
        });
    });
}

/// The leader grants too much, as one of release 0.5.0 could.
#[test]
fn committed_additions_that_overflow_fail_their_row_and_stop_no_node() {
    tell_between_resolves(&[], async |bank| {
        probe::plant(Some("ignore-other-reservations"));
        let first = bank.prepared_addition(1 << 62).await.unwrap();
        let second = bank.prepared_addition(1 << 62).await.unwrap();
        probe::plant(None);
        for addition in [first, second] {
            addition.finish(Committed(addition.commit().await)).await;
        }
        assert_only_bob_has_lost_his_balance(bank).await;
    });
}

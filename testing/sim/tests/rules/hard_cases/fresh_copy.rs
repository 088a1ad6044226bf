//! The last copy of a shard has rows that are ahead of the rest of its state.

use base::probe;
use futures_lite::future::or;
use futures_util::future::join_all;
use node::Settings;
use protocol::Outcome;
use sim::Member;

use crate::stage::{Bank, Bob, MILLISECOND, SECOND, prove, tell, tell_with};

/// Rows are written at once, and prepared parts only at a save. A snapshot of a moment in between
/// would need the entries since that save, and this copy never gets those.
#[test]
fn recover_goes_on_from_a_copy_that_has_just_installed_a_snapshot() {
    let mut settings = Settings::default();
    let replica = &mut settings.replica;
    (replica.flush_every_bytes, replica.log_tail_bytes) = (100_000, 1);
    tell_with(settings, &[], async |bank| {
        let (cluster, group, leader) = (&bank.cluster, bank.group(Bob), bank.leader(Bob));
        recover_after(bank, async |last| {
            let applied = || last.replica(group).unwrap().applied;
            cluster.isolate(last);
            bank.sim.sleep(3 * SECOND).await;
            let behind = applied();
            assert!(leader.replica(group).unwrap().applied > behind + 100);
            cluster.network.heal();
            bank.sim.wait_until(|| applied() > behind + 100).await;
        })
        .await;
    });
}

#[test]
fn recover_goes_on_from_a_copy_whose_store_is_ahead_of_its_log() {
    for after_ms in [1030, 1060] {
        tell(async |bank| {
            recover_after(bank, async |last| {
                bank.sim.sleep(after_ms * MILLISECOND).await;
                last.run(last.disk().store.flush()).await.unwrap();
                last.cut_power();
                last.drive().tear_log(300);
            })
            .await;
        });
    }
}

#[test]
fn recover_goes_on_though_the_row_has_no_room_for_an_addition_that_it_already_shows() {
    prove(&["fold-a-shown-addition-again"], |bug| {
        // Unless a save comes between, the store then has the sum and still calls the addition prepared.
        for after_ms in [300, 333, 366] {
            crate::stage::tell_between_resolves(&[], async |bank| {
                probe::plant(bug);
                let (lost, last) = lost_and_last(bank);
                let applied = |it: &Member| it.replica(bank.group(Bob)).unwrap().applied;
                let addition = bank.prepared_addition(1 << 62).await.unwrap();
                let at = addition.commit().await;
                bank.sim.sleep(after_ms * MILLISECOND).await;
                addition.finish(Outcome::Committed(at)).await;
                let folded = applied(&bank.leader(Bob));
                bank.sim.wait_until(|| applied(last) >= folded).await;
                last.run(last.disk().store.flush()).await.unwrap();
                last.cut_power();
                last.drive().tear_log(10);
                recover_from(bank, &lost, last).await;
                assert_eq!(bank.balances().await[1], 101 + (1 << 62));
            });
        }
    });
}

fn lost_and_last<'a>(bank: &'a Bank<'_>) -> (Vec<&'a Member>, &'a Member) {
    let (lost, last): (Vec<_>, Vec<_>) = (bank.cluster.data_nodes.iter())
        .partition(|it| it.name() != bank.shard(Bob).group.replicas[2]);
    (lost, last[0])
}

/// Deposits pour into Bob's row while `mishap` befalls one copy. Then the other two are lost.
async fn recover_after(bank: &Bank<'_>, mishap: impl AsyncFn(&Member)) {
    let reservable = "ALTER TABLE accounts ALTER COLUMN balance SET (reservable = true)";
    bank.teller().await.run(reservable).await.unwrap();
    let (lost, last) = lost_and_last(bank);
    let deposit_for_ever = async |_| {
        let mut teller = bank.teller().await;
        loop {
            let _either_way = teller.transfer(&[(Bob, 1)]).await;
        }
    };
    let load = async { drop(join_all((0..4).map(deposit_for_ever)).await) };
    or(load, mishap(last)).await;
    recover_from(bank, &lost, last).await;
}

/// It keeps the later commits, since going back would drop the prepared additions.
async fn recover_from(bank: &Bank<'_>, lost: &[&Member], last: &Member) {
    lost.iter().for_each(|it| it.bury());
    last.revive();

    bank.sim.sleep(3 * SECOND).await;
    bank.cluster
        .admin()
        .recover(node::Later::Keep(&mut Vec::new()), |_| true)
        .await
        .unwrap();
    bank.sim.sleep(3 * SECOND).await;
    let before = bank.balances().await[1];
    bank.teller().await.add(Bob, 1).await.unwrap();
    assert_eq!(bank.balances().await[1], before + 1);
}

//! Either side fails, at each step.

use std::time::Duration;

use base::ShardId;
use node::{Settings, SplitError, SplitOrder};
use rpc::Method::{Inherit, Parcel};
use sim::{Balancing, Layout, Skew, Trial};
use simhost::{Fate, Sim};

use super::name;
use crate::hard_cases::steady_load;
use crate::stage::{
    Alice, Bank, Bob, Carol, MILLISECOND, Passage, SECOND, divert, tell, tell_catching, tell_with,
};

/// The bank's shards send a page of each of the store's three spaces, and a parcel to catch up.
const BEFORE_THE_CUT: usize = 4;

#[test]
fn what_commits_behind_the_copy_reaches_the_child() {
    tell_catching(&["miss-writes-during-a-copy"], async |bank| {
        let (_, child) = bank.split_until(Bob, (Parcel, 0), Fate::Hold).await;
        bank.teller().await.add(Bob, 7).await.unwrap();
        bank.sim.sleep(20 * MILLISECOND).await;
        bank.cluster.network.release();
        bank.await_child(child).await;
        assert_eq!(bank.balance(Bob).await, 107);
    });
}

#[test]
fn either_leader_may_die_at_any_step() {
    let parcels = (0..=BEFORE_THE_CUT).map(|passed| (Parcel, passed));
    for step in parcels.chain([(Inherit, 0)]) {
        for (fate, is_parent) in [Fate::Lose, Fate::Deliver].into_iter().flat_map(both) {
            println!("at {step:?}, with the fate {fate:?}; the parent dies: {is_parent}");
            tell(async |bank| {
                let transfer = bank.prepared_transfer().await;
                transfer.commit().await;
                transfer.fall_silent();
                let (parent, child) = bank.split_until(Bob, step, fate).await;
                let childs_leader = bank.cluster.leader(child.into()).unwrap();
                let victim = if is_parent { parent } else { childs_leader };
                victim.crash();
                bank.cluster.network.release();
                bank.await_child(child).await;
                assert_eq!(bank.balances().await, [90, 110]);
                victim.revive();
                bank.settled().await;
            });
        }
    }
}

fn both(fate: Fate) -> [(Fate, bool); 2] {
    [(fate, true), (fate, false)]
}

#[test]
fn the_next_leader_tells_the_child_what_the_last_had_no_time_to() {
    tell_catching(&["leave-a-child-waiting"], async |bank| {
        let (parent, child) = bank.split_until(Bob, (Inherit, 0), Fate::Lose).await;
        parent.crash();
        bank.await_child(child).await;
        assert_eq!(bank.balance(Bob).await, 100);
    });
}

#[test]
fn a_parent_whose_child_falls_silent_at_the_cut_soon_serves_again_with_its_locks() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        teller.run("BEGIN").await.unwrap();
        teller.add(Bob, 7).await.unwrap();
        let (_, child) = (bank.split_until(Bob, (Parcel, BEFORE_THE_CUT), Fate::Hold)).await;
        let began = bank.sim.now();
        teller.run("COMMIT").await.unwrap();
        assert!((100 * MILLISECOND..SECOND / 2).contains(&(bank.sim.now() - began)));

        bank.cluster.network.release();
        bank.await_child(child).await;
        assert_eq!(bank.balance(Bob).await, 107);
    });
}

/// The cut shortens the lease while a first statement waits for its snapshot.
#[test]
fn a_handover_during_the_cut_shows_a_first_statement_no_half_of_a_transfer() {
    let read = |account| format!("SELECT balance FROM accounts WHERE id = {account}");
    let lock = format!("{} FOR UPDATE", read("bob"));
    tell(async |bank| {
        let (cluster, group) = (&bank.cluster, bank.group(Bob));
        let (mut teller, mut other) = (bank.teller().await, bank.reader().await);
        other.run("ROLLBACK").await.unwrap();
        bank.sim.sleep(SECOND / 2).await;
        (bank.split_until(Bob, (Parcel, BEFORE_THE_CUT - 1), Fate::Hold)).await;
        let rehearsal = format!("BEGIN; {lock}; ROLLBACK; BEGIN");
        teller.run(&rehearsal).await.unwrap();

        cluster.network.release();
        let is_cutting = std::rc::Rc::new(std::cell::Cell::new(false));
        let (seen, coordinator) = (is_cutting.clone(), cluster.coordinators[0].clone());
        cluster.network.intercept(move |frame| {
            use rpc::Method::{Timestamps, UnconfirmedTimestamps};
            let asks = |method| {
                let is_it = |label| matches!(label, rpc::Label::Request(it, _) if it == method);
                rpc::labels(frame.bytes).any(is_it)
            };
            seen.set(seen.get() || asks(Parcel));
            match frame.from == coordinator.name()
                && (asks(UnconfirmedTimestamps) || asks(Timestamps))
            {
                true => Fate::Hold,
                false => Fate::Deliver,
            }
        });
        let transfer = async {
            bank.sim.wait_until(|| is_cutting.get()).await;
            bank.hand_over(group).await;
            let transfer = other.transfer(&[(Bob, -10), (Alice, 10)]);
            let _may_wait = bank.sim.host().timeout(SECOND / 10, transfer).await;
            cluster.heal();
        };
        let (bob, ()) = futures_lite::future::zip(teller.run(&lock), transfer).await;
        if let (Ok(bob), Ok(alice)) = (bob, teller.run(&read("alice")).await) {
            let [bob, alice] = [bob, alice].map(|reply| reply.integers()[0][0]);
            assert_eq!(bob + alice, 200, "one snapshot has {bob} and {alice}");
        }
    });
}

/// A parent has no leader during its cut, and the child's share of the locks is only in its memory.
#[test]
fn a_handover_that_begins_during_the_cut_fails_no_transaction() {
    for (is_of_the_child, delay) in (0..24).map(|it| (it % 2 == 1, it / 2 * 2 * MILLISECOND)) {
        tell(async |bank| {
            let (mut teller, parent) = (bank.teller().await, bank.group(Bob));
            teller.run("BEGIN").await.unwrap();
            teller.add(Bob, 7).await.unwrap();
            teller.add(Carol, 7).await.unwrap();
            bank.sim.sleep(SECOND / 2).await;
            let cut = bank.split_until(Bob, (Parcel, BEFORE_THE_CUT), Fate::Deliver);
            let (_, child) = cut.await;
            bank.sim.sleep(delay).await;
            bank.hand_over(if is_of_the_child {
                child.into()
            } else {
                parent
            })
            .await;
            teller.run("COMMIT").await.unwrap();
            bank.await_child(child).await;
            assert_eq!(bank.balance(Bob).await, 107);
        });
    }
}

#[test]
fn an_attempt_that_starts_afresh_leaves_no_row_of_the_last() {
    let mut settings = Settings::default();
    settings.history.retention = Duration::ZERO;
    tell_with(settings, &["keep-an-earlier-attempt"], async |bank| {
        let (parent, child) = bank.split_until(Bob, (Parcel, 1), Fate::Lose).await;
        let delete = format!("DELETE FROM accounts WHERE id = {}", name(Bob));
        bank.teller().await.run(&delete).await.unwrap();
        forget_bob(bank).await;
        parent.crash();
        bank.await_child(child).await;
        let mut teller = bank.teller().await;
        let count = teller.run("SELECT count(*) FROM accounts").await.unwrap();
        assert_eq!(count.integers(), [[2]]);
    });
}

/// Waits until no replica of his shard has so much as a tombstone of Bob.
async fn forget_bob(bank: &Bank<'_>) {
    let (group, key) = (bank.group(Bob), bank.key(Bob));
    for holder in bank.cluster.holders(group) {
        let stored = || shard::inspect::versions(&*holder.drive().inspect(), group).unwrap();
        while stored().iter().any(|(it, _)| *it == key) {
            bank.sim.sleep(100 * MILLISECOND).await;
            // A store looks for garbage only when there may be more.
            bank.teller().await.add(Alice, 0).await.unwrap();
        }
    }
}

#[test]
fn a_deposed_leaders_late_parcel_does_not_undo_its_successors_split() {
    tell_catching(&["heed-an-earlier-attempt"], async |bank| {
        let (old, child) = bank.split_until(Bob, (Parcel, 0), Fate::Hold).await;
        let (cluster, group) = (&bank.cluster, bank.group(Bob));
        cluster.network.intercept(|frame| {
            let is_news = |label| matches!(label, rpc::Label::Request(Inherit, _));
            match rpc::labels(frame.bytes).any(is_news) {
                true => Fate::Lose,
                false => Fate::Deliver,
            }
        });
        assert_eq!(bank.depose(group).await.name(), old.name());
        bank.await_child(child).await;

        cluster.network.heal();
        cluster.network.release();
        old.set_clock_rate(100);
        assert_eq!(bank.balance(Bob).await, 100);
        assert!(!base::probe::has_reached(
            "shard: a child is sent its rows again"
        ));
    });
}

#[test]
fn a_split_whose_child_dies_for_good_is_called_off_and_the_parent_may_split_again() {
    let settings = placement::Settings {
        replace_after: SECOND,
        ..Default::default()
    };
    let layout = Layout {
        shards: 1,
        balancing: Some(Balancing {
            spares: 3,
            zones: 1,
            settings,
        }),
        ..Layout::default()
    };
    let sim = Sim::new(0);
    sim.run(async {
        let trial = Trial::begin(&sim, &layout, steady_load(Skew::Uniform)).await;
        let (cluster, shard) = (&trial.cluster, ShardId(0));
        let (admin, spares) = (cluster.admin(), &cluster.data_nodes[3..]);
        spares.iter().for_each(sim::Member::enlist);
        cluster.caught_up().await;
        let parent = cluster.leader(shard.into()).unwrap();
        divert(cluster, &parent, Passage::Answered(Parcel), Fate::Hold);
        let (at, onto) = (None, spares.iter().map(|it| it.name().into()).collect());
        let child = admin.split(&SplitOrder { shard, at, onto }).await.unwrap();
        sim.wait_until(|| cluster.network.frames_held() > 0).await;

        spares.iter().for_each(sim::Member::bury);
        assert_eq!(admin.await_child(child).await, Err(SplitError::CalledOff));
        cluster.network.release();
        let onto = Vec::new();
        let child = admin.split(&SplitOrder { shard, at, onto }).await.unwrap();
        admin.await_child(child).await.unwrap();
        trial.await_commits(20).await;
        if let Err(violation) = trial.conclude().await {
            panic!("{violation}");
        }
    });
}

#[test]
fn a_split_ends_though_its_child_takes_longer_to_answer_than_the_first_cut_waits() {
    tell_catching(&["never-wait-longer-for-a-child"], async |bank| {
        bank.slow_down_disks(400 * MILLISECOND);
        bank.split_off(Bob).await;
        assert_eq!(bank.balance(Bob).await, 100);
    });
}

#[test]
fn a_split_ends_though_its_rows_are_written_faster_than_they_are_copied() {
    let mut settings = node::Settings::default();
    (
        settings.shard.max_backlog_bytes,
        settings.shard.max_tail_bytes,
    ) = (500, 500);
    crate::stage::tell_with(settings, &[], async |bank| {
        let ([_, upper], mut teller) = (bank.halves(), bank.teller().await);
        bank.leader(upper).delay_offloaded_work(SECOND / 2);
        let write = async {
            loop {
                teller.add(upper, 1).await.unwrap();
            }
        };
        futures_lite::future::or(write, bank.split_off(upper)).await;
    });
}

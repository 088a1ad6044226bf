//! Who leads, how soon, and what a leadership promises.

use std::time::Duration;

use multiraft::{Deposed, Settings};
use simhost::Fate;

use crate::cluster::{A, A_LONG_TIME, B, C, Cluster, NODES, tell, tiny};

fn commits_resume_within_two_seconds_of(fault: impl Fn(&Cluster)) {
    tell(&Settings::default(), async |cluster| {
        let phase = Duration::ZERO..=Duration::from_secs(1);
        cluster.sim.sleep(cluster.sim.random().span(phase)).await;
        fault(cluster);
        let began = cluster.sim.now();
        cluster.commit_among(&[B, C], 1).await;
        let gap = cluster.sim.now() - began;
        assert!(gap < Duration::from_secs(2), "commits stopped for {gap:?}");
    });
}

#[test]
fn a_killed_leader_is_soon_replaced() {
    commits_resume_within_two_seconds_of(|cluster| cluster.machines[A].cut_power());
}

#[test]
fn a_frozen_leader_is_soon_replaced() {
    commits_resume_within_two_seconds_of(|cluster| cluster.machines[A].pause());
}

#[test]
fn a_leader_that_cannot_speak_is_soon_replaced() {
    commits_resume_within_two_seconds_of(|cluster| {
        let [a, b, c, ..] = &cluster.machines;
        cluster.sim.network().cut_one_way(a, b);
        cluster.sim.network().cut_one_way(a, c);
    });
}

#[test]
fn a_leader_that_cannot_hear_is_soon_replaced() {
    commits_resume_within_two_seconds_of(|cluster| {
        let [a, b, c, ..] = &cluster.machines;
        cluster.sim.network().cut_one_way(b, a);
        cluster.sim.network().cut_one_way(c, a);
    });
}

#[test]
fn a_new_group_promptly_elects_its_preferred_member() {
    let cluster = Cluster::new(0, Settings::default());
    cluster.sim.run(async {
        cluster.restart_all();
        assert!(!cluster.status(A).established);
        assert_eq!(cluster.leadership_of(A).await.term().0, 1);
        assert!(cluster.sim.now() < Duration::from_millis(300));
        assert!(cluster.status(A).established);
    });
}

#[test]
fn the_lead_returns_to_the_preferred_member_with_one_short_break() {
    tell(&Settings::default(), async |cluster| {
        cluster.machines[A].crash();
        let interim = cluster.leadership_of(B).await;
        cluster.restart(A);
        while cluster.propose(&interim).await.is_ok() {}
        let deposed = cluster.sim.now();
        let restored = cluster.leadership_of(A).await;
        assert!(cluster.sim.now() - deposed < Duration::from_millis(50));
        assert_eq!(restored.term().0, interim.term().0 + 1);
    });
}

#[test]
fn the_lead_does_not_return_to_a_member_that_cannot_keep_up() {
    tell(&Settings::default(), async |cluster| {
        cluster.machines[A].crash();
        let interim = cluster.leadership_of(B).await;
        cluster.slow_disk(A, Duration::from_millis(500));
        cluster.restart(A);
        for _ in 0..500 {
            assert_eq!(cluster.propose(&interim).await, Ok(()));
            cluster.sim.sleep(Duration::from_millis(20)).await;
        }
    });
}

#[test]
fn slow_disks_cause_no_election_and_delay_no_confirmation() {
    tell(&Settings::default(), async |cluster| {
        let leadership = cluster.leadership_of(A).await;
        for node in NODES {
            cluster.slow_disk(node, Duration::from_secs(3));
        }
        for _ in 0..3 {
            let proposal = cluster.propose(&leadership);
            let a_few_round_trips = Duration::from_millis(10);
            assert!(
                !cluster
                    .is_slower_than(a_few_round_trips, leadership.confirm())
                    .await
            );
            assert_eq!(proposal.await, Ok(()));
        }
    });
}

#[test]
fn a_leader_whose_disk_alone_is_stuck_makes_way() {
    tell(&Settings::default(), async |cluster| {
        cluster.slow_disk(A, A_LONG_TIME);
        let a_few_seconds = Duration::from_secs(5);
        assert!(
            !cluster
                .is_slower_than(a_few_seconds, cluster.commit(1))
                .await
        );
    });
}

#[test]
fn a_store_with_no_room_holds_back_commands_and_costs_no_election() {
    tell(&Settings::default(), async |cluster| {
        let leadership = cluster.leadership_of(A).await;
        cluster.machines[A].drive().congest();
        let mut proposal = Box::pin(cluster.propose(&leadership));
        let two_elections = Duration::from_secs(2);
        assert!(cluster.is_slower_than(two_elections, &mut proposal).await);
        cluster.machines[A].drive().mend();
        assert_eq!(proposal.await, Ok(()));
        assert!(leadership.is_current());
    });
}

#[test]
fn a_leader_whose_store_never_has_room_makes_way() {
    tell(&Settings::default(), async |cluster| {
        cluster.machines[A].drive().congest();
        let a_few_seconds = Duration::from_secs(5);
        let commit = cluster.commit(1);
        assert!(!cluster.is_slower_than(a_few_seconds, commit).await);
    });
}

#[test]
fn an_election_ends_even_if_a_sync_outlasts_the_first_timeout() {
    tell(&Settings::default(), async |cluster| {
        cluster.slow_disk(B, Duration::from_secs(2));
        cluster.slow_disk(C, Duration::from_secs(2));
        cluster.machines[A].crash();
        cluster.commit(1).await;
    });
}

#[test]
fn nodes_that_were_all_starved_do_not_blame_each_other() {
    tell(&Settings::default(), async |cluster| {
        let leadership = cluster.leadership_of(A).await;
        for _ in 0..10 {
            cluster.machines[..=C]
                .iter()
                .for_each(simhost::Machine::pause);
            cluster.sim.sleep(Duration::from_secs(5)).await;
            cluster.machines[..=C]
                .iter()
                .for_each(simhost::Machine::resume);
            assert_eq!(cluster.propose(&leadership).await, Ok(()));
        }
    });
}

#[test]
fn a_follower_that_cannot_reach_the_leader_does_not_depose_it() {
    tell(&Settings::default(), async |cluster| {
        let leadership = cluster.leadership_of(A).await;
        cluster
            .sim
            .network()
            .cut(&cluster.machines[A], &cluster.machines[C]);
        cluster.sim.sleep(A_LONG_TIME).await;
        cluster.settle().await;
        assert!(leadership.is_current());
    });
}

#[test]
fn a_woken_leader_that_was_replaced_confirms_nothing() {
    tell(&Settings::default(), async |cluster| {
        let stale = cluster.leadership_of(A).await;
        cluster.machines[A].pause();
        cluster.commit_among(&[B, C], 1).await;
        let confirmation = stale.confirm();
        cluster.machines[A].resume();
        assert_eq!(confirmation.await, Err(Deposed));
        stale.ended().await;
        assert_eq!(cluster.propose(&stale).await, Err(Deposed));
    });
}

#[test]
fn a_confirmation_outlives_lost_messages() {
    tell(&Settings::default(), async |cluster| {
        let leadership = cluster.leadership_of(A).await;
        cluster.sim.network().intercept(|_| Fate::Lose);
        let confirmation = leadership.confirm();
        cluster.sim.sleep(Duration::from_millis(300)).await;
        cluster.sim.network().release();
        assert_eq!(confirmation.await, Ok(()));
    });
}

#[test]
fn the_commands_of_a_turn_share_one_entry_and_one_round_trip() {
    tell(&Settings::default(), async |cluster| {
        let leadership = cluster.leadership_of(A).await;
        let (applied, frames) = (
            cluster.status(A).applied,
            cluster.sim.network().frames_sent(),
        );
        let proposals: Vec<_> = (0..100).map(|_| cluster.propose(&leadership)).collect();
        for proposal in proposals {
            assert_eq!(proposal.await, Ok(()));
        }
        assert_eq!(cluster.status(A).applied, applied + 1);
        assert!(cluster.sim.network().frames_sent() - frames < 20);
    });
}

#[test]
fn commands_apply_in_the_order_of_the_calls_however_many_wait() {
    tell(&tiny(), async |cluster| {
        let leadership = cluster.leadership_of(A).await;
        let commands: Vec<_> = (0..500).map(|_| cluster.command()).collect();
        let proposals = commands
            .iter()
            .map(|command| leadership.propose(command.clone()));
        let last = proposals.reduce(|_, later| later).unwrap();
        assert_eq!(last.await, Ok(()));
        assert!(cluster.witnesses[0].borrow().commands.ends_with(&commands));
    });
}

#[test]
fn a_leader_that_fills_its_bound_never_makes_healthy_followers_wait_for_a_heartbeat() {
    let settings = Settings {
        max_entry_bytes: 1,
        max_unapplied_bytes: 500,
        ..Settings::default()
    };
    tell(&settings, async |cluster| {
        let leadership = cluster.leadership_of(A).await;
        let proposals: Vec<_> = (0..60).map(|_| cluster.propose(&leadership)).collect();
        let all = async {
            for proposal in proposals {
                proposal.await.unwrap();
            }
        };
        let tick = Duration::from_millis(100);
        assert!(!cluster.is_slower_than(tick, all).await);
    });
}

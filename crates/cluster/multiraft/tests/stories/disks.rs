//! Disks that are empty, torn, failing, or at odds with themselves.

use std::time::Duration;

use multiraft::{Deposed, Settings, VouchError, Wait};
use simhost::DiskFault;

use crate::cluster::{A, A_LONG_TIME, B, C, GROUP, NODES, tell, tiny};

#[test]
fn an_empty_disk_catches_up_without_an_election() {
    for settings in [Settings::default(), tiny()] {
        tell(&settings, async |cluster| {
            cluster.commit(60).await;
            let leadership = cluster.leadership_of(A).await;
            cluster.restart_empty(C);
            cluster.settle().await;
            assert!(leadership.is_current());
        });
    }
}

#[test]
fn empty_disks_never_found_again_a_group_that_once_held_data() {
    tell(&Settings::default(), async |cluster| {
        for node in NODES {
            cluster.restart_empty(node);
        }
        cluster.assert_no_leader_among(&NODES).await;
        assert_eq!(cluster.status(A).waiting, Some(Wait::DataLost));
        assert!(!cluster.status(A).established);
    });
}

#[test]
fn a_log_that_lost_its_synced_tail_is_an_old_disk_even_if_the_store_is_ahead() {
    tell(&tiny(), async |cluster| {
        cluster.isolate(C);
        cluster.commit_among(&[A], 30).await;
        cluster.machines[B].crash();
        cluster.machines[B].drive().tear_log(15);
        cluster.sim.network().heal();
        cluster.isolate(A);
        cluster.restart(B);
        cluster.assert_no_leader_among(&NODES).await;
        cluster.settle().await;
    });
}

#[test]
fn a_log_that_is_known_to_have_lost_its_end_is_not_vouched_for_until_it_has_caught_up() {
    tell(&Settings::default(), async |cluster| {
        cluster.isolate(C);
        cluster.commit_among(&[A], 30).await;
        cluster.machines[A].crash();
        cluster.machines[B].crash();
        cluster.machines[B].drive().damage_end_of_log(15);
        cluster.sim.network().heal();
        for _ in 0..2 {
            cluster.restart(B);
            cluster.sim.sleep(A_LONG_TIME / 10).await;
            assert_eq!(cluster.replicas(B).vouch(GROUP), Err(VouchError::Outdated));
        }
        cluster.restart(A);
        cluster.settle().await;

        cluster.machines[A].crash();
        cluster.restart(B);
        assert_eq!(cluster.replicas(B).vouch(GROUP), Ok(()));
        cluster.commit_among(&[B, C], 1).await;
    });
}

/// Until it has, a snapshot of it would have rows that its saved state knows nothing of.
#[test]
fn a_replica_whose_store_is_ahead_of_its_last_save_applies_that_much_again_with_no_help() {
    tell(&Settings::default(), async |cluster| {
        cluster.commit(10).await;
        let (machine, applied) = (&cluster.machines[A], cluster.status(A).applied);
        machine.run(machine.disk().store.flush()).await.unwrap();
        cluster.isolate(A);
        cluster.restart(A);
        cluster.sim.sleep(A_LONG_TIME / 10).await;
        assert!(cluster.status(A).applied >= applied);
    });
}

#[test]
fn a_store_older_than_its_log_is_not_loaded_nor_vouched_for_and_gets_a_snapshot() {
    tell(&tiny(), async |cluster| {
        cluster.commit(60).await;
        cluster.sim.wait_until(|| cluster.log_length(B) < 30).await;
        // A cut is durable only once a later write is synced.
        cluster.settle().await;
        cluster.lose_store(B).await;
        cluster.restart(B);
        assert_eq!(cluster.window(B, 0).borrow().loads, 0);
        assert_eq!(
            cluster.replicas(B).vouch(GROUP),
            Err(VouchError::Incomplete)
        );
        cluster.settle().await;
    });
}

#[test]
fn a_replica_with_the_best_log_and_no_store_passes_the_log_on() {
    tell(&tiny(), async |cluster| {
        cluster.commit(60).await;
        cluster.sim.wait_until(|| cluster.log_length(A) < 30).await;
        let leadership = cluster.leadership_of(A).await;
        cluster.machines[B].crash();
        cluster.machines[C].crash();
        assert_eq!(cluster.propose(&leadership).await, Err(Deposed));
        cluster.lose_store(A).await;
        cluster.restart_all();
        cluster.settle().await;
    });
}

#[test]
pub fn a_follower_acknowledges_only_what_it_has_synced() {
    tell(&Settings::default(), async |cluster| {
        let leadership = cluster.leadership_of(A).await;
        cluster.slow_disk(B, A_LONG_TIME);
        cluster.slow_disk(C, A_LONG_TIME);
        let proposal = cluster.propose(&leadership);
        assert!(cluster.is_slower_than(A_LONG_TIME / 2, proposal).await);
    });
}

#[test]
fn a_node_whose_disk_fails_halts_and_the_others_go_on() {
    for fault in [DiskFault::Full, DiskFault::FailedSync] {
        tell(&Settings::default(), async |cluster| {
            let leadership = cluster.leadership_of(A).await;
            cluster.machines[A].drive().fail(fault);
            drop(cluster.propose(&leadership));
            cluster.commit_among(&[B, C], 3).await;
            assert_eq!(cluster.machines[A].halts().len(), 1);

            cluster.machines[A].drive().mend();
            cluster.restart(A);
            cluster.settle().await;
        });
    }
}

#[test]
fn a_leader_that_reads_damage_halts_rather_than_send_it() {
    let settings = Settings {
        cache_bytes: 0,
        ..Settings::default()
    };
    tell(&settings, async |cluster| {
        cluster.commit(60).await;
        cluster.machines[A].drive().fail(DiskFault::Unreadable);
        cluster.restart_empty(C);
        cluster
            .sim
            .wait_until(|| !cluster.machines[A].is_up())
            .await;

        cluster.machines[A].drive().mend();
        cluster.restart(A);
        cluster.settle().await;
    });
}

#[test]
fn a_node_that_has_been_quiet_flushes_early_once_and_not_all_through_the_next_load() {
    let settings = Settings {
        flush_every_bytes: 128 << 10,
        ..Settings::default()
    };
    tell(&settings, async |cluster| {
        cluster.sim.sleep(2 * A_LONG_TIME).await;
        let drive = cluster.machines[A].drive();
        let before = drive.flushes();
        // These come to many times what a quiet node flushes, and to less than a busy one does.
        cluster.commit(500).await;
        assert_eq!(drive.flushes() - before, 1);
    });
}

/// No boot applies enough to ask for a flush, or to replay: the store has flushed by itself, as it does
/// when its memory is full.
#[test]
fn a_node_that_keeps_restarting_still_cuts_its_log() {
    tell(&Settings::default(), async |cluster| {
        for _ in 0..14 {
            let leadership = cluster.leadership_of(A).await;
            for _ in 0..3 {
                let mut command = cluster.command();
                command.resize(200 << 10, b'.');
                leadership.propose(command).await.unwrap();
            }
            cluster.settle().await;
            cluster.sim.sleep(Duration::from_millis(500)).await;
            for node in NODES {
                let disk = cluster.machines[node].disk();
                disk.store.flush().await.unwrap();
                let indexes = disk.log.recover(GROUP).unwrap().indexes;
                let entries = disk.log.read(GROUP, indexes, usize::MAX).unwrap();
                let bytes: usize = entries.iter().map(|it| it.data.len()).sum();
                assert!(bytes < 6 << 20, "the log holds {bytes} bytes");
            }
            cluster.restart_all();
            cluster.settle().await;
        }
    });
}

//! The restart rule, clause by clause.

use std::time::Duration;

use multiraft::{Deposed, Settings, VouchError, Wait};
use simhost::Fate;

use crate::cluster::{A, A_LONG_TIME, B, C, Cluster, GROUP, NODES, id, tell};

const A_FEW_ROUND_TRIPS: Duration = Duration::from_millis(50);

/// A and B commit without C, and then B comes back with a disk from before that.
async fn b_forgets_what_only_a_also_has(cluster: &Cluster) {
    let old = cluster.copy_disk(B);
    cluster.isolate(C);
    cluster.commit_among(&[A], 5).await;
    cluster.sim.network().heal();
    cluster
        .sim
        .network()
        .cut(&cluster.machines[A], &cluster.machines[C]);
    cluster.restart_from(B, &old);
}

fn hold_frames_from_b_to_a(cluster: &Cluster) {
    cluster
        .sim
        .network()
        .intercept(|frame| match (frame.from, frame.to) {
            ("b", "a") => Fate::Hold,
            _ => Fate::Deliver,
        });
}

#[test]
pub fn an_old_disk_waits_for_the_only_other_holder_of_a_write_and_says_so() {
    tell(&Settings::default(), async |cluster| {
        b_forgets_what_only_a_also_has(cluster).await;
        cluster.isolate(A);
        cluster.assert_no_leader_among(&NODES).await;
        assert_eq!(
            cluster.status(B).to_string(),
            "restarted, and waits for node 1 to show that its disk is not old"
        );
        cluster.settle().await;
    });
}

#[test]
pub fn a_replica_that_is_behind_votes_as_if_it_had_the_best_log() {
    tell(&Settings::default(), async |cluster| {
        b_forgets_what_only_a_also_has(cluster).await;
        cluster.wait_until_waiting(B, Wait::CatchingUp).await;
        cluster.isolate(A);
        cluster.assert_no_leader_among(&NODES).await;
        assert_eq!(cluster.status(B).waiting, Some(Wait::CatchingUp));
        cluster.settle().await;
    });
}

#[test]
fn a_second_restart_while_catching_up_asks_afresh() {
    tell(&Settings::default(), async |cluster| {
        b_forgets_what_only_a_also_has(cluster).await;
        cluster.wait_until_waiting(B, Wait::CatchingUp).await;
        cluster.isolate(A);
        cluster.restart(B);
        cluster.assert_no_leader_among(&NODES).await;
        assert_eq!(cluster.status(B).waiting, Some(Wait::Answers(vec![id(A)])));
        cluster.settle().await;
    });
}

#[test]
fn a_replica_that_is_still_asking_acknowledges_and_confirms_nothing() {
    tell(&Settings::default(), async |cluster| {
        let leadership = cluster.leadership_of(A).await;
        cluster.machines[C].crash();
        cluster.restart(B);
        let (proposal, confirmation) = (cluster.propose(&leadership), leadership.confirm());
        assert_eq!(proposal.await, Err(Deposed));
        assert_eq!(confirmation.await, Err(Deposed));
    });
}

#[test]
fn a_replica_syncs_its_log_before_it_reports_it() {
    tell(&Settings::default(), async |cluster| {
        let leadership = cluster.leadership_of(A).await;
        cluster.slow_disk(A, A_LONG_TIME);
        drop(cluster.propose(&leadership));
        cluster.restart(B);
        cluster.sim.sleep(A_LONG_TIME / 2).await;
        assert_eq!(cluster.status(B).waiting, Some(Wait::Answers(vec![id(A)])));
    });
}

#[test]
fn a_rolled_back_leader_never_leads_the_same_term_twice() {
    tell(&Settings::default(), async |cluster| {
        let old = cluster.copy_disk(B);
        cluster.machines[A].pause();
        let forgotten = cluster.leadership_of(B).await.term();
        cluster.commit_among(&[B], 3).await;
        cluster.machines[A].resume();
        cluster.restart_from(B, &old);

        cluster.wait_until_waiting(B, Wait::CatchingUp).await;
        assert_eq!(cluster.status(B).term, forgotten);
        cluster.settle().await;
    });
}

#[test]
pub fn an_acknowledgement_from_an_earlier_boot_commits_nothing() {
    tell(&Settings::default(), async |cluster| {
        let (network, old) = (cluster.sim.network(), cluster.copy_disk(B));
        let leadership = cluster.leadership_of(A).await;
        cluster.isolate(C);
        hold_frames_from_b_to_a(cluster);
        let proposal = cluster.propose(&leadership);
        cluster.sim.sleep(A_FEW_ROUND_TRIPS).await;

        network.intercept(|_| Fate::Deliver);
        cluster.restart_from(B, &old);
        cluster
            .wait_until_waiting(B, Wait::Answers(vec![id(C)]))
            .await;
        network.release();
        assert_eq!(proposal.await, Err(Deposed));
    });
}

#[test]
pub fn a_leader_forgets_what_an_earlier_boot_acknowledged() {
    tell(&Settings::default(), async |cluster| {
        let old = cluster.copy_disk(B);
        let leadership = cluster.leadership_of(A).await;
        cluster.isolate(C);
        cluster.slow_disk(A, A_FEW_ROUND_TRIPS * 4);
        let proposal = cluster.propose(&leadership);
        cluster.sim.sleep(A_FEW_ROUND_TRIPS).await;

        // B has acknowledged, and only A's own sync is lacking.
        cluster.restart_from(B, &old);
        assert_eq!(proposal.await, Err(Deposed));
    });
}

#[test]
fn a_late_question_from_an_earlier_boot_does_not_shut_out_the_later() {
    tell(&Settings::default(), async |cluster| {
        let network = cluster.sim.network();
        let leadership = cluster.leadership_of(A).await;
        hold_frames_from_b_to_a(cluster);
        cluster.restart(B);
        cluster.sim.sleep(A_FEW_ROUND_TRIPS).await;
        network.intercept(|_| Fate::Deliver);
        cluster.machines[B].cut_power();
        cluster.restart(B);
        cluster.settle().await;

        cluster.machines[C].crash();
        network.release();
        cluster.sim.sleep(A_FEW_ROUND_TRIPS).await;
        assert_eq!(cluster.propose(&leadership).await, Ok(()));
    });
}

#[test]
pub fn replicas_that_all_restart_together_answer_each_other_and_go_on() {
    tell(&Settings::default(), async |cluster| {
        cluster.commit(5).await;
        cluster.restart_all();
        let restarted = cluster.sim.now();
        cluster.commit(1).await;
        assert!(cluster.sim.now() - restarted < Duration::from_secs(1));
        cluster.settle().await;
    });
}

#[test]
fn replicas_ask_again_when_the_best_log_reported_has_vanished() {
    tell(&Settings::default(), async |cluster| {
        let leadership = cluster.leadership_of(A).await;
        cluster.isolate(A);
        cluster.isolate(B);
        assert_eq!(cluster.propose(&leadership).await, Err(Deposed));
        cluster.machines.iter().for_each(simhost::Machine::crash);
        cluster.sim.network().heal();
        cluster.restart_all();
        cluster.wait_until_waiting(B, Wait::CatchingUp).await;
        cluster.wait_until_waiting(C, Wait::CatchingUp).await;

        cluster.restart_empty(A);
        cluster.settle().await;
    });
}

#[test]
fn an_operator_can_vouch_for_a_disk_when_a_member_is_gone() {
    tell(&Settings::default(), async |cluster| {
        cluster.machines[A].crash();
        cluster.restart(B);
        cluster.assert_no_leader_among(&[B, C]).await;
        assert_eq!(cluster.replicas(B).vouch(GROUP), Ok(()));
        cluster.commit(3).await;
    });
}

#[test]
fn a_disk_can_be_vouched_for_when_the_best_log_reported_has_died_with_its_node() {
    tell(&Settings::default(), async |cluster| {
        cluster.commit(3).await;
        let leadership = cluster.leadership_of(A).await;
        cluster.machines[B].crash();
        // A partition would only hold the append up, and C might get it afterwards.
        cluster.sim.network().intercept(|_| Fate::Lose);
        assert_eq!(cluster.propose(&leadership).await, Err(Deposed));
        cluster.machines[A].crash();
        cluster.sim.network().intercept(|_| Fate::Deliver);
        cluster.restart(A);
        cluster.restart(B);
        cluster.wait_until_waiting(B, Wait::CatchingUp).await;
        cluster.machines[A].crash();

        cluster.assert_no_leader_among(&[B, C]).await;
        assert!(cluster.status(B).is_doubted());
        assert_eq!(cluster.replicas(B).vouch(GROUP), Ok(()));
        cluster.commit(3).await;
    });
}

#[test]
fn nobody_can_vouch_for_an_empty_disk() {
    tell(&Settings::default(), async |cluster| {
        cluster.machines[A].crash();
        cluster.restart_empty(B);
        assert_eq!(cluster.replicas(B).vouch(GROUP), Err(VouchError::Empty));
        cluster.assert_no_leader_among(&[B, C]).await;
    });
}

#[test]
fn nobody_can_vouch_for_a_disk_that_began_empty_and_has_caught_up_only_in_part() {
    tell(&Settings::default(), async |cluster| {
        cluster.commit(3).await;
        cluster.slow_disk(B, A_FEW_ROUND_TRIPS);
        cluster.restart_empty(B);
        cluster
            .sim
            .wait_until(|| cluster.status(B).established)
            .await;
        assert_eq!(cluster.replicas(B).vouch(GROUP), Err(VouchError::Empty));
    });
}

/// B is wiped, and has been sent only some of the log again when the power fails. A stays off.
fn tell_of_a_half_refilled_disk(is_c_behind: bool, story: impl AsyncFn(&Cluster)) {
    let settings = Settings {
        max_entry_bytes: 200,
        ..Settings::default()
    };
    tell(&settings, async |cluster| {
        let (network, [a, b, c, ..]) = (cluster.sim.network(), &cluster.machines);
        if is_c_behind {
            network.cut(a, c);
        }
        cluster.commit_among(&[A], 200).await;
        cluster.slow_disk(B, A_FEW_ROUND_TRIPS);
        cluster.restart_empty(B);
        cluster
            .sim
            .wait_until(|| cluster.status(B).synced > 5)
            .await;
        assert_eq!(cluster.status(B).waiting, Some(Wait::CatchingUp));
        [a, b, c].into_iter().for_each(|it| it.cut_power());
        cluster.slow_disk(B, Duration::from_millis(1));
        network.heal();
        [B, C].into_iter().for_each(|node| cluster.restart(node));
        cluster.sim.sleep(A_LONG_TIME).await;
        assert_eq!(cluster.replicas(C).vouch(GROUP), Ok(()));
        story(cluster).await;
        cluster.restart_all();
        cluster.settle().await;
    });
}

#[test]
pub fn a_restart_does_not_make_a_half_refilled_disk_fit_to_be_vouched_for() {
    tell_of_a_half_refilled_disk(true, async |cluster| {
        let outcome = cluster.replicas(B).vouch(GROUP);
        cluster.assert_no_leader_among(&[B, C]).await;
        assert_eq!(outcome, Err(VouchError::Outdated));
    });
}

#[test]
fn a_half_refilled_disk_can_be_vouched_for_beside_a_voter_that_has_the_rest() {
    tell_of_a_half_refilled_disk(false, async |cluster| {
        assert_eq!(cluster.replicas(B).vouch(GROUP), Ok(()));
        cluster.commit_among(&[B, C], 1).await;
    });
}

#[test]
pub fn a_copy_that_is_ahead_of_a_salvaged_one_is_replaced_whole() {
    tell(&Settings::default(), async |cluster| {
        cluster.commit(3).await;
        cluster.settle().await;
        cluster.isolate(C);
        let shared = cluster.witnesses[0].borrow().commands.len();
        cluster.commit_among(&[A, B], 20).await;
        cluster.sim.sleep(A_LONG_TIME).await;

        cluster.witnesses[0].borrow_mut().commands.truncate(shared);
        let order = multiraft::ForcedRecovery {
            seen_term: cluster.status(A).term,
            reached: 0,
            lost: Vec::new(),
            commands: Vec::new(),
        };
        assert!(cluster.replicas(C).forced_recovery(GROUP, order));
        cluster.commit_among(&[C], 3).await;
        cluster.sim.network().heal();
        cluster.sim.sleep(A_LONG_TIME).await;
        cluster.settle().await;
    });
}

//! What `recover` says is lost is what is lost, whatever came before it or runs beside it.

use std::time::Duration;

use futures_util::future::join;
use node::{Later, Loss, RecoverError};
use rpc::{Label, Method};
use simhost::Fate;

use crate::cluster::{A_WHILE, DATA, ORACLES, Recover, tell, tell_catching};
use crate::cold_copies::{Copies, split};
use crate::last_copy::{add_to_every_row, count, fill};
use crate::whole_books::{fill_two_shards, leave_the_third_behind, lose_the_other_two};

#[test]
fn a_copy_is_known_to_be_behind_though_the_oracles_were_recovered_since() {
    tell_catching(&["leave-idle-shards-off-the-record"], async |cluster| {
        let [_, lost] = fill_two_shards(cluster).await;
        leave_the_third_behind(cluster, &ORACLES).await;
        leave_the_third_behind(cluster, &lost).await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(A_WHILE / 5).await;
        lose_the_other_two(cluster, &ORACLES);
        // The third answers `recover`, and so is not evicted. But it hears no other replica.
        let behind = lost[2];
        cluster.sim.network().intercept(move |frame| {
            let is_raft = |label| matches!(label, Label::Message(Method::Raft));
            match frame.to == behind && rpc::labels(frame.bytes).any(is_raft) {
                true => Fate::Lose,
                false => Fate::Deliver,
            }
        });
        cluster.start(&[behind]);
        cluster.sim.sleep(A_WHILE / 5).await;
        let plan = cluster.admin().go_back(|_| true).await.unwrap();
        assert_eq!(Vec::from_iter(plan.evicted), ORACLES[..2]);
        lose_the_other_two(cluster, &lost);
        cluster.sim.network().intercept(|_| Fate::Deliver);
        cluster.settled().await;
        let plan = cluster.admin().go_back(|_| true).await.unwrap();
        let expected = if plan.loss.is_some() { 20 } else { 40 };
        assert_eq!(count(cluster).await, [20, expected]);
    });
}

#[test]
fn a_quiet_spell_before_a_copy_fell_behind_does_not_count_against_it() {
    tell_catching(&["count-a-quiet-spell-against-a-voter"], async |cluster| {
        let [lost, _] = fill_two_shards(cluster).await;
        for name in ORACLES {
            let mut config = cluster.config(name);
            config.settings.history.retention = Duration::from_secs(4);
            config.settings.history.longest_snapshot = A_WHILE * 4;
            drop(cluster.launch(name, config));
        }
        cluster.sim.sleep(A_WHILE * 8).await;
        leave_the_third_behind(cluster, &lost).await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(A_WHILE / 2).await;
        lose_the_other_two(cluster, &lost);
        cluster.settled().await;
        cluster.admin().go_back(|_| true).await.unwrap();
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_coordinator_that_has_heard_of_later_commits_keeps_no_cold_copy_from_serving() {
    tell_catching(&["heed-a-coordinator-over-a-cold-copy"], async |cluster| {
        fill(cluster).await;
        let copies = Copies::take(cluster, &[ORACLES, DATA].concat()).await;
        add_to_every_row(cluster).await;
        split(cluster, base::ShardId(0), DATA).await;
        copies.put_back(cluster).await;
        cluster.crash(&DATA);
        cluster.sim.sleep(A_WHILE / 5).await;
        cluster.start(&DATA);
        cluster.healthy().await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn the_moment_is_told_before_any_node_is_given_up_and_can_be_asked_for_afterwards() {
    tell(async |cluster| {
        let [lost, _] = fill_two_shards(cluster).await;
        leave_the_third_behind(cluster, &lost).await;
        add_to_every_row(cluster).await;
        lose_the_other_two(cluster, &lost);
        cluster.settled().await;
        let (admin, mut questions, mut discards) = (cluster.admin(), Vec::new(), Vec::new());
        let confirm = |plan: &node::RecoveryPlan| {
            questions.push(plan.clone());
            true
        };
        let done = admin.recover(Later::Discard(&mut discards), confirm).await;
        let loss = done.unwrap().loss;
        assert!(loss.is_some() && !discards.is_empty());
        assert_eq!(questions[0].likely_cut.map(Loss::After), loss);
        assert_eq!(questions[1].changes, discards.len());
        cluster.settled().await;
        assert_eq!(
            admin.go_back(|_| true).await,
            Err(RecoverError::NothingLost)
        );
        assert_eq!(admin.last_loss().await.map(|it| it.0), loss);
    });
}

#[test]
fn a_run_that_another_has_overtaken_says_what_that_one_did() {
    tell_catching(&["fence-again-when-overtaken"], async |cluster| {
        let [lost, _] = fill_two_shards(cluster).await;
        leave_the_third_behind(cluster, &lost).await;
        add_to_every_row(cluster).await;
        lose_the_other_two(cluster, &lost);
        cluster.settled().await;
        let network = cluster.sim.network();
        network.intercept(|frame| {
            let exports = |label| matches!(label, Label::Request(Method::Discards, _));
            match rpc::labels(frame.bytes).any(exports) {
                true => Fate::Hold,
                false => Fate::Deliver,
            }
        });
        let overtake = async {
            while network.frames_held() == 0 {
                cluster.sim.sleep(Duration::from_millis(100)).await;
            }
            cluster
                .admin()
                .recover(Later::Keep(&mut Vec::new()), |_| true)
                .await
                .unwrap();
            network.release();
        };
        let (done, ()) = join(cluster.admin().go_back(|_| true), overtake).await;
        let done = done.unwrap();
        assert!(
            done.is_overtaken && done.loss == Some(Loss::InPart),
            "{done:?}"
        );
    });
}

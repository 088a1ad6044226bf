//! A node that has lost its vote comes back, and another is lost before it is promoted.

use std::time::Duration;

use node::{Objection, SpareError, SplitError, SplitOrder, Spread, UpgradeError, VouchError};
use simhost::DiskImage;

use crate::cluster::{A_WHILE, Cluster, DATA, ORACLES, Recover, everyone, tell, tell_catching};
use crate::last_copy::{RESOLVING, add_to_every_row, count, fill};
use crate::whole_books::fill_two_shards;

async fn demote(cluster: &Cluster<'_>, name: &str) {
    cluster.machine(name).pause();
    cluster.sim.sleep(Duration::from_secs(8)).await;
    add_to_every_row(cluster).await;
}

fn put_back(cluster: &Cluster<'_>, name: &str, image: &DiskImage) {
    cluster.machine(name).cut_power();
    cluster.machine(name).drive().restore(image);
    cluster.start(&[name]);
}

#[test]
fn the_rest_serve_though_one_node_is_lost_just_as_another_returns() {
    for (trio, restarts) in [
        (DATA, false),
        (DATA, true),
        (ORACLES, false),
        (ORACLES, true),
    ] {
        tell(async |cluster| {
            fill(cluster).await;
            let [away, lost] = [0, 1].map(|it| trio[(cluster.sim.seed() as usize + it) % 3]);
            demote(cluster, away).await;
            cluster.machine(lost).cut_power();
            match restarts {
                true => cluster.start(&[away]),
                false => cluster.machine(away).resume(),
            }
            add_to_every_row(cluster).await;
            assert_eq!(count(cluster).await, [20, 60]);
        });
    }
}

#[test]
fn the_rest_serve_when_a_zone_loses_its_links_to_another_and_then_dies() {
    tell_catching(&["demote-across-a-cut-link"], async |cluster| {
        fill(cluster).await;
        for trio in [DATA, ORACLES] {
            cluster
                .sim
                .network()
                .cut(&cluster.machine(trio[0]), &cluster.machine(trio[2]));
        }
        cluster.sim.sleep(A_WHILE).await;
        cluster.crash(&[DATA[0], ORACLES[0]]);
        add_to_every_row(cluster).await;
    });
}

/// The second zone's keeper would forget the reinstatement together with its oracle.
#[test]
fn oracles_are_not_reinstated_while_a_keeper_is_out_of_reach() {
    tell_catching(&["register-with-most-keepers"], async |cluster| {
        fill(cluster).await;
        demote(cluster, "oracle-3").await;
        cluster.crash(&["oracle-1", "data-1"]);
        cluster.machine("oracle-3").resume();
        let why = cluster.settled().await.oracle.waiting.expect("it waits");
        assert!(why.contains("`ledgerline vouch "), "{why}");
        cluster.start(&["data-1"]);
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn an_old_oracle_waits_for_one_that_was_reinstated_though_every_keeper_has_lost_its_disk_in_turn() {
    tell_catching(
        &["restart-without-the-register", "tell-no-new-keeper"],
        async |cluster| {
            fill(cluster).await;
            demote(cluster, "oracle-3").await;
            let old = ["oracle-2", "data-2"].map(|it| (it, cluster.machine(it).drive().copy()));
            cluster.crash(&["oracle-1"]);
            cluster.machine("oracle-3").resume();
            add_to_every_row(cluster).await;
            for name in DATA {
                put_back(cluster, name, &DiskImage::default());
                cluster.sim.sleep(A_WHILE).await;
            }
            cluster.machine("oracle-3").pause();
            old.iter()
                .for_each(|(name, image)| put_back(cluster, name, image));
            cluster.start(&["oracle-1"]);
            let why = cluster.settled().await.oracle.waiting.expect("it waits");
            assert!(
                why.contains("oracle-2 restarted, and waits for oracle-3"),
                "{why}"
            );
            cluster.machine("oracle-3").resume();
            assert_eq!(count(cluster).await, [20, 60]);
        },
    );
}

/// Both voters are put back to before an election that only the demoted member remembers.
#[test]
fn status_names_the_one_member_that_can_be_elected_while_a_keeper_is_down() {
    tell(async |cluster| {
        fill(cluster).await;
        let voters = ["data-1", "data-2"];
        demote(cluster, "data-3").await;
        cluster.crash(&["oracle-3"]);
        cluster.settled().await;
        let old = voters.map(|it| (it, cluster.machine(it).drive().copy()));
        cluster.crash(&voters);
        cluster.start(&voters);
        let leader = cluster.settled().await.shards[0].group.leader.clone();
        let follower = voters.iter().find(|it| leader.as_deref() != Some(it));
        cluster.machine(follower.unwrap()).pause();
        cluster.machine("data-3").resume();
        cluster.settled().await;
        (old.iter()).for_each(|(name, image)| put_back(cluster, name, image));

        let status = cluster.settled().await;
        let why = status.shards[0].group.waiting.as_ref().expect("it waits");
        assert!(why.contains("Bring back any oracle that is down"), "{why}");
        assert!(why.ends_with("run `ledgerline vouch data-3`."), "{why}");
        cluster.admin().vouch("data-3").await.unwrap();
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn no_command_denies_what_exists_while_the_map_has_no_leader() {
    tell(async |cluster| {
        let shard = cluster.found().await.shards[0].id;
        everyone()
            .iter()
            .for_each(|it| cluster.machine(it).cut_power());
        cluster.start(&["oracle-1"]);
        cluster
            .sim
            .sleep(Duration::from_millis(50 << cluster.sim.seed().min(8)))
            .await;
        let admin = cluster.admin();
        let removal = admin.remove("data-2", Spread::Keep, |_| {}).await;
        assert_eq!(removal, Err(Objection::NoLeader));
        let order = SplitOrder {
            shard,
            at: None,
            onto: Vec::new(),
        };
        assert_eq!(admin.split(&order).await, Err(SplitError::NoLeader));
        assert_eq!(admin.finalize().await, Err(UpgradeError::NoLeader));
        let verdict = admin.may_stop("data-2", Duration::ZERO).await;
        assert!(
            matches!(verdict, Err(SpareError::Needed { .. })),
            "{verdict:?}"
        );
        let word = admin.vouch("data-2").await;
        assert!(
            matches!(
                word,
                Err(VouchError::Unheard(_) | VouchError::Unreachable(_))
            ),
            "{word:?}"
        );
    });
}

#[test]
fn a_word_that_was_given_while_the_demoted_was_down_does_not_reinstate_it_later() {
    tell_catching(&["keep-an-unused-word"], async |cluster| {
        fill(cluster).await;
        demote(cluster, "oracle-3").await;
        cluster.crash(&["oracle-1", "data-1"]);
        cluster.settled().await;
        let _still_waiting = cluster.admin().vouch("oracle-2").await;
        cluster.settled().await;
        cluster.machine("oracle-3").resume();
        assert_eq!(cluster.settled().await.oracle.leader, None);
        cluster.admin().vouch_for_all().await.unwrap();
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn recover_ends_though_one_shard_waits_for_a_voter_and_another_has_only_its_last_copy() {
    tell(async |cluster| {
        let [lost, stuck] = fill_two_shards(cluster).await;
        demote(cluster, stuck[2]).await;
        cluster.sim.sleep(RESOLVING).await;
        cluster.crash(&[ORACLES[0], stuck[0], lost[0], lost[1]]);
        cluster.machine(stuck[2]).resume();
        cluster.settled().await;
        cluster.admin().go_back(|_| true).await.unwrap();
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

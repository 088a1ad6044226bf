//! Nodes are lost in the middle of a split, or the copy that is left has missed its end.

use base::ShardId;
use node::{RecoverError, SplitOrder};
use rpc::{Label, Method};
use simhost::Fate;

use crate::cluster::{A_WHILE, Cluster, DATA, tell, tell_catching};
use crate::last_copy::{add_to_every_row, count, fill, leave_behind, recover, replace};

const HEIRS: [&str; 3] = ["data-4", "data-5", "data-6"];

async fn start(cluster: &Cluster<'_>) {
    fill(cluster).await;
    cluster.start(&HEIRS);
    cluster.sim.sleep(A_WHILE / 10).await;
}

async fn split(cluster: &Cluster<'_>) -> ShardId {
    let (shard, at, onto) = (ShardId(0), None, HEIRS.map(str::to_owned).into());
    let order = SplitOrder { shard, at, onto };
    cluster.admin().split(&order).await.unwrap()
}

pub fn lose_every(cluster: &Cluster<'_>, lost: Method) {
    cluster.sim.network().intercept(move |frame| {
        let is_lost = |label| matches!(label, Label::Request(method, _) if method == lost);
        match rpc::labels(frame.bytes).any(is_lost) {
            true => Fate::Lose,
            false => Fate::Deliver,
        }
    });
}

/// The source cedes, and the map hears of that, but the heir does not.
async fn split_untold(cluster: &Cluster<'_>) {
    lose_every(cluster, Method::Inherit);
    let heir = split(cluster).await;
    (cluster.status_when(|it| it.shards.iter().any(|shard| shard.id == heir))).await;
    cluster.sim.sleep(A_WHILE / 20).await;
}

#[test]
fn a_source_that_missed_its_own_cession_cedes_again_to_an_heir_that_was_never_told() {
    let bugs = &["relinquish-to-an-untold-heir", "take-a-split-for-over"];
    tell_catching(bugs, async |cluster| {
        start(cluster).await;
        leave_behind(cluster, "data-2", DATA);
        split_untold(cluster).await;
        cluster.crash(&["data-1", "data-3"]);
        cluster.sim.network().release();
        recover(cluster).await;
        add_to_every_row(cluster).await;
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn an_heir_that_missed_only_the_news_of_its_inheritance_is_told_again() {
    tell_catching(&["take-a-split-for-over"], async |cluster| {
        start(cluster).await;
        split_untold(cluster).await;
        leave_behind(cluster, "data-6", HEIRS);
        cluster.sim.network().release();
        assert_eq!(count(cluster).await, [20, 20]);
        cluster.crash(&HEIRS[..2]);
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn an_heir_that_missed_all_its_rows_does_not_pass_for_an_empty_shard() {
    tell_catching(&["found-an-heir-afresh"], async |cluster| {
        start(cluster).await;
        lose_every(cluster, Method::Parcel);
        let heir = split(cluster).await;
        cluster.sim.sleep(A_WHILE / 10).await;
        cluster.crash(&["data-6"]);
        cluster.sim.network().release();
        cluster.admin().await_heir(heir).await.unwrap();
        cluster.crash(&HEIRS[..2]);
        cluster.start(&["data-6"]);
        cluster.settled().await;
        let refused = cluster.admin().recover(|_| true).await;
        assert_eq!(refused, Err(RecoverError::Unborn(heir)));
    });
}

#[test]
fn an_heir_that_is_being_founded_does_not_hold_up_a_word_for_all() {
    tell_catching(&["await-an-heir-that-is-being-founded"], async |cluster| {
        start(cluster).await;
        leave_behind(cluster, "data-4", HEIRS);
        split(cluster).await;
        cluster.crash(&["data-1", "data-2", "data-4"]);
        cluster.start(&["data-2"]);
        cluster.sim.sleep(A_WHILE / 5).await;
        assert_eq!(cluster.admin().vouch_for_all().await.unwrap(), ["data-2"]);
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_source_that_missed_nested_splits_goes_on_and_so_does_a_copy_of_it_later() {
    tell(async |cluster| {
        start(cluster).await;
        leave_behind(cluster, "data-2", DATA);
        let admin = cluster.admin();
        let first = split(cluster).await;
        admin.await_heir(first).await.unwrap();
        for shard in [first, ShardId(0)] {
            cluster.settled().await;
            let (at, onto) = (None, HEIRS.map(str::to_owned).into());
            let heir = admin.split(&SplitOrder { shard, at, onto }).await.unwrap();
            admin.await_heir(heir).await.unwrap();
        }
        cluster.crash(&["data-1", "data-3"]);
        recover(cluster).await;
        add_to_every_row(cluster).await;
        replace(cluster, &[]).await;
        let status = cluster.settled().await;
        let mut lost = status.shards[0].group.replicas.clone();
        lost.sort();
        assert_eq!(lost[0], "data-2");
        cluster.crash(&[&lost[0], &lost[1]]);
        recover(cluster).await;
        add_to_every_row(cluster).await;
        assert_eq!(count(cluster).await, [20, 60]);
    });
}

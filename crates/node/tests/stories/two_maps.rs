//! The oracles go on from old disks, and so the cluster has two maps. Only data nodes have the lost one.

use base::{ShardId, Slot};
use futures_util::future::join;
use node::{Discard, Later, RecoverError, SplitOrder, Spread};
use rpc::Method;

use crate::cluster::{A_WHILE, Cluster, DATA, ORACLES, Recover, everyone, tell, tell_catching};
use crate::cold_copies::{Copies, split};
use crate::four_disks::{put_back_behind, read_no_half};
use crate::last_copy::{RESOLVING, add_to_every_row, count, fill};
use crate::lost_definitions::lose_every_message;
use crate::whole_books::fill_two_shards;

const NEWCOMERS: [&str; 3] = ["data-7", "data-8", "data-9"];

/// Shard 0 is on the nodes `old`, which will go back with the oracles, and shard 1 on `whole`.
pub struct Parting {
    old: [&'static str; 3],
    pub whole: [&'static str; 3],
    copies: Copies,
}

impl Parting {
    pub async fn begin(cluster: &Cluster<'_>) -> Self {
        let [old, whole] = fill_two_shards(cluster).await;
        cluster.sim.sleep(A_WHILE / 2).await;
        count(cluster).await;
        Self {
            copies: Copies::take(cluster, &[&ORACLES[..], &old].concat()).await,
            old: old.try_into().unwrap(),
            whole: whole.try_into().unwrap(),
        }
    }

    /// The old disks are put back after one more commit, while `whole` and `others` are down.
    pub async fn go_on_without(&self, cluster: &Cluster<'_>, others: &[&str]) {
        commit_once_more(cluster).await;
        cluster.crash(&[&self.whole, others].concat());
        self.copies.put_back(cluster).await;
        assert!(cluster.settled().await.oracle.leader.is_some());
    }
}

pub async fn commit_once_more(cluster: &Cluster<'_>) {
    add_to_every_row(cluster).await;
    cluster.sim.sleep(RESOLVING).await;
    cluster.crash(&["coordinator-1"]);
}

/// Takes the oracles' map past the version of the lost one, and uses up the next ids of nodes.
async fn admit_coordinators(cluster: &Cluster<'_>) {
    for name in (10..30).map(|number| format!("coordinator-{number}")) {
        cluster.launch(&name, cluster.config(&name)).await.unwrap();
        cluster.crash(&[&name]);
    }
}

fn assert_kept(cluster: &Cluster<'_>, shard: ShardId, holders: [&str; 3]) {
    for name in holders {
        let groups = cluster.machine(name).disk().log.groups();
        assert!(groups.contains(&shard.into()), "{name} erased the child");
    }
}

/// The rows are as they were at the parting, take writes, and outlive a restart.
pub async fn assert_serves(cluster: &Cluster<'_>, holders: &[&str]) {
    assert_eq!(count(cluster).await, [20, 20]);
    add_to_every_row(cluster).await;
    cluster.settled().await;
    cluster.start(&[&ORACLES, holders].concat());
    cluster.settled().await;
    assert_eq!(count(cluster).await, [20, 40]);
}

#[test]
fn recover_joins_two_histories_though_a_shard_split_in_the_lost_one() {
    tell_catching(&["leave-a-lost-split-uncharted"], async |cluster| {
        let Parting { old, whole, copies } = Parting::begin(cluster).await;
        split(cluster, ShardId(1), whole).await;
        commit_once_more(cluster).await;
        put_back_behind(cluster, &copies, &old, &whole).await;
        read_no_half(cluster).await;
        cluster.settled().await;
        cluster.admin().go_back(|_| true).await.unwrap();
        assert_serves(cluster, &whole).await;
    });
}

#[test]
fn a_map_with_a_higher_version_that_never_knew_a_child_erases_none() {
    tell_catching(&["go-by-the-maps-version"], async |cluster| {
        let parting = Parting::begin(cluster).await;
        let child = split(cluster, ShardId(1), parting.whole).await;
        split(cluster, child, parting.whole).await;
        parting.go_on_without(cluster, &[]).await;
        admit_coordinators(cluster).await;
        cluster.start(&parting.whole);
        cluster.settled().await;
        let outcome = cluster.admin().go_back(|_| true).await;
        assert_kept(cluster, child, parting.whole);
        outcome.unwrap();
        assert_serves(cluster, &parting.whole).await;
    });
}

#[test]
fn a_childs_number_is_not_given_again_while_its_rows_are_away() {
    tell_catching(&["split-while-a-shard-is-away"], async |cluster| {
        let parting = Parting::begin(cluster).await;
        let child = split(cluster, ShardId(1), parting.whole).await;
        parting.go_on_without(cluster, &[]).await;
        let (shard, at, onto) = (ShardId(0), None, Vec::new());
        let _refused = cluster.admin().split(&SplitOrder { shard, at, onto }).await;
        admit_coordinators(cluster).await;
        cluster.start(&parting.whole);
        cluster.settled().await;
        let outcome = cluster.admin().go_back(|_| true).await;
        assert_kept(cluster, child, parting.whole);
        outcome.unwrap();
        assert_serves(cluster, &parting.whole).await;
    });
}

#[test]
fn a_child_gives_way_if_its_parent_went_back_with_the_oracles() {
    tell(async |cluster| {
        let parting = Parting::begin(cluster).await;
        let child = split(cluster, ShardId(0), parting.whole).await;
        parting.go_on_without(cluster, &[]).await;
        cluster.start(&parting.whole);
        cluster.settled().await;
        assert_kept(cluster, child, parting.whole);
        cluster.admin().go_back(|_| true).await.unwrap();
        assert_serves(cluster, &parting.whole).await;
    });
}

#[test]
fn a_split_that_was_under_way_in_the_lost_history_strands_no_rows() {
    tell(async |cluster| {
        let parting = Parting::begin(cluster).await;
        commit_once_more(cluster).await;
        let (shard, at, onto) = (ShardId(1), None, Vec::new());
        let order = SplitOrder { shard, at, onto };
        cluster.admin().split(&order).await.unwrap();
        (cluster
            .sim
            .sleep(RESOLVING / 20 * cluster.sim.seed() as u32))
        .await;
        cluster.crash(&parting.whole);
        parting.copies.put_back(cluster).await;
        cluster.settled().await;
        cluster.start(&parting.whole);
        cluster.settled().await;
        cluster.admin().go_back(|_| true).await.unwrap();
        assert_serves(cluster, &parting.whole).await;
    });
}

async fn admit_newcomers(cluster: &Cluster<'_>) {
    for name in NEWCOMERS {
        cluster.launch(name, cluster.config(name)).await.unwrap();
    }
}

async fn recover_with_the_newcomers(cluster: &Cluster<'_>, parting: &Parting) {
    parting.go_on_without(cluster, &NEWCOMERS).await;
    admit_coordinators(cluster).await;
    cluster.start(&parting.whole);
    recover_in_two_runs(cluster, parting).await;
}

/// The newcomers are refused until a first run has put them back on the map.
async fn recover_in_two_runs(cluster: &Cluster<'_>, parting: &Parting) {
    cluster.settled().await;
    let admin = cluster.admin();
    admin.go_back(|it| it.evicted.is_empty()).await.unwrap_err();
    cluster.start(&NEWCOMERS);
    cluster.settled().await;
    admin.go_back(|it| it.evicted.is_empty()).await.unwrap();
    assert_serves(cluster, &[parting.whole, NEWCOMERS].concat()).await;
}

#[test]
fn a_child_may_be_on_nodes_that_joined_in_the_lost_history() {
    tell(async |cluster| {
        let parting = Parting::begin(cluster).await;
        admit_newcomers(cluster).await;
        split(cluster, ShardId(1), NEWCOMERS).await;
        recover_with_the_newcomers(cluster, &parting).await;
    });
}

#[test]
fn so_may_a_shard_have_moved_to_them() {
    tell(async |cluster| {
        let parting = Parting::begin(cluster).await;
        admit_newcomers(cluster).await;
        for name in parting.whole {
            let drain = cluster.admin().drain(name, Spread::Keep).await.unwrap();
            drain.finish(|_| {}).await.unwrap();
        }
        recover_with_the_newcomers(cluster, &parting).await;
    });
}

/// Nothing commits in the lost history, so only its map tells it from the other.
async fn lose_only_a_split(cluster: &Cluster<'_>, is_overtaken: bool) {
    let [old, whole] = fill_two_shards(cluster).await;
    cluster.crash(&["coordinator-1"]);
    cluster.sim.sleep(A_WHILE / 2).await;
    let copies = Copies::of_running(cluster, &[&ORACLES[..], &old].concat());
    let child = split(cluster, ShardId(1), whole[..].try_into().unwrap()).await;
    let others = Vec::from_iter(ORACLES.iter().chain(&old).map(|it| cluster.machine(it)));
    for name in &whole {
        (cluster.sim.network()).isolate(&cluster.machine(name), &others);
    }
    copies.put_back(cluster).await;
    cluster.settled().await;
    if is_overtaken {
        admit_coordinators(cluster).await;
    }
    cluster.sim.network().heal();
    let mut shards = cluster.settled().await.shards.into_iter();
    let why = shards.find(|it| it.id.0 == 1).unwrap().group.waiting;
    assert!(why.expect("it waits").contains("`ledgerline recover`"));
    cluster.admin().go_back(|_| true).await.unwrap();
    assert!((cluster.settled().await.shards.iter()).any(|it| it.id == child));
    assert_serves(cluster, &whole).await;
}

#[test]
fn a_running_node_applies_no_change_of_the_other_map_to_its_own() {
    tell_catching(&["apply-steps-to-any-map"], async |cluster| {
        lose_only_a_split(cluster, true).await;
    });
}

#[test]
fn nor_does_it_stay_ahead_of_the_oracles_unnoticed() {
    tell(async |cluster| lose_only_a_split(cluster, false).await);
}

/// Two of every shard's three copies go back with the oracles, and are vouched for. The third has split.
async fn go_on_without_the_third_copy(cluster: &Cluster<'_>, also_split: Option<ShardId>) {
    fill(cluster).await;
    cluster.sim.sleep(A_WHILE / 2).await;
    count(cluster).await;
    let copies = Copies::take(cluster, &[&ORACLES[..], &DATA[1..]].concat()).await;
    // A simulated drive would go on hiding the split-off rows, even once they were written again.
    cluster.machine(DATA[0]).drive().put_off_compaction();
    split(cluster, ShardId(0), DATA).await;
    commit_once_more(cluster).await;
    cluster.crash(&everyone());
    copies.put_back(cluster).await;
    cluster.settled().await;
    cluster.admin().vouch_for_all().await.unwrap();
    if let Some(shard) = also_split {
        let (at, onto) = (None, Vec::new());
        cluster
            .admin()
            .split(&SplitOrder { shard, at, onto })
            .await
            .unwrap();
    }
    cluster.start(&DATA[..1]);
    cluster.settled().await;
    let agreed = cluster.admin().go_back(|_| true).await.unwrap();
    assert!(agreed.sets_copies_aside);
    assert!(cluster.machine(DATA[0]).is_up());
    assert_serves(cluster, &DATA).await;
}

#[test]
fn a_copy_that_split_in_the_lost_history_gives_way_to_those_that_are_served() {
    tell_catching(&["open-a-lost-historys-copy"], async |cluster| {
        go_on_without_the_third_copy(cluster, None).await;
    });
}

#[test]
fn so_does_its_child_if_the_other_history_has_given_away_its_id() {
    for parent in [0, 1].map(ShardId) {
        tell(async |cluster| go_on_without_the_third_copy(cluster, Some(parent)).await);
    }
}

async fn lose_a_child_on_newcomers(cluster: &Cluster<'_>) -> Parting {
    let parting = Parting::begin(cluster).await;
    admit_newcomers(cluster).await;
    split(cluster, ShardId(1), NEWCOMERS).await;
    parting.go_on_without(cluster, &NEWCOMERS).await;
    parting
}

#[test]
fn recover_joins_two_histories_though_data_nodes_have_joined_in_both() {
    tell_catching(&["count-out-a-data-nodes-id"], async |cluster| {
        let parting = lose_a_child_on_newcomers(cluster).await;
        cluster.start(&["data-10"]);
        cluster.start(&parting.whole);
        recover_in_two_runs(cluster, &parting).await;
    });
}

#[test]
fn so_it_does_once_those_nodes_have_had_time_to_replace_the_absent() {
    tell(async |cluster| {
        let parting = lose_a_child_on_newcomers(cluster).await;
        cluster.start(&["data-10", "data-11", "data-12", "oracle-4"]);
        cluster.sim.sleep(5 * A_WHILE).await;
        cluster.start(&parting.whole);
        recover_in_two_runs(cluster, &parting).await;
    });
}

#[test]
fn a_lost_historys_node_that_has_joined_again_on_an_empty_folder_is_the_same_node() {
    tell_catching(&["count-out-a-data-nodes-id"], async |cluster| {
        let parting = lose_a_child_on_newcomers(cluster).await;
        cluster.wipe(&NEWCOMERS[2..]);
        cluster.start(&NEWCOMERS[2..]);
        cluster.start(&parting.whole);
        recover_in_two_runs(cluster, &parting).await;
    });
}

#[test]
fn a_node_that_has_taken_only_its_name_can_be_removed_to_let_recover_go_on() {
    tell(async |cluster| {
        let parting = lose_a_child_on_newcomers(cluster).await;
        let mut namesake = cluster.config("data-10");
        namesake.name = NEWCOMERS[0].into();
        cluster.launch("data-10", namesake).await.unwrap();
        cluster.start(&parting.whole);
        cluster.settled().await;
        let admin = cluster.admin();
        let refused = admin.go_back(|_| true).await.unwrap_err();
        assert!(refused.to_string().contains("`ledgerline node remove`"));
        let removal = admin.remove(NEWCOMERS[0], Spread::Keep, |_| {});
        let removal = cluster.sim.host().timeout(3 * A_WHILE, removal).await;
        removal.expect("the removal waits").unwrap();
        recover_in_two_runs(cluster, &parting).await;
    });
}

/// The lost history took each of the twenty rows from 1 to 2.
pub fn assert_lists_each_row_once(file: &[Discard]) {
    let rows = file
        .iter()
        .filter_map(|it| types::row::decode(it.after.as_ref()?).ok());
    let texts = rows.map(|row| Vec::from_iter(row.iter().map(ToString::to_string)).join(" "));
    let mut listed = Vec::from_iter(texts);
    let mut expected = Vec::from_iter((1..=20).map(|id| format!("{id} 2")));
    listed.retain(|it| expected.contains(it));
    listed.sort();
    expected.sort();
    assert_eq!(listed, expected, "the file lacks changes, or repeats them");
}

/// Returns what was written to the file.
pub async fn recover(cluster: &Cluster<'_>, keeps_later: bool) -> Vec<Discard> {
    let mut file = Vec::new();
    let later = match keeps_later {
        true => Later::Keep(&mut file),
        false => Later::Discard(&mut file),
    };
    cluster.admin().recover(later, |_| true).await.unwrap();
    file
}

/// Children take all the rows of the nodes that go back, since no disk would otherwise have their changes.
async fn lose_a_child_that_will_give_way(cluster: &Cluster<'_>) -> Parting {
    let parting = Parting::begin(cluster).await;
    let admin = cluster.admin();
    for parent in cluster.settled().await.shards {
        if parent.group.replicas.iter().any(|it| it == parting.old[0]) {
            let (shard, at) = (parent.id, Some(Slot(parent.slots.first.0 + 1)));
            let onto = parting.whole.map(str::to_owned).into();
            let child = admin.split(&SplitOrder { shard, at, onto }).await.unwrap();
            admin.await_child(child).await.unwrap();
        }
    }
    parting.go_on_without(cluster, &[]).await;
    cluster.start(&parting.whole);
    cluster.settled().await;
    parting
}

#[test]
fn the_changes_of_a_child_that_gives_way_are_listed_as_discarded() {
    tell_catching(&["erase-a-lost-historys-copy"], async |cluster| {
        lose_a_child_that_will_give_way(cluster).await;
        assert_lists_each_row_once(&recover(cluster, false).await);
    });
}

#[test]
fn so_they_are_by_a_second_run_after_a_power_cut() {
    tell(async |cluster| {
        let Parting { whole, .. } = lose_a_child_that_will_give_way(cluster).await;
        let admin = cluster.admin();
        admin.go_back(|it| it.loss.is_none()).await.unwrap_err();
        cluster.settled().await;
        (whole.iter()).for_each(|name| cluster.machine(name).cut_power());
        cluster.start(&whole);
        cluster.settled().await;
        assert_lists_each_row_once(&recover(cluster, false).await);
    });
}

/// A commit is acknowledged, and all disks but that of `data-1` go back and are vouched for.
pub async fn leave_a_commit_to_one_copy(
    cluster: &Cluster<'_>,
    parent: Option<ShardId>,
    is_finished: bool,
) {
    go_on_without_a_commit(cluster, parent, is_finished).await;
    cluster.start(&DATA[..1]);
    cluster.settled().await;
}

pub async fn go_on_without_a_commit(
    cluster: &Cluster<'_>,
    parent: Option<ShardId>,
    is_finished: bool,
) {
    fill(cluster).await;
    cluster.sim.sleep(A_WHILE / 2).await;
    count(cluster).await;
    let copies = Copies::take(cluster, &[&ORACLES[..], &DATA[1..]].concat()).await;
    cluster.machine(DATA[0]).drive().put_off_compaction();
    if let Some(parent) = parent {
        split(cluster, parent, DATA).await;
    }
    if is_finished {
        commit_once_more(cluster).await;
    } else {
        lose_every_message(cluster, Method::Finish);
        add_to_every_row(cluster).await;
        cluster.crash(&ORACLES);
        cluster.sim.sleep(RESOLVING).await;
    }
    cluster.crash(&everyone());
    cluster.sim.network().intercept(|_| simhost::Fate::Deliver);
    copies.put_back(cluster).await;
    cluster.settled().await;
    cluster.admin().vouch_for_all().await.unwrap();
}

#[test]
fn a_commit_that_only_a_lost_historys_copy_has_is_in_the_file_even_if_later_ones_are_kept() {
    for keeps_later in [false, true] {
        tell(async |cluster| {
            leave_a_commit_to_one_copy(cluster, Some(ShardId(0)), true).await;
            assert_lists_each_row_once(&recover(cluster, keeps_later).await);
            assert_serves(cluster, &DATA).await;
        });
    }
}

#[test]
fn a_later_recovery_does_not_list_it_again() {
    tell(async |cluster| {
        leave_a_commit_to_one_copy(cluster, Some(ShardId(0)), false).await;
        recover(cluster, false).await;
        cluster.settled().await;
        cluster.crash(&DATA[1..]);
        cluster.settled().await;
        assert_eq!(recover(cluster, false).await.len(), 0);
    });
}

#[test]
fn a_commit_that_such_a_copy_had_only_prepared_is_in_the_file() {
    tell_catching(&["set-aside-without-the-log"], async |cluster| {
        leave_a_commit_to_one_copy(cluster, Some(ShardId(0)), false).await;
        assert_lists_each_row_once(&recover(cluster, false).await);
        assert_serves(cluster, &DATA).await;
    });
}

#[test]
fn so_is_one_of_a_history_in_which_the_map_never_changed() {
    tell(async |cluster| {
        leave_a_commit_to_one_copy(cluster, None, true).await;
        assert_lists_each_row_once(&recover(cluster, false).await);
        assert_serves(cluster, &DATA).await;
    });
}

#[test]
fn a_node_that_had_no_room_sets_its_copies_aside_though_the_recovery_has_ended() {
    tell_catching(&["forget-a-quarantine"], async |cluster| {
        leave_a_commit_to_one_copy(cluster, None, true).await;
        let machine = cluster.machine(DATA[0]);
        machine.drive().fill_up_to(32 << 20);
        let start = cluster.launch(DATA[0], cluster.config(DATA[0]));
        cluster.settled().await;
        let exit = async {
            let error = start.await.err().expect("it started");
            assert!(error.to_string().contains("no room"), "{error}");
            machine.crash();
        };
        join(recover(cluster, false), exit).await;
        machine.drive().mend();
        cluster.start(&DATA[..1]);
        assert_a_later_run_lists_each_row_once(cluster).await;
    });
}

/// `status` asks for that run, and for no other.
async fn assert_a_later_run_lists_each_row_once(cluster: &Cluster<'_>) {
    let is_asked_for = async || {
        let nodes = cluster.settled().await.nodes;
        let warnings = nodes.iter().flat_map(|it| &it.warnings).map(|it| &it.text);
        (warnings.chain(nodes.iter().flat_map(|it| &it.waiting)))
            .any(|it| it.contains("`ledgerline recover`"))
    };
    assert!(is_asked_for().await, "nothing tells of the lost history");
    assert_lists_each_row_once(&recover(cluster, false).await);
    assert!(!is_asked_for().await);
    assert_serves(cluster, &DATA).await;
    let again = cluster.admin().go_back(|_| true).await;
    assert_eq!(again, Err(RecoverError::NothingLost));
}

#[test]
fn a_commit_that_was_only_prepared_is_kept_though_no_map_changed() {
    for is_served in [true, false] {
        tell_catching(&["overlook-a-lost-ticket"], async |cluster| {
            go_on_without_a_commit(cluster, None, false).await;
            cluster.settled().await;
            if !is_served {
                cluster.start(&DATA[1..]);
            }
            cluster.start(&DATA[..1]);
            assert_a_later_run_lists_each_row_once(cluster).await;
        });
    }
}

#[test]
fn so_is_one_whose_node_died_before_it_had_set_anything_aside() {
    tell_catching(&["forget-a-quarantine"], async |cluster| {
        leave_a_commit_to_one_copy(cluster, None, true).await;
        let (admin, address) = (cluster.admin(), cluster.machine(DATA[0]).address());
        let crash = async {
            let awaits_recover = |why: String| why.contains("`ledgerline recover`");
            while (admin.report(&address).await)
                .is_none_or(|it| it.starting.is_some_and(awaits_recover))
            {
                cluster.sim.sleep(RESOLVING / 20).await;
            }
            cluster.crash(&DATA[..1]);
        };
        join(recover(cluster, false), crash).await;
        cluster.settled().await;
        cluster.start(&DATA[..1]);
        assert_a_later_run_lists_each_row_once(cluster).await;
    });
}

#[test]
fn a_copy_that_was_only_in_a_declined_runs_draft_is_listed_later() {
    tell_catching(&["take-a-draft-for-a-file"], async |cluster| {
        leave_a_commit_to_one_copy(cluster, None, true).await;
        let admin = cluster.admin();
        admin.go_back(|it| it.loss.is_none()).await.unwrap_err();
        cluster.crash(&DATA[..1]);
        cluster.settled().await;
        recover(cluster, false).await;
        cluster.start(&DATA[..1]);
        cluster.settled().await;
        cluster.start(&DATA[..1]);
        assert_a_later_run_lists_each_row_once(cluster).await;
    });
}

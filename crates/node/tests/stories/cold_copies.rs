//! Folders are copied while all is stopped, and put back after the cluster has gone on.

use base::ShardId;
use futures_util::future::join_all;
use node::{InitOptions, Node, RecoverError, SplitOrder, Spread};
use rpc::{Label, Method};
use simhost::{DiskImage, Fate, Stream};
use workload::connection::Connection;

use crate::cluster::{A_WHILE, Cluster, DATA, ORACLES, Recover, integers, tell, tell_catching};
use crate::last_copy::{RESOLVING, add_to_every_row, count, fill, recover};
use crate::last_of_a_split::lose_every;

const OTHERS: [&str; 3] = ["data-4", "data-5", "data-6"];

pub struct Copies(Vec<(&'static str, DiskImage)>);

impl Copies {
    /// Stops `names`, copies their disks and starts them again.
    pub async fn take(cluster: &Cluster<'_>, names: &[&'static str]) -> Self {
        cluster.crash(names);
        let copies = Self::of_running(cluster, names);
        cluster.start(names);
        cluster.healthy().await;
        copies
    }

    pub fn of_running(cluster: &Cluster<'_>, names: &[&'static str]) -> Self {
        let copy = |name: &&'static str| (*name, cluster.machine(name).drive().copy());
        let copies = Self(names.iter().map(copy).collect());
        // A simulated drive goes on hiding what a compaction filter has once taken, even from a copy
        // that is put back.
        (names.iter()).for_each(|name| cluster.machine(name).drive().put_off_compaction());
        copies
    }

    /// A copy of every folder needs none, so of those only one oracle's serves.
    async fn put_back_for_a_recovery(&self, cluster: &Cluster<'_>) {
        self.put_back(cluster).await;
        if self.0.iter().any(|(name, _)| ORACLES.contains(name)) {
            cluster.crash(&ORACLES[..2]);
        }
    }

    pub async fn put_back(&self, cluster: &Cluster<'_>) {
        cluster.sim.sleep(A_WHILE / 10).await;
        let names = Vec::from_iter(self.0.iter().map(|(name, _)| *name));
        cluster.crash(&names);
        for (name, image) in &self.0 {
            cluster.machine(name).drive().restore(image);
            cluster.machine(name).drive().mend();
            cluster.machine(name).drive().put_off_compaction();
        }
        cluster.start(&names);
    }
}

async fn run(connection: &mut Connection<Stream>, sql: &str) {
    connection.query(sql).await.unwrap();
}

#[test]
fn a_coordinator_that_outlives_every_folder_gives_no_oid_twice() {
    tell(async |cluster| {
        fill(cluster).await;
        let copies = Copies::take(cluster, &[ORACLES, DATA].concat()).await;
        let mut old = cluster.connect().await;
        run(&mut old, "CREATE TABLE lost (id int)").await;
        copies.put_back_for_a_recovery(cluster).await;
        recover(cluster).await;

        let mut new = cluster.connect_through("coordinator-2").await;
        for name in ["a", "b", "c"] {
            run(&mut new, &format!("CREATE TABLE new_{name} (id int)")).await;
        }
        run(&mut old, "CREATE TABLE old AS SELECT 1 id").await;
        let tables = "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'";
        assert_eq!(integers(&mut new, tables).await, [5]);
    });
}

#[test]
fn nor_does_its_session_give_a_number_that_it_had_cached() {
    const DRAW: &str = "SELECT nextval('s')";
    tell(async |cluster| {
        fill(cluster).await;
        run(&mut cluster.connect().await, "CREATE SEQUENCE s CACHE 10").await;
        // Only one oracle will be left, and it may not be of the two that have synced that commit.
        cluster.sim.sleep(RESOLVING).await;
        let copies = Copies::take(cluster, &[ORACLES, DATA].concat()).await;
        let mut old = cluster.connect().await;
        assert_eq!(integers(&mut old, DRAW).await, [1]);
        copies.put_back_for_a_recovery(cluster).await;
        recover(cluster).await;

        let mut new = cluster.connect_through("coordinator-2").await;
        let ten = "SELECT max(nextval('s')) FROM generate_series(1, 10)";
        assert_eq!(integers(&mut new, ten).await, [10]);
        assert!(integers(&mut old, DRAW).await > [10]);
    });
}

/// One shard, with twenty rows, and three nodes to spare. Returns the nodes that hold it, and the rest.
pub async fn fill_one_shard(cluster: &Cluster<'_>) -> (Vec<&'static str>, Vec<&'static str>) {
    let data = [DATA, OTHERS].concat();
    cluster.start(&ORACLES);
    cluster.start(&data);
    cluster.start(&["coordinator-1"]);
    cluster.sim.sleep(A_WHILE / 10).await;
    let options = InitOptions {
        shards: Some(1),
        timeout: A_WHILE,
        ..InitOptions::default()
    };
    let status = cluster.admin().init(options).await.unwrap();
    let fill = "CREATE TABLE t (id int PRIMARY KEY, n int); \
                INSERT INTO t SELECT id, 1 FROM generate_series(1, 20) id";
    run(&mut cluster.connect().await, fill).await;
    cluster.sim.sleep(RESOLVING).await;
    let holders = &status.shards[0].group.replicas;
    (data.into_iter()).partition(|name| holders.iter().any(|it| it == name))
}

async fn drain(cluster: &Cluster<'_>, names: &[&str]) {
    for name in names {
        let admin = cluster.admin();
        let drain = admin.drain(name, Spread::Keep).await.unwrap();
        drain.finish(|_| {}).await.unwrap();
    }
}

/// One at a time, so that the shard moves back more than once.
async fn undrain(cluster: &Cluster<'_>, names: &[&str]) {
    for name in names {
        cluster.admin().undrain(name).await.unwrap();
        cluster.sim.sleep(A_WHILE / 5).await;
    }
}

/// Checks that `recover` asks nothing, and that both it and the status say to undrain all of `keepers`.
async fn is_refused_for(cluster: &Cluster<'_>, keepers: &[&str]) {
    let status = cluster.settled().await;
    let refusal = cluster.admin().go_back(|_| panic!("it went on")).await;
    let advice = status.shards.last().unwrap().group.waiting.clone();
    for text in [refusal.unwrap_err().to_string(), advice.unwrap()] {
        let is_named = |name| text.contains(&format!("`ledgerline node undrain {name}`"));
        assert!(keepers.iter().all(is_named), "{text}");
    }
}

fn has_copy(cluster: &Cluster<'_>, name: &str) -> bool {
    let groups = cluster.machine(name).disk().log.groups();
    groups.contains(&ShardId(0).into())
}

#[test]
fn copies_of_a_shard_that_has_since_left_them_all_are_kept_and_it_goes_on_from_them() {
    for restored in [&[DATA, OTHERS][..], &[DATA, OTHERS, ORACLES]] {
        tell(async |cluster| {
            let (holders, _) = fill_one_shard(cluster).await;
            let copies = Copies::take(cluster, &restored.concat()).await;
            drain(cluster, &holders).await;
            copies.put_back_for_a_recovery(cluster).await;
            if restored.contains(&ORACLES) {
                cluster.settled().await;
                assert!(cluster.admin().go_back(|_| true).await.is_err());
            }
            let status = cluster.settled().await;
            assert!(holders.iter().all(|name| has_copy(cluster, name)));
            let why = status.shards[0].group.waiting.as_ref().unwrap();
            assert!(why.contains("`ledgerline node undrain"), "{why}");
            let admin = cluster.admin();
            let removal = admin.remove(holders[0], Spread::Keep, |_| {}).await;
            assert!(
                removal.is_err(),
                "a node with one of the last copies was removed"
            );

            undrain(cluster, &holders).await;
            recover(cluster).await;
            add_to_every_row(cluster).await;
            assert_eq!(count(cluster).await, [20, 40]);
            drain(cluster, &holders[1..]).await;
            cluster.settled().await;
            assert!(!holders[1..].iter().any(|name| has_copy(cluster, name)));
        });
    }
}

#[test]
fn a_shard_that_has_since_left_some_of_its_copies_goes_on_too() {
    for moved in [1, 2] {
        tell(async |cluster| {
            let (holders, _) = fill_one_shard(cluster).await;
            let copies = Copies::take(cluster, &[DATA, OTHERS].concat()).await;
            drain(cluster, &holders[..moved]).await;
            copies.put_back(cluster).await;
            undrain(cluster, &holders[..moved]).await;
            recover(cluster).await;
            add_to_every_row(cluster).await;
            assert_eq!(count(cluster).await, [20, 40]);
            cluster.healthy().await;
        });
    }
}

#[test]
fn no_shard_goes_on_from_a_lagging_copy_while_drained_nodes_keep_better_ones() {
    for is_a_holder_down in [false, true] {
        tell(async |cluster| {
            let (holders, others) = fill_one_shard(cluster).await;
            cluster.healthy().await;
            cluster.crash(&holders[2..]);
            add_to_every_row(cluster).await;
            let copies = Copies::take(cluster, &[DATA, OTHERS].concat()).await;
            drain(cluster, &holders[..2]).await;
            copies.put_back(cluster).await;
            if is_a_holder_down {
                cluster.crash(&others);
            }
            is_refused_for(cluster, &holders[..2]).await;
            cluster.start(&others);
            undrain(cluster, &holders[..1]).await;
            is_refused_for(cluster, &holders[1..2]).await;
            undrain(cluster, &holders[1..2]).await;
            recover(cluster).await;
            assert_eq!(count(cluster).await, [20, 40]);
        });
    }
}

#[test]
fn a_shard_goes_on_without_the_old_copies_once_their_nodes_are_stopped() {
    for is_served in [true, false] {
        tell(async |cluster| {
            let (holders, _) = fill_one_shard(cluster).await;
            let copies = Copies::take(cluster, &[DATA, OTHERS].concat()).await;
            drain(cluster, &holders[..2]).await;
            copies.put_back(cluster).await;
            is_refused_for(cluster, &holders[..2]).await;
            cluster.crash(&holders[..2]);
            recover(cluster).await;
            assert_eq!(count(cluster).await, [20, 20]);

            if is_served {
                cluster.start(&holders[..2]);
            } else {
                // They keep their copies for as long as nobody serves the shard, and no longer.
                let rest = [DATA, OTHERS].concat().into_iter();
                let rest = Vec::from_iter(rest.filter(|it| !holders[..2].contains(it)));
                cluster.crash(&rest);
                cluster.start(&holders[..2]);
                cluster.settled().await;
                assert!(holders[..2].iter().all(|name| has_copy(cluster, name)));
                cluster.start(&rest);
            }
            cluster.settled().await;
            assert!(!holders[..2].iter().any(|name| has_copy(cluster, name)));
        });
    }
}

#[test]
fn a_shard_moves_back_to_its_best_copies_though_a_holder_has_a_stale_one() {
    tell(async |cluster| {
        let (holders, others) = fill_one_shard(cluster).await;
        cluster.healthy().await;
        cluster.crash(&holders[..1]);
        drain(cluster, &holders).await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(A_WHILE / 5).await;
        let copies = Copies::take(cluster, &[DATA, OTHERS].concat()).await;
        undrain(cluster, &holders).await;
        drain(cluster, &others).await;
        undrain(cluster, &others).await;
        copies.put_back(cluster).await;
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn it_moves_back_again_for_an_old_copy_whose_node_starts_late() {
    tell(async |cluster| {
        let (holders, _) = fill_one_shard(cluster).await;
        for name in &holders[..2] {
            cluster.settled().await;
            cluster.crash(&[name]);
            drain(cluster, &[name]).await;
        }
        add_to_every_row(cluster).await;
        cluster.sim.sleep(A_WHILE / 5).await;
        let copies = Copies::take(cluster, &[DATA, OTHERS].concat()).await;
        undrain(cluster, &holders[..2]).await;
        add_to_every_row(cluster).await;
        copies.put_back(cluster).await;
        cluster.crash(&holders[1..2]);
        cluster.settled().await;
        cluster.start(&holders[1..2]);
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn a_last_copy_goes_on_though_the_child_of_its_unfinished_split_is_empty_on_running_nodes() {
    tell(async |cluster| {
        let (holders, others) = fill_one_shard(cluster).await;
        cluster.healthy().await;
        lose_every(cluster, Method::Parcel);
        let onto = others.iter().map(|it| it.to_string()).collect();
        let (shard, at) = (ShardId(0), None);
        cluster
            .admin()
            .split(&SplitOrder { shard, at, onto })
            .await
            .unwrap();
        cluster.sim.sleep(A_WHILE / 20).await;
        (holders.iter()).for_each(|name| cluster.machine(name).cut_power());
        cluster.wipe(&others);
        cluster.sim.network().intercept(|_| Fate::Deliver);
        cluster.start(&others);
        cluster.start(&holders[..1]);
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn no_child_goes_on_from_an_empty_replica_while_drained_nodes_keep_its_copies() {
    tell(async |cluster| {
        let (_, others) = fill_one_shard(cluster).await;
        split(cluster, ShardId(0), others[..].try_into().unwrap()).await;
        let copies = Copies::take(cluster, &[DATA, OTHERS].concat()).await;
        add_to_every_row(cluster).await;
        drain(cluster, &others).await;
        copies.put_back(cluster).await;
        is_refused_for(cluster, &others).await;
        undrain(cluster, &others).await;
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_child_that_went_on_empty_while_they_were_down_is_not_healthy_and_can_go_back_again() {
    tell(async |cluster| {
        let (holders, others) = fill_one_shard(cluster).await;
        let child = split(cluster, ShardId(0), others[..].try_into().unwrap()).await;
        let copies = Copies::take(cluster, &[DATA, OTHERS].concat()).await;
        add_to_every_row(cluster).await;
        drain(cluster, &others).await;
        copies.put_back(cluster).await;
        cluster.crash(&[DATA, OTHERS].concat());
        // The parent's stores were never flushed, so nobody can tell yet that it lacks the child's rows.
        for name in &holders {
            (cluster.machine(name).drive()).restore_store(&DiskImage::default());
        }
        cluster.start(&holders);
        cluster.settled().await;
        let failure = cluster.admin().go_back(|_| true).await;
        assert_eq!(failure, Err(RecoverError::Unborn(child)));
        cluster.start(&others);
        let status = cluster.settled().await;
        assert!(status.shards[1].group.waiting.is_some(), "{status:?}");

        copies.put_back(cluster).await;
        undrain(cluster, &others).await;
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

pub async fn split(cluster: &Cluster<'_>, shard: ShardId, onto: [&str; 3]) -> ShardId {
    let (at, onto) = (None, onto.map(str::to_owned).into());
    let admin = cluster.admin();
    let child = admin.split(&SplitOrder { shard, at, onto }).await.unwrap();
    admin.await_child(child).await.unwrap();
    cluster.sim.sleep(A_WHILE / 10).await;
    child
}

#[test]
fn a_shard_that_has_split_since_the_copies_were_made_gives_each_child_its_rows_again() {
    for restored in [&[DATA][..], &[DATA, ORACLES]] {
        for is_nested in [false, true] {
            tell(async |cluster| {
                fill(cluster).await;
                let copies = Copies::take(cluster, &restored.concat()).await;
                let child = split(cluster, ShardId(0), DATA).await;
                if is_nested {
                    split(cluster, ShardId(0), DATA).await;
                    split(cluster, child, DATA).await;
                }
                copies.put_back_for_a_recovery(cluster).await;
                recover(cluster).await;
                add_to_every_row(cluster).await;
                assert_eq!(count(cluster).await, [20, 40]);
            });
        }
    }
}

#[test]
fn it_keeps_the_rows_of_a_child_whose_nodes_are_down() {
    tell(async |cluster| {
        fill(cluster).await;
        let copies = Copies::take(cluster, &DATA).await;
        cluster.start(&OTHERS);
        cluster.sim.sleep(A_WHILE / 10).await;
        let child = split(cluster, ShardId(0), OTHERS).await;
        cluster.wipe(&OTHERS);
        copies.put_back(cluster).await;
        cluster.settled().await;
        let refused = cluster.admin().go_back(|_| true).await;
        assert_eq!(refused, Err(RecoverError::Unclaimed(ShardId(0), child)));
        (DATA.iter()).for_each(|name| cluster.machine(name).drive().compact());

        cluster.start(&OTHERS);
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_recovery_that_shuts_out_no_node_still_fails_the_transactions_that_are_open() {
    const READ: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(n) FROM t";
    tell(async |cluster| {
        fill(cluster).await;
        let copies = Copies::take(cluster, &DATA).await;
        add_to_every_row(cluster).await;
        let mut reader = cluster.connect().await;
        let mut writer = cluster.connect_through("coordinator-2").await;
        run(&mut reader, READ).await;
        run(&mut writer, READ).await;
        copies.put_back(cluster).await;
        cluster.sim.sleep(A_WHILE / 5).await;
        let plan = cluster.admin().go_back(|_| true).await.unwrap();
        assert!(plan.evicted.is_empty());

        crate::cluster::assert_ended(&mut reader, "SELECT sum(n) FROM t").await;
        crate::cluster::assert_ended(&mut writer, "UPDATE t SET n = 3; COMMIT").await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

/// The copy may never have been flushed, and then cannot say which slots it holds.
#[test]
fn a_last_copy_that_has_nothing_of_a_split_is_enough_for_both_halves() {
    for are_others_back in [false, true] {
        tell(async |cluster| {
            fill(cluster).await;
            let copy = Copies::take(cluster, &DATA[2..]).await;
            split(cluster, ShardId(0), DATA).await;
            cluster.wipe(&DATA[..2]);
            copy.put_back(cluster).await;
            if are_others_back {
                cluster.start(&DATA[..2]);
            }
            recover(cluster).await;
            add_to_every_row(cluster).await;
            assert_eq!(count(cluster).await, [20, 40]);
        });
    }
}

#[test]
fn copies_that_are_put_back_while_a_split_is_under_way_go_on() {
    for has_split_before in [false, true] {
        tell(async |cluster| {
            fill(cluster).await;
            let copies = Copies::take(cluster, &DATA).await;
            add_to_every_row(cluster).await;
            let shard = match has_split_before {
                true => split(cluster, ShardId(0), DATA).await,
                false => ShardId(0),
            };
            lose_every(cluster, Method::Parcel);
            let (at, onto) = (None, DATA.map(str::to_owned).into());
            let order = SplitOrder { shard, at, onto };
            let child = cluster.admin().split(&order).await.unwrap();
            copies.put_back(cluster).await;
            cluster.sim.network().intercept(|_| Fate::Deliver);
            recover(cluster).await;
            cluster.admin().await_child(child).await.unwrap();
            add_to_every_row(cluster).await;
            assert_eq!(count(cluster).await, [20, 40]);
        });
    }
}

/// Makes sequences enough for every shard to have one.
pub async fn create_sequences(cluster: &Cluster<'_>) {
    let creations = (0..32).map(|it| format!("CREATE SEQUENCE s{it};"));
    run(&mut cluster.connect().await, &String::from_iter(creations)).await;
    cluster.sim.sleep(RESOLVING).await;
}

/// Draws an OID and a number of each sequence, and checks that all are above the `last`.
pub async fn draw_above(cluster: &Cluster<'_>, last: &mut [i64; 33]) {
    const OID: &str = "SELECT 'new'::regclass::oid::bigint";
    let mut connection = cluster.connect().await;
    run(&mut connection, "DROP TABLE IF EXISTS new").await;
    run(&mut connection, "CREATE TABLE new (id int)").await;
    let draws = (0..32).map(|it| format!("SELECT nextval('s{it}')"));
    for (draw, last) in draws.chain([OID.into()]).zip(last) {
        let [drawn] = integers(&mut connection, &draw).await;
        assert!(drawn > *last, "{draw} gave {drawn} after {last}");
        *last = drawn;
    }
}

#[test]
fn to_go_back_to_a_copy_again_gives_no_number_twice() {
    tell(async |cluster| {
        fill(cluster).await;
        create_sequences(cluster).await;
        let (mut copies, mut last) = (Vec::new(), [0; 33]);
        for chosen in [0, 0, 2, 0, 1] {
            copies.push(Copies::take(cluster, &DATA).await);
            draw_above(cluster, &mut last).await;
            copies[chosen].put_back(cluster).await;
            recover(cluster).await;
            draw_above(cluster, &mut last).await;
        }
    });
}

#[test]
fn nor_does_a_copy_from_before_a_split_whose_child_has_been_recovered() {
    tell(async |cluster| {
        let (holders, others) = fill_one_shard(cluster).await;
        create_sequences(cluster).await;
        let before = Copies::take(cluster, &[holders, others.clone()].concat()).await;
        split(cluster, ShardId(0), others[..].try_into().unwrap()).await;
        let (after, mut last) = (Copies::take(cluster, &others).await, [0; 33]);
        draw_above(cluster, &mut last).await;
        for copies in [after, before] {
            copies.put_back(cluster).await;
            recover(cluster).await;
            draw_above(cluster, &mut last).await;
        }
    });
}

#[test]
fn a_copy_that_missed_its_own_recovery_and_then_a_childs_gives_no_number_twice() {
    tell(async |cluster| {
        let (holders, others) = fill_one_shard(cluster).await;
        create_sequences(cluster).await;
        let mut last = [0; 33];
        let oldest = Copies::take(cluster, &[holders, others.clone()].concat()).await;
        draw_above(cluster, &mut last).await;
        oldest.put_back(cluster).await;
        recover(cluster).await;
        split(cluster, ShardId(0), others[..].try_into().unwrap()).await;
        let children = Copies::take(cluster, &others).await;
        draw_above(cluster, &mut last).await;
        for copies in [children, oldest] {
            copies.put_back(cluster).await;
            recover(cluster).await;
            draw_above(cluster, &mut last).await;
        }
    });
}

#[test]
fn a_coordinator_that_the_restored_oracles_never_knew_gives_no_oid_twice() {
    tell(async |cluster| {
        fill(cluster).await;
        let copies = Copies::take(cluster, &[ORACLES, DATA].concat()).await;
        cluster.crash(&["coordinator-1"]);
        let mut old = cluster.connect_through("coordinator-2").await;
        old.query("CREATE TABLE lost (id int)").await.unwrap();
        copies.put_back(cluster).await;
        cluster.settled().await;
        let _if_it_is_needed = cluster.admin().go_back(|_| true).await;

        let mut new = cluster.connect().await;
        for name in ["a", "b", "c"] {
            let create = format!("CREATE TABLE {name} (id int)");
            new.query(&create).await.unwrap();
        }
        let _may_be_refused = old.query("CREATE TABLE old (id int)").await;
        let tables = "SELECT count(*) FROM pg_tables WHERE tablename IN ('a', 'b', 'c')";
        assert_eq!(integers(&mut new, tables).await, [3], "a table was lost");
    });
}

/// Copies every folder and adds to every row. The session, at coordinator-2, outlives that restart.
async fn go_on_from_copies(cluster: &Cluster<'_>) -> (Copies, Connection<Stream>) {
    fill(cluster).await;
    let mut old = cluster.connect_through("coordinator-2").await;
    run(&mut old, "SELECT count(*) FROM t").await;
    let copies = Copies::take(cluster, &[ORACLES, DATA].concat()).await;
    add_to_every_row(cluster).await;
    cluster.crash(&["coordinator-1"]);
    assert_eq!(integers(&mut old, "SELECT sum(n) FROM t").await, [40]);
    (copies, old)
}

async fn restore_behind_coordinator_2(cluster: &Cluster<'_>, copies: Copies) {
    let others = Vec::from_iter(copies.0.iter().map(|(name, _)| cluster.machine(name)));
    (cluster.sim.network()).isolate(&cluster.machine("coordinator-2"), &others);
    copies.put_back(cluster).await;
    cluster.settled().await;
}

#[test]
fn a_coordinator_that_is_cut_off_during_a_restore_gives_no_oid_twice() {
    tell_catching(&["serve-an-undone-term"], async |cluster| {
        let (copies, mut old) = go_on_from_copies(cluster).await;
        run(&mut old, "CREATE TABLE lost (id int)").await;
        restore_behind_coordinator_2(cluster, copies).await;
        let mut new = cluster.connect().await;
        for name in ["a", "b", "c"] {
            run(&mut new, &format!("CREATE TABLE {name} (id int)")).await;
        }
        cluster.sim.network().heal();
        let outcome = old.query("CREATE TABLE old (id int)").await;
        let tables = "SELECT count(*) FROM pg_tables WHERE tablename IN ('a', 'b', 'c')";
        assert_eq!(integers(&mut new, tables).await, [3], "a table was lost");
        assert!(outcome.is_err(), "the session outlived the restore");
    });
}

#[test]
fn nor_does_its_running_statement_read_the_restored_rows() {
    const SUMS: &str = "SELECT max(sum) - min(sum) FROM (SELECT sum(n) FROM t \
        UNION ALL SELECT (SELECT sum(n) FROM t WHERE id > length(it::text)) FROM pg_sleep(40) it) sums";
    tell_catching(&["read-across-a-restore"], async |cluster| {
        let (copies, mut old) = go_on_from_copies(cluster).await;
        let restore = async {
            cluster.sim.sleep(A_WHILE / 20).await;
            restore_behind_coordinator_2(cluster, copies).await;
            cluster.sim.network().heal();
            // It reaches the shards, and no oracle.
            cluster.sim.network().intercept(|frame| {
                let is_relayed = |label| matches!(label, Label::Request(Method::Relay, _));
                let is_to_oracle =
                    ORACLES.contains(&frame.to) || rpc::labels(frame.bytes).any(is_relayed);
                match frame.from == "coordinator-2" && is_to_oracle {
                    true => Fate::Lose,
                    false => Fate::Deliver,
                }
            });
        };
        if let (Ok(answer), ()) = futures_util::future::join(old.query(SUMS), restore).await {
            assert_eq!(answer.integers().unwrap(), [0], "the snapshot changed");
        }
    });
}

#[test]
fn an_idle_coordinator_that_the_restored_oracles_never_knew_joins_again() {
    tell_catching(&["outlive-a-restore"], async |cluster| {
        fill(cluster).await;
        let copies = Copies::take(cluster, &[ORACLES, DATA].concat()).await;
        cluster.crash(&["coordinator-1"]);
        cluster.start(&["coordinator-2"]);
        copies.put_back(cluster).await;
        cluster.settled().await;
        let _if_it_is_needed = cluster.admin().go_back(|_| true).await;
        cluster.settled().await;
        let other = cluster.launch("coordinator-1", cluster.config("coordinator-1"));
        let map = other.await.unwrap().map().unwrap();
        assert!(map.nodes().iter().any(|it| it.name == "coordinator-2"));
    });
}

#[test]
fn the_data_folders_alone_have_every_commit_from_before_a_gentle_stop_in_any_order() {
    tell_catching(&["stop-with-commits-unresolved"], async |cluster| {
        fill(cluster).await;
        let names = [ORACLES, DATA].concat();
        let launch = |name: &&str| cluster.launch(name, cluster.config(name));
        let mut nodes = Vec::from_iter(
            join_all(names.iter().map(launch))
                .await
                .into_iter()
                .map(Result::unwrap),
        );
        count(cluster).await;
        // The shards that the last commit does not touch have fallen idle.
        cluster.sim.sleep(A_WHILE).await;
        run(
            &mut cluster.connect().await,
            "UPDATE t SET n = n + 1 WHERE id = 1",
        )
        .await;
        let seed = cluster.sim.seed() as usize;
        nodes.rotate_left(seed % 2 * ORACLES.len());
        let names = names.iter().cycle().skip(seed % 2 * ORACLES.len());
        let stop = async |(node, name): &(Node, &&str)| {
            let node = node.clone();
            cluster
                .machine(name)
                .run(async move { node.stop().await })
                .await;
            cluster.crash(&[name]);
        };
        for together in Vec::from_iter(nodes.into_iter().zip(names)).chunks([1, 3, 6][seed % 3]) {
            join_all(together.iter().map(&stop)).await;
        }
        let copies = Copies::of_running(cluster, &DATA);
        cluster.start(&[ORACLES, DATA].concat());
        add_to_every_row(cluster).await;
        copies.put_back(cluster).await;
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 21]);
    });
}

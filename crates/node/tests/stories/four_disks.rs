//! A shard and the oracles each lose two disks, so that neither can show the other to be behind.
//! Only another shard knows, which has finished a commit that both lack.

use std::time::Duration;

use node::Loss;
use rpc::{Label, Method};
use simhost::Fate;
use workload::connection::{Connection, Login};

use crate::cluster::{A_WHILE, Cluster, ORACLES, Recover, everyone, integers, tell, tell_catching};
use crate::cold_copies::Copies;
use crate::last_copy::{RESOLVING, add_to_every_row, count, fill, recover};
use crate::whole_books::{fill_two_shards, now, run};

/// The third oracle and the third of `lost` miss a commit, and the power fails as soon as it is finished.
async fn miss_a_commit(cluster: &Cluster<'_>, lost: &[&str], whole: &[&str]) {
    cluster.sim.sleep(RESOLVING).await;
    cluster.crash(&[lost[2], ORACLES[2]]);
    cluster.sim.sleep(A_WHILE / 5).await;
    add_to_every_row(cluster).await;
    cluster.sim.sleep(Duration::from_millis(20)).await;
    let all = [lost, whole, &ORACLES, &["coordinator-1"]].concat();
    (all.iter()).for_each(|name| cluster.machine(name).cut_power());
}

async fn go_back(cluster: &Cluster<'_>) {
    cluster.settled().await;
    let plan = cluster.admin().go_back(|_| true).await;
    assert!(plan.is_ok(), "{plan:?}");
    assert_eq!(count(cluster).await, [20, 20], "after {plan:?}");
    assert!(matches!(plan.unwrap().loss, Some(Loss::After(_))));
}

#[test]
fn a_finish_in_a_shards_log_shows_that_the_oracles_are_behind() {
    tell_catching(&["forget-how-far-the-oracles-had-got"], async |cluster| {
        let [lost, whole] = fill_two_shards(cluster).await;
        miss_a_commit(cluster, &lost, &whole).await;
        cluster.wipe(&[&lost[..2], &ORACLES[..2]].concat());
        cluster.start(&[&ORACLES[..], &lost, &whole].concat());
        go_back(cluster).await;
    });
}

#[test]
fn two_empty_oracles_wait_for_every_data_node() {
    tell_catching(
        &["refill-oracles-with-a-data-node-unheard"],
        async |cluster| {
            let [lost, whole] = fill_two_shards(cluster).await;
            miss_a_commit(cluster, &lost, &whole).await;
            cluster.wipe(&[&lost[..2], &ORACLES[..2]].concat());
            cluster.start(&[&ORACLES[..], &lost].concat());
            assert_eq!(cluster.settled().await.oracle.leader, None);
            cluster.start(&whole);
            go_back(cluster).await;
        },
    );
}

#[test]
fn an_operator_can_give_up_the_data_node_that_they_wait_for() {
    tell(async |cluster| {
        let [first, _] = fill_two_shards(cluster).await;
        cluster.crash(&first[..1]);
        cluster.wipe(&ORACLES[..2]);
        cluster.start(&ORACLES[..2]);
        let why = cluster.settled().await.oracle.waiting.expect("it waits");
        assert!(why.contains("`ledgerline recover`"), "{why}");
        cluster.admin().go_back(|_| true).await.unwrap();
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_data_node_does_not_join_oracles_that_went_on_from_old_disks_while_it_was_down() {
    tell_catching(&["join-oracles-that-are-behind"], async |cluster| {
        let [lost, whole] = fill_two_shards(cluster).await;
        let copies = Copies::take(cluster, &[&ORACLES[..], &lost].concat()).await;
        miss_a_commit(cluster, &lost, &whole).await;
        copies.put_back(cluster).await;
        assert!(cluster.settled().await.oracle.leader.is_some());
        cluster.start(&whole);
        let why = cluster.settled().await.shards[1].group.waiting.clone();
        let why = why.expect("it waits");
        assert!(why.contains("commits that the oracles have lost"), "{why}");
    });
}

/// Reads every row, which must fail or show the lost commit nowhere.
pub async fn read_no_half(cluster: &Cluster<'_>) -> bool {
    let sum = async {
        let stream = cluster.dial("coordinator-2").await;
        let mut connection = Connection::open(stream, &Login::default()).await?;
        connection.query("SELECT sum(n) FROM t").await
    };
    let sum = sum.await.inspect_err(|error| println!("{error:?}"));
    sum.map(|it| assert_eq!(it.integers().unwrap(), [20]))
        .is_ok()
}

/// The oracles and `lost` go on from `copies`, while `whole` runs and is cut off.
pub async fn put_back_behind(
    cluster: &Cluster<'_>,
    copies: &Copies,
    lost: &[&str],
    whole: &[&str],
) {
    let others = Vec::from_iter(ORACLES.iter().chain(lost).map(|name| cluster.machine(name)));
    for name in whole {
        (cluster.sim.network()).isolate(&cluster.machine(name), &others);
    }
    copies.put_back(cluster).await;
    assert!(cluster.settled().await.oracle.leader.is_some());
    cluster.sim.network().heal();
}

async fn assert_shut_out(cluster: &Cluster<'_>) {
    assert!(!read_no_half(cluster).await);
    let mut shards = cluster.settled().await.shards.into_iter();
    let why = shards.find(|it| it.id.0 == 1).unwrap().group.waiting;
    let why = why.expect("it waits");
    assert!(why.contains("commits that the oracles have lost"), "{why}");
}

#[test]
fn nor_does_it_serve_them_if_it_was_only_cut_off() {
    tell_catching(&["serve-a-primary-unmet"], async |cluster| {
        let [lost, whole] = fill_two_shards(cluster).await;
        let copies = Copies::take(cluster, &[&ORACLES[..], &lost].concat()).await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(RESOLVING).await;
        cluster.crash(&["coordinator-1"]);
        put_back_behind(cluster, &copies, &lost, &whole).await;
        assert_shut_out(cluster).await;
    });
}

/// Both histories then have the same terms, positions and timestamps.
#[test]
fn nor_if_their_clocks_went_back_with_their_disks() {
    tell_catching(&["forget-the-primarys-number"], async |cluster| {
        let [lost, whole] = fill_two_shards(cluster).await;
        let copied = cluster.sim.now();
        let copies = Copies::take(cluster, &[&ORACLES[..], &lost].concat()).await;
        miss_a_commit(cluster, &lost, &whole).await;
        for name in ORACLES {
            (cluster.machine(name)).set_wall_clock_back(cluster.sim.now() - copied + A_WHILE);
        }
        copies.put_back(cluster).await;
        assert!(cluster.settled().await.oracle.leader.is_some());
        cluster.start(&whole);
        cluster.sim.sleep(A_WHILE * 3).await;
        assert_shut_out(cluster).await;
    });
}

#[test]
fn a_finish_that_arrives_from_a_lost_history_is_not_heeded() {
    tell_catching(&["finish-for-a-primary-unmet"], async |cluster| {
        let [lost, whole] = fill_two_shards(cluster).await;
        cluster.sim.sleep(RESOLVING).await;
        let copies = Copies::of_running(cluster, &[&ORACLES[..], &lost].concat());
        // The shard hears of the commit neither from its coordinator nor from the oracle.
        let deaf = whole.clone();
        cluster.sim.network().intercept(move |frame| {
            let finishes = |label| matches!(label, Label::Message(Method::Finish));
            let asks = |label| {
                matches!(
                    label,
                    Label::Request(
                        Method::LogDecisions | Method::LogCarriedDecisions | Method::AskDecisions,
                        _
                    )
                )
            };
            // A meeting's request may share a frame with those, and would then be retried in step with them.
            let meets = |label| {
                matches!(
                    label,
                    Label::Request(Method::Timestamps | Method::SummarizeDecisions, _)
                )
            };
            if deaf.contains(&frame.to) && rpc::labels(frame.bytes).any(finishes) {
                Fate::Hold
            } else if deaf.contains(&frame.from)
                && rpc::labels(frame.bytes).any(asks)
                && !rpc::labels(frame.bytes).any(meets)
            {
                Fate::Lose
            } else {
                Fate::Deliver
            }
        });
        add_to_every_row(cluster).await;
        cluster.sim.sleep(Duration::from_millis(20)).await;
        cluster.machine("coordinator-1").pause();
        put_back_behind(cluster, &copies, &lost, &whole).await;
        assert!(read_no_half(cluster).await);
        assert!(cluster.sim.network().frames_held() > 0);
        cluster.sim.network().release();
        assert!(read_no_half(cluster).await);
    });
}

/// With `restarts`, the lost history has primaries of its own, and the clocks go back too.
async fn recover_from_two_histories(cluster: &Cluster<'_>, restarts: bool) {
    let [lost, whole] = fill_two_shards(cluster).await;
    cluster.sim.sleep(A_WHILE / 2).await;
    count(cluster).await;
    let (old, copied) = ([&ORACLES[..], &lost].concat(), cluster.sim.now());
    let copies = match restarts {
        true => Copies::take(cluster, &old).await,
        false => Copies::of_running(cluster, &old),
    };
    miss_a_commit(cluster, &lost, &whole).await;
    for name in ORACLES.iter().filter(|_| restarts) {
        (cluster.machine(name)).set_wall_clock_back(cluster.sim.now() - copied);
    }
    copies.put_back(cluster).await;
    assert!(cluster.settled().await.oracle.leader.is_some());
    cluster.start(&whole);
    go_back(cluster).await;
    add_to_every_row(cluster).await;
    cluster.start(&[old, whole].concat());
    cluster.healthy().await;
    assert_eq!(count(cluster).await, [20, 40]);
}

#[test]
fn recover_takes_two_histories_back_to_where_they_parted() {
    tell(async |cluster| recover_from_two_histories(cluster, false).await);
}

#[test]
fn so_it_does_if_both_had_the_same_terms_and_timestamps() {
    tell(async |cluster| recover_from_two_histories(cluster, true).await);
}

#[test]
fn so_it_does_if_each_shard_has_resolved_past_the_lost_commit() {
    tell_catching(&["go-back-short-of-a-fork"], async |cluster| {
        let [lost, whole] = fill_two_shards(cluster).await;
        cluster.sim.sleep(A_WHILE / 2).await;
        count(cluster).await;
        let copies = Copies::take(cluster, &[&ORACLES[..], &lost].concat()).await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(RESOLVING).await;
        cluster.crash(&["coordinator-1"]);
        put_back_behind(cluster, &copies, &lost, &whole).await;
        assert_shut_out(cluster).await;
        go_back(cluster).await;
    });
}

#[test]
fn no_number_that_was_given_in_the_lost_history_is_given_again() {
    const SEQUENCES: usize = 8;
    tell_catching(&["leap-only-at-last-copies"], async |cluster| {
        let each =
            |sql: &str| Vec::from_iter((0..SEQUENCES).map(|n| sql.replace('$', &format!("s{n}"))));
        let draw = format!("SELECT {}", each("nextval('$')").join(", "));
        let draw = async || integers::<SEQUENCES>(&mut cluster.connect().await, &draw).await;
        let [lost, whole] = fill_two_shards(cluster).await;
        run(cluster, &each("CREATE SEQUENCE $").join(";")).await;
        cluster.sim.sleep(A_WHILE / 2).await;
        count(cluster).await;
        let copies = Copies::take(cluster, &[&ORACLES[..], &lost].concat()).await;
        let before = draw().await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(RESOLVING).await;
        cluster.crash(&["coordinator-1"]);
        put_back_behind(cluster, &copies, &lost, &whole).await;
        assert_shut_out(cluster).await;
        go_back(cluster).await;
        let after = draw().await;
        assert!(
            before.iter().zip(&after).all(|(old, new)| old < new),
            "{before:?}, and then {after:?}"
        );

        let fresh = "CREATE SEQUENCE fresh; SELECT nextval('fresh')";
        assert_eq!(integers(&mut cluster.connect().await, fresh).await, [1]);
    });
}

#[test]
fn recover_finds_where_two_histories_parted_though_many_primaries_have_led_since() {
    tell_catching(&["recall-few-primaries"], async |cluster| {
        let [lost, whole] = fill_two_shards(cluster).await;
        cluster.sim.sleep(A_WHILE / 2).await;
        count(cluster).await;
        let copies = Copies::take(cluster, &[&ORACLES[..], &lost].concat()).await;
        for _ in 0..9 {
            for name in ORACLES {
                // The balancer splits nothing meanwhile. Splits have stories of their own, in `two_maps`.
                let mut config = cluster.config(name);
                config.settings.placement.calm = 100 * A_WHILE;
                drop(cluster.launch(name, config));
            }
            add_to_every_row(cluster).await;
        }
        // The stores are flushed.
        cluster.sim.sleep(A_WHILE).await;
        cluster.crash(&["coordinator-1"]);
        put_back_behind(cluster, &copies, &lost, &whole).await;
        assert_shut_out(cluster).await;
        go_back(cluster).await;
    });
}

#[test]
fn recover_does_not_call_a_copy_whole_if_the_only_oracle_fell_behind_with_it() {
    tell(async |cluster| {
        fill(cluster).await;
        cluster.sim.sleep(RESOLVING).await;
        cluster.crash(&["oracle-3", "data-3"]);
        cluster.sim.sleep(RESOLVING).await;
        add_to_every_row(cluster).await;
        let lost_by = now(cluster).await;
        cluster.crash(&everyone());
        cluster.start(&["oracle-3", "data-3"]);
        let plan = recover(cluster).await;
        assert_eq!((plan.loss, count(cluster).await), (None, [20, 20]));
        assert!(plan.unproven_after.is_some_and(|it| it < lost_by));
    });
}

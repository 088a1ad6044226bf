//! A copy that is behind is known to be, however little it lacks, and the cluster goes back to one moment.

use std::time::Duration;

use base::{ShardId, Timestamp};
use node::{Fate as Finished, Later, Loss, RecoverError};
use rpc::{Label, Method};
use simhost::Fate;
use types::Value;

use crate::cluster::{
    A_WHILE, Cluster, DATA, ORACLES, Recover, everyone, integers, tell, tell_catching,
};
use crate::cold_copies::{Copies, fill_one_shard, split};
use crate::last_copy::{COUNT, RESOLVING, add_to_every_row, count, fill, recover};

pub async fn run(cluster: &Cluster<'_>, sql: &str) {
    cluster.connect().await.query(sql).await.unwrap();
}

async fn integer(cluster: &Cluster<'_>, sql: &str) -> i64 {
    integers::<1>(&mut cluster.connect().await, sql).await[0]
}

pub async fn now(cluster: &Cluster<'_>) -> Timestamp {
    Timestamp(integer(cluster, "SELECT ledgerline.now()").await as u64)
}

/// The rows are in two shards, which share no node. Returns the nodes of each.
pub async fn fill_two_shards(cluster: &Cluster<'_>) -> [Vec<&'static str>; 2] {
    let (holders, others) = fill_one_shard(cluster).await;
    split(cluster, ShardId(0), others[..].try_into().unwrap()).await;
    [holders, others]
}

pub async fn leave_the_third_behind(cluster: &Cluster<'_>, of: &[&str]) {
    cluster.sim.sleep(RESOLVING).await;
    cluster.crash(&of[2..]);
    cluster.sim.sleep(A_WHILE / 5).await;
}

pub fn lose_the_other_two(cluster: &Cluster<'_>, of: &[&str]) {
    cluster.crash(&of[..2]);
    cluster.start(&of[2..]);
}

async fn why_it_waits(cluster: &Cluster<'_>, shard: usize) -> String {
    let status = cluster.settled().await;
    (status.shards[shard].group.waiting.clone()).expect("it waits")
}

#[test]
fn every_shard_goes_back_to_one_moment_and_what_is_discarded_is_listed() {
    tell_catching(&["trust-a-last-copy"], async |cluster| {
        let [lost, _] = fill_two_shards(cluster).await;
        let before = now(cluster).await;
        run(cluster, "UPDATE t SET n = 1").await;
        leave_the_third_behind(cluster, &lost).await;
        add_to_every_row(cluster).await;
        let discarded = now(cluster).await;
        lose_the_other_two(cluster, &lost);
        cluster.settled().await;

        let (admin, mut discards) = (cluster.admin(), Vec::new());
        let plan = admin.recover(Later::Discard(&mut discards), |_| true).await;
        let Some(Loss::After(cut)) = plan.unwrap().loss else {
            panic!("nothing was lost");
        };
        assert!(before < cut && cut < discarded);
        assert_eq!(count(cluster).await, [20, 20]);
        // Those of the shard that was whole.
        assert!((1..20).contains(&discards.len()));
        for discard in discards {
            let n = |row: Option<_>| {
                row.map(|it: bytes::Bytes| types::row::decode(&it).unwrap()[1].clone())
            };
            assert_eq!(
                [discard.before, discard.after].map(n),
                [1, 2].map(|it| Some(Value::Integer(it)))
            );
            assert!(matches!(discard.fate, Finished::Committed(at) if cut < at && at < discarded));
        }

        let as_of = |moment| format!("BEGIN; SET TRANSACTION SNAPSHOT '{moment}'; {COUNT}");
        assert_eq!(
            integers(&mut cluster.connect().await, &as_of(before)).await,
            [20, 20]
        );
        let refusal = cluster.connect().await.query(&as_of(discarded)).await;
        assert!(format!("{refusal:?}").contains("72000"), "{refusal:?}");
    });
}

#[test]
fn an_operator_who_declines_the_moment_loses_nothing_and_is_told_to_run_it_again() {
    tell(async |cluster| {
        let [lost, _] = fill_two_shards(cluster).await;
        leave_the_third_behind(cluster, &lost).await;
        add_to_every_row(cluster).await;
        let mut session = cluster.connect().await;
        lose_the_other_two(cluster, &lost);
        cluster.settled().await;
        let declined = cluster.admin().go_back(|plan| plan.loss.is_none()).await;
        assert_eq!(declined, Err(RecoverError::Declined));

        cluster.start(&[&ORACLES[..], &lost[2..]].concat());
        assert!(
            why_it_waits(cluster, 1)
                .await
                .contains("`ledgerline recover` again")
        );
        assert!(session.query(COUNT).await.is_err());
        let plan = cluster
            .admin()
            .recover(Later::Keep(&mut Vec::new()), |_| true)
            .await
            .unwrap();
        assert!(plan.is_resumed && plan.loss == Some(Loss::InPart));
        assert!((21..40).contains(&count(cluster).await[1]));
    });
}

#[test]
fn new_tables_get_new_oids_and_the_old_are_just_those_of_the_moment() {
    tell(async |cluster| {
        fill(cluster).await;
        let create = |name| format!("CREATE TABLE {name} AS SELECT generate_series(1, 100) id");
        run(cluster, &create("kept")).await;
        leave_the_third_behind(cluster, &DATA).await;
        run(cluster, &create("lost")).await;
        let given = integer(cluster, "SELECT 'lost'::regclass::oid::bigint").await;
        lose_the_other_two(cluster, &DATA);
        recover(cluster).await;
        run(cluster, "CREATE TABLE new (id int)").await;
        assert!(integer(cluster, "SELECT 'new'::regclass::oid::bigint").await > given);
        let found = "SELECT (SELECT count(*) FROM kept), (SELECT count(*) FROM new), count(*) \
                     FROM pg_tables WHERE tablename = 'lost'";
        assert_eq!(
            integers(&mut cluster.connect().await, found).await,
            [100, 0, 0]
        );
    });
}

#[test]
fn a_copy_that_lacks_only_the_very_last_commit_is_neither_refilled_from_nor_vouched_for() {
    for spoilt in ["wiped", "old", "cut short"] {
        tell_catching(
            &["start-without-the-oracles-record"],
            async move |cluster| {
                fill(cluster).await;
                leave_the_third_behind(cluster, &DATA).await;
                let (old, second) = (
                    cluster.machine("data-2").drive().copy(),
                    cluster.machine("data-2"),
                );
                add_to_every_row(cluster).await;
                (everyone().iter()).for_each(|name| cluster.machine(name).cut_power());
                let mut back = everyone();
                match spoilt {
                    "wiped" => cluster.wipe(&DATA[..2]),
                    "old" => second.drive().restore(&old),
                    _ => second.drive().tear_log(12),
                }
                back.retain(|it| *it != "data-1" || spoilt == "wiped");
                cluster.start(&back);
                let why = why_it_waits(cluster, 0).await;
                assert!(why.contains("lacks commits"), "{why}");
                assert!(cluster.admin().vouch_for_all().await.is_err());
            },
        );
    }
}

#[test]
fn two_oracles_on_old_disks_wait_though_every_node_has_restarted() {
    tell_catching(&["forget-how-far-the-oracles-had-got"], async |cluster| {
        fill(cluster).await;
        let copies = Copies::take(cluster, &ORACLES[..2]).await;
        leave_the_third_behind(cluster, &ORACLES).await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(RESOLVING).await;
        cluster.crash(&everyone());
        copies.put_back(cluster).await;
        cluster.start(&ORACLES[2..]);
        let why = cluster.settled().await.oracle.waiting.expect("it waits");
        assert!(why.contains("Start any data node"), "{why}");
        cluster.start(&DATA);
        let why = cluster.settled().await.oracle.waiting.expect("it waits");
        assert!(why.contains("lacks commits"), "{why}");
        cluster.admin().go_back(|_| true).await.unwrap();
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn two_empty_disks_do_not_refill_unnoticed_while_the_oracle_is_lost() {
    tell_catching(&["refill-with-no-witness"], async |cluster| {
        let [lost, _] = fill_two_shards(cluster).await;
        leave_the_third_behind(cluster, &lost).await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(RESOLVING).await;
        cluster.crash(&ORACLES[..2]);
        cluster.wipe(&lost[..2]);
        cluster.start(&lost);
        cluster.settled().await;
        cluster.admin().go_back(|_| true).await.unwrap();
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_parent_whose_copies_have_all_missed_its_split_waits() {
    tell_catching(&["split-off-the-record"], async |cluster| {
        let (holders, others) = fill_one_shard(cluster).await;
        leave_the_third_behind(cluster, &holders).await;
        split(cluster, ShardId(0), others[..].try_into().unwrap()).await;
        cluster.wipe(&holders[..2]);
        cluster.start(&holders);
        assert!(why_it_waits(cluster, 0).await.contains("lacks commits"));
    });
}

/// The third copy of a shard has a commit's prepare, and is away until the oracle has forgotten it.
async fn miss_a_finish(cluster: &Cluster<'_>) {
    fill(cluster).await;
    cluster.sim.network().intercept(|frame| {
        let is_news = |it| {
            matches!(
                it,
                Label::Message(Method::Finish) | Label::Request(Method::AskDecisions, _)
            )
        };
        match rpc::labels(frame.bytes).any(is_news) {
            true => Fate::Lose,
            false => Fate::Deliver,
        }
    });
    add_to_every_row(cluster).await;
    cluster.sim.sleep(Duration::from_millis(100)).await;
    cluster.crash(&DATA[2..]);
    cluster.sim.network().release();
    cluster.sim.sleep(8 * A_WHILE).await;
}

#[test]
fn a_last_copy_that_missed_only_how_a_transaction_ended_is_behind() {
    tell_catching(&["abort-what-a-last-copy-missed"], async |cluster| {
        miss_a_finish(cluster).await;
        lose_the_other_two(cluster, &DATA);
        assert!(recover(cluster).await.loss.is_some());
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_shard_that_has_refilled_from_such_a_copy_aborts_nothing_and_says_so() {
    tell_catching(&["abort-what-a-copy-missed"], async |cluster| {
        miss_a_finish(cluster).await;
        cluster.wipe(&DATA[..2]);
        cluster.start(&DATA);
        assert!(why_it_waits(cluster, 0).await.contains("no longer knows"));
        recover(cluster).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_deposed_leader_resolves_nothing_that_its_successor_has_committed() {
    tell_catching(&["resolve-though-deposed"], async |cluster| {
        let (mut holders, _) = fill_one_shard(cluster).await;
        let leader = cluster.healthy().await.shards[0].group.leader.clone();
        holders.retain(|it| Some(*it) != leader.as_deref());
        let deposed = cluster.machine(&leader.unwrap());
        add_to_every_row(cluster).await;
        cluster.sim.sleep(RESOLVING / 3).await;
        let name = deposed.name().to_owned();
        let peers = Vec::from_iter(holders.iter().map(|it| cluster.machine(it)));
        cluster
            .sim
            .network()
            .isolate(&cluster.machine(&name), &peers);
        deposed.pause();
        cluster.sim.sleep(A_WHILE / 4).await;
        let before = now(cluster).await;
        add_to_every_row(cluster).await;
        cluster.crash(&holders);
        deposed.resume();
        cluster.sim.sleep(A_WHILE / 4).await;
        let loss = recover(cluster).await.loss;
        assert!(
            matches!(loss, Some(Loss::After(cut)) if cut < before),
            "{loss:?}"
        );
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

/// A shard also learns of a commit by asking the oracle to log its abort.
pub fn withhold_outcomes_from(cluster: &Cluster<'_>, nodes: &[&'static str]) {
    let untold = nodes.to_vec();
    cluster.sim.network().intercept(move |frame| {
        let is_news = |it| match it {
            Label::Message(Method::Finish) => untold.contains(&frame.to),
            Label::Request(
                Method::AskDecisions | Method::LogDecisions | Method::LogCarriedDecisions,
                _,
            ) => untold.contains(&frame.from),
            _ => false,
        };
        match rpc::labels(frame.bytes).any(is_news) {
            true => Fate::Lose,
            false => Fate::Deliver,
        }
    });
}

#[test]
fn a_shard_resolves_nothing_past_a_commit_that_it_has_only_prepared() {
    tell_catching(&["resolve-past-prepared-rows"], async |cluster| {
        let [lost, _] = fill_two_shards(cluster).await;
        withhold_outcomes_from(cluster, &lost);
        add_to_every_row(cluster).await;
        cluster.sim.sleep(RESOLVING).await;
        cluster.crash(&lost[2..]);
        cluster.sim.network().release();
        cluster.sim.sleep(A_WHILE / 2).await;
        add_to_every_row(cluster).await;
        // Or the last copy would learn the outcome behind the fence, before it is cut.
        withhold_outcomes_from(cluster, &lost);
        lose_the_other_two(cluster, &lost);
        assert!(recover(cluster).await.loss.is_some());
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_copy_that_has_what_an_earlier_recovery_discarded_goes_back_to_the_same_moment() {
    tell_catching(&["go-back-into-a-gap"], async |cluster| {
        let [parent, child] = fill_two_shards(cluster).await;
        let early = Copies::take(cluster, &child).await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(RESOLVING).await;
        let late = Copies::take(cluster, &parent).await;
        early.put_back(cluster).await;
        let first = recover(cluster).await.loss;
        add_to_every_row(cluster).await;
        late.put_back(cluster).await;
        assert_eq!(recover(cluster).await.loss, first);
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_sequence_goes_on_past_any_draws_and_any_setval_that_the_last_copy_missed() {
    tell_catching(&["leap-from-a-stale-row"], async |cluster| {
        fill(cluster).await;
        run(
            cluster,
            "CREATE SEQUENCE short AS smallint; CREATE SEQUENCE long",
        )
        .await;
        leave_the_third_behind(cluster, &DATA).await;
        let drawn = integer(
            cluster,
            "SELECT max(nextval('short')) FROM generate_series(1, 10000)",
        )
        .await;
        let set = integer(cluster, "SELECT setval('long', 1000000000000)").await;
        lose_the_other_two(cluster, &DATA);
        recover(cluster).await;
        assert!(integer(cluster, "SELECT nextval('short')").await > drawn);
        assert!(integer(cluster, "SELECT nextval('long')").await > set);
    });
}

#[test]
fn a_copy_that_kept_up_loses_no_commit_and_skips_no_number() {
    tell(async |cluster| {
        fill(cluster).await;
        run(cluster, "CREATE SEQUENCE s; SELECT nextval('s')").await;
        cluster.sim.sleep(2 * RESOLVING).await;
        add_to_every_row(cluster).await;
        cluster.sim.sleep(Duration::from_millis(20)).await;
        lose_the_other_two(cluster, &DATA);
        assert_eq!(recover(cluster).await.loss, None);
        assert_eq!(count(cluster).await, [20, 40]);
        assert_eq!(integer(cluster, "SELECT nextval('s')").await, 2);
    });
}

#[test]
fn every_shard_resolves_four_times_a_second_while_any_commits_and_not_once_all_is_idle() {
    tell(async |cluster| {
        fill(cluster).await;
        let (admin, address) = (cluster.admin(), cluster.machine("data-1").address());
        let resolved = async || {
            let shards = admin.report(&address).await.unwrap().shards;
            Vec::from_iter(shards.iter().map(|it| it.timeline.resolved))
        };
        let (mut connection, mut seen) = (cluster.connect().await, Vec::new());
        for _ in 0..100 {
            connection
                .query("UPDATE t SET n = 2 WHERE id = 1")
                .await
                .unwrap();
            cluster.sim.sleep(Duration::from_millis(50)).await;
            seen.push(resolved().await);
        }
        for shard in 0..3 {
            let steps = (seen[20..].windows(2)).filter(|it| it[1][shard] > it[0][shard]);
            assert!((14..=18).contains(&steps.count()), "{seen:?}");
        }
        // A coordinator looks for temporary storage once, a minute after it starts or the schema changes.
        cluster.sim.sleep(5 * A_WHILE).await;
        let at_rest = resolved().await;
        cluster.sim.sleep(5 * A_WHILE).await;
        assert_eq!(resolved().await, at_rest);
    });
}

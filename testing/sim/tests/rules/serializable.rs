//! The check of a serializable transaction's reads: it misses no change, and someone always wins.

use std::cell::Cell;

use base::Timestamp;
use futures_lite::future::{or, zip};
use node::Settings;
use protocol::{Rows, Verify};
use rpc::Method;
use simhost::{Conditions, Fate};

use crate::stage::{
    Bank, Bob, LEASE, MILLISECOND, Passage, Puppet, SECOND, Teller, divert, state, tell,
    tell_catching, tell_with,
};

const BEGIN: &str = "BEGIN ISOLATION LEVEL SERIALIZABLE";

fn check_of_bob(bank: &Bank, reader: &Puppet, commit: Timestamp) -> Verify {
    Verify {
        txn: base::TxnId(reader.snapshot()),
        snapshot: reader.snapshot(),
        commit,
        columns: types::ColumnSet::ALL,
        rows: Rows::Keys(vec![bank.key(Bob)]),
    }
}

#[test]
fn a_writer_that_prepares_after_a_check_commits_above_it() {
    tell_catching(&["decide-beside-the-prepares"], async |bank| {
        let (cluster, reader) = (&bank.cluster, bank.begin().await);
        let mut writer = bank.reader().await;
        writer.add(Bob, 10).await.unwrap();
        let prepare = Passage::Sent(Method::Prepare);
        divert(cluster, &cluster.coordinators[1], prepare, Fate::Hold);
        let committing = bank.stalled(SECOND / 50, writer.run("COMMIT")).await;
        let commit = bank.now().await;
        let check = check_of_bob(bank, &reader, commit);
        bank.call(Bob, check).await.unwrap();
        cluster.heal();
        committing.await.unwrap();
        bank.settled().await;
        assert!(bank.history(Bob)[1].0 > commit);
    });
}

#[test]
fn a_deposed_leader_passes_no_check_above_its_lease() {
    tell_catching(&["verify-without-reading-at-the-commit"], async |bank| {
        let reader = bank.begin().await;
        let deposed = bank.depose(bank.group(Bob)).await;
        bank.sim.sleep(2 * LEASE).await;
        let check = check_of_bob(bank, &reader, bank.now().await);
        let answer = bank.call_node(&deposed, Bob, check).await;
        assert!(!matches!(answer, Some(Ok(_))));
    });
}

/// Each of two clients reads the whole table and writes rows of its own, and both commit at
/// the same moment. Returns how many commit.
async fn race(bank: &Bank<'_>, writes: [&str; 2]) -> usize {
    let (mut first, mut second) = (bank.teller().await, bank.teller().await);
    for (teller, write) in [&mut first, &mut second].into_iter().zip(writes) {
        let skew = format!("{BEGIN}; SELECT sum(balance) FROM accounts; {write}");
        teller.run(&skew).await.unwrap();
    }
    let (cluster, check) = (&bank.cluster, Passage::Sent(Method::Watch));
    divert(cluster, &cluster.coordinators[0], check, Fate::Hold);
    let commits = zip(first.run("COMMIT"), second.run("COMMIT"));
    let commits = bank.stalled(50 * MILLISECOND, commits).await;
    cluster.network.release();
    <[_; 2]>::from(commits.await).iter().flatten().count()
}

#[test]
fn of_two_rivals_that_meet_each_others_prepared_rows_exactly_one_wins() {
    tell(async |bank| {
        let writes = [
            "UPDATE accounts SET balance = 0 WHERE id = alice",
            "UPDATE accounts SET balance = 0 WHERE id = bob",
        ];
        assert_eq!(race(bank, writes).await, 1);
    });
}

#[test]
fn so_does_one_of_two_rivals_whose_rows_have_spilled() {
    let mut settings = Settings::default();
    settings.shard.spill_bytes = 256;
    tell_with(settings, &[], async |bank| {
        let writes = [
            "INSERT INTO accounts SELECT generate_series(100, 199), 1",
            "INSERT INTO accounts SELECT generate_series(200, 299), 1",
        ];
        assert_eq!(race(bank, writes).await, 1);
    });
}

/// A writer that has summed a table and stored the sum in Alice's account, but not yet committed.
async fn summing_writer(bank: &Bank<'_>) -> Teller {
    let mut writer = bank.teller().await;
    let table = "CREATE TABLE sales (id int PRIMARY KEY, n int); \
                 INSERT INTO sales SELECT generate_series(1, 100), 1";
    writer.run(table).await.unwrap();
    let sum = "UPDATE accounts SET balance = (SELECT sum(n) FROM sales WHERE id <= 100) + 1";
    let sum = format!("{BEGIN}; {sum} WHERE id = alice");
    writer.run(&sum).await.unwrap();
    writer
}

/// Reads Alice's account without a pause, so that the writer's row is always being asked about.
async fn keep_reading<T>(bank: &Bank<'_>) -> T {
    let mut reader = bank.teller().await;
    loop {
        let read = reader.run("SELECT balance FROM accounts WHERE id = alice");
        read.await.unwrap();
    }
}

/// Makes every scan long, and slower than any watch lasts at first.
fn with_slow_scans(bugs: &[&'static str], story: impl AsyncFn(&Bank, Teller)) {
    let mut settings = Settings::default();
    settings.shard.page_rows = 64;
    tell_with(settings, bugs, async |bank| {
        let writer = summing_writer(bank).await;
        for node in bank.cluster.data_nodes.iter() {
            node.delay_offloaded_work(2 * SECOND);
        }
        story(bank, writer).await;
    });
}

#[test]
fn readers_do_not_starve_a_writer_whose_check_is_long_though_the_table_grows_elsewhere() {
    with_slow_scans(
        &["check-again-to-renew-a-watch"],
        async |bank, mut writer| {
            let (mut other, next) = (bank.teller().await, Cell::new(1000));
            let grow = async {
                loop {
                    let insert = format!("INSERT INTO sales VALUES ({}, 1)", next.get());
                    other.run(&insert).await.unwrap();
                    next.update(|id| id + 1);
                }
            };
            let commit = or(writer.run("COMMIT"), or(keep_reading(bank), grow));
            // Time for the two pages at each shard, once.
            bank.within(5 * SECOND, commit).await.unwrap();
        },
    );
}

#[test]
fn a_span_that_changes_during_its_check_fails_the_commit() {
    let bugs = ["watch-no-span", "ignore-watchers"];
    with_slow_scans(&bugs, async |bank, mut writer| {
        let mut other = bank.teller().await;
        let change = async {
            bank.sim.sleep(SECOND).await;
            let update = other.run("UPDATE sales SET n = 2 WHERE id = 7");
            update.await.unwrap();
        };
        let commit = or(writer.run("COMMIT"), keep_reading(bank));
        assert_eq!(state(zip(commit, change).await.0), "40001");
    });
}

#[test]
fn readers_do_not_starve_a_writer_on_a_slow_network() {
    tell(async |bank| {
        let mut writer = summing_writer(bank).await;
        bank.cluster.network.set_conditions(Conditions {
            latency: 40 * MILLISECOND..=40 * MILLISECOND,
            ..Conditions::default()
        });
        let readers = (0..8).map(async |place| {
            bank.sim.sleep(place * 50 * MILLISECOND).await;
            keep_reading::<()>(bank).await;
        });
        let readers = async {
            futures_util::future::join_all(readers).await;
            unreachable!("the readers never stop")
        };
        let commit = async {
            bank.sim.sleep(SECOND).await;
            writer.run("COMMIT").await
        };
        or(commit, readers).await.unwrap();
    });
}

/// How many commits some clients make in a second, when each sums a table and changes one row of it.
async fn commits_of(bank: &Bank<'_>, rivals: usize) -> usize {
    let commits = Cell::new(0);
    let rival = async |_| {
        let mut teller = bank.teller().await;
        loop {
            let id = bank.sim.random().within(100..=109);
            let look = format!("{BEGIN}; SELECT sum(balance) FROM accounts");
            teller.run(&look).await.unwrap();
            let add = format!("UPDATE accounts SET balance = balance + 1 WHERE id = {id}");
            let ending = teller.run(&add).await.map_or("ROLLBACK", |_| "COMMIT");
            let tag = teller.run(ending).await.map(|reply| reply.tag);
            commits.update(|count| count + usize::from(tag.is_ok_and(|it| it == "COMMIT")));
        }
    };
    let crowd = futures_util::future::join_all((0..rivals).map(rival));
    let _never_ends = bank.sim.host().timeout(SECOND, crowd).await;
    commits.get()
}

#[test]
fn a_crowd_of_rivals_commits_at_least_half_as_often_as_one_client_alone() {
    tell(async |bank| {
        let fill = "INSERT INTO accounts SELECT generate_series(100, 109), 0";
        bank.teller().await.run(fill).await.unwrap();
        let (alone, together) = (commits_of(bank, 1).await, commits_of(bank, 8).await);
        println!("{alone} commits alone, and {together} together");
        assert!(2 * together >= alone);
    });
}

#[test]
fn what_was_learned_under_a_savepoint_counts_as_read_after_the_rollback() {
    let schema = "CREATE TABLE parents (id int PRIMARY KEY, name text); \
                  CREATE TABLE children (parent int REFERENCES parents); \
                  CREATE TABLE twins (id int PRIMARY KEY REFERENCES parents ON DELETE CASCADE); \
                  CREATE TABLE findings (id int); \
                  INSERT INTO parents VALUES (1, 'one')";
    let (rename, orphan) = (
        "UPDATE parents SET name = '1'",
        "DELETE FROM parents WHERE id = 1",
    );
    for (trial, refutation) in [
        ("SELECT sum(name::int) FROM parents", rename),
        (orphan, "INSERT INTO children VALUES (1)"),
        (orphan, "INSERT INTO twins VALUES (1)"),
        ("ALTER TABLE parents ADD CHECK (name <> '1')", rename),
        ("ALTER TABLE parents ADD CHECK (name = '1')", rename),
    ] {
        tell(async |bank| {
            let (mut finder, mut rival) = (bank.teller().await, bank.teller().await);
            rival.run(schema).await.unwrap();
            finder.run(&format!("{BEGIN}; SAVEPOINT s")).await.unwrap();
            let _either_way = finder.run(trial).await;
            finder.run("ROLLBACK TO s").await.unwrap();
            let refute = format!("{BEGIN}; TABLE findings; {refutation}; COMMIT");
            rival.run(&refute).await.unwrap();
            let report = finder.run("INSERT INTO findings VALUES (1); COMMIT").await;
            assert_eq!(state(report), "40001", "{trial}; {refutation}");
        });
    }
}

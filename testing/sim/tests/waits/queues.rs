//! Those who would share an advisory lock, a sequence or a table wait behind whoever wants it alone.

use std::time::Duration;

use futures_util::future::join_all;

use crate::pair::{Pair, tell};

const SCHEMA: &str = "CREATE SEQUENCE s; CREATE TABLE t (id int PRIMARY KEY); \
                      INSERT INTO t SELECT generate_series(0, 8)";
const SHARE: &str = "SELECT pg_advisory_xact_lock_shared(1)";
const EXCLUDE: &str = "SELECT pg_advisory_xact_lock(1)";
const MILLISECOND: Duration = Duration::from_millis(1);

/// Runs `sql` in a transaction of its own, after that many milliseconds. Returns when it ended.
async fn after(pair: &Pair<'_>, delay: u32, sql: &str) -> base::Instant {
    let (host, mut client) = (pair.cluster.host(), pair.cluster.connect(0).await.unwrap());
    host.sleep(delay * MILLISECOND).await;
    let block = format!("BEGIN ISOLATION LEVEL READ COMMITTED; {sql}");
    for statement in block.split(';') {
        client.execute(statement).await.unwrap();
    }
    let ended = host.now();
    client.execute("COMMIT").await.unwrap();
    ended
}

#[test]
fn a_later_sharer_waits_behind_an_exclusive_waiter_for_as_long_as_it_takes() {
    for (share, exclude) in [
        (SHARE, EXCLUDE),
        ("SELECT nextval('s')", "ALTER SEQUENCE s RESTART"),
        ("LOCK t IN ACCESS SHARE MODE", "TRUNCATE t"),
        ("LOCK t IN ROW SHARE MODE", "LOCK t"),
    ] {
        tell(SCHEMA, async |pair| {
            let long = format!("{share}; SELECT pg_sleep(2)");
            let clients = [(0, &*long), (200, exclude), (400, share)];
            let ends = join_all(clients.map(|(delay, sql)| after(pair, delay, sql))).await;
            assert!(ends.is_sorted(), "{exclude}");
        });
    }
}

#[test]
fn one_who_only_tries_does_not_overtake_it_either() {
    tell(SCHEMA, async |pair| {
        let (long, attempt) = (
            format!("{SHARE}; SELECT pg_sleep(2)"),
            "SELECT 1 / (NOT pg_try_advisory_xact_lock_shared(1))::int",
        );
        let clients = [(0, &*long), (200, EXCLUDE), (400, attempt)];
        join_all(clients.map(|(delay, sql)| after(pair, delay, sql))).await;
    });
}

#[test]
fn a_sharer_goes_ahead_if_its_place_in_the_queue_would_close_a_cycle() {
    let (lock, pause) = (
        "SELECT FROM t WHERE id = 1 FOR UPDATE",
        "SELECT pg_sleep(1)",
    );
    tell(SCHEMA, async |pair| {
        let oldest = format!("{lock}; {pause}; {SHARE}");
        let holder = format!("{SHARE}; {lock}");
        let clients = [(0, &*oldest), (200, &*holder), (400, EXCLUDE)];
        let ends = join_all(clients.map(|(delay, sql)| after(pair, delay, sql))).await;
        assert!(ends.is_sorted());
    });
}

#[test]
fn a_deadlock_at_every_shard_is_broken_within_200_ms_whenever_it_closes() {
    const CLIENTS: u32 = 9;
    let lock = |id: u32| format!("SELECT FROM t WHERE id = {} FOR UPDATE", id % CLIENTS);
    for (closer, phase) in (0..CLIENTS).flat_map(|it| (0..17).map(move |phase| (it, phase))) {
        tell(SCHEMA, async |pair| {
            let (host, mut clients) = (pair.cluster.host(), Vec::new());
            for id in 0..CLIENTS {
                let mut client = pair.cluster.connect(0).await.unwrap();
                let hold = format!("BEGIN; {}", lock(id));
                client.execute(&hold).await.unwrap();
                clients.push((id, client));
            }
            let closed = host.now() + (300 + 3 * phase) * MILLISECOND;
            let want_the_next = async |(id, mut client): (u32, sim::Client)| {
                if id == closer {
                    host.sleep_until(closed).await;
                }
                let outcome = client.execute(&lock(id + 1)).await;
                let failure = outcome.err().map(|it| (id, it, host.now() - closed));
                client.execute("ROLLBACK").await.unwrap();
                failure
            };
            let outcomes = join_all(clients.into_iter().map(want_the_next)).await;
            let [(id, failure, delay)] = &Vec::from_iter(outcomes.into_iter().flatten())[..] else {
                panic!("one transaction should fail");
            };
            assert_eq!((*id, failure.state()), (CLIENTS - 1, Some("40P01")));
            assert!(*delay < 200 * MILLISECOND, "it took {delay:?}");
        });
    }
}

#[test]
fn transactions_that_all_update_one_row_first_never_deadlock_though_one_is_sent_whole() {
    let first = "UPDATE n SET n = n + 1 WHERE id = 1";
    let write = |id| format!("UPDATE n SET n = 7 WHERE id = {id}");
    let schema = "CREATE TABLE n (id int PRIMARY KEY, n int); \
                  INSERT INTO n SELECT generate_series(1, 3), 0";
    tell(schema, async |pair| {
        let mut client = pair.cluster.connect(0).await.unwrap();
        let begin = "BEGIN ISOLATION LEVEL READ COMMITTED";
        let whole = format!("{begin}; {first}; {}; {}; COMMIT", write(2), write(3));
        // Only a transaction whose statements have been planned is run blind.
        client.execute(&whole).await.unwrap();
        let holder = "SELECT FROM n WHERE id = 2 FOR UPDATE; SELECT pg_sleep(0.4)";
        let stepwise = format!("{first}; {}; SELECT sum(n) FROM n", write(3));
        let others = [(0, holder), (250, &*stepwise)];
        let others = join_all(others.map(|(delay, sql)| after(pair, delay, sql)));
        let whole = async {
            pair.cluster.host().sleep(100 * MILLISECOND).await;
            client.execute(&whole).await.unwrap();
        };
        futures_lite::future::zip(others, whole).await;
    });
}

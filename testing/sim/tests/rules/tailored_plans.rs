//! Plans follow the data and the parameters, though nobody says ANALYZE.

use sim::{Client, Cluster, Layout};
use simhost::Sim;

use crate::stage::SECOND;

/// Wallet 0 has half of the payments, and nearly all are done.
const SCHEMA: &str = "
    CREATE TABLE wallets (id int PRIMARY KEY, balance int);
    CREATE TABLE payments (id int PRIMARY KEY, wallet int, status text, amount int);
    CREATE INDEX by_wallet ON payments (wallet);
    CREATE INDEX by_status ON payments (status) WITH (local = false);
    INSERT INTO wallets SELECT n, n % 2 * 2 FROM generate_series(0, 2999) n;
    INSERT INTO payments SELECT n, n % 2 * n % 3000, CASE WHEN n <= 4 THEN 'held' ELSE 'done' END, 1
        FROM generate_series(1, 6000) n";

fn tell(story: impl AsyncFnOnce(&Sim, &Cluster, &mut Client)) {
    let sim = Sim::new(0);
    sim.run(async {
        let cluster = Cluster::start(&sim, &Layout::default()).await;
        let mut client = cluster.connect(0).await.unwrap();
        client.execute(SCHEMA).await.unwrap();
        story(&sim, &cluster, &mut client).await;
    });
}

async fn assert_uses(client: &mut Client, query: &str, part: &str) {
    let plan = client
        .execute(&format!("EXPLAIN {query}"))
        .await
        .unwrap()
        .rows;
    assert!(format!("{plan:?}").contains(part), "{query}: {plan:?}");
}

fn search(wallet: u32, status: &str) -> String {
    format!("SELECT amount FROM payments WHERE wallet = {wallet} AND status = '{status}'")
}

#[test]
fn the_index_is_that_of_the_rarer_value() {
    tell(async |_, _, client| {
        assert_uses(client, &search(7, "done"), "by_wallet").await;
        assert_uses(client, &search(0, "held"), "by_status").await;
        assert_uses(client, &search(0, "done"), "Full Scan").await;
    });
}

#[test]
fn statistics_follow_a_load_through_another_coordinator() {
    tell(async |sim, cluster, client| {
        assert_uses(client, &search(0, "held"), "by_status").await;
        let load = "INSERT INTO payments SELECT -n, 0, 'held', 1 FROM generate_series(1, 9000) n";
        cluster
            .connect(1)
            .await
            .unwrap()
            .execute(load)
            .await
            .unwrap();
        sim.sleep(3 * SECOND).await;
        assert_uses(client, &search(0, "held"), "Full Scan").await;
    });
}

#[test]
fn a_reconciliation_is_spread_over_threads() {
    tell(async |_, _, client| {
        let query = "SELECT w.id FROM wallets w LEFT JOIN payments ON wallet = w.id
            GROUP BY w.id HAVING balance <> coalesce(sum(amount), 0)";
        assert_uses(client, query, "Parallel").await;
        assert_eq!(client.execute(query).await.unwrap().integers(), [[0]]);
    });
}

#[test]
fn deleted_rows_are_stepped_over_only_by_those_who_see_them_deleted() {
    tell(async |sim, cluster, writer| {
        let mut reader = cluster.connect(1).await.unwrap();
        let count = async |client: &mut Client| {
            let found = client
                .execute("SELECT count(*) FROM payments WHERE wallet = 0")
                .await;
            found.unwrap().integers()[0][0]
        };
        reader
            .execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
            .await
            .unwrap();
        assert_eq!(count(&mut reader).await, 3000);
        let delete = "BEGIN; DELETE FROM payments WHERE id <> 4000";
        for (step, left) in [(delete, 1), ("ROLLBACK", 3000), (delete, 1), ("COMMIT", 1)] {
            writer.execute(step).await.unwrap();
            for _ in 0..2 {
                assert_eq!(
                    [count(writer).await, count(&mut reader).await],
                    [left, 3000],
                    "{step}"
                );
                sim.sleep(SECOND).await;
            }
        }
        writer
            .execute("INSERT INTO payments VALUES (2000, 0, 'done', 1)")
            .await
            .unwrap();
        assert_eq!(count(writer).await, 2);
    });
}

#[test]
fn a_join_that_no_key_helps_reads_each_side_a_few_times_though_it_has_no_statistics() {
    tell(async |_, _, client| {
        // Nobody has statistics of a table that is not committed.
        let load = "BEGIN; CREATE TABLE slips (id int PRIMARY KEY, a int, b int);
            INSERT INTO slips SELECT n, 1, 1 FROM generate_series(1, 500) n";
        client.execute(load).await.unwrap();
        let query =
            "SELECT l.id FROM (SELECT id FROM slips WHERE a = 1 AND b = 1) l WHERE NOT EXISTS
            (SELECT FROM (SELECT id + 1 AS next FROM slips OFFSET 0) r WHERE r.next = l.id)";
        assert_eq!(client.execute(query).await.unwrap().integers(), [[1]]);
        let explained = client.execute(&format!("EXPLAIN ANALYZE {query}")).await;
        let plan = format!("{:?}", explained.unwrap().rows);
        let number = |it: &str| {
            it.split(|it: char| !it.is_ascii_digit())
                .next()?
                .parse::<u32>()
                .ok()
        };
        let most_loops = plan.split("loops=").filter_map(number).max();
        assert!(
            plan.contains("Lookup") && most_loops.is_some_and(|it| it <= 4),
            "{plan}"
        );
    });
}

#[test]
fn analyze_straight_after_a_load_sees_all_of_it() {
    tell(async |_, _, client| {
        for rows in [40, 2000, 60_000] {
            let steps = [
                format!("CREATE TABLE t{rows} (id int PRIMARY KEY, note text)"),
                format!(
                    "INSERT INTO t{rows} SELECT n, repeat('x', 99) FROM generate_series(1, {rows}) n"
                ),
                format!("ANALYZE t{rows}"),
            ];
            for step in steps {
                client.execute(&step).await.unwrap();
            }
            let seen = format!(
                "SELECT reltuples::int, (SELECT count(*) FROM pg_stats WHERE tablename = relname)
                FROM pg_class WHERE relname = 't{rows}'"
            );
            assert_eq!(client.execute(&seen).await.unwrap().integers(), [[rows, 2]]);
        }
    });
}

#[test]
fn statistics_show_no_value_that_was_never_committed() {
    tell(async |_, _, client| {
        let table = "CREATE TABLE notes (id int PRIMARY KEY, note text);
            INSERT INTO notes SELECT n, 'public' FROM generate_series(1, 200) n";
        client.execute(table).await.unwrap();
        // Enough for every shard to put it in its store before it commits.
        let load =
            "INSERT INTO notes SELECT n, repeat('secret', 80) FROM generate_series(201, 40000) n";
        let shown = "SELECT (s::text ~ 'public')::int, (s::text ~ 'secret')::int
            FROM (SELECT most_common_vals, histogram_bounds FROM pg_stats WHERE tablename = 'notes' AND attname = 'note') s";
        for step in [
            "BEGIN",
            load,
            "ROLLBACK",
            "BEGIN; SAVEPOINT s",
            load,
            "ROLLBACK TO s",
            "COMMIT",
        ] {
            client.execute(step).await.unwrap();
            client.execute("ANALYZE notes").await.unwrap();
            assert_eq!(
                client.execute(shown).await.unwrap().integers(),
                [[1, 0]],
                "{step}"
            );
        }
    });
}

//! A statement that changes many rows waits for none of them while it holds a later one.

use crate::pair::{Pair, tell, tell_catching};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, n int);
    INSERT INTO t SELECT generate_series(1, 300), 0";
const BEGINS: [&str; 3] = [
    "BEGIN ISOLATION LEVEL READ COMMITTED",
    "BEGIN ISOLATION LEVEL REPEATABLE READ",
    "BEGIN ISOLATION LEVEL SERIALIZABLE",
];
const UPSERT: &str = "INSERT INTO t SELECT generate_series($low, $high), 1
    ON CONFLICT (id) DO UPDATE SET n = t.n + 1";
const UPDATE: &str = "UPDATE t SET n = n + 1 WHERE id IN ($list)";

fn over(sql: &str, low: u32, high: u32) -> String {
    let list = Vec::from_iter((low..=high).map(|id| id.to_string())).join(", ");
    let sql = sql.replace("$low", &low.to_string());
    (sql.replace("$high", &high.to_string())).replace("$list", &list)
}

/// The second client waits for the row at `middle`, whose holder then goes on to those after it.
async fn meet_at(pair: &mut Pair<'_>, begin: &str, sql: &str, middle: u32) -> String {
    // Each has been answered once, so that neither can be retried unseen.
    pair.first(&format!("{begin}; {}", over(sql, middle, middle)))
        .await;
    pair.second(&format!("{begin}; SELECT 1")).await;
    let rest = format!("{}; COMMIT", over(sql, middle + 1, middle + 100));
    let answer = (pair.waiting(&over(sql, middle - 99, middle + 100), &rest)).await;
    assert_eq!(pair.second("COMMIT").await, "COMMIT");
    answer
}

#[test]
fn sorted_batches_of_changes_do_not_deadlock_at_any_level() {
    for begin in BEGINS {
        for (sql, tag) in [(UPSERT, "INSERT 0 200"), (UPDATE, "UPDATE 200")] {
            tell_catching("keep-rows-won-out-of-turn", SCHEMA, async |pair| {
                assert_eq!(meet_at(pair, begin, sql, 100).await, tag);
                let counts = "SELECT n, count(*) FROM t GROUP BY n ORDER BY n";
                assert_eq!(pair.first(counts).await, "0 100 1 99 2 101");
            });
        }
    }
}

#[test]
fn sorted_batches_of_inserts_that_ignore_repeats_do_not_deadlock() {
    tell(SCHEMA, async |pair| {
        let sql = "INSERT INTO t SELECT generate_series($low, $high), 1 ON CONFLICT DO NOTHING";
        assert_eq!(meet_at(pair, BEGINS[0], sql, 1000).await, "INSERT 0 99");
    });
}

#[test]
fn many_free_rows_take_few_round_trips() {
    tell(SCHEMA, async |pair| {
        // The list becomes a parameter. Sent with each key, it would fill dozens of requests.
        let payroll = over("UPDATE t SET n = 1 WHERE id = ANY ('{$list}')", 1, 1400);
        for sql in ["SELECT FROM t ORDER BY id FOR UPDATE", &payroll] {
            let plan = pair.first(&format!("EXPLAIN ANALYZE {sql}")).await;
            let (_, trips) = plan.split_once("Round Trips: ").expect(&plan);
            let trips = trips.split(|it: char| !it.is_ascii_digit()).next().unwrap();
            assert!(trips.parse::<u32>().unwrap() <= 10, "{trips}");
        }
    });
}

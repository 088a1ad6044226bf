//! A statement that is retried at READ COMMITTED has the effects of a cursor's query once for each row.

use crate::pair::tell;

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, owner int UNIQUE, n int);
    INSERT INTO t VALUES (1, 1, 0), (2, 2, 0);
    CREATE TABLE dues (due int PRIMARY KEY); INSERT INTO dues VALUES (10), (200), (3000), (40000);
    CREATE FUNCTION charge(due int) RETURNS int LANGUAGE sql AS
        'UPDATE t SET n = n - due WHERE id = 1 RETURNING due';
    CREATE FUNCTION take(c refcursor, most int) RETURNS int LANGUAGE plpgsql AS $$
        DECLARE item int; sum int := 0; BEGIN
            FOR i IN 1..most LOOP FETCH c INTO item; EXIT WHEN NOT FOUND; sum := sum + item; END LOOP;
            RETURN sum;
        END $$";
const DUES: [i32; 4] = [10, 200, 3000, 40000];

/// Fetches `earlier` rows of `query`, then `taken` more in a statement that loses a race, and then the rest.
fn race(query: &str, earlier: usize, taken: usize) {
    let open = format!("DO $$ DECLARE c refcursor := 'c'; BEGIN OPEN c FOR {query}; END $$");
    race_after(&open, earlier, taken);
    race_after(&format!("DECLARE c CURSOR FOR {query}"), earlier, taken);
}

fn race_after(open: &str, earlier: usize, taken: usize) {
    tell(SCHEMA, async |pair| {
        let sum = |count| DUES.iter().take(count).sum::<i32>();
        let charged = |count| -sum(count) * i32::from(open.contains("charge"));
        pair.second(&format!("BEGIN; {open}; SELECT take('c', {earlier})"))
            .await;
        pair.first("BEGIN; UPDATE t SET n = 1 WHERE id = 2").await;
        let credit =
            format!("UPDATE t SET n = n + due FROM take('c', {taken}) due WHERE owner = 2");
        let answer = pair
            .waiting(&format!("{credit}; SELECT n FROM t ORDER BY id"), "COMMIT")
            .await;
        let fetched = earlier + taken;
        let balances = format!("{} {}", charged(fetched), 1 + sum(fetched) - sum(earlier));
        assert_eq!(answer, balances, "{open}, {earlier}, {taken}");
        if open.contains("SKIP LOCKED") {
            let free = "SELECT coalesce(sum(due), 0) FROM (TABLE dues FOR UPDATE SKIP LOCKED) free";
            assert_eq!(pair.first(free).await, (sum(4) - sum(fetched)).to_string());
        }
        assert_eq!(
            pair.second("SELECT take('c', 9)").await,
            (sum(4) - sum(fetched)).to_string()
        );
        let balance = pair.second("COMMIT; SELECT n FROM t WHERE id = 1").await;
        assert_eq!(balance, charged(4).to_string(), "{open}");
    });
}

#[test]
fn wherever_the_cursor_stood() {
    for query in [
        "SELECT due, clock_timestamp() FROM dues ORDER BY due",
        "SELECT charge(due) FROM dues ORDER BY due",
        "SELECT charge(due) FROM dues ORDER BY due LIMIT 4",
        "SELECT due FROM unnest('{10, 200, 3000, 40000}'::int[]) due WHERE charge(due) > 0",
        "SELECT due FROM dues ORDER BY due FOR UPDATE SKIP LOCKED",
        "SELECT charge(due) FROM dues ORDER BY due FOR UPDATE",
    ] {
        for (earlier, taken) in [(0, 1), (1, 2), (2, 9)] {
            race(query, earlier, taken);
        }
    }
}

#[test]
fn whatever_the_query_if_it_had_not_been_read() {
    for query in [
        "WITH paid AS (SELECT charge(due) FROM dues) TABLE paid ORDER BY 1",
        "SELECT (SELECT charge(due)) FROM dues ORDER BY due",
        "SELECT paid FROM dues, charge(due) paid ORDER BY 1",
    ] {
        race(query, 0, 9);
    }
}

#[test]
fn a_cursor_that_has_outlasted_its_transaction_is_put_back_too() {
    race_after(
        "DECLARE c CURSOR WITH HOLD FOR TABLE dues ORDER BY due; COMMIT; BEGIN",
        1,
        2,
    );
}

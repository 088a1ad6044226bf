//! A statement comes back to the rows that it has locked without another trip to their shards.

use crate::pair::tell;

const SCHEMA: &str = "CREATE TABLE jobs (id int PRIMARY KEY, tries int);
                      INSERT INTO jobs SELECT generate_series(1, 2000), 0";
const FIRST_TWO: &str = "SELECT id FROM jobs ORDER BY id LIMIT 2";
const LEVELS: [&str; 3] = [
    "RESET default_transaction_isolation",
    "SET default_transaction_isolation = 'read committed'",
    "SET default_transaction_isolation = 'serializable'",
];

#[test]
fn a_claim_takes_one_trip_to_search_one_to_lock_and_one_to_write() {
    for level in LEVELS {
        tell(SCHEMA, async |pair| {
            pair.first(level).await;
            for write in ["DELETE FROM jobs", "UPDATE jobs SET tries = tries + 1"] {
                let claim = format!("{write} WHERE id IN ({FIRST_TWO} FOR UPDATE SKIP LOCKED)");
                let plan = pair.first(&format!("EXPLAIN ANALYZE {claim}")).await;
                assert!(plan.contains(" Round Trips: 3 Execution"), "{plan}");
            }
        });
    }
}

#[test]
fn it_sees_its_transactions_earlier_writes_and_none_of_its_own() {
    for level in LEVELS {
        tell(SCHEMA, async |pair| {
            pair.first(level).await;
            pair.first("BEGIN; UPDATE jobs SET tries = 5 WHERE id = 2")
                .await;
            let claim = format!(
                "WITH taken AS (UPDATE jobs SET tries = tries + 1 WHERE id IN ({FIRST_TWO} FOR UPDATE) RETURNING *) \
                 SELECT (SELECT tries FROM jobs WHERE id = taken.id), tries FROM taken ORDER BY id"
            );
            assert_eq!(pair.first(&claim).await, "0 1 5 6");
            assert_eq!(pair.first(&claim).await, "1 2 6 7");
        });
    }
}

#[test]
fn a_weaker_lock_does_not_stand_for_a_stronger() {
    tell(SCHEMA, async |pair| {
        let both = format!("SELECT id FROM jobs WHERE id IN ({FIRST_TWO} FOR SHARE) FOR UPDATE");
        pair.first(&format!("BEGIN; {both}")).await;
        let share = "SELECT FROM jobs WHERE id = 1 FOR SHARE NOWAIT";
        assert_eq!(pair.second(share).await, "55P03");
    });
}

//! A few rows are inserted together with their index entries, with the outcome of inserting those in turn.

use crate::pair::{tell, tell_catching};

const SCHEMA: &str = "CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, name int UNIQUE, n int);
    CREATE INDEX ON t (n)";
const BEGINS: [&str; 4] = [
    "RESET default_transaction_isolation; BEGIN",
    "BEGIN ISOLATION LEVEL READ COMMITTED",
    "BEGIN ISOLATION LEVEL REPEATABLE READ",
    "BEGIN ISOLATION LEVEL SERIALIZABLE",
];

/// The second client waits for the first's row. The first then takes the second's unique values, and rolls back.
#[test]
fn an_insert_that_waits_for_its_row_holds_none_of_its_entries() {
    for begin in BEGINS {
        tell_catching("keep-rows-won-out-of-turn", SCHEMA, async |pair| {
            for id in 1..=4 {
                // Equal values would put the row and its entries at one shard.
                let (other, codes) = (id + 10, format!("{}, {}", id + 100, id + 200));
                pair.first(&format!("{begin}; INSERT INTO t (id) VALUES ({id})"))
                    .await;
                pair.second(&format!("{begin}; SELECT 1")).await;
                let insert = format!("INSERT INTO t VALUES ({id}, {codes}, 7)");
                let release = format!("INSERT INTO t VALUES ({other}, {codes}, 8); ROLLBACK");
                assert_eq!(
                    pair.waiting(&insert, &release).await,
                    "INSERT 0 1",
                    "{begin}"
                );
                assert_eq!(pair.second("COMMIT").await, "COMMIT");
            }
            for filter in ["id > 0", "code > 0", "name > 0", "n = 7"] {
                let ids = format!("SELECT id FROM t WHERE {filter} ORDER BY id");
                assert_eq!(pair.first(&ids).await, "1 2 3 4");
            }
        });
    }
}

/// As in PostgreSQL, the primary key is checked first, and then each unique index in the order of its creation.
#[test]
fn a_row_that_repeats_several_keys_is_refused_for_the_first() {
    tell(SCHEMA, async |pair| {
        let mut db = pair.cluster.connect(0).await.unwrap();
        let rows = "INSERT INTO t SELECT n, n + 100, n + 200, n FROM generate_series(1, 8) n";
        db.execute(rows).await.unwrap();
        for (begin, n) in BEGINS.iter().cycle().zip(1..=8) {
            for (values, constraint) in [
                (format!("{n}, 10{n}, 20{n}"), "t_pkey"),
                (format!("99, 10{n}, 20{n}"), "t_code_key"),
                (format!("99, 99, 20{n}"), "t_name_key"),
            ] {
                db.execute(&format!("{begin}; SAVEPOINT s")).await.unwrap();
                let failure = db
                    .execute(&format!("INSERT INTO t VALUES ({values}, 99)"))
                    .await;
                let failure = failure.unwrap_err().to_string();
                assert!(failure.contains(constraint), "{values}: {failure}");
                db.execute("ROLLBACK TO s; COMMIT").await.unwrap();
            }
        }
        let rest = "INSERT INTO t VALUES (99, 99, 99, 0)";
        assert_eq!(pair.first(rest).await, "INSERT 0 1");
        assert_eq!(pair.first("SELECT n FROM t WHERE n = 99").await, "SELECT 0");
    });
}

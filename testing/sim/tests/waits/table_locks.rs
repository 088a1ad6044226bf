//! LOCK, as applications use it to look for a row and then insert it.

use crate::pair::tell;

const SCHEMA: &str = "CREATE TABLE t (name text, n int)";
const ADD_IF_ABSENT: &str = "INSERT INTO t SELECT 'x' WHERE NOT EXISTS (TABLE t)";
const MODES: [&str; 3] = ["SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"];

#[test]
fn a_writer_that_waited_for_a_table_sees_what_the_holder_wrote() {
    for mode in MODES {
        tell(SCHEMA, async |pair| {
            pair.first(&format!("BEGIN; LOCK t IN {mode} MODE; {ADD_IF_ABSENT}"))
                .await;
            pair.second("BEGIN; SELECT 1").await;
            assert_eq!(pair.waiting(ADD_IF_ABSENT, "COMMIT").await, "INSERT 0 0");
            assert_eq!(pair.second("COMMIT").await, "COMMIT");
        });
    }
}

#[test]
fn a_writer_that_a_lock_did_not_wait_for_does_not_commit_what_it_decided_before() {
    tell(SCHEMA, async |pair| {
        pair.cluster.lose_lock_inquiries();
        assert_eq!(pair.second("BEGIN; UPDATE t SET n = 1").await, "UPDATE 0");
        pair.first(&format!("BEGIN; LOCK t; {ADD_IF_ABSENT}; COMMIT"))
            .await;
        pair.second("INSERT INTO t VALUES ('x')").await;
        assert_eq!(pair.second("COMMIT").await, "40001");
    });
}

#[test]
fn nor_does_one_with_a_single_snapshot() {
    for level in ["REPEATABLE READ", "SERIALIZABLE"] {
        for mode in ["SHARE"].into_iter().chain(MODES) {
            tell(SCHEMA, async |pair| {
                pair.cluster.lose_lock_inquiries();
                pair.second(&format!(
                    "BEGIN ISOLATION LEVEL {level}; UPDATE t SET n = 1"
                ))
                .await;
                pair.first(&format!("BEGIN; LOCK t IN {mode} MODE; COMMIT"))
                    .await;
                let insert = "INSERT INTO t VALUES ('x'); COMMIT";
                assert_eq!(pair.second(insert).await, "40001", "{level}, {mode}");
            });
        }
    }
}

#[test]
fn every_two_modes_that_conflict_in_postgres_conflict_here() {
    let conflicts = [
        ("ACCESS SHARE", 7),
        ("ROW SHARE", 6),
        ("ROW EXCLUSIVE", 4),
        ("SHARE UPDATE EXCLUSIVE", 3),
        ("SHARE", 5),
        ("SHARE ROW EXCLUSIVE", 2),
        ("EXCLUSIVE", 1),
        ("ACCESS EXCLUSIVE", 0),
    ];
    tell(SCHEMA, async |pair| {
        for (held, weakest_barred) in conflicts {
            pair.first(&format!("BEGIN; LOCK t IN {held} MODE")).await;
            for (asked, _) in &conflicts[weakest_barred..] {
                let answer = pair
                    .second(&format!("BEGIN; LOCK t IN {asked} MODE NOWAIT"))
                    .await;
                assert_eq!(answer, "55P03", "{held}, then {asked}");
                pair.second("ROLLBACK").await;
            }
            pair.first("COMMIT").await;
        }
    });
}

//! A unique column counts as a key of its row, for row locks and for the children that refer to it.

use crate::pair::tell;

const SCHEMA: &str = "CREATE TABLE parent (id int PRIMARY KEY, code int UNIQUE, n int); \
                      CREATE TABLE child (id int PRIMARY KEY, code int REFERENCES parent (code)); \
                      INSERT INTO parent VALUES (1, 10, 0), (2, 20, 0); \
                      INSERT INTO child VALUES (2, 20)";
const ADOPTIONS: [(&str, &str); 2] = [
    ("INSERT INTO child VALUES (1, 10)", "INSERT 0 1"),
    ("UPDATE child SET code = 10 WHERE id = 2", "UPDATE 1"),
];
const FOR_UPDATE: &str = "SELECT n FROM parent WHERE id = 1 FOR UPDATE";
const FOR_KEY_SHARE: &str = "SELECT code, n FROM parent WHERE id = 1 FOR KEY SHARE";

#[test]
fn a_child_waits_for_a_parent_that_is_locked_for_update() {
    for (adoption, tag) in ADOPTIONS {
        for (release, answer) in [
            ("COMMIT", tag),
            ("DELETE FROM parent WHERE id = 1; COMMIT", "23503"),
            ("UPDATE parent SET code = 11 WHERE id = 1; COMMIT", "23503"),
        ] {
            tell(SCHEMA, async |pair| {
                pair.first(&format!("BEGIN; {FOR_UPDATE}")).await;
                assert_eq!(pair.waiting(adoption, release).await, answer);
            });
        }
    }
}

#[test]
fn for_update_waits_for_a_child_whose_transaction_may_still_update_the_parent() {
    for (adoption, _) in ADOPTIONS {
        tell(SCHEMA, async |pair| {
            pair.first(&format!("BEGIN; {adoption}")).await;
            let release = "UPDATE parent SET n = 1 WHERE id = 1; COMMIT";
            assert_eq!(pair.waiting(FOR_UPDATE, release).await, "1");
        });
    }
}

#[test]
fn a_child_does_not_wait_for_an_update_that_keeps_the_key() {
    tell(SCHEMA, async |pair| {
        pair.first("BEGIN; UPDATE parent SET code = 10, n = 1 WHERE id = 1")
            .await;
        assert_eq!(pair.second(ADOPTIONS[0].0).await, "INSERT 0 1");
    });
}

#[test]
fn key_share_and_a_change_of_a_unique_column_wait_for_each_other() {
    for change in [
        "UPDATE parent SET code = 11 WHERE id = 1",
        "UPDATE parent SET code = (SELECT 11 + n) WHERE n = 0 AND code < 20",
        "INSERT INTO parent VALUES (1, 0, 0) ON CONFLICT (id) DO UPDATE SET code = 11",
        "MERGE INTO parent USING (VALUES (1)) v (i) ON id = i WHEN MATCHED THEN UPDATE SET code = 11",
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(&format!("BEGIN; {FOR_KEY_SHARE}")).await;
            pair.waiting(&format!("BEGIN; {change}"), "COMMIT").await;
            assert_eq!(
                pair.first(&format!("{FOR_KEY_SHARE} NOWAIT")).await,
                "55P03"
            );
            pair.second("COMMIT").await;
            assert_eq!(pair.first(FOR_KEY_SHARE).await, "11 0");
        });
    }
}

#[test]
fn key_share_gives_the_snapshots_row_unless_a_unique_column_has_changed() {
    for (change, answer) in [("n = 1", "10 0"), ("code = 11", "40001")] {
        tell(SCHEMA, async |pair| {
            pair.first("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE parent")
                .await;
            pair.second(&format!("UPDATE parent SET {change} WHERE id = 1"))
                .await;
            assert_eq!(pair.first(FOR_KEY_SHARE).await, answer);
        });
    }
}

#[test]
fn a_parent_waits_for_whoever_is_deleting_its_child() {
    let delete = "DELETE FROM child";
    for (change, release, answer) in [
        (delete, "COMMIT", "DELETE 1"),
        (delete, "ROLLBACK", "23503"),
        (
            delete,
            "INSERT INTO child VALUES (2, 10); COMMIT",
            "DELETE 1",
        ),
        ("SELECT FROM child FOR UPDATE", "COMMIT", "23503"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(&format!("BEGIN; {change}")).await;
            let departure = "DELETE FROM parent WHERE id = 2";
            assert_eq!(pair.waiting(departure, release).await, answer, "{release}");
        });
    }
}

#[test]
fn a_swap_of_keys_does_not_go_round_a_ring_of_cascades_for_ever() {
    let schema = "CREATE TABLE u (id int PRIMARY KEY); INSERT INTO u VALUES (1), (2), (3); \
                  CREATE TABLE v (id int PRIMARY KEY REFERENCES u ON UPDATE CASCADE); \
                  INSERT INTO v TABLE u";
    for parent in ["v", "u"] {
        tell(schema, async |pair| {
            let ring =
                format!("ALTER TABLE u ADD FOREIGN KEY (id) REFERENCES {parent} ON UPDATE CASCADE");
            assert_eq!(pair.first(&ring).await, "ALTER TABLE");
            assert_eq!(pair.first("UPDATE u SET id = 4 - id").await, "23505");
            assert_eq!(pair.first("UPDATE u SET id = id % 3 + 1").await, "23505");
            assert_eq!(pair.first("UPDATE u SET id = id + 10").await, "UPDATE 3");
            assert_eq!(pair.first("TABLE v ORDER BY id").await, "11 12 13");
        });
    }
}

//! What one transaction sees and leaves when another commits in the middle of it.

use std::time::Duration;

use futures_lite::future::zip;
use sim::{Client, Cluster, Layout};
use simhost::Sim;

/// Its SQLSTATE, or else its values, or else its tag.
async fn run(client: &mut Client, sql: &str) -> String {
    match client.execute(sql).await {
        Err(failure) => failure.state().unwrap().to_owned(),
        Ok(reply) if reply.rows.is_empty() => reply.tag,
        Ok(reply) => Vec::from_iter(reply.rows.into_iter().flatten().flatten()).join(" "),
    }
}

/// The two clients are on different coordinators.
fn tell(schema: &str, story: impl AsyncFnOnce(&Cluster, &mut Client, &mut Client)) {
    let sim = Sim::new(0);
    sim.run(async {
        let layout = Layout {
            coordinators: 2,
            ..Layout::default()
        };
        let cluster = Cluster::start(&sim, &layout).await;
        let mut one = cluster.connect(0).await.unwrap();
        let mut other = cluster.connect(1).await.unwrap();
        one.execute(schema).await.unwrap();
        story(&cluster, &mut one, &mut other).await;
    });
}

#[test]
fn locking_a_table_that_has_changed_since_the_snapshot_commits_no_write_of_the_old_kind() {
    let (unique, check) = (
        "CREATE UNIQUE INDEX ON t (v)",
        "ALTER TABLE t ADD CHECK (v <> 1) NOT VALID",
    );
    let (strong, weak) = (
        "LOCK t",
        "LOCK t IN ROW EXCLUSIVE MODE; CREATE TABLE u (id int)",
    );
    let schema = "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)";
    for (change, lock, expected) in [
        (unique, strong, ["LOCK TABLE", "40001"]),
        (unique, weak, ["CREATE TABLE", "40001"]),
        (check, strong, ["LOCK TABLE", "40001"]),
        (check, weak, ["CREATE TABLE", "40001"]),
        ("TRUNCATE t", strong, ["40001", "25P02"]),
        ("TRUNCATE t", weak, ["CREATE TABLE", "40001"]),
    ] {
        tell(schema, async |_, writer, other| {
            writer
                .execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
                .await
                .unwrap();
            other.execute(change).await.unwrap();
            let locked = run(writer, lock).await;
            let ending = run(writer, "INSERT INTO t VALUES (2, 1); COMMIT").await;
            assert_eq!([locked, ending], expected, "{change}; {lock}");
        });
    }
}

#[test]
fn a_serializable_writer_fails_if_what_it_read_has_been_replaced_whole() {
    let schema = "CREATE TABLE a (id int PRIMARY KEY, v int); CREATE INDEX a_v ON a (v); \
                  CREATE TABLE b (id int PRIMARY KEY)";
    let changes = [
        "DROP INDEX a_v",
        "REINDEX TABLE a",
        "TRUNCATE a",
        "ALTER TABLE a ALTER v TYPE text",
    ];
    let begin = "BEGIN ISOLATION LEVEL SERIALIZABLE";
    for change in changes {
        for also in ["SELECT 1", "CREATE TABLE c (id int)"] {
            tell(schema, async |_, first, second| {
                let look = format!("{begin}; SELECT count(*) FROM a WHERE v = 2");
                assert_eq!(run(first, &look).await, "0");
                second.execute(change).await.unwrap();
                let skew = format!("{begin}; SELECT FROM b; INSERT INTO a VALUES (2, '2'); COMMIT");
                second.execute(&skew).await.unwrap();
                let ending = format!("INSERT INTO b VALUES (1); {also}; COMMIT");
                assert_eq!(run(first, &ending).await, "40001", "{change}; {also}");
            });
        }
    }
}

#[test]
fn a_serializable_writer_may_itself_replace_what_it_read_and_minds_no_other_table() {
    let schema = "CREATE TABLE a (id int PRIMARY KEY); CREATE TABLE b (id int PRIMARY KEY)";
    tell(schema, async |_, writer, other| {
        let look = "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM a";
        writer.execute(look).await.unwrap();
        other.execute("DROP TABLE b").await.unwrap();
        assert_eq!(run(writer, "TRUNCATE a; COMMIT").await, "COMMIT");
    });
}

#[test]
fn the_action_of_a_foreign_key_overwrites_no_change_that_the_snapshot_does_not_show() {
    for action in ["SET NULL", "CASCADE"] {
        let schema = format!(
            "CREATE TABLE owners (id int PRIMARY KEY); CREATE TABLE pets (id int PRIMARY KEY, \
             owner int REFERENCES owners ON DELETE {action} ON UPDATE {action}, meals int); \
             INSERT INTO owners VALUES (1); INSERT INTO pets VALUES (1, 1, 0), (2, 1, 0)"
        );
        for change in ["DELETE FROM owners", "UPDATE owners SET id = 2"] {
            tell(&schema, async |_, first, second| {
                let look = "BEGIN; SELECT meals FROM pets WHERE id = 1";
                assert_eq!(run(first, look).await, "0");
                let feed = "UPDATE pets SET meals = meals + 1 WHERE id = 1";
                second.execute(feed).await.unwrap();
                let overwrite = format!("{change}; UPDATE pets SET meals = 1 WHERE id = 1; COMMIT");
                assert_eq!(run(first, &overwrite).await, "40001", "{action}: {change}");
            });
        }
    }
}

#[test]
fn a_statement_does_not_see_its_own_entries_in_an_index_where_a_parent_was_locked() {
    let schema = "CREATE TABLE owners (id int PRIMARY KEY, email text UNIQUE); \
                  CREATE TABLE pets (contact text REFERENCES owners (email)); \
                  INSERT INTO owners VALUES (1, 'ann')";
    tell(schema, async |_, client, _| {
        let child = "BEGIN; INSERT INTO pets VALUES ('ann')";
        client.execute(child).await.unwrap();
        let sql = "WITH new AS (INSERT INTO owners SELECT n, 'e' || n \
                   FROM generate_series(2, 50) AS n RETURNING email) \
                   SELECT count(*) FROM new WHERE email IN \
                   (SELECT o.email FROM owners o WHERE o.email = new.email OFFSET 0)";
        assert_eq!(run(client, sql).await, "0");
    });
}

#[test]
fn a_retry_finds_the_sessions_last_number_as_it_was() {
    let schema = "CREATE SEQUENCE s; CREATE TABLE t (id int PRIMARY KEY, v bigint); \
                  INSERT INTO t VALUES (1, 0); SELECT nextval('s')";
    tell(schema, async |cluster, loser, winner| {
        winner.execute("BEGIN; UPDATE t SET v = 7").await.unwrap();
        let commit = async {
            cluster.host().sleep(Duration::from_millis(200)).await;
            winner.execute("COMMIT").await.unwrap();
        };
        let link = "CREATE TABLE last AS SELECT currval('s'), lastval(); SELECT nextval('s'); \
                    UPDATE t SET v = v + 1; SELECT * FROM last";
        assert_eq!(zip(run(loser, link), commit).await.0, "1 1");
    });
}

#[test]
fn a_definition_that_has_lost_its_locks_goes_no_further() {
    let races = [
        (
            "DROP TABLE t; CREATE TABLE t (n int)",
            "CREATE TABLE t (m int)",
        ),
        (
            "CREATE TABLE u (id int REFERENCES t)",
            "ALTER TABLE u ADD m int",
        ),
        ("CREATE VIEW v AS TABLE t", "DROP VIEW v"),
    ];
    for (rival, next) in races {
        tell(
            "CREATE TABLE t (id int PRIMARY KEY)",
            async |cluster, loser, other| {
                let drop = "BEGIN ISOLATION LEVEL READ COMMITTED; DROP TABLE t";
                loser.execute(drop).await.unwrap();
                for node in cluster.data_nodes.iter() {
                    node.crash();
                    node.start();
                }
                other.execute(rival).await.unwrap();
                assert_eq!(run(loser, next).await, "40001", "{rival}");
            },
        );
    }
}

#[test]
fn a_serializable_writer_has_read_what_a_foreign_key_told_it() {
    let schema = "CREATE TABLE owners (id int PRIMARY KEY); CREATE TABLE log (n int); \
                  CREATE TABLE pets (owner int REFERENCES owners); \
                  INSERT INTO owners VALUES (1); INSERT INTO pets VALUES (1)";
    let races = [
        (
            "INSERT INTO pets VALUES (2)",
            "INSERT INTO owners VALUES (2)",
        ),
        ("DELETE FROM owners WHERE id = 1", "DELETE FROM pets"),
    ];
    let begin = "BEGIN ISOLATION LEVEL SERIALIZABLE";
    for (attempt, remedy) in races {
        tell(schema, async |_, first, second| {
            let attempt = format!("{begin}; SAVEPOINT s; {attempt}");
            assert_eq!(run(first, &attempt).await, "23503");
            first.execute("ROLLBACK TO s").await.unwrap();
            let skew = format!("{begin}; TABLE log; {remedy}; COMMIT");
            second.execute(&skew).await.unwrap();
            let ending = run(first, "INSERT INTO log VALUES (1); COMMIT").await;
            assert_eq!(ending, "40001", "{attempt}");
        });
    }
}

#[test]
fn a_coordinators_first_definition_takes_no_other_object_for_its_own() {
    tell(
        "CREATE TABLE t (id int PRIMARY KEY)",
        async |_, _, other| {
            let child = "CREATE TABLE u (id int REFERENCES t)";
            assert_eq!(run(other, child).await, "CREATE TABLE");
        },
    );
}

#[test]
fn a_serializable_transaction_that_only_met_a_duplicate_outside_its_snapshot_fails() {
    tell(
        "CREATE TABLE t (id int PRIMARY KEY)",
        async |_, first, second| {
            let look = "BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1; SAVEPOINT s";
            first.execute(look).await.unwrap();
            second.execute("INSERT INTO t VALUES (1)").await.unwrap();
            assert_eq!(run(first, "INSERT INTO t VALUES (1)").await, "23505");
            assert_eq!(run(first, "ROLLBACK TO s; COMMIT").await, "40001");
        },
    );
}

#[test]
fn a_serializable_transaction_that_saw_a_key_absent_cannot_commit_having_met_it() {
    tell(
        "CREATE TABLE t (id int PRIMARY KEY)",
        async |_, first, second| {
            let look = "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE t; SAVEPOINT s";
            first.execute(look).await.unwrap();
            second.execute("INSERT INTO t VALUES (1)").await.unwrap();
            assert_eq!(run(first, "INSERT INTO t VALUES (1)").await, "40001");
            assert_eq!(run(first, "ROLLBACK TO s; COMMIT").await, "40001");
        },
    );
}

#[test]
fn a_serializable_race_for_a_key_is_worth_a_retry_and_a_plain_duplicate_is_not() {
    let schema = "CREATE TABLE t (id int PRIMARY KEY, n int UNIQUE); INSERT INTO t VALUES (1, 1)";
    for (look, insert, expected) in [
        ("SELECT max(id) FROM t", "(2, 9)", "40001"),
        ("SELECT FROM t WHERE n = 2", "(9, 2)", "40001"),
        ("SELECT FROM t WHERE n + 0 = 2", "(9, 2)", "40001"),
        ("SELECT max(id) FROM t", "(1, 9)", "23505"),
        ("SELECT FROM t WHERE id = 1", "(2, 9)", "23505"),
    ] {
        tell(schema, async |_, loser, winner| {
            let look = format!("BEGIN ISOLATION LEVEL SERIALIZABLE; {look}");
            loser.execute(&look).await.unwrap();
            winner.execute("INSERT INTO t VALUES (2, 2)").await.unwrap();
            let insert = format!("INSERT INTO t VALUES {insert}");
            assert_eq!(run(loser, &insert).await, expected, "{look}; {insert}");
        });
    }
}

#[test]
fn a_serializable_writer_has_read_a_parent_whose_lock_it_gave_back() {
    let schema = "CREATE TABLE owners (id int PRIMARY KEY, n int); CREATE TABLE log (n int); \
                  CREATE TABLE pets (owner int REFERENCES owners); INSERT INTO owners VALUES (1)";
    let begin = "BEGIN ISOLATION LEVEL SERIALIZABLE";
    for (ending, change, expected) in [
        ("RELEASE t; ROLLBACK TO s", "DELETE FROM owners", "40001"),
        ("RELEASE s", "UPDATE owners SET n = 1", "COMMIT"),
    ] {
        tell(schema, async |_, first, second| {
            let child = "SAVEPOINT s; SAVEPOINT t; INSERT INTO pets VALUES (1)";
            let child = format!("{begin}; {child}; {ending}");
            first.execute(&child).await.unwrap();
            let skew = format!("{begin}; TABLE log; {change}; COMMIT");
            second.execute(&skew).await.unwrap();
            let commit = run(first, "INSERT INTO log VALUES (1); COMMIT").await;
            assert_eq!(commit, expected, "{ending}");
        });
    }
}

//! What transactions that race over a unique key, a parent or a sequence see, at each level.
//!
//! Each outcome is PostgreSQL's, unless the test says otherwise.

use std::time::Duration;

use futures_lite::future::zip;
use futures_util::future::join_all;
use sim::{Client, Cluster, Failure, Layout, Reply};
use simhost::Sim;

const LEVELS: [&str; 3] = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"];

const SCHEMA: &str = "
    CREATE TABLE owners (id int PRIMARY KEY, email text UNIQUE, visits int DEFAULT 0);
    CREATE INDEX ON owners (visits);
    CREATE TABLE pets (id int PRIMARY KEY, owner int REFERENCES owners,
        contact text REFERENCES owners (email) ON DELETE CASCADE);
    CREATE SEQUENCE numbers;
    INSERT INTO owners VALUES (1, 'ann'), (2, 'bob')";

/// Two connections to different coordinators, each in a block that has taken its snapshot.
struct Race<'a> {
    sim: &'a Sim,
    level: &'static str,
    first: Client,
    second: Client,
}

impl Race<'_> {
    /// How `sql` ends for the second, which must wait until the first has run `ending`.
    async fn behind(&mut self, sql: &str, ending: &str) -> String {
        let sim = self.sim;
        let waiting = async { (self.second.execute(sql).await, sim.host().now()) };
        let ending = async {
            sim.sleep(Duration::from_millis(500)).await;
            let began = sim.host().now();
            self.first.execute(ending).await.unwrap();
            began
        };
        let ((result, at), ending_began) = zip(waiting, ending).await;
        assert!(at > ending_began, "{sql} did not wait");
        outcome(result)
    }

    /// Has the second read every owner, so that a conflict cannot move its snapshot.
    async fn read_owners(&mut self) {
        self.second.execute("TABLE owners").await.unwrap();
    }

    /// `otherwise` is for the levels at which a transaction keeps its snapshot.
    fn by_level<'e>(&self, read_committed: &'e str, otherwise: &'e str) -> &'e str {
        match self.level == LEVELS[0] {
            true => read_committed,
            false => otherwise,
        }
    }
}

/// Its SQLSTATE, or else its values, or else its tag.
fn outcome(result: Result<Reply, Failure>) -> String {
    match result {
        Err(failure) => failure.state().unwrap().to_owned(),
        Ok(reply) if reply.rows.is_empty() => reply.tag,
        Ok(reply) => Vec::from_iter(reply.rows.into_iter().flatten().flatten()).join(" "),
    }
}

async fn run(client: &mut Client, sql: &str) -> String {
    outcome(client.execute(sql).await)
}

async fn cluster(sim: &Sim) -> Cluster {
    let layout = Layout {
        shards: 8,
        coordinators: 2,
        ..Layout::default()
    };
    let cluster = Cluster::start(sim, &layout).await;
    let mut client = cluster.connect(0).await.unwrap();
    client.execute(SCHEMA).await.unwrap();
    cluster
}

/// The first has run `opening` since both took their snapshots.
fn after(opening: &str, story: impl AsyncFn(Race<'_>)) {
    for level in LEVELS {
        let sim = Sim::new(0);
        sim.run(async {
            let cluster = cluster(&sim).await;
            let begin = async |place| {
                let mut client = cluster.connect(place).await.unwrap();
                let begin = format!("BEGIN ISOLATION LEVEL {level}; SELECT 1");
                client.execute(&begin).await.map(|_| client).unwrap()
            };
            let (mut first, second) = (begin(0).await, begin(1).await);
            first.execute(opening).await.unwrap();
            let sim = &sim;
            story(Race {
                sim,
                level,
                first,
                second,
            })
            .await;
        });
    }
}

#[test]
fn a_duplicate_waits_to_see_whether_the_first_commits() {
    for (ending, expected) in [("COMMIT", "23505"), ("ROLLBACK", "INSERT 0 1")] {
        after("INSERT INTO owners VALUES (3, 'cy')", async |mut race| {
            let twin = "INSERT INTO owners VALUES (4, 'cy')";
            assert_eq!(race.behind(twin, ending).await, expected);
        });
    }
}

const RENAME_ANN: &str = "UPDATE owners SET email = 'anna' WHERE id = 1";
const INSERT_ANOTHER_ANN: &str = "INSERT INTO owners VALUES (3, 'ann')";

#[test]
fn a_value_can_be_taken_as_soon_as_it_is_given_up() {
    after(RENAME_ANN, async |mut race| {
        let ending = race.behind(INSERT_ANOTHER_ANN, "COMMIT").await;
        assert_eq!(ending, "INSERT 0 1");
    });
}

/// Above READ COMMITTED PostgreSQL inserts too, and then shows two rows with that value.
#[test]
fn but_not_by_a_transaction_that_still_sees_it_in_use() {
    after(RENAME_ANN, async |mut race| {
        race.read_owners().await;
        let ending = race.behind(INSERT_ANOTHER_ANN, "COMMIT").await;
        assert_eq!(ending, race.by_level("INSERT 0 1", "40001"));
    });
}

#[test]
fn two_inserts_of_one_row_never_deadlock_over_its_keys() {
    let sim = Sim::new(0);
    sim.run(async {
        let cluster = cluster(&sim).await;
        let insert = async |place, id| {
            let mut client = cluster.connect(place).await.unwrap();
            client.execute("BEGIN; SELECT 1").await.unwrap();
            let ending = run(
                &mut client,
                &format!("INSERT INTO owners VALUES ({id}, 'e{id}')"),
            )
            .await;
            client.execute("COMMIT").await.map(|_| ending).unwrap()
        };
        for id in 10..60 {
            let mut endings = <[_; 2]>::from(zip(insert(0, id), insert(1, id)).await);
            endings.sort();
            assert_eq!(endings, ["23505", "INSERT 0 1"]);
        }
    });
}

#[test]
fn an_upsert_meets_a_row_that_its_snapshot_does_not_show() {
    let upserts = [
        ("(3, 'x') ON CONFLICT DO NOTHING", "INSERT 0 0"),
        ("(4, 'cy') ON CONFLICT DO NOTHING", "INSERT 0 0"),
        (
            "(3) ON CONFLICT (id) DO UPDATE SET visits = owners.visits + 1",
            "3 8",
        ),
        (
            "(4, 'cy') ON CONFLICT (email) DO UPDATE SET visits = owners.visits + 1",
            "3 8",
        ),
    ];
    for (upsert, expected) in upserts {
        let upsert = format!("INSERT INTO owners VALUES {upsert} RETURNING id, visits");
        let insert_cy = "INSERT INTO owners VALUES (3, 'cy', 7)";
        after(insert_cy, async |mut race| {
            race.read_owners().await;
            let ending = race.behind(&upsert, "COMMIT").await;
            assert_eq!(ending, race.by_level(expected, "40001"), "{upsert}");
        });
        // Unlike PostgreSQL, one that has read nothing carries on as if it had begun later.
        after(insert_cy, async |mut race| {
            assert_eq!(race.behind(&upsert, "COMMIT").await, expected, "{upsert}");
        });
    }
}

#[test]
fn an_upsert_inserts_after_all_if_the_row_in_its_way_leaves() {
    after(
        "SELECT FROM owners WHERE id = 1 FOR UPDATE",
        async |mut race| {
            let upsert = "INSERT INTO owners VALUES (3, 'ann') \
                      ON CONFLICT (email) DO UPDATE SET visits = 1 RETURNING id, visits";
            let leave = "UPDATE owners SET email = 'anna' WHERE id = 1; COMMIT";
            assert_eq!(
                race.behind(upsert, leave).await,
                race.by_level("3 0", "40001")
            );
        },
    );
}

#[test]
fn an_update_that_waited_is_worked_out_again_and_its_entries_too() {
    let updates = [
        "UPDATE owners SET visits = visits + 1 WHERE visits < 9",
        "UPDATE owners SET visits = visits + n FROM (VALUES (1)) AS v (n) WHERE visits < 9",
    ];
    for update in updates {
        after("UPDATE owners SET visits = id * 5", async |mut race| {
            let ending = race.behind(update, "COMMIT").await;
            assert_eq!(ending, race.by_level("UPDATE 1", "40001"));
            run(&mut race.second, "COMMIT").await;
            let entries = "SELECT visits, id FROM owners WHERE visits >= 0 ORDER BY visits";
            let entries = run(&mut race.second, entries).await;
            assert_eq!(entries, race.by_level("6 1 10 2", "5 1 10 2"));
        });
    }
}

#[test]
fn a_merge_that_waited_chooses_again() {
    let opening = "UPDATE owners SET visits = 5 WHERE id = 1; DELETE FROM owners WHERE id = 2";
    after(opening, async |mut race| {
        let merge = "MERGE INTO owners USING (VALUES (1), (2)) AS v (n) ON id = n \
                     WHEN MATCHED AND visits = 0 THEN DELETE \
                     WHEN MATCHED THEN UPDATE SET visits = visits + 1 \
                     WHEN NOT MATCHED THEN INSERT VALUES (n, NULL, 9)";
        assert_eq!(
            race.behind(merge, "COMMIT").await,
            race.by_level("MERGE 2", "40001")
        );
        run(&mut race.second, "COMMIT").await;
        let visits = run(&mut race.second, "SELECT visits FROM owners ORDER BY id").await;
        assert_eq!(visits, race.by_level("6 9", "5"));
    });
}

#[test]
fn a_parent_waits_for_a_new_child_and_then_finds_it() {
    after("INSERT INTO pets VALUES (1, 1)", async |mut race| {
        let delete = "DELETE FROM owners WHERE id = 1";
        assert_eq!(race.behind(delete, "COMMIT").await, "23503");
    });
}

#[test]
fn a_cascade_reaches_a_child_that_is_newer_than_its_snapshot_or_else_fails() {
    after(
        "INSERT INTO pets VALUES (1, NULL, 'ann')",
        async |mut race| {
            let delete = "DELETE FROM owners WHERE id = 1";
            let ending = race.behind(delete, "COMMIT").await;
            assert_eq!(ending, race.by_level("DELETE 1", "40001"));
            run(&mut race.second, "COMMIT").await;
            let pets = run(&mut race.first, "SELECT count(*) FROM pets").await;
            assert_eq!(pets, race.by_level("0", "1"));
        },
    );
}

/// Above READ COMMITTED PostgreSQL gives 40001 here, and 23503 to the retry.
#[test]
fn a_child_waits_for_a_parent_that_is_going() {
    for child in ["(1, 1, NULL)", "(1, NULL, 'ann')"] {
        after("DELETE FROM owners WHERE id = 1", async |mut race| {
            let insert = format!("INSERT INTO pets VALUES {child}");
            assert_eq!(race.behind(&insert, "COMMIT").await, "23503");
        });
    }
}

#[test]
fn a_child_and_an_update_that_keeps_the_parents_keys_do_not_wait_for_each_other() {
    let update = "UPDATE owners SET id = 1, email = 'ann', visits = 1 WHERE id = 1";
    let insert = "INSERT INTO pets VALUES (1, 1, 'ann')";
    for (opening, then) in [(update, insert), (insert, update)] {
        after(opening, async |mut race| {
            race.second.execute(then).await.unwrap();
            race.first.execute("COMMIT").await.unwrap();
            race.second.execute("COMMIT").await.unwrap();
        });
    }
}

#[test]
fn a_restart_of_a_sequence_reaches_transactions_with_older_snapshots() {
    let restart = "ALTER SEQUENCE numbers RESTART 2; COMMIT; SELECT nextval('numbers')";
    after(restart, async |mut race| {
        let draw = "SELECT nextval('numbers')";
        assert_eq!(run(&mut race.second, draw).await, "3");
        run(&mut race.second, "SELECT setval('numbers', 7)").await;
        assert_eq!(run(&mut race.first, draw).await, "8");
    });
}

#[test]
fn a_draw_waits_for_an_uncommitted_restart() {
    let restart = "ALTER SEQUENCE numbers RESTART 2; SELECT nextval('numbers')";
    let draw = "SELECT nextval('numbers')";
    for (sql, ending, given, next) in [
        (draw, "COMMIT", "3", "4"),
        (draw, "ROLLBACK", "1", "2"),
        ("COMMIT; SELECT nextval('numbers')", "COMMIT", "3", "4"),
        ("SELECT setval('numbers', 7)", "COMMIT", "7", "8"),
    ] {
        after(restart, async |mut race| {
            assert_eq!(race.behind(sql, ending).await, given);
            race.second.execute("COMMIT").await.unwrap();
            assert_eq!(run(&mut race.first, draw).await, next);
        });
    }
}

#[test]
fn a_writer_that_a_truncation_waits_for_may_still_draw() {
    let opening = "ALTER SEQUENCE numbers OWNED BY pets.id; COMMIT;
        BEGIN; INSERT INTO pets VALUES (nextval('numbers'))";
    after(opening, async |mut race| {
        let truncate = "COMMIT; TRUNCATE pets RESTART IDENTITY; SELECT nextval('numbers')";
        let ending = "INSERT INTO pets VALUES (nextval('numbers')); COMMIT";
        assert_eq!(race.behind(truncate, ending).await, "1");
    });
}

#[test]
fn copy_draws_defaults_and_looks_for_parents_at_its_end() {
    let sim = Sim::new(0);
    sim.run(async {
        let mut client = cluster(&sim).await.connect(0).await.unwrap();
        let table = "CREATE TABLE staff (id serial PRIMARY KEY, name text UNIQUE, \
                     boss int REFERENCES staff, pay int GENERATED ALWAYS AS (id * 2) STORED)";
        client.execute(table).await.unwrap();
        let mut copy = async |rows: &str| {
            let sql = "COPY staff (name, boss) FROM STDIN (FORMAT csv, FREEZE)";
            outcome(client.copy_in(sql, rows).await.last())
        };
        let rows = String::from_iter((1..=5000).map(|number| format!("n{number},5000\n")));
        assert_eq!(copy(&rows).await, "COPY 5000");
        assert_eq!(copy("new,1\nn7,1\n").await, "23505");
        assert_eq!(copy("new,1\nnewer,0\n").await, "23503");
        let last = "SELECT id, pay FROM staff WHERE name IN ('n5000', 'new')";
        assert_eq!(run(&mut client, last).await, "5000 10000");
    });
}

#[test]
fn wide_rows_with_entries_change_in_batches_that_fit_a_reply() {
    let sim = Sim::new(0);
    sim.run(async {
        let layout = Layout {
            shards: 1,
            ..Layout::default()
        };
        let mut client = Cluster::start(&sim, &layout)
            .await
            .connect(0)
            .await
            .unwrap();
        let table = "CREATE TABLE pages (id int PRIMARY KEY, tag int UNIQUE, body text)";
        client.execute(table).await.unwrap();
        let series = "FROM generate_series(1, 400) AS n";
        for sql in [
            &format!("INSERT INTO pages SELECT n, n, repeat('x', 100000) {series}"),
            &format!(
                "INSERT INTO pages SELECT n {series} ON CONFLICT (id) DO UPDATE SET tag = NULL"
            ),
            &format!("UPDATE pages SET tag = n {series} WHERE id = n"),
            "DELETE FROM pages",
        ] {
            assert_eq!(client.execute(sql).await.unwrap().count(), 400, "{sql}");
        }
    });
}

#[test]
fn many_clients_draw_every_number_once_in_about_the_time_of_one() {
    let sim = Sim::new(0);
    sim.run(async {
        let cluster = cluster(&sim).await;
        let draw_ten = async |place: usize| {
            let mut client = cluster.connect(place % 2).await.unwrap();
            let mut numbers = Vec::new();
            for _ in 0..10 {
                numbers.push(client.integer("SELECT nextval('numbers')").await.unwrap());
            }
            numbers
        };
        let began = sim.host().now();
        let mut numbers = draw_ten(0).await;
        let alone = sim.host().now() - began;
        numbers.extend(join_all((0..50).map(draw_ten)).await.concat());
        assert!(sim.host().now() - began < 4 * alone);
        numbers.sort_unstable();
        assert_eq!(numbers, Vec::from_iter(1..=510));
    });
}

//! Which rows FOR UPDATE locks, and how it judges those that have changed since its snapshot.

use crate::pair::tell;

const SCHEMA: &str = "CREATE TABLE owners (id int PRIMARY KEY, name text); \
                      CREATE TABLE pets (id int PRIMARY KEY, owner int, age int); \
                      INSERT INTO owners VALUES (1, 'ann'), (2, 'bob'); \
                      INSERT INTO pets SELECT g, g, g FROM generate_series(1, 9) g; \
                      CREATE VIEW v AS SELECT id, owner, age * 12 AS months FROM pets; \
                      CREATE VIEW w AS SELECT v.*, name FROM owners o JOIN v ON owner = o.id";

#[test]
fn only_the_rows_that_come_out_of_a_view_or_a_subquery_are_locked() {
    let queries = [
        "SELECT id FROM v WHERE id = 2 FOR UPDATE",
        "SELECT id FROM v WHERE months = 24 FOR SHARE",
        "SELECT id FROM v WHERE id < 3 ORDER BY months DESC LIMIT 1 FOR UPDATE",
        "SELECT id FROM w WHERE name = 'bob' FOR UPDATE",
        "SELECT v.id FROM v JOIN owners o ON owner = o.id AND name = 'bob' FOR UPDATE OF v",
        "SELECT p.id FROM owners o, (TABLE pets) p WHERE owner = o.id AND name > 'b' FOR UPDATE",
        "SELECT id FROM (SELECT * FROM pets FOR UPDATE) p WHERE age = 2",
        "SELECT p.id FROM owners o, LATERAL (SELECT id, age + o.id AS sum FROM pets \
         WHERE owner >= o.id) p WHERE o.id + p.id = 4 AND sum = 4 AND o.id >= p.id FOR UPDATE OF p",
        "SELECT id FROM (SELECT * FROM pets ORDER BY age) p WHERE id = 2 FOR UPDATE",
    ];
    tell(SCHEMA, async |pair| {
        for query in queries {
            assert_eq!(pair.first(&format!("BEGIN; {query}")).await, "2", "{query}");
            let free = "SELECT id FROM pets ORDER BY id FOR UPDATE SKIP LOCKED";
            assert_eq!(pair.second(free).await, "1 3 4 5 6 7 8 9", "{query}");
            pair.first("ROLLBACK").await;
        }
    });
}

#[test]
fn a_row_that_was_waited_for_is_judged_as_it_now_is() {
    let queries = [
        (
            "SELECT id FROM pets WHERE id = 1 AND age = 1 FOR SHARE",
            "SELECT 0",
        ),
        ("SELECT age FROM pets WHERE id = 1 FOR SHARE", "5"),
        ("SELECT id FROM v WHERE months = 12 FOR UPDATE", "SELECT 0"),
        ("SELECT months FROM v WHERE id = 1 FOR UPDATE", "60"),
        ("SELECT id FROM w WHERE name = 'ann' FOR UPDATE", "SELECT 0"),
        (
            "SELECT id FROM (SELECT * FROM pets FOR SHARE) p WHERE age = 1",
            "SELECT 0",
        ),
        (
            "SELECT owner, name FROM pets p LEFT JOIN owners o ON owner = o.id \
             WHERE p.id = 1 FOR UPDATE OF p",
            "2 bob",
        ),
        (
            "SELECT owner, name FROM pets p LEFT JOIN owners o ON owner = o.id \
             WHERE p.id = 1 LIMIT 1 FOR UPDATE OF p",
            "2 bob",
        ),
        (
            "SELECT p.id FROM owners o RIGHT JOIN pets p ON owner = o.id \
             WHERE coalesce(name, '') = 'ann' FOR UPDATE OF p",
            "SELECT 0",
        ),
        (
            "SELECT age, name FROM pets p LEFT JOIN owners o ON p.id = o.id \
             WHERE p.id = 1 FOR UPDATE OF p",
            "5 ann",
        ),
        (
            "SELECT g FROM pets, generate_series(1, age) g WHERE id = 1 FOR UPDATE OF pets",
            "1 2 3 4 5",
        ),
    ];
    for (query, answer) in queries {
        tell(SCHEMA, async |pair| {
            pair.first("BEGIN; SELECT FROM pets WHERE id = 1 FOR UPDATE")
                .await;
            pair.first("UPDATE pets SET owner = 2, age = 5 WHERE id = 1")
                .await;
            pair.second("BEGIN; SELECT 1").await;
            assert_eq!(pair.waiting(query, "COMMIT").await, answer, "{query}");
        });
    }
}

#[test]
fn for_key_share_judges_the_row_that_a_holder_of_for_update_has_left() {
    let queries = [
        ("SELECT age FROM pets WHERE id = 1", "5"),
        ("SELECT id FROM pets WHERE id = 1 AND age = 1", "SELECT 0"),
    ];
    for (query, answer) in queries {
        for change in ["age = 5", "age = 5, owner = 0"] {
            tell(SCHEMA, async |pair| {
                pair.first("ALTER TABLE pets ADD UNIQUE (owner)").await;
                pair.first("BEGIN; SELECT FROM pets WHERE id = 1 FOR UPDATE")
                    .await;
                pair.first(&format!("UPDATE pets SET {change} WHERE id = 1"))
                    .await;
                pair.second("BEGIN; SELECT 1").await;
                let query = format!("{query} FOR KEY SHARE");
                assert_eq!(pair.waiting(&query, "COMMIT").await, answer, "{query}");
            });
        }
    }
}

#[test]
fn a_row_that_has_not_changed_is_judged_once() {
    tell(SCHEMA, async |pair| {
        pair.first("CREATE SEQUENCE s").await;
        let update = "UPDATE pets SET owner = 0 WHERE id = 1 AND age = nextval('s')";
        assert_eq!(pair.first(update).await, "UPDATE 1");
    });
}

#[test]
fn a_child_may_refer_to_a_parent_that_has_changed_but_not_to_one_that_its_snapshot_lacks() {
    tell(SCHEMA, async |pair| {
        pair.first("CREATE TABLE cars (owner int REFERENCES owners)")
            .await;
        pair.second("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE owners")
            .await;
        pair.first("UPDATE owners SET name = 'x'; INSERT INTO owners VALUES (3)")
            .await;
        assert_eq!(
            pair.second("INSERT INTO cars VALUES (1)").await,
            "INSERT 0 1"
        );
        assert_eq!(pair.second("INSERT INTO cars VALUES (3)").await, "40001");
    });
}

#[test]
fn a_volatile_condition_is_judged_again_after_a_wait_though_it_reads_no_column() {
    let chosen = "WHERE id = 1 AND nextval('s') = 1";
    for (sql, answer) in [
        (format!("UPDATE pets SET owner = 0 {chosen}"), "UPDATE 0"),
        (
            format!("SELECT id FROM pets {chosen} FOR UPDATE"),
            "SELECT 0",
        ),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("CREATE SEQUENCE s").await;
            pair.first("BEGIN; UPDATE pets SET age = 5 WHERE id = 1")
                .await;
            pair.second("BEGIN; SELECT 1").await;
            assert_eq!(pair.waiting(&sql, "COMMIT").await, answer, "{sql}");
        });
    }
}

#[test]
fn a_range_of_labels_never_leaves_out_one_that_was_added_during_a_wait() {
    tell(SCHEMA, async |pair| {
        pair.first("CREATE TYPE mood AS ENUM ('sad'); ALTER TABLE pets ADD mood mood")
            .await;
        pair.first("BEGIN; SELECT FROM pets WHERE id = 1 FOR UPDATE")
            .await;
        pair.second("BEGIN; SELECT 1").await;
        let range = "SELECT enum_range(mood, NULL) FROM pets WHERE id = 1 FOR UPDATE";
        let change = "ALTER TYPE mood ADD VALUE 'glad'; \
                      UPDATE pets SET mood = 'glad' WHERE id = 1; COMMIT";
        assert_eq!(pair.waiting(range, change).await, "40001");
    });
}

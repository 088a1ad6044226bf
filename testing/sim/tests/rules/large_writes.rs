//! What a write keeps for later goes to disk when it is large, and comes back whole and in order.

use std::time::Duration;

use node::Settings;
use sim::{Cluster, Layout};
use simhost::Sim;

/// The rows of `t` take three times this, and so do those of `parted`.
const MAX_HELD_BYTES: usize = 1 << 20;

const SCHEMA: &str = "
    CREATE TABLE owners (id int PRIMARY KEY);
    INSERT INTO owners VALUES (1);
    CREATE TABLE t (id int PRIMARY KEY, code int UNIQUE, owner int REFERENCES owners, body text);
    INSERT INTO t SELECT g, g, 1, repeat(md5(g::text), 320) FROM generate_series(1, 300) g;
    CREATE TABLE parted (id int PRIMARY KEY, body text) PARTITION BY RANGE (id);
    CREATE TABLE low PARTITION OF parted FOR VALUES FROM (0) TO (1000);
    CREATE TABLE high PARTITION OF parted DEFAULT;
    INSERT INTO parted SELECT id, body FROM t;
    CREATE TABLE log (n serial PRIMARY KEY, line text);
    CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NEW; END $$;
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO log (line) VALUES (concat(TG_NAME, md5(OLD::text), md5(NEW::text)));
        RETURN NULL;
    END $$;
    CREATE FUNCTION sum_up() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF NEW.id IS NULL OR NEW.id = 7 THEN
            INSERT INTO log (line) SELECT md5(o::text) FROM olds o UNION ALL SELECT md5(n::text) FROM news n
                UNION ALL SELECT count(*)::text FROM news;
        END IF;
        RETURN NULL;
    END $$";

const CONTENTS: &str = "SELECT md5(t::text) FROM t UNION ALL SELECT md5(high::text) FROM high
    UNION ALL SELECT log::text FROM log UNION ALL SELECT ledgerline.check_index('t_code_key')::text ORDER BY 1";

/// The last statement ends with `state`, and all leave the same, whether memory is ample or short.
fn compare(statements: &[&str], state: Option<&str>) {
    let [ample, short] = [1 << 30, MAX_HELD_BYTES].map(|max_held_bytes| {
        let (sim, mut settings) = (Sim::new(0), Settings::default());
        (settings.sql.max_held_bytes, settings.sql.max_batch_rows) = (max_held_bytes, 10);
        settings.shard.page_rows = 4;
        let scratch = settings.sql.scratch.clone();
        sim.run(async {
            let layout = Layout {
                settings,
                ..Layout::default()
            };
            let cluster = Cluster::start(&sim, &layout).await;
            let mut client = cluster.connect(0).await.unwrap();
            let (last, earlier) = statements.split_last().unwrap();
            for statement in [&SCHEMA].into_iter().chain(earlier) {
                client.execute(statement).await.expect(statement);
            }
            let outcome = client.execute(last).await;
            match state {
                Some(state) => assert_eq!(crate::stage::state(outcome), state),
                None => drop(outcome.expect(last)),
            }
            let rows = client.execute(CONTENTS).await.unwrap().rows;
            sim.sleep(Duration::from_secs(1)).await;
            assert_eq!(scratch.used_bytes(), 0);
            rows
        })
    });
    assert!(ample == short, "{statements:?}");
}

const SHIFT: &str = "UPDATE t SET id = id + 1, code = code + 1";
/// In a stated order.
const CHANGE: &str = "INSERT INTO t (id) SELECT generate_series(1, 300)
    ON CONFLICT (id) DO UPDATE SET body = t.body || 'x'";

#[test]
fn rows_move_to_other_keys() {
    compare(&[SHIFT], None);
    let trigger = "CREATE TRIGGER pass BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION pass()";
    compare(&[trigger, SHIFT], None);
    compare(&[trigger, &format!("{SHIFT} RETURNING id")], None);
}

#[test]
fn rows_move_to_another_partition() {
    compare(&["UPDATE parted SET id = id + 1000"], None);
}

#[test]
fn more_rows_move_to_another_partition_than_memory_has_room_for_keys() {
    let fill = "INSERT INTO parted SELECT generate_series(-12000, -1)";
    let make = "CREATE TABLE far PARTITION OF parted FOR VALUES FROM (100000) TO (200000)";
    let there = "UPDATE parted SET id = 100000 - id WHERE id < 0";
    let back = "UPDATE parted SET id = id + 100000 WHERE id >= 100000";
    compare(&[fill, make, there, back], None);
}

#[test]
fn rows_that_move_are_held_to_their_keys_and_parents() {
    compare(&["UPDATE t SET id = 1000 + id % 299"], Some("23505"));
    for orphan in [1, 150, 300] {
        compare(
            &[&format!("{SHIFT}, owner = 1 + (id = {orphan})::int")],
            Some("23503"),
        );
    }
}

#[test]
fn transition_tables_are_read_more_than_once() {
    for level in ["STATEMENT", "ROW"] {
        let trigger = format!(
            "CREATE TRIGGER sum_up AFTER UPDATE ON t REFERENCING OLD TABLE olds NEW TABLE news
            FOR EACH {level} EXECUTE FUNCTION sum_up()"
        );
        compare(&[&trigger, CHANGE], None);
    }
}

#[test]
fn deferred_triggers_follow_savepoints_and_set_constraints() {
    let triggers = "
        CREATE CONSTRAINT TRIGGER a AFTER UPDATE ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
        CREATE TRIGGER b AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION note();
        CREATE CONSTRAINT TRIGGER c AFTER UPDATE ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
        CREATE TRIGGER d AFTER UPDATE ON t EXECUTE FUNCTION note()";
    let hasten = "SET CONSTRAINTS c IMMEDIATE";
    compare(
        &[
            triggers,
            "BEGIN",
            CHANGE,
            "SAVEPOINT s",
            CHANGE,
            hasten,
            "ROLLBACK TO s",
            hasten,
            "COMMIT",
        ],
        None,
    );
}

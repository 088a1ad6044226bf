//! A statement that goes to disk gives what it gives in memory, and leaves nothing behind.

use std::time::Duration;

use node::Settings;
use sim::{Client, Cluster, Layout};
use simhost::Sim;

const SCHEMA: &str = "
    CREATE TABLE a (id int PRIMARY KEY, k int, n numeric, t text);
    CREATE TABLE b (id int PRIMARY KEY, k int, n numeric, t text);
    INSERT INTO a SELECT g, nullif(g * 7919 % 1500, g % 3 * 500), round(g % 700 / 7.0, g % 3), md5((g % 1900)::text)
        FROM generate_series(1, 3000) g;
    INSERT INTO b SELECT g, CASE WHEN g % 3 > 0 THEN g * 104729 % 2100 + 300 END, g % 90, md5((g % 2300 + 900)::text)
        FROM generate_series(1, 4000) g";

const SHUFFLED: &str =
    "SELECT sum(c * k) FROM (SELECT id % 3900 k, count(*) c FROM b GROUP BY 1) s";

const QUERIES: [&str; 23] = [
    SHUFFLED,
    "SELECT * FROM a ORDER BY k DESC NULLS LAST, t, id",
    "SELECT * FROM b ORDER BY t DESC, id LIMIT 1500 OFFSET 700",
    "SELECT g FROM generate_series(1, 9000) g ORDER BY g % 7",
    "SELECT k, count(*), sum(n), min(t), avg(id), count(DISTINCT t) FROM a GROUP BY k ORDER BY k",
    "SELECT t, string_agg(id::text, ',' ORDER BY id DESC) FROM b GROUP BY t ORDER BY t",
    "SELECT g % 2000, g % 3, var_pop(g) FROM generate_series(1, 9000) g GROUP BY ROLLUP (1, 2) ORDER BY 1, 2",
    "SELECT DISTINCT ON (t) t, id FROM b ORDER BY t, id DESC",
    "SELECT t FROM a UNION SELECT t FROM b ORDER BY 1",
    "SELECT t FROM a EXCEPT SELECT t FROM b ORDER BY 1",
    "SELECT t, k FROM b EXCEPT SELECT t, k FROM b WHERE id < 9 ORDER BY 1, 2",
    "SELECT k FROM b EXCEPT ALL SELECT k FROM a ORDER BY 1",
    "SELECT k FROM a INTERSECT SELECT k FROM b ORDER BY 1",
    "SELECT t FROM b INTERSECT ALL SELECT t FROM a ORDER BY 1",
    "SELECT a.id, b.id FROM a JOIN b USING (k) ORDER BY 1, 2",
    "SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k AND a.id < b.id ORDER BY 1, 2",
    "SELECT a.id, b.id FROM a RIGHT JOIN b ON a.t = b.t AND a.n <> b.n ORDER BY 1, 2",
    "SELECT a.id, b.id FROM a FULL JOIN b ON a.k = b.k AND a.id % 2 = b.id % 2 ORDER BY 1, 2",
    "SELECT count(*), sum(a.id - b.id) FROM a JOIN b USING (n)",
    "SELECT id FROM a WHERE EXISTS (SELECT FROM b WHERE b.t = a.t AND b.id + 900 = a.id) ORDER BY 1",
    "SELECT id FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.k = a.k) ORDER BY 1",
    "SELECT a.id FROM a JOIN b USING (t) ORDER BY a.id DESC LIMIT 900",
    "DECLARE c CURSOR WITH HOLD FOR SELECT * FROM b ORDER BY id; COMMIT; MOVE 1234 IN c; FETCH 2000 FROM c",
];

fn tell<T>(settings: &Settings, story: impl AsyncFnOnce(&mut Client) -> T) -> T {
    let sim = Sim::new(0);
    sim.run(async {
        let layout = Layout {
            settings: settings.clone(),
            ..Layout::default()
        };
        let cluster = Cluster::start(&sim, &layout).await;
        let mut client = cluster.connect(0).await.unwrap();
        client.execute(SCHEMA).await.unwrap();
        let outcome = story(&mut client).await;
        client.execute("CLOSE ALL").await.unwrap();
        sim.sleep(Duration::from_secs(1)).await;
        assert_eq!(settings.sql.scratch.used_bytes(), 0);
        outcome
    })
}

fn cramped() -> Settings {
    let mut settings = Settings::default();
    settings.sql.max_held_bytes = 200_000;
    settings.sql.max_batch_rows = 50;
    settings.shard.page_rows = 20;
    settings
}

#[test]
fn each_operator_gives_from_disk_what_it_gives_from_memory() {
    let [plain, spilled] = [Settings::default(), cramped()].map(|settings| {
        tell(&settings, async |client| {
            let mut answers = Vec::new();
            for query in QUERIES {
                answers.push(client.execute(query).await.expect(query).rows);
            }
            answers
        })
    });
    for ((query, plain), spilled) in QUERIES.iter().zip(plain).zip(spilled) {
        assert!(!plain.is_empty() && plain == spilled, "{query}");
    }
    assert!(base::probe::has_reached("sql: a hash join spills"));
    assert!(base::probe::has_reached("sql: a set of rows spills"));
}

#[test]
fn each_is_refused_past_the_quota() {
    let mut settings = cramped();
    settings.sql.scratch.max_bytes = 5_000;
    tell(&settings, async |client| {
        let plan = client
            .execute(&format!("EXPLAIN {SHUFFLED}"))
            .await
            .unwrap()
            .rows;
        assert!(
            format!("{plan:?}").contains("Parallel Aggregate"),
            "{plan:?}"
        );
        for query in QUERIES {
            let error = client.execute(query).await.expect_err(query);
            assert!(format!("{error:?}").contains("53400"), "{query}: {error:?}");
        }
    });
}

#[test]
fn more_runs_than_one_merge_can_take_stay_in_order() {
    tell(&cramped(), async |client| {
        let query = "SELECT g FROM generate_series(0, 59999) g ORDER BY g % 3";
        let rows = client.execute(query).await.unwrap().integers().concat();
        assert!(
            rows.into_iter()
                .eq((0..3).flat_map(|first| (first..60_000).step_by(3)))
        );
    });
}

#[test]
fn a_window_gives_the_same_however_few_rows_come_at_once() {
    let frames = [
        "id ROWS BETWEEN 9 PRECEDING AND 4 PRECEDING",
        "id ROWS BETWEEN 2 FOLLOWING AND 9 FOLLOWING",
        "id ROWS BETWEEN UNBOUNDED PRECEDING AND 3 PRECEDING",
        "id / 5 GROUPS BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE TIES",
        "id / 5 GROUPS BETWEEN UNBOUNDED PRECEDING AND 2 PRECEDING",
        "k DESC RANGE BETWEEN 40 PRECEDING AND 20 FOLLOWING",
        "k RANGE BETWEEN UNBOUNDED PRECEDING AND 30 PRECEDING",
    ];
    let calls = [
        "sum(n)",
        "max(t)",
        "rank()",
        "dense_rank()",
        "lag(1, 3)",
        "lead(1, 7)",
        "nth_value(1, 4)",
    ];
    let [at_once, in_threes] = [4096, 3].map(|rows| {
        let mut settings = Settings::default();
        settings.sql.max_batch_rows = rows;
        tell(&settings, async |client| {
            let mut answers = Vec::new();
            for (frame, call) in frames.iter().flat_map(|it| calls.map(|call| (it, call))) {
                let query = format!(
                    "SELECT {call} OVER (PARTITION BY id / 150 ORDER BY {frame}) \
                     FROM (SELECT * FROM a ORDER BY id LIMIT 300) a"
                );
                answers.push((client.execute(&query).await.expect(&query).rows, query));
            }
            answers
        })
    });
    for (at_once, in_threes) in at_once.iter().zip(&in_threes) {
        assert!(at_once == in_threes, "{}", at_once.1);
    }
}

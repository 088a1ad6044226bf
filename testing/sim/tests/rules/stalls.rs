//! No client keeps a coordinator's thread from the others. Time here is counted effort, so these
//! stories do not depend on how busy the machine is.

use std::cell::Cell;
use std::time::Duration;

use base::effort::Effort;
use futures_util::future::{join, join_all};
use sim::{Cluster, Layout};
use simhost::{Computing, Sim};

use crate::stage::{MILLISECOND, state, tell, tell_with};

fn tell_on(shards: usize, story: impl AsyncFnOnce(&Sim, &Cluster)) {
    let sim = Sim::new(0);
    sim.run(async {
        let layout = Layout {
            shards,
            ..Layout::default()
        };
        story(&sim, &Cluster::start(&sim, &layout).await).await;
    });
}

/// The longest that the first coordinator takes over `SELECT 1` while `work` runs.
async fn longest_wait(sim: &Sim, cluster: &Cluster, work: impl Future<Output = ()>) -> Duration {
    let (mut bystander, is_done) = (cluster.connect(0).await.unwrap(), Cell::new(false));
    sim.set_computing(Computing {
        unit_of_effort: Duration::from_nanos(1),
        ..Computing::default()
    });
    let watching = async {
        let mut longest = Duration::ZERO;
        while !is_done.get() {
            let began = sim.now();
            bystander.execute("SELECT 1").await.unwrap();
            longest = longest.max(sim.now() - began);
            sim.sleep(MILLISECOND).await;
        }
        longest
    };
    let working = async {
        work.await;
        is_done.set(true);
    };
    join(watching, working).await.0
}

#[test]
fn long_arrays_from_many_shards_hold_up_nobody() {
    tell_on(24, async |sim, cluster| {
        let mut client = cluster.connect(0).await.unwrap();
        let setup =
            "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 30)";
        client.execute(setup).await.unwrap();
        let scan = "BEGIN; DECLARE c CURSOR FOR SELECT id, array_fill(id::int8 << 50, ARRAY[500000]) FROM t; \
                    MOVE ALL IN c";
        let scanning = async { drop(client.execute(scan).await.unwrap()) };
        let wait = longest_wait(sim, cluster, scanning).await;
        assert!(wait < 20 * MILLISECOND, "{wait:?}");
    });
}

#[test]
fn wide_and_narrow_rows_leave_a_merge_whole_and_in_order() {
    tell_on(6, async |_, cluster| {
        let mut client = cluster.connect(0).await.unwrap();
        let setup = "CREATE TABLE t (a int[], id int PRIMARY KEY, j jsonb); \
                     INSERT INTO t SELECT array_fill(g, ARRAY[1 + g % 3 * 140000]), g, to_jsonb(g) \
                     FROM generate_series(1, 14) g";
        client.execute(setup).await.unwrap();
        let row = |id: usize| {
            let elements = vec![id.to_string(); 1 + id % 3 * 140_000].join(",");
            [format!("{{{elements}}}"), id.to_string(), id.to_string()].map(Some)
        };
        let reply = client.execute("SELECT * FROM t ORDER BY id").await;
        assert!(reply.unwrap().rows.into_iter().eq((1..=14).map(row)));
        let reply = client
            .execute("SELECT * FROM t ORDER BY id DESC LIMIT 5")
            .await;
        assert!(reply.unwrap().rows.into_iter().eq((10..=14).rev().map(row)));
    });
}

#[test]
fn a_crowd_of_costly_statements_holds_up_nobody() {
    let deep = format!(
        "SELECT {}{}1{}",
        "(SELECT ".repeat(10),
        format!("greatest({}", "1, ".repeat(30)).repeat(30),
        ")".repeat(40)
    );
    for statement in [
        &deep,
        "SELECT (SELECT sum(g * g % 7) FROM generate_series(1, 20000) g)",
    ] {
        tell_on(3, async |sim, cluster| {
            let mut crowd = Vec::new();
            for _ in 0..500 {
                crowd.push(cluster.connect(0).await.unwrap());
            }
            let all = join_all(crowd.iter_mut().enumerate().map(async |(number, client)| {
                client
                    .execute(&format!("{statement} AS c{number}"))
                    .await
                    .unwrap();
            }));
            let wait = longest_wait(sim, cluster, async { drop(all.await) }).await;
            assert!(wait < 250 * MILLISECOND, "{wait:?}");
        });
    }
}

#[test]
fn filling_an_array_twice_as_long_takes_about_twice_the_effort() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        for (ty, step) in [
            ("int", "a := a || i"),
            ("text", "a := array_append(a, 'n' || i)"),
            ("numeric(9, 2)", "a[i] := i"),
        ] {
            let mut efforts = Vec::new();
            for count in [2000, 4000] {
                let block = format!(
                    "DO $$ DECLARE a {ty}[]; BEGIN FOR i IN 1..{count} LOOP {step}; END LOOP; END $$"
                );
                let effort = Effort::from_now();
                teller.run(&block).await.unwrap();
                efforts.push(effort.spent());
            }
            assert!(efforts[1] < 3 * efforts[0], "{step}: {efforts:?}");
        }
    });
}

#[test]
fn checks_that_would_be_copied_past_what_can_be_stored_are_refused_before_that() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        teller.run("CREATE DOMAIN d AS int").await.unwrap();
        let casts = vec!["value::int::d"; 3000].join(", ");
        let alter = format!("ALTER DOMAIN d ADD CHECK (ARRAY[{casts}] IS NOT NULL)");
        let effort = Effort::from_now();
        assert_eq!(state(teller.run(&alter).await), "54000");
        assert!(effort.spent() < 100_000_000, "{}", effort.spent());
    });
}

#[test]
fn a_large_commit_is_applied_without_being_read_back_from_the_log() {
    let mut settings = node::Settings::default();
    settings.replica.cache_bytes = 200_000;
    tell_with(settings, &[], async |bank| {
        let mut teller = bank.teller().await;
        teller
            .run("CREATE TABLE t (id int PRIMARY KEY, body text)")
            .await
            .unwrap();
        base::probe::take_rare_counts();
        teller
            .run("INSERT INTO t VALUES (1, repeat('x', 450000))")
            .await
            .unwrap();
        bank.sim.sleep(500 * MILLISECOND).await;
        let counts = base::probe::take_rare_counts();
        let read_back = counts.get("replica: entries were read back from the disk");
        assert_eq!(read_back.copied().unwrap_or(0), 0);
    });
}

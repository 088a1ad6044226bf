//! Statements that are heavy in some way fail or succeed alone: in their messages, in what they
//! read of the catalog, or in the loops that they run.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use base::effort::{Effort, SLICE, memory};
use futures_lite::future::or;
use futures_util::future::{join, join_all};
use rpc::{Label, Method};
use sim::{Cluster, Layout};
use simhost::{Computing, Fate, Sim};

use crate::stage::{
    Alice, Bank, Bob, Carol, MILLISECOND, SECOND, count_sent, state, tell, tell_with,
};

fn list(text: &str, count: usize) -> String {
    vec![text; count].join(", ")
}

/// Counts the requests of one kind that are sent from now on.
fn count_requests(bank: &Bank, method: Method) -> Rc<Cell<usize>> {
    let sent = Rc::new(Cell::new(0));
    let counter = sent.clone();
    bank.cluster.network.intercept(move |frame| {
        let is_meant = |label: &Label| matches!(label, Label::Request(it, _) if *it == method);
        counter.update(|count| count + rpc::labels(frame.bytes).filter(is_meant).count());
        Fate::Deliver
    });
    sent
}

#[test]
fn an_array_of_large_documents_is_sent_while_others_use_the_same_link() {
    tell(async |bank| {
        let (mut writer, mut bystander) = (bank.teller().await, bank.teller().await);
        let table =
            "CREATE TABLE t (id bigint PRIMARY KEY, docs jsonb[]); INSERT INTO t VALUES (bob)";
        writer.run(table).await.unwrap();
        bank.cluster.coordinators[0].delay_offloaded_work(50 * MILLISECOND);
        let update = "UPDATE t SET docs = (SELECT ARRAY[jsonb_agg(g)] FROM generate_series(1, 5000) g) WHERE id = bob";
        let transfers = async {
            for _ in 0..50 {
                bystander.add(Bob, 1).await.unwrap();
                bank.sim.sleep(10 * MILLISECOND).await;
            }
        };
        join(writer.run(update), transfers).await.0.unwrap();
        let read = "SELECT jsonb_array_length(docs[1]) FROM t";
        assert_eq!(writer.run(read).await.unwrap().integers(), [[5000]]);
    });
}

#[test]
fn the_catalogs_can_be_read_while_another_session_waits_for_a_long_view() {
    tell(async |bank| {
        let (mut first, mut second) = (bank.teller().await, bank.teller().await);
        let create = format!("CREATE VIEW v AS VALUES {}", list("(1)", 5000));
        first.run(&create).await.unwrap();
        bank.cluster.coordinators[0].delay_offloaded_work(SECOND);
        let views = "SELECT count(*) FROM pg_views WHERE viewname = 'v'";
        let waiting = bank.stalled(100 * MILLISECOND, first.run(views)).await;
        assert_eq!(second.run(views).await.unwrap().integers(), [[1]]);
        assert_eq!(waiting.await.unwrap().integers(), [[1]]);
    });
}

#[test]
fn copies_of_a_constant_that_would_fill_a_data_node_are_not_sent() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let nulls = format!("'[{}]'::jsonb", list("null", 20_000));
        let is_among = format!("{nulls} IN ({})", list("to_jsonb(balance)", 200));
        for (method, statement) in [
            (
                Method::Write,
                "UPDATE accounts SET balance = 0 WHERE id = bob AND",
            ),
            (Method::Scan, "SELECT count(*) FROM accounts WHERE"),
        ] {
            let sent = count_requests(bank, method);
            let outcome = teller.run(&format!("{statement} {is_among}")).await;
            assert_eq!((&*state(outcome), sent.get()), ("54000", 0));
        }
    });
}

#[test]
fn a_write_that_is_costly_to_decode_is_decoded_off_the_thread() {
    tell(async |bank| {
        let (mut writer, mut bystander) = (bank.teller().await, bank.teller().await);
        bank.leader(Bob).delay_offloaded_work(SECOND);
        let nulls = list("null", 200_000);
        let update = format!(
            "UPDATE accounts SET balance = 7 WHERE id = bob \
             AND CASE WHEN balance >= 0 THEN true ELSE '[{nulls}]' @> to_jsonb(balance) END"
        );
        let update = bank.stalled(500 * MILLISECOND, writer.run(&update)).await;
        bank.promptly(bystander.add(Carol, 1)).await.unwrap();
        update.await.unwrap();
        assert_eq!(bank.balances().await, [100, 7]);
    });
}

#[test]
fn rows_whose_text_may_be_huge_are_not_left_until_after_the_commit() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let table = "CREATE TABLE t (id int PRIMARY KEY, n int, body text, a numeric[]); \
                     INSERT INTO t VALUES (1, 0, 'x', '{1}')";
        teller.run(table).await.unwrap();
        for (outputs, is_blind) in [("n, body", true), ("a", false), (&list("body", 9), false)] {
            let update = format!("UPDATE t SET n = n + 1 WHERE id = 1 RETURNING {outputs}");
            teller.run(&update).await.unwrap();
            let fused = count_requests(bank, Method::Fused);
            teller.run(&update).await.unwrap();
            assert_eq!(fused.get() > 0, is_blind, "{outputs}");
        }
        assert_eq!(
            teller.run("SELECT n FROM t").await.unwrap().integers(),
            [[6]]
        );
    });
}

#[test]
fn loops_over_wide_values_and_wide_tables_heed_a_timeout() {
    let columns = Vec::from_iter((0..400).map(|it| format!("c{it}")));
    let wide = "(SELECT repeat('x', 100000) AS body OFFSET 0) w, generate_series(1, 4000)";
    let (tables, granted) = (list("w", 20), columns.join(", "));
    for statement in [
        format!("SELECT count(*) FROM (SELECT DISTINCT body FROM {wide}) s"),
        format!("SELECT count(*) FROM (SELECT body FROM {wide} EXCEPT ALL SELECT 'x') s"),
        format!("GRANT SELECT ({granted}) ON {tables} TO public"),
        format!("TRUNCATE {}", list("w", 8000)),
    ] {
        tell(async |bank| {
            let mut teller = bank.teller().await;
            let create = format!("CREATE TABLE w ({} int)", columns.join(" int, "));
            teller.run(&create).await.unwrap();
            bank.sim.set_computing(simhost::Computing {
                unit_of_effort: Duration::from_nanos(1),
                ..Default::default()
            });
            teller.run("SET statement_timeout = 100").await.unwrap();
            assert_eq!(state(teller.run(&statement).await), "57014");
        });
    }
}

#[test]
fn a_large_scan_makes_way_for_the_next_once_it_has_arrived() {
    tell(async |bank| {
        let (mut slow, mut quick) = (bank.teller().await, bank.teller().await);
        let table = "CREATE TABLE t (a bigint, b int, body text, PRIMARY KEY (a, b))";
        slow.run(table).await.unwrap();
        assert_ne!(bank.leader(Alice).name(), bank.leader(Bob).name());
        bank.leader(Bob).delay_offloaded_work(10 * SECOND);
        let scan =
            |of| format!("SELECT b FROM t WHERE a = {of} AND body = (SELECT repeat('x', 3000000))");
        let (of_bob, of_alice) = (scan("bob"), scan("alice"));
        let _costly = bank.stalled(100 * MILLISECOND, slow.run(&of_bob)).await;
        bank.within(SECOND, quick.run(&of_alice)).await.unwrap();
    });
}

#[test]
fn a_heavy_write_that_silences_its_nodes_is_not_sent_to_them_all() {
    tell(async |bank| {
        let (mut teller, victims) = (bank.teller().await, Rc::new(RefCell::new(Vec::new())));
        let (doomed, cluster) = (victims.clone(), bank.cluster.clone());
        bank.cluster.network.intercept(move |frame| {
            let is_write = |it| matches!(it, Label::Request(Method::Write, _));
            let node = cluster.data_nodes.iter().find(|it| it.name() == frame.to);
            match node.filter(|_| rpc::labels(frame.bytes).any(is_write)) {
                Some(node) => {
                    doomed.borrow_mut().push(node.clone());
                    Fate::Lose
                }
                None => Fate::Deliver,
            }
        });
        let stalling = async {
            for count in 0..3 {
                bank.sim.wait_until(|| victims.borrow().len() > count).await;
                victims.borrow()[count].pause();
            }
            panic!("it was sent to a third node");
        };
        let long = "x".repeat(5_000_000);
        let update =
            format!("UPDATE accounts SET balance = 0 WHERE id = bob AND balance::text <> '{long}'");
        let Err(failure) = or(teller.run(&update), stalling).await else {
            panic!("it was carried out");
        };
        assert!(
            format!("{failure:?}").contains("two data nodes"),
            "{failure:?}"
        );
    });
}

#[test]
fn an_error_prints_only_the_beginning_of_a_value_whose_text_is_huge() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let setup = "CREATE TABLE t (id int PRIMARY KEY, n int CHECK (n > 0), a numeric[]); \
                     INSERT INTO t VALUES (1, 1, array_fill(1e-16383, ARRAY[4000]))";
        teller.run(setup).await.unwrap();
        for write in ["INSERT INTO t SELECT 2, 0, a FROM t", "UPDATE t SET n = 0"] {
            let effort = Effort::from_now();
            assert_eq!(state(teller.run(write).await), "23514");
            assert!(effort.spent() < 40 * SLICE);
        }
    });
}

thread_local! {
    /// While this is set, every node is far past its memory, and whatever waits is seen to have grown.
    static IS_SHORT: Cell<bool> = const { Cell::new(false) };
}

#[test]
fn a_lack_of_memory_stops_no_definition_that_is_committing_and_no_rollback() {
    let gauge = |_| {
        let bytes = usize::from(IS_SHORT.get()) << 32;
        memory::note_allocated(bytes);
        memory::note_freed(bytes);
        bytes
    };
    memory::limit_to(1 << 30, Box::new(gauge));
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let write = "UPDATE accounts SET balance = 0 WHERE id = bob";
        for (setup, statement, method, outcome) in [
            (
                "SELECT 1",
                "CREATE DATABASE annex",
                Method::LogDecisions,
                None,
            ),
            (
                &*format!("BEGIN; {write}; SAVEPOINT s; {write}"),
                "ROLLBACK TO s",
                Method::Rewind,
                None,
            ),
            (
                "ROLLBACK; BEGIN",
                &*format!("{write} RETURNING id; {write}"),
                Method::Write,
                Some("53200"),
            ),
        ] {
            teller.run(setup).await.unwrap();
            let has_struck = Rc::new(Cell::new(false));
            let struck = has_struck.clone();
            bank.cluster.network.intercept(move |frame| {
                let is_meant = |it| matches!(it, Label::Request(it, _) if it.plain() == method);
                if rpc::labels(frame.bytes).any(is_meant) && !struck.replace(true) {
                    IS_SHORT.set(true);
                    memory::note_allocated(1 << 30);
                    memory::note_freed(1 << 30);
                    return Fate::Lose;
                }
                Fate::Deliver
            });
            let answer = teller.run(statement).await;
            assert!(IS_SHORT.replace(false), "{statement}");
            let found = answer.is_err().then(|| state(answer));
            assert_eq!(found.as_deref(), outcome, "{statement}");
        }
    });
}

#[test]
fn an_error_quotes_only_the_beginning_of_a_long_value() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let failure = teller.run("SELECT repeat('é', 1000000)::int").await.err();
        assert!(format!("{:?}", failure.unwrap()).len() < 100_000);
    });
}

#[test]
fn definitions_cannot_fill_the_coordinators_and_can_always_be_dropped() {
    let mut settings = node::Settings::default();
    settings.sql.max_catalog_bytes = 1 << 20;
    tell_with(settings, &[], async |bank| {
        let (mut teller, long) = (bank.teller().await, "x".repeat(400_000));
        let create = |name| format!("CREATE TABLE {name} (id int, body text DEFAULT '{long}')");
        let all = ["a", "b", "c", "d"].map(create).join(";");
        assert_eq!(state(teller.run(&all).await), "54000");
        let mut made = Vec::new();
        for name in ["a", "b", "c", "d"] {
            match teller.run(&create(name)).await {
                Ok(_) => made.push(name),
                refusal => assert_eq!(state(refusal), "54000"),
            }
        }
        assert!((1..=2).contains(&made.len()));
        let replace = format!("DROP TABLE a; {}", create("e"));
        teller.run(&replace).await.unwrap();
    });
}

#[test]
fn a_password_that_would_take_seconds_to_prepare_is_refused() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let create = |count| format!("CREATE ROLE clerk PASSWORD '{}'", "é".repeat(count));
        assert_eq!(state(teller.run(&create(100_000)).await), "54000");
        teller.run(&create(1000)).await.unwrap();
    });
}

/// Runs the statements that `nth` gives, on a coordinator with little memory, until one is refused.
fn tell_of_hoarding(first: &str, nth: impl Fn(usize) -> String) {
    let mut settings = node::Settings::default();
    settings.sql.max_all_held_bytes = 8 << 20;
    tell_with(settings, &[], async |bank| {
        let mut teller = bank.teller().await;
        teller.run(first).await.unwrap();
        for number in 0..500 {
            if let refusal @ Err(_) = teller.run(&nth(number)).await {
                assert!(number > 20);
                return assert_eq!(state(refusal), "53200");
            }
        }
        panic!("none was refused");
    });
}

#[test]
fn old_statistics_make_room_for_those_that_are_wanted() {
    let mut settings = node::Settings::default();
    settings.sql.max_all_held_bytes = 8 << 20;
    tell_with(settings, &[], async |bank| {
        let mut teller = bank.teller().await;
        for table in (0..8).map(|it| format!("t{it}")) {
            let rows = "SELECT repeat(md5(n::text), 4) FROM generate_series(1, 1000) n";
            let create = format!("CREATE TABLE {table} AS {rows}; ANALYZE {table}");
            teller.run(&create).await.unwrap();
            let plan = teller.run(&format!("EXPLAIN TABLE {table}")).await.unwrap();
            assert!(format!("{:?}", plan.rows).contains("rows=1000"), "{table}");
        }
    });
}

#[test]
fn cursors_that_each_hold_little_are_counted_together() {
    let declare = |it| format!("DECLARE c{it} CURSOR WITH HOLD FOR SELECT repeat('x', 50000)");
    tell_of_hoarding("SELECT 1", declare);
}

#[test]
fn the_definitions_that_savepoints_keep_are_counted() {
    let long = "x".repeat(100_000);
    let create = format!("BEGIN; CREATE TABLE t (id int, body text DEFAULT '{long}')");
    let alter = |it| format!("SAVEPOINT s; ALTER TABLE t ALTER id SET DEFAULT {it}");
    tell_of_hoarding(&create, alter);
}

#[test]
fn a_role_that_fills_the_catalog_puts_off_no_revocation() {
    let mut settings = node::Settings::default();
    settings.sql.max_catalog_bytes = 64 << 10;
    tell_with(settings, &[], async |bank| {
        let mut teller = bank.teller().await;
        let setup = "CREATE ROLE clerk; CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t (id int)";
        teller.run(setup).await.unwrap();
        let mut length = 0;
        for step in (0..16).rev().map(|bit| 1 << bit) {
            let fill = format!("COMMENT ON TABLE t IS '{}'", "x".repeat(length + step));
            length += teller.run(&fill).await.map_or(0, |_| step);
        }
        assert_eq!(state(teller.run("CREATE ROLE other").await), "54000");
        for statement in [
            "REVOKE CONNECT ON DATABASE ledgerline FROM PUBLIC",
            "REVOKE USAGE ON TYPE mood FROM PUBLIC",
            "ALTER DEFAULT PRIVILEGES REVOKE USAGE ON TYPES FROM PUBLIC",
            "ALTER ROLE clerk PASSWORD 'another' VALID UNTIL '2000-01-01'",
            "TRUNCATE accounts",
            "DROP TABLE t",
            "CREATE ROLE other",
        ] {
            teller.run(statement).await.expect(statement);
        }
    });
}

#[test]
fn one_role_leaves_the_others_room_for_their_definitions() {
    let mut settings = node::Settings::default();
    settings.sql.max_catalog_bytes = 1 << 20;
    tell_with(settings, &[], async |bank| {
        let (mut hog, mut again) = (bank.teller().await, bank.teller().await);
        let setup = "CREATE ROLE hog; CREATE ROLE clerk; GRANT CREATE ON SCHEMA public TO PUBLIC";
        hog.run(setup).await.unwrap();
        let create = |name: &str, length| {
            let long = "x".repeat(length);
            format!("CREATE TABLE {name} (id int, body text DEFAULT '{long}')")
        };
        // Each of the two is within the share by itself.
        for (teller, name) in [(&mut hog, "a"), (&mut again, "b")] {
            teller.run("SET ROLE hog").await.unwrap();
            let begun = format!("BEGIN; {}", create(name, 500_000));
            teller.run(&begun).await.unwrap();
        }
        hog.run("COMMIT").await.unwrap();
        assert_eq!(state(again.run("COMMIT").await), "54000");

        for bit in (0..20).rev() {
            drop(hog.run(&create(&format!("t{bit}"), 1 << bit)).await);
        }
        assert_eq!(state(hog.run(&create("more", 2000)).await), "54000");
        again.run("SET ROLE clerk").await.unwrap();
        again.run(&create("clerks", 50_000)).await.unwrap();
        let smaller = format!("DROP TABLE a; {}", create("c", 10));
        hog.run(&smaller).await.unwrap();
    });
}

#[test]
fn idle_databases_are_forgotten_only_while_their_definitions_together_pass_the_bound() {
    let mut settings = node::Settings::default();
    settings.sql.max_catalog_bytes = 1 << 20;
    tell_with(settings, &[], async |bank| {
        let mut teller = bank.teller().await;
        teller.run("CREATE DATABASE shop").await.unwrap();
        let mut shop = bank.cluster.connect_to(0, "shop").await.unwrap();
        let create = |name, length| {
            let long = "x".repeat(length);
            format!("CREATE TABLE {name} (id int, body text DEFAULT '{long}')")
        };
        shop.execute(&create("a", 700_000)).await.unwrap();
        for (name, length, is_forgotten) in [("b", 1, false), ("c", 500_000, true)] {
            teller.run(&create(name, length)).await.unwrap();
            shop.execute("SELECT 1").await.unwrap();
            teller.run("SELECT 1").await.unwrap();
            bank.sim.sleep(15 * SECOND).await;
            let loads = count_sent(&bank.cluster, &bank.cluster.coordinators[0], Method::Read);
            shop.execute("SELECT 1").await.unwrap();
            assert_eq!(loads.get() > 0, is_forgotten);
        }
    });
}

#[test]
fn a_cached_plan_does_not_keep_an_old_catalog_for_ever() {
    tell(async |bank| {
        let (mut old, mut teller) = (bank.teller().await, bank.teller().await);
        old.run("BEGIN; SELECT 1 + 1").await.unwrap();
        for (changes, is_forgotten) in [(1, false), (10, true)] {
            for number in 0..changes {
                let comment = format!("COMMENT ON TABLE accounts IS '{changes}, {number}'");
                teller.run(&comment).await.unwrap();
                teller.run("SELECT 1").await.unwrap();
            }
            let loads = count_sent(&bank.cluster, &bank.cluster.coordinators[0], Method::Read);
            old.run("SELECT 1 + 1").await.unwrap();
            assert_eq!(loads.get() > 0, is_forgotten);
        }
    });
}

#[test]
fn rows_that_are_held_back_in_case_of_a_restart_leave_memory_for_a_sort() {
    let mut settings = node::Settings::default();
    (settings.sql.max_all_held_bytes, settings.sql.max_batch_rows) = (16 << 20, 16);
    tell_with(settings, &[], async |bank| {
        let setup = "CREATE TABLE t (id int PRIMARY KEY, n int); \
                     INSERT INTO t SELECT g, 4000 FROM generate_series(1, 200) g";
        bank.teller().await.run(setup).await.unwrap();
        let _holder = bank.holder("UPDATE t SET n = 0 WHERE id = 200").await;
        let mut readers = Vec::new();
        for _ in 0..24 {
            readers.push(bank.holder("SELECT 1").await);
        }
        let lock = "SELECT repeat('x', n) FROM t ORDER BY id FOR SHARE";
        let reading = join_all(readers.iter_mut().map(|it| it.run(lock)));
        let _waiting = bank.stalled(SECOND, reading).await;
        let sort = "SELECT count(*) FROM (SELECT repeat('x', n) || id FROM t, generate_series(1, 6) \
                    ORDER BY 1 OFFSET 1) s";
        bank.holder(sort).await;
    });
}

#[test]
fn a_wide_row_is_read_while_costly_scans_of_another_go_on() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let setup = "CREATE TABLE a (id int PRIMARY KEY, body text); \
                     CREATE TABLE b (id int PRIMARY KEY, body text); \
                     INSERT INTO a VALUES (1, repeat('x', 3000000)); INSERT INTO b TABLE a";
        teller.run(setup).await.unwrap();
        bank.settled().await;
        let mut scanners = join_all((0..4).map(|_| bank.teller())).await;
        bank.sim.set_computing(Computing {
            unit_of_effort: Duration::from_nanos(10),
            ..Computing::default()
        });
        let costly = vec!["octet_length(repeat(body, 5))"; 40].join(" + ");
        let scan = format!("SELECT count(*) FROM a WHERE {costly} > 0");
        let scans = join_all(scanners.iter_mut().map(|it| it.run(&scan)));
        let _scanning = bank.stalled(2 * SECOND, scans).await;
        let read = teller.run("SELECT octet_length(body) FROM b");
        bank.within(SECOND, read).await.unwrap();
    });
}

#[test]
fn a_scan_keeps_only_a_few_wide_pages_waiting_however_many_shards_it_reads() {
    let sim = Sim::new(0);
    sim.run(async {
        let mut layout = Layout {
            shards: 24,
            ..Layout::default()
        };
        layout.settings.sql.max_held_bytes = 320 << 20;
        let cluster = Cluster::start(&sim, &layout).await;
        let mut client = cluster.connect(0).await.unwrap();
        let setup = "CREATE TABLE t (id int PRIMARY KEY); \
                     INSERT INTO t SELECT generate_series(1, 30)";
        client.execute(setup).await.unwrap();
        let scans = count_sent(&cluster, &cluster.coordinators[0], Method::Scan);
        let declare =
            "BEGIN; DECLARE c CURSOR FOR SELECT id, array_fill(true, ARRAY[1000000]) FROM t";
        client.execute(declare).await.unwrap();
        let mut ids = Vec::new();
        for _ in 0..30 {
            let mut reply = client.execute("FETCH c").await.unwrap();
            ids.push(reply.rows[0].remove(0).unwrap().parse::<u32>().unwrap());
            sim.sleep(SECOND).await;
        }
        ids.sort_unstable();
        assert!(ids.into_iter().eq(1..=30));
        assert!(scans.get() > 30 + 12, "pages were kept, not read again");
    });
}

#[test]
fn a_large_update_of_rows_that_a_subquery_locks_streams_and_is_not_shown_its_own_changes() {
    let mut settings = node::Settings::default();
    settings.sql.max_held_bytes = 16 << 20;
    tell_with(settings, &["hold-back-to-the-end"], async |bank| {
        let mut teller = bank.teller().await;
        let fill = "body = repeat('x', 14000) || jobs.id";
        for statement in [
            "CREATE TABLE jobs (id int PRIMARY KEY, n int, body text)",
            "INSERT INTO jobs SELECT g, 0, '' FROM generate_series(1, 1500) g",
            &format!(
                "WITH old AS (SELECT id, n FROM jobs ORDER BY id FOR UPDATE) \
                 UPDATE jobs SET n = old.n + 1, {fill} FROM old WHERE jobs.id = old.id % 1500 + 1"
            ),
            "UPDATE jobs SET body = ''",
            &format!(
                "UPDATE jobs SET n = n + 1, {fill} WHERE id IN (SELECT id FROM jobs FOR UPDATE)"
            ),
        ] {
            teller.run(statement).await.expect(statement);
        }
        let count = "SELECT count(*) FROM jobs WHERE n = 2 AND length(body) > 14000";
        assert_eq!(teller.run(count).await.unwrap().integers(), [[1500]]);
    });
}

/// Each statement locks rows that it has already changed, and must give what it does when it is
/// small, and so holds all of its changes back.
#[test]
fn a_large_write_streams_wherever_its_locking_clause_is() {
    let mut settings = node::Settings::default();
    settings.sql.max_held_bytes = 4 << 20;
    settings.sql.max_batch_rows = 16;
    let planted = ["hold-back-to-the-end", "lock-own-changes"];
    tell_with(settings, &planted, async |bank| {
        let mut teller = bank.teller().await;
        let schema = "CREATE TABLE jobs (id int PRIMARY KEY, n int, body text); \
                      INSERT INTO jobs SELECT g, g, '' FROM generate_series(1, 400) g";
        teller.run(schema).await.unwrap();
        let old = "(SELECT id % 400 + 1 AS id, n FROM jobs ORDER BY jobs.id FOR UPDATE) old";
        let writes = [
            format!("UPDATE jobs SET n = old.n, body = BODY FROM {old} WHERE jobs.id = old.id"),
            "UPDATE jobs SET body = BODY, \
             n = (SELECT n FROM jobs j WHERE j.id = 401 - jobs.id FOR KEY SHARE)"
                .to_owned(),
            format!(
                "INSERT INTO jobs SELECT id, n, BODY FROM {old} \
                 ON CONFLICT (id) DO UPDATE SET n = excluded.n, body = excluded.body"
            ),
            "INSERT INTO jobs SELECT id + 400, \
             (SELECT n + 1 FROM jobs j WHERE j.id = jobs.id + 300 FOR SHARE), BODY FROM jobs"
                .to_owned(),
            format!(
                "MERGE INTO jobs USING {old} ON jobs.id = old.id WHEN MATCHED AND old.n % 9 = 0 \
                 THEN DELETE WHEN MATCHED THEN UPDATE SET n = old.n, body = BODY"
            ),
            "WITH new AS (UPDATE jobs SET n = -n, body = BODY RETURNING id) \
             INSERT INTO jobs SELECT -id, (SELECT n FROM jobs WHERE id = new.id FOR UPDATE) FROM new"
                .to_owned(),
        ];
        let levels = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"];
        for (write, level) in writes.iter().zip(levels.iter().cycle()) {
            let mut outcomes = Vec::new();
            for body in ["''", "repeat('x', 14000)"] {
                let write = write.replace("BODY", body);
                let begin = format!("BEGIN ISOLATION LEVEL {level}");
                teller.run(&begin).await.unwrap();
                teller.run(&write).await.expect(&write);
                let rows = teller.run("SELECT id, coalesce(n, 0) FROM jobs ORDER BY id");
                outcomes.push(rows.await.unwrap().integers());
                teller.run("ROLLBACK").await.unwrap();
            }
            assert_eq!(outcomes[0], outcomes[1], "{write}");
        }
    });
}

#[test]
fn a_large_write_reads_its_with_queries_no_further_than_it_needs() {
    let mut settings = node::Settings::default();
    settings.sql.max_held_bytes = 4 << 20;
    tell_with(settings, &[], async |bank| {
        let (mut teller, mut bystander) = (bank.teller().await, bank.teller().await);
        let schema = "CREATE TABLE jobs (id int PRIMARY KEY, n int, body text); CREATE SEQUENCE s; \
                      INSERT INTO jobs SELECT g, g, '' FROM generate_series(1, 100) g";
        teller.run(schema).await.unwrap();
        let hold = "BEGIN; SELECT FROM jobs WHERE id = 100 FOR UPDATE";
        bystander.run(hold).await.unwrap();
        let update = "SET lock_timeout = '1s'; \
                      WITH drawn AS (SELECT nextval('s') FROM generate_series(1, 50)), \
                      locked AS (SELECT id FROM jobs ORDER BY id FOR UPDATE) \
                      UPDATE jobs SET n = (TABLE drawn LIMIT 1), body = repeat('x', 28000) \
                      WHERE id IN (TABLE locked LIMIT 90); SELECT currval('s')";
        assert_eq!(teller.run(update).await.unwrap().integers(), [[1]]);
    });
}

#[test]
fn a_large_write_that_begins_again_still_streams() {
    let mut settings = node::Settings::default();
    settings.sql.max_held_bytes = 4 << 20;
    settings.sql.max_batch_rows = 16;
    tell_with(settings, &["count-undone-writes"], async |bank| {
        let (mut teller, mut mover) = (bank.teller().await, bank.teller().await);
        let schema = "CREATE TABLE jobs (id int PRIMARY KEY, n int, body text); \
                      INSERT INTO jobs SELECT g, g, '' FROM generate_series(1, 400) g";
        teller.run(schema).await.unwrap();
        let begin = "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1";
        teller.run(begin).await.unwrap();
        let update = "UPDATE jobs SET body = repeat('x', 14000) \
                      FROM (SELECT id FROM jobs FOR UPDATE) old \
                      WHERE old.id = jobs.id";
        let moving = "BEGIN; UPDATE jobs SET id = 0 WHERE id = 200; SELECT pg_sleep(5); COMMIT";
        let (moved, updated) = join(mover.run(moving), async {
            teller.run("SELECT pg_sleep(1)").await.unwrap();
            teller.run(update).await
        })
        .await;
        moved.and(updated).unwrap();
        let count = "SELECT count(*) FROM jobs WHERE body <> ''";
        assert_eq!(teller.run(count).await.unwrap().integers(), [[400]]);
    });
}

#[test]
fn large_writes_that_wait_for_locks_have_a_bound_that_small_ones_pass() {
    let mut settings = node::Settings::default();
    settings.shard.max_waiting_bytes = 5_000_000;
    tell_with(settings, &[], async |bank| {
        let mut holder = bank.teller().await;
        let table = "CREATE TABLE t (id bigint PRIMARY KEY, body text); INSERT INTO t VALUES (bob)";
        holder.run(table).await.unwrap();
        let write = |bytes: usize| async move {
            let mut writer = bank.teller().await;
            let update = format!("UPDATE t SET body = '{}' WHERE id = bob", "x".repeat(bytes));
            writer.run(&update).await
        };
        // The second round finds that the first has given all of its room back.
        for _ in 0..2 {
            holder.run("BEGIN; DELETE FROM t").await.unwrap();
            let mut waiters = Vec::new();
            for bytes in [2_000_000, 2_000_000, 1_000_000, 1_000_000] {
                waiters.push(bank.stalled(SECOND, write(bytes)).await);
            }
            let refused = bank.sim.host().timeout(SECOND, write(2_000_000)).await;
            assert_eq!(state(refused.unwrap()), "53200");
            holder.run("ROLLBACK").await.unwrap();
            assert!(join_all(waiters).await.iter().all(Result::is_ok));
        }
    });
}

#[test]
fn a_range_whose_end_is_longer_than_any_key_is_sent_short_and_finds_the_same_rows() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let table = "CREATE TABLE t (k text PRIMARY KEY); \
                     INSERT INTO t VALUES ('a'), ('k'), (repeat('k', 8000)), ('kl'), ('z')";
        teller.run(table).await.unwrap();
        let long = types::Value::Text("k".repeat(1 << 20).into());
        let from = std::ops::Bound::Excluded(&long);
        let span = types::key::span(base::TableId(1), &[], from, from);
        assert!(span.start.len() + span.end.len() < 100_000);
        for (how, count) in [("<", 3), ("<=", 3), (">", 2), (">=", 2)] {
            let query = format!("SELECT count(*) FROM t WHERE k {how} repeat('k', 100000)");
            assert_eq!(teller.run(&query).await.unwrap().integers(), [[count]]);
        }
    });
}

#[test]
fn the_text_of_a_huge_row_is_written_and_moved_a_slice_at_a_time() {
    let sim = simhost::Sim::new(0);
    let (host, longest) = (sim.host(), Cell::new(0));
    let value = types::Value::Text("x".repeat(16 << 20).into());
    let writing = host.contain(async {
        let (mut out, style) = (Vec::new(), Default::default());
        for _ in 0..4 {
            let (ty, format) = (types::Type::Text, types::wire::Format::Text);
            types::wire::write(&value, ty, format, &style, &mut out);
        }
        out
    });
    let mut writing = std::pin::pin!(writing);
    let (out, effort) = sim.run(async {
        let all = Effort::from_now();
        let measured = std::future::poll_fn(|context| {
            let (effort, poll) = (Effort::from_now(), writing.as_mut().poll(context));
            longest.set(longest.get().max(effort.spent()));
            poll
        });
        (measured.await.unwrap(), all.spent())
    });
    assert!(out == vec![b'x'; 64 << 20]);
    assert!(effort > 64 << 20, "moving the buffer was not counted");
    assert!(longest.get() <= 4 * SLICE, "{}", longest.get());
}

#[test]
fn long_lists_of_privileges_heed_a_timeout_and_are_never_cut_short() {
    let grants = |count| {
        format!(
            "SELECT count(*) FROM aclexplode(array_fill('=arwdDxt/ledgerline'::text, ARRAY[{count}]))"
        )
    };
    let words = "SELECT has_table_privilege('accounts', repeat('select,', 200000) || 'select')";
    tell(async |bank| {
        let mut teller = bank.teller().await;
        assert_eq!(teller.run(&grants(3)).await.unwrap().integers(), [[21]]);
        assert_eq!(state(teller.run(&grants(250_000)).await), "54000");
        bank.sim.set_computing(Computing {
            unit_of_effort: Duration::from_nanos(1),
            ..Default::default()
        });
        teller.run("SET statement_timeout = 50").await.unwrap();
        for statement in [&grants(250_000), words] {
            assert_eq!(state(teller.run(statement).await), "57014", "{statement}");
        }
    });
}

#[test]
fn names_that_are_long_or_many_heed_a_timeout() {
    let names = "generate_series(1, 300) g, (SELECT repeat('a', 2000000) x OFFSET 0) s";
    for statement in [
        &format!("SELECT count(current_setting(CASE WHEN g > 0 THEN x END, true)) FROM {names}"),
        "SELECT array_fill(23::oid, ARRAY[500000])::regtype[] IS NULL",
    ] {
        tell(async |bank| {
            let mut teller = bank.teller().await;
            bank.sim.set_computing(Computing {
                unit_of_effort: Duration::from_nanos(1),
                ..Default::default()
            });
            teller.run("SET statement_timeout = 200").await.unwrap();
            // Only the names take long.
            let unnamed = "SELECT array_fill(23::oid, ARRAY[500000])::bigint[] IS NULL";
            teller.run(unnamed).await.unwrap();
            assert_eq!(state(teller.run(statement).await), "57014", "{statement}");
        });
    }
}

/// An update of Bob's account that takes 5 MB to send.
fn wide_update() -> String {
    let long = "x".repeat(5_000_000);
    format!(
        "UPDATE accounts SET balance = balance + 1 WHERE id = bob AND balance::text <> '{long}'"
    )
}

/// From now on, whatever follows a wide frame on its connection waits with it, as it does on a real
/// one whose receiver has many such frames to read.
fn jam_behind_wide_frames(bank: &Bank) {
    let mut jammed = Vec::new();
    bank.cluster.network.intercept(move |frame| {
        if frame.bytes.len() > 4 << 20 {
            jammed.push(frame.connection);
        }
        match jammed.contains(&frame.connection) {
            true => Fate::Hold,
            false => Fate::Deliver,
        }
    });
}

#[test]
fn a_wide_write_that_is_slow_to_arrive_costs_nobody_a_lock_and_is_not_blamed_for_a_death() {
    tell(async |bank| {
        let (mut writer, mut bystander) = (bank.teller().await, bank.teller().await);
        let before = bank.balances().await;
        let mut holder = bank.teller().await;
        let lock = "BEGIN; SELECT FROM accounts WHERE id = bob FOR UPDATE";
        holder.run(lock).await.unwrap();
        jam_behind_wide_frames(bank);
        let update = wide_update();
        // The last of these ends before the holder commits, since its reads must agree with each other.
        let reads = async {
            let end = bank.sim.host().now() + 3 * SECOND;
            while bank.sim.host().now() < end {
                bank.within(100 * MILLISECOND, bystander.balances()).await;
                bank.sim.sleep(50 * MILLISECOND).await;
            }
        };
        let (writing, ()) = join(bank.stalled(3 * SECOND, writer.run(&update)), reads).await;
        bank.cluster.network.release();
        holder.add(Bob, 10).await.unwrap();
        holder.run("COMMIT").await.unwrap();
        writing.await.unwrap();
        assert_eq!(bank.balances().await, [before[0], before[1] + 11]);
    });
}

#[test]
fn a_wide_write_that_its_rollback_overtakes_changes_nothing() {
    let after = "UPDATE accounts SET balance = balance + 10 WHERE id = bob";
    for first in ["SELECT 1", "SELECT FROM accounts WHERE id = bob FOR UPDATE"] {
        for (before_it_arrives, since) in [
            ("ROLLBACK TO s".to_owned(), format!("{after}; COMMIT")),
            (format!("ROLLBACK TO s; {after}"), "COMMIT".to_owned()),
            (format!("ROLLBACK TO s; {after}; COMMIT"), "SELECT 1".into()),
            ("ROLLBACK".to_owned(), after.to_owned()),
        ] {
            tell(async |bank| {
                let opening = format!("{first}; SAVEPOINT s; SET LOCAL statement_timeout = 200");
                let mut writer = bank.holder(&opening).await;
                jam_behind_wide_frames(bank);
                assert_eq!(state(writer.run(&wide_update()).await), "57014");
                let overtaking = writer.run(&before_it_arrives);
                bank.within(100 * MILLISECOND, overtaking).await.unwrap();
                bank.cluster.network.release();
                bank.sim.sleep(100 * MILLISECOND).await;
                bank.within(2 * SECOND, writer.run(&since)).await.unwrap();
                bank.sim.sleep(3 * SECOND).await;
                assert_eq!(bank.balances().await, [100, 110]);
            });
        }
    }
}

#[test]
fn a_wide_request_goes_round_a_link_that_is_cut() {
    let scan = "SELECT FROM accounts WHERE balance::text <> (SELECT repeat('x', 5000000))";
    for statement in [&wide_update(), scan] {
        tell(async |bank| {
            let mut teller = bank.teller().await;
            teller.run(statement).await.unwrap();
            bank.settled().await;
            (bank.cluster.network).cut(&bank.cluster.coordinators[0], &bank.leader(Bob));
            let answer = bank.within(2 * SECOND, teller.run(statement)).await;
            answer.unwrap();
        });
    }
}

#[test]
fn finding_the_groups_of_a_role_that_has_thousands_heeds_a_timeout() {
    tell(async |bank| {
        let mut teller = bank.teller().await;
        let groups = Vec::from_iter((0..1000).map(|it| format!("group_{it}")));
        let roles = String::from_iter(groups.iter().map(|it| format!("CREATE ROLE {it};")));
        teller.run(&roles).await.unwrap();
        let member = format!("CREATE ROLE member IN ROLE {}", groups.join(", "));
        teller.run(&member).await.unwrap();
        let count = |rows| {
            format!(
                "SELECT count(*) FROM generate_series(1, {rows}) g \
                 WHERE pg_has_role(CASE WHEN g > 0 THEN 'member' END, 'group_999', 'usage')"
            )
        };
        assert_eq!(teller.run(&count(3)).await.unwrap().integers(), [[3]]);
        bank.sim.set_computing(Computing {
            unit_of_effort: Duration::from_nanos(1),
            ..Default::default()
        });
        teller.run("SET statement_timeout = 100").await.unwrap();
        assert_eq!(state(teller.run(&count(2000)).await), "57014");
    });
}

#[test]
fn making_the_key_of_a_long_document_is_paid_for_part_by_part() {
    let document = format!("[{}]", list("null", 100_000));
    let document = types::Value::from(document.parse::<types::json::Jsonb>().unwrap());
    let effort = Effort::from_now();
    types::key::slot(&document);
    assert!(effort.spent() >= (document.size_bytes() + 100_000 * size_of::<types::Value>()) as u64);
}

#[test]
fn dropping_twice_as_many_roles_takes_about_twice_the_effort() {
    tell(async |bank| {
        let (mut teller, mut efforts) = (bank.teller().await, Vec::new());
        for count in [1000, 2000] {
            let names = Vec::from_iter((0..count).map(|it| format!("role_{it}")));
            let roles = String::from_iter(names.iter().map(|it| format!("CREATE ROLE {it};")));
            teller.run(&roles).await.unwrap();
            let (dropping, effort) = (format!("DROP ROLE {}", names.join(",")), Effort::from_now());
            teller.run(&dropping).await.unwrap();
            efforts.push(effort.spent());
        }
        assert!(efforts[1] < 3 * efforts[0], "{efforts:?}");
    });
}

//! A write that a driver, a loop or a row trigger repeats shares its round trips, and has the outcome of the plain way.

use std::cell::Cell;
use std::rc::Rc;

use futures_lite::future::zip;
use sim::{Client, Cluster, Protocol, Request};
use simhost::{Conditions, Fate};

use crate::stage::{Bank, MILLISECOND, Passage, SECOND, tap, tell, tell_catching};

const SCHEMA: &str = "
    CREATE TABLE parents (id bigint PRIMARY KEY, total bigint CHECK (total < 900));
    CREATE TABLE items (id bigint PRIMARY KEY, code bigint UNIQUE, parent bigint REFERENCES parents,
        drawn serial, amount bigint CHECK (amount <> 13));
    CREATE INDEX ON items (amount);
    CREATE TABLE notes (id serial PRIMARY KEY, amount bigint);
    INSERT INTO parents SELECT n, 0 FROM generate_series(0, 38) n";
const RUNS: i64 = 200;

async fn client_of(bank: &Bank<'_>) -> Client {
    let mut db = bank.cluster.connect(0).await.unwrap();
    db.execute(SCHEMA).await.unwrap();
    db
}

/// How many frames with requests the first coordinator sends while `work` runs. Each round trip takes at least one.
async fn frames_during(cluster: &Cluster, work: impl Future) -> usize {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    tap(cluster, &cluster.coordinators[0], move |passages| {
        let asks = passages.iter().any(|it| matches!(it, Passage::Sent(_)));
        counter.set(counter.get() + usize::from(asks));
        Fate::Deliver
    });
    work.await;
    count.get()
}

fn repeated(sql: &str, parameters: impl Fn(i64) -> Vec<i64>) -> Vec<Request> {
    Vec::from_iter((0..RUNS).map(|run| Request::new(sql, parameters(run))))
}

#[test]
fn a_drivers_batch_takes_a_few_round_trips() {
    tell(async |bank| {
        let mut db = client_of(bank).await;
        for sql in [
            "INSERT INTO notes (amount) VALUES ($1) RETURNING id",
            "INSERT INTO items (id, code, parent) VALUES ($1, $1, $1 % 30)",
            "UPDATE items SET amount = $1 + 20 WHERE id = $1",
            "UPDATE parents SET total = total + 1 WHERE id = $1 % 7",
            "INSERT INTO items (id) VALUES ($1 + 100) ON CONFLICT (id) DO UPDATE SET amount = 1",
            "DELETE FROM items WHERE id = $1",
        ] {
            db.execute("BEGIN").await.unwrap();
            let requests = repeated(sql, |run| vec![run]);
            let work = async { db.send(&requests, Protocol::Prepared).await.last().unwrap() };
            let frames = frames_during(&bank.cluster, work).await;
            assert!(frames < 40, "{sql} took {frames}");
            db.execute("COMMIT").await.unwrap();
        }
    });
}

#[test]
fn a_drivers_batch_takes_a_few_round_trips_under_a_statement_timeout() {
    tell(async |bank| {
        let mut db = client_of(bank).await;
        db.execute("BEGIN; SET statement_timeout = '30s'")
            .await
            .unwrap();
        let requests = repeated("INSERT INTO notes (amount) VALUES ($1)", |run| vec![run]);
        let work = async { db.send(&requests, Protocol::Prepared).await.last().unwrap() };
        let frames = frames_during(&bank.cluster, work).await;
        assert!(frames < 40, "it took {frames}");
    });
}

/// Each timeout has the batch given up at another point: in a draw, in a write, or between waves.
#[test]
fn a_batch_that_outlasts_its_share_of_a_timeout_leaves_no_trace() {
    tell(async |bank| {
        let mut db = client_of(bank).await;
        let upsert = "INSERT INTO items (id, code, amount) VALUES ($1 % 5, $1 % 5, 20)
            ON CONFLICT (id) DO UPDATE SET amount = items.amount + 1";
        let requests = &repeated(upsert, |run| vec![run])[..40];
        db.execute("BEGIN").await.unwrap();
        db.send(requests, Protocol::Prepared).await.last().unwrap();
        db.execute("ROLLBACK").await.unwrap();
        (bank.cluster.network).set_conditions(Conditions {
            latency: 2 * MILLISECOND..=2 * MILLISECOND,
            ..Conditions::default()
        });
        for timeout in (100..300).step_by(20) {
            let begin = format!("BEGIN; SELECT 1; SET LOCAL statement_timeout = {timeout}");
            db.execute(&begin).await.unwrap();
            db.send(requests, Protocol::Prepared).await.last().unwrap();
            db.execute("COMMIT").await.unwrap();
            let sum = db.integer("SELECT sum(amount)::bigint FROM items").await;
            assert_eq!(sum, Ok(5 * 27), "{timeout} ms");
            db.execute("DELETE FROM items").await.unwrap();
        }
    });
}

#[test]
fn a_batch_whose_shards_are_silent_times_out_on_time() {
    tell(async |bank| {
        let mut db = client_of(bank).await;
        let requests = repeated("UPDATE parents SET total = 1 WHERE id = $1", |run| {
            vec![run]
        });
        db.execute("BEGIN; SET statement_timeout = '2s'")
            .await
            .unwrap();
        (db.send(&requests[..1], Protocol::Prepared).await.last()).unwrap();
        (bank.cluster.data_nodes.iter()).for_each(|it| bank.cluster.isolate(it));
        let began = bank.sim.now();
        let failure = db
            .send(&requests, Protocol::Prepared)
            .await
            .last()
            .unwrap_err();
        let took = bank.sim.now() - began;
        bank.cluster.heal();
        assert_eq!(failure.state(), Some("57014"));
        assert!(
            (2 * SECOND..2 * SECOND + 100 * MILLISECOND).contains(&took),
            "{took:?}"
        );
    });
}

#[test]
fn each_statement_of_a_drivers_batch_has_its_own_timeout() {
    tell(async |bank| {
        let mut db = client_of(bank).await;
        let upsert =
            "INSERT INTO items (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET amount = $1 + 20";
        let requests = repeated(upsert, |run| vec![run]);
        // The plan is made, and the catalog fetched, before any clock runs.
        (db.send(&requests[..1], Protocol::Prepared).await.last()).unwrap();
        db.execute("BEGIN; SET statement_timeout = 300")
            .await
            .unwrap();
        (bank.cluster.network).set_conditions(Conditions {
            latency: 2 * MILLISECOND..=2 * MILLISECOND,
            ..Conditions::default()
        });
        let began = bank.sim.now();
        db.send(&requests, Protocol::Prepared).await.last().unwrap();
        assert!(bank.sim.now() - began > SECOND);
    });
}

#[test]
fn so_do_loops_and_row_triggers() {
    tell(async |bank| {
        let mut db = client_of(bank).await;
        let triggers = "
            CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN INSERT INTO notes (amount) VALUES (NEW.amount); RETURN NULL; END';
            CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN NEW.amount := extract(year FROM now()); RETURN NEW; END';
            CREATE TRIGGER note AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION note();
            CREATE TRIGGER touch BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION touch()";
        db.execute(triggers).await.unwrap();
        for sql in [
            "DO 'BEGIN FOR n IN 1..200 LOOP INSERT INTO notes (amount) VALUES (n); END LOOP; END'",
            "INSERT INTO items (id) SELECT generate_series(1, 200)",
            "INSERT INTO notes SELECT generate_series(1, 200) ON CONFLICT (id) DO UPDATE SET amount = 0",
        ] {
            let work = async { db.execute(sql).await.unwrap() };
            let frames = frames_during(&bank.cluster, work).await;
            assert!(frames < 60, "{sql} took {frames}");
        }
    });
}

#[test]
fn a_trigger_that_reads_another_table_waits_only_for_its_reads() {
    tell(async |bank| {
        let mut db = client_of(bank).await;
        let trigger = "
            CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN SELECT total INTO NEW.amount FROM parents WHERE id = NEW.id; RETURN NEW; END';
            CREATE TRIGGER look BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION look()";
        db.execute(trigger).await.unwrap();
        let insert = "EXPLAIN ANALYZE INSERT INTO notes SELECT generate_series(1, 30)";
        let account = format!("{:?}", db.execute(insert).await.unwrap().rows);
        assert!(account.contains("\"Round Trips: 31\""), "{account}");
    });
}

/// All that a client can tell of `requests`, if it sends them so many at a time. Its transaction is left open.
async fn outcome_of(db: &mut Client, requests: &[Request], at_a_time: usize) -> Vec<String> {
    let begin = "BEGIN; SELECT setval('items_drawn_seq', 1)";
    db.execute(begin).await.unwrap();
    let mut seen = Vec::new();
    let tables = ["TABLE items ORDER BY id", "TABLE parents ORDER BY id"].map(Request::from);
    let by_index = ["SELECT code, id FROM items WHERE code >= 0 ORDER BY code".into()];
    for some in requests.chunks(at_a_time).chain([&tables[..], &by_index]) {
        let replies = db.send(some, Protocol::Prepared).await;
        seen.extend(replies.succeeded.iter().map(|it| format!("{it:?}")));
        if let Some(failure) = replies.failure {
            seen.push(failure.to_string());
            break;
        }
    }
    seen
}

#[test]
fn a_batch_has_the_outcome_of_its_statements_in_turn() {
    const WRITES: [&str; 9] = [
        "INSERT INTO items (id, code, parent) VALUES ($1, $2 + 40, $2) RETURNING drawn",
        "INSERT INTO items (id, code) VALUES ($1, $2) ON CONFLICT DO NOTHING RETURNING *",
        "INSERT INTO items (id, amount) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET amount = items.amount * 2 + $2 RETURNING *",
        "INSERT INTO items (id, code) VALUES ($1 + 50, $2) ON CONFLICT (code) DO UPDATE SET amount = $1 + 20 RETURNING *",
        "UPDATE items SET code = $2 WHERE id = $1",
        "UPDATE items SET amount = amount + $2, parent = $2 WHERE id = $1 AND amount < 30 RETURNING amount",
        "UPDATE parents SET total = (total * 3 + $2) % 910 WHERE id = $1 % 5 RETURNING total",
        "DELETE FROM items WHERE id IN ($1, $2 + 50) RETURNING code",
        "DELETE FROM items WHERE id = $1 AND $2 > 5",
    ];
    tell_catching(&["let-a-batchs-runs-meet"], async |bank| {
        let (mut db, mut state) = (client_of(bank).await, 1_u64);
        let mut below = |bound: u64| {
            state = state
                .wrapping_mul(6_364_136_223_846_793_005)
                .wrapping_add(1);
            i64::try_from((state >> 33) % bound).unwrap()
        };
        for sql in WRITES.iter().cycle().take(20 * WRITES.len()) {
            let runs = 0..4 + below(8);
            let requests = Vec::from_iter(runs.map(|_| Request::new(*sql, [below(40), below(40)])));
            let in_turn = outcome_of(&mut db, &requests, 1).await;
            db.execute("ROLLBACK").await.unwrap();
            let together = outcome_of(&mut db, &requests, requests.len()).await;
            assert_eq!(together, in_turn, "{requests:?}");
            db.execute("COMMIT").await.unwrap();
        }
    });
}

/// Applications that sort their batches count on this to be free of deadlocks.
#[test]
fn a_batch_that_waits_holds_no_later_row() {
    tell_catching(&["wait-in-a-batch"], async |bank| {
        let mut db = client_of(bank).await;
        let mut holder = bank.cluster.connect(0).await.unwrap();
        let hold = "BEGIN; UPDATE parents SET total = 100 WHERE id = 5";
        holder.execute(hold).await.unwrap();
        db.execute("BEGIN").await.unwrap();
        let double = "UPDATE parents SET total = total * 2 + 1 WHERE id = $1";
        let requests = repeated(double, |run| vec![run]);
        let go_on = async {
            bank.sim.sleep(SECOND / 4).await;
            let later = "SELECT FROM parents WHERE id > 5 FOR UPDATE NOWAIT;
                UPDATE parents SET total = 100 WHERE id > 5; COMMIT";
            holder.execute(later).await.unwrap();
        };
        let (replies, ()) = zip(db.send(&requests, Protocol::Prepared), go_on).await;
        replies.last().unwrap();
        let sum = db.integer("SELECT sum(total)::bigint FROM parents").await;
        assert_eq!(sum, Ok(5 + 34 * 201));
    });
}

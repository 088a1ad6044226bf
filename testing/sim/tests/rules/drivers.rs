//! The short ways are open to every schema and driver. These stories count requests to show it.

use std::cell::RefCell;
use std::rc::Rc;

use futures_util::future::join_all;
use rpc::Method;
use sim::{Client, Cluster, Layout, Protocol, Request};
use simhost::{Fate, Sim};

use crate::stage::{Passage, tap};

const PROTOCOLS: [Protocol; 4] = [
    Protocol::Simple,
    Protocol::Extended,
    Protocol::Prepared,
    Protocol::Binary,
];
const PAYERS: i64 = 8;

/// What the first coordinator sends while `work` runs.
async fn sent_during(cluster: &Cluster, work: impl Future) -> Vec<Passage> {
    let seen = Rc::new(RefCell::new(Vec::new()));
    let record = seen.clone();
    tap(cluster, &cluster.coordinators[0], move |passages| {
        record.borrow_mut().extend_from_slice(passages);
        Fate::Deliver
    });
    work.await;
    seen.take()
}

fn count(passages: &[Passage], method: Method) -> usize {
    let is_it = |passage: &&Passage| **passage == Passage::Sent(method);
    passages.iter().filter(is_it).count()
}

fn tell(story: impl AsyncFnOnce(&Cluster, &mut Client)) {
    let sim = Sim::new(0);
    sim.run(async {
        let cluster = Cluster::start(&sim, &Layout::default()).await;
        story(&cluster, &mut cluster.connect(0).await.unwrap()).await;
    });
}

/// Payers credit account 0 all at once. A `Write` would show that one of them ran as an ordinary
/// transaction, or found the row locked instead of joining its escrow.
fn payments_run_blind_and_side_by_side(columns: &str, key: &str, amount: &str) {
    tell(async |cluster, db| {
        let create = format!("CREATE TABLE a ({columns})");
        db.execute(&create).await.unwrap();
        let mut payers = Vec::new();
        for id in 0..=PAYERS {
            let insert = format!("INSERT INTO a (id, balance) VALUES ({id}, 1000)");
            db.execute(&insert).await.unwrap();
            payers.push(cluster.connect(0).await.unwrap());
        }
        let change = |sign, id, sum| {
            let sql = format!("UPDATE a SET balance = balance {sign} {amount} WHERE {key}");
            Request::new(sql, [id, sum])
        };
        let transfer = |id| {
            vec![
                "BEGIN".into(),
                change('-', id, id),
                change('+', 0, id),
                "COMMIT".into(),
            ]
        };
        let autocommit = |id| vec![change('+', 0, id)];
        for protocol in PROTOCOLS {
            // The first run of each statement makes its plan.
            let rehearsal = [change('-', 99, 1), change('+', 99, 1)];
            db.send(&rehearsal, protocol).await.last().unwrap();
            for payment in [&transfer as &dyn Fn(i64) -> Vec<Request>, &autocommit] {
                let pay = async |(payer, id): (&mut Client, i64)| {
                    payer.send(&payment(id), protocol).await.last().unwrap()
                };
                let sent = sent_during(
                    cluster,
                    join_all(payers.iter_mut().zip(1..=PAYERS).map(pay)),
                )
                .await;
                assert!(
                    count(&sent, Method::Fused) >= PAYERS as usize,
                    "{protocol:?}"
                );
                assert_eq!(count(&sent, Method::Write), 0, "{protocol:?}");
            }
        }
    });
}

#[test]
fn with_integer_money() {
    let columns = "id int PRIMARY KEY, balance int NOT NULL CHECK (balance >= 0)";
    payments_run_blind_and_side_by_side(columns, "id = $1", "$2");
}

#[test]
fn with_decimal_money_and_text_keys() {
    let columns = "id text PRIMARY KEY, balance numeric(18, 2) CHECK (balance BETWEEN 0 AND 1e9)";
    payments_run_blind_and_side_by_side(columns, "id = $1::text", "$2 * 0.25");
}

#[test]
fn with_a_composite_key_and_quoted_literals() {
    let columns = "bank text DEFAULT 'b', id bigint, balance numeric, PRIMARY KEY (bank, id)";
    payments_run_blind_and_side_by_side(columns, "bank = 'b' AND $1 = id", "$2::numeric * '1'");
}

#[test]
fn with_a_check_that_widens_its_column() {
    let columns = "id numeric PRIMARY KEY, balance bigint CHECK (balance >= 0.00)";
    payments_run_blind_and_side_by_side(columns, "id = $1", "$2");
}

#[test]
fn a_statement_that_is_parsed_each_time_asks_the_oracle_no_more_than_a_prepared_one() {
    tell(async |cluster, db| {
        let create =
            "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0), (2, 0)";
        db.execute(create).await.unwrap();
        let read = Request::new("SELECT n FROM t WHERE id = $1", [1]);
        let write = |id| Request::new("UPDATE t SET n = n + 1 WHERE id = $1", [id]);
        let batches = [
            vec![read.clone()],
            vec![write(1), write(2)],
            vec![write(1), read],
            vec!["BEGIN".into(), write(1)],
        ];
        for batch in batches {
            let mut trips = async |protocol| {
                let work = async { db.send(&batch, protocol).await.last().unwrap() };
                let sent = sent_during(cluster, work).await;
                db.execute("COMMIT").await.unwrap();
                count(&sent, Method::Timestamps) + count(&sent, Method::UnconfirmedTimestamps)
            };
            trips(Protocol::Prepared).await;
            let prepared = trips(Protocol::Prepared).await;
            assert_eq!(trips(Protocol::Extended).await, prepared, "{batch:?}");
        }
    });
}

#[test]
fn a_statement_is_never_described_by_a_schema_that_has_been_replaced() {
    let requests = ["SELECT n FROM t WHERE id = $1", "INSERT INTO t VALUES ($1)"];
    for (sql, next) in requests
        .iter()
        .flat_map(|sql| [(sql, "COMMIT"), (sql, "SHOW ALL")])
    {
        tell(async |cluster, db| {
            let mut other = cluster.connect(1).await.unwrap();
            let mut redefine = async |ty| {
                let sql =
                    format!("DROP TABLE IF EXISTS t; CREATE TABLE t (id {ty} PRIMARY KEY, n {ty})");
                other.execute(&sql).await.unwrap();
            };
            let mut run = async |id| {
                let batch = [Request::new(*sql, [id]), next.into()];
                db.send(&batch, Protocol::Extended).await.last()
            };
            redefine("int").await;
            run(1).await.unwrap();
            // By the old schema the parameter would be too large, or the result of another type.
            redefine("bigint").await;
            run(1 << 40).await.unwrap();
            redefine("numeric").await;
            run(2).await.unwrap();
        });
    }
}

#[test]
fn a_statement_that_is_only_parsed_finds_its_table_dropped() {
    tell(async |cluster, db| {
        let sql = "SELECT id FROM t";
        db.execute("CREATE TABLE t (id int PRIMARY KEY)")
            .await
            .unwrap();
        db.parse_only(sql).await.unwrap();
        let mut other = cluster.connect(1).await.unwrap();
        other.execute("DROP TABLE t").await.unwrap();
        assert_eq!(db.parse_only(sql).await.unwrap_err().state(), Some("42P01"));
    });
}

#[test]
fn an_insert_that_is_stamped_with_the_time_runs_blind() {
    tell(async |cluster, db| {
        let columns = "id int PRIMARY KEY, at timestamptz DEFAULT now(), day date";
        db.execute(&format!("CREATE TABLE t ({columns})"))
            .await
            .unwrap();
        let mut ids = 0..;
        let mut insert = || {
            Request::new(
                "INSERT INTO t (id, day) VALUES ($1, CURRENT_DATE)",
                [ids.next().unwrap()],
            )
        };
        for protocol in PROTOCOLS {
            // The first run makes the plan.
            db.send(&[insert()], protocol).await.last().unwrap();
            let work = async { db.send(&[insert()], protocol).await.last().unwrap() };
            let sent = sent_during(cluster, work).await;
            assert_eq!(count(&sent, Method::Fused), 1, "{protocol:?}");
            assert_eq!(count(&sent, Method::Write), 0, "{protocol:?}");
        }
    });
}

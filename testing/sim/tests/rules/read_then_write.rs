//! What the default level's check of later reads costs transactions that read much and then write.
//!
//! They are shaped like sysbench's `oltp_read_write` and TPC-C's new-order, and sent a statement at a time.
//! Run with `--no-capture`, each test prints its figures with the check, and without it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use base::probe;
use futures_util::future::join_all;
use sim::{Client, Cluster, Layout};
use simhost::{Conditions, Fate, Random, Sim};

use crate::stage::{Passage, tap};

const HOP: Duration = Duration::from_millis(4);
const UNCHECKED: &str = "raise-no-fence-on-arrival";
const CROWD: usize = 8;
const ROUNDS: usize = 12;

struct Workload {
    schema: &'static str,
    /// The statements of the transaction with this number, between its BEGIN and its COMMIT.
    statements: fn(&Random, usize) -> Vec<String>,
}

const OLTP_READ_WRITE: Workload = Workload {
    schema: "
        CREATE TABLE sbtest (id int PRIMARY KEY, k int, c text, pad text);
        CREATE INDEX ON sbtest (k);
        INSERT INTO sbtest SELECT id, id, md5(id::text), '' FROM generate_series(1, 10000) id",
    statements: |random, number| {
        let id = || random.within(1..=10_000);
        let range = |(columns, order)| {
            let first = id();
            let last = first + 99;
            format!("SELECT {columns} FROM sbtest WHERE id BETWEEN {first} AND {last} {order}")
        };
        let (order, replaced) = ("ORDER BY c", id());
        let points = [(); 10].map(|()| format!("SELECT c FROM sbtest WHERE id = {}", id()));
        let ranges = [
            ("c", ""),
            ("sum(k)", ""),
            ("c", order),
            ("DISTINCT c", order),
        ]
        .map(range);
        let writes = [
            format!("UPDATE sbtest SET k = k + 1 WHERE id = {}", id()),
            format!("UPDATE sbtest SET c = 'u{number}' WHERE id = {}", id()),
            format!("DELETE FROM sbtest WHERE id = {replaced}"),
            format!(
                "INSERT INTO sbtest VALUES ({replaced}, {}, 'i{number}', '')",
                id()
            ),
        ];
        points.into_iter().chain(ranges).chain(writes).collect()
    },
};

/// Of two warehouses, with ten lines. Each statement is for one row, as in the specification's sample.
const NEW_ORDER: Workload = Workload {
    schema: "
        CREATE TABLE warehouse (w int PRIMARY KEY, tax int);
        CREATE TABLE district (w int, d int, tax int, next_order int, PRIMARY KEY (w, d));
        CREATE TABLE customer (w int, d int, c int, discount int, PRIMARY KEY (w, d, c));
        CREATE TABLE item (i int PRIMARY KEY, price int);
        CREATE TABLE stock (w int, i int, quantity int, PRIMARY KEY (w, i));
        CREATE TABLE orders (o int PRIMARY KEY, w int, d int, c int);
        CREATE TABLE new_order (o int PRIMARY KEY);
        CREATE TABLE order_line (o int, i int, PRIMARY KEY (o, i));
        INSERT INTO warehouse VALUES (1, 5), (2, 7);
        INSERT INTO district SELECT w, d, 3, 1 FROM warehouse, generate_series(1, 10) d;
        INSERT INTO customer SELECT w, d, c, 1 FROM district, generate_series(1, 30) c;
        INSERT INTO item SELECT generate_series(0, 1999), 9;
        INSERT INTO stock SELECT w, i, 99 FROM warehouse, item",
    statements: |random, o| {
        let [w, d, c] = [2, 10, 30].map(|most| random.within(1..=most));
        let district = format!("w = {w} AND d = {d}");
        let line = |place: usize| {
            let i = place * 200 + random.below(200);
            [
                format!("SELECT price FROM item WHERE i = {i}"),
                format!("SELECT quantity FROM stock WHERE w = {w} AND i = {i} FOR UPDATE"),
                format!("UPDATE stock SET quantity = {o} WHERE w = {w} AND i = {i}"),
                format!("INSERT INTO order_line VALUES ({o}, {i})"),
            ]
        };
        let head = [
            format!("SELECT tax FROM warehouse WHERE w = {w}"),
            format!("SELECT discount FROM customer WHERE {district} AND c = {c}"),
            format!("SELECT next_order, tax FROM district WHERE {district} FOR UPDATE"),
            format!("UPDATE district SET next_order = {o} WHERE {district}"),
            format!("INSERT INTO orders VALUES ({o}, {w}, {d}, {c})"),
            format!("INSERT INTO new_order VALUES ({o})"),
        ];
        head.into_iter().chain((0..10).flat_map(line)).collect()
    },
};

#[derive(Debug)]
struct Costs {
    /// One-way hops in sequence, of a transaction that runs alone.
    hops: u32,
    /// The requests and other messages that its coordinator sends for it.
    messages: usize,
    /// How many of [`CROWD`] clients' [`ROUNDS`] transactions each get 40001.
    failures: usize,
}

/// Whether it commits.
async fn transact(client: &mut Client, statements: Vec<String>) -> bool {
    let statements = statements.iter().map(String::as_str);
    for sql in ["BEGIN"].into_iter().chain(statements).chain(["COMMIT"]) {
        if let Err(failure) = client.execute(sql).await {
            assert_eq!(failure.state(), Some("40001"), "{sql}: {failure}");
            client.execute("ROLLBACK").await.unwrap();
            return false;
        }
    }
    true
}

fn measure(workload: &Workload, bug: Option<&'static str>) -> Costs {
    let (sim, random) = (Sim::new(0), Random::new(0));
    let costs = sim.run(async {
        let mut layout = Layout::default();
        // A lease would otherwise lapse between transactions, as it never does under load.
        layout.settings.shard.lease = Duration::from_secs(60);
        let cluster = Cluster::start(&sim, &layout).await;
        let mut client = cluster.connect(0).await.unwrap();
        client.execute(workload.schema).await.unwrap();
        probe::plant(bug);
        let number = Cell::new(0);
        let next = || (workload.statements)(&random, number.replace(number.get() + 1));
        let work = async |_| {
            let (mut client, mut failures) = (cluster.connect(0).await.unwrap(), 0);
            for _ in 0..ROUNDS {
                failures += usize::from(!transact(&mut client, next()).await);
            }
            failures
        };
        let failures = join_all((0..CROWD).map(work)).await.into_iter().sum();
        let messages = count_transactional_messages(&cluster);
        assert!(transact(&mut client, next()).await);
        let messages = messages.get();
        cluster.network.set_conditions(Conditions {
            latency: HOP..=HOP,
            ..Conditions::default()
        });
        for member in cluster.members() {
            member.drive().set_latency(Duration::ZERO..=Duration::ZERO);
        }
        let began = sim.now();
        assert!(transact(&mut client, next()).await);
        Costs {
            hops: (sim.now() - began).div_duration_f64(HOP) as u32,
            messages,
            failures,
        }
    });
    probe::plant(None);
    costs
}

fn count_transactional_messages(cluster: &Cluster) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    tap(cluster, &cluster.coordinators[0], move |passages| {
        let sent = passages.iter().filter(|it| matches!(it, Passage::Sent(_)));
        counter.set(counter.get() + sent.count());
        Fate::Deliver
    });
    count
}

/// The check may add no more than `most`.
fn check(workload: &Workload, most: Costs) {
    let [without, with] = [Some(UNCHECKED), None].map(|bug| measure(workload, bug));
    println!("without the check: {without:?}\nwith it: {with:?}");
    assert!(with.hops <= without.hops + most.hops);
    assert!(with.messages <= without.messages + most.messages);
    assert!(with.failures <= without.failures + most.failures);
}

#[test]
fn checking_later_reads_costs_a_mix_of_point_and_range_reads_little() {
    let most = Costs {
        hops: 2,
        messages: 31,
        failures: 5,
    };
    check(&OLTP_READ_WRITE, most);
}

#[test]
fn checking_later_reads_costs_an_order_no_hop() {
    let most = Costs {
        hops: 0,
        messages: 3,
        failures: 0,
    };
    check(&NEW_ORDER, most);
}

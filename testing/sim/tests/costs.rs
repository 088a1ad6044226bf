//! What each form of transaction costs a busy cluster, in counts that no machine's speed changes.
//!
//! The allocations are those of all the servers and of their simulated disks and network, but not the
//! clients'. A bound leaves about a third to spare, or a tenth for the log, or a fifth for one statement.
//! Lower it when you lower the count.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::join_all;
use sim::{Client, Cluster, Layout, Protocol, Request};
use simhost::Sim;

const CLIENTS: i64 = 256;
const WARM_UP_ROUNDS: i64 = 4;
const ROUNDS: i64 = 8;
const SPAN: Duration = Duration::from_millis(200);
/// The allocations, bytes of log and frames of an idle second, which are charged to no request.
const MAX_UPKEEP: [f64; 3] = [9000.0, 250.0, 380.0];
const ACCOUNTS: &str = "INSERT INTO accounts SELECT generate_series(0, 9999), 1000000";
const RECORD: &str = "INSERT INTO transfers VALUES ($1, 1, 2, 5) ON CONFLICT (id) DO NOTHING";
const DEBIT: &str =
    "UPDATE accounts SET balance = balance - 5 WHERE id = $1 AND balance >= 5 RETURNING balance";
const CREDIT: &str = "UPDATE accounts SET balance = balance + 5 WHERE id = $1 RETURNING balance";
const READ: &str = "SELECT balance FROM accounts WHERE id = $1";
const PAY: &str = "UPDATE accounts SET balance = balance + 5 WHERE id = $1";

/// The round trips of the transaction with this number.
trait Form: Fn(i64) -> Vec<Vec<Request>> + Copy {}

impl<F: Fn(i64) -> Vec<Vec<Request>> + Copy> Form for F {}

#[derive(Clone, Copy)]
enum Commits {
    Logged,
    Carried,
}

/// For each transaction.
#[derive(Debug)]
struct Costs {
    allocations: f64,
    /// In all three copies, the oracle's included.
    log_bytes: f64,
    frames: f64,
}

fn transfer(id: i64, (credit, payee): (&str, i64)) -> Vec<Request> {
    vec![
        Request::new("BEGIN", [0_i64; 0]),
        Request::new(RECORD, [id]),
        Request::new(DEBIT, [id]),
        Request::new(credit, [payee]),
        Request::new("COMMIT", [0_i64; 0]),
    ]
}

async fn run(clients: &mut [Client], form: impl Form, rounds: std::ops::Range<i64>) {
    let work = async |(client, number): (&mut Client, i64)| {
        for trip in rounds
            .clone()
            .flat_map(|round| form(round * CLIENTS + number))
        {
            client.send(&trip, Protocol::Prepared).await.last().unwrap();
        }
    };
    let mut all = pin!(async { join_all(clients.iter_mut().zip(1..).map(&work)).await });
    poll_fn(|context| {
        let mut poll = std::task::Poll::Pending;
        allocation_counter::opt_out(|| poll = all.as_mut().poll(context));
        poll
    })
    .await;
}

/// All that a run of so many rounds costs, with its setting up. It is then `idle` for a while.
/// The figures are allocations, bytes of log, frames, and the bytes that were allocated.
fn totals(load: (impl Form, Commits), rounds: i64, idle: Duration) -> [f64; 4] {
    totals_by_seed(0, load, rounds, idle)
}

fn totals_by_seed(
    seed: u64,
    (form, commits): (impl Form, Commits),
    rounds: i64,
    idle: Duration,
) -> [f64; 4] {
    let (sim, counts) = (Sim::new(seed), Cell::default());
    let story = async {
        let mut layout = Layout {
            shards: 6,
            ..Layout::default()
        };
        layout.settings.sql.templates = engine::Templates::Follow;
        if let Commits::Carried = commits {
            layout.settings.oracle.carried_bytes_per_second = u64::MAX;
        }
        let cluster = Cluster::start(&sim, &layout).await;
        let mut clients = Vec::new();
        for _ in 0..CLIENTS {
            clients.push(cluster.connect(0).await.unwrap());
        }
        for statement in [include_str!("../../../bench/quillpay/schema.sql"), ACCOUNTS] {
            clients[0].execute(statement).await.unwrap();
        }
        run(&mut clients, form, 0..WARM_UP_ROUNDS).await;
        // Each run lasts as long, so that it has the same rounds of upkeep.
        let ends_at = sim.now() + SPAN;
        run(&mut clients, form, WARM_UP_ROUNDS..WARM_UP_ROUNDS + rounds).await;
        assert!(sim.now() < ends_at, "the rounds have outlasted their span");
        sim.sleep(ends_at - sim.now() + idle).await;
        let logged: usize = cluster.members().map(|it| it.drive().logged_bytes()).sum();
        counts.set((logged as u64, cluster.network.frames_sent()));
    };
    let allocated = allocation_counter::measure(|| sim.run(story));
    let (log_bytes, frames) = counts.get();
    [
        allocated.count_total,
        log_bytes,
        frames,
        allocated.bytes_total,
    ]
    .map(|it| it as f64)
}

fn check(form: impl Form, bounds: Costs) {
    check_with(Commits::Logged, form, bounds);
}

fn check_with(commits: Commits, form: impl Form, bounds: Costs) {
    let (before, after) = (
        totals((form, commits), 0, Duration::ZERO),
        totals((form, commits), ROUNDS, Duration::ZERO),
    );
    let [allocations, log_bytes, frames] =
        [0, 1, 2].map(|it| (after[it] - before[it]) / (CLIENTS * ROUNDS) as f64);
    let costs = Costs {
        allocations,
        log_bytes,
        frames,
    };
    println!("{costs:.2?}");
    assert!(
        allocations <= bounds.allocations
            && log_bytes <= bounds.log_bytes
            && frames <= bounds.frames,
        "{costs:.2?} is over {bounds:?}"
    );
}

#[test]
fn a_whole_transfer() {
    check(
        |id| vec![transfer(id, (CREDIT, 5000 + id))],
        Costs {
            allocations: 195.0,
            log_bytes: 680.0,
            frames: 1.5,
        },
    );
}

/// The bound leaves a tenth to spare, which a whole transfer would pass by boxing the future of the plain path too.
#[test]
fn the_bytes_that_a_whole_transfer_allocates() {
    const MOST: f64 = 34_500.0;
    let form = |id| vec![transfer(id, (CREDIT, 5000 + id))];
    let [before, after] =
        [0, ROUNDS].map(|it| totals((form, Commits::Carried), it, Duration::ZERO));
    let bytes = (after[3] - before[3]) / (CLIENTS * ROUNDS) as f64;
    println!("{bytes:.0} bytes");
    assert!(bytes <= MOST, "{bytes:.0} is over {MOST}");
}

#[test]
fn a_whole_transfer_to_a_hot_row() {
    check(
        |id| vec![transfer(id, (PAY, 0))],
        Costs {
            allocations: 225.0,
            log_bytes: 745.0,
            frames: 1.4,
        },
    );
}

#[test]
fn a_transfer_that_comes_a_statement_at_a_time() {
    let form = |id| {
        Vec::from_iter(
            transfer(id, (CREDIT, 5000 + id))
                .into_iter()
                .map(|it| vec![it]),
        )
    };
    check(
        form,
        Costs {
            allocations: 390.0,
            log_bytes: 690.0,
            frames: 4.4,
        },
    );
}

#[test]
fn a_carried_whole_transfer() {
    check_with(
        Commits::Carried,
        |id| vec![transfer(id, (CREDIT, 5000 + id))],
        Costs {
            allocations: 150.0,
            log_bytes: 1140.0,
            frames: 0.85,
        },
    );
}

#[test]
fn a_carried_transfer_that_comes_a_statement_at_a_time() {
    let form = |id| {
        let statements = transfer(id, (CREDIT, 5000 + id)).into_iter();
        statements.map(|it| vec![it]).collect()
    };
    check_with(
        Commits::Carried,
        form,
        Costs {
            allocations: 295.0,
            log_bytes: 1140.0,
            frames: 2.3,
        },
    );
}

#[test]
fn a_point_read() {
    let form = |id| vec![vec![Request::new(READ, [id])]];
    check(
        form,
        Costs {
            allocations: 41.0,
            log_bytes: 1.0,
            frames: 0.45,
        },
    );
}

/// Bounds the allocations of one more statement in an open block, and their bytes. Those are mostly its
/// boxed futures, so this fails when a rare path is awaited in place and swells the future of every statement.
fn check_statement(begin: &'static str, sql: &'static str, most: [f64; 2]) {
    const FURTHER: i64 = 2;
    let block_of = |count: i64| {
        move |id: i64| {
            let statements = (0..count).map(|place| Request::new(sql, [id + place * 3100]));
            let [begin, end] = [begin, "ROLLBACK"].map(|it| Request::new(it, [0_i64; 0]));
            let requests = [begin].into_iter().chain(statements).chain([end]);
            Vec::from_iter(requests.map(|it| vec![it]))
        }
    };
    let [few, more] =
        [1, 1 + FURTHER].map(|it| totals((block_of(it), Commits::Logged), ROUNDS, Duration::ZERO));
    let count = (CLIENTS * (WARM_UP_ROUNDS + ROUNDS) * FURTHER) as f64;
    let costs = [0, 3].map(|it| (more[it] - few[it]) / count);
    println!("{sql}: {costs:.1?}");
    assert!(
        costs[0] <= most[0] && costs[1] <= most[1],
        "{costs:.1?} is over {most:?}"
    );
}

#[test]
fn a_further_read_by_key() {
    check_statement("BEGIN", READ, [31.0, 22_000.0]);
}

/// A range asks every shard for a page, so it costs as much as several reads by key.
#[test]
fn a_further_short_range() {
    let sql = "SELECT balance FROM accounts WHERE id BETWEEN $1 AND $1 + 99";
    check_statement("BEGIN", sql, [565.0, 145_000.0]);
}

#[test]
fn a_further_update_by_key() {
    check_statement("BEGIN", PAY, [42.0, 25_000.0]);
}

#[test]
fn a_further_insert() {
    let sql = "INSERT INTO transfers VALUES ($1, 1, 2, 5)";
    check_statement("BEGIN", sql, [37.0, 25_000.0]);
}

#[test]
fn a_further_lock_by_key_at_read_committed() {
    let sql = "SELECT balance FROM accounts WHERE id = $1 FOR UPDATE";
    check_statement(
        "BEGIN ISOLATION LEVEL READ COMMITTED",
        sql,
        [70.0, 35_000.0],
    );
}

/// The mean allocations, bytes of log and frames of these seconds after the load has ended.
fn upkeep(seed: u64, [from, to]: [u64; 2]) -> [f64; 3] {
    let form = |id| vec![transfer(id, (CREDIT, 5000 + id))];
    let [before, after] = [from, to]
        .map(|idle| totals_by_seed(seed, (form, Commits::Logged), 0, Duration::from_secs(idle)));
    [0, 1, 2].map(|it| (after[it] - before[it]) / (to - from) as f64)
}

/// These seconds include one burst of allocations, at about the tenth, whose size depends on the seed.
#[test]
fn an_idle_second() {
    let upkeep = upkeep(0, [2, 12]);
    println!("upkeep: {upkeep:?}");
    assert!((0..3).all(|it| upkeep[it] <= MAX_UPKEEP[it]), "{upkeep:?}");
}

/// Before that burst the seed hardly matters, so the bound on allocations leaves only a seventh to spare.
#[test]
fn a_steady_idle_second_with_any_seed() {
    const MOST: [f64; 3] = [7600.0, MAX_UPKEEP[1], MAX_UPKEEP[2]];
    // A process's first run also fills its static tables, which would be subtracted from the second's count.
    upkeep(0, [0, 1]);
    for seed in 0..6 {
        let upkeep = upkeep(seed, [2, 8]);
        println!("upkeep with seed {seed}: {upkeep:?}");
        assert!((0..3).all(|it| upkeep[it] <= MOST[it]), "{upkeep:?}");
    }
}

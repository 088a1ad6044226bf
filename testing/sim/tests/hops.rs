//! How many one-way hops, in sequence, each form of transaction takes. The client's are included.
//!
//! Every link is given the same delay and the disks none, so a transaction's latency is its count.

use std::time::Duration;

use futures_util::future::join_all;
use sim::{Client, Cluster, Layout, Protocol, Request};
use simhost::{Conditions, Sim};

const HOP: Duration = Duration::from_millis(4);
const RUNS: i64 = 9;
const SCHEMA: [&str; 7] = [
    include_str!("../../../bench/quillpay/schema.sql"),
    include_str!("../../../bench/quillpay/ledger.sql"),
    include_str!("../../../bench/quillpay/ledger-cached.sql"),
    include_str!("../../../bench/quillpay/wallet.sql"),
    include_str!("../../../bench/quillpay/function.sql"),
    "INSERT INTO accounts SELECT generate_series(1, 1000), 1000000",
    WALLETS,
];
/// Another application's schema, with all that such tables usually have.
const WALLETS: &str = "
    CREATE TABLE wallets (id bigint PRIMARY KEY, cents numeric(20, 2) NOT NULL CHECK (cents >= 0),
        state text NOT NULL DEFAULT 'open', version int NOT NULL DEFAULT 0, updated timestamptz);
    CREATE TABLE payments (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), request bigint UNIQUE,
        payer bigint REFERENCES wallets, payee bigint REFERENCES wallets, cents numeric,
        created timestamptz DEFAULT now());
    CREATE INDEX ON payments (payer, created);
    CREATE TABLE totals (id bigint PRIMARY KEY, cents numeric);
    INSERT INTO wallets SELECT generate_series(1, 1000), 1000000;
    INSERT INTO totals SELECT generate_series(1, 1000), 0";

// In these, `$1` and `$2` are accounts, and `$3` is a new id.
const BEGIN: &str = "BEGIN";
const BEGIN_READ_COMMITTED: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";
const READ: &str = "SELECT balance FROM accounts WHERE id = $1";
const READ_PAYEE: &str = "SELECT balance FROM accounts WHERE id = $2";
const COUNT: &str = "SELECT count(*) FROM totals WHERE id < 9";
const DEBIT: &str = "UPDATE accounts SET balance = balance - 5 WHERE id = $1";
const CREDIT: &str = "UPDATE accounts SET balance = balance + 5 WHERE id = $2";
const RECORD: &str = "INSERT INTO transfers VALUES ($3, $1, $2, 5)";
const COMMIT: &str = "COMMIT";
const GUARDED: [&str; 5] = [
    BEGIN_READ_COMMITTED,
    "INSERT INTO transfers VALUES ($3, $1, $2, 5) ON CONFLICT (id) DO NOTHING",
    "UPDATE accounts SET balance = balance - 5 WHERE id = $1 AND balance >= 5 RETURNING balance",
    "UPDATE accounts SET balance = balance + 5 WHERE id = $2 RETURNING *",
    COMMIT,
];
const IDEMPOTENT: &str = "WITH request AS (
        INSERT INTO transfers VALUES ($3, $1, $2, 5) ON CONFLICT DO NOTHING RETURNING id
    ), debit AS (
        UPDATE accounts SET balance = balance - 5 WHERE id = $1 AND EXISTS (SELECT FROM request)
        RETURNING balance
    )
    UPDATE accounts SET balance = balance + 5 WHERE id = $2 AND EXISTS (SELECT FROM debit)
    RETURNING balance";
const ENTRIES: &str = "INSERT INTO entries (transfer, account, amount) \
                       VALUES ($3, $1, -5), ($3, $2, 5) RETURNING id";
const ORM: [&str; 7] = [
    BEGIN_READ_COMMITTED,
    "SELECT balance FROM accounts WHERE id = $1 FOR UPDATE",
    "SELECT balance FROM accounts WHERE id = $2 FOR UPDATE",
    "UPDATE accounts SET balance = 7000 WHERE id = $1",
    "UPDATE accounts SET balance = 9000 WHERE id = $2",
    RECORD,
    COMMIT,
];

#[derive(Clone, Copy)]
enum Pace {
    Whole,
    OneAtATime,
}

/// Each form, with its hops.
const TABLE: [(&str, &[&str], Pace, u32); 16] = [
    ("point read", &[READ], Pace::Whole, 4),
    ("one update", &[DEBIT], Pace::Whole, 9),
    (
        "pipelined",
        &[BEGIN, DEBIT, CREDIT, RECORD, COMMIT],
        Pace::Whole,
        9,
    ),
    ("guarded", &GUARDED, Pace::Whole, 9),
    ("idempotent", &[IDEMPOTENT], Pace::Whole, 9),
    (
        "function",
        &["SELECT transfer($3, $1, $2, 5)"],
        Pace::Whole,
        9,
    ),
    (
        "interactive",
        &[BEGIN, DEBIT, CREDIT, RECORD, COMMIT],
        Pace::OneAtATime,
        25,
    ),
    (
        "interactive at READ COMMITTED",
        &[BEGIN_READ_COMMITTED, DEBIT, CREDIT, RECORD, COMMIT],
        Pace::OneAtATime,
        23,
    ),
    ("orm", &ORM, Pace::OneAtATime, 31),
    (
        "orm at the default level",
        &[BEGIN, ORM[1], ORM[2], ORM[3], ORM[4], RECORD, COMMIT],
        Pace::OneAtATime,
        33,
    ),
    (
        "reading back a locked row",
        &[BEGIN, DEBIT, READ, COMMIT],
        Pace::OneAtATime,
        21,
    ),
    (
        "the same at READ COMMITTED",
        &[BEGIN_READ_COMMITTED, DEBIT, READ, COMMIT],
        Pace::OneAtATime,
        19,
    ),
    (
        "a read before a lock",
        &[BEGIN, READ_PAYEE, DEBIT, COMMIT],
        Pace::OneAtATime,
        21,
    ),
    (
        "a later read by key",
        &[BEGIN, READ_PAYEE, READ, DEBIT, COMMIT],
        Pace::OneAtATime,
        25,
    ),
    (
        "a later scan",
        &[BEGIN, READ_PAYEE, COUNT, DEBIT, COMMIT],
        Pace::OneAtATime,
        27,
    ),
    (
        "a read behind a lock",
        &[BEGIN, DEBIT, READ_PAYEE, COMMIT],
        Pace::OneAtATime,
        21,
    ),
];

/// The statement with only the parameters that it uses, renumbered.
fn request(sql: &str, values: [i64; 3]) -> Request {
    let (mut sql, mut used) = (sql.to_owned(), Vec::new());
    for (number, value) in (1..).zip(values) {
        if sql.contains(&format!("${number}")) {
            used.push(value);
            sql = sql.replace(&format!("${number}"), &format!("${}", used.len()));
        }
    }
    Request::new(sql, used)
}

async fn run(client: &mut Client, requests: &[Request], pace: Pace, protocol: Protocol) {
    let length = match pace {
        Pace::Whole => requests.len(),
        Pace::OneAtATime => 1,
    };
    for batch in requests.chunks(length) {
        client.send(batch, protocol).await.last().unwrap();
    }
}

async fn start(sim: &Sim) -> Cluster {
    start_carrying(sim, 0).await
}

async fn start_carrying(sim: &Sim, bytes_per_second: u64) -> Cluster {
    let mut layout = Layout {
        shards: 6,
        ..Layout::default()
    };
    layout.settings.oracle.carried_bytes_per_second = bytes_per_second;
    // A lease would otherwise lapse between runs, as it never does under load.
    layout.settings.shard.lease = Duration::from_secs(60);
    let cluster = Cluster::start(sim, &layout).await;
    let mut client = cluster.connect(0).await.unwrap();
    client.execute(&SCHEMA.join(";")).await.unwrap();
    cluster.network.set_conditions(Conditions {
        latency: HOP..=HOP,
        ..Conditions::default()
    });
    for member in cluster.members() {
        member.drive().set_latency(Duration::ZERO..=Duration::ZERO);
    }
    cluster
}

/// The least of several runs. The first also makes the plans, and others may renew a lease.
fn hops(statements: &[&str], pace: Pace, protocol: Protocol) -> u32 {
    hops_after(20 * HOP, statements, pace, protocol)
}

/// The same, if the coordinator has had nothing to do for as long as `pause`.
fn hops_after(pause: Duration, statements: &[&str], pace: Pace, protocol: Protocol) -> u32 {
    hops_carrying(0, pause, statements, (pace, protocol))
}

fn hops_carrying(
    bytes_per_second: u64,
    pause: Duration,
    statements: &[&str],
    (pace, protocol): (Pace, Protocol),
) -> u32 {
    let sim = Sim::new(0);
    sim.run(async {
        let cluster = start_carrying(&sim, bytes_per_second).await;
        let mut client = cluster.connect(0).await.unwrap();
        let mut counts = Vec::new();
        for id in 1..=RUNS {
            let requests = statements.iter().map(|it| request(it, [id, 500 + id, id]));
            sim.sleep(pause).await;
            let began = sim.now();
            run(&mut client, &Vec::from_iter(requests), pace, protocol).await;
            counts.push((sim.now() - began).div_duration_f64(HOP) as u32);
        }
        counts.into_iter().min().unwrap()
    })
}

/// At READ COMMITTED, a statement that is parsed in a running transaction asks the oracle which
/// schema to describe it by. BEGIN, COMMIT and the first statement need not.
fn hops_to_describe(statements: &[&str], pace: Pace, protocol: Protocol) -> u32 {
    match (statements[0], pace, protocol) {
        (BEGIN_READ_COMMITTED, Pace::OneAtATime, Protocol::Extended) => {
            2 * (statements.len() as u32 - 3)
        }
        _ => 0,
    }
}

#[test]
fn each_form_takes_its_hops_however_a_driver_sends_it() {
    let mut wrong = Vec::new();
    for (name, statements, pace, expected) in TABLE {
        for protocol in [Protocol::Prepared, Protocol::Extended, Protocol::Simple] {
            let found = hops(statements, pace, protocol);
            let expected = expected + hops_to_describe(statements, pace, protocol);
            if found != expected {
                wrong.push(format!("{name}, {protocol:?}: {found}, not {expected}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

/// A whole transaction is spared the shards' round of Raft, and any other its trip to the shards as well.
#[test]
fn a_carried_commit_saves_two_hops_or_four() {
    let mut wrong = Vec::new();
    for (name, statements, pace, logged) in TABLE.into_iter().filter(|it| it.1 != [READ]) {
        let expected = match pace {
            Pace::Whole => logged - 2,
            Pace::OneAtATime => logged - 4,
        };
        let (rate, way) = (oracle::CARRIED_BYTES_PER_SECOND, (pace, Protocol::Prepared));
        let found = hops_carrying(rate, 20 * HOP, statements, way);
        if found != expected {
            wrong.push(format!("{name}: {found}, not {expected}"));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

/// The row, its unique entry, its other entry and its parents' locks share one round trip.
#[test]
fn a_rows_indexes_add_no_hop_to_its_insert() {
    let indexed = "INSERT INTO payments (id, request, payer, payee)
        VALUES (md5($3::bigint::text)::uuid, $3, $1, $2)";
    for begin in [BEGIN, BEGIN_READ_COMMITTED] {
        let [plain, indexed] = [RECORD, indexed].map(|it| {
            hops(
                &[begin, DEBIT, it, COMMIT],
                Pace::OneAtATime,
                Protocol::Prepared,
            )
        });
        assert_eq!(indexed, plain, "{begin}");
    }
}

/// Registering an id is a commit of seven hops and one sync, and its row is deleted in two more hops.
/// The id has passed by then, however slow the disks are.
#[test]
fn a_transaction_does_not_wait_for_its_id_to_pass() {
    const SYNC_HOPS: u32 = 10;
    let sim = Sim::new(0);
    let [plain, audited] = sim.run(async {
        let cluster = start_carrying(&sim, oracle::CARRIED_BYTES_PER_SECOND).await;
        for member in cluster.members() {
            (member.drive()).set_latency(SYNC_HOPS * HOP..=SYNC_HOPS * HOP);
        }
        let mut client = cluster.connect(0).await.unwrap();
        let audited = "INSERT INTO transfers VALUES ($3, $1, $2, txid_current() % 100 + 1)";
        let mut least = [u32::MAX; 2];
        for (id, (place, insert)) in (1..=40).zip([RECORD, audited].iter().enumerate().cycle()) {
            let requests = [BEGIN, insert, COMMIT].map(|it| request(it, [1, 2, id]));
            sim.sleep(20 * HOP).await;
            let began = sim.now();
            run(&mut client, &requests, Pace::OneAtATime, Protocol::Prepared).await;
            // The first few teach the coordinator how long a registration takes.
            if id > 20 {
                least[place] = least[place].min((sim.now() - began).div_duration_f64(HOP) as u32);
            }
        }
        least
    });
    assert!(
        audited <= plain + SYNC_HOPS + 9,
        "{audited} hops, against {plain}"
    );
}

/// For how many hops each of a crowd's transfers keeps the others from the account that all pay.
fn hops_while_a_hot_row_is_locked(declaration: &str, statements: &[&str]) -> u32 {
    const CLIENTS: i64 = 48;
    let sim = Sim::new(0);
    sim.run(async {
        let cluster = start(&sim).await;
        let mut owner = cluster.connect(0).await.unwrap();
        owner.execute(declaration).await.unwrap();
        let pay = async |payer: i64| {
            let (mut client, mut commits) = (cluster.connect(0).await.unwrap(), Vec::new());
            for id in (0..RUNS).map(|run| run * CLIENTS + payer) {
                let requests = statements.iter().map(|it| request(it, [payer, 1000, id]));
                let requests = Vec::from_iter(requests);
                run(&mut client, &requests, Pace::OneAtATime, Protocol::Prepared).await;
                commits.push(sim.now());
            }
            commits
        };
        let mut commits = join_all((1..=CLIENTS).map(pay)).await.concat();
        commits.sort();
        let (from, count) = (commits.len() / 4, commits.len() / 2);
        let hops = (commits[from + count] - commits[from]).div_duration_f64(HOP);
        (hops / count as f64) as u32
    })
}

#[test]
fn a_hot_row_is_locked_for_few_hops() {
    let (plain, read_committed) = ("SELECT 1", BEGIN_READ_COMMITTED);
    let reservable = "ALTER TABLE accounts ALTER balance SET (reservable = true)";
    let returning = &*format!("{CREDIT} RETURNING balance");
    let read = "SELECT balance FROM accounts WHERE id = $2";
    let table: [(_, _, &[&str], _); 7] = [
        (
            "as it stands",
            plain,
            &[read_committed, DEBIT, RECORD, CREDIT, COMMIT],
            11,
        ),
        (
            "paid first",
            plain,
            &[read_committed, CREDIT, DEBIT, RECORD, COMMIT],
            25,
        ),
        (
            "returning",
            plain,
            &[read_committed, DEBIT, RECORD, returning, COMMIT],
            11,
        ),
        (
            "then read",
            plain,
            &[read_committed, DEBIT, CREDIT, read, COMMIT],
            17,
        ),
        (
            "declared",
            reservable,
            &[read_committed, DEBIT, RECORD, CREDIT, COMMIT],
            0,
        ),
        (
            "declared, paid first",
            reservable,
            &[read_committed, CREDIT, DEBIT, RECORD, COMMIT],
            0,
        ),
        (
            "declared, default level",
            reservable,
            &[BEGIN, DEBIT, RECORD, CREDIT, COMMIT],
            0,
        ),
    ];
    let mut wrong = Vec::new();
    for (name, declaration, statements, most) in table {
        let found = hops_while_a_hot_row_is_locked(declaration, statements);
        if found > most {
            wrong.push(format!("{name}: {found}, which is over {most}"));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

/// Other ways to write a transfer that is sent whole.
const OTHER_FORMS: [&[&str]; 9] = [
    &[
        "BEGIN ISOLATION LEVEL SERIALIZABLE",
        "SET LOCAL lock_timeout = '1s'",
        "INSERT INTO payments (request, payer, payee, cents) VALUES ($3, $1, $2, 5) \
         ON CONFLICT (request) DO NOTHING RETURNING id, created",
        "UPDATE wallets SET cents = cents - 5, version = version + 1, updated = now() \
         WHERE id = $1 AND state = 'open' AND cents >= 5 RETURNING id, cents::text",
        "/* trace=7 */ UPDATE wallets SET cents = cents + 5, updated = now() WHERE id = $2",
        COMMIT,
    ],
    &[
        "UPDATE accounts SET balance = balance + CASE WHEN id = $1 THEN -5 ELSE 5 END \
         WHERE id IN ($1, $2) RETURNING id, balance",
    ],
    &["UPDATE accounts SET balance = balance + change \
       FROM (VALUES ($1::bigint, -5), ($2::bigint, 5)) legs (account, change) WHERE id = account"],
    &[
        "WITH debit AS (UPDATE accounts SET balance = balance - 5 WHERE id = $1 RETURNING balance), \
         credit AS (UPDATE accounts SET balance = balance + 5 WHERE id = $2 RETURNING balance) \
         SELECT * FROM debit, credit",
    ],
    &[
        "WITH debit AS (UPDATE accounts SET balance = balance - 5 WHERE id = $1 RETURNING balance), \
         credit AS (UPDATE accounts SET balance = balance + 5 WHERE id = $2 RETURNING id) \
         SELECT (SELECT balance FROM debit), (SELECT id FROM credit)",
    ],
    &[
        "WITH debit AS (UPDATE accounts SET balance = balance - 5 WHERE id = $1 RETURNING id), \
         credit AS (UPDATE accounts SET balance = balance + 5 WHERE id = $2 RETURNING id) \
         INSERT INTO transfers SELECT $3, debit.id, credit.id, 5 FROM debit, credit RETURNING id",
    ],
    &[
        "WITH t AS (INSERT INTO transfers VALUES ($3, $1, $2, 5) ON CONFLICT DO NOTHING RETURNING *), \
         debit AS (UPDATE accounts a SET balance = balance - amount FROM t WHERE a.id = payer) \
         UPDATE accounts a SET balance = balance + amount FROM t WHERE a.id = payee",
    ],
    &["INSERT INTO totals VALUES ($1, 5) \
       ON CONFLICT (id) DO UPDATE SET cents = totals.cents + excluded.cents RETURNING cents"],
    &["INSERT INTO totals VALUES (2000 + $3::bigint, 5) ON CONFLICT (id) DO UPDATE SET cents = 5"],
];

#[test]
fn other_schemas_and_other_wordings_take_no_more() {
    let plain = hops(&GUARDED, Pace::Whole, Protocol::Prepared);
    for statements in OTHER_FORMS {
        for protocol in [Protocol::Prepared, Protocol::Extended, Protocol::Simple] {
            let found = hops(statements, Pace::Whole, protocol);
            assert_eq!(found, plain, "{statements:?}, {protocol:?}");
        }
    }
}

const POSTINGS: &str = "INSERT INTO postings (transfer, account, currency, amount) \
                        VALUES ($3, $1, 'EUR', -5), ($3, $2, 'EUR', 5) RETURNING id";
const OUTBOX: &str = "INSERT INTO outbox (payload) VALUES (jsonb_build_object('id', $3::bigint))";
const PAYER_ENTRY: &str = "INSERT INTO entries VALUES (DEFAULT, $3, $1, -5) RETURNING *";
const PAYEE_ENTRY: &str = "INSERT INTO entries VALUES (nextval('entries_id_seq'), $3, $2, 5)";

/// Whole transfers that draw from sequences.
const NUMBERED: [&[&str]; 6] = [
    &[DEBIT, CREDIT, RECORD, ENTRIES],
    &[DEBIT, CREDIT, RECORD, POSTINGS, OUTBOX],
    &[OUTBOX, RECORD, POSTINGS, ENTRIES, DEBIT, CREDIT],
    &[RECORD, DEBIT, PAYER_ENTRY, CREDIT, PAYEE_ENTRY, OUTBOX],
    &[GUARDED[1], GUARDED[2], GUARDED[3], POSTINGS, OUTBOX],
    &[
        IDEMPOTENT,
        "WITH e AS (INSERT INTO entries VALUES (DEFAULT, $3, $1, -5) RETURNING id) \
         INSERT INTO outbox (payload) SELECT to_jsonb(id + currval('entries_id_seq')) FROM e",
    ],
];

#[test]
fn numbers_cost_one_round_trip_at_any_level_and_in_any_order() {
    let levels = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"];
    let begins = levels.map(|level| format!("BEGIN ISOLATION LEVEL {level}"));
    let protocols = [Protocol::Prepared, Protocol::Extended, Protocol::Simple];
    for (turn, begin) in begins.iter().map(|it| &**it).chain([BEGIN]).enumerate() {
        for (body, &protocol) in NUMBERED.iter().zip(protocols.iter().cycle().skip(turn)) {
            let statements = [&[begin], *body, &[COMMIT]].concat();
            let found = hops(&statements, Pace::Whole, protocol);
            assert_eq!(found, 11, "{statements:?}, {protocol:?}");
        }
    }
}

#[test]
fn numbers_that_the_session_has_cached_cost_nothing() {
    let entries = ENTRIES.replace("entries", "cached_entries");
    let statements = [BEGIN, DEBIT, CREDIT, RECORD, &entries, COMMIT];
    let plain = hops(&GUARDED, Pace::Whole, Protocol::Prepared);
    assert_eq!(hops(&statements, Pace::Whole, Protocol::Prepared), plain);
}

#[test]
fn an_idle_coordinator_first_asks_for_a_timestamp_to_backdate_to() {
    let statements = [&[BEGIN], NUMBERED[1], &[COMMIT]].concat();
    let found = hops_after(70 * HOP, &statements, Pace::Whole, Protocol::Prepared);
    assert!(found <= 13, "{found}");
}

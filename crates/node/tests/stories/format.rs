//! Pins what is stored: the disks that an earlier build of this format wrote must still be read.
//!
//! Encodings carry no tags, so a field or a variant that moves gives old bytes another meaning.
//! Each `format-N.txt` has the logs and stores of a small cluster that has used a little of everything:
//! identities, the map, the oracle, a shard's commands and state, rows, keys and the catalog.
//!
//! If only the tests of the pinned disks fail, folders in use would be misread. Undo the change, or add a
//! migration. A released format's file never changes. This writes the latest format's anew:
//!
//! ```sh
//! REPIN=1 cargo test -p node --test stories format::this_build
//! ```
//!
//! A new kind of command or key passes them. It needs only a new cluster version, to keep earlier versions away.

use std::fmt::Write;
use std::fs;
use std::ops::ControlFlow;

use base::{GroupId, ShardId, Term};
use node::SplitOrder;
use simhost::Sim;
use storage::{Batch, Disk, Durability, Entry, LogChange, Space};

use crate::cluster::{A_WHILE, Cluster, DATA, ORACLES, everyone};

const PINNED: [&str; 7] = [
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stories/format-2.txt"),
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stories/format-4.txt"),
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stories/format-5.txt"),
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stories/format-6.txt"),
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stories/format-7.txt"),
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stories/format-8.txt"),
    LATEST,
];
const LATEST: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stories/format-9.txt");
/// The other data nodes refill from the last of these.
const PINNED_NODES: [&str; 4] = [ORACLES[0], ORACLES[1], ORACLES[2], DATA[0]];

/// Each type, and a value of it as it is shown.
const VALUES: [(&str, &str); 22] = [
    ("boolean", "t"),
    ("smallint", "-2"),
    ("integer", "70000"),
    ("bigint", "-5000000000"),
    ("numeric(12, 3)", "-1234.500"),
    ("real", "1.5"),
    ("double precision", "-2.25"),
    ("text", "naïve"),
    ("varchar(9)", "short"),
    ("char(4)", "ab  "),
    ("bytea", "\\x00ff"),
    ("uuid", "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
    ("inet", "10.1.2.3/8"),
    ("date", "1999-12-31"),
    ("time", "23:59:58.5"),
    ("timestamp", "2001-02-03 04:05:06"),
    ("timestamptz", "2001-02-03 04:05:06+00"),
    ("interval", "1 mon 2 days 03:00:00"),
    ("jsonb", "{\"a\": [1, null, \"b\"]}"),
    ("mood", "sad"),
    ("integer[]", "{1,NULL,3}"),
    ("text[]", "{a,b}"),
];

const HISTORY: [&str; 14] = [
    "CREATE TABLE accounts (id serial PRIMARY KEY, owner text NOT NULL DEFAULT upper('x'), \
     balance bigint CHECK (balance >= 0), doubled bigint GENERATED ALWAYS AS (id * 2) STORED)",
    "CREATE UNIQUE INDEX by_owner ON accounts (lower(owner)) WHERE id < 100",
    "CREATE TABLE entries (account int REFERENCES accounts ON DELETE CASCADE, n int, \
     PRIMARY KEY (account, n))",
    "CREATE TABLE pool (id int PRIMARY KEY, total bigint)",
    "ALTER TABLE pool ALTER COLUMN total SET (reservable = true)",
    "CREATE VIEW rich AS SELECT owner FROM accounts WHERE balance > 50",
    "CREATE ROLE auditor; GRANT SELECT ON rich TO auditor; COMMENT ON VIEW rich IS 'few'",
    "INSERT INTO accounts (owner, balance) VALUES ('Ann', 100), ('Bob', 5), ('Cy', 7)",
    "INSERT INTO entries VALUES (1, 1), (2, 1); INSERT INTO pool VALUES (1, 10)",
    "UPDATE pool SET total = total + 5 WHERE id = 1",
    "DELETE FROM accounts WHERE id = 3",
    "BEGIN; UPDATE accounts SET balance = 0; ROLLBACK",
    "CREATE TABLE gone (id int PRIMARY KEY); INSERT INTO gone VALUES (1)",
    "DROP TABLE gone",
];

/// Each statement, and its rows or its error.
const ANSWERS: [(&str, &str); 13] = [
    (
        "SELECT * FROM accounts ORDER BY id",
        "1 Ann 100 2 2 Bob 5 4",
    ),
    (
        "SELECT id FROM accounts WHERE lower(owner) = 'bob' AND id < 100",
        "2",
    ),
    ("SELECT total FROM pool WHERE id = 1", "15"),
    ("SELECT * FROM rich", "Ann"),
    (
        "SELECT obj_description('rich'::regclass, 'pg_class')",
        "few",
    ),
    (
        "SELECT has_table_privilege('auditor', 'rich', 'SELECT')",
        "t",
    ),
    (
        "SELECT has_table_privilege('auditor', 'accounts', 'SELECT')",
        "f",
    ),
    ("SELECT * FROM gone", "42P01"),
    ("INSERT INTO accounts (owner) VALUES ('ANN')", "23505"),
    ("UPDATE accounts SET balance = -1", "23514"),
    ("INSERT INTO entries VALUES (3, 1)", "23503"),
    (
        "INSERT INTO accounts DEFAULT VALUES RETURNING id > 3, owner, doubled / id",
        "t X 2",
    ),
    (
        "DELETE FROM accounts WHERE id = 2; SELECT * FROM entries",
        "1 1",
    ),
];

#[test]
fn the_pinned_stores_are_read_as_they_were_written() {
    for file in PINNED {
        read_back(&fs::read_to_string(file).unwrap(), |_| true);
    }
}

#[test]
fn the_pinned_logs_are_replayed_as_they_were_written() {
    for file in PINNED {
        read_back(&fs::read_to_string(file).unwrap(), |line| {
            !line.starts_with("key ")
        });
    }
}

#[test]
fn this_build_reads_the_disks_that_it_writes() {
    let sim = &Sim::new(0);
    let text = sim.run(async {
        let cluster = Cluster::new(sim);
        live_a_little(&cluster).await;
        let describe = |name| format!("node {name}\n{}", describe(&cluster.machine(name).disk()));
        PINNED_NODES.map(describe).concat()
    });
    read_back(&text, |_| true);
    // This saves writing the pinned encodings by hand; the gain was not measured. It is off because
    // the test would then accept any change of format. Set it only after changing a format on
    // purpose. See journal/bugs/a4-folder-of-an-earlier-version.md.
    if std::env::var_os("REPIN").is_some() {
        fs::write(LATEST, text).unwrap();
    }
}

async fn live_a_little(cluster: &Cluster<'_>) {
    // Rows spill at once, and what is dropped soon goes.
    for name in everyone() {
        let mut config = cluster.config(name);
        config.settings.shard.spill_bytes = 200;
        config.settings.history.retention = A_WHILE / 10;
        drop(cluster.launch(name, config));
    }
    cluster.init().await.unwrap();
    let mut connection = cluster.connect().await;
    let columns = VALUES.iter().enumerate();
    let columns = Vec::from_iter(columns.map(|(n, (name, _))| format!("c{n} {name} UNIQUE")));
    let values = VALUES.map(|(_, value)| format!("'{value}'")).join(", ");
    let sampler = format!(
        "CREATE TYPE mood AS ENUM ('glad', 'sad'); CREATE TABLE sampler ({}); \
         INSERT INTO sampler VALUES ({values})",
        columns.join(", ")
    );
    for sql in [&*sampler].into_iter().chain(HISTORY) {
        connection.query(sql).await.expect(sql);
    }
    let order = SplitOrder {
        shard: ShardId(0),
        at: None,
        onto: DATA.map(str::to_owned).into(),
    };
    let child = cluster.admin().split(&order).await.unwrap();
    cluster.admin().await_child(child).await.unwrap();
    cluster.sim.sleep(A_WHILE / 4).await;
}

fn read_back(disks: &str, is_kept: fn(&str) -> bool) {
    let sim = &Sim::new(0);
    sim.run(async {
        let cluster = Cluster::new(sim);
        for section in disks.split("node ").skip(1) {
            let (name, lines) = section.split_once('\n').unwrap();
            let machine = cluster.machine(name);
            machine.restart();
            let lines = lines.lines().filter(|it| is_kept(it)).map(str::to_owned);
            machine.run(restore(machine.disk(), lines.collect())).await;
        }
        cluster.start(&everyone());
        cluster.healthy().await;
        let mut connection = cluster.connect().await;
        let mut answer = async |sql: &str| match connection.query(sql).await {
            Ok(reply) => Vec::from_iter(reply.rows.into_iter().flatten().flatten()).join(" "),
            Err(workload::connection::Error::Server(error)) => error.code.clone(),
            Err(error) => panic!("{sql}: {error}"),
        };
        for (n, (_, value)) in VALUES.iter().enumerate() {
            let by_key = format!("SELECT c{n} FROM sampler WHERE c{n} = '{value}'");
            assert_eq!(answer(&by_key).await, *value);
            let again = format!("INSERT INTO sampler (c{n}) VALUES ('{value}')");
            assert_eq!(answer(&again).await, "23505", "{again}");
        }
        for (sql, expected) in ANSWERS {
            assert_eq!(answer(sql).await, expected, "{sql}");
        }
    });
}

/// A line for each record and entry of the log, and for each key of the store.
/// Every record, entry and key of the groups that the log has.
pub fn describe(Disk { log, store, .. }: &Disk) -> String {
    let mut text = String::new();
    for group in log.groups() {
        let (found, id) = (log.recover(group).unwrap(), group.0);
        writeln!(text, "record {id} {}", to_hex(&found.record.unwrap())).unwrap();
        for index in found.indexes {
            let Entry { term, data, .. } = &log.read(group, index..index + 1, 0).unwrap()[0];
            writeln!(text, "entry {id} {index} {} {}", term.0, to_hex(data)).unwrap();
        }
        for (place, space) in Space::ALL.into_iter().enumerate() {
            let mut write = |key: &[u8], value: &[u8]| {
                writeln!(text, "key {id} {place} {} {}", to_hex(key), to_hex(value)).unwrap();
                ControlFlow::Continue(())
            };
            store.scan(group, space, &[], None, &mut write).unwrap();
        }
    }
    text
}

async fn restore(Disk { log, store, .. }: Disk, lines: Vec<String>) {
    let (mut changes, mut batch) = (Vec::new(), Batch::default());
    for line in lines {
        let words = Vec::from_iter(line.split(' '));
        let number = |place: usize| words[place].parse::<u64>().unwrap();
        let bytes = |place: usize| from_hex(words[place]);
        let group = GroupId(number(1) as u32);
        match words[0] {
            "record" => changes.push((group, LogChange::SetRecord(bytes(2).into()))),
            "entry" => {
                let (index, term, data) = (number(2), Term(number(3)), bytes(4).into());
                changes.push((group, LogChange::Append(vec![Entry { index, term, data }])));
            }
            _ => batch.put(
                group,
                Space::ALL[number(2) as usize],
                &[&bytes(3)],
                &[&bytes(4)],
            ),
        }
    }
    log.write(changes, Durability::Synced).await.unwrap();
    store.write(&batch).unwrap();
    store.flush().await.unwrap();
}

fn to_hex(bytes: &[u8]) -> String {
    (bytes.iter()).fold("x".into(), |hex, byte| hex + &format!("{byte:02x}"))
}

fn from_hex(hex: &str) -> Vec<u8> {
    let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
    (1..hex.len()).step_by(2).map(byte).collect()
}

//! A client gets the same bytes whether or not its transactions follow templates and commit together.

use std::time::Duration;

use engine::Templates;
use pgclient::{BIGINT, Connection, Format};
use postgres_protocol::message::frontend;
use sim::{Cluster, Layout, Protocol, Request};
use simhost::{Conditions, Random, Sim, Stream};

const SCHEMA: &str = "
    CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint CHECK (balance >= 0), at date);
    CREATE TABLE transfers (id bigint PRIMARY KEY, payer bigint REFERENCES accounts,
        amount int CHECK (amount <> 13), twice int GENERATED ALWAYS AS (2 * amount) STORED,
        token text UNIQUE, author text DEFAULT current_user);
    CREATE INDEX ON transfers (payer, amount);
    CREATE TABLE totals (id bigint PRIMARY KEY, total numeric);
    CREATE TABLE notes (id bigint, tag uuid DEFAULT gen_random_uuid());
    CREATE FUNCTION pay(source bigint, target bigint, money bigint, request bigint) RETURNS bigint
    LANGUAGE plpgsql AS $$ DECLARE remaining accounts.balance%TYPE; due int; BEGIN
        INSERT INTO transfers VALUES (request, source, money) ON CONFLICT (id) DO NOTHING
            RETURNING twice / 2 INTO due;
        IF NOT FOUND THEN RETURN NULL; END IF;
        PERFORM FROM totals WHERE id IN (source, target) ORDER BY id FOR UPDATE;
        UPDATE totals SET total = total + due WHERE id = source;
        UPDATE accounts SET balance = balance - due WHERE id = source AND balance >= due
            RETURNING balance INTO remaining;
        IF NOT FOUND OR money = 7 THEN RAISE EXCEPTION 'account % cannot pay', source; END IF;
        IF money < 20 THEN RAISE NOTICE 'small'; END IF;
        RAISE DEBUG 'paid at %', now();
        PERFORM add_to(target, 10 / (money - 9) * 0 + due);
        RETURN remaining;
    END $$;
    CREATE FUNCTION add_to(bigint, bigint) RETURNS void LANGUAGE sql
        AS 'UPDATE accounts SET balance = balance + $2 WHERE id = $1';
    CREATE ROLE clerk;
    GRANT ALL ON notes, transfers TO clerk;
    CREATE FUNCTION note(request bigint, times bigint) RETURNS text LANGUAGE plpgsql
    SECURITY DEFINER SET application_name = noting AS $$ BEGIN
        FOR n IN 0 .. times % 3 LOOP INSERT INTO notes VALUES (request + n); END LOOP;
        IF times > 140 THEN EXECUTE 'INSERT INTO notes VALUES (-1)'; END IF;
        IF times = 139 THEN DELETE FROM totals WHERE id = 0; END IF;
        RETURN current_user || 6 / (times / 15 - 8);
    EXCEPTION WHEN division_by_zero THEN RETURN 'none';
    END $$;
    ALTER FUNCTION note OWNER TO clerk;
    CREATE FUNCTION credit(bigint, bigint) RETURNS bigint LANGUAGE sql
        AS 'UPDATE accounts SET balance = balance + $2 WHERE id = $1 RETURNING balance';
    CREATE TABLE pots (gone int, id bigint PRIMARY KEY, balance bigint CHECK (balance >= 0), tag text)
        PARTITION BY RANGE (id);
    ALTER TABLE pots DROP gone;
    CREATE TABLE low_pots (tag text, balance bigint CHECK (balance <> 305), id bigint PRIMARY KEY,
        CONSTRAINT pots_balance_check CHECK (balance >= 0));
    ALTER TABLE pots ATTACH PARTITION low_pots FOR VALUES FROM (2) TO (5);
    CREATE TABLE high_pots PARTITION OF pots FOR VALUES FROM (5) TO (201) PARTITION BY HASH (id);
    CREATE TABLE even_pots PARTITION OF high_pots FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE odd_pots PARTITION OF high_pots FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE TABLE entries (id uuid DEFAULT gen_random_uuid(), at timestamptz DEFAULT now(),
        account bigint REFERENCES accounts, amount bigint, PRIMARY KEY (id, at)) PARTITION BY RANGE (at);
    CREATE INDEX ON entries (account, at);
    CREATE TABLE old_entries PARTITION OF entries FOR VALUES FROM ('1900-01-01') TO ('1960-01-01');
    CREATE TABLE new_entries PARTITION OF entries DEFAULT;
    ALTER TABLE old_entries ADD CHECK (amount <> -11);
    INSERT INTO pots SELECT generate_series(2, 199), 300;
    INSERT INTO accounts SELECT generate_series(0, 199), 300;
    INSERT INTO totals SELECT generate_series(0, 199), 0";
const CONTENTS: &str = "SELECT id, balance FROM accounts ORDER BY 1; TABLE transfers ORDER BY 1;
    TABLE totals ORDER BY 1; SELECT id FROM notes ORDER BY 1;
    SELECT tableoid::regclass, * FROM pots ORDER BY id;
    SELECT tableoid::regclass::text, account, amount FROM entries ORDER BY 1, 2, 3;
    SELECT ledgerline.check_index('transfers_payer_amount_idx')";

/// In these, `$1` and `$2` are accounts, `$3` is an amount and `$4` is an id.
const TEMPLATED: [&[&str]; 21] = [
    &[
        "BEGIN",
        "UPDATE accounts SET balance = balance - $3 WHERE id = $1 AND balance > 50",
        "UPDATE accounts SET balance = balance + $3 WHERE id = $2",
        "COMMIT",
    ],
    &[
        "BEGIN ISOLATION LEVEL READ COMMITTED",
        "INSERT INTO transfers VALUES ($4, $1, $3) ON CONFLICT (id) DO NOTHING",
        "UPDATE accounts SET balance = balance - $3 WHERE id = $1 AND balance >= $3 RETURNING balance",
        "UPDATE accounts SET balance = balance + $3, at = now() WHERE id = $2 RETURNING id, balance::text",
        "COMMIT",
    ],
    &["WITH request AS (
            INSERT INTO transfers VALUES ($4, $1, $3) ON CONFLICT DO NOTHING RETURNING 7 / (amount - 9)
        ), debit AS (
            UPDATE accounts SET balance = balance - $3 WHERE id = $1 AND EXISTS (SELECT FROM request)
            RETURNING balance
        )
        UPDATE accounts SET balance = balance + $3 WHERE id = $2 AND EXISTS (SELECT 1 FROM debit)
        RETURNING balance"],
    &[
        "START TRANSACTION",
        "UPDATE accounts SET balance = balance - $3 WHERE id = $1",
        "UPDATE accounts SET balance = balance + $3 WHERE id = $2",
        "INSERT INTO transfers (id, payer, amount, token) \
         VALUES ($4, $1, $3, 't' || $3), (10000 * $3 + $4, $2, 1, NULL) RETURNING *",
        "COMMIT",
    ],
    &["INSERT INTO totals VALUES ($1, $3) \
       ON CONFLICT (id) DO UPDATE SET total = totals.total + excluded.total RETURNING *"],
    &["WITH credit AS (UPDATE accounts SET balance = balance + $3 WHERE id = $1 RETURNING balance),
        note AS (INSERT INTO notes VALUES ($4) RETURNING id) SELECT * FROM note, credit"],
    &["UPDATE accounts SET balance = 200 + $3 WHERE id IN ($1, $2) RETURNING 'set'"],
    &["WITH debit AS (UPDATE totals SET total = 0 WHERE id = nullif($1, 3) RETURNING 1)
        UPDATE accounts SET balance = 99 WHERE id = $2 AND EXISTS (SELECT FROM debit)"],
    &["DELETE FROM totals WHERE id = $2 RETURNING total"],
    &["WITH record AS (INSERT INTO transfers VALUES ($4, $1, $3) ON CONFLICT DO NOTHING RETURNING *),
        debit AS (UPDATE accounts a SET balance = balance - amount FROM record WHERE a.id = payer)
        UPDATE accounts a SET balance = balance + amount FROM record WHERE a.id = $2 RETURNING balance"],
    &["UPDATE accounts SET balance = balance + v.n FROM (VALUES ($1, 0 - $3), ($2, $3)) v (id, n)
        WHERE accounts.id = v.id"],
    &["WITH debit AS (UPDATE accounts SET balance = balance - $3 WHERE id = $1 RETURNING id)
        INSERT INTO transfers SELECT $4, id, $3 FROM debit RETURNING *"],
    &["WITH debit AS (UPDATE accounts SET balance = balance - $3 WHERE id = $1 AND balance > 99 RETURNING 1)
        INSERT INTO transfers SELECT $4, $2, $3 WHERE EXISTS (SELECT FROM debit)"],
    &["SELECT pay($1, $2, $3, $4)"],
    &["SELECT note($4, $3)"],
    &["BEGIN", "SELECT credit($1, 0 - $3)", "SELECT credit($2, $3)", "COMMIT"],
    &[
        "BEGIN",
        "UPDATE pots SET balance = balance - $3, tag = 'paid' WHERE id = $1 AND balance > 50 RETURNING *",
        "UPDATE pots SET balance = balance + $3 WHERE id = $2",
        "INSERT INTO entries (account, amount, at) VALUES ($1, 0 - $3, '1950-01-01'), ($2, $3, DEFAULT) \
         RETURNING account, at = now()",
        "COMMIT",
    ],
    &["WITH debit AS (UPDATE pots SET balance = balance - $3 WHERE id = $1 RETURNING 1)
        UPDATE pots SET balance = balance + $3 WHERE id = $2 AND EXISTS (SELECT FROM debit) RETURNING balance"],
    &["INSERT INTO pots VALUES ($1, $3) \
       ON CONFLICT (id) DO UPDATE SET balance = pots.balance + excluded.balance RETURNING id, balance"],
    &["UPDATE pots SET balance = 200 + $3 WHERE id IN ($1, $2) RETURNING 'set'"],
    &["DELETE FROM pots WHERE id = $2 RETURNING balance"],
];
const OTHERS: [&[&str]; 7] = [
    &["SELECT balance FROM accounts WHERE id = $1"],
    &["BEGIN", "DELETE FROM totals WHERE id = $1", "ROLLBACK"],
    &["BEGIN READ ONLY", "INSERT INTO notes VALUES ($4)", "COMMIT"],
    &["INSERT INTO notes VALUES ($4)", "COMMIT"],
    &["BEGIN", "BEGIN", "INSERT INTO notes VALUES ($4)", "COMMIT"],
    &["BEGIN", "SET application_name = one", "COMMIT"],
    &["RESET application_name"],
];
const PROTOCOLS: [Protocol; 4] = [
    Protocol::Simple,
    Protocol::Extended,
    Protocol::Prepared,
    Protocol::Binary,
];

/// A client that keeps every message as it came.
struct Driver {
    connection: Connection<Stream>,
    protocol: Protocol,
    row_limit: i32,
    /// The statements of the simple query that has yet to be ended.
    query: Vec<String>,
    syncs: usize,
}

impl Driver {
    async fn start(sim: &Sim, templates: Templates) -> (Cluster, Self) {
        let mut layout = Layout::default();
        layout.settings.sql.templates = templates;
        let cluster = Cluster::start(sim, &layout).await;
        let mut client = cluster.connect(0).await.unwrap();
        client.execute(SCHEMA).await.unwrap();
        let mut connection = Connection::new(cluster.dial(0).unwrap());
        frontend::startup_message([("user", "ledgerline")], connection.outgoing()).unwrap();
        for (number, sql) in Self::statements().enumerate() {
            frontend::parse(&number.to_string(), sql, [BIGINT; 4], connection.outgoing()).unwrap();
        }
        let mut driver = Self {
            connection,
            protocol: Protocol::Prepared,
            row_limit: 0,
            query: Vec::new(),
            syncs: 1,
        };
        driver.answers().await;
        (cluster, driver)
    }

    fn statements() -> impl Iterator<Item = &'static str> {
        TEMPLATED.into_iter().chain(OTHERS).flatten().copied()
    }

    fn queue(&mut self, sql: &str, values: [i64; 4]) {
        let connection = &mut self.connection;
        let name = match self.protocol {
            Protocol::Simple => return self.query.push(Request::new(sql, values).inlined()),
            Protocol::Prepared => {
                (Self::statements().position(|it| it == sql).unwrap()).to_string()
            }
            Protocol::Extended | Protocol::Binary => {
                frontend::parse("", sql, [BIGINT; 4], connection.outgoing()).unwrap();
                String::new()
            }
        };
        let bound = match self.protocol {
            Protocol::Binary => {
                connection.bind("", &name, Format::Binary, values.map(i64::to_be_bytes))
            }
            _ => connection.bind("", &name, Format::Text, values.map(|it| it.to_string())),
        };
        bound.unwrap();
        frontend::describe(b'P', "", connection.outgoing()).unwrap();
        frontend::execute("", self.row_limit, connection.outgoing()).unwrap();
    }

    fn queue_all(&mut self, form: &[&str], values: [i64; 4]) {
        form.iter().for_each(|sql| self.queue(sql, values));
    }

    fn sync(&mut self) {
        let (query, outgoing) = (std::mem::take(&mut self.query), self.connection.outgoing());
        match self.protocol {
            Protocol::Simple => frontend::query(&query.join("; "), outgoing).unwrap(),
            _ => frontend::sync(outgoing),
        }
        self.syncs += 1;
    }

    /// Ends the pipeline, and sends it.
    async fn answers(&mut self) -> Vec<String> {
        self.sync();
        let mut answers = Vec::new();
        while self.syncs > 0 {
            let (tag, body) = self.connection.next_frame().await.unwrap();
            answers.push(format!("{} {}", tag as char, body.escape_ascii()));
            self.syncs -= usize::from(tag == b'Z');
        }
        answers
    }

    async fn run(&mut self, query: &str) -> Vec<String> {
        self.protocol = Protocol::Simple;
        self.query.push(query.to_owned());
        self.answers().await
    }

    /// Queues transactions that meet absent rows, repeats, overdrafts and each other.
    fn queue_at_random(&mut self, random: &Random) {
        self.protocol = random.pick(&PROTOCOLS);
        self.row_limit = random.pick(&[0, 0, 0, 1, 2]);
        let (syncs, accounts) = (random.pick(&[0.0, 0.5, 1.0]), random.pick(&[8, 202]));
        let favourite = random.pick(&TEMPLATED);
        for _ in 0..random.within(1..=12) {
            let values = [accounts, accounts, 150, 5000].map(|most| random.within(1..=most) as i64);
            let form = match random.chance(0.9) {
                true => random.pick(&[favourite, favourite, random.pick(&TEMPLATED)]),
                false => random.pick(&OTHERS),
            };
            self.queue_all(form, values);
            if random.chance(syncs) {
                self.sync();
            }
        }
    }
}

fn transcript(seed: u64, templates: Templates) -> Vec<Vec<String>> {
    let (sim, random) = (Sim::new(seed), Random::new(seed));
    sim.run(async {
        let ((_cluster, mut driver), mut all) = (Driver::start(&sim, templates).await, Vec::new());
        for _ in 0..100 {
            driver.queue_at_random(&random);
            all.push(driver.answers().await);
            all.push(driver.run("ROLLBACK").await);
        }
        all.push(driver.run(CONTENTS).await);
        all
    })
}

#[test]
fn random_pipelines_get_the_same_answers_and_leave_the_same_rows() {
    for seed in 0..8 {
        let [found, expected] =
            [Templates::Check, Templates::Ignore].map(|it| transcript(seed, it));
        for (place, (found, expected)) in found.iter().zip(&expected).enumerate() {
            let difference = found.iter().zip(expected).find(|(a, b)| a != b);
            assert!(
                found == expected,
                "seed {seed}, exchange {place}: {difference:?}"
            );
        }
    }
}

/// A call that raises a notice and is then given up would raise it twice.
#[test]
fn a_notice_from_a_call_that_follows_templates_is_caught() {
    let transcripts = |templates| Vec::from_iter((0..2).map(|seed| transcript(seed, templates)));
    let expected = transcripts(Templates::Ignore);
    base::probe::plant(Some("raise-a-notice-in-a-template"));
    let found = transcripts(Templates::Follow);
    base::probe::plant(None);
    assert!(found != expected);
}

#[test]
fn a_pipeline_of_sixteen_takes_the_hops_of_one_in_every_form_and_protocol() {
    const HOP: Duration = Duration::from_millis(4);
    for (form, protocol) in TEMPLATED
        .iter()
        .flat_map(|it| PROTOCOLS.map(|how| (it, how)))
    {
        let sim = Sim::new(0);
        sim.run(async {
            let (cluster, mut driver) = Driver::start(&sim, Templates::Follow).await;
            cluster.network.set_conditions(Conditions {
                latency: HOP..=HOP,
                ..Conditions::default()
            });
            for member in cluster.members() {
                member.drive().set_latency(Duration::ZERO..=Duration::ZERO);
            }
            driver.protocol = protocol;
            // The first is planned as it runs, and the network may deliver any in parts.
            let mut took = Duration::MAX;
            for numbers in [20..36, 36..52, 52..68, 68..84] {
                for number in numbers {
                    let values = [number, 100 + number, number, number];
                    driver.queue_all(form, values);
                    driver.sync();
                }
                let began = sim.now();
                let answers = driver.answers().await;
                took = took.min(sim.now() - began);
                assert!(!answers.iter().any(|it| it.starts_with('E')), "{answers:?}");
            }
            // One takes nine, and two more if no ticket is at hand.
            assert!(took < 12 * HOP, "{protocol:?} {form:?} took {took:?}");
        });
    }
}

#[test]
fn a_sync_is_answered_though_a_later_statement_waits() {
    let sim = Sim::new(0);
    sim.run(async {
        let (cluster, mut driver) = Driver::start(&sim, Templates::Check).await;
        let mut rival = cluster.connect(0).await.unwrap();
        rival.execute("BEGIN; DELETE FROM totals").await.unwrap();
        driver.queue_all(TEMPLATED[0], [1, 2, 5, 1]);
        driver.sync();
        driver.queue_all(TEMPLATED[0], [3, 4, 5, 2]);
        driver.queue_all(OTHERS[1], [1; 4]);
        // Only the first is awaited.
        driver.syncs -= 1;
        let answers = sim
            .host()
            .timeout(Duration::from_millis(500), driver.answers())
            .await;
        assert_eq!(answers.unwrap().last().unwrap(), "Z I");
    });
}

/// From reading a pipeline of so many transactions until their changes have been sent, to shards that
/// never get them.
fn allocations(form: &[&str], count: i64) -> u64 {
    let sim = Sim::new(0);
    let (cluster, mut driver) = sim.run(Driver::start(&sim, Templates::Follow));
    driver.queue_all(form, [1, 2, 5, 1]);
    sim.run(driver.answers());
    let data_nodes = cluster.data_nodes.iter().map(|it| &**it);
    (cluster.network).isolate(&cluster.coordinators[0], data_nodes);
    (20..20 + count).for_each(|it| driver.queue_all(form, [it, 100 + it, 5, it]));
    let host = sim.host();
    let run = || {
        assert!(
            sim.run(host.timeout(Duration::from_millis(5), driver.answers()))
                .is_err()
        )
    };
    allocation_counter::measure(run).count_total
}

#[test]
fn a_transfer_takes_few_allocations_to_gather() {
    let each = |form| (allocations(form, 31) - allocations(form, 1)) / 30;
    // The second and the third also write two indexes, and lock a parent.
    let (found, most) = ([0, 1, 2].map(|it| each(TEMPLATED[it])), [13, 43, 32]);
    assert!(
        found
            .iter()
            .zip(most)
            .all(|(found, most)| (1..=most).contains(found)),
        "{found:?}"
    );
}

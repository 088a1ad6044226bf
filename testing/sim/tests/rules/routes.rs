//! A statement takes the route that EXPLAIN names, as the messages that its coordinator sends show.

use rpc::Method;

use crate::stage::{Bank, Teller, count_sent, tell};

const SCHEMA: &str = "
    CREATE TABLE plain (id int PRIMARY KEY, n int, at timestamptz);
    CREATE TABLE published (id int PRIMARY KEY, n int);
    CREATE PUBLICATION feed FOR TABLE published;
    CREATE TABLE parted (id int PRIMARY KEY, n int) PARTITION BY LIST (id);
    CREATE TABLE part PARTITION OF parted DEFAULT;
    INSERT INTO parted VALUES (1, 0);
    INSERT INTO plain VALUES (1, 0, NULL);
    INSERT INTO published VALUES (1, 0);
    CREATE FUNCTION bump() RETURNS void LANGUAGE sql AS 'UPDATE plain SET n = n + 1 WHERE id = 1'";
const ADD: &str = "UPDATE plain SET n = n + 1 WHERE id = 1";
const TIMES: usize = 4;

async fn explained(teller: &mut Teller, statement: &str, label: &str) -> String {
    let reply = teller.run(&format!("EXPLAIN VERBOSE {statement}")).await;
    let mut lines = reply.unwrap().rows.into_iter().flatten().flatten();
    let route = lines.find_map(|it| Some(it.strip_prefix(label)?.to_owned()));
    route.expect("it has that line")
}

/// How many requests of this kind the coordinator sends for `sql`, once that has its plans.
async fn sent_for(bank: &Bank<'_>, teller: &mut Teller, sql: &str, method: Method) -> usize {
    // A call follows templates only once it has been planned, and has then run blind.
    for _ in 0..2 {
        teller.run(sql).await.unwrap();
    }
    let sent = count_sent(&bank.cluster, &bank.cluster.coordinators[0], method);
    teller.run(sql).await.unwrap();
    bank.cluster.heal();
    sent.get()
}

#[test]
fn whole_transactions_send_as_many_fused_requests_as_their_explained_route_implies() {
    let cases = [
        ("", ADD, "template, in a batch", 1),
        (
            "",
            "UPDATE published SET n = n + 1 WHERE id = 1",
            "template, in a batch",
            1,
        ),
        ("", "SELECT bump()", "template, in a batch", 1),
        (
            "",
            "UPDATE parted SET n = n + 1 WHERE id = 1",
            "template, in a batch",
            1,
        ),
        (
            "",
            "SELECT bump(), 1",
            "speculation, because it calls a function or fires a trigger",
            TIMES,
        ),
        (
            "",
            "INSERT INTO plain VALUES (1e9 * random(), 0, clock_timestamp())",
            "plain, because it reads the clock",
            0,
        ),
        (
            "",
            "UPDATE plain SET n = 0 WHERE n >= 0",
            "plain, because it does not name its rows by primary key",
            0,
        ),
        (
            "SELECT pg_advisory_lock(1)",
            ADD,
            "plain, because its session holds an advisory lock",
            0,
        ),
    ];
    for (before, statement, route, fused) in cases {
        tell(async |bank| {
            let mut teller = bank.teller().await;
            teller.run(SCHEMA).await.unwrap();
            let slot = "SELECT pg_create_logical_replication_slot('slot', 'pgoutput')";
            teller.run(slot).await.unwrap();
            teller.run(&format!("{before}; SELECT")).await.unwrap();
            let label = "Route If Sent Whole: ";
            assert_eq!(explained(&mut teller, statement, label).await, route);
            let all = format!("BEGIN; {statement}; COMMIT;").repeat(TIMES);
            let sent = sent_for(bank, &mut teller, &all, Method::Fused).await;
            assert_eq!(sent, fused, "{statement}");
        });
    }
}

#[test]
fn a_read_by_key_runs_early_just_when_explain_says_so() {
    let read = "SELECT n FROM plain WHERE id = 1";
    let cases = [
        (None, "Route If Sent Whole: ", "early"),
        (Some("READ COMMITTED"), "Route If Sent In Pieces: ", "early"),
        (
            Some("REPEATABLE READ"),
            "Route If Sent In Pieces: ",
            "plain, because its level is not READ COMMITTED",
        ),
    ];
    for (level, label, route) in cases {
        tell(async |bank| {
            let mut teller = bank.teller().await;
            teller.run(SCHEMA).await.unwrap();
            if let Some(level) = level {
                let begin = format!("BEGIN ISOLATION LEVEL {level}");
                teller.run(&begin).await.unwrap();
            }
            assert_eq!(explained(&mut teller, read, label).await, route);
            let sent = sent_for(bank, &mut teller, read, Method::ReadNewest).await;
            assert_eq!(sent, usize::from(route == "early"), "{level:?}");
        });
    }
}

//! A statement that is sent alone, and so may be run blind, does just what it does in an open block.
//!
//! Each form meets absent rows, repeats, overdrafts and its own rows twice, on two like clusters.

use sim::{Client, Cluster, Layout};
use simhost::Sim;

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance numeric CHECK (balance >= 0), note text);
    CREATE TABLE transfers (id bigint PRIMARY KEY, payer int, payee int, amount int);
    CREATE TABLE totals (name text PRIMARY KEY, total int CHECK (total < 900), alias int UNIQUE);
    INSERT INTO accounts SELECT generate_series(0, 11), 150.0";
const ROUNDS: i64 = 60;

/// In these, `?a` and `?b` are accounts, `?n` is an amount and `?i` is an id.
const FORMS: [&str; 13] = [
    "UPDATE accounts SET balance = balance - ?n WHERE id = ?a \
     RETURNING id, balance::text, note IS NULL, coalesce(note, 'none')",
    "UPDATE accounts SET balance = balance + v.change FROM (VALUES (?a, -?n), (?b, ?n)) v (id, change) \
     WHERE accounts.id = v.id AND (v.change > 0 OR ?a <> ?b)",
    "UPDATE accounts SET balance = balance - v.n FROM (VALUES (1)) u (one), (VALUES (?a, ?n)) v (id, n) \
     WHERE accounts.id = v.id + one AND balance >= v.n RETURNING accounts.*",
    "UPDATE accounts SET balance = ?n FROM (VALUES (?a, ?i)) v (id, i) WHERE accounts.id = v.id RETURNING i",
    "DELETE FROM accounts USING (VALUES (?i)) v (id) WHERE accounts.id = v.id RETURNING balance",
    "INSERT INTO totals VALUES ('t' || ?a, ?n) \
     ON CONFLICT (name) DO UPDATE SET total = totals.total + excluded.total RETURNING name, total",
    "INSERT INTO totals VALUES ('t' || ?a, ?n), ('t' || ?b, 1) \
     ON CONFLICT (name) DO UPDATE SET total = excluded.total WHERE totals.total < 50",
    "INSERT INTO totals VALUES ('t' || ?i, ?n, ?a) \
     ON CONFLICT (alias) DO UPDATE SET total = totals.total + 1 RETURNING *",
    "INSERT INTO totals VALUES ('t' || ?a, ?n, ?i) ON CONFLICT (name) DO UPDATE SET alias = excluded.alias",
    "WITH debit AS (UPDATE accounts SET balance = balance - ?n WHERE id = ?a AND balance >= ?n RETURNING *), \
     credit AS (UPDATE accounts SET balance = balance + ?n WHERE id = ?b AND EXISTS (TABLE debit) RETURNING *) \
     SELECT credit.balance, debit.id, debit.balance FROM debit, credit",
    "WITH record AS (INSERT INTO transfers VALUES (?i, ?a, ?b, ?n) ON CONFLICT DO NOTHING RETURNING amount), \
     debit AS (UPDATE accounts SET balance = balance - ?n WHERE id IN (?a, ?a + ?b / 11) RETURNING balance) \
     SELECT (SELECT amount FROM record), (SELECT balance FROM debit)",
    "WITH debit AS (UPDATE accounts SET balance = balance - ?n WHERE id = ?a RETURNING id), \
     credit AS (UPDATE accounts SET balance = balance + ?n WHERE id = ?b RETURNING id) \
     INSERT INTO transfers SELECT ?i, debit.id, credit.id, ?n FROM debit, credit RETURNING *",
    "WITH record AS (INSERT INTO transfers VALUES (?i, ?a, ?b, ?n) ON CONFLICT DO NOTHING RETURNING *), \
     debit AS (UPDATE accounts a SET balance = balance - amount FROM record WHERE a.id = payer) \
     UPDATE accounts a SET balance = balance + amount FROM record WHERE a.id = payee RETURNING balance",
];

/// The tag and rows, or the SQLSTATE.
async fn outcome(client: &mut Client, sql: &str) -> String {
    match client.execute(sql).await {
        Ok(reply) => format!("{} {:?}", reply.tag, reply.rows),
        Err(failure) => failure.state().unwrap().to_owned(),
    }
}

/// Every answer, and then what is left in each table.
fn transcript(form: &str, is_in_a_block: bool) -> Vec<String> {
    let sim = Sim::new(0);
    sim.run(async {
        let cluster = Cluster::start(&sim, &Layout::default()).await;
        let (mut client, mut answers) = (cluster.connect(0).await.unwrap(), Vec::new());
        client.execute(SCHEMA).await.unwrap();
        for round in 0..ROUNDS {
            let values = [
                ("?a", round * 5 % 13),
                ("?b", round * round % 13),
                ("?n", round * 37 % 71),
                ("?i", round - i64::from(round % 7 == 6)),
            ];
            let fill = |sql: String, (name, value): (_, i64)| sql.replace(name, &value.to_string());
            let sql = values.into_iter().fold(form.to_owned(), fill);
            if is_in_a_block {
                client.execute("BEGIN; TABLE totals").await.unwrap();
            }
            answers.push(format!("{sql}: {}", outcome(&mut client, &sql).await));
            client.execute("COMMIT").await.unwrap();
        }
        for table in ["accounts", "transfers", "totals"] {
            answers.push(outcome(&mut client, &format!("TABLE {table} ORDER BY 1")).await);
        }
        answers
    })
}

#[test]
fn each_form_gives_the_same_answers_and_leaves_the_same_rows() {
    for form in FORMS {
        let (alone, in_a_block) = (transcript(form, false), transcript(form, true));
        let successes = alone.iter().filter(|it| it.ends_with(']')).count();
        assert!(successes > 10, "{form} seldom succeeds");
        for (found, expected) in alone.iter().zip(&in_a_block) {
            assert_eq!(found, expected);
        }
    }
}

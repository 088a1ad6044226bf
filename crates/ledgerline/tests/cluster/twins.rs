//! The random queries of `./dev twin`, with no PostgreSQL at hand: a second copy of the tables, in
//! another database, stands in for it.

use twin::{Pair, Round};

use crate::fixture::TestCluster;
use crate::login::PASSWORD;

async fn two_databases(cluster: &TestCluster) -> Pair {
    let client = cluster.connect(0).await;
    for name in ["one", "other"] {
        let statement = format!("CREATE DATABASE {name}");
        client.batch_execute(&statement).await.unwrap();
    }
    let [one, other] = [(0, "one"), (1, "other")].map(|(coordinator, name)| {
        let port = cluster.sql_port(coordinator);
        format!("host=127.0.0.1 port={port} user=postgres password={PASSWORD} dbname={name}")
    });
    Pair::connect(&one, &other).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn indexes_change_no_answer() {
    answers_are_alike_without(&["CREATE INDEX"], 0..4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn statistics_change_no_answer() {
    answers_are_alike_without(&["ANALYZE", "SET ledgerline.table_scale"], 5..8).await;
}

async fn answers_are_alike_without(left_out: &[&str], seeds: std::ops::Range<u64>) {
    let cluster = TestCluster::start().await;
    let pair = two_databases(&cluster).await;
    for seed in seeds {
        let round = Round::draw(seed);
        for statement in &round.setup {
            pair.ledgerline.batch_execute(statement).await.unwrap();
            if !left_out.iter().any(|it| statement.starts_with(it)) {
                pair.postgres.batch_execute(statement).await.unwrap();
            }
        }
        let tally = pair.ask(&round).await.unwrap();
        if let Some(difference) = tally.differences.first() {
            panic!("{difference}");
        }
        assert!(tally.with_rows > round.questions.len() / 4, "{tally}");
        pair.run(&round, &round.teardown).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_comparison_notices_one_lost_row() {
    let cluster = TestCluster::start().await;
    let pair = two_databases(&cluster).await;
    let mut round = Round::draw(0);
    pair.run(&round, &round.setup).await.unwrap();

    let one_row = "DELETE FROM r0 WHERE r0::text = (SELECT min(r0::text) FROM r0)";
    assert_eq!(pair.ledgerline.execute(one_row, &[]).await.unwrap(), 1);
    // Going back to a savepoint would bring the row back.
    round.questions.retain(|it| it.risk == twin::Risk::None);

    assert!(!pair.ask(&round).await.unwrap().differences.is_empty());
}

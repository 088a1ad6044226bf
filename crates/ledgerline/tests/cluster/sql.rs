//! The scripts in `tests/sql`, on a cluster.

use crate::fixture::TestCluster;
use crate::scripts::run_scripts;

async fn run_all(preamble: &'static str) {
    let cluster = TestCluster::start().await;
    let ports = [cluster.sql_port(0), cluster.sql_port(1)];
    run_scripts("postgres", &ports, preamble).await;
    run_scripts("ledgerline", &ports, preamble).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn ledgerline_gives_the_answers_that_are_written_down() {
    run_all("").await;
}

/// A comment keeps a statement's literals from being lifted.
#[tokio::test(flavor = "multi_thread")]
async fn it_gives_the_same_with_literals_left_in_place() {
    run_all("/**/ ").await;
}

//! The scripts in `tests/sql`, on a cluster.

use crate::fixture::TestCluster;
use crate::scripts::run_scripts;

#[tokio::test(flavor = "multi_thread")]
async fn ledgerline_gives_the_answers_that_are_written_down() {
    let cluster = TestCluster::start().await;
    let ports = [cluster.sql_port(0), cluster.sql_port(1)];
    // A comment keeps a statement's literals from being lifted.
    for preamble in ["", "/**/ "] {
        run_scripts("postgres", &ports, preamble).await;
        run_scripts("ledgerline", &ports, preamble).await;
    }
}

//! The scripts in `tests/sql`, on a cluster. They are run in quarters, so that each test ends well within its time.

use crate::fixture::TestCluster;
use crate::scripts::{run_scripts, scripts_in};

/// A comment keeps a statement's literals from being lifted.
const IN_PLACE: &str = "/**/ ";

async fn run_quarter(quarter: usize, preamble: &'static str) {
    let scripts = [scripts_in("postgres"), scripts_in("ledgerline")].concat();
    let mut quarters = scripts.chunks(scripts.len().div_ceil(4));
    let cluster = TestCluster::start().await;
    let ports = [cluster.sql_port(0), cluster.sql_port(1)];
    run_scripts(quarters.nth(quarter).unwrap(), &ports, preamble).await;
}

macro_rules! quarters {
    ($($name:ident = $quarter:literal),*) => {$(
        mod $name {
            #[tokio::test(flavor = "multi_thread")]
            async fn ledgerline_gives_the_answers_that_are_written_down() {
                super::run_quarter($quarter, "").await;
            }

            #[tokio::test(flavor = "multi_thread")]
            async fn it_gives_the_same_with_literals_left_in_place() {
                super::run_quarter($quarter, super::IN_PLACE).await;
            }
        }
    )*};
}

quarters!(first = 0, second = 1, third = 2, fourth = 3);

//! Oracles are replaced under load, as an operator would do it.

use crate::bank::Bank;
use crate::fixture::TestCluster;

#[tokio::test(flavor = "multi_thread")]
async fn the_bank_carries_on_as_a_dead_oracle_and_then_the_two_others_are_replaced() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    let refusal = cluster.command("node remove oracle-1");
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("--role oracle"));

    cluster.kill("oracle-1").unwrap();
    for old in ["oracle-1", "oracle-2", "oracle-3"] {
        for words in ["local add --role oracle", &format!("node remove {old}")] {
            let outcome = cluster.command(words);
            assert!(outcome.status.success(), "{words}: {outcome:?}");
        }
        bank.carries_on().await;
    }
    bank.close().await;
}

//! Shards split under load. No acknowledged transfer is lost, and no audit is torn.

use crate::bank::Bank;
use crate::fixture::TestCluster;

fn split(cluster: &TestCluster, words: &str) -> Result<String, String> {
    let output = cluster.command(&format!("split {words}"));
    let text = |bytes| String::from_utf8(bytes).unwrap();
    match output.status.success() {
        true => Ok(text(output.stdout)),
        false => Err(text(output.stderr)),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_shard_and_then_its_child_split_and_all_of_them_outlive_a_restart() {
    let cluster = TestCluster::start().await;
    let bank = Bank::open(&cluster).await;
    let onto = "--onto data-3,data-1,data-2";
    let said = split(&cluster, &format!("0 {onto}")).unwrap();
    let mut words = said.split(' ').rev();
    let child = words.find_map(|it| it.parse::<u32>().ok()).unwrap();
    bank.carries_on().await;
    split(&cluster, &child.to_string()).unwrap();
    bank.carries_on().await;

    for node in ["data-1", "data-2", "data-3"] {
        cluster.kill(node).unwrap();
    }
    cluster.heal().await;
    bank.carries_on().await;
    bank.close().await;
    assert!(cluster.status().unwrap().shards.len() >= 5);

    for (words, why) in [
        ("4000", "no shard 4000"),
        ("0 --at 0", "must keep some"),
        ("0 --onto data-1,data-2,data-9", "no active data node"),
        ("0 --onto data-1,data-1,data-2", "would not split"),
    ] {
        assert!(split(&cluster, words).unwrap_err().contains(why), "{words}");
    }
}

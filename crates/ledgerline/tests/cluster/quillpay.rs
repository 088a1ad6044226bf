//! `ledgerline workload quillpay`, from the command line.

use serde_json::Value;

use crate::fixture::{BINARY, TestCluster};

#[tokio::test(flavor = "multi_thread")]
async fn the_workload_passes_honest_books_and_fails_doctored_ones() {
    let cluster = TestCluster::start().await;
    let hosts = cluster.sql_addresses().join(",");
    let quillpay = |words: &str| {
        let words = format!("workload quillpay {words} --host {hosts}");
        let mut command = cluster.with_environment(BINARY);
        command.args(words.split(' ')).output().unwrap()
    };
    let judge = |words: &str| {
        let records = cluster.dir().join("records");
        let output = quillpay(&format!("{words} --json --records {}", records.display()));
        let result: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(result["right"], output.status.success());
        result
    };

    assert!(quillpay("load --accounts 1000").status.success());
    assert!(!quillpay("load --accounts 1000").status.success());
    let report = judge("run --seconds 2 --rate 50 --reads 1 --clients 4 --style interactive");
    assert_eq!(report["right"], true, "{report}");
    assert_eq!(report["latency"]["count"], 100);
    let found = judge("verify");
    assert_eq!(found["right"], true, "{found}");
    assert_eq!(found["acknowledged"], report["commits"]);

    let mixed = judge("run --seconds 2 --rate 100 --clients 8 --style all");
    assert_eq!(mixed["right"], true, "{mixed}");
    let found = judge("verify");
    assert_eq!(found["right"], true, "{found}");
    assert_ne!(found["entries"], 0);
    assert_ne!(found["returned_balances"], 0);

    let embezzler = cluster.connect(0).await;
    let theft = "UPDATE accounts SET balance = balance + 1 WHERE id = 7";
    embezzler.batch_execute(theft).await.unwrap();
    assert_eq!(judge("verify")["wrong_answers"]["count"], 1);
    assert_ne!(judge("run --seconds 2 --clients 1")["wrong_audits"], 0);

    assert!(
        quillpay("load --replace --accounts 1000 --period-seconds 2")
            .status
            .success()
    );
    assert!(!quillpay("run --seconds 1").status.success());
    let closed = "SELECT count(*) FROM bank_periods WHERE weighted <> 0";
    // A run begins by closing the periods that are over.
    while embezzler
        .query_one(closed, &[])
        .await
        .unwrap()
        .get::<_, i64>(0)
        == 0
    {
        let report = judge("run --seconds 2 --rate 100 --clients 4 --style ledger,wallet");
        assert_eq!(report["right"], true, "{report}");
    }
    assert_eq!(judge("verify")["right"], true);
    let swap = "UPDATE accounts SET balance = balance + 2 * id - 15 WHERE id IN (7, 8)";
    embezzler.batch_execute(swap).await.unwrap();
    assert_ne!(
        judge("run --seconds 1 --clients 1 --style ledger")["wrong_audits"],
        0
    );
}

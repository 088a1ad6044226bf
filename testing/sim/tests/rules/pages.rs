//! A page ends by the bytes that it passes, however little it gives, so a slow disk reads it in time.

use base::KeySpan;
use protocol::{Export, PageEnd};

use crate::stage::{Alice, tell, tell_with};

#[test]
fn a_scan_and_an_export_of_wide_rows_take_several_pages() {
    tell(async |bank| {
        let (mut teller, snapshot) = (bank.teller().await, bank.now().await);
        let sql = "CREATE TABLE wide (id bigint, balance bigint, n int, body text, PRIMARY KEY (id, n)); \
                   INSERT INTO wide SELECT alice, 0, generate_series(1, 1000), repeat('x', 20000)";
        teller.run(sql).await.unwrap();
        bank.settled().await;
        let tables = bank.cluster.versions().into_iter().map(|it| it.0.table());
        let span = KeySpan::table(tables.max().unwrap());

        let mut scan = bank.begin().await.scan(Alice);
        scan.span = span.clone();
        let page = bank.call(Alice, scan).await.unwrap();
        assert!(matches!(page.end, PageEnd::FullBefore(_)));

        let page = bank.call(Alice, Export { snapshot, span }).await.unwrap();
        assert!(page.rows.is_empty() && page.next.is_some());

        let sum = teller.run("SELECT sum(n) FROM wide").await.unwrap();
        assert_eq!(sum.integers(), [[500_500]]);
    });
}

#[test]
fn an_aggregate_that_is_read_in_stretches_counts_each_row_once_whatever_its_keys() {
    let keys = [
        ("bigint", "n"),
        (
            "bigint",
            "CASE WHEN n = 1 THEN 9e18 ELSE n * n * (n % 2 * 2 - 1) END",
        ),
        ("uuid", "md5(n::text)::uuid"),
        ("text", "repeat('long prefix', 9) || n"),
    ];
    let mut settings = node::Settings::default();
    settings.shard.page_rows = 50;
    tell_with(settings, &[], async |bank| {
        let mut teller = bank.teller().await;
        for (ty, key) in keys {
            let load = format!(
                "DROP TABLE IF EXISTS t; CREATE TABLE t (id {ty} PRIMARY KEY, n bigint);
                 INSERT INTO t SELECT {key}, n FROM generate_series(1, 3000) n"
            );
            teller.run(&load).await.unwrap();
            // One transaction's own rows, and another's that it must not see, lie among the stretches.
            let mut other = bank.holder("DELETE FROM t WHERE n % 7 = 0").await;
            let change = "BEGIN; UPDATE t SET n = n + 7 WHERE n % 7 = 1";
            teller.run(change).await.unwrap();
            base::probe::take_rare_counts();
            let totals = teller
                .run("SELECT count(*), sum(n), sum(n * n) FROM t")
                .await;
            let all = (1..=3000_i64).map(|n| if n % 7 == 1 { n + 7 } else { n });
            let squares = all.clone().map(|n| n * n).sum();
            assert_eq!(totals.unwrap().integers(), [[3000, all.sum(), squares]]);
            let cuts =
                base::probe::take_rare_counts()["txn: an aggregate's span is cut into stretches"];
            assert!(cuts >= 9, "only {cuts} for {key}");
            teller.run("ROLLBACK").await.unwrap();
            other.run("ROLLBACK").await.unwrap();
        }
    });
}

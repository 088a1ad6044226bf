//! A page ends by the bytes that it passes, however little it gives, so a slow disk reads it in time.

use base::KeySpan;
use protocol::{Export, PageEnd};

use crate::stage::{Alice, tell};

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

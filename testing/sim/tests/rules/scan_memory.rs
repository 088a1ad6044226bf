//! Scans at a coordinator that has no memory to spare for their pages, so that each has only its floor of 8 KiB.

use base::probe;
use node::Settings;

use crate::stage::*;

/// Rows of up to 100 bytes, after 20 of 30 KB.
const TABLE: &str = "
    CREATE TABLE t (id bigint PRIMARY KEY, body text);
    INSERT INTO t SELECT g, repeat('a', CASE WHEN g <= 20 THEN 30000 ELSE g % 100 END)
    FROM generate_series(1, 2000) g";

fn tell_short_of_memory(story: impl AsyncFn(&Bank, &mut Teller)) {
    let settings = Settings {
        scan_pages_bytes: 0,
        ..Settings::default()
    };
    tell_with(settings, &[], async |bank| {
        let mut teller = bank.teller().await;
        teller.run(TABLE).await.unwrap();
        story(bank, &mut teller).await;
    });
}

/// The first column of each row.
async fn ids(teller: &mut Teller, query: &str) -> Vec<i64> {
    let reply = teller.run(query).await.unwrap();
    reply.integers().into_iter().map(|row| row[0]).collect()
}

#[test]
fn scans_that_are_short_of_memory_give_each_row_once_though_pages_are_dropped() {
    tell_short_of_memory(async |_, teller| {
        let all = Vec::from_iter(1..=2000);
        // The volatile call keeps the bodies from being measured at the shards.
        let columns = "id, length(body || random()::text)::bigint";
        probe::take_rare_counts();
        // A page is dropped only if another has arrived and is not yet taken, which is up to the network.
        for _ in 0..40 {
            let mut unsorted = ids(teller, &format!("SELECT {columns} FROM t")).await;
            unsorted.sort_unstable();
            assert_eq!(unsorted, all);
        }
        let dropped = "txn: a page is too large to keep, and is read again later";
        assert!(probe::take_rare_counts()[dropped] > 0);
        assert_eq!(
            ids(teller, &format!("SELECT {columns} FROM t ORDER BY id")).await,
            all
        );
        let counts = ids(teller, "SELECT count(*) FROM t GROUP BY body").await;
        assert_eq!((counts.len(), counts.iter().sum()), (101, 2000));
    });
}

#[test]
fn cursors_that_are_left_unread_hold_up_no_other_scan() {
    tell_short_of_memory(async |bank, teller| {
        let mut idle = Vec::new();
        for _ in 0..20 {
            idle.push(
                bank.holder("DECLARE c CURSOR FOR SELECT * FROM t; FETCH 100 FROM c")
                    .await,
            );
        }
        assert_eq!(
            bank.within(10 * SECOND, ids(teller, "SELECT id FROM t"))
                .await
                .len(),
            2000
        );
    });
}

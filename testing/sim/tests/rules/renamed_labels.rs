//! Renaming an enum's label writes no row, and leaves each index matching its table.

use base::HashSet;
use futures_lite::future::zip;

use crate::stage::*;

const ORDERS: &str = "CREATE TYPE state AS ENUM ('open', 'paid');
    CREATE TABLE orders (id int PRIMARY KEY, state state, n int);
    CREATE INDEX by_state ON orders (state, n);
    CREATE INDEX of_open ON orders (n) WHERE state = 'open';
    INSERT INTO orders SELECT n, (enum_range(NULL::state))[n % 2 + 1], n FROM generate_series(1, 600) n";
const RENAME: &str = "ALTER TYPE state RENAME VALUE 'open' TO 'due'";

async fn number(teller: &mut Teller, sql: &str) -> i64 {
    teller.run(sql).await.unwrap().integers()[0][0]
}

/// How many orders have this label. The table and its index must agree, by rank and by name.
async fn count(teller: &mut Teller, name: &str) -> i64 {
    let count = |condition| format!("SELECT count(*) FROM orders WHERE {condition}");
    let by_name = number(teller, &count(format!("state::text = '{name}'"))).await;
    let by_rank = count(format!("state = '{name}' AND state::text = '{name}'"));
    assert_eq!(number(teller, &by_rank).await, by_name);
    by_name
}

async fn check_indexes(teller: &mut Teller) {
    let checks = "SELECT ledgerline.check_index(indexrelid) FROM pg_index WHERE indrelid = 'orders'::regclass";
    teller.run(checks).await.unwrap();
}

/// How many versions of rows and entries the rename writes.
async fn versions_written(bank: &Bank<'_>) -> usize {
    let mut owner = bank.teller().await;
    owner.run(ORDERS).await.unwrap();
    let stored = async || {
        bank.settled().await;
        let all = bank.cluster.versions().into_iter();
        let users = all.filter(|(key, _)| key.table() >= bank.key(Alice).table());
        HashSet::from_iter(users.map(|(key, version)| (key, version.committed)))
    };
    let before = stored().await;
    owner.run(RENAME).await.unwrap();
    let written = stored().await.difference(&before).count();
    assert_eq!(count(&mut owner, "due").await, 300);
    check_indexes(&mut owner).await;
    written
}

#[test]
fn a_rename_writes_no_row_and_no_entry() {
    tell(async |bank| assert_eq!(versions_written(bank).await, 0));
}

#[test]
fn a_rename_rewrites_its_tables_until_an_upgrade_is_finalized() {
    let mut settings = node::Settings::default();
    settings.placement.versions = base::VersionRange::new(7, 7);
    tell_with(settings, &[], async |bank| {
        assert_eq!(versions_written(bank).await, 1500)
    });
}

#[test]
fn an_older_snapshot_keeps_the_old_name_and_a_restarted_coordinator_has_the_new() {
    tell(async |bank| {
        let mut owner = bank.teller().await;
        owner.run(ORDERS).await.unwrap();
        let mut earlier = bank.repeatable_reader().await;
        assert_eq!(count(&mut earlier, "open").await, 300);
        owner.run(RENAME).await.unwrap();
        owner
            .run("UPDATE orders SET n = -n, state = 'due' WHERE id <= 100")
            .await
            .unwrap();
        assert_eq!(count(&mut earlier, "open").await, 300);
        bank.cluster.coordinators[0].start();
        bank.sim.sleep(SECOND).await;
        let mut later = bank.teller().await;
        assert_eq!(count(&mut later, "due").await, 350);
        check_indexes(&mut later).await;
    });
}

#[test]
fn labels_swap_their_names_beside_writers_and_a_build() {
    let swap = "ALTER TYPE state RENAME VALUE 'open' TO 'spare'; ALTER TYPE state RENAME VALUE 'paid' TO 'open';
        ALTER TYPE state RENAME VALUE 'spare' TO 'paid'";
    for pause in [0, 2, 5, 10, 20, 40, 80] {
        tell(async |bank| {
            let (mut owner, mut builder) = (bank.teller().await, bank.teller().await);
            let mut writer = bank.holder("COMMIT").await;
            owner.run(ORDERS).await.unwrap();
            let writing = async {
                for id in 1..=60 {
                    let change = format!(
                        "UPDATE orders SET n = -n, state = enum_first(state) WHERE id = {id}"
                    );
                    writer.run(&change).await.unwrap();
                }
            };
            let swapping = async {
                bank.sim.sleep(pause * MILLISECOND).await;
                owner.run(swap).await.unwrap();
            };
            let building = builder.run("CREATE INDEX by_n ON orders (n, state)");
            zip(zip(writing, swapping), building).await.1.unwrap();
            assert_eq!(count(&mut owner, "paid").await, 330);
            assert_eq!(count(&mut owner, "open").await, 270);
            check_indexes(&mut owner).await;
        });
    }
}

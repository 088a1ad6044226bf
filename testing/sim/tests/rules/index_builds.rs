//! An index that is loaded in bulk matches its table, whatever writers and leaders do meanwhile.

use futures_lite::future::zip;
use rpc::Method;

use crate::stage::*;

const ROWS: &str = "CREATE TABLE t (id int PRIMARY KEY, n int);
    INSERT INTO t SELECT n, n FROM generate_series(1, 600) n";
const BUILDS: [&str; 2] = [
    "CREATE INDEX CONCURRENTLY by_n ON t (n)",
    "CREATE UNIQUE INDEX by_n ON t (n)",
];

/// Each step of a load then takes a tenth of a second, so that others can come between them.
async fn slow_owner(bank: &Bank<'_>) -> Teller {
    let mut owner = bank.teller().await;
    owner.run(ROWS).await.unwrap();
    (bank.cluster.data_nodes.iter()).for_each(|it| it.delay_offloaded_work(100 * MILLISECOND));
    owner
}

async fn first_load(bank: &Bank<'_>) {
    let loads = count_sent(&bank.cluster, &bank.cluster.coordinators[0], Method::Load);
    bank.sim.wait_until(|| loads.get() > 0).await;
}

async fn checked_entries(teller: &mut Teller) -> i64 {
    let checked = teller.run("SELECT ledgerline.check_index('by_n')").await;
    checked.unwrap().integers()[0][0]
}

#[test]
fn rows_that_are_deleted_during_a_load_get_no_entries() {
    for build in BUILDS {
        let bugs = ["load-over-a-tombstone", "load-without-holding-the-keys"];
        tell_catching(&bugs, async |bank| {
            let (mut owner, mut writer) = (slow_owner(bank).await, bank.holder("COMMIT").await);
            let deleting = async {
                first_load(bank).await;
                for id in 1..=40 {
                    writer
                        .run(&format!("DELETE FROM t WHERE id = {id}"))
                        .await
                        .unwrap();
                    bank.sim.sleep(10 * MILLISECOND).await;
                }
            };
            zip(deleting, owner.run(build)).await.1.unwrap();
            assert_eq!(checked_entries(&mut owner).await, 560);
        });
    }
}

#[test]
fn a_load_passes_over_what_an_open_writer_holds() {
    tell_catching(&["load-at-a-locked-key"], async |bank| {
        let (mut owner, mut writer) = (slow_owner(bank).await, bank.holder("SELECT").await);
        let clashing = async {
            first_load(bank).await;
            writer.run("INSERT INTO t VALUES (0, 7)").await.unwrap();
            bank.sim.sleep(SECOND).await;
            writer.run("COMMIT").await.unwrap();
        };
        assert_eq!(state(zip(clashing, owner.run(BUILDS[1])).await.1), "23505");
    });
}

#[test]
fn a_large_write_sees_what_was_loaded_after_it_had_read_ahead() {
    tell_catching(&["preview-past-a-load"], async |bank| {
        let (mut owner, mut writer) = (slow_owner(bank).await, bank.holder("COMMIT").await);
        let insert = "INSERT INTO t SELECT -n, n FROM generate_series(1, 600) n";
        for pause in (0..3000).step_by(100) {
            let clashing = async {
                bank.sim.sleep(pause * MILLISECOND).await;
                writer.run(insert).await
            };
            let (inserted, built) = zip(clashing, owner.run(BUILDS[1])).await;
            assert_ne!(inserted.is_ok(), built.is_ok(), "{inserted:?}, {built:?}");
            let undo = "DROP INDEX IF EXISTS by_n; DELETE FROM t WHERE id < 0";
            owner.run(undo).await.unwrap();
        }
    });
}

#[test]
fn a_duplicate_that_goes_during_the_build_does_not_fail_it() {
    for gone in [0, 7] {
        tell(async |bank| {
            let (mut owner, mut writer) = (slow_owner(bank).await, bank.holder("COMMIT").await);
            writer.run("INSERT INTO t VALUES (0, 7)").await.unwrap();
            let mending = async {
                first_load(bank).await;
                writer
                    .run(&format!("DELETE FROM t WHERE id = {gone}"))
                    .await
                    .unwrap();
            };
            zip(mending, owner.run(BUILDS[1])).await.1.unwrap();
            assert_eq!(checked_entries(&mut owner).await, 600);
        });
    }
}

#[test]
fn a_load_outlives_its_leader_at_whatever_point_that_goes() {
    for pause in [0, 150, 200, 201, 202, 204, 208] {
        for is_killed in [true, false] {
            tell(async |bank| {
                let mut owner = slow_owner(bank).await;
                let going = async {
                    first_load(bank).await;
                    bank.sim.sleep(pause * MILLISECOND).await;
                    match is_killed {
                        true => bank.kill_leader(Bob).await,
                        false => bank.hand_over(bank.group(Bob)).await,
                    }
                };
                zip(going, owner.run(BUILDS[1])).await.1.unwrap();
                assert_eq!(checked_entries(&mut owner).await, 600);
            });
        }
    }
}

#[test]
fn a_block_loads_its_index_too_and_finds_duplicates_with_or_without_a_savepoint() {
    tell(async |bank| {
        let (mut owner, build) = (slow_owner(bank).await, BUILDS[1]);
        for begin in ["BEGIN", "BEGIN; SAVEPOINT s"] {
            let block = format!("{begin}; INSERT INTO t VALUES (0, 7); {build}");
            assert_eq!(state(owner.run(&block).await), "23505");
            owner.run("ROLLBACK").await.unwrap();
        }
        let loads = count_sent(&bank.cluster, &bank.cluster.coordinators[0], Method::Load);
        let block = format!("BEGIN; {build}; DELETE FROM t WHERE n = 7; COMMIT");
        owner.run(&block).await.unwrap();
        assert_eq!(loads.get(), bank.cluster.shards.len());
        assert_eq!(checked_entries(&mut owner).await, 599);
    });
}

#[test]
fn nothing_is_loaded_until_an_upgrade_is_finalized() {
    let mut settings = node::Settings::default();
    settings.placement.versions = base::VersionRange::new(7, 7);
    for build in [BUILDS[0], &format!("BEGIN; {}; COMMIT", BUILDS[1])] {
        tell_with(settings.clone(), &[], async |bank| {
            let mut owner = slow_owner(bank).await;
            let loads = count_sent(&bank.cluster, &bank.cluster.coordinators[0], Method::Load);
            owner.run(build).await.unwrap();
            assert_eq!((checked_entries(&mut owner).await, loads.get()), (600, 0));
        });
    }
}

/// The build takes some seven seconds to read its table, which fits in one round.
async fn owner_of_a_long_build(bank: &Bank<'_>) -> Teller {
    let mut owner = bank.teller().await;
    owner.run(&ROWS.replace("600", "4000")).await.unwrap();
    (bank.cluster.coordinators.iter()).for_each(|it| it.slow_network(20 * MILLISECOND));
    owner
}

fn in_short_pages() -> node::Settings {
    let mut settings = node::Settings::default();
    (settings.sql.max_batch_rows, settings.shard.page_rows) = (64, 4);
    settings
}

#[test]
fn a_build_ends_though_no_coordinator_lives_long_enough_to_read_its_table() {
    tell_with(
        in_short_pages(),
        &["resume-a-build-in-full-rounds"],
        async |bank| {
            let (mut owner, coordinators) = (
                owner_of_a_long_build(bank).await,
                &bank.cluster.coordinators,
            );
            let _never_answered = bank.stalled(3 * SECOND, owner.run(BUILDS[1])).await;
            for _ in 0..7 {
                coordinators.iter().for_each(|it| it.crash());
                coordinators.iter().for_each(|it| it.start());
                bank.sim.sleep(9 * SECOND).await;
            }
            assert_eq!(checked_entries(&mut bank.teller().await).await, 4000);
        },
    );
}

#[test]
fn a_living_builders_index_is_not_adopted_when_its_lease_goes_with_a_leader() {
    let is_adopted = |bank: &Bank| {
        let mut rows = bank
            .cluster
            .versions()
            .into_iter()
            .filter(|it| it.1.row.is_some());
        rows.any(|(key, _)| {
            key.table() == base::TableId::INDEX_BUILDS
                && types::key::decode(&key).unwrap()[0] == "adoptions".into()
        })
    };
    tell_with(
        in_short_pages(),
        &["let-a-builds-lease-lapse"],
        async |bank| {
            let mut owner = owner_of_a_long_build(bank).await;
            let killing = async {
                for node in &*bank.cluster.data_nodes {
                    bank.sim.sleep(2 * SECOND).await;
                    node.crash();
                    node.start();
                }
            };
            zip(killing, owner.run(BUILDS[1])).await.1.unwrap();
            assert!(!is_adopted(bank));
            assert_eq!(checked_entries(&mut owner).await, 4000);
        },
    );
}

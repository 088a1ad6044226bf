//! Whatever can be refused stops before a disk is full, and leaves room for whatever cannot.

use node::{Settings, SplitError, SplitOrder};
use protocol::Refusal;
use types::SqlState;

use crate::stage::{Alice, Bank, SECOND, Teller, state, tell, tell_with};

/// The reserve is just over 512 MiB, and deletes stop in its last quarter.
const JUST_ENOUGH_TO_DELETE_MIB: u64 = 131;
const TOO_LITTLE_TO_DELETE_MIB: u64 = 100;
const NEXT_TO_NOTHING_MIB: u64 = 10;

impl Bank<'_> {
    /// Fills every data node's disk, and waits for the word to spread.
    pub async fn leave_free(&self, mib: u64) {
        for node in &*self.cluster.data_nodes {
            node.drive().fill_up_to(mib << 20);
        }
        self.sim.sleep(2 * SECOND).await;
    }

    /// Leaves room on only the data node at this place.
    async fn fill_all_but(&self, roomy: usize) {
        for (place, node) in self.cluster.data_nodes.iter().enumerate() {
            let mib = if place == roomy {
                2000
            } else {
                TOO_LITTLE_TO_DELETE_MIB
            };
            node.drive().fill_up_to(mib << 20);
        }
        self.sim.sleep(2 * SECOND).await;
    }

    /// The bytes that each data node has claimed of the `mib` that were left free.
    async fn claimed_of(&self, mib: u64) -> Vec<u64> {
        self.sim.sleep(3 * SECOND).await;
        let nodes = self.cluster.admin().status().await.unwrap().nodes;
        let disks = nodes.into_iter().filter_map(|it| it.disk);
        disks.map(|it| (mib << 20) - it.free_bytes).collect()
    }

    /// Makes a table of 12 MB.
    async fn store_notes(&self) -> Teller {
        let mut teller = self.teller().await;
        let sql = "CREATE TABLE notes (id int PRIMARY KEY, body text); \
                   INSERT INTO notes SELECT generate_series(1, 1200), repeat('x', 10000)";
        teller.run(sql).await.unwrap();
        teller
    }
}

#[test]
fn a_delete_stops_while_there_is_room_to_roll_it_back() {
    tell(async |bank| {
        let mut teller = bank.store_notes().await;
        bank.leave_free(JUST_ENOUGH_TO_DELETE_MIB).await;
        assert_eq!(state(teller.run("DELETE FROM notes").await), "53100");

        bank.sim.sleep(5 * SECOND).await;
        teller
            .run("DELETE FROM notes WHERE id <= 10")
            .await
            .unwrap();
        let count = teller.run("SELECT count(*) FROM notes").await.unwrap();
        assert_eq!(count.integers(), [[1190]]);
    });
}

#[test]
fn every_replica_keeps_room_for_a_rollback_until_the_transaction_ends() {
    tell(async |bank| {
        let mut teller = bank.store_notes().await;
        bank.leave_free(2000).await;
        for ending in ["ROLLBACK", "ROLLBACK TO s; COMMIT", "COMMIT"] {
            teller
                .run("BEGIN; SAVEPOINT s; DELETE FROM notes")
                .await
                .unwrap();
            assert!(
                bank.claimed_of(2000)
                    .await
                    .iter()
                    .all(|it| *it > 12_000_000)
            );
            teller.run(ending).await.unwrap();
            assert_eq!(bank.claimed_of(2000).await, [0; 3], "{ending}");
        }
    });
}

#[test]
fn a_leader_refuses_a_writer_that_has_not_heard_but_never_a_rollback_or_a_drop() {
    tell(async |bank| {
        let mut teller = bank.store_notes().await;
        let serial =
            "CREATE TABLE s (id serial PRIMARY KEY, n int UNIQUE); INSERT INTO s DEFAULT VALUES";
        teller.run(serial).await.unwrap();
        teller.run("BEGIN; DELETE FROM notes").await.unwrap();
        bank.leave_free(NEXT_TO_NOTHING_MIB).await;
        let refusal = bank.begin().await.add(Alice, 1).await;
        assert!(matches!(refusal, Err(Refusal::Sql(it)) if it.state == SqlState::DISK_FULL));

        teller.run("ROLLBACK").await.unwrap();
        let locked = teller.run("SELECT id FROM notes FOR UPDATE").await.unwrap();
        assert_eq!(locked.integers().len(), 1200);
        for sql in ["TRUNCATE notes, s RESTART IDENTITY", "DROP TABLE notes, s"] {
            teller.run(sql).await.unwrap();
        }
    });
}

#[test]
fn an_operators_split_must_fit_above_the_reserve() {
    tell(async |bank| {
        bank.store_notes().await;
        let (admin, shard) = (bank.cluster.admin(), bank.shard(Alice).id);
        let (at, onto) = (None, Vec::new());
        let order = SplitOrder { shard, at, onto };
        bank.leave_free(516).await;
        assert!(matches!(
            admin.split(&order).await,
            Err(SplitError::NoRoom(_))
        ));

        bank.leave_free(600).await;
        let child = admin.split(&order).await.unwrap();
        bank.leave_free(NEXT_TO_NOTHING_MIB).await;
        let rest = bank.stalled(10 * SECOND, admin.await_child(child)).await;
        bank.leave_free(600).await;
        bank.within(30 * SECOND, rest).await.unwrap();
    });
}

#[test]
fn a_refill_waits_for_room() {
    tell(async |bank| {
        let mut teller = bank.store_notes().await;
        // The logs are cut meanwhile.
        bank.sim.sleep(120 * SECOND).await;
        let node = &bank.cluster.data_nodes[0];
        node.cut_power();
        node.drive().wipe();
        node.drive().fill_up_to(NEXT_TO_NOTHING_MIB << 20);
        node.revive();
        bank.sim.sleep(20 * SECOND).await;
        assert!(!node.has_caught_up());
        teller.add(Alice, 1).await.unwrap();

        node.drive().mend();
        bank.sim.sleep(20 * SECOND).await;
        assert!(node.has_caught_up());
    });
}

/// The locks on `notes` spill under these.
fn short_of_memory() -> Settings {
    let mut settings = Settings::default();
    (settings.shard.max_note_bytes, settings.shard.spill_bytes) = (16 << 10, 16 << 10);
    settings
}

#[test]
fn locks_spill_down_to_the_last_of_the_reserve_and_no_further() {
    const LOCK_ALL: &str = "SELECT count(*) FROM (SELECT FROM notes FOR UPDATE) locked";
    const LOCK_A_FEW: &str = "SELECT id FROM notes WHERE id <= 20 FOR UPDATE";
    // In the first only fingerprints spill, and in the second only the undo log.
    let mut roomy = short_of_memory();
    (roomy.shard.max_note_bytes, roomy.shard.max_unspilled_bytes) = (usize::MAX, 64 << 10);
    let after_a_few = format!("BEGIN; {LOCK_A_FEW}; SAVEPOINT s");
    for (settings, opening) in [
        (short_of_memory(), "BEGIN; SAVEPOINT s"),
        (roomy, &after_a_few),
    ] {
        tell_with(settings, &[], async |bank| {
            let mut teller = bank.store_notes().await;
            let more = "INSERT INTO notes SELECT generate_series(1201, 4000)";
            teller.run(more).await.unwrap();
            bank.leave_free(JUST_ENOUGH_TO_DELETE_MIB).await;
            let whole = format!("{opening}; {LOCK_ALL}");
            teller.run(&whole).await.unwrap();
            bank.leave_free(NEXT_TO_NOTHING_MIB).await;
            teller.run("ROLLBACK TO s; COMMIT").await.unwrap();

            assert_eq!(state(teller.run(&whole).await), "53100");
            let rest = format!("ROLLBACK TO s; {LOCK_A_FEW}; COMMIT");
            teller.run(&rest).await.unwrap();
        });
    }
}

#[test]
fn in_the_last_of_the_reserve_an_undo_log_stays_in_memory() {
    let mut settings = Settings::default();
    settings.shard.spill_bytes = 4 << 10;
    tell_with(settings, &[], async |bank| {
        let (mut teller, mut rival) = (bank.store_notes().await, bank.teller().await);
        bank.leave_free(TOO_LITTLE_TO_DELETE_MIB).await;
        let opening = "BEGIN; SELECT FROM notes WHERE id <= 20 FOR UPDATE; SAVEPOINT s";
        let lock_all = "SELECT FROM notes FOR UPDATE";
        let count_free = "SELECT count(*) FROM (SELECT FROM notes FOR UPDATE SKIP LOCKED) free";
        teller.run(opening).await.unwrap();
        // The second time, room comes back and the backlog spills.
        for mib in [TOO_LITTLE_TO_DELETE_MIB, 2000] {
            teller.run(lock_all).await.unwrap();
            assert_eq!(rival.run(count_free).await.unwrap().integers(), [[0]]);
            bank.leave_free(mib).await;
            teller.run(lock_all).await.unwrap();
            teller.run("ROLLBACK TO s").await.unwrap();
            assert_eq!(rival.run(count_free).await.unwrap().integers(), [[1180]]);
        }
    });
}

#[test]
fn a_leader_with_room_spills_no_locks_onto_full_followers() {
    tell_with(short_of_memory(), &[], async |bank| {
        let mut teller = bank.teller().await;
        let at_one_shard = "CREATE TABLE t (a int, b int, PRIMARY KEY (a, b)); \
                            INSERT INTO t SELECT 1, generate_series(1, 500)";
        teller.run(at_one_shard).await.unwrap();
        for roomy in 0..bank.cluster.data_nodes.len() {
            bank.fill_all_but(roomy).await;
            assert_eq!(state(teller.run("SELECT FROM t FOR UPDATE").await), "53100");
        }
    });
}

#[test]
fn a_drop_and_its_rollback_spill_however_full_the_disks_are() {
    let mut settings = Settings::default();
    (settings.shard.max_note_bytes, settings.shard.spill_bytes) = (1, 100);
    tell_with(settings, &[], async |bank| {
        let mut teller = bank.teller().await;
        let opening = "BEGIN; SELECT FROM accounts FOR SHARE; SAVEPOINT s; \
                       SELECT FROM accounts FOR UPDATE";
        teller.run(opening).await.unwrap();
        // Leaders give up their terms if they run out before the cluster is known to be full.
        bank.leave_free(JUST_ENOUGH_TO_DELETE_MIB).await;
        bank.leave_free(NEXT_TO_NOTHING_MIB).await;
        for sql in [
            "ROLLBACK TO s",
            "TRUNCATE accounts CASCADE",
            "SAVEPOINT t; DROP TABLE accounts CASCADE",
            "ROLLBACK TO t",
            "DROP TABLE accounts CASCADE; COMMIT",
        ] {
            teller.run(sql).await.expect(sql);
        }
    });
}

#[test]
fn a_drop_spills_after_every_disk_has_filled_at_once() {
    let mut settings = Settings::default();
    (settings.shard.max_note_bytes, settings.shard.spill_bytes) = (1, 100);
    tell_with(settings, &[], async |bank| {
        let mut teller = bank.teller().await;
        bank.leave_free(NEXT_TO_NOTHING_MIB).await;
        let drop = "DROP TABLE accounts CASCADE";
        let sql =
            format!("BEGIN; CREATE TABLE t (); SAVEPOINT s; {drop}; ROLLBACK TO s; {drop}; COMMIT");
        teller.run(&sql).await.unwrap();
        assert_eq!(state(teller.run("TABLE accounts").await), "42P01");
    });
}

#[test]
fn every_replica_keeps_room_to_put_back_a_transactions_own_rows() {
    tell(async |bank| {
        let mut teller = bank.store_notes().await;
        bank.leave_free(2000).await;
        let load = "BEGIN; INSERT INTO notes SELECT -id, body FROM notes; SAVEPOINT s";
        teller.run(load).await.unwrap();
        // What a released savepoint claimed is not added to the next one's claim.
        for sql in [
            "SELECT FROM notes WHERE id < 0 FOR UPDATE",
            "RELEASE s; SAVEPOINT t; DELETE FROM notes WHERE id < 0",
        ] {
            teller.run(sql).await.unwrap();
            for bytes in bank.claimed_of(2000).await {
                assert!((18_000_000..26_000_000).contains(&bytes), "{sql}: {bytes}");
            }
        }
        teller.run("ROLLBACK TO t; COMMIT").await.unwrap();
        assert_eq!(bank.claimed_of(2000).await, [0; 3]);
    });
}

#[test]
fn a_split_waits_for_room_at_the_childs_followers() {
    for roomy in 0..3 {
        let mut settings = Settings::default();
        settings.replica.copy_bytes_per_second = 500_000;
        tell_with(settings, &[], async |bank| {
            bank.store_notes().await;
            let (admin, shard) = (bank.cluster.admin(), bank.shard(Alice).id);
            let (at, onto) = (None, Vec::new());
            let child = admin.split(&SplitOrder { shard, at, onto }).await.unwrap();
            bank.fill_all_but(roomy).await;
            let rest = bank.stalled(30 * SECOND, admin.await_child(child)).await;
            bank.leave_free(600).await;
            bank.within(30 * SECOND, rest).await.unwrap();
        });
    }
}

#[test]
fn on_a_full_disk_a_dropped_tables_rows_are_left_to_compaction() {
    crate::history::tell(&["purge-until-the-disk-is-full"], async |bank| {
        let mut teller = bank.teller().await;
        for node in &*bank.cluster.data_nodes {
            node.drive().put_off_compaction();
        }
        bank.leave_free(TOO_LITTLE_TO_DELETE_MIB).await;
        teller.run("DROP TABLE accounts").await.unwrap();
        bank.sim.sleep(20 * SECOND).await;
        assert!(!bank.history(Alice).is_empty(), "a deletion was written");

        bank.pass_ages().await;
        assert_eq!(bank.history(Alice), []);
    });
}

//! Whatever can be refused stops before a disk is full, and leaves room for whatever cannot.

use node::{SplitError, SplitOrder};
use protocol::Refusal;
use types::SqlState;

use crate::stage::{Alice, Bank, SECOND, Teller, state, tell};

/// The reserve is just over 512 MiB, and deletes stop in its last quarter.
const JUST_ENOUGH_TO_DELETE_MIB: u64 = 131;
const NEXT_TO_NOTHING_MIB: u64 = 10;

impl Bank<'_> {
    /// Fills every data node's disk, and waits for the word to spread.
    pub async fn leave_free(&self, mib: u64) {
        for node in &*self.cluster.data_nodes {
            node.drive().fill_up_to(mib << 20);
        }
        self.sim.sleep(2 * SECOND).await;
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
        let claimed_bytes = async || {
            bank.sim.sleep(3 * SECOND).await;
            let nodes = bank.cluster.admin().status().await.unwrap().nodes;
            let disks = nodes.into_iter().filter_map(|it| it.disk);
            Vec::from_iter(disks.map(|it| (2000 << 20) - it.free_bytes))
        };
        for ending in ["ROLLBACK", "ROLLBACK TO s; COMMIT", "COMMIT"] {
            teller
                .run("BEGIN; SAVEPOINT s; DELETE FROM notes")
                .await
                .unwrap();
            assert!(claimed_bytes().await.iter().all(|it| *it > 12_000_000));
            teller.run(ending).await.unwrap();
            assert_eq!(claimed_bytes().await, [0; 3], "{ending}");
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

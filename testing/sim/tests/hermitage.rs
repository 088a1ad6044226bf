//! The anomalies of the Hermitage suite, each tried at each isolation level.
//!
//! A scenario says whether its anomaly occurred. That must be just when it does in PostgreSQL: no
//! level allows more, and no level fails or blocks its way to allowing less.

use std::time::Duration;

use futures_lite::future::zip;
use sim::{Client, Cluster, Layout};
use simhost::Sim;

const READ_COMMITTED: &str = "READ COMMITTED";
const REPEATABLE_READ: &str = "REPEATABLE READ";
const SERIALIZABLE: &str = "SERIALIZABLE";

/// One connection, in a block that has begun.
struct Party<'a> {
    sim: &'a Sim,
    client: Client,
}

impl Party<'_> {
    async fn run(&mut self, sql: &str) {
        self.client.execute(sql).await.unwrap();
    }

    /// False if it failed to serialize, which is the only failure allowed.
    async fn attempt(&mut self, sql: &str) -> bool {
        let failure = self.client.execute(sql).await.err();
        failure
            .inspect(|it| assert_eq!(it.state(), Some("40001"), "{sql}"))
            .is_none()
    }

    async fn set(&mut self, id: i64, value: i64) -> bool {
        self.attempt(&format!("UPDATE test SET value = {value} WHERE id = {id}"))
            .await
    }

    async fn get(&mut self, id: i64) -> i64 {
        let sql = format!("SELECT value FROM test WHERE id = {id}");
        self.client.integer(&sql).await.unwrap()
    }

    async fn count(&mut self, condition: &str) -> i64 {
        let sql = format!("SELECT count(*) FROM test WHERE {condition}");
        self.client.integer(&sql).await.unwrap()
    }

    /// Runs `sql`, which must wait until `holder` has run `ending`.
    async fn behind(&mut self, sql: &str, holder: &mut Self, ending: &str) -> bool {
        let sim = self.sim;
        let waiting = async { (self.attempt(sql).await, sim.host().now()) };
        let ending = async {
            sim.sleep(Duration::from_millis(500)).await;
            let began = sim.host().now();
            holder.run(ending).await;
            began
        };
        let ((has_succeeded, at), ending_began) = zip(waiting, ending).await;
        assert!(at > ending_began, "{sql} did not wait");
        has_succeeded
    }
}

/// The rows (1, 10) and (2, 20) are on different shards, and the parties on different coordinators.
fn occurs_at(levels: &[&str], scenario: impl AsyncFn([Party<'_>; 3]) -> bool) {
    for level in [READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE] {
        let sim = Sim::new(0);
        sim.run(async {
            let layout = Layout {
                shards: 8,
                coordinators: 3,
                ..Layout::default()
            };
            let cluster = Cluster::start(&sim, &layout).await;
            let connect = async |place| Party {
                sim: &sim,
                client: cluster.connect(place).await.unwrap(),
            };
            let mut parties = [connect(0).await, connect(1).await, connect(2).await];
            parties[0]
                .run("CREATE TABLE test (id int PRIMARY KEY, value int)")
                .await;
            parties[0]
                .run("INSERT INTO test VALUES (1, 10), (2, 20)")
                .await;
            for party in &mut parties {
                party.run(&format!("BEGIN ISOLATION LEVEL {level}")).await;
            }
            assert_eq!(
                scenario(parties).await,
                levels.contains(&level),
                "at {level}"
            );
        });
    }
}

#[test]
fn g0_writes_never_interleave() {
    occurs_at(&[], async |[mut a, mut b, mut c]| {
        assert!(a.set(1, 11).await);
        let ending = "UPDATE test SET value = 21 WHERE id = 2; COMMIT";
        if b.behind("UPDATE test SET value = 12 WHERE id = 1", &mut a, ending)
            .await
        {
            assert!(b.set(2, 22).await);
        }
        b.run("COMMIT").await;
        c.get(2).await - c.get(1).await != 10
    });
}

#[test]
fn g1a_an_aborted_write_is_never_read() {
    occurs_at(&[], async |[mut a, mut b, _]| {
        assert!(a.set(1, 101).await);
        let before = b.get(1).await;
        a.run("ROLLBACK").await;
        (before, b.get(1).await) != (10, 10)
    });
}

#[test]
fn g1b_an_intermediate_write_is_never_read() {
    occurs_at(&[], async |[mut a, mut b, _]| {
        assert!(a.set(1, 101).await);
        let before = b.get(1).await;
        assert!(a.set(1, 11).await);
        a.run("COMMIT").await;
        [before, b.get(1).await].contains(&101)
    });
}

#[test]
fn g1c_information_never_flows_in_a_circle() {
    occurs_at(&[], async |[mut a, mut b, _]| {
        assert!(a.set(1, 11).await && b.set(2, 22).await);
        (a.get(2).await, b.get(1).await) != (20, 10)
    });
}

#[test]
fn otv_an_observed_transaction_never_vanishes() {
    occurs_at(&[], async |[mut a, mut b, mut c]| {
        assert!(a.set(1, 11).await && a.set(2, 19).await);
        let goes_on = b
            .behind("UPDATE test SET value = 12 WHERE id = 1", &mut a, "COMMIT")
            .await;
        let first = c.get(1).await;
        assert!(!goes_on || b.set(2, 18).await);
        (first, c.get(2).await) != (11, 19)
    });
}

#[test]
fn pmp_a_predicate_gains_rows_only_at_read_committed() {
    occurs_at(&[READ_COMMITTED], async |[mut a, mut b, _]| {
        assert_eq!(a.count("value = 30").await, 0);
        b.run("INSERT INTO test VALUES (3, 30); COMMIT").await;
        a.count("value % 3 = 0").await == 1
    });
}

/// Here alone PostgreSQL differs: at READ COMMITTED it deletes neither row, and so goes by half of the update.
#[test]
fn pmp_a_write_never_goes_by_half_of_the_commit_that_it_waited_for() {
    occurs_at(&[], async |[mut a, mut b, _]| {
        a.run("UPDATE test SET value = value + 10").await;
        assert!(
            b.behind("DELETE FROM test WHERE value = 20", &mut a, "COMMIT")
                .await
        );
        (b.count("value = 20").await, b.count("value = 30").await) != (0, 1)
    });
}

#[test]
fn p4_an_update_is_lost_only_at_read_committed() {
    occurs_at(&[READ_COMMITTED], async |[mut a, mut b, _]| {
        assert_eq!((a.get(1).await, b.get(1).await), (10, 10));
        assert!(a.set(1, 11).await);
        b.behind("UPDATE test SET value = 11 WHERE id = 1", &mut a, "COMMIT")
            .await
            && b.attempt("COMMIT").await
    });
}

#[test]
fn g_single_reads_are_skewed_only_at_read_committed() {
    occurs_at(&[READ_COMMITTED], async |[mut a, mut b, _]| {
        let first = a.get(1).await;
        assert!(b.set(1, 12).await && b.set(2, 18).await);
        b.run("COMMIT").await;
        first + a.get(2).await != 30
    });
}

#[test]
fn g_single_predicates_are_skewed_only_at_read_committed() {
    occurs_at(&[READ_COMMITTED], async |[mut a, mut b, _]| {
        assert_eq!(a.count("value % 5 = 0").await, 2);
        b.run("UPDATE test SET value = 12 WHERE value = 10; COMMIT")
            .await;
        a.count("value % 3 = 0").await == 1
    });
}

#[test]
fn g_single_a_write_is_skewed_only_at_read_committed() {
    occurs_at(&[READ_COMMITTED], async |[mut a, mut b, _]| {
        assert_eq!(a.get(1).await, 10);
        assert!(b.set(1, 12).await && b.set(2, 18).await);
        b.run("COMMIT").await;
        a.attempt("DELETE FROM test WHERE value = 20").await && a.attempt("COMMIT").await
    });
}

#[test]
fn g2_item_writes_are_skewed_below_serializable() {
    occurs_at(
        &[READ_COMMITTED, REPEATABLE_READ],
        async |[mut a, mut b, _]| {
            assert_eq!(a.count("id IN (1, 2)").await, b.count("id IN (1, 2)").await);
            assert!(a.set(1, 11).await && b.set(2, 21).await);
            a.run("COMMIT").await;
            b.attempt("COMMIT").await
        },
    );
}

#[test]
fn g2_each_misses_the_others_insert_below_serializable() {
    occurs_at(
        &[READ_COMMITTED, REPEATABLE_READ],
        async |[mut a, mut b, _]| {
            assert_eq!(
                a.count("value % 3 = 0").await + b.count("value % 3 = 0").await,
                0
            );
            a.run("INSERT INTO test VALUES (3, 30)").await;
            b.run("INSERT INTO test VALUES (4, 42)").await;
            a.run("COMMIT").await;
            b.attempt("COMMIT").await
        },
    );
}

#[test]
fn g2_a_reader_completes_the_cycle_below_serializable() {
    occurs_at(
        &[READ_COMMITTED, REPEATABLE_READ],
        async |[mut a, mut b, mut c]| {
            assert_eq!(a.count("value = 20").await, 1);
            b.run("UPDATE test SET value = value + 5 WHERE id = 2; COMMIT")
                .await;
            assert_eq!((c.get(1).await, c.get(2).await), (10, 25));
            c.run("COMMIT").await;
            a.set(1, 0).await && a.attempt("COMMIT").await
        },
    );
}

#[test]
fn g2_a_write_that_finds_no_row_has_read_it() {
    occurs_at(
        &[READ_COMMITTED, REPEATABLE_READ],
        async |[mut a, mut b, _]| {
            assert!(a.set(3, 0).await && b.set(4, 0).await);
            a.run("INSERT INTO test VALUES (4, 40)").await;
            b.run("INSERT INTO test VALUES (3, 30)").await;
            a.run("COMMIT").await;
            b.attempt("COMMIT").await
        },
    );
}

#[test]
fn transactions_that_touch_different_keys_and_ranges_never_fail() {
    occurs_at(&[], async |[mut a, mut b, _]| {
        assert_eq!(a.count("id <= 1").await + b.count("id >= 2").await, 2);
        assert!(a.set(1, 11).await && b.set(2, 21).await);
        !(a.attempt("COMMIT").await && b.attempt("COMMIT").await)
    });
}

//! Two disks of a shard, or of the oracles, are lost while the oracles have commits that no shard has logged.

use std::cell::Cell;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::time::Duration;

use base::GroupId;
use node::{Discard, Fate as Finished, Later, Loss};
use rpc::{Label, Method};
use simhost::{Fate, Stream};
use types::Value;
use workload::connection::Connection;

use crate::cluster::{Cluster, ORACLES, tell, tell_catching};
use crate::last_copy::{RESOLVING, add_to_every_row, count, recover};
use crate::whole_books::{
    fill_two_shards, leave_the_third_behind, lose_the_other_two, withhold_outcomes_from,
};

/// A cluster that carries commits, with twenty rows of one each in two shards.
struct Books<'a> {
    cluster: &'a Cluster<'a>,
    /// The nodes of each shard.
    shards: [Vec<&'static str>; 2],
    session: Connection<Stream>,
}

impl<'a> Books<'a> {
    async fn open(cluster: &'a Cluster<'a>) -> Self {
        cluster.carry_commits();
        let shards = fill_two_shards(cluster).await;
        let session = cluster.connect().await;
        let mut books = Self {
            cluster,
            shards,
            session,
        };
        books.await_carrying().await;
        books
    }

    /// Changes nothing, until the coordinator and both leaders are ready to have a commit carried.
    async fn await_carrying(&mut self) {
        for _ in 0..20 {
            let prepares = Rc::new(Cell::new(0));
            let counter = prepares.clone();
            self.cluster.sim.network().intercept(move |frame| {
                let is_prepare = |it: &Label| matches!(it, Label::Request(Method::Prepare, _));
                counter.update(|it| it + rpc::labels(frame.bytes).filter(is_prepare).count());
                Fate::Deliver
            });
            self.session.query("UPDATE t SET n = n").await.unwrap();
            self.cluster.sim.network().release();
            self.cluster.sim.sleep(RESOLVING / 2).await;
            if prepares.get() == 0 {
                return;
            }
        }
        panic!("no commit is carried");
    }

    /// Adds one to every row. The nodes that are `untold` only mark theirs, until the network is released.
    async fn add(&mut self, untold: &[&'static str]) {
        withhold_outcomes_from(self.cluster, untold);
        self.session.query("UPDATE t SET n = n + 1").await.unwrap();
        self.cluster.sim.sleep(Duration::from_millis(50)).await;
    }

    /// Adds to each row by a statement of its own, whose change is carried as an increment.
    async fn add_blindly(&mut self, amount: i32) {
        for id in 1..=20 {
            let add = format!("UPDATE t SET n = n + {amount} WHERE id = {id}");
            self.session.query(&add).await.unwrap();
        }
    }

    fn data_nodes(&self) -> Vec<&'static str> {
        self.shards.concat()
    }

    /// Every leader loses its marks.
    fn restart(&self, nodes: &[&str]) {
        self.cluster.crash(nodes);
        self.cluster.sim.network().release();
        self.cluster.start(nodes);
    }

    /// Whether the store of that oracle has any carried rows.
    fn are_rows_held(&self, oracle: &str) -> bool {
        let (store, mut are_any) = (self.cluster.machine(oracle).drive().inspect(), false);
        let mut note = |_: &[u8], _: &[u8]| {
            are_any = true;
            ControlFlow::Break(())
        };
        (store.scan(
            GroupId::ORACLE,
            storage::Space::State,
            b"c",
            Some(b"d"),
            &mut note,
        ))
        .unwrap();
        are_any
    }
}

async fn keep_later(cluster: &Cluster<'_>) {
    cluster.settled().await;
    let (admin, mut file) = (cluster.admin(), Vec::new());
    let plan = admin.recover(Later::Keep(&mut file), |_| true).await;
    assert_eq!(plan.unwrap().loss, Some(Loss::InPart));
}

/// The changes that left a row at `n`.
fn changes_to(discards: &[Discard], n: i64) -> Vec<&Discard> {
    let is_n = |row: &bytes::Bytes| types::row::decode(row).unwrap()[1] == Value::Integer(n);
    Vec::from_iter(
        discards
            .iter()
            .filter(|it| it.after.as_ref().is_some_and(is_n)),
    )
}

#[test]
fn a_last_copy_that_lacks_only_rows_which_the_oracles_hold_loses_nothing() {
    tell_catching(&["serve-without-taking-over"], async |cluster| {
        let mut books = Books::open(cluster).await;
        let lost = books.shards[0].clone();
        books.add(&lost).await;
        books.restart(&lost);
        cluster.crash(&lost[..2]);
        assert_eq!(recover(cluster).await.loss, None);
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn a_last_copy_that_lacks_rows_which_the_oracles_have_dropped_is_behind() {
    tell_catching(&["drop-rows-without-a-position"], async |cluster| {
        let mut books = Books::open(cluster).await;
        let lost = books.shards[0].clone();
        books.add(&lost).await;
        cluster.crash(&lost[2..]);
        cluster.sim.network().release();
        cluster.sim.sleep(4 * RESOLVING).await;
        assert!(!books.are_rows_held("oracle-1"));
        lose_the_other_two(cluster, &lost);
        assert!(matches!(recover(cluster).await.loss, Some(Loss::After(_))));
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn going_back_lists_the_rows_that_only_the_oracles_hold_and_then_drops_them() {
    tell_catching(&["list-no-carried-rows"], async |cluster| {
        let mut books = Books::open(cluster).await;
        let lost = books.shards[0].clone();
        leave_the_third_behind(cluster, &lost).await;
        books.await_carrying().await;
        books.add(&lost).await;
        lose_the_other_two(cluster, &lost);
        cluster.sim.network().release();
        cluster.settled().await;
        assert!(books.are_rows_held("oracle-1"));

        let (admin, mut discards) = (cluster.admin(), Vec::new());
        let plan = admin.recover(Later::Discard(&mut discards), |_| true).await;
        assert!(matches!(plan.unwrap().loss, Some(Loss::After(_))));
        let listed = changes_to(&discards, 2);
        assert_eq!(listed.len(), 20);
        assert!(
            listed
                .iter()
                .all(|it| it.fate == listed[0].fate && it.before.is_some())
        );
        assert!(matches!(listed[0].fate, Finished::Committed(_)));
        assert_eq!(count(cluster).await, [20, 20]);
        cluster.sim.sleep(2 * RESOLVING).await;
        assert!(!books.are_rows_held("oracle-1"));
    });
}

#[test]
fn discarded_rows_are_dropped_though_the_last_copy_never_knew_that_its_shard_carried() {
    tell_catching(&["keep-discarded-rows-for-ever"], async |cluster| {
        cluster.carry_commits();
        let shards = fill_two_shards(cluster).await;
        let lost = shards[0].clone();
        leave_the_third_behind(cluster, &lost).await;
        let session = cluster.connect().await;
        let mut books = Books {
            cluster,
            shards,
            session,
        };
        books.await_carrying().await;
        books.add(&lost).await;
        lose_the_other_two(cluster, &lost);
        cluster.sim.network().release();
        recover(cluster).await;
        // The first commit of a coordinator is never carried.
        add_to_every_row(cluster).await;
        cluster.sim.sleep(2 * RESOLVING).await;
        assert!(!books.are_rows_held("oracle-1"));
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn keeping_later_commits_replays_what_the_oracles_hold_at_every_shard() {
    tell_catching(&["serve-without-taking-over"], async |cluster| {
        let mut books = Books::open(cluster).await;
        let lost = books.shards[0].clone();
        leave_the_third_behind(cluster, &lost).await;
        books.await_carrying().await;
        books.add(&books.data_nodes()).await;
        lose_the_other_two(cluster, &lost);
        books.restart(&books.shards[1]);
        keep_later(cluster).await;
        assert_eq!(count(cluster).await, [20, 40]);
        cluster.sim.sleep(2 * RESOLVING).await;
        assert!(!books.are_rows_held("oracle-1"));
    });
}

/// The last copy misses a credit that the oracles have dropped. They still hold the debit which that paid for.
#[test]
fn keeping_later_commits_breaks_no_constraint_of_a_row_that_missed_some() {
    tell_catching(&["add-to-a-row-that-missed-commits"], async |cluster| {
        let mut books = Books::open(cluster).await;
        let lost = books.shards[0].clone();
        let check = "ALTER TABLE t ADD CHECK (n >= 0)";
        books.session.query(check).await.unwrap();
        leave_the_third_behind(cluster, &lost).await;
        books.add_blindly(100).await;
        books.await_carrying().await;
        withhold_outcomes_from(cluster, &lost);
        books.add_blindly(-100).await;
        lose_the_other_two(cluster, &lost);
        cluster.sim.network().release();
        cluster.settled().await;
        assert!(books.are_rows_held("oracle-1"));
        keep_later(cluster).await;
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

#[test]
fn a_last_oracle_that_has_the_rows_gives_them_to_shards_that_have_all_restarted() {
    tell(async |cluster| {
        let mut books = Books::open(cluster).await;
        books.add(&books.data_nodes()).await;
        cluster.crash(&ORACLES[..2]);
        books.restart(&books.data_nodes());
        assert_eq!(recover(cluster).await.loss, None);
        assert_eq!(count(cluster).await, [20, 40]);
    });
}

#[test]
fn a_commit_that_is_lost_whole_with_two_oracles_is_not_said_to_be_safe() {
    for do_leaders_restart in [false, true] {
        tell_catching(&["trust-a-leader-that-is-behind"], async move |cluster| {
            let mut books = Books::open(cluster).await;
            // So the third oracle has all else on which the shards have acted.
            withhold_outcomes_from(cluster, &books.data_nodes());
            cluster.sim.sleep(RESOLVING / 3).await;
            cluster.crash(&ORACLES[2..]);
            books.add(&books.data_nodes()).await;
            lose_the_other_two(cluster, &ORACLES);
            books.restart(&Vec::from_iter(
                books
                    .data_nodes()
                    .into_iter()
                    .filter(|_| do_leaders_restart),
            ));
            let plan = recover(cluster).await;
            assert!(
                plan.loss.is_some() || plan.unproven_after.is_some(),
                "{plan:?}"
            );
            assert_eq!(count(cluster).await, [20, 20]);
        });
    }
}

#[test]
fn a_half_that_one_shard_has_logged_shows_that_the_last_oracle_is_behind() {
    tell_catching(&["trust-the-last-oracle"], async |cluster| {
        let mut books = Books::open(cluster).await;
        leave_the_third_behind(cluster, &ORACLES).await;
        books.await_carrying().await;
        books.add(&books.shards[0].clone()).await;
        lose_the_other_two(cluster, &ORACLES);
        cluster.sim.network().release();
        assert!(matches!(recover(cluster).await.loss, Some(Loss::After(_))));
        assert_eq!(count(cluster).await, [20, 20]);
    });
}

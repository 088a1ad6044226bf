//! The children of a hot parent share one lock on it.

use std::cell::Cell;
use std::rc::Rc;

use futures_lite::future::{or, zip};
use futures_util::future::join_all;
use rpc::Method;
use simhost::Fate;

use crate::stage::{
    Bank, Bob, LEASE, MILLISECOND, Passage, Teller, count_sent, state, tap, tell, tell_catching,
};

const CLIENTS: usize = 16;
/// Each child is at Alice's shard, and its parent at Bob's.
const CHILD: &str = "INSERT INTO children VALUES (alice, gen_random_uuid(), bob)";
const DELETE: &str =
    "BEGIN ISOLATION LEVEL READ COMMITTED; DELETE FROM accounts WHERE id = bob; COMMIT";

async fn insert_children(crowd: &mut [Teller], each: usize) {
    let insert = async |teller: &mut Teller| {
        for _ in 0..each {
            teller.run(CHILD).await.unwrap();
        }
    };
    join_all(crowd.iter_mut().map(insert)).await;
}

/// Clients whose coordinator has a proxy for Bob, and a client of the other coordinator.
async fn heat(bank: &Bank<'_>) -> (Vec<Teller>, Teller) {
    let mut other = bank.reader().await;
    let table = "ROLLBACK; CREATE TABLE children (home bigint, id uuid, \
                 parent bigint REFERENCES accounts ON DELETE CASCADE, PRIMARY KEY (home, id))";
    other.run(table).await.unwrap();
    let mut crowd = join_all((0..CLIENTS).map(|_| bank.teller())).await;
    let until = bank.sim.now() + 600 * MILLISECOND;
    while bank.sim.now() < until {
        insert_children(&mut crowd, 1).await;
        bank.sim.sleep(5 * MILLISECOND).await;
    }
    (crowd, other)
}

async fn assert_no_orphans(teller: &mut Teller) {
    let children = teller.run("SELECT count(*) FROM children").await;
    assert_eq!(children.unwrap().integers(), [[0]]);
}

#[test]
fn few_children_of_a_hot_parent_visit_its_shard() {
    tell(async |bank| {
        let (mut crowd, _) = heat(bank).await;
        let sent = count_sent(&bank.cluster, &bank.cluster.coordinators[0], Method::Fused);
        insert_children(&mut crowd, 20).await;
        assert!(sent.get() < 21 * CLIENTS, "{}", sent.get());
    });
}

#[test]
fn a_hot_parent_is_soon_deleted_with_all_its_children() {
    for (kills_its_leader, awaits_the_lease) in [(false, false), (true, true), (true, false)] {
        tell(async |bank| {
            let (mut crowd, mut other) = heat(bank).await;
            let insist = async |teller: &mut Teller| {
                while teller.run(CHILD).await.is_ok() {}
                assert_eq!(state(teller.run(CHILD).await), "23503");
            };
            let delete = async {
                if kills_its_leader {
                    bank.kill_leader(Bob).await;
                }
                // No child can prepare, and so give up its lock, until the old leader's lease is over.
                let mut limit = 300 * MILLISECOND;
                if awaits_the_lease {
                    other.add(Bob, 1).await.unwrap();
                } else if kills_its_leader {
                    limit += LEASE;
                }
                let lock = "BEGIN ISOLATION LEVEL READ COMMITTED; \
                            SELECT FROM accounts WHERE id = bob FOR UPDATE";
                bank.within(limit, other.run(lock)).await.unwrap();
                other.run(DELETE).await.unwrap();
            };
            zip(join_all(crowd.iter_mut().map(insist)), delete).await;
            assert_no_orphans(&mut other).await;
        });
    }
}

#[test]
fn a_late_decision_does_not_outlive_its_proxy() {
    tell_catching(&["outlive-a-proxy"], async |bank| {
        let ((mut crowd, mut other), cluster) = (heat(bank).await, &bank.cluster);
        let is_held = Rc::new(Cell::new(false));
        let notes = is_held.clone();
        tap(cluster, &cluster.coordinators[0], move |passages| {
            let decides = passages.contains(&Passage::Sent(Method::LogDecisions));
            notes.update(|it| it || decides);
            if decides { Fate::Hold } else { Fate::Deliver }
        });
        let mut late = bank.stalled(20 * MILLISECOND, crowd[0].run(CHILD)).await;
        assert!(is_held.get());
        let too_soon = async { panic!("it has ended: {:?}", (&mut late).await) };
        or(too_soon, other.run(DELETE)).await.unwrap();
        cluster.network.release();
        assert_eq!(state(late.await), "23503");
        assert_no_orphans(&mut other).await;
    });
}

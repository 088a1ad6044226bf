//! A shard loses a prepare with two of its disks, before the oracle has heard of that prepare.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use rpc::{Label, Method};
use simhost::Fate;

use crate::cluster::{Cluster, ORACLES, tell_catching};
use crate::last_copy::{RESOLVING, count, leave_behind, recover};
use crate::whole_books::fill_two_shards;

const MOMENT: Duration = Duration::from_millis(100);

/// The nodes whose requests for decisions are lost.
#[derive(Clone)]
struct Unheard(Rc<RefCell<Vec<&'static str>>>);

impl Unheard {
    fn new(cluster: &Cluster<'_>, names: &[&'static str]) -> Self {
        let unheard = Rc::new(RefCell::new(names.to_vec()));
        let names = unheard.clone();
        cluster.sim.network().intercept(move |frame| {
            let decides = |label| {
                use Method::{LogCarriedDecisions, LogDecisions, LogSpacedDecisions};
                matches!(
                    label,
                    Label::Request(LogDecisions | LogSpacedDecisions | LogCarriedDecisions, _)
                )
            };
            match names.borrow().contains(&frame.from) && rpc::labels(frame.bytes).any(decides) {
                true => Fate::Lose,
                false => Fate::Deliver,
            }
        });
        Self(unheard)
    }

    fn hear(&self, name: &str) {
        self.0.borrow_mut().retain(|it| *it != name);
    }
}

/// Adds one to every row of two shards. Once both have prepared, the two nodes that have one shard's
/// prepare are wiped, and `meanwhile` is given their names. Returns whether the client was told of a commit.
async fn lose_a_promise(
    cluster: &Cluster<'_>,
    meanwhile: impl AsyncFnOnce(&[&str], &Unheard),
) -> bool {
    let [lost, whole] = fill_two_shards(cluster).await;
    let mut connection = cluster.connect().await;
    cluster.sim.sleep(RESOLVING).await;
    leave_behind(cluster, lost[2], [lost[0], lost[1], "coordinator-1"]);
    cluster.sim.sleep(MOMENT * 20).await;
    // The other shard would soon have the transaction aborted.
    let unheard = Unheard::new(cluster, &[&whole[..], &["coordinator-1"]].concat());
    let losing = async {
        cluster.sim.sleep(MOMENT).await;
        cluster.wipe(&lost[..2]);
        cluster.sim.network().heal();
        meanwhile(&lost[..2], &unheard).await;
    };
    let (outcome, ()) = join(connection.query("UPDATE t SET n = n + 1"), losing).await;
    whole.iter().for_each(|name| unheard.hear(name));
    outcome.is_ok()
}

async fn assert_whole(cluster: &Cluster<'_>, has_committed: bool) {
    cluster.healthy().await;
    assert_eq!(
        count(cluster).await,
        [20, if has_committed { 40 } else { 20 }]
    );
}

#[test]
fn its_ticket_does_not_commit_once_the_shard_has_gone_on() {
    let bugs = [
        "commit-a-void-ticket",
        "go-by-a-peer-that-has-restarted-too",
    ];
    tell_catching(&bugs, async |cluster| {
        let losing = lose_a_promise(cluster, async |wiped, unheard| {
            cluster.start(wiped);
            cluster.sim.sleep(MOMENT * 20).await;
            unheard.hear("coordinator-1");
        });
        assert_whole(cluster, losing.await).await;
    });
}

#[test]
fn nor_does_it_under_the_next_primary() {
    tell_catching(&["forget-which-tickets-are-void"], async |cluster| {
        let losing = lose_a_promise(cluster, async |wiped, unheard| {
            cluster.start(wiped);
            cluster.sim.sleep(MOMENT * 20).await;
            (ORACLES.iter()).for_each(|name| cluster.machine(name).cut_power());
            cluster.start(&ORACLES);
            unheard.hear("coordinator-1");
        });
        assert_whole(cluster, losing.await).await;
    });
}

#[test]
fn a_commit_between_the_two_starts_stops_the_shard() {
    tell_catching(&["go-by-a-peer-that-has-restarted-too"], async |cluster| {
        // The first could go on with the third, and neither has heard of the commit.
        let losing = lose_a_promise(cluster, async |wiped, unheard| {
            cluster.start(&wiped[..1]);
            cluster.sim.sleep(MOMENT * 5).await;
            unheard.hear("coordinator-1");
            cluster.sim.sleep(MOMENT * 30).await;
            cluster.start(&wiped[1..]);
        });
        assert!(losing.await);
        recover(cluster).await;
        assert_whole(cluster, false).await;
    });
}

//! The oracle's timestamps go forward, whoever issues them.

use base::GroupId;
use futures_lite::future::zip;
use sim::Member;
use simhost::Fate;

use crate::stage::{Bank, MILLISECOND, SECOND, state, tell, tell_catching};

/// A client that knows only one oracle.
fn client_of(bank: &Bank, oracle: &Member) -> oracle::Client {
    oracle::Client::new(&bank.cluster.host(), &bank.links, vec![oracle.address()])
}

fn primary(bank: &Bank) -> Option<Member> {
    bank.cluster.leader(GroupId::ORACLE)
}

#[test]
fn a_successor_starts_above_its_predecessor_whatever_its_clock_says() {
    tell_catching(&["oracle-forgets-ceiling"], async |bank| {
        let before = bank.now().await;
        primary(bank).unwrap().crash();
        for oracle in &*bank.cluster.oracles {
            oracle.set_wall_clock_back(3600 * SECOND);
        }
        assert!(bank.now().await > before);
    });
}

#[test]
fn a_primary_that_is_elected_again_does_not_resume_its_old_window() {
    tell_catching(&["oracle-forgets-ceiling"], async |bank| {
        let first = bank.depose(GroupId::ORACLE).await;
        let between = bank.now().await;
        first.set_wall_clock_back(3600 * SECOND);
        bank.cluster.heal();
        let client = client_of(bank, &first);
        assert!(client.now().await.unwrap().timestamp > between);
    });
}

#[test]
fn a_deposed_primary_issues_nothing_from_its_window() {
    tell_catching(&["trust-unconfirmed-oracle-batch"], async |bank| {
        bank.now().await;
        let old = bank.depose(GroupId::ORACLE).await;
        assert!(client_of(bank, &old).now().await.is_err());
    });
}

#[test]
fn a_deposed_primary_changes_nothing_that_the_oracles_have_saved() {
    tell(async |bank| {
        let old = bank.depose(GroupId::ORACLE).await;
        let new = client_of(bank, &primary(bank).unwrap());
        let before = new.now().await.unwrap();
        let change = client_of(bank, &old).change_catalog().await;
        assert!(change.is_err());

        bank.cluster.heal();
        bank.settled().await;
        let oracles = bank.cluster.oracles.iter().map(|it| it.address()).collect();
        let any = oracle::Client::new(&bank.cluster.host(), &bank.links, oracles);
        assert_eq!(any.now().await.unwrap().catalog, before.catalog);
    });
}

#[test]
fn a_request_never_joins_a_batch_that_has_left() {
    tell(async |bank| {
        let network = &bank.cluster.network;
        let slow = client_of(bank, &primary(bank).unwrap());
        slow.now().await.unwrap();
        let mut is_first = true;
        network.intercept(move |frame| {
            match frame.to == "outside" && std::mem::take(&mut is_first) {
                true => Fate::Hold,
                false => Fate::Deliver,
            }
        });
        let meanwhile = async {
            bank.sim.wait_until(|| network.frames_held() == 1).await;
            let elsewhere = bank.now().await;
            let release = async {
                bank.sim.sleep(10 * MILLISECOND).await;
                network.release();
            };
            let (second, ()) = zip(slow.now(), release).await;
            assert!(second.unwrap().timestamp > elsewhere);
        };
        zip(slow.now(), meanwhile).await.0.unwrap();
    });
}

#[test]
fn a_schema_change_is_seen_at_once_through_another_coordinator() {
    tell_catching(&["schema-change-keeps-epoch"], async |bank| {
        bank.balances().await;
        bank.teller()
            .await
            .run("DROP TABLE accounts")
            .await
            .unwrap();
        let read = bank.reader().await.run("SELECT id FROM accounts").await;
        assert_eq!(state(read), "42P01");
    });
}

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

/// A client that takes `primary` for the primary, and has only `standby` to second it.
async fn ask_both(bank: &Bank<'_>, primary: &Member, standby: &Member) -> base::Timestamp {
    let oracles = vec![primary.address(), standby.address()];
    let client = oracle::Client::new(&bank.cluster.host(), &bank.links, oracles);
    let stamp = client.now().await;
    stamp.map_or(base::Timestamp(u64::MAX), |it| it.timestamp)
}

#[test]
fn a_standby_does_not_second_a_deposed_primary() {
    tell_catching(&["trust-unconfirmed-oracle-batch"], async |bank| {
        bank.now().await;
        let old = bank.depose(GroupId::ORACLE).await;
        let new = primary(bank).unwrap();
        let issued = client_of(bank, &new).now().await.unwrap().timestamp;
        assert!(ask_both(bank, &old, &new).await > issued);
    });
}

#[test]
fn nor_does_one_whose_old_disk_has_forgotten_the_successor() {
    tell_catching(&["confirm-from-an-old-disk"], async |bank| {
        bank.now().await;
        let oracles = &bank.cluster.oracles;
        let disks = Vec::from_iter(oracles.iter().map(|it| it.drive().copy()));
        let old = bank.depose(GroupId::ORACLE).await;
        let new = primary(bank).unwrap();
        let issued = client_of(bank, &new).now().await.unwrap().timestamp;

        let is_third = |it: &Member| ![old.name(), new.name()].contains(&it.name());
        let third = oracles.iter().position(is_third).unwrap();
        oracles[third].cut_power();
        oracles[third].drive().restore(&disks[third]);
        bank.cluster.network.cut(&oracles[third], &new);
        oracles[third].start();
        bank.sim.sleep(SECOND).await;
        assert!(ask_both(bank, &old, &oracles[third]).await > issued);
    });
}

#[test]
fn a_silent_standby_delays_one_batch_a_little_and_no_others() {
    tell(async |bank| {
        let primary = primary(bank).unwrap();
        let mut standbys = bank.cluster.oracles.iter();
        standbys
            .find(|it| it.name() != primary.name())
            .unwrap()
            .pause();
        bank.promptly(bank.now()).await;
        bank.within(5 * MILLISECOND, bank.now()).await;
    });
}

#[test]
fn a_deposed_primary_changes_nothing_that_the_oracles_have_saved() {
    tell(async |bank| {
        let old = bank.depose(GroupId::ORACLE).await;
        let new = client_of(bank, &primary(bank).unwrap());
        let before = new.now().await.unwrap();
        let change = client_of(bank, &old).leap_catalog().await;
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

//! A database that is in use, at any coordinator, is dropped only by force.

use std::time::Duration;

use futures_lite::future::zip;

use crate::pair::{run, tell};

const SCHEMA: &str = "CREATE DATABASE shop";
const DROP: &str = "DROP DATABASE shop";

#[test]
fn a_database_can_be_dropped_once_its_last_session_has_left() {
    tell(SCHEMA, async |pair| {
        let early = pair.cluster.connect_to(1, "shop").await.unwrap();
        let mut late = pair.cluster.connect_to(1, "shop").await.unwrap();
        drop(early);
        assert_eq!(pair.first(DROP).await, "55006");
        late.execute("CREATE TABLE t (a int)").await.unwrap();
        drop(late);
        assert_eq!(pair.first(DROP).await, "DROP DATABASE");
    });
}

#[test]
fn a_session_keeps_its_database_through_a_crash_of_every_leader() {
    tell(SCHEMA, async |pair| {
        let cluster = pair.cluster;
        let _session = cluster.connect_to(1, "shop").await.unwrap();
        for node in cluster.data_nodes.iter() {
            node.crash();
            cluster.host().sleep(Duration::from_secs(3)).await;
            node.start();
            cluster.caught_up().await;
        }
        assert_eq!(pair.first(DROP).await, "55006");
    });
}

#[test]
fn a_dead_coordinators_sessions_keep_no_database() {
    tell(SCHEMA, async |pair| {
        let _session = pair.cluster.connect_to(1, "shop").await.unwrap();
        pair.cluster.coordinators[1].crash();
        assert_eq!(pair.first(DROP).await, "DROP DATABASE");
    });
}

#[test]
fn an_owner_may_drop_a_database_that_it_has_closed_to_all_and_a_stranger_may_not() {
    tell(SCHEMA, async |pair| {
        let closing = "CREATE USER ann; CREATE USER eve; ALTER DATABASE shop OWNER TO ann; \
            REVOKE CONNECT ON DATABASE shop FROM PUBLIC, ann";
        let mut admin = pair.cluster.connect(0).await.unwrap();
        admin.execute(closing).await.unwrap();
        let mut eve = pair.cluster.log_in(1, "eve", "ledgerline").await.unwrap();
        assert_eq!(eve.execute(DROP).await.unwrap_err().state(), Some("42501"));
        let mut ann = pair.cluster.log_in(1, "ann", "ledgerline").await.unwrap();
        ann.execute(DROP).await.unwrap();
        assert_eq!(pair.first(DROP).await, "3D000");
    });
}

#[test]
fn force_drops_a_database_that_is_in_use() {
    tell(SCHEMA, async |pair| {
        let mut session = pair.cluster.connect_to(1, "shop").await.unwrap();
        assert_eq!(
            pair.first("DROP DATABASE shop (FORCE)").await,
            "DROP DATABASE"
        );
        let failure = session.execute("CREATE TABLE t (a int)").await.unwrap_err();
        assert_eq!(failure.state(), Some("3D000"));
        assert_eq!(pair.first("DROP DATABASE postgres").await, "0A000");
    });
}

#[test]
fn a_session_of_a_dropped_database_cannot_drop_another() {
    tell(SCHEMA, async |pair| {
        let mut session = pair.cluster.connect_to(1, "shop").await.unwrap();
        pair.first("CREATE DATABASE other").await;
        pair.first("DROP DATABASE shop (FORCE)").await;
        let failure = session.execute("DROP DATABASE other").await.unwrap_err();
        assert_eq!(failure.state(), Some("3D000"));
        assert_eq!(pair.first("DROP DATABASE other").await, "DROP DATABASE");
    });
}

#[test]
fn two_sessions_cannot_both_force_drop_the_others_database() {
    for lead in 0..12 {
        tell(SCHEMA, async |pair| {
            pair.first("CREATE DATABASE other").await;
            let drop = async |coordinator, own, doomed, pause| {
                let mut session = pair.cluster.connect_to(coordinator, own).await.unwrap();
                session.execute("SELECT 1").await.unwrap();
                pair.cluster
                    .host()
                    .sleep(Duration::from_micros(pause))
                    .await;
                run(&mut session, &format!("DROP DATABASE {doomed} (FORCE)")).await
            };
            let both = zip(
                drop(0, "shop", "other", 0),
                drop(1, "other", "shop", 500 * lead),
            );
            let mut answers = <[_; 2]>::from(both.await);
            answers.sort();
            assert_eq!(answers, ["3D000", "DROP DATABASE"]);
        });
    }
}

//! What a client's connection shows of a cluster that is full or in trouble.

use std::time::Duration;

use base::GroupId;
use futures_lite::future::zip;
use rpc::{Label, Method};
use sim::{Cluster, Layout};
use simhost::{Fate, Frame, Sim};

#[test]
fn a_client_beyond_the_limit_is_refused_until_another_leaves() {
    let sim = Sim::new(0);
    sim.run(async {
        let mut layout = Layout::default();
        layout.settings.postgres.max_connections = 1;
        let cluster = Cluster::start(&sim, &layout).await;
        let first = cluster.connect(0).await.unwrap();
        let refusal = cluster.connect(0).await.err().unwrap();
        assert_eq!(refusal.state(), Some("53300"));
        drop(first);
        while cluster.connect(0).await.is_err() {}
    });
}

#[test]
fn a_statement_waits_out_the_loss_of_the_primary_oracle() {
    let sim = Sim::new(0);
    sim.run(async {
        let cluster = Cluster::start(&sim, &Layout::default()).await;
        let mut client = cluster.connect(0).await.unwrap();
        cluster.leader(GroupId::ORACLE).unwrap().crash();
        assert_eq!(client.integer("SELECT 1").await.unwrap(), 1);
    });
}

#[test]
fn an_outage_that_outlasts_the_retries_is_reported_and_the_connection_survives_it() {
    let sim = Sim::new(0);
    sim.run(async {
        let cluster = Cluster::start(&sim, &Layout::default()).await;
        let mut client = cluster.connect(0).await.unwrap();
        cluster.isolate(&cluster.coordinators[0]);
        let failure = client.integer("SELECT 1").await.unwrap_err();
        assert_eq!(failure.state(), Some("40001"));
        cluster.heal();
        assert_eq!(client.integer("SELECT 1").await.unwrap(), 1);
    });
}

#[test]
fn an_overload_waits_its_turn_and_is_then_refused_while_begun_transactions_go_on() {
    let sim = Sim::new(0);
    sim.run(async {
        let mut layout = Layout::default();
        layout.settings.postgres.max_running = 1;
        let timeout = layout.settings.postgres.queue_timeout;
        let cluster = Cluster::start(&sim, &layout).await;
        let connect = async || cluster.connect(0).await.unwrap();
        let (mut begun, mut slow, mut late) = (connect().await, connect().await, connect().await);
        let create = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)";
        begun.execute(create).await.unwrap();
        begun.execute("BEGIN; UPDATE t SET n = 1").await.unwrap();

        // The one turn goes to a statement for which the cluster is too slow.
        let is_write = |label| matches!(label, Label::Request(Method::Write, _));
        let hold_writes = move |frame: &Frame<'_>| match rpc::labels(frame.bytes).any(is_write) {
            true => Fate::Hold,
            false => Fate::Deliver,
        };
        cluster.network.intercept(hold_writes);
        let occupy = slow.execute("UPDATE t SET n = n + 1");
        let crowd = async {
            sim.sleep(timeout / 10).await;
            let refusal = late.execute("INSERT INTO t VALUES (2, 10)").await;
            assert_eq!(refusal.unwrap_err().state(), Some("53000"));
            let release = async {
                sim.sleep(timeout / 2).await;
                assert_eq!(begun.integer("SELECT n FROM t").await, Ok(1));
                begun.execute("COMMIT").await.unwrap();
                cluster.heal();
            };
            let (sum, ()) = zip(late.integer("SELECT sum(n) FROM t"), release).await;
            assert_eq!(sum, Ok(2));
        };
        zip(occupy, crowd).await.0.unwrap();
    });
}

#[test]
fn statements_that_only_wait_give_up_their_turns() {
    let waits = [
        "UPDATE t SET n = n + 1 WHERE id = 1",
        "SELECT n FROM t FOR UPDATE",
        "SELECT pg_advisory_xact_lock(1)",
        "SELECT pg_sleep(20)",
        "ALTER TABLE t ADD CHECK (n >= 0)",
    ];
    for wait in waits {
        let sim = Sim::new(0);
        sim.run(async {
            let mut layout = Layout::default();
            layout.settings.postgres.max_running = 1;
            let cluster = Cluster::start(&sim, &layout).await;
            let connect = async || cluster.connect(0).await.unwrap();
            let (mut holder, mut waiter, mut other) =
                (connect().await, connect().await, connect().await);
            let create = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0);
                          CREATE TABLE other (id int PRIMARY KEY)";
            holder.execute(create).await.unwrap();
            let hold =
                "BEGIN; UPDATE t SET n = n + 1 WHERE id = 1; SELECT pg_advisory_xact_lock(1)";
            holder.execute(hold).await.unwrap();

            let bystander = async {
                for id in 0..30 {
                    sim.sleep(Duration::from_millis(100)).await;
                    let (insert, began) = (format!("INSERT INTO other VALUES ({id})"), sim.now());
                    other.execute(&insert).await.unwrap();
                    assert!(sim.now() - began < Duration::from_millis(100), "{wait}");
                }
                holder.execute("ROLLBACK").await.unwrap();
            };
            zip(waiter.execute(wait), bystander).await.0.unwrap();
        });
    }
}

#[test]
fn a_superuser_gets_in_when_another_role_has_taken_every_seat_that_it_may() {
    let sim = Sim::new(0);
    sim.run(async {
        let mut layout = Layout::default();
        layout.settings.postgres.max_connections = 10;
        let cluster = Cluster::start(&sim, &layout).await;
        let mut admin = cluster.connect(1).await.unwrap();
        admin.execute("CREATE USER eve").await.unwrap();
        let mut taken = Vec::new();
        while let Ok(session) = cluster.log_in(0, "eve", "ledgerline").await {
            taken.push(session);
        }
        assert_eq!(taken.len(), 7);
        cluster.connect(0).await.unwrap();
    });
}

#[test]
fn a_session_whose_login_is_revoked_is_ended_and_its_locks_are_freed() {
    let revocations = [
        "ALTER ROLE eve NOLOGIN",
        "REVOKE CONNECT ON DATABASE ledgerline FROM PUBLIC",
    ];
    for (revocation, is_idle) in revocations.into_iter().zip([true, false]) {
        let sim = Sim::new(0);
        sim.run(async {
            let cluster = Cluster::start(&sim, &Layout::default()).await;
            let mut admin = cluster.connect(0).await.unwrap();
            let setting_up = "CREATE USER eve; CREATE TABLE safe (id int PRIMARY KEY); \
                INSERT INTO safe VALUES (1); GRANT ALL ON safe TO eve";
            admin.execute(setting_up).await.unwrap();
            let mut eve = cluster.log_in(1, "eve", "ledgerline").await.unwrap();
            let locking = "BEGIN; SELECT pg_advisory_lock(1); SELECT * FROM safe FOR UPDATE";
            eve.execute(locking).await.unwrap();
            let holding = async {
                if !is_idle {
                    eve.execute("SELECT pg_sleep(100)").await.unwrap_err();
                }
                assert_eq!(eve.last_words().await, "42501");
            };
            let freeing = async {
                // Until then it is left alone.
                sim.sleep(Duration::from_secs(20)).await;
                let try_lock = "SELECT pg_try_advisory_lock(1)::int";
                assert_eq!(admin.integer(try_lock).await.unwrap(), 0);
                admin.execute(revocation).await.unwrap();
                let locking =
                    "SET lock_timeout = '11s'; DELETE FROM safe; SELECT pg_advisory_lock(1)";
                admin.execute(locking).await.unwrap();
            };
            zip(holding, freeing).await;
        });
    }
}

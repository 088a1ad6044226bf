//! Backups and restores: under random faults, and at their worst moments.

mod following;
mod restores;
mod splits;

use std::rc::Rc;

use backup::InMemory;
use base::probe;
use sim::{Client, Cluster, Layout, Operator};
use simhost::Sim;

use crate::stage::{Alice, Bank, SECOND, prove};

/// `BACKUP_SEEDS=100..500` searches further.
#[test]
fn a_backup_is_restored_exactly_whatever_fails() {
    let seeds = std::env::var("BACKUP_SEEDS").unwrap_or("0..16".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let is_restored = |seed: &u64| {
        println!("seed {seed}");
        sim::back_up_and_restore(*seed).unwrap_or_else(|it| panic!("seed {seed}: {it}"))
    };
    assert!(2 * seeds.clone().filter(is_restored).count() >= seeds.count());
}

/// Tells a story about a new cluster.
fn with_cluster<T>(story: impl AsyncFnOnce(&Sim, &Cluster, Operator) -> T) -> T {
    let sim = Sim::new(0);
    sim.run(async {
        let cluster = Cluster::start(&sim, &Layout::default()).await;
        let mut operator = Operator::new(&sim, "operator", &cluster);
        (operator.settings.chunk_bytes, operator.settings.parallelism) = (100, 1);
        story(&sim, &cluster, operator).await
    })
}

async fn client(cluster: &Cluster, statements: &str) -> Client {
    let mut client = cluster.connect(0).await.unwrap();
    client.execute(statements).await.unwrap();
    client
}

async fn back_up(operator: &Operator) -> Rc<InMemory> {
    let repository = Rc::default();
    operator
        .run(&repository, async |job| job.back_up().await)
        .await
        .unwrap();
    repository
}

/// What `query` gives once the backup is restored.
fn restored(
    repository: &Rc<InMemory>,
    moment: Option<base::Timestamp>,
    query: &str,
) -> Vec<Vec<i64>> {
    with_cluster(async |_, cluster, operator| {
        operator
            .run(repository, async move |job| job.restore(moment).await)
            .await
            .unwrap();
        cluster
            .connect(1)
            .await
            .unwrap()
            .execute(query)
            .await
            .unwrap()
            .integers()
    })
}

#[test]
fn what_only_sessions_need_is_in_no_backup_and_no_feed() {
    let repository = with_cluster(async |_, cluster, operator| {
        let schema =
            "CREATE TABLE kept (id int PRIMARY KEY); CREATE PUBLICATION everything FOR ALL TABLES";
        let mut session = client(cluster, schema).await;
        let slot = "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')";
        session.execute(slot).await.unwrap();
        let work = "INSERT INTO kept VALUES (1); NOTIFY news, 'secret'; \
                    CREATE TEMP TABLE secret (id serial, word text); INSERT INTO secret VALUES (1, 'secret')";
        session.execute(work).await.unwrap();
        let kinds = "SELECT get_byte(data, 0) FROM pg_logical_slot_peek_binary_changes(\
                     'feed', NULL, NULL, 'proto_version', '1', 'publication_names', 'everything')";
        let kinds = session.execute(kinds).await.unwrap().integers().concat();
        assert_eq!(kinds, b"BRIC".map(i64::from));
        back_up(&operator).await
    });
    assert_eq!(restored(&repository, None, "TABLE kept"), [[1]]);
    let bytes = Vec::from_iter(repository.files().values().flatten().copied());
    let has = |word: &[u8]| bytes.windows(word.len()).any(|it| it == word);
    assert!(has(b"everything") && !has(b"secret"));
}

#[test]
fn a_backup_has_both_halves_of_a_transfer_that_one_shard_has_yet_to_finish() {
    prove(&["back-up-only-what-is-stored"], |bug| {
        let (sim, mut settings) = (Sim::new(0), node::Settings::default());
        settings.shard.resolve_every = 3600 * SECOND;
        let repository = sim.run(async {
            let bank = Bank::open(&sim, settings).await;
            probe::plant(bug);
            let transfer = bank.prepared_transfer().await;
            let outcome = protocol::Outcome::Committed(transfer.commit().await);
            transfer.finish_by(bank.route(Alice), outcome).await;
            back_up(&Operator::new(&sim, "operator", &bank.cluster)).await
        });
        drop(sim);
        assert_eq!(
            restored(&repository, None, "SELECT balance FROM accounts ORDER BY 1"),
            [[90], [100], [110]]
        );
    });
}

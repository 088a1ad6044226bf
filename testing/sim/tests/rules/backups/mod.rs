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

/// The letter of each message that the slot `feed` has for the publication `everything`.
const KINDS_IN_THE_FEED: &str = "SELECT get_byte(data, 0) FROM pg_logical_slot_peek_binary_changes(\
    'feed', NULL, NULL, 'proto_version', '1', 'publication_names', 'everything')";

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

pub async fn back_up(operator: &Operator) -> Rc<InMemory> {
    let repository = Rc::default();
    operator
        .run(&repository, async |job| job.back_up().await)
        .await
        .unwrap();
    repository
}

/// What `query` gives once the backup is restored.
pub fn restored(
    repository: &Rc<InMemory>,
    moment: Option<base::Timestamp>,
    query: &str,
) -> Vec<Vec<i64>> {
    let moment = moment.map(backup::Moment::Timestamp);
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
        let kinds = session
            .execute(KINDS_IN_THE_FEED)
            .await
            .unwrap()
            .integers()
            .concat();
        assert_eq!(kinds, b"BRIC".map(i64::from));
        back_up(&operator).await
    });
    assert_eq!(restored(&repository, None, "TABLE kept"), [[1]]);
    let bytes = Vec::from_iter(repository.files().values().flatten().copied());
    let has = |word: &[u8]| bytes.windows(word.len()).any(|it| it == word);
    assert!(has(b"everything") && !has(b"secret"));
}

#[test]
fn rules_and_triggers_of_every_kind_are_restored_and_a_feed_has_only_the_rows_that_they_write() {
    let repository = with_cluster(async |_, cluster, operator| {
        let schema = "
            CREATE TABLE kept (id int PRIMARY KEY); CREATE VIEW front AS TABLE kept;
            CREATE RULE no_delete AS ON DELETE TO kept DO INSTEAD NOTHING;
            CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS
                'BEGIN INSERT INTO kept VALUES (-NEW.id); RETURN NEW; END';
            CREATE TRIGGER keep INSTEAD OF INSERT ON front FOR EACH ROW EXECUTE FUNCTION keep();
            CREATE PUBLICATION everything FOR ALL TABLES;
            CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO front VALUES (3); END';
            CREATE EVENT TRIGGER note ON ddl_command_end EXECUTE FUNCTION note()";
        let mut session = client(cluster, schema).await;
        let slot = "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')";
        session.execute(slot).await.unwrap();
        (session
            .execute("INSERT INTO front VALUES (1); DELETE FROM kept")
            .await)
            .unwrap();
        let kinds = session.execute(KINDS_IN_THE_FEED).await.unwrap();
        assert_eq!(kinds.integers().concat(), b"BRIC".map(i64::from));
        back_up(&operator).await
    });
    let work = "INSERT INTO front VALUES (2); DELETE FROM kept; CREATE SCHEMA s; SELECT id FROM kept ORDER BY id";
    assert_eq!(restored(&repository, None, work), [[-3], [-2], [-1]]);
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

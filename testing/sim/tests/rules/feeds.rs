//! Change logs, and what a feed gives of a transaction that has none.

use base::{TableId, VersionRange};
use futures_util::future::join_all;
use node::Settings;

use crate::stage::{Bank, SECOND, Teller, state, tell, tell_catching, tell_with};

const OPEN: &str = "SELECT pg_create_logical_replication_slot('s', 'test_decoding')";
const CHANGES: &str = "pg_logical_slot_get_changes('s', NULL, NULL, 'include-xids', '0')";
const OUTBOX: &str = "CREATE TABLE outbox (id int PRIMARY KEY)";
const PAY: &str = "UPDATE accounts SET balance = balance + 1 WHERE id = alice";

async fn run(teller: &mut Teller, statements: &[&str]) {
    for statement in statements {
        teller.run(statement).await.unwrap();
    }
}

async fn text(teller: &mut Teller, query: &str) -> String {
    let rows = teller.run(query).await.unwrap().rows;
    Vec::from_iter(rows.into_iter().flatten().flatten()).join(", ")
}

/// Each line of `test_decoding`, with only the last value of a row.
async fn lines(teller: &mut Teller) -> String {
    let line = r"regexp_replace(data, '^table \S+ (\w+):.*:', '\1 ')";
    text(teller, &format!("SELECT {line} FROM {CHANGES}")).await
}

fn log_pieces(bank: &Bank) -> usize {
    let versions = bank.cluster.versions().into_iter();
    versions
        .filter(|it| it.0.table() == TableId::CHANGE_LOG)
        .count()
}

fn tell_before_change_logs(story: impl AsyncFn(&Bank)) {
    let mut settings = Settings::default();
    settings.placement.versions = VersionRange::new(6, 6);
    tell_with(settings, &[], story);
}

#[test]
fn only_tables_that_a_feed_may_give_have_their_changes_logged() {
    tell(async |bank| {
        let teller = &mut bank.teller().await;
        let publish = "CREATE PUBLICATION p FOR TABLE outbox";
        run(
            teller,
            &[
                OUTBOX,
                publish,
                PAY,
                OPEN,
                "SELECT pg_drop_replication_slot('s')",
                PAY,
            ],
        )
        .await;
        bank.settled().await;
        assert_eq!(log_pieces(bank), 1, "that of CREATE PUBLICATION");
        run(teller, &["INSERT INTO outbox VALUES (1)"]).await;
        bank.settled().await;
        assert_eq!(log_pieces(bank), 2);
    });
}

#[test]
fn a_transaction_too_large_to_keep_is_read_again_and_given_whole() {
    tell(async |bank| {
        let teller = &mut bank.teller().await;
        let table = "CREATE TABLE letters (id int PRIMARY KEY, body text)";
        let fill =
            "INSERT INTO letters SELECT g, repeat('x', 100000) FROM generate_series(1, 100) g";
        run(teller, &[table, OPEN, fill]).await;
        let count = format!(
            "SELECT count(*), count(DISTINCT left(data, 60)) FROM {CHANGES} WHERE length(data) > 100000"
        );
        assert_eq!(text(teller, &count).await, "100, 100");
    });
    assert!(base::probe::has_reached(
        "changefeed: a large transaction is read again"
    ));
}

#[test]
fn each_transaction_of_a_pipeline_is_given_by_itself() {
    let story = async |bank: &Bank<'_>| {
        let teller = &mut bank.teller().await;
        run(teller, &[OUTBOX, OPEN]).await;
        for _ in 0..3 {
            let both = "BEGIN; INSERT INTO outbox VALUES (1); COMMIT; \
                        BEGIN; DELETE FROM outbox WHERE id = 1; COMMIT";
            run(teller, &[both]).await;
            assert_eq!(
                lines(teller).await,
                "BEGIN, INSERT 1, COMMIT, BEGIN, DELETE 1, COMMIT"
            );
        }
    };
    tell(story);
    tell_before_change_logs(story);
}

#[test]
fn additions_are_given_on_top_of_those_that_committed_first() {
    tell_catching(&["keep-the-log-of-what-was-undone"], async |bank| {
        let (one, other) = (&mut bank.teller().await, &mut bank.teller().await);
        let reserve = "ALTER TABLE accounts ALTER balance SET (reservable = true)";
        run(
            one,
            &[
                reserve,
                OPEN,
                "BEGIN",
                PAY,
                "SAVEPOINT s",
                "DELETE FROM accounts WHERE id = bob",
                "ROLLBACK TO s",
                PAY,
            ],
        )
        .await;
        bank.within(
            SECOND,
            run(other, &["BEGIN", &PAY.replace('1', "10"), "COMMIT"]),
        )
        .await;
        run(one, &["COMMIT"]).await;
        assert_eq!(
            lines(one).await,
            "BEGIN, UPDATE 110, COMMIT, BEGIN, UPDATE 111, UPDATE 112, COMMIT"
        );
    });
}

#[test]
fn commits_that_are_decided_together_have_rising_lsns_and_counted_xids() {
    tell_catching(&["leave-no-gap-for-changes"], async |bank| {
        let mut tellers = join_all([(); 8].map(|()| bank.teller())).await;
        run(&mut tellers[0], &[OPEN]).await;
        let both = format!("{PAY}; {}", PAY.replace("alice", "bob"));
        for teller in &mut tellers {
            run(teller, &[&both]).await;
        }
        join_all(tellers.iter_mut().map(async |it| run(it, &[&both]).await)).await;
        let steps = format!(
            "SELECT lsn - lag(lsn) OVER () AS step, xid FROM {CHANGES} WHERE data <> 'BEGIN'"
        );
        let summary = format!(
            "SELECT min(step) > 0, count(DISTINCT xid), max(xid) - min(xid) FROM ({steps}) AS s"
        );
        assert_eq!(text(&mut tellers[0], &summary).await, "t, 16, 15");
    });
}

#[test]
fn a_transaction_that_a_new_slot_overtakes_fails_only_if_its_net_change_could_hide_something() {
    tell(async |bank| {
        let [mut owner, mut payer, mut sender] = [
            bank.teller().await,
            bank.teller().await,
            bank.teller().await,
        ];
        let begin = "BEGIN ISOLATION LEVEL READ COMMITTED";
        run(&mut owner, &[OUTBOX]).await;
        run(&mut payer, &[begin, PAY]).await;
        run(&mut sender, &[begin, "INSERT INTO outbox VALUES (1)"]).await;
        bank.within(SECOND, run(&mut owner, &[OPEN])).await;
        run(
            &mut payer,
            &[
                PAY,
                "INSERT INTO outbox VALUES (2)",
                "DELETE FROM outbox WHERE id = 2",
                "COMMIT",
            ],
        )
        .await;
        run(
            &mut sender,
            &[
                "INSERT INTO outbox VALUES (3)",
                "DELETE FROM outbox WHERE id = 3",
            ],
        )
        .await;
        assert_eq!(state(sender.run("COMMIT").await), "40001");
        assert_eq!(
            lines(&mut owner).await,
            "BEGIN, UPDATE 102, INSERT 2, DELETE 2, COMMIT"
        );
    });
}

async fn upgrade_nodes(bank: &Bank<'_>) {
    let cluster = &bank.cluster;
    for member in cluster.members() {
        member.install(VersionRange::THIS_BUILD);
        member.terminate(&cluster.host()).await;
        member.start();
        cluster.caught_up().await;
    }
    bank.sim.sleep(5 * SECOND).await;
}

#[test]
fn a_transaction_that_is_open_as_change_logs_begin_hides_no_row() {
    tell_before_change_logs(async |bank| {
        run(
            &mut bank.teller().await,
            &[OUTBOX, "CREATE PUBLICATION p FOR ALL TABLES"],
        )
        .await;
        upgrade_nodes(bank).await;
        let (mut sender, mut payer) = (bank.teller().await, bank.teller().await);
        run(&mut sender, &["BEGIN", "INSERT INTO outbox VALUES (1)"]).await;
        run(&mut payer, &["BEGIN", PAY]).await;
        bank.cluster.admin().finalize().await.unwrap();
        bank.sim.sleep(2 * SECOND).await;
        run(&mut payer, &["INSERT INTO outbox VALUES (2)", "COMMIT"]).await;
        run(&mut sender, &["DELETE FROM outbox WHERE id = 1"]).await;
        assert_eq!(state(sender.run("COMMIT").await), "40001");
    });
}

#[test]
fn a_slot_that_is_older_than_change_logs_has_them_once_the_cluster_is_upgraded() {
    tell_before_change_logs(async |bank| {
        let cluster = &bank.cluster;
        run(&mut bank.teller().await, &[OUTBOX, OPEN, PAY]).await;
        upgrade_nodes(bank).await;
        assert_eq!(log_pieces(bank), 0);
        cluster.admin().finalize().await.unwrap();
        bank.sim.sleep(2 * SECOND).await;
        let teller = &mut bank.teller().await;
        run(
            teller,
            &["INSERT INTO outbox VALUES (1); DELETE FROM outbox"],
        )
        .await;
        assert_eq!(
            lines(teller).await,
            "BEGIN, UPDATE 101, COMMIT, BEGIN, INSERT 1, DELETE 1, COMMIT"
        );
    });
}

#[test]
fn without_a_log_a_migration_is_told_from_the_rows_before_and_after_it() {
    tell_before_change_logs(async |bank| {
        let teller = &mut bank.teller().await;
        let tables = "CREATE TYPE kind AS ENUM ('old'); CREATE TABLE twins (id int, n int); \
                      CREATE TABLE limits (kind kind PRIMARY KEY, kinds kind[], amount numeric(9, 2)); \
                      INSERT INTO limits VALUES ('old', '{old}', 1); INSERT INTO twins VALUES (1, 5), (1, 5)";
        run(teller, &[OUTBOX, tables, OPEN]).await;
        for (migration, told) in [
            ("ALTER TYPE kind RENAME VALUE 'old' TO 'new'", ""),
            (
                "ALTER TABLE limits ALTER amount TYPE int USING NULL",
                "BEGIN, UPDATE null, COMMIT",
            ),
            (
                "DELETE FROM twins; INSERT INTO twins VALUES (1, 5), (2, 5); ALTER TABLE twins ADD PRIMARY KEY (id)",
                "BEGIN, DELETE 5, DELETE 5, INSERT 5, INSERT 5, COMMIT",
            ),
            (
                "INSERT INTO outbox VALUES (1); DROP TABLE outbox",
                "BEGIN, INSERT 1, COMMIT",
            ),
        ] {
            run(teller, &[migration]).await;
            assert_eq!(lines(teller).await, told);
        }
    });
}

#[test]
fn without_a_log_a_new_key_ends_a_feed_that_has_no_deletes() {
    tell_before_change_logs(async |bank| {
        let teller = &mut bank.teller().await;
        let publish = "CREATE PUBLICATION p FOR ALL TABLES WITH (publish = 'insert, update')";
        let open = OPEN.replace("test_decoding", "pgoutput");
        run(
            teller,
            &[publish, &open, "UPDATE accounts SET id = 0 WHERE id = bob"],
        )
        .await;
        let read = "SELECT * FROM pg_logical_slot_get_binary_changes('s', NULL, NULL, \
                    'proto_version', '1', 'publication_names', 'p')";
        assert_eq!(state(teller.run(read).await), "55000");
    });
}

#[test]
#[should_panic(expected = "the outbox row was not sent")]
fn without_a_log_a_row_that_its_own_transaction_deletes_is_sent() {
    tell_before_change_logs(async |bank| {
        let teller = &mut bank.teller().await;
        let send = "INSERT INTO outbox VALUES (1); DELETE FROM outbox";
        run(teller, &[OUTBOX, OPEN, send]).await;
        let sent = lines(teller).await;
        assert!(!sent.is_empty(), "the outbox row was not sent");
        assert_eq!(sent, "BEGIN, INSERT 1, DELETE 1, COMMIT");
    });
}

#[test]
fn a_log_is_stored_compressed_and_is_read_whole() {
    tell(async |bank| {
        let teller = &mut bank.teller().await;
        let table = "CREATE TABLE notes (id int PRIMARY KEY, n int, body text); \
                     INSERT INTO notes SELECT id, 0, string_agg(md5(id || ' ' || n), '') \
                     FROM generate_series(1, 300) id, generate_series(1, 32) n GROUP BY id";
        run(teller, &[table, OPEN, "UPDATE notes SET n = 1"]).await;
        let sent = format!("SELECT count(*) FROM {CHANGES}, notes WHERE strpos(data, body) > 0");
        assert_eq!(text(teller, &sent).await, "300");
        let versions = bank.cluster.versions().into_iter();
        let pieces = versions.filter(|it| it.0.table() == TableId::CHANGE_LOG);
        let bytes: usize = pieces.filter_map(|it| it.1.row).map(|it| it.len()).sum();
        // It has each body twice, and no body repeats itself.
        assert!((150_000..350_000).contains(&bytes), "{bytes}");
    });
}

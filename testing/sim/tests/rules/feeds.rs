//! Change logs, and what a feed gives of a transaction that has none.

use base::TableId;
use coordinator::Change;
use futures_util::future::join_all;

use crate::stage::{Alice, Bank, SECOND, Teller, state, tell, tell_catching};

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
    lines_of(teller, CHANGES).await
}

async fn lines_of(teller: &mut Teller, changes: &str) -> String {
    let line = r"regexp_replace(data, '^table \S+ (\w+):.*:', '\1 ')";
    text(teller, &format!("SELECT {line} FROM {changes}")).await
}

fn log_pieces(bank: &Bank) -> usize {
    let versions = bank.cluster.versions().into_iter();
    versions
        .filter(|it| it.0.table() == TableId::CHANGE_LOG)
        .count()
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
    tell(async |bank| {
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
    });
}

/// Sends transactions that write the same rows again and again, and checks that they share one commit.
/// `before` is run just before that.
async fn send_a_batch(bank: &Bank<'_>, teller: &mut Teller, before: &[&str]) {
    let statements = [
        "INSERT INTO outbox VALUES (1); UPDATE accounts SET balance = 2 * balance WHERE id = bob",
        PAY,
        "DELETE FROM outbox WHERE id = 1",
        "UPDATE accounts SET balance = balance - 50 WHERE id = bob AND balance > 50 RETURNING balance",
        PAY,
        "INSERT INTO outbox VALUES (1)",
        "DELETE FROM outbox WHERE id = 1; UPDATE accounts SET balance = 100 WHERE id = bob",
    ];
    let pipeline = statements
        .map(|it| format!("BEGIN; {it}; COMMIT;"))
        .concat();
    // The first run plans the statements.
    run(teller, &[&pipeline]).await;
    lines(teller).await;
    run(teller, before).await;
    bank.settled().await;
    let logs = log_pieces(bank);
    run(teller, &[&pipeline]).await;
    bank.settled().await;
    // The pieces of one log, and nothing else.
    assert_eq!(log_pieces(bank), logs + 1);
}

const BATCH: [&str; 7] = [
    "BEGIN, INSERT 1, UPDATE 200, COMMIT",
    "BEGIN, UPDATE 103, COMMIT",
    "BEGIN, DELETE 1, COMMIT",
    "BEGIN, UPDATE 150, COMMIT",
    "BEGIN, UPDATE 104, COMMIT",
    "BEGIN, INSERT 1, COMMIT",
    "BEGIN, DELETE 1, UPDATE 100, COMMIT",
];

#[test]
fn each_transaction_of_a_batch_has_its_own_rows_lsns_and_xid() {
    tell_catching(&["forget-what-a-batch-overwrites"], async |bank| {
        let teller = &mut bank.teller().await;
        run(teller, &[OUTBOX, OPEN]).await;
        send_a_batch(bank, teller, &[]).await;
        let peek = CHANGES.replace("get", "peek");
        let steps =
            format!("SELECT lsn - lag(lsn) OVER () AS step, xid FROM {peek} WHERE data <> 'BEGIN'");
        let summary = format!("SELECT min(step) > 0, count(DISTINCT xid) FROM ({steps}) AS s");
        assert_eq!(text(teller, &summary).await, "t, 7");
        assert_eq!(lines(teller).await, BATCH.join(", "));
    });
}

#[test]
fn a_slot_can_stop_after_any_transaction_of_a_batch() {
    tell_catching(&["give-a-batch-again-from-its-start"], async |bank| {
        let teller = &mut bank.teller().await;
        run(teller, &[OUTBOX, OPEN]).await;
        send_a_batch(bank, teller, &[]).await;
        let one = CHANGES.replace("NULL, NULL", "NULL, 1");
        for expected in BATCH {
            assert_eq!(lines_of(teller, &one).await, expected);
        }
        assert_eq!(lines(teller).await, "");
    });
}

/// A wide row fills what the stream gives at once, so that stops at the first change of the batch.
#[test]
fn a_feed_that_stops_just_before_a_batch_passes_none_of_its_transactions() {
    tell_catching(&["pass-a-moment-within-a-gap"], async |bank| {
        let teller = &mut bank.teller().await;
        let letters = "CREATE TABLE letters (body text, id int PRIMARY KEY)";
        run(teller, &[OUTBOX, letters, OPEN]).await;
        let wide = "INSERT INTO letters VALUES (repeat('x', 300000), 7)";
        send_a_batch(bank, teller, &[wide]).await;
        let expected = format!("BEGIN, INSERT 7, COMMIT, {}", BATCH.join(", "));
        assert_eq!(lines(teller).await, expected);
    });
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

/// Its log lacks its definitions, since its database had no feed when it made them.
#[test]
fn a_feed_goes_on_past_a_drop_that_its_slot_has_overtaken() {
    tell(async |bank| {
        let (owner, migrator) = (&mut bank.teller().await, &mut bank.teller().await);
        run(owner, &[OUTBOX, "INSERT INTO outbox VALUES (1)"]).await;
        run(migrator, &["BEGIN", "DROP TABLE outbox"]).await;
        bank.within(SECOND, run(owner, &[OPEN])).await;
        run(migrator, &["COMMIT", PAY]).await;
        assert_eq!(lines(owner).await, "BEGIN, UPDATE 101, COMMIT");
    });
}

#[test]
fn a_feed_ends_at_a_row_that_an_older_release_logged_for_a_rewrite() {
    tell(async |bank| {
        let teller = &mut bank.teller().await;
        run(teller, &[OPEN, PAY]).await;
        let table: u32 = text(teller, "SELECT 'accounts'::regclass::oid")
            .await
            .parse()
            .unwrap();
        // `Record::Row`, with no rows, and `Part::OldConversion`.
        let record = base::codec::encode(&(0u8, table, None::<u8>, None::<u8>, 3u8));
        let length = (record.len() as u32).to_be_bytes();
        let mut rewrite = bank.coordinator().begin().await.unwrap();
        let keys = [bank.key(Alice)];
        let copy = Change::Put(rewrite.get(&keys).await.unwrap().remove(0));
        rewrite.write(vec![(keys[0].clone(), copy)]).await.unwrap();
        rewrite
            .log_change(&[&length[..], &record].concat())
            .await
            .unwrap();
        rewrite.commit().await.unwrap();
        run(teller, &[PAY]).await;

        let failure = teller.run(&format!("SELECT FROM {CHANGES}")).await;
        assert!(format!("{failure:?}").contains("rewritten by release 0.4.1"));
        assert_eq!(state(failure), "55000");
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

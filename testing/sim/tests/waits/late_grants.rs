//! A grant does not show what was erased before it, however the past is read.

use sim::Client;

use crate::pair::{Pair, run, tell};

const SCHEMA: &str = "
    CREATE USER analyst; CREATE ROLE staff; CREATE ROLE keeper; CREATE ROLE tenant;
    CREATE USER aloof NOINHERIT; GRANT CREATE ON SCHEMA public TO analyst;
    CREATE TABLE cards (id int PRIMARY KEY, card text); INSERT INTO cards VALUES (1, 'secret');
    GRANT SELECT ON cards TO staff; GRANT SELECT (id) ON cards TO analyst;
    CREATE VIEW shown AS TABLE cards;
    CREATE VIEW kept AS TABLE cards; ALTER VIEW kept OWNER TO keeper; GRANT SELECT ON kept TO analyst;
    CREATE VIEW mine AS SELECT * FROM cards WHERE pg_has_role('tenant', 'member');
    CREATE VIEW listed AS SELECT * FROM cards
        WHERE 'tenant' IN (SELECT role_name FROM information_schema.enabled_roles);
    GRANT SELECT ON mine, listed TO analyst;
    CREATE SCHEMA closed; CREATE VIEW closed.cards AS TABLE public.cards;
    GRANT SELECT ON closed.cards TO analyst";
const ERASE: &str = "UPDATE cards SET card = 'erased'";
const READ: &str = "SELECT card FROM cards";

/// A grant, and what it lets `analyst` do to read the card.
const GRANTS: [(&str, &str); 12] = [
    ("GRANT SELECT ON cards TO analyst", READ),
    ("GRANT SELECT ON cards TO PUBLIC", READ),
    ("GRANT SELECT (card) ON cards TO analyst", READ),
    ("GRANT staff TO analyst", READ),
    ("GRANT pg_read_all_data TO analyst", READ),
    ("ALTER TABLE cards OWNER TO analyst", READ),
    ("GRANT SELECT ON shown TO analyst", "SELECT card FROM shown"),
    ("GRANT SELECT ON cards TO keeper", "SELECT card FROM kept"),
    (
        "GRANT USAGE ON SCHEMA closed TO analyst",
        "SELECT card FROM closed.cards",
    ),
    (
        "GRANT SELECT ON cards TO analyst",
        "CREATE TABLE copy AS TABLE cards; SELECT card FROM copy",
    ),
    (
        "ALTER TABLE cards OWNER TO analyst",
        "COMMENT ON TABLE cards IS 'mine'; SELECT card FROM cards",
    ),
    (
        "GRANT SELECT ON cards TO analyst",
        "DECLARE c CURSOR FOR SELECT card FROM cards; FETCH c",
    ),
];

async fn log_in(pair: &Pair<'_>, user: &str) -> Client {
    pair.cluster.log_in(1, user, "ledgerline").await.unwrap()
}

async fn import_of_now(pair: &mut Pair<'_>) -> String {
    let now = pair.first("SELECT ledgerline.now()").await;
    format!("BEGIN; SET TRANSACTION SNAPSHOT '{now}'")
}

#[test]
fn an_imported_snapshot_shows_only_what_could_be_read_then() {
    for (grant, read) in GRANTS {
        tell(SCHEMA, async |pair| {
            let mut analyst = log_in(pair, "analyst").await;
            let import = import_of_now(pair).await;
            pair.first(&format!("{ERASE}; {grant}")).await;
            let past = run(&mut analyst, &format!("{import}; {read}")).await;
            assert_eq!(past, "42501", "{grant}; {read}");
            let allowed = format!("ROLLBACK; {import}; SELECT id FROM cards");
            assert_eq!(run(&mut analyst, &allowed).await, "1");
            let import = import_of_now(pair).await;
            let present = run(&mut analyst, &format!("ROLLBACK; {import}; {read}")).await;
            assert_eq!(present, "erased", "{grant}; {read}");
        });
    }
}

#[test]
fn a_transactions_own_old_snapshot_moves_past_the_grant_or_shows_nothing() {
    for (grant, read) in GRANTS {
        for (level, first, answer) in [
            ("", "SELECT 1", "erased"),
            (
                "",
                "SELECT id FROM cards; SELECT pg_export_snapshot()",
                "42501",
            ),
            ("ISOLATION LEVEL REPEATABLE READ", "SELECT 1", "erased"),
            (
                "ISOLATION LEVEL REPEATABLE READ",
                "SELECT id FROM cards",
                "42501",
            ),
            (
                "ISOLATION LEVEL READ COMMITTED",
                "SELECT id FROM cards",
                "erased",
            ),
        ] {
            tell(SCHEMA, async |pair| {
                let mut analyst = log_in(pair, "analyst").await;
                run(&mut analyst, &format!("BEGIN {level}; {first}")).await;
                pair.first(&format!("{ERASE}; {grant}")).await;
                let shown = run(&mut analyst, read).await;
                // A snapshot need not move once its transaction has defined something.
                let defines = read.starts_with("CREATE") || read.starts_with("COMMENT");
                if defines && level != "ISOLATION LEVEL READ COMMITTED" && shown == "42501" {
                    return;
                }
                assert_eq!(shown, answer, "{level}: {first}; {grant}; {read}");
            });
        }
    }
}

#[test]
fn nor_does_a_new_role_or_one_that_can_now_be_set() {
    for (grant, user, read) in [
        ("CREATE USER late IN ROLE staff", "late", READ),
        (
            "GRANT staff TO aloof",
            "aloof",
            "SET ROLE staff; TABLE cards",
        ),
        ("ALTER ROLE staff LOGIN", "staff", READ),
    ] {
        tell(SCHEMA, async |pair| {
            let import = import_of_now(pair).await;
            pair.first(&format!("{ERASE}; {grant}")).await;
            let mut client = log_in(pair, user).await;
            let past = run(&mut client, &format!("{import}; {read}")).await;
            assert_eq!(past, "42501", "{grant}");
            let present = run(&mut client, &format!("ROLLBACK; {read}")).await;
            assert!(present.ends_with("erased"), "{grant}");
        });
    }
}

#[test]
fn a_view_that_picks_rows_by_membership_shows_none_from_before_that() {
    for view in ["mine", "listed"] {
        tell(SCHEMA, async |pair| {
            let mut analyst = log_in(pair, "analyst").await;
            let import = import_of_now(pair).await;
            pair.first(&format!("{ERASE}; GRANT tenant TO analyst"))
                .await;
            let read = format!("SELECT card FROM {view}");
            assert_eq!(run(&mut analyst, &read).await, "erased");
            let past = run(&mut analyst, &format!("{import}; {read}")).await;
            assert_eq!(past, "SELECT 0", "{view}");
        });
    }
}

#[test]
fn a_superuser_reads_all_of_the_past_and_a_transaction_may_use_its_own_grants() {
    tell(SCHEMA, async |pair| {
        let import = import_of_now(pair).await;
        pair.first(&format!("{ERASE}; CREATE USER root SUPERUSER"))
            .await;
        let mut root = log_in(pair, "root").await;
        assert_eq!(run(&mut root, &format!("{import}; {READ}")).await, "secret");

        pair.second("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            .await;
        pair.first("CREATE TABLE unrelated ()").await;
        let own = format!("CREATE ROLE r; GRANT SELECT ON cards TO r; SET ROLE r; {READ}");
        assert_eq!(pair.second(&own).await, "erased");
    });
}

#[test]
fn a_running_statement_is_not_shown_what_was_stored_after_its_revocation() {
    for revocation in [
        "REVOKE staff FROM clerk",
        "REVOKE SELECT ON cards FROM staff",
    ] {
        tell(SCHEMA, async |pair| {
            pair.first("CREATE ROLE clerk IN ROLE staff; SELECT pg_advisory_lock(1)")
                .await;
            pair.second("RESET default_transaction_isolation; SET ROLE clerk")
                .await;
            pair.second("BEGIN; SELECT 1").await;
            let read = "SELECT (SELECT card FROM cards WHERE id = 1 + length(l::text)) \
                        FROM pg_advisory_xact_lock(1) l";
            let store = format!(
                "{revocation}; UPDATE cards SET card = 'later'; COMMIT; SELECT pg_advisory_unlock(1)"
            );
            assert_eq!(pair.waiting(read, &store).await, "40001", "{revocation}");
        });
    }
}

//! A revocation holds on every coordinator from its commit, whatever was cached or already open.
//!
//! Privileges are revoked through the first coordinator, and used through the second.

use std::future::pending;
use std::pin::pin;

use base::GroupId;
use futures_lite::future::zip;
use node::SplitOrder;
use protocol::{Prepare, Verb};
use sim::Layout;
use simhost::Fate;

use crate::stage::*;

const READ: &str = "SELECT balance FROM accounts WHERE id = alice";
const REFUSED: &str = "42501";

/// Each of these takes from `clerk` all that it could do to the accounts.
const REVOCATIONS: [&str; 5] = [
    "REVOKE ALL ON accounts FROM staff",
    "REVOKE staff FROM clerk",
    "ALTER ROLE clerk NOINHERIT",
    "REVOKE USAGE ON SCHEMA public FROM PUBLIC",
    "DROP ROLE clerk",
];

/// A client of the second coordinator whose plans are cached there, as a role that may transfer.
async fn clerk(bank: &Bank<'_>) -> Teller {
    let roles = "CREATE ROLE staff; CREATE ROLE clerk IN ROLE staff; \
        GRANT SELECT, UPDATE ON accounts TO staff";
    bank.teller().await.run(roles).await.unwrap();
    let mut clerk = bank.reader().await;
    clerk.run("COMMIT; SET ROLE clerk").await.unwrap();
    for amount in [10, -10] {
        let transfer = [(Alice, -amount), (Bob, amount)];
        clerk.transfer(&transfer).await.unwrap();
    }
    clerk.run(READ).await.unwrap();
    clerk
}

async fn revoke(bank: &Bank<'_>, revocation: &str) {
    bank.teller().await.run(revocation).await.unwrap();
}

#[test]
fn a_blind_transfer_is_refused_although_its_plans_were_cached() {
    for revocation in &REVOCATIONS[..3] {
        tell_catching(&["authorize-no-blind-write"], async |bank| {
            let mut clerk = clerk(bank).await;
            revoke(bank, revocation).await;
            // The first finds its epoch out of date. The others find a plan that is refused.
            for _ in 0..3 {
                let refusal = clerk.transfer(&[(Alice, -10), (Bob, 10)]).await;
                assert_eq!(state(refusal), REFUSED);
                clerk.run("ROLLBACK").await.unwrap();
            }
            assert_eq!(bank.balances().await, [100, 100]);
        });
    }
}

#[test]
fn a_write_from_before_a_revocation_cannot_commit_after_it() {
    for revocation in REVOCATIONS {
        tell_catching(&["commit-after-a-revocation"], async |bank| {
            let mut clerk = clerk(bank).await;
            clerk.run("BEGIN").await.unwrap();
            clerk.add(Bob, 10).await.unwrap();
            revoke(bank, revocation).await;
            assert_eq!(state(clerk.run("COMMIT").await), REFUSED);
            assert_eq!(bank.balances().await, [100, 100]);
        });
    }
}

#[test]
fn an_open_transaction_reads_no_more_once_a_revocation_is_acknowledged() {
    let bugs = [
        "keep-the-snapshots-privileges",
        "acknowledge-a-revocation-at-once",
    ];
    for revocation in REVOCATIONS {
        tell_catching(&bugs, async |bank| {
            let (mut clerk, mut owner) = (clerk(bank).await, bank.teller().await);
            clerk.run(&format!("BEGIN; {READ}")).await.unwrap();
            owner.run(revocation).await.unwrap();
            assert_eq!(state(clerk.run(READ).await), REFUSED);
        });
    }
}

#[test]
fn nor_does_its_cursor() {
    for level in ["READ COMMITTED", "REPEATABLE READ"] {
        tell_catching(&["keep-the-snapshots-privileges"], async |bank| {
            let mut clerk = clerk(bank).await;
            let open = format!(
                "BEGIN ISOLATION LEVEL {level}; DECLARE c CURSOR FOR TABLE accounts; FETCH c"
            );
            clerk.run(&open).await.unwrap();
            revoke(bank, REVOCATIONS[0]).await;
            assert_eq!(state(clerk.run("FETCH c").await), REFUSED);
        });
    }
}

#[test]
fn a_coordinator_that_was_cut_off_during_a_revocation_honours_it() {
    let write = "UPDATE accounts SET balance = balance + 1 WHERE id = alice RETURNING balance";
    for begin in ["", "BEGIN; ", "BEGIN ISOLATION LEVEL READ COMMITTED; "] {
        for statement in [READ, write] {
            tell(async |bank| {
                let mut clerk = clerk(bank).await;
                clerk.run(&format!("{begin}{statement}")).await.unwrap();
                bank.cluster.isolate(&bank.cluster.coordinators[1]);
                revoke(bank, REVOCATIONS[0]).await;
                let answer = bank.stalled(100 * MILLISECOND, clerk.run(statement)).await;
                bank.cluster.network.heal();
                assert_eq!(state(answer.await), REFUSED);
            });
        }
    }
}

/// What a clerk has done before a revocation, and what it then tries.
const INTERRUPTED: [(&str, &str); 6] = [
    (READ, READ),
    (READ, "UPDATE accounts SET balance = 0 WHERE id = alice"),
    ("BEGIN; TABLE accounts", READ),
    ("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE accounts", READ),
    (
        "BEGIN; DECLARE c CURSOR FOR TABLE accounts; FETCH c",
        "FETCH c",
    ),
    (
        "BEGIN; UPDATE accounts SET balance = 0 WHERE id = alice",
        "COMMIT",
    ),
];

/// The oracles' group, and every shard's, since one of those keeps the catalog.
async fn fail_all_leaders_over(bank: &Bank<'_>) {
    for group in bank
        .cluster
        .groups()
        .filter(|it| *it == GroupId::ORACLE || it.shard().is_some())
    {
        bank.depose(group).await.crash();
        bank.cluster.heal();
        bank.cluster.caught_up().await;
    }
}

#[test]
fn a_revocation_outlasts_every_leader_that_knew_of_it() {
    for (before, after) in INTERRUPTED {
        tell(async |bank| {
            let mut clerk = clerk(bank).await;
            clerk.run(before).await.unwrap();
            revoke(bank, REVOCATIONS[0]).await;
            fail_all_leaders_over(bank).await;
            let refusal = state(clerk.run(after).await);
            // An open write has also lost its lock.
            assert!(
                refusal == REFUSED || (after, &*refusal) == ("COMMIT", "40001"),
                "{after}: {refusal}"
            );
            clerk.run("ROLLBACK").await.unwrap();
            assert_eq!(state(clerk.run(READ).await), REFUSED);
            assert_eq!(bank.balances().await, [100, 100]);
        });
    }
}

#[test]
fn a_deposed_oracle_prolongs_no_right_for_a_coordinator_that_is_cut_off_with_it() {
    for (before, after) in INTERRUPTED {
        for revocation in &REVOCATIONS[..2] {
            tell(async |bank| {
                let (cluster, mut clerk) = (&bank.cluster, clerk(bank).await);
                clerk.run(before).await.unwrap();
                let old = cluster.leader(GroupId::ORACLE).unwrap();
                cluster.forbid_detours();
                // The clerk's coordinator still reaches the shards, and the old oracle alone.
                for other in cluster.oracles.iter().filter(|it| it.name() != old.name()) {
                    cluster
                        .network
                        .isolate(other, [&*old, &*cluster.coordinators[1]]);
                }
                cluster.network.isolate(&old, [&*cluster.coordinators[0]]);
                revoke(bank, revocation).await;
                let answer = bank.stalled(100 * MILLISECOND, clerk.run(after)).await;
                cluster.heal();
                assert_eq!(state(answer.await), REFUSED, "{after}");
                assert_eq!(bank.balances().await, [100, 100]);
            });
        }
    }
}

#[test]
fn an_old_snapshot_is_read_with_todays_privileges() {
    tell_catching(&["keep-the-snapshots-privileges"], async |bank| {
        let mut clerk = clerk(bank).await;
        let auditor = "CREATE ROLE auditor IN ROLE pg_read_all_data; SET ROLE auditor";
        let mut newcomer = bank.teller().await;
        newcomer.run(auditor).await.unwrap();
        let import = format!("BEGIN; SET TRANSACTION SNAPSHOT '{}'", bank.now().await);
        revoke(bank, REVOCATIONS[0]).await;
        assert_eq!(
            state(clerk.run(&format!("{import}; {READ}")).await),
            REFUSED
        );
        newcomer.run(&format!("{import}; {READ}")).await.unwrap();
    });
}

#[test]
fn an_old_snapshot_does_not_show_what_has_since_been_dropped_or_narrowed() {
    tell(async |bank| {
        let (mut clerk, mut owner) = (clerk(bank).await, bank.teller().await);
        let made = "CREATE VIEW mine AS TABLE accounts; CREATE TABLE gone AS TABLE accounts; \
            GRANT SELECT ON gone TO clerk; CREATE TABLE cut AS TABLE accounts";
        owner.run(made).await.unwrap();
        let import = format!("BEGIN; SET TRANSACTION SNAPSHOT '{}'", bank.now().await);
        let narrowed = "CREATE OR REPLACE VIEW mine AS SELECT * FROM accounts WHERE id = bob; \
            GRANT SELECT ON mine TO clerk; REVOKE ALL ON gone FROM clerk; DROP TABLE gone; \
            ALTER TABLE cut DROP balance; GRANT SELECT ON cut TO clerk";
        owner.run(narrowed).await.unwrap();
        for relation in ["mine", "gone", "cut"] {
            let read = clerk.run(&format!("{import}; TABLE {relation}")).await;
            assert_eq!(state(read), REFUSED);
            clerk.run("ROLLBACK").await.unwrap();
        }
    });
}

#[test]
fn a_grant_reaches_an_open_transaction_and_an_unrelated_revocation_spares_it() {
    tell(async |bank| {
        let mut clerk = clerk(bank).await;
        clerk.run("BEGIN").await.unwrap();
        clerk.add(Bob, 10).await.unwrap();
        revoke(bank, "GRANT DELETE, TRUNCATE ON accounts TO clerk").await;
        clerk
            .run("DELETE FROM accounts WHERE id = carol")
            .await
            .unwrap();
        revoke(bank, "REVOKE TRUNCATE ON accounts FROM clerk").await;
        clerk.run("COMMIT").await.unwrap();
        assert_eq!(bank.balances().await, [100, 110]);
    });
}

#[test]
fn a_role_cannot_put_off_its_revocation_by_holding_a_lock() {
    let own_password = "ALTER ROLE clerk PASSWORD 'mine'";
    let cases = [
        (own_password, REVOCATIONS[1]),
        (own_password, REVOCATIONS[2]),
        ("LOCK accounts IN ROW EXCLUSIVE MODE", REVOCATIONS[0]),
        ("LOCK accounts", REVOCATIONS[0]),
    ];
    for (hold, revocation) in cases {
        tell_catching(&["let-a-holder-put-off-a-revocation"], async |bank| {
            let mut clerk = clerk(bank).await;
            clerk.run(&format!("BEGIN; {hold}")).await.unwrap();
            // It has accomplices in the queue, each of which would hold the lock in its turn.
            let mut accomplices = [bank.teller().await, bank.teller().await];
            let [first, second] = &mut accomplices;
            let wait = format!("SET ROLE clerk; BEGIN; {hold}");
            let mut queue = pin!(zip(
                first.run(&wait),
                zip(second.run(&wait), pending::<()>())
            ));
            let _waiting = bank.sim.host().timeout(SECOND, &mut queue).await;
            bank.within(8 * SECOND, revoke(bank, revocation)).await;
            assert!(clerk.run(READ).await.is_err());
        });
    }
    assert!(base::probe::has_reached("shard: a holder is evicted"));
}

#[test]
fn nor_by_holding_anything_else_that_the_revocation_needs() {
    let setup = "CREATE VIEW shown AS TABLE accounts; GRANT ALL ON shown TO clerk; \
        CREATE TABLE own (id int); ALTER TABLE own OWNER TO clerk; \
        CREATE ROLE temp; ALTER ROLE temp SET work_mem = '1MB'";
    for (hold, revocation) in [
        ("LOCK shown", "REVOKE ALL ON shown FROM clerk"),
        ("INSERT INTO own VALUES (1)", "DROP OWNED BY clerk"),
        (
            "SET ROLE temp; ALTER ROLE temp RESET work_mem",
            "DROP ROLE temp",
        ),
    ] {
        tell(async |bank| {
            let mut clerk = clerk(bank).await;
            bank.teller().await.run(setup).await.unwrap();
            clerk.run(&format!("BEGIN; {hold}")).await.unwrap();
            bank.within(8 * SECOND, revoke(bank, revocation)).await;
            assert!(clerk.run("COMMIT").await.is_err(), "{hold}");
        });
    }
}

#[test]
fn nor_one_that_takes_only_an_option_or_an_ownership_or_what_is_owned() {
    let own = "CREATE TABLE own (id int); ALTER TABLE own OWNER TO clerk";
    let defaults = "ALTER DEFAULT PRIVILEGES FOR ROLE clerk GRANT";
    for (setup, hold, revocation) in [
        (
            "GRANT SELECT ON accounts TO clerk WITH GRANT OPTION",
            "GRANT SELECT ON accounts TO PUBLIC",
            "REVOKE GRANT OPTION FOR SELECT ON accounts FROM clerk CASCADE",
        ),
        (
            &format!("{own}; REVOKE ALL ON own FROM clerk"),
            "COMMENT ON TABLE own IS 'mine'",
            "ALTER TABLE own OWNER TO ledgerline",
        ),
        (own, "LOCK own", "DROP OWNED BY clerk"),
        (
            &format!("{defaults} SELECT ON TABLES TO staff"),
            &format!("{defaults} INSERT ON TABLES TO staff"),
            "DROP OWNED BY clerk",
        ),
    ] {
        tell(async |bank| {
            let mut clerk = clerk(bank).await;
            bank.teller().await.run(setup).await.unwrap();
            clerk.run(&format!("BEGIN; {hold}")).await.unwrap();
            bank.within(6 * SECOND, revoke(bank, revocation)).await;
            assert!(clerk.run("COMMIT").await.is_err(), "{hold}");
        });
    }
}

#[test]
fn a_revocation_waits_five_seconds_in_all_however_many_hold_it_up() {
    tell(async |bank| {
        let (_clerk, mut holders) = (clerk(bank).await, Vec::new());
        let grant = "GRANT CREATE ON SCHEMA public TO clerk; \
            GRANT CREATE ON DATABASE ledgerline TO clerk";
        bank.teller().await.run(grant).await.unwrap();
        let tables = (0..40).map(|n| (format!("CREATE TABLE t{n} ()"), format!("LOCK t{n}")));
        let others = [
            ("CREATE TABLE w (n int)", "INSERT INTO w VALUES (1)"),
            ("SELECT 1", "CREATE SCHEMA own"),
        ];
        for (setup, hold) in tables.chain(others.map(|(a, b)| (a.into(), b.into()))) {
            let mut holder = bank.teller().await;
            for step in ["SET ROLE clerk", &setup, "BEGIN", &hold] {
                holder.run(step).await.unwrap();
            }
            holders.push(holder);
        }
        let revocation = revoke(bank, "DROP OWNED BY clerk");
        bank.within(6 * SECOND, revocation).await;
        for holder in &mut holders {
            assert!(holder.run("COMMIT").await.is_err());
        }
    });
}

#[test]
fn a_definition_does_not_commit_once_a_right_to_its_schema_or_database_is_gone() {
    let table = "CREATE SCHEMA s; CREATE TABLE s.t ()";
    for (setup, definition, revocation) in [
        (
            &*format!("{table}; ALTER SCHEMA s OWNER TO clerk"),
            "DROP TABLE s.t",
            "ALTER SCHEMA s OWNER TO ledgerline",
        ),
        (
            &format!("{table}; ALTER TABLE s.t OWNER TO clerk; GRANT USAGE ON SCHEMA s TO staff"),
            "DROP TABLE s.t",
            "REVOKE USAGE ON SCHEMA s FROM staff",
        ),
        (
            "ALTER DATABASE ledgerline OWNER TO clerk",
            "GRANT CREATE ON SCHEMA public TO clerk",
            "ALTER DATABASE ledgerline OWNER TO ledgerline",
        ),
        (
            "ALTER DATABASE ledgerline OWNER TO staff",
            "DROP TABLE accounts",
            "ALTER DATABASE ledgerline OWNER TO ledgerline",
        ),
    ] {
        tell(async |bank| {
            let mut clerk = clerk(bank).await;
            bank.teller().await.run(setup).await.unwrap();
            let begin = format!("BEGIN; {definition}");
            clerk.run(&begin).await.unwrap();
            revoke(bank, revocation).await;
            assert_eq!(state(clerk.run("COMMIT").await), "40001", "{revocation}");
        });
    }
}

#[test]
fn a_write_does_not_commit_once_its_right_to_a_sequence_is_gone() {
    for (revocation, is_refused) in [
        ("REVOKE USAGE ON t_id_seq FROM staff", true),
        ("REVOKE staff FROM clerk", true),
        ("REVOKE ALL ON accounts FROM staff", false),
    ] {
        tell(async |bank| {
            let mut clerk = clerk(bank).await;
            let setup = "CREATE TABLE t (id serial); GRANT INSERT ON t TO clerk; \
                GRANT USAGE ON t_id_seq TO staff";
            bank.teller().await.run(setup).await.unwrap();
            let insert = "BEGIN; INSERT INTO t DEFAULT VALUES";
            clerk.run(insert).await.unwrap();
            revoke(bank, revocation).await;
            match (clerk.run("COMMIT").await, is_refused) {
                (commit, true) => assert_eq!(state(commit), REFUSED),
                (commit, false) => drop(commit.unwrap()),
            }
        });
    }
}

#[test]
fn a_definition_brings_back_no_privilege_on_a_table_that_has_been_rewritten() {
    tell(async |bank| {
        let mut clerk = clerk(bank).await;
        clerk.run("BEGIN; SELECT 1").await.unwrap();
        revoke(bank, &format!("{}; TRUNCATE accounts", REVOCATIONS[0])).await;
        let define = "ALTER ROLE clerk SET work_mem = '1MB'";
        clerk.run(define).await.unwrap();
        assert_eq!(state(clerk.run(READ).await), REFUSED);
    });
}

#[test]
fn a_definition_that_has_waited_is_not_made_as_a_role_that_the_session_has_lost() {
    tell(async |bank| {
        let mut clerk = clerk(bank).await;
        let give = "ALTER TABLE accounts OWNER TO staff";
        bank.teller().await.run(give).await.unwrap();
        let mut holder = bank.holder("COMMENT ON TABLE accounts IS 'held'").await;
        let assume = "RESET ROLE; SET SESSION AUTHORIZATION clerk; SET ROLE staff";
        clerk.run(assume).await.unwrap();
        let grant = clerk.run("GRANT ALL ON accounts TO clerk");
        let grant = bank.stalled(SECOND, grant).await;
        revoke(bank, REVOCATIONS[1]).await;
        holder.run("ROLLBACK").await.unwrap();
        assert_eq!(state(grant.await), REFUSED);
    });
}

#[test]
fn a_definition_whose_commit_is_slow_does_not_commit_after_its_revocation() {
    tell(async |bank| {
        let mut clerk = clerk(bank).await;
        let grant = "GRANT CREATE ON SCHEMA public TO clerk";
        bank.teller().await.run(grant).await.unwrap();
        clerk.run("BEGIN; CREATE TABLE own ()").await.unwrap();
        clerk.add(Bob, 10).await.unwrap();
        let (cluster, prepare) = (&bank.cluster, Passage::Sent(Prepare::METHOD));
        divert(cluster, &cluster.coordinators[1], prepare, Fate::Hold);
        let commit = bank.stalled(50 * MILLISECOND, clerk.run("COMMIT")).await;
        let mut owner = bank.teller().await;
        let release = async {
            bank.sim.sleep(200 * MILLISECOND).await;
            cluster.network.release();
        };
        let ((committed, revoked), ()) = zip(zip(commit, owner.run(REVOCATIONS[1])), release).await;
        committed.and(revoked).unwrap();
        let last = "SELECT ledgerline.last_commit_timestamp()";
        let (committed, revoked) = (clerk.run(last).await, owner.run(last).await);
        assert!(committed.unwrap().integers() < revoked.unwrap().integers());
    });
}

#[test]
fn an_open_transaction_is_told_of_todays_privileges() {
    tell(async |bank| {
        let mut clerk = clerk(bank).await;
        clerk.run("BEGIN; SELECT 1").await.unwrap();
        revoke(bank, REVOCATIONS[1]).await;
        let ask = "SELECT pg_has_role('staff', 'member')::int, \
            has_table_privilege('accounts', 'select')::int";
        assert_eq!(clerk.run(ask).await.unwrap().integers(), [[0, 0]]);
    });
}

#[test]
fn and_of_todays_memberships_by_the_information_schema() {
    for view in ["enabled_roles", "applicable_roles"] {
        tell(async |bank| {
            let mut clerk = clerk(bank).await;
            let ask =
                format!("SELECT count(*) FROM information_schema.{view} WHERE role_name = 'staff'");
            clerk.run("BEGIN").await.unwrap();
            assert_eq!(clerk.run(&ask).await.unwrap().integers(), [[1]]);
            revoke(bank, REVOCATIONS[1]).await;
            assert_eq!(clerk.run(&ask).await.unwrap().integers(), [[0]]);
        });
    }
}

#[test]
fn a_revocation_that_another_has_just_made_is_acknowledged_no_sooner() {
    let give = "ALTER TABLE accounts OWNER TO ledgerline";
    let own = "REVOKE ALL ON accounts FROM staff; ALTER TABLE accounts OWNER TO clerk";
    let cases = REVOCATIONS[..4].iter().map(|it| ("SELECT 1", *it, false));
    for (setup, revocation, overlaps) in cases.chain([(own, give, true)]) {
        tell(async |bank| {
            let mut clerk = clerk(bank).await;
            let (mut first, mut second) = (bank.teller().await, bank.teller().await);
            first.run(setup).await.unwrap();
            first.run(&format!("BEGIN; {revocation}")).await.unwrap();
            clerk.run(&format!("BEGIN; {READ}")).await.unwrap();
            let [commit, repeat] = if overlaps { [30, 0] } else { [0, 30] };
            let commit = async {
                bank.sim.sleep(commit * MILLISECOND).await;
                first.run("COMMIT").await.unwrap();
            };
            let repeat = async {
                bank.sim.sleep(repeat * MILLISECOND).await;
                second.run(revocation).await.unwrap();
                assert_eq!(state(clerk.run(READ).await), REFUSED, "{revocation}");
            };
            zip(commit, repeat).await;
        });
    }
}

#[test]
fn an_evicted_transaction_does_not_go_by_its_own_copy_of_its_role() {
    tell_catching(&["go-by-an-evicted-draft"], async |bank| {
        let mut clerk = clerk(bank).await;
        let hold = format!("BEGIN; ALTER ROLE clerk PASSWORD 'mine'; {READ}");
        clerk.run(&hold).await.unwrap();
        revoke(bank, REVOCATIONS[1]).await;
        assert_eq!(state(clerk.run(READ).await), "40001");
    });
}

#[test]
fn a_grant_evicts_nobody_and_nor_does_a_revocation_by_a_mere_grantee() {
    tell(async |bank| {
        let (mut clerk, mut owner) = (clerk(bank).await, bank.teller().await);
        let option = "CREATE ROLE friend; GRANT SELECT ON accounts TO clerk WITH GRANT OPTION";
        owner.run(option).await.unwrap();
        (clerk.run("GRANT SELECT ON accounts TO friend").await).unwrap();
        for (teller, change) in [
            (&mut clerk, "REVOKE SELECT ON accounts FROM friend"),
            (&mut owner, "GRANT DELETE ON accounts TO friend"),
        ] {
            let mut holder = bank.holder("LOCK accounts IN ROW EXCLUSIVE MODE").await;
            let changed = bank.stalled(8 * SECOND, teller.run(change)).await;
            holder.run("COMMIT").await.unwrap();
            changed.await.unwrap();
        }
    });
}

/// Returns a session of `lead`, who has passed on to `staff` the rights of a mere grantor and an admin.
async fn lead(bank: &Bank<'_>) -> Teller {
    let setup = "CREATE ROLE lead; CREATE ROLE team; CREATE ROLE club; \
        GRANT team TO lead WITH ADMIN OPTION; GRANT club TO clerk WITH ADMIN OPTION; \
        CREATE ROLE mask ROLE clerk; CREATE ROLE bystander; \
        CREATE VIEW shown AS TABLE accounts; GRANT ALL ON accounts TO mask, bystander; \
        CREATE TABLE t (n int); GRANT UPDATE ON t TO mask, bystander; \
        GRANT ALL ON accounts, shown, t TO lead WITH GRANT OPTION; \
        SET ROLE lead; GRANT team TO clerk, staff; GRANT SELECT ON shown, t TO staff";
    let mut lead = bank.teller().await;
    lead.run(setup).await.unwrap();
    lead
}

#[test]
fn but_a_grantor_or_an_admin_evicts_whoever_is_losing_the_right() {
    let masked = "SET SESSION AUTHORIZATION clerk; SET ROLE mask; LOCK t";
    for (hold, revocation) in [
        ("LOCK t", "REVOKE SELECT ON t FROM staff"),
        (masked, "REVOKE SELECT ON t FROM staff"),
        (
            "LOCK shown IN ACCESS SHARE MODE",
            "REVOKE ALL ON shown FROM staff",
        ),
        ("ALTER ROLE clerk PASSWORD 'mine'", "REVOKE team FROM clerk"),
        ("GRANT club TO staff", "REVOKE team FROM staff"),
    ] {
        for handed_over in [None, Some(Alice), Some(Bob)] {
            tell(async |bank| {
                let (mut clerk, mut lead) = (clerk(bank).await, lead(bank).await);
                clerk.run(&format!("BEGIN; {hold}")).await.unwrap();
                if let Some(account) = handed_over {
                    bank.hand_over(bank.group(account)).await;
                }
                bank.within(6 * SECOND, lead.run(revocation)).await.unwrap();
                assert!(clerk.run("COMMIT").await.is_err(), "{hold}");
            });
        }
    }
}

#[test]
fn and_nobody_who_loses_nothing() {
    for (grant, revocation) in [
        ("SELECT 1", "REVOKE SELECT ON t FROM staff"),
        (
            "GRANT UPDATE ON t TO PUBLIC",
            "REVOKE UPDATE ON t FROM PUBLIC",
        ),
    ] {
        tell(async |bank| {
            let (_clerk, mut lead) = (clerk(bank).await, lead(bank).await);
            lead.run(grant).await.unwrap();
            let mut holder = bank.holder("SET ROLE bystander; LOCK t").await;
            let revoked = bank.stalled(8 * SECOND, lead.run(revocation)).await;
            holder.run("COMMIT").await.unwrap();
            revoked.await.unwrap();
        });
    }
}

#[test]
fn the_revocation_of_a_membership_does_not_wait_for_the_grant_of_another() {
    tell(async |bank| {
        let (_clerk, mut lead) = (clerk(bank).await, lead(bank).await);
        let mut holder = bank.holder("GRANT club TO bystander").await;
        let revocation = lead.run("REVOKE team FROM clerk");
        bank.within(SECOND, revocation).await.unwrap();
        holder.run("COMMIT").await.unwrap();
    });
}

#[test]
fn nothing_that_drop_owned_drops_can_be_held_against_it() {
    let setup = "GRANT CREATE ON SCHEMA public TO clerk; CREATE ROLE boss IN ROLE clerk; \
        CREATE SCHEMA shop AUTHORIZATION clerk; SET ROLE clerk; \
        CREATE TABLE own (id serial PRIMARY KEY); CREATE INDEX ON own (id); RESET ROLE; \
        CREATE TABLE child (id int REFERENCES own); \
        CREATE TABLE shop.stock (n int)";
    for (role, hold) in [
        ("ledgerline", "DROP TABLE own CASCADE"),
        ("ledgerline", "REINDEX TABLE own"),
        ("boss", "INSERT INTO own VALUES (1)"),
        ("boss", "DROP TABLE shop.stock"),
    ] {
        tell(async |bank| {
            let (mut clerk, mut admin) = (clerk(bank).await, bank.teller().await);
            admin.run(setup).await.unwrap();
            clerk.run(&format!("BEGIN; {hold}")).await.unwrap();
            admin.run(&format!("SET ROLE {role}")).await.unwrap();
            let dropped = admin.run("DROP OWNED BY clerk CASCADE");
            bank.within(8 * SECOND, dropped).await.expect(hold);
            assert!(clerk.run("COMMIT").await.is_err(), "{hold}");
        });
    }
}

#[test]
fn a_revocation_does_not_begin_its_wait_again_after_a_handover_or_a_split() {
    let places = 0..Layout::default().shards;
    for (place, splits) in places.flat_map(|it| [(it, false), (it, true)]) {
        tell(async |bank| {
            let (mut clerk, mut owner) = (clerk(bank).await, bank.teller().await);
            clerk.run("BEGIN; LOCK accounts").await.unwrap();
            let order = SplitOrder {
                shard: bank.cluster.shards[place].id,
                at: None,
                onto: Vec::new(),
            };
            let upset = async {
                bank.sim.sleep(3 * SECOND).await;
                match splits {
                    true => _ = bank.cluster.admin().split(&order).await.unwrap(),
                    false => drop(bank.hand_over(order.shard.into()).await),
                }
            };
            let revocation = async {
                let waiting = bank.stalled(9 * SECOND / 2, owner.run(REVOCATIONS[0]));
                bank.within(3 * SECOND / 2, waiting.await).await.unwrap();
            };
            zip(revocation, upset).await;
            assert!(clerk.run("COMMIT").await.is_err());
        });
    }
}

#[test]
fn a_role_that_names_an_index_which_another_is_building_is_told_none_of_its_keys() {
    tell(async |bank| {
        let (mut clerk, mut owner) = (clerk(bank).await, bank.teller().await);
        let setup = "GRANT CREATE ON SCHEMA public TO clerk; \
            CREATE TABLE vault (pin int); INSERT INTO vault VALUES (1234), (1234)";
        owner.run(setup).await.unwrap();
        clerk.run("CREATE TABLE own (n int)").await.unwrap();
        let mut writer = bank.holder("INSERT INTO vault VALUES (1)").await;
        let build = owner.run("CREATE UNIQUE INDEX pins ON vault (pin)");
        let build = bank.stalled(SECOND, build).await;
        let named = clerk.run("CREATE INDEX IF NOT EXISTS pins ON own (n)");
        let commit = async {
            bank.sim.sleep(SECOND).await;
            writer.run("COMMIT").await.unwrap();
        };
        zip(named, commit).await.0.unwrap();
        assert_eq!(state(build.await), "23505");
    });
}

#[test]
fn a_role_cannot_fend_off_its_revocation_by_closing_a_deadlock() {
    let own = "CREATE TABLE a (); CREATE TABLE b (); \
        ALTER TABLE a OWNER TO clerk; ALTER TABLE b OWNER TO clerk";
    let both = "REVOKE ALL ON accounts, t FROM staff";
    for (role, hold, revocation, close) in [
        (
            "ledgerline",
            "LOCK b",
            "REASSIGN OWNED BY clerk TO lead",
            "LOCK a",
        ),
        (
            "ledgerline",
            "INSERT INTO b DEFAULT VALUES",
            "DROP OWNED BY clerk",
            "LOCK a",
        ),
        ("lead", "LOCK t", both, "LOCK accounts"),
    ] {
        tell(async |bank| {
            let (mut clerk, mut lead) = (clerk(bank).await, lead(bank).await);
            let setup =
                format!("GRANT ALL ON accounts TO staff; RESET ROLE; {own}; SET ROLE {role}");
            lead.run(&setup).await.unwrap();
            clerk.run(&format!("BEGIN; {hold}")).await.unwrap();
            // Once its client has been answered, it cannot be run again.
            lead.run("BEGIN; SELECT 1").await.unwrap();
            let revocation = format!("{revocation}; COMMIT");
            let revoked = bank.stalled(SECOND, lead.run(&revocation)).await;
            let close = format!("{close}; COMMIT");
            let (revoked, closed) = zip(revoked, clerk.run(&close)).await;
            revoked.unwrap();
            assert!(closed.is_err());
        });
    }
}

#[test]
fn nor_as_an_owner_by_evicting_it_with_a_revocation_of_its_own() {
    tell(async |bank| {
        let (mut clerk, mut admin) = (clerk(bank).await, bank.teller().await);
        let setup = "CREATE TABLE z (); ALTER TABLE z OWNER TO staff; \
            CREATE TABLE a (); CREATE TABLE b (); GRANT SELECT ON z, a TO PUBLIC; \
            ALTER TABLE a OWNER TO clerk; ALTER TABLE b OWNER TO clerk";
        admin.run(setup).await.unwrap();
        let _holders = [bank.holder("LOCK z").await, bank.holder("LOCK b").await];
        // Its time is spent on `z`, and runs out while the other has `a` and waits for `b`.
        let own = clerk.run("BEGIN; REVOKE SELECT ON z, a FROM PUBLIC");
        let own = bank.stalled(SECOND, own).await;
        let revocation = admin.run("REASSIGN OWNED BY clerk TO ledgerline");
        let (_, revoked) = zip(own, bank.within(6 * SECOND, revocation)).await;
        revoked.unwrap();
    });
}

#[test]
fn a_definition_does_not_carry_an_earlier_write_past_a_revocation() {
    for revocation in &REVOCATIONS[1..4] {
        tell_catching(&["forget-what-came-before-a-definition"], async |bank| {
            let mut clerk = clerk(bank).await;
            clerk.run("BEGIN").await.unwrap();
            clerk.add(Bob, 10).await.unwrap();
            (clerk.run("ALTER ROLE clerk SET lock_timeout = 0").await).unwrap();
            revoke(bank, revocation).await;
            assert_eq!(state(clerk.run("COMMIT").await), REFUSED);
            assert_eq!(bank.balances().await, [100, 100]);
        });
    }
}

#[test]
fn nor_does_a_definition_commit_once_its_author_has_lost_the_right_to_make_it() {
    let cases = [
        (
            "ALTER TABLE accounts OWNER TO staff",
            "TRUNCATE accounts",
            "REVOKE staff FROM clerk",
        ),
        (
            "ALTER ROLE clerk CREATEROLE",
            "CREATE ROLE back_door LOGIN",
            "ALTER ROLE clerk NOCREATEROLE",
        ),
    ];
    for (grant, definition, revocation) in cases {
        tell_catching(&["forget-what-came-before-a-definition"], async |bank| {
            let mut clerk = clerk(bank).await;
            bank.teller().await.run(grant).await.unwrap();
            clerk.run(&format!("BEGIN; {definition}")).await.unwrap();
            revoke(bank, revocation).await;
            assert_eq!(state(clerk.run("COMMIT").await), "40001");
            assert_eq!(state(clerk.run(definition).await), REFUSED);
        });
    }
}

#[test]
fn a_transaction_may_fill_a_table_and_then_give_up_its_right_to() {
    tell(async |bank| {
        let mut clerk = clerk(bank).await;
        revoke(bank, "GRANT CREATE ON SCHEMA public TO clerk").await;
        let seal = "BEGIN; CREATE TABLE sealed (id int); INSERT INTO sealed VALUES (1); \
            REVOKE ALL ON sealed FROM clerk";
        clerk.run(seal).await.unwrap();
        revoke(bank, "CREATE ROLE unrelated").await;
        clerk.run("COMMIT").await.unwrap();
    });
}

#[test]
fn a_member_cannot_strip_its_group_of_what_others_have_granted() {
    tell(async |bank| {
        let mut clerk = clerk(bank).await;
        clerk.run("DROP OWNED BY staff").await.unwrap();
        clerk.run(READ).await.unwrap();
        revoke(bank, "DROP OWNED BY staff").await;
        assert_eq!(state(clerk.run(READ).await), REFUSED);
    });
}

#[test]
fn a_role_is_not_dropped_while_another_transaction_is_giving_it_something() {
    tell(async |bank| {
        let mut owner = bank.teller().await;
        owner.run("CREATE ROLE clerk").await.unwrap();
        let mut grantor = bank.holder("GRANT SELECT ON accounts TO clerk").await;
        let dropped = bank.stalled(SECOND, owner.run("DROP ROLE clerk")).await;
        grantor.run("COMMIT").await.unwrap();
        assert_eq!(state(dropped.await), "2BP01");
    });
}

#[test]
fn two_grants_cannot_close_a_circle_of_roles_between_them() {
    tell(async |bank| {
        let mut owner = bank.teller().await;
        owner.run("CREATE ROLE hen; CREATE ROLE egg").await.unwrap();
        let mut rival = bank.holder("GRANT hen TO egg").await;
        let granted = bank.stalled(SECOND, owner.run("GRANT egg TO hen")).await;
        rival.run("COMMIT").await.unwrap();
        assert_eq!(state(granted.await), "0LP01");
    });
}

#[test]
fn settings_that_are_stored_side_by_side_keep_to_their_bound_together() {
    tell(async |bank| {
        let store = |name| format!("ALTER ROLE clerk SET app.{name} = '{}'", "x".repeat(40_000));
        let (mut second, mut first) = (clerk(bank).await, bank.teller().await);
        let open = format!("SET ROLE clerk; BEGIN; {}", store("first"));
        first.run(&open).await.unwrap();
        let commit = async {
            bank.sim.sleep(std::time::Duration::from_secs(1)).await;
            first.run("COMMIT").await.unwrap();
        };
        let (late, ()) = zip(second.run(&store("second")), commit).await;
        assert_eq!(state(late), "54000");
        second.run(&store("first")).await.unwrap();
    });
}

#[test]
fn default_privileges_that_say_nothing_use_up_no_oids() {
    tell(async |bank| {
        let mut clerk = clerk(bank).await;
        let schemas = ["public"; 1000].join(", ");
        let script = format!(
            "RESET ROLE; CREATE TABLE first (id int); SET ROLE clerk; \
             ALTER DEFAULT PRIVILEGES IN SCHEMA {schemas} REVOKE ALL ON TABLES FROM staff; \
             RESET ROLE; CREATE TABLE second (id int)"
        );
        clerk.run(&script).await.unwrap();
        let gap = "'second'::regclass::oid::bigint - 'first'::regclass::oid::bigint";
        let fails_if_wide = format!("SELECT 1 / ({gap} < 1000)::int");
        clerk.run(&fails_if_wide).await.unwrap();
    });
}

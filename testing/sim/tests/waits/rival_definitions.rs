//! A definition that finds nothing to change still comes after a rival's open change, and what a
//! stored constant names is kept.

use crate::pair::tell;

const SCHEMA: &str = "
    CREATE ROLE ann; CREATE ROLE staff; CREATE TYPE state AS ENUM ('open'); CREATE SCHEMA s;
    CREATE TABLE t (v int, w int NOT NULL CONSTRAINT positive CHECK (w > 0));
    CREATE INDEX i ON t (v); CREATE VIEW shown AS TABLE t; CREATE SEQUENCE q;
    GRANT UPDATE ON t TO ann";
/// A rival's change, a definition that undoes it, and a query for whether it stands.
const UNDOINGS: [(&str, &str, &str); 14] = [
    (
        "ALTER TABLE t ALTER v SET DEFAULT 7",
        "ALTER TABLE t ALTER v DROP DEFAULT",
        "SELECT atthasdef FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'v'",
    ),
    (
        "ALTER TABLE t ALTER v SET NOT NULL",
        "ALTER TABLE t ALTER v DROP NOT NULL",
        "SELECT attnotnull FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'v'",
    ),
    (
        "ALTER TABLE t ADD x int",
        "ALTER TABLE t DROP IF EXISTS x",
        "SELECT count(*) > 0 FROM information_schema.columns WHERE column_name = 'x'",
    ),
    (
        "ALTER TABLE t DROP CONSTRAINT positive; ALTER TABLE t RENAME w TO z",
        "ALTER TABLE t ADD IF NOT EXISTS w int",
        "SELECT count(*) = 0 FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'w'",
    ),
    (
        "ALTER TYPE state RENAME VALUE 'open' TO 'due'",
        "ALTER TYPE state ADD VALUE IF NOT EXISTS 'open'",
        "SELECT count(*) = 1 FROM pg_enum",
    ),
    (
        "ALTER VIEW shown OWNER TO ann",
        "ALTER VIEW shown OWNER TO CURRENT_USER",
        "SELECT viewowner = 'ann' FROM pg_views WHERE viewname = 'shown'",
    ),
    (
        "ALTER INDEX i SET (fillfactor = 50)",
        "ALTER INDEX i RESET (fillfactor)",
        "SELECT reloptions IS NOT NULL FROM pg_class WHERE relname = 'i'",
    ),
    (
        "COMMENT ON SEQUENCE q IS 'x'",
        "COMMENT ON SEQUENCE q IS NULL",
        "SELECT obj_description('q'::regclass, 'pg_class') IS NOT NULL",
    ),
    (
        "GRANT SELECT ON t TO ann",
        "REVOKE SELECT ON t FROM ann",
        "SELECT has_table_privilege('ann', 't', 'select')",
    ),
    (
        "REVOKE UPDATE ON t FROM ann",
        "GRANT UPDATE ON t TO ann",
        "SELECT NOT has_table_privilege('ann', 't', 'update')",
    ),
    (
        "GRANT staff TO ann",
        "REVOKE staff FROM ann",
        "SELECT pg_has_role('ann', 'staff', 'member')",
    ),
    (
        "ALTER ROLE ann CREATEDB",
        "ALTER ROLE ann NOCREATEDB",
        "SELECT rolcreatedb FROM pg_roles WHERE rolname = 'ann'",
    ),
    (
        "ALTER ROLE ann SET search_path = s",
        "ALTER ROLE ann RESET ALL",
        "SELECT count(*) > 0 FROM pg_db_role_setting",
    ),
    (
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ann",
        "ALTER DEFAULT PRIVILEGES REVOKE SELECT ON TABLES FROM ann",
        "SELECT count(*) > 0 FROM pg_default_acl",
    ),
];

#[test]
fn a_definition_that_finds_nothing_to_change_waits_for_a_rival_and_undoes_its_change() {
    for (rival, own, is_rivals_left) in UNDOINGS {
        tell(SCHEMA, async |pair| {
            pair.first(&format!("BEGIN; {rival}")).await;
            assert_eq!(pair.first(is_rivals_left).await, "t", "{rival}");
            pair.waiting(own, "COMMIT").await;
            assert_eq!(pair.first(is_rivals_left).await, "f", "{own}");
        });
    }
}

#[test]
fn a_revocation_that_finds_nothing_to_revoke_is_not_put_off_by_a_lock() {
    for (hold, revocation, tag) in [
        ("LOCK t", "REVOKE SELECT ON t FROM ann", "REVOKE"),
        ("GRANT staff TO ann", "REVOKE staff FROM ann", "REVOKE ROLE"),
    ] {
        tell(SCHEMA, async |pair| {
            pair.first(&format!("BEGIN; {hold}")).await;
            assert_eq!(pair.second(revocation).await, tag);
            assert_eq!(pair.first("COMMIT").await, "40001");
        });
    }
}

#[test]
fn a_role_that_can_grant_nothing_gets_no_lock_by_trying() {
    tell(SCHEMA, async |pair| {
        let attempt = "SET ROLE ann; BEGIN; GRANT UPDATE ON t TO staff";
        assert_eq!(pair.first(attempt).await, "GRANT");
        assert_eq!(pair.second("COMMENT ON TABLE t IS 'x'").await, "COMMENT");
    });
}

const NAMERS: [&str; 4] = [
    "CREATE VIEW namer AS SELECT 'i'::regclass::text",
    "CREATE VIEW namer AS SELECT '{t,i}'::regclass[]::text",
    "CREATE TABLE other (n oid CONSTRAINT namer CHECK (n <> 'i'::regclass))",
    "CREATE TABLE other (n oid); CREATE INDEX namer ON other (n) WHERE n <> 'i'::regclass",
];

#[test]
fn an_index_that_a_constant_names_is_dropped_only_with_what_names_it() {
    let count = "SELECT (SELECT count(*) FROM pg_class WHERE relname = 'namer') \
                 + (SELECT count(*) FROM pg_constraint WHERE conname = 'namer')";
    for namer in NAMERS {
        for drop in ["DROP INDEX i", "ALTER TABLE t DROP v", "DROP TABLE t"] {
            tell(SCHEMA, async |pair| {
                pair.first(&format!("DROP VIEW shown; {namer}")).await;
                assert_eq!(pair.first(drop).await, "2BP01", "{namer}; {drop}");
                assert_eq!(pair.first(count).await, "1");
                pair.first(&format!("{drop} CASCADE")).await;
                assert_eq!(pair.first(count).await, "0", "{namer}; {drop}");
            });
        }
    }
}

#[test]
fn nor_is_it_dropped_while_another_transaction_is_naming_it() {
    for namer in NAMERS {
        tell(SCHEMA, async |pair| {
            pair.first(&format!("BEGIN; {namer}")).await;
            assert_eq!(pair.waiting("DROP INDEX i", "COMMIT").await, "2BP01");
        });
    }
}

#[test]
fn a_new_definition_cannot_name_a_role_in_a_constant() {
    let view = |value| format!("CREATE OR REPLACE VIEW v AS SELECT {value}::text AS name");
    tell(SCHEMA, async |pair| {
        assert_eq!(pair.first(&view("'t'::regtype")).await, "CREATE VIEW");
        assert_eq!(pair.first(&view("'ann'::regrole")).await, "0A000");
        let check = "ALTER TABLE t ADD CHECK (v::oid <> 'ann'::regrole)";
        assert_eq!(pair.first(check).await, "0A000");
        assert_eq!(pair.first(&view("to_regtype('v')")).await, "CREATE VIEW");
        let copy = "CREATE TABLE copy AS SELECT 'ann'::regrole::text; TABLE copy";
        assert_eq!(pair.first(copy).await, "ann");
    });
}

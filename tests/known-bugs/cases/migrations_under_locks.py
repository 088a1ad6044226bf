"""With no level named, no definition that a statement goes by is older than a lock that came before it."""

from rig import case, expect, waiting


def behind_a_migration(db, *migration):
    """A session whose first statement has waited for the lock under which another coordinator's has migrated."""
    first, second = db.session(), db.session(1)
    first("BEGIN", "SELECT pg_advisory_xact_lock(1)")
    turn = waiting(second, "BEGIN", "SELECT pg_advisory_xact_lock(1)")
    first(*migration, "COMMIT")
    turn.result()
    return second


@case("wrong")
def a_migration_that_checks_the_catalog_under_a_lock_runs_once(db):
    """Two instances start together. Only one commits the one-off credit."""
    db.session()("CREATE TABLE credits (amount int)")
    once = "DO $$ BEGIN IF to_regclass('v2') IS NULL THEN INSERT INTO credits VALUES (100); CREATE TABLE IF NOT EXISTS v2 (); END IF; END $$"
    behind_a_migration(db, once).error(once, "COMMIT")
    rows = db.session()("SELECT * FROM credits")
    expect(rows == [(100,)], rows)


@case("wrong")
def a_call_after_a_lock_runs_the_function_that_its_last_holder_left(db):
    db.session()("CREATE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 1'")
    second = behind_a_migration(db, "CREATE OR REPLACE FUNCTION fee() RETURNS int LANGUAGE sql AS 'SELECT 2'")
    rows = second("SELECT fee()")
    expect(rows == [(2,)], rows)


@case("wrong")
def a_name_after_a_lock_means_the_table_that_its_last_holder_made(db):
    """It reads the new tenant's rows, though public's are unchanged at the fence."""
    db.session()("CREATE SCHEMA tenant", "CREATE TABLE rates AS SELECT 1 AS rate")
    second = behind_a_migration(db, "CREATE TABLE tenant.rates AS SELECT 2 AS rate")
    rows = second("SET search_path = tenant, public", "SELECT rate FROM rates")
    expect(rows == [(2,)], rows)


@case("wrong")
def a_statement_after_a_lock_finds_a_table_that_its_last_holder_made(db):
    for name, statement in (("v2", "TABLE v2"), ("v3", "DO 'BEGIN PERFORM FROM v3; END'")):
        behind_a_migration(db, f"CREATE TABLE {name} ()")(statement, "COMMIT")


@case("wrong")
def a_look_into_the_catalog_follows_a_lock_in_the_same_request(db):
    """It may be told to retry instead."""
    first, second = db.session(), db.session(1)
    looks = (
        "SELECT pg_advisory_xact_lock(1), set_config('app.missing', (to_regclass('v2') IS NULL)::text, true)",
        "DO $$ BEGIN PERFORM pg_advisory_xact_lock(1); PERFORM set_config('app.missing', (to_regclass('v2') IS NULL)::text, true); END $$",
    )
    for look in looks:
        first("DROP TABLE IF EXISTS v2")
        second("BEGIN", "SELECT 1")
        first("BEGIN", "SELECT pg_advisory_xact_lock(1)", "CREATE TABLE v2 ()", "COMMIT")
        seen = second.error(look) or second("SHOW app.missing")[0][0]
        expect(seen in ("40001", "false"), f"{look} gave {seen}")
        second("ROLLBACK")

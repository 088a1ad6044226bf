"""An import carries the whole schema, or stops."""

from moves import importing, moving
from rig import expect

SALARIES = "CREATE TABLE salaries (id int PRIMARY KEY, code int)"


@importing("hole")
def a_cutover_notices_every_change_that_a_dump_shows(db):
    """None of these changes a column of the catalogs that `import run` watches. Each is then changed back."""
    changes = {
        "ALTER VIEW pay SET (security_invoker = true)": "ALTER VIEW pay RESET (security_invoker)",
        "REVOKE EXECUTE ON FUNCTION pg_advisory_lock(bigint) FROM PUBLIC": "GRANT EXECUTE ON FUNCTION pg_advisory_lock(bigint) TO PUBLIC",
        "DROP INDEX codes; CREATE UNIQUE INDEX codes ON salaries (code) NULLS NOT DISTINCT": "DROP INDEX codes; CREATE UNIQUE INDEX codes ON salaries (code)",
        "ALTER SEQUENCE numbers OWNED BY salaries.id": "ALTER SEQUENCE numbers OWNED BY NONE",
        "ALTER SEQUENCE numbers INCREMENT 5": "ALTER SEQUENCE numbers INCREMENT 1",
    }
    with moving(db, SALARIES, "CREATE VIEW pay AS SELECT * FROM salaries", "CREATE UNIQUE INDEX codes ON salaries (code)", "CREATE SEQUENCE numbers") as move:
        move.follow()
        for change, back in changes.items():
            move.old()(change)
            refusal = move.refusal("cutover", "--yes")
            expect("schema has changed" in refusal, f"{change}: {refusal}")
            move.old()(back)
        move("cutover", "--yes")


@importing("hole", alone=True)
def an_import_keeps_the_grantor_of_a_grant(db):
    """pg_dump puts SET SESSION AUTHORIZATION before a grant that is not the owner's."""
    rights = "SELECT ON salaries", "CREATE ON DATABASE shop"
    grants = [f"GRANT {it} TO lead WITH GRANT OPTION; SET ROLE lead; GRANT {it} TO app; RESET ROLE" for it in rights]
    held = "SELECT has_table_privilege('app', 'salaries', 'SELECT'), has_database_privilege('app', 'shop', 'CREATE')"
    with moving(db, SALARIES, "CREATE ROLE lead", *grants) as move:
        move.follow()
        move("cutover", "--yes")
        new = move.new()
        before, after = new(held), new(*[f"REVOKE {it} FROM lead CASCADE" for it in rights], held)
        expect((before, after) == ([(True, True)], [(False, False)]), f"the role had {before}, and after the revocation has {after}")

"""A revocation that waits too long, and one that wins a deadlock: journal/bugs/fx-grantor-waits-for-a-bystander.md and
fx-youngest-revocation-wins.md."""

from rig import beside, case, expect


@case("promise", control=False)
def a_grantors_revocation_waits_five_seconds_at_most_whoever_has_locked_the_table(db):
    """Promise 82. It evicts only the roles that lose the right (bind/src/definition/access_change.rs)."""
    grantor, bystander = db.session(), db.session(1)
    grantor("CREATE ROLE lead", "CREATE ROLE clerk", "CREATE ROLE bystander", "CREATE TABLE t (n int)")
    grantor("GRANT UPDATE ON t TO bystander", "GRANT SELECT ON t TO lead WITH GRANT OPTION")
    grantor("SET ROLE lead", "GRANT SELECT ON t TO clerk", "SET lock_timeout = '8s'")
    bystander("SET ROLE bystander", "BEGIN", "LOCK t")
    error = grantor.error("REVOKE SELECT ON t FROM clerk")
    expect(error is None, f"after 8 s it gave up with {error}")


@case("promise", control=False)
def a_revocation_that_is_the_youngest_of_a_deadlock_is_the_one_to_fail(db):
    """Promise 25. It evicts the older holder instead (shard/src/waits.rs), or that could fend it off for ever."""
    older, younger = db.session(), db.session(1)
    older("CREATE ROLE clerk", "CREATE TABLE a (n int)", "CREATE TABLE b (n int)", "GRANT SELECT ON b TO clerk")
    older("BEGIN", "LOCK b")
    younger("BEGIN", "LOCK a")
    revocation = beside(younger.error, "REVOKE SELECT ON b FROM clerk")
    errors = older.error("LOCK a", "COMMIT"), revocation.result()
    expect(errors == (None, "40P01"), f"the older got {errors[0]}, and the revocation {errors[1]}")

"""A revocation that waits too long: journal/bugs/fx-grantor-waits-for-a-bystander.md."""

from rig import case, expect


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

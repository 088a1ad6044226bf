"""Revocations that wait too long: journal/bugs/fx-grantor-waits-for-a-bystander.md and fx-revocation-waits-again.md."""

import time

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
def a_revocation_does_not_begin_its_wait_again_when_its_shard_splits(db):
    """Promise 82. The shard counts the wait, from when the request arrives (shard/src/verbs/claim.rs)."""
    owner, clerk = db.session(), db.session(1)
    owner("CREATE ROLE clerk", "CREATE TABLE t (n int)", "GRANT UPDATE ON t TO clerk")
    clerk("SET ROLE clerk", "BEGIN", "LOCK t")
    began = time.monotonic()
    revoked = beside(lambda: owner("REVOKE UPDATE ON t FROM clerk") or time.monotonic() - began)
    time.sleep(3)
    for split in [beside(db.command, "split", shard, timeout=15) for shard in range(3)]:
        split.result()
    expect(revoked.result() < 7, f"it took {revoked.result():.1f} s")

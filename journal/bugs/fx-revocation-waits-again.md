# Fx. A revocation begins its five seconds again if the catalog's shard splits or changes leader meanwhile

Status: open

**How it showed.** A `REVOKE` that waited for a table's lock took 9 s, when the balancer split the shard that holds the definitions 4 s into the wait.

**Cause.** The request says how long to wait before evicting, and the shard counts that from its arrival. It is sent again unchanged to the next leader.

**What was tried.** Nothing. The router would have to shorten the wait in a request that it resends, or a handover to log the time waited. No role can cause
a handover, so none can prolong the wait at will.

**Test.** `./dev known-bugs a_revocation_does_not_begin`.

**For users.** Allow a revocation five more seconds for each split or handover. It holds only once it is acknowledged.

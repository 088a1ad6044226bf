# F18. A definition that was held up committed after its revocation

Status: mended

**How it showed.** While one of its shards was slow, a revocation committed and was acknowledged first.

**Cause.** A commit that changes the catalog cannot be checked at its timestamp, and was checked before it held anything that
a revocation needs.

**Fix.** Every change to a catalog locks that catalog's row of news until it has committed. The check now comes after that
lock, and the cluster's row, which has the roles, is held too.

**Test.** `a_definition_whose_commit_is_slow_does_not_commit_after_its_revocation`, in
`crates/sim/tests/rules/privileges.rs`.

**Cost.** Such a commit may have one more shard, and a change to a role waits for it.

# A new temporary table commits after `TEMP` is revoked

Status: open

**Who found it.** A tester of access rules, as a lead.

**How it showed.** A transaction made a temporary table, its role lost `TEMP`, and the transaction committed. PostgreSQL does the same, but the manual says that a write's rights are judged again at its commit.

**Cause.** From reading: the definition has its warrant, but a transaction that has changed no stored row takes no timestamp, and so its commit checks nothing.

**What a fix needs.** `Catalogs::commit` would call `check_ahead` for such a transaction too. That changes the commit, and was not tried. The role gains only what it could have had by committing a moment earlier.

**Test.** `lost_roles::a_new_temporary_table_does_not_commit_after_its_owner_has_lost_the_right_to_make_one`, which is expected to fail.

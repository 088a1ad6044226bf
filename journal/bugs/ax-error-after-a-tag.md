# AX. psycopg's `stream` missed the failure of a write's commit, which came after its tag

Status: mended

**How it showed.** In the extended protocol, a statement outside a block commits at Sync, and any error follows its CommandComplete. `cursor.stream('INSERT ... RETURNING ...')` gave its rows and raised nothing, though the commit had failed.

**Found by.** A developer, who followed up a doubt of a tester of clients and drivers.

**Cause.** `stream` discards whatever follows the tag, on PostgreSQL too. With a deferred foreign key to fail the commit, both servers gave the same replies to eight series of messages,
and the other calls that were tried, of psycopg 2 and 3, asyncpg, pg8000, JDBC, pgx and node-postgres, all raised an error. But here a commit can also get `40001` or `40003` because a node has failed.

**Fix.** If a write that returns rows is followed at once by Sync, and the commit fails, the error takes the place of its tag (`postgres/src/connection/mod.rs`). That of a deferred constraint still follows the tag, as in PostgreSQL.

**Test.** `decisions::a_write_that_returns_rows_has_no_tag_if_its_commit_goes_unanswered` in `sim`'s `rules`. A tester of this fix showed it with psycopg itself, and found two forms that it missed: a write that is run by `EXECUTE`, and a tag that just fills the output buffer. Both are mended, though no test has the second.

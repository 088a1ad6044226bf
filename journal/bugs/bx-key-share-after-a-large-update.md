# BX. A cursor FOR KEY SHARE got 40001 at READ COMMITTED after any large commit

Status: mended

**How it showed.** A cursor `FOR KEY SHARE` was open while another transaction updated a plain column of 20,000 rows. Its next `FETCH` failed with `40001`.
After an update of 2,000 it went on with the rows of its snapshot, as PostgreSQL does after either.

**Cause.** KEY SHARE judges a newer version only if its writer held the strongest lock. A spill does not say how each row was locked, so after such a commit
the leader took every newer version, in every table, for one of those. The cursor would then have shown part of the commit.

**Fix.** A leader notes the tables in which a transaction has taken the strongest lock, and doubts only those (`shard/src/owners.rs`).
A large transaction that also deletes, or locks `FOR UPDATE`, in the cursor's table can still fail it: see [what is left](bx-too-late-to-begin-again.md).

**Test.** `cursors::a_cursor_that_shares_keys_goes_on_past_a_large_update_of_other_columns`, and its neighbour.

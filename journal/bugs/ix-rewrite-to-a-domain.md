# A rewrite to a domain did not convert a plain copy

Status: mended

**Found by** a tester of change feeds, as a subscriber that stopped. Change logs brought it in, so no release has it.

**How it showed.** After `ALTER id TYPE some_domain USING id + 100`, a copy that had left out the `USING` kept its old keys in silence.

**Cause.** The cast that says what such a copy has was bound with the guard of the column's old type. It failed, and the copy was taken to have the new value.

**Fix.** It is bound with the new type's (`binder/src/definition/retype.rs`).

**Cost.** None.

**Test.** `a_copy_that_left_out_the_using_follows_a_change_to_a_domain` in `tests/known-bugs/cases/feed_migrations.py`.

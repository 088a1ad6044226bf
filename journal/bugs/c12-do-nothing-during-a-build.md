# C12. ON CONFLICT DO NOTHING got 23505 while a unique index was built

Status: mended

**How it showed.** The insert failed on an index that no statement could yet name.

**Cause.** Writers keep an unfinished index up, but only complete ones were arbiters.

**Fix.** With no conflict target, every unique index that writers add entries to is an arbiter.

**Test.** `do_nothing_passes_over_a_duplicate_in_an_index_that_is_being_built`, in `crates/sim/tests/rules/definitions.rs`.

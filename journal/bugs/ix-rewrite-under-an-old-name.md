# A rewrite was sent under names that its transaction went on to change

Status: mended

**Found by** a tester of clients. Change logs brought it in, so no release has it.

**How it showed.** A copy had run `ALTER amount TYPE .. USING ..; RENAME amount TO cents` first. The same on the source stopped it for good.

**Cause.** A rewrite's updates came under the definition of their moment. PostgreSQL sends none, so its copies need never be in that state.

**Fix.** They come under the definition that the commit leaves, and not at all if the table is gone by then (`changefeed/src/rewritten.rs`).

**Cost.** A feed loads the catalog once more for such a commit.

**Test.** `a_copy_may_have_run_all_of_a_rewrites_transaction` and the case after it, in `tests/known-bugs/cases/feed_rewrites.py`.
